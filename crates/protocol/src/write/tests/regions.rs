//! When a write stops waiting for a second region.

use super::*;
use crate::{Member, write::request::WriteAck};

const REMOTE: u64 = FIRST_REMOTE_INDEX;

/// Commits a push in the local region. Each 250 ms, `select_status` gives the remote replica's answer
/// for the write's age in seconds, or `None` for silence. Returns the acknowledgement and its time.
fn run_push(select_status: impl Fn(u64) -> Option<ReplicaStatus>) -> (WriteAck, u64) {
    let (context, mut node) = (&mut create_context(), Node::new(&[1, 2, REMOTE]));
    let member = Member::new(create_identity(REMOTE), 1);
    node.peers.merge_members(context, LinkId::LOCAL, vec![member.into()]);
    let coordinator = &mut node.start_push(context);
    for status in [ReplicaStatus::Prepared, ReplicaStatus::Committed] {
        assert!(node.advance_write(coordinator, context, &[0, 1, 2], status).is_none());
    }
    let finished = (0..4000).find_map(|_| {
        advance_time(context, 250);
        if let Some(status) = select_status(context.now.as_secs()) {
            node.peers.record_activity(LinkId(REMOTE), context.now);
            coordinator.record_status(context.now, LinkId(REMOTE), WRITE_ID, 0, status);
        }
        node.advance_write(coordinator, context, &[], ReplicaStatus::Failed)
    });
    (finished.unwrap().result.unwrap(), context.now.as_secs())
}

#[test]
fn a_write_waits_for_a_remote_replica_whose_other_transfers_advance() {
    let (ack, seconds) = run_push(|age| match age {
        ..100 => Some(ReplicaStatus::Backlogged { progress: 0 }),
        _ => Some(ReplicaStatus::Committed),
    });
    assert_eq!((ack.replica_regions.join(" "), seconds), ("local remote".to_owned(), 100));
}

#[test]
fn a_write_waits_for_a_remote_replica_whose_answers_and_chunks_are_seconds_apart() {
    let (ack, _) = run_push(|age| match age {
        ..40 => (age % 4 == 3).then_some(ReplicaStatus::Preparing { progress: age / 10 }),
        _ => Some(ReplicaStatus::Committed),
    });
    assert_eq!(ack.replica_regions, ["local", "remote"]);
}

#[test]
fn a_region_that_declines_is_silent_or_is_stuck_is_left_out_after_a_bounded_time() {
    let cases = [
        (Some(ReplicaStatus::Failed), 1),
        (None, 5),
        (Some(ReplicaStatus::Prepared), 5),
        (Some(ReplicaStatus::Preparing { progress: 0 }), 15),
        (Some(ReplicaStatus::Backlogged { progress: 0 }), 615),
    ];
    for (status, expected_seconds) in cases {
        let (ack, seconds) = run_push(|_| status);
        assert_eq!((ack.replica_regions, seconds), (vec!["local".to_owned()], expected_seconds));
    }
}

#[test]
fn a_remote_replica_that_fails_late_leaves_time_for_a_replacement() {
    let (_, seconds) = run_push(|age| match age {
        ..20 => Some(ReplicaStatus::Preparing { progress: age }),
        _ => Some(ReplicaStatus::Failed),
    });
    assert_eq!(seconds, 21);
}

