//! Checks the outcomes of random histories, without a copy of the rules that decide them.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_crdt::Membership;
use mergemesh_types::VersionSlots;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};

use super::*;

const PAYLOADS: [u8; 3] = [1, 2, 3];

type Version = (ContributionSet, VersionSlots);

#[derive(Clone, Debug)]
enum Request {
    PushPlain { payload: u8, team: &'static str },
    Push { payload: u8, team: &'static str, target: SlotTarget },
    Activate { payload: u8, team: &'static str, weight: Option<Weight> },
    Deactivate { payload: u8, team: &'static str },
    RollBack { version_index: usize },
}

/// Generates a deactivation or a rollback.
fn generate_removal(rng: &mut Xoshiro256PlusPlus, version_count: usize) -> Request {
    let (payload, team) =
        (*PAYLOADS.choose(rng).unwrap(), ["a", "b", "admin"].choose(rng).unwrap());
    match rng.random_range(0..3) {
        0 => Request::Deactivate { payload, team },
        _ => Request::RollBack { version_index: rng.random_range(0..version_count) },
    }
}

fn generate_request(rng: &mut Xoshiro256PlusPlus, version_count: usize) -> Request {
    let [payload, replaced] = [(); 2].map(|()| *PAYLOADS.choose(rng).unwrap());
    let team = *["a", "a", "a", "b"].choose(rng).unwrap();
    let name = rng.random_range(0..2).to_string();
    match rng.random_range(0..10) {
        0 | 1 => Request::PushPlain { payload, team },
        2..5 => Request::Push { payload, team, target: SlotTarget::Named(name) },
        5 => Request::Push { payload, team, target: SlotTarget::Replaces(get_id(replaced)) },
        6 => Request::Activate { payload, team, weight: create_weight(replaced.into()) },
        _ => generate_removal(rng, version_count),
    }
}

impl Node {
    fn list_live_slots(&self, payload: u8) -> impl Iterator<Item = SlotKey> {
        let memberships = self.get_set().list_memberships(&get_id(payload)).into_iter();
        memberships.filter(Membership::is_live).map(|membership| membership.slot)
    }

    fn list_selections(&self) -> BTreeMap<SlotKey, u8> {
        let list_slots = |payload| self.list_live_slots(payload).map(move |slot| (slot, payload));
        PAYLOADS.into_iter().flat_map(list_slots).collect()
    }

    fn get_version(&self) -> Version {
        let mut slots = VersionSlots::default();
        for payload in PAYLOADS {
            let prefixes = self.list_live_slots(payload).map(|slot| slot.compute_prefix());
            slots.set_slots(&get_id(payload), prefixes);
        }
        (self.get_live_set(), slots)
    }

    fn read_rollback_plan(&self, (target, slots): &Version) -> BTreeSet<Hash> {
        let set = self.get_set();
        let assignment = set.assign_slots(target, slots).unwrap_or_default();
        set.list_rollback_heads(&set.plan_rollback(target, &assignment)).into_iter().collect()
    }

    /// The count of `versions` identifies the request.
    fn run_request(&mut self, request: &Request, versions: &[Version]) -> Result<Plan, WriteError> {
        let request_id = Hash([versions.len() as u8; 32]);
        match request.clone() {
            Request::PushPlain { payload, team } => self.try_push_plain(payload, team),
            Request::Push { payload, team, target } => {
                let guard = SlotGuard { head: None, request_id: Some(request_id) };
                self.push(SlotPush { guard, ..create_push(payload, team, target) })
            }
            Request::Activate { payload, team, weight } => self.activate(payload, team, weight),
            Request::Deactivate { payload, team } => self.deactivate(payload, team),
            Request::RollBack { version_index } => {
                let version @ (target, slots) = &versions[version_index];
                let heads = self.read_rollback_plan(version);
                self.write(|planner| planner.plan_rollback(target, slots, &heads, request_id))
            }
        }
    }
}

#[test]
fn a_delayed_rollback_is_refused_or_gives_each_slot_the_result_of_a_serial_order() {
    let (mut refusal_count, mut deselection_count) = (0, 0);
    for seed in 0..5000 {
        let (rng, mut node) = (&mut Xoshiro256PlusPlus::seed_from_u64(seed), Node::new());
        let (mut versions, mut history) = (vec![Version::default()], Vec::new());
        for _ in 0..rng.random_range(3..12) {
            let request = generate_request(rng, versions.len());
            history.extend(node.run_request(&request, &versions).map(|_| request));
            versions.push(node.get_version());
        }
        let version @ (target, slots) = versions.choose(rng).unwrap();
        let removal = generate_removal(rng, versions.len());
        let roll_back = |node: &mut Node, heads: &BTreeSet<Hash>| {
            node.write(|planner| planner.plan_rollback(target, slots, heads, Hash::default()))
        };
        let heads = node.read_rollback_plan(version);
        let (mut rollback_first, mut removed) = (node.clone(), node.clone());
        roll_back(&mut rollback_first, &heads).unwrap();
        if removed.run_request(&removal, &versions).is_err() {
            continue;
        }
        rollback_first.run_request(&removal, &versions).unwrap();

        let (mut delayed, mut heads) = (removed.clone(), heads);
        // A later rollback refuses it. Without the rollback slot, as during an upgrade, the rest applies.
        if matches!(removal, Request::RollBack { .. }) {
            let error = roll_back(&mut removed.clone(), &heads).err();
            assert_eq!(error, Some(SlotError::UnobservedRollback.into()), "seed {seed}");
            heads.insert(removed.get_set().get_rollback_head());
        }
        if let Err(error) = roll_back(&mut delayed, &heads) {
            assert!(matches!(error, WriteError::Slot(SlotError::UnobservedDeactivation { .. })));
            refusal_count += 1;
            continue;
        }
        let mut orders = vec![rollback_first.list_selections()];
        // A deactivation must be last, or the rollback would undo it.
        if matches!(removal, Request::RollBack { .. }) {
            let mut rollback_last = removed.clone();
            roll_back(&mut rollback_last, &removed.read_rollback_plan(version)).unwrap();
            orders.push(rollback_last.list_selections());
        }
        let selections = delayed.list_selections();
        for slot in PAYLOADS.iter().flat_map(|it| delayed.get_set().list_slots(&get_id(*it))) {
            let [before, between, after] =
                [&node, &removed, &delayed].map(|node| node.get_set().get_slot_head(&slot));
            let is_correct = match before == between {
                true => orders.iter().any(|order| order.get(&slot) == selections.get(&slot)),
                false => after == between,
            };
            assert!(is_correct, "seed {seed}: {slot:?} after {history:?} and {removal:?}");
            let is_deselected = |head: &mergemesh_crdt::AppliedWrite| {
                head.get_selection().is_none() && head.write.previous_id.is_some()
            };
            let head = delayed.get_set().get_head_write(&slot).filter(|_| after != between);
            deselection_count += usize::from(head.is_some_and(|head| is_deselected(head)));
        }
    }
    assert!((1..500).contains(&refusal_count), "{refusal_count} rollbacks were refused");
    assert!(deselection_count > 0);
}

/// One side of a partition, which evicts each replaced payload at once.
#[derive(Clone)]
struct Side {
    node: Node,
    records: Vec<Record>,
    payloads: BTreeSet<u8>,
}

impl Side {
    fn store_records(&mut self, records: &[Record]) {
        let records =
            Vec::from_iter(records.iter().filter(|it| !self.records.contains(it)).cloned());
        self.node.store_records(&records);
        self.records.extend(records);
        self.payloads
            .retain(|payload| self.node.get_set().is_required(&create_blob(*payload).hash));
    }

    /// Returns `None` if the request is refused, or leases a payload that this side lacks.
    fn run_request(&mut self, request: &Request, versions: &[Version]) -> Option<()> {
        let plan = self.node.clone().run_request(request, versions).ok()?;
        let mut leased = BTreeSet::from_iter(plan.blobs.iter().map(|it| it.blob.hash.0[0]));
        let mut payloads = self.payloads.clone();
        match *request {
            Request::PushPlain { payload, .. } | Request::Push { payload, .. } => {
                _ = payloads.insert(payload)
            }
            Request::Deactivate { payload, .. } => _ = leased.insert(payload),
            Request::Activate { .. } | Request::RollBack { .. } => {}
        }
        self.payloads = leased.is_subset(&payloads).then_some(payloads)?;
        self.store_records(&plan.records);
        Some(())
    }
}

#[test]
fn some_side_of_a_partition_holds_the_payload_of_each_live_or_inactive_contribution() {
    for seed in 0..5000 {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let side = Side { node: Node::new(), records: Vec::new(), payloads: BTreeSet::new() };
        let mut sides = [side.clone(), side];
        let (mut versions, mut history) = (vec![Version::default()], Vec::new());
        // Until the partition, records reach the other side, but no payloads do.
        let partition_step = rng.random_range(1..6);
        for step in 0..partition_step + 8 {
            let (index, request) = (rng.random_range(0..2), generate_request(rng, versions.len()));
            history.extend(
                sides[index].run_request(&request, &versions).map(|()| (step, index, request)),
            );
            versions.push(sides[index].node.get_version());
            if step < partition_step {
                let records = sides[index].records.clone();
                sides[1 - index].store_records(&records);
            }
        }
        let mut healed = sides[0].node.clone();
        healed.store_records(&sides[1].records);
        for saved in healed.get_set().iter_required() {
            let payload = saved.contribution.payload_hash.0[0];
            assert!(
                sides.iter().any(|side| side.payloads.contains(&payload)),
                "seed {seed}: {payload} is lost after {history:?}, partitioned at {partition_step}"
            );
        }
    }
}
