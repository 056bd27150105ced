use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_crdt::{Operation, Pin, PinnedVersion, PoolDefinition, Record};
use mergemesh_types::{BlobRef, CHUNK_SIZE, Hash, PayloadId, StoredBlob, derive_contribution_id};

use super::{
    BlobUsers, Blobs, Collector, CollectorView, DiskUsage, EvictionScope, Hold, RetentionAge,
    RetentionConfig, RollbackGaps, UnlinkedMembers, tuning::RECHECK_INTERVAL,
};
use crate::{
    Effect, LinkId,
    context::Context,
    records::Records,
    test_support::{
        create_blobs, create_context, create_file, create_payload, create_peers,
        create_pool_record, create_records, create_retraction_record, create_slot_records,
        take_effects,
    },
    transfer::BackfillAnswers,
};

const PERIOD: Duration = Duration::from_secs(1000);
const BLOB_SIZE: u64 = CHUNK_SIZE as u64;
const BASE: u8 = 100;
const LIVE_MEMBERS: UnlinkedMembers =
    UnlinkedMembers { has_live_members: true, down_ids: BTreeSet::new() };
const NOTHING: [u8; 0] = [];

/// The hold that another component has on each blob number.
type Users = BTreeMap<u8, Hold>;

impl BlobUsers for &Users {
    fn has_hold(&self, hold: Hold, payload_id: &PayloadId) -> bool {
        self.get(&get_number(payload_id)) == Some(&hold)
    }

    /// Each blob with the hold `Dependent` or `Retention` also has a transfer, which has no file.
    fn get_transferred_blob(&self, payload_id: &PayloadId) -> Option<StoredBlob> {
        let number = get_number(payload_id);
        matches!(self.get(&number), Some(Hold::Dependent | Hold::Retention))
            .then(|| StoredBlob::for_payload(create_payload(number)))
    }

    fn get_last_progress(&self, _: &PayloadId) -> Option<Duration> {
        None
    }

    fn has_partial_file(&self, _: &PayloadId) -> bool {
        false
    }

    /// Each blob with the hold `Dependent` also has an alternate copy.
    fn list_alternate_copies(&self) -> Vec<StoredBlob> {
        let numbers = self.iter().filter(|(_, hold)| **hold == Hold::Dependent);
        numbers.map(|(number, _)| StoredBlob::for_payload(create_payload(*number))).collect()
    }
}

fn get_number(payload_id: &PayloadId) -> u8 {
    payload_id.0.0[0]
}

fn get_id(number: u8) -> PayloadId {
    create_payload(number).get_payload_id()
}

/// A node with one pool, whose blobs are named by numbers.
struct Fixture {
    context: Context,
    blobs: Blobs,
    records: Records,
    users: Users,
    collector: Collector,
    config: RetentionConfig,
    pool_id: Hash,
}

macro_rules! create_view {
    ($fixture:expr) => {
        &CollectorView {
            now: $fixture.context.now,
            blobs: &$fixture.blobs,
            pools: $fixture.records.get_pools(),
            records: $fixture.records.get_stored(),
            users: &$fixture.users,
        }
    };
}

mod replacement;

impl Fixture {
    fn new(max_size: u64) -> Self {
        let (pool_id, creation) = create_pool_record(create_payload(BASE));
        let config =
            RetentionConfig { deleted_pool_period: 7 * PERIOD, replaced_period: PERIOD, max_size };
        let mut fixture = Self {
            context: create_context(),
            blobs: create_blobs(),
            records: create_records(&[creation]),
            users: Users::new(),
            collector: Collector::new(config, Vec::new()),
            config,
            pool_id,
        };
        fixture.blobs.restore_file(create_file(BASE, 1));
        fixture.restart(Vec::new());
        fixture
    }

    fn start_process(&mut self, ages: Vec<RetentionAge>) {
        (self.context, self.collector) = (create_context(), Collector::new(self.config, ages));
        for payload_id in self.blobs.iter_payload_ids() {
            self.collector.add_restored_blob(payload_id, Duration::ZERO);
        }
    }

    fn block_catch_up(&mut self, named_numbers: &[u8]) -> Vec<u8> {
        let (view, named_ids) = (create_view!(self), named_numbers.iter().copied().map(get_id));
        let garbage =
            self.collector.handle_blocked_catch_up(&mut self.context, view, &named_ids.collect());
        self.delete_blobs(garbage)
    }

    fn restart(&mut self, ages: Vec<RetentionAge>) {
        self.start_process(ages);
        let view = create_view!(self);
        self.collector.handle_catch_up(&mut self.context, view);
    }

    fn store_records(&mut self, records: &[Record]) {
        for change in records.iter().flat_map(|record| self.records.apply_record(record)) {
            self.collector.observe_change(&change);
        }
        assert_eq!(self.collector.release_all_blobs(create_view!(self), [].into_iter()), []);
    }

    fn select_payload(&mut self, number: u8) {
        self.select_in_slot("run", number);
    }

