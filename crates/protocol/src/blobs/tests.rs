use super::{
    ScanOutcome,
    durability::SyncOutcome,
    tuning::{MAX_BACKGROUND_SYNCS, MAX_SYNC_POSTPONEMENT, SYNC_DELAY},
};
use crate::{
    Effect,
    test_support::{
        advance_time, create_add_record, create_blobs, create_context, create_file,
        create_pool_record, create_records, take_effects,
    },
};

#[test]
fn background_syncs_are_delayed_and_limited_but_a_write_syncs_at_once() {
    let (context, mut blobs) = (&mut create_context(), create_blobs());
    let files = [1, 2, 3, 4, 5, 6].map(|number| create_file(number, 1));
    files.iter().for_each(|file| _ = blobs.hold_file(context, *file, false));
    blobs.start_background_syncs(context, false, false);
    assert_effects!(context, []);
    context.now += SYNC_DELAY;
    blobs.start_background_syncs(context, false, false);
    assert_eq!(take_effects(context).len(), MAX_BACKGROUND_SYNCS);

    let payload_id = files[5].blob.get_payload_id();
    blobs.verify_and_sync_blob(context, &payload_id, Default::default());
    assert_effects!(context, [Effect::SyncFile(file)] if file == files[5]);
    assert!(!blobs.is_verified_and_durable(&payload_id, Default::default()));
    assert_eq!(blobs.handle_file_synced(context, files[5], true), SyncOutcome::Durable);
    assert!(blobs.is_verified_and_durable(&payload_id, Default::default()));
}

#[test]
fn a_node_that_is_receiving_postpones_background_syncs_unless_a_snapshot_waits_for_them() {
    let (context, mut blobs) = (&mut create_context(), create_blobs());
    let files = [1, 2].map(|number| create_file(number, 1));
    _ = blobs.hold_file(context, files[0], false);
    context.now += MAX_SYNC_POSTPONEMENT;
    blobs.start_background_syncs(context, false, true);
    assert_effects!(context, []);
    context.now += SYNC_DELAY;
    _ = blobs.hold_file(context, files[1], false);
    blobs.start_background_syncs(context, false, true);
    assert_effects!(context, [Effect::SyncFile(file)] if file == files[0]);

    blobs.end_sync_delays();
    blobs.start_background_syncs(context, false, true);
    assert_effects!(context, [Effect::SyncFile(file)] if file == files[1]);
}

#[test]
fn an_fsync_that_began_before_a_repair_does_not_make_the_file_durable() {
    let (context, mut blobs, file) = (&mut create_context(), create_blobs(), create_file(1, 1));
    for _ in 0..2 {
        blobs.demote_file(file);
        blobs.hold_file(context, file, false);
        blobs.verify_and_sync_blob(context, &file.get_payload_id(), Default::default());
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
    blobs.verify_and_sync_blob(context, &file.get_payload_id(), Default::default());
    assert_effects!(context, [Effect::ScrubFile(_)]);
    assert!(!blobs.is_verified_and_durable(&file.get_payload_id(), Default::default()));
    assert_eq!(blobs.handle_file_scanned(context, file, true), ScanOutcome::Verified);
    assert!(blobs.is_verified_and_durable(&file.get_payload_id(), Default::default()));

    assert_eq!(blobs.handle_file_scanned(context, file, false), ScanOutcome::Corrupt);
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
    blobs.handle_file_scanned(context, first, true);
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
    blobs.hold_file(context, base, true);
    assert!(!blobs.is_recovering());
}

#[test]
fn a_recovery_fsyncs_a_backlog_of_tiny_blobs_in_batches() {
    use mergemesh_types::{BlobFile, BlobRef, Hash, StoredBlob};

    use super::tuning::{MAX_BATCHED_SYNCS, MIN_BATCHED_BACKLOG};

    for (size, expected_count) in [(2048, MAX_BATCHED_SYNCS), (1 << 20, MAX_BACKGROUND_SYNCS)] {
        let (context, mut blobs) = (&mut create_context(), create_blobs());
        for file_id in 0..2 * MIN_BATCHED_BACKLOG as u64 {
            let blob = StoredBlob::for_payload(BlobRef {
                hash: Hash::hash_bytes(&file_id.to_le_bytes()),
                size,
            });
            blobs.hold_file(context, BlobFile { blob, file_id }, false);
        }
        take_effects(context);
        blobs.start_background_syncs(context, true, false);
        assert_eq!(take_effects(context).len(), expected_count);
    }
}
