//! What starting nodes tell each other while none of them has caught up: which nodes run, and how many
//! records the best informed one has.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_types::Hash;

use super::tuning::{MAX_RECORD_COUNT_AGE, REPORT_HOP_AGE, START_REPORT_INTERVAL};
use crate::{
    Member, NotReady, StartReport,
    peers::{Membership, Peers, mix_bits},
    wire::hash_address,
};

/// Fails unless more than half of the node ids of `members` have an entry that `is_represented`.
fn check_running_count<'a>(
    members: impl Iterator<Item = &'a Member>,
    is_represented: impl Fn(&Member) -> bool,
) -> Result<(), NotReady> {
    let (mut known_ids, mut heard_ids) = (BTreeSet::new(), BTreeSet::new());
    for member in members {
        known_ids.insert(member.identity.node_id);
        heard_ids.extend(is_represented(member).then_some(member.identity.node_id));
    }
    let (heard_count, known_count) = (heard_ids.len(), known_ids.len());
    let has_majority = heard_count * 2 > known_count;
    has_majority.then_some(()).ok_or(NotReady::NoMajority { heard_count, known_count })
}

/// Returns the value of [`StartReport::remembering_ids`] that withdraws a node's id for one incarnation.
fn compute_withdrawal(member: &Member) -> u64 {
    mix_bits(member.identity.node_id.get_prefix() ^ member.incarnation)
}

/// Returns the values of [`StartReport::remembering_ids`] by which one incarnation reports that it has unread
/// records, and that it has read them.
fn compute_read_markers(member: &Member) -> [u64; 2] {
    [1, 2].map(|index| mix_bits(compute_withdrawal(member) ^ index))
}

/// Returns the value of [`StartReport::remembering_ids`] by which one incarnation reports that it has only
/// adopted its fleet, and remembers no member.
fn compute_adoption_marker(member: &Member) -> u64 {
    mix_bits(compute_withdrawal(member) ^ 3)
}

#[derive(Default)]
pub(super) struct ColdStart {
    /// See [`StartReport::remembering_ids`].
    remembering_ids: BTreeSet<u64>,
    is_new: bool,
    /// Whether this node reports itself in `remembering_ids`.
    has_fleet: bool,
    /// Whether this node has ever been without records, unlike one with a restored backup.
    was_empty: bool,
    /// Received records show a new node that a fleet exists, also if an ephemeral or a wiped node sends them.
    has_received_records: bool,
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
    pub fn new(peers: &Peers) -> Self {
        let is_new = peers.get_membership().get_remembered_members().is_empty();
        // After an adoption, the disk may have the records of a stale member, and none of its members.
        let has_fleet = !is_new || peers.get_membership().has_unfinished_adoption;
        let own_id = peers.get_identity().node_id.get_prefix();
        Self {
            is_new,
            has_fleet,
            remembering_ids: BTreeSet::from_iter(has_fleet.then_some(own_id)),
            ..Self::default()
        }
    }

    /// An earlier process may have reported members, which this one's disk has lost.
    pub fn correct_own_report(&mut self, own: &Member) {
        if !self.has_fleet && self.remembering_ids.contains(&own.identity.node_id.get_prefix()) {
            self.has_changed |= self.remembering_ids.insert(compute_withdrawal(own));
        } else if self.has_fleet && self.is_new {
            self.has_changed |= self.remembering_ids.insert(compute_adoption_marker(own));
        }
    }

    pub fn observe_record_count(&mut self, record_count: usize) {
        self.was_empty |= record_count == 0;
        self.has_received_records = self.was_empty && record_count > 0;
    }

    /// Keeps the peers from counting this node toward their majority while `has_unread_records`.
    pub fn report_unread_records(&mut self, own: &Member, has_unread_records: bool) {
        let [unread_marker, read_marker] = compute_read_markers(own);
        if has_unread_records {
            self.has_changed |= self.remembering_ids.insert(unread_marker);
        } else if self.remembering_ids.contains(&unread_marker) {
            self.has_changed |= self.remembering_ids.insert(read_marker);
        }
    }

