use mergemesh_crdt::{Pools, Record, RecordSet};

/// Compares pools that evict almost every entry with a plain replay, after each record.
pub fn check_eviction(records: &[Record]) {
    let mut stored = RecordSet::default();
    let (mut evicting, mut plain) = (Pools::new(stored.get_archive().clone()), Pools::default());
    for record in records {
        let Some(indexed) = stored.insert(record) else { continue };
        assert_eq!(evicting.apply(&indexed), plain.apply(record));
        evicting.limit_cache();
        // The comparison derives every entry.
        assert_eq!(evicting.clone(), plain);
    }
}
