use std::{cell::Cell, collections::BTreeMap};

use mergemesh_crdt::{
    Add, AppliedWrite, ChannelVersion, Keep, Operation, OrSet, PinnedVersion, Pools, Record,
    RecordSet, SlotAction, SlotKey, SlotName, SlotWrite, Stage, split_batch,
};
use mergemesh_types::{
    BlobRef, Contribution, ContributionSet, Hash, PayloadId, Weight, derive_contribution_id,
};

use super::{
    Condition, Loss, Outcome, PlainPush, ServedPool, ServedState, UnservedWrites, WaitDetail,
    WaitTarget, cutoff::Cutoff,
};
use crate::{PoolProblem, SlotAck, compute_team_id};

const POOL_ID: Hash = Hash([9; 32]);
const LAG: Result<(), ()> = Err(());

thread_local! {
    static NEXT_REQUEST_NUMBER: Cell<u32> = const { Cell::new(0) };
}

fn get_id(payload: u8) -> Hash {
    derive_contribution_id(&Hash([payload; 32]), 0)
}

fn parse_weight(weight: u32) -> Weight {
    weight.to_string().parse().unwrap()
}

fn create_slot(name: &str) -> SlotKey {
    SlotKey { team: "t".into(), name: SlotName::Named(name.into()) }
}

fn create_add(payload: u8, weight: u32, team: &str) -> Add {
    let (payload, weight) = (BlobRef { hash: Hash([payload; 32]), size: 8 }, parse_weight(weight));
    Add { pool_id: POOL_ID, payload, revision: 0, weight, team: team.into(), label: None }
}

/// Each entry is a payload and its weight.
fn create_version(entries: &[(u8, u32)]) -> ContributionSet {
    let create_entry = |&(payload, weight): &(u8, u32)| Contribution {
        contribution_id: get_id(payload),
        payload_hash: Hash([payload; 32]),
        weight: parse_weight(weight),
    };
    entries.iter().map(create_entry).collect()
}

/// The records of one node. Each new one has a later timestamp.
#[derive(Default)]
struct Replica {
    records: RecordSet,
    pools: Pools,
    time_ms: u64,
    /// The batches that the publisher has not published.
    unpublished_ids: Vec<Hash>,
}

/// It holds no payload. The manifest of a channel's version has the hash of its only payload.
impl ServedState for &Replica {
    fn get_published_write(&self, slot: &SlotKey) -> Option<&AppliedWrite> {
        let mut writes = self.get_set().list_recent_writes(slot).iter();
        writes.find(|write| self.is_write_published(write)).map(|write| &**write)
    }

    fn is_write_published(&self, write: &AppliedWrite) -> bool {
        !self.unpublished_ids.contains(&write.batch.write_id)
    }

    fn list_unsettled_slots(&self) -> Vec<SlotKey> {
        let batches = self.unpublished_ids.iter().filter_map(|id| self.get_set().find_batch(*id));
        let writes = batches.flat_map(|batch| self.get_set().iter_batch_writes(batch));
        writes.map(|applied| applied.write.slot.clone()).collect()
    }

    fn is_held(&self, _: &PayloadId) -> bool {
        false
    }

    fn get_served_channel(&self, name: &str) -> Option<ChannelVersion> {
        Some(self.pools.get_pool(&POOL_ID)?.channels.get_channel(name)?.get_head().1.current)
    }

    fn list_pinned_ids(&self) -> Vec<Hash> {
        (1..9).map(get_id).collect()
    }

    fn match_manifests(&self, ids: &[Hash]) -> BTreeMap<PayloadId, bool> {
        (1..9)
            .map(|payload| (PayloadId(Hash([payload; 32])), ids.contains(&get_id(payload))))
            .collect()
    }
}

impl Replica {
    fn get_set(&self) -> &OrSet {
        &self.pools.get_pool(&POOL_ID).unwrap().contributions
    }

    fn receive_records(&mut self, other: &Self) {
        for record in other.records.iter().filter(|record| self.records.insert(record).is_some()) {
            self.pools.apply(&record);
        }
        self.time_ms = self.time_ms.max(other.time_ms);
    }

    fn copy_replica(&self) -> Self {
        let mut copy = Self::default();
        copy.receive_records(self);
        copy
    }

