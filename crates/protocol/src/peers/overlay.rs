//! Chooses the links to open.
//!
//! Within its region, a node dials its successor on each of a few rings that order the members by
//! independent hashes. The union is a connected random regular graph, which needs no negotiation
//! and closes around a failed member. In each other region, it dials the member whose
//! key is nearest to its own. A member that joins or leaves thus moves only the links next to it.
//!
//! Seeds, silent regions and members that are down or removed are probed as well, so every partition heals.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use mergemesh_types::Hash;
use rand::{Rng, RngExt, seq::IteratorRandom};

use super::{
    dial_table::Region,
    directory::mix_bits,
    links::{Link, Links},
    membership::Membership,
    tuning::{
        DOWN_MEMBER_PROBE_INTERVAL, FIRST_MARK_DELAY, MARK_DELAY_PER_MEMBER, MAX_BACKOFF,
        MAX_FLEET_PROBES, MAX_INBOUND_LINKS, MAX_MESH_SIZE, MAX_OUTBOUND_LINKS,
        MAX_QUORUM_PROBE_DIALS, MAX_REMOTE_REGIONS, MAX_REMOVED_MEMBER_PROBES, MAX_SEED_PROBES,
        MIN_BACKOFF, MIN_KEPT_LINKS, MIN_LINKS_BETWEEN_REGIONS, MIN_REMOTE_LINKS,
        MIN_REPEATED_MARK_DELAY, MIN_RESTART_INCARNATION_STEP, NARROW_QUORUM_ROUND_COUNT,
        OVERLAY_UPDATE_INTERVAL, QUORUM_PROBE_COUNT, RING_COUNT, SEED_PROBE_INTERVAL_PER_MEMBER,
        SEED_PROBE_INTERVALS, WIDE_QUORUM_SEARCH_FACTOR,
    },
};
use crate::{Effect, Identity, LinkId, REPLICA_COUNT, context::Context};

#[derive(Default)]
pub(super) struct Overlay {
    seeds: Vec<Arc<str>>,
    neighbors: BTreeSet<Arc<str>>,
    /// The keys of the live members of this node's region, in ascending order.
    local_keys: Vec<u64>,
    /// Dials in progress, with the incarnation that the member had when each began.
    dialing: BTreeMap<Arc<str>, Option<u64>>,
    /// Addresses that recently failed or turned this node away.
    backoffs: BTreeMap<Arc<str>, Backoff>,
    /// The addresses whose last dial failed.
    failures: BTreeMap<Arc<str>, DialFailure>,
    /// The advertised address behind each seed that has answered.
    seed_members: BTreeMap<Arc<str>, Arc<str>>,
    /// The seeds whose dial in progress the catch-up waits for.
    awaited_seeds: BTreeSet<Arc<str>>,
    /// The membership view that `neighbors` reflects; 0 forces an update.
    view_number: u64,
    next_update: Duration,
    next_probe: Duration,
    /// The key of the last member that was dialed for a quorum.
    quorum_cursor: Option<u64>,
    /// The consecutive rounds of that search.
    quorum_round_count: u32,
    /// `None` until the first tick.
    next_seed_probe: Option<Duration>,
}

struct Backoff {
    delay: Duration,
    end: Duration,
    is_active: bool,
}

#[derive(Default)]
struct DialFailure {
    /// The member's incarnation at the last failure.
    incarnation: Option<u64>,
    /// Until when another failure counts as consecutive.
    consecutive_until: Duration,
    mark_delay: Duration,
    next_mark: Duration,
}

/// The members of which a component wants a link to one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum MemberFilter {
    Live,
    /// These three match only live members that are not ephemeral.
    Persistent,
    PersistentOutsideRegion(Arc<str>),
    PersistentExceptNodeIds(BTreeSet<Hash>),
    LiveExceptNodeIds(BTreeSet<Hash>),
    NodeIds(BTreeSet<Hash>),
    Down,
}

