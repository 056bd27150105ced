use std::time::Duration;

use mergemesh_protocol::{Event, MergeJob, SlotGuard, SlotPush, SlotTarget, WriteRequest};
use mergemesh_types::{
    BlobRef, Contribution, ContributionSet, Hash, VersionSlots, Weight, derive_contribution_id,
};

use crate::{
    Check, Scenario, Sharing,
    workload::{create_requester, describe_payload},
    world::World,
};

const LONG_MERGE_TIME: Duration = Duration::from_secs(600);

fn create_set(numbers: &[u8]) -> ContributionSet {
    let hashes = numbers.iter().map(|number| Hash([*number; 32]));
    let entries = hashes.map(|payload_hash| Contribution {
        contribution_id: derive_contribution_id(&payload_hash, 0),
        payload_hash,
        weight: Weight::ONE,
    });
    entries.collect()
}

impl World {
    fn run_write(&mut self, request: WriteRequest) {
        let ack_count = self.workload.acks.len();
        self.send_request(0, request, 0);
        self.run_for(Duration::from_secs(5)).unwrap();
        assert_eq!(self.workload.acks.len(), ack_count + 1);
    }

    fn create_partial_job(&mut self, pool_id: Hash, numbers: &[u8]) -> MergeJob {
        let pool = self.get_process(0).unwrap().core.get_pools().get_pool(&pool_id).unwrap();
        MergeJob {
            pool_id,
            number: 0,
            definition: pool.get_definition().unwrap().clone(),
            contributions: create_set(numbers),
            slots: Default::default(),
            published_slots: None,
            must_rebuild: false,
            has_removal: false,
            is_partial: true,
            is_deferring: false,
            late_retractions: Vec::new(),
            discarded_time: Duration::ZERO,
        }
    }