    fn select_in_slot(&mut self, slot: &str, number: u8) {
        let selection = [(slot, create_payload(number))];
        self.store_records(&create_slot_records(
            self.records.get_pools(),
            self.pool_id,
            &selection,
        ));
    }

    /// Pushes each of `numbers` to the slot, and returns what the collections between them delete.
    fn push_payloads(&mut self, numbers: &[u8]) -> Vec<u8> {
        let push_payload = |&number: &u8| {
            self.blobs.restore_file(create_file(number, 1));
            self.select_payload(number);
            self.collect_after(RECHECK_INTERVAL)
        };
        numbers.iter().flat_map(push_payload).collect()
    }

    /// The version of payload `number` has the manifest `200 + number`, which is not held yet.
    fn pin_payload(&mut self, number: u8, channel: Option<&str>) {
        let (pool_id, team) = (self.pool_id, "t".to_owned());
        let (set_digest, model) = (Hash([number; 32]), create_payload(BASE));
        let manifest = create_payload(200 + number);
        let channels = &self.records.get_pools().get_pool(&pool_id).unwrap().channels;
        let operation = match channel {
            Some(name) => {
                let version = PinnedVersion { set_digest, model, manifest };
                Operation::Promote(
                    channels.create_promotion(pool_id, name, &team, set_digest, version),
                )
            }
            None => {
                let name = "paper".to_owned();
                Operation::Pin(Pin {
                    pool_id,
                    name,
                    set_digest,
                    revision: 0,
                    model,
                    manifest,
                    team,
                })
            }
        };
        self.store_records(&[Record::new(5, &operation)]);
    }

    fn read_manifest(&mut self, number: u8) {
        self.blobs.restore_file(create_file(200 + number, 1));
        assert_eq!(self.collect_after(Duration::ZERO), NOTHING);
        let (manifest_id, effects) = (get_id(200 + number), take_effects(&mut self.context));
        assert!(
            effects.iter().any(|it| matches!(it, Effect::ReadManifest(id) if *id == manifest_id))
        );
        let contribution_ids = vec![derive_contribution_id(&get_id(number), 0)];
        self.collector.handle_manifest_read(
            create_view!(self),
            manifest_id,
            Some(contribution_ids),
        );
    }

    fn push_pinned(&mut self, number: u8, channel: Option<&str>) {
        assert_eq!(self.push_payloads(&[number]), NOTHING);
        self.pin_payload(number, channel);
        self.read_manifest(number);
    }

    fn delete_pool(&mut self) {
        let pool = self.records.get_pools().get_pool(&self.pool_id).unwrap();
        let deletions =
            pool.create_deletions(self.pool_id).into_iter().map(Operation::SoftDeletePool);
        self.store_records(&Vec::from_iter(deletions.map(|deletion| Record::new(5, &deletion))));
        assert_eq!(self.collect_after(RECHECK_INTERVAL), NOTHING);
    }

    fn delete_blobs(&mut self, payload_ids: Vec<PayloadId>) -> Vec<u8> {
        payload_ids.iter().for_each(|id| self.blobs.delete_blob(&mut self.context, id, None));
        payload_ids.iter().map(get_number).collect()
    }

    fn collect_after(&mut self, delay: Duration) -> Vec<u8> {
        self.context.now += delay;
        let view = create_view!(self);
        let garbage = self.collector.collect_garbage(&mut self.context, view);
        self.delete_blobs(garbage)
    }

    fn evict_blobs(&mut self, blob_count: u64, is_for_manifest: bool) -> Vec<u8> {
        let (view, size) = (create_view!(self), blob_count * BLOB_SIZE);
        let evicted =
            self.collector.evict_for_space(&mut self.context, view, size, is_for_manifest);
        self.delete_blobs(evicted)
    }

    /// Reports a disk of `total_count` blobs, of which other programs occupy `foreign_count`.
    fn measure_disk(&mut self, total_count: u64, foreign_count: u64) -> Vec<u8> {
        let free_size = (total_count - foreign_count) * BLOB_SIZE - self.blobs.get_held_size();
        let usage = DiskUsage { total_size: total_count * BLOB_SIZE, free_size, temporary_size: 0 };
        self.report_usage(usage)
    }

    fn report_usage(&mut self, usage: DiskUsage) -> Vec<u8> {
        let view = create_view!(self);
        let evicted = self.collector.evict_for_headroom(&mut self.context, view, usage);
        self.delete_blobs(evicted)
    }

    fn get_scope(&self, number: u8) -> EvictionScope {
        self.collector.get_eviction_scope(create_view!(self), &get_id(number))
    }

    /// Starts again without the files of `numbers`, and reads the manifests of `pinned_numbers`.
    fn restart_without(&mut self, numbers: &[u8], pinned_numbers: &[u8]) {
        self.delete_blobs(numbers.iter().copied().map(get_id).collect());
        self.restart(Vec::new());
        for &number in pinned_numbers {
            let contribution_ids = Some(vec![derive_contribution_id(&get_id(number), 0)]);
            let manifest_id = get_id(200 + number);
            self.collector.handle_manifest_read(create_view!(self), manifest_id, contribution_ids);
        }
    }

