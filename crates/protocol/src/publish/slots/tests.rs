//! Compares the selection with a simple model, on every short history of a pool with two slots.

use std::cell::Cell;

use mergemesh_crdt::{
    Add, BatchPrefix, Change, Keep, Operation, Pools, Record, SlotAction, SlotName, Stage,
    derive_rollback_id, split_batch,
};
use mergemesh_types::{BlobRef, Weight, derive_contribution_id};

use super::{ContributionState::*, *};
use crate::{
    UNAVAILABLE_TIMEOUT,
    test_support::{
        create_add_record, create_payload, create_pool_record, create_retraction_record,
        create_slot_records,
    },
};

/// Contributions are numbered in the order of their pushes. Each has the payload of its number.
type Numbers = BTreeSet<u8>;
type States = BTreeMap<u8, ContributionState>;

/// `age` selects one of a slot's writes: 0 is the winner, and 1 the write before it.
#[derive(Clone, Copy, Debug)]
enum Event {
    Push {
        slot: usize,
    },
    Deactivate {
        slot: usize,
    },
    SetState {
        slot: usize,
        age: usize,
        state: ContributionState,
    },
    /// Gives slot 0 its first contribution, and slot 1 its first one or none.
    RollBack {
        keeps_second_slot: bool,
    },
    Restart,
}

const EVENTS: &[Event] = &[
    Event::Push { slot: 0 },
    Event::Push { slot: 1 },
    Event::Deactivate { slot: 0 },
    Event::RollBack { keeps_second_slot: true },
    Event::RollBack { keeps_second_slot: false },
    Event::Restart,
    Event::SetState { slot: 0, age: 0, state: Held },
    Event::SetState { slot: 0, age: 0, state: Pending },
    Event::SetState { slot: 0, age: 0, state: Unavailable },
    Event::SetState { slot: 0, age: 0, state: RefusedByDisk },
    Event::SetState { slot: 0, age: 0, state: Retracted },
    Event::SetState { slot: 0, age: 1, state: Held },
    Event::SetState { slot: 0, age: 1, state: Pending },
    Event::SetState { slot: 0, age: 1, state: Unavailable },
    Event::SetState { slot: 0, age: 1, state: Retracted },
    Event::SetState { slot: 1, age: 0, state: Held },
];

#[derive(Clone, Debug, Default)]
struct ModelSlot {
    /// The contribution that each write has selected, and whether the write is a rollback.
    writes: Vec<(Option<u8>, bool)>,
    /// The number of writes that a version has covered.
    published_count: usize,
    /// The greatest `published_count` since the start.
    max_count: usize,
    /// The index of the write at which the slot was last served empty.
    first_index: usize,
    served: Option<u8>,
    /// The served contribution or, after a restart, the one that was live then.
    required: Option<u8>,
    /// The index of the winner at the last restart, if that is a deactivation.
    initial_deactivation_index: Option<usize>,
    /// Whether the winner's payload has been missing since a rollback.
    precedes_rollback: bool,
}

#[derive(Clone, Debug, Default)]
struct Model {
    slots: [ModelSlot; 2],
    states: States,
    is_starting: bool,
}

impl Model {
    fn get_state(&self, slot: &ModelSlot, index: usize) -> Option<ContributionState> {
        slot.writes[index].0.map(|number| self.states[&number])
    }

    fn get_live(&self, slot: &ModelSlot) -> Option<u8> {
        slot.writes.last()?.0.filter(|number| self.states[number] != Retracted)
    }

    /// Returns the index of the write that the slot shows.
    fn find_write(&self, slot: &ModelSlot, has_rollbacks: bool) -> Option<usize> {
        let is_due =
            |index: usize| has_rollbacks || !slot.writes[index].1 || index < slot.max_count;
        let winner = slot.writes.len().checked_sub(1)?;
        let first_index = match self.get_state(slot, winner) {
            Some(Retracted) if is_due(winner) => return Some(winner),
            Some(Unavailable) => 0,
            _ => slot.first_index,
        };
        (first_index..=winner).rfind(|&index| {
            is_due(index) && matches!(self.get_state(slot, index), None | Some(Held))
        })
    }

    /// Returns the index of the write that the slot shows once every payload that exists has arrived.
    fn find_target(&self, slot: &ModelSlot) -> Option<usize> {
        let winner = slot.writes.len().checked_sub(1)?;
        if self.get_state(slot, winner) != Some(Unavailable) {
            return Some(winner);
        }
        (0..winner)
            .rfind(|&index| !matches!(self.get_state(slot, index), Some(Retracted | Unavailable)))
    }

    fn blocks_rollback(&self, slot: &ModelSlot) -> bool {
        let index = (slot.max_count..slot.writes.len()).rfind(|&index| slot.writes[index].1);
        let is_awaited = |number| matches!(self.states[&number], Pending | RefusedByDisk);
        self.find_write(slot, true) < index && self.find_target(slot) >= index
            || slot.precedes_rollback && self.get_live(slot).is_some_and(is_awaited)
    }

