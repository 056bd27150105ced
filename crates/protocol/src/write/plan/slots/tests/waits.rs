//! Compares every kind of wait with a brute-force model, over random writes on both sides of a partition.
//!
//! Each node has the real planner and publisher. The model knows every slot write, finds the descendants
//! of one by a search of all, and reads what a node serves from its published set and slots.

use std::collections::BTreeMap;

use mergemesh_crdt::{
    AppliedWrite, Change, ChannelVersion, PinnedVersion, RecordSet, SlotAction, SlotOrder,
    SlotWrite,
};
use mergemesh_types::{PayloadId, VersionSlots};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};

use super::*;
use crate::{
    Condition, Effect, Loss, MergeOutput, Outcome, ServedPool, TeamRequest, UnservedWrites,
    WaitTarget,
    blobs::Blobs,
    context::Context,
    outcome::ServedState,
    publish::{PublishView, Publishers},
    records::Records,
    test_support::{advance_time, create_blobs, create_context, create_file, take_effects},
    transfer::Transfers,
};

const NODE_COUNT: usize = 4;
const PAYLOAD_COUNT: u8 = 8;
const SEED_COUNT: u64 = 160;
/// Later seeds that have shown a bug.
const FAILED_SEEDS: [u64; 3] = [225, 350, 1925];

fn get_pool_id() -> Hash {
    static POOL_ID: std::sync::LazyLock<Hash> =
        std::sync::LazyLock::new(|| create_definition().compute_pool_id());
    *POOL_ID
}

/// The hash of a manifest has the byte 1 at the index of each of its payloads.
fn list_manifest_ids(version: &ChannelVersion) -> Vec<Hash> {
    (1..=PAYLOAD_COUNT)
        .filter(|it| version.version.manifest.hash.0[usize::from(*it)] == 1)
        .map(get_id)
        .collect()
}

macro_rules! get_view {
    ($replica:ident) => {
        PublishView {
            pools: &$replica.node.0,
            blobs: &$replica.blobs,
            transfers: &$replica.transfers,
        }
    };
}

struct Replica {
    node: Node,
    records: RecordSet,
    context: Context,
    blobs: Blobs,
    transfers: Transfers,
    publishers: Publishers,
    job: Option<ContributionSet>,
    served: ContributionSet,
    channel: Option<ChannelVersion>,
}

impl ServedState for &Replica {
    fn get_published_write(&self, slot: &SlotKey) -> Option<&AppliedWrite> {
        self.publishers.get_published_write(&self.node.0, &get_pool_id(), slot)
    }

    fn is_write_published(&self, write: &AppliedWrite) -> bool {
        self.publishers.is_slot_write_published(&self.node.0, &get_pool_id(), write)
    }

    fn list_unsettled_slots(&self) -> Vec<SlotKey> {
        self.publishers.list_unsettled_slots(&get_pool_id())
    }

    fn is_held(&self, payload_id: &PayloadId) -> bool {
        self.blobs.is_held(payload_id)
    }

    fn get_served_channel(&self, _: &str) -> Option<ChannelVersion> {
        self.channel
    }

    fn list_pinned_ids(&self) -> Vec<Hash> {
        self.get_current_channel().iter().flat_map(list_manifest_ids).collect()
    }

    fn match_manifests(&self, ids: &[Hash]) -> BTreeMap<PayloadId, bool> {
        let is_match = |version| list_manifest_ids(&version).iter().any(|id| ids.contains(id));
        self.get_current_channel()
            .map(|it| (it.version.manifest.get_payload_id(), is_match(it)))
            .into_iter()
            .collect()
    }
}

impl Replica {
    fn new() -> Self {
        let (node, context, mut blobs) = (Node::new(), create_context(), create_blobs());
        blobs.restore_file(create_file(0, 1));
        let (records, transfers, publishers, job, served, channel) = Default::default();
        let mut replica =
            Self { node, records, context, blobs, transfers, publishers, job, served, channel };
        assert!(replica.publishers.start_publisher(
            &mut replica.context,
            get_view!(replica),
            get_pool_id(),
            false
        ));
        (0..2).for_each(|_| replica.advance_merge());
        replica
    }

    fn get_channels(&self) -> &mergemesh_crdt::ChannelSet {
        &self.node.0.get_pool(&get_pool_id()).unwrap().channels
    }