    /// Creates a second pool, in which the payload `number` is live, and deletes it.
    fn delete_other_pool(&mut self, number: u8) {
        let (name, base) = ("other".to_owned(), create_payload(BASE));
        let definition = PoolDefinition { name, recipe: Vec::new(), base, generation: 0 };
        let (pool_id, creation) =
            (definition.compute_pool_id(), Record::new(1, &Operation::CreatePool(definition)));
        let own_id = std::mem::replace(&mut self.pool_id, pool_id);
        self.store_records(&[creation]);
        self.blobs.restore_file(create_file(number, 1));
        self.select_payload(number);
        self.delete_pool();
        self.pool_id = own_id;
    }

    fn poll_prefetches(&mut self, delay: Duration) -> Vec<BlobRef> {
        assert_eq!(self.collect_after(delay), NOTHING);
        self.collector.poll_prefetches(create_view!(self))
    }

    /// Runs the backfill of a node without peers.
    fn finish_backfill(&mut self) {
        let (view, peers) = (create_view!(self), create_peers(&[]));
        self.collector.advance_listing(
            &mut self.context,
            view,
            peers.get_links(),
            &Default::default(),
        );
        assert!(self.collector.is_backfill_complete());
    }

    fn take_saved_ages(&mut self) -> Option<Vec<RetentionAge>> {
        let get_ages = |effect| match effect {
            Effect::SaveRetentionAges(ages) => Some(ages),
            _ => None,
        };
        take_effects(&mut self.context).into_iter().rev().find_map(get_ages)
    }
}

#[test]
fn a_blob_without_a_record_is_deleted_once_its_last_hold_ends() {
    use Hold::*;
    for hold in [Lease, Offer, ServedChannel, Publisher, Dependent, Merge] {
        let mut fixture = Fixture::new(u64::MAX);
        fixture.blobs.restore_file(create_file(1, 1));
        fixture.users.insert(1, hold);
        fixture.store_records(&[]);
        assert_eq!(fixture.collect_after(PERIOD), NOTHING, "{hold:?}");
        assert_eq!(fixture.evict_blobs(1, false), NOTHING, "{hold:?}");
        fixture.users.clear();
        assert_eq!(fixture.collect_after(RECHECK_INTERVAL), [1], "{hold:?}");
    }
}

#[test]
fn a_replaced_payload_expires_only_once_its_successor_is_held_and_no_version_has_it() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.push_payloads(&[1]);
    fixture.select_payload(2);
    for delay in [RECHECK_INTERVAL, PERIOD] {
        assert_eq!(fixture.collect_after(delay), NOTHING);
        assert_eq!(fixture.evict_blobs(1, false), NOTHING);
    }
    fixture.blobs.restore_file(create_file(2, 1));
    fixture.users.insert(1, Hold::Version);
    assert_eq!(fixture.collect_after(PERIOD), NOTHING);
    fixture.users.clear();
    assert_eq!(fixture.collect_after(Duration::ZERO), [1]);
    assert_eq!(
        (fixture.collector.get_retained_size(), fixture.context.counters.evicted_blobs),
        (0, 1)
    );
}

#[test]
fn a_replaced_payload_also_waits_for_a_successor_whose_activation_is_cancelled() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.push_payloads(&[1]);
    let (pool_id, payload_hash) = (fixture.pool_id, get_id(2).0);
    let selection = [("run", create_payload(2))];
    let mut records = create_slot_records(fixture.records.get_pools(), pool_id, &selection);
    // A team's write states the restriction sequence that it has observed.
    records[1] = Record::with_details(5, &records[1].decode_operation().unwrap(), 0u32);
    fixture.store_records(&records);
    let restriction = Operation::RestrictActivation { pool_id, payload_hash, sequence: 1 };
    fixture.store_records(&[Record::new(5, &restriction)]);
    let pool = fixture.records.get_pools().get_pool(&pool_id).unwrap();
    assert_eq!(pool.contributions.iter_live_ids().count(), 0);
    for delay in [RECHECK_INTERVAL, PERIOD] {
        assert_eq!(fixture.collect_after(delay), NOTHING);
    }
    fixture.blobs.restore_file(create_file(2, 1));
    assert_eq!(fixture.collect_after(Duration::ZERO), [1]);
}

#[test]
fn a_missing_winner_may_take_the_space_of_all_its_predecessors_but_the_newest() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.push_payloads(&[3, 2, 1]);
    fixture.select_payload(4);
    assert_eq!(fixture.collect_after(PERIOD), NOTHING);
    assert_eq!(fixture.evict_blobs(3, false), NOTHING);
    assert_eq!(fixture.evict_blobs(2, false), [3, 2]);
}

