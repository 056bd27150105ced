//! Deltas 3 to 5 belong to slot 0, and 6 to 8 to slot 1. Delta 1 has no slot, and stays live.

use std::time::Duration;

use super::{builder::insert_in_order, *};
use crate::{
    slots::{GuardedAction::*, *},
    versions::{Pull, PulledModel, Selector, TRUNCATED_MODEL},
};

const PARTITION: [&[usize]; 2] = [&[0, 1, 2], &[3]];

impl Builder {
    fn get_slot_delta(&self, delta: u32) -> SlotDelta {
        let DeltaKey::Slot(slot, index) = get_delta_key(delta) else {
            panic!("{delta} has no slot")
        };
        SlotDelta { slot, index, payload_hash: self.contributions[delta as usize].payload_hash }
    }

    pub fn build_push(&self, delta: u32) -> GuardedAction {
        Push(self.get_slot_delta(delta), PushTarget::Named)
    }

    pub fn build_version(&self, set: &[u32]) -> TargetVersion {
        let members = set.iter().map(|&delta| self.get_id(delta)).collect();
        TargetVersion { set_digest: self.compute_hashes(set).0, members }
    }

    /// Adds an acknowledged request through node 0 that takes 0.1 s, and names a head of its own.
    pub fn add_guarded(&mut self, seconds: f64, action: GuardedAction) -> &mut GuardedWrite {
        let request_id = self.history.guarded_writes.len() as u64;
        let heads = vec![Hash([request_id as u8; 32])];
        let write = GuardedWrite {
            action,
            request_id,
            head_read: Some(HeadRead { node: 0, age: 0, duration: 0, heads }),
            node: 0,
            body_size: 0,
            send_duration: 0,
            duration: SECOND / 10,
            response: build_acknowledgement(&[0, 1, 2]),
        };
        let writes = &mut self.history.guarded_writes;
        insert_in_order(writes, seconds, write);
        &mut writes.iter_mut().find(|write| write.request_id == request_id).unwrap().value
    }

    /// Both slots get a contribution at 20 s, and another one at 30 s.
    pub fn add_replacements(&mut self) {
        self.history.run.workload.has_mixed_writes = true;
        self.history.run.workload.slot_count = 2;
        for (seconds, deltas) in [(20.0, [3, 6]), (30.0, [4, 7])] {
            for delta in deltas {
                self.add_guarded(seconds, self.build_push(delta));
            }
            self.publish_everywhere(seconds + 0.5, &[1, deltas[0], deltas[1]]);
        }
    }

    fn add_promotion(&mut self, seconds: f64, set: &[u32]) {
        let (channel, version) = ("production".into(), self.build_version(set));
        self.add_guarded(seconds, Promote { channel, version, is_previous: false });
    }

    fn add_slot_pull(
        &mut self,
        node: usize,
        seconds: f64,
        selector: Selector,
        result: Result<&[u32], Response>,
    ) {
        let result = result.map(|set| {
            let (set_digest, hash) = self.compute_hashes(set);
            let download = Download {
                node,
                duration: 0,
                set_digest,
                announced_hash: hash,
                computed_hash: hash,
            };
            PulledModel { download, retracted: Vec::new(), retracted_count: 0 }
        });
        insert_in_order(
            &mut self.history.pulls,
            seconds,
            Pull { node, selector, duration: 0, result },
        );
    }

    fn pull_channel(&mut self, seconds: f64, result: Result<&[u32], Response>) {
        for node in 0..4 {
            self.add_slot_pull(
                node,
                seconds,
                Selector::Channel("production".into()),
                result.clone(),
            );
        }
    }

    /// A push and a rollback name one head at 40 s.
    fn add_push_against_rollback(&mut self) {
        let head_read = self.add_guarded(40.0, self.build_push(5)).head_read.clone();
        self.add_guarded(40.0, Rollback(self.build_version(&[1, 3, 6]))).head_read = head_read;
    }