    fn has_unread_records(&self, member: &Member) -> bool {
        compute_read_markers(member).map(|it| self.remembering_ids.contains(&it)) == [true, false]
    }

    pub fn add_heard_node(&mut self, node_id: Hash) {
        self.has_changed |= self.heard_ids.insert(node_id.get_prefix());
    }

    /// A node that remembers members waits for a majority of them instead.
    pub fn add_outdated_peer(&mut self, address: &str) {
        if self.is_new {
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

    /// Fails unless more than half of the directory's persistent nodes run. Those that are marked down count too,
    /// since a partition marks the other side down. The same must hold for the remembered nodes alone,
    /// since a new node has no write that they lack. A new node therefore leaves the decision to them.
    pub fn check_majority(&self, membership: &Membership) -> Result<(), NotReady> {
        self.check_majority_without(membership, &BTreeSet::new())
    }

    /// Like [`Self::check_majority`], as if the nodes with `omitted_ids` were no members.
    pub fn check_majority_without(
        &self,
        membership: &Membership,
        omitted_ids: &BTreeSet<Hash>,
    ) -> Result<(), NotReady> {
        let is_counted = |member: &&Member| !omitted_ids.contains(&member.identity.node_id);
        // A node that was heard may have stopped since.
        let live = membership
            .iter_live_entries()
            .filter(|(_, it)| !it.identity.is_ephemeral() && !self.has_unread_records(it))
            .map(|(key, it)| (key, it.identity.node_id));
        let running = Vec::from_iter(live.filter(|(_, node_id)| self.has_heard_node(*node_id)));
        let running_ids = BTreeSet::from_iter(running.iter().map(|(_, node_id)| node_id));
        let is_running = |member: &Member| running_ids.contains(&member.identity.node_id);
        check_running_count(membership.iter_persistent_entries().filter(is_counted), is_running)?;
        let remembered = membership.get_remembered_members();
        let remembered_ids = BTreeSet::from_iter(remembered.iter().map(|it| it.identity.node_id));
        let new_nodes = running.iter().filter(|(_, node_id)| !remembered_ids.contains(node_id));
        let new_keys = BTreeSet::from_iter(new_nodes.map(|(key, _)| *key));
        if self.is_new {
            // One that is down may have handed over stale records. One that was wiped is not listed.
            // One that was not heard may have later records of the same fleet.
            // A restored backup may start with empty nodes, so also with those that have adopted its fleet.
            let is_restored = !self.has_fleet && !self.was_empty;
            let is_new = |member: &Member| {
                let node_id = member.identity.node_id;
                (!self.has_received_records || self.has_heard_node(node_id))
                    && (!self.remembering_ids.contains(&node_id.get_prefix())
                        || self.remembering_ids.contains(&compute_withdrawal(member))
                        || is_restored
                            && self.remembering_ids.contains(&compute_adoption_marker(member)))
            };
            // An outdated peer may belong to a fleet of any size, until this release runs at its address.
            let are_all_new = membership.iter_persistent_entries().filter(is_counted).all(is_new)
                && self.outdated_keys.is_subset(&new_keys);
            return are_all_new.then_some(()).ok_or(NotReady::NewInStoppedFleet);
        }
        // A removed node that has started again lacks the later writes, so it must not add to a majority.
        let members = remembered
            .iter()
            .map(|it| &**it)
            .filter(is_counted)
            .filter(|it| !membership.is_removed(it) && !it.identity.is_ephemeral());
        // A member whose address has a new node is gone, and so cannot be a part of a later fleet.
        let is_replaced =
            |member: &Member| new_keys.contains(&hash_address(&member.identity.address));
        check_running_count(members, |member| is_running(member) || is_replaced(member))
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
    fn a_majority_counts_no_member_with_unread_records() {
        let ((mut cold_start, mut peers), mut sender) = (start_node(), ColdStart::default());
        (3..6).for_each(|index| cold_start.add_heard_node(create_identity(index).node_id));
        (1..6).for_each(|index| merge_member(&mut peers, Member::new(create_identity(index), 1)));
        let minority = Err(NotReady::NoMajority { heard_count: 5, known_count: 10 });
        for (incarnation, has_unread_records) in [(1, true), (1, false), (2, true), (3, false)] {
            let member = Member::new(create_identity(5), incarnation);
            merge_member(&mut peers, member.clone());
            sender.report_unread_records(&member, has_unread_records);
            cold_start.merge_report(&sender.create_report(0, Duration::ZERO), Duration::ZERO);
            let expected = if has_unread_records { minority.clone() } else { Ok(()) };
            assert_eq!(cold_start.check_majority(peers.get_membership()), expected);
        }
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
        let mut members = peers.get_membership().iter_entries();
        assert!(members.any(|member| member.identity == create_identity(3)));
    }

    #[test]
    fn a_shutdown_before_the_catch_up_saves_no_members() {
        let (context, (_, mut peers)) = (&mut create_context(), start_node());
        for is_caught_up in [false, true] {
            peers.announce_shutdown(context);
            let mut effects = std::iter::from_fn(|| context.poll_effect());
            assert_eq!(effects.any(|it| matches!(it, crate::Effect::SaveMembers(_))), is_caught_up);
            peers.start_saving_members();
        }
    }

    #[test]
    fn new_nodes_with_records_do_not_start_without_the_members_that_they_have_not_heard() {
        let mut peers = Peers::new(&create_identity(0), Vec::new(), Vec::new(), Now::default());
        let mut cold_start = ColdStart::new(&peers);
        (1..7).for_each(|index| merge_member(&mut peers, Member::new(create_identity(index), 1)));
        (0..4).for_each(|index| cold_start.add_heard_node(create_identity(index).node_id));
        // A restored backup has records from the start.
        for record_count in [5, 0] {
            cold_start.observe_record_count(record_count);
            assert_eq!(cold_start.check_majority(peers.get_membership()), Ok(()));
        }
        cold_start.observe_record_count(5);
        assert_eq!(
            cold_start.check_majority(peers.get_membership()),
            Err(NotReady::NewInStoppedFleet)
        );
        (4..7).for_each(|index| cold_start.add_heard_node(create_identity(index).node_id));
        assert_eq!(cold_start.check_majority(peers.get_membership()), Ok(()));
    }

    #[test]
    fn only_a_restored_node_starts_with_a_node_that_has_restarted_during_its_adoption() {
        let create_member = |index| Member::new(create_identity(index), 1);
        // Node 1 has saved only itself after an adoption, and else its fleet.
        for (saved_count, record_count, expected) in [(1, 5, true), (1, 0, false), (3, 5, false)] {
            let saved = (1..=saved_count).map(|it| Arc::new(create_member(it))).collect();
            let sender_peers = Peers::new(&create_identity(1), Vec::new(), saved, Now::default());
            let mut sender = ColdStart::new(&sender_peers);
            sender.correct_own_report(&create_member(1));
            let mut peers = Peers::new(&create_identity(0), Vec::new(), Vec::new(), Now::default());
            let mut cold_start = ColdStart::new(&peers);
            (1..3).for_each(|index| merge_member(&mut peers, create_member(index)));
            (0..3).for_each(|index| cold_start.add_heard_node(create_identity(index).node_id));
            [record_count, 5].into_iter().for_each(|it| cold_start.observe_record_count(it));
            cold_start.merge_report(&sender.create_report(5, Duration::ZERO), Duration::ZERO);
            assert_eq!(cold_start.check_majority(peers.get_membership()).is_ok(), expected);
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
        merge_member(&mut peers, stopped.clone());
        crate::test_support::advance_time(context, 60_000);
        peers.update_overlay(context, Duration::ZERO);
        assert_eq!(
            cold_start.check_majority(peers.get_membership()),
            Err(NotReady::NewInStoppedFleet)
        );
        let wiped = crate::Identity { node_id: create_identity(3).node_id, ..create_identity(2) };
        merge_member(&mut peers, Member::new(wiped, 2));
        merge_member(&mut peers, stopped.into_superseded(0));
        assert_eq!(cold_start.check_majority(peers.get_membership()), Ok(()));
    }
}
