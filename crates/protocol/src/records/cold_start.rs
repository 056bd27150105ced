//! What starting nodes tell each other while none of them has caught up: which nodes run, and how many
//! records the best informed one has.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_types::Hash;

use super::tuning::{MAX_RECORD_COUNT_AGE, REPORT_HOP_AGE, START_REPORT_INTERVAL};
use crate::{
    NotReady, StartReport,
    peers::{Membership, Peers},
    wire::hash_address,
};

/// Fails unless more than half of `members` are `running`. Both are address keys with node ids. A member
/// whose address has a new node is gone, and so cannot be a part of a later fleet. If another member runs
/// there, the two may only have swapped their addresses.
fn check_running_count(
    members: impl Iterator<Item = (u64, Hash)>,
    running: &BTreeMap<u64, Hash>,
) -> Result<(), NotReady> {
    let running_ids = BTreeSet::from_iter(running.values());
    let members = Vec::from_iter(members);
    let known_ids = BTreeSet::from_iter(members.iter().map(|(_, node_id)| *node_id));
    let mut heard_ids = BTreeSet::new();
    for (key, node_id) in members {
        let is_replaced = running.get(&key).is_some_and(|id| !known_ids.contains(id));
        heard_ids.extend((is_replaced || running_ids.contains(&node_id)).then_some(node_id));
    }
    let (heard_count, known_count) = (heard_ids.len(), known_ids.len());
    let has_majority = heard_count * 2 > known_count;
    has_majority.then_some(()).ok_or(NotReady::NoMajority { heard_count, known_count })
}

#[derive(Default)]
pub(super) struct ColdStart {
    /// By address key, the node ids of the members that the disk listed. It is empty on a new node.
    remembered_ids: BTreeMap<u64, Hash>,
    /// Those of `heard_ids` that are not new.
    remembering_ids: BTreeSet<u64>,
    /// The address keys at which a new node has heard an earlier release, which cannot report its members.
    outdated_keys: BTreeSet<u64>,
    /// Prefixes of the node ids that this process has heard from, directly or not.
    heard_ids: BTreeSet<u64>,
    /// The highest record count that a peer has reported, and until when that report is valid.
    max_record_count: u64,
    count_expiry: Duration,
    has_changed: bool,
    next_broadcast: Duration,
}

impl ColdStart {
    /// `peers` must know only what the disk listed, and this node.
    pub fn new(peers: &Peers) -> Self {
        let membership = peers.get_membership();
        let members = membership.iter_members().map(|(key, identity, _)| (key, identity.node_id));
        let previous = membership.previous_member_at_address.iter();
        let members = members.chain(previous.map(|it| (peers.get_own_key(), it.identity.node_id)));
        let remembered_ids = Some(BTreeMap::from_iter(members)).filter(|ids| ids.len() > 1);
        let own_id = peers.get_identity().node_id.get_prefix();
        let remembering_ids = remembered_ids.iter().map(|_| own_id).collect();
        let remembered_ids = remembered_ids.unwrap_or_default();
        Self { remembered_ids, remembering_ids, ..Self::default() }
    }

    pub fn add_heard_node(&mut self, node_id: Hash) {
        self.has_changed |= self.heard_ids.insert(node_id.get_prefix());
    }

    /// A node that remembers members waits for a majority of them instead.
    pub fn add_outdated_peer(&mut self, address: &str) {
        if self.remembered_ids.is_empty() {
            self.has_changed |= self.outdated_keys.insert(hash_address(address));
        }
    }

    pub fn has_heard_node(&self, node_id: Hash) -> bool {
        self.heard_ids.contains(&node_id.get_prefix())
    }

    pub fn merge_report(&mut self, report: &StartReport, now: Duration) {
        for prefix in &report.remembering_ids {
            self.has_changed |= self.remembering_ids.insert(*prefix);
        }
        for key in &report.outdated_keys {
            self.has_changed |= self.outdated_keys.insert(*key);
        }
        for prefix in &report.running_ids {
            self.has_changed |= self.heard_ids.insert(*prefix);
        }
        let age = Duration::from_millis(report.count_age_ms.into()) + REPORT_HOP_AGE;
        let Some(validity) = MAX_RECORD_COUNT_AGE.checked_sub(age) else { return };
        let (count, expiry) = (self.get_max_record_count(now), self.count_expiry);
        if (report.max_record_count, now + validity) > (count, expiry) {
            self.has_changed |= report.max_record_count > count;
            (self.max_record_count, self.count_expiry) = (report.max_record_count, now + validity);
        }
    }

