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

/// Runs a load on the links of `train-local`, and checks that no byte crosses a link twice.
fn run_on_limited_links(arguments: &str) -> FleetReport {
    let report = run_fleet(&format!(
        "--nodes 16 --uneven-regions --min-rate 30MB --max-rate 30MB --queue-limit 200ms \
         --segment-size 128KiB --warmup-pushes 3 {arguments}"
    ));
    assert!(report.mean_received < 1.01, "{report}");
    assert!(report.region_ingress.iter().all(|ratio| *ratio < 1.1), "{report}");
    report
}

fn assert_excess_below(report: &FleetReport, limit_ms: u64) {
    assert!(report.push_excess_times.last() < Some(&Duration::from_millis(limit_ms)), "{report}");
}

#[test]
fn an_isolated_push_spreads_at_the_rate_of_one_link() {
    assert_excess_below(&run_on_limited_links("--delta-size 5MB --pushes 6 --gap 20s"), 600);
    assert_excess_below(&run_on_limited_links("--delta-size 60MB --pushes 4 --gap 60s"), 1500);
}

#[test]
fn the_pushes_of_a_burst_complete_one_after_another() {
    let report = run_on_limited_links("--min-delta-size 3MB --delta-size 80MB --pushes 8 --gap 1s");
    assert_excess_below(&report, 3200);
}

#[test]
fn a_node_with_a_twentieth_of_the_rate_delays_no_other() {
    for (size, transfer_ms) in [("2MB", 67), ("15MB", 500)] {
        let arguments = format!("--delta-size {size} --pushes 8 --gap 3s --slow-rate 1500KB");
        let [normal, slow] =
            [0, 1].map(|count| run_on_limited_links(&format!("{arguments} --slow-nodes {count}")));
        let get_medians = |report: &FleetReport| {
            [
                report.push_ack_times[4],
                report.push_excess_times[4] + Duration::from_millis(transfer_ms),
            ]
        };
        for (normal_time, slow_time) in get_medians(&normal).into_iter().zip(get_medians(&slow)) {
            assert!(slow_time < normal_time.mul_f64(1.2), "{normal}\n\n{slow}");
        }
    }
}
