//! A node that may lack records does not act as if it had them.

use std::{sync::Arc, time::Duration};

use mergemesh_crdt::{
    BatchPrefix, Operation, Record, RetractionDetails, Revocation, RevokedTokens,
};
use mergemesh_types::Hash;

use super::Core;
use crate::{
    Config, Effect, Event, Identity, LinkId, Member, MergeOutput, Message, NotReady, Now,
    PoolProblem, RestoredState, StartReport, Summary,
    test_support::{
        create_add_record, create_file, create_identity, create_payload, create_pool_record,
        create_retraction_record, create_slot_records,
    },
    wire::{Availability, FleetIdentity, LagReport},
};

pub(super) struct Fixture {
    pub core: Core,
    pub now: Now,
    peers: Vec<u64>,
}

impl Fixture {
    /// Starts node 0, and lets it catch up with the nodes `peers`, which have the links of those numbers.
    pub fn new(restored: RestoredState, peers: &[u64]) -> Self {
        let mut fixture = Self::start_node(restored, peers);
        while !fixture.core.is_caught_up() {
            assert!(fixture.now.elapsed < Duration::from_secs(10));
            fixture.run_for(Duration::from_millis(50));
        }
        fixture
    }

    /// Starts a node with unread records that knows its fleet, and links it with the nodes 1 and 2.
    fn start_with_unread_records(restored: RestoredState) -> Self {
        let mut fixture =
            Self::start_node(RestoredState { has_unread_records: true, ..restored }, &[]);
        let mut identity = FleetIdentity::default();
        identity.apply(&Record::from_bytes(b"readable"));
        fixture.core.records.adopt_fleet(&mut fixture.core.context, &identity);
        fixture.peers = vec![1, 2];
        [1, 2].into_iter().for_each(|index| fixture.open_link(index, create_identity(index)));
        fixture
    }

    pub fn start_node(restored: RestoredState, peers: &[u64]) -> Self {
        let (seeds, retention, now) = Default::default();
        let (identity, scrub_interval) = (create_identity(0), Duration::from_secs(3600));
        let config = Config { identity, seeds, random_seed: 0, scrub_interval, retention };
        let mut fixture = Self { core: Core::new(config, restored, now), now, peers: peers.into() };
        for &index in peers {
            fixture.open_link(index, create_identity(index));
        }
        fixture
    }

    /// Runs for 20 s beside peers that have not caught up and send `report`. Returns the last own report.
    fn run_cold_start(&mut self, report: StartReport) -> Option<StartReport> {
        let start_report = Some(Box::new(report));
        let summary = Summary { probe_number: 1, start_report, ..Summary::default() };
        let end = self.now.elapsed + Duration::from_secs(20);
        while self.core.poll_timeout() <= end {
            self.now.elapsed = self.core.poll_timeout();
            for index in self.peers.clone() {
                self.receive_message(index, Message::Summary(summary.clone()));
            }
            self.core.handle_event(self.now, Event::Timeout);
        }
        let reports = std::iter::from_fn(|| self.core.poll_effect()).filter_map(|it| match it {
            Effect::Send { message: Message::Summary(summary), .. } => summary.start_report,
            _ => None,
        });
        reports.last().map(|report| *report)
    }

    fn open_link(&mut self, index: u64, peer: Identity) {
        let member = Arc::new(Member::new(peer.clone(), 1));
        self.core.accept_member_link(self.now, LinkId(index), peer);
        self.receive_message(index, Message::Members(vec![member]));
    }

    pub fn receive_message(&mut self, index: u64, message: Message) {
        self.core.handle_event(self.now, Event::Message { link: LinkId(index), message });
    }

    fn finish_merge(&mut self, pool_id: Hash) {
        let output = MergeOutput {
            set_digest: Hash([1; 32]),
            model_hash: Hash([2; 32]),
            is_copy: false,
            local_time: None,
            shared_model_size: None,
        };
        self.core.handle_event(self.now, Event::MergeFinished { pool_id, result: Ok(output) });
    }

    fn receive_summary(&mut self, index: u64, probe_number: u64, record_root: Hash) {
        let summary =
            Summary { probe_number, record_root, is_caught_up: true, ..Summary::default() };
        self.receive_message(index, Message::Summary(summary));
    }

