//! Fixed orders of dials between a few nodes. The simulation covers whole fleets.

use std::collections::BTreeMap;

use mergemesh_crdt::{FleetFact, Record};
use mergemesh_types::{Hash, create_ephemeral_node_id};

use super::{UnionError, plan_identity_records};
use crate::{
    Config, Core, Effect, Event, Identity, LinkId, Member, Now, PROTOCOL_VERSION, Release,
    RestoredState,
    peers::Peers,
    plan_union,
    test_support::{
        create_context, create_identity, create_payload, create_peers, create_pool_record,
        create_records,
    },
    wire::create_identity_record,
};

fn create_record(number: u8) -> Record {
    let operation = create_pool_record(create_payload(number)).1.decode_operation().unwrap();
    Record::new(number.into(), &operation)
}

fn create_finalization(timestamp_ms: u64) -> Record {
    Record::new(
        timestamp_ms,
        &FleetFact::Finalized { wire_version: PROTOCOL_VERSION }.into_operation(),
    )
}

/// Returns the 3 records of a finalized fleet whose id repeats the byte `number`.
fn create_fleet_records(number: u8) -> Vec<Record> {
    let identity = create_identity_record(Hash([number; 32]));
    vec![identity, create_finalization(number.into()), create_record(number)]
}

/// Each node's address is its index.
#[derive(Default)]
struct Network {
    cores: Vec<Core>,
    open_links: BTreeMap<LinkId, [usize; 2]>,
    link_count: u64,
}

impl Network {
    fn add_node(&mut self, seeds: &[usize], records: Vec<Record>) -> usize {
        self.restore_node(seeds, RestoredState { records, ..RestoredState::default() })
    }

    fn restore_node(&mut self, seeds: &[usize], restored: RestoredState) -> usize {
        self.start_node(create_identity(self.cores.len() as u64), seeds, restored)
    }

    fn start_node(
        &mut self,
        identity: Identity,
        seeds: &[usize],
        restored: RestoredState,
    ) -> usize {
        let index = self.cores.len();
        let config = Config {
            identity,
            seeds: seeds.iter().map(|seed| seed.to_string().into()).collect(),
            random_seed: index as u64,
            scrub_interval: std::time::Duration::from_secs(3600),
            retention: Default::default(),
        };
        self.cores.push(Core::new(config, restored, Now::default()));
        index
    }

    fn send_event(&mut self, node: usize, event: Event) {
        self.cores[node].handle_event(Now::default(), event);
    }

    /// Runs until no node has an effect, and returns whether the new link is still open.
    fn dial_node(&mut self, dialer: usize, acceptor: usize) -> bool {
        self.link_count += 1;
        let link = LinkId(self.link_count);
        self.open_links.insert(link, [dialer, acceptor]);
        for (node, other) in [(dialer, acceptor), (acceptor, dialer)] {
            let (peer, release) =
                (self.cores[other].get_identity().clone(), Release::get_current());
            let dialed_address = (node == dialer).then(|| peer.address.clone());
            self.send_event(node, Event::LinkOpened { link, peer, release, dialed_address });
        }
        self.execute_effects();
        self.open_links.contains_key(&link)
    }

    fn execute_effects(&mut self) {
        while (0..self.cores.len()).filter(|node| self.execute_effect(*node)).count() > 0 {}
    }

    fn execute_effect(&mut self, node: usize) -> bool {
        match self.cores[node].poll_effect() {
            Some(Effect::StoreRecords(records)) => {
                self.send_event(node, Event::RecordsStored(records))
            }
            Some(Effect::Send { link, message }) => {
                if let Some([dialer, acceptor]) = self.open_links.get(&link) {
                    self.send_event(dialer + acceptor - node, Event::Message { link, message });
                }
            }
            Some(Effect::CloseLink { link }) => {
                if let Some([dialer, acceptor]) = self.open_links.remove(&link) {
                    self.send_event(dialer + acceptor - node, Event::LinkClosed { link });
                }
            }
            effect => return effect.is_some(),
        }
        true
    }