#[test]
fn the_newest_predecessor_stays_during_its_repair_beside_the_newest_held_one() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.push_payloads(&[3, 2, 1]);
    fixture.select_payload(4);
    assert_eq!(fixture.collect_after(PERIOD), NOTHING);
    assert!(fixture.blobs.demote_file(create_file(1, 1)));
    fixture.users.insert(1, Hold::Retention);
    assert_eq!(fixture.evict_blobs(2, false), NOTHING);
    assert_eq!(fixture.evict_blobs(1, false), [3]);
}

#[test]
fn a_write_evicts_the_predecessors_of_a_missing_winner_after_other_unpinned_payloads() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.push_pinned(9, None);
    fixture.push_payloads(&[1, 2]);
    fixture.select_payload(3);
    for number in [4, 5] {
        fixture.blobs.restore_file(create_file(number, 1));
        fixture.select_in_slot("other", number);
        assert_eq!(fixture.collect_after(RECHECK_INTERVAL), NOTHING);
    }
    assert_eq!(fixture.evict_blobs(3, false), NOTHING);
    assert_eq!(fixture.evict_blobs(2, false), [4, 1]);
}

#[test]
fn the_size_limit_evicts_the_oldest_payloads_and_does_not_count_pinned_ones() {
    let mut fixture = Fixture::new(2 * BLOB_SIZE);
    fixture.push_pinned(9, None);
    assert_eq!(fixture.push_payloads(&[3, 1, 2]), NOTHING);
    assert_eq!(fixture.push_payloads(&[4, 5]), [3, 1]);
}

#[test]
fn the_size_limit_counts_alternate_copies() {
    let mut fixture = Fixture::new(2 * BLOB_SIZE);
    assert_eq!(fixture.push_payloads(&[1, 2, 3]), NOTHING);
    fixture.users.insert(2, Hold::Dependent);
    assert_eq!(fixture.collect_after(RECHECK_INTERVAL), [1]);
}

#[test]
fn the_size_limit_does_not_count_a_repair_that_has_no_file() {
    let mut fixture = Fixture::new(2 * BLOB_SIZE);
    assert_eq!(fixture.push_payloads(&[1, 2, 3]), NOTHING);
    assert!(fixture.blobs.demote_file(create_file(2, 1)));
    fixture.users.insert(2, Hold::Dependent);
    assert_eq!(fixture.collect_after(RECHECK_INTERVAL), NOTHING);
    assert_eq!(fixture.collector.get_retained_size(), 2 * BLOB_SIZE);
}

#[test]
fn a_write_evicts_no_pinned_payload_and_only_if_it_then_fits() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.push_pinned(1, Some("production"));
    fixture.push_pinned(2, Some("production"));
    fixture.push_pinned(3, None);
    fixture.push_payloads(&[5, 4, 6]);
    assert_eq!(fixture.evict_blobs(3, true), NOTHING);
    assert_eq!(fixture.evict_blobs(3, false), NOTHING);
    assert_eq!(fixture.evict_blobs(2, false), [5, 4]);
}

#[test]
fn a_channels_payload_expires_only_after_three_later_moves_but_is_deleted_by_a_retraction() {
    let mut fixture = Fixture::new(0);
    [1, 2, 3].into_iter().for_each(|number| fixture.push_pinned(number, Some("production")));
    assert_eq!(fixture.collect_after(100 * PERIOD), NOTHING);
    fixture.store_records(&[create_retraction_record(fixture.pool_id, create_payload(2))]);
    assert_eq!(fixture.collect_after(RECHECK_INTERVAL), [2]);

    fixture.push_payloads(&[4]);
    fixture.pin_payload(4, Some("production"));
    fixture.read_manifest(4);
    assert_eq!(fixture.collect_after(RECHECK_INTERVAL), [201, 1]);
}

#[test]
fn nothing_expires_while_a_manifest_is_missing_and_nothing_is_evicted_while_it_is_read() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.push_payloads(&[2, 1, 3, 4]);
    fixture.pin_payload(1, None);
    assert_eq!(fixture.collect_after(2 * PERIOD), NOTHING);
    assert_eq!(fixture.evict_blobs(1, false), NOTHING);
    assert_eq!(fixture.get_scope(201), EvictionScope::Unclassified);
    assert_eq!(fixture.evict_blobs(1, true), [2]);
    fixture.read_manifest(1);

    fixture.restart(Vec::new());
    assert_eq!(fixture.evict_blobs(1, true), NOTHING);
    fixture.read_manifest(1);
    assert_eq!(fixture.collect_after(PERIOD), [3]);
}

#[test]
fn a_deleted_pool_keeps_the_payloads_of_its_pins_for_its_own_period() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.push_pinned(1, Some("production"));
    fixture.push_payloads(&[2]);
    assert_eq!(fixture.collect_after(100 * PERIOD), NOTHING);
    fixture.delete_pool();
    assert_eq!(fixture.collect_after(6 * PERIOD), NOTHING);
    assert_eq!(fixture.collect_after(PERIOD), [1, 2, BASE, 201]);
}