    fn is_rollback_refused(&self) -> bool {
        self.slots.iter().any(|slot| {
            self.blocks_rollback(slot)
                && self.find_target(slot).and_then(|index| self.get_state(slot, index))
                    == Some(RefusedByDisk)
        })
    }

    /// Returns whether the slot may show the write `index` although it requires a contribution.
    fn is_permitted(&self, slot: &ModelSlot, index: Option<usize>, shown: Option<u8>) -> bool {
        if self.is_starting && shown.is_some() && index < slot.initial_deactivation_index {
            return self.is_rollback_refused();
        }
        let Some(required) = slot.required else { return true };
        let required_index = slot.writes.iter().rposition(|write| write.0 == Some(required));
        let state = match self.states[&required] {
            Retracted => return true,
            _ if index >= required_index => return true,
            Held if !self.is_starting => return true,
            Held if !self.is_rollback_refused() => return false,
            Unavailable => match self.find_target(slot).filter(|target| Some(*target) > index) {
                Some(target) => self.get_state(slot, target),
                None => return true,
            },
            state => Some(state),
        };
        self.is_starting && state != Some(Pending) && (shown.is_some() || slot.served.is_none())
    }

    /// Returns the next version, or `None` if no set is permitted.
    fn publish_version(&mut self) -> Option<Numbers> {
        let has_rollbacks = !self.slots.iter().any(|slot| self.blocks_rollback(slot));
        let mut slots = self.slots.clone();
        for slot in &mut slots {
            let index = self.find_write(slot, has_rollbacks);
            let shown = index.and_then(|index| slot.writes[index].0);
            let shown = shown.filter(|number| self.states[number] == Held);
            self.is_permitted(slot, index, shown).then_some(())?;
            (slot.served, slot.required) = (shown, shown);
            let min_count = if shown.is_some() { 0 } else { slot.published_count };
            slot.published_count = index.map_or(0, |index| index + 1).max(min_count);
            slot.max_count = slot.max_count.max(slot.published_count);
            let winner = self.get_live(slot).map(|number| self.states[&number]);
            if has_rollbacks && winner == Some(Unavailable) {
                slot.max_count = slot.writes.len();
            }
            if shown.is_none() {
                slot.first_index = slot.first_index.max(slot.published_count.saturating_sub(1));
            } else {
                slot.first_index = slot.first_index.min(slot.published_count - 1);
            }
        }
        (self.slots, self.is_starting) = (slots, false);
        Some(self.slots.iter().filter_map(|slot| slot.served).collect())
    }

    /// Only the served set survives, so a slot may have been empty at any write without a held payload.
    fn restart_node(&mut self) {
        let mut slots = self.slots.clone();
        for slot in &mut slots {
            slot.required = self.get_live(slot);
            slot.initial_deactivation_index =
                slot.writes.len().checked_sub(1).filter(|&index| slot.writes[index].0.is_none());
            let served_index =
                slot.writes.iter().rposition(|write| write.0.is_some() && write.0 == slot.served);
            (slot.published_count, slot.first_index) = match served_index {
                Some(index) => {
                    let gap = (0..index).rfind(|&index| self.get_state(slot, index) != Some(Held));
                    (index + 1, gap.unwrap_or(0))
                }
                None => {
                    let count = slot.writes.len();
                    (if slot.required.is_some() { 0 } else { count }, count - 1)
                }
            };
            slot.max_count = slot.published_count;
        }
        (self.slots, self.is_starting) = (slots, true);
    }
}

thread_local! {
    static STATE_READ_COUNT: Cell<usize> = const { Cell::new(0) };
}

impl Payloads for &States {
    fn get_state(self, _: Duration, payload_id: &PayloadId) -> ContributionState {
        STATE_READ_COUNT.set(STATE_READ_COUNT.get() + 1);
        self[&payload_id.0.0[0]]
    }

    fn iter_held_payloads(self) -> impl Iterator<Item = PayloadId> {
        let held = self.iter().filter(|(_, state)| **state == ContributionState::Held);
        held.map(|(number, _)| create_payload(*number).get_payload_id())
    }

    fn is_arriving(self, _: &BlobRef) -> bool {
        true
    }
}

/// The model, and the implementation with real records.
#[derive(Clone)]
struct Node {
    model: Model,
    pools: Pools,
    pool_id: Hash,
    slots: Slots,
    ready: ContributionSet,
    now: Duration,
}

fn get_id(number: u8) -> Hash {
    derive_contribution_id(&create_payload(number).hash, 0)
}

const SLOT_NAMES: [&str; 2] = ["a", "b"];