    /// Lets node 0 refuse node 1, and then resolve a union with `fleet_id`.
    fn resolve_union(&mut self, fleet_id: Hash) -> Result<Hash, UnionError> {
        assert!(!self.dial_node(0, 1));
        let core = &self.cores[0];
        core.resolve_united_fleet(&core.list_foreign_contacts(), &fleet_id.to_string())
    }

    fn list_record_counts(&self) -> Vec<usize> {
        self.cores.iter().map(|core| core.get_records().get_count()).collect()
    }

    fn list_foreign_ids(&self, node: usize) -> Vec<Hash> {
        self.cores[node].list_foreign_fleets().iter().map(|fleet| fleet.fleet_id).collect()
    }
}

#[test]
fn two_fleets_exchange_nothing_and_both_raise_an_alarm() {
    for (first_records, second_records) in [
        (create_fleet_records(1), create_fleet_records(2)),
        (create_fleet_records(1), vec![create_record(2)]),
        (vec![create_record(1)], vec![create_record(2)]),
    ] {
        let (mut network, expected) =
            (Network::default(), [first_records.len(), second_records.len()]);
        let nodes = [network.add_node(&[1], first_records), network.add_node(&[0], second_records)];
        assert!(!network.dial_node(0, 1));
        assert_eq!(network.list_record_counts(), expected);
        for node in nodes {
            assert_eq!(network.cores[node].count_members(), 1);
            assert!(!network.cores[node].is_fleet_member(network.cores[1 - node].get_identity()));
            assert_eq!(
                network.list_foreign_ids(node),
                [network.cores[1 - node].get_fleet_id().unwrap()]
            );
        }
    }
}

#[test]
fn a_node_without_the_identity_record_rejoins_by_any_shared_record() {
    let records = [create_fleet_records(1), (2..40).map(create_record).collect()].concat();
    // One node was down during the finalization, and the log of another has lost its start.
    for own_records in [&records[2..5], &records[30..]] {
        for [dialer, acceptor] in [[0, 1], [1, 0]] {
            let mut network = Network::default();
            network.add_node(&[], records.clone());
            network.add_node(&[], own_records.to_vec());
            assert!(network.dial_node(dialer, acceptor));
            assert_eq!(network.list_record_counts(), [records.len(); 2]);
        }
    }
}

#[test]
fn an_empty_node_at_a_reused_address_joins_only_the_fleet_of_its_seeds() {
    for production_seeds in [[0], [2]] {
        let mut network = Network::default();
        let production = network.add_node(&production_seeds, create_fleet_records(1));
        let staging = network.add_node(&[1], create_fleet_records(2));
        let empty = network.add_node(&[staging], Vec::new());
        network.dial_node(production, empty);
        network.send_event(empty, Event::DialFailed { address: staging.to_string().into() });
        assert!(!network.dial_node(production, empty));
        assert_eq!(network.cores[empty].get_fleet_id(), None);
        assert!(network.dial_node(empty, staging));
        assert_eq!(network.cores[empty].get_fleet_id(), Some(Hash([2; 32])));
        assert_eq!(network.list_record_counts(), [3; 3]);
        assert_eq!(network.cores[production].count_members(), 1);
    }
}

#[test]
fn a_wiped_node_whose_seeds_offer_no_fleet_joins_the_fleet_that_lists_it_or_its_seed() {
    // Node 1 is wiped, and node 9 is dead.
    for (fleet_seeds, own_seeds) in [([1], &[][..]), ([1], &[1]), ([9], &[9])] {
        let mut network = Network::default();
        network.add_node(&fleet_seeds, create_fleet_records(1));
        network.add_node(own_seeds, Vec::new());
        network.send_event(1, Event::DialFailed { address: "9".into() });
        assert!(network.dial_node(0, 1));
        assert_eq!(network.list_record_counts(), [3; 2]);
    }
}

