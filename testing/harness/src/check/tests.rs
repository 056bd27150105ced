//! Each test adds one violation to a correct history, and requires exactly the expected checks to fail.

mod builder;
mod errors;
mod governance;
mod pins;
mod slots;

use mergemesh_types::{Hash, derive_contribution_id};

pub use self::builder::*;
use super::{Check::*, *};
use crate::{
    config::Workload,
    deltas::DeltaGenerator,
    faults::{Degradation, DownCause, Fault, FaultKind},
    history::Timed,
    oracle::hash_payload,
    record::*,
};

fn build_history(change: impl FnOnce(&mut Builder)) -> History {
    let mut builder = Builder::new();
    change(&mut builder);
    builder.finish()
}

#[track_caller]
fn assert_history_fails(history: &History, expected: &[Check]) {
    let verdict = check_history(history).unwrap();
    assert_eq!(verdict.list_failed_checks(), expected, "\n{verdict}");
}

#[track_caller]
fn assert_failures(expected: &[Check], change: impl FnOnce(&mut Builder)) {
    assert_history_fails(&build_history(change), expected);
}

#[test]
fn correct_history_passes_and_gives_every_check_a_case() {
    let history = build_history(|builder| {
        builder.degrade_entry_node(5.0);
        builder.add_write(WriteKind::Push, 2, 5.0, build_error(503, "refused"));
        builder.add_write(WriteKind::Push, 0, 12.0, build_error(409, "retracted"));
        builder.add_payload_probe(1, 3.0, ProbeReason::Replica, true);
        builder.add_payload_probe(1, 3.0, ProbeReason::Published, true);
        builder.add_payload_probe(0, 11.0, ProbeReason::Published, false);
        builder.add_sequence_probe(1, 2);
        builder.add_download(3, 2.4, &[0, 1]);
        builder.add_correct_pins();
        builder.add_correct_slots();
        builder.add_correct_governance();
    });
    let verdict = check_history(&history).unwrap();
    assert!(verdict.0.iter().all(|r| r.case_count > 0 && r.violation_count == 0), "\n{verdict}");
}

#[test]
fn detects_a_lost_push_unless_all_its_replicas_were_destroyed() {
    let add_push =
        |b: &mut Builder| b.add_write(WriteKind::Push, 2, 20.0, build_acknowledgement(&[0, 1, 2]));
    for (destroyed_count, expected) in [(0, &[NoLostWrite][..]), (2, &[NoLostWrite]), (3, &[])] {
        assert_failures(expected, |builder| {
            add_push(builder);
            for node in 0..destroyed_count {
                builder.add_fault(20.2, f64::INFINITY, FaultKind::Down(node, DownCause::DiskLost));
            }
        });
    }
}

#[test]
fn a_node_without_observations_is_a_violation_also_if_its_machine_is_lost() {
    assert_failures(&[NoLostWrite, CompleteHistory], |builder| builder.remove_observations(2));
    assert_failures(&[CompleteHistory], |builder| {
        builder.remove_observations(2);
        builder.add_fault(15.0, f64::INFINITY, FaultKind::Down(2, DownCause::DiskLost));
    });
}

#[test]
fn detects_a_lost_retraction() {
    assert_failures(&[NoLostWrite], |b| (0..4).for_each(|node| b.remove_last_version(node)));
}

#[test]
fn detects_too_few_repeated_unknown_and_unreachable_replicas() {
    for nodes in [&[0, 1][..], &[0, 1, 1], &[0, 1, 9]] {
        assert_failures(&[ThreeReplicas], |b| {
            b.history.writes[1].value.response = build_acknowledgement(nodes)
        });
    }
    let partition = FaultKind::Partition(vec![vec![0, 1], vec![2, 3]]);
    assert_failures(&[ThreeReplicas], |b| b.add_fault(5.0, 15.0, partition));
}

#[test]
fn detects_replicas_in_one_region_only_while_another_is_reachable() {
    let move_node = |b: &mut Builder| b.history.run.regions[1] = "east".into();
    assert_failures(&[TwoRegions], move_node);
    assert_failures(&[], |builder| {
        move_node(builder);
        builder.add_fault(0.0, 11.0, FaultKind::Partition(vec![vec![0, 1, 2], vec![3]]));
    });
}

#[test]
fn detects_missing_payloads() {
    assert_failures(&[ReplicaHoldsPayload], |b| {
        b.add_payload_probe(1, 2.1, ProbeReason::Replica, false)
    });
    assert_failures(&[PublishedWithPayload], |b| {
        b.add_payload_probe(0, 5.0, ProbeReason::Published, false)
    });
}

