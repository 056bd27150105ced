//! The seeded schedule of a workload with slots. An operation needs no state of its driver, so any
//! driver can send it.

use rand::{RngExt, distr::Distribution, rngs::Xoshiro256PlusPlus};

use crate::{
    clock::{Micros, to_micros},
    config::Workload,
    deltas::DeltaKey,
    schedule::{Action, build_zipf},
};

const CHANNEL_COUNT: u32 = 2;
/// A rollback returns to one of this many earlier versions, so it changes about that many slots.
const MAX_ROLLBACK_DEPTH: u32 = 3;
/// Draws of a slot without a recent write. The last one is used in any case.
const SLOT_DRAW_LIMIT: usize = 16;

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
    fn new(command: SlotCommand) -> Self {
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
}

pub(crate) struct SlotScheduler<'a> {
    workload: &'a Workload,
    node_count: usize,
    slots: Vec<SlotState>,
    /// Pushes since the preload or the last retraction, less those that rollbacks have undone.
    reversible_count: u32,
}

impl<'a> SlotScheduler<'a> {
    /// Delta 0 of each slot is preloaded.
    pub fn new(workload: &'a Workload, node_count: usize) -> Self {
        let slots = vec![SlotState::default(); workload.slot_count as usize];
        Self { workload, node_count, slots, reversible_count: 0 }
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

    pub fn draw_write(&mut self, rng: &mut Xoshiro256PlusPlus, offset: Micros) -> Action {
        let (workload, slot) = (self.workload, self.draw_slot(rng, offset));
        let (state, is_mixed) = (&mut self.slots[slot as usize], workload.has_mixed_writes);
        let age = if is_mixed { rng.random_range(0..3) } else { 0 };
        let index = state.last_index.saturating_sub(age);
        let (draw, kind) =
            (rng.random::<f64>(), if is_mixed { rng.random_range(0..100) } else { 0 });
        // Only a mixed workload rolls back into the preload, or past a retraction.
        let can_roll_back = is_mixed || self.reversible_count > MAX_ROLLBACK_DEPTH;
        let command = match kind {
            _ if draw < workload.rollback_fraction && can_roll_back => {
                // The benchmarks with a model shape time a rollback of 3 slots.
                let depth = match workload.model_shape {
                    Some(_) => MAX_ROLLBACK_DEPTH,
                    None => rng.random_range(1..=MAX_ROLLBACK_DEPTH),
                };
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
