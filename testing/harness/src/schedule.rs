//! The seeded, open-loop schedule. Every driver computes all of it and sends its own share.

use std::{collections::HashSet, ops::Range};

use rand::{
    RngExt,
    distr::{Distribution, weighted::WeightedIndex},
    rngs::Xoshiro256PlusPlus,
    seq::SliceRandom,
};

use crate::{
    clock::{Micros, SECOND, to_micros, to_seconds},
    config::Workload,
    deltas::{DeltaKey, create_rng},
    slots::schedule::{SlotCommand, SlotScheduler, SlotStep},
    training,
};

const BURST_PROBABILITY: f64 = 0.1;
const MAX_BURST_SIZE: usize = 8;
/// From the last write before a final burst to that burst, so that earlier writes can finish.
const FINAL_BURST_DELAY: Micros = 30 * SECOND;
/// Serial writes without slots fill the pool up to this count, and then halve it. So each half of
/// the pushes and of the retractions has one adapter and one checkpoint.
const SERIAL_LIVE_LIMIT: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Push(DeltaKey),
    Retract(DeltaKey),
    Download,
    Slot(SlotStep),
}

impl Action {
    pub fn create_slot_push(slot: u32, index: u32) -> Self {
        let command = SlotCommand::Push { slot, index, is_staged: false, uses_replaces: false };
        Self::Slot(SlotStep::new(command))
    }

    /// Returns the delta that the action uploads or retracts.
    pub fn get_delta(&self) -> Option<DeltaKey> {
        if let Self::Retract(delta) = *self { Some(delta) } else { self.get_upload() }
    }

    /// Returns the delta that the action uploads.
    pub fn get_upload(&self) -> Option<DeltaKey> {
        match *self {
            Self::Push(delta) => Some(delta),
            Self::Slot(SlotStep { command: SlotCommand::Push { slot, index, .. }, .. }) => {
                Some(DeltaKey::Slot(slot, index))
            }
            _ => None,
        }
    }