macro_rules! get_view {
    ($node:ident) => {
        PoolView {
            late_retractions: crate::publish::late_retractions::LateRetractions::get_empty(),
            now: $node.now,
            sync_time: $node.now,
            node: &$node.model.states,
            set: &$node.pools.get_pool(&$node.pool_id).unwrap().contributions,
        }
    };
}

impl Node {
    /// Returns a node that serves contribution 1 in slot 0, and contribution 2 in slot 1.
    fn new() -> Self {
        let (pool_id, creation) = create_pool_record(create_payload(0));
        let (model, pools, slots, ready, now) = Default::default();
        let mut node = Self { model, pools, pool_id, slots, ready, now };
        node.apply_record(&creation);
        for slot in 0..2 {
            node.run_events(&[Event::Push { slot }, Event::SetState { slot, age: 0, state: Held }]);
        }
        node
    }

    fn apply_record(&mut self, record: &Record) {
        for change in self.pools.apply(record) {
            if let Change::Contributions(_, change) = change {
                self.slots.apply_change(get_view!(self), change.slots, &change.contribution_ids);
            }
        }
    }

    /// Writes one batch that gives each listed slot its contribution, unless it has that already.
    fn write_slots(&mut self, selections: &[(usize, Option<u8>)], is_rollback: bool) -> Option<()> {
        let (set, mut writes) = (get_view!(self).set, Vec::new());
        for &(index, number) in selections {
            let live = self.model.get_live(&self.model.slots[index]);
            number.is_none_or(|number| self.model.states[&number] != Retracted).then_some(())?;
            if number != live {
                let name = SlotName::Named(SLOT_NAMES[index].into());
                let action = number.map_or(SlotAction::Deselect, |_| SlotAction::Select);
                let (key, id) = (SlotKey { team: "t".into(), name }, get_id(number.or(live)?));
                writes.push(set.create_minor_write(key, action, id, Weight::ONE));
                self.model.slots[index].writes.push((number, is_rollback));
            }
        }
        let write_id =
            if is_rollback { derive_rollback_id(Hash::default()) } else { Hash::default() };
        let part = split_batch(self.pool_id, write_id, writes).pop()?;
        self.apply_record(&Record::new(1, &Operation::WriteSlots(part)));
        Some(())
    }

    /// Returns `None` if the event is impossible or changes nothing.
    fn apply_event(&mut self, event: Event) -> Option<()> {
        for (index, slot) in self.model.slots.iter_mut().enumerate() {
            let winner = slot.writes.last().and_then(|write| write.0);
            slot.precedes_rollback = match event {
                Event::RollBack { .. } => true,
                Event::Restart => false,
                Event::Push { slot } | Event::Deactivate { slot } if slot == index => false,
                _ => {
                    slot.precedes_rollback
                        && winner.is_some_and(|number| self.model.states[&number] != Held)
                }
            };
        }
        match event {
            Event::Push { slot } => {
                let number = self.model.states.len() as u8 + 1;
                self.model.states.insert(number, Pending);
                self.model.slots[slot].writes.push((Some(number), false));
                let selections = [(SLOT_NAMES[slot], create_payload(number))];
                let records = create_slot_records(&self.pools, self.pool_id, &selections);
                records.iter().for_each(|record| self.apply_record(record));
            }
            Event::Deactivate { slot } => self.write_slots(&[(slot, None)], false)?,
            Event::RollBack { keeps_second_slot } => {
                self.write_slots(&[(0, Some(1)), (1, keeps_second_slot.then_some(2))], true)?
            }
            Event::SetState { slot, age, state } => {
                let number = self.model.slots[slot].writes.iter().nth_back(age)?.0?;
                let old_state = self.model.states.insert(number, state)?;
                (old_state != state && old_state != Retracted).then_some(())?;
                if state == Retracted {
                    self.apply_record(&create_retraction_record(
                        self.pool_id,
                        create_payload(number),
                    ));
                } else if state == Held || old_state == Held {
                    self.slots.update_contribution(get_view!(self), &get_id(number));
                }
            }
            Event::Restart => {
                self.model.restart_node();
                let last_version = std::mem::take(&mut self.slots).into_last_version();
                self.slots = Slots::new(get_view!(self), last_version);
                self.ready = ContributionSet::default();
            }
        }
        self.now += 2 * UNAVAILABLE_TIMEOUT;
        self.slots.check_timeouts(get_view!(self));
        Some(())
    }

    /// Makes `ready` the set of a new job, unless a slot permits none.
    fn start_job(&mut self) -> Option<()> {
        let (view, ids) = (get_view!(self), self.slots.take_affected_ids());
        let entries = ids.iter().filter_map(|id| self.slots.get_next_entry(view.set, id));
        self.ready.apply_changes(ids.iter().copied(), entries);
        (!self.slots.is_blocked()).then_some(())?;
        self.slots.record_job(view, &Default::default());
        Some(())
    }