    /// The disk answers nothing meanwhile. Returns the effects, including earlier ones.
    pub fn run_for(&mut self, duration: Duration) -> Vec<Effect> {
        let end = self.now.elapsed + duration;
        while self.core.poll_timeout() <= end {
            self.now.elapsed = self.core.poll_timeout();
            for index in self.peers.clone() {
                self.receive_summary(index, 1, Hash::default());
                self.receive_message(
                    index,
                    Message::RetentionPage { cursor: None, entries: Vec::new() },
                );
            }
            self.core.handle_event(self.now, Event::Timeout);
        }
        self.now.elapsed = end;
        std::iter::from_fn(|| self.core.poll_effect()).collect()
    }

    /// Returns whether a refresh is conclusive, if each of `answers` is a link and its record root.
    fn is_refresh_conclusive(&mut self, answers: &[(u64, Hash)]) -> bool {
        let previous_number = self.core.get_last_probe_number();
        self.core.handle_event(self.now, Event::Refresh { request_id: 1 });
        for &(index, root) in answers {
            self.receive_summary(index, self.core.get_last_probe_number(), root);
        }
        self.core.get_refresh_outcome(previous_number).is_conclusive
    }
}

#[test]
fn a_refresh_is_conclusive_only_with_enough_distinct_nodes_and_their_records() {
    let mut fixture = Fixture::new(RestoredState::default(), &[1, 2, 3, 4]);
    let [first, second] = [1, 2].map(|index| (index, Hash::default()));
    assert!(!fixture.is_refresh_conclusive(&[first]));
    assert!(fixture.is_refresh_conclusive(&[first, second]));
    fixture.open_link(5, create_identity(1));
    assert!(!fixture.is_refresh_conclusive(&[first, (5, Hash::default())]));
    assert!(!fixture.is_refresh_conclusive(&[first, second, (3, Hash([1; 32]))]));

    // Of 4 nodes, any 2 include a replica of each write.
    let mut fixture = Fixture::new(RestoredState::default(), &[1, 2, 3]);
    assert!(fixture.is_refresh_conclusive(&[first]));
    assert!(!Fixture::new(RestoredState::default(), &[1, 2]).is_refresh_conclusive(&[]));
}

#[test]
fn a_node_with_unread_records_ends_no_cold_start_until_it_has_read_them() {
    let mut fixture = Fixture::start_with_unread_records(RestoredState::default());
    fixture.run_cold_start(StartReport::default());
    assert_eq!(fixture.core.check_readiness(), Err(NotReady::UnreadRecords));
    fixture.core.handle_event(fixture.now, Event::AllRecordsRead);
    fixture.run_cold_start(StartReport::default());
    assert!(fixture.core.is_caught_up());
}

#[test]
fn a_file_that_no_known_record_names_stays_while_records_are_unread() {
    let durable_files = vec![create_file(1, 1)];
    let mut fixture = Fixture::start_with_unread_records(RestoredState {
        durable_files,
        ..RestoredState::default()
    });
    fixture.run_for(Duration::from_secs(200));
    assert!(fixture.core.is_caught_up());
    assert_eq!(fixture.core.count_blobs().0, 1);
    fixture.core.handle_event(fixture.now, Event::AllRecordsRead);
    fixture.run_for(Duration::from_secs(100));
    assert_eq!(fixture.core.count_blobs().0, 0);
}

#[test]
fn a_revocation_from_a_kept_log_takes_effect_before_and_after_the_catch_up() {
    let tokens = RevokedTokens::Token { token_id: "leaked".into() };
    let record =
        Record::new(1, &Operation::Revoke(Revocation { tokens, revoked_by: "admin".into() }));
    for create_fixture in [Fixture::start_node, Fixture::new] {
        let mut fixture = create_fixture(RestoredState::default(), &[1, 2]);
        fixture.core.handle_event(fixture.now, Event::RecordsStored(vec![record.clone()]));
        assert!(fixture.core.get_revocations().is_revoked("leaked", "team", 0));
        assert_eq!(fixture.core.get_fleet_id(), Some(*record.get_id()));
    }
}

#[test]
fn a_node_that_has_moved_is_not_silent() {
    let create_moved_member = |index: u64| {
        let identity =
            Identity { address: format!("old-{index}").into(), ..create_identity(index) };
        Arc::new(Member { down_at_ms: Some(0), ..Member::new(identity, 0) })
    };
    let members = (1..5).map(create_moved_member).collect();
    let fixture =
        Fixture::new(RestoredState { members, ..RestoredState::default() }, &[1, 2, 3, 4]);
    let list_ids = |count| (1..=count).map(|index| create_identity(index).node_id).collect();
    assert_eq!(
        [1, 2].map(|count| fixture.core.covers_every_write(&list_ids(count))),
        [false, true]
    );
}

