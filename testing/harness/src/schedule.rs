//! The seeded, open-loop schedule. Every driver computes all of it and sends its own share.

use rand::{
    RngExt,
    distr::{Distribution, weighted::WeightedIndex},
    rngs::Xoshiro256PlusPlus,
    seq::SliceRandom,
};

use crate::{
    clock::{Micros, SECOND, to_micros},
    config::Workload,
    deltas::{DeltaKey, create_rng},
    slots::schedule::{SlotScheduler, SlotStep},
};

const BURST_PROBABILITY: f64 = 0.1;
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
    nodes.shuffle(&mut create_rng(workload.seed, "entry nodes", 0));
    nodes
}

/// Returns the operations in time order. Deltas below `workload.live_count` are preloaded.
pub fn build_schedule(workload: &Workload, node_count: usize) -> Vec<Operation> {
    let mut rng = create_rng(workload.seed, "schedule", 0);
    let duration = to_micros(workload.duration).max(1);
    let minutes = workload.duration.as_secs_f64() / 60.0;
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
                slot_scheduler.draw_write(&mut rng, offset)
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
    let write_count = (workload.writes_per_minute * minutes).round() as usize;
    for offset in draw_arrivals(&mut rng, write_count, duration) {
        if workload.slot_count > 0 {
            let action = slot_scheduler.draw_write(&mut rng, offset);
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
            if rng.random_bool(retraction_probability) && eligible_count > 0 {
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

/// Returns the first of the longest runs of `operations` that start within one second.
pub fn find_largest_burst(operations: &[Operation]) -> &[Operation] {
    let bursts = (0..operations.len()).rev().map(|index| {
        let later = &operations[index..];
        &later[..later.partition_point(|other| other.offset <= later[0].offset + SECOND)]
    });
    bursts.max_by_key(|burst| burst.len()).unwrap_or_default()
}

/// Returns `count` sorted offsets: Poisson arrivals, of which a tenth are bursts of 3 to 8 writes
/// within one second.
fn draw_arrivals(rng: &mut Xoshiro256PlusPlus, count: usize, duration: Micros) -> Vec<Micros> {
    let mut offsets = Vec::new();
    while offsets.len() < count {
        let start = rng.random_range(0..duration);
        let burst_size =
            if rng.random_bool(BURST_PROBABILITY) { rng.random_range(3..=8) } else { 1 };
        for _ in 0..burst_size.min(count - offsets.len()) {
            offsets.push((start + rng.random_range(0..SECOND)) % duration);
        }
    }
    offsets.sort_unstable();
    offsets
}

#[cfg(test)]
mod tests {
    use std::{collections::HashMap, time::Duration};

    use super::*;

    #[test]
    fn schedule_is_seeded_uneven_and_holds_the_live_count() {
        let workload =
            Workload { seed: 7, duration: Duration::from_secs(3600), ..Default::default() };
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