    fn store_operation(&mut self, operation: Operation) {
        self.time_ms += 1;
        let record = Record::new(self.time_ms, &operation);
        self.records.insert(&record);
        self.pools.apply(&record);
    }

    fn store_batch(&mut self, writes: Vec<SlotWrite>) -> Condition {
        let write_id = Hash::hash_bytes(
            &NEXT_REQUEST_NUMBER.replace(NEXT_REQUEST_NUMBER.get() + 1).to_le_bytes(),
        );
        for part in split_batch(POOL_ID, write_id, writes) {
            self.store_operation(Operation::WriteSlots(part));
        }
        let write = WaitTarget { batch_id: Some(write_id), ..WaitTarget::default() };
        Condition { write, ..Condition::default() }
    }

    fn push_to_slot(&mut self, name: &str, payload: u8, weight: u32) -> Condition {
        let (add, slot) = (create_add(payload, weight, "t"), create_slot(name));
        self.store_operation(Operation::Stage(Stage { add, slot: slot.name.clone() }));
        let write = self.get_set().create_major_write(slot, get_id(payload), parse_weight(weight));
        self.store_batch(vec![write])
    }

    fn write_minor(&mut self, name: &str, action: SlotAction, payload: u8) -> Condition {
        let (slot, id) = (create_slot(name), get_id(payload));
        self.store_batch(vec![self.get_set().create_minor_write(slot, action, id, Weight::ONE)])
    }

    fn retract_payload(&mut self, payload: u8) {
        let (pool_id, payload_hash, team) = (POOL_ID, Hash([payload; 32]), "t".into());
        self.store_operation(Operation::Retract { pool_id, payload_hash, revision: 0, team });
    }

    fn add_cutoff(&self, mut condition: Condition, team: Option<&str>) -> Condition {
        let team_id = team.map(compute_team_id);
        condition.write.cutoff = Some(Cutoff { time_ms: self.time_ms, team_id });
        condition
    }

    fn promote_payload(&mut self, payload: u8) {
        let blob = BlobRef { hash: Hash([payload; 32]), size: 8 };
        let version = PinnedVersion { set_digest: blob.hash, model: blob, manifest: blob };
        let channels = &self.pools.get_pool(&POOL_ID).unwrap().channels;
        let promotion = channels.create_promotion(POOL_ID, "production", "t", blob.hash, version);
        self.store_operation(Operation::Promote(promotion));
    }

    fn read_pool<T>(&self, entries: &[(u8, u32)], read: impl FnOnce(&ServedPool) -> T) -> T {
        let (set, channels) = (self.get_set(), &self.pools.get_pool(&POOL_ID).unwrap().channels);
        read(&ServedPool { set, channels, served: &create_version(entries), node: Box::new(self) })
    }

    fn get_outcome(&self, condition: Condition, entries: &[(u8, u32)]) -> Outcome {
        self.read_pool(entries, |pool| condition.get_outcome(pool))
    }

    fn check_version(&self, condition: Condition, entries: &[(u8, u32)]) -> Result<(), ()> {
        match self.get_outcome(condition, entries) {
            Outcome::Lost(loss @ Loss::Retracted(_)) => panic!("{loss}"),
            outcome => outcome.is_complete().then_some(()).ok_or(()),
        }
    }

    fn is_contradicted(&self, condition: Condition) -> bool {
        self.read_pool(&[], |pool| condition.iter_losses(pool).next().is_some())
    }

    fn compute_state_hash(&self, condition: Condition) -> Hash {
        let registers = (self.get_set(), &self.pools.get_pool(&POOL_ID).unwrap().channels);
        condition.compute_state_hash(&self.records, &POOL_ID, registers, true)
    }
}

#[test]
fn a_write_that_loses_against_a_concurrent_one_is_never_served() {
    let mut near = Replica::default();
    near.push_to_slot("math", 1, 1);
    near.push_to_slot("code", 2, 1);
    let mut far = near.copy_replica();
    let lost = [near.push_to_slot("math", 3, 1), near.write_minor("code", SlotAction::Deselect, 2)];
    far.push_to_slot("math", 4, 1);
    far.push_to_slot("math", 5, 1);
    far.push_to_slot("code", 2, 2);
    assert_eq!(lost.map(|write| near.check_version(write, &[(3, 1)])), [Ok(()); 2]);
    near.receive_records(&far);
    assert_eq!(lost.map(|write| near.check_version(write, &[(5, 1), (2, 2)])), [LAG; 2]);
    assert_eq!(lost.map(|write| near.is_contradicted(write)), [true; 2]);
}

