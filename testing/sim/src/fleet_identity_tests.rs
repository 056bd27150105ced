//! Fleets that must stay separate, and parts of one fleet that must become one again.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use mergemesh_crdt::FleetFact;
use mergemesh_protocol::{Core, NotReady, WriteRequest, plan_union};
use mergemesh_types::{BlobRef, Hash};
use rand::RngExt;

use crate::{Check, Scenario, disk::Disk, world::World};

const NODE_COUNT: usize = 9;
const FIRST_NODES: Range<usize> = 0..5;
const SECOND_NODES: Range<usize> = 5..NODE_COUNT;
const SEEDS: Range<u64> = 0..20;
const TIMEOUT: Duration = Duration::from_secs(60);
const PHASE_DURATION: Duration = Duration::from_secs(30);

impl World {
    /// Starts `FIRST_NODES` and `SECOND_NODES`, each with its `seed_nodes`.
    fn start_groups(seed: u64, seed_nodes: [Range<usize>; 2]) -> Self {
        let mut world = Self::new(Scenario::create_scale_test(seed, NODE_COUNT), None);
        for node in world.list_nodes() {
            world.hosts[node].seed_nodes =
                seed_nodes[usize::from(SECOND_NODES.contains(&node))].clone();
            world.start_process(node);
        }
        world.run_for(PHASE_DURATION).unwrap();
        world
    }

    fn get_core(&self, node: usize) -> &Core {
        &self.hosts[node].process.as_ref().unwrap().core
    }

    pub(crate) fn create_pool_at(&mut self, node: usize) {
        let base = BlobRef { hash: Hash(self.rng.random()), size: 1000 };
        let (name, recipe) = (format!("pool{node}"), base.hash.0.to_vec());
        let request = WriteRequest::CreatePool {
            name,
            recipe,
            base,
            deletion_count: None,
            base_versions: Vec::new(),
        };
        self.send_request(node, request, 0);
    }

    fn wipe_node(&mut self, node: usize) {
        self.stop_process(node, false);
        let disk = Disk::new(Hash(self.rng.random()));
        self.damage_disk(node, |world| world.hosts[node].disk = disk);
    }

    fn partition_groups(&mut self, duration: Duration) {
        let sides = self.list_nodes().map(|node| Some(usize::from(SECOND_NODES.contains(&node))));
        self.partition_nodes(sides.collect(), false, duration);
    }

    fn list_pool_counts(&self) -> Vec<usize> {
        self.list_nodes()
            .map(|node| self.get_core(node).get_pools().iter_existing().count())
            .collect()
    }

    fn list_foreign_ids(&self, nodes: impl Iterator<Item = usize>) -> BTreeSet<Hash> {
        let fleets = nodes.flat_map(|node| self.get_core(node).list_foreign_fleets());
        fleets.map(|fleet| fleet.fleet_id).collect()
    }

    /// Each of `groups` has only its own pool and members, and an alarm for the other.
    #[track_caller]
    fn assert_two_fleets(&self, groups: [&[usize]; 2]) {
        let seed = self.scenario.seed;
        assert_eq!(self.list_pool_counts(), [1; NODE_COUNT], "seed {seed}");
        for (nodes, other_nodes) in groups.iter().zip(groups.iter().rev()) {
            let other_id = self.get_core(other_nodes[0]).get_fleet_id().unwrap();
            assert_eq!(
                self.list_foreign_ids(nodes.iter().copied()),
                [other_id].into(),
                "seed {seed}"
            );
            for core in nodes.iter().map(|node| self.get_core(*node)) {
                let is_member =
                    |node: &usize| core.is_fleet_member(&self.hosts[*node].get_identity());
                assert_eq!(
                    core.get_fleet_id(),
                    self.get_core(nodes[0]).get_fleet_id(),
                    "seed {seed}"
                );
                assert!(core.is_caught_up() && !other_nodes.iter().any(is_member), "seed {seed}");
            }
        }
    }

