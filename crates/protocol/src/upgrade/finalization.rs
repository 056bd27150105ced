//! Plans the facts that finalize a fleet.

use std::{fmt, sync::Arc};

use mergemesh_crdt::{FleetFact, Operation, Record};
use serde::{Deserialize, Serialize};

use crate::{
    Identity, MIN_PROTOCOL_VERSION, MemberSelection, PROTOCOL_VERSION, Release, RemovalError,
    context::Context, peers::Peers, records::Records,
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
    #[error(transparent)]
    Removal(#[from] RemovalError),
    #[error("the fleet was not finalized{0}")]
    Blocked(BlockingMembers),
}

/// The members that may run the previous release.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlockingMembers {
    /// They have answered with the previous release, or are up and had it at their last start.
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

/// See [`FleetHello::has_seen_previous_release`](crate::FleetHello::has_seen_previous_release).
pub(crate) fn is_upgrade_in_progress(context: &Context, records: &Records) -> bool {
    let facts = records.get_fleet_facts();
    (context.has_seen_previous_release || facts.is_finalized(MIN_PROTOCOL_VERSION))
        && !facts.is_finalized(PROTOCOL_VERSION)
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
        && !context.has_seen_previous_release;
    if is_new_fleet { list_finalization_facts() } else { Vec::new() }
}

/// Only a current answer in `reports` shows a member's release: the directory cannot know that a
/// member has gone back behind a partition.
pub(crate) fn plan_finalization(
    peers: &Peers,
    records: &Records,
    reports: &[ReleaseReport],
    removed_prefixes: &[String],
) -> Result<Vec<FleetFact>, FinalizationError> {
    let membership = peers.get_membership();
    let answered = Vec::from_iter(reports.iter().map(|report| report.identity.clone()));
    let node_id_prefixes = Some(removed_prefixes.to_vec());
    let selection = MemberSelection { node_id_prefixes, ..MemberSelection::default() };
    let removed = membership.select_removable_members(&selection, &answered, 0)?;
    let outdated_entries =
        membership.iter_entries().filter(|it| it.is_up() && it.wire_version < PROTOCOL_VERSION);
    let outdated_entries = Vec::from_iter(outdated_entries.map(|member| &member.identity));
    // These are the members that a wait awaits, and the stopped ones, which may start with any release.
    let unanswered = membership.list_silent_members(answered.iter()).into_iter();
    let (outdated, silent) = (unanswered.map(|member| member.identity))
        .filter(|identity| removed.iter().all(|member| member.identity != *identity))
        .partition(|identity| outdated_entries.contains(&identity));
    let mut blocking = BlockingMembers { outdated, silent };
    let outdated = reports.iter().filter(|it| it.release.wire_version < PROTOCOL_VERSION);
    blocking.outdated.extend(outdated.map(|report| report.identity.clone()));
    let is_finalized = records.get_fleet_facts().is_finalized(PROTOCOL_VERSION);
    if !is_finalized && blocking != BlockingMembers::default() {
        return Err(FinalizationError::Blocked(blocking));
    }
    let removals = membership.plan_removal(&removed);
    Ok(list_finalization_facts().into_iter().chain(removals).collect())
}