#[test]
fn an_ephemeral_node_that_has_restarted_during_an_adoption_gives_no_empty_node_its_fleet() {
    for is_dialer in [false, true] {
        let mut network = Network::default();
        let identity =
            Identity { node_id: create_ephemeral_node_id(Hash([7; 32])), ..create_identity(0) };
        let members = vec![Member::new(identity.clone(), 0).into()];
        let restored =
            RestoredState { records: create_fleet_records(1), members, ..Default::default() };
        let ephemeral = network.start_node(identity, &[], restored);
        let empty = network.add_node(&[ephemeral], Vec::new());
        let member = network.add_node(&[], create_fleet_records(1));
        let foreign = network.add_node(&[], create_fleet_records(2));
        for other in [empty, member, foreign] {
            let (dialer, acceptor) =
                if is_dialer { (ephemeral, other) } else { (other, ephemeral) };
            network.dial_node(dialer, acceptor);
        }
        assert_eq!(network.cores[empty].get_fleet_id(), None);
        assert!(network.cores[ephemeral].is_fleet_member(network.cores[member].get_identity()));
        assert_eq!(network.list_foreign_ids(ephemeral), [Hash([2; 32])]);
    }
}

#[test]
fn a_link_between_empty_nodes_does_not_bridge_the_fleets_that_they_join() {
    for create_records in [create_fleet_records, |number| vec![create_record(number)]] {
        let mut network = Network::default();
        let fleets = [1, 2].map(|number| network.add_node(&[], create_records(number)));
        let nodes = fleets.map(|seed| network.add_node(&[seed], Vec::new()));
        assert!(network.dial_node(nodes[0], nodes[1]));
        assert!(network.dial_node(nodes[0], fleets[0]) && network.dial_node(nodes[1], fleets[1]));
        assert!(!network.dial_node(nodes[0], nodes[1]));
        assert!(network.open_links.values().all(|ends| *ends != nodes));
        assert_eq!(network.list_record_counts(), [create_records(0).len(); 4]);
    }
}

#[test]
fn only_the_writes_of_a_finalized_fleet_have_an_identity_record() {
    let plan_record = |stored: &[Record], planned: &[Record]| {
        plan_identity_records(&create_peers(&[]), &create_records(stored), planned)
    };
    let upgraded = [create_record(2), create_record(1)];
    assert_eq!(plan_record(&upgraded, &[create_record(3)]), []);
    let expected = create_identity_record(*upgraded[1].get_id());
    assert_eq!(plan_record(&upgraded, &[create_finalization(3)]), [expected]);
    let finalized = create_fleet_records(1);
    assert_eq!(plan_record(&finalized, &[create_record(3)]), finalized[..1]);
}

#[test]
fn a_union_also_stores_the_derived_record_of_its_id() {
    let fleet_ids = [1, 2].map(|number| Hash([number; 32]));
    let union = Record::new(5, &FleetFact::Identified { fleet_id: fleet_ids[1] }.into_operation());
    let records = create_records(&create_fleet_records(1));
    assert_eq!(
        plan_identity_records(&create_peers(&[]), &records, &[union]),
        fleet_ids.map(create_identity_record)
    );
}

#[test]
fn two_founders_share_an_id_although_each_lacks_one_member() {
    let plan_without = |missing_index: u64| {
        let (mut peers, indexes) =
            (create_peers(&[]), (1..8).filter(|index| *index != missing_index));
        let members = indexes.map(|index| Member::new(create_identity(index), 1).into());
        peers.merge_members(&create_context(), LinkId(1), members.collect());
        plan_identity_records(&peers, &create_records(&[]), &[create_finalization(1)])
    };
    let plans = Vec::from_iter((1..8).map(plan_without));
    assert!(plans.windows(2).all(|pair| pair[0].iter().any(|record| pair[1].contains(record))));
}

