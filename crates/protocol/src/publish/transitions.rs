//! The slots of one pool whose heads are not published yet.
//!
//! Until a head's payload is held, its slot **shows** what it selected before. The writes of one
//! batch form a **step**, and are shown together. A later write to a slot is a step of its own, so
//! it never waits for an earlier one.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use mergemesh_crdt::{AppliedWrite, Selection, SlotChange, SlotKey, SlotOrder};
use mergemesh_types::{Hash, defects::Defect};

#[derive(Default)]
pub(super) struct Transitions {
    slots: BTreeMap<SlotKey, Transition>,
    steps: BTreeMap<u64, Step>,
    last_step_number: u64,
    /// The slots whose `shown_order` no job has yet, and those of the last job until it is published.
    unmerged: Vec<(SlotKey, SlotOrder)>,
    unpublished: Vec<(SlotKey, SlotOrder)>,
}

struct Transition {
    shown: Option<Selection>,
    shown_order: SlotOrder,
    published_order: SlotOrder,
    head_order: SlotOrder,
    /// The steps that have a write to the slot, the oldest first.
    step_numbers: Vec<u64>,
}

struct Step {
    /// The writes whose payloads are missing, or have not been checked.
    waiting: BTreeMap<SlotKey, Arc<AppliedWrite>>,
    ready: Vec<Arc<AppliedWrite>>,
    start_time: Duration,
}

impl Transitions {
    /// Returns what the slot shows instead of its head.
    pub fn get_shown(&self, slot: &SlotKey) -> Option<Option<Selection>> {
        self.slots.get(slot).map(|transition| transition.shown)
    }

    /// Returns whether the published version reflects `write`, which must have been applied, or a
    /// later write of its slot.
    pub fn is_published(&self, write: &AppliedWrite) -> bool {
        self.slots.get(&write.write.slot).is_none_or(|slot| slot.published_order >= write.order)
    }

    pub fn has_steps(&self) -> bool {
        !self.steps.is_empty()
    }

    pub fn has_unpublished_writes(&self) -> bool {
        !self.unmerged.is_empty() || !self.unpublished.is_empty()
    }

    /// Returns whether a step waits for the contribution, to show it in `slot`.
    pub fn is_pending(&self, slot: &SlotKey, contribution_id: &Hash) -> bool {
        let numbers = self.slots.get(slot).into_iter().flat_map(|slot| &slot.step_numbers);
        let mut writes = numbers.filter_map(|number| self.steps.get(number)?.waiting.get(slot));
        writes.any(|applied| applied.write.contribution_id == *contribution_id)
    }

    /// Starts the step of new heads.
    ///
    /// If payloads arrive more slowly than a team replaces them, waiting only for the head would
    /// show none. So a slot's oldest step stays, if it has no other slot and `is_arriving`.
    pub fn start_step(
        &mut self,
        changes: Vec<SlotChange>,
        now: Duration,
        is_arriving: impl Fn(&Hash) -> bool,
    ) {
        self.last_step_number += 1;
        let mut waiting = BTreeMap::new();
        for SlotChange { previous_selection, previous_order, head } in changes {
            let slot = &head.write.slot;
            let transition = self.slots.entry(slot.clone()).or_insert_with(|| Transition {
                shown: previous_selection.filter(|_| !Defect::DropBeforeFetch.is_active()),
                shown_order: previous_order,
                published_order: previous_order,
                head_order: head.order,
                step_numbers: Vec::new(),
            });
            transition.head_order = head.order;
            let mut has_single_step = false;
            transition.step_numbers.retain(|number| {
                let Some(step) = self.steps.get_mut(number) else { return false };
                let Some(id) = step.waiting.get(slot).map(|applied| applied.write.contribution_id)
                else {
                    return true;
                };
                let is_single = step.waiting.len() + step.ready.len() == 1;
                if is_single && is_arriving(&id) && !std::mem::replace(&mut has_single_step, true) {
                    return true;
                }
                step.waiting.remove(slot);
                false
            });
            transition.step_numbers.push(self.last_step_number);
            waiting.insert(slot.clone(), head);
        }
        if !waiting.is_empty() {
            let step = Step { waiting, ready: Vec::new(), start_time: now };
            self.steps.insert(self.last_step_number, step);
        }
    }

    /// Shows the steps whose selections are all settled, and returns the contributions that this
    /// affects. `is_settled` gets a contribution id and the start time of its step.
    pub fn advance_steps(&mut self, is_settled: impl Fn(&Hash, Duration) -> bool) -> Vec<Hash> {
        let is_finished = |_: &u64, step: &mut Step| {
            let start_time = step.start_time;
            let is_ready = |write: &AppliedWrite| {
                write
                    .get_selection()
                    .is_none_or(|selected| is_settled(&selected.contribution_id, start_time))
            };
            let checked_count = step.ready.len();
            while let Some(entry) = step.waiting.first_entry()
                && is_ready(entry.get())
            {
                step.ready.push(entry.remove());
            }
            if step.waiting.is_empty() {
                // A payload may have been lost while the step waited for another.
                for write in step.ready.extract_if(..checked_count, |write| !is_ready(write)) {
                    let slot = &write.write.slot;
                    if self.slots.get(slot).is_some_and(|slot| slot.head_order == write.order) {
                        step.waiting.insert(slot.clone(), write);
                    }
                }
            }
            step.waiting.is_empty()
        };
        let finished: Vec<_> = self.steps.extract_if(.., is_finished).collect();
        let mut contribution_ids = Vec::new();
        for (number, step) in finished {
            step.ready
                .iter()
                .for_each(|write| self.show_write(number, write, &mut contribution_ids));
        }
        contribution_ids
    }

