//! What users need survives full disks and the replacement of every node.

use std::time::Duration;

use mergemesh_protocol::RetentionConfig;
use mergemesh_sim::{Check, Defect, Fault, Scenario, run_replacement, run_scenario};
use rayon::prelude::*;

fn create_scenario(seed: u64, faults: &[Fault]) -> Scenario {
    Scenario {
        node_count: 5,
        history_size: 0,
        duration: Duration::from_secs(60),
        mean_write_gap: Duration::from_millis(500),
        merge_time: Duration::from_millis(30),
        sharing: None,
        slot_request_share: 0.7,
        max_payload_size: 3_000_000,
        odd_upload_probability: 0.2,
        mean_fault_gap: Duration::from_secs(2),
        faults: faults.to_vec(),
        retention: RetentionConfig::default(),
        ..Scenario::generate_from_seed(seed)
    }
}

#[test]
fn full_disks_evict_no_pinned_payload_and_nothing_for_a_read_or_an_offer() {
    let run_seed = |seed| {
        let scenario = create_scenario(seed, &[Fault::FullDisk, Fault::WithheldChunks]);
        let report = run_scenario(scenario, None);
        report.unwrap_or_else(|violation| panic!("seed {seed}: {violation}")).eviction_count
    };
    assert!((0..16).into_par_iter().map(run_seed).sum::<u64>() > 0);
}

#[test]
fn the_oracle_reports_an_eviction_for_a_read_or_an_offer() {
    assert!((0..16).any(|seed| {
        let defect = Some(Defect::EvictForAnyFile);
        let scenario = Scenario { defect, ..create_scenario(seed, &[Fault::FullDisk]) };
        run_scenario(scenario, None).is_err_and(|violation| {
            violation.check == Check::SafeEviction && violation.message.contains("no planned write")
        })
    }));
}

#[test]
fn the_oracle_reports_a_replaced_payload_of_a_deleted_pool_whose_manifests_are_present() {
    let retention =
        RetentionConfig { replaced_period: Duration::from_secs(20), ..RetentionConfig::default() };
    assert!((0..64).into_par_iter().any(|seed| {
        let run_seed = |defect| {
            run_scenario(
                Scenario {
                    defect,
                    retention,
                    ..create_scenario(seed, &[Fault::Kill, Fault::RestartOfAllNodes])
                },
                None,
            )
        };
        run_seed(Some(Defect::PinAllOfDeletedPool)).is_err_and(|violation| {
            violation.check == Check::NoLeak
                && violation.message.contains("keeps the unneeded file")
        }) && run_seed(None).is_ok()
    }));
}

#[test]
fn replacing_every_node_loses_no_retained_blob() {
    let run_seed = |seed| {
        run_replacement(create_scenario(seed, &[Fault::RandomPartition]))
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
    };
    let retained_count: usize = (0..32).into_par_iter().map(run_seed).sum();
    assert!(retained_count > 20, "the runs have retained only {retained_count} blobs");
}
