//! Conditional writes that start at one instant, through nodes that share no replica.

use std::time::Duration;

use mergemesh_protocol::{AnnotateRequest, Requester, SlotPush, SlotTarget, WriteRequest};
use mergemesh_types::{BlobRef, Hash, derive_contribution_id};

use crate::{Scenario, world::World};

const NODE_COUNT: usize = 60;
const ENTRY_NODES: [usize; 5] = [0, 1, 22, 23, 59];
const WRITE_TIME: Duration = Duration::from_secs(8);

fn start_fleet(seed: u64) -> (World, Hash) {
    let mut world = World::new(Scenario::create_scale_test(seed, NODE_COUNT), None);
    world.start_joined_fleet().unwrap();
    let pool_id = world.create_pool_everywhere("first").unwrap();
    (world, pool_id)
}

fn create_blob(number: usize) -> BlobRef {
    BlobRef { hash: Hash([number as u8; 32]), size: 1000 }
}

fn create_requester() -> Requester {
    Requester { team: "vision".to_owned(), is_admin: false }
}

fn create_annotation(pool_id: Hash, key: &str, value: usize) -> WriteRequest {
    WriteRequest::Annotate(AnnotateRequest {
        pool_id,
        set_digest: Hash([1; 32]),
        observed_sequence: Some(0),
        values: [(key.to_owned(), value.to_string())].into(),
        requester: create_requester(),
    })
}

fn create_push(pool_id: Hash, number: usize, target: SlotTarget) -> WriteRequest {
    let (revision, weight, label, details, guard) =
        (Some(0), None, None, <_>::default(), <_>::default());
    let (payload, requester, is_staged) = (create_blob(number), create_requester(), false);
    WriteRequest::SlotPush(SlotPush {
        pool_id,
        payload,
        revision,
        weight,
        label,
        details,
        requester,
        target,
        is_staged,
        guard,
    })
}

/// Returns a push with a `request_id`, which reserves its slot.
fn create_identified_push(pool_id: Hash, number: usize, slot_name: &str) -> WriteRequest {
    let mut request = create_push(pool_id, number, SlotTarget::Named(slot_name.to_owned()));
    if let WriteRequest::SlotPush(push) = &mut request {
        push.guard.request_id = Some(create_blob(number).hash);
    }
    request
}

impl World {
    /// Ignores violations, since the oracle does not model the revision that a pin with a `head` writes.
    fn run_without_oracle(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while self.advance_time(end_time - self.now).is_err() {
            self.violation = None;
        }
    }

    /// Returns how many of the requests are acknowledged.
    fn send_simultaneously(
        &mut self,
        nodes: &[usize],
        create_request: impl Fn(usize) -> WriteRequest,
    ) -> u64 {
        let previous_count = self.report.ack_count;
        nodes.iter().for_each(|&node| self.send_request(node, create_request(node), 0));
        self.run_for(WRITE_TIME).unwrap();
        self.report.ack_count - previous_count
    }
}

#[test]
fn one_of_several_simultaneous_conditional_writes_succeeds() {
    for seed in 0..3 {
        let (mut world, pool_id) = start_fleet(seed);
        let create_pool = |node: usize| WriteRequest::CreatePool {
            name: "second".to_owned(),
            recipe: vec![node as u8],
            base: create_blob(100 + node),
            deletion_count: None,
            base_versions: Vec::new(),
        };
        assert_eq!(world.send_simultaneously(&ENTRY_NODES, create_pool), 1);
        let annotate = |node| create_annotation(pool_id, "loss", node);
        assert_eq!(world.send_simultaneously(&ENTRY_NODES, annotate), 1);
        let push = |_| create_push(pool_id, 200, SlotTarget::Named("run".to_owned()));
        assert_eq!(world.send_simultaneously(&[7], push), 1);
        let replaced_id = derive_contribution_id(&create_blob(200).hash, 0);
        let replace = |node| create_push(pool_id, node, SlotTarget::Replaces(replaced_id));
        assert_eq!(world.send_simultaneously(&ENTRY_NODES, replace), 1);
    }
}

