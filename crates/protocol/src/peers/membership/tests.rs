use std::{collections::BTreeSet, sync::Arc, time::Duration};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};

use super::{Links, Membership};
use crate::{
    Identity, LinkId, Member, Message, Now,
    peers::tuning::{DOWN_MEMBER_RETENTION_MS, MEMBER_SAVE_INTERVAL, REFUTATION_INTERVAL},
    test_support::{create_context, create_identity, create_peers, take_messages},
};

#[test]
fn forgets_a_member_that_is_down_although_no_other_one_changes() {
    let (context, mut peers) = (&mut create_context(), create_peers(&[]));
    let member = Member { down_at_ms: Some(context.unix_ms), ..Member::new(create_identity(1), 1) };
    peers.merge_members(context, LinkId::LOCAL, vec![Arc::new(member)]);
    peers.start_expiring_members();
    for (elapsed_ms, expected_count) in [(0, 2), (DOWN_MEMBER_RETENTION_MS, 2), (1, 1)] {
        context.now += MEMBER_SAVE_INTERVAL;
        context.unix_ms += elapsed_ms;
        peers.update_overlay(context, Duration::ZERO);
        assert_eq!(peers.get_membership().iter_members().count(), expected_count);
    }
}

#[test]
fn an_announced_shutdown_outranks_a_mark_until_the_node_restarts() {
    let (context, mut peers) = (&mut create_context(), create_peers(&[1]));
    peers.announce_shutdown(context);
    let [(1, Message::Members(announced))] = &take_messages(context)[..] else {
        panic!("the peer did not get the announcement")
    };
    let announcement = Member { identity: create_identity(2), ..Member::clone(&announced[0]) };
    let mark = Member { has_stopped: false, ..announcement.clone() };
    let restarted = Member::new(create_identity(2), announcement.incarnation + 1);
    let (address, mut roots) = (create_identity(2).address, Vec::new());
    for (member, expected) in
        [(mark.clone(), false), (announcement, true), (mark, true), (restarted, false)]
    {
        peers.merge_members(context, LinkId(1), vec![Arc::new(member)]);
        assert_eq!(peers.get_membership().has_member_stopped(&address), expected);
        roots.push(peers.get_membership().get_root());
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
        members.map(|it| membership.has_member_stopped(&it.identity.address)),
        [true, false]
    );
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
        if nodes.iter().all(|node| node.get_root() == nodes[0].get_root()) {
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
    BTreeSet::from_iter(node.iter_members().map(|(_, identity, _)| identity.node_id)).len()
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
            let entry = nodes[0].directory.get_entry(node.own_key).unwrap();
            assert_eq!((&entry.member.identity, entry.member.down_at_ms), (&node.identity, None));
        }
    }
}

#[test]
fn a_replaced_member_does_not_return_with_an_old_directory() {
    let saved = (0..2).map(|index| Arc::new(Member::new(create_identity(index), 0)));
    let mut node = Membership::new(&create_identity(0), saved.collect(), Now::default());
    // Node 2 has replaced node 1, and has then moved to its own address.
    let earlier = Identity { node_id: create_identity(2).node_id, ..create_identity(1) };
    let earlier = Member { down_at_ms: Some(0), ..Member::new(earlier, 1000) };
    for member in [Member::new(create_identity(2), 2000), earlier] {
        node.merge_member(Arc::new(member), LinkId(1), Now::default());
    }
    assert_eq!(count_node_ids(&node), 2);
}
