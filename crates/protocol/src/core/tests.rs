//! Paths that cross several components. The simulation in `testing/sim` covers the rest.

use std::time::Duration;

use mergemesh_types::{BlobFile, Hash};

use super::Core;
use crate::{
    Config, Effect, Event, FleetHello, Identity, LinkId, Message, Now, QueryRequest, Release,
    ReplayedRecords, RestoredState, Summary,
    test_support::{create_file, create_payload},
    wire::LeasedBlob,
};

impl Core {
    /// Opens a link from a peer of this node's fleet.
    pub(crate) fn accept_member_link(&mut self, now: Now, link: LinkId, peer: Identity) {
        let (release, identity) =
            (Release::get_current(), self.records.get_fleet_identity().clone());
        self.handle_event(now, Event::LinkOpened { link, peer, release, dialed_address: None });
        let message =
            Message::FleetHello(Box::new(FleetHello { identity, ..FleetHello::default() }));
        self.handle_event(now, Event::Message { link, message });
    }
}

fn create_identity(id_byte: u8, address: u64) -> Identity {
    let address = address.to_string().into();
    Identity { node_id: Hash([id_byte; 32]), address, region: "r".into() }
}

/// Links node id 0 with `peers`, each a node id and whether it has caught up. The process
/// stalls for `stall_time` after its first tick. Returns when its catch-up ends, up to 60 s.
fn measure_catch_up(peers: &[(u8, bool)], stall_time: Duration) -> Option<Duration> {
    run_catch_up(peers, stall_time).map(|(_, now)| now.elapsed)
}

fn run_catch_up(peers: &[(u8, bool)], stall_time: Duration) -> Option<(Core, Now)> {
    run_catch_up_with_records(peers, stall_time, ReplayedRecords::default())
}

pub(super) fn run_catch_up_with_records(
    peers: &[(u8, bool)],
    stall_time: Duration,
    records: ReplayedRecords,
) -> Option<(Core, Now)> {
    let (seeds, retention, mut now): (_, _, Now) = Default::default();
    let (identity, scrub_interval) = (create_identity(0, 0), Duration::from_secs(3600));
    let config = Config { identity, seeds, random_seed: 0, scrub_interval, retention };
    let mut core = Core::with_records(config, records, RestoredState::default(), now);
    for (index, (id_byte, _)) in (1..).zip(peers) {
        let (link, peer) = (LinkId(index), create_identity(*id_byte, index));
        core.accept_member_link(now, link, peer);
    }
    while now.elapsed < Duration::from_secs(60) {
        for (index, &(_, is_caught_up)) in (1..).zip(peers) {
            let caught_up_age_ms = is_caught_up.then_some(0);
            let summary =
                Summary { probe_number: 1, is_caught_up, caught_up_age_ms, ..Summary::default() };
            let (link, message) = (LinkId(index), Message::Summary(summary));
            core.handle_event(now, Event::Message { link, message });
        }
        core.handle_event(now, Event::Timeout);
        if core.is_caught_up() {
            return Some((core, now));
        }
        now.elapsed = core.poll_timeout().max(stall_time);
    }
    None
}

#[test]
fn a_stall_does_not_count_toward_the_cold_start_delay() {
    let peers = [(1, false), (2, false)];
    assert_eq!(measure_catch_up(&peers, Duration::ZERO), Some(Duration::from_secs(6)));
    let end = measure_catch_up(&peers, Duration::from_secs(20)).unwrap();
    assert!(end > Duration::from_secs(25), "{end:?}");
}

#[test]
fn a_clone_that_has_caught_up_supplies_the_records_but_is_no_second_node() {
    assert!(measure_catch_up(&[(0, true), (1, false), (2, false)], Duration::ZERO).is_some());
    assert_eq!(measure_catch_up(&[(0, true), (1, true)], Duration::ZERO), None);
}

#[test]
fn a_lease_leaves_no_transfer_if_its_renewal_names_more_blobs() {
    let (mut core, now) = run_catch_up(&[(1, true), (2, true)], Duration::ZERO).unwrap();
    let mut count_transfers = |message| {
        core.handle_event(now, Event::Message { link: LinkId(1), message });
        core.count_blobs().1
    };
    for blob_count in 1..=2 {
        let create_blob = |number| LeasedBlob {
            blob: create_payload(number),
            must_reverify: false,
            is_awaited: true,
        };
        let blobs = (0..blob_count).map(create_blob).collect();
        let guard = Default::default();
        assert_eq!(count_transfers(Message::Prepare { write_id: 1, poll_ms: 0, blobs, guard }), 1);
    }
    assert_eq!(count_transfers(Message::Release { write_id: 1 }), 0);
}