    /// Gives each check of slots and channels a case.
    pub(super) fn add_correct_slots(&mut self) {
        self.add_replacements();
        self.add_push_against_rollback();
        self.publish_everywhere(40.5, &[1, 5, 6]);
        self.add_guarded(50.0, Deactivate(self.get_slot_delta(6)));
        self.publish_everywhere(50.5, &[1, 5]);
        self.add_promotion(60.0, &[1, 5]);
        self.pull_channel(70.0, Ok(&[1, 5]));
        let selector = Selector::Digest(self.compute_hashes(&[1, 4, 7]).0);
        self.add_slot_pull(0, 70.0, selector, Ok(&[1, 4, 7]));
    }

    /// Lists each pushed delta of a slot as `live` if the node serves it, and otherwise as `inactive`.
    pub(super) fn add_listings(&mut self) {
        let uploads = self.history.guarded_writes.iter().filter_map(|w| w.action.get_upload());
        let ids: BTreeSet<ShortHash> =
            uploads.map(|delta| delta.get_contribution_id().into()).collect();
        for node in 0..4 {
            let list = |&contribution_id: &ShortHash| {
                let is_live =
                    self.sets[node].iter().any(|&delta| self.get_id(delta) == contribution_id);
                let state = if is_live { ListedState::Live } else { ListedState::Inactive };
                ListedContribution {
                    contribution_id,
                    state,
                    is_conflict: false,
                    has_payload: Some(true),
                }
            };
            let listing = Listing { node, contributions: ids.iter().map(list).collect() };
            insert_in_order(&mut self.history.listings, 200.0, listing);
        }
    }
}

#[track_caller]
fn assert_slot_failures(expected: &[Check], change: impl FnOnce(&mut Builder)) {
    assert_failures(expected, |builder| {
        builder.add_replacements();
        change(builder);
    });
}

#[test]
fn detects_two_contributions_of_a_slot() {
    assert_slot_failures(&[OnePerSlot], |builder| {
        builder.add_guarded(40.0, builder.build_push(5));
        builder.publish(2, 40.2, &[1, 4, 5, 7]);
        builder.publish_everywhere(40.5, &[1, 5, 7]);
    });
}

#[test]
fn disk_errors_excuse_a_gap_only_if_no_replica_supplies_the_payload() {
    for (faulty_nodes, expected) in [(3..4, &[NoGap][..]), (0..4, &[])] {
        assert_slot_failures(expected, |builder| {
            for node in faulty_nodes {
                builder.add_fault(40.0, 40.1, FaultKind::Degraded(node, Degradation::DiskErrors));
            }
            builder.publish(3, 65.0, &[1, 7]);
            builder.publish(3, 70.0, &[1, 4, 7]);
        });
    }
}

#[test]
fn detects_a_gap_after_a_restart_whatever_happened_to_the_own_disk() {
    let power_loss = |node| FaultKind::Degraded(node, Degradation::DiskErrors);
    for (node, faults) in [
        (3, vec![power_loss(3)]),
        (3, vec![FaultKind::Degraded(3, Degradation::DiskFull)]),
        (3, vec![FaultKind::Down(3, DownCause::DiskLost)]),
        // Node 0 is a replica, so it has the payload even if no peer has.
        (0, (0..4).map(power_loss).collect()),
    ] {
        assert_slot_failures(&[NoGap], |builder| {
            builder.publish_everywhere(45.0, &[1, 4, 7]);
            faults.into_iter().for_each(|fault| builder.add_fault(50.0, 60.0, fault));
            builder.publish_snapshot(node, 75.0, &[1, 7]);
            builder.publish(node, 80.0, &[1, 4, 7]);
        });
    }
}