#[test]
fn a_deactivation_is_not_served_while_a_concurrent_push_selects_it_in_another_slot() {
    let mut near = Replica::default();
    near.push_to_slot("math", 1, 1);
    let mut far = near.copy_replica();
    let mut deactivation = near.write_minor("math", SlotAction::Deselect, 1);
    far.push_to_slot("code", 1, 1);
    near.receive_records(&far);
    assert_eq!(near.check_version(deactivation, &[(1, 1)]), Ok(()));
    deactivation.write.is_removal = true;
    assert_eq!(near.check_version(deactivation, &[(1, 1)]), LAG);
    assert!(near.is_contradicted(deactivation));
    near.push_to_slot("math", 1, 1);
    assert_eq!(near.check_version(deactivation, &[(1, 1)]), Ok(()));
}

#[test]
fn a_request_that_changes_nothing_awaits_no_write_that_has_lost_in_another_slot() {
    let mut near = Replica::default();
    near.push_to_slot("last", 1, 1);
    near.push_to_slot("best", 1, 1);
    let mut far = near.copy_replica();
    let writes = ["last", "best"].map(|name| {
        near.get_set().create_major_write(create_slot(name), get_id(1), parse_weight(2))
    });
    let write_id = near.store_batch(writes.into()).write.batch_id;
    let mut other_side = far.copy_replica();
    far.push_to_slot("last", 3, 1);
    far.push_to_slot("last", 4, 1);
    near.receive_records(&far);

    let membership = near.get_set().get_deciding_membership(&get_id(1));
    let [retry, repetition] = [false, true].map(|is_foreign_batch| {
        let ack = SlotAck {
            write_id,
            is_foreign_batch,
            membership: membership.clone(),
            ..SlotAck::default()
        };
        let write =
            near.read_pool(&[], |pool| WaitTarget::from_ack(pool, get_id(1), &ack)).unwrap();
        Condition { write, ..Condition::default() }
    });
    assert_eq!([retry, repetition].map(|it| near.is_contradicted(it)), [true, false]);
    assert_eq!(near.check_version(repetition, &[(1, 1), (4, 1)]), LAG);
    assert_eq!(near.check_version(repetition, &[(1, 2), (4, 1)]), Ok(()));

    other_side.push_to_slot("best", 1, 3);
    other_side.push_to_slot("best", 1, 5);
    near.receive_records(&other_side);
    assert!(near.is_contradicted(repetition));
}

#[test]
fn equal_concurrent_writes_are_both_served_and_only_the_observed_one_is_superseded() {
    let (mut near, mut far) = (Replica::default(), Replica::default());
    let writes = [near.push_to_slot("math", 1, 1), far.push_to_slot("math", 1, 1)];
    let mut united = near.copy_replica();
    united.receive_records(&far);
    assert_eq!(writes.map(|write| united.check_version(write, &[(1, 1)])), [Ok(()); 2]);
    let lost = Outcome::Lost(Loss::ConcurrentWrite(get_id(1)));
    for payload in 2..100 {
        far.push_to_slot("math", payload, 1);
        near.receive_records(&far);
        let outcomes = writes.map(|write| near.get_outcome(write, &[(payload, 1)]));
        assert_eq!(outcomes, [lost.clone(), Outcome::Served]);
    }
}

#[test]
fn a_push_without_a_slot_is_not_served_with_the_weight_of_a_concurrent_one() {
    let mut replica = Replica::default();
    [2, 3]
        .into_iter()
        .for_each(|it| replica.store_operation(Operation::Add(create_add(1, it, "t"))));
    let create_condition = |weight| Condition {
        includes: Some(get_id(1)),
        weight: Some(parse_weight(weight)),
        needs_live_weight: true,
        ..Condition::default()
    };
    assert_eq!(replica.check_version(create_condition(2), &[(1, 2)]), Ok(()));
    assert_eq!(replica.check_version(create_condition(2), &[(1, 3)]), LAG);
    assert_eq!(replica.check_version(create_condition(3), &[(1, 2)]), LAG);
    assert!(replica.is_contradicted(create_condition(3)));
}

