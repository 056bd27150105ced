//! Admits only links within one fleet. No other component learns of a link before that.
//!
//! | This node | The peer | The link |
//! |---|---|---|
//! | Empty | Empty | Is admitted. Both belong to the fleet that the first write of either founds |
//! | Empty | Of a fleet | Is admitted if the seeds let this node adopt that fleet. Its other links then close |
//! | Of a fleet | Empty | Waits until the peer has adopted this fleet |
//! | Of a fleet | Of a fleet | Is admitted if either has an id, or the members, that the other names, and else raises an alarm |
//!
//! A link with an ephemeral node waits until the fleet has an id, which its first finalization gives it.
//! One that has restarted during an adoption may have stale records and none of their members. Until it has caught
//! up, it names its fleet to no empty node.
//!
//! A node that has read none of its records is not empty. It waits for them, or for a peer that it remembers.
//!
//! The first link with a united fleet needs a majority of each fleet, as the union did. Otherwise a stale minority
//! would catch up with the other fleet.

mod foreign_fleets;
mod seeds;
#[cfg(test)]
mod tests;
mod tuning;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use mergemesh_crdt::{FleetFact, Operation, Record};
use mergemesh_types::Hash;

pub(crate) use self::foreign_fleets::resolve_united_fleet;
pub use self::foreign_fleets::{ForeignContact, ForeignFleet, UnionError, plan_union};
use self::{
    foreign_fleets::ForeignFleets,
    seeds::{Adoption, SeedStatus, Seeds},
    tuning::{
        ADMISSION_TIMEOUT, DEFERRAL_TIMEOUT, HELLO_ID_COUNT, HELLO_INTERVAL, HELLO_MEMBER_COUNT,
        MAX_ACCEPTED_PENDING_LINKS,
    },
};
use crate::{
    Effect, FleetHello, Identity, LinkId, Message, PROTOCOL_VERSION, REPLICA_COUNT,
    context::Context, peers::Peers, records::Records, upgrade::is_upgrade_in_progress,
    wire::create_identity_record,
};

pub(crate) struct PendingLink {
    pub peer: Identity,
    pub dialed_address: Option<Arc<str>>,
    lacks_majority: bool,
    /// Whether this node has sent [`Message::MajorityMissing`].
    lacks_own_majority: bool,
    /// Whether the peer has named a fleet.
    has_fleet: bool,
    next_hello: Duration,
    deadline: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    Admit,
    /// Close every other link, take the peer's identity, and admit the link.
    Adopt,
    Refuse,
}

pub(crate) struct Admission {
    seeds: Seeds,
    pending_links: BTreeMap<LinkId, PendingLink>,
    foreign_fleets: ForeignFleets,
    deferral_end: Duration,
    has_refused_adoption: bool,
    /// Whether this node sends its hello only to peers that have a fleet.
    pub is_fleet_withheld: bool,
    /// Whether this node had unread records when its last link opened.
    pub has_unread_records: bool,
}

/// Before the finalization, two sides of a partition that each have a first write share only their members.
fn find_shared_id(
    peers: &Peers,
    records: &Records,
    hello: &FleetHello,
    ignored_ids: &BTreeSet<Hash>,
) -> Option<Hash> {
    let identity = records.get_fleet_identity();
    // Only the adoption of a fleet without an id forgets the members that a node has met while empty.
    let has_common_member = !identity.is_identified()
        && hello.down_member_ids.iter().any(|id| peers.get_membership().is_node_known(*id));
    // A union makes the other fleet's members known.
    let has_same_members = !identity.is_empty()
        && !hello.identity.iter_ids().any(|id| ignored_ids.contains(&id))
        && (has_common_member || are_members_known(peers, &hello.member_ids));
    let mut ids = hello.identity.iter_ids().chain(hello.shared_id);
    ids.find(|id| has_same_members || records.has_fleet_id(id) && !ignored_ids.contains(id))
}

/// Returns the ids that only a union without a link has given this node. A node that has no other id keeps them.
fn list_awaited_ids(peers: &Peers, records: &Records) -> BTreeSet<Hash> {
    let ids = peers.get_membership().list_awaited_fleet_ids(records.get_fleet_facts());
    let has_own_id = records.get_fleet_identity().iter_ids().any(|id| !ids.contains(&id));
    if has_own_id { ids } else { BTreeSet::new() }
}