    #[track_caller]
    fn wait_for_one_fleet(&mut self, pool_count: usize) {
        let result = self.wait_until(Check::Convergence, TIMEOUT, |world| {
            world.check_readiness().and_then(|()| world.check_convergence())
        });
        let seed = self.scenario.seed;
        assert_eq!(
            result.and_then(|_| self.run_for(Duration::from_secs(1))),
            Ok(()),
            "seed {seed}"
        );
        assert_eq!(self.list_pool_counts(), [pool_count; NODE_COUNT], "seed {seed}");
        assert_eq!(self.list_foreign_ids(self.list_nodes()), [].into(), "seed {seed}");
    }

    /// Restarts `SECOND_NODES` of a fleet with empty disks. They stay cut off for one more phase.
    fn start_with_wiped_group(seed: u64) -> Self {
        let mut world = Self::start_groups(seed, [4..6, 4..6]);
        world.create_pool_everywhere("first").unwrap();
        world.partition_groups(2 * PHASE_DURATION);
        SECOND_NODES.for_each(|node| world.wipe_node(node));
        SECOND_NODES.for_each(|node| world.start_process(node));
        world.run_for(PHASE_DURATION).unwrap();
        assert!(SECOND_NODES.into_iter().all(|node| world.get_core(node).is_caught_up()));
        world
    }
}

#[test]
fn two_fleets_stay_separate_after_one_reuses_addresses_of_the_other() {
    for seed in SEEDS {
        let mut world = World::start_groups(seed, [0..2, 5..7]);
        [0, 5].into_iter().for_each(|node| world.create_pool_at(node));
        world.run_for(PHASE_DURATION).unwrap();
        // The oracle assumes one fleet, and would require both pools of a node that catches up.
        world.clear_saved_writes();
        let fault_probability = (seed % 2) as f64 / 5.0;
        world.faults.loss_probability = fault_probability;
        world.faults.reordering_probability = fault_probability;
        // Node 1 stays a seed of the first fleet.
        for node in [1, 4] {
            world.wipe_node(node);
            world.hosts[node].seed_nodes = 5..7;
            world.start_process(node);
        }
        world.run_for(TIMEOUT).unwrap();
        world.assert_two_fleets([&[0, 2, 3], &[5, 6, 7, 8, 1, 4]]);
    }
}

#[test]
fn concurrent_first_writes_found_one_fleet() {
    for seed in SEEDS {
        let mut world = World::start_groups(seed, [0..1, 0..1]);
        world.list_nodes().for_each(|node| world.create_pool_at(node));
        world.run_for(PHASE_DURATION).unwrap();
        world.wait_for_one_fleet(NODE_COUNT);
    }
}

#[test]
fn first_writes_on_both_sides_of_a_partition_found_one_fleet() {
    for seed in SEEDS {
        let mut world = World::start_groups(seed, [0..1, 0..1]);
        world.partition_groups(2 * PHASE_DURATION);
        world.run_for(PHASE_DURATION).unwrap();
        [0, 5].into_iter().for_each(|node| world.create_pool_at(node));
        world.run_for(PHASE_DURATION).unwrap();
        world.wait_for_one_fleet(2);
    }
}

#[test]
fn sides_that_have_been_members_together_heal_although_each_has_gained_many_nodes() {
    const ORIGINAL_COUNT: usize = 4;
    for seed in SEEDS {
        let mut world = World::new(Scenario::create_scale_test(seed, 24), None);
        world.hosts.iter_mut().for_each(|host| host.seed_nodes = 0..2);
        (0..ORIGINAL_COUNT).for_each(|node| world.start_process(node));
        world.run_for(PHASE_DURATION).unwrap();
        let sides = world.list_nodes().map(|node| Some(node % 2));
        world.partition_nodes(sides.collect(), false, 3 * PHASE_DURATION);
        world.list_nodes().skip(ORIGINAL_COUNT).for_each(|node| world.start_process(node));
        world.run_for(PHASE_DURATION).unwrap();
        world.create_pool_at(0);
        world.run_for(PHASE_DURATION).unwrap();
        world.create_pool_at(1);
        world.run_for(PHASE_DURATION).unwrap();
        assert!(!world.are_in_separate_fleets(0, 1), "seed {seed}");
        let result = world.wait_until(Check::Convergence, TIMEOUT, World::check_convergence);
        assert_eq!(result.map(drop), Ok(()), "seed {seed}");
        assert_eq!(world.get_core(0).get_pools().iter_existing().count(), 2, "seed {seed}");
    }
}

