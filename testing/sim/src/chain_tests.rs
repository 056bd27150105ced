//! A slot whose payloads are chained, under the faults of each link.

use std::time::Duration;

use mergemesh_protocol::{
    Event, Message, REPLICA_COUNT, RetentionConfig, SlotGuard, SlotPush, SlotTarget, WriteRequest,
};
use mergemesh_types::{BlobRef, Hash, StoredBlob, Weight};
use rand::RngExt;
use rayon::prelude::*;

use crate::{
    Check, Defect, Scenario,
    driver::Crash,
    workload::{Push, create_requester, describe_payload},
    world::World,
};

const NODE_COUNT: usize = 6;
const PAYLOAD_SIZE: u64 = 8_000_000;
const TEAM: u32 = 1;
const STEP: Duration = Duration::from_millis(5);
const TIMEOUT: Duration = Duration::from_secs(120);

/// Two regions and one pool. By default a replaced payload expires at once, so only a chain keeps it.
struct Fleet {
    world: World,
    pool_id: Hash,
    pushes: Vec<Push>,
    payload_size: u64,
}

impl Fleet {
    fn start(seed: u64) -> Self {
        Self::start_with_period(seed, Duration::ZERO)
    }

    fn start_with_period(seed: u64, replaced_period: Duration) -> Self {
        Self::start_with_retention(seed, RetentionConfig { replaced_period, ..Default::default() })
    }

    fn start_with_retention(seed: u64, retention: RetentionConfig) -> Self {
        let scenario = Scenario {
            region_count: 2,
            disk_stall_probability: 0.0,
            segment_size: 64 << 10,
            scrub_interval: Duration::from_secs(10),
            chained_upload_share: 1.0,
            retention,
            ..Scenario::create_scale_test(seed, NODE_COUNT)
        };
        let mut world = World::new(scenario, None);
        world.start_joined_fleet().unwrap();
        let pool_id = world.create_pool_everywhere("pool").unwrap();
        world.run_for(Duration::from_secs(20)).unwrap();
        Self { world, pool_id, pushes: Vec::new(), payload_size: PAYLOAD_SIZE }
    }

    fn start_with_chain(seed: u64, length: usize) -> Self {
        let mut fleet = Self::start(seed);
        for _ in 0..length {
            fleet.replace_slot();
            fleet.wait_for_convergence();
        }
        fleet
    }

    /// Sends the request through node 0, and returns at its acknowledgement.
    fn write_request(&mut self, request: WriteRequest) {
        let (world, deadline) = (&mut self.world, TIMEOUT);
        world.workload.acks.clear();
        world.send_request(0, request, 0);
        let start_time = world.now;
        while world.workload.acks.is_empty() {
            assert!(world.now < start_time + deadline, "the write is not acknowledged");
            world.advance_time(STEP).unwrap();
        }
    }

    /// Makes the following pushes checkpoints with a canonical `size`.
    fn select_checkpoints(&mut self, size: u64) {
        self.world.workload.encoding_name = Some("a checkpoint's difference");
        self.payload_size = size;
    }

    fn replace_slot(&mut self) {
        self.replace_team_slot(TEAM);
    }

    fn replace_team_slot(&mut self, team: u32) {
        let payload = BlobRef { hash: Hash(self.world.rng.random()), size: self.payload_size };
        let push = Push { pool_id: self.pool_id, payload, revision: 0, weight: Weight::ONE, team };
        self.pushes.push(push);
        self.world.workload.add_push(push);
        self.write_request(WriteRequest::SlotPush(SlotPush {
            pool_id: self.pool_id,
            payload,
            revision: Some(0),
            weight: None,
            label: None,
            details: describe_payload(payload),
            requester: create_requester(team),
            target: SlotTarget::Named("run".into()),
            is_staged: false,
            guard: SlotGuard::default(),
        }));
    }

    fn retract_step(&mut self, step: usize) {
        self.write_request(self.pushes[step].create_retraction());
    }

    fn run_for(&mut self, seconds: u64) {
        self.world.run_for(Duration::from_secs(seconds)).unwrap();
    }

