//! Large pushes in a fleet of 16 nodes, of which one or two are slow. The regions have 6, 5, 3 and 2 nodes.

use std::time::Duration;

use mergemesh_protocol::Event;
use mergemesh_types::{BlobRef, Hash, Weight};
use rand::RngExt;

use crate::{Check, Scenario, workload::Push, world::World};

const NODE_COUNT: usize = 16;
/// For both directions together, since a machine's CPU limits its traffic.
const LINK_RATE: f64 = 60e6;
/// An adapter of this canonical size has 50 MB.
const PAYLOAD_SIZE: u64 = 2_500_000_000;
const TIMEOUT: Duration = Duration::from_secs(300);

struct Fleet {
    world: World,
    pool_id: Hash,
}

/// From the first byte of a push.
#[derive(Clone, Copy, Debug)]
struct PushTimes {
    ack_time: Duration,
    fleet_time: Duration,
}

impl Fleet {
    fn start(seed: u64) -> Self {
        let scenario = Scenario {
            has_uneven_regions: true,
            link_rates: LINK_RATE..LINK_RATE,
            is_decoding: false,
            disk_stall_probability: 0.0,
            ..Scenario::create_scale_test(seed, NODE_COUNT)
        };
        let mut world = World::new(scenario, None);
        world.network.interfaces.iter_mut().for_each(|it| it.is_half_duplex = true);
        world.network.queue_limit = Some(Duration::from_millis(200));
        world.start_joined_fleet().unwrap();
        let pool_id = world.create_pool_everywhere("pool").unwrap();
        world.run_for(Duration::from_secs(10)).unwrap();
        Self { world, pool_id }
    }

    /// Reports each second that the node's hypervisor withholds `percent` of its CPU time.
    fn report_steal_time(world: &mut World, node: usize, percent: u32) {
        let steal_time = Duration::from_millis(10) * percent;
        let busy_time = Duration::from_secs(1) - steal_time;
        world.deliver_event(node, Event::ProcessorMeasured { busy_time, steal_time });
        world.schedule_task(Duration::from_secs(1), move |world| {
            Self::report_steal_time(world, node, percent)
        });
    }

    fn slow_down_link(&mut self, node: usize, factor: f64) {
        let interface = &mut self.world.network.interfaces[node];
        (interface.upload_rate, interface.download_rate) = (LINK_RATE / factor, LINK_RATE / factor);
    }

    /// Pushes a payload of `size` canonical bytes through `entry_node`, in the encoding of an adapter.
    fn measure_push(&mut self, entry_node: usize, size: u64) -> PushTimes {
        let world = &mut self.world;
        let payload = BlobRef { hash: Hash(world.rng.random()), size };
        let push =
            Push { pool_id: self.pool_id, payload, revision: 0, weight: Weight::ONE, team: 0 };
        world.workload.acks.clear();
        world.workload.encoding_name = Some("an adapter's factors");
        let start_time = world.now;
        world.send_request(entry_node, push.create_request(Some(0)), 0);
        let check_push = |world: &World| match world.workload.acks.is_empty() {
            true => Err("the push is not acknowledged".to_owned()),
            false => world.check_convergence(),
        };
        world.wait_until(Check::Convergence, TIMEOUT, check_push).unwrap();
        let ack = &world.workload.acks[0];
        let fleet_time = world.oracle.versions.last_addition[&ack.subject_id] - start_time;
        PushTimes { ack_time: ack.time - start_time, fleet_time }
    }

    fn count_hedges(&self) -> u64 {
        self.world.iter_processes().map(|(_, it)| it.core.get_counters().hedged_replicas).sum()
    }
}

#[test]
fn an_acknowledgement_does_not_wait_for_a_remote_replica_that_decodes_slowly() {
    let mut fleet = Fleet::start(0);
    let normal_time = fleet.measure_push(0, PAYLOAD_SIZE).ack_time;
    // The nearest other region of node 0 has nodes 1, 5, 8, 11 and 15.
    for node in [5, 11] {
        fleet.world.faults.edit_condition(node).decoding_delay = Duration::from_secs(15);
    }
    let hedge_count = fleet.count_hedges();
    for entry_node in [0, 4, 7, 9, 10, 14] {
        let ack_time = fleet.measure_push(entry_node, PAYLOAD_SIZE).ack_time;
        assert!(ack_time < normal_time + Duration::from_secs(10), "{normal_time:?} {ack_time:?}");
    }
    assert!((1..=6).contains(&(fleet.count_hedges() - hedge_count)));
}

#[test]
fn nodes_with_much_steal_time_delay_no_push() {
    let mut fleet = Fleet::start(0);
    // The only neighbor of node 3 is node 13.
    let entry_nodes = [0, 1, 2, 3];
    let normal_times = entry_nodes.map(|node| fleet.measure_push(node, PAYLOAD_SIZE));
    for node in [5, 13] {
        fleet.slow_down_link(node, 4.0);
        fleet.world.faults.edit_condition(node).decoding_delay = Duration::from_secs(3);
        Fleet::report_steal_time(&mut fleet.world, node, 50);
    }
    fleet.world.run_for(Duration::from_secs(2)).unwrap();
    for (entry_node, normal) in entry_nodes.into_iter().zip(normal_times) {
        let times = fleet.measure_push(entry_node, PAYLOAD_SIZE);
        let is_timely = times.ack_time < normal.ack_time.mul_f64(1.2)
            && times.fleet_time < normal.fleet_time.mul_f64(1.2);
        assert!(is_timely, "node {entry_node}: {normal:?} {times:?}");
    }
}