    fn get_current_channel(&self) -> Option<ChannelVersion> {
        Some(self.get_channels().get_channel("production")?.get_head().1.current)
    }

    fn get_served_pool(&self) -> ServedPool<'_> {
        let (set, channels) = (self.node.get_set(), self.get_channels());
        ServedPool { set, channels, served: &self.served, node: Box::new(self) }
    }

    fn store_record(&mut self, record: &Record) {
        if self.records.insert(record).is_some() {
            for change in self.node.0.apply(record) {
                if let Change::Contributions(pool_id, change) = change {
                    self.publishers.apply_change(
                        self.context.now,
                        get_view!(self),
                        &pool_id,
                        change,
                    );
                }
            }
        }
    }

    fn hold_payload(&mut self, payload: u8) {
        let payload_id = create_blob(payload).get_payload_id();
        if !self.blobs.is_held(&payload_id) {
            self.blobs.restore_file(create_file(payload, 1));
            self.publishers.update_blob(self.context.now, get_view!(self), payload_id);
        }
    }

    /// Finishes the running job, or else starts one.
    fn advance_merge(&mut self) {
        advance_time(&mut self.context, 10_000);
        let (records, job) = (Records::default(), self.job.take());
        if job.is_some() {
            let (set_digest, model_hash, is_copy, local_time, shared_model_size) =
                Default::default();
            let output =
                MergeOutput { set_digest, model_hash, is_copy, local_time, shared_model_size };
            let (context, pool_id) = (&mut self.context, &get_pool_id());
            self.publishers.handle_merge_finished(
                context,
                get_view!(self),
                pool_id,
                Ok(output),
                records.get_gossip(),
            );
        } else {
            self.publishers.schedule_merges(
                &mut self.context,
                get_view!(self),
                records.get_gossip(),
                None,
            );
        }
        for effect in take_effects(&mut self.context) {
            match effect {
                Effect::Merge(job) => self.job = Some(job.contributions),
                Effect::Publish { .. } => self.served = job.clone().unwrap(),
                _ => {}
            }
        }
    }

    fn get_served_slots(&self) -> VersionSlots {
        self.publishers.get_published_slots(&get_pool_id()).unwrap()
    }

    fn get_served_id(&self, slot: &SlotKey) -> Option<Hash> {
        let (slots, mut ids) =
            (self.get_served_slots(), self.served.iter().map(|it| it.contribution_id));
        ids.find(|id| slots.list_slots(id).contains(&slot.compute_prefix()))
    }

    fn compute_state_hash(&self, condition: &Condition) -> Hash {
        let registers = (self.node.get_set(), self.get_channels());
        condition.compute_state_hash(&self.records, &get_pool_id(), registers, true)
    }
}

/// What a request has asserted.
#[derive(Clone, Debug)]
enum Assertion {
    Slot(SlotOrder, SlotWrite),
    PlainPush(SlotKey, Hash),
    Absence(Hash),
    AbsenceInChannel(Hash),
    Payload(u8),
    /// A request without a write of its own has found the contribution with this live weight, or not live.
    UnchangedState(Hash, Option<Weight>),
}

struct Wait {
    kind: &'static str,
    condition: Condition,
    assertions: Vec<Assertion>,
}

/// Every slot write of a complete batch, on any node.
#[derive(Default)]
struct Model(BTreeMap<SlotOrder, SlotWrite>);

fn get_value(write: &SlotWrite) -> Option<Hash> {
    (write.action == SlotAction::Select).then_some(write.contribution_id)
}

impl Model {
    /// Lists the write with `write_order`, and all that have observed it, directly or through others.
    fn list_descendants(&self, write_order: &SlotOrder) -> BTreeMap<SlotOrder, &SlotWrite> {
        let mut descendants = BTreeMap::<SlotOrder, _>::new();
        for (order, other) in &self.0 {
            if order == write_order || descendants.keys().any(|it| it.id == other.observed_head) {
                descendants.insert(*order, other);
            }
        }
        descendants
    }

    fn get_head(&self, slot: &SlotKey) -> (&SlotOrder, &SlotWrite) {
        self.0.iter().rfind(|(_, write)| write.slot == *slot).unwrap()
    }

    fn is_superseded(&self, write_order: &SlotOrder) -> bool {
        let (order, _) = self.get_head(&self.0[write_order].slot);
        order != write_order && self.list_descendants(write_order).contains_key(order)
    }