    fn wait_for_convergence(&mut self) {
        self.world.wait_until(Check::Convergence, TIMEOUT, World::check_convergence).unwrap();
    }

    fn wait_for_cleanup(&mut self) {
        self.wait_for_convergence();
        self.world.wait_until(Check::NoLeak, TIMEOUT, World::check_cleanup).unwrap();
    }

    fn get_blob(&self, node: usize, step: usize) -> Option<StoredBlob> {
        let process = self.world.hosts[node].process.as_ref()?;
        Some(process.get_file(self.pushes[step].payload.hash)?.blob)
    }

    /// Lists the steps of which the node's disk has a file.
    fn list_stored_steps(&self, node: usize) -> Vec<usize> {
        let disk = &self.world.hosts[node].disk;
        let is_stored =
            |step: &usize| disk.iter_copies(self.pushes[*step].payload.hash).next().is_some();
        (0..self.pushes.len()).filter(is_stored).collect()
    }

    #[track_caller]
    fn assert_stored_steps(&self, expected: impl IntoIterator<Item = usize>) {
        let actual = Vec::from_iter((0..NODE_COUNT).map(|node| self.list_stored_steps(node)));
        assert_eq!(actual, vec![Vec::from_iter(expected); NODE_COUNT]);
    }

    fn get_served_step(&self, node: usize) -> Option<usize> {
        let version = self.world.hosts[node].process.as_ref()?.get_latest(&self.pool_id)?;
        let payload_hash = version.contributions.first()?.payload_hash;
        self.pushes.iter().position(|push| push.payload.hash == payload_hash)
    }

    fn damage_step(&mut self, node: usize, step: usize) {
        self.damage_chunk(node, step, 0);
    }

    fn damage_chunk(&mut self, node: usize, step: usize, chunk_index: u32) {
        let hash = self.pushes[step].payload.hash;
        self.world.damage_disk(node, |world| {
            let files = world.hosts[node].disk.files.values_mut();
            for file in files.filter(|file| file.content_hash == Some(hash)) {
                file.corrupt_chunks.insert(chunk_index);
                file.was_damaged = true;
            }
        });
    }

    fn wipe_node(&mut self, node: usize) {
        self.world.observe_disturbance();
        self.world.wipe_disk(node, Duration::from_secs(1));
    }
}

#[test]
fn an_expired_link_stays_without_a_rebase_until_the_chain_has_eight() {
    let mut fleet = Fleet::start_with_chain(0, 8);
    fleet.run_for(60);
    fleet.assert_stored_steps(0..8);
    assert_eq!(fleet.world.report.rebase_count, 0);
    fleet.replace_slot();
    fleet.wait_for_cleanup();
    fleet.assert_stored_steps([8]);
    assert_eq!(fleet.world.report.rebase_count, NODE_COUNT as u64);
}

#[test]
fn pushes_that_outpace_the_rebases_start_a_new_chain() {
    let mut fleet = Fleet::start(0);
    (0..20).for_each(|_| fleet.replace_slot());
    fleet.wait_for_cleanup();
    assert_eq!(fleet.world.report.rebase_count, 0);
    assert!(fleet.list_stored_steps(0).len() <= 4, "{:?}", fleet.list_stored_steps(0));
}

/// The pushes follow each other so fast that a node's links are not fsynced for their own sake.
#[test]
fn any_sole_replica_restores_the_chain_after_a_power_loss() {
    for seed in 0..8 {
        let mut fleet = Fleet::start(seed);
        (0..4).for_each(|_| fleet.replace_slot());
        let hash = fleet.pushes[3].payload.hash;
        let is_replica = |node: &usize| {
            let disk = &fleet.world.hosts[*node].disk;
            disk.log.ledger.find_saved(fleet.pool_id, hash).is_some()
                && disk.iter_copies(hash).any(|file| file.is_durable())
        };
        let replicas = Vec::from_iter(fleet.world.list_nodes().filter(is_replica));
        let survivor = replicas[seed as usize % REPLICA_COUNT];
        let crash = Crash { is_power_loss: true, downtime: Duration::from_secs(1) };
        fleet.world.crash_process(survivor, crash);
        (0..NODE_COUNT).filter(|node| *node != survivor).for_each(|node| fleet.wipe_node(node));
        fleet.run_for(2);
        fleet.wait_for_cleanup();
        fleet.assert_stored_steps(0..4);
        assert!((0..NODE_COUNT).all(|node| fleet.get_served_step(node) == Some(3)), "seed {seed}");
    }
}

