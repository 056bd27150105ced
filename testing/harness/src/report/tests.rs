use super::*;
use crate::{
    activity::Activity,
    check::tests::{Builder, START, build_acknowledgement, build_error},
    clock::SECOND,
    faults::{DownCause, FaultKind},
    history::Timed,
    probe::{LinkMeasurement, MachineRates},
    record::{ProcessUsage, Progress, Sample, WriteKind},
    slots::GuardedAction,
    slow_members::Slowdown,
};

fn build_changed_report(change: impl FnOnce(&mut Builder)) -> Report {
    let mut builder = Builder::new();
    change(&mut builder);
    build_report(&builder.finish(), Verdict(Vec::new()))
}

fn get_slowest(report: &Report, index: usize) -> (usize, f64, Outcome) {
    let NodeTiming { node, seconds, outcome } = report.writes[index].slowest;
    (node, seconds, outcome)
}

#[test]
fn times_each_write_once_until_its_slowest_node() {
    let report = build_changed_report(|b| {
        b.add_write(WriteKind::Push, 1, 5.0, build_acknowledgement(&[0, 1, 2]))
    });
    assert_eq!(report.pushes.time_to_fleet, Summary { count: 2, p50: 0.5, p99: 0.5, max: 0.5 });
    assert_eq!(report.retractions.time_to_fleet.count, 1);
    assert_eq!(report.pushes.acknowledgement.max, 0.1);
    let east = &report.writes[0].regions["east"];
    assert_eq!((east.first.seconds, east.slowest.seconds, east.slowest.node), (0.2, 0.4, 2));
    assert_eq!(report.live_count_range, Some((0, 2)));
    assert!(
        report
            .to_string()
            .ends_with("retraction time to fleet (s): count 1 p50 0.500 p99 0.500 max 0.500\n")
    );
}

#[test]
fn counts_a_node_for_as_long_as_the_fault_schedule_makes_it_reachable() {
    let partition = || FaultKind::Partition(vec![vec![0, 1, 2], vec![3]]);
    let measure = |fault_start: Option<f64>| {
        let report = build_changed_report(|builder| {
            builder.remove_last_version(3);
            fault_start.into_iter().for_each(|start| builder.add_fault(start, 30.0, partition()));
        });
        get_slowest(&report, 2)
    };
    assert_eq!(measure(Some(9.0)), (2, 0.4, Outcome::Served));
    assert_eq!(measure(Some(14.0)), (3, 4.0, Outcome::BecameUnreachable));
    assert_eq!(measure(None), (3, 190.0, Outcome::NeverServed));
}

#[test]
fn a_lost_machine_is_named_and_not_timed_but_an_observed_node_is_timed() {
    let build = |is_observed: bool| {
        build_changed_report(|builder| {
            if !is_observed {
                builder.remove_observations(3);
            }
            builder.add_fault(5.0, f64::INFINITY, FaultKind::Down(3, DownCause::DiskLost));
            builder.add_write(WriteKind::Retraction, 1, 40.0, build_acknowledgement(&[0, 1, 2]));
            (0..3).for_each(|node| builder.publish(node, 40.2, &[]));
        })
    };
    let report = build(false);
    assert_eq!(get_slowest(&report, 0), (2, 0.4, Outcome::Served));
    let phases: Vec<_> = report.writes.iter().map(|write| write.phase).collect();
    assert_eq!(phases, [Phase::Steady, Phase::Steady, Phase::Fault, Phase::Steady]);
    assert!(report.to_string().contains("nodes lost with their machines: 1 [3]"));

    let report = build(true);
    assert_eq!(get_slowest(&report, 0), (3, 0.5, Outcome::Served));
    assert_eq!((report.down_nodes, report.lost_nodes), (vec![3], vec![]));
}

#[test]
fn a_push_that_a_node_never_serves_lasts_until_its_retraction() {
    let report = build_changed_report(|builder| {
        builder.add_write(WriteKind::Push, 2, 20.0, build_acknowledgement(&[0, 1, 2]));
        builder.add_write(WriteKind::Retraction, 2, 40.0, build_acknowledgement(&[0, 1, 2]));
    });
    assert_eq!(
        (report.writes[3].slowest.seconds, report.writes[3].slowest.outcome),
        (20.1, Outcome::Retracted)
    );
}