#[test]
fn a_predecessor_in_another_slot_delays_a_deactivation_and_a_new_weight() {
    let mut replica = Replica::default();
    replica.push_to_slot("dev", 1, 1);
    replica.push_to_slot("release", 1, 1);
    let stale = &mut replica.copy_replica();
    replica.push_to_slot("dev", 2, 1);
    let deactivation = replica.write_minor("release", SlotAction::Deselect, 1);
    assert_eq!(replica.check_version(deactivation, &[(1, 1)]), LAG);
    assert_eq!(replica.check_version(deactivation, &[(2, 1)]), Ok(()));

    // To a node without the second push to `dev`, the contribution is live.
    let batch = replica.get_set().find_batch(deactivation.write.batch_id.unwrap()).unwrap();
    for record in replica.get_set().iter_batch_records(batch) {
        stale.store_operation(record.decode_operation().unwrap());
    }
    assert_ne!(stale.compute_state_hash(deactivation), replica.compute_state_hash(deactivation));
    assert!(deactivation.needs_evidence(stale.get_set()));

    let push = replica.push_to_slot("code", 1, 2);
    assert_eq!(replica.check_version(push, &[(1, 1)]), LAG);
    assert_eq!(replica.check_version(push, &[(1, 2)]), Ok(()));
}

#[test]
fn the_removal_of_a_replaced_contribution_changes_the_state_hash() {
    let mut stale = Replica::default();
    stale.push_to_slot("math", 1, 1);
    let heads = vec![stale.get_set().get_slot_head(&create_slot("math"))];
    stale.push_to_slot("math", 2, 1);
    let (mut retracted, mut kept) = (stale.copy_replica(), stale.copy_replica());
    retracted.retract_payload(1);
    kept.store_operation(Operation::Keep(Keep {
        pool_id: POOL_ID,
        contribution_id: get_id(1),
        heads,
    }));
    let condition = Condition { excludes: Some(get_id(1)), ..Condition::default() };
    for replica in [&retracted, &kept] {
        assert_ne!(replica.compute_state_hash(condition), stale.compute_state_hash(condition));
    }
    assert_eq!(
        [&stale, &retracted].map(|it| condition.needs_evidence(it.get_set())),
        [true, false]
    );
}

#[test]
fn a_rollback_is_not_served_by_a_node_that_lacks_an_earlier_push() {
    let mut entry = Replica::default();
    entry.push_to_slot("math", 1, 1);
    entry.push_to_slot("math", 4, 1);
    let mut stale = entry.copy_replica();
    entry.push_to_slot("other", 3, 1);
    let mut writer = stale.copy_replica();
    let rollback = writer.write_minor("math", SlotAction::Select, 1);
    [&mut entry, &mut stale].into_iter().for_each(|it| it.receive_records(&writer));
    let rollback = entry.add_cutoff(rollback, None);
    assert_ne!(stale.compute_state_hash(rollback), entry.compute_state_hash(rollback));
    assert!(rollback.needs_evidence(stale.get_set()));

    stale.receive_records(&entry);
    entry.push_to_slot("later", 5, 1);
    assert_eq!(stale.compute_state_hash(rollback), entry.compute_state_hash(rollback));
    assert_eq!(stale.check_version(rollback, &[(1, 1)]), LAG);
    assert_eq!(stale.check_version(rollback, &[(1, 1), (3, 1)]), Ok(()));
}

#[test]
fn a_cutoff_covers_earlier_pushes_and_weights_and_no_later_ones() {
    let mut replica = Replica::default();
    replica.store_operation(Operation::Add(create_add(1, 1, "t")));
    replica.push_to_slot("math", 2, 1);
    let earlier_write = replica.push_to_slot("math", 2, 3);
    let condition = replica.add_cutoff(Condition::default(), None);
    assert_eq!(replica.check_version(condition, &[(2, 3)]), LAG);
    assert_eq!(replica.check_version(condition, &[(1, 1), (2, 1)]), LAG);

    replica.store_operation(Operation::Add(create_add(3, 1, "t")));
    let later_write = replica.push_to_slot("math", 4, 1);
    replica.unpublished_ids.extend(later_write.write.batch_id);
    assert_eq!(replica.check_version(condition, &[(1, 1), (2, 3)]), Ok(()));
    replica.unpublished_ids.extend(earlier_write.write.batch_id);
    assert_eq!(replica.check_version(condition, &[(1, 1), (2, 1)]), LAG);
    assert_eq!(replica.check_version(condition, &[(1, 1)]), LAG);
}