    /// Returns whether the replica's version has the value of `write` in its slot. A retraction and an
    /// admin's deactivation empty a slot without a write to it.
    fn has_value(replica: &Replica, write: &SlotWrite) -> bool {
        let (set, served_id) = (replica.node.get_set(), replica.get_served_id(&write.slot));
        let is_removed = |id: Hash| set.is_retracted(&id) || set.get_restriction_sequence(&id) > 0;
        served_id == get_value(write)
            || served_id.is_none() && get_value(write).is_some_and(is_removed)
    }

    fn is_served(&self, replica: &Replica, assertion: &Assertion) -> bool {
        match assertion {
            Assertion::Slot(order, write) => self.list_descendants(order).values().any(|other| {
                let weight =
                    replica.served.find_contribution(&write.contribution_id).map(|it| it.weight);
                Self::has_value(replica, other)
                    && (*other != write
                        || get_value(write).is_none()
                        || weight == Some(write.weight))
            }),
            Assertion::PlainPush(slot, id) => {
                let is_successor = |(_, it): &(&SlotOrder, &SlotWrite)| {
                    it.slot == *slot || it.slot.team == slot.team && it.contribution_id == *id
                };
                let mut successors = self.0.iter().filter(is_successor);
                replica.served.contains_id(id)
                    || successors.any(|(it, _)| {
                        self.list_descendants(it).values().any(|it| Self::has_value(replica, it))
                    })
            }
            Assertion::UnchangedState(id, weight) => {
                replica.served.find_contribution(id).map(|it| it.weight) == *weight
            }
            Assertion::Absence(id) => !replica.served.contains_id(id),
            Assertion::AbsenceInChannel(id) => {
                replica.channel.is_none_or(|it| !list_manifest_ids(&it).contains(id))
            }
            Assertion::Payload(payload) => {
                let is_replaced =
                    self.0.values().any(|it| it.previous_id == Some(get_id(*payload)));
                replica.blobs.is_held(&create_blob(*payload).get_payload_id())
                    || is_replaced
                        && !replica.node.get_set().is_required(&create_blob(*payload).hash)
            }
        }
    }

    /// Returns whether a push that a team's deactivation spares selects the contribution: its first one,
    /// whose records may have been incomplete at the request, or that of another team.
    fn is_pushed_concurrently(&self, replica: &Replica, id: &Hash) -> bool {
        let set = replica.node.get_set();
        let adds = Vec::from_iter(set.get_tag(id).into_iter().flat_map(|tag| tag.decode_adds()));
        let writes = self.0.values().filter(|it| it.contribution_id == *id);
        adds.len() > 1
            || adds.first().is_none_or(|(record, add)| {
                let is_staged = record.decode_details().staging_id.is_some();
                let is_plain = matches!(record.decode_operation(), Some(Operation::Add(_)));
                !set.is_sole_owner(id, &add.team)
                    || writes.count() + usize::from(is_staged || is_plain) <= 1
            })
    }

    /// Returns whether the slot's head, among the writes of all nodes, contradicts the assertion.
    fn is_lost(&self, assertion: &Assertion, replicas: &[Replica]) -> bool {
        let Assertion::Slot(order, write) = assertion else { return false };
        let head = self.get_head(&write.slot).1;
        let is_emptied = get_value(write).is_none()
            && replicas.iter().any(|it| {
                let set = it.node.get_set();
                set.is_retracted(&head.contribution_id)
                    || set.get_restriction_sequence(&head.contribution_id) > 0
            });
        !self.is_superseded(order) && get_value(head) != get_value(write) && !is_emptied
    }
}

struct Fleet {
    rng: Xoshiro256PlusPlus,
    replicas: [Replica; NODE_COUNT],
    model: Model,
    versions: Vec<(ContributionSet, VersionSlots)>,
    waits: Vec<Wait>,
    /// Each pin of `latest` that waits, with its node and the heads that the node had at its start.
    pins: Vec<(usize, UnservedWrites, Vec<SlotOrder>)>,
    time_ms: u64,
}