/// Nodes that met while they were empty may have joined two fleets, so the sender, which has
/// forgotten those, must be known too. The others need only a majority, since each side may have gained nodes.
fn are_members_known(peers: &Peers, member_ids: &[Hash]) -> bool {
    let is_known = |id: &&Hash| peers.get_membership().is_node_known(**id);
    let known_count = member_ids.iter().filter(is_known).count();
    member_ids.first().is_some_and(|sender_id| is_known(&sender_id))
        && known_count >= REPLICA_COUNT
        && known_count * 2 > member_ids.len()
}

/// See [`FleetHello::member_ids`].
fn list_hello_member_ids(peers: &Peers) -> Vec<Hash> {
    let own_id = peers.get_identity().node_id;
    let node_ids = peers.get_membership().iter_members().map(|(_, member, _)| member.node_id);
    let other_ids = BTreeSet::from_iter(node_ids.filter(|id| *id != own_id));
    [own_id].into_iter().chain(other_ids).take(HELLO_MEMBER_COUNT).collect()
}

/// See [`FleetHello::is_upgraded_below_quorum`].
fn is_upgraded_below_quorum(peers: &Peers) -> bool {
    let membership = peers.get_membership();
    let mut live_members = membership.iter_live_entries().map(|(_, member)| member);
    let mut node_ids = BTreeSet::new();
    let is_below_quorum = live_members.all(|member| {
        node_ids.insert(member.identity.node_id);
        node_ids.len() < REPLICA_COUNT
    });
    // A member that is down may run behind a partition.
    is_below_quorum && membership.iter_entries().all(|it| it.wire_version >= PROTOCOL_VERSION)
}

/// Includes the members that are down or replaced, and the peers whose entries have not arrived.
fn list_founding_ids(peers: &Peers) -> Vec<Hash> {
    let members = peers.get_membership().iter_replicated_members().map(|(_, it)| &it.identity);
    let identities = members.chain(peers.get_links().iter().map(|(_, link)| link.get_peer()));
    let fleet_ids = identities.map(|identity| Hash::hash_bytes(&identity.node_id.0));
    BTreeSet::from_iter(fleet_ids).into_iter().collect()
}

/// Lists the identity records that the replicas of a write with `planned` records must store too.
///
/// An upgraded fleet keeps the id of its oldest record, and a new one derives an id from each founding
/// member. So two sides of a partition that have had a common member share an id.
pub(crate) fn plan_identity_records(
    peers: &Peers,
    records: &Records,
    planned: &[Record],
) -> Vec<Record> {
    let is_finalization = |record: &Record| {
        matches!(
            record.decode_operation(),
            Some(Operation::Fleet { fact: FleetFact::Finalized { .. }, .. })
        )
    };
    let identity = records.get_fleet_identity();
    let is_finalized = identity.is_identified()
        || records.get_fleet_facts().is_finalized(6)
        || planned.iter().any(is_finalization);
    let mut fleet_ids = match identity.get_fleet_id() {
        _ if !is_finalized => Vec::new(),
        Some(fleet_id) => vec![fleet_id],
        None => list_founding_ids(peers),
    };
    // A union's record has an author, so it differs from the one that every node derives from the id.
    for operation in
        planned.iter().filter(|it| !it.is_frequent_kind()).map(Record::decode_operation)
    {
        if let Some(Operation::Fleet { fact: FleetFact::Identified { fleet_id }, .. }) = operation
            && !fleet_ids.contains(&fleet_id)
        {
            fleet_ids.push(fleet_id);
        }
    }
    fleet_ids.into_iter().map(create_identity_record).filter(|it| !planned.contains(it)).collect()
}

impl Admission {
    pub fn new(seeds: &[Arc<str>]) -> Self {
        Self {
            seeds: Seeds::new(seeds),
            pending_links: BTreeMap::new(),
            foreign_fleets: ForeignFleets::default(),
            deferral_end: Duration::ZERO,
            has_refused_adoption: false,
            is_fleet_withheld: false,
            has_unread_records: false,
        }
    }

    pub fn list_foreign_contacts(&self) -> Vec<ForeignContact> {
        self.foreign_fleets.list_contacts()
    }

    /// Returns whether this empty node may be about to adopt a fleet, and so must not start a new one.
    pub fn is_adoption_deferred(&self, records: &Records, now: Duration) -> bool {
        now < self.deferral_end && records.get_fleet_identity().is_empty()
    }

    fn is_fleet_unknown(&self, records: &Records) -> bool {
        self.has_unread_records && records.get_fleet_identity().is_empty()
    }