#[test]
fn a_retracted_link_reaches_no_wiped_node_and_is_deleted_on_both_sides_of_a_partition() {
    for step in 0..3 {
        let mut fleet = Fleet::start_with_chain(step as u64, 4);
        fleet.world.partition_regions(2, Duration::from_secs(40));
        fleet.run_for(15);
        fleet.retract_step(step);
        let region = fleet.world.network.get_region(0);
        let wiped =
            (1..NODE_COUNT).find(|it| fleet.world.network.get_region(*it) == region).unwrap();
        fleet.wipe_node(wiped);
        for _ in 0..4000 {
            fleet.world.advance_time(STEP).unwrap();
            assert!(!fleet.list_stored_steps(wiped).contains(&step));
        }
        assert_eq!(fleet.list_stored_steps(0), Vec::from_iter(step + 1..4));
        fleet.wait_for_cleanup();
        fleet.assert_stored_steps(step + 1..4);
    }
}

#[test]
fn a_transfer_of_a_chain_continues_when_its_peers_rebase() {
    for (step, delay) in (0..3).flat_map(|step| [3, 6, 10].map(|delay| (step, delay))) {
        let mut fleet = Fleet::start_with_chain(delay, 4);
        fleet.world.network.interfaces[5].download_rate = 400e3;
        fleet.wipe_node(5);
        fleet.run_for(delay);
        assert_eq!(fleet.get_blob(5, 3), None);
        fleet.retract_step(step);
        fleet.wait_for_cleanup();
        fleet.assert_stored_steps(step + 1..4);
    }
}

#[test]
fn a_retracted_link_is_deleted_although_a_late_lease_outlasts_its_retraction() {
    let mut fleet = Fleet::start(0);
    fleet.world.oracle.captured_messages = Some(Vec::new());
    fleet.replace_slot();
    let mut messages = fleet.world.oracle.captured_messages.take().unwrap().into_iter();
    let message = messages.find(|it| matches!(it, Message::Prepare { .. })).unwrap();
    fleet.replace_slot();
    fleet.run_for(30);
    let link = *fleet.world.get_process(5).unwrap().links.keys().next().unwrap();
    fleet.world.deliver_event(5, Event::Message { link, message });
    assert_eq!(fleet.world.get_process(5).unwrap().core.count_leases(), 1);
    fleet.retract_step(0);
    fleet.wait_for_cleanup();
    fleet.assert_stored_steps([1]);
}

#[test]
fn a_failed_rebase_raises_the_alarm_and_a_wiped_node_gets_the_retracted_link_for_its_successor() {
    let mut fleet = Fleet::start_with_chain(0, 2);
    fleet.world.scenario.defect = Some(Defect::FailRebases);
    fleet.retract_step(0);
    fleet.wipe_node(5);
    let count_alarms =
        |it: &mut Fleet| it.world.get_process(0).unwrap().core.get_counters().link_alarms;
    fleet.run_for(60);
    assert_eq!(count_alarms(&mut fleet), 0);
    fleet.run_for(250);
    assert_eq!((count_alarms(&mut fleet), fleet.list_stored_steps(0)), (1, vec![0, 1]));
    assert_eq!([0, 5].map(|node| fleet.get_served_step(node)), [Some(1); 2]);
    fleet.world.scenario.defect = None;
    fleet.wait_for_cleanup();
    fleet.assert_stored_steps([1]);
}