impl Fleet {
    fn promote_version(&mut self, index: usize, removed_ids: &[Hash]) {
        let replica = &mut self.replicas[index];
        let has_payload = |payload: usize| {
            let id = get_id(payload as u8);
            replica.served.contains_id(&id) && !removed_ids.contains(&id)
        };
        let blob =
            BlobRef { hash: Hash(std::array::from_fn(|it| has_payload(it).into())), size: 8 };
        let version = PinnedVersion { set_digest: blob.hash, model: blob, manifest: blob };
        let write_id = Hash(self.rng.random());
        let promotion = replica.get_channels().create_promotion(
            get_pool_id(),
            "production",
            "a",
            write_id,
            version,
        );
        replica.store_record(&Record::new(self.time_ms, &Operation::Promote(promotion)));
    }

    /// Returns the kind of a random request at node `index`, its plan, and the team of a team-wide one.
    fn plan_request(
        &mut self,
        index: usize,
        payload: u8,
    ) -> (&'static str, Result<Plan, WriteError>, &'static str) {
        let (rng, set, pool_id, id) =
            (&mut self.rng, self.replicas[index].node.get_set(), get_pool_id(), get_id(payload));
        let (plan, unix_ms) = (Plan::default(), self.time_ms);
        let planner = SlotPlanner {
            pool_id,
            set,
            plan,
            unix_ms,
            is_finalized: true,
            has_rollback_slot: true,
        };
        let team = *["a", "a", "a", "b"].choose(rng).unwrap();
        let requester = create_requester(if rng.random_bool(0.1) { "admin" } else { team });
        let weight =
            create_weight(rng.random_range(1..3_u8).into()).filter(|_| rng.random_bool(0.3));
        let (name, request_id) = (rng.random_range(0..2).to_string(), Hash(rng.random()));
        let create_guard = |head| SlotGuard {
            head: Some(set.create_client_head(head)),
            request_id: Some(request_id),
        };
        let slot = SlotKey { team: team.into(), name: SlotName::Named(name.clone()) };
        let guard = create_guard(set.get_slot_head(&slot));
        let push =
            SlotPush { weight, guard, ..create_push(payload, team, SlotTarget::Named(name)) };
        let guard = create_guard(set.get_contribution_head(&id));
        let contribution_ids = BTreeSet::from_iter(
            (1..=PAYLOAD_COUNT)
                .map(get_id)
                .filter(|id| set.get_saved_by_id(id).is_some() && set.is_sole_owner(id, team)),
        );
        let heads = contribution_ids
            .iter()
            .flat_map(|id| set.list_slots(id))
            .map(|it| set.get_slot_head(&it));
        let heads = heads.chain([set.get_rollback_head(), request_id]).collect();
        let team_request = TeamRequest {
            pool_id,
            team: team.into(),
            contribution_ids,
            heads,
            requester: requester.clone(),
        };
        let (kind, plan) = match rng.random_range(0..40) {
            0..5 => {
                let (payload, weight) = (create_blob(payload), weight.unwrap_or(Weight::ONE));
                let add =
                    Add { pool_id, payload, revision: 0, weight, team: team.into(), label: None };
                ("plain push", planner.plan_push(add, Default::default(), &create_requester(team)))
            }
            5..17 => ("push", planner.plan_slot_push(&push)),
            17..21 => {
                let replaced_id = get_id(rng.random_range(1..=PAYLOAD_COUNT));
                let (target, guard) = (
                    SlotTarget::Replaces(replaced_id),
                    create_guard(set.get_contribution_head(&replaced_id)),
                );
                ("replacement", planner.plan_slot_push(&SlotPush { target, guard, ..push }))
            }
            21..23 => ("staging", planner.plan_slot_push(&SlotPush { is_staged: true, ..push })),
            23..28 => ("activation", planner.plan_activation(id, weight, &requester, guard)),
            28..33 => ("deactivation", planner.plan_deactivation(id, &requester, guard)),
            33..35 => ("retraction", planner.plan_retraction(id, &requester, None)),
            35 => ("team deactivation", planner.plan_team_deactivation(&team_request)),
            36 if rng.random_bool(0.5) => {
                ("team retraction", planner.plan_team_retraction(&team_request))
            }
            _ => {
                let (target, slots) = self.versions.choose(rng).unwrap();
                let writes =
                    set.plan_rollback(target, &set.assign_slots(target, slots).unwrap_or_default());
                let heads = set.list_rollback_heads(&writes).into_iter().collect();
                ("rollback", planner.plan_rollback(target, slots, &heads, request_id))
            }
        };
        (kind, plan, team)
    }