#[test]
fn simultaneous_annotations_of_different_keys_all_succeed() {
    let (mut world, pool_id) = start_fleet(0);
    let nodes = Vec::from_iter(0..20);
    let annotate = |node: usize| create_annotation(pool_id, &format!("key{node}"), 1);
    assert_eq!(world.send_simultaneously(&nodes, annotate), 20);
}

#[test]
fn each_side_of_a_partition_still_accepts_a_conditional_write() {
    let (mut world, pool_id) = start_fleet(0);
    world.partition_nodes(
        world.list_nodes().map(|node| Some(node / 30)).collect(),
        false,
        2 * WRITE_TIME,
    );
    let annotate = |node| create_annotation(pool_id, "loss", node);
    assert_eq!(world.send_simultaneously(&[0, 59], annotate), 2);
}

#[test]
fn one_of_several_simultaneous_pushes_with_one_head_succeeds() {
    let (mut world, pool_id) = start_fleet(0);
    let slot = mergemesh_crdt::SlotKey {
        team: create_requester().team,
        name: mergemesh_crdt::SlotName::Named("run".to_owned()),
    };
    let pool = world.get_process(0).unwrap().core.get_pools().get_pool(&pool_id).unwrap();
    let head = pool.contributions.get_slot_head(&slot);
    let push = |node| {
        let mut request = create_push(pool_id, node, SlotTarget::Named("run".to_owned()));
        if let WriteRequest::SlotPush(push) = &mut request {
            push.guard.head = Some(head);
        }
        request
    };
    assert_eq!(world.send_simultaneously(&ENTRY_NODES, push), 1);
}

#[test]
fn simultaneous_pushes_of_a_team_do_not_exceed_max_live() {
    let (mut world, pool_id) = start_fleet(0);
    let pool = world.get_process(0).unwrap().core.get_pools().get_pool(&pool_id).unwrap();
    let head = pool.policy.get_head_id();
    let set_policy = |_| WriteRequest::SetPolicy {
        pool_id,
        head,
        request_id: None,
        team: "admins".to_owned(),
        policy: mergemesh_types::Policy { max_live: Some(2), ..Default::default() },
    };
    assert_eq!(world.send_simultaneously(&[7], set_policy), 1);
    let push = |node: usize| match node % 2 {
        0 => create_push(pool_id, node, SlotTarget::Named(format!("run{node}"))),
        _ => WriteRequest::Push {
            pool_id,
            payload: create_blob(node),
            revision: Some(0),
            weight: Some(mergemesh_types::Weight::ONE),
            label: None,
            details: Default::default(),
            requester: create_requester(),
        },
    };
    assert_eq!(world.send_simultaneously(&ENTRY_NODES, push), 2);
}

/// In either serial order the second request fails.
#[test]
fn one_of_a_simultaneous_unpin_and_repeated_pin_succeeds() {
    let ((mut world, pool_id), set_digest) = (start_fleet(0), Hash([1; 32]));
    // The pin waits for its arbiter, so the unpin must start later to commit at the same time.
    for delay_ms in (0..1000).step_by(20) {
        let name = format!("paper{delay_ms}");
        let create_pin = |head| WriteRequest::Pin {
            pin: mergemesh_crdt::Pin {
                pool_id,
                name: name.clone(),
                set_digest,
                revision: 0,
                model: create_blob(200),
                manifest: create_blob(201),
                team: create_requester().team,
            },
            is_digest_explicit: true,
            request_id: None,
            head,
            requester: create_requester(),
            contributions: Default::default(),
        };
        assert_eq!(world.send_simultaneously(&[7], |_| create_pin(None)), 1);
        let pool = world.get_process(0).unwrap().core.get_pools().get_pool(&pool_id).unwrap();
        let (head, previous_count) = (pool.pins.compute_head(&name), world.report.ack_count);
        world.send_request(0, create_pin(Some(head)), 0);
        world.run_without_oracle(Duration::from_millis(delay_ms));
        let (set_digest, revision) = (Some(set_digest), Some(0));
        let unpin = WriteRequest::Unpin { pool_id, name, set_digest, revision, head: None };
        world.send_request(59, unpin, 0);
        world.run_without_oracle(WRITE_TIME);
        let ack_count = world.report.ack_count - previous_count;
        assert!(ack_count <= 1, "the unpin and the repeated pin both succeed at {delay_ms} ms");
        assert_eq!(ack_count, 1, "both requests fail at {delay_ms} ms");
    }
}

