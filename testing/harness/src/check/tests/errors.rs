//! An error is a violation unless a fault of the right kind, node and time explains it.

use super::*;

/// Requires `response`, which node 0 gives at 50 s, to be a violation unless `is_explained` by `faults`.
/// The same faults must not explain it if they end long before the request, or start after it.
#[track_caller]
fn assert_explained(response: &Response, faults: &[FaultKind], is_explained: bool) {
    for (start, end, is_explained) in
        [(30.0, 60.0, is_explained), (30.0, 35.0, false), (55.0, 60.0, false)]
    {
        assert_failures(if is_explained { &[] } else { &[DocumentedResponse] }, |builder| {
            faults.iter().for_each(|fault| builder.add_fault(start, end, fault.clone()));
            builder.add_write(WriteKind::Push, 2, 50.0, response.clone());
        });
    }
}

fn build_kill(node: usize) -> FaultKind {
    FaultKind::Down(node, DownCause::Killed)
}

#[test]
fn a_refusal_needs_the_loss_of_the_quorum() {
    let response = build_error(503, "refused");
    assert_explained(&response, &[], false);
    assert_explained(&response, &[build_kill(3)], false);
    assert_explained(&response, &[FaultKind::Partition(vec![vec![0, 1, 2], vec![3]])], false);
    assert_explained(&response, &[FaultKind::Partition(vec![vec![0, 1], vec![2, 3]])], true);
    assert_explained(&response, &[build_kill(2), build_kill(3)], true);
}

#[test]
fn an_unknown_outcome_needs_a_fault_of_a_possible_replica() {
    let response = build_error(504, "outcome_unknown");
    assert_explained(&response, &[], false);
    assert_explained(&response, &[FaultKind::Partition(vec![vec![2], vec![3]])], false);
    assert_explained(&response, &[build_kill(3)], true);
}

#[test]
fn disk_full_needs_a_full_entry_node_or_too_few_peers_with_space() {
    let response = build_error(507, "disk_full");
    let fill_disk = |node| FaultKind::Degraded(node, Degradation::DiskFull);
    assert_explained(&response, &[], false);
    assert_explained(&response, &[fill_disk(3)], false);
    assert_explained(&response, &[build_kill(2), build_kill(3)], false);
    assert_explained(&response, &[fill_disk(0)], true);
    assert_explained(&response, &[build_kill(2), fill_disk(3)], true);
}

#[test]
fn only_a_node_that_has_lost_its_disk_may_lack_the_pool() {
    for (fault, expected) in [
        (build_kill(0), &[DocumentedResponse][..]),
        (FaultKind::Down(3, DownCause::DiskLost), &[DocumentedResponse]),
        (FaultKind::Down(0, DownCause::DiskLost), &[]),
    ] {
        assert_failures(expected, |builder| {
            builder.add_fault(40.0, 45.0, fault);
            builder.add_write(WriteKind::Push, 2, 50.0, build_error(404, "pool_not_found"));
        });
    }
}

#[test]
fn a_node_observes_a_contribution_that_it_has_published_or_whose_replica_it_reaches() {
    // Node 0 has published delta 1. Delta 2 is saved without it at 30 s.
    for (delta, seconds, is_partitioned, expected) in [
        (1, 40.0, true, &[DocumentedResponse][..]),
        (2, 40.0, false, &[DocumentedResponse]),
        (2, 40.0, true, &[]),
        (2, 25.0, false, &[]),
    ] {
        assert_failures(expected, |builder| {
            builder.add_write(WriteKind::Push, 2, 30.0, build_acknowledgement(&[1, 2, 3]));
            builder.history.writes[3].value.node = 1;
            if is_partitioned {
                builder.add_fault(29.0, 45.0, FaultKind::Partition(vec![vec![0], vec![1, 2, 3]]));
            }
            let response = build_error(404, "not_observed");
            builder.add_write(WriteKind::Retraction, delta, seconds, response);
            builder.publish_everywhere(50.0, &[1, 2]);
        });
    }
}