    fn push_to_team_slot(&mut self, pool_id: Hash, team: u32, number: u8) {
        let payload = BlobRef { hash: Hash([number; 32]), size: 1000 };
        self.run_write(WriteRequest::SlotPush(SlotPush {
            pool_id,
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
}

/// Teams 1 and 2 have payloads 1 and 2. A rollback empties their slots and returns payload 1 to team 0,
/// which then pushes payload 3. Returns the check that a partial job with `numbers` fails.
fn find_failed_check(is_rollback_published: bool, numbers: &[u8]) -> Option<Check> {
    let scenario = Scenario { disk_stall_probability: 0.0, ..Scenario::create_scale_test(0, 3) };
    let (mut world, long_merge_time) = (World::new(scenario, None), Duration::from_secs(60));
    world.start_joined_fleet().unwrap();
    let pool_id = world.create_pool_everywhere("pool").unwrap();
    world.push_to_team_slot(pool_id, 0, 1);
    let slots = world.get_process(0).unwrap().get_latest(&pool_id).unwrap().slots.clone();
    world.push_to_team_slot(pool_id, 0, 4);
    world.push_to_team_slot(pool_id, 1, 1);
    world.push_to_team_slot(pool_id, 2, 2);

    let pool = world.get_process(0).unwrap().core.get_pools().get_pool(&pool_id).unwrap();
    let set = &pool.contributions;
    let (contributions, request_id) = (create_set(&[1]), Hash([9; 32]));
    let assignment = set.assign_slots(&contributions, &slots).unwrap();
    let writes = set.plan_rollback(&contributions, &assignment);
    assert_eq!(writes.len(), 3);
    let heads = set.list_rollback_heads(&writes).into_iter().collect();
    if !is_rollback_published {
        world.scenario.merge_time = long_merge_time;
    }
    world.run_write(WriteRequest::Rollback {
        pool_id,
        set_digest: Hash::default(),
        contributions,
        slots,
        heads,
        request_id,
    });
    world.scenario.merge_time = long_merge_time;
    world.push_to_team_slot(pool_id, 0, 3);

    let job = world.create_partial_job(pool_id, numbers);
    world.scenario.sharing = Some(Sharing::generate_from_seed(0, long_merge_time));
    world.check_slots(0, &job).err().map(|(check, _)| check)
}

#[test]
fn a_partial_job_may_replace_a_contribution_that_a_published_rollback_left_in_one_slot() {
    assert_eq!(find_failed_check(true, &[3]), None);
}

#[test]
fn a_partial_job_must_not_apply_one_deselection_of_an_unpublished_rollback() {
    assert_eq!(find_failed_check(false, &[2, 3]), Some(Check::AtomicRollback));
}

/// Team 0's slot had payload 1, and node 5 serves its successor 2, which is retracted. With
/// `has_missing_winner`, that node lacks the slot's payload 4. Team 1 has pushed `other_number`. Returns
/// the check that a job fails which has `numbers` and defers other writes.
fn check_retraction_job(
    has_missing_winner: bool,
    other_number: u8,
    numbers: &[u8],
) -> Option<Check> {
    let scenario = Scenario { disk_stall_probability: 0.0, ..Scenario::create_scale_test(0, 6) };
    let mut world = World::new(scenario, None);
    world.start_joined_fleet().unwrap();
    let pool_id = world.create_pool_everywhere("pool").unwrap();
    (1..=2).for_each(|number| world.push_to_team_slot(pool_id, 0, number));
    world.scenario.merge_time = Duration::from_secs(60);
    if has_missing_winner {
        world.faults.starved_node = Some(5);
        world.push_to_team_slot(pool_id, 0, 4);
    }
    world.push_to_team_slot(pool_id, 1, other_number);
    let contribution_id = derive_contribution_id(&Hash([2; 32]), 0);
    let requester = create_requester(0);
    world.run_write(WriteRequest::Retract {
        pool_id,
        contribution_id,
        requester,
        conflict_id: None,
    });
    let job = MergeJob { is_deferring: true, ..world.create_partial_job(pool_id, numbers) };
    world.check_slots(5, &job).err().map(|(check, _)| check)
}

#[test]
fn the_job_of_a_retraction_may_return_its_slot_to_a_predecessor() {
    assert_eq!(check_retraction_job(true, 3, &[1]), None);
}

#[test]
fn the_job_of_a_retraction_must_not_advance_another_slot() {
    assert_eq!(check_retraction_job(true, 3, &[1, 3]), Some(Check::SlotOrder));
    assert_eq!(check_retraction_job(false, 1, &[]), None);
    assert_eq!(check_retraction_job(false, 1, &[1]), Some(Check::SlotOrder));
}

/// Team 0's slot had payload 1 and serves payload 2. An unpublished rollback empties it and team 1's slot.
#[test]
fn no_job_may_return_a_predecessor_to_a_slot_that_a_retraction_and_a_waiting_rollback_empty() {
    let scenario = Scenario { disk_stall_probability: 0.0, ..Scenario::create_scale_test(0, 3) };
    let mut world = World::new(scenario, None);
    world.start_joined_fleet().unwrap();
    let pool_id = world.create_pool_everywhere("pool").unwrap();
    [(0, 1), (0, 2), (1, 3)]
        .into_iter()
        .for_each(|it| world.push_to_team_slot(pool_id, it.0, it.1));
    world.scenario.merge_time = Duration::from_secs(60);
    let pool = world.get_process(0).unwrap().core.get_pools().get_pool(&pool_id).unwrap();
    let (set, contributions, slots) = (&pool.contributions, create_set(&[]), Default::default());
    let writes =
        set.plan_rollback(&contributions, &set.assign_slots(&contributions, &slots).unwrap());
    let (heads, request_id) =
        (set.list_rollback_heads(&writes).into_iter().collect(), Hash([9; 32]));
    world.run_write(WriteRequest::Rollback {
        pool_id,
        set_digest: Hash::default(),
        contributions,
        slots,
        heads,
        request_id,
    });
    let (contribution_id, requester) =
        (derive_contribution_id(&Hash([2; 32]), 0), create_requester(0));
    world.run_write(WriteRequest::Retract {
        pool_id,
        contribution_id,
        requester,
        conflict_id: None,
    });
    for is_partial in [true, false] {
        for (numbers, expected) in [(&[3][..], None), (&[1, 3], Some(Check::SlotOrder))] {
            let job = world.create_partial_job(pool_id, numbers);
            let job = MergeJob { is_partial, is_deferring: is_partial, ..job };
            let check = world.check_slots(0, &job).err().map(|(check, _)| check);
            assert_eq!(check, expected, "{numbers:?}, is_partial: {is_partial}");
        }
    }
}

/// Team 0's slot had payload 1, and serves payload 2. Team 1 pushes payload 1, and a rollback undoes that.
#[test]
fn a_cut_may_add_a_contribution_to_an_empty_slot_that_a_waiting_rollback_empties() {
    let scenario = Scenario { disk_stall_probability: 0.0, ..Scenario::create_scale_test(0, 3) };
    let (mut world, long_merge_time) = (World::new(scenario, None), Duration::from_secs(60));
    world.start_joined_fleet().unwrap();
    let pool_id = world.create_pool_everywhere("pool").unwrap();
    (1..=2).for_each(|number| world.push_to_team_slot(pool_id, 0, number));
    let slots = world.get_process(0).unwrap().get_latest(&pool_id).unwrap().slots.clone();
    world.scenario.merge_time = long_merge_time;
    world.push_to_team_slot(pool_id, 1, 1);
    let pool = world.get_process(0).unwrap().core.get_pools().get_pool(&pool_id).unwrap();
    let (set, contributions, request_id) = (&pool.contributions, create_set(&[2]), Hash([9; 32]));
    let writes =
        set.plan_rollback(&contributions, &set.assign_slots(&contributions, &slots).unwrap());
    let heads = set.list_rollback_heads(&writes).into_iter().collect();
    world.run_write(WriteRequest::Rollback {
        pool_id,
        set_digest: Hash::default(),
        contributions,
        slots,
        heads,
        request_id,
    });

    // A version from before the payload's arrival may have had the rollback, or neither write.
    let observation = &mut world.get_process(0).unwrap().observation;
    let mut heads = observation.ledger.get_slots(&pool_id).unwrap().iter_heads();
    let head = heads.find(|head| head.is_rollback()).unwrap();
    let history = super::SlotHistory { max_order: head.get_order(), ..Default::default() };
    let slot = head.content.slot.clone();
    drop(heads);
    observation.published_slots.get_mut(&pool_id).unwrap().insert(slot, history);
    let job = world.create_partial_job(pool_id, &[1, 2]);
    world.scenario.sharing = Some(Sharing::generate_from_seed(0, long_merge_time));
    assert_eq!(world.check_slots(0, &job).err(), None);
}

/// Team 0's slot had payload 1, serves payload 2, and has payload 3 ready.
#[test]
fn a_cut_may_add_an_earlier_contribution_of_a_deferred_slot_only_through_another_slot() {
    let scenario = Scenario { disk_stall_probability: 0.0, ..Scenario::create_scale_test(0, 3) };
    let (mut world, long_merge_time) = (World::new(scenario, None), Duration::from_secs(60));
    world.start_joined_fleet().unwrap();
    let pool_id = world.create_pool_everywhere("pool").unwrap();
    (1..=2).for_each(|number| world.push_to_team_slot(pool_id, 0, number));
    world.scenario.merge_time = long_merge_time;
    for (team, number, is_valid) in [(0, 3, false), (1, 1, true)] {
        world.push_to_team_slot(pool_id, team, number);
        let job = world.create_partial_job(pool_id, &[1, 2]);
        world.scenario.sharing = Some(Sharing::generate_from_seed(0, long_merge_time));
        assert_eq!(world.check_slots(0, &job).is_ok(), is_valid);
        world.scenario.sharing = None;
    }
}

/// Team 0's slot had payload 1, serves payload 2, and has payload 3 ready. Team 1's slot serves payload 1,
/// and has payload 4 ready.
#[test]
fn a_cut_may_remove_an_earlier_contribution_of_a_deferred_slot_only_for_its_successor() {
    let scenario = Scenario { disk_stall_probability: 0.0, ..Scenario::create_scale_test(0, 3) };
    let (mut world, long_merge_time) = (World::new(scenario, None), Duration::from_secs(60));
    world.start_joined_fleet().unwrap();
    let pool_id = world.create_pool_everywhere("pool").unwrap();
    for (team, number) in [(0, 1), (0, 2), (1, 1)] {
        world.push_to_team_slot(pool_id, team, number);
    }
    world.scenario.merge_time = long_merge_time;
    for (team, number) in [(0, 3), (1, 4)] {
        world.push_to_team_slot(pool_id, team, number);
    }
    world.scenario.sharing = Some(Sharing::generate_from_seed(0, long_merge_time));
    let subsets =
        (0..16).map(|mask| Vec::from_iter((1..=4).filter(|it| mask >> (it - 1) & 1 == 1)));
    let is_valid = |numbers: &Vec<u8>| {
        let job = world.create_partial_job(pool_id, numbers);
        world.check_slots(0, &job).is_ok()
    };
    assert_eq!(Vec::from_iter(subsets.filter(is_valid)), [[1, 2], [1, 3], [2, 4], [3, 4]]);
}

impl World {
    fn start_with_pool() -> (Self, Hash) {
        let scenario =
            Scenario { disk_stall_probability: 0.0, ..Scenario::create_scale_test(0, 3) };
        let mut world = Self::new(scenario, None);
        world.start_joined_fleet().unwrap();
        let pool_id = world.create_pool_everywhere("pool").unwrap();
        (world, pool_id)
    }

    fn roll_back(&mut self, pool_id: Hash, numbers: &[u8], slots: VersionSlots) {
        let pool = self.get_process(0).unwrap().core.get_pools().get_pool(&pool_id).unwrap();
        let (set, contributions) = (&pool.contributions, create_set(numbers));
        let writes =
            set.plan_rollback(&contributions, &set.assign_slots(&contributions, &slots).unwrap());
        let heads = set.list_rollback_heads(&writes).into_iter().collect();
        let (set_digest, request_id) = (Hash::default(), Hash([numbers.len() as u8; 32]));
        self.run_write(WriteRequest::Rollback {
            pool_id,
            set_digest,
            contributions,
            slots,
            heads,
            request_id,
        });
    }

    fn check_cut(&mut self, pool_id: Hash, numbers: &[u8]) -> Option<Check> {
        let job = self.create_partial_job(pool_id, numbers);
        self.scenario.sharing = Some(Sharing::generate_from_seed(0, LONG_MERGE_TIME));
        self.check_slots(0, &job).err().map(|(check, _)| check)
    }
}

/// Teams 0 and 1 serve payloads 1 and 2, and a waiting rollback deselects both. Before it, team 0's slot had
/// another value, until another waiting rollback returned payload 1.
#[test]
fn a_cut_may_remove_a_contribution_for_a_write_before_a_waiting_rollback() {
    for has_deactivation in [false, true] {
        let (mut world, pool_id) = World::start_with_pool();
        [(0, 1), (1, 2)].into_iter().for_each(|it| world.push_to_team_slot(pool_id, it.0, it.1));
        let slots = world.get_process(0).unwrap().get_latest(&pool_id).unwrap().slots.clone();
        world.scenario.merge_time = LONG_MERGE_TIME;
        if has_deactivation {
            world.run_write(WriteRequest::Deactivate {
                pool_id,
                contribution_id: derive_contribution_id(&Hash([1; 32]), 0),
                requester: create_requester(0),
                guard: SlotGuard::default(),
            });
        } else {
            world.push_to_team_slot(pool_id, 0, 3);
        }
        world.roll_back(pool_id, &[1, 2], slots);
        world.roll_back(pool_id, &[], Default::default());
        if has_deactivation {
            assert_eq!(world.check_cut(pool_id, &[2]), None);
        } else {
            assert_eq!(world.check_cut(pool_id, &[2, 3]), None);
            assert_eq!(world.check_cut(pool_id, &[2]), Some(Check::AtomicRollback));
        }
        assert_eq!(world.check_cut(pool_id, &[1]), Some(Check::AtomicRollback));
    }
}

/// Teams 0 and 1 serve payload 1. A rollback empties team 1's slot, and team 0 then pushes payload 3.
#[test]
fn a_rollback_counts_as_published_only_if_it_changes_no_set() {
    for (has_other_write, expected) in [(false, None), (true, Some(Check::AtomicRollback))] {
        let (mut world, pool_id) = World::start_with_pool();
        world.push_to_team_slot(pool_id, 0, 1);
        let slots = world.get_process(0).unwrap().get_latest(&pool_id).unwrap().slots.clone();
        // Each of these changes the set, so the oracle knows the value of each slot.
        for (team, number) in [(0, 4), (1, 1), (2, 2)] {
            world.push_to_team_slot(pool_id, team, number);
        }
        world.run_write(WriteRequest::Activate {
            pool_id,
            contribution_id: derive_contribution_id(&Hash([1; 32]), 0),
            weight: None,
            requester: create_requester(0),
            guard: SlotGuard::default(),
        });
        world.scenario.merge_time = LONG_MERGE_TIME;
        world.roll_back(pool_id, if has_other_write { &[1] } else { &[1, 2] }, slots);
        world.push_to_team_slot(pool_id, 0, 3);
        assert_eq!(world.check_cut(pool_id, &[2, 3]), expected);
    }
}

/// Teams 0 and 1 have payloads 1 and 2, and a waiting rollback deselects both. Node 0 then loses payload 1.
#[test]
fn only_a_payload_that_the_last_version_had_shows_its_deselection_by_its_absence() {
    for (last_numbers, expected) in [(&[2][..], None), (&[1, 2], Some(Check::AtomicRollback))] {
        let (mut world, pool_id) = World::start_with_pool();
        [(0, 1), (1, 2)].into_iter().for_each(|it| world.push_to_team_slot(pool_id, it.0, it.1));
        world.scenario.merge_time = LONG_MERGE_TIME;
        world.roll_back(pool_id, &[], Default::default());
        let file = world.get_process(0).unwrap().get_file(Hash([1; 32])).unwrap();
        let event = Event::FileScanned { file, valid_chunks: None, has_io_error: false };
        world.deliver_event(0, event);
        world.hosts[0].disk.last_versions.insert(pool_id, create_set(last_numbers));
        let job = MergeJob { is_partial: false, ..world.create_partial_job(pool_id, &[2]) };
        assert_eq!(world.check_slots(0, &job).err().map(|(check, _)| check), expected);
    }
}
