//! Checks of the state at the end of a run.

use std::collections::HashMap;

use anyhow::Result;

use super::{CONVERGENCE_LIMIT, Check, Checker, format_time};
use crate::{clock::FOREVER, faults::FaultKind};

impl Checker<'_> {
    pub(super) fn check_final_state(&self, should_fold: bool) -> Result<()> {
        let history = self.history;
        let quiet_start = history.get_quiet_start();
        for (node, node_history) in history.nodes.iter().enumerate() {
            self.require(Check::NoCrash, node_history.unexpected_exits.is_empty(), || {
                format!("node {node} exited with {}", node_history.unexpected_exits[0])
            });
            self.require(Check::CompleteHistory, !history.is_machine_lost(node), || {
                format!("node {node} was lost with its history, so the product may have stopped its machine")
            });
        }
        let is_healed =
            history.faults.iter().all(|f| f.end < FOREVER || matches!(f.kind, FaultKind::Down(..)));
        self.require(Check::CompleteHistory, is_healed, || "a fault never heals".into());
        let has_survivor = self.list_survivors().next().is_some();
        self.require(Check::CompleteHistory, has_survivor, || "no node survives".into());

        let last_downloads: HashMap<_, _> = history.downloads.iter().map(|d| (d.node, d)).collect();
        let mut first_survivor = None;
        for node in self.list_survivors() {
            let node_history = &history.nodes[node];
            let version = node_history.versions.last();
            let download =
                last_downloads.get(&node).filter(|d| d.time + self.tolerance >= quiet_start);
            let is_connected = node_history.is_connected();
            self.require(Check::CompleteHistory, is_connected && download.is_some(), || {
                format!("node {node} is not down, but has no event stream or no download after the last write")
            });
            let Some(version) = version else { continue };

            let (first_node, first, _) = *first_survivor.get_or_insert((node, version, download));
            let is_equal = (version.set_digest, version.model_hash)
                == (first.set_digest, first.model_hash)
                && download.is_none_or(|download| version.set_digest == download.set_digest.into());
            self.require(Check::Convergence, is_equal, || {
                let downloaded = download.map(|download| download.set_digest);
                format!(
                    "node {node} ends with digest {:?} (downloaded: {downloaded:?}), node {first_node} with {:?}",
                    version.set_digest, first.set_digest
                )
            });
            let delay = node_history.get_last_change_time() - quiet_start;
            self.require(Check::Convergence, delay <= CONVERGENCE_LIMIT, || {
                format!(
                    "node {node} reached its last version {} s after the last write or fault",
                    format_time(delay)
                )
            });
        }

        let Some((node, version, Some(download))) = first_survivor else { return Ok(()) };
        let members = self.timelines[node]
            .final_set
            .iter()
            .map(|id| self.contributions.get(id).map(|entry| (entry.contribution, entry.delta)));
        // A set with an unknown member has already failed `refused-write-invisible`.
        let Some(members) = members.collect::<Option<Vec<_>>>() else { return Ok(()) };
        if should_fold && version.set_digest == download.set_digest.into() {
            let expected = self.oracle.compute_model_hash(members)?;
            self.require(Check::ReferenceFold, download.computed_hash == expected, || {
                format!(
                    "node {node} serves {}, but the reference fold gives {expected}",
                    download.computed_hash
                )
            });
        }
        Ok(())
    }
}