#[test]
fn the_read_back_of_links_overlaps_the_upload() {
    let measure_ack_time = |read_back_seconds| {
        let mut fleet = Fleet::start_with_chain(0, 1);
        fleet.run_for(10);
        // The upload takes 6 s, of which its first batch takes half. The read-back of its link takes 2 s.
        fleet.world.network.interfaces[0].download_rate = 0.02 * PAYLOAD_SIZE as f64;
        let scan_delay = Duration::from_secs(read_back_seconds);
        (0..NODE_COUNT)
            .for_each(|node| fleet.world.faults.edit_condition(node).scan_delay = scan_delay);
        let start_time = fleet.world.now;
        fleet.replace_slot();
        assert!(fleet.get_blob(0, 1).unwrap().get_reference_id().is_some());
        fleet.world.now - start_time
    };
    let [normal_time, slow_time] = [0, 2].map(measure_ack_time);
    assert!(slow_time < normal_time.mul_f64(1.05), "{normal_time:?} {slow_time:?}");
}

#[test]
fn a_push_repairs_a_link_that_was_damaged_just_before_it() {
    let mut fleet = Fleet::start_with_chain(0, 2);
    fleet.world.observe_disturbance();
    // The entry node and one node of the other region keep an intact copy.
    (2..NODE_COUNT).for_each(|node| fleet.damage_step(node, 0));
    fleet.replace_slot();
    let hash = fleet.pushes[2].payload.hash;
    let intact = fleet.world.hosts.iter().filter(|host| host.disk.has_intact_copy(hash));
    assert!(intact.count() >= REPLICA_COUNT);
}

#[test]
fn a_link_that_is_damaged_on_all_nodes_but_one_is_repaired() {
    for step in 0..4 {
        let mut fleet = Fleet::start_with_chain(step as u64, 4);
        fleet.run_for(10);
        fleet.world.observe_disturbance();
        (1..NODE_COUNT).for_each(|node| fleet.damage_step(node, step));
        fleet.run_for(30);
        fleet.wait_for_cleanup();
        let hash = fleet.pushes[3].payload.hash;
        assert!(fleet.world.hosts.iter().all(|host| host.disk.has_intact_copy(hash)));
    }
}

#[test]
fn a_retracted_link_with_another_damaged_chunk_on_each_node_is_repaired_for_its_successor() {
    let mut fleet = Fleet::start_with_chain(0, 2);
    fleet.run_for(10);
    fleet.world.observe_disturbance();
    fleet.world.scenario.defect = Some(Defect::FailRebases);
    fleet.retract_step(0);
    fleet.run_for(1);
    (0..NODE_COUNT).for_each(|node| fleet.damage_chunk(node, 0, node as u32));
    fleet.world.scenario.defect = None;
    fleet.run_for(60);
    fleet.assert_stored_steps([1]);
    assert!((0..NODE_COUNT).all(|node| fleet.get_served_step(node) == Some(1)));
    fleet.wait_for_cleanup();
}

#[test]
fn the_oracle_reports_a_sent_retracted_link_that_no_file_needs() {
    let mut fleet = Fleet::start_with_chain(0, 2);
    fleet.world.scenario.defect = Some(Defect::FailRebases);
    fleet.retract_step(0);
    fleet.run_for(5);
    let [link_hash, hash] = [0, 1].map(|step| fleet.pushes[step].payload.hash);
    let link_file = fleet.world.get_process(5).unwrap().get_file(link_hash).unwrap();
    fleet.world.check_sent_chunk(5, link_file);
    fleet.run_for(1);
    // The state machine still counts on the successor, so it would send the link.
    fleet.world.damage_disk(5, |world| {
        world.hosts[5].disk.files.retain(|_, file| file.content_hash != Some(hash))
    });
    fleet.world.check_chains(5);
    fleet.world.now += Duration::from_secs(2);
    fleet.world.check_sent_chunk(5, link_file);
    assert_eq!(fleet.world.advance_time(STEP).unwrap_err().check, Check::RetractedLinkWithheld);
}

