//! The replicated state is a join semilattice, and the live set follows the observed-remove rules.

mod support;

use mergemesh_crdt::{
    Add, AddDetails, Annotation, Deletion, Operation, Pin, PoolDefinition, PoolFiles, Pools, Purge,
    Record, RecordSet, RetractionDetails,
};
use mergemesh_merge::compute_set_digest;
use mergemesh_types::{BlobRef, Contribution, Hash, Weight, derive_contribution_id};
use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

#[derive(Default)]
struct Replica {
    records: RecordSet,
    pools: Pools,
}

impl Replica {
    /// Applies every record, repeats included, so that the fold's idempotence is tested too.
    fn receive<'a>(mut self, records: impl IntoIterator<Item = &'a Record>) -> Self {
        for record in records {
            self.records.insert(record);
            self.pools.apply(record);
        }
        self
    }

    fn join(&self, other: &Self) -> Self {
        Self::default().receive(&Vec::from_iter(self.records.iter().chain(other.records.iter())))
    }

    fn list_live(&self) -> Vec<Contribution> {
        let pool = self.pools.get_pool(&create_definition(0).compute_pool_id());
        pool.iter()
            .flat_map(|pool| pool.contributions.iter_live())
            .map(|live| live.contribution)
            .collect()
    }

    fn get_state(&self) -> (Hash, &Pools, Hash) {
        (
            self.records.get_root(),
            &self.pools,
            compute_set_digest(&Hash::default(), &self.list_live()),
        )
    }
}

fn create_definition(generation: u32) -> PoolDefinition {
    let base = BlobRef { hash: Hash([9; 32]), size: 8 };
    PoolDefinition { name: "pool".to_owned(), recipe: vec![1], base, generation }
}

fn create_add(payload: u8, revision: u32, weight: u8, team: u8) -> Operation {
    Operation::Add(Add {
        pool_id: create_definition(0).compute_pool_id(),
        payload: BlobRef { hash: Hash([payload; 32]), size: 8 },
        revision,
        weight: Weight::try_from(f32::from(weight)).unwrap(),
        team: team.to_string(),
        label: None,
    })
}

fn create_retraction(payload: u8, revision: u32) -> Operation {
    let pool_id = create_definition(0).compute_pool_id();
    Operation::Retract {
        pool_id,
        payload_hash: Hash([payload; 32]),
        revision,
        team: "0".to_owned(),
    }
}

/// The model's hash has the byte `100 + digest`.
fn create_pin(name: u8, digest: u8, revision: u32) -> Operation {
    Operation::Pin(Pin {
        pool_id: create_definition(0).compute_pool_id(),
        name: name.to_string(),
        set_digest: Hash([digest; 32]),
        revision,
        model: BlobRef { hash: Hash([100 + digest; 32]), size: 8 },
        manifest: BlobRef { hash: Hash([200 + digest; 32]), size: 8 },
        team: "0".to_owned(),
    })
}

fn create_repeated_pin(revision: u32, request_id: u64) -> Operation {
    let Operation::Pin(pin) = create_pin(0, 0, revision) else { unreachable!() };
    let other_name = mergemesh_crdt::format_repetition_name(&pin.team, 1 - request_id);
    let superseded = Vec::from_iter(revision.checked_sub(100).map(|it| (other_name, it)));
    let raises_revision = revision > 0;
    Operation::RepeatPin(
        pin,
        mergemesh_crdt::Repetition { request_id, raises_revision, superseded },
    )
}

fn create_unpin(name: u8, digest: u8, revision: u32) -> Operation {
    let pool_id = create_definition(0).compute_pool_id();
    Operation::Unpin { pool_id, name: name.to_string(), set_digest: Hash([digest; 32]), revision }
}