#[test]
fn a_failed_attempt_counts_unless_its_node_was_down() {
    for (is_down, expected) in [(false, (3.0, 0.0)), (true, (1.0, 2.0))] {
        let report = build_changed_report(|builder| {
            builder.add_write(WriteKind::Push, 2, 20.0, build_error(503, "refused"));
            builder.add_write(WriteKind::Push, 2, 22.0, build_acknowledgement(&[0, 1, 2]));
            builder.history.writes[3].value.operation = builder.history.writes[4].operation;
            builder.publish_everywhere(23.0, &[1, 2]);
            if is_down {
                builder.add_fault(19.0, 21.0, FaultKind::Down(0, DownCause::Paused));
            }
        });
        assert_eq!((report.writes[3].slowest.seconds, report.writes[3].failover_seconds), expected);
    }
}

#[test]
fn floor_queues_a_burst_and_adds_the_regional_delays() {
    let report = build_changed_report(|builder| {
        let build_link = |server_region: &str, round_trip, bytes_per_second| LinkMeasurement {
            server_machine: String::new(),
            regions: ["east".into(), server_region.into()],
            round_trip,
            clock_offset: 0,
            bytes_per_second,
        };
        // A delta occupies the link for 2 s, and everything else is instantaneous.
        builder.history.links =
            vec![build_link("east", 0, Some(512.0)), build_link("west", SECOND / 2, None)];
        builder.history.rates = vec![MachineRates {
            core_count: 1,
            memory_read: f64::INFINITY,
            hash: f64::INFINITY,
            page_cache_write: f64::INFINITY,
            synced_write: f64::INFINITY,
            fsync_seconds: 0.0,
        }];
        builder.add_fault(0.5, 30.0, FaultKind::Down(3, DownCause::Paused));
    });
    let floors: Vec<f64> = report.writes.iter().filter_map(|write| write.floor_seconds).collect();
    assert_eq!(floors, [2.75, 3.75, 0.75]);
    assert_eq!(report.heal_floor_seconds, Some(2.25));
}

#[test]
fn sums_counters_across_a_restart() {
    let report = build_changed_report(|builder| {
        let samples = [(-9, 1), (-1, 100), (5, 300), (9, 50), (130, 70), (140, 900)].map(
            |(seconds, count)| {
                let usage = Some(ProcessUsage {
                    cpu_milliseconds: count * 100,
                    private_kibibytes: count,
                    disk_written_bytes: 3 * count,
                    disk_canceled_bytes: count,
                    ..ProcessUsage::default()
                });
                let value = Sample { payload_bytes_sent: count, usage, ..Sample::default() };
                Timed { time: START + seconds * SECOND, value }
            },
        );
        builder.history.nodes[0].samples = samples.to_vec();
    });
    let node = &report.nodes[0];
    assert_eq!(
        (node.payload_bytes_sent, node.cpu_seconds, node.peak_private_bytes),
        (270, Some(27.0), Some(300 << 10))
    );
    assert_eq!(node.disk_written_bytes, Some(540));
    assert!(report.to_string().contains("per write and node, CPU (s): count 1 p50 9.000"));
}

#[test]
fn percentiles_use_the_nearest_rank() {
    let summary: Summary = (1..=200).rev().map(f64::from).collect();
    assert_eq!(summary, Summary { count: 200, p50: 100.0, p99: 198.0, max: 200.0 });
}

#[test]
fn times_a_replacement_until_it_or_its_successor_is_served_and_a_rollback_until_its_last_slot() {
    let report = build_changed_report(|builder| {
        builder.add_replacements();
        builder.add_guarded(40.0, builder.build_push(5));
        builder.add_guarded(41.0, builder.build_push(8));
        (0..3).for_each(|node| builder.publish(node, 41.5, &[1, 5, 8]));
        builder.add_guarded(50.0, GuardedAction::Rollback(builder.build_version(&[1, 3, 6])));
        builder.publish(3, 50.5, &[1, 3, 7]);
        builder.publish_everywhere(52.0, &[1, 3, 6]);
    });
    let times: Vec<_> = report.writes[7..].iter().map(|w| (w.kind, w.slowest.seconds)).collect();
    let expected = [
        (TimedKind::Replacement, 10.5),
        (TimedKind::Replacement, 11.0),
        (TimedKind::Rollback, 2.0),
    ];
    assert_eq!(times, expected);
    assert_eq!(
        (report.replacements.time_to_fleet.p50, report.rollbacks.time_to_fleet.count),
        (0.5, 1)
    );
}