#[test]
fn a_slot_push_does_not_wait_for_the_transfer_of_an_earlier_one() {
    let (mut world, pool_id) = start_fleet(0);
    let create_request = |number| create_identified_push(pool_id, number, "run");
    let mut slow_request = create_request(1);
    if let WriteRequest::SlotPush(push) = &mut slow_request {
        push.payload.size = 40_000_000;
    }
    world.network.interfaces[0].upload_rate = 2e6;
    world.send_request(0, slow_request, 0);
    world.run_for(Duration::from_secs(4)).unwrap();
    assert_eq!(world.send_simultaneously(&[59], |_| create_request(2)), 1);
    let pool = world.get_process(59).unwrap().core.get_pools().get_pool(&pool_id).unwrap();
    let is_live = |number| pool.contributions.get_live(&create_blob(number).hash).is_some();
    assert_eq!([1, 2].map(is_live), [false, true]);
}

#[test]
fn one_of_two_simultaneous_slot_pushes_succeeds_while_their_arbiter_is_cut_off() {
    for cut_off_node in 2..5 {
        let mut world = World::new(Scenario::create_scale_test(0, 5), None);
        world.start_joined_fleet().unwrap();
        let pool_id = world.create_pool_everywhere("first").unwrap();
        let sides =
            world.list_nodes().map(|node| Some(usize::from(node == cut_off_node))).collect();
        world.partition_nodes(sides, false, 2 * WRITE_TIME);
        let previous_count = world.report.ack_count;
        // Each team has another arbiter.
        for number in 0..40 {
            let mut request = create_push(pool_id, number, SlotTarget::Named("run".to_owned()));
            if let WriteRequest::SlotPush(push) = &mut request {
                push.requester.team = format!("team{}", number / 2);
                let name = mergemesh_crdt::SlotName::Named("run".to_owned());
                let slot = mergemesh_crdt::SlotKey { team: push.requester.team.clone(), name };
                push.guard.head = Some(slot.compute_initial_head());
            }
            world.send_request(number % 2, request, 0);
        }
        world.run_for(WRITE_TIME).unwrap();
        assert_eq!(world.report.ack_count - previous_count, 20);
    }
}

/// A push without `head` and `request_id` takes no reservation.
#[test]
fn no_repetition_displaces_a_simultaneous_push_without_a_guard() {
    let (mut world, pool_id) = start_fleet(0);
    for trial in 0..50 {
        let (name, current, next) = (format!("run{trial}"), 2 * trial, 2 * trial + 1);
        let create_request = |number| create_push(pool_id, number, SlotTarget::Named(name.clone()));
        assert_eq!(world.send_simultaneously(&[7], |_| create_request(current)), 1);
        world.send_request(0, create_identified_push(pool_id, current, &name), 0);
        world.run_for(Duration::from_millis(20 * trial as u64)).unwrap();
        world.send_simultaneously(&[59], |_| create_request(next));
        let pool = world.get_process(0).unwrap().core.get_pools().get_pool(&pool_id).unwrap();
        let status =
            pool.contributions.get_status(&derive_contribution_id(&create_blob(next).hash, 0));
        let is_lost = status == Some(mergemesh_crdt::Status::Inactive { is_conflict: true });
        assert!(!is_lost, "a repetition has displaced a push in trial {trial}");
    }
}

/// An open bug: in a serial order, each of these pushes but the last would be `replaced`.
#[test]
#[should_panic(expected = "a push has lost its slot")]
fn simultaneous_pushes_without_a_guard_replace_each_other() {
    let (mut world, pool_id) = start_fleet(0);
    let push = |node| create_push(pool_id, node, SlotTarget::Named("run".to_owned()));
    assert_eq!(world.send_simultaneously(&ENTRY_NODES, push), 5);
    let pool = world.get_process(0).unwrap().core.get_pools().get_pool(&pool_id).unwrap();
    for node in ENTRY_NODES {
        let status =
            pool.contributions.get_status(&derive_contribution_id(&create_blob(node).hash, 0));
        let is_lost = status == Some(mergemesh_crdt::Status::Inactive { is_conflict: true });
        assert!(!is_lost, "a push has lost its slot: that of node {node}");
    }
}
