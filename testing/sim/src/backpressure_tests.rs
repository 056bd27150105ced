//! Teams that push faster than the links transfer.

use std::time::Duration;

use mergemesh_protocol::{WriteRequest, compute_team_id};
use mergemesh_types::{BlobRef, Hash, Weight};
use rand::RngExt;
use rayon::prelude::*;

use crate::{Check, Scenario, workload::Push, world::World};

const NODE_COUNT: usize = 12;
/// In bytes per second.
const LINK_RATE: u64 = 16 << 20;
const HEAVY_TEAM: u32 = 1;
const LIGHT_TEAM: u32 = 2;

struct Fleet {
    world: World,
    pool_id: Hash,
}

impl Fleet {
    /// The nodes for which `is_slow` holds have a tenth of the link rate.
    fn start(seed: u64, region_count: usize, is_slow: impl Fn(usize) -> bool) -> Self {
        let scenario = Scenario {
            region_count,
            link_rates: LINK_RATE as f64..LINK_RATE as f64,
            segment_size: 256 << 10,
            is_decoding: false,
            disk_stall_probability: 0.0,
            merge_time: Duration::from_millis(20),
            ..Scenario::create_scale_test(seed, NODE_COUNT)
        };
        let mut world = World::new(scenario, None);
        let interfaces = world.network.interfaces.iter_mut().enumerate();
        for (_, interface) in interfaces.filter(|(node, _)| is_slow(*node)) {
            interface.upload_rate /= 10.0;
            interface.download_rate /= 10.0;
        }
        world.start_joined_fleet().unwrap();
        let pool_id = world.create_pool_everywhere("measured").unwrap();
        Self { world, pool_id }
    }

    fn is_admitted(&mut self, node: usize, team: u32) -> bool {
        let team_id = compute_team_id(&format!("team{team}"));
        self.world.get_process(node).unwrap().core.check_backlog(team_id).is_ok()
    }

    /// Returns the push, unless `node` refuses it.
    fn send_push(&mut self, node: usize, team: u32, size: u64) -> Option<Push> {
        let payload = BlobRef { hash: Hash(self.world.rng.random()), size };
        let push = Push { pool_id: self.pool_id, payload, revision: 0, weight: Weight::ONE, team };
        self.is_admitted(node, team).then(|| {
            self.world.send_request(node, push.create_request(Some(0)), 0);
            push
        })
    }

    /// For `seconds`, the heavy team offers `load_factor` times the link rate, and the light team pushes
    /// and retracts every 5 s. Returns the count of the heavy team's admitted pushes.
    fn run_load(&mut self, seconds: u32, load_factor: u32) -> usize {
        let (mut admitted_count, mut light_pushes) = (0, Vec::new());
        for step in 0..seconds * 3 {
            let [heavy_node, light_node] =
                [(); 2].map(|()| self.world.rng.random_range(0..NODE_COUNT));
            if step % 3 < load_factor {
                admitted_count += self.send_push(heavy_node, HEAVY_TEAM, LINK_RATE).iter().count();
            }
            if step % 15 == 0 {
                let push = self.send_push(light_node, LIGHT_TEAM, LINK_RATE / 2);
                light_pushes.push(push.expect("the light team is never refused"));
            } else if step % 15 == 7 && light_pushes.len() > 4 {
                self.world.send_request(light_node, light_pushes.remove(0).create_retraction(), 0);
            }
            self.world.run_for(Duration::from_secs(1) / 3).unwrap();
        }
        admitted_count
    }

    /// Returns the light team's sorted times until the whole fleet serves its pushes, and its retractions.
    fn take_latencies(&mut self) -> [Vec<Duration>; 2] {
        let timeout = Duration::from_secs(600);
        self.world.run_for(Duration::from_secs(10)).unwrap();
        self.world.wait_until(Check::Convergence, timeout, World::check_convergence).unwrap();
        self.take_completed_latencies()
    }