    /// Publishes the next version like a publisher whose merges take no time.
    fn publish_version(&mut self) -> Option<Numbers> {
        self.start_job()?;
        self.slots.record_publication(get_view!(self), &self.ready);
        Some(self.ready.iter().map(|entry| entry.payload_hash.0[0]).collect())
    }

    /// Returns the version after the last event of `history`, which must be the model's.
    fn check_version(&mut self, history: &[Event]) -> Option<Numbers> {
        let version = self.publish_version();
        assert_eq!(version, self.model.publish_version(), "{history:?}\n{:?}", self.model);
        version
    }

    fn run_events(&mut self, events: &[Event]) -> Option<Vec<u8>> {
        let mut version = None;
        for event in events {
            self.apply_event(*event).expect("the event is possible");
            version = self.check_version(events);
        }
        version.map(Vec::from_iter)
    }

    /// Checks every continuation of `history` with up to `depth` events, and returns their count.
    fn check_histories(&self, history: &mut Vec<Event>, depth: usize) -> usize {
        let mut history_count = 1;
        for &event in EVENTS.iter().filter(|_| depth > 0) {
            let mut node = self.clone();
            history.push(event);
            if node.apply_event(event).is_some() {
                node.check_version(history);
                history_count += node.check_histories(history, depth - 1);
            }
            history.pop();
        }
        history_count
    }
}

const PUSH: Event = Event::Push { slot: 0 };

fn set_state(age: usize, state: ContributionState) -> Event {
    Event::SetState { slot: 0, age, state }
}

#[test]
fn every_short_history_gives_the_versions_of_the_model() {
    let history_count = Node::new().check_histories(&mut Vec::new(), 5);
    assert!(history_count > 50_000, "only {history_count} histories are possible");
}

#[test]
fn every_short_history_after_two_replacements_gives_the_versions_of_the_model() {
    let mut node = Node::new();
    let hold_second = Event::SetState { slot: 1, age: 0, state: Held };
    node.run_events(&[PUSH, set_state(0, Held), Event::Push { slot: 1 }, hold_second]);
    let history_count = node.check_histories(&mut Vec::new(), 5);
    assert!(history_count > 50_000, "only {history_count} histories are possible");
}

#[test]
fn the_retraction_of_a_replaced_contribution_leaves_the_latest_held_one() {
    let skipped = [PUSH, PUSH, set_state(1, Retracted)];
    assert_eq!(Node::new().run_events(&skipped), Some(vec![1, 2]));
    let served = [PUSH, set_state(0, Held), PUSH, set_state(1, Retracted)];
    assert_eq!(Node::new().run_events(&served), Some(vec![1, 2]));
}

#[test]
fn no_contribution_returns_from_before_the_slot_was_empty() {
    for emptying in [set_state(0, Retracted), Event::Deactivate { slot: 0 }] {
        for last_events in [&[][..], &[Event::Restart, set_state(0, RefusedByDisk)]] {
            let mut node = Node::new();
            node.run_events(&[PUSH, emptying, PUSH, set_state(0, Held), PUSH]);
            node.run_events(last_events);
            assert_eq!(node.run_events(&[set_state(1, Retracted)]).unwrap_or(vec![2]), [2]);
        }
    }
}

#[test]
fn an_unavailable_winner_leaves_the_same_predecessor_whatever_the_node_has_served() {
    let lose_winner = set_state(0, Unavailable);
    assert_eq!(Node::new().run_events(&[PUSH, lose_winner]), Some(vec![1, 2]));
    let served_winner = [PUSH, set_state(0, Held), lose_winner];
    assert_eq!(Node::new().run_events(&served_winner), Some(vec![1, 2]));
    let served_empty = [PUSH, set_state(0, Retracted), PUSH, lose_winner];
    let mut node = Node::new();
    assert_eq!(node.run_events(&served_empty), Some(vec![1, 2]));
    assert_eq!(node.run_events(&[set_state(0, Pending)]), Some(vec![1, 2]));
    let deactivated = [Event::Deactivate { slot: 0 }, PUSH, lose_winner];
    assert_eq!(Node::new().run_events(&deactivated), Some(vec![2]));
}

#[test]
fn a_start_fetches_and_awaits_the_predecessor_of_an_unavailable_winner() {
    let mut node = Node::new();
    node.run_events(&[PUSH; 8]);
    let list_fetched = |node: &Node| {
        let is_fetching =
            |number: &u8| node.slots.is_fetching(get_view!(node).set, &get_id(*number));
        Vec::from_iter((4..=10).filter(is_fetching))
    };
    assert_eq!(node.run_events(&[Event::Restart, set_state(0, Unavailable)]), None);
    assert_eq!(list_fetched(&node), [9, 10]);
    assert_eq!(node.run_events(&[set_state(1, Unavailable)]), None);
    assert_eq!(list_fetched(&node), [6, 7, 8, 9, 10]);
    assert_eq!(node.run_events(&[set_state(2, Held)]), Some(vec![2, 8]));
    assert_eq!(list_fetched(&node), [9, 10]);
    assert_eq!(node.run_events(&[set_state(1, Held)]), Some(vec![2, 9]));
}

