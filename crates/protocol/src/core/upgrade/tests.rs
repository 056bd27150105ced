use std::time::Duration;

use mergemesh_crdt::Record;

use super::*;
use crate::{
    BlockingMembers, Config, Event, FleetHello, Member, Message, Now, RestoredState,
    test_support::{create_identity, create_payload, create_pool_record, take_messages},
};

fn create_core(records: Vec<Record>, members: Vec<Member>) -> Core {
    let (seeds, retention, now) = Default::default();
    let (identity, scrub_interval) = (create_identity(0), Duration::from_secs(3600));
    let config = Config { identity, seeds, random_seed: 0, scrub_interval, retention };
    let members = members.into_iter().map(Arc::new).collect();
    Core::new(config, RestoredState { records, members, ..RestoredState::default() }, now)
}

fn create_member(index: u64, wire_version: u32, is_down: bool) -> Member {
    Member {
        wire_version,
        down_at_ms: is_down.then_some(0),
        ..Member::new(create_identity(index), 7)
    }
}

fn create_finalization_record() -> Record {
    Record::new(9, &FleetFact::Finalized { wire_version: 7 }.into_operation())
}

fn create_reports(indexes: &[u64]) -> Vec<ReleaseReport> {
    let identities = indexes.iter().copied().map(create_identity);
    identities
        .map(|identity| ReleaseReport {
            identity,
            release: Release::get_current(),
            outdated_peers: Vec::new(),
        })
        .collect()
}

fn open_previous_wire_link(core: &mut Core, index: u64) {
    let (link, peer, release) = (LinkId(index), create_identity(index), Release::get_previous());
    core.handle_event(
        Now::default(),
        Event::LinkOpened { link, peer, release, dialed_address: None },
    );
    let identity = core.records.get_fleet_identity().clone();
    let hello = FleetHello { identity, is_reply: true, ..FleetHello::default() };
    let message = Message::FleetHello(Box::new(hello));
    core.handle_event(Now::default(), Event::Message { link, message });
}

#[test]
fn sends_no_appended_message_kind_to_the_previous_release() {
    let mut core = create_core(Vec::new(), Vec::new());
    open_previous_wire_link(&mut core, 1);
    core.accept_member_link(Now::default(), LinkId(2), create_identity(2));
    take_messages(&mut core.context);
    let release =
        crate::wire::ReservationMessage::Release { write_id: 1, poll_ms: 0, records: Vec::new() };
    let (appended, probe) = (Message::Reservation(release.into()), Message::Probe { number: 1 });
    for message in [&appended, &probe] {
        core.peers.get_links().broadcast_message(&mut core.context, LinkId::LOCAL, message);
    }
    assert_eq!(take_messages(&mut core.context), [(2, appended), (1, probe.clone()), (2, probe)]);
}

#[test]
fn only_a_fleet_without_records_and_without_the_previous_release_starts_finalized() {
    let is_founding = |core: &Core| {
        !upgrade::list_founding_facts(&core.context, &core.peers, &core.records).is_empty()
    };
    let mut core = create_core(Vec::new(), vec![create_member(1, 7, false)]);
    assert!(is_founding(&core));
    open_previous_wire_link(&mut core, 2);
    assert!(!is_founding(&core));
    assert!(!is_founding(&create_core(Vec::new(), vec![create_member(1, 6, true)])));
    assert!(!is_founding(&create_core(vec![create_pool_record(create_payload(1)).1], Vec::new())));
}

#[test]
fn a_finalization_needs_an_answer_or_a_removal_for_every_member() {
    let members = [(1, 6, false), (2, 7, true), (3, 7, false)];
    let core = create_core(Vec::new(), members.map(|it| create_member(it.0, it.1, it.2)).into());
    let plan = |answered: &[u64], removed: &[u64]| {
        let prefixes = removed.iter().map(|it| format!("{:.12}", create_identity(*it).node_id));
        core.plan_finalization(&create_reports(answered), &Vec::from_iter(prefixes))
    };
    let (outdated, silent) = (vec![create_identity(1)], vec![create_identity(2)]);
    let expected = FinalizationError::Blocked(BlockingMembers { outdated, silent });
    assert_eq!(plan(&[0, 3], &[]), Err(expected));
    // Node 3 may have gone back since its entry was written.
    assert!(matches!(plan(&[0, 1], &[2]), Err(FinalizationError::Blocked(_))));
    assert!(plan(&[0, 3], &[1, 2]).is_err(), "node 1 is up");
    let mut reports = create_reports(&[0, 1, 2, 3]);
    reports[3].release = Release::get_previous();
    let blocking = BlockingMembers { outdated: vec![create_identity(3)], silent: Vec::new() };
    assert_eq!(core.plan_finalization(&reports, &[]), Err(FinalizationError::Blocked(blocking)));
    let removal = FleetFact::MemberRemoved { node_id: create_identity(2).node_id, incarnation: 7 };
    assert_eq!(plan(&[0, 1, 3], &[2]), Ok(vec![FleetFact::Finalized { wire_version: 7 }, removal]));
}