#[test]
fn new_nodes_start_no_fleet_beside_an_outdated_peer() {
    let mut fixture = Fixture::start_node(RestoredState::default(), &[1, 2]);
    let address = create_identity(3).address;
    fixture.core.handle_event(fixture.now, Event::PeerOutdated { address });
    let report = fixture.run_cold_start(StartReport::default()).unwrap();
    let expected = NotReady::NewInStoppedFleet;
    assert_eq!(
        (fixture.core.is_caught_up(), fixture.core.check_readiness()),
        (false, Err(expected))
    );

    // A node whose seeds are all new gets the report of the first.
    let mut other = Fixture::start_node(RestoredState::default(), &[1, 2]);
    other.run_cold_start(report);
    assert_eq!(other.core.check_readiness(), Err(NotReady::NewInStoppedFleet));

    // The outdated peer is replaced by a new node.
    fixture.open_link(3, create_identity(3));
    fixture.peers.push(3);
    fixture.run_cold_start(StartReport::default());
    assert!(fixture.core.is_caught_up());
}

#[test]
fn an_outdated_minority_does_not_stop_the_cold_start_of_an_upgraded_majority() {
    let members = (0..4).map(|index| Arc::new(Member::new(create_identity(index), 0))).collect();
    let mut fixture =
        Fixture::start_node(RestoredState { members, ..RestoredState::default() }, &[1, 2]);
    let address = create_identity(3).address;
    let outdated_keys = vec![crate::wire::hash_address(&address)];
    fixture.core.handle_event(fixture.now, Event::PeerOutdated { address });
    fixture.run_cold_start(StartReport { outdated_keys, ..StartReport::default() });
    assert!(fixture.core.is_caught_up());
}

fn is_withdrawal(effect: &Effect) -> bool {
    matches!(effect, Effect::Withdraw { .. })
}

/// Lists the contribution counts of the jobs among `effects`.
fn list_job_sizes(effects: &[Effect]) -> Vec<usize> {
    let get_size = |effect: &Effect| match effect {
        Effect::Merge(job) => Some(job.contributions.len()),
        _ => None,
    };
    effects.iter().filter_map(get_size).collect()
}

#[test]
fn a_disk_that_hangs_ends_the_readiness_and_then_stops_the_pool_of_a_retraction() {
    let (mut fixture, pool_id) = start_published_pool(&[2]);
    let retraction = create_retraction_record(pool_id, create_payload(2));
    fixture.receive_message(1, Message::Records(vec![retraction.clone()]));
    // The job hangs too.
    assert!(!fixture.run_for(Duration::from_secs(6)).iter().any(is_withdrawal));
    assert_eq!(fixture.core.check_readiness(), Err(NotReady::RecordLogStalled));
    assert!(!fixture.run_for(Duration::from_secs(10)).iter().any(is_withdrawal));
    assert!(fixture.run_for(Duration::from_millis(250)).iter().any(is_withdrawal));
    assert_eq!(fixture.core.get_stop_cause(&pool_id), Some(PoolProblem::RemovalNotStored));

    fixture.core.handle_event(fixture.now, Event::RecordsStored(vec![retraction]));
    fixture.finish_merge(pool_id);
    let effects = fixture.run_for(Duration::from_millis(100));
    assert!(effects.iter().any(|effect| matches!(effect, Effect::Publish { .. })), "{effects:?}");
    assert_eq!(fixture.core.get_stop_cause(&pool_id), None);
    assert_eq!(fixture.core.check_readiness(), Ok(()));
}

