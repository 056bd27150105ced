//! Slots are registers: one winner in any delivery order, and only observed writes are replaced.

mod support;

use std::collections::BTreeSet;

use mergemesh_crdt::{
    Add, AssignmentError, BlobUse, ContributionCounts, Keep, MAX_RECORD_SIZE, Operation, OrSet,
    PoolDefinition, Pools, Record, SlotAction, SlotKey, SlotName, SlotWrite, Stage, Status,
    split_batch,
};
use mergemesh_types::{
    BlobRef, ContributionSet, Hash, VersionSlots, Weight, derive_contribution_id,
};
use proptest::{collection::vec, prelude::*, sample::Index, test_runner::RngSeed};

const INACTIVE: Status = Status::Inactive { is_conflict: false };
const CONFLICT: Status = Status::Inactive { is_conflict: true };
const TIME_MS: u64 = 7;
const REPLACED: Status = Status::Replaced { replaced_at_ms: TIME_MS };

fn create_definition() -> PoolDefinition {
    PoolDefinition {
        name: "pool".into(),
        recipe: vec![1],
        base: create_blob(u32::MAX),
        generation: 0,
    }
}

fn get_pool_id() -> Hash {
    create_definition().compute_pool_id()
}

fn create_blob(payload: u32) -> BlobRef {
    BlobRef { hash: Hash::hash_bytes(&payload.to_le_bytes()), size: 8 }
}

fn get_id(payload: u32) -> Hash {
    derive_contribution_id(&create_blob(payload).hash, 0)
}

fn create_weight(value: u8) -> Weight {
    Weight::try_from(f32::from(value)).unwrap()
}

fn create_add(payload: u32, team: &str) -> Add {
    let (pool_id, payload, team) = (get_pool_id(), create_blob(payload), team.to_owned());
    Add { pool_id, payload, revision: 0, weight: Weight::ONE, team, label: None }
}

fn create_slot(name: &str) -> SlotKey {
    SlotKey { team: "a".into(), name: SlotName::Named(name.into()) }
}

type Version = (ContributionSet, VersionSlots);

/// A node, which derives each write from the records that it has.
#[derive(Clone)]
struct Replica {
    pools: Pools,
    records: Vec<Record>,
    /// Selects the record kind of the next batch.
    is_unleased: bool,
}

