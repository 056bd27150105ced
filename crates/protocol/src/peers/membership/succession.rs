//! A process supersedes its predecessors: the earlier processes of its data directory, and, if that
//! directory is new, the nodes whose address it has taken.
//!
//! A superseded member leaves the overlay and the majorities, and refutes that if it still runs. Behind a
//! partition it cannot, so waits cover it until it [has stopped](Member::has_stopped) or is removed.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use super::Membership;
use crate::{
    Identity, LinkId, Member, Now,
    peers::{Links, directory::EntryKey, tuning::FIRST_MARK_DELAY},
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
    pub(crate) fn supersede_member(&mut self, member: Member, now: Now) {
        self.merge_member(Arc::new(member.into_superseded(now.unix_ms)), LinkId::LOCAL, now);
    }

    /// Supersedes `predecessor`, whose address a new node with `successor_incarnation` has taken.
    pub(crate) fn replace_member(
        &mut self,
        predecessor: &Member,
        successor_incarnation: u64,
        now: Now,
    ) {
        // An announcement says nothing about later incarnations, which may run behind a partition.
        let incarnation = match predecessor.has_stopped {
            true => predecessor.incarnation,
            false => predecessor.incarnation.max(successor_incarnation.saturating_sub(1)),
        };
        self.supersede_member(Member { incarnation, ..predecessor.clone() }, now);
    }

    /// `former_addresses` are those of earlier holders of the lock that this process holds, so they have ended.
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
            let incarnation = saved.map_or(0, |it| it.member.incarnation).max(min_incarnation);
            let member = Member { has_stopped: true, ..Member::new(identity, incarnation) };
            self.supersede_member(member, now);
        }
        let entries = self.directory.iter_node_entries(own.identity.node_id);
        let stopped = entries.map(|entry| entry.member.clone()).filter(|it| it.has_stopped);
        for member in Vec::from_iter(stopped) {
            self.supersede_member(Member::clone(&member), now);
        }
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

    /// A dial to the address of `peer` has reached that node, and so none of the others that are listed there.
    pub(in crate::peers) fn mark_displaced_members_down(&mut self, peer: &Identity, now: Now) {
        for member in self.list_other_members_at_address(peer).iter().filter(|it| it.is_up()) {
            self.mark_member_down(member, now);
        }
    }

    /// Replaces the other members at this node's address, or else marks them down at intervals: a peer
    /// that has a link from that address does not dial it, and so would not notice their failure.
    pub(super) fn check_own_address(&mut self, links: &Links, now: Now) {
        let may_replace = self.remembered.is_empty() && self.succession.is_address_confirmed;
        let is_mark_due = now.elapsed >= self.succession.next_mark;
        for member in self.list_other_members_at_address(&self.identity) {
            let Identity { node_id, address, .. } = &member.identity;
            if may_replace && self.succession.replaced_ids.insert(node_id.get_prefix()) {
                tracing::info!(%node_id, %address, "this new node replaces the member at its address");
                self.replace_member(&member, self.get_own_member().incarnation, now);
            } else if is_mark_due && member.is_up() {
                if !self.succession.next_mark.is_zero() {
                    tracing::warn!(%node_id, %address, "another running node advertises this node's address; check --advertise");
                }
                // An entry from the disk may be outranked by one that is older than this mark.
                if links.iter().len() > 0 {
                    self.succession.next_mark = now.elapsed + FIRST_MARK_DELAY;
                }
                self.mark_member_down(&member, now);
            }
        }
    }
}