impl MemberFilter {
    fn matches_member(&self, identity: &Identity, is_live: bool) -> bool {
        let is_persistent = is_live && !identity.is_ephemeral();
        match self {
            Self::Live => is_live,
            Self::Persistent => is_persistent,
            Self::PersistentOutsideRegion(region) => is_persistent && identity.region != *region,
            Self::PersistentExceptNodeIds(node_ids) => {
                is_persistent && !node_ids.contains(&identity.node_id)
            }
            Self::LiveExceptNodeIds(node_ids) => is_live && !node_ids.contains(&identity.node_id),
            Self::NodeIds(node_ids) => node_ids.contains(&identity.node_id),
            Self::Down => !is_live,
        }
    }
}

/// Returns the shorter way between two keys on the ring.
fn measure_distance(left: u64, right: u64) -> u64 {
    (left.wrapping_sub(right) as i64).unsigned_abs()
}

/// Returns how many links this node accepts from its own region, or from all others.
///
/// Each member of the other regions needs links into this one for its writes, so a small region accepts
/// more. The factor of two allows for members that have failed, and for uneven distances between keys.
/// A persistent node also accepts its share of the links that ephemeral members need to replicas.
pub(super) fn compute_inbound_limit(membership: &Membership, is_remote_region: bool) -> usize {
    let regions = membership.get_dial_table().get_regions();
    let local_count = regions[&membership.identity.region].live_keys.len();
    let live_count: usize = regions.values().map(|region| region.live_keys.len()).sum();
    let dialer_count = if is_remote_region { live_count - local_count } else { 0 };
    let persistent_count = regions[&membership.identity.region].count_persistent_members();
    let replica_link_count =
        2 * REPLICA_COUNT * membership.get_dial_table().count_ephemeral_members();
    MAX_INBOUND_LINKS.max(2 * MIN_REMOTE_LINKS * dialer_count / local_count.max(1))
        + membership.identity.count_own_replicas() * replica_link_count / persistent_count.max(1)
}

/// Lists the persistent node ids among this node and the peers of all links but `excluded_links`.
fn list_reached_ids(
    membership: &Membership,
    links: &Links,
    excluded_links: &[LinkId],
) -> BTreeSet<Hash> {
    let included = links.open.iter().filter(|(id, _)| !excluded_links.contains(id));
    let identities = included.map(|(_, link)| &link.peer).chain([&membership.identity]);
    identities.filter(|it| !it.is_ephemeral()).map(|it| it.node_id).collect()
}

impl Overlay {
    pub fn new(seeds: Vec<Arc<str>>) -> Self {
        Self { seeds, ..Self::default() }
    }

    fn back_off(&mut self, address: &Arc<str>, now: Duration, rng: &mut impl Rng) {
        let previous_delay = self.backoffs.get(address).map(|backoff| backoff.delay);
        let delay = previous_delay.map_or(MIN_BACKOFF, |delay| (delay * 2).min(MAX_BACKOFF));
        // Without jitter, the nodes that a seed rejected together all return together.
        let end = now + delay.mul_f64(rng.random_range(0.5..1.0));
        self.backoffs.insert(address.clone(), Backoff { delay, end, is_active: true });
        self.view_number = 0;
    }

    pub fn get_local_keys(&self) -> &[u64] {
        &self.local_keys
    }

    /// Returns the key of the live member of this node's region that precedes `own_key` on the ring.
    pub fn get_predecessor_key(&self, own_key: u64) -> u64 {
        let (earlier, _) =
            self.local_keys.split_at(self.local_keys.partition_point(|key| *key < own_key));
        *earlier.last().or(self.local_keys.last()).unwrap_or(&own_key)
    }

    pub fn count_dials(&self) -> usize {
        self.dialing.len()
    }

    pub fn is_dialing(&self, address: &str) -> bool {
        self.dialing.contains_key(address)
    }