#[test]
fn a_wiped_and_cut_off_region_without_a_write_rejoins_by_itself() {
    for seed in SEEDS {
        let mut world = World::start_with_wiped_group(seed);
        world.run_for(PHASE_DURATION).unwrap();
        world.wait_for_one_fleet(1);
    }
}

#[test]
fn a_wiped_and_cut_off_region_with_a_write_is_a_second_fleet_until_a_union() {
    for seed in SEEDS {
        let mut world = World::start_with_wiped_group(seed);
        world.create_pool_at(5);
        world.run_for(2 * PHASE_DURATION).unwrap();
        world.assert_two_fleets([&Vec::from_iter(FIRST_NODES), &Vec::from_iter(SECOND_NODES)]);
        world.unite_separate_fleets();
        world.wait_for_one_fleet(2);
    }
}

#[test]
fn a_minority_does_not_start_from_a_united_fleet_that_has_never_linked_with_its_own() {
    for has_union in [false, true] {
        let mut world = World::start_with_wiped_group(0);
        world.create_pool_at(5);
        world.run_for(2 * PHASE_DURATION).unwrap();
        let contacts =
            Vec::from_iter(FIRST_NODES.flat_map(|it| world.get_core(it).list_foreign_contacts()));
        world.partition_groups(2 * PHASE_DURATION);
        if has_union {
            world.upgrade.has_requested_union = true;
            let facts = plan_union(contacts[0].fleet.fleet_id, &contacts);
            world.send_request(0, WriteRequest::AddFleetFacts(facts), 0);
        }
        world.run_for(PHASE_DURATION / 2).unwrap();
        world.stop_process(0, false);
        world.create_pool_at(1);
        world.run_for(PHASE_DURATION).unwrap();
        let pools = world.get_core(1).get_pools().iter_existing();
        let (&pool_id, ..) = pools.into_iter().find(|(_, it, _)| it.name == "pool1").unwrap();
        FIRST_NODES.skip(1).for_each(|node| world.stop_process(node, false));
        // The oracle assumes one fleet, so the assertion below replaces its check of a catch-up.
        world.clear_saved_writes();
        world.start_process(0);
        world.run_for(3 * PHASE_DURATION).unwrap();
        let core = world.get_core(0);
        assert!(
            !core.is_caught_up() || core.get_pools().get_pool(&pool_id).is_some(),
            "node 0 serves without its fleet's last write (has_union: {has_union})"
        );
    }
}

#[test]
fn fleets_that_the_previous_release_has_founded_in_isolation_unite_after_their_finalization() {
    for seed in SEEDS {
        let mut world = World::new(Scenario::create_scale_test(seed, NODE_COUNT), None);
        world.install_previous_release();
        world.partition_groups(4 * PHASE_DURATION);
        for node in world.list_nodes() {
            world.hosts[node].seed_nodes = 4..6;
            world.start_process(node);
        }
        world.run_for(PHASE_DURATION).unwrap();
        [0, 5].into_iter().for_each(|node| world.create_pool_at(node));
        for _ in 0..NODE_COUNT {
            world.run_for(PHASE_DURATION / 4).unwrap();
            world.replace_release(false);
        }
        world.run_for(3 * PHASE_DURATION).unwrap();
        world.assert_two_fleets([&Vec::from_iter(FIRST_NODES), &Vec::from_iter(SECOND_NODES)]);
        world.unite_into_one_fleet(2);
    }
}