    fn is_hello_withheld(&self, records: &Records) -> bool {
        self.is_fleet_withheld || self.is_fleet_unknown(records)
    }

    /// Returns the id that admits the sender of `hello` on `link`.
    fn find_admitting_id(
        &self,
        peers: &Peers,
        records: &Records,
        link: LinkId,
        hello: &FleetHello,
    ) -> Option<Hash> {
        let pending = self.pending_links.get(&link);
        let ignored_ids = match pending.is_some_and(|it| it.lacks_majority || it.lacks_own_majority)
        {
            true => list_awaited_ids(peers, records),
            false => BTreeSet::new(),
        };
        find_shared_id(peers, records, hello, &ignored_ids)
    }

    /// Must follow [`Message::MajorityMissing`] on `link`.
    pub fn record_missing_own_majority(&mut self, link: LinkId) {
        self.pending_links.entry(link).and_modify(|pending| pending.lacks_own_majority = true);
    }

    pub fn add_link(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        records: &Records,
        link: LinkId,
        peer: Identity,
        dialed_address: Option<Arc<str>>,
    ) {
        if let Some(address) = &dialed_address {
            self.seeds.record_advertised_address(address, &peer);
        }
        let (next_hello, deadline) =
            (context.now + HELLO_INTERVAL, context.now + ADMISSION_TIMEOUT);
        // With the hello, a dialer that is turned away backs off, and does not mark this node down.
        self.send_hello(context, peers, records, link, None);
        let accepted =
            self.pending_links.values().filter(|pending| pending.dialed_address.is_none());
        if dialed_address.is_none() && accepted.count() >= MAX_ACCEPTED_PENDING_LINKS {
            return context.emit_effect(Effect::CloseLink { link });
        }
        self.pending_links.insert(
            link,
            PendingLink {
                peer,
                dialed_address,
                lacks_majority: false,
                lacks_own_majority: false,
                has_fleet: false,
                next_hello,
                deadline,
            },
        );
    }

    pub fn remove_link(&mut self, link: LinkId) -> Option<PendingLink> {
        self.pending_links.remove(&link)
    }

    pub fn list_pending_links(&self) -> Vec<LinkId> {
        self.pending_links.keys().copied().collect()
    }

    pub fn is_pending(&self, link: LinkId) -> bool {
        self.pending_links.contains_key(&link)
    }

    pub fn record_missing_majority(&mut self, link: LinkId) {
        self.pending_links.entry(link).and_modify(|pending| pending.lacks_majority = true);
    }

    /// Must precede the handling of `hello`. It sends the hello that this node has withheld.
    pub fn observe_hello(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        records: &Records,
        link: LinkId,
        hello: &FleetHello,
    ) {
        if let Some(pending) = self.pending_links.get_mut(&link)
            && !hello.identity.is_empty()
            && !std::mem::replace(&mut pending.has_fleet, true)
            && self.is_hello_withheld(records)
        {
            self.send_hello(context, peers, records, link, None);
        }
    }

    pub fn handle_dial_failed(&mut self, address: &str) {
        self.seeds.record_status(address, SeedStatus::Unreachable);
    }

    /// Sends a reply to `received`, or without that a hello that asks for one.
    pub fn send_hello(
        &self,
        context: &mut Context,
        peers: &Peers,
        records: &Records,
        link: LinkId,
        received: Option<&FleetHello>,
    ) {
        let has_peer_fleet = received.is_some_and(|hello| !hello.identity.is_empty())
            || self.pending_links.get(&link).is_some_and(|pending| pending.has_fleet);
        if self.is_hello_withheld(records) && !has_peer_fleet {
            return;
        }
        let shared_id =
            received.and_then(|hello| self.find_admitting_id(peers, records, link, hello));
        // A refusal follows only a reply, so only a reply without a shared id needs every id.
        let may_be_foreign =
            shared_id.is_none() && received.is_some_and(|it| !it.identity.is_empty());
        let id_count = if may_be_foreign { usize::MAX } else { HELLO_ID_COUNT };
        // A united fleet gets its id only as `shared_id`, so this node decides on their first link.
        let identity = records
            .get_fleet_identity()
            .copy_lowest_ids(id_count, &list_awaited_ids(peers, records));
        let (mut member_ids, mut down_member_ids) = (Vec::new(), Vec::new());
        if !identity.is_empty() && !identity.is_identified() {
            member_ids = list_hello_member_ids(peers);
            down_member_ids = peers.get_membership().list_longest_down_ids(HELLO_MEMBER_COUNT);
        }
        let hello = FleetHello {
            identity,
            member_ids,
            down_member_ids,
            has_seen_previous_release: is_upgrade_in_progress(context, records),
            is_upgraded_below_quorum: is_upgraded_below_quorum(peers),
            seed_keys: self.seeds.list_keys(),
            is_reply: received.is_some(),
            shared_id,
        };
        context.emit_effect(Effect::Send { link, message: Message::FleetHello(Box::new(hello)) });
    }