#[test]
fn the_cutoff_of_a_team_covers_only_its_removals() {
    let mut replica = Replica::default();
    replica.store_operation(Operation::Add(create_add(1, 1, "t")));
    replica.store_operation(Operation::Add(create_add(2, 1, "other")));
    replica.retract_payload(1);
    let condition = replica.add_cutoff(Condition::default(), Some("t"));
    assert_eq!(replica.check_version(condition, &[(1, 1), (2, 1)]), LAG);
    assert_eq!(replica.check_version(condition, &[]), Ok(()));
}

#[test]
fn an_unavailable_payload_excuses_only_itself_and_its_predecessor() {
    let mut replica = Replica::default();
    replica.push_to_slot("math", 1, 1);
    replica.push_to_slot("math", 2, 1);
    replica.push_to_slot("code", 3, 1);
    replica.push_to_slot("code", 3, 2);
    replica.push_to_slot("news", 4, 1);
    replica.write_minor("news", SlotAction::Deselect, 4);
    let problems = [PoolProblem::PayloadUnavailable(PayloadId(Hash([2; 32])))];
    let are_served = |entries: &[(u8, u32)]| {
        replica.read_pool(entries, |pool| UnservedWrites::new(pool).are_served(pool, &problems))
    };
    assert!(are_served(&[(1, 1), (3, 2)]) && are_served(&[(3, 2)]));
    assert!(!are_served(&[(1, 1)]), "a push is missing");
    assert!(!are_served(&[(1, 1), (3, 1)]), "a weight is outdated");
    assert!(!are_served(&[(1, 1), (3, 2), (4, 1)]), "a deactivation is missing");
}

#[test]
fn a_retraction_is_not_served_while_its_emptied_slot_has_a_predecessor() {
    let mut replica = Replica::default();
    replica.push_to_slot("math", 1, 1);
    let replacement = replica.push_to_slot("math", 2, 1);
    replica.unpublished_ids.extend(replacement.write.batch_id);
    replica.retract_payload(2);
    let retraction = Condition { excludes: Some(get_id(2)), ..Condition::default() };
    assert_eq!(replica.check_version(retraction, &[(1, 1)]), LAG);
    assert_eq!(replica.check_version(retraction, &[]), Ok(()));
    // The predecessor stays until a later push arrives, for which the retraction does not wait.
    let later_push = replica.push_to_slot("math", 3, 1);
    replica.unpublished_ids.extend(later_push.write.batch_id);
    assert_eq!(replica.check_version(retraction, &[(1, 1)]), Ok(()));
}

#[test]
fn a_node_with_a_retraction_and_without_its_push_confirms_no_wait() {
    let mut near = Replica::default();
    near.push_to_slot("math", 1, 1);
    let mut far = near.copy_replica();
    near.push_to_slot("math", 2, 1);
    near.retract_payload(2);
    far.retract_payload(2);
    let retraction = Condition { excludes: Some(get_id(2)), ..Condition::default() };
    assert_ne!(near.compute_state_hash(retraction), far.compute_state_hash(retraction));
    assert_eq!([&near, &far].map(|it| retraction.needs_evidence(it.get_set())), [false, true]);
    far.receive_records(&near);
    assert_eq!(near.compute_state_hash(retraction), far.compute_state_hash(retraction));
}

#[test]
fn a_write_is_lost_although_a_later_one_of_its_side_has_observed_it() {
    // With the larger count, the write and its successors have left the slot's recent writes.
    for push_count in [3, 200] {
        let mut near = Replica::default();
        let shared = near.push_to_slot("math", 1, 1);
        let mut far = near.copy_replica();
        let push = near.push_to_slot("math", 2, 1);
        let deactivation = near.write_minor("math", SlotAction::Deselect, 2);
        near.push_to_slot("math", 3, 1);
        assert_eq!(near.get_outcome(push, &[(3, 1)]), Outcome::Served);
        let winner = far.push_to_slot("math", 4, 1);
        (2..=push_count).for_each(|weight| _ = far.push_to_slot("math", 5, weight));
        near.receive_records(&far);
        let lost = Outcome::Lost(Loss::ConcurrentWrite(get_id(2)));
        assert_eq!(
            [shared, winner, push, deactivation].map(|it| near.get_outcome(it, &[(5, push_count)])),
            [Outcome::Served, Outcome::Served, lost.clone(), lost]
        );
    }
}

