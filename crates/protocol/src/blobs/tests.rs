use std::time::Duration;

use mergemesh_crdt::{Operation, Record};
use mergemesh_types::{PayloadId, StoredBlob};

use super::{
    ScanOutcome,
    collector::{BlobUsers, Collector, CollectorView},
    durability::SyncOutcome,
    retention::RetentionConfig,
    tuning::{COLLECTION_DELAY, MAX_BACKGROUND_SYNCS, RECHECK_INTERVAL, SYNC_DELAY},
};
use crate::{
    Effect,
    test_support::{
        advance_time, create_add_record, create_blobs, create_context, create_file,
        create_pool_record, create_records, create_slot_records, take_effects,
    },
};

#[derive(Default)]
struct FixedUsers {
    is_reserved: bool,
    is_needed_by_merge: bool,
    is_in_version: bool,
}

impl BlobUsers for FixedUsers {
    fn is_reserved(&self, _: &PayloadId) -> bool {
        self.is_reserved
    }

    fn is_needed_by_merge(&self, _: &PayloadId) -> bool {
        self.is_needed_by_merge
    }

    fn is_in_version(&self, _: &PayloadId) -> bool {
        self.is_in_version
    }

    fn list_transferred_dependents(&self, _: &PayloadId) -> Vec<PayloadId> {
        Vec::new()
    }

    fn get_transferred_blob(&self, _: &PayloadId) -> Option<StoredBlob> {
        None
    }
}

#[test]
fn background_syncs_are_delayed_and_limited_but_a_write_syncs_at_once() {
    let (context, mut blobs) = (&mut create_context(), create_blobs());
    let files = [1, 2, 3, 4, 5, 6].map(|number| create_file(number, 1));
    files.iter().for_each(|file| _ = blobs.hold_file(context, *file, false, None));
    blobs.start_background_syncs(context, false);
    assert_effects!(context, []);
    context.now += SYNC_DELAY;
    blobs.start_background_syncs(context, false);
    assert_eq!(take_effects(context).len(), MAX_BACKGROUND_SYNCS);

    let payload_id = files[5].blob.get_payload_id();
    blobs.verify_and_sync_blob(context, &payload_id, Duration::ZERO);
    assert_effects!(context, [Effect::SyncFile(file)] if file == files[5]);
    assert!(!blobs.is_verified_and_durable(&payload_id, Duration::ZERO));
    assert_eq!(blobs.handle_file_synced(context, files[5], true), SyncOutcome::Durable);
    assert!(blobs.is_verified_and_durable(&payload_id, Duration::ZERO));
}

#[test]
fn an_fsync_that_began_before_a_repair_does_not_make_the_file_durable() {
    let (context, mut blobs, file) = (&mut create_context(), create_blobs(), create_file(1, 1));
    for _ in 0..2 {
        blobs.demote_file(file);
        blobs.hold_file(context, file, false, None);
        blobs.verify_and_sync_blob(context, &file.get_payload_id(), Duration::ZERO);
    }
    assert_effects!(context, [Effect::SyncFile(_)]);
    assert_eq!(blobs.handle_file_synced(context, file, true), SyncOutcome::Outdated);
    assert_effects!(context, [Effect::SyncFile(_)]);
    assert!(blobs.is_unsynced(&file.get_payload_id()));
}

#[test]
fn a_restored_file_counts_for_a_write_only_after_a_scan() {
    let (context, mut blobs, file) = (&mut create_context(), create_blobs(), create_file(1, 1));
    blobs.restore_file(file);
    blobs.verify_and_sync_blob(context, &file.get_payload_id(), Duration::ZERO);
    assert_effects!(context, [Effect::ScanFile(_)]);
    assert!(!blobs.is_verified_and_durable(&file.get_payload_id(), Duration::ZERO));
    assert_eq!(blobs.handle_file_scanned(context, file, true, true), ScanOutcome::Verified);
    assert!(blobs.is_verified_and_durable(&file.get_payload_id(), Duration::ZERO));

    assert_eq!(blobs.handle_file_scanned(context, file, false, true), ScanOutcome::Corrupt);
    assert!(blobs.demote_file(file) && blobs.is_being_repaired(file));
}

#[test]
fn the_scrub_reads_one_file_at_a_time_within_its_rate() {
    let (context, mut blobs) = (&mut create_context(), create_blobs());
    let [first, second] = [1, 2].map(|number| create_file(number, 250));
    [first, second].into_iter().for_each(|file| blobs.restore_file(file));
    blobs.advance_scrub(context, false);
    assert_effects!(context, []);
    blobs.advance_scrub(context, true);
    blobs.handle_file_scanned(context, first, true, true);
    advance_time(context, 900);
    blobs.advance_scrub(context, true);
    assert_effects!(context, [Effect::ScrubFile(file)] if file == first);
    advance_time(context, 200);
    blobs.advance_scrub(context, true);
    assert_effects!(context, [Effect::ScrubFile(file)] if file == second);
}