#[test]
fn detects_a_visible_refused_write_but_allows_an_unknown_outcome() {
    for (kind, delta, set, check) in [
        (WriteKind::Push, 2, &[1, 2][..], RefusedWriteInvisible),
        (WriteKind::Retraction, 1, &[], RemovalNeedsRetraction),
    ] {
        let list_failures = |response| {
            let history = build_history(|builder| {
                builder.degrade_entry_node(20.0);
                builder.add_write(kind, delta, 20.0, response);
                builder.publish_everywhere(21.0, set);
            });
            check_history(&history).unwrap().list_failed_checks()
        };
        assert!(list_failures(build_error(503, "refused")).contains(&check));
        assert!(list_failures(build_error(504, "outcome_unknown")).is_empty());
    }
}

#[test]
fn detects_a_slow_refusal() {
    assert_failures(&[PromptRefusal], |builder| {
        builder.degrade_entry_node(20.0);
        builder.add_write(WriteKind::Push, 2, 20.0, build_error(503, "refused"));
        builder.history.writes[3].value.duration = 7 * SECOND;
    });
}

#[test]
fn times_a_refusal_from_the_loss_of_the_quorum() {
    for (partition_start, peers, expected) in [
        (37.0, vec![], &[][..]),
        (32.0, vec![], &[PromptRefusal]),
        (19.0, vec![], &[PromptRefusal]),
        (40.0, vec![], &[PromptRefusal, DocumentedResponse]),
        (37.0, vec![0], &[]),
        (37.0, vec![0, 1], &[PromptRefusal, DocumentedResponse]),
    ] {
        assert_failures(expected, |builder| {
            builder.add_write(WriteKind::Push, 2, 20.0, build_error(503, "refused"));
            let write = &mut builder.history.writes[3].value;
            (write.node, write.duration) = (3, 19 * SECOND);
            let (mut near_side, far_side): (Vec<_>, _) = (0..3).partition(|n| peers.contains(n));
            near_side.push(3);
            let partition = FaultKind::Partition(vec![near_side, far_side]);
            builder.add_fault(partition_start, 41.0, partition);
        });
    }
}

#[test]
fn times_a_refusal_from_a_later_loss_only_if_the_quorum_returned_in_time() {
    for (partitions, seconds, expected) in [
        (&[(19.0, 23.0), (24.0, 40.0)][..], 9, &[][..]),
        (&[(19.0, 23.0), (24.0, 40.0)], 11, &[PromptRefusal]),
        (&[(19.0, 25.5), (26.0, 40.0)], 9, &[PromptRefusal]),
        (&[(19.0, 23.0)], 9, &[PromptRefusal]),
        (&[(19.0, 23.0), (24.0, 28.0), (31.0, 40.0)], 15, &[]),
        (&[(19.0, 23.0), (24.0, 30.0), (31.0, 40.0)], 15, &[PromptRefusal]),
    ] {
        assert_failures(expected, |builder| {
            builder.add_write(WriteKind::Push, 2, 20.0, build_error(503, "refused"));
            let write = &mut builder.history.writes[3].value;
            (write.node, write.duration) = (3, seconds * SECOND);
            for &(start, end) in partitions {
                builder.add_fault(start, end, FaultKind::Partition(vec![vec![3], vec![0, 1, 2]]));
            }
        });
    }
}

#[test]
fn detects_a_write_that_waits_without_a_quorum_instead_of_being_refused() {
    for (partition, near_side, seconds, expected) in [
        (19.0..27.0, &[0, 1][..], 8, &[PromptRefusal][..]),
        (19.0..27.0, &[0, 1], 5, &[]),
        (19.0..23.0, &[0, 1], 8, &[]),
        (21.0..27.0, &[0, 1], 8, &[]),
        (19.0..27.0, &[0, 1, 2], 8, &[]),
    ] {
        for response in [Response::Interrupted("".into()), build_error(504, "outcome_unknown")] {
            assert_failures(expected, |builder| {
                builder.add_write(WriteKind::Push, 2, 20.0, response);
                builder.history.writes[3].value.duration = seconds * SECOND;
                let sides = vec![near_side.to_vec(), (near_side.len()..4).collect()];
                builder.add_fault(partition.start, partition.end, FaultKind::Partition(sides));
            });
        }
    }
}