impl World {
    /// Starts a fleet with the previous release, writes one pool if `has_record`, and upgrades every node.
    fn start_upgraded_fleet(has_record: bool) -> Self {
        let mut world = Self::new(Scenario::create_scale_test(0, NODE_COUNT), None);
        world.install_previous_release();
        for node in world.list_nodes() {
            world.hosts[node].seed_nodes = 4..6;
            world.start_process(node);
        }
        world.run_for(PHASE_DURATION).unwrap();
        if has_record {
            world.create_pool_everywhere("first").unwrap();
        }
        for _ in 0..NODE_COUNT {
            world.replace_release(false);
            world.run_for(PHASE_DURATION / 4).unwrap();
        }
        world
    }

    /// Lets `nodes` found a second fleet with empty disks behind a partition, which then heals.
    fn found_fleet_with_wiped_nodes(&mut self, nodes: Range<usize>) {
        let sides = self.list_nodes().map(|node| Some(usize::from(nodes.contains(&node))));
        self.partition_nodes(sides.collect(), false, 2 * PHASE_DURATION);
        nodes.clone().for_each(|node| self.wipe_node(node));
        nodes.clone().for_each(|node| self.start_process(node));
        self.run_for(PHASE_DURATION).unwrap();
        self.create_pool_at(5);
        self.run_for(2 * PHASE_DURATION).unwrap();
        assert!(self.get_core(5).is_finalized(7) && !self.get_core(0).is_finalized(7));
    }

    fn unite_into_one_fleet(&mut self, pool_count: usize) {
        for _ in 0..TIMEOUT.as_secs() {
            self.unite_separate_fleets();
            self.run_for(Duration::from_secs(1)).unwrap();
        }
        self.wait_for_one_fleet(pool_count);
    }
}

#[test]
fn a_wiped_and_cut_off_region_founds_a_finalized_fleet_during_the_upgrade_of_the_first() {
    let mut world = World::start_upgraded_fleet(true);
    world.found_fleet_with_wiped_nodes(SECOND_NODES);
    // The oracle still reports a new record kind in the first fleet.
    let mut other_world = World::start_upgraded_fleet(true);
    other_world.found_fleet_with_wiped_nodes(SECOND_NODES);
    let facts = vec![FleetFact::Finalized { wire_version: 7 }];
    other_world.send_request(0, WriteRequest::AddFleetFacts(facts), 0);
    assert_eq!(other_world.run_for(PHASE_DURATION).unwrap_err().check, Check::PreviousRelease);
    world.unite_into_one_fleet(2);
}

#[test]
fn the_oracle_reports_a_new_fleet_that_admits_the_unfinalized_one_without_the_operator() {
    let mut world = World::start_upgraded_fleet(true);
    world.found_fleet_with_wiped_nodes(SECOND_NODES);
    let facts = vec![FleetFact::Identified { fleet_id: world.get_core(0).get_fleet_id().unwrap() }];
    world.send_request(5, WriteRequest::AddFleetFacts(facts), 0);
    let violation = world.run_for(TIMEOUT).unwrap_err();
    assert!(violation.message.ends_with("without a union"), "{violation}");
}

#[test]
fn the_sole_survivor_of_an_unfinalized_fleet_is_united_with_a_later_fleet() {
    let mut world = World::start_upgraded_fleet(true);
    world.found_fleet_with_wiped_nodes(1..NODE_COUNT);
    world.unite_into_one_fleet(2);
}

#[test]
fn an_upgraded_fleet_without_a_record_stays_unfinalized_after_a_restart_of_all_nodes() {
    let mut world = World::start_upgraded_fleet(false);
    world.run_for(PHASE_DURATION).unwrap();
    world.list_nodes().for_each(|node| world.stop_process(node, false));
    world.list_nodes().for_each(|node| world.start_process(node));
    world.run_for(PHASE_DURATION).unwrap();
    world.create_pool_everywhere("first").unwrap();
    assert!(!world.get_core(0).is_finalized(7));
}

