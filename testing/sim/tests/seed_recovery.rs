//! Seeds that have lost their records must be found by the fleet before they rely on each other.

use std::time::Duration;

use mergemesh_sim::{SeedRecoverySettings, measure_seed_recovery};
use rayon::prelude::*;

/// One second less than the cold start's delay.
const MAX_CONTACT_DELAY: Duration = Duration::from_secs(5);
/// Longer than a down member is remembered.
const EIGHT_DAYS: Duration = Duration::from_secs(8 * 24 * 3600);

/// Runs every kind of disk and failure, with downtimes on both sides of each timeout.
fn check_recoveries(node_count: usize, seed_count: usize, survivor_count: usize, run_count: u64) {
    let measure_recovery = |seed: u64| {
        let settings = SeedRecoverySettings {
            node_count,
            seed_count,
            survivor_count,
            has_old_disks: seed & 1 != 0,
            is_power_loss: seed & 2 != 0,
            clock_jump: if seed.is_multiple_of(5) { EIGHT_DAYS } else { Duration::ZERO },
            downtime: Duration::from_secs(40) * (seed as u32) / run_count as u32,
            seed,
        };
        measure_seed_recovery(&settings).unwrap_or_else(|error| panic!("{settings:?}: {error}"))
    };
    let max_delay = (0..run_count).into_par_iter().map(measure_recovery).max().unwrap();
    println!("{survivor_count} of {node_count} nodes reach a seed within {max_delay:?}");
    assert!(max_delay <= MAX_CONTACT_DELAY, "{max_delay:?}");
}

#[test]
fn a_sole_survivor_finds_the_seeds() {
    check_recoveries(4, 3, 1, 200);
}

#[test]
fn seeds_that_stay_down_do_not_delay_the_others() {
    check_recoveries(10, 8, 2, 100);
}

#[test]
fn a_large_fleet_finds_the_seeds() {
    check_recoveries(100, 3, 97, 8);
}

#[test]
fn few_survivors_of_a_large_fleet_find_the_seeds() {
    check_recoveries(100, 8, 3, 16);
}