    pub fn has_dial_failure(&self, address: &str) -> bool {
        self.failures.contains_key(address)
    }

    fn is_backing_off(&self, address: &str) -> bool {
        self.backoffs.get(address).is_some_and(|backoff| backoff.is_active)
    }

    pub fn handle_link_removed(&mut self, link: &Link, now: Duration, rng: &mut impl Rng) {
        // A peer that is at its link limit closes the link without answering the first probe.
        if link.is_dialer && link.answered_probe == 0 {
            self.back_off(&link.peer.address, now, rng);
        }
    }
    /// Notes which node answers at `dialed`, if that is a seed.
    pub fn record_seed_member(&mut self, dialed: &Arc<str>, advertised: &Arc<str>) {
        if self.seeds.contains(dialed) {
            self.seed_members.insert(dialed.clone(), advertised.clone());
        }
    }

    pub fn handle_dial_succeeded(&mut self, dialed: &Arc<str>, advertised: &Arc<str>) {
        self.dialing.remove(dialed);
        self.awaited_seeds.remove(dialed);
        self.failures.remove(advertised);
    }

    /// Returns whether the member at `address` should be marked down.
    pub fn handle_dial_failed(
        &mut self,
        context: &mut Context,
        membership: &Membership,
        links: &Links,
        address: &Arc<str>,
    ) -> bool {
        let dialed_incarnation = self.dialing.remove(address).flatten();
        self.awaited_seeds.remove(address);
        // One failure may be a short stall or a delayed first packet. Marking the member down would
        // shift the ranks in its region, and the dials that follow could fail in the same way.
        let failure = self.failures.entry(address.clone()).or_default();
        let incarnation = membership.get_incarnation(address);
        let step = incarnation.zip(failure.incarnation).map(|(new, old)| new.saturating_sub(old));
        if step >= Some(MIN_RESTART_INCARNATION_STEP) {
            *failure = DialFailure::default();
        }
        let is_repeated = context.now < failure.consecutive_until;
        // A member that refutes between two failures is up, and another mark would only flap.
        if is_repeated && failure.incarnation.is_some() && failure.incarnation != incarnation {
            failure.mark_delay = if failure.mark_delay.is_zero() {
                FIRST_MARK_DELAY
            } else {
                let member_count = membership.get_dial_table().count_targets() as u32;
                MIN_REPEATED_MARK_DELAY.max(MARK_DELAY_PER_MEMBER * member_count)
            };
            failure.next_mark = context.now + failure.mark_delay;
        }
        (failure.incarnation, failure.consecutive_until) =
            (incarnation, context.now + 3 * MAX_BACKOFF);
        let is_mark_due = is_repeated && context.now >= failure.next_mark;
        self.back_off(address, context.now, &mut context.rng);
        // A dial that began before a heal says nothing about a member that has refuted since.
        is_mark_due && !links.is_linked(address) && incarnation == dialed_incarnation
    }

    /// Returns whether every overlay neighbor is linked, given all members known so far.
    pub fn is_complete(&self, membership: &Membership, links: &Links) -> bool {
        self.view_number == membership.view_number
            && self.neighbors.iter().all(|address| links.is_linked(address))
    }

    pub fn dial_address(
        &mut self,
        context: &mut Context,
        membership: &Membership,
        links: &Links,
        address: &Arc<str>,
    ) {
        if !self.is_backing_off(address) {
            self.dial_without_backoff(context, membership, links, address);
        }
    }

    fn dial_without_backoff(
        &mut self,
        context: &mut Context,
        membership: &Membership,
        links: &Links,
        address: &Arc<str>,
    ) {
        let outbound_count = links.open.values().filter(|link| link.is_dialer).count();
        let is_allowed = self.dialing.len() + outbound_count
            < self.get_dial_limit_factor() * MAX_OUTBOUND_LINKS
            && (*address != membership.identity.address || membership.needs_address_confirmation())
            && !links.is_linked(address);
        if is_allowed && !self.dialing.contains_key(address) {
            self.dialing.insert(address.clone(), membership.get_incarnation(address));
            context.emit_effect(Effect::Dial { address: address.clone() });
        }
    }