#[test]
fn fleets_link_if_they_share_one_founding_member() {
    for (first_indexes, expected) in [(10..21, true), (10..20, false)] {
        let mut network = Network::default();
        for indexes in [first_indexes, 20..30] {
            let identity = create_identity(indexes.start);
            let members = create_members(&Vec::from_iter(indexes)).into_iter().map(Into::into);
            let peers = Peers::new(&identity, Vec::new(), members.collect(), Now::default());
            let planned = [create_finalization(1)];
            network.add_node(&[], plan_identity_records(&peers, &create_records(&[]), &planned));
        }
        assert_eq!(network.dial_node(0, 1), expected);
    }
}

#[test]
fn a_united_fleet_is_awaited_until_it_has_linked() {
    let (mut network, fleet_id) = (Network::default(), Hash([2; 32]));
    [1, 2].into_iter().for_each(|number| _ = network.add_node(&[], create_fleet_records(number)));
    assert!(!network.dial_node(0, 1));
    let facts = plan_union(fleet_id, &network.cores[0].list_foreign_contacts());
    let union = facts.into_iter().map(|fact| Record::new(5, &fact.into_operation()));
    // This node has never had a contact with the other fleet.
    let node = network.add_node(&[], create_fleet_records(1).into_iter().chain(union).collect());
    let core = &network.cores[node];
    let silent = core.list_silent_members([core.get_identity()].into_iter());
    let awaited = Vec::from_iter(silent.into_iter().map(|it| (it.identity, it.has_stopped)));
    assert_eq!(awaited, [(create_identity(1), false)]);
    assert!(core.awaits_united_fleet(fleet_id));
    assert!(network.dial_node(node, 1));
    // Its clock is at 0, so node 1 has to refute the union's entry.
    network.send_event(1, Event::Timeout);
    network.execute_effects();
    assert!(!network.cores[node].awaits_united_fleet(fleet_id));
}

#[test]
fn the_first_link_of_a_union_needs_a_majority_of_each_fleet() {
    // Each fleet has one running node, and remembers these members.
    for (member_indexes, expected) in
        [([&[0, 5, 6][..], &[]], false), ([&[], &[1, 5, 6][..]], false), ([&[], &[]], true)]
    {
        for (is_mutual, dialer) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
            let mut network = Network::default();
            for (index, member_indexes) in (0..2).zip(member_indexes) {
                let (fleet_id, peer) = (Hash([2 - index; 32]), create_identity((1 - index).into()));
                let (address, region) = (peer.address.to_string(), peer.region.to_string());
                let member =
                    FleetFact::MemberUnited { fleet_id, node_id: peer.node_id, address, region };
                let union = [member, FleetFact::Identified { fleet_id }];
                let mut records = create_fleet_records(1 + index);
                if index == 0 || is_mutual {
                    records.extend(union.map(|fact| Record::new(5, &fact.into_operation())));
                }
                let members = create_members(member_indexes).into_iter().map(Into::into).collect();
                network.restore_node(
                    &[],
                    RestoredState { records, members, ..RestoredState::default() },
                );
            }
            assert_eq!(network.dial_node(dialer, 1 - dialer), expected);
            assert!(
                network
                    .cores
                    .iter()
                    .all(|it| it.iter_linked_peers().count() == usize::from(expected))
            );
        }
    }
}

#[test]
fn a_union_refuses_a_minority_of_a_stopped_fleet_unless_its_start_is_declared() {
    let fleet_id = Hash([2; 32]);
    for (member_indexes, is_declared, expected) in [
        (&[1, 5, 6][..], false, Err(UnionError::NoMajority(fleet_id))),
        (&[1, 5, 6], true, Ok(fleet_id)),
        (&[], false, Ok(fleet_id)),
    ] {
        let mut network = Network::default();
        network.add_node(&[], create_fleet_records(1));
        let members = create_members(member_indexes).into_iter().map(Into::into).collect();
        let records = create_fleet_records(2);
        network.restore_node(&[], RestoredState { records, members, ..RestoredState::default() });
        if is_declared {
            network.cores[1].declare_whole_fleet_start();
        }
        let result = network.resolve_union(fleet_id);
        assert_eq!(result, expected);
    }
}