    /// Returns `None` if `link` is not pending, or needs another hello. `is_committing` says that a
    /// write of this node is in phase two, where it may have founded a fleet on its replicas.
    pub fn handle_hello(
        &mut self,
        context: &Context,
        peers: &Peers,
        records: &Records,
        link: LinkId,
        hello: &FleetHello,
        is_committing: bool,
    ) -> Option<Decision> {
        let (now, is_previous_wire) =
            (context.now, context.previous_wire_links.contains_link(link));
        let PendingLink { peer, dialed_address, lacks_majority, .. } =
            self.pending_links.get(&link)?;
        let is_empty = records.get_fleet_identity().is_empty();
        let awaits_finalization = (peer.is_ephemeral() || peers.get_identity().is_ephemeral())
            && !hello.identity.is_identified()
            && !records.get_fleet_identity().is_identified();
        let Some(fleet_id) = hello.identity.get_fleet_id() else {
            let address = dialed_address.as_ref().unwrap_or(&peer.address);
            self.seeds.record_status(address, SeedStatus::Empty);
            return (is_empty && !awaits_finalization && !self.has_unread_records)
                .then_some(Decision::Admit);
        };
        if awaits_finalization {
            return None;
        } else if self.find_admitting_id(peers, records, link, hello).is_some() {
            return Some(Decision::Admit);
        } else if find_shared_id(peers, records, hello, &BTreeSet::new()).is_some() {
            // The peer's fleet is united, so this is no cause for an alarm.
            return hello.is_reply.then_some(Decision::Refuse);
        } else if !is_empty {
            // Only a reply shows that the peer has none of this node's ids either.
            return hello.is_reply.then(|| {
                let fleet = ForeignFleet {
                    fleet_id,
                    is_finalized: hello.identity.is_identified()
                        && !hello.has_seen_previous_release
                        && !is_previous_wire,
                    is_upgraded_below_quorum: hello.is_upgraded_below_quorum && !is_previous_wire,
                    address: peer.address.clone(),
                };
                self.foreign_fleets.record_contact(
                    ForeignContact { fleet, peer: peer.clone(), lacks_majority: *lacks_majority },
                    now,
                );
                Decision::Refuse
            });
        }
        if self.has_unread_records && !peers.get_membership().is_node_known(peer.node_id) {
            return None;
        }
        match self.seeds.check_adoption(peers, peer, &hello.seed_keys) {
            Adoption::Allowed if !is_committing => {
                tracing::info!(%fleet_id, address = %peer.address, "joined the fleet of a peer");
                Some(Decision::Adopt)
            }
            Adoption::Allowed | Adoption::Deferred => {
                self.deferral_end = now + DEFERRAL_TIMEOUT;
                None
            }
            Adoption::Refused => {
                if !std::mem::replace(&mut self.has_refused_adoption, true) {
                    tracing::warn!(
                        %fleet_id,
                        address = %peer.address,
                        "this empty node joins the peer's fleet only through a --seed of that fleet"
                    );
                }
                Some(Decision::Refuse)
            }
        }
    }

    /// Repeats the hellos that are due, and returns the links to close. `tick_delay` is how late the tick is.
    pub fn handle_tick(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        records: &Records,
        tick_delay: Duration,
    ) -> Vec<LinkId> {
        self.foreign_fleets.remove_ended_alarms(records, context.now);
        let (mut expired_links, mut due_links) = (Vec::new(), Vec::new());
        for (link, pending) in &mut self.pending_links {
            pending.deadline = (pending.deadline + tick_delay).min(context.now + ADMISSION_TIMEOUT);
            if context.now >= pending.deadline {
                expired_links.push(*link);
            } else if context.now >= pending.next_hello {
                pending.next_hello = context.now + HELLO_INTERVAL;
                due_links.push(*link);
            }
        }
        due_links.into_iter().for_each(|link| self.send_hello(context, peers, records, link, None));
        expired_links
    }
}
