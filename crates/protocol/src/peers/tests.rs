use std::{sync::Arc, time::Duration};

use super::{
    Peers,
    links::LinkHealth,
    tuning::{
        LINK_IDLE_TIMEOUT, LINK_TIMEOUT, MAX_INBOUND_LINKS, MAX_QUORUM_PROBE_DIALS,
        QUORUM_PROBE_COUNT, SUSPICION_TIMEOUT,
    },
};
use crate::{
    Effect, LinkId, Member, Message,
    context::Context,
    test_support::{
        FIRST_REMOTE_INDEX, advance_time, create_context, create_identity, create_peers,
        take_effects, take_messages,
    },
};

fn create_member(index: u64) -> Arc<Member> {
    Arc::new(Member::new(create_identity(index), 1))
}

fn take_dials(context: &mut Context) -> Vec<Arc<str>> {
    let get_address = |effect| match effect {
        Effect::Dial { address } => Some(address),
        _ => None,
    };
    take_effects(context).into_iter().filter_map(get_address).collect()
}

fn is_live(peers: &Peers, index: u64) -> bool {
    let mut members = peers.get_membership().iter_members();
    members.any(|(_, identity, is_live)| is_live && *identity == create_identity(index))
}

#[test]
fn a_silent_link_times_out_unless_this_process_was_stalled() {
    for (tick_delay, expected) in
        [(Duration::ZERO, LinkHealth::TimedOut), (LINK_TIMEOUT, LinkHealth::Alive)]
    {
        let (context, mut peers) = (&mut create_context(), create_peers(&[1]));
        context.now = LINK_TIMEOUT + Duration::from_secs(1);
        assert_eq!(peers.check_link(context, LinkId(1), tick_delay), expected);
    }
}

#[test]
fn a_node_at_its_inbound_limit_sends_members_and_still_accepts_other_regions() {
    let context = &mut create_context();
    let mut peers = create_peers(&Vec::from_iter(1..=MAX_INBOUND_LINKS as u64));
    assert!(!peers.open_link(context, LinkId(99), create_identity(99), None));
    assert_effects!(
        context,
        [Effect::Send { message: Message::Members(_), .. }, Effect::CloseLink { link: LinkId(99) }]
    );
    assert!(peers.open_link(context, LinkId(100), create_identity(FIRST_REMOTE_INDEX), None));
}

#[test]
fn a_member_is_a_candidate_for_a_cell_only_after_its_upgrade() {
    let (context, mut peers) = (&mut create_context(), create_peers(&[]));
    let mut view_numbers = Vec::new();
    for (wire_version, expected) in
        [(crate::PROTOCOL_VERSION - 1, false), (crate::PROTOCOL_VERSION, true)]
    {
        let incarnation = u64::from(wire_version);
        let member = Member { wire_version, incarnation, ..Member::clone(&create_member(1)) };
        peers.merge_members(context, LinkId::LOCAL, vec![member.into()]);
        let mut candidates = peers.get_membership().iter_cell_candidates();
        assert_eq!(candidates.any(|identity| *identity == create_identity(1)), expected);
        view_numbers.push(peers.get_membership().get_view_number());
    }
    assert!(view_numbers[0] < view_numbers[1], "a cached cell would omit the member");
}

#[test]
fn a_small_region_accepts_a_link_from_each_member_of_a_large_one() {
    for (local_count, expected_count) in [(3, 200), (90, MAX_INBOUND_LINKS)] {
        let (context, mut peers) = (&mut create_context(), create_peers(&[]));
        let remote_indexes = FIRST_REMOTE_INDEX..FIRST_REMOTE_INDEX + 200;
        let members = (1..local_count).chain(remote_indexes.clone()).map(create_member);
        peers.merge_members(context, LinkId::LOCAL, members.collect());
        let accepted = remote_indexes
            .filter(|&index| peers.open_link(context, LinkId(index), create_identity(index), None));
        assert_eq!(accepted.count(), expected_count);
    }
}

#[test]
fn dials_one_successor_on_each_ring_and_two_members_of_the_other_region() {
    let (context, mut peers) = (&mut create_context(), create_peers(&[]));
    let indexes = (1..30).chain(FIRST_REMOTE_INDEX..FIRST_REMOTE_INDEX + 30);
    peers.merge_members(context, LinkId::LOCAL, indexes.map(create_member).collect());
    peers.update_overlay(context, Duration::ZERO);
    let indexes: Vec<u64> =
        take_dials(context).iter().map(|address| address.parse().unwrap()).collect();
    let remote_count = indexes.iter().filter(|index| **index >= FIRST_REMOTE_INDEX).count();
    assert_eq!((indexes.len() - remote_count, remote_count), (3, 2));
    for index in indexes {
        assert!(!peers.is_overlay_complete());
        let peer = create_identity(index);
        peers.open_link(context, LinkId(index), peer.clone(), Some(peer.address));
    }
    assert!(peers.is_overlay_complete());
}