    /// Opens a temporary link to a random member that matches `filter`.
    pub fn dial_random_member(
        &mut self,
        context: &mut Context,
        membership: &Membership,
        links: &Links,
        filter: &MemberFilter,
    ) {
        let linked: BTreeSet<&str> = links.open.values().map(|link| &*link.peer.address).collect();
        let candidates = membership.iter_members().filter(|(key, identity, is_live)| {
            *key != membership.own_key
                && filter.matches_member(identity, *is_live)
                && !linked.contains(&*identity.address)
                && !self.dialing.contains_key(&identity.address)
        });
        if let Some((_, identity, _)) = candidates.choose(&mut context.rng) {
            self.dial_address(context, membership, links, &identity.address.clone());
        }
    }

    /// Selects the neighbors again if the members have changed, and dials those without a link.
    pub fn dial_neighbors(
        &mut self,
        context: &mut Context,
        membership: &Membership,
        links: &Links,
    ) {
        let now = context.now;
        self.backoffs.retain(|_, backoff| now < backoff.end + 2 * MAX_BACKOFF);
        self.failures.retain(|_, failure| now < failure.consecutive_until + failure.mark_delay);
        for backoff in self.backoffs.values_mut().filter(|backoff| backoff.end <= now) {
            if std::mem::take(&mut backoff.is_active) {
                self.view_number = 0;
            }
        }
        if self.view_number != membership.view_number && now >= self.next_update {
            self.view_number = membership.view_number;
            self.next_update = now + OVERLAY_UPDATE_INTERVAL;
            let regions = membership.get_dial_table().get_regions();
            self.local_keys.clone_from(&regions[&membership.identity.region].live_keys);
            self.local_keys.sort_unstable();
            self.neighbors = self.select_neighbors(membership);
        }
        for address in self.neighbors.clone() {
            self.dial_address(context, membership, links, &address);
        }
    }

    /// Dials seeds and members that are down, at their intervals.
    pub fn probe_members(
        &mut self,
        context: &mut Context,
        membership: &Membership,
        links: &Links,
        is_caught_up: bool,
    ) {
        let now = context.now;
        if links.open.is_empty() {
            self.dial_random_seed(context, membership, links);
        }
        if membership.needs_address_confirmation() {
            self.dial_address(context, membership, links, &membership.identity.address);
        }
        // The first probe waits, so that a joining node loads only one seed.
        if self.next_seed_probe.is_some_and(|time| now >= time) {
            self.next_seed_probe = None;
            self.probe_seeds(context, membership, links, is_caught_up);
        }
        if self.next_seed_probe.is_none() {
            let member_count = membership.get_dial_table().count_targets() as u32;
            let interval = (SEED_PROBE_INTERVAL_PER_MEMBER * member_count)
                .clamp(*SEED_PROBE_INTERVALS.start(), *SEED_PROBE_INTERVALS.end());
            self.next_seed_probe = Some(now + interval.mul_f64(context.rng.random_range(0.5..1.0)));
        }
        if now >= self.next_probe {
            self.next_probe =
                now + DOWN_MEMBER_PROBE_INTERVAL.mul_f64(context.rng.random_range(0.5..1.5));
            self.probe_down_members(context, membership, links);
            // Until then, the catch-up and the version survey need the dials.
            if is_caught_up {
                self.probe_for_quorum(context, membership, links);
            }
        }
    }

    /// A search for a quorum widens once its first rounds have failed.
    fn get_dial_limit_factor(&self) -> usize {
        if self.quorum_round_count > NARROW_QUORUM_ROUND_COUNT {
            WIDE_QUORUM_SEARCH_FACTOR
        } else {
            1
        }
    }