/// A known issue: `journal/bugs/retracted-link-reaches-uninformed-peer.md`.
#[test]
#[should_panic(expected = "has received the retracted link")]
fn a_peer_without_the_retraction_and_the_dependent_gets_no_retracted_link() {
    let mut fleet = Fleet::start_with_chain(0, 1);
    fleet.world.observe_disturbance();
    fleet.world.scenario.defect = Some(Defect::FailRebases);
    fleet.world.faults.uninformed_node = Some(5);
    fleet.replace_slot();
    fleet.retract_step(0);
    fleet.run_for(30);
    assert_eq!((fleet.list_stored_steps(5), fleet.get_served_step(5)), (vec![0], Some(0)));
    fleet.damage_step(5, 0);
    fleet.run_for(30);
    let has_link = fleet.world.hosts[5].disk.has_intact_copy(fleet.pushes[0].payload.hash);
    assert!(!has_link, "node 5 has received the retracted link");
}

#[test]
fn the_oracle_reports_a_removed_link_whose_damaged_dependent_is_removed() {
    let mut fleet = Fleet::start_with_chain(0, 3);
    fleet.world.observe_disturbance();
    fleet.world.scenario.defect = Some(Defect::FailRebases);
    (0..2).for_each(|step| fleet.retract_step(step));
    fleet.run_for(5);
    // Node 5 misses the last retraction, and so keeps the whole chain.
    let sides = fleet.world.list_nodes().map(|node| Some(usize::from(node == 5))).collect();
    fleet.world.partition_nodes(sides, false, TIMEOUT);
    fleet.retract_step(2);
    fleet.damage_chunk(5, 2, 0);
    let check_chains =
        |world: &World| world.check_final_chains(5, world.hosts[5].process.as_ref().unwrap());
    assert_eq!(check_chains(&fleet.world), Ok(()));
    let ledger = fleet.world.get_process(0).unwrap().observation.ledger.clone();
    fleet.world.get_process(5).unwrap().observation.ledger = ledger;
    assert!(check_chains(&fleet.world).unwrap_err().starts_with("keeps the removed link"));
}

#[test]
fn a_node_whose_retracted_link_is_damaged_gets_the_rebased_file_of_a_peer() {
    let mut fleet = Fleet::start_with_chain(0, 3);
    fleet.run_for(10);
    fleet.world.observe_disturbance();
    fleet.damage_step(5, 1);
    fleet.retract_step(1);
    fleet.wait_for_cleanup();
    fleet.assert_stored_steps([2]);
}

#[test]
fn a_payload_that_is_evicted_during_its_rebase_stays_evicted() {
    let mut fleet = Fleet::start_with_period(0, Duration::from_secs(3600));
    for chained_upload_share in [1.0, 1.0, 0.0] {
        fleet.world.scenario.chained_upload_share = chained_upload_share;
        fleet.replace_slot();
        fleet.wait_for_convergence();
    }
    fleet.run_for(10);
    fleet.retract_step(0);
    let (hash, deadline) = (fleet.pushes[1].payload.hash, fleet.world.now + TIMEOUT);
    while fleet.world.hosts[5].disk.iter_copies(hash).count() < 2 {
        assert!(fleet.world.now < deadline, "node5 has not written the rebased file of step 1");
        fleet.world.advance_time(Duration::from_micros(500)).unwrap();
    }
    fleet.world.deliver_event(5, Event::SpaceNeeded { size: 1, is_for_manifest: false });
    assert_eq!(fleet.get_blob(5, 1), None);
    fleet.run_for(20);
    assert_eq!([0, 5].map(|node| fleet.list_stored_steps(node)), [vec![1, 2], vec![2]]);
}

