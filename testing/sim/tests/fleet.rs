use std::time::Duration;

use clap::Parser;
use mergemesh_protocol::UNAVAILABLE_TIMEOUT;
use mergemesh_sim::{FleetReport, FleetSettings, Scenario, measure_fleet, run_scenario};

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    settings: FleetSettings,
}

fn run_fleet(arguments: &str) -> FleetReport {
    let command = Command::parse_from(["fleet"].into_iter().chain(arguments.split_whitespace()));
    measure_fleet(&command.settings, None).unwrap()
}

#[test]
fn the_fleet_mode_respects_the_link_rates() {
    let report = run_fleet("--nodes 24 --pushes 3 --min-rate 10MB --max-rate 10MB");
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

#[test]
fn a_heal_brings_each_payload_into_each_region_about_once() {
    let report = run_fleet(
        "--nodes 40 --uneven-regions --half-duplex --min-rate 10MB --max-rate 100MB --segment-size 256KiB --pushes 12 --gap 1s --partition-time 45s",
    );
    assert!(report.region_ingress.iter().all(|ratio| (1.0..1.2).contains(ratio)), "{report}");
}

#[test]
fn a_saturated_fleet_reports_no_payload_as_unavailable() {
    for arguments in [
        "--regions 1 --slow-nodes 54 --slow-rate 500KB --delta-size 5MB --pushes 8 --gap 100ms",
        "--slow-nodes 48 --slow-rate 1MB --half-duplex --delta-size 5MB --pushes 10 --gap 500ms",
    ] {
        let report = run_fleet(&format!("--nodes 60 --segment-size 256KiB {arguments}"));
        assert!(report.push_fleet_times.last() > Some(&(2 * UNAVAILABLE_TIMEOUT)), "{report}");
    }
}
