//! A node gives up no retained blob on incomplete evidence.

use mergemesh_crdt::{Ancestry, BaseOrigin, BlobUse};

use super::*;
use crate::{
    Config, Core, Event, Message, Now, RestoredState,
    blobs::{Deferral, tuning::DEFERRED_COPY_INTERVAL},
    test_support::create_identity,
};

const DOWN_ID: Hash = Hash([9; 32]);

impl Fixture {
    /// A pin of the deleted pool has payload 1. The payloads 1 and 2 are replaced.
    fn with_deleted_pin() -> Self {
        let mut fixture = Self::new(u64::MAX);
        fixture.finish_backfill();
        fixture.push_pinned(1, None);
        fixture.push_payloads(&[2, 3]);
        fixture.delete_pool();
        fixture
    }

    /// The transfer of the listed payload 1 has failed with `deferral`.
    fn with_deferred_copy(deferral: Deferral) -> Self {
        let mut fixture = Self::new(u64::MAX);
        fixture.select_payload(1);
        fixture.push_payloads(&[2]);
        fixture.list_blobs(&[1], Duration::ZERO);
        assert_eq!(fixture.poll_prefetches(Duration::ZERO), [create_payload(1)]);
        fixture.users.insert(1, Hold::Retention);
        fixture.collector.prune_backfill(create_view!(fixture), |_| Some(deferral));
        fixture.users.clear();
        assert_eq!(fixture.collector.poll_prefetches(create_view!(fixture)), []);
        assert!(fixture.collector.is_backfill_complete());
        assert_eq!(fixture.list_pending_copies(), [1]);
        fixture
    }

    /// Runs a listing in which the only peer has retained `numbers` for `age`.
    fn list_blobs(&mut self, numbers: &[u8], age: Duration) {
        let (view, peers, unlinked) = (create_view!(self), create_peers(&[1]), Default::default());
        let create_entry = |&number: &u8| {
            let payload_id = get_id(number);
            let BlobUse::Retained { removal_id, .. } = view.pools.get_blob_use(&payload_id) else {
                panic!("blob {number} is not retained")
            };
            (create_file(number, 1).blob, RetentionAge { payload_id, removal_id, age })
        };
        let page = numbers.iter().map(create_entry).collect();
        self.collector.advance_listing(&mut self.context, view, peers.get_links(), &unlinked);
        self.collector.handle_retention_page(view, LinkId(1), None, page);
        self.collector.advance_listing(&mut self.context, view, peers.get_links(), &unlinked);
    }

    fn list_pending_copies(&self) -> Vec<u8> {
        self.collector.iter_pending_copies().map(|id| get_number(&id)).collect()
    }

    fn prune_after(&mut self, delay: Duration) {
        self.context.now += delay;
        self.collector.prune_backfill(create_view!(self), |_| None);
    }

    /// Answers the search that is due while `down_ids` are down, and returns whether there was one.
    fn answer_search(&mut self, down_ids: &[Hash], has_holder: bool) -> bool {
        let held_indexes = has_holder.then_some(0).into_iter().collect();
        let answers = BackfillAnswers { held_indexes, is_complete: true, ..Default::default() };
        self.send_answers(down_ids, &answers)
    }

    fn send_answers(&mut self, down_ids: &[Hash], answers: &BackfillAnswers) -> bool {
        let down_ids = BTreeSet::from_iter(down_ids.iter().copied());
        let (unlinked, peers) =
            (UnlinkedMembers { has_live_members: false, down_ids }, create_peers(&[]));
        let mut has_searched = false;
        for _ in 0..3 {
            let (view, collector) = (create_view!(self), &mut self.collector);
            if collector
                .advance_listing(&mut self.context, view, peers.get_links(), &unlinked)
                .is_some()
            {
                collector.finish_backfill_query(view, answers, &unlinked.down_ids);
                has_searched = true;
            }
            self.context.now += DEFERRED_COPY_INTERVAL;
        }
        has_searched
    }
}