#[test]
fn a_slot_goes_back_only_if_its_contribution_is_retracted_after_a_later_write() {
    for (is_replaced, is_retracted, expected) in
        [(true, true, &[][..]), (true, false, &[WriteOrder]), (false, true, &[WriteOrder])]
    {
        assert_slot_failures(expected, |builder| {
            builder.add_guarded(if is_replaced { 40.0 } else { 45.0 }, builder.build_push(5));
            if is_retracted {
                builder.add_write(
                    WriteKind::Retraction,
                    4,
                    41.0,
                    build_acknowledgement(&[0, 1, 2]),
                );
            }
            builder.publish(3, 41.5, &[1, 3, 7]);
            (0..3).for_each(|node| {
                builder.publish(node, 41.5, if is_replaced { &[1, 5, 7] } else { &[1, 7] })
            });
            builder.publish_everywhere(45.5, &[1, 5, 7]);
        });
    }
}

#[test]
fn a_slot_returns_to_its_predecessor_only_if_no_replica_supplies_the_winner() {
    for (faulty_nodes, expected) in [(3..4, &[WriteOrder][..]), (0..4, &[])] {
        assert_slot_failures(expected, |builder| {
            for node in faulty_nodes {
                builder.add_fault(40.0, 40.1, FaultKind::Degraded(node, Degradation::DiskErrors));
            }
            builder.publish(3, 65.0, &[1, 3, 7]);
            builder.publish(3, 70.0, &[1, 4, 7]);
        });
    }
}

#[test]
fn an_unavailable_winner_gives_way_only_to_the_latest_predecessor_after_the_last_deactivation() {
    for (is_deactivated, fallback, expected) in [
        (false, 4, &[][..]),
        (false, 3, &[WriteOrder]),
        (true, 4, &[WriteOrder]),
        (true, 3, &[WriteOrder]),
    ] {
        assert_slot_failures(expected, |builder| {
            if is_deactivated {
                builder.add_guarded(35.0, Deactivate(builder.get_slot_delta(4)));
                builder.publish_everywhere(35.5, &[1, 7]);
            }
            builder.degrade_entry_node(40.0);
            builder.add_guarded(40.0, builder.build_push(5)).response =
                build_error(504, "outcome_unknown");
            builder.publish_everywhere(40.5, &[1, 5, 7]);
            for node in [0, 3] {
                builder.add_fault(45.0, 45.1, FaultKind::Degraded(node, Degradation::DiskErrors));
            }
            builder.add_guarded(41.0, builder.build_push(8));
            builder.publish_everywhere(41.5, &[1, 5, 8]);
            builder.publish(3, 70.0, &[1, fallback, 8]);
            builder.publish(3, 75.0, &[1, 5, 8]);
        });
    }
}

#[test]
fn detects_a_final_value_other_than_the_predecessor_of_a_lost_winner() {
    for (final_set, is_correct) in [(&[1, 4, 7][..], true), (&[1, 3, 7], false), (&[1, 7], false)] {
        let history = build_history(|builder| {
            builder.add_replacements();
            let push = builder.add_guarded(40.0, builder.build_push(5));
            (push.node, push.response) = (3, build_acknowledgement(&[3]));
            builder.add_fault(41.0, 42.0, FaultKind::Down(3, DownCause::DiskLost));
            builder.publish_everywhere(70.0, final_set);
        });
        let failed_checks = check_history(&history).unwrap().list_failed_checks();
        assert_eq!(failed_checks.contains(&NoLostWrite), !is_correct, "{final_set:?}");
    }
}

#[test]
fn detects_a_truncated_pull_unless_its_node_has_had_disk_errors() {
    for (faulty_node, expected) in [(2, &[DocumentedResponse][..]), (3, &[])] {
        assert_slot_failures(expected, |builder| {
            let fault = FaultKind::Degraded(faulty_node, Degradation::DiskErrors);
            builder.add_fault(40.0, 40.1, fault);
            let selector = Selector::Digest(builder.compute_hashes(&[1, 4, 7]).0);
            let response = Response::Interrupted(TRUNCATED_MODEL.into());
            builder.add_slot_pull(3, 50.0, selector, Err(response));
        });
    }
}