impl Replica {
    fn new<'a>(records: impl IntoIterator<Item = &'a Record>) -> Self {
        let mut replica = Self { pools: Pools::default(), records: Vec::new(), is_unleased: false };
        replica.apply_operation(Operation::CreatePool(create_definition()));
        replica.receive_records(records);
        replica
    }

    fn receive_records<'a>(&mut self, records: impl IntoIterator<Item = &'a Record>) {
        for record in records {
            self.pools.apply(record);
            self.records.push(record.clone());
        }
    }

    fn join(&self, other: &Self) -> Self {
        Self::new(self.records.iter().chain(&other.records))
    }

    fn apply_operation(&mut self, operation: Operation) {
        self.receive_records([&Record::new(TIME_MS, &operation)]);
    }

    fn get_set(&self) -> &OrSet {
        &self.pools.get_pool(&get_pool_id()).unwrap().contributions
    }

    fn apply_writes(&mut self, writes: Vec<SlotWrite>) {
        let write_id = Hash::hash_bytes(&self.records.len().to_le_bytes());
        let parts = split_batch(get_pool_id(), write_id, writes);
        let kind =
            if self.is_unleased { Operation::WriteUnleasedSlots } else { Operation::WriteSlots };
        parts.into_iter().for_each(|part| self.apply_operation(kind(part)));
    }

    fn push_plain(&mut self, payload: u32, team: &str) {
        self.apply_operation(Operation::Add(create_add(payload, team)));
    }

    fn stage(&mut self, payload: u32, slot: &SlotKey) {
        let stage = Stage { add: create_add(payload, &slot.team), slot: slot.name.clone() };
        self.apply_operation(Operation::Stage(stage));
    }

    fn push(&mut self, payload: u32, slot: &SlotKey, weight: u8) {
        self.stage(payload, slot);
        let write =
            self.get_set().create_major_write(slot.clone(), get_id(payload), create_weight(weight));
        self.apply_writes(vec![write]);
    }

    fn empty_slot(&mut self, slot: SlotKey, action: SlotAction) {
        if let Some((id, weight)) = self.get_set().get_head_contribution(&slot) {
            self.apply_writes(vec![self.get_set().create_minor_write(slot, action, id, weight)]);
        }
    }

    fn keep(&mut self, payload: u32) {
        let (pool_id, contribution_id) = (get_pool_id(), get_id(payload));
        let memberships = self.get_set().list_memberships(&contribution_id);
        let heads = memberships.iter().map(|membership| membership.compute_own_head()).collect();
        self.apply_operation(Operation::Keep(Keep { pool_id, contribution_id, heads }));
    }

    fn retract(&mut self, payload: u32) {
        let (pool_id, payload_hash) = (get_pool_id(), create_blob(payload).hash);
        self.apply_operation(Operation::Retract {
            pool_id,
            payload_hash,
            revision: 0,
            team: "a".into(),
        });
    }

    /// Returns `None` if the replica lacks a record of one of the version's slots.
    fn plan_rollback(&self, (target, slots): &Version) -> Option<Vec<SlotWrite>> {
        let set = self.get_set();
        Some(set.plan_rollback(target, &set.assign_slots(target, slots).ok()?))
    }

    fn roll_back(&mut self, version: &Version) {
        self.apply_writes(self.plan_rollback(version).unwrap_or_default());
    }

    fn get_version(&self) -> Version {
        let (live_set, mut slots) = (self.get_live_set(), VersionSlots::default());
        for id in live_set.iter().map(|entry| &entry.contribution_id) {
            let live = self.get_set().list_memberships(id).into_iter().filter(|it| it.is_live());
            slots.set_slots(id, live.map(|membership| membership.slot.compute_prefix()));
        }
        (live_set, slots)
    }

    fn get_live_set(&self) -> ContributionSet {
        self.get_set().iter_live().map(|live| live.contribution).collect()
    }

    fn list_statuses<const COUNT: usize>(&self, payloads: [u32; COUNT]) -> [Status; COUNT] {
        payloads.map(|payload| self.get_set().get_status(&get_id(payload)).unwrap())
    }
}

#[derive(Clone, Debug)]
enum Step {
    PushPlain(u32, &'static str),
    Stage(u32, SlotKey),
    Push(u32, SlotKey, u8),
    Empty(SlotKey, SlotAction),
    Keep(u32),
    Retract(u32),
    Rollback(Index),
    /// Receives one record of another replica, which leaves gaps, or all of them.
    Receive(usize, Option<Index>),
}

const PAYLOAD_COUNT: u32 = 6;

fn generate_slot() -> impl Strategy<Value = SlotKey> {
    let name = prop_oneof![
        (0..2u8).prop_map(|number| SlotName::Named(number.to_string())),
        (0..PAYLOAD_COUNT).prop_map(|payload| SlotName::Implicit(get_id(payload))),
    ];
    (generate_team(), name).prop_map(|(team, name)| SlotKey { team: team.into(), name })
}

fn generate_team() -> impl Strategy<Value = &'static str> {
    prop_oneof![3 => Just("a"), 1 => Just("b")]
}

fn generate_action() -> impl Strategy<Value = SlotAction> {
    prop_oneof![3 => Just(SlotAction::Deselect), 1 => Just(SlotAction::Vacate)]
}