    /// Dials the next members in key order, if `links` lead to too few nodes for a write. Live ones are
    /// included: through a single link, every member refutes its mark, although few may be reachable.
    fn probe_for_quorum(&mut self, context: &mut Context, membership: &Membership, links: &Links) {
        let node_ids = list_reached_ids(membership, links, &[]);
        if node_ids.len() >= REPLICA_COUNT {
            self.quorum_round_count = 0;
            return;
        }
        self.quorum_round_count += 1;
        let factor = self.get_dial_limit_factor();
        let free_dial_count = (factor * MAX_QUORUM_PROBE_DIALS).saturating_sub(self.dialing.len());
        let probe_count = free_dial_count.min(factor * QUORUM_PROBE_COUNT);
        let cursor = self.quorum_cursor.unwrap_or(membership.own_key);
        let mut members = Vec::from_iter(membership.iter_members().filter(|(key, identity, _)| {
            *key != membership.own_key
                && !identity.is_ephemeral()
                && !node_ids.contains(&identity.node_id)
                && !self.dialing.contains_key(&identity.address)
        }));
        members.sort_unstable_by_key(|(key, ..)| (*key <= cursor, *key));
        for (key, identity, _) in members.into_iter().take(probe_count) {
            self.quorum_cursor = Some(key);
            self.dial_address(context, membership, links, &identity.address);
        }
    }

    /// Adds the member of `keys` with the lowest distance that can be dialed and is no neighbor yet.
    fn add_nearest_neighbor(
        &self,
        membership: &Membership,
        neighbors: &mut BTreeSet<Arc<str>>,
        keys: &[u64],
        get_distance: impl Fn(u64) -> u64,
    ) {
        let mut nearest = None;
        for &key in keys {
            let distance = get_distance(key);
            if nearest.is_none_or(|(best, _)| distance < best) && key != membership.own_key {
                let address = membership.get_dial_table().get_address(key);
                if !neighbors.contains(address) && !self.is_backing_off(address) {
                    nearest = Some((distance, address));
                }
            }
        }
        neighbors.extend(nearest.map(|(_, address)| address.clone()));
    }

    fn select_neighbors(&self, membership: &Membership) -> BTreeSet<Arc<str>> {
        let (own_key, own_region) = (membership.own_key, &membership.identity.region);
        let regions = membership.get_dial_table().get_regions();
        let mut neighbors = BTreeSet::new();
        let other_count = regions[own_region].live_keys.len().saturating_sub(1) as u64;
        let ring_count = if other_count < MAX_MESH_SIZE { other_count } else { RING_COUNT };
        for ring in 0..ring_count {
            // The first ring is in key order, so an importer's first backup is its neighbor.
            let get_position =
                |key: u64| if ring == 0 { key } else { mix_bits(key ^ mix_bits(ring)) };
            let own_position = get_position(own_key);
            self.add_nearest_neighbor(
                membership,
                &mut neighbors,
                &regions[own_region].live_keys,
                |key| get_position(key).wrapping_sub(own_position),
            );
        }

        // Starting after the own region keeps the regions connected when there are too many.
        let (earlier, later): (Vec<_>, Vec<_>) = (regions.iter())
            .filter(|(name, region)| *name != own_region && !region.live_keys.is_empty())
            .partition(|(name, _)| *name < own_region);
        let links_per_region = MIN_REMOTE_LINKS.div_ceil((earlier.len() + later.len()).max(1));
        let local_count = regions[own_region].live_keys.len().max(2);
        let links_per_region =
            links_per_region.max(MIN_LINKS_BETWEEN_REGIONS.div_ceil(local_count));
        for (_, region) in later.into_iter().chain(earlier).take(MAX_REMOTE_REGIONS) {
            for _ in 0..links_per_region {
                self.add_nearest_neighbor(membership, &mut neighbors, &region.live_keys, |key| {
                    measure_distance(key, own_key)
                });
            }
        }
        if membership.get_dial_table().count_ephemeral_members() > 0 {
            neighbors.extend(self.select_persistent_neighbors(membership));
        }
        neighbors
    }

