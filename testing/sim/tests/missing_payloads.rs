//! Runs in which payloads are often lost or out of reach.

use std::time::Duration;

use mergemesh_protocol::RetentionConfig;
use mergemesh_sim::{Check, Defect, Fault, Scenario, run_scenario};
use rayon::prelude::*;

/// Few writes follow a fault, so a lost payload often stays its slot's winner.
fn create_scenario(seed: u64, faults: &[Fault]) -> Scenario {
    Scenario {
        node_count: 7,
        history_size: 0,
        duration: Duration::from_secs(120),
        mean_write_gap: Duration::from_secs(2),
        merge_time: Duration::from_millis(30),
        sharing: None,
        slot_request_share: 0.9,
        governance_request_share: 0.0,
        max_payload_size: 1_000_000,
        scrub_interval: Duration::from_secs(10),
        retention: RetentionConfig::default(),
        mean_fault_gap: Duration::from_secs(5),
        faults: faults.to_vec(),
        ..Scenario::generate_from_seed(seed)
    }
}

fn run_seeds(seed_count: u64, create_scenario: impl Fn(u64) -> Scenario + Sync) {
    (0..seed_count).into_par_iter().for_each(|seed| {
        run_scenario(create_scenario(seed), None)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

#[test]
fn a_slot_whose_winner_is_lost_has_the_same_predecessor_on_every_node() {
    run_seeds(40, |seed| create_scenario(seed, &[Fault::LostBlob, Fault::WipedDisk]));
}

#[test]
fn an_isolated_node_keeps_a_contribution_whose_payload_is_damaged() {
    run_seeds(20, |seed| create_scenario(seed, &[Fault::CorruptChunk, Fault::LongPartition]));
}

#[test]
fn a_large_fleet_with_dead_members_converges_without_a_lost_payload() {
    run_seeds(4, |seed| Scenario {
        node_count: 60,
        duration: Duration::from_secs(60),
        ..create_scenario(seed, &[Fault::LostBlob, Fault::PermanentLoss])
    });
}

#[test]
fn the_oracle_reports_a_slot_that_is_emptied_because_its_winner_is_unavailable() {
    let is_reported = |seed| {
        let scenario = create_scenario(seed, &[Fault::LostBlob]);
        let scenario = Scenario { defect: Some(Defect::EmptyUnavailableSlot), ..scenario };
        run_scenario(scenario, None).is_err_and(|violation| violation.check == Check::NoSlotGap)
    };
    assert!((0..100).into_par_iter().any(is_reported));
}