#[test]
fn times_a_push_that_beats_a_concurrent_rollback_until_it_is_served() {
    let report = build_changed_report(|builder| {
        builder.add_replacements();
        builder.add_guarded(40.0, builder.build_push(5));
        builder.add_guarded(40.05, GuardedAction::Rollback(builder.build_version(&[1, 4, 6])));
        builder.publish_everywhere(41.0, &[1, 4, 6]);
        builder.publish_everywhere(45.0, &[1, 5, 6]);
    });
    let push = &report.writes[7];
    assert_eq!((push.kind, push.slowest.seconds), (TimedKind::Replacement, 5.0));
}

#[test]
fn splits_the_times_of_overlapping_writes_into_stages() {
    let report = build_changed_report(|builder| {
        // Delta 0 starts at 1 s and delta 1 at 2 s. Node 3 has the first record first, but verifies
        // and serves the second payload first.
        builder.history.nodes[3].versions.truncate(1);
        builder.publish_snapshot(3, 0.0, &[]);
        builder.publish(3, 7.0, &[1]);
        builder.publish(3, 9.0, &[0, 1]);
        builder.publish(3, 12.0, &[1]);
        let changes = [
            (0, false, 0, 0, 0),
            (1500, true, 0, 0, 0),
            (3000, true, 1, 1, 0),
            (4000, false, 1, 1, 0),
            (4500, false, 2, 2, 0),
            (5000, false, 2, 1, 0),
            (6000, false, 2, 0, 0),
            (10_250, false, 2, 0, 1),
        ];
        let changes = changes.map(
            |(milliseconds, is_receiving, contribution_count, pending_count, retracted_count)| {
                let record_count = contribution_count + retracted_count;
                let value = Progress {
                    is_receiving,
                    record_count,
                    contribution_count,
                    pending_count,
                    retracted_count,
                };
                Timed { time: START + 1000 * milliseconds, value }
            },
        );
        builder.history.nodes[3].progress = changes.to_vec();
    });
    let stages =
        report.writes.iter().map(|w| (w.overlap_count, w.stages.unwrap().list_durations()));
    let expected = [
        (1, [0.5, 0.0, 2.5, 0.0, 2.0, 1.0, 2.0]),
        (1, [0.0, 0.0, 2.0, 0.5, 0.5, 0.0, 2.0]),
        (0, [0.0, 0.0, 0.0, 0.25, 0.0, 0.0, 1.75]),
    ];
    assert_eq!(stages.collect::<Vec<_>>(), expected);
    assert_eq!(
        (report.writes[0].median_node_seconds, report.writes[0].p99_node_seconds),
        (0.3, 8.0)
    );
}

#[test]
fn breaks_a_write_down_into_phases_and_into_the_states_of_its_nodes() {
    // The push of delta 2 starts at 20 s. Node n has the record after 1 s, holds the payload after
    // 2 + n s, and serves it after 10 s.
    let build_breakdown = |has_activity: bool| {
        let mut builder = Builder::new();
        builder.add_write(WriteKind::Push, 2, 20.0, build_acknowledgement(&[0, 1, 2]));
        builder.publish_everywhere(30.0, &[1, 2]);
        let mut history = builder.finish();
        history.load_start = Some(START + 19 * SECOND);
        for (node, index) in history.nodes.iter_mut().zip(0..) {
            node.progress = [(0, 0, 0), (21, 1, 1), (22 + index, 1, 0)]
                .map(|(seconds, contribution_count, pending_count)| Timed {
                    time: START + seconds * SECOND,
                    value: Progress { contribution_count, pending_count, ..Progress::default() },
                })
                .into();
            let idle = Activity { duration: SECOND, ..Activity::default() };
            let build_sample = |seconds| Timed {
                time: START + seconds * SECOND,
                value: match seconds {
                    25 => Activity { busy_share: 0.5, received_size: 100, ..idle },
                    26 => Activity { sent_size: 50, disk_share: 1.0, ..idle },
                    27 => Activity { disk_share: 0.5, stolen_share: 0.5, ..idle },
                    28 => Activity { stolen_share: 1.0, ..idle },
                    _ => idle,
                },
            };
            node.activity = (0..40).filter(|_| has_activity).map(build_sample).collect();
        }
        let writes = build_report(&history, Verdict(Vec::new())).writes;
        let breakdown = Breakdown::new(&history, &build_timelines(&history), &writes, Some(100.0));
        (breakdown.unwrap().to_string(), writes[0].stolen_share)
    };
    let (text, stolen_share) = build_breakdown(true);
    for expected in [
        "has the record: 1.0 / 1.0; 1.0 / 1.0; 1.0 / 1.0",
        "holds the payload: 3.0 / 3.0; 5.0 / 5.0; 5.0 / 5.0",
        "serves the write: 10.0 / 10.0; 10.0 / 10.0; 10.0 / 10.0",
        "computing 10%; sending 10%; on disk 10%; without CPU from the host 10%",
        "the commit 10%; for the payload 25%; for the version 25%",
        "busy cores 5%",
    ] {
        assert!(text.contains(expected), "{expected:?} is missing from\n{text}");
    }
    assert_eq!(stolen_share, Some(0.15));

    let (text, stolen_share) = build_breakdown(false);
    assert!(text.contains("holds the payload: 3.0") && !text.contains("computing"), "{text}");
    assert_eq!(stolen_share, None);
}

