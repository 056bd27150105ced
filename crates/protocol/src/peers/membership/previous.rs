//! The directory as wire 5 has it: for each address only the entry with the highest precedence, and none
//! that has been down for 7 days. Roots and buckets on its links cover that view, so that they agree.

use std::{cmp::Reverse, sync::Arc};

use crate::{
    Member, Now,
    peers::{BucketHashes, Membership, toggle_checksum},
};

const DOWN_MEMBER_RETENTION_MS: u64 = 7 * 24 * 3600 * 1000;

impl Membership {
    /// Returns the view with its address keys. A superseded member is one that is down there.
    pub fn list_previous_members(&self, unix_ms: u64) -> Vec<(u64, &Arc<Member>)> {
        let mut members = Vec::from_iter(self.iter_replicated_members());
        members.sort_by_cached_key(|(key, member)| (*key, Reverse(member.get_precedence())));
        members.dedup_by_key(|(key, _)| *key);
        let is_retained = |time: u64| unix_ms.saturating_sub(time) <= DOWN_MEMBER_RETENTION_MS;
        members.retain(|(_, member)| member.down_at_ms.is_none_or(is_retained));
        members
    }

    pub fn compute_previous_bucket_hashes(&self, unix_ms: u64) -> BucketHashes {
        let mut hashes = std::array::from_fn(|_| 0);
        for (key, member) in self.list_previous_members(unix_ms) {
            toggle_checksum(
                &mut hashes,
                key,
                &Member { is_superseded: false, remembered_count: None, ..Member::clone(member) },
            );
        }
        hashes
    }

    /// Keeps this node in that view, where a `member` that is down at its address could displace it.
    pub fn outrank_for_previous_wire(&mut self, member: &Member) {
        if !member.is_up() && member.identity.address == self.get_own_member().identity.address {
            self.refute_incarnation(member.incarnation);
        }
    }

    /// Wire 5 cannot say that a new node has replaced the member at its address, so this node infers it.
    pub fn infer_replacement(&mut self, member: &Member, now: Now) {
        // It also relays a superseded member that has stopped, possibly with a higher incarnation.
        if member.has_stopped && self.is_superseded(&member.identity) {
            self.supersede_member(member.clone(), now);
        } else {
            self.replace_outranked_members(member, now);
        }
    }
}