    fn show_write(&mut self, step_number: u64, write: &AppliedWrite, affected_ids: &mut Vec<Hash>) {
        let slot = &write.write.slot;
        affected_ids.push(write.write.contribution_id);
        let transition = self.slots.get_mut(slot).filter(|slot| slot.shown_order < write.order);
        let Some(transition) = transition else { return };
        affected_ids.extend(transition.shown.map(|shown| shown.contribution_id));
        (transition.shown, transition.shown_order) = (write.get_selection(), write.order);
        for number in transition.step_numbers.extract_if(.., |number| *number <= step_number) {
            self.steps.entry(number).and_modify(|overtaken| drop(overtaken.waiting.remove(slot)));
        }
        self.unmerged.push((slot.clone(), write.order));
    }

    /// Notes that a job has what the slots show now.
    pub fn record_job(&mut self) {
        self.unpublished.append(&mut self.unmerged);
    }

    /// Notes that the set of the last job is published.
    pub fn record_publication(&mut self) {
        for (slot, order) in self.unpublished.drain(..) {
            let Some(transition) = self.slots.get_mut(&slot) else { continue };
            transition.published_order = order;
            if order == transition.head_order {
                self.slots.remove(&slot);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_crdt::{BatchKey, SlotAction, SlotName, SlotWrite};
    use mergemesh_types::Weight;

    use super::*;

    fn create_slot(name: &str) -> SlotKey {
        SlotKey { team: "a".into(), name: SlotName::Named(name.into()) }
    }

    /// Contribution `number` is selected by the write of order `number`.
    fn create_write(name: &str, number: u8) -> Arc<AppliedWrite> {
        let write = SlotWrite {
            slot: create_slot(name),
            observed_head: Hash::default(),
            previous_id: None,
            major: number.into(),
            minor: 0,
            action: SlotAction::Select,
            contribution_id: Hash([number; 32]),
            weight: Weight::ONE,
        };
        let order = write.compute_order(&Hash::default());
        Arc::new(AppliedWrite { order, batch: BatchKey::default(), write })
    }

    /// Every slot starts with contribution 1.
    fn start_step(transitions: &mut Transitions, heads: &[(&str, u8)], is_arriving: bool) {
        let changes = heads.iter().map(|&(name, number)| SlotChange {
            previous_selection: create_write(name, 1).get_selection(),
            previous_order: create_write(name, 1).order,
            head: create_write(name, number),
        });
        transitions.start_step(changes.collect(), Duration::ZERO, |_| is_arriving);
    }

    fn list_shown<const COUNT: usize>(
        transitions: &mut Transitions,
        held: &[u8],
        names: [&str; COUNT],
    ) -> [u8; COUNT] {
        transitions.advance_steps(|id, _| held.contains(&id.0[0]));
        names.map(|name| {
            transitions.get_shown(&create_slot(name)).flatten().unwrap().contribution_id.0[0]
        })
    }

    #[test]
    fn shows_a_batch_together_and_a_later_write_without_it() {
        let mut transitions = Transitions::default();
        start_step(&mut transitions, &[("a", 2), ("b", 3), ("c", 4)], true);
        assert_eq!(list_shown(&mut transitions, &[2, 4], ["a", "b", "c"]), [1, 1, 1]);
        start_step(&mut transitions, &[("a", 5)], true);
        assert_eq!(list_shown(&mut transitions, &[2, 4, 5], ["a", "b", "c"]), [5, 1, 1]);
        assert_eq!(list_shown(&mut transitions, &[2, 3, 4, 5], ["a", "b", "c"]), [5, 3, 4]);
        assert!(!transitions.has_steps());
    }

    #[test]
    fn waits_again_for_a_payload_that_is_lost_before_its_batch_is_shown() {
        let mut transitions = Transitions::default();
        start_step(&mut transitions, &[("a", 2), ("b", 3)], true);
        for (held, expected) in [(&[2][..], [1, 1]), (&[3], [1, 1]), (&[2, 3], [2, 3])] {
            assert_eq!(list_shown(&mut transitions, held, ["a", "b"]), expected);
        }
    }

    #[test]
    fn advances_under_replacements_that_are_faster_than_transfers() {
        let mut transitions = Transitions::default();
        (2..=4).for_each(|number| start_step(&mut transitions, &[("a", number)], true));
        let is_pending = |number| transitions.is_pending(&create_slot("a"), &Hash([number; 32]));
        assert_eq!([2, 3, 4].map(is_pending), [true, false, true]);
        assert_eq!(list_shown(&mut transitions, &[2], ["a"]), [2]);
        start_step(&mut transitions, &[("a", 5)], false);
        assert_eq!(list_shown(&mut transitions, &[2, 4], ["a"]), [2]);
    }

    #[test]
    fn a_write_is_published_with_the_first_job_that_shows_it_or_a_later_one() {
        let mut transitions = Transitions::default();
        (2..=3).for_each(|number| start_step(&mut transitions, &[("a", number)], true));
        transitions.record_job();
        assert_eq!(list_shown(&mut transitions, &[3], ["a"]), [3]);
        transitions.record_publication();
        assert!(!transitions.is_published(&create_write("a", 2)));
        transitions.record_job();
        transitions.record_publication();
        assert!(transitions.is_published(&create_write("a", 2)));
        assert_eq!(transitions.get_shown(&create_slot("a")), None);
        transitions.advance_steps(|_, _| false);
        assert!(!transitions.has_steps());
    }
}