#[test]
fn a_removal_is_lost_if_a_concurrent_push_fills_its_slot() {
    let mut near = Replica::default();
    near.push_to_slot("math", 1, 1);
    let mut far = near.copy_replica();
    let removal = near.write_minor("math", SlotAction::Deselect, 1);
    far.push_to_slot("math", 2, 1);
    near.receive_records(&far);
    for condition in [near.add_cutoff(removal, None), near.add_cutoff(removal, Some("t"))] {
        assert!(near.check_version(condition, &[(2, 1)]) == LAG && near.is_contradicted(condition));
    }
}

#[test]
fn a_write_is_pending_while_the_version_has_a_concurrent_one_with_a_higher_order() {
    let mut near = Replica::default();
    near.push_to_slot("math", 1, 1);
    let mut far = near.copy_replica();
    let removal = near.write_minor("math", SlotAction::Deselect, 1);
    far.push_to_slot("math", 2, 1);
    let successors = [3, 4].map(|payload| near.push_to_slot("math", payload, 1).write.batch_id);
    near.receive_records(&far);
    near.unpublished_ids.extend(successors.into_iter().flatten());
    assert!(matches!(near.get_outcome(removal, &[(2, 1)]), Outcome::Pending(_)));
    near.unpublished_ids.clear();
    assert_eq!(near.check_version(removal, &[(4, 1)]), Ok(()));
}

#[test]
fn a_push_without_a_slot_is_superseded_by_its_replacement() {
    let slot = SlotKey::for_implicit("t".into(), get_id(1));
    let detail = Some(WaitDetail::Push(PlainPush::new(&slot, get_id(1), Weight::ONE)));
    let push =
        Condition { write: WaitTarget { detail, ..WaitTarget::default() }, ..Condition::default() };
    for slot in [slot, create_slot("math")] {
        let mut replica = Replica::default();
        replica.store_operation(Operation::Add(create_add(1, 1, "t")));
        if slot.get_name().is_some() {
            let write_id = replica.push_to_slot("math", 1, 1).write.batch_id;
            replica.unpublished_ids.extend(write_id);
        }
        let write = replica.get_set().create_major_write(slot, get_id(2), Weight::ONE);
        let write_id = replica.store_batch(vec![write]).write.batch_id;
        replica.unpublished_ids.extend(write_id);
        assert_eq!(replica.check_version(push, &[]), LAG);
        assert_eq!(replica.check_version(push, &[(1, 1)]), Ok(()));
        replica.unpublished_ids.clear();
        assert_eq!(replica.check_version(push, &[(2, 1)]), Ok(()));
        assert!(!replica.is_contradicted(push));
    }
}

#[test]
fn a_push_without_a_slot_is_lost_if_a_deactivation_has_observed_only_a_concurrent_one() {
    let (id, slot) = (get_id(1), SlotKey::for_implicit("t".into(), get_id(1)));
    let detail = Some(WaitDetail::Push(PlainPush::new(&slot, id, Weight::ONE)));
    let push =
        Condition { write: WaitTarget { detail, ..WaitTarget::default() }, ..Condition::default() };
    let (mut near, mut far) = (Replica::default(), Replica { time_ms: 9, ..Replica::default() });
    near.store_operation(Operation::Add(create_add(1, 1, "t")));
    far.store_operation(Operation::Add(create_add(1, 1, "t")));
    let write = far.get_set().create_minor_write(slot, SlotAction::Deselect, id, Weight::ONE);
    far.store_batch(vec![write]);
    near.receive_records(&far);
    assert_eq!(near.get_outcome(push, &[]), Outcome::Lost(Loss::ConcurrentWrite(id)));
    assert_ne!(near.compute_state_hash(push), far.compute_state_hash(push));
}