#[test]
fn detects_a_gap_whether_or_not_the_successor_is_reachable() {
    for (is_partitioned, seconds) in [(false, 65.0), (true, 41.0), (true, 65.0)] {
        assert_slot_failures(&[NoGap], |builder| {
            builder.add_guarded(40.0, builder.build_push(5));
            if is_partitioned {
                builder.add_fault(
                    40.1,
                    70.0,
                    FaultKind::Partition(PARTITION.map(Vec::from).into()),
                );
            }
            builder.publish(3, seconds, &[1, 7]);
            builder.publish_everywhere(71.0, &[1, 5, 7]);
        });
    }
}

#[test]
fn detects_a_staged_contribution_before_its_activation() {
    for (seconds, expected) in [(45.0, &[StagedIsInvisible][..]), (51.0, &[])] {
        assert_slot_failures(expected, |builder| {
            builder.add_guarded(40.0, Stage(builder.get_slot_delta(5), PushTarget::Named));
            builder.add_guarded(50.0, Activate(builder.get_slot_delta(5)));
            builder.publish_everywhere(seconds, &[1, 5, 7]);
        });
    }
}

#[test]
fn detects_a_retry_that_undoes_a_later_write() {
    for has_head in [true, false] {
        assert_slot_failures(&[NoLostWrite, WriteOrder], |builder| {
            if !has_head {
                builder.history.guarded_writes[0].value.head_read = None;
            }
            let mut retry = builder.history.guarded_writes[0].value.clone();
            retry.head_read.iter_mut().for_each(|read| read.age = 20 * SECOND);
            insert_in_order(&mut builder.history.guarded_writes, 40.0, retry);
            builder.publish_everywhere(40.5, &[1, 3, 7]);
        });
    }
}

#[test]
fn either_push_may_win_only_if_the_later_one_could_not_observe_the_earlier() {
    for (is_partitioned, expected) in [(true, &[][..]), (false, &[NoLostWrite])] {
        assert_slot_failures(expected, |builder| {
            if is_partitioned {
                builder.add_fault(
                    25.0,
                    39.0,
                    FaultKind::Partition(PARTITION.map(Vec::from).into()),
                );
            }
            builder.history.nodes[3].versions.last_mut().unwrap().time += 15 * SECOND;
            builder.add_guarded(40.0, builder.build_push(5)).head_read.as_mut().unwrap().node = 3;
        });
    }
}

#[test]
fn detects_a_rollback_that_beats_a_push() {
    assert_slot_failures(&[PushBeatsRollback], |builder| {
        builder.add_push_against_rollback();
        builder.publish_everywhere(40.5, &[1, 3, 6]);
    });
}

#[test]
fn detects_a_rollback_in_two_steps() {
    assert_slot_failures(&[AtomicRollback], |builder| {
        builder.add_guarded(40.0, Rollback(builder.build_version(&[1, 3, 6])));
        builder.publish(1, 40.2, &[1, 3, 7]);
        builder.publish_everywhere(40.5, &[1, 3, 6]);
    });
}

#[test]
fn detects_a_rollback_without_an_earlier_write_to_a_slot_that_it_leaves_unchanged() {
    assert_slot_failures(&[AtomicRollback], |builder| {
        builder.add_guarded(39.0, builder.build_push(8));
        builder.add_guarded(40.0, Rollback(builder.build_version(&[1, 3, 8])));
        builder.publish(3, 40.2, &[1, 3, 7]);
        builder.publish_everywhere(40.5, &[1, 3, 8]);
    });
}