#[test]
fn a_retraction_uncovers_a_held_contribution_after_any_number_of_replacements() {
    let mut node = Node::new();
    node.run_events(&[PUSH, set_state(0, Held)]);
    node.run_events(&[PUSH; 200]);
    assert_eq!(node.run_events(&[set_state(200, Retracted)]), Some(vec![1, 2]));
}

/// Returns a node that serves contribution 3, which was deactivated after 4 had replaced it.
fn create_node_with_kept_contribution() -> Node {
    let mut node = Node::new();
    node.run_events(&[PUSH, set_state(0, Held), PUSH]);
    let memberships = get_view!(node).set.list_memberships(&get_id(3));
    let heads = vec![memberships[0].compute_own_head()];
    let keep = Keep { pool_id: node.pool_id, contribution_id: get_id(3), heads };
    node.apply_record(&Record::new(1, &Operation::Keep(keep)));
    node
}

#[test]
fn a_contribution_that_was_deactivated_after_its_replacement_stays_until_its_successor_is_held() {
    let mut node = create_node_with_kept_contribution();
    assert_eq!(node.publish_version().map(Vec::from_iter), Some(vec![2, 3]));
    assert_eq!(node.run_events(&[Event::Restart, set_state(0, RefusedByDisk)]), Some(vec![2, 3]));
    assert_eq!(node.run_events(&[set_state(0, Held)]), Some(vec![2, 4]));
}

#[test]
fn a_contribution_that_was_deactivated_after_its_replacement_does_not_return() {
    let mut node = create_node_with_kept_contribution();
    for state in [Unavailable, Pending] {
        node.apply_event(set_state(0, state));
        assert_eq!(node.publish_version().map(Vec::from_iter), Some(vec![1, 2]));
    }
}

/// Replaces contribution `number` in `key` by the pending contribution 9, and then deactivates it.
fn replace_and_deactivate(node: &mut Node, key: SlotKey, number: u8) {
    let (pool_id, contribution_id) = (node.pool_id, get_id(number));
    node.model.states.insert(9, Pending);
    let (payload, weight) = (create_payload(9), Weight::ONE);
    let add = Add { pool_id, payload, revision: 0, weight, team: "t".into(), label: None };
    let stage = Operation::Stage(Stage { add, slot: key.name.clone() });
    let set = get_view!(node).set;
    let heads = vec![set.list_memberships(&contribution_id)[0].compute_own_head()];
    let writes = vec![set.create_major_write(key, get_id(9), weight)];
    let write = Operation::WriteSlots(split_batch(pool_id, Hash([9; 32]), writes).remove(0));
    for operation in [stage, write, Operation::Keep(Keep { pool_id, contribution_id, heads })] {
        node.apply_record(&Record::new(1, &operation));
    }
}

#[test]
fn a_plain_push_that_is_replaced_and_deactivated_during_its_merge_stays_until_its_successor_is_held()
 {
    for is_in_job in [true, false] {
        let mut node = Node::new();
        node.model.states.insert(3, Held);
        node.apply_record(&create_add_record(node.pool_id, create_payload(3)));
        if is_in_job {
            node.start_job();
        }
        let key = SlotKey { team: "t".into(), name: SlotName::Implicit(get_id(3)) };
        replace_and_deactivate(&mut node, key, 3);
        node.slots.record_publication(get_view!(node), &node.ready);
        let expected = if is_in_job { vec![1, 2, 3] } else { vec![1, 2] };
        assert_eq!(node.publish_version().map(Vec::from_iter), Some(expected));

        node.model.states.insert(9, Held);
        node.slots.update_contribution(get_view!(node), &get_id(9));
        assert_eq!(node.publish_version().map(Vec::from_iter), Some(vec![1, 2, 9]));
    }
}

#[test]
fn a_plain_push_that_is_moved_replaced_and_deactivated_at_once_stays_until_its_successor_is_held() {
    // The slot `a` has contribution 1, and the slot `c` is new.
    for (name, other_numbers) in [("a", &[2][..]), ("c", &[1, 2])] {
        for is_merging in [false, true] {
            let mut node = Node::new();
            node.model.states.insert(3, Held);
            node.apply_record(&create_add_record(node.pool_id, create_payload(3)));
            if is_merging {
                node.start_job();
            } else {
                node.publish_version();
            }
            let records =
                create_slot_records(&node.pools, node.pool_id, &[(name, create_payload(3))]);
            records.iter().for_each(|record| node.apply_record(record));
            let key = SlotKey { team: "t".into(), name: SlotName::Named(name.into()) };
            replace_and_deactivate(&mut node, key, 3);
            if is_merging {
                node.slots.record_publication(get_view!(node), &node.ready);
            }
            let version = node.publish_version().map(Vec::from_iter);
            assert_eq!(version, Some([other_numbers, &[3]].concat()), "{name}, {is_merging}");

            node.model.states.insert(9, Held);
            node.slots.update_contribution(get_view!(node), &get_id(9));
            let version = node.publish_version().map(Vec::from_iter);
            assert_eq!(version, Some([other_numbers, &[9]].concat()));
        }
    }
}