    /// Runs a request, and adds the wait that the command line would start.
    fn run_request(&mut self, index: usize) {
        let payload = self.rng.random_range(1..=PAYLOAD_COUNT);
        let (kind, Ok(plan), team) = self.plan_request(index, payload) else { return };
        let (replica, id, mut assertions) =
            (&mut self.replicas[index], get_id(payload), Vec::new());
        for record in plan.records.iter().filter(|it| !replica.records.has_record(it.get_id())) {
            match record.decode_operation() {
                Some(Operation::WriteSlots(part)) => {
                    self.model.0.extend(
                        part.writes.iter().map(|it| (it.compute_order(&part.write_id), it.clone())),
                    );
                    assertions.extend(
                        part.writes
                            .into_iter()
                            .filter(|it| it.action != SlotAction::Vacate)
                            .map(|it| Assertion::Slot(it.compute_order(&part.write_id), it)),
                    );
                }
                Some(Operation::Add(add)) => {
                    assertions.push(Assertion::PlainPush(SlotKey::for_implicit(add.team, id), id))
                }
                Some(Operation::Retract { payload_hash, .. }) => {
                    assertions.push(Assertion::Absence(get_id(payload_hash.0[0])))
                }
                _ => {}
            }
        }
        let set = replica.node.get_set();
        let is_removed = |id: &Hash| set.get_tag(id).is_some() && set.get_live_weight(id).is_none();
        let unchanged_ids = match kind {
            "plain push" if assertions.is_empty() && set.get_live_weight(&id).is_some() => vec![id],
            "deactivation" if is_removed(&id) => vec![id],
            "team deactivation" => Vec::from_iter(
                ((1..=PAYLOAD_COUNT).map(get_id))
                    .filter(|id| is_removed(id) && set.is_sole_owner(id, team)),
            ),
            _ => Vec::new(),
        };
        let unchanged_states = Vec::from_iter(
            unchanged_ids
                .into_iter()
                .map(|id| Assertion::UnchangedState(id, set.get_live_weight(&id))),
        );
        replica.hold_payload(payload);
        plan.records.iter().for_each(|record| replica.store_record(record));
        let (pool_id, records, set) = (&get_pool_id(), &replica.records, replica.node.get_set());
        let encode_pool_write = |batch_id, team| {
            Some(WaitTarget::encode_pool_write(
                records,
                pool_id,
                self.time_ms,
                batch_id,
                team,
                [].iter(),
            ))
        };
        let mut condition = Condition { needs_live_weight: true, ..Condition::default() };
        let write_id = match kind {
            "retraction" | "staging" => None,
            "rollback" => encode_pool_write(
                plan.slots.write_id.filter(|_| plan.slots.changed_count > 0),
                None,
            ),
            "team retraction" => encode_pool_write(plan.slots.write_id, Some(team)),
            "team deactivation" => encode_pool_write(plan.slots.write_id, Some(team))
                .map(|write_id| WaitTarget::encode_team_absence(records, set, write_id)),
            _ => WaitTarget::encode_contribution_write(&replica.get_served_pool(), id, &plan.slots),
        };
        let is_live = plan.slots.membership.is_some_and(|it| it.is_live());
        match write_id {
            Some(write_id) => {
                condition.write = WaitTarget::resolve_id(records, set, write_id).unwrap()
            }
            None if kind == "staging" => {
                (condition.holds, assertions) = (Some(id), vec![Assertion::Payload(payload)])
            }
            None if is_live => condition.includes = Some(id),
            None => (condition.excludes, assertions) = (Some(id), vec![Assertion::Absence(id)]),
        }
        assertions.extend(unchanged_states);
        if kind.ends_with("retraction") && self.rng.random_bool(0.5) {
            let ids =
                Vec::from_iter(assertions.iter().filter_map(|it| {
                    if let Assertion::Absence(id) = it { Some(*id) } else { None }
                }));
            self.promote_version(index, &ids);
            let assertions = ids.into_iter().map(Assertion::AbsenceInChannel).collect();
            self.waits.push(Wait {
                kind: "channel update",
                condition: Condition { channels: true, ..condition },
                assertions,
            });
        }
        self.waits.push(Wait { kind, condition, assertions });
    }

    /// Delivers each record of node `source` to node `target` with `probability`, in either order.
    fn deliver_records(&mut self, source: usize, target: usize, probability: f64) {
        let mut records = Vec::from_iter(self.replicas[source].records.iter());
        records.retain(|_| self.rng.random_bool(probability));
        if self.rng.random_bool(0.3) {
            records.reverse();
        }
        records
            .iter()
            .for_each(|it| self.replicas[target].store_record(&Record::from_bytes(it.as_bytes())));
    }

