use std::{collections::BTreeSet, sync::Arc, time::Duration};

use mergemesh_crdt::{FleetFact, FleetFacts, Record};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};

use super::{Links, MemberSelection, Membership, RemovalError};
use crate::{
    Effect, Identity, LinkId, Member, Message, Now,
    context::Context,
    peers::{
        Peers,
        tuning::{FIRST_MARK_DELAY, REFUTATION_INTERVAL},
    },
    test_support::{create_context, create_identity, create_peers, take_effects, take_messages},
};

const DAY_MS: u64 = 24 * 3600 * 1000;

fn create_member(id_index: u64, address_index: u64, incarnation: u64) -> Member {
    let node_id = create_identity(id_index).node_id;
    Member::new(Identity { node_id, ..create_identity(address_index) }, incarnation)
}

fn create_mark(index: u64, incarnation: u64) -> Member {
    Member { down_at_ms: Some(0), ..create_member(index, index, incarnation) }
}

fn merge_members<const N: usize>(context: &Context, peers: &mut Peers, members: [Member; N]) {
    peers.merge_members(context, LinkId(1), members.map(Arc::new).to_vec());
}

/// Lists the members other than this node.
fn list_identities(peers: &Peers) -> Vec<Identity> {
    let silent = peers.membership.list_silent_members([peers.get_identity()].into_iter());
    silent.into_iter().map(|member| member.identity).collect()
}

fn run_tick(context: &mut Context, peers: &mut Peers) {
    context.now += FIRST_MARK_DELAY;
    peers.update_overlay(context, Duration::ZERO);
    peers.probe_members(context, true);
}

fn has_dialed(context: &mut Context, index: u64) -> bool {
    let expected = create_identity(index).address;
    take_effects(context)
        .iter()
        .any(|it| matches!(it, Effect::Dial { address } if *address == expected))
}

fn create_removal(index: u64, incarnation: u64) -> FleetFacts {
    let fact = FleetFact::MemberRemoved { node_id: create_identity(index).node_id, incarnation };
    let mut facts = FleetFacts::default();
    facts.apply(&Record::new(0, &fact.into_operation()));
    facts
}

#[test]
fn no_clock_removes_a_member() {
    let (context, mut peers) = (&mut create_context(), create_peers(&[]));
    merge_members(context, &mut peers, [create_mark(1, 1)]);
    peers.start_saving_members();
    context.unix_ms += 1000 * DAY_MS;
    run_tick(context, &mut peers);
    assert_eq!(list_identities(&peers), [create_identity(1)]);
}

fn is_member_up(peers: &Peers, index: u64) -> bool {
    let node_id = create_identity(index).node_id;
    peers.membership.iter_entries().any(|it| it.identity.node_id == node_id && it.is_up())
}

#[test]
fn a_dial_that_reaches_another_node_marks_the_dialed_member_down() {
    for (dialed_address, expected) in [(None, true), (Some(create_identity(1).address), false)] {
        let (context, mut peers) = (&mut create_context(), create_peers(&[]));
        merge_members(context, &mut peers, [create_member(1, 1, 5)]);
        peers.open_link(context, LinkId(2), create_member(2, 1, 9).identity, dialed_address);
        assert_eq!(is_member_up(&peers, 1), expected);
    }
}

#[test]
fn only_a_refutation_delays_the_next_mark_of_the_member_at_the_own_address() {
    let restored = [create_member(1, 0, 5), create_member(2, 2, 5)].map(Arc::new).to_vec();
    let context = &mut create_context();
    let mut peers = Peers::new(&create_identity(0), Vec::new(), restored, Now::default());
    peers.update_overlay(context, Duration::ZERO);
    peers.open_link(context, LinkId(1), create_identity(2), None);
    // The fleet's entry is newer than the disk's, and the next one refutes a mark.
    let states = [6, 7].map(|incarnation| {
        merge_members(context, &mut peers, [create_member(1, 0, incarnation)]);
        peers.update_overlay(context, Duration::ZERO);
        is_member_up(&peers, 1)
    });
    assert_eq!(states, [false, true]);
}

