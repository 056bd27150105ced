//! Bounds on the cost of membership and anti-entropy. All times are simulated.

use std::time::Duration;

use mergemesh_sim::{ControlPlaneSettings, Phase, PhaseReport, measure_control_plane};

const NODE_COUNT: u32 = 100;
const DEFAULT_SETTINGS: ControlPlaneSettings = ControlPlaneSettings {
    nodes: NODE_COUNT,
    records: 1000,
    skip_join: true,
    max_stall: Duration::ZERO,
    partition_time: Duration::ZERO,
    bridged_time: Duration::ZERO,
    write_gap: Duration::from_millis(1200),
    first_packet_delay: Duration::ZERO,
    seed: 0,
};

fn measure_phase(settings: ControlPlaneSettings, expected_phase: Phase) -> PhaseReport {
    let mut reports = Vec::new();
    measure_control_plane(&settings, |phase, report| reports.push((phase, report))).unwrap();
    reports.into_iter().find(|(phase, _)| *phase == expected_phase).unwrap().1
}

#[test]
fn stalls_of_seconds_mark_no_member_down() {
    let settings = ControlPlaneSettings { max_stall: Duration::from_secs(4), ..DEFAULT_SETTINGS };
    let report = measure_phase(settings, Phase::Starvation);
    assert_eq!(report.min_live_count, NODE_COUNT as usize, "{report}");
    assert_eq!((report.dials.total, report.membership_bytes.total), (0, 0), "{report}");
}

#[test]
fn a_heal_takes_few_sessions_and_bytes() {
    let partition_time = Duration::from_secs(30);
    let report =
        measure_phase(ControlPlaneSettings { partition_time, ..DEFAULT_SETTINGS }, Phase::Heal);
    assert!(report.sync_sessions.total > 0, "{report}");
    assert!(report.sync_sessions.total <= 4 * u64::from(NODE_COUNT), "{report}");
    assert!(report.control_bytes.median <= 2000 * u64::from(NODE_COUNT), "{report}");
}

#[test]
fn the_seed_sends_few_copies_of_the_history_in_a_mass_join() {
    let settings = ControlPlaneSettings { records: 4000, skip_join: false, ..DEFAULT_SETTINGS };
    let report = measure_phase(settings, Phase::Join);
    // Each node receives one copy, and about 75 of them are linked to the seed.
    let copy_size = report.record_bytes.total / u64::from(NODE_COUNT);
    assert!(report.record_bytes.seed <= 25 * copy_size, "{report}");
    assert!(report.dialed_peers.median <= 16, "{report}");
}

#[test]
fn writes_stop_waiting_for_a_second_region_within_seconds_of_a_partition() {
    let (partition_time, write_gap) = (Duration::from_secs(30), Duration::from_millis(200));
    let settings = ControlPlaneSettings { partition_time, write_gap, ..DEFAULT_SETTINGS };
    let report = measure_phase(settings, Phase::Partition);
    assert!(report.acks.total_count >= 50, "{report}");
    assert!(report.acks.last_slow_start <= Duration::from_secs(6), "{report}");
}

#[test]
fn the_directory_stops_flapping_in_a_non_transitive_partition() {
    let bridged_time = Duration::from_secs(240);
    let settings = ControlPlaneSettings { nodes: 45, bridged_time, ..DEFAULT_SETTINGS };
    let report = measure_phase(settings, Phase::LateBridged);
    assert!(report.failed_dials.median > 0, "{report}");
    assert!(report.membership_messages.median <= 10 * report.duration.as_secs(), "{report}");
}