/// No node can rebase, since every copy of the payload or of its retracted link is damaged.
#[test]
fn a_wiped_node_raises_the_alarm_for_a_lost_payload_whose_link_is_retracted() {
    for damaged_step in 0..2 {
        let mut fleet = Fleet::start_with_chain(0, 2);
        fleet.run_for(10);
        fleet.world.observe_disturbance();
        (0..NODE_COUNT).for_each(|node| fleet.damage_step(node, damaged_step));
        fleet.world.observe_destruction(fleet.pushes[damaged_step].payload.hash);
        fleet.retract_step(0);
        fleet.wipe_node(5);
        fleet.run_for(90);
        let payload_id = fleet.pushes[1].payload.get_payload_id();
        let core = &fleet.world.get_process(5).unwrap().core;
        let problems = core.list_pool_problems(&fleet.pool_id);
        let lost_ids = Vec::from_iter(problems.iter().filter_map(|it| it.get_unavailable_id()));
        assert_eq!((lost_ids, core.check_readiness()), (vec![payload_id], Ok(())));
        fleet.wait_for_cleanup();
    }
}

/// The link is intact on the other nodes, and a peer with an intact successor may still return.
#[test]
fn a_purged_link_of_a_lost_payload_is_repaired() {
    let mut fleet = Fleet::start_with_chain(0, 2);
    let pool_id = fleet.world.create_pool_everywhere("other").unwrap();
    let push = Push { pool_id, ..fleet.pushes[0] };
    fleet.world.workload.add_push(push);
    fleet.write_request(push.create_request(Some(0)));
    fleet.run_for(10);
    fleet.write_request(WriteRequest::PurgePool {
        pool_id,
        revision: Some(0),
        purge_count: Some(0),
        head: None,
    });
    fleet.world.observe_disturbance();
    (0..NODE_COUNT).for_each(|node| fleet.damage_step(node, 1));
    fleet.world.observe_destruction(fleet.pushes[1].payload.hash);
    fleet.retract_step(0);
    fleet.run_for(1);
    fleet.damage_step(5, 0);
    fleet.run_for(90);
    assert!(fleet.get_blob(0, 0).is_some() && fleet.get_blob(5, 0).is_some());
    fleet.wait_for_cleanup();
}

#[test]
fn a_write_that_lacks_space_has_the_links_rebased_away() {
    let mut fleet = Fleet::start_with_chain(0, 4);
    let event = Event::SpaceNeeded { size: PAYLOAD_SIZE, is_for_manifest: false };
    fleet.world.deliver_event(5, event);
    fleet.run_for(20);
    assert_eq!([0, 5].map(|node| fleet.list_stored_steps(node)), [vec![0, 1, 2, 3], vec![3]]);
    // The chains of the two nodes now differ, and the next payload extends both.
    fleet.replace_slot();
    fleet.wait_for_cleanup();
    assert_eq!([0, 5].map(|node| fleet.list_stored_steps(node).len()), [5, 2]);
}

#[test]
fn a_refusal_for_space_causes_a_rebase_only_if_that_frees_enough() {
    let mut fleet = Fleet::start_with_chain(0, 4);
    fleet.world.deliver_event(0, Event::SpaceRefused { size: 10 * PAYLOAD_SIZE });
    fleet.world.deliver_event(5, Event::SpaceRefused { size: PAYLOAD_SIZE / 10 });
    fleet.run_for(20);
    assert_eq!([0, 5].map(|node| fleet.list_stored_steps(node)), [vec![0, 1, 2, 3], vec![3]]);
}

#[test]
fn a_rebase_on_a_full_disk_borrows_no_more_than_it_frees() {
    // Without its first link, the chain is smaller than the rebased file.
    for (step, expected_steps) in [(0, vec![1, 2]), (1, vec![0, 1, 2])] {
        let mut fleet = Fleet::start_with_chain(0, 3);
        let pool_id = fleet.world.create_pool_everywhere("other").unwrap();
        let push = Push { pool_id, ..fleet.pushes[0] };
        if step == 1 {
            fleet.world.workload.add_push(push);
            fleet.write_request(push.create_request(Some(0)));
        }
        fleet.run_for(10);
        fleet.world.hosts[5].disk.capacity = fleet.world.hosts[5].disk.get_used_size();
        fleet.retract_step(step);
        fleet.run_for(30);
        assert_eq!(fleet.list_stored_steps(5), expected_steps);
    }
}