/// Returns every record that 3 replicas wrote, and every live set that they had.
/// With `has_unleased`, half of the batches are unleased.
fn generate_history(has_unleased: bool) -> impl Strategy<Value = (Vec<Record>, Vec<Version>)> {
    let payload = || 0..PAYLOAD_COUNT;
    let step = prop_oneof![
        4 => (payload(), generate_team()).prop_map(|(payload, team)| Step::PushPlain(payload, team)),
        1 => (payload(), generate_slot()).prop_map(|(payload, slot)| Step::Stage(payload, slot)),
        10 => (payload(), generate_slot(), 1..3u8).prop_map(|(payload, slot, weight)| Step::Push(payload, slot, weight)),
        3 => (generate_slot(), generate_action()).prop_map(|(slot, action)| Step::Empty(slot, action)),
        1 => payload().prop_map(Step::Keep),
        1 => payload().prop_map(Step::Retract),
        3 => any::<Index>().prop_map(Step::Rollback),
        10 => (0..3usize, any::<Option<Index>>()).prop_map(|(source, index)| Step::Receive(source, index)),
    ];
    vec((0..3usize, step, any::<bool>()), 1..40).prop_map(move |steps| {
        let mut replicas = [(); 3].map(|()| Replica::new([]));
        let mut versions = vec![Version::default()];
        for (index, step, is_unleased) in steps {
            let mut replica = replicas[index].clone();
            replica.is_unleased = has_unleased && is_unleased;
            match step {
                Step::PushPlain(payload, team) => replica.push_plain(payload, team),
                Step::Stage(payload, slot) => replica.stage(payload, &slot),
                Step::Push(payload, slot, weight) => replica.push(payload, &slot, weight),
                Step::Empty(slot, action) => replica.empty_slot(slot, action),
                Step::Keep(payload) => replica.keep(payload),
                Step::Retract(payload) => replica.retract(payload),
                Step::Rollback(version) => replica.roll_back(version.get(&versions)),
                Step::Receive(source, Some(index)) => {
                    replica.receive_records([index.get(&replicas[source].records)])
                }
                Step::Receive(source, None) => {
                    let known: BTreeSet<_> =
                        replica.records.iter().map(|record| *record.get_id()).collect();
                    let records = replicas[source].records.iter();
                    replica
                        .receive_records(records.filter(|record| !known.contains(record.get_id())));
                }
            }
            versions.push(replica.get_version());
            replicas[index] = replica;
        }
        (replicas.into_iter().flat_map(|replica| replica.records).collect(), versions)
    })
}

/// Slot records that no node would write: wrong heads, orders and part numbers.
fn generate_defective_record() -> impl Strategy<Value = Record> {
    let number = || prop_oneof![0..3u64, Just(u64::MAX)];
    let ids = (0..PAYLOAD_COUNT, proptest::option::of(0..PAYLOAD_COUNT));
    let fields = (generate_slot(), ids, number(), number(), (0..3u32, 0..3u32), 0..3u64);
    fields.prop_map(
        |(slot, (payload, previous), major, minor, (part_index, part_count), time_ms)| {
            let write = SlotWrite {
                observed_head: slot.compute_initial_head(),
                slot,
                previous_id: previous.map(get_id),
                major,
                minor,
                action: SlotAction::Select,
                contribution_id: get_id(payload),
                weight: Weight::ONE,
            };
            let mut part = split_batch(get_pool_id(), Hash::default(), vec![write]).remove(0);
            (part.batch_id, part.part_index, part.part_count) =
                (Hash::default(), part_index, part_count);
            Record::new(time_ms, &Operation::WriteSlots(part))
        },
    )
}

fn count_statuses(set: &OrSet) -> ContributionCounts {
    let count = |is_counted: fn(Status) -> bool| {
        set.iter_tags(None).filter(|(id, _)| set.get_status(id).is_some_and(is_counted)).count()
    };
    ContributionCounts {
        live: count(|status| status == Status::Live),
        inactive: count(|status| matches!(status, Status::Inactive { .. })),
        replaced: count(|status| matches!(status, Status::Replaced { .. })),
        retracted: count(|status| status == Status::Retracted),
    }
}