#[test]
fn a_waiting_rollback_drops_no_plain_push_whose_move_has_not_arrived() {
    // The slot `a` has contribution 1, and the slot `c` is new.
    for (name, other_numbers) in [("a", &[][..]), ("c", &[1])] {
        let mut node = Node::new();
        node.model.states.extend([(3, Held), (4, Held), (5, Pending)]);
        node.apply_record(&create_add_record(node.pool_id, create_payload(3)));
        let replacement =
            create_slot_records(&node.pools, node.pool_id, &[("b", create_payload(4))]);
        replacement.iter().for_each(|record| node.apply_record(record));
        assert_eq!(node.publish_version().map(Vec::from_iter), Some(vec![1, 3, 4]));
        node.model.states.insert(2, Pending);
        node.slots.update_contribution(get_view!(node), &get_id(2));

        let mut entry_node = node.clone();
        let moves = create_slot_records(&node.pools, node.pool_id, &[(name, create_payload(3))]);
        moves.iter().for_each(|record| entry_node.apply_record(record));
        let later =
            create_slot_records(&entry_node.pools, node.pool_id, &[(name, create_payload(5))]);
        later.iter().for_each(|record| entry_node.apply_record(record));
        let writes = [(name, 3), ("b", 2)].map(|(name, number)| {
            let key = SlotKey { team: "t".into(), name: SlotName::Named(name.into()) };
            let set = get_view!(entry_node).set;
            set.create_minor_write(key, SlotAction::Select, get_id(number), Weight::ONE)
        });
        let parts = split_batch(node.pool_id, derive_rollback_id(Hash::default()), writes.into());
        node.apply_record(&Record::new(1, &Operation::WriteSlots(parts[0].clone())));
        assert_eq!(node.publish_version(), None, "{name}");

        moves.iter().for_each(|record| node.apply_record(record));
        let version = node.publish_version().map(Vec::from_iter);
        assert_eq!(version, Some([other_numbers, &[3, 4]].concat()), "{name}");
        node.model.states.insert(2, Held);
        node.slots.update_contribution(get_view!(node), &get_id(2));
        let version = node.publish_version().map(Vec::from_iter);
        assert_eq!(version, Some([other_numbers, &[2, 3]].concat()), "{name}");
    }
}

#[test]
fn a_deactivated_contribution_that_another_slot_has_served_does_not_enter_a_slot() {
    let mut node = Node::new();
    node.model.states.insert(9, Pending);
    for number in [1, 9] {
        let records =
            create_slot_records(&node.pools, node.pool_id, &[("c", create_payload(number))]);
        records.iter().for_each(|record| node.apply_record(record));
    }
    node.write_slots(&[(0, None)], false);
    let heads = vec![get_view!(node).set.list_memberships(&get_id(1))[1].compute_own_head()];
    let keep = Keep { pool_id: node.pool_id, contribution_id: get_id(1), heads };
    node.apply_record(&Record::new(1, &Operation::Keep(keep)));
    assert_eq!(node.publish_version(), Some([2].into()));
}

#[test]
fn the_cost_of_a_record_does_not_grow_with_the_history_of_its_slot() {
    for events in [&[PUSH][..], &[PUSH, set_state(0, Held)]] {
        let mut node = Node::new();
        let count_state_reads = |node: &mut Node, push_count| {
            for _ in 0..push_count {
                node.run_events(events);
            }
            node.run_events(&[PUSH; 70]);
            STATE_READ_COUNT.set(0);
            node.run_events(&[PUSH]);
            STATE_READ_COUNT.get()
        };
        assert_eq!(count_state_reads(&mut node, 10), count_state_reads(&mut node, 100));
    }
}

#[test]
fn the_predecessor_of_an_unavailable_winner_is_found_behind_any_number_of_unavailable_ones() {
    let mut node = Node::new();
    node.run_events(&[PUSH; 200]);
    for age in 0..150 {
        node.run_events(&[set_state(age, Unavailable)]);
        let predecessor_id = get_id(201 - age as u8);
        assert!(node.slots.is_fetching(get_view!(node).set, &predecessor_id), "age {age}");
    }
    assert_eq!(node.run_events(&[set_state(150, Held)]), Some(vec![2, 52]));
}

