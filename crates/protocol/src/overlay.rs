//! Chooses the links to open.
//!
//! Within its region, a node dials its successor on each of a few rings that order the members by
//! independent hashes. The union is a connected random regular graph, which needs no negotiation
//! and closes around a failed member. In each other region, it dials the member whose
//! key is nearest to its own. A member that joins or leaves thus moves only the links next to it.
//!
//! Seeds, silent regions and members marked down are probed as well, so every partition heals.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use rand::{Rng, RngExt, seq::IteratorRandom};

use crate::{
    Core, Effect, Identity, Now,
    directory::{Region, hash_address, mix_bits},
    links::Link,
};

const RING_COUNT: u64 = 3;
/// Two, so that a write still spans regions when one remote peer is slow.
const MIN_REMOTE_LINKS: usize = 2;
const MAX_REMOTE_REGIONS: usize = 8;
/// Dials in progress and links to former neighbors included.
const MAX_OUTBOUND_LINKS: usize = 32;
const UPDATE_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A seed that has lost its disk knows no member, so the fleet must reach it within the cold start's
/// delay: this interval, a dial that was pending (3 s) and a handshake. The interval grows with the
/// fleet, to limit the dials that a seed gets when it returns.
const SEED_PROBE_INTERVALS: RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_secs(2);
const SEED_PROBE_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(8);
/// Two seeds for each of four regions. Silent ones must leave outbound links to the overlay.
const MAX_SEED_PROBES: usize = 8;
/// How many random members that are down the whole fleet probes in each interval.
const MAX_FLEET_PROBES: u32 = 32;
const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(4);
/// How long a member that this node cannot reach is not marked down again after it has refuted a
/// mark.
const FIRST_MARK_DELAY: Duration = Duration::from_secs(30);
/// After further refutations the delay grows with the fleet, to about one such mark a second in all.
const MIN_REPEATED_MARK_DELAY: Duration = Duration::from_secs(240);
const MARK_DELAY_PER_MEMBER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Overlay {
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
    /// The membership view that `neighbors` reflects; 0 forces an update.
    view_number: u64,
    next_update: Duration,
    next_probe: Duration,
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

/// Returns the shorter way between two keys on the ring.
fn measure_distance(left: u64, right: u64) -> u64 {
    (left.wrapping_sub(right) as i64).unsigned_abs()
}

impl Overlay {
    fn back_off(&mut self, address: &Arc<str>, now: Duration, rng: &mut impl Rng) {
        let previous_delay = self.backoffs.get(address).map(|backoff| backoff.delay);
        let delay = previous_delay.map_or(MIN_BACKOFF, |delay| (delay * 2).min(MAX_BACKOFF));
        // Without jitter, the nodes that a seed rejected together all return together.
        let end = now + delay.mul_f64(rng.random_range(0.5..1.0));
        self.backoffs.insert(address.clone(), Backoff { delay, end, is_active: true });
        self.view_number = 0;
    }

    /// Returns how many live members of this node's region lie from `point` up to `own_key` on the
    /// ring of keys.
    pub fn count_predecessors(&self, point: u64, own_key: u64) -> usize {
        let find_rank = |target: u64| self.local_keys.partition_point(|key| *key < target);
        let member_count = self.local_keys.len().max(1);
        (find_rank(own_key) + member_count - find_rank(point)) % member_count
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

    fn is_backing_off(&self, address: &str) -> bool {
        self.backoffs.get(address).is_some_and(|backoff| backoff.is_active)
    }

    pub fn handle_link_removed(&mut self, link: &Link, now: Duration, rng: &mut impl Rng) {
        // A peer that is at its link limit closes the link without answering the first probe.
        if link.is_dialer && link.answered_probe == 0 {
            self.back_off(&link.peer.address, now, rng);
        }
    }
}

impl Core {
    pub(crate) fn handle_dial_succeeded(&mut self, dialed: &Arc<str>, advertised: &Arc<str>) {
        if self.config.seeds.contains(dialed) {
            self.overlay.seed_members.insert(dialed.clone(), advertised.clone());
        }
        if dialed != advertised {
            // Another node answers at this address now, so a member listed under it is gone.
            self.handle_dial_failed(dialed);
        }
        self.overlay.dialing.remove(dialed);
        self.overlay.failures.remove(advertised);
    }

    pub(crate) fn handle_dial_failed(&mut self, address: &Arc<str>) {
        self.record_survey_result(address, false);
        let dialed_incarnation = self.overlay.dialing.remove(address).flatten();
        // One failure may be a short stall or a delayed first packet. Marking the member down would
        // shift the ranks in its region, and the dials that follow could fail in the same way.
        let failure = self.overlay.failures.entry(address.clone()).or_default();
        let is_repeated = self.now < failure.consecutive_until;
        let incarnation = self.membership.get_incarnation(address);
        // A member that refutes between two failures is up, and another mark would only flap.
        if is_repeated && failure.incarnation.is_some() && failure.incarnation != incarnation {
            failure.mark_delay = if failure.mark_delay.is_zero() {
                FIRST_MARK_DELAY
            } else {
                let member_count = self.membership.directory.count_entries() as u32;
                MIN_REPEATED_MARK_DELAY.max(MARK_DELAY_PER_MEMBER * member_count)
            };
            failure.next_mark = self.now + failure.mark_delay;
        }
        (failure.incarnation, failure.consecutive_until) =
            (incarnation, self.now + 3 * MAX_BACKOFF);
        let is_mark_due = is_repeated && self.now >= failure.next_mark;
        self.overlay.back_off(address, self.now, &mut self.rng);
        // A dial that began before a heal says nothing about a member that has refuted since.
        if is_mark_due && !self.is_linked(address) && incarnation == dialed_incarnation {
            self.membership.mark_down(address, Now { elapsed: self.now, unix_ms: self.unix_ms });
        }
    }

    fn is_linked(&self, address: &str) -> bool {
        self.links.open.values().any(|link| &*link.peer.address == address)
    }

    /// Returns whether every overlay neighbor is linked, given all members known so far.
    pub(crate) fn is_overlay_complete(&self) -> bool {
        self.overlay.view_number == self.membership.view_number
            && self.overlay.neighbors.iter().all(|address| self.is_linked(address))
    }

    pub(crate) fn dial_address(&mut self, address: &Arc<str>) {
        if !self.overlay.is_backing_off(address) {
            self.dial_without_backoff(address);
        }
    }

    fn dial_without_backoff(&mut self, address: &Arc<str>) {
        let outbound_count = self.links.open.values().filter(|link| link.is_dialer).count();
        let is_allowed = self.overlay.dialing.len() + outbound_count < MAX_OUTBOUND_LINKS
            && *address != self.config.identity.address
            && !self.is_linked(address);
        if is_allowed && !self.overlay.dialing.contains_key(address) {
            self.overlay.dialing.insert(address.clone(), self.membership.get_incarnation(address));
            self.emit(Effect::Dial { address: address.clone() });
        }
    }

    /// Opens a temporary link to a random member that satisfies `filter(identity, is_live)`.
    pub(crate) fn dial_random_member(&mut self, filter: impl Fn(&Identity, bool) -> bool) {
        let linked: BTreeSet<&str> =
            self.links.open.values().map(|link| &*link.peer.address).collect();
        let candidates = self.membership.iter_members().filter(|(key, identity, is_live)| {
            *key != self.membership.own_key
                && filter(identity, *is_live)
                && !linked.contains(&*identity.address)
        });
        if let Some((_, identity, _)) = candidates.choose(&mut self.rng) {
            self.dial_address(&identity.address.clone());
        }
    }

    pub(crate) fn tick_overlay(&mut self) {
        let (now, overlay) = (self.now, &mut self.overlay);
        overlay.backoffs.retain(|_, backoff| now < backoff.end + 2 * MAX_BACKOFF);
        overlay.failures.retain(|_, failure| now < failure.consecutive_until + failure.mark_delay);
        for backoff in overlay.backoffs.values_mut().filter(|backoff| backoff.end <= now) {
            if std::mem::take(&mut backoff.is_active) {
                overlay.view_number = 0;
            }
        }
        if overlay.view_number != self.membership.view_number && now >= overlay.next_update {
            overlay.view_number = self.membership.view_number;
            overlay.next_update = now + UPDATE_INTERVAL;
            let regions = self.membership.directory.get_regions();
            overlay.local_keys.clone_from(&regions[&self.config.identity.region].live_keys);
            overlay.local_keys.sort_unstable();
            self.overlay.neighbors = self.select_neighbors();
        }
        for address in self.overlay.neighbors.clone() {
            self.dial_address(&address);
        }
        self.close_unneeded_links();
        if self.links.open.is_empty() {
            self.dial_random_seed();
        }
        // The first probe waits, so that a joining node loads only one seed.
        if self.overlay.next_seed_probe.is_some_and(|time| now >= time) {
            self.overlay.next_seed_probe = None;
            self.probe_seeds();
        }
        if self.overlay.next_seed_probe.is_none() {
            let member_count = self.membership.directory.count_entries() as u32;
            let interval = (SEED_PROBE_INTERVAL_PER_MEMBER * member_count)
                .clamp(*SEED_PROBE_INTERVALS.start(), *SEED_PROBE_INTERVALS.end());
            self.overlay.next_seed_probe =
                Some(now + interval.mul_f64(self.rng.random_range(0.5..1.0)));
        }
        if now >= self.overlay.next_probe {
            self.overlay.next_probe = now + PROBE_INTERVAL.mul_f64(self.rng.random_range(0.5..1.5));
            self.probe_down_members();
        }
    }

    /// Adds the member of `keys` with the lowest distance that can be dialed and is no neighbor yet.
    fn add_nearest_neighbor(
        &self,
        neighbors: &mut BTreeSet<Arc<str>>,
        keys: &[u64],
        get_distance: impl Fn(u64) -> u64,
    ) {
        let mut nearest = None;
        for &key in keys {
            let distance = get_distance(key);
            if nearest.is_none_or(|(best, _)| distance < best) && key != self.membership.own_key {
                let address = self.membership.directory.get_address(key);
                if !neighbors.contains(address) && !self.overlay.is_backing_off(address) {
                    nearest = Some((distance, address));
                }
            }
        }
        neighbors.extend(nearest.map(|(_, address)| address.clone()));
    }

    fn select_neighbors(&self) -> BTreeSet<Arc<str>> {
        let (own_key, own_region) = (self.membership.own_key, &self.config.identity.region);
        let regions = self.membership.directory.get_regions();
        let mut neighbors = BTreeSet::new();
        for ring in 0..RING_COUNT {
            // The first ring is in key order, so an importer's first backup is its neighbor.
            let get_position =
                |key: u64| if ring == 0 { key } else { mix_bits(key ^ mix_bits(ring)) };
            let own_position = get_position(own_key);
            self.add_nearest_neighbor(&mut neighbors, &regions[own_region].live_keys, |key| {
                get_position(key).wrapping_sub(own_position)
            });
        }

        // Starting after the own region keeps the regions connected when there are too many.
        let (earlier, later): (Vec<_>, Vec<_>) = (regions.iter())
            .filter(|(name, region)| *name != own_region && !region.live_keys.is_empty())
            .partition(|(name, _)| *name < own_region);
        let links_per_region = MIN_REMOTE_LINKS.div_ceil((earlier.len() + later.len()).max(1));
        for (_, region) in later.into_iter().chain(earlier).take(MAX_REMOTE_REGIONS) {
            for _ in 0..links_per_region {
                self.add_nearest_neighbor(&mut neighbors, &region.live_keys, |key| {
                    measure_distance(key, own_key)
                });
            }
        }
        neighbors
    }

    fn close_unneeded_links(&mut self) {
        let own_address = &self.config.identity.address;
        let is_overlay_complete = self.is_overlay_complete();
        let links = &self.links.open;
        let unneeded = links.iter().filter(|(id, link)| {
            let address = &link.peer.address;
            // Of two links that were dialed at once, the one from the lower address stays.
            let is_duplicate = address < own_address
                && links
                    .iter()
                    .any(|(other_id, other)| other_id != *id && other.peer.address == *address);
            let is_replaced = is_overlay_complete || self.now > link.retained_until + MAX_BACKOFF;
            link.is_dialer
                && self.now >= link.retained_until
                && (is_duplicate || is_replaced && !self.overlay.neighbors.contains(address))
        });
        for link in unneeded.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.close_link(link);
        }
    }

    /// Returns the address that `seed` advertises, as far as it is known.
    fn get_seed_member<'a>(&'a self, seed: &'a Arc<str>) -> &'a Arc<str> {
        self.overlay.seed_members.get(seed).unwrap_or(seed)
    }

    fn dial_random_seed(&mut self) {
        let seeds = Vec::from_iter(self.config.seeds.iter().filter(|seed| {
            *self.get_seed_member(seed) != self.config.identity.address
                && !self.overlay.is_backing_off(seed)
        }));
        if let Some(seed) = seeds.into_iter().choose(&mut self.rng).cloned() {
            self.dial_address(&seed);
        }
    }

    /// Returns whether `seed` may be running without any link to this node's part of the fleet.
    fn may_seed_be_detached(&self, seed: &Arc<str>) -> bool {
        let address = self.get_seed_member(seed);
        if *address == self.config.identity.address || self.is_linked(address) {
            return false;
        }
        let entry = self.membership.directory.get_entry(hash_address(address));
        let Some(member) = entry.map(|entry| &entry.member) else { return true };
        // If most of a region has failed, the seed's neighbors are not there to mark it down.
        let is_region_lost = !self.overlay.failures.is_empty()
            && !self.is_overlay_complete()
            && !self.links.open.values().any(|link| link.peer.region == member.identity.region);
        let failure = self.overlay.failures.get(address);
        let has_failed = failure.is_some_and(|other| other.incarnation == Some(member.incarnation));
        member.down_at_ms.is_some() || has_failed || is_region_lost
    }

    fn probe_seeds(&mut self) {
        let seeds = self.config.seeds.iter().filter(|seed| {
            !self.overlay.dialing.contains_key(*seed) && self.may_seed_be_detached(seed)
        });
        let seeds = Vec::from_iter(seeds.cloned());
        for seed in seeds.into_iter().sample(&mut self.rng, MAX_SEED_PROBES) {
            self.dial_without_backoff(&seed);
        }
    }

    fn probe_down_members(&mut self) {
        let (mut live_count, mut down_count) = (0, 0);
        let mut unlinked_regions = BTreeSet::new();
        for (name, region) in self.membership.directory.get_regions() {
            live_count += region.live_keys.len() as u32;
            down_count += region.down_keys.len() as u32;
            if !region.down_keys.is_empty()
                && !self.links.open.values().any(|link| link.peer.region == *name)
            {
                unlinked_regions.insert(name.clone());
            }
        }
        // The probability keeps the fleet's total rate of these probes independent of its size.
        let fleet_probe_count = (4 * down_count).min(MAX_FLEET_PROBES).min(live_count);
        if self.rng.random_ratio(fleet_probe_count, live_count) {
            self.dial_random_member(|_, is_live| !is_live);
        }
        // Probing the nearest key restores the overlay's link as soon as the path works.
        for region in unlinked_regions.into_iter().sample(&mut self.rng, MAX_REMOTE_REGIONS) {
            let (directory, own_key) = (&self.membership.directory, self.membership.own_key);
            let Region { live_keys, down_keys } = &directory.get_regions()[&region];
            let keys = live_keys.iter().chain(down_keys);
            let nearest = keys.min_by_key(|key| measure_distance(**key, own_key));
            if let Some(address) = nearest.map(|key| directory.get_address(*key).clone()) {
                self.dial_address(&address);
            }
        }
    }
}