#[test]
fn members_that_advertise_one_address_are_awaited_separately() {
    let (context, mut peers) = (&mut create_context(), create_peers(&[]));
    let members = [create_member(1, 1, 5), create_member(2, 1, 9)];
    merge_members(context, &mut peers, members.clone());
    let answered = [peers.get_identity(), &members[1].identity];
    let silent = peers.membership.list_silent_members(answered.into_iter());
    assert_eq!(Vec::from_iter(silent.iter().map(|it| &it.identity)), [&members[0].identity]);
}

#[test]
fn a_new_node_replaces_the_member_at_its_address_once_and_only_if_dials_reach_it() {
    let (context, mut peers) = (&mut create_context(), create_peers(&[]));
    merge_members(context, &mut peers, [create_member(1, 0, 5)]);
    run_tick(context, &mut peers);
    assert!(has_dialed(context, 0));
    assert_eq!(count_node_ids(&peers.membership), 2);
    peers.open_link(context, LinkId(1), create_identity(0), Some(create_identity(0).address));
    run_tick(context, &mut peers);
    // An old directory does not bring it back, but its refutation does.
    for (incarnation, expected_count) in [(5, 1), (6, 2)] {
        merge_members(context, &mut peers, [create_member(1, 0, incarnation)]);
        run_tick(context, &mut peers);
        assert_eq!(count_node_ids(&peers.membership), expected_count);
    }
}

/// Starts node 0 with an empty disk and incarnation 100 at the address of `predecessor`.
fn replace_member(context: &mut Context, predecessor: Member) -> Peers {
    let now = Now { unix_ms: 100, ..Now::default() };
    let mut peers = Peers::new(&create_identity(0), Vec::new(), Vec::new(), now);
    merge_members(context, &mut peers, [predecessor]);
    peers.membership.confirm_own_address();
    run_tick(context, &mut peers);
    assert_eq!(count_node_ids(&peers.membership), 1);
    peers
}

#[test]
fn a_replaced_member_is_awaited_until_its_removal() {
    let (context, predecessor) = (&mut create_context(), create_member(1, 0, 5));
    let mut peers = replace_member(context, predecessor.clone());
    assert_eq!(list_identities(&peers), [predecessor.identity]);
    assert_eq!(peers.membership.count_down_members(), 1);
    let selection = MemberSelection::default();
    let members = peers.membership.select_removable_members(&selection, &[], 0).unwrap();
    peers.apply_removals(context, &create_removal(1, members[0].incarnation), true);
    assert_eq!((list_identities(&peers), peers.membership.count_down_members()), (vec![], 0));
}

#[test]
fn the_shutdown_of_a_replaced_member_does_not_cover_its_next_start() {
    let context = &mut create_context();
    let stopped = Member { down_at_ms: Some(0), has_stopped: true, ..create_member(1, 0, 5) };
    let mut peers = replace_member(context, stopped.clone());
    assert_eq!(list_identities(&peers), []);
    merge_members(context, &mut peers, [create_member(1, 0, 50)]);
    assert_eq!(list_identities(&peers), [stopped.identity]);
}

#[test]
fn a_moved_directory_supersedes_its_crashed_process_and_a_copy_does_not() {
    let saved = [create_member(0, 7, 5), create_member(1, 1, 5)].map(Arc::new).to_vec();
    for (former_addresses, expected_count) in [(vec!["7".into()], 1), (Vec::new(), 2)] {
        let (context, now) = (&mut create_context(), Now { unix_ms: 100, ..Now::default() });
        let [mut peers, mut other] =
            [0, 1].map(|it| Peers::new(&create_identity(it), Vec::new(), saved.clone(), now));
        merge_members(context, &mut other, [create_member(0, 7, 6)]);
        peers.supersede_former_processes(&former_addresses, now);
        peers.open_link(context, LinkId(1), create_identity(1), None);
        run_tick(context, &mut peers);
        for (_, message) in take_messages(context) {
            match message {
                Message::Members(members) => other.merge_members(context, LinkId(1), members),
                Message::SupersededMembers(members) => {
                    other.merge_superseded_members(context, LinkId(1), members)
                }
                _ => {}
            }
        }
        assert_eq!(list_identities(&other).len(), expected_count);
    }
}