#[test]
fn only_a_recent_fault_excuses_a_rollback_without_an_earlier_write() {
    for (fault_seconds, expected) in [(40.0, &[AtomicRollback][..]), (100.0, &[])] {
        assert_slot_failures(expected, |builder| {
            builder.degrade_entry_node(fault_seconds);
            builder.add_guarded(39.0, builder.build_push(8));
            builder.add_guarded(105.0, Rollback(builder.build_version(&[1, 3, 8])));
            builder.publish(3, 105.2, &[1, 3, 7]);
            builder.publish_everywhere(105.5, &[1, 3, 8]);
        });
    }
}

#[test]
fn detects_the_return_of_a_retracted_contribution() {
    assert_slot_failures(&[RetractionIsFinal], |builder| {
        builder.degrade_entry_node(40.0);
        builder.add_write(WriteKind::Retraction, 4, 40.0, build_error(504, "outcome_unknown"));
        builder.publish_everywhere(40.5, &[1, 7]);
        builder.add_guarded(50.0, Activate(builder.get_slot_delta(4)));
        builder.publish_everywhere(50.5, &[1, 4, 7]);
    });
    assert_slot_failures(&[RetractionIsFinal], |builder| {
        builder.add_write(WriteKind::Retraction, 3, 40.0, build_acknowledgement(&[0, 1, 2]));
        builder.add_guarded(50.0, Activate(builder.get_slot_delta(3)));
        builder.publish_everywhere(50.5, &[1, 7]);
    });
}

#[test]
fn detects_an_inactive_contribution_that_is_evicted_or_listed_as_replaced() {
    for (state, has_payload) in
        [(ListedState::Inactive, Some(false)), (ListedState::Replaced, None)]
    {
        let mut loser_id = ShortHash::default();
        let mut history = build_history(|builder| {
            builder.add_replacements();
            let head_read = builder.history.guarded_writes[2].head_read.clone();
            builder.add_guarded(30.0, builder.build_push(5)).head_read = head_read;
            loser_id = builder.get_id(5);
        });
        assert_history_fails(&history, &[]);
        let entries =
            history.listings.iter_mut().flat_map(|listing| &mut listing.value.contributions);
        for entry in entries.filter(|entry| entry.contribution_id == loser_id) {
            (entry.state, entry.has_payload) = (state, has_payload);
        }
        assert_history_fails(&history, &[InactiveIsKept]);
    }
}

#[test]
fn detects_a_version_that_is_gone_within_the_retention_period() {
    for (seconds, expected) in [(39.0, &[ReplacedIsRetained][..]), (41.0, &[])] {
        assert_slot_failures(expected, |builder| {
            builder.history.run.workload.replaced_retention = Duration::from_secs(10);
            let message = builder.contributions[3].contribution_id.to_string();
            let error = Response::Error { status: 410, code: "version_gone".into(), message };
            let selector = Selector::Digest(builder.compute_hashes(&[1, 3, 6]).0);
            builder.add_slot_pull(0, seconds, selector, Err(error));
        });
    }
}

#[test]
fn detects_a_channel_that_fails_to_resolve_or_moves_back() {
    let (old_set, new_set): (&[u32], &[u32]) = (&[1, 3, 6], &[1, 4, 7]);
    for (result, expected) in [
        (Ok(new_set), &[][..]),
        (Ok(old_set), &[WriteOrder]),
        (Ok(&[1]), &[PullMatchesVersion, ChannelResolves]),
        (Err(build_error(404, "version_not_found")), &[ChannelResolves]),
        (Err(build_error(503, "catching_up")), &[ChannelResolves]),
    ] {
        assert_slot_failures(expected, |builder| {
            builder.add_promotion(40.0, old_set);
            builder.add_promotion(50.0, new_set);
            builder.pull_channel(51.0, Ok(new_set));
            builder.pull_channel(52.0, result);
            builder.pull_channel(200.0, Ok(new_set));
        });
    }
    assert_slot_failures(&[NoLostWrite], |builder| {
        builder.add_promotion(40.0, old_set);
        builder.add_promotion(50.0, new_set);
        builder.pull_channel(200.0, Ok(old_set));
    });
}