#[test]
fn a_start_waits_for_the_winner_unless_the_disk_refuses_it() {
    let mut node = Node::new();
    assert_eq!(node.run_events(&[PUSH, Event::Restart]), None);
    assert_eq!(node.run_events(&[set_state(0, RefusedByDisk)]), Some(vec![1, 2]));
    assert_eq!(node.run_events(&[set_state(1, Unavailable), Event::Restart]), None);
    assert_eq!(node.slots.find_refused_payload(), Some(create_payload(3).get_payload_id()));
}

#[test]
fn the_unavailable_contributions_of_a_published_rollback_do_not_wait_for_each_other() {
    let mut node = Node::new();
    let set_second = |age, state| Event::SetState { slot: 1, age, state };
    node.run_events(&[PUSH, set_state(0, Held), set_state(1, Unavailable)]);
    node.run_events(&[Event::Push { slot: 1 }, set_second(0, Held), set_second(1, Unavailable)]);
    node.run_events(&[Event::RollBack { keeps_second_slot: true }]);
    let returns = [set_second(0, Pending), set_state(0, Held)];
    assert_eq!(node.run_events(&returns), Some(vec![1, 4]));
}

#[test]
fn a_second_rollback_is_not_published_without_the_first() {
    let mut node = Node::new();
    node.run_events(&[PUSH, set_state(0, Held), set_state(1, Pending)]);
    let rollbacks = [true, false].map(|keeps_second_slot| Event::RollBack { keeps_second_slot });
    assert_eq!(node.run_events(&rollbacks), Some(vec![2, 3]));
    assert_eq!(node.run_events(&[set_state(0, Held)]), Some(vec![1]));
}

#[test]
fn a_first_version_has_the_deactivations_of_a_rollback_that_was_stored_at_the_start() {
    let mut node = Node::new();
    node.run_events(&[PUSH, set_state(0, Held), set_state(1, Pending)]);
    node.write_slots(&[(1, None)], true);
    node.apply_event(Event::Restart);
    node.write_slots(&[(0, Some(1))], true);
    assert_eq!(node.publish_version(), None);
    let mut full_node = node.clone();
    full_node.apply_event(set_state(0, RefusedByDisk));
    assert_eq!(full_node.publish_version().map(Vec::from_iter), Some(vec![2, 3]));
    node.apply_event(set_state(0, Held));
    assert_eq!(node.publish_version().map(Vec::from_iter), Some(vec![1]));
}

#[test]
#[should_panic(expected = "has a part of a rollback")]
fn a_first_version_on_a_full_disk_has_all_or_none_of_a_rollback() {
    let mut node = Node::new();
    node.write_slots(&[(1, None)], false);
    assert_eq!(node.run_events(&[PUSH, set_state(0, Held)]), Some(vec![3]));
    node.apply_event(Event::Push { slot: 1 });
    node.apply_event(Event::SetState { slot: 1, age: 0, state: Held });
    node.apply_event(PUSH);
    node.apply_event(set_state(0, Held));
    node.apply_event(PUSH);
    node.apply_event(set_state(0, Held));
    node.write_slots(&[(0, Some(5)), (1, None)], true);
    node.apply_event(Event::Restart);
    node.write_slots(&[(0, Some(1))], true);
    node.apply_event(set_state(0, RefusedByDisk));
    let version = Vec::from_iter(node.publish_version().unwrap());
    let written_sets = [&[3][..], &[3, 4], &[4, 5], &[4, 6], &[5]];
    assert!(written_sets.contains(&&version[..]), "{version:?} has a part of a rollback");
}

#[test]
fn a_published_rollback_delays_no_later_one_after_its_contribution_is_retracted() {
    let mut node = Node::new();
    node.run_events(&[PUSH, set_state(0, Held), Event::RollBack { keeps_second_slot: true }]);
    assert_eq!(node.run_events(&[PUSH, set_state(1, Retracted)]), Some(vec![2, 3]));
    node.write_slots(&[(1, None)], true);
    // The rollback waits for the missing winner, but not for a push that follows it.
    node.model.slots[0].precedes_rollback = true;
    assert_eq!(node.check_version(&[]).map(Vec::from_iter), Some(vec![2, 3]));
    node.now += UNAVAILABLE_TIMEOUT;
    assert_eq!(node.run_events(&[PUSH]), Some(vec![3]));
}

#[test]
fn a_slot_that_was_served_empty_shows_no_contribution_from_before_that() {
    let mut node = Node::new();
    let history = [PUSH, Event::Deactivate { slot: 0 }, PUSH, PUSH, set_state(0, Held), PUSH];
    node.run_events(&history);
    let empty = node.run_events(&[set_state(1, Retracted)]);
    assert!(empty.is_some());
    assert_eq!(node.run_events(&[set_state(2, Held)]), empty);
}

