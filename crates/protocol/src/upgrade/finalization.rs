//! Plans the facts that finalize a fleet.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

use mergemesh_crdt::{FleetFact, Operation, Record};
use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use crate::{
    Identity, Member, PROTOCOL_VERSION, Release, context::Context, peers::Peers, records::Records,
};

const MAX_NAMED_MEMBER_COUNT: usize = 20;

/// A node's answer to the question for its release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseReport {
    pub identity: Identity,
    pub release: Release,
    /// The addresses of some peers that the node has recently refused for their release.
    pub outdated_peers: Vec<Arc<str>>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FinalizationError {
    #[error("node id {prefix:?} matches {match_count} members instead of 1")]
    UnmatchedNodeId { prefix: String, match_count: usize },
    #[error(
        "member {:.12} at {} is not down, so it cannot be removed; stop it or upgrade it",
        .0.node_id, .0.address
    )]
    MemberRunning(Identity),
    #[error("the fleet was not finalized{0}")]
    Blocked(BlockingMembers),
}

/// The members that may run the previous release.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlockingMembers {
    /// They are up, and had the previous release at their last start.
    pub outdated: Vec<Identity>,
    /// They did not answer, and may have started with any release since they were last heard.
    pub silent: Vec<Identity>,
}

impl fmt::Display for BlockingMembers {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (members, instruction) in [
            (&self.outdated, "Upgrade the members that run the previous release"),
            (&self.silent, "Start the members that do not answer, or name them with --remove"),
        ] {
            for (index, member) in members.iter().take(MAX_NAMED_MEMBER_COUNT).enumerate() {
                let prefix = if index == 0 { format!(". {instruction}:") } else { ",".into() };
                write!(formatter, "{prefix} {:.12} at {}", member.node_id, member.address)?;
            }
            if let omitted_count @ 1.. = members.len().saturating_sub(MAX_NAMED_MEMBER_COUNT) {
                write!(formatter, " and {omitted_count} more, which `status --fleet` lists")?;
            }
        }
        Ok(())
    }
}

/// Returns whether a node that has stored `record` uses this release's formats.
pub fn is_finalization(record: &Record) -> bool {
    matches!(
        record.decode_operation(),
        Some(Operation::Fleet {
            fact: FleetFact::Finalized { wire_version: PROTOCOL_VERSION.. },
            ..
        })
    )
}

/// Lists the facts that every finalization writes, by the command or by a new fleet's first write.
fn list_finalization_facts() -> Vec<FleetFact> {
    vec![FleetFact::Finalized { wire_version: PROTOCOL_VERSION }]
}

/// Lists the facts that a write must add because it is the first of a new fleet.
pub(crate) fn list_founding_facts(
    context: &Context,
    peers: &Peers,
    records: &Records,
) -> Vec<FleetFact> {
    let identity = records.get_fleet_identity();
    let is_new_fleet = records.get_stored().get_count() == 0
        && (identity.is_empty() || identity.is_identified())
        && peers.get_membership().iter_entries().all(|it| it.wire_version >= PROTOCOL_VERSION)
        && context.previous_wire_links.list_links().is_empty();
    if is_new_fleet { list_finalization_facts() } else { Vec::new() }
}

fn resolve_node_id(members: &[&Member], prefix: &str) -> Result<Hash, FinalizationError> {
    let node_ids = members.iter().map(|member| member.identity.node_id);
    let matches = BTreeSet::from_iter(node_ids.filter(|id| id.to_string().starts_with(prefix)));
    let match_count = matches.len();
    let node_id = matches.first().copied().filter(|_| match_count == 1);
    node_id.ok_or_else(|| FinalizationError::UnmatchedNodeId { prefix: prefix.into(), match_count })
}

/// Only a current answer in `reports` shows a member's release: the directory cannot know that a
/// member has gone back behind a partition.
pub(crate) fn plan_finalization(
    peers: &Peers,
    records: &Records,
    reports: &[ReleaseReport],
    removed_prefixes: &[String],
) -> Result<Vec<FleetFact>, FinalizationError> {
    let members = Vec::from_iter(peers.get_membership().iter_entries());
    let answers =
        BTreeMap::from_iter(reports.iter().map(|it| (&it.identity.address, &it.identity)));
    let has_answered = |it: &Member| answers.get(&it.identity.address) == Some(&&it.identity);
    let mut removals = BTreeMap::new();
    for prefix in removed_prefixes {
        let node_id = resolve_node_id(&members, prefix)?;
        for member in members.iter().filter(|member| member.identity.node_id == node_id) {
            if member.down_at_ms.is_none() || has_answered(member) {
                return Err(FinalizationError::MemberRunning(member.identity.clone()));
            }
            let incarnation = removals.entry(node_id).or_default();
            *incarnation = member.incarnation.max(*incarnation);
        }
    }
    let answered_ids = BTreeSet::from_iter(reports.iter().map(|report| report.identity.node_id));
    let mut blocking = BlockingMembers::default();
    for member in members {
        let (node_id, is_up) = (member.identity.node_id, member.down_at_ms.is_none());
        let has_moved = !is_up && answered_ids.contains(&node_id);
        if is_up && member.wire_version < PROTOCOL_VERSION && !has_answered(member) {
            blocking.outdated.push(member.identity.clone());
        } else if !has_answered(member) && !has_moved && !removals.contains_key(&node_id) {
            blocking.silent.push(member.identity.clone());
        }
    }
    let is_finalized = records.get_fleet_facts().is_finalized(PROTOCOL_VERSION);
    if !is_finalized && blocking != BlockingMembers::default() {
        return Err(FinalizationError::Blocked(blocking));
    }
    let removals = (removals.into_iter())
        .map(|(node_id, incarnation)| FleetFact::MemberRemoved { node_id, incarnation });
    Ok(list_finalization_facts().into_iter().chain(removals).collect())
}