#[test]
fn a_union_needs_two_finalized_fleets_that_have_met() {
    let mut network = Network::default();
    let upgraded_id = *create_record(3).get_id();
    for records in [create_fleet_records(1), create_fleet_records(0xab)] {
        network.add_node(&[], records);
    }
    restore_unfinalized_node(&mut network, 3, create_members(&[2, 3, 4]));
    assert!(!network.dial_node(0, 1) && !network.dial_node(0, 2));
    let resolve_fleet = |node: usize, prefix: &str| {
        let core = &network.cores[node];
        core.resolve_united_fleet(&core.list_foreign_contacts(), prefix)
    };
    assert_eq!(resolve_fleet(0, "ABABABABABAB"), Ok(Hash([0xab; 32])));
    assert_eq!(resolve_fleet(0, "abab"), Err(UnionError::MalformedFleetId));
    assert!(matches!(resolve_fleet(0, "cdcdcdcdcdcd"), Err(UnionError::UnknownFleet(_))));
    for (node, prefix) in [(0, &*upgraded_id.to_string()), (2, "010101010101")] {
        assert_eq!(resolve_fleet(node, prefix), Err(UnionError::NotFinalized(upgraded_id)));
    }
}

#[test]
fn members_of_a_fleet_without_an_id_link_after_concurrent_first_writes() {
    let mut network = Network::default();
    for number in 1..4 {
        let members = (0..3).map(|index| Member::new(create_identity(index), 1).into()).collect();
        let records = vec![create_record(number)];
        network.restore_node(&[0], RestoredState { records, members, ..RestoredState::default() });
    }
    assert!(network.dial_node(0, 1));
    assert_eq!(network.list_record_counts(), [2, 2, 1]);
    let foreign_node = network.add_node(&[0], vec![create_record(9)]);
    assert!(!network.dial_node(foreign_node, 0));
}

/// Restores a node of a fleet without an id, whose only record is number `record_number`.
fn restore_unfinalized_node(network: &mut Network, record_number: u8, members: Vec<Member>) {
    let members = members.into_iter().map(Into::into).collect();
    let records = vec![create_record(record_number)];
    network.restore_node(&[], RestoredState { records, members, ..RestoredState::default() });
}

fn create_members(indexes: &[u64]) -> Vec<Member> {
    indexes.iter().map(|index| Member::new(create_identity(*index), 1)).collect()
}

#[test]
fn two_sides_without_a_common_record_link_if_one_knows_the_peer_and_most_of_its_members() {
    let cases: [([&[u64]; 2], bool); 4] = [
        // Each side has gained a node during the partition.
        ([&[0, 1, 2, 3, 8], &[0, 1, 2, 3, 9]], true),
        ([&[0, 1, 2, 4, 5, 6], &[0, 1, 2, 7, 8, 9]], false),
        ([&[0, 1, 8], &[0, 1, 9]], false),
        // Nodes 2 to 5 met while they were empty, and then joined either fleet.
        ([&[0, 2, 3, 4, 5], &[1, 2, 3, 4, 5]], false),
    ];
    for (member_indexes, expected) in cases {
        let mut network = Network::default();
        for (number, indexes) in (1..).zip(member_indexes) {
            restore_unfinalized_node(&mut network, number, create_members(indexes));
        }
        assert_eq!(network.dial_node(0, 1), expected, "{member_indexes:?}");
        assert_eq!(network.list_record_counts(), [1 + usize::from(expected); 2]);
    }
}