    fn run_step(&mut self, is_partitioned: bool, write_probability: f64) {
        self.time_ms += 1;
        let index = self.rng.random_range(0..NODE_COUNT);
        if self.rng.random_bool(write_probability) {
            return self.run_request(index);
        }
        let source = index ^ if is_partitioned { 1 } else { self.rng.random_range(1..NODE_COUNT) };
        let replica = &mut self.replicas[index];
        match self.rng.random_range(0..20) {
            0..4 => self.deliver_records(source, index, 1.0),
            4..6 => self.deliver_records(source, index, 0.6),
            6..10 => {
                (0..2).for_each(|_| replica.hold_payload(self.rng.random_range(1..=PAYLOAD_COUNT)))
            }
            10 => replica.channel = replica.get_current_channel(),
            11 => self.promote_version(index, &[]),
            12 => {
                let set = replica.node.get_set();
                let heads = self.model.0.values().filter_map(|it| set.get_head_write(&it.slot));
                let heads = heads.filter(|it| set.get_tag(&it.write.contribution_id).is_some());
                let orders = heads.map(|it| it.order).collect();
                self.pins.push((index, UnservedWrites::new(&replica.get_served_pool()), orders));
            }
            _ => {
                replica.advance_merge();
                self.versions.push((replica.served.clone(), replica.get_served_slots()));
            }
        }
    }

    /// Ends each pin that need not wait. Its version must have each slot at the head or a later write.
    fn check_pins(&mut self, seed: u64) {
        self.pins.retain_mut(|(index, writes, orders)| {
            let replica = &self.replicas[*index];
            let is_served = writes.are_served(&replica.get_served_pool(), &[]);
            for order in orders.iter().filter(|_| is_served) {
                let write = &self.model.0[order];
                let mut later =
                    self.model.0.range(order..).map(|it| it.1).filter(|it| it.slot == write.slot);
                assert!(
                    later.any(|it| Model::has_value(replica, it)),
                    "seed {seed}: node {index} pins without {write:?}"
                );
            }
            !is_served
        });
    }

    /// Returns whether the wait for the fleet succeeds now, and checks that and each wait for one node.
    fn check_wait(&self, Wait { kind, condition, assertions }: &Wait, seed: u64) -> bool {
        let outcomes =
            self.replicas.each_ref().map(|it| condition.get_outcome(&it.get_served_pool()));
        let are_equal = |condition| {
            let hash = self.replicas[0].compute_state_hash(&condition);
            self.replicas.iter().all(|it| it.compute_state_hash(&condition) == hash)
        };
        let is_complete = outcomes.iter().all(Outcome::is_complete)
            && are_equal(*condition)
            && (condition.holds.is_none()
                || are_equal(Condition::for_records(
                    &self.replicas[0].records,
                    &get_pool_id(),
                    self.time_ms,
                )));
        for (index, replica) in self.replicas.iter().enumerate() {
            let is_confirmed = is_complete
                || outcomes[index].is_complete()
                    && !condition.needs_evidence(replica.node.get_set());
            for assertion in assertions.iter().filter(|_| is_confirmed) {
                if let Assertion::UnchangedState(id, _) = assertion
                    && *kind == "team deactivation"
                    && self.model.is_pushed_concurrently(replica, id)
                {
                    continue;
                }
                assert!(
                    self.model.is_served(replica, assertion),
                    "seed {seed}: node {index} confirms a {kind} without {assertion:?}"
                );
                assert!(
                    !is_complete || !self.model.is_lost(assertion, &self.replicas),
                    "seed {seed}: a {kind} succeeds although {assertion:?} has lost"
                );
            }
        }
        is_complete
    }

    fn converge_replicas(&mut self) {
        for (source, target) in
            (0..NODE_COUNT).map(|it| (it, 0)).chain((0..NODE_COUNT).map(|it| (0, it)))
        {
            self.deliver_records(source, target, 1.0);
        }
        for replica in &mut self.replicas {
            (1..=PAYLOAD_COUNT).for_each(|payload| replica.hold_payload(payload));
            (0..6).for_each(|_| replica.advance_merge());
            replica.channel = replica.get_current_channel();
        }
    }

