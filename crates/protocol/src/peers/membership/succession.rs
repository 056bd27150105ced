//! A process supersedes its predecessors: the earlier processes of its data directory, and, if that
//! directory is new, the nodes whose address it has taken.
//!
//! It does so once for each. A predecessor that still runs refutes that, and stays listed.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use super::Membership;
use crate::{
    Identity, LinkId, Member, Now,
    peers::{directory::EntryKey, tuning::FIRST_MARK_DELAY},
};

#[derive(Default)]
pub(super) struct Succession {
    /// Whether a dial has reached this process. Until then, its address may be another node's.
    is_address_confirmed: bool,
    /// The id prefixes of the nodes that this process has replaced.
    replaced_ids: BTreeSet<u64>,
    next_mark: Duration,
}

impl Membership {
    /// Supersedes the incarnations of `predecessor` up to its own, or up to `min_incarnation`.
    pub(crate) fn supersede_member(
        &mut self,
        predecessor: &Member,
        min_incarnation: u64,
        now: Now,
    ) {
        let incarnation = predecessor.incarnation.max(min_incarnation);
        let member = Member { incarnation, ..predecessor.clone() }.into_superseded(now.unix_ms);
        self.merge_member(Arc::new(member), LinkId::LOCAL, now);
    }

    /// `former_addresses` are those at which this very data directory has run, and not its original.
    pub(in crate::peers) fn supersede_former_processes(
        &mut self,
        former_addresses: &[Arc<str>],
        now: Now,
    ) {
        let own = self.get_own_member();
        // The disk may lack their last incarnations, which are usually below this process's.
        let min_incarnation = own.incarnation.saturating_sub(1);
        for address in former_addresses.iter().filter(|it| **it != own.identity.address) {
            let identity = Identity { address: address.clone(), ..own.identity.clone() };
            let saved = self.directory.get_entry(EntryKey::new(&identity));
            let incarnation = saved.map_or(0, |entry| entry.member.incarnation);
            self.supersede_member(&Member::new(identity, incarnation), min_incarnation, now);
        }
        let entries = self.directory.iter_node_entries(own.identity.node_id);
        let stopped = entries.map(|entry| entry.member.clone()).filter(|it| it.has_stopped);
        for member in Vec::from_iter(stopped) {
            self.supersede_member(&member, 0, now);
        }
    }

    pub(crate) fn is_superseded(&self, identity: &Identity) -> bool {
        self.directory
            .get_entry(EntryKey::new(identity))
            .is_some_and(|entry| entry.member.is_superseded)
    }

    pub(in crate::peers) fn confirm_own_address(&mut self) {
        self.succession.is_address_confirmed = true;
    }

    /// Returns whether this node would replace a member if a dial to its own address reached it.
    pub(in crate::peers) fn needs_address_confirmation(&self) -> bool {
        self.remembered.is_empty()
            && !self.succession.is_address_confirmed
            && !self.list_other_members_at_address(&self.identity).is_empty()
    }

    /// Lists the members that have the address of `identity`, and another node id.
    pub(crate) fn list_other_members_at_address(&self, identity: &Identity) -> Vec<Arc<Member>> {
        let entries = self.directory.iter_address_entries(EntryKey::new(identity).address_key);
        let members = entries.filter(|entry| entry.is_current()).map(|entry| &entry.member);
        members.filter(|it| it.identity.node_id != identity.node_id).cloned().collect()
    }

    /// Replaces the other members at this node's address, or else marks them down at intervals: dials
    /// to that address succeed, so no peer would notice their failure.
    pub(super) fn check_own_address(&mut self, now: Now) {
        let may_replace = self.remembered.is_empty() && self.succession.is_address_confirmed;
        let is_mark_due = now.elapsed >= self.succession.next_mark;
        for member in self.list_other_members_at_address(&self.identity) {
            let Identity { node_id, address, .. } = &member.identity;
            if may_replace && self.succession.replaced_ids.insert(node_id.get_prefix()) {
                tracing::info!(%node_id, %address, "this new node replaces the member at its address");
                let min_incarnation = self.get_own_member().incarnation.saturating_sub(1);
                self.supersede_member(&member, min_incarnation, now);
            } else if is_mark_due && member.is_up() {
                if !self.succession.next_mark.is_zero() {
                    tracing::warn!(%node_id, %address, "another running node advertises this node's address; check --advertise");
                }
                self.succession.next_mark = now.elapsed + FIRST_MARK_DELAY;
                self.mark_member_down(&member, now);
            }
        }
    }
}