#[test]
fn a_restart_continues_a_period_whatever_the_wall_clock_says() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.finish_backfill();
    fixture.delete_pool();
    assert_eq!(fixture.collect_after(4 * PERIOD), NOTHING);
    let ages = fixture.take_saved_ages().unwrap();
    fixture.restart(ages);
    fixture.context.unix_ms = u64::MAX;
    assert_eq!(fixture.collect_after(3 * PERIOD - RECHECK_INTERVAL), NOTHING);
    assert_eq!(fixture.collect_after(RECHECK_INTERVAL), [BASE]);
}

#[test]
fn a_backfill_waits_for_a_listed_blob_only_until_its_period_ends() {
    for remaining_period in [Duration::ZERO, RECHECK_INTERVAL] {
        let (mut fixture, peers) = (Fixture::new(u64::MAX), create_peers(&[1]));
        fixture.select_payload(1);
        fixture.push_payloads(&[2]);
        let (view, context) = (create_view!(fixture), &mut fixture.context);
        let mergemesh_crdt::BlobUse::Retained { removal_id, .. } =
            view.pools.get_blob_use(&get_id(1))
        else {
            panic!("payload 1 is not retained")
        };
        let age =
            RetentionAge { payload_id: get_id(1), removal_id, age: PERIOD - remaining_period };
        fixture.collector.advance_listing(context, view, peers.get_links(), &Default::default());
        fixture.collector.handle_retention_page(
            view,
            crate::LinkId(1),
            None,
            vec![(create_file(1, 1).blob, age)],
        );
        fixture.collector.advance_listing(context, view, peers.get_links(), &Default::default());
        assert_eq!(fixture.collector.is_backfill_complete(), remaining_period.is_zero());
        fixture.context.now += remaining_period;
        fixture.collector.prune_backfill(create_view!(fixture), |_| None);
        assert!(fixture.collector.is_backfill_complete());
    }
}

#[test]
fn ages_are_saved_only_once_a_backfill_has_ended_on_the_disk() {
    let collect_ages = |fixture: &mut Fixture| {
        assert_eq!(fixture.collect_after(PERIOD / 10), NOTHING);
        fixture.take_saved_ages()
    };
    let mut fixture = Fixture::new(u64::MAX);
    fixture.push_payloads(&[1, 2]);
    assert_eq!(collect_ages(&mut fixture), None);
    fixture.finish_backfill();
    let ages = collect_ages(&mut fixture).unwrap();
    fixture.restart(ages);
    assert!(collect_ages(&mut fixture).is_some());

    // This node never held payload 3, so it repeats the backfill.
    fixture.select_payload(3);
    fixture.push_payloads(&[4]);
    fixture.take_saved_ages();
    fixture.collector.restart_backfill(create_view!(fixture), 5);
    assert_eq!(collect_ages(&mut fixture), None);
    fixture.finish_backfill();
    assert!(collect_ages(&mut fixture).is_some());
}

#[test]
fn an_age_that_was_saved_before_a_later_removal_does_not_count() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.finish_backfill();
    fixture.push_payloads(&[1, 2]);
    assert_eq!(fixture.collect_after(PERIOD / 2), NOTHING);
    let ages = fixture.take_saved_ages().unwrap();
    fixture.delete_pool();
    fixture.restart(ages);
    assert_eq!(fixture.collect_after(PERIOD - RECHECK_INTERVAL), NOTHING);
    assert_eq!(fixture.collect_after(RECHECK_INTERVAL), [1]);
}

#[test]
fn all_unretracted_pinned_payloads_are_fetched_and_the_gaps_are_reported() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.push_pinned(1, None);
    fixture.push_pinned(2, Some("production"));
    fixture.push_pinned(3, Some("staging"));
    fixture.push_payloads(&[4]);
    fixture.restart_without(&[1, 2, 3], &[1, 2, 3]);
    fixture.store_records(&[create_retraction_record(fixture.pool_id, create_payload(3))]);

    let gaps = fixture.collector.list_rollback_gaps(create_view!(fixture), &fixture.pool_id);
    let missing = RollbackGaps { retracted_count: 0, missing_count: 1 };
    let retracted = RollbackGaps { retracted_count: 1, missing_count: 0 };
    assert_eq!(Vec::from_iter(gaps.into_values()), [missing, missing, retracted]);

    assert_eq!(fixture.collect_after(RECHECK_INTERVAL), [3]);
    assert_eq!(fixture.poll_prefetches(Duration::ZERO), [1, 2].map(create_payload));
    assert_eq!(fixture.get_scope(2), EvictionScope::Retained);
}

#[test]
fn a_channels_payload_is_fetched_also_if_it_has_a_stronger_hold() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.push_pinned(1, Some("production"));
    fixture.push_payloads(&[2]);
    fixture.restart_without(&[1], &[1]);
    fixture.users.insert(1, Hold::Dependent);
    assert_eq!(fixture.poll_prefetches(Duration::ZERO), [create_payload(1)]);
}

