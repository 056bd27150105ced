use std::{sync::Arc, time::Duration};

use crate::{
    LinkId, Member, Message,
    peers::tuning::{DOWN_MEMBER_RETENTION_MS, MEMBER_SAVE_INTERVAL},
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