#[test]
fn a_deleted_pools_missing_manifest_gives_its_payloads_the_longer_period() {
    for is_manifest_recovered in [false, true] {
        let mut fixture = Fixture::with_deleted_pin();
        fixture.restart_without(&[201], &[]);
        assert_eq!(fixture.collect_after(6 * PERIOD), NOTHING);
        if is_manifest_recovered {
            fixture.read_manifest(1);
            assert_eq!(fixture.collect_after(Duration::ZERO), [2]);
        } else {
            assert_eq!(fixture.collect_after(PERIOD), [1, 2, 3, BASE]);
        }
    }
}

#[test]
fn a_backfill_copies_the_payloads_that_a_deleted_pools_missing_manifest_may_have() {
    let mut fixture = Fixture::with_deleted_pin();
    fixture.restart_without(&[1, 201], &[]);
    fixture.list_blobs(&[1, 201], 2 * PERIOD);
    assert_eq!(fixture.poll_prefetches(Duration::ZERO), [1, 201].map(create_payload));
}

#[test]
fn a_copy_without_a_reachable_holder_resumes_when_a_member_returns() {
    let mut fixture = Fixture::with_deferred_copy(Deferral::NoHolder);
    assert!(fixture.answer_search(&[DOWN_ID], false));
    assert!(!fixture.answer_search(&[DOWN_ID], false));
    assert_eq!(fixture.list_pending_copies(), [1]);
    assert!(fixture.answer_search(&[], true));
    assert_eq!(fixture.collector.poll_prefetches(create_view!(fixture)), [create_payload(1)]);
}

#[test]
fn a_copy_stays_pending_while_a_member_cannot_read_its_file() {
    let mut fixture = Fixture::with_deferred_copy(Deferral::NoHolder);
    let unreadable_indexes = [0].into();
    let answers = BackfillAnswers { unreadable_indexes, is_complete: true, ..Default::default() };
    assert!(fixture.send_answers(&[], &answers));
    assert_eq!(fixture.list_pending_copies(), [1]);
    assert!(fixture.answer_search(&[], true));
    assert_eq!(fixture.collector.poll_prefetches(create_view!(fixture)), [create_payload(1)]);
}

#[test]
fn a_deferred_copy_ends_with_its_period_or_once_every_member_has_answered() {
    let mut fixture = Fixture::with_deferred_copy(Deferral::NoHolder);
    assert!(fixture.answer_search(&[DOWN_ID], false));
    assert!(fixture.answer_search(&[], false));
    assert_eq!(fixture.list_pending_copies(), NOTHING);

    let mut fixture = Fixture::with_deferred_copy(Deferral::NoHolder);
    fixture.prune_after(PERIOD - DEFERRED_COPY_INTERVAL);
    assert_eq!(fixture.list_pending_copies(), [1]);
    fixture.prune_after(DEFERRED_COPY_INTERVAL);
    assert_eq!(fixture.list_pending_copies(), NOTHING);
}

#[test]
fn a_copy_that_the_disk_has_refused_resumes_once_it_has_space() {
    let mut fixture = Fixture::with_deferred_copy(Deferral::DiskRefusal);
    for (foreign_count, expected) in [(10, Vec::new()), (0, vec![create_payload(1)])] {
        assert_eq!(fixture.measure_disk(12, foreign_count), NOTHING);
        fixture.prune_after(DEFERRED_COPY_INTERVAL);
        assert_eq!(fixture.list_pending_copies(), [1]);
        assert_eq!(fixture.collector.poll_prefetches(create_view!(fixture)), expected);
    }
}