#[test]
fn a_removed_member_is_dialed_but_not_awaited_until_a_later_incarnation() {
    let (context, mut peers) = (&mut create_context(), create_peers(&[]));
    merge_members(context, &mut peers, [create_mark(1, 4)]);
    peers.apply_removals(context, &create_removal(1, 5), true);
    run_tick(context, &mut peers);
    assert!(has_dialed(context, 1));
    for (incarnation, expected_count) in [(4, 0), (5, 0), (6, 1)] {
        merge_members(context, &mut peers, [create_member(1, 1, incarnation)]);
        assert_eq!(list_identities(&peers).len(), expected_count);
    }
    assert_eq!(context.counters.removal_alarms, 0);
}

#[test]
fn a_removed_node_rejoins_whatever_its_clock_and_raises_an_alarm_if_it_has_served() {
    for is_caught_up in [false, true] {
        let (context, mut peers) = (&mut create_context(), create_peers(&[]));
        peers.apply_removals(context, &create_removal(0, DAY_MS), is_caught_up);
        run_tick(context, &mut peers);
        assert_eq!(peers.membership.get_own_member().incarnation, DAY_MS + 1);
        assert_eq!(context.counters.removal_alarms, u64::from(is_caught_up));
    }
}

#[test]
fn a_selection_has_only_members_that_are_down_and_silent() {
    let (context, mut peers) = (&mut create_context(), create_peers(&[]));
    let recent = Member { down_at_ms: Some(DAY_MS), ..create_mark(2, 1) };
    let members =
        [create_mark(1, 1), recent, create_mark(3, 1), create_member(4, 4, 1), create_mark(100, 1)];
    merge_members(context, &mut peers, members);
    let select_indexes = |peers: &Peers, selection| {
        let members =
            peers.membership.select_removable_members(&selection, &[create_identity(3)], DAY_MS)?;
        Ok(BTreeSet::<u64>::from_iter(
            members.iter().map(|it| it.identity.address.parse().unwrap()),
        ))
    };
    let select_region =
        |name: &str| MemberSelection { region: Some(name.into()), ..Default::default() };
    let select_id = |index| {
        let node_id_prefixes = Some(vec![format!("{:.12}", create_identity(index).node_id)]);
        MemberSelection { node_id_prefixes, ..Default::default() }
    };
    let min_down_time = Some(Duration::from_secs(3600));
    for (selection, expected) in [
        (select_region("local"), Ok([1, 2].into())),
        (select_region("other"), Err(RemovalError::UnknownRegion("other".into()))),
        (MemberSelection { min_down_time, ..Default::default() }, Ok([1, 100].into())),
        (select_id(0), Err(RemovalError::Answering(create_identity(0)))),
        (select_id(3), Err(RemovalError::Answering(create_identity(3)))),
        (select_id(4), Err(RemovalError::NotDown(create_identity(4)))),
    ] {
        assert_eq!(select_indexes(&peers, selection), expected);
    }
    peers.apply_removals(context, &create_removal(1, 1), true);
    assert_eq!(select_indexes(&peers, select_region("local")), Ok([2].into()));
    assert_eq!(select_indexes(&peers, select_id(1)), Ok([1].into()), "a retry must succeed");
    merge_members(context, &mut peers, [Member { down_at_ms: Some(0), ..create_member(3, 9, 1) }]);
    assert_eq!(select_indexes(&peers, select_id(3)), Ok([9].into()), "only the copy is down");
}

#[test]
fn a_link_that_opens_after_the_announcement_gets_the_count_of_remembered_members() {
    let (context, mut peers) = (&mut create_context(), create_peers(&[]));
    peers.announce_shutdown(context);
    assert!(peers.open_link(context, LinkId(1), create_identity(1), None));
    let messages = take_messages(context);
    let (1, Message::StoppedMembers(announced)) = &messages[0] else { panic!("{messages:?}") };
    assert_eq!((&announced[0].0.identity, announced[0].1), (peers.get_identity(), 1));
}