    fn take_completed_latencies(&mut self) -> [Vec<Duration>; 2] {
        let mut latencies = [Vec::new(), Vec::new()];
        for ack in std::mem::take(&mut self.world.workload.acks) {
            let versions = &self.world.oracle.versions;
            let (index, end_times) = match &ack.attempt.request {
                WriteRequest::Push { requester, .. } if requester.team == "team2" => {
                    (0, &versions.last_addition)
                }
                WriteRequest::Retract { .. } => (1, &versions.last_removal),
                _ => continue,
            };
            latencies[index].push(end_times[&ack.subject_id] - ack.attempt.first_byte_time);
        }
        latencies.iter_mut().for_each(|times| times.sort_unstable());
        latencies
    }
}

/// Returns the fleet after the onset of an overload, and the light team's times before and during it.
fn start_overload(seed: u64, region_count: usize) -> (Fleet, [Vec<Duration>; 2], Vec<Duration>) {
    let mut fleet = Fleet::start(seed, region_count, |_| false);
    fleet.run_load(30, 0);
    let normal = fleet.take_latencies();
    // The onset is admitted like any burst, and drains within this time.
    fleet.run_load(70, 3);
    let [onset, _] = fleet.take_completed_latencies();
    (fleet, normal, onset)
}

/// The README's known issues describe this.
#[test]
#[should_panic(expected = "at the onset")]
fn the_onset_of_an_overload_delays_other_teams_by_under_10_s() {
    let cases = (0..16u64).into_par_iter().flat_map(|seed| [(seed, 4), (seed, 1)]);
    let failure = cases.find_map_any(|(seed, region_count)| {
        let (.., onset) = start_overload(seed, region_count);
        (onset.last() >= Some(&Duration::from_secs(10))).then_some((seed, region_count, onset))
    });
    assert_eq!(failure, None, "the seed, the region count and the times at the onset");
}

#[test]
fn a_team_at_three_times_the_capacity_waits_and_others_keep_their_latency() {
    for region_count in [1, 4] {
        let (mut fleet, normal, _) = start_overload(0, region_count);
        let admitted_count = fleet.run_load(50, 3);
        assert!((20..50).contains(&admitted_count), "{admitted_count} of 150 pushes were admitted");
        for (normal, loaded) in normal.iter().zip(fleet.take_latencies()) {
            let limit = 3 * *normal.last().unwrap();
            assert!(*loaded.last().unwrap() < limit, "{loaded:?} under load, else {normal:?}");
        }
        fleet.world.run_for(Duration::from_secs(20)).unwrap();
        assert!(fleet.world.iter_processes().all(|(_, it)| it.core.count_throttled_teams() == 0));
    }
}

#[test]
fn bursts_of_8_pushes_are_admitted_by_every_node() {
    let mut fleet = Fleet::start(0, 4, |_| false);
    for _ in 0..2 {
        for node in 0..8 {
            assert!((0..NODE_COUNT).all(|node| fleet.is_admitted(node, HEAVY_TEAM)));
            fleet.send_push(node, HEAVY_TEAM, 3 * LINK_RATE);
            fleet.world.run_for(Duration::from_secs(10) / 7).unwrap();
        }
        fleet.world.run_for(Duration::from_secs(60)).unwrap();
    }
}

#[test]
fn a_slow_node_or_region_makes_no_other_node_throttle() {
    let cases: [fn(usize) -> bool; 2] = [|node| node == 3, |node| node % 4 == 3];
    for is_slow in cases {
        let mut fleet = Fleet::start(0, 4, is_slow);
        for step in 0..30 {
            let refusing_nodes = Vec::from_iter(
                (0..NODE_COUNT)
                    .filter(|node| !is_slow(*node) && !fleet.is_admitted(*node, HEAVY_TEAM)),
            );
            assert!(refusing_nodes.is_empty(), "step {step}: {refusing_nodes:?}");
            fleet.send_push(step % 3, HEAVY_TEAM, LINK_RATE);
            fleet.world.run_for(Duration::from_secs(2)).unwrap();
        }
    }
}
