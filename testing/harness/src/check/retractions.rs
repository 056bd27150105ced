//! Checks that contributions leave a node's versions by retraction only, and for good.

use rayon::prelude::*;

use super::{Check, Checker, format_time};
use crate::{
    clock::{FOREVER, Micros},
    faults::DownCause,
    record::{Response, ShortHash, WriteKind},
    timeline::Change,
};

impl Checker<'_> {
    pub(super) fn check_retractions(&self) {
        (0..self.history.nodes.len()).into_par_iter().for_each(|node| {
            self.check_removals(node);
            self.check_restarts(node);
        });
        self.check_replica_versions();
    }

    fn follows_disk_loss(&self, node: usize, change: &Change) -> bool {
        let versions = &self.history.nodes[node].versions;
        let index = change.version_index as usize;
        versions[index].is_snapshot
            && self.faults.has_lost_disk(node, versions[index - 1].time, change.time)
    }

    /// A node publishes a payload before it fsyncs it, unless it is a replica.
    fn follows_payload_loss(&self, node: usize, removal: &Change) -> bool {
        let (versions, id) = (&self.history.nodes[node].versions, removal.contribution_id);
        let start = self.contributions.get(&id).map_or(FOREVER, |entry| entry.push.first_start);
        versions[removal.version_index as usize].is_snapshot
            && self.faults.has_disk_errors(node, start, removal.time)
            && !self.is_named_replica(node, id, removal.time)
    }

    /// Returns true if a named replica of the contribution's push could give `node` the payload.
    fn has_supplier(&self, node: usize, removal: &Change) -> bool {
        let mut pushes = self.history.writes.iter().filter(|write| {
            write.kind == WriteKind::Push
                && write.get_end() < removal.time
                && removal.contribution_id == write.get_contribution_id().into()
        });
        pushes.any(|push| {
            self.list_replica_nodes(&push.response)
                .any(|replica| self.can_supply(replica, node, push.time, removal.time))
        })
    }

    fn is_named_replica(&self, node: usize, id: ShortHash, end: Micros) -> bool {
        self.history.writes.iter().any(|write| {
            let Response::Acknowledged { replicas, .. } = &write.response else { return false };
            replicas.iter().any(|replica| self.find_nodes(replica).any(|other| other == node))
                && write.get_end() < end
                && id == write.get_contribution_id().into()
        })
    }

    /// Returns true if `node` was named as a replica of the retraction before `time`, and has that disk.
    pub(super) fn has_stored_retraction(&self, node: usize, id: ShortHash, time: Micros) -> bool {
        self.contributions.get(&id).is_some_and(|entry| {
            entry.retraction_acknowledgements.iter().any(|&index| {
                let write = &self.history.writes[index];
                write.get_end() + self.tolerance < time
                    && self.list_replica_nodes(&write.response).any(|replica| replica == node)
                    && !self.faults.has_lost_disk(node, write.time, time)
            })
        })
    }

    fn check_removals(&self, node: usize) {
        let changes = &self.timelines[node].changes;
        for (index, removal) in changes.iter().enumerate().filter(|(_, change)| !change.is_added) {
            // `check_slots` judges the removals of a slot's contributions.
            let has_slot = self.slots.get_slot(removal.contribution_id).is_some();
            let is_unavailable = || !self.has_supplier(node, removal);
            if has_slot || self.follows_disk_loss(node, removal) && is_unavailable() {
                continue;
            }
            let (id, time) = (removal.contribution_id, removal.time);
            let is_retracted = self.was_requested(WriteKind::Retraction, id, time);
            let is_allowed =
                is_retracted || self.follows_payload_loss(node, removal) && is_unavailable();
            self.require(Check::RemovalNeedsRetraction, is_allowed, || {
                format!("node {node} dropped {id:?} at {} without a retraction", format_time(time))
            });
            if is_retracted {
                let addition = changes.get(index + 1).filter(|next| next.contribution_id == id);
                // The lost disk may have had the only copy of a retraction that was not saved.
                let saved_time = self.contributions[&id].retraction.first_acknowledgement;
                let addition = addition.filter(|addition| {
                    saved_time < addition.time || !self.follows_disk_loss(node, addition)
                });
                self.require(Check::RetractionIsFinal, addition.is_none(), || {
                    let again = format_time(addition.map_or(0, |addition| addition.time));
                    format!(
                        "node {node} dropped {id:?} at {} and served it again at {again}",
                        format_time(time)
                    )
                });
            }
        }
    }

    /// A replica has stored the retraction, so nothing that it publishes after the
    /// acknowledgement, or serves after a restart on the same disk, has the contribution.
    fn check_replica_versions(&self) {
        let require_absent_from = |node: usize, id: ShortHash, start: Micros, min_sequence: u64| {
            let versions = &self.history.nodes[node].versions;
            let first_index =
                versions.partition_point(|version| version.time < start + self.tolerance);
            let index =
                (first_index..versions.len()).find(|&i| versions[i].sequence >= min_sequence);
            let is_served =
                index.is_some_and(|index| self.timelines[node].is_served_from(id, index));
            self.require(Check::RetractionIsFinal, !is_served, || {
                format!(
                    "replica {node} stored the retraction of {id:?} and published it after {}",
                    format_time(start)
                )
            });
        };
        for probe in &self.history.sequence_probes {
            if !self.faults.has_lost_disk(probe.node, probe.time, FOREVER)
                && !self.clones.contains(&probe.node)
            {
                require_absent_from(
                    probe.node,
                    probe.contribution_id,
                    probe.time,
                    probe.sequence + 1,
                );
            }
        }
        for write in self.history.writes.iter().filter(|write| write.kind == WriteKind::Retraction)
        {
            let Response::Acknowledged { replicas, .. } = &write.response else { continue };
            let nodes = replicas.iter().flat_map(|id| self.find_nodes(id));
            for node in nodes.filter(|node| !self.clones.contains(node)) {
                let mut outages = self.faults.get_outages(node, write.get_end(), FOREVER);
                if let Some(outage) = outages.find(|outage| outage.cause == DownCause::Killed)
                    && !self.faults.has_lost_disk(node, write.get_end(), FOREVER)
                {
                    require_absent_from(node, write.get_contribution_id().into(), outage.end, 0);
                }
            }
        }
    }

    /// A node catches up after every start. If all of its running peers had dropped a contribution
    /// by then, whichever of them it reconciled with had the retraction.
    fn check_restarts(&self, node: usize) {
        let versions = &self.history.nodes[node].versions;
        let restarts =
            self.faults.get_outages(node, 0, FOREVER).filter(|o| o.cause != DownCause::Paused);
        for restart in restarts.map(|outage| outage.end) {
            let index = versions.partition_point(|version| version.time < restart);
            let Some(version) = versions.get(index).filter(|version| version.is_snapshot) else {
                continue;
            };
            for &id in &version.added {
                if self
                    .contributions
                    .get(&id)
                    .is_none_or(|c| c.retraction.first_acknowledgement > restart)
                {
                    continue;
                }
                let is_running = |&peer: &usize| {
                    let mut outages = self.faults.get_outages(peer, restart, restart);
                    peer != node && outages.all(|outage| outage.end <= version.time)
                };
                let has_dropped = |peer: usize| {
                    if self.slots.get_slot(id).is_some() {
                        return self.has_stored_retraction(peer, id, restart)
                            && !self.faults.has_lost_disk(peer, restart, version.time);
                    }
                    self.timelines[peer].get_changes(id).last().is_some_and(|last| {
                        !last.is_added
                            && last.time + self.tolerance < restart
                            && !self.faults.has_lost_disk(peer, last.time, version.time)
                    })
                };
                let mut peers = (0..self.history.nodes.len()).filter(is_running).peekable();
                let is_known_to_peers = peers.peek().is_some() && peers.all(has_dropped);
                self.require(Check::RetractionIsFinal, !is_known_to_peers, || {
                    format!(
                        "node {node} started at {} and served {id:?}, which all peers had dropped",
                        format_time(restart)
                    )
                });
            }
        }
    }
}