#[test]
fn payloads_that_an_unread_manifest_may_have_do_not_count_toward_the_size_limit() {
    let mut fixture = Fixture::new(BLOB_SIZE);
    fixture.delete_other_pool(7);
    [1, 2].into_iter().for_each(|number| fixture.push_pinned(number, Some("production")));
    assert_eq!(fixture.push_payloads(&[3]), NOTHING);
    fixture.restart(Vec::new());
    assert_eq!(fixture.collect_after(RECHECK_INTERVAL), NOTHING);
}

#[test]
fn a_read_and_an_offer_evict_only_what_can_be_computed_again() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.push_payloads(&[1, 2]);
    fixture.restart_without(&[1], &[]);
    fixture.collector.request_blob(fixture.context.now, get_id(1));
    fixture.users.extend([(3, Hold::Offer), (4, Hold::Lease)]);
    let (recomputable, retained) = (EvictionScope::Recomputable, EvictionScope::Retained);
    let scopes = [1, 2, 3, 4].map(|number| fixture.get_scope(number));
    assert_eq!(scopes, [recomputable, retained, recomputable, retained]);
}

#[test]
fn an_operation_keeps_its_payloads_until_it_ends() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.collector.start_operation(1, [get_id(1)].into());
    fixture.push_payloads(&[1, 2]);
    assert_eq!(fixture.collect_after(2 * PERIOD), NOTHING);
    assert_eq!(fixture.evict_blobs(1, false), NOTHING);
    fixture.collector.end_operation(1);
    assert_eq!(fixture.collect_after(Duration::ZERO), [1]);
}

#[test]
fn a_payload_of_a_deleted_pool_that_another_pool_replaces_gets_the_longer_period() {
    for (deleted_pool_period, replaced_period) in [(PERIOD, 7 * PERIOD), (7 * PERIOD, PERIOD)] {
        let mut fixture = Fixture::new(u64::MAX);
        fixture.config = RetentionConfig { deleted_pool_period, replaced_period, ..fixture.config };
        fixture.restart(Vec::new());
        fixture.delete_other_pool(1);
        fixture.push_payloads(&[1, 2]);
        assert_eq!(fixture.collect_after(6 * PERIOD), NOTHING);
        assert_eq!(fixture.collect_after(PERIOD), [1]);
    }
}

#[test]
fn a_purged_pin_does_not_prolong_the_retention_in_another_pool() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.push_pinned(1, Some("production"));
    let purges = fixture.records.get_pools().get_pool(&fixture.pool_id).unwrap();
    let purges = purges.create_purges(fixture.pool_id).into_iter().map(Operation::PurgeObserved);
    // The purge spares this push, so the pool stays in the index of pins.
    fixture.select_in_slot("spared", 3);
    let (name, base) = ("fork".to_owned(), create_payload(BASE));
    let definition = PoolDefinition { name, recipe: Vec::new(), base, generation: 0 };
    fixture.pool_id = definition.compute_pool_id();
    fixture.store_records(&[Record::new(1, &Operation::CreatePool(definition))]);
    fixture.push_payloads(&[1, 2]);
    fixture.store_records(&Vec::from_iter(purges.map(|purge| Record::new(5, &purge))));
    assert_eq!(fixture.collect_after(RECHECK_INTERVAL), [201]);
    assert_eq!(fixture.collect_after(PERIOD), [1]);
}

/// An add between a deletion and a restore of one batch reports no change.
#[test]
fn a_review_fetches_a_pinned_payload_whose_add_came_after_the_manifest() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.pin_payload(1, None);
    fixture.read_manifest(1);
    [1, 2].into_iter().for_each(|number| fixture.select_payload(number));
    assert_eq!(fixture.poll_prefetches(RECHECK_INTERVAL), [create_payload(1)]);
}

#[test]
fn a_blocked_catch_up_evicts_replaced_payloads_but_no_pinned_one() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.push_pinned(1, Some("production"));
    assert_eq!(fixture.push_payloads(&[2, 3]), NOTHING);
    fixture.start_process(Vec::new());
    assert_eq!(fixture.evict_blobs(1, false), NOTHING);
    assert_eq!(fixture.block_catch_up(&[]), NOTHING);
    assert_eq!(fixture.evict_blobs(1, false), NOTHING);
    let contribution_ids = Some(vec![derive_contribution_id(&get_id(1), 0)]);
    fixture.collector.handle_manifest_read(create_view!(fixture), get_id(201), contribution_ids);
    assert_eq!(fixture.evict_blobs(2, false), NOTHING);
    assert_eq!(fixture.evict_blobs(1, false), [2]);
}

#[test]
fn a_blocked_catch_up_deletes_purged_blobs_at_once_and_unknown_ones_later() {
    let mut fixture = Fixture::new(u64::MAX);
    assert_eq!(fixture.push_payloads(&[1, 2]), NOTHING);
    fixture.blobs.restore_file(create_file(9, 1));
    fixture.start_process(Vec::new());
    let pool = fixture.records.get_pools().get_pool(&fixture.pool_id).unwrap();
    for purge in pool.create_purges(fixture.pool_id) {
        fixture.records.apply_record(&Record::new(5, &Operation::PurgeObserved(purge)));
    }
    assert_eq!(fixture.block_catch_up(&[2]), [1, BASE]);
    fixture.context.now += super::tuning::ORPHAN_RETENTION;
    assert_eq!(fixture.block_catch_up(&[2]), [9]);
}