#[test]
fn detects_undocumented_responses() {
    for response in [
        build_error(409, "retracted"),
        build_error(500, "internal"),
        build_error(408, "request_timeout"),
        Response::Malformed("".into()),
    ] {
        assert_failures(&[DocumentedResponse], |b| b.add_write(WriteKind::Push, 1, 20.0, response));
    }
    assert_failures(&[DocumentedResponse], |builder| {
        let replicas = [0, 1, 2].map(get_node_id).to_vec();
        builder.history.writes[1].value.response =
            Response::Acknowledged { replicas, is_duplicate: true };
    });
}

#[test]
fn detects_two_models_for_one_digest() {
    assert_failures(&[OneModelPerDigest], |b| {
        b.history.nodes[2].versions[1].value.model_hash.0[0] ^= 1
    });
}

#[test]
fn detects_a_download_that_differs_from_its_label() {
    let mut history = build_history(|_| {});
    history.downloads[2].value.computed_hash.0[31] ^= 1;
    assert_history_fails(&history, &[DownloadMatchesHash]);
}

#[test]
fn detects_a_digest_of_another_set() {
    assert_failures(&[DigestMatchesSet], |builder| {
        let other = builder.history.nodes[2].versions[2].value.clone();
        let version = &mut builder.history.nodes[2].versions[1].value;
        (version.set_digest, version.model_hash) = (other.set_digest, other.model_hash);
    });
}

#[test]
fn detects_a_wrong_model_on_which_all_nodes_agree() {
    let wrong_hash = Hash([7; 32]);
    let mut history = build_history(|b| {
        (0..4).for_each(|n| b.get_last_version(n).model_hash = wrong_hash.into())
    });
    for download in &mut history.downloads {
        (download.value.announced_hash, download.value.computed_hash) = (wrong_hash, wrong_hash);
    }
    assert_history_fails(&history, &[ReferenceFold]);
}

#[test]
fn detects_versions_out_of_order() {
    assert_failures(&[OrderedVersions], |b| b.get_last_version(1).sequence = 2);
    assert_failures(&[OrderedVersions], |b| b.add_download(1, 20.0, &[0, 1]));
    assert_failures(&[OrderedVersions], |builder| {
        let id = builder.get_id(1);
        builder.get_last_version(1).added.push(id);
    });
}

#[test]
fn detects_a_retracted_contribution_that_returns_also_after_a_restart() {
    for publish in [Builder::publish, Builder::publish_snapshot] {
        assert_failures(&[RetractionIsFinal], |builder| {
            publish(builder, 3, 20.0, &[0, 1]);
            builder.publish(3, 21.0, &[1]);
        });
    }
}

#[test]
fn detects_a_replica_that_publishes_a_contribution_after_its_retraction() {
    // Version 3 has delta 0. It is a violation only if it followed the acknowledgement.
    for (served_sequence, expected) in [(2, &[RetractionIsFinal][..]), (3, &[])] {
        assert_failures(expected, |builder| {
            builder.remove_last_version(1);
            builder.publish(1, 10.2, &[0, 1]);
            builder.publish(1, 10.3, &[1]);
            builder.add_sequence_probe(1, served_sequence);
        });
    }
}

#[test]
fn detects_a_node_that_serves_a_missed_retraction_after_a_restart() {
    // Node 2 is a replica. Node 3 is not, and its peers have all dropped delta 0 by 10.4 s.
    for (node, restart, expected) in
        [(2, 10.2, &[RetractionIsFinal][..]), (3, 20.0, &[RetractionIsFinal]), (3, 10.2, &[])]
    {
        assert_failures(expected, |builder| {
            builder.remove_last_version(node);
            builder.add_fault(10.15, restart, FaultKind::Down(node, DownCause::Killed));
            builder.publish_snapshot(node, 21.0, &[0, 1]);
            builder.publish(node, 22.0, &[1]);
        });
    }
}

#[test]
fn a_lost_disk_excuses_a_removal_only_if_no_replica_is_reachable() {
    for (cause, is_partitioned, expected) in [
        (DownCause::Killed, true, &[RemovalNeedsRetraction][..]),
        (DownCause::DiskLost, false, &[RemovalNeedsRetraction]),
        (DownCause::DiskLost, true, &[]),
    ] {
        assert_failures(expected, |builder| {
            builder.add_fault(15.0, 19.0, FaultKind::Down(3, cause));
            if is_partitioned {
                builder.add_fault(15.0, 20.5, FaultKind::Partition(vec![vec![0, 1, 2], vec![3]]));
            }
            builder.publish_snapshot(3, 20.0, &[]);
            builder.publish(3, 21.0, &[1]);
        });
    }
}