#[test]
fn a_founder_that_lists_a_node_need_not_know_its_clone_behind_a_partition() {
    let mut world = World::start_with_wiped_group(0);
    world.stop_process(0, false);
    let disk = world.hosts[6].disk.clone();
    world.damage_disk(0, |world| world.hosts[0].disk = disk);
    world.start_process(0);
    assert!(world.must_know_node(5, 6) && !world.must_know_node(5, 0));
    // Without the original, the copy is the listed node at a new address.
    world.wipe_node(6);
    assert!(world.must_know_node(5, 0));
}

#[test]
fn a_stopped_fleet_whose_majority_has_founded_another_is_started_and_united_by_the_operator() {
    let mut world = World::start_upgraded_fleet(true);
    world.found_fleet_with_wiped_nodes(4..NODE_COUNT);
    (0..4).for_each(|node| world.stop_process(node, false));
    (0..4).for_each(|node| world.start_process(node));
    world.run_for(PHASE_DURATION).unwrap();
    let no_majority = NotReady::NoMajority { heard_count: 4, known_count: NODE_COUNT };
    assert_eq!(world.get_core(0).check_readiness(), Err(no_majority));
    world.declare_start_of_shrunken_fleet();
    world.unite_into_one_fleet(2);
}

#[test]
fn a_side_without_a_common_record_heals_although_it_has_replaced_every_disk() {
    let mut world = World::start_upgraded_fleet(false);
    world.partition_groups(8 * PHASE_DURATION);
    world.run_for(PHASE_DURATION).unwrap();
    [0, 5].into_iter().for_each(|node| world.create_pool_at(node));
    for node in world.list_nodes() {
        world.run_for(PHASE_DURATION / 2).unwrap();
        world.wipe_node(node);
        world.start_process(node);
        if node == 3 {
            world.run_for(PHASE_DURATION / 2).unwrap();
            world.create_pool_at(1);
            world.run_for(PHASE_DURATION / 2).unwrap();
            assert!(!world.are_in_separate_fleets(0, 5), "node 4 still has its disk");
        }
    }
    world.run_for(PHASE_DURATION / 2).unwrap();
    assert!(!world.are_in_separate_fleets(0, 5), "no write has followed the last disk loss");
    world.create_pool_at(6);
    world.run_for(3 * PHASE_DURATION).unwrap();
    world.wait_for_one_fleet(4);
}

#[test]
fn sides_without_a_common_record_heal_after_each_has_gained_a_majority_of_new_nodes() {
    const ORIGINAL_COUNT: usize = 6;
    let mut world = World::new(Scenario::create_scale_test(0, 30), None);
    world.install_previous_release();
    world.hosts.iter_mut().for_each(|host| host.seed_nodes = 0..2);
    (0..ORIGINAL_COUNT).for_each(|node| world.start_process(node));
    world.run_for(PHASE_DURATION).unwrap();
    let sides = world.list_nodes().map(|node| Some(node % 2));
    world.partition_nodes(sides.collect(), false, 6 * PHASE_DURATION);
    world.run_for(PHASE_DURATION).unwrap();
    [0, 1].into_iter().for_each(|node| world.create_pool_at(node));
    world.run_for(PHASE_DURATION).unwrap();
    world.list_nodes().skip(ORIGINAL_COUNT).for_each(|node| world.start_process(node));
    for _ in world.list_nodes() {
        world.run_for(Duration::from_secs(3)).unwrap();
        world.replace_release(false);
    }
    world.run_for(PHASE_DURATION).unwrap();
    assert!(!world.are_in_separate_fleets(0, 1));
    world.wait_until(Check::Convergence, TIMEOUT, World::check_convergence).unwrap();
}

