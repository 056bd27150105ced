//! An admin's removal of members: which ones a request selects, and what its records change.
//!
//! A record removes a node's incarnations up to one value. A later incarnation is a member again, so a
//! node that runs rejoins as it refutes a mark. An ephemeral node's shutdown has the same effect without a record.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use mergemesh_crdt::{FleetFact, FleetFacts};
use mergemesh_types::Hash;

use super::Membership;
use crate::{
    Identity, Member,
    context::Context,
    peers::directory::{Entry, State},
};

/// A member is selected if it matches every given field.
#[derive(Clone, Debug, Default)]
pub struct MemberSelection {
    /// Each must match one node id, which must be removable.
    pub node_id_prefixes: Option<Vec<String>>,
    pub region: Option<String>,
    pub min_down_time: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RemovalError {
    #[error(
        "node id {prefix:?} matches {match_count} members instead of 1; `status --fleet` lists them"
    )]
    UnmatchedNodeId { prefix: String, match_count: usize },
    #[error("no member is in region {0:?}; `status --fleet` lists the regions")]
    UnknownRegion(String),
    #[error("member {:.12} answers at {}, so nothing was removed; stop it first", .0.node_id, .0.address)]
    Answering(Identity),
    #[error(
        "member {:.12} at {} is not marked down, so nothing was removed; a node is marked within about 20 s after its failure",
        .0.node_id, .0.address
    )]
    NotDown(Identity),
}

/// Returns one fact for each node id of `members`.
fn create_removal_facts(members: &[Arc<Member>]) -> Vec<FleetFact> {
    let pairs = BTreeSet::from_iter(members.iter().map(|it| (it.identity.node_id, it.incarnation)));
    let highest = BTreeMap::from_iter(pairs).into_iter();
    highest
        .map(|(node_id, incarnation)| FleetFact::MemberRemoved { node_id, incarnation })
        .collect()
}

impl Membership {
    pub fn is_removed(&self, member: &Member) -> bool {
        member.has_left_fleet()
            || self.removed_incarnations.get(&member.identity.node_id) >= Some(&member.incarnation)
    }

    /// Returns whether `member` has announced its shutdown, and no removal has revoked that.
    pub(super) fn is_stopped(&self, member: &Member) -> bool {
        member.has_stopped
            && !self.revoked_shutdowns.contains(&(member.identity.node_id, member.incarnation))
    }

    /// Returns the facts that remove `members`.
    ///
    /// A stopped node serves again only after it has caught up from a running one, or with a stopped majority.
    /// Either fails a wait behind a partition. A removal can end that, so it revokes the others' shutdowns.
    pub fn plan_removal(&self, members: &[Arc<Member>]) -> Vec<FleetFact> {
        let mut facts = create_removal_facts(members);
        let stopped = Vec::from_iter(self.iter_entries().filter(|it| self.is_stopped(it)));
        let can_restart = self.create_restart_predicate();
        let may_hide_restart =
            |it: &Arc<Member>| !self.is_removed(it) && (!self.is_stopped(it) || can_restart(it));
        if members.iter().any(may_hide_restart) {
            let removed_ids = BTreeSet::from_iter(members.iter().map(|it| it.identity.node_id));
            let pairs =
                BTreeSet::from_iter(stopped.iter().map(|it| (it.identity.node_id, it.incarnation)));
            let remaining = pairs.into_iter().filter(|(node_id, _)| !removed_ids.contains(node_id));
            facts.extend(
                remaining.map(|(node_id, incarnation)| FleetFact::ShutdownRevoked {
                    node_id,
                    incarnation,
                }),
            );
        }
        facts
    }

    /// Applies the new unions and removals of `facts`. A node that `is_caught_up` when it learns of its own removal
    /// has served clients while the fleet's waits ignored it.
    pub(in crate::peers) fn apply_removals(
        &mut self,
        context: &mut Context,
        facts: &FleetFacts,
        is_caught_up: bool,
    ) {
        if std::mem::replace(&mut self.applied_fact_count, facts.count_facts())
            == facts.count_facts()
        {
            return;
        }
        self.add_united_members(facts, context.get_time());
        self.revoked_shutdowns = facts.iter_revoked_shutdowns().collect();
        for (node_id, incarnation) in facts.iter_removals() {
            if self.removed_incarnations.get(&node_id) >= Some(&incarnation) {
                continue;
            }
            self.removed_incarnations.insert(node_id, incarnation);
            self.is_saved = false;
            let (own, entries) = (self.get_own_member(), self.directory.iter_node_entries(node_id));
            let members = entries.map(|entry| entry.member.clone());
            let removed = Vec::from_iter(members.filter(|it| *it != own && self.is_removed(it)));
            if self.is_removed(&own) {
                self.refute_incarnation(incarnation);
            }
            let is_for_clone = removed.iter().any(|member| member.incarnation == incarnation);
            if node_id == own.identity.node_id && is_caught_up && !is_for_clone {
                context.counters.removal_alarms += 1;
                tracing::error!(
                    "this node was removed from the fleet while it ran, and rejoins; waits did not cover it, so it may have served retracted contributions"
                );
            }
            removed.into_iter().for_each(|member| self.store_member(member, false));
        }
    }

