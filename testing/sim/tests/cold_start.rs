//! Time alone ends no catch-up, and a fleet still starts by itself with some machines dead.

use std::time::Duration;

use mergemesh_sim::{ColdStartSettings, measure_cold_start, measure_survivor_recovery};

fn create_settings(started_count: usize, node_count: usize, seed: u64) -> ColdStartSettings {
    ColdStartSettings {
        node_count,
        started_count,
        new_count: 0,
        record_count: 10,
        sync_time: Duration::from_millis(5),
        clock_jump: Duration::ZERO,
        is_declared: false,
        seed,
    }
}

#[track_caller]
fn run_start(settings: ColdStartSettings) -> Option<Duration> {
    measure_cold_start(&settings).unwrap_or_else(|error| panic!("{settings:?}: {error}"))
}

#[test]
fn half_of_the_known_nodes_wait_until_the_operator_declares_the_start() {
    for (started_count, node_count) in [(3, 7), (3, 6), (20, 40)] {
        let settings = create_settings(started_count, node_count, 0);
        // Longer than a down member is remembered.
        let clock_jump = Duration::from_secs(8 * 24 * 3600);
        assert_eq!(run_start(ColdStartSettings { clock_jump, ..settings.clone() }), None);
        assert!(run_start(ColdStartSettings { is_declared: true, ..settings }).is_some());
    }
}

#[test]
fn new_nodes_give_no_majority_and_follow_the_others() {
    for (started_count, node_count, new_count) in [(2, 5, 2), (1, 3, 2), (3, 6, 10)] {
        let settings =
            ColdStartSettings { new_count, ..create_settings(started_count, node_count, 0) };
        assert_eq!(run_start(settings.clone()), None);
        assert!(run_start(ColdStartSettings { is_declared: true, ..settings.clone() }).is_some());
        let started_count = started_count + 1;
        assert!(run_start(ColdStartSettings { started_count, ..settings }).is_some());
    }
}

#[test]
fn more_than_half_of_the_known_nodes_start_by_themselves() {
    for (started_count, node_count) in [(3, 3), (3, 5), (4, 7), (21, 40), (90, 100)] {
        for seed in 0..3 {
            let duration = run_start(create_settings(started_count, node_count, seed));
            assert!(duration.is_some_and(|it| it.as_secs() < 20), "{node_count}: {duration:?}");
        }
    }
}

#[test]
fn a_start_waits_for_records_that_are_several_slow_hops_away() {
    for seed in 0..3 {
        let (record_count, sync_time) = (2000, Duration::from_secs(2));
        let settings =
            ColdStartSettings { record_count, sync_time, ..create_settings(100, 100, seed) };
        assert!(run_start(settings).is_some());
    }
}

#[test]
fn two_empty_nodes_and_the_survivor_of_a_large_fleet_find_each_other() {
    for seed in 0..3 {
        let duration = measure_survivor_recovery(300, seed).unwrap();
        assert!(duration < Duration::from_secs(20), "{duration:?}");
    }
}