    /// Once the nodes have converged, a wait fails only for a cause that the model confirms.
    fn check_failure(&self, Wait { kind, condition, assertions }: &Wait, seed: u64) {
        let (replica, set) = (&self.replicas[0], self.replicas[0].node.get_set());
        let outcome = condition.get_outcome(&replica.get_served_pool());
        let is_unserved = |id: &Hash| {
            assertions.iter().any(|assertion| match assertion {
                Assertion::Slot(order, write) => {
                    let weight = replica.served.find_contribution(id).map(|it| it.weight);
                    write.contribution_id == *id
                        && !self.model.is_superseded(order)
                        && (replica.get_served_id(&write.slot) != get_value(write)
                            || weight != get_value(write).map(|_| write.weight))
                }
                _ => true,
            })
        };
        let is_justified = match &outcome {
            // A request that stores no record waits for that of another.
            Outcome::Lost(_) if assertions.is_empty() => true,
            Outcome::Lost(Loss::Retracted(id)) => set.is_retracted(id) && is_unserved(id),
            Outcome::Lost(Loss::ConcurrentWrite(id) | Loss::Reselected(id)) => is_unserved(id),
            Outcome::Lost(Loss::ConcurrentWeight(id, weight)) => {
                replica.served.find_contribution(id).is_some_and(|it| it.weight != *weight)
            }
            Outcome::Lost(Loss::ChangedState(id)) => {
                let served_weight = replica.served.find_contribution(id).map(|it| it.weight);
                *kind == "team deactivation" && served_weight.is_some()
                    || assertions.iter().any(|assertion| {
                        matches!(assertion, Assertion::UnchangedState(other_id, weight)
                            if other_id == id && *weight != served_weight)
                    })
            }
            Outcome::Lost(Loss::Live(id)) => replica.served.contains_id(id),
            Outcome::Lost(Loss::Channel(_)) => {
                replica.channel.iter().flat_map(list_manifest_ids).any(|id| set.is_retracted(&id))
            }
            _ => false,
        };
        assert!(
            is_justified || *kind == "channel update" && matches!(outcome, Outcome::Lost(_)),
            "seed {seed}: a {kind} of {assertions:?} gives {outcome:?}"
        );
    }
}

#[test]
fn no_wait_succeeds_unless_every_node_serves_its_write_or_a_descendant() {
    let mut counts = BTreeMap::<_, [usize; 2]>::new();
    for seed in (0..SEED_COUNT).chain(FAILED_SEEDS) {
        let (rng, replicas) =
            (Xoshiro256PlusPlus::seed_from_u64(seed), std::array::from_fn(|_| Replica::new()));
        let (model, waits, pins, time_ms) = Default::default();
        let mut fleet = Fleet {
            rng,
            replicas,
            model,
            versions: vec![Default::default()],
            waits,
            pins,
            time_ms,
        };
        for (is_partitioned, write_probability, step_count) in
            [(false, 0.15, 60), (true, 0.2, 90), (false, 0.03, 120)]
        {
            for _ in 0..step_count {
                fleet.run_step(is_partitioned, write_probability);
                fleet.check_pins(seed);
                fleet.waits.iter().for_each(|wait| _ = fleet.check_wait(wait, seed));
            }
        }
        fleet.converge_replicas();
        fleet.check_pins(seed);
        assert!(fleet.pins.is_empty(), "seed {seed}: a pin still waits");
        for wait in &fleet.waits {
            let is_complete = fleet.check_wait(wait, seed);
            if !is_complete {
                fleet.check_failure(wait, seed);
            }
            counts.entry(wait.kind).or_default()[usize::from(is_complete)] += 1;
        }
    }
    // A retraction cannot lose.
    let has_both_results = |(kind, [lost, complete]): (&&str, &[usize; 2])| {
        *complete > 0 && (*lost > 0 || *kind == "retraction")
    };
    assert!(counts.len() == 11 && counts.iter().all(has_both_results), "{counts:?}");
}