#[test]
fn a_backfill_that_has_lost_its_peers_waits_for_another() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.collector.observe_links(create_peers(&[1]).get_links());
    let advance_listing = |fixture: &mut Fixture, peer_indexes: &[u64]| {
        let (view, peers) = (create_view!(fixture), create_peers(peer_indexes));
        fixture.collector.advance_listing(
            &mut fixture.context,
            view,
            peers.get_links(),
            &Default::default(),
        );
        fixture.collector.is_backfill_complete()
    };
    assert!(!advance_listing(&mut fixture, &[]));
    assert!(!advance_listing(&mut fixture, &[2]));
    fixture.collector.handle_retention_page(create_view!(fixture), LinkId(2), None, Vec::new());
    assert!(advance_listing(&mut fixture, &[2]));
    assert!(advance_listing(&mut Fixture::new(u64::MAX), &[]));
}

#[test]
fn a_new_node_copies_the_retained_payloads_that_only_unlinked_nodes_hold() {
    let mut fixture = Fixture::new(u64::MAX);
    [1, 2, 3].into_iter().for_each(|number| fixture.select_payload(number));
    fixture.collector = Collector::new(fixture.config, Vec::new());
    let (view, peers) = (create_view!(fixture), create_peers(&[]));
    fixture.collector.handle_catch_up(&mut fixture.context, view);
    let mut advance_listing = |collector: &mut Collector| {
        collector.advance_listing(&mut fixture.context, view, peers.get_links(), &LIVE_MEMBERS)
    };
    let (query_id, payload_ids) = advance_listing(&mut fixture.collector).unwrap();
    assert_eq!(payload_ids, [1, 2].map(get_id));
    assert!(advance_listing(&mut fixture.collector).is_none());
    assert!(fixture.collector.is_backfill_query(query_id));
    let answers =
        BackfillAnswers { held_indexes: [1].into(), is_complete: true, ..Default::default() };
    fixture.collector.finish_backfill_query(view, &answers, &BTreeSet::new());
    assert!(advance_listing(&mut fixture.collector).is_none());
    assert!(!fixture.collector.is_backfill_complete());
    assert_eq!(fixture.collector.poll_prefetches(view), [create_payload(2)]);
}

#[test]
fn a_new_node_searches_for_the_retained_payloads_that_an_incomplete_page_lacks() {
    for is_incomplete in [false, true] {
        let mut fixture = Fixture::new(u64::MAX);
        [1, 2].into_iter().for_each(|number| fixture.select_payload(number));
        let (view, peers) = (create_view!(fixture), create_peers(&[]));
        let mut collector = Collector::new(fixture.config, Vec::new());
        collector.handle_catch_up(&mut fixture.context, view);
        if is_incomplete {
            collector.handle_unidentified_files();
        }
        let query = collector.advance_listing(
            &mut fixture.context,
            view,
            peers.get_links(),
            &Default::default(),
        );
        assert_eq!(query.map(|(_, ids)| ids), is_incomplete.then(|| vec![get_id(1)]));
    }
}

#[test]
fn the_search_for_retained_payloads_is_repeated_after_a_restart_and_for_a_silent_member() {
    let mut fixture = Fixture::new(u64::MAX);
    [1, 2, 3].into_iter().for_each(|number| fixture.select_payload(number));
    fixture.blobs.restore_file(create_file(1, 1));
    fixture.start_process(Vec::new());
    fixture.collector.handle_catch_up(&mut create_context(), create_view!(fixture));
    let peers = create_peers(&[]);
    for held_indexes in [[].into(), [0].into()] {
        let (view, collector) = (create_view!(fixture), &mut fixture.collector);
        let query =
            collector.advance_listing(&mut fixture.context, view, peers.get_links(), &LIVE_MEMBERS);
        assert_eq!(query.unwrap().1, [get_id(2)]);
        let answers = BackfillAnswers { held_indexes, ..Default::default() };
        collector.finish_backfill_query(view, &answers, &BTreeSet::new());
        assert_eq!(fixture.collect_after(PERIOD / 10), NOTHING);
        let effects = take_effects(&mut fixture.context);
        assert!(!effects.iter().any(|effect| matches!(effect, Effect::SaveRetentionAges(_))));
    }
    let view = create_view!(fixture);
    fixture.collector.advance_listing(&mut fixture.context, view, peers.get_links(), &LIVE_MEMBERS);
    assert_eq!(fixture.collector.poll_prefetches(view), [create_payload(2)]);
}

