use std::time::Duration;

use mergemesh_sim::{FleetSettings, Scenario, measure_fleet, run_scenario};

#[test]
fn the_fleet_mode_respects_the_link_rates() {
    let settings = FleetSettings {
        nodes: 24,
        regions: 4,
        delta_size: 10_000_000,
        pushes: 3,
        gap: Duration::from_secs(2),
        min_rate: 10_000_000,
        max_rate: 10_000_000,
        segment_size: 64 << 10,
        merge_time: Duration::from_millis(20),
        seed: 0,
    };
    let report = measure_fleet(&settings, None).unwrap();
    assert_eq!(report.transfer_floor, Duration::from_secs(1));
    assert_eq!((report.push_fleet_times.len(), report.retraction_fleet_times.len()), (3, 3));
    assert!(report.push_fleet_times[0] > report.transfer_floor, "{report}");
    assert!(report.mean_received >= 1.0, "{report}");
    assert!(report.region_ingress.iter().all(|ratio| *ratio >= 1.0), "{report}");
}

#[test]
fn a_hundred_nodes_join_and_heal_a_regional_partition() {
    let report = run_scenario(Scenario::create_scale_test(0, 100), None).unwrap();
    assert!(report.ack_count > 50, "{report:?}");
}