fn list_writes(records: &[Record]) -> Vec<SlotWrite> {
    let list_own_writes = |record: &Record| match record.decode_operation() {
        Some(Operation::WriteSlots(part)) => part.writes,
        _ => Vec::new(),
    };
    records.iter().flat_map(list_own_writes).collect()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(400) })]

    #[test]
    fn any_order_with_duplicates_and_gaps_gives_one_state(
        (records, delivered) in (generate_history(true), vec(generate_defective_record(), 0..4))
            .prop_flat_map(|((records, _), defective)| {
                let records = [records, defective].concat();
                proptest::sample::subsequence(records.clone(), records.len() / 2..=records.len())
            })
            .prop_flat_map(|records| (Just(records.clone()), Just([&records[..], &records[records.len() / 2..]].concat()).prop_shuffle()))
    ) {
        let (ordered, shuffled) = (Replica::new(&records), Replica::new(&delivered));
        prop_assert_eq!(&shuffled.pools, &ordered.pools);
        support::check_eviction(&delivered);
        let set = shuffled.get_set();
        prop_assert_eq!(set.get_counts(), count_statuses(set));
        prop_assert_eq!(set.get_live_count(), set.iter_live().count());
        let memberships = set.iter_live().flat_map(|live| set.list_memberships(&live.contribution.contribution_id));
        prop_assert_eq!(set.count_live_slots("a"), memberships.filter(|it| it.is_live() && it.slot.team == "a").count());
        prop_assert_eq!(set.get_live_count() + set.get_counts().inactive, set.iter_required().count());
        prop_assert_eq!(set.get_live_count(), set.iter_teams().map(|(_, team)| team.counts.live).sum::<usize>());
    }

    #[test]
    fn a_slot_selects_one_contribution_and_replaces_only_observed_ones(
        records in any::<bool>().prop_flat_map(generate_history).prop_flat_map(|(records, _)| proptest::sample::subsequence(records.clone(), records.len() / 2..=records.len()))
    ) {
        let (replica, writes) = (Replica::new(&records), list_writes(&records));
        // After an unleased removal, an earlier write than `own_head` decides whether it is replaced.
        let has_unleased = records.iter().any(Record::is_unleased);
        let mut selecting_slots = BTreeSet::new();
        for (id, _) in replica.get_set().iter_tags(None) {
            for membership in replica.get_set().list_memberships(id) {
                let own_head = membership.compute_own_head();
                let is_observed = writes.iter().any(|write| write.observed_head == own_head);
                match membership.status {
                    Status::Live => prop_assert!(!is_observed && selecting_slots.insert(membership.slot)),
                    Status::Replaced { .. } if !has_unleased => prop_assert!(is_observed),
                    _ => {}
                }
            }
        }
    }

    #[test]
    fn a_rollback_gives_the_set_and_the_slots_of_any_earlier_version_without_its_retracted_contributions(
        (records, versions) in generate_history(true), index in any::<Index>()
    ) {
        let (mut replica, version @ (target, slots)) = (Replica::new(&records), index.get(&versions));
        replica.roll_back(version);
        let saved = target.iter().filter(|entry| replica.get_set().get_saved(&entry.payload_hash).is_some());
        prop_assert_eq!(replica.get_live_set(), saved.copied().collect());
        let (live_set, live_slots) = replica.get_version();
        for entry in live_set.iter() {
            prop_assert_eq!(live_slots.list_slots(&entry.contribution_id), slots.list_slots(&entry.contribution_id));
        }
        prop_assert_eq!(replica.plan_rollback(version), Some(Vec::new()));
    }
}

#[test]
fn a_push_replaces_the_head_and_retracting_it_leaves_the_slot_empty() {
    let (mut replica, slot) = (Replica::new([]), create_slot("run"));
    (1..=2).for_each(|payload| replica.push(payload, &slot, 1));
    replica.stage(3, &slot);
    assert_eq!(replica.list_statuses([1, 2, 3]), [REPLACED, Status::Live, INACTIVE]);
    let uses = [1, 2, 3].map(|payload| replica.pools.get_blob_use(&create_blob(payload).hash));
    assert!(matches!(
        uses,
        [BlobUse::Retained { removal_id: TIME_MS, .. }, BlobUse::Required, BlobUse::Required]
    ));
    replica.retract(2);
    assert_eq!(replica.list_statuses([1, 2, 3]), [REPLACED, Status::Retracted, INACTIVE]);
}

#[test]
fn the_loser_of_concurrent_pushes_is_a_conflict_that_is_not_evicted() {
    let (mut left, slot) = (Replica::new([]), create_slot("run"));
    left.push(1, &slot, 1);
    let mut right = left.clone();
    left.push(2, &slot, 1);
    right.push(3, &slot, 1);
    let mut joined = left.join(&right);
    let loser = if joined.list_statuses([2]) == [Status::Live] { 3 } else { 2 };
    joined.push(4, &slot, 1);
    assert_eq!(joined.list_statuses([1, loser, 5 - loser]), [REPLACED, CONFLICT, REPLACED]);
    assert_eq!(joined.pools.get_blob_use(&create_blob(loser).hash), BlobUse::Required);
    [1, loser].into_iter().for_each(|payload| joined.keep(payload));
    assert_eq!(joined.list_statuses([1, loser]), [INACTIVE; 2]);
}