#[test]
fn an_announced_shutdown_outranks_a_mark_until_the_node_restarts() {
    let (context, mut peers) = (&mut create_context(), create_peers(&[1]));
    peers.announce_shutdown(context);
    let [(1, Message::StoppedMembers(announced))] = &take_messages(context)[..] else {
        panic!("the peer did not get the announcement")
    };
    let announcement = Member { identity: create_identity(2), ..Member::clone(&announced[0].0) };
    let mark = Member { has_stopped: false, ..announcement.clone() };
    let restarted = Member::new(create_identity(2), announcement.incarnation + 1);
    let (address, mut roots) = (create_identity(2).address, Vec::new());
    for (member, expected) in
        [(mark.clone(), false), (announcement, true), (mark, true), (restarted, false)]
    {
        peers.merge_members(context, LinkId(1), vec![Arc::new(member)]);
        assert_eq!(peers.membership.find_dial_target(&address).unwrap().has_stopped, expected);
        roots.push(peers.membership.compute_root());
    }
    assert_ne!(roots[0], roots[1], "a repair would not spread the announcement");
}

#[test]
fn a_start_trusts_only_its_own_saved_shutdown() {
    let moved = crate::Identity { address: "earlier".into(), ..create_identity(0) };
    let members = [moved, create_identity(1)].map(|identity| {
        Arc::new(Member { down_at_ms: Some(0), has_stopped: true, ..Member::new(identity, 1) })
    });
    let membership =
        super::Membership::new(&create_identity(0), members.to_vec(), Default::default());
    assert_eq!(
        members.map(|it| membership.find_dial_target(&it.identity.address).unwrap().has_stopped),
        [true, false]
    );
}

#[test]
fn a_start_trusts_a_peers_announcement_only_from_the_last_save_of_a_shutdown() {
    let (context, mut peers) = (&mut create_context(), create_peers(&[1]));
    peers.start_saving_members();
    assert_eq!(peers.iter_running_peers().count(), 1);
    let stopped =
        Member { has_stopped: true, remembered_count: Some(3), ..create_mark(1, u64::MAX) };
    merge_members(context, &mut peers, [stopped]);
    assert_eq!(peers.iter_running_peers().count(), 0);
    peers.announce_shutdown(context);
    peers.finish_shutdown(context);
    let is_trusted = take_effects(context).into_iter().filter_map(|effect| {
        let Effect::SaveMembers(members) = effect else { return None };
        let membership = Membership::new(&create_identity(0), members, Now::default());
        Some(membership.has_announced_shutdown(&create_identity(1)))
    });
    assert_eq!(Vec::from_iter(is_trusted), [false, true]);
}

/// Starts a node for each pair of a node id's index and an address's index, after a crash of nodes 0 to 5.
/// They exchange single members in a random order. Returns them once their directories are equal.
fn restart_crashed_fleet(placements: &[(u64, u64)], seed: u64) -> Vec<Membership> {
    let (context, rng) = (&mut create_context(), &mut Xoshiro256PlusPlus::seed_from_u64(seed));
    let create_member = |index| Member::new(create_identity(index), rng.random_range(0..3));
    let saved = Vec::from_iter((0..6).map(create_member).map(Arc::new));
    let mut nodes = Vec::from_iter(placements.iter().map(|&(id_index, address_index)| {
        let node_id = create_identity(id_index).node_id;
        let now = Now { unix_ms: 10_000 + rng.random_range(0..3), ..Now::default() };
        Membership::new(&Identity { node_id, ..create_identity(address_index) }, saved.clone(), now)
    }));
    for _ in 0..100 {
        context.now += REFUTATION_INTERVAL;
        nodes.iter_mut().for_each(|node| node.handle_tick(context, &Links::default()));
        if BTreeSet::from_iter(nodes.iter().map(|it| it.compute_root())).len() == 1 {
            return nodes;
        }
        let entries = nodes.iter().flat_map(|node| node.directory.iter_entries());
        let members = entries.map(|(_, entry)| entry.member.clone());
        let mut deliveries = Vec::from_iter(
            members.flat_map(|member| (0..nodes.len()).map(move |index| (index, member.clone()))),
        );
        deliveries.shuffle(rng);
        for (index, member) in deliveries.into_iter().filter(|_| rng.random_bool(0.5)) {
            nodes[index].merge_member(member, LinkId(1), context.get_time());
        }
    }
    panic!("seed {seed}: the directories of {placements:?} keep changing");
}