#[test]
fn a_finalized_node_refuses_the_previous_release_and_stops_the_pools_of_a_member() {
    let (pool_id, pool_record) = create_pool_record(create_payload(1));
    let mut core = create_core(vec![pool_record.clone()], vec![create_member(1, 6, false)]);
    open_previous_wire_link(&mut core, 1);
    take_messages(&mut core.context);
    assert_eq!(core.count_links(), 1);
    core.handle_event(Now::default(), Event::RecordsStored(vec![create_finalization_record()]));
    assert_eq!(core.count_links(), 0);
    // Node 2 is no member.
    [1, 2].into_iter().for_each(|index| open_previous_wire_link(&mut core, index));
    assert_eq!((core.count_links(), core.list_outdated_peers()), (0, vec!["1".into(), "2".into()]));
    let mut messages = take_messages(&mut core.context);
    messages.retain(|message| !matches!(message, (1, Message::FleetHello(_))));
    let [(1, Message::Records(first)), (1, Message::Records(second))] = &messages[..] else {
        panic!("{messages:?}");
    };
    assert_eq!((first[0].decode_envelope(), first), (Some(pool_id), second));

    // After its upgrade, the member serves the pool again, and its alarm ends.
    let upgraded = create_core(vec![pool_record, first[0].clone()], Vec::new());
    assert!(!upgraded.get_pools().get_pool(&pool_id).unwrap().requires_upgrade());
    core.accept_member_link(Now::default(), LinkId(3), create_identity(1));
    assert_eq!(core.list_outdated_peers(), ["2".into()]);
}

#[test]
fn an_empty_fleet_does_not_finalize_itself_after_its_last_member_is_upgraded() {
    let mut core = create_core(Vec::new(), Vec::new());
    open_previous_wire_link(&mut core, 1);
    core.handle_event(Now::default(), Event::LinkClosed { link: LinkId(1) });
    take_messages(&mut core.context);
    // A node that joins later learns of the upgrade from a hello.
    let (mut new_core, link) = (create_core(Vec::new(), Vec::new()), LinkId(2));
    for core in [&mut core, &mut new_core] {
        core.open_link(link, create_identity(2), Release::get_current(), None);
    }
    for (_, message) in take_messages(&mut core.context) {
        new_core.handle_event(Now::default(), Event::Message { link, message });
    }
    for core in [core, new_core] {
        assert_eq!(upgrade::list_founding_facts(&core.context, &core.peers, &core.records), []);
    }
}

#[test]
fn a_fleet_that_the_previous_release_has_finalized_links_with_it_and_keeps_its_formats() {
    let finalization = Record::new(9, &FleetFact::Finalized { wire_version: 6 }.into_operation());
    let identity = crate::wire::create_identity_record(mergemesh_types::Hash([1; 32]));
    let mut core = create_core(vec![finalization, identity], Vec::new());
    assert!(upgrade::is_upgrade_in_progress(&core.context, &core.records));
    open_previous_wire_link(&mut core, 1);
    assert_eq!((core.count_links(), core.is_finalized(6), core.is_finalized(7)), (1, true, false));
    core.handle_event(Now::default(), Event::RecordsStored(vec![create_finalization_record()]));
    assert_eq!(core.count_links(), 0);
    assert!(!upgrade::is_upgrade_in_progress(&core.context, &core.records));
}

#[test]
fn a_finalization_awaits_a_replaced_member_and_the_original_of_a_copy() {
    let replaced = create_member(1, 6, true).into_superseded(0);
    let identity = Identity { node_id: create_identity(2).node_id, ..create_identity(3) };
    let original = Member { identity, ..create_member(2, 6, true) };
    for member in [replaced, original] {
        let core = create_core(Vec::new(), vec![member.clone(), create_member(2, 7, false)]);
        let (reports, prefix) = (create_reports(&[0, 2]), member.identity.node_id.to_string());
        let blocking = BlockingMembers { outdated: Vec::new(), silent: vec![member.identity] };
        assert_eq!(
            core.plan_finalization(&reports, &[]),
            Err(FinalizationError::Blocked(blocking))
        );
        assert!(core.plan_finalization(&reports, &[prefix]).is_ok());
    }
}