#[test]
fn a_push_beats_concurrent_rollbacks_and_deactivations() {
    for payload in 10..40 {
        let (mut left, slot) = (Replica::new([]), create_slot("run"));
        left.push(1, &slot, 1);
        let first_version = left.get_version();
        left.push(2, &slot, 1);
        let mut right = left.clone();
        left.empty_slot(slot.clone(), SlotAction::Deselect);
        left.roll_back(&first_version);
        right.push(payload, &slot, 1);
        assert_eq!(
            left.join(&right).list_statuses([1, 2, payload]),
            [CONFLICT, INACTIVE, Status::Live]
        );
    }
}

#[test]
fn a_named_slot_absorbs_only_its_own_teams_implicit_slot() {
    let (mut replica, slot) = (Replica::new([]), create_slot("run"));
    replica.push_plain(1, "a");
    replica.push(1, &slot, 3);
    let mut shared = replica.clone();
    shared.push_plain(1, "b");
    assert_eq!(
        shared.get_live_set().iter().map(|entry| entry.weight).collect::<Vec<_>>(),
        [create_weight(3)]
    );
    replica.push(2, &slot, 1);
    assert_eq!(replica.list_statuses([1]), [REPLACED]);
    assert_eq!(replica.join(&shared).list_statuses([1, 2]), [Status::Live; 2]);
}

#[test]
fn a_large_rollback_takes_effect_with_its_last_record() {
    let mut replica = Replica::new([]);
    (0..2000).for_each(|payload| replica.push_plain(payload, "a"));
    let mut receiver = replica.clone();
    replica.roll_back(&Version::default());
    let parts = &replica.records[receiver.records.len()..];
    assert!(parts.len() > 2 && parts.iter().all(|part| part.as_bytes().len() <= MAX_RECORD_SIZE));
    receiver.receive_records(&parts[1..]);
    assert_eq!(receiver.get_set().get_live_count(), 2000);
    receiver.receive_records(&parts[..1]);
    assert_eq!(receiver.get_set().get_counts().inactive, 2000);
}

#[test]
fn a_deletion_does_not_release_a_payload_whose_activation_it_had_not_observed() {
    let (mut left, slot) = (Replica::new([]), create_slot("run"));
    (1..=2).for_each(|payload| left.stage(payload, &slot));
    let mut right = left.clone();
    let deletions = left.pools.get_pool(&get_pool_id()).unwrap().create_deletions(get_pool_id());
    deletions
        .into_iter()
        .for_each(|deletion| left.apply_operation(Operation::SoftDeletePool(deletion)));
    right.push(1, &slot, 1);
    let uses =
        [1, 2].map(|payload| left.join(&right).pools.get_blob_use(&create_blob(payload).hash));
    assert!(matches!(uses, [BlobUse::Kept, BlobUse::Retained { .. }]), "{uses:?}");
}

#[test]
fn a_version_without_slots_gets_the_only_possible_ones_or_an_error() {
    let (mut replica, [dev, release]) = (Replica::new([]), ["dev", "release"].map(create_slot));
    replica.push(1, &dev, 1);
    let ambiguous = replica.get_live_set();
    replica.push(2, &dev, 1);
    replica.push(1, &release, 1);
    let unambiguous = replica.get_live_set();
    replica.push(3, &release, 1);
    let assign_slots = |replica: &Replica, target| {
        replica.get_set().assign_slots(target, &VersionSlots::default())
    };
    let expected = [(get_id(1), [release].into()), (get_id(2), [dev.clone()].into())];
    assert_eq!(assign_slots(&replica, &unambiguous), Ok(expected.into()));
    assert_eq!(assign_slots(&replica, &ambiguous), Err(AssignmentError::Ambiguous(get_id(1))));
    replica.push(1, &dev, 1);
    assert_eq!(assign_slots(&replica, &ambiguous), Ok([(get_id(1), [dev].into())].into()));
}