#[test]
fn a_new_node_searches_for_the_retained_payloads_of_a_peer_that_has_listed_nothing() {
    let mut fixture = Fixture::new(u64::MAX);
    [1, 2].into_iter().for_each(|number| fixture.select_payload(number));
    fixture.collector = Collector::new(fixture.config, Vec::new());
    let (view, peers) = (create_view!(fixture), create_peers(&[1]));
    fixture.collector.handle_catch_up(&mut fixture.context, view);
    fixture.context.now += Duration::from_secs(10);
    let query = fixture.collector.advance_listing(
        &mut fixture.context,
        view,
        peers.get_links(),
        &Default::default(),
    );
    assert_eq!(query.map(|(_, payload_ids)| payload_ids), Some(vec![get_id(1)]));
}

#[test]
fn a_stream_of_replacements_leaves_the_headroom_free() {
    // The base and the live payload give a headroom of 8 blobs, or a quarter of a small disk.
    for (total_count, foreign_count) in [(12, 4), (1000, 987)] {
        let mut fixture = Fixture::new(u64::MAX);
        for number in 1..=20u8 {
            assert_eq!(fixture.push_payloads(&[number]), NOTHING);
            let expected = Vec::from_iter((number > 4).then(|| number - 4));
            assert_eq!(fixture.measure_disk(total_count, foreign_count), expected);
        }
        assert_eq!(fixture.collector.get_retained_size(), 3 * BLOB_SIZE);
    }
}

#[test]
fn the_headroom_takes_no_pinned_payload_no_predecessor_and_none_that_a_merge_needs() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.push_pinned(1, None);
    fixture.push_payloads(&[2, 3]);
    fixture.users.insert(2, Hold::Merge);
    fixture.select_payload(4);
    let usage = DiskUsage { total_size: 100 * BLOB_SIZE, free_size: 0, temporary_size: 0 };
    assert_eq!(fixture.collect_after(RECHECK_INTERVAL), NOTHING);
    assert_eq!(fixture.report_usage(usage), NOTHING);
    fixture.blobs.restore_file(create_file(4, 1));
    assert_eq!(fixture.report_usage(usage), [3]);
    fixture.users.clear();
    assert_eq!(fixture.report_usage(usage), [2]);
}

#[test]
fn only_a_saved_write_evicts_for_the_headroom() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.push_payloads(&[1, 2, 3]);
    assert_eq!(fixture.measure_disk(12, 0), NOTHING);
    assert_eq!(fixture.measure_disk(12, 8), NOTHING);

    // An upload and a read occupy the headroom of 3 blobs during a write.
    fixture.push_payloads(&[4]);
    fixture.blobs.restore_file(create_file(9, 1));
    fixture.users.insert(9, Hold::Lease);
    fixture.store_records(&[]);
    let usage =
        DiskUsage { total_size: 12 * BLOB_SIZE, free_size: 0, temporary_size: 2 * BLOB_SIZE };
    assert_eq!(fixture.report_usage(usage), NOTHING);
    assert_eq!(fixture.report_usage(DiskUsage { temporary_size: BLOB_SIZE, ..usage }), [1]);
}

#[test]
fn a_backfill_copies_only_what_fits_beside_the_headroom() {
    let mut fixture = Fixture::new(u64::MAX);
    [1, 2, 3, 4].into_iter().for_each(|number| fixture.select_payload(number));
    fixture.restart(Vec::new());
    // The live payload arrives after the measurement. Then 5 blobs are free, and the headroom is 3.
    assert_eq!(fixture.measure_disk(12, 5), NOTHING);
    fixture.blobs.restore_file(create_file(4, 1));
    let (view, peers) = (create_view!(fixture), create_peers(&[1]));
    let create_entry = |number: u8| {
        let age = Duration::from_secs(10 - u64::from(number));
        let age = RetentionAge { payload_id: get_id(number), removal_id: 0, age };
        (create_file(number, 1).blob, age)
    };
    fixture.collector.advance_listing(
        &mut fixture.context,
        view,
        peers.get_links(),
        &Default::default(),
    );
    let page = [1, 2, 3].map(create_entry).into();
    fixture.collector.handle_retention_page(view, LinkId(1), None, page);
    fixture.collector.advance_listing(
        &mut fixture.context,
        view,
        peers.get_links(),
        &Default::default(),
    );
    let mut payloads = fixture.collector.poll_prefetches(view);
    payloads.sort_by_key(|payload| payload.get_payload_id());
    assert_eq!(payloads, [2, 3].map(create_payload));
}

#[test]
fn a_payload_that_a_read_has_brought_displaces_none_and_goes_first() {
    let mut fixture = Fixture::new(2 * BLOB_SIZE);
    assert_eq!(fixture.push_payloads(&[1, 2, 3, 4]), [1]);
    fixture.collector.request_blob(fixture.context.now, get_id(1));
    fixture.collector.classify_fetch(create_view!(fixture), get_id(1), || [get_id(1)].into());
    fixture.blobs.restore_file(create_file(1, 1));
    assert_eq!(fixture.collect_after(RECHECK_INTERVAL), NOTHING);
    assert_eq!(fixture.collector.get_retained_size(), 3 * BLOB_SIZE);
    assert_eq!(fixture.collect_after(super::tuning::REQUEST_LIFETIME), [1]);
}