#[test]
fn recovery_ends_when_each_referenced_blob_is_durable_or_unavailable() {
    let (context, mut blobs) = (&mut create_context(), create_blobs());
    let [base, payload, orphan] = [1, 2, 3].map(|number| create_file(number, 1));
    let (pool_id, creation) = create_pool_record(base.blob.get_payload());
    let records =
        create_records(&[creation, create_add_record(pool_id, payload.blob.get_payload())]);
    let payload_ids = [base, payload, orphan].map(|file| file.get_payload_id());
    blobs.start_recovery(context.now, records.get_pools(), payload_ids.into_iter());
    blobs.prune_recovery(records.get_pools(), |_, payload_id| {
        *payload_id == payload.get_payload_id()
    });
    assert!(blobs.is_recovering());
    blobs.hold_file(context, base, true, None);
    assert!(!blobs.is_recovering());
}

#[test]
fn a_released_blob_is_deleted_once_no_record_write_or_merge_needs_it() {
    let (context, mut blobs) = (&mut create_context(), create_blobs());
    let [base, payload] = [1, 2].map(|number| create_file(number, 1));
    let records = create_records(&[create_pool_record(base.blob.get_payload()).1]);
    [base, payload].into_iter().for_each(|file| blobs.restore_file(file));
    let create_view = |is_reserved, is_needed_by_merge| CollectorView {
        blobs: &blobs,
        pools: records.get_pools(),
        users: FixedUsers { is_reserved, is_needed_by_merge, is_in_version: false },
    };
    let mut collector = Collector::new(RetentionConfig::default());
    assert_eq!(
        collector.release_all_blobs(context.now, &create_view(false, false), [].into_iter()),
        []
    );
    for (view, expected) in [
        (create_view(true, false), vec![]),
        (create_view(false, true), vec![]),
        (create_view(false, false), vec![payload.get_payload_id()]),
    ] {
        context.now += RECHECK_INTERVAL;
        assert_eq!(collector.collect_garbage(context, &view), expected);
    }
}

#[test]
fn the_blobs_of_a_deleted_pool_are_retained_until_their_period_ends() {
    let (context, mut blobs, base) = (&mut create_context(), create_blobs(), create_file(1, 1));
    let (pool_id, creation) = create_pool_record(base.blob.get_payload());
    let mut records = create_records(&[creation]);
    for deletion in records.get_pools().get_pool(&pool_id).unwrap().create_deletions(pool_id) {
        records.restore_records(&[Record::new(5, &Operation::SoftDeletePool(deletion))]);
    }
    blobs.restore_file(base);
    let view =
        CollectorView { blobs: &blobs, pools: records.get_pools(), users: FixedUsers::default() };
    let deleted_pool_period = Duration::from_secs(100);
    let mut collector =
        Collector::new(RetentionConfig { deleted_pool_period, ..RetentionConfig::default() });
    assert!(!collector.release_blob(context.now, &view, base.get_payload_id()));
    context.now += COLLECTION_DELAY;
    assert_eq!(collector.collect_garbage(context, &view), []);
    assert_eq!(collector.get_retained_size(), base.blob.size);
    context.now += deleted_pool_period;
    assert_eq!(collector.collect_garbage(context, &view), [base.get_payload_id()]);
    assert_eq!((collector.get_retained_size(), context.counters.evicted_blobs), (0, 1));
}

#[test]
fn a_replaced_payload_is_evicted_only_once_its_successor_is_held_and_no_version_has_it() {
    let (context, mut blobs) = (&mut create_context(), create_blobs());
    let [base, old, new] = [1, 2, 3].map(|number| create_file(number, 1));
    let (pool_id, creation) = create_pool_record(base.blob.get_payload());
    let mut records = create_records(&[creation]);
    for file in [old, new] {
        records.restore_records(&create_slot_records(
            &records,
            pool_id,
            &[("run", file.blob.get_payload())],
        ));
    }
    blobs.restore_file(old);
    let replaced_period = Duration::from_secs(100);
    let mut collector =
        Collector::new(RetentionConfig { replaced_period, ..RetentionConfig::default() });
    let view =
        CollectorView { blobs: &blobs, pools: records.get_pools(), users: FixedUsers::default() };
    assert!(!collector.release_blob(context.now, &view, old.blob.get_payload_id()));
    for delay in [COLLECTION_DELAY, replaced_period] {
        context.now += delay;
        assert_eq!(collector.collect_garbage(context, &view), []);
        assert_eq!(collector.evict_for_space(context, &view, 1), []);
    }
    blobs.restore_file(new);
    for (is_in_version, expected) in [(true, vec![]), (false, vec![old.blob.get_payload_id()])] {
        let users = FixedUsers { is_in_version, ..FixedUsers::default() };
        let view = CollectorView { blobs: &blobs, pools: records.get_pools(), users };
        assert_eq!(collector.collect_garbage(context, &view), expected);
    }
}