fn count_node_ids(node: &Membership) -> usize {
    BTreeSet::from_iter(node.iter_entries().map(|member| member.identity.node_id)).len()
}

#[test]
fn every_member_stays_listed_after_crashed_nodes_have_permuted_their_addresses() {
    for seed in 0..1000 {
        let mut address_indexes = Vec::from_iter(0..6);
        address_indexes.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(seed));
        let placements = Vec::from_iter((0..=seed % 6).zip(address_indexes));
        for node in restart_crashed_fleet(&placements, seed) {
            assert_eq!(count_node_ids(&node), 6, "seed {seed}: {placements:?}");
        }
    }
}

#[test]
fn running_clones_stop_displacing_each_other() {
    for seed in 0..1000 {
        let placements = [(0, 0), (1, 1), (2, 2), (2, 3), (2, 4)];
        let nodes = restart_crashed_fleet(&placements[..4 + seed as usize % 2], seed);
        for node in &nodes {
            let entry = nodes[0].directory.get_entry(node.directory.own_key).unwrap();
            assert_eq!((&entry.member.identity, entry.member.down_at_ms), (&node.identity, None));
        }
    }
}

#[test]
fn a_removal_that_may_hide_a_restart_revokes_the_other_shutdowns() {
    // Member 1 is removed, and member 4 has announced its shutdown.
    for (stopped_indexes, expected) in [(&[4][..], false), (&[1, 4], true), (&[1, 2, 4], false)] {
        let (context, mut peers) = (&mut create_context(), create_peers(&[]));
        let members = [1, 2, 3, 4].map(|index| Member {
            has_stopped: stopped_indexes.contains(&index),
            ..create_mark(index, 1)
        });
        merge_members(context, &mut peers, members.clone());
        let mut facts = FleetFacts::default();
        for fact in peers.membership.plan_removal(&[members[0].clone().into()]) {
            facts.apply(&Record::new(0, &fact.into_operation()));
        }
        peers.apply_removals(context, &facts, true);
        let is_stopped = |peers: &Peers| {
            let silent = peers.membership.list_silent_members(std::iter::empty());
            silent.iter().find(|it| it.identity == create_identity(4)).unwrap().has_stopped
        };
        assert_eq!(is_stopped(&peers), expected, "{stopped_indexes:?}");
        merge_members(context, &mut peers, [Member { has_stopped: true, ..create_mark(4, 2) }]);
        assert!(is_stopped(&peers), "a later shutdown counts");
    }
}

/// An open bug; see README.md.
#[test]
#[should_panic(expected = "saved bytes for each removed machine")]
fn machines_that_were_removed_long_ago_leave_no_entries() {
    const MACHINE_COUNT: usize = 1000;
    let (context, mut peers) = (&mut create_context(), create_peers(&[]));
    context.unix_ms = 1 << 41;
    let mut facts = FleetFacts::default();
    for index in 1..=MACHINE_COUNT {
        let node_id = create_identity(index as u64).node_id;
        let address = format!("10.0.{}.{}:7400", index / 256, index % 256).into();
        let identity = Identity { node_id, address, region: "eu-west-1".into() };
        let incarnation = context.unix_ms;
        let member = Member { down_at_ms: Some(incarnation), ..Member::new(identity, incarnation) };
        merge_members(context, &mut peers, [member]);
        let removal = FleetFact::MemberRemoved { node_id, incarnation };
        facts.apply(&Record::new(0, &removal.into_operation()));
    }
    peers.apply_removals(context, &facts, true);
    assert_eq!(list_identities(&peers), []);
    peers.start_saving_members();
    context.unix_ms += 1000 * DAY_MS;
    run_tick(context, &mut peers);
    peers.finish_shutdown(context);
    let Some(Effect::SaveMembers(members)) = take_effects(context).pop() else {
        panic!("the shutdown has not saved the members");
    };
    let size = postcard::to_stdvec(&members[1..]).unwrap().len() / MACHINE_COUNT;
    assert_eq!(size, 0, "{size} saved bytes for each removed machine");
}