#[test]
fn a_slot_advances_under_replacements_that_are_faster_than_transfers() {
    let mut node = Node::new();
    node.run_events(&[PUSH; 3]);
    let is_fetching = |number| node.slots.is_fetching(get_view!(node).set, &get_id(number));
    assert_eq!([3, 4, 5].map(is_fetching), [true, false, true]);
    assert_eq!(node.run_events(&[set_state(2, Held)]), Some(vec![2, 3]));
    node.run_events(&[PUSH; 200]);
    assert!(node.slots.is_fetching(get_view!(node).set, &get_id(4)));
    assert_eq!(node.run_events(&[set_state(201, Held)]), Some(vec![2, 4]));
}

#[test]
fn a_slot_keeps_its_contribution_through_any_number_of_missed_replacements() {
    let mut node = Node::new();
    node.run_events(&[PUSH; 200]);
    assert_eq!(node.run_events(&[Event::Restart, set_state(0, RefusedByDisk)]), Some(vec![1, 2]));
    assert_eq!(node.run_events(&[set_state(0, Held)]), Some(vec![2, 202]));
    assert!(node.slots.unsettled.is_empty());
}

#[test]
fn a_deactivation_that_a_stopped_node_has_missed_counts_after_any_number_of_replacements() {
    let mut node = Node::new();
    for event in [Event::Deactivate { slot: 0 }].into_iter().chain([PUSH; 200]) {
        node.apply_event(event);
    }
    assert_eq!(node.run_events(&[Event::Restart, set_state(0, RefusedByDisk)]), None);
}

#[test]
fn a_write_is_published_with_the_first_job_that_has_it_or_a_later_one() {
    let mut node = Node::new();
    node.apply_event(PUSH);
    let key = SlotKey { team: "t".into(), name: SlotName::Named("a".into()) };
    let write = get_view!(node).set.get_head_write(&key).unwrap().clone();
    node.slots.record_job(get_view!(node), &Default::default());
    node.apply_event(PUSH);
    node.apply_event(set_state(0, Held));
    node.slots.record_publication(get_view!(node), &node.ready);
    assert!(!node.slots.is_write_published(&write));
    node.publish_version();
    assert!(node.slots.is_write_published(&write));
}

/// Returns the records of a team's push to slot 0, whose write id repeats `number`.
fn create_team_push(node: &Node, number: u8) -> Vec<Record> {
    let selections = [(SLOT_NAMES[0], create_payload(number))];
    let mut records = create_slot_records(&node.pools, node.pool_id, &selections);
    let Some(Operation::WriteSlots(part)) = records.pop().unwrap().decode_operation() else {
        panic!("the last record must be a `WriteSlots`");
    };
    let part = split_batch(node.pool_id, Hash([number; 32]), part.writes).remove(0);
    records.push(Record::with_details(5, &Operation::WriteSlots(part), 0u32));
    records
}

#[test]
fn a_restriction_that_precedes_the_replacement_empties_the_slot_only_through_a_job() {
    for (has_timed_out, expected) in [(false, vec![2, 3]), (true, vec![2])] {
        let mut node = Node::new();
        node.model.states.extend([(3, Held), (4, Pending)]);
        create_team_push(&node, 3).iter().for_each(|record| node.apply_record(record));
        assert_eq!(node.publish_version(), Some([2, 3].into()));

        let replacement = create_team_push(&node, 4);
        let (pool_id, payload_hash) = (node.pool_id, create_payload(3).hash);
        let restriction = Operation::RestrictActivation { pool_id, payload_hash, sequence: 1 };
        let prerequisites = vec![BatchPrefix::from_write_id(&Hash([4; 32]))];
        node.apply_record(&Record::with_details(6, &restriction, prerequisites));
        if has_timed_out {
            node.start_job().unwrap();
        }
        replacement.iter().for_each(|record| node.apply_record(record));
        if has_timed_out {
            node.slots.record_publication(get_view!(node), &node.ready);
        }
        assert_eq!(node.publish_version().map(Vec::from_iter), Some(expected));
    }
}

#[test]
fn a_cancelled_winner_does_not_stay_for_a_later_push() {
    let mut node = Node::new();
    node.model.states.extend([(3, Held), (4, Pending)]);
    create_team_push(&node, 3).iter().for_each(|record| node.apply_record(record));
    assert_eq!(node.publish_version(), Some([2, 3].into()));
    let (pool_id, payload_hash) = (node.pool_id, create_payload(3).hash);
    let restriction = Operation::RestrictActivation { pool_id, payload_hash, sequence: 1 };
    node.apply_record(&Record::new(6, &restriction));
    create_team_push(&node, 4).iter().for_each(|record| node.apply_record(record));
    assert_eq!(node.publish_version(), Some([2].into()));
}