#[test]
fn a_slow_disk_publishes_received_retractions_and_keeps_their_payloads() {
    let (mut fixture, pool_id) = start_published_pool(&[2, 3]);
    let retractions =
        [2, 3].map(|number| create_retraction_record(pool_id, create_payload(number)));
    // The second retraction follows an overdue record, so its job starts at once.
    for (retraction, delay_ms, size) in [(&retractions[0], 950, 1), (&retractions[1], 0, 0)] {
        fixture.receive_message(1, Message::Records(vec![retraction.clone()]));
        assert_eq!(list_job_sizes(&fixture.run_for(Duration::from_millis(delay_ms))), [0; 0]);
        assert_eq!(list_job_sizes(&fixture.run_for(Duration::from_millis(150))), [size]);
        fixture.finish_merge(pool_id);
        let effects = fixture.run_for(Duration::from_secs(100));
        assert!(effects.iter().any(|effect| matches!(effect, Effect::Publish { .. })));
        assert!(!effects.iter().any(is_withdrawal));
    }
    let pool = fixture.core.get_pools().get_pool(&pool_id).unwrap();
    assert_eq!((pool.contributions.iter_live().count(), fixture.core.count_blobs().0), (2, 3));

    fixture.core.handle_event(fixture.now, Event::RecordsStored(retractions.into()));
    assert_eq!(list_job_sizes(&fixture.run_for(Duration::from_secs(1))), [0; 0]);
    assert_eq!(fixture.core.get_publish_lag(&pool_id), Duration::ZERO);
}

#[test]
fn a_job_has_the_record_of_each_late_retraction_that_its_set_reflects() {
    let (mut fixture, pool_id) = start_published_pool(&[2, 3]);
    let records = vec![create_retraction_record(pool_id, create_payload(2))];
    fixture.receive_message(1, Message::Records(records.clone()));
    let job = fixture.run_for(Duration::from_millis(1200)).into_iter().find_map(|it| match it {
        Effect::Merge(job) => Some((job.contributions.len(), job.late_retractions)),
        _ => None,
    });
    assert_eq!(job, Some((1, records)));
}

#[test]
fn a_late_retraction_that_the_disk_then_refuses_stops_the_pool_and_does_not_return() {
    let (mut fixture, pool_id) = start_published_pool(&[2]);
    let records = vec![create_retraction_record(pool_id, create_payload(2))];
    fixture.receive_message(1, Message::Records(records.clone()));
    fixture.run_for(Duration::from_millis(1200));
    fixture.finish_merge(pool_id);
    fixture.core.handle_event(fixture.now, Event::RecordsNotStored(records.clone()));
    let effects = fixture.run_for(Duration::from_secs(1));
    assert!(effects.iter().any(is_withdrawal) && list_job_sizes(&effects).is_empty());
    fixture.core.handle_event(fixture.now, Event::RecordsStored(records));
    assert_eq!(list_job_sizes(&fixture.run_for(Duration::from_secs(1))), [0]);
}

/// Returns the effects of 3 s in which a retraction and the batch that it names are not stored.
fn receive_retraction_with_batch() -> Vec<Effect> {
    let (mut fixture, pool_id) = start_published_pool(&[2]);
    let mut records =
        create_slot_records(fixture.core.get_pools(), pool_id, &[("run", create_payload(3))]);
    let retraction = create_retraction_record(pool_id, create_payload(2)).decode_operation();
    let prerequisites = vec![BatchPrefix::from_write_id(&Hash::default())];
    let details = RetractionDetails { prerequisites, observed_prefixes: Vec::new() };
    records.push(Record::with_details(9, &retraction.unwrap(), details));
    fixture.receive_message(1, Message::Records(records));
    fixture.run_for(Duration::from_secs(3))
}

#[test]
fn a_late_retraction_is_not_published_without_its_batch() {
    assert_eq!(list_job_sizes(&receive_retraction_with_batch()), [0; 0]);
}

#[test]
#[should_panic(expected = "the pool is withdrawn")]
fn a_late_retraction_with_a_late_batch_withdraws_no_pool() {
    assert!(!receive_retraction_with_batch().iter().any(is_withdrawal), "the pool is withdrawn");
}

/// Starts a node that has published a pool with the payloads `numbers`, and returns the pool's id.
fn start_published_pool(numbers: &[u8]) -> (Fixture, Hash) {
    let (pool_id, creation) = create_pool_record(create_payload(1));
    let adds = numbers.iter().map(|number| create_add_record(pool_id, create_payload(*number)));
    let restored = RestoredState {
        records: [creation].into_iter().chain(adds).collect(),
        durable_files: [1].iter().chain(numbers).map(|number| create_file(*number, 1)).collect(),
        ..RestoredState::default()
    };
    let mut fixture = Fixture::new(restored, &[1, 2]);
    fixture.finish_merge(pool_id);
    fixture.run_for(Duration::from_millis(200));
    assert_eq!(fixture.core.check_readiness(), Ok(()));
    (fixture, pool_id)
}

