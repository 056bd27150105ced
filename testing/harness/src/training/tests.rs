use std::collections::BTreeSet;

use super::*;
use crate::{
    benchmarks::tests::parse_workload,
    clock::SECOND,
    llama::LlamaModel,
    schedule::{Action, Operation, build_schedule, list_sweeps},
};

fn list_runs(workload: &Workload) -> Vec<TrainingRun> {
    (0..workload.slot_count).map(|slot| TrainingRun::new(workload, slot)).collect()
}

fn get_slot_and_index(operation: &Operation) -> (usize, u32) {
    match operation.action.get_delta() {
        Some(DeltaKey::Slot(slot, index)) => (slot as usize, index),
        _ => panic!("{operation:?} writes no slot"),
    }
}

#[test]
fn every_seed_has_each_kind_of_run_and_covers_the_scales_and_ranks() {
    for seed in 0..20 {
        let workload = parse_workload(&format!("--benchmark train --seed {seed}"));
        let runs = list_runs(&workload);
        let count_runs =
            |predicate: fn(RunKind) -> bool| runs.iter().filter(|r| predicate(r.kind)).count();
        assert_eq!(count_runs(|kind| kind == RunKind::Full), 12);
        assert_eq!(count_runs(|kind| matches!(kind, RunKind::Partial { .. })), 9);
        assert_eq!(count_runs(|kind| kind == RunKind::Unrelated), 3);
        assert!(runs.iter().all(|run| (0.1..0.3).contains(&run.step_ratio) && !run.is_f32));

        let (mut ranks, mut scales) = (BTreeSet::new(), Vec::new());
        for run in &runs {
            match run.kind {
                RunKind::Adapter { rank } => ranks.extend([rank]),
                _ => scales.push(run.update_scale),
            }
        }
        assert_eq!(Vec::from_iter(ranks), [1, 2, 4, 8, 16, 32, 64]);
        scales.sort_by(f32::total_cmp);
        assert!(
            (1e-5..1.2e-5).contains(&scales[0]) && (2.5e-4..3e-4).contains(&scales[23]),
            "{scales:?}"
        );
    }
}

#[test]
fn the_options_give_high_ranks_f32_runs_and_sample_counts() {
    let workload = parse_workload(
        "--benchmark train --seed 1 --max-rank 256 --f32-run-count 2 --sample-count-weights",
    );
    let runs = list_runs(&workload);
    assert!(runs.iter().any(|run| run.kind == RunKind::Adapter { rank: 256 }));
    assert_eq!(runs.iter().filter(|run| run.is_f32).count(), 2);
    let weights = (0..40).map(|slot| workload.get_weight(DeltaKey::Slot(slot, 1)).to_f32() as u32);
    let weights: BTreeSet<_> = weights.collect();
    assert_eq!(weights.range(1_000..=1_000_000).count(), 40);
}

#[test]
fn a_schedule_has_its_rate_retractions_bursts_and_sweep() {
    for seed in 0..20 {
        let workload = parse_workload(&format!("--benchmark train-local --seed {seed}"));
        assert!(build_schedule(&workload, 16).len() >= 100);

        let workload = Workload { duration: std::time::Duration::from_secs(300), ..workload };
        let (schedule, sweep) = (build_schedule(&workload, 16), list_sweeps(&workload).concat());
        let retractions = schedule.iter().filter(|o| matches!(o.action, Action::Retract(_)));
        assert_eq!((schedule.len(), retractions.count(), sweep.len()), (60, 6, 8));
        assert!(
            sweep[7] - sweep[0] <= 10 * SECOND
                && sweep[0] >= 120 * SECOND
                && sweep[7] < 180 * SECOND
        );

        let offsets: Vec<_> =
            schedule.iter().map(|o| o.offset).filter(|o| !sweep.contains(o)).collect();
        let bursts = offsets.windows(3).filter(|burst| burst[2] - burst[0] <= 3 * SECOND);
        // Some of the other writes fall beside a burst.
        let burst_write_count = bursts.flatten().collect::<BTreeSet<_>>().len();
        assert!((29..=45).contains(&burst_write_count), "seed {seed}: {burst_write_count}");
    }
}

#[test]
fn each_run_pushes_in_order_at_its_rate_and_retracts_its_last_push_once() {
    let workload = parse_workload("--benchmark train --seed 1 --duration 10h");
    let (runs, mut states) = (list_runs(&workload), [(0, false); 40]);
    for operation in build_schedule(&workload, 16) {
        let (slot, index) = get_slot_and_index(&operation);
        assert_eq!(operation.node, select_entry_node(&workload, slot as u32, 16));
        let is_retraction = matches!(operation.action, Action::Retract(_));
        match is_retraction {
            true => assert_eq!(states[slot], (index, false)),
            false => assert_eq!(states[slot].0 + 1, index),
        }
        states[slot] = (index, is_retraction);
    }
    let compute_mean_count = |rate| {
        let counts = runs.iter().zip(states).filter(|(run, _)| run.write_rate == rate);
        counts.clone().map(|(_, state)| f64::from(state.0)).sum::<f64>() / counts.count() as f64
    };
    let ratio = compute_mean_count(3) / compute_mean_count(1);
    assert!((2.4..3.2).contains(&ratio), "{ratio}");
}

#[test]
fn three_runs_make_two_fifths_of_the_writes_of_the_storm() {
    let workload = parse_workload("--benchmark storm-1gb --seed 1");
    let (runs, schedule) = (list_runs(&workload), build_schedule(&workload, 16));
    let pushes = schedule.iter().filter(|operation| operation.action.get_upload().is_some());
    let slots = pushes.map(|o| get_slot_and_index(o).0).filter(|&slot| runs[slot].has_small_steps);
    assert_eq!((schedule.len(), slots.clone().count()), (250, 100));
    assert_eq!(slots.collect::<BTreeSet<_>>().len(), 3);
}

#[test]
fn a_successor_has_less_entropy_than_a_first_push_unless_it_is_unrelated() {
    let workload = parse_workload("--benchmark train --seed 1 --model-shape 64x4");
    let model = LlamaModel::generate(&workload).unwrap().unwrap();
    let mut bit_counts = Vec::new();
    for (slot, run) in (0..).zip(list_runs(&workload)) {
        let [first, successor] = [0, 3].map(|index| {
            model.generate_input(DeltaKey::Slot(slot, index), None).unwrap().floor_size as f64
        });
        let expected_ratios = match run.kind {
            RunKind::Unrelated => 0.9..1.1,
            RunKind::Adapter { .. } => 0.4..0.8,
            _ => 0.1..0.55,
        };
        assert!(expected_ratios.contains(&(successor / first)), "{run:?}: {first}, {successor}");
        if run.kind == RunKind::Full {
            bit_counts.push(16.0 * first / workload.compute_model_size() as f64);
        }
    }
    // Real fine-tunes have 0.1 to 3.4 bits for each element, given the base.
    assert!(bit_counts.iter().all(|count| (0.3..4.0).contains(count)), "{bit_counts:?}");
}