#[test]
fn detects_a_retracted_contribution_in_a_version_that_three_moves_have_released() {
    let later_sets: [&[u32]; 3] = [&[1], &[1, 3, 6], &[1, 4, 7]];
    for (move_count, expected) in [(2, &[][..]), (3, &[RetractionIsFinal])] {
        assert_slot_failures(expected, |builder| {
            builder.add_promotion(5.0, &[0, 1]);
            for (index, set) in later_sets[..move_count].iter().enumerate() {
                builder.add_promotion(40.0 + 5.0 * index as f64, set);
            }
            builder.pull_channel(60.0, Ok(later_sets[move_count - 1]));
            let selector = Selector::Digest(builder.compute_hashes(&[0, 1]).0);
            builder.add_slot_pull(0, 70.0, selector, Ok(&[0, 1]));
            let retracted = vec![builder.get_id(0)];
            let model = builder.history.pulls.last_mut().unwrap().value.result.as_mut().unwrap();
            (model.retracted, model.retracted_count) = (retracted, 1);
            builder.pull_channel(200.0, Ok(later_sets[move_count - 1]));
        });
    }
}

#[test]
fn a_full_disk_excuses_an_eviction_only_on_its_own_node() {
    for (full_node, expected) in [(1, &[][..]), (3, &[PublishedWithPayload])] {
        assert_slot_failures(expected, |builder| {
            builder.add_fault(35.0, 36.0, FaultKind::Degraded(full_node, Degradation::DiskFull));
            builder.add_payload_probe(3, 37.0, ProbeReason::Published, false);
        });
    }
}

#[test]
fn a_version_is_gone_only_if_no_replica_can_supply_its_payload() {
    let fill_disk = |node| FaultKind::Degraded(node, Degradation::DiskFull);
    for (faults, expected) in [
        (vec![fill_disk(3)], &[ReplacedIsRetained][..]),
        (vec![fill_disk(0), fill_disk(1)], &[ReplacedIsRetained]),
        (vec![FaultKind::Down(3, DownCause::Killed)], &[ReplacedIsRetained]),
        (vec![fill_disk(0), fill_disk(1), FaultKind::Down(2, DownCause::Killed)], &[]),
    ] {
        assert_slot_failures(expected, |builder| {
            faults.into_iter().for_each(|fault| builder.add_fault(35.0, 38.0, fault));
            builder.add_guarded(37.0, Activate(builder.get_slot_delta(3))).response =
                build_error(410, "version_gone");
        });
    }
}

#[test]
fn detects_an_activation_that_does_not_observe_a_saved_push() {
    for (delta, expected) in [(3, &[DocumentedResponse][..]), (5, &[])] {
        assert_slot_failures(expected, |builder| {
            builder.add_guarded(40.0, Activate(builder.get_slot_delta(delta))).response =
                build_error(404, "not_observed");
        });
    }
}

#[test]
fn detects_a_pull_that_lacks_the_pool_or_space_without_a_fault() {
    for response in [build_error(404, "pool_not_found"), build_error(507, "disk_full")] {
        assert_slot_failures(&[DocumentedResponse], |builder| {
            let selector = Selector::Digest(builder.compute_hashes(&[1, 3, 6]).0);
            builder.add_slot_pull(0, 40.0, selector, Err(response));
        });
    }
}

#[test]
fn a_write_loses_a_conflict_only_against_a_concurrent_write_of_its_slot() {
    // Delta 4 is pushed to slot 0 at 30 s.
    for (delta, seconds, set, expected) in [
        (5, 30.08, [1, 5, 7], &[][..]),
        (5, 35.0, [1, 5, 7], &[WriteOrder]),
        (8, 30.08, [1, 4, 8], &[WriteOrder]),
    ] {
        assert_slot_failures(expected, |builder| {
            builder.add_guarded(seconds, builder.build_push(delta));
            builder.publish_everywhere(36.0, &set);
            let conflict = LostConflict { node: 3, slot: Some(0), age: 10 * SECOND };
            insert_in_order(&mut builder.history.lost_conflicts, 40.05, conflict);
        });
    }
}