/// Runs the checkpoints of the benchmark `train` at 1/128 of their size, or at `checkpoint_size`: 24 slots, and
/// 55 pushes in 510 s, half of them in bursts. The disks have `spare_size` bytes beside their headroom.
/// Returns the counts of a node's rebases and of chained pushes.
fn run_training(
    max_size: u64,
    spare_size: Option<u64>,
    checkpoint_size: Option<u64>,
) -> (u64, u64) {
    const SLOT_COUNT: u32 = 24;
    let fleet =
        &mut Fleet::start_with_retention(0, RetentionConfig { max_size, ..Default::default() });
    fleet.world.scenario.encoded_upload_share = 1.0;
    if let Some(size) = checkpoint_size {
        fleet.select_checkpoints(size);
    }
    (0..SLOT_COUNT).for_each(|team| fleet.replace_team_slot(team));
    fleet.wait_for_convergence();
    let capacity =
        spare_size.map(|size| (fleet.world.hosts[0].disk.get_used_size() + size) * 4 / 3);
    for (node, capacity) in (0..NODE_COUNT).zip(capacity.iter().cycle()) {
        fleet.world.hosts[node].disk.capacity = *capacity;
        fleet.world.measure_disk(node);
    }
    for step in 0..55 {
        fleet.run_for(if step % 14 < 7 { 17 } else { 1 });
        fleet.replace_team_slot(step * 7 % SLOT_COUNT);
    }
    fleet.run_for(120);
    fleet.wait_for_cleanup();
    for (node, process) in fleet.world.iter_processes() {
        let disk = &fleet.world.hosts[node].disk;
        assert!(process.core.get_retained_size() <= max_size);
        assert!(disk.capacity - disk.get_used_size() >= process.core.compute_headroom());
    }
    let report = &fleet.world.report;
    (report.rebase_count.div_ceil(NODE_COUNT as u64), report.chained_upload_count)
}

#[test]
fn a_fleet_at_its_retention_limit_or_headroom_ends_chains_without_rebases() {
    let limits = [(50_000_000, None), (u64::MAX, Some(2_000_000)), (u64::MAX, Some(10_000_000))];
    let counts = limits.map(|(max_size, spare_size)| run_training(max_size, spare_size, None));
    let is_expected = |(rebase_count, chained_count)| rebase_count <= 4 && chained_count > 0;
    assert!(counts.into_iter().all(is_expected), "{counts:?}");
}

#[test]
fn a_fleet_at_its_headroom_chains_dense_payloads_and_then_restores_the_headroom() {
    let (rebase_count, chained_count) = run_training(u64::MAX, Some(0), Some(16 * PAYLOAD_SIZE));
    assert!(chained_count >= 45 && rebase_count <= chained_count, "{rebase_count} {chained_count}");
}

#[test]
fn a_dense_link_takes_at_most_half_of_the_free_space_and_is_rebased_after_a_delay() {
    // With 20%, live payloads have taken most of the headroom, and the link would take half of the rest.
    for (free_percent, is_chained) in [(20, false), (40, true), (100, true)] {
        let mut fleet = Fleet::start_with_period(0, Duration::MAX);
        fleet.select_checkpoints(16 * PAYLOAD_SIZE);
        (1..=24).for_each(|team| fleet.replace_team_slot(team));
        fleet.wait_for_convergence();
        for node in 0..NODE_COUNT {
            // The headroom is a quarter of the capacity.
            let disk = &mut fleet.world.hosts[node].disk;
            disk.capacity = disk.get_used_size() * 400 / (400 - free_percent);
            fleet.world.measure_disk(node);
        }
        fleet.run_for(100);
        fleet.replace_slot();
        fleet.run_for(50);
        let has_reference =
            |fleet: &Fleet| fleet.get_blob(5, 24).unwrap().get_reference_id().is_some();
        assert_eq!(has_reference(&fleet), is_chained);
        fleet.run_for(30);
        assert!(!has_reference(&fleet) && fleet.get_blob(5, 0).is_none());
    }
}