#[test]
fn a_full_disk_fails_the_routing_check_only_while_a_peer_in_the_region_is_ready() {
    let (mut fixture, pool_id) = start_published_pool(&[]);
    fixture.open_link(3, Identity { region: "remote".into(), ..create_identity(3) });
    let records = vec![create_add_record(pool_id, create_payload(2))];
    fixture.receive_message(1, Message::Records(records.clone()));
    fixture.core.handle_event(fixture.now, Event::NoSpaceForRecords(records));
    let is_request = |effect: &Effect| {
        matches!(effect, Effect::Send { message: Message::LagRequest { .. }, .. })
    };
    assert!(fixture.run_for(Duration::from_millis(2500)).iter().any(is_request));

    let fault = Err(NotReady::NoSpaceForRecords { record_count: 1 });
    for (index, is_ready, is_routed) in
        [(3, true, true), (1, true, false), (2, false, false), (1, false, true), (2, true, false)]
    {
        let report = LagReport { is_ready, lags: Vec::new() };
        fixture.receive_message(index, Message::LagReport(report));
        assert_eq!(fixture.core.check_readiness(), fault);
        assert_eq!(fixture.core.check_routing(), if is_routed { Ok(()) } else { fault.clone() });
    }
    // The report of node 2 expires.
    fixture.run_for(Duration::from_secs(10));
    assert_eq!(fixture.core.check_routing(), Ok(()));
}

#[test]
fn a_full_disk_does_not_pass_the_routing_check_before_the_catch_up() {
    let mut fixture = Fixture::start_node(RestoredState::default(), &[1, 2]);
    let records = vec![create_pool_record(create_payload(1)).1];
    fixture.core.handle_event(fixture.now, Event::NoSpaceForRecords(records));
    assert_eq!(fixture.core.check_routing(), Err(NotReady::NoSpaceForRecords { record_count: 1 }));
}

#[test]
fn consecutive_slow_stores_of_different_retractions_withdraw_no_pool() {
    let (pool_id, creation) = create_pool_record(create_payload(1));
    let adds = [2, 3].map(|number| create_add_record(pool_id, create_payload(number)));
    let restored = RestoredState {
        records: [creation].into_iter().chain(adds).collect(),
        durable_files: [1, 2, 3].map(|number| create_file(number, 1)).into(),
        ..RestoredState::default()
    };
    let mut fixture = Fixture::new(restored, &[1, 2]);
    let output = MergeOutput {
        set_digest: Hash([1; 32]),
        model_hash: Hash([2; 32]),
        is_copy: false,
        local_time: None,
        shared_model_size: None,
    };
    fixture.core.handle_event(fixture.now, Event::MergeFinished { pool_id, result: Ok(output) });
    let mut effects = fixture.run_for(Duration::from_millis(200));

    // Each store takes 1.6 s, and the second is overdue before the first ends.
    let retractions =
        [2, 3].map(|number| create_retraction_record(pool_id, create_payload(number)));
    for (retraction, delay_ms) in retractions.iter().zip([400, 1200]) {
        fixture.receive_message(1, Message::Records(vec![retraction.clone()]));
        effects.extend(fixture.run_for(Duration::from_millis(delay_ms)));
    }
    for retraction in retractions {
        fixture.core.handle_event(fixture.now, Event::RecordsStored(vec![retraction]));
        effects.extend(fixture.run_for(Duration::from_millis(400)));
    }
    assert!(!effects.iter().any(|effect| matches!(effect, Effect::Withdraw { .. })));
    assert!(effects.iter().any(|effect| matches!(effect, Effect::Merge(_))), "{effects:?}");
}

#[test]
fn a_revocation_does_not_wait_for_the_disk() {
    let mut fixture = Fixture::new(RestoredState::default(), &[1, 2]);
    let tokens = RevokedTokens::Token { token_id: "leaked".into() };
    let operation = Operation::Revoke(Revocation { tokens, revoked_by: "admin".into() });
    fixture.receive_message(1, Message::Records(vec![Record::new(1, &operation)]));
    assert!(fixture.core.get_revocations().is_revoked("leaked", "vision", 0));
}

