//! What replaced contributions, messages, annotations and promotions cost.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    sync::{Arc, Mutex},
};

use mergemesh_crdt::{
    ADMIN_SEQUENCE, Add, AddDetails, Annotation, Attribution, Author, Operation, OrSet,
    PinnedVersion, Pools, Record, RecordArchive, RecordSet, SlotKey, SlotName, Stage, Status,
    derive_rollback_id, split_batch,
};
use mergemesh_types::{
    BlobRef, ContributionSet, Hash, Norm, Weight, WriteAction, derive_contribution_id,
};

const POOL_ID: Hash = Hash([1; 32]);
const SLOT_COUNT: u32 = 40;
const REPLACEMENT_COUNT: u32 = 20_000;

// Each test has its own thread.
thread_local! {
    static ALLOCATION_COUNT: Cell<usize> = const { Cell::new(0) };
    /// It wraps, since a thread may free another's memory.
    static HEAP_SIZE: Cell<usize> = const { Cell::new(0) };
    static READ_COUNT: Cell<usize> = const { Cell::new(0) };
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Returns the size of glibc's chunk, which has an 8-byte header.
fn compute_chunk_size(layout: Layout) -> usize {
    (layout.size() + 8).next_multiple_of(16).max(32)
}

// SAFETY: both methods pass their arguments to the system's allocator unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATION_COUNT.set(ALLOCATION_COUNT.get() + 1);
        HEAP_SIZE.set(HEAP_SIZE.get().wrapping_add(compute_chunk_size(layout)));
        // SAFETY: the caller has the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HEAP_SIZE.set(HEAP_SIZE.get().wrapping_sub(compute_chunk_size(layout)));
        // SAFETY: the caller has the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Has its memory from the start, as a disk does.
struct PreallocatedArchive(Mutex<Vec<(usize, [u8; 600])>>);

impl RecordArchive for PreallocatedArchive {
    fn append_record(&self, record: &Record) {
        let (size, mut bytes) = (record.as_bytes().len(), [0; 600]);
        bytes[..size].copy_from_slice(record.as_bytes());
        self.0.lock().unwrap().push((size, bytes));
    }

    fn read_record(&self, index: u32) -> Record {
        READ_COUNT.set(READ_COUNT.get() + 1);
        let (size, bytes) = self.0.lock().unwrap()[index as usize];
        Record::from_bytes(&bytes[..size]).with_index(index)
    }

    fn get_cache_capacity(&self) -> usize {
        400
    }
}

struct Replica {
    records: RecordSet,
    pools: Pools,
    push_count: u32,
    annotation_count: u32,
    attribution: Option<Attribution>,
}

impl Replica {
    fn new() -> Self {
        let records = Vec::with_capacity(11 * REPLACEMENT_COUNT as usize);
        let archive = Arc::new(PreallocatedArchive(Mutex::new(records)));
        let (records, pools) = (RecordSet::new(archive.clone()), Pools::new(archive));
        Self { records, pools, push_count: 0, annotation_count: 0, attribution: None }
    }

    fn get_set(&self) -> &OrSet {
        &self.pools.get_pool(&POOL_ID).unwrap().contributions
    }

    fn store_record(&mut self, record: Record) {
        let record = match &self.attribution {
            Some(attribution) => record.with_attribution(Some(attribution.clone())),
            None => record,
        };
        self.pools.apply(&self.records.insert(&record).unwrap());
    }

    /// Annotates `count` new versions, at 3,000 a day.
    fn annotate_versions(&mut self, count: u32) {
        for number in self.annotation_count..self.annotation_count + count {
            let (pool_id, set_digest) = (POOL_ID, Hash::hash_bytes(&number.to_le_bytes()));
            let (team, values) = ("evaluation".to_owned(), [("loss".into(), "3.25".into())].into());
            let annotation = Annotation { pool_id, set_digest, sequence: 1, team, values };
            let time_ms = (1 << 41) + 28_800 * u64::from(number);
            self.store_record(Record::new(time_ms, &Operation::Annotate(annotation)));
        }
        self.annotation_count += count;
    }

    /// Moves one channel to `count` new versions.
    fn promote_versions(&mut self, count: u32) {
        for _ in 0..count {
            let channels = &self.pools.get_pool(&POOL_ID).unwrap().channels;
            let head_id = channels.get_channel("production").map(|it| it.get_head_id());
            let hash = head_id.unwrap_or_default();
            let blob = BlobRef { hash, size: 1 << 30 };
            let version = PinnedVersion { set_digest: hash, model: blob, manifest: blob };
            let promotion = channels.create_promotion(POOL_ID, "production", "ops", hash, version);
            self.store_record(Record::new(1 << 41, &Operation::Promote(promotion)));
        }
    }

    /// Returns the heap bytes that remain for each of `REPLACEMENT_COUNT` writes.
    fn measure_write_size(&mut self, write: fn(&mut Self, u32)) -> usize {
        let initial_size = HEAP_SIZE.get();
        write(self, REPLACEMENT_COUNT);
        HEAP_SIZE.get().wrapping_sub(initial_size) / REPLACEMENT_COUNT as usize
    }

    /// Pushes `count` new payloads to the slots in turn.
    fn push_payloads(&mut self, count: u32) {
        for number in self.push_count..self.push_count + count {
            let payload = BlobRef { hash: Hash::hash_bytes(&number.to_le_bytes()), size: 1 << 30 };
            let (id, time_ms) = (derive_contribution_id(&payload.hash, 0), 1 << 41);
            let (team, name) = ("research".to_owned(), format!("run-{}", number % SLOT_COUNT));
            let slot = SlotKey { team: team.clone(), name: SlotName::Named(name) };
            let weight = Weight::ONE;
            let add = Add { pool_id: POOL_ID, payload, revision: 0, weight, team, label: None };
            let stage = Operation::Stage(Stage { add, slot: slot.name.clone() });
            let details =
                AddDetails { norm: Some(Norm::from_square_sum(4.0)), ..AddDetails::default() };
            self.store_record(Record::with_details(time_ms, &stage, details));
            let write = self.get_set().create_major_write(slot, id, weight);
            let part = split_batch(POOL_ID, id, vec![write]).remove(0);
            self.store_record(Record::new(time_ms, &Operation::WriteSlots(part)));
        }
        self.push_count += count;
    }

    /// Replaces every slot, and counts the allocations of listing the live set and undoing that.
    fn count_rollback_allocations(&mut self) -> usize {
        let version: ContributionSet =
            self.get_set().iter_live().map(|it| it.contribution).collect();
        self.push_payloads(SLOT_COUNT);
        let (set, initial_count) = (self.get_set(), ALLOCATION_COUNT.get());
        let slot = SlotKey::for_implicit("research".to_owned(), POOL_ID);
        let write = set.create_major_write(slot, POOL_ID, Weight::ONE);
        set.create_rollback_records(0, POOL_ID, POOL_ID, vec![write], Operation::WriteSlots);
        let counts = [
            set.plan_rollback(&version, &set.assign_slots(&version, &Default::default()).unwrap())
                .len(),
            set.iter_live().count(),
            set.iter_required().count(),
        ];
        assert_eq!(counts, [SLOT_COUNT as usize; 3]);
        ALLOCATION_COUNT.get() - initial_count
    }
}

#[test]
fn a_past_write_costs_little_memory_and_no_later_work() {
    let mut replica = Replica::new();
    replica.push_payloads(SLOT_COUNT);
    let initial_count = replica.count_rollback_allocations();
    // The first replacements fill the indexes of each slot's recent writes.
    for max_size in [1200, 140] {
        let size = replica.measure_write_size(Replica::push_payloads);
        assert!(size < max_size, "a replacement takes {size} bytes, expected under {max_size}");
    }
    let allocation_count = replica.count_rollback_allocations();
    assert!(allocation_count < 2 * initial_count, "{allocation_count} after {initial_count}");

    let (subject, message) = (Some("s".repeat(40)), Some("m".repeat(200)));
    let author = Author { team: "research".to_owned(), is_admin: false, subject, message };
    replica.attribution = Some(Attribution { action: WriteAction::Push, author });
    // The slots' recent writes stay in memory, and get their messages first.
    replica.push_payloads(REPLACEMENT_COUNT);
    let size = replica.measure_write_size(Replica::push_payloads);
    assert!(size < 140, "a replacement with a message takes {size} bytes");
    // The first annotations fill the cache.
    replica.annotate_versions(REPLACEMENT_COUNT);
    let size = replica.measure_write_size(Replica::annotate_versions);
    // A year of 1.1 million pushes leaves 45 of the target's 250 MiB.
    assert!(size < 43, "an annotated version takes {size} bytes");
    let replayed_count = replica.pools.create_snapshot().get_replayed_indexes().len();
    assert_eq!(replayed_count, 0, "a start applies {replayed_count} records again");
}

/// Returns a replica whose channel has had `REPLACEMENT_COUNT` promotions.
fn create_replica_with_promotions() -> Replica {
    let mut replica = Replica::new();
    replica.push_payloads(1);
    replica.promote_versions(REPLACEMENT_COUNT);
    replica
}

#[test]
fn a_past_promotion_costs_little_memory() {
    let size = create_replica_with_promotions().measure_write_size(Replica::promote_versions);
    assert!(size < 43, "a past promotion takes {size} bytes, expected under 43");
}

#[test]
fn a_start_applies_few_promotions() {
    let snapshot = create_replica_with_promotions().pools.create_snapshot();
    let replayed_count = snapshot.get_replayed_indexes().len();
    assert!(replayed_count < 100, "a start applies {replayed_count} promotions again");
}

/// An open bug; see README.md.
#[test]
#[should_panic(expected = "a purge reads")]
fn planning_a_purge_reads_few_old_records() {
    let mut replica = Replica::new();
    replica.push_payloads(REPLACEMENT_COUNT);
    let initial_count = READ_COUNT.get();
    replica.pools.get_pool(&POOL_ID).unwrap().create_purges(POOL_ID);
    let read_count = READ_COUNT.get() - initial_count;
    assert!(
        read_count < REPLACEMENT_COUNT as usize / 10,
        "a purge reads {read_count} records after {REPLACEMENT_COUNT} pushes"
    );
}

/// Counts the allocations of one status lookup after a batch has selected `slot_count` restricted contributions.
fn count_status_allocations(slot_count: u32, write_id: Hash) -> usize {
    let (mut pools, mut writes) = (Pools::default(), Vec::new());
    for number in 0..slot_count {
        let payload = BlobRef { hash: Hash::hash_bytes(&number.to_le_bytes()), size: 1 };
        let (team, weight) = ("research".to_owned(), Weight::ONE);
        let slot = SlotKey { team: team.clone(), name: SlotName::Named(format!("run-{number}")) };
        let add = Add { pool_id: POOL_ID, payload, revision: 0, weight, team, label: None };
        let restriction = Operation::RestrictActivation {
            pool_id: POOL_ID,
            payload_hash: payload.hash,
            sequence: 1,
        };
        for operation in [Operation::Stage(Stage { add, slot: slot.name.clone() }), restriction] {
            pools.apply(&Record::new(1, &operation));
        }
        let set = &pools.get_pool(&POOL_ID).unwrap().contributions;
        writes.push(set.create_major_write(slot, derive_contribution_id(&payload.hash, 0), weight));
    }
    let id = writes[0].contribution_id;
    for part in split_batch(POOL_ID, write_id, writes) {
        pools.apply(&Record::with_details(2, &Operation::WriteSlots(part), ADMIN_SEQUENCE));
    }
    let (set, initial_count) =
        (&pools.get_pool(&POOL_ID).unwrap().contributions, ALLOCATION_COUNT.get());
    assert_eq!(set.get_status(&id), Some(Status::Live));
    ALLOCATION_COUNT.get() - initial_count
}

#[test]
fn a_lookup_of_one_contribution_decodes_no_batch() {
    for write_id in [POOL_ID, derive_rollback_id(POOL_ID)] {
        assert_eq!(count_status_allocations(1000, write_id), count_status_allocations(1, write_id));
    }
}