    /// The other neighbors may all be ephemeral. These give each node the replicas of its writes, and
    /// connect the persistent nodes with each other, which a cold start and a second region need.
    fn select_persistent_neighbors(&self, membership: &Membership) -> BTreeSet<Arc<str>> {
        let (table, own_key) = (membership.get_dial_table(), membership.own_key);
        let (own_region, mut neighbors) = (&membership.identity.region, BTreeSet::new());
        let local_count = table.get_regions()[own_region].count_persistent_members();
        let (earlier, later): (Vec<_>, Vec<_>) = (table.get_regions().iter())
            .filter(|(name, region)| *name == own_region || region.count_persistent_members() > 0)
            .partition(|(name, _)| *name < own_region);
        for (name, region) in later.into_iter().chain(earlier).take(1 + MAX_REMOTE_REGIONS) {
            let is_persistent =
                |key: &u64| table.get_member(*key).is_some_and(|it| !it.identity.is_ephemeral());
            let keys = Vec::from_iter(region.live_keys.iter().copied().filter(is_persistent));
            let link_count = match name == own_region {
                true => REPLICA_COUNT,
                false => REPLICA_COUNT.saturating_sub(local_count).max(1),
            };
            for _ in 0..link_count {
                self.add_nearest_neighbor(membership, &mut neighbors, &keys, |key| {
                    key.wrapping_sub(own_key)
                });
            }
        }
        neighbors
    }

    pub fn list_unneeded_links(
        &self,
        context: &Context,
        membership: &Membership,
        links: &Links,
    ) -> Vec<LinkId> {
        let own_address = &membership.identity.address;
        let is_complete = self.is_complete(membership, links);
        let unneeded = links.open.iter().filter(|(_, link)| link.is_dialer).filter(|(id, link)| {
            let address = &link.peer.address;
            // Of two links that were dialed at once, the one from the lower address stays.
            let is_duplicate = address < own_address
                && links
                    .open
                    .iter()
                    .any(|(other_id, other)| other_id != *id && other.peer.address == *address);
            let is_replaced = is_complete
                || links.open.len() > MIN_KEPT_LINKS
                    && context.now > link.retained_until + MAX_BACKOFF;
            context.now >= link.retained_until
                && (is_duplicate || is_replaced && !self.neighbors.contains(address))
        });
        // If the neighbors are clones, a quorum needs other links, which would only be dialed again.
        let count_replicas =
            |closed: &[_]| list_reached_ids(membership, links, closed).len().min(REPLICA_COUNT);
        let mut closed = Vec::new();
        for (id, _) in unneeded {
            closed.push(*id);
            if count_replicas(&closed) < count_replicas(&[]) {
                closed.pop();
            }
        }
        closed
    }

    /// Returns the address that `seed` advertises, as far as it is known.
    fn get_seed_member<'a>(&'a self, seed: &'a Arc<str>) -> &'a Arc<str> {
        self.seed_members.get(seed).unwrap_or(seed)
    }

    /// A seed that has led to this node is dialed too, since a name may have further addresses.
    fn dial_random_seed(&mut self, context: &mut Context, membership: &Membership, links: &Links) {
        let seeds =
            Vec::from_iter(self.seeds.iter().filter(|seed| {
                **seed != membership.identity.address && !self.is_backing_off(seed)
            }));
        if let Some(seed) = seeds.into_iter().choose(&mut context.rng).cloned() {
            self.dial_address(context, membership, links, &seed);
        }
    }