/// Node 2 is the seed of the first group. The seeds 3 and 4 start later, and may first find each other.
#[test]
fn a_starting_group_dials_every_seed_before_its_first_write() {
    for seed in 0..40 {
        let scenario = Scenario { region_count: 1, ..Scenario::create_scale_test(seed, 6) };
        let mut world = World::new(scenario, None);
        for (nodes, seed_nodes) in [(0..3, 2..3), (3..6, 2..5)] {
            for node in nodes.clone() {
                world.hosts[node].seed_nodes = seed_nodes.clone();
                world.start_process(node);
            }
            let writer = loop {
                world.run_for(Duration::from_millis(1)).unwrap();
                if let Some(node) = nodes.clone().find(|it| world.get_core(*it).is_caught_up()) {
                    break node;
                }
            };
            world.create_pool_at(writer);
            world.run_for(Duration::from_secs(1)).unwrap();
        }
        world.run_for(PHASE_DURATION / 3).unwrap();
        assert_eq!(world.list_foreign_ids(world.list_nodes()), [].into(), "seed {seed}");
        assert_eq!(world.list_pool_counts(), [2; 6], "seed {seed}");
    }
}

#[test]
fn two_fleets_with_two_node_ids_each_are_united_after_the_operator_has_added_a_node() {
    let mut world = World::start_with_wiped_group(0);
    world.create_pool_at(5);
    world.run_for(2 * PHASE_DURATION).unwrap();
    for (source, node) in [(0, 2), (0, 3), (1, 4), (5, 7), (6, 8)] {
        world.stop_process(node, false);
        let disk = world.hosts[source].disk.clone();
        world.damage_disk(node, |world| world.hosts[node].disk = disk);
        world.start_process(node);
    }
    world.run_for(PHASE_DURATION).unwrap();
    assert!(!world.has_fleet_quorum(0) && !world.has_fleet_quorum(5));
    world.unite_into_one_fleet(2);
}

#[test]
fn a_founder_need_not_know_a_fleet_that_a_listed_node_has_adopted_behind_a_partition() {
    let mut world = World::start_with_wiped_group(0);
    world.network.partitions.clear();
    let sides = world.list_nodes().map(|node| Some(usize::from(node > 5)));
    world.partition_nodes(sides.collect(), false, 2 * PHASE_DURATION);
    world.run_for(PHASE_DURATION).unwrap();
    assert!(world.get_core(5).get_fleet_id().is_some() && world.must_know_node(6, 5));
    world.create_pool_at(6);
    world.run_for(2 * PHASE_DURATION).unwrap();
    assert!(world.are_in_separate_fleets(6, 5));
    world.unite_into_one_fleet(2);
}

#[test]
fn a_founder_need_not_know_a_fleet_that_a_listed_node_has_adopted_just_before_a_partition() {
    for (delay_ms, expected) in [(0, false), (2000, true)] {
        let mut world = World::start_with_wiped_group(0);
        // Node 6 handles no message, and so stays empty.
        world.get_process(6).unwrap().paused_tasks = Some(Default::default());
        world.network.partitions.clear();
        let deadline = world.now + PHASE_DURATION;
        while !world.hosts[5].disk.log.has_durable_record() {
            assert!(world.now < deadline, "node 5 has not adopted the fleet");
            world.check_progress();
            world.run_for(Duration::from_millis(100)).unwrap();
        }
        world.run_for(Duration::from_millis(delay_ms)).unwrap();
        let sides = world.list_nodes().map(|node| Some(usize::from(node > 5)));
        world.partition_nodes(sides.collect(), false, PHASE_DURATION);
        world.check_progress();
        assert!(world.must_know_node(6, 5));
        assert_eq!(world.must_know_fleet(6, 5), expected, "delay_ms: {delay_ms}");
    }
}

#[test]
fn a_founder_must_know_a_listed_node_that_had_its_fleet_before_the_partition() {
    let mut world = World::start_groups(0, [4..6, 4..6]);
    world.create_pool_everywhere("first").unwrap();
    world.partition_groups(PHASE_DURATION);
    world.run_for(Duration::from_secs(1)).unwrap();
    assert!(world.must_know_fleet(6, 0));
}
