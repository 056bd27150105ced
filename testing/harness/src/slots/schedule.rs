//! The seeded schedule of a workload with slots. An operation needs no state of its driver, so any
//! driver can send it.

use rand::{RngExt, distr::Distribution, rngs::Xoshiro256PlusPlus, seq::IteratorRandom};

use crate::{
    clock::{Micros, to_micros},
    config::{Workload, is_selected},
    deltas::DeltaKey,
    schedule::{Action, build_zipf},
};

const CHANNEL_COUNT: u32 = 2;
/// A rollback returns to one of this many earlier versions, so it changes about that many slots.
const MAX_ROLLBACK_DEPTH: u32 = 3;
/// Draws of a slot without a recent write. The last one is used in any case.
const SLOT_DRAW_LIMIT: usize = 16;
/// A version may have a whole burst, so a rollback may undo about this many pushes.
const MAX_UNDONE_PUSH_COUNT: u32 = 12;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SlotCommand {
    /// With `uses_replaces`, the push names the slot's served contribution instead of the slot.
    Push {
        slot: u32,
        index: u32,
        is_staged: bool,
        uses_replaces: bool,
    },
    Activate {
        slot: u32,
        index: u32,
    },
    Deactivate {
        slot: u32,
        index: u32,
    },
    /// To the version that the entry node published `depth` versions before its latest one.
    Rollback {
        depth: u32,
    },
    Promote {
        channel: u32,
    },
    PullChannel {
        channel: u32,
    },
    PullEarlierVersion {
        depth: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SlotStep {
    pub command: SlotCommand,
    /// False if the entry node supplies the head.
    pub has_head: bool,
    /// The time from the head's read to the first attempt.
    pub delay: Micros,
    /// The delay and the node of a repetition with the same head and request id.
    pub repeat: Option<(Micros, usize)>,
}

impl SlotStep {
    pub fn new(command: SlotCommand) -> Self {
        Self { command, has_head: true, delay: 0, repeat: None }
    }

    pub fn is_read(&self) -> bool {
        matches!(
            self.command,
            SlotCommand::PullChannel { .. } | SlotCommand::PullEarlierVersion { .. }
        )
    }
}

/// A mixed workload leaves every fourth slot without a name, so that only `replaces` selects it.
pub fn is_implicit_slot(workload: &Workload, slot: u32) -> bool {
    workload.has_mixed_writes && slot % 4 == 3
}

pub fn format_channel_name(channel: u32) -> String {
    format!("channel-{channel}")
}

#[derive(Clone, Copy, Default)]
struct SlotState {
    last_index: u32,
    /// The earliest offset at which the slot's last push may be followed or retracted.
    busy_until: Micros,
    /// The count of pushes to all slots up to this slot's last one, or 0 without one.
    push_number: u32,
    /// True if a retraction or a rollback may have removed delta `last_index` from the model.
    may_be_removed: bool,
}

pub(crate) struct SlotScheduler<'a> {
    workload: &'a Workload,
    node_count: usize,
    slots: Vec<SlotState>,
    /// Pushes since the preload or the last retraction, less those that rollbacks have undone.
    reversible_count: u32,
    write_count: u32,
    push_count: u32,
    is_rollback_due: bool,
}

impl<'a> SlotScheduler<'a> {
    /// Delta 0 of each slot is preloaded.
    pub fn new(workload: &'a Workload, node_count: usize) -> Self {
        let slots = vec![SlotState::default(); workload.slot_count as usize];
        let (reversible_count, write_count, push_count, is_rollback_due) = Default::default();
        Self {
            workload,
            node_count,
            slots,
            reversible_count,
            write_count,
            push_count,
            is_rollback_due,
        }
    }

    /// A mixed workload has busy slots, whose writes overlap. Otherwise a slot's writes are apart.
    fn draw_slot(&self, rng: &mut Xoshiro256PlusPlus, offset: Micros) -> u32 {
        if self.workload.has_mixed_writes {
            return build_zipf(self.slots.len()).sample(rng) as u32;
        }
        let mut slot = 0;
        for _ in 0..SLOT_DRAW_LIMIT {
            slot = rng.random_range(0..self.slots.len());
            if self.slots[slot].busy_until <= offset {
                break;
            }
        }
        slot as u32
    }

    /// Draws a slot that satisfies `predicate` and is not busy, or the closest to that.
    fn choose_slot(
        &self,
        rng: &mut Xoshiro256PlusPlus,
        offset: Micros,
        predicate: impl Fn(u32, &SlotState) -> bool,
    ) -> u32 {
        let slots = || (0..).zip(&self.slots);
        let candidates = || slots().filter(|&(slot, state)| predicate(slot, state));
        let idle = candidates().filter(|(_, state)| state.busy_until <= offset).choose(rng);
        let slot = idle.or_else(|| candidates().choose(rng)).or_else(|| slots().choose(rng));
        slot.expect("the workload has a slot").0
    }

    /// A load of adapters and checkpoints has few writes. Their kinds are spread evenly instead of
    /// drawn, so that every run times each kind, and a retraction always changes the model.
    fn draw_model_write(
        &mut self,
        rng: &mut Xoshiro256PlusPlus,
        offset: Micros,
        is_push: bool,
    ) -> Action {
        let (workload, write_index) = (self.workload, self.write_count);
        if !is_push {
            self.write_count += 1;
            // The shift puts rollbacks between retractions.
            self.is_rollback_due |= is_selected(write_index + 4, workload.rollback_fraction);
            if is_selected(write_index, workload.retraction_fraction) {
                let slot = self.choose_slot(rng, offset, |_, state| !state.may_be_removed);
                let state = &mut self.slots[slot as usize];
                (state.may_be_removed, self.reversible_count) = (true, 0);
                return Action::Retract(DeltaKey::Slot(slot, state.last_index));
            }
            if self.is_rollback_due && self.reversible_count > MAX_ROLLBACK_DEPTH {
                self.is_rollback_due = false;
                self.reversible_count -= MAX_ROLLBACK_DEPTH;
                let kept_count = self.push_count.saturating_sub(MAX_UNDONE_PUSH_COUNT);
                self.slots.iter_mut().for_each(|s| s.may_be_removed |= s.push_number > kept_count);
                let command = SlotCommand::Rollback { depth: MAX_ROLLBACK_DEPTH };
                return Action::Slot(SlotStep::new(command));
            }
        }
        // The shift gives a load of 8 pushes 2 checkpoints at a fraction of 0.2.
        let is_checkpoint = is_selected(self.push_count + 2, workload.checkpoint_fraction);
        let has_kind =
            |slot, _: &_| workload.is_checkpoint(DeltaKey::Slot(slot, 0)) == is_checkpoint;
        let slot = self.choose_slot(rng, offset, has_kind);
        self.push_count += 1;
        self.reversible_count += 1;
        let state = &mut self.slots[slot as usize];
        *state = SlotState {
            last_index: state.last_index + 1,
            busy_until: offset + to_micros(workload.min_lifetime),
            push_number: self.push_count,
            may_be_removed: false,
        };
        let index = state.last_index;
        let command = SlotCommand::Push { slot, index, is_staged: false, uses_replaces: false };
        Action::Slot(SlotStep::new(command))
    }

    /// With `is_push`, the write is a push, as in a sweep.
    pub fn draw_write(
        &mut self,
        rng: &mut Xoshiro256PlusPlus,
        offset: Micros,
        is_push: bool,
    ) -> Action {
        if self.workload.model_shape.is_some() {
            return self.draw_model_write(rng, offset, is_push);
        }
        let (workload, slot) = (self.workload, self.draw_slot(rng, offset));
        let (state, is_mixed) = (&mut self.slots[slot as usize], workload.has_mixed_writes);
        let age = if is_mixed { rng.random_range(0..3) } else { 0 };
        let index = state.last_index.saturating_sub(age);
        let (draw, kind) = match is_push {
            true => (f64::INFINITY, 0),
            false => (rng.random::<f64>(), if is_mixed { rng.random_range(0..100) } else { 0 }),
        };
        // Only a mixed workload rolls back into the preload, or past a retraction.
        let can_roll_back = is_mixed || self.reversible_count > MAX_ROLLBACK_DEPTH;
        let command = match kind {
            _ if draw < workload.rollback_fraction && can_roll_back => {
                let depth = rng.random_range(1..=MAX_ROLLBACK_DEPTH);
                self.reversible_count = self.reversible_count.saturating_sub(depth);
                SlotCommand::Rollback { depth }
            }
            _ if (0.0..workload.retraction_fraction)
                .contains(&(draw - workload.rollback_fraction)) =>
            {
                self.reversible_count = 0;
                return Action::Retract(DeltaKey::Slot(slot, index));
            }
            0..65 => {
                state.last_index += 1;
                self.reversible_count += 1;
                state.busy_until = offset + to_micros(workload.min_lifetime);
                let uses_replaces =
                    is_implicit_slot(workload, slot) || is_mixed && rng.random_bool(0.3);
                let is_staged = kind >= 55;
                SlotCommand::Push { slot, index: state.last_index, is_staged, uses_replaces }
            }
            65..80 => SlotCommand::Activate { slot, index },
            80..88 => SlotCommand::Deactivate { slot, index: state.last_index },
            _ => SlotCommand::Promote { channel: rng.random_range(0..CHANNEL_COUNT) },
        };
        let mut step = SlotStep::new(command);
        // From 20 ms, which overlaps the first request, to 10 s, which follows later writes.
        let draw_delay = |rng: &mut Xoshiro256PlusPlus| {
            rng.random_range(20_000..40_000) << rng.random_range(0..9)
        };
        if rng.random_bool(workload.repeat_fraction) {
            step.repeat = Some((draw_delay(rng), rng.random_range(0..self.node_count)));
        }
        if is_mixed && rng.random_bool(0.1) {
            step.delay = draw_delay(rng);
        } else if is_mixed && matches!(command, SlotCommand::Push { .. }) {
            step.has_head = rng.random_bool(0.8);
        }
        Action::Slot(step)
    }

    pub fn draw_read(&self, rng: &mut Xoshiro256PlusPlus) -> Action {
        let command = match if self.workload.has_mixed_writes { rng.random_range(0..3) } else { 0 }
        {
            0 => return Action::Download,
            1 => SlotCommand::PullChannel { channel: rng.random_range(0..CHANNEL_COUNT) },
            _ => SlotCommand::PullEarlierVersion { depth: 1 << rng.random_range(0..6) },
        };
        Action::Slot(SlotStep::new(command))
    }
}