#[test]
fn only_a_retry_gets_an_unknown_outcome_for_a_retracted_contribution() {
    for (is_retry, expected) in [(true, &[][..]), (false, &[DocumentedResponse])] {
        assert_slot_failures(expected, |builder| {
            builder.add_write(WriteKind::Retraction, 4, 40.0, build_acknowledgement(&[0, 1, 2]));
            builder.publish_everywhere(40.5, &[1, 7]);
            let first = builder.history.guarded_writes[2].value.clone();
            let write = builder.add_guarded(50.0, first.action);
            write.response = build_error(504, "outcome_unknown");
            if is_retry {
                write.request_id = first.request_id;
            }
        });
    }
}

#[test]
fn a_rollback_gives_a_conflict_only_beside_a_concurrent_rollback() {
    for (seconds, expected) in [(40.05, &[][..]), (55.0, &[DocumentedResponse])] {
        assert_slot_failures(expected, |builder| {
            let rollback = Rollback(builder.build_version(&[1, 3, 6]));
            builder.add_guarded(40.0, rollback.clone());
            builder.publish_everywhere(40.5, &[1, 3, 6]);
            builder.add_guarded(seconds, rollback).response = build_error(409, "conflict");
        });
    }
}

#[test]
fn a_rollback_gives_a_conflict_beside_a_repetition_and_not_beside_a_first_push() {
    for (delta, seconds, expected) in
        [(4, 40.05, &[][..]), (4, 55.0, &[DocumentedResponse]), (5, 40.05, &[DocumentedResponse])]
    {
        assert_slot_failures(expected, |builder| {
            builder.add_guarded(40.0, builder.build_push(delta));
            builder.publish_everywhere(40.5, &[1, delta, 7]);
            let rollback = Rollback(builder.build_version(&[1, 3, 6]));
            builder.add_guarded(seconds, rollback).response = build_error(409, "conflict");
        });
    }
}

#[test]
fn only_an_unchanged_activation_in_a_slot_that_a_rollback_changes_explains_its_conflict() {
    for (delta, target, expected) in [
        (4, [1, 3, 6], &[][..]),
        (4, [1, 4, 6], &[DocumentedResponse]),
        (3, [1, 4, 6], &[DocumentedResponse]),
    ] {
        assert_slot_failures(expected, |builder| {
            builder.add_guarded(40.0, Activate(builder.get_slot_delta(delta)));
            builder.publish_everywhere(40.5, &[1, delta, 7]);
            let rollback = Rollback(builder.build_version(&target));
            builder.add_guarded(40.05, rollback).response = build_error(409, "conflict");
        });
    }
}

#[test]
fn a_rollback_may_beat_only_the_push_of_a_delta_that_its_slot_still_selects() {
    for (delta, target, expected) in [(4, 3, &[][..]), (3, 4, &[PushBeatsRollback])] {
        assert_slot_failures(expected, |builder| {
            let head_read = builder.add_guarded(40.0, builder.build_push(delta)).head_read.clone();
            let rollback = Rollback(builder.build_version(&[1, target, 6]));
            builder.add_guarded(40.0, rollback).head_read = head_read;
            builder.publish_everywhere(40.5, &[1, target, 6]);
        });
    }
}

#[test]
fn a_refused_activation_does_not_let_a_rollback_beat_a_push() {
    assert_slot_failures(&[PushBeatsRollback], |builder| {
        let activation = Activate(builder.get_slot_delta(5));
        builder.add_guarded(35.0, activation).response = build_error(404, "not_observed");
        builder.add_push_against_rollback();
        builder.publish_everywhere(40.5, &[1, 3, 6]);
    });
}