#[test]
fn a_member_is_down_after_two_failed_dials_and_the_suspicion_timeout() {
    for (failure_count, expected_is_live) in [(1, true), (2, false)] {
        let (context, mut peers) = (&mut create_context(), create_peers(&[]));
        peers.merge_members(context, LinkId::LOCAL, vec![create_member(1)]);
        for _ in 0..failure_count {
            advance_time(context, 500);
            peers.update_overlay(context, Duration::ZERO);
            assert_eq!(take_dials(context), [create_identity(1).address]);
            peers.handle_dial_failed(context, &create_identity(1).address);
        }
        assert!(is_live(&peers, 1));
        context.now += SUSPICION_TIMEOUT;
        peers.update_overlay(context, Duration::ZERO);
        assert_eq!(is_live(&peers, 1), expected_is_live);
    }
}

#[test]
fn a_refutation_delays_the_next_mark_and_a_restart_does_not() {
    for (incarnation_step, expected_is_marked) in [(1, false), (5000, true)] {
        let (context, mut peers) = (&mut create_context(), create_peers(&[]));
        let address = create_identity(1).address;
        for incarnation in [1, 1 + incarnation_step, 1 + incarnation_step] {
            let member = Arc::new(Member::new(create_identity(1), incarnation));
            peers.merge_members(context, LinkId::LOCAL, vec![member]);
            advance_time(context, 1000);
            peers.update_overlay(context, Duration::ZERO);
            assert_eq!(take_dials(context), [create_identity(1).address]);
            peers.handle_dial_failed(context, &address);
        }
        let member = peers.get_membership().find_dial_target(&address).unwrap();
        assert_eq!(!member.is_up(), expected_is_marked);
    }
}

#[test]
fn only_a_caught_up_node_without_a_quorum_probes_further_down_members() {
    let without_quorum =
        [1 + QUORUM_PROBE_COUNT, 2 + 2 * QUORUM_PROBE_COUNT, MAX_QUORUM_PROBE_DIALS];
    for (linked_indexes, is_caught_up, expected_counts) in [
        (&[][..], true, without_quorum),
        (&[1], true, without_quorum),
        (&[1, 2], true, [1, 2, 3]),
        (&[], false, [1, 2, 3]),
    ] {
        let (context, mut peers) = (&mut create_context(), create_peers(linked_indexes));
        let down_at_ms = Some(context.unix_ms);
        let create_mark = |index| Member { down_at_ms, ..Member::new(create_identity(index), 1) };
        peers.merge_members(
            context,
            LinkId::LOCAL,
            (3..42).map(create_mark).map(Arc::new).collect(),
        );
        context.now += SUSPICION_TIMEOUT;
        peers.membership.handle_tick(context, &peers.links);
        for expected_count in expected_counts {
            peers.overlay.probe_members(context, &peers.membership, &peers.links, is_caught_up);
            assert_eq!(peers.overlay.count_dials(), expected_count, "{linked_indexes:?}");
            advance_time(context, 3000);
        }
    }
}

#[test]
fn refutes_a_mark_of_this_node_with_a_higher_incarnation() {
    let (context, mut peers) = (&mut create_context(), create_peers(&[1]));
    let mark = Member { down_at_ms: Some(0), ..Member::new(create_identity(0), 7) };
    peers.merge_members(context, LinkId(1), vec![Arc::new(mark)]);
    peers.update_overlay(context, Duration::ZERO);
    let refutation = Arc::new(Member::new(create_identity(0), 8));
    assert_eq!(take_messages(context), [(1, Message::Members(vec![refutation]))]);
}

#[test]
fn closes_a_link_outside_the_overlay_once_no_component_retains_it() {
    let (context, mut peers) = (&mut create_context(), create_peers(&[2, 3]));
    peers.open_link(context, LinkId(1), create_identity(1), Some(create_identity(1).address));
    context.now += LINK_IDLE_TIMEOUT;
    context.retain_link(LinkId(1));
    assert_eq!(peers.update_overlay(context, Duration::ZERO), []);
    context.now += LINK_IDLE_TIMEOUT;
    assert_eq!(peers.update_overlay(context, Duration::ZERO), [LinkId(1)]);
}