#[test]
fn a_retraction_that_updates_channels_is_lost_if_one_keeps_the_contribution() {
    let mut near = Replica::default();
    near.push_to_slot("math", 1, 1);
    near.promote_payload(1);
    let mut far = near.copy_replica();
    near.retract_payload(1);
    near.promote_payload(2);
    let condition = Condition { channels: true, ..Condition::default() };
    let conditions = [
        Condition { excludes: Some(get_id(1)), ..condition },
        near.add_cutoff(condition, Some("t")),
    ];
    assert_eq!(conditions.map(|it| near.check_version(it, &[])), [Ok(()); 2]);
    [3, 1].into_iter().for_each(|payload| far.promote_payload(payload));
    near.receive_records(&far);
    for condition in conditions {
        assert_eq!(
            near.get_outcome(condition, &[]),
            Outcome::Lost(Loss::Channel("production".into()))
        );
    }
    assert_eq!(near.check_version(near.add_cutoff(condition, Some("other")), &[]), Ok(()));
}

#[test]
fn the_staging_of_a_replaced_contribution_needs_its_records_and_its_payload() {
    let mut replica = Replica::default();
    replica.push_to_slot("math", 1, 1);
    let heads = vec![replica.get_set().get_slot_head(&create_slot("math"))];
    replica.push_to_slot("math", 2, 1);
    let (stale, staging) =
        (replica.copy_replica(), Condition { holds: Some(get_id(1)), ..Condition::default() });
    replica.store_operation(Operation::Keep(Keep {
        pool_id: POOL_ID,
        contribution_id: get_id(1),
        heads,
    }));
    assert_eq!(replica.check_version(staging, &[(2, 1)]), LAG);
    assert!(staging.needs_evidence(stale.get_set()));
    let condition = Condition::for_records(&replica.records, &POOL_ID, 0);
    assert_ne!(stale.compute_state_hash(condition), replica.compute_state_hash(condition));
    assert_eq!(replica.check_version(condition, &[]), Ok(()));
}

#[test]
fn latest_lacks_a_stored_push_until_it_has_that_or_the_write_that_prevails() {
    for is_concurrent in [false, true] {
        let mut near = Replica::default();
        near.push_to_slot("code", 9, 1);
        let mut far = near.copy_replica();
        let first = near.push_to_slot("math", 1, 1);
        near.unpublished_ids.extend(first.write.batch_id);
        let mut writes = near.read_pool(&[(9, 1)], UnservedWrites::new);
        if !is_concurrent {
            far.receive_records(&near);
        }
        near.unpublished_ids
            .extend([2, 3].map(|it| far.push_to_slot("math", it, 1).write.batch_id.unwrap()));
        near.receive_records(&far);
        assert!(!near.read_pool(&[(9, 1)], |pool| writes.are_served(pool, &[])));
        near.unpublished_ids.clear();
        assert!(near.read_pool(&[(3, 1), (9, 1)], |pool| writes.are_served(pool, &[])));
    }
}

#[test]
fn latest_lacks_a_move_to_a_slot_until_that_is_published() {
    let mut replica = Replica::default();
    replica.store_operation(Operation::Add(create_add(1, 1, "t")));
    let write_id = replica.push_to_slot("math", 1, 1).write.batch_id;
    replica.unpublished_ids.extend(write_id);
    let mut writes = replica.read_pool(&[(1, 1)], UnservedWrites::new);
    assert!(!replica.read_pool(&[(1, 1)], |pool| writes.are_served(pool, &[])));
    replica.unpublished_ids.clear();
    assert!(replica.read_pool(&[(1, 1)], |pool| writes.are_served(pool, &[])));
}

#[test]
fn the_state_hash_is_that_of_the_previous_release() {
    let mut replica = Replica::default();
    replica.push_to_slot("math", 1, 1);
    let push = replica.push_to_slot("math", 2, 1);
    replica.promote_payload(1);
    // Two states, each a status, a conflict flag and a weight: live with weight 1, and replaced. No root.
    let hash = Hash::hash_bytes(&[2, 1, 1, 0, 1, 0, 0, 0x80, 0x3f, 1, 3, 0, 0, 0]);
    assert_eq!(replica.compute_state_hash(push), hash);
    let channel = replica.pools.get_pool(&POOL_ID).unwrap().channels.get_channel("production");
    let bytes = postcard::to_stdvec(&(hash, vec![channel.unwrap().get_head_id()])).unwrap();
    assert_eq!(
        replica.compute_state_hash(Condition { channels: true, ..push }),
        Hash::hash_bytes(&bytes)
    );
}