#[test]
fn a_new_link_causes_a_hedge_of_a_queued_replica_only_if_its_peer_is_not_slow() {
    let record_summary = |node: &mut Node, context: &Context, index: u64, is_slow: bool| {
        let delegate_key = is_slow.then_some(index);
        let summary =
            crate::wire::Summary { is_caught_up: true, delegate_key, ..Default::default() };
        node.peers.record_summary(LinkId(index), &summary, context.now);
    };
    let (context, mut node) = (&mut create_context(), Node::new(&[1, 2, REMOTE, REMOTE + 1]));
    (REMOTE..REMOTE + 2).for_each(|index| record_summary(&mut node, context, index, true));
    let coordinator = &mut node.start_push(context);
    let remote_link = take_prepared_links(context).pop_last().unwrap();
    assert!(remote_link >= REMOTE);
    for status in [ReplicaStatus::Prepared, ReplicaStatus::Committed] {
        assert!(node.advance_write(coordinator, context, &[0, 1, 2], status).is_none());
    }
    assert!(node.peers.open_link(context, LinkId(REMOTE + 2), create_identity(REMOTE + 2), None));
    for (is_slow, expected) in [(None, false), (Some(true), false), (Some(false), true)] {
        is_slow.into_iter().for_each(|it| record_summary(&mut node, context, REMOTE + 2, it));
        for _ in 0..4 {
            advance_time(context, 250);
            let status = ReplicaStatus::Backlogged { progress: 0 };
            assert!(node.advance_write(coordinator, context, &[remote_link], status).is_none());
        }
        let links = take_prepared_links(context);
        let has_hedge = links.range(REMOTE..).any(|link| *link != remote_link);
        assert_eq!(has_hedge, expected, "is_slow is {is_slow:?}");
    }
}

#[test]
fn the_clone_of_a_silent_replica_replaces_it() {
    let (context, mut node) = (&mut create_context(), Node::new(&[1, 2]));
    let coordinator = &mut node.start_push(context);
    let clone = crate::Identity { node_id: create_identity(2).node_id, ..create_identity(3) };
    assert!(node.peers.open_link(context, LinkId(3), clone, None));
    let summary = crate::wire::Summary { is_caught_up: true, ..Default::default() };
    node.peers.record_summary(LinkId(3), &summary, context.now);
    for (links, is_expected) in [(&[0, 1, 2][..], false), (&[0, 1], true)] {
        advance_time(context, 1900);
        let status = ReplicaStatus::Preparing { progress: 0 };
        assert!(node.advance_write(coordinator, context, links, status).is_none());
        assert_eq!(take_prepared_links(context).contains(&3), is_expected);
    }
}

#[test]
fn a_retraction_needs_one_round_trip_to_a_second_region_and_a_push_two() {
    let list_committed_links = |node: &Node,
                                coordinator: &mut Coordinator,
                                context: &mut Context| {
        let mut list_links = |prepared_links: &[u64]| {
            node.advance_write(coordinator, context, prepared_links, ReplicaStatus::Prepared);
            let messages = take_messages(context).into_iter();
            let commits = messages.filter(|(_, message)| matches!(message, Message::Commit { .. }));
            BTreeSet::from_iter(commits.map(|(link, _)| link).filter(|link| *link != 0))
        };
        [list_links(&[0, 1]), list_links(&[2])]
    };
    let (context, mut node) = (&mut create_context(), Node::new(&[1, 2, REMOTE]));
    let coordinator = &mut node.start_push(context);
    assert_eq!(list_committed_links(&node, coordinator, context), [[].into(), [1, 2].into()]);

    let (payload, pool_id) = (create_payload(2), node.pool_id);
    let (_, creation) = create_pool_record(create_payload(1));
    node.records = create_records(&[creation, create_add_record(pool_id, payload)]);
    let request = WriteRequest::Retract {
        pool_id,
        contribution_id: mergemesh_types::derive_contribution_id(&payload.hash, 0),
        requester: Requester { team: "t".into(), is_admin: true },
        conflict_id: None,
    };
    let coordinator = &mut Coordinator::default();
    let output =
        coordinator.start_write(context, node.get_view(), WRITE_ID, request, Duration::ZERO);
    assert!(matches!(output, WriteOutput::Planned { .. }), "{output:?}");
    node.advance_write(coordinator, context, &[], ReplicaStatus::Failed);
    let expected = [[].into(), [1, 2, REMOTE].into()];
    assert_eq!(list_committed_links(&node, coordinator, context), expected);
}