#[test]
fn detects_a_contribution_that_returns_with_an_old_disk_only_if_its_retraction_was_saved() {
    for (response, expected) in [
        (build_acknowledgement(&[0, 1, 2]), &[RetractionIsFinal][..]),
        (build_error(504, "outcome_unknown"), &[]),
    ] {
        assert_failures(expected, |builder| {
            builder.degrade_entry_node(5.0);
            builder.add_write(WriteKind::Retraction, 1, 14.0, response);
            builder.publish(3, 14.5, &[]);
            builder.add_fault(15.0, 19.0, FaultKind::Down(3, DownCause::DiskLost));
            builder.publish_snapshot(3, 20.0, &[1]);
            builder.publish_everywhere(21.0, &[]);
        });
    }
}

#[test]
fn a_power_loss_excuses_a_removal_only_on_a_node_that_neither_is_nor_reaches_a_replica() {
    for (node, is_partitioned, expected) in [
        (2, true, &[RemovalNeedsRetraction][..]),
        (3, false, &[RemovalNeedsRetraction]),
        (3, true, &[]),
    ] {
        assert_failures(expected, |builder| {
            if is_partitioned {
                let others = (0..4).filter(|other| *other != node).collect();
                builder.add_fault(15.0, 20.5, FaultKind::Partition(vec![others, vec![node]]));
            }
            builder.add_fault(15.0, 15.1, FaultKind::Degraded(node, Degradation::DiskErrors));
            builder.add_fault(15.0, 19.0, FaultKind::Down(node, DownCause::Killed));
            builder.publish_snapshot(node, 20.0, &[]);
            builder.publish(node, 21.0, &[1]);
        });
    }
}

#[test]
fn detects_lost_writes_if_no_node_serves_the_pool_at_the_end() {
    assert_failures(&[NoLostWrite, CompleteHistory], |builder| {
        builder.history.nodes.iter_mut().for_each(|node| node.disconnects.push(convert_time(50.0)));
    });
}

#[test]
fn only_disk_errors_excuse_a_missing_payload() {
    for (cause, expected) in
        [(Degradation::DiskFull, &[PublishedWithPayload][..]), (Degradation::DiskErrors, &[])]
    {
        assert_failures(expected, |builder| {
            builder.add_fault(2.0, 4.0, FaultKind::Degraded(1, cause));
            builder.add_payload_probe(1, 3.0, ProbeReason::Published, false);
        });
    }
}

#[test]
fn only_a_node_with_another_cluster_key_may_reject_a_token() {
    for (node, end, expected) in
        [(0, 6.0, &[][..]), (0, 4.5, &[DocumentedResponse]), (1, 6.0, &[DocumentedResponse])]
    {
        assert_failures(expected, |builder| {
            builder.add_fault(4.0, end, FaultKind::OtherClusterKey(node));
            builder.add_write(WriteKind::Push, 2, 5.0, build_error(401, "unauthenticated"));
        });
    }
}

#[test]
fn a_clone_counts_as_one_replica() {
    for (replicas, expected) in [([0, 1, 2], &[][..]), ([0, 1, 1], &[ThreeReplicas])] {
        assert_failures(expected, |builder| {
            builder.history.nodes[3].samples[1].value.node_id = get_node_id(1);
            builder.add_fault(5.0, 15.0, FaultKind::Partition(vec![vec![0, 1, 2], vec![3]]));
            builder.history.writes[1].value.response = build_acknowledgement(&replicas);
        });
    }
}

#[test]
fn detects_late_and_missing_convergence() {
    for (seconds, expected) in [(70.0, &[][..]), (70.2, &[Convergence])] {
        assert_failures(expected, |builder| {
            builder.remove_last_version(3);
            builder.publish(3, seconds, &[1]);
        });
    }
    assert_failures(&[Convergence], |builder| {
        builder.degrade_entry_node(20.0);
        builder.add_write(WriteKind::Push, 2, 20.0, build_error(504, "outcome_unknown"));
        builder.publish(0, 21.0, &[1, 2]);
    });
}

#[test]
fn detects_a_crash_and_an_incomplete_history() {
    assert_failures(&[NoCrash], |b| b.history.nodes[0].unexpected_exits.push("signal 6".into()));
    assert_failures(&[CompleteHistory], |b| {
        b.history.nodes[3].disconnects.push(convert_time(50.0))
    });
    assert_history_fails(&Builder::new().history, &[CompleteHistory]);
}