#[test]
fn a_node_that_stops_before_its_catch_up_owes_the_payloads_that_a_manifest_may_have() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.push_pinned(1, Some("production"));
    fixture.push_payloads(&[2, 3]);
    for (is_manifest_read, expected) in
        [(false, &[1, 2, 3, BASE, 201][..]), (true, &[1, 3, BASE, 201])]
    {
        let restored = RestoredState {
            records: fixture.records.get_stored().iter().collect(),
            durable_files: [1, 2, 3, BASE, 201].map(|number| create_file(number, 1)).into(),
            ..RestoredState::default()
        };
        let (identity, retention) = (create_identity(0), fixture.config);
        let config = Config {
            identity,
            seeds: Vec::new(),
            random_seed: 0,
            scrub_interval: PERIOD,
            retention,
        };
        let mut now = Now::default();
        let mut core = Core::new(config, restored, now);
        core.handle_event(now, Event::HandoverStarted);
        if is_manifest_read {
            let contribution_ids = Some(vec![derive_contribution_id(&get_id(1), 0)]);
            core.handle_event(
                now,
                Event::ManifestRead { manifest_id: get_id(201), contribution_ids },
            );
        }
        core.accept_member_link(now, LinkId(1), create_identity(1));
        now.elapsed = core.poll_timeout();
        core.handle_event(now, Event::Timeout);
        let owed_ids = std::iter::from_fn(|| core.poll_effect()).find_map(|effect| match effect {
            Effect::Send { message: Message::HoldingRequest(request), .. } => {
                Some(request.payload_ids)
            }
            _ => None,
        });
        assert_eq!(Vec::from_iter(owed_ids.unwrap().iter().map(get_number)), expected);
    }
}

#[test]
fn a_node_with_saved_ages_searches_for_a_deferred_copy_after_a_restart() {
    let mut fixture = Fixture::with_deferred_copy(Deferral::NoHolder);
    fixture.collector.may_save_ages = true;
    take_effects(&mut fixture.context);
    // The collection ends the failed transfer.
    assert_eq!(fixture.collect_after(RECHECK_INTERVAL), [1]);
    let saved_ages = take_effects(&mut fixture.context).into_iter().find_map(|it| match it {
        Effect::SaveRetentionAges(ages) => Some(ages),
        _ => None,
    });
    fixture.restart(saved_ages.expect("the earlier ages must be replaced"));
    fixture.answer_search(&[DOWN_ID], false);
    assert!(fixture.collector.has_deferred_copies());
}

#[test]
fn a_first_selection_omits_a_file_that_does_not_fit_beside_the_headroom() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.select_payload(1);
    fixture.push_payloads(&[2]);
    assert_eq!(fixture.measure_disk(12, 10), NOTHING);
    fixture.list_blobs(&[1], Duration::ZERO);
    assert!(fixture.collector.is_backfill_complete());
    assert_eq!(fixture.list_pending_copies(), NOTHING);
}

#[test]
fn a_folded_payload_stays_for_the_period_of_the_deleted_pool_whose_base_contains_it() {
    let mut fixture = Fixture::new(u64::MAX);
    let (name, base) = ("round-2".to_owned(), create_payload(BASE));
    let definition = PoolDefinition { name, recipe: Vec::new(), base, generation: 0 };
    let ancestry = Ancestry {
        pool_id: definition.compute_pool_id(),
        source_id: fixture.pool_id,
        set_digest: Hash([1; 32]),
        base_origin: BaseOrigin::Fold,
        folded: vec![(get_id(1).0, 0)],
    };
    fixture.push_payloads(&[1]);
    let round_id = ancestry.pool_id;
    let operations = [Operation::SetAncestry(ancestry), Operation::CreatePool(definition)];
    fixture.store_records(&operations.map(|operation| Record::new(4, &operation)));
    assert_eq!(fixture.push_payloads(&[2]), NOTHING);
    assert_eq!(fixture.collect_after(10 * PERIOD), NOTHING);

    fixture.pool_id = round_id;
    fixture.delete_pool();
    assert_eq!(fixture.collect_after(6 * PERIOD), NOTHING);
    assert_eq!(fixture.collect_after(PERIOD), [1]);
}

#[test]
fn a_replaced_or_retracted_payload_stays_while_records_are_unread() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.push_payloads(&[1, 2, 3]);
    fixture.store_records(&[create_retraction_record(fixture.pool_id, create_payload(2))]);
    fixture.start_process(Vec::new());
    fixture.collector.unexplained_ids = fixture.blobs.iter_payload_ids().collect();
    let view = create_view!(fixture);
    fixture.collector.handle_catch_up(&mut fixture.context, view);
    assert_eq!(fixture.collect_after(2 * PERIOD), NOTHING);
    assert_eq!(fixture.evict_blobs(2, false), NOTHING);
    fixture.collector.unexplained_ids.clear();
    assert_eq!(fixture.collect_after(PERIOD), [2, 1]);
}
