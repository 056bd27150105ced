//! Transfers to and through a node that has declared itself slow.

use super::*;
use crate::{
    Summary,
    peers::Slowness,
    transfer::tuning::{LOCAL_WINDOW, MAX_LOCAL_WINDOW},
};

/// Returns how many chunks a node requests at once, after ten rounds in which each took `latency_ms`.
fn measure_window(slowness: Option<Slowness>, latency_ms: u64) -> u64 {
    let (context, mut peers, blobs) =
        (&mut create_context(), create_peers(&[1, 2, 3, 4]), create_blobs());
    peers.update_delegate(slowness, context.now);
    let (view, payload) = (create_view(&peers, &blobs), create_file(1, 2000).blob.get_payload());
    let (mut transfers, file) = start_fetch(context, view, payload, &[1, 2, 3, 4]);
    for _ in 0..10 {
        let requests = take_requests(&mut transfers, context, view);
        advance_time(context, latency_ms);
        for (link, index) in requests {
            transfers.handle_chunk_stored(context, view, LinkId(link), file, index);
        }
    }
    take_requests(&mut transfers, context, view).len() as u64
}

#[test]
fn only_a_slow_node_without_a_long_queue_enlarges_its_window() {
    assert_eq!(measure_window(Some(Slowness::Node), 120), MAX_LOCAL_WINDOW);
    assert_eq!(measure_window(None, 120), LOCAL_WINDOW);
    assert_eq!(measure_window(Some(Slowness::Node), 600), LOCAL_WINDOW);
    assert!(measure_window(Some(Slowness::Node), 1200) < LOCAL_WINDOW);
}

#[test]
fn stripes_leave_an_upstream_peer_that_becomes_slow_unless_all_are() {
    let [slow_index, other_index] = [FIRST_REMOTE_INDEX, FIRST_REMOTE_INDEX + 1];
    let (context, mut peers, blobs) =
        (&mut create_context(), create_peers(&[slow_index, other_index]), create_blobs());
    let (view, mut transfers) = (create_view(&peers, &blobs), Transfers::default());
    transfers.handle_offer(
        context,
        view,
        LinkId(other_index),
        create_upload_offer(64, other_index),
    );
    let file = create_partial_file(&mut transfers, context, view);
    let requests = take_requests(&mut transfers, context, view);
    let (slow_requests, _): (Vec<_>, Vec<_>) =
        requests.into_iter().partition(|(link, _)| *link == slow_index);
    assert_eq!(slow_requests.len(), 32);
    transfers.handle_chunk_stored(context, view, LinkId(slow_index), file, slow_requests[0].1);
    let summary = Summary { is_caught_up: true, delegate_key: Some(0), ..Summary::default() };
    let moved_requests = slow_requests[1..].iter().map(|(_, index)| (other_index, *index));
    for (index, expected) in [(slow_index, moved_requests.collect()), (other_index, Vec::new())] {
        peers.record_summary(LinkId(index), &summary, context.now);
        let view = create_view(&peers, &blobs);
        transfers.handle_have(
            context,
            view,
            LinkId(index),
            vec![(file.blob, Availability::Complete)],
        );
        transfers.handle_tick(context, view);
        assert_eq!(take_requests(&mut transfers, context, view), expected);
    }
}

#[test]
fn a_slow_neighbor_supplies_common_chunks_only_if_it_is_far_ahead() {
    for (held_count, is_expected) in [(MAX_LOCAL_WINDOW, false), (MAX_LOCAL_WINDOW + 1, true)] {
        let (context, mut peers, blobs) =
            (&mut create_context(), create_peers(&[1, 2]), create_blobs());
        let summary = Summary { is_caught_up: true, delegate_key: Some(0), ..Summary::default() };
        peers.record_summary(LinkId(2), &summary, context.now);
        let (view, mut transfers) = (create_view(&peers, &blobs), Transfers::default());
        transfers.handle_offer(context, view, LinkId(1), create_upload_offer(1000, 1));
        let file = create_partial_file(&mut transfers, context, view);
        let indexes = Vec::from_iter(0..held_count as u32);
        for link in [LinkId(1), LinkId(2)] {
            transfers.handle_have_chunks(context, view, link, file.blob, &indexes, false);
        }
        let requests = take_requests(&mut transfers, context, view);
        assert!(requests.iter().any(|(link, _)| *link == 1));
        assert_eq!(requests.iter().any(|(link, _)| *link == 2), is_expected);
    }
}