/// `report_damage` returns the event that shows one of two held files to be damaged.
fn check_scrub_after_damage(report_damage: impl Fn(BlobFile) -> Event) {
    let (mut core, mut now) = run_catch_up(&[(1, true), (2, true)], Duration::ZERO).unwrap();
    let files = [1, 2].map(|number| create_file(number, 1));
    let mut is_scrubbed_after = |events: Vec<Event>| {
        core.handle_events(now, events);
        now.elapsed += Duration::from_millis(450);
        core.handle_event(now, Event::Timeout);
        let effects = Vec::from_iter(std::iter::from_fn(|| core.poll_effect()));
        effects.iter().any(|effect| matches!(effect, Effect::ScrubFile(file) if *file == files[1]))
    };
    assert!(!is_scrubbed_after(Vec::new()));
    let blobs = files.map(|file| LeasedBlob {
        blob: file.blob.get_payload(),
        must_reverify: false,
        is_awaited: true,
    });
    let message = Message::Prepare {
        write_id: 1,
        poll_ms: 0,
        blobs: blobs.into(),
        guard: Default::default(),
    };
    let uploads =
        files.map(|file| Event::FileUploaded { file, is_durable: true, upload_key: None });
    let lease = Event::Message { link: LinkId(1), message };
    assert!(!is_scrubbed_after([lease].into_iter().chain(uploads).collect()));
    assert!(is_scrubbed_after(vec![report_damage(files[0])]));
}

#[test]
fn a_failed_read_of_a_held_file_starts_a_scrub_of_the_others() {
    check_scrub_after_damage(Event::FileUnreadable);
}

#[test]
fn a_failed_scan_of_a_held_file_starts_a_scrub_of_the_others() {
    check_scrub_after_damage(|file| Event::FileScanned {
        file,
        valid_chunks: None,
        has_io_error: false,
    });
}

/// Each write leases its pool's base on up to 24 replicas, whose searches would exceed the rate limit.
#[test]
fn a_read_searches_the_fleet_at_once_but_a_replica_does_not() {
    let blob = create_payload(1);
    let blobs = vec![LeasedBlob { blob, must_reverify: false, is_awaited: true }];
    let message = Message::Prepare { write_id: 1, poll_ms: 0, blobs, guard: Default::default() };
    for has_read in [false, true] {
        let (mut core, mut now) = run_catch_up(&[(1, true), (2, true)], Duration::ZERO).unwrap();
        core.handle_event(now, Event::Message { link: LinkId(1), message: message.clone() });
        core.handle_events(now, has_read.then(|| Event::RetainedBlobsNeeded(vec![blob])));
        for _ in 0..10 {
            now.elapsed += Duration::from_millis(300);
            core.handle_event(now, Event::Timeout);
        }
        let has_query = std::iter::from_fn(|| core.poll_effect())
            .any(|effect| matches!(effect, Effect::Send { message: Message::Query { .. }, .. }));
        assert_eq!(has_query, has_read);
    }
}

/// Renews a lease of a missing blob until `end_time`, when `last_message` arrives too. Returns the first
/// query that the node starts, and its time.
fn find_first_search(
    end_time: Duration,
    mut last_message: Option<Message>,
) -> Option<(Duration, QueryRequest)> {
    let (mut core, mut now) = run_catch_up(&[(1, true), (2, true)], Duration::ZERO).unwrap();
    let leased = LeasedBlob { blob: create_payload(1), must_reverify: false, is_awaited: true };
    let prepare = Message::Prepare {
        write_id: 1,
        poll_ms: 0,
        blobs: vec![leased],
        guard: Default::default(),
    };
    let summary = Summary {
        probe_number: 1,
        is_caught_up: true,
        caught_up_age_ms: Some(0),
        ..Summary::default()
    };
    while now.elapsed < end_time {
        now.elapsed += Duration::from_millis(500);
        let messages = [1, 2].map(|link| (link, Message::Summary(summary.clone()))).into_iter();
        let messages = (messages.chain([(1, prepare.clone())]))
            .chain(last_message.take_if(|_| now.elapsed == end_time).map(|it| (1, it)));
        let events = messages.map(|(link, message)| Event::Message { link: LinkId(link), message });
        core.handle_events(now, events.chain([Event::Timeout]));
        while let Some(effect) = core.poll_effect() {
            if let Effect::Send { message: Message::Query { request, hop_count: 1, .. }, .. } =
                effect
            {
                return Some((now.elapsed, request));
            }
        }
    }
    None
}

#[test]
fn a_received_background_search_postpones_one_that_is_due_in_the_same_event() {
    let (start_time, request) = find_first_search(Duration::from_secs(60), None).unwrap();
    let message = Message::Query { query_id: 1, request, hop_count: 1 };
    assert!(find_first_search(start_time, Some(message)).is_none());
}