    /// A report expires, since its node may have lost those records for good.
    pub fn get_max_record_count(&self, now: Duration) -> u64 {
        if now < self.count_expiry { self.max_record_count } else { 0 }
    }

    pub fn create_report(&self, record_count: u64, now: Duration) -> StartReport {
        let max_record_count = self.get_max_record_count(now).max(record_count);
        let age = match max_record_count > record_count {
            true => MAX_RECORD_COUNT_AGE.saturating_sub(self.count_expiry - now),
            false => Duration::ZERO,
        };
        let running_ids = self.heard_ids.iter().copied().collect();
        StartReport {
            running_ids,
            max_record_count,
            count_age_ms: age.as_millis() as u32,
            remembering_ids: self.remembering_ids.iter().copied().collect(),
            outdated_keys: self.outdated_keys.iter().copied().collect(),
        }
    }

    /// Returns whether a changed report is due, and if so delays the next one.
    pub fn poll_broadcast(&mut self, now: Duration) -> bool {
        let is_due = self.has_changed && now >= self.next_broadcast;
        if is_due {
            (self.has_changed, self.next_broadcast) = (false, now + START_REPORT_INTERVAL);
        }
        is_due
    }

    /// Fails unless more than half of the directory's nodes run. Those that are marked down count too,
    /// since a partition marks the other side down. The same must hold for the remembered nodes alone,
    /// since a new node has no write that they lack. A new node therefore leaves the decision to them.
    pub fn check_majority(&self, membership: &Membership) -> Result<(), NotReady> {
        // A node that was heard may have stopped since, or have gone back to an earlier release.
        let running: BTreeMap<_, _> = (membership.iter_members())
            .filter(|(_, identity, is_live)| *is_live && self.has_heard_node(identity.node_id))
            .map(|(key, identity, _)| (key, identity.node_id))
            .collect();
        let members = membership.iter_members().map(|(key, identity, _)| (key, identity.node_id));
        check_running_count(members, &running)?;
        if self.remembered_ids.is_empty() {
            // One that is down may have handed over stale records. One that was wiped is not listed.
            let is_new = |node_id: &Hash| !self.remembering_ids.contains(&node_id.get_prefix());
            let are_all_new = membership.iter_members().all(|(_, identity, _)| is_new(&identity.node_id))
                // An outdated peer may belong to a fleet of any size, until this release runs at its address.
                && self.outdated_keys.iter().all(|key| running.contains_key(key));
            return are_all_new.then_some(()).ok_or(NotReady::NewInStoppedFleet);
        }
        check_running_count(self.remembered_ids.clone().into_iter(), &running)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{
        LinkId, Member, Now,
        test_support::{create_context, create_identity},
    };

    /// Starts node 0. Its disk lists 5 members that are up, and 5 that are down.
    fn start_node() -> (ColdStart, Peers) {
        let create_member = |index| {
            let down_at_ms = (index >= 5).then_some(0);
            Arc::new(Member { down_at_ms, ..Member::new(create_identity(index), 0) })
        };
        let members = (0..10).map(create_member).collect();
        let peers = Peers::new(&create_identity(0), Vec::new(), members, Now::default());
        let mut cold_start = ColdStart::new(&peers);
        (0..3).for_each(|index| cold_start.add_heard_node(create_identity(index).node_id));
        (cold_start, peers)
    }

    fn merge_member(peers: &mut Peers, member: Member) {
        peers.merge_members(&create_context(), LinkId(1), vec![Arc::new(member)]);
    }

    #[test]
    fn a_majority_counts_only_members_that_are_up() {
        let (mut cold_start, mut peers) = start_node();
        let minority = |heard_count| Err(NotReady::NoMajority { heard_count, known_count: 10 });
        (3..6).for_each(|index| cold_start.add_heard_node(create_identity(index).node_id));
        (1..5).for_each(|index| merge_member(&mut peers, Member::new(create_identity(index), 1)));
        // Node 5 was heard, but its entry is still marked down.
        assert_eq!(cold_start.check_majority(peers.get_membership()), minority(5));
        merge_member(&mut peers, Member::new(create_identity(5), 1));
        assert_eq!(cold_start.check_majority(peers.get_membership()), Ok(()));
    }

    #[test]
    fn a_member_at_the_address_of_another_counts_once() {
        let moved = crate::Identity { node_id: create_identity(2).node_id, ..create_identity(3) };
        for identity in [create_identity(0), moved.clone()] {
            let members = (0..6).map(|index| Arc::new(Member::new(create_identity(index), 0)));
            let mut peers = Peers::new(&identity, Vec::new(), members.collect(), Now::default());
            let mut cold_start = ColdStart::new(&peers);
            merge_member(&mut peers, Member::new(moved.clone(), 1));
            (0..3).for_each(|index| cold_start.add_heard_node(create_identity(index).node_id));
            assert_eq!(
                cold_start.check_majority(peers.get_membership()),
                Err(NotReady::NoMajority { heard_count: 3, known_count: 6 })
            );
            cold_start.add_heard_node(create_identity(4).node_id);
            assert_eq!(cold_start.check_majority(peers.get_membership()), Ok(()));
        }
    }

    #[test]
    fn a_member_stays_listed_after_another_has_moved_to_its_address() {
        let members = (0..4).map(|index| {
            let down_at_ms = (index >= 2).then_some(0);
            Arc::new(Member { down_at_ms, ..Member::new(create_identity(index), 0) })
        });
        let mut peers =
            Peers::new(&create_identity(0), Vec::new(), members.collect(), Now::default());
        let moved = crate::Identity { node_id: create_identity(2).node_id, ..create_identity(3) };
        merge_member(&mut peers, Member::new(moved, 1));
        let down = peers.get_membership().iter_members().filter(|(.., is_live)| !is_live);
        assert_eq!(Vec::from_iter(down.map(|it| it.1.node_id)), [create_identity(3).node_id]);
    }

    #[test]
    fn a_shutdown_before_the_catch_up_saves_no_members() {
        let (context, (_, mut peers)) = (&mut create_context(), start_node());
        for is_caught_up in [false, true] {
            peers.announce_shutdown(context);
            let mut effects = std::iter::from_fn(|| context.poll_effect());
            assert_eq!(effects.any(|it| matches!(it, crate::Effect::SaveMembers(_))), is_caught_up);
            peers.start_expiring_members();
        }
    }

    #[test]
    fn a_new_node_waits_for_a_node_that_remembers_the_fleet_until_that_is_wiped() {
        let mut peers = Peers::new(&create_identity(0), Vec::new(), Vec::new(), Now::default());
        let (mut cold_start, context) = (ColdStart::new(&peers), &mut create_context());
        let running_ids = Vec::from_iter((0..4).map(|it| create_identity(it).node_id.get_prefix()));
        let remembering_ids = vec![running_ids[2]];
        let report = StartReport { running_ids, remembering_ids, ..StartReport::default() };
        cold_start.merge_report(&report, Duration::ZERO);
        (1..3).for_each(|index| merge_member(&mut peers, Member::new(create_identity(index), 1)));
        assert_eq!(
            cold_start.check_majority(peers.get_membership()),
            Err(NotReady::NewInStoppedFleet)
        );
        let stopped = Member { down_at_ms: Some(0), ..Member::new(create_identity(2), 1) };
        merge_member(&mut peers, stopped);
        crate::test_support::advance_time(context, 60_000);
        peers.update_overlay(context, Duration::ZERO);
        assert_eq!(
            cold_start.check_majority(peers.get_membership()),
            Err(NotReady::NewInStoppedFleet)
        );
        let wiped = crate::Identity { node_id: create_identity(3).node_id, ..create_identity(2) };
        merge_member(&mut peers, Member::new(wiped, 2));
        assert_eq!(cold_start.check_majority(peers.get_membership()), Ok(()));
    }
}
