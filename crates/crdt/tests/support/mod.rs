use mergemesh_crdt::{Pools, PoolsSnapshot, Record, RecordSet};

fn restore_pools(pools: &mut Pools, stored: &RecordSet) -> Pools {
    let bytes = postcard::to_stdvec(&pools.create_snapshot()).unwrap();
    let (snapshot, archive): (PoolsSnapshot, _) =
        (postcard::from_bytes(&bytes).unwrap(), stored.get_archive());
    let mut restored = Pools::new(archive.clone());
    for index in snapshot.get_replayed_indexes() {
        restored.apply(&archive.read_record(*index));
    }
    restored.restore_snapshot(snapshot);
    restored
}

/// After each record, compares a plain replay with pools that evict almost every entry, and are often
/// restored from a snapshot.
pub fn check_eviction(records: &[Record]) {
    let mut stored = RecordSet::default();
    let (mut evicting, mut plain) = (Pools::new(stored.get_archive().clone()), Pools::default());
    for record in records {
        let Some(indexed) = stored.insert(record) else { continue };
        assert_eq!(evicting.apply(&indexed), plain.apply(record));
        if record.get_id().get_prefix().is_multiple_of(8) {
            evicting = restore_pools(&mut evicting, &stored);
        }
        // The comparison derives every entry.
        assert_eq!(evicting.clone(), plain);
    }
    let mut batched = Pools::new(stored.get_archive().clone());
    Vec::from_iter(stored.iter()).chunks(7).for_each(|batch| batched.apply_batch(batch));
    assert_eq!(batched, plain);
}