/// The ranges are small, so that records often concern the same tag and have equal timestamps.
fn generate_records() -> impl Strategy<Value = Vec<Record>> {
    let operation = prop_oneof![
        8 => (0..4u8, 0..3u32, 1..3u8, 0..2u8).prop_map(|(payload, revision, weight, team)| create_add(payload, revision, weight, team)),
        4 => (0..4u8, 0..3u32).prop_map(|(payload, revision)| create_retraction(payload, revision)),
        4 => (0..2u8, 0..2u8, 0..2u32).prop_map(|(name, digest, revision)| create_pin(name, digest, revision)),
        2 => (0..3u32, 0..2u64).prop_map(|(revision, request_id)| create_repeated_pin(revision * 100, request_id)),
        2 => (0..2u8, 0..2u8, 0..2u32).prop_map(|(name, digest, revision)| create_unpin(name, digest, revision)),
        2 => (0..3u32).prop_map(|generation| Operation::CreatePool(create_definition(generation))),
        2 => (0..3u8).prop_map(|byte| Operation::SetFiles(PoolFiles { pool_id: create_definition(0).compute_pool_id(), bundle: BlobRef { hash: Hash([byte; 32]), size: 8 }, files: Vec::new() })),
        1 => Just(Operation::PurgePool { pool_id: create_definition(1).compute_pool_id() }),
        2 => (0..2u32, 0..3u32, 0..3u8).prop_map(|(generation, revision, byte)| Operation::SoftDeletePool(Deletion { pool_id: create_definition(generation).compute_pool_id(), revision, observed_prefixes: vec![[byte; 8]] })),
        2 => (0..2u32, 0..2u32).prop_map(|(revision, sequence)| Operation::PurgeObserved(Purge { deletion: Deletion { pool_id: create_definition(0).compute_pool_id(), revision, observed_prefixes: Vec::new() }, sequence })),
        2 => (0..2u32, 0..3u32).prop_map(|(generation, revision)| Operation::RestorePool { pool_id: create_definition(generation).compute_pool_id(), revision }),
        1 => (0..3u32).prop_map(|sequence| Operation::RepeatCreation { pool_id: create_definition(0).compute_pool_id(), sequence }),
        1 => (0..4u8, 0..3u32).prop_map(|(payload, sequence)| Operation::RestrictActivation { pool_id: create_definition(0).compute_pool_id(), payload_hash: Hash([payload; 32]), sequence }),
        1 => (0..4u8, 0..3u32).prop_map(|(payload, revision)| Operation::RestrictResubmission { pool_id: create_definition(0).compute_pool_id(), payload_hash: Hash([payload; 32]), revision }),
        2 => (0..2u8, 1..3u64, 0..2u8, 0..2u8).prop_map(|(digest, sequence, key, value)| Operation::Annotate(Annotation { pool_id: create_definition(0).compute_pool_id(), set_digest: Hash([digest; 32]), sequence, team: "0".to_owned(), values: [(key.to_string(), value.to_string())].into() })),
    ];
    let record = prop_oneof![
        10 => (0..4u64, operation).prop_map(|(timestamp, operation)| Record::new(timestamp, &operation)),
        1 => vec(any::<u8>(), 0..80).prop_map(|bytes| Record::from_bytes(&bytes)),
    ];
    (vec(record, 0..34), any::<u64>()).prop_map(|(records, mask)| add_observations(&records, mask))
}

/// Lets the purges, and some of the retractions, observe the records whose bit in `mask` is set.
/// Each add observes restriction sequence 0.
fn add_observations(records: &[Record], mask: u64) -> Vec<Record> {
    let add_observation = |(index, record): (u32, &Record)| {
        let mask = mask.rotate_left(index);
        let observed = (0..).zip(records).filter(|(bit, _)| mask >> bit & 1 == 1);
        let observed_prefixes = observed.map(|(_, record)| record.get_id_prefix()).collect();
        match record.decode_operation() {
            Some(Operation::PurgeObserved(mut purge)) => {
                purge.deletion.observed_prefixes = Vec::clone(&observed_prefixes);
                let operation = match index % 3 {
                    0 => Operation::PurgeObserved(purge),
                    _ => Operation::PurgeObservedCreations(purge, observed_prefixes),
                };
                Record::new(record.get_timestamp_ms(), &operation)
            }
            Some(retraction @ Operation::Retract { .. }) if index % 4 > 0 => {
                let details = RetractionDetails { observed_prefixes, prerequisites: Vec::new() };
                Record::with_details(record.get_timestamp_ms(), &retraction, details)
            }
            Some(add @ Operation::Add(_)) => {
                let details = (AddDetails::default(), 0u32);
                Record::with_details(record.get_timestamp_ms(), &add, details)
            }
            _ => record.clone(),
        }
    };
    (0..).zip(records).map(add_observation).collect()
}

fn create_replica(records: &[Record]) -> Replica {
    support::check_eviction(records);
    Replica::default().receive(records)
}