#[test]
fn the_rebase_of_a_long_chain_pauses_during_a_transfer_until_a_write_lacks_space() {
    (0..4).into_par_iter().for_each(assert_rebase_pauses);
}

fn assert_rebase_pauses(seed: u64) {
    let mut fleet = Fleet::start(seed);
    fleet.select_checkpoints(PAYLOAD_SIZE);
    let is_paused =
        |fleet: &Fleet| fleet.world.hosts[5].process.as_ref().unwrap().core.should_pause_rebase();
    (0..9).for_each(|_| fleet.replace_slot());
    // A node that lacks links gets the rebased file from a peer, and has nothing to rebase.
    fleet.wait_for_convergence();
    fleet.world.faults.edit_condition(5).disk_delay = Duration::from_secs(1);
    let deadline = fleet.world.now + TIMEOUT;
    // Another pool keeps the node busy.
    let pool_id = fleet.world.create_pool_everywhere("other").unwrap();
    while !is_paused(&fleet) {
        assert!(fleet.world.now < deadline, "the rebase has not paused");
        fleet.world.push_through_node(0, pool_id, 1000);
        fleet.world.run_for(Duration::from_millis(250)).unwrap();
    }
    fleet.world.deliver_event(5, Event::SpaceRefused { size: PAYLOAD_SIZE });
    assert!(!is_paused(&fleet));
}

#[test]
fn a_node_with_a_smaller_limit_rebases_the_chain_that_frees_the_most_after_a_delay() {
    let mut fleet = Fleet::start_with_period(0, Duration::MAX);
    [1, 1, 2, 2, 2, 2, 3, 3].into_iter().for_each(|team| fleet.replace_team_slot(team));
    fleet.run_for(5);
    let max_size = fleet.world.get_process(5).unwrap().core.get_retained_size() - 1;
    // The oracle checks each eviction against the limit of the scenario.
    fleet.world.scenario.retention.max_size = max_size;
    fleet.world.deliver_event(5, Event::RetentionLimitChanged { max_size });
    fleet.run_for(50);
    assert_eq!(fleet.world.report.rebase_count, 0);
    fleet.run_for(70);
    let is_chained = |step| fleet.get_blob(5, step).unwrap().get_reference_id().is_some();
    assert_eq!(
        (fleet.world.report.rebase_count, [1, 5, 7].map(is_chained)),
        (1, [true, false, true])
    );
}

/// A chained payload takes 3 push intervals on the slow link, and the first of a chain 25. Returns the
/// step that the slow node serves after each of 300 pushes.
fn run_with_slow_link(seed: u64) -> Vec<usize> {
    let mut fleet = Fleet::start_with_period(seed, Duration::from_secs(60));
    fleet.replace_slot();
    fleet.wait_for_convergence();
    fleet.world.network.interfaces[5].download_rate = 320e3;
    let served_steps = Vec::from_iter((0..300).map(|_| {
        fleet.replace_slot();
        fleet.run_for(1);
        fleet.get_served_step(5).unwrap()
    }));
    fleet.wait_for_cleanup();
    served_steps
}

/// The lag rises and falls by about 80 pushes with each chain, so that at one time depends on the phase.
#[test]
fn a_node_that_skips_links_on_a_slow_link_keeps_advancing() {
    let runs: Vec<_> = (0..3).into_par_iter().map(run_with_slow_link).collect();
    for (seed, steps) in runs.iter().enumerate() {
        let lags = Vec::from_iter((1..).zip(steps).map(|(count, step)| count - step));
        assert!(steps.iter().skip(59).step_by(60).is_sorted_by(|a, b| a < b), "{seed}: {steps:?}");
        assert!(lags.iter().sum::<usize>() < 80 * lags.len(), "{seed}: {lags:?}");
        assert!(lags.iter().all(|lag| *lag < 160), "{seed}: {lags:?}");
    }
    let last_steps = Vec::from_iter(runs.iter().map(|steps| steps[299]));
    assert!(last_steps.iter().sum::<usize>() > 200 * runs.len(), "{last_steps:?}");
}