    pub fn is_read(&self) -> bool {
        match self {
            Self::Slot(step) => step.is_read(),
            action => *action == Self::Download,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Operation {
    /// Time since the start of the load.
    pub offset: Micros,
    pub node: usize,
    pub action: Action,
}

/// Draws indexes with probability proportional to 1 / rank.
pub(crate) fn build_zipf(count: usize) -> WeightedIndex<f64> {
    WeightedIndex::new((1..=count).map(|rank| 1.0 / rank as f64)).expect("count is at least 1")
}

/// Returns all node indexes, ordered from the one that receives the most requests.
pub fn rank_entry_nodes(workload: &Workload, node_count: usize) -> Vec<usize> {
    let mut nodes: Vec<usize> = (0..node_count).collect();
    nodes.shuffle(&mut create_rng(workload.get_schedule_seed(), "entry nodes", 0));
    nodes
}

/// Returns the operations in time order. Deltas below `workload.live_count` are preloaded.
pub fn build_schedule(workload: &Workload, node_count: usize) -> Vec<Operation> {
    if workload.training.is_enabled {
        return training::schedule::build_schedule(workload, node_count);
    }
    let mut rng = create_schedule_rng(workload);
    let duration = compute_load_duration(workload).max(1);
    let minutes = to_seconds(duration) / 60.0;
    let (ranked_nodes, zipf) = (rank_entry_nodes(workload, node_count), build_zipf(node_count));
    let target_count = f64::from(workload.live_count.max(1));
    // (delta index, earliest retraction offset), ordered by that offset.
    let mut live: Vec<(u32, Micros)> = (0..workload.live_count).map(|index| (index, 0)).collect();
    let mut next_index = workload.live_count;
    let mut operations = Vec::new();
    let mut slot_scheduler = SlotScheduler::new(workload, node_count);

    if workload.serial_write_count > 0 {
        let (mut oldest_index, mut is_filling) = (0, true);
        // The offsets only order the writes.
        let operations = (0..Micros::from(workload.serial_write_count)).map(|offset| {
            let live_count = next_index - oldest_index;
            is_filling =
                live_count <= SERIAL_LIVE_LIMIT / 2 || is_filling && live_count < SERIAL_LIVE_LIMIT;
            let action = if workload.slot_count > 0 {
                slot_scheduler.draw_write(&mut rng, offset, false)
            } else if is_filling {
                next_index += 1;
                Action::Push(DeltaKey::Full(next_index - 1))
            } else {
                oldest_index += 1;
                Action::Retract(DeltaKey::Full(oldest_index - 1))
            };
            Operation { offset, node: ranked_nodes[zipf.sample(&mut rng)], action }
        });
        return operations.collect();
    }
    let writes = draw_writes(&mut rng, workload).into_iter().map(|offset| (offset, false));
    let pushes = list_sweeps(workload).into_iter().flatten().chain(list_final_burst(workload));
    let mut arrivals: Vec<_> = writes.chain(pushes.map(|offset| (offset, true))).collect();
    arrivals.sort_unstable();
    for (offset, is_push) in arrivals {
        if workload.slot_count > 0 {
            let action = slot_scheduler.draw_write(&mut rng, offset, is_push);
            operations.push(Operation {
                offset,
                node: ranked_nodes[zipf.sample(&mut rng)],
                action,
            });
            continue;
        }
        // 40% at the target. Pushes and retractions balance at 1.2 times the target.
        let retraction_probability = (0.5 * live.len() as f64 / target_count - 0.1).clamp(0.0, 0.8);
        let eligible_count = live.partition_point(|&(_, earliest)| earliest <= offset);
        let (action, repeat_probability) =
            if !is_push && rng.random_bool(retraction_probability) && eligible_count > 0 {
                let (index, _) = live.remove(rng.random_range(0..eligible_count));
                (Action::Retract(DeltaKey::Full(index)), workload.repeat_fraction / 5.0)
            } else {
                live.push((next_index, offset + to_micros(workload.min_lifetime)));
                next_index += 1;
                (Action::Push(DeltaKey::Full(next_index - 1)), workload.repeat_fraction)
            };
        let rank = zipf.sample(&mut rng);
        operations.push(Operation { offset, node: ranked_nodes[rank], action });
        if rng.random_bool(repeat_probability) {
            // From 20 ms, which overlaps the first request, to 80 s, which may follow a retraction.
            let offset = offset + (rng.random_range(20_000..40_000) << rng.random_range(0..12));
            let other_rank = zipf.sample(&mut rng);
            let node = ranked_nodes[(other_rank + usize::from(other_rank == rank)) % node_count];
            operations.extend((offset < duration).then_some(Operation { offset, node, action }));
        }
    }
    for _ in 0..(workload.reads_per_minute * minutes).round() as usize {
        let (offset, node) = (rng.random_range(0..duration), ranked_nodes[zipf.sample(&mut rng)]);
        operations.push(Operation { offset, node, action: slot_scheduler.draw_read(&mut rng) });
    }
    operations.sort_by_key(|operation| operation.offset);
    operations
}

pub(crate) fn create_schedule_rng(workload: &Workload) -> Xoshiro256PlusPlus {
    create_rng(workload.get_schedule_seed(), "schedule", 0)
}

/// Returns the sorted offsets of the writes outside sweeps and the final burst.
fn draw_writes(rng: &mut Xoshiro256PlusPlus, workload: &Workload) -> Vec<Micros> {
    let minutes = workload.duration.as_secs_f64() / 60.0;
    let write_count = (workload.writes_per_minute * minutes).round() as usize;
    let offsets = draw_arrivals(rng, write_count, to_micros(workload.duration).max(1));
    let idle_time = offsets.first().filter(|_| workload.final_burst_size > 0).unwrap_or(&0);
    offsets.iter().map(|offset| offset - idle_time).collect()
}

/// Returns the workload's duration, or the offset of its final burst. A load with a final burst
/// omits the idle time before its first write and after its last one, since large fleets are costly.
pub fn compute_load_duration(workload: &Workload) -> Micros {
    if workload.final_burst_size == 0 {
        return to_micros(workload.duration);
    }
    let writes = draw_writes(&mut create_schedule_rng(workload), workload);
    let last_offset = writes.into_iter().chain(list_sweeps(workload).concat()).max();
    last_offset.unwrap_or(0) + FINAL_BURST_DELAY
}

/// Returns the sorted offsets of each sweep's pushes, which are runs that finish together.
pub fn list_sweeps(workload: &Workload) -> Vec<Vec<Micros>> {
    let (interval, duration) = (to_micros(workload.sweep_interval), to_micros(workload.duration));
    if interval == 0 || workload.writes_per_minute == 0.0 || workload.serial_write_count > 0 {
        return Vec::new();
    }
    if workload.training.is_enabled {
        return training::schedule::list_sweeps(workload);
    }
    let mut rng = create_rng(workload.get_schedule_seed(), "sweeps", 0);
    let draw_sweep = |index| {
        let length = rng.random_range(3 * SECOND..=5 * SECOND).min(interval);
        let start = index * interval + rng.random_range(0..=interval - length);
        let push_count = rng.random_range(15..=25);
        draw_offsets(&mut rng, push_count, start..start + length)
    };
    (0..duration / interval).map(draw_sweep).collect()
}

fn list_final_burst(workload: &Workload) -> Vec<Micros> {
    let start = compute_load_duration(workload);
    let mut rng = create_rng(workload.get_schedule_seed(), "final burst", 0);
    draw_offsets(&mut rng, workload.final_burst_size as usize, start..start + SECOND)
}

pub(crate) fn draw_offsets(
    rng: &mut Xoshiro256PlusPlus,
    count: usize,
    range: Range<Micros>,
) -> Vec<Micros> {
    let mut offsets: Vec<_> = (0..count).map(|_| rng.random_range(range.clone())).collect();
    offsets.sort_unstable();
    offsets
}

/// Returns the first of the longest runs of `operations` that start within one second.
fn find_largest_burst(operations: &[Operation]) -> &[Operation] {
    let bursts = (0..operations.len()).rev().map(|index| {
        let later = &operations[index..];
        &later[..later.partition_point(|other| other.offset <= later[0].offset + SECOND)]
    });
    bursts.max_by_key(|burst| burst.len()).unwrap_or_default()
}

/// Returns the offset of the last write of the final burst, or else of the largest one, and the
/// `failure_count` nodes to fail then: the burst's entry nodes, followed by the busiest nodes.
pub fn plan_peak_failure(
    workload: &Workload,
    node_count: usize,
    failure_count: usize,
) -> Option<(Micros, Vec<usize>)> {
    let schedule = build_schedule(workload, node_count);
    let start = list_final_burst(workload).first().copied().unwrap_or(0);
    let burst = find_largest_burst(&schedule[schedule.partition_point(|o| o.offset < start)..]);
    let nodes = burst.iter().map(|o| o.node).chain(rank_entry_nodes(workload, node_count));
    let mut selected = HashSet::new();
    let nodes = nodes.filter(|&node| selected.insert(node)).take(failure_count);
    Some((burst.last()?.offset, nodes.collect()))
}

/// Returns `count` sorted offsets: Poisson arrivals, of which a tenth are bursts of 3 to 8 writes
/// within one second. A load of more than 8 writes is drawn again until it has a burst.
fn draw_arrivals(rng: &mut Xoshiro256PlusPlus, count: usize, duration: Micros) -> Vec<Micros> {
    let (mut offsets, mut has_burst) = (Vec::new(), false);
    while offsets.len() < count {
        let start = rng.random_range(0..duration);
        let is_burst = rng.random_bool(BURST_PROBABILITY);
        let burst_size = if is_burst { rng.random_range(3..=MAX_BURST_SIZE) } else { 1 };
        let burst_size = burst_size.min(count - offsets.len());
        has_burst |= burst_size >= 3;
        offsets.extend((0..burst_size).map(|_| (start + rng.random_range(0..SECOND)) % duration));
    }
    if !has_burst && count > MAX_BURST_SIZE {
        return draw_arrivals(rng, count, duration);
    }
    offsets.sort_unstable();
    offsets
}

#[cfg(test)]
mod tests {
    use std::{collections::HashMap, time::Duration};

    use super::*;

    #[test]
    fn each_interval_has_a_sweep_of_additional_pushes() {
        let duration = Duration::from_secs(600);
        let workload = Workload { seed: 7, duration, repeat_fraction: 0.0, ..Default::default() };
        let (schedule, sweeps) = (build_schedule(&workload, 100), list_sweeps(&workload));
        assert_eq!(sweeps.len(), 3);
        for sweep in &sweeps {
            assert!((15..=25).contains(&sweep.len()));
            assert!(sweep[sweep.len() - 1] - sweep[0] <= 5 * SECOND);
            let is_push = |o: &&Operation| matches!(o.action, Action::Push(_));
            let pushes = schedule.iter().filter(is_push).filter(|o| sweep.contains(&o.offset));
            assert_eq!(pushes.count(), sweep.len());
        }
        let write_count = schedule.iter().filter(|o| !o.action.is_read()).count();
        assert_eq!(write_count, 500 + sweeps.concat().len());
    }

    #[test]
    fn a_short_load_of_a_model_has_every_kind_of_write_and_a_burst_with_any_seed() {
        for seed in 0..50 {
            let workload = Workload {
                seed,
                model_shape: Some("64x2".parse().unwrap()),
                slot_count: 40,
                writes_per_minute: 10.0,
                reads_per_minute: 0.0,
                retraction_fraction: 0.1,
                rollback_fraction: 0.1,
                final_burst_size: 4,
                ..Default::default()
            };
            let schedule = build_schedule(&workload, 16);
            let get_kind = |operation: &Operation| match operation.action.get_upload() {
                Some(delta) => usize::from(workload.is_checkpoint(delta)),
                None if matches!(operation.action, Action::Retract(_)) => 2,
                None => 3,
            };
            let count_kind = |kind| schedule.iter().filter(|o| get_kind(o) == kind).count();
            assert_eq!([0, 1, 2, 3].map(count_kind), [12, 8, 2, 2], "seed {seed}");
            assert!(find_largest_burst(&schedule[..20]).len() >= 2, "seed {seed}");

            let (offset, nodes) = plan_peak_failure(&workload, 16, 5).unwrap();
            assert_eq!((offset, nodes.len()), (schedule[23].offset, 5));
            assert!(schedule[20..].iter().all(|operation| nodes.contains(&operation.node)));

            assert_eq!(schedule[0].offset, 0);
            assert_eq!(compute_load_duration(&workload), schedule[19].offset + FINAL_BURST_DELAY);
            let mut pairs = schedule.iter().zip(build_schedule(&workload, 600));
            assert!(
                pairs.all(|(a, b)| (a.offset, a.action) == (b.offset, b.action)),
                "seed {seed}"
            );
        }
    }

    #[test]
    fn schedule_is_seeded_uneven_and_holds_the_live_count() {
        let workload =
            Workload { seed: 7, duration: Duration::from_secs(3600), ..Default::default() };
        let workload = Workload { sweep_interval: Duration::ZERO, ..workload };
        let schedule = build_schedule(&workload, 100);
        assert_eq!(schedule, build_schedule(&workload, 100));
        assert_ne!(schedule, build_schedule(&Workload { seed: 8, ..workload.clone() }, 100));

        let writes: Vec<_> = schedule.iter().filter(|o| o.action != Action::Download).collect();
        let (mut pushes, mut retractions) = (HashMap::new(), HashMap::new());
        for write in &writes {
            let first = match write.action {
                Action::Push(key) => *pushes.entry(key).or_insert(write),
                Action::Retract(key) => *retractions.entry(key).or_insert(write),
                Action::Download | Action::Slot(_) => unreachable!(),
            };
            assert!(first == write || first.node != write.node, "a repeat uses another node");
            assert!((60..=130).contains(&(80 + pushes.len() - retractions.len())));
        }
        assert_eq!(pushes.len() + retractions.len(), 3000);
        for (key, retraction) in &retractions {
            assert!(pushes.get(key).is_none_or(|p| retraction.offset - p.offset >= 15 * SECOND));
        }

        let count_share = |predicate: &dyn Fn(&Operation) -> bool| {
            writes.iter().filter(|write| predicate(write)).count() as f64 / writes.len() as f64
        };
        let retraction_share = count_share(&|write| matches!(write.action, Action::Retract(_)));
        assert!((0.38..0.46).contains(&retraction_share), "{retraction_share}");
        let busiest_node = rank_entry_nodes(&workload, 100)[0];
        assert!(count_share(&|write| write.node == busiest_node) > 0.15);
        assert!(writes.windows(8).any(|burst| burst[7].offset - burst[0].offset < SECOND));
    }
}