/// The rules of the set, stated directly over all records.
fn compute_expected_live(records: &[Record]) -> Vec<Contribution> {
    let mut sorted = records.to_vec();
    sorted.sort_by_key(Record::get_sort_key);
    let operations: Vec<_> = sorted.iter().filter_map(Record::decode_operation).collect();
    let mut live: Vec<Contribution> = Vec::new();
    for operation in &operations {
        let Operation::Add(add) = operation else { continue };
        let is_removed = operations.iter().any(|other| match other {
            Operation::Add(other) => other.payload == add.payload && other.revision > add.revision,
            Operation::Retract { payload_hash, revision, .. } => {
                *payload_hash == add.payload.hash && *revision >= add.revision
            }
            // No generated add has observed a restriction.
            Operation::RestrictActivation { payload_hash, sequence, .. } => {
                *payload_hash == add.payload.hash && *sequence > 0
            }
            _ => false,
        });
        let contribution_id = derive_contribution_id(&add.payload.hash, add.revision);
        if !is_removed && live.iter().all(|entry| entry.contribution_id != contribution_id) {
            live.push(Contribution {
                contribution_id,
                payload_hash: add.payload.hash,
                weight: add.weight,
            });
        }
    }
    live.sort_by_key(|entry| entry.contribution_id);
    live
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(512) })]

    #[test]
    fn join_is_commutative(left in generate_records(), right in generate_records()) {
        let (left, right) = (create_replica(&left), create_replica(&right));
        let (forward, backward) = (left.join(&right), right.join(&left));
        prop_assert_eq!(forward.get_state(), backward.get_state());
    }

    #[test]
    fn join_is_associative(first in generate_records(), second in generate_records(), third in generate_records()) {
        let [first, second, third] = [first, second, third].map(|records| create_replica(&records));
        let (left, right) = (first.join(&second).join(&third), first.join(&second.join(&third)));
        prop_assert_eq!(left.get_state(), right.get_state());
    }

    #[test]
    fn join_is_idempotent(records in generate_records()) {
        let replica = create_replica(&records);
        let joined = replica.join(&replica);
        prop_assert_eq!(joined.get_state(), replica.get_state());
    }

    #[test]
    fn any_order_with_duplicates_gives_one_digest(
        (records, delivered) in generate_records().prop_flat_map(|records| {
            let repeated = [&records[..], &records[records.len() / 3..], &records[records.len() / 2..]].concat();
            (Just(records), Just(repeated).prop_shuffle())
        })
    ) {
        let (ordered, shuffled) = (create_replica(&records), create_replica(&delivered));
        prop_assert_eq!(shuffled.get_state(), ordered.get_state());
        prop_assert_eq!(shuffled.list_live(), compute_expected_live(&records));
    }
}

fn count_live(operations: &[Operation]) -> usize {
    let records: Vec<_> =
        operations.iter().zip(0..).map(|(operation, time)| Record::new(time, operation)).collect();
    create_replica(&records).list_live().len()
}

#[test]
fn a_retry_by_another_team_does_not_undo_a_retraction() {
    assert_eq!(
        count_live(&[create_add(1, 0, 1, 0), create_retraction(1, 0), create_add(1, 0, 1, 1)]),
        0
    );
}

#[test]
fn a_delayed_retraction_does_not_undo_a_resubmission() {
    let resubmitted = [create_add(1, 0, 1, 0), create_retraction(1, 0), create_add(1, 1, 1, 0)];
    assert_eq!(count_live(&[&resubmitted[..], &[create_retraction(1, 0)]].concat()), 1);
}

/// Returns whether the models of digests 0 and 1 are protected from deletion.
fn list_pinned_models(operations: &[Operation]) -> [bool; 2] {
    let creation = [Operation::CreatePool(create_definition(0))];
    let records: Vec<_> = creation
        .iter()
        .chain(operations)
        .zip(0..)
        .map(|(operation, time)| Record::new(time, operation))
        .collect();
    let replica = create_replica(&records);
    [100, 101].map(|byte| replica.pools.is_referenced(&Hash([byte; 32])))
}

#[test]
fn concurrent_pins_of_one_name_keep_their_bytes_until_each_is_unpinned() {
    let operations = [create_pin(0, 0, 0), create_pin(0, 1, 0), create_unpin(0, 0, 0)];
    assert_eq!(list_pinned_models(&operations[..2]), [true, true]);
    assert_eq!(list_pinned_models(&operations), [false, true]);
    assert_eq!(
        list_pinned_models(&[create_pin(0, 0, 0), create_pin(1, 0, 0), create_unpin(0, 0, 0)]),
        [true, false]
    );
}

#[test]
fn a_retry_undoes_neither_an_unpin_nor_a_repin() {
    let (pin, unpin) = (|revision| create_pin(0, 0, revision), create_unpin(0, 0, 0));
    assert_eq!(list_pinned_models(&[pin(0), unpin.clone(), pin(0)]), [false, false]);
    assert_eq!(list_pinned_models(&[pin(0), unpin.clone(), pin(1), unpin]), [true, false]);
}
