//! The seeded schedule of the training load.

use rand::{
    RngExt,
    rngs::Xoshiro256PlusPlus,
    seq::{IndexedRandom, SliceRandom},
};

use super::{TrainingRun, select_entry_node};
use crate::{
    clock::{Micros, SECOND, to_micros},
    config::Workload,
    deltas::{DeltaKey, create_rng},
    schedule::{Action, Operation, create_schedule_rng, draw_offsets},
};

const BURST_LENGTH: Micros = 3 * SECOND;
/// Draws of a burst's start. The last one is used in any case.
const BURST_DRAW_LIMIT: usize = 64;
const SWEEP_SIZE: usize = 8;
const SWEEP_LENGTH: Micros = 10 * SECOND;

#[derive(Clone, Copy, PartialEq)]
enum WriteClass {
    Push,
    SmallStep,
    Retraction,
}

struct RunState {
    slot: u32,
    run: TrainingRun,
    last_index: u32,
    is_retracted: bool,
    busy_until: Micros,
}

/// Returns the sorted offsets of each sweep's pushes. A sweep is near the middle of its interval, so
/// the first and the last two minutes of a load of 5 or 20 minutes have none, and are comparable.
pub fn list_sweeps(workload: &Workload) -> Vec<Vec<Micros>> {
    let sweep_count = workload.duration.div_duration_f64(workload.sweep_interval).round() as Micros;
    let mut rng = create_rng(workload.get_schedule_seed(), "sweeps", 0);
    let draw_sweep = |index| {
        let interval = (to_micros(workload.duration) / sweep_count).max(5);
        let length = SWEEP_LENGTH.min(interval / 5);
        let start =
            index * interval + 2 * interval / 5 + rng.random_range(0..=interval / 5 - length);
        draw_offsets(&mut rng, SWEEP_SIZE, start..start + length)
    };
    (0..sweep_count).map(draw_sweep).collect()
}

/// Returns `count` offsets, of which about `burst_write_count` are in bursts. A burst avoids the other
/// bursts and `sweep_offsets`, since their union would be a larger burst than the load specifies.
fn draw_arrivals(
    rng: &mut Xoshiro256PlusPlus,
    count: usize,
    burst_write_count: usize,
    sweep_offsets: &[Micros],
    duration: Micros,
) -> Vec<Micros> {
    let (mut offsets, length) = (Vec::new(), BURST_LENGTH.min(duration));
    while offsets.len() + 1 < burst_write_count {
        let mut start = 0;
        for _ in 0..BURST_DRAW_LIMIT {
            start = rng.random_range(0..=duration - length);
            let neighborhood = start - length..start + 2 * length;
            if !offsets.iter().chain(sweep_offsets).any(|offset| neighborhood.contains(offset)) {
                break;
            }
        }
        let size = rng.random_range(3..=5);
        offsets.extend(draw_offsets(rng, size, start..start + length));
    }
    offsets.resize_with(count, || rng.random_range(0..duration));
    offsets
}

/// Returns the sorted offsets and classes of all writes. Sweeps are part of the write rate.
fn draw_writes(rng: &mut Xoshiro256PlusPlus, workload: &Workload) -> Vec<(Micros, WriteClass)> {
    let write_count = workload.writes_per_minute * workload.duration.as_secs_f64() / 60.0;
    let count_share = |fraction: f64| (fraction * write_count).round() as usize;
    let sweeps = crate::schedule::list_sweeps(workload).concat();
    let other_count = count_share(1.0).saturating_sub(sweeps.len());
    let mut classes = vec![WriteClass::Retraction; count_share(workload.retraction_fraction)];
    classes.extend(vec![WriteClass::SmallStep; count_share(workload.training.small_step_fraction)]);
    classes.resize(other_count, WriteClass::Push);
    classes.shuffle(rng);
    let offsets = draw_arrivals(
        rng,
        other_count,
        count_share(0.5),
        &sweeps,
        to_micros(workload.duration).max(1),
    );
    let mut writes: Vec<_> = offsets.into_iter().zip(classes).collect();
    writes.extend(sweeps.into_iter().map(|offset| (offset, WriteClass::Push)));
    writes.sort_by_key(|&(offset, _)| offset);
    writes
}

/// Draws a run without a recent write by its rate, or else selects the one whose write is oldest.
fn draw_slot(
    rng: &mut Xoshiro256PlusPlus,
    states: &[RunState],
    offset: Micros,
    class: WriteClass,
) -> Option<u32> {
    let candidates = states.iter().filter(|state| match class {
        WriteClass::Retraction => !state.is_retracted,
        _ => state.run.has_small_steps == (class == WriteClass::SmallStep),
    });
    let idle: Vec<_> = candidates.clone().filter(|state| state.busy_until <= offset).collect();
    let state = idle.choose_weighted(rng, |state| state.run.write_rate).ok().copied();
    Some(state.or_else(|| candidates.min_by_key(|state| state.busy_until))?.slot)
}

/// Returns the operations in time order. Push 0 of each run is preloaded, and a retraction names its
/// run's last push.
pub fn build_schedule(workload: &Workload, node_count: usize) -> Vec<Operation> {
    let mut rng = create_schedule_rng(workload);
    let create_state = |slot| {
        let run = TrainingRun::new(workload, slot);
        RunState { slot, run, last_index: 0, is_retracted: false, busy_until: 0 }
    };
    let mut states: Vec<_> = (0..workload.slot_count).map(create_state).collect();
    let operations = draw_writes(&mut rng, workload).into_iter().filter_map(|(offset, class)| {
        let slot = draw_slot(&mut rng, &states, offset, class)?;
        let state = &mut states[slot as usize];
        state.busy_until = offset + to_micros(workload.min_lifetime);
        state.is_retracted = class == WriteClass::Retraction;
        let action = if state.is_retracted {
            Action::Retract(DeltaKey::Slot(slot, state.last_index))
        } else {
            state.last_index += 1;
            Action::create_slot_push(slot, state.last_index)
        };
        Some(Operation { offset, node: select_entry_node(workload, slot, node_count), action })
    });
    operations.collect()
}