/// Returns the outcome of a rollback that changes only the slot "changed", beside a push to `slot_name`.
fn compute_rollback_outcome(slot_name: &str) -> Outcome {
    let mut replica = Replica::new();
    let plan_push = |replica: &Replica, payload, name: &str| {
        let push = create_push(payload, "a", SlotTarget::Named(name.into()));
        replica.node.clone().push(push).unwrap()
    };
    let store_plan = |replica: &mut Replica, plan: Plan| {
        plan.records.iter().for_each(|record| replica.store_record(record));
        (0..4).for_each(|_| replica.advance_merge());
    };
    (1..=4).for_each(|payload| replica.hold_payload(payload));
    let mut version = ContributionSet::default();
    for (payload, name) in [(1, "unchanged"), (2, "changed"), (3, "changed")] {
        version = replica.node.get_live_set();
        let plan = plan_push(&replica, payload, name);
        store_plan(&mut replica, plan);
    }
    let concurrent_push = plan_push(&replica, 4, slot_name);
    let heads = list_rollback_heads(&replica.node, &version);
    let rollback = write_rollback(&mut replica.node.clone(), &version, &heads).unwrap();
    let (batch_id, pool_id) = (rollback.slots.write_id, &get_pool_id());
    store_plan(&mut replica, rollback);
    let id = WaitTarget::encode_pool_write(&replica.records, pool_id, 0, batch_id, None, [].iter());
    store_plan(&mut replica, concurrent_push);
    assert!(replica.served.contains_id(&get_id(4)));
    let write = WaitTarget::resolve_id(&replica.records, replica.node.get_set(), id).unwrap();
    Condition { write, ..Condition::default() }.get_outcome(&replica.get_served_pool())
}

#[test]
#[should_panic(expected = "the push to the slot unchanged gives Served")]
fn a_rollback_is_lost_after_a_concurrent_push_to_any_slot() {
    for slot_name in ["changed", "unchanged"] {
        let outcome = compute_rollback_outcome(slot_name);
        let is_lost = matches!(outcome, Outcome::Lost(_));
        assert!(is_lost, "the push to the slot {slot_name} gives {outcome:?}");
    }
}

/// Returns the outcome of a duplicate push, after a concurrent push has replaced its checkpoint.
fn compute_duplicate_outcome(is_guarded: bool, has_rollback_slot: bool) -> Outcome {
    let mut replica = Replica::new();
    let store_records = |replica: &mut Replica, records: &[Record]| {
        records.iter().for_each(|record| replica.store_record(record));
        (0..4).for_each(|_| replica.advance_merge());
    };
    (1..=2).for_each(|payload| replica.hold_payload(payload));
    let first_push = replica.node.clone().push(create_run_push(1)).unwrap();
    store_records(&mut replica, &first_push.records);
    let concurrent_push = replica.node.clone().push(create_run_push(2)).unwrap();
    let push = match is_guarded {
        true => replica.node.guard_push(create_run_push(1), 1),
        false => create_run_push(1),
    };
    let duplicate = (replica.node.clone())
        .write(|it| SlotPlanner { has_rollback_slot, ..it }.plan_slot_push(&push))
        .unwrap();
    assert!(duplicate.is_duplicate);
    store_records(&mut replica, &duplicate.records);
    let write_id = WaitTarget::encode_contribution_write(
        &replica.get_served_pool(),
        get_id(1),
        &duplicate.slots,
    );
    store_records(&mut replica, &concurrent_push.records);
    assert!(!replica.served.contains_id(&get_id(1)));
    let write = WaitTarget::resolve_id(&replica.records, replica.node.get_set(), write_id.unwrap());
    Condition { write: write.unwrap(), needs_live_weight: true, ..Condition::default() }
        .get_outcome(&replica.get_served_pool())
}

/// An open bug, since such a push equals a retry, and so stores no write.
#[test]
#[should_panic(expected = "the wait succeeds for a lost duplicate")]
fn an_unguarded_duplicate_is_lost_after_a_concurrent_push() {
    assert!(matches!(compute_duplicate_outcome(true, true), Outcome::Lost(_)));
    let outcome = compute_duplicate_outcome(false, true);
    assert_ne!(outcome, Outcome::Served, "the wait succeeds for a lost duplicate");
}

/// An open bug of upgrades, since the previous release has no repetitions.
#[test]
#[should_panic(expected = "the wait succeeds for a lost duplicate")]
fn a_duplicate_is_lost_after_a_concurrent_push_before_the_finalization() {
    assert!(matches!(compute_duplicate_outcome(true, true), Outcome::Lost(_)));
    let outcome = compute_duplicate_outcome(true, false);
    assert_ne!(outcome, Outcome::Served, "the wait succeeds for a lost duplicate");
}