    /// Iterates over the addresses of removed members at which no other member is listed.
    pub(in crate::peers) fn iter_removed_addresses(&self) -> impl Iterator<Item = &Arc<str>> {
        let entries = self.directory.iter_entries().filter(|(key, entry)| {
            entry.state == State::Removed
                && !entry.member.has_left_fleet()
                && self.get_dial_table().get_member(key.address_key).is_none()
        });
        entries.map(|(_, entry)| &entry.member.identity.address)
    }

    fn resolve_node_id(&self, prefix: &str) -> Result<Hash, RemovalError> {
        let node_ids =
            self.directory.iter_entries().map(|(_, entry)| entry.member.identity.node_id);
        let matches = BTreeSet::from_iter(node_ids.filter(|id| id.to_string().starts_with(prefix)));
        let match_count = matches.len();
        let node_id = matches.first().copied().filter(|_| match_count == 1);
        node_id.ok_or_else(|| RemovalError::UnmatchedNodeId { prefix: prefix.into(), match_count })
    }

    /// Lists the entries of `node_id` that are down, or else its former ones, so that a retry succeeds.
    /// Of a node id that answers, only the copies at other addresses are removable.
    fn list_removable_entries(
        &self,
        node_id: Hash,
        answered: &[Identity],
    ) -> Result<Vec<&Entry>, RemovalError> {
        let answers = || answered.iter().chain([&self.identity]).filter(|it| it.node_id == node_id);
        let silent = (self.directory.iter_node_entries(node_id))
            .filter(|entry| answers().all(|it| it.address != entry.member.identity.address));
        let (current, former): (Vec<_>, Vec<_>) = silent.partition(|entry| self.is_listed(entry));
        let may_run = |entry: &&&Entry| entry.state == State::Live && !entry.member.has_stopped;
        match (answers().next(), current.iter().find(may_run)) {
            (_, Some(entry)) => Err(RemovalError::NotDown(entry.member.identity.clone())),
            _ if !current.is_empty() => Ok(current),
            (Some(identity), _) => Err(RemovalError::Answering(identity.clone())),
            (None, _) => Ok(former),
        }
    }

    /// `answered` are the nodes that have just answered a query. The clock only narrows a selection.
    pub fn select_removable_members(
        &self,
        selection: &MemberSelection,
        answered: &[Identity],
        unix_ms: u64,
    ) -> Result<Vec<Arc<Member>>, RemovalError> {
        let is_in_region = |it: &Member| {
            selection.region.as_ref().is_none_or(|region| **region == *it.identity.region)
        };
        if !self.directory.iter_entries().any(|(_, entry)| is_in_region(&entry.member)) {
            return Err(RemovalError::UnknownRegion(selection.region.clone().unwrap_or_default()));
        }
        let mut entries = Vec::new();
        if let Some(prefixes) = &selection.node_id_prefixes {
            let node_ids = prefixes.iter().map(|prefix| self.resolve_node_id(prefix));
            for node_id in node_ids.collect::<Result<BTreeSet<_>, _>>()? {
                entries.extend(self.list_removable_entries(node_id, answered)?);
            }
        } else {
            let node_ids = self.iter_listed_entries().map(|(_, it)| it.member.identity.node_id);
            for node_id in BTreeSet::from_iter(node_ids) {
                entries.extend(self.list_removable_entries(node_id, answered).unwrap_or_default());
            }
        }
        let get_down_time = |it: &Member| {
            Duration::from_millis(unix_ms.saturating_sub(it.down_at_ms.unwrap_or(unix_ms)))
        };
        let members = entries.into_iter().map(|Entry { member, .. }| {
            Arc::new(Member { has_stopped: self.is_stopped(member), ..Member::clone(member) })
        });
        Ok(members
            .filter(|it| is_in_region(it) && Some(get_down_time(it)) >= selection.min_down_time)
            .collect())
    }
}
