//! Fleets in which most payloads are large enough for a binding.

use std::time::Duration;

use mergemesh_sim::{Check, Defect, Fault, Report, Scenario, run_scenario};
use rayon::prelude::*;

const NODE_COUNT: usize = 12;

fn create_scenario(seed: u64, faults: Vec<Fault>) -> Scenario {
    Scenario {
        node_count: NODE_COUNT,
        history_size: 0,
        duration: Duration::from_secs(30),
        mean_write_gap: Duration::from_secs(1),
        merge_time: Duration::from_millis(30),
        sharing: None,
        max_payload_size: 30_000_000,
        encoded_upload_share: 1.0,
        has_upgrade: false,
        has_faulty_verifier: false,
        mean_fault_gap: Duration::from_secs(3),
        faults,
        ..Scenario::generate_from_seed(seed)
    }
}

fn run_seeds(seed_count: u64, create_scenario: impl Fn(u64) -> Scenario + Sync) -> Vec<Report> {
    let run_seed = |seed| {
        run_scenario(create_scenario(seed), None)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
    };
    (0..seed_count).into_par_iter().map(run_seed).collect()
}

#[test]
fn most_nodes_hold_a_large_payload_without_decoding_it() {
    let reports = run_seeds(6, |seed| Scenario {
        slot_request_share: 0.0,
        governance_request_share: 0.0,
        ..create_scenario(seed, Vec::new())
    });
    let binding_count: u64 = reports.iter().map(|report| report.binding_count).sum();
    let decoding_count: u64 = reports.iter().map(|report| report.large_decoding_count).sum();
    assert!(
        decoding_count > 20 && binding_count > 3 * decoding_count / 2,
        "{binding_count}, {decoding_count}"
    );
}

#[test]
fn the_wrong_thresholds_of_one_node_and_its_clones_reach_no_other_node() {
    let faults = vec![Fault::ClonedDirectory, Fault::Kill, Fault::RandomPartition];
    let reports = run_seeds(12, |seed| Scenario {
        has_faulty_verifier: true,
        ..create_scenario(seed, faults.clone())
    });
    assert!(reports.iter().map(|report| report.wrong_summary_count).sum::<u64>() > 12);
}

#[test]
fn the_oracle_reports_a_binding_that_is_wrong_or_that_no_decoding_supports() {
    for (defect, expected_check) in [
        (Defect::WrongSummaries, Check::OneModelPerDigest),
        (Defect::SkipDecoding, Check::PublishedWithPayload),
    ] {
        let scenario = Scenario { defect: Some(defect), ..create_scenario(0, Vec::new()) };
        assert_eq!(run_scenario(scenario, None).unwrap_err().check, expected_check);
    }
}