    /// Returns whether `seed` may be running without any link to this node's part of the fleet.
    fn may_seed_be_detached(
        &self,
        membership: &Membership,
        links: &Links,
        seed: &Arc<str>,
    ) -> bool {
        let address = self.get_seed_member(seed);
        if *address == membership.identity.address || links.is_linked(address) {
            return false;
        }
        let Some(member) = membership.find_dial_target(address) else { return true };
        // If most of a region has failed, the seed's neighbors are not there to mark it down.
        let is_region_lost = !self.failures.is_empty()
            && !self.is_complete(membership, links)
            && !links.open.values().any(|link| link.peer.region == member.identity.region);
        let failure = self.failures.get(address);
        let has_failed = failure.is_some_and(|other| other.incarnation == Some(member.incarnation));
        member.down_at_ms.is_some() || has_failed || is_region_lost
    }

    pub fn has_detached_seed(&self, membership: &Membership, links: &Links) -> bool {
        self.seeds.iter().any(|seed| self.may_seed_be_detached(membership, links, seed))
    }

    pub fn dial_awaited_seeds(
        &mut self,
        context: &mut Context,
        membership: &Membership,
        links: &Links,
    ) {
        self.probe_seeds(context, membership, links, false);
        let dialed_seeds = self.seeds.iter().filter(|seed| self.dialing.contains_key(*seed));
        self.awaited_seeds = dialed_seeds.cloned().collect();
    }

    pub fn is_awaiting_seed(&self) -> bool {
        !self.awaited_seeds.is_empty()
    }

    fn probe_seeds(
        &mut self,
        context: &mut Context,
        membership: &Membership,
        links: &Links,
        is_caught_up: bool,
    ) {
        let seeds = self.seeds.iter().filter(|seed| {
            // Starting nodes that share a name with many addresses would otherwise form separate groups.
            let may_have_other_nodes = !is_caught_up && self.get_seed_member(seed) != *seed;
            !self.dialing.contains_key(*seed)
                && (may_have_other_nodes || self.may_seed_be_detached(membership, links, seed))
        });
        let seeds = Vec::from_iter(seeds.cloned());
        for seed in seeds.into_iter().sample(&mut context.rng, MAX_SEED_PROBES) {
            self.dial_without_backoff(context, membership, links, &seed);
        }
    }

    fn probe_down_members(
        &mut self,
        context: &mut Context,
        membership: &Membership,
        links: &Links,
    ) {
        let (mut live_count, mut down_count) = (0, 0);
        let mut unlinked_regions = BTreeSet::new();
        for (name, region) in membership.get_dial_table().get_regions() {
            live_count += region.live_keys.len() as u32;
            down_count += region.down_keys.len() as u32;
            if !region.down_keys.is_empty()
                && !links.open.values().any(|link| link.peer.region == *name)
            {
                unlinked_regions.insert(name.clone());
            }
        }
        // The probability keeps the fleet's total rate of these probes independent of its size.
        let fleet_probe_count = (4 * down_count).min(MAX_FLEET_PROBES).min(live_count);
        if context.rng.random_ratio(fleet_probe_count, live_count) {
            self.dial_random_member(context, membership, links, &MemberFilter::Down);
        }
        let removed_addresses = Vec::from_iter(membership.iter_removed_addresses());
        let removed_probe_count = removed_addresses.len().min(MAX_REMOVED_MEMBER_PROBES) as u32;
        if let Some(address) = removed_addresses.into_iter().choose(&mut context.rng)
            && context.rng.random_ratio(removed_probe_count.min(live_count), live_count)
        {
            self.dial_address(context, membership, links, address);
        }
        // Probing the nearest key restores the overlay's link as soon as the path works.
        for region in unlinked_regions.into_iter().sample(&mut context.rng, MAX_REMOTE_REGIONS) {
            let (table, own_key) = (membership.get_dial_table(), membership.own_key);
            let Region { live_keys, down_keys, .. } = &table.get_regions()[&region];
            let keys = live_keys.iter().chain(down_keys);
            let nearest = keys.min_by_key(|key| measure_distance(**key, own_key));
            if let Some(address) = nearest.map(|key| table.get_address(*key).clone()) {
                self.dial_address(context, membership, links, &address);
            }
        }
    }
}