#[test]
fn a_member_that_is_down_links_two_sides_only_if_neither_is_finalized() {
    for (records, expected) in [(vec![create_record(2)], true), (create_fleet_records(2), false)] {
        let mut network = Network::default();
        let down_member = Member { down_at_ms: Some(0), ..Member::new(create_identity(9), 1) };
        restore_unfinalized_node(&mut network, 1, vec![down_member]);
        let members = create_members(&[1, 9]).into_iter().map(Into::into).collect();
        network.restore_node(&[], RestoredState { records, members, ..RestoredState::default() });
        assert_eq!(network.dial_node(0, 1), expected);
    }
}

#[test]
fn a_node_forgets_its_members_when_it_adopts_a_fleet_without_an_id() {
    let mut network = Network::default();
    restore_unfinalized_node(&mut network, 1, create_members(&[0, 9]));
    let second_fleet = network.add_node(&[], vec![create_record(2)]);
    let down_member = Member { down_at_ms: Some(0), ..Member::new(create_identity(9), 1) };
    let restored = RestoredState { members: vec![down_member.into()], ..RestoredState::default() };
    let empty = network.restore_node(&[second_fleet], restored);
    assert!(network.dial_node(empty, second_fleet) && !network.dial_node(empty, 0));
    assert_eq!(network.list_record_counts(), [1; 3]);
}

#[test]
fn a_union_accepts_an_unfinalized_fleet_only_if_it_has_too_few_nodes_to_finalize() {
    let previous_member = Member { wire_version: 5, ..Member::new(create_identity(2), 1) };
    let down_member = Member { down_at_ms: Some(0), ..Member::new(create_identity(3), 1) };
    let cut_off_member = Member { wire_version: 5, ..down_member.clone() };
    let fleet_id = *create_record(2).get_id();
    for (members, expected) in [
        ([create_members(&[1, 2]), vec![down_member]].concat(), Ok(fleet_id)),
        (create_members(&[1, 2, 3]), Err(UnionError::NotFinalized(fleet_id))),
        (vec![previous_member], Err(UnionError::NotFinalized(fleet_id))),
        (vec![cut_off_member], Err(UnionError::NotFinalized(fleet_id))),
    ] {
        let mut network = Network::default();
        network.add_node(&[], create_fleet_records(1));
        restore_unfinalized_node(&mut network, 2, members);
        network.cores[1].declare_whole_fleet_start();
        let result = network.resolve_union(fleet_id);
        assert_eq!(result, expected);
        if result.is_ok() {
            let records = [create_fleet_records(1), vec![create_identity_record(fleet_id)]];
            let united_node = network.add_node(&[], records.concat());
            assert!(network.dial_node(united_node, 1));
            assert_eq!(network.list_record_counts(), [3, 5, 5]);
        }
    }
}

#[test]
fn a_node_that_has_read_no_record_links_only_with_a_member_that_it_remembers() {
    let mut network = Network::default();
    let members = create_members(&[0, 3]).into_iter().map(Into::into).collect();
    let restored = RestoredState { has_unread_records: true, members, ..RestoredState::default() };
    network.restore_node(&[1, 2, 3], restored);
    for records in [Vec::new(), create_fleet_records(2), create_fleet_records(1)] {
        network.add_node(&[0], records);
    }
    for (peer, expected) in [(1, None), (2, None), (3, Some(Hash([1; 32])))] {
        network.dial_node(0, peer);
        assert_eq!(network.cores[0].get_fleet_id(), expected);
        assert_eq!(network.cores[peer].iter_linked_peers().count(), expected.iter().count());
    }
}

#[test]
fn records_from_a_kept_log_give_a_node_its_fleet() {
    let mut network = Network::default();
    network
        .restore_node(&[1], RestoredState { has_unread_records: true, ..RestoredState::default() });
    network.add_node(&[0], create_fleet_records(2));
    network.send_event(0, Event::RecordsStored(create_fleet_records(1)));
    network.send_event(0, Event::AllRecordsRead);
    assert!(!network.dial_node(0, 1));
    assert_eq!(network.cores[0].get_fleet_id(), Some(Hash([1; 32])));
}