#[test]
fn a_slowed_node_counts_for_the_fleet_but_not_for_the_other_nodes() {
    // The writes start at 1, 2 and 10 s on node 0, and node n serves each after 0.2 + 0.1 n s.
    let report = build_changed_report(|builder| {
        for (node, seconds, duration) in [(3, 0, 11 * SECOND), (0, 2, SECOND), (2, 2, SECOND)] {
            let (node, time) = (&mut builder.history.nodes[node], START + seconds * SECOND);
            node.slowdowns.push(Timed { time, value: Slowdown { duration, stolen_share: 0.75 } });
            node.activity.push(Timed { time, value: Activity { duration, ..Activity::default() } });
        }
    });
    assert_eq!(report.pushes.time_to_fleet.max, 0.5);
    assert_eq!(report.writes[0].stolen_share, Some(0.75));
    let slowdowns = report.slowdowns.unwrap();
    assert_eq!(slowdowns.slow_members, [0, 2, 3]);
    assert_eq!(slowdowns.other_nodes, [0.4, 0.3, 0.4].into_iter().collect());
    assert_eq!(slowdowns.other_entry_nodes, [0.4, 0.4].into_iter().collect());
    assert_eq!(slowdowns.other_entry_node_retractions.count, 1);
    assert!(build_changed_report(|_| {}).slowdowns.is_none());
}

#[test]
fn separates_the_writes_of_a_fault_and_leaves_out_those_after_the_load() {
    let report = build_changed_report(|builder| {
        builder.add_fault(2.4, 3.0, FaultKind::Down(0, DownCause::Paused));
        builder.add_write(WriteKind::Push, 2, 60.0, build_acknowledgement(&[0, 1, 2]));
        builder.history.load_end = START + 50 * SECOND;
    });
    let phases: Vec<_> = report.writes.iter().map(|write| write.phase).collect();
    assert_eq!(phases, [Phase::Steady, Phase::Fault, Phase::Recovery]);
}

#[test]
fn a_rejoin_ends_with_a_current_version() {
    let report = build_changed_report(|builder| {
        builder.add_fault(20.0, 30.0, FaultKind::Down(3, DownCause::Killed));
        builder.publish_snapshot(3, 31.0, &[0, 1]);
        builder.publish(3, 34.0, &[1]);
        builder.add_fault(40.0, 50.0, FaultKind::Down(3, DownCause::Killed));
        builder.add_fault(41.0, 50.0, FaultKind::Down(3, DownCause::DiskLost));
        builder.publish_snapshot(3, 57.0, &[1]);
    });
    let OperationReport { rejoin, wiped_rejoin, .. } = report.operations;
    assert_eq!([rejoin, wiped_rejoin].map(|times| (times.count, times.max)), [(1, 4.0), (1, 7.0)]);
}

#[test]
fn a_rollback_does_not_wait_for_a_slot_that_no_observer_has_seen_filled() {
    let report = build_changed_report(|builder| {
        builder.add_guarded(-20.0, builder.build_push(6));
        builder.add_guarded(20.0, builder.build_push(3));
        builder.publish_everywhere(21.0, &[1, 3]);
        builder.add_guarded(30.0, GuardedAction::Rollback(builder.build_version(&[1])));
        builder.publish_everywhere(32.0, &[1]);
    });
    assert_eq!(report.rollbacks.time_to_fleet.max, 2.0);
}