#[test]
fn a_pool_that_arrives_after_the_catch_up_starts_with_all_of_its_records() {
    let (pool_id, creation) = create_pool_record(create_payload(1));
    let records = [creation, create_add_record(pool_id, create_payload(2))];
    let durable_files = vec![create_file(1, 1), create_file(2, 1)];
    let mut fixture =
        Fixture::new(RestoredState { durable_files, ..RestoredState::default() }, &[1, 2]);
    fixture.receive_summary(1, 1, Hash([1; 32]));
    let mut effects = fixture.run_for(Duration::from_millis(100));
    for (record, is_complete) in records.into_iter().zip([false, true]) {
        let step = effects.iter().rev().find_map(|effect| match effect {
            Effect::Send { message: Message::TailRequest { step, .. }, .. } => Some(*step),
            _ => None,
        });
        let (step, records) = (step.unwrap(), vec![record]);
        let response = Message::TailResponse { step, records: records.clone(), is_complete };
        fixture.receive_message(1, response);
        fixture.core.handle_event(fixture.now, Event::RecordsStored(records));
        effects.extend(fixture.run_for(Duration::from_millis(100)));
    }
    let first_count = effects.iter().find_map(|effect| match effect {
        Effect::Merge(job) => Some(job.contributions.len()),
        _ => None,
    });
    assert_eq!(first_count, Some(1));
}

#[test]
fn a_pool_that_a_peer_relays_in_pages_starts_with_all_of_its_records() {
    let (pool_id, creation) = create_pool_record(create_payload(1));
    let durable_files = vec![create_file(1, 1), create_file(2, 1)];
    let mut fixture =
        Fixture::new(RestoredState { durable_files, ..RestoredState::default() }, &[1, 2]);
    let mut effects = Vec::new();
    for records in [vec![creation; 1024], vec![create_add_record(pool_id, create_payload(2))]] {
        fixture.receive_message(1, Message::Records(records.clone()));
        fixture.core.handle_event(fixture.now, Event::RecordsStored(records[..1].to_vec()));
        effects.extend(fixture.run_for(Duration::from_secs(4)));
    }
    let first_count = effects.iter().find_map(|effect| match effect {
        Effect::Merge(job) => Some(job.contributions.len()),
        _ => None,
    });
    assert_eq!(first_count, Some(1));
}

/// Starts a node whose disk has no room for a payload, and replaces a slot every 10 s. Returns the node's
/// readiness in each of 40 seconds. The payloads numbered `held_numbers` are on the disk already.
fn replace_slot_on_full_disk(held_numbers: &[u8]) -> Vec<Result<(), NotReady>> {
    let (pool_id, creation) = create_pool_record(create_payload(1));
    let durable_files = [1].iter().chain(held_numbers).map(|it| create_file(*it, 1)).collect();
    let restored =
        RestoredState { records: vec![creation], durable_files, ..RestoredState::default() };
    let (mut fixture, mut results) = (Fixture::new(restored, &[1, 2]), Vec::new());
    let (set_digest, model_hash) = (Hash([1; 32]), Hash([2; 32]));
    let output = MergeOutput {
        set_digest,
        model_hash,
        is_copy: false,
        local_time: None,
        shared_model_size: None,
    };
    fixture.core.handle_event(fixture.now, Event::MergeFinished { pool_id, result: Ok(output) });
    for step in 0..400 {
        let number = (2 + step / 100) as u8;
        if step % 100 == 0 {
            let selections = [("run", create_payload(number))];
            let records = create_slot_records(fixture.core.get_pools(), pool_id, &selections);
            fixture.receive_message(1, Message::Records(records.clone()));
            fixture.core.handle_event(fixture.now, Event::RecordsStored(records));
        } else if step % 100 == 10 {
            let entries = vec![(create_file(number, 1).blob, Availability::Complete)];
            fixture.receive_message(1, Message::Have(entries));
        }
        for effect in fixture.run_for(Duration::from_millis(100)) {
            if let Effect::CreateFile(file) = effect {
                fixture.core.handle_event(fixture.now, Event::NoSpaceForFile(file));
            }
        }
        results.extend((step % 10 == 9).then(|| fixture.core.check_readiness()));
    }
    results
}

#[test]
fn replacements_do_not_restart_the_timeout_of_a_full_disk() {
    let results = replace_slot_on_full_disk(&[]);
    assert_eq!(results[5..20], vec![Ok(()); 15]);
    assert_eq!(results[23..], vec![Err(NotReady::NoSpaceForPayload); 17]);
}

#[test]
fn a_held_payload_ends_the_shortage_of_its_slot() {
    assert_eq!(replace_slot_on_full_disk(&[3])[5..], vec![Ok(()); 35]);
    let results = replace_slot_on_full_disk(&[5]);
    assert_eq!((&results[29], &results[31]), (&Err(NotReady::NoSpaceForPayload), &Ok(())));
}
