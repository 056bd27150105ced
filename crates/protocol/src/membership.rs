//! The directory of nodes: one last-writer-wins entry per advertised address.
//!
//! A node that fails two dials is marked down, and refutes that with a higher incarnation, as in
//! SWIM. Changes are flooded in batches, and repaired by comparing bucket hashes. Safety never
//! depends on the directory; it only selects which links to open.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use mergemesh_types::Hash;
use rand::{Rng, seq::IteratorRandom};
use serde::{Deserialize, Serialize};

use crate::{Core, Effect, Identity, LinkId, Message, Now};

const BUCKET_COUNT: usize = 64;
const MAX_MEMBERS_PER_MESSAGE: usize = 1024;
/// Bounds the traffic of a seed. Peers on further links rely on other peers and on repairs.
const MAX_FLOOD_LINKS: usize = 14;
const SAMPLE_SIZE: usize = 32;
/// A member that is marked down stays in the overlay this long, so that it can refute the mark.
const SUSPICION_TIMEOUT: Duration = Duration::from_secs(3);
const FLUSH_INTERVAL: Duration = Duration::from_millis(100);
/// Also limits the traffic of two nodes that advertise one address.
const REFUTATION_INTERVAL: Duration = Duration::from_millis(500);
const REPAIR_INTERVAL: Duration = Duration::from_secs(1);
const REPEATED_REPAIR_INTERVAL: Duration = Duration::from_secs(20);
const SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// Seeds are probed forever, so a partition that outlasts this still heals.
const DOWN_MEMBER_RETENTION_MS: u64 = 7 * 24 * 3600 * 1000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub identity: Identity,
    pub incarnation: u64,
    /// The Unix time at which this incarnation was marked down, or the mark was received.
    pub down_at_ms: Option<u64>,
}

impl Member {
    fn get_precedence(&self) -> (u64, bool, Hash) {
        (self.incarnation, self.down_at_ms.is_some(), self.identity.node_id)
    }

    fn compute_checksum(&self, key: u64) -> u64 {
        let state = self.incarnation.wrapping_mul(2) | u64::from(self.down_at_ms.is_some());
        mix_bits(mix_bits(key ^ self.identity.node_id.get_prefix()) ^ state)
    }

    fn is_expired(&self, unix_ms: u64) -> bool {
        self.down_at_ms.is_some_and(|time| unix_ms.saturating_sub(time) > DOWN_MEMBER_RETENTION_MS)
    }
}

/// Returns the key of an address in the directory, which also orders members pseudo-randomly.
pub(crate) fn hash_address(address: &str) -> u64 {
    Hash::hash_bytes(address.as_bytes()).get_prefix()
}

/// The SplitMix64 finalizer. Nodes must agree on it, so it cannot be a library's default hasher.
pub(crate) fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

pub(crate) struct Membership {
    pub own_key: u64,
    members: BTreeMap<u64, Arc<Member>>,
    bucket_hashes: [u64; BUCKET_COUNT],
    /// Members that are marked down but still within [`SUSPICION_TIMEOUT`], with its end.
    suspects: BTreeMap<u64, Duration>,
    /// Changes to flood, with the links that each has arrived on.
    updates: BTreeMap<u64, Vec<LinkId>>,
    refuted_incarnation: Option<u64>,
    /// Grows whenever the set of live members changes.
    pub view_number: u64,
    saved_view_number: u64,
    next_flush: Duration,
    next_refutation: Duration,
    next_repair: Duration,
    next_save: Duration,
}

impl Membership {
    pub fn new(identity: &Identity, restored: Vec<Arc<Member>>, now: Now) -> Self {
        let mut membership = Self {
            own_key: hash_address(&identity.address),
            members: BTreeMap::new(),
            bucket_hashes: [0; BUCKET_COUNT],
            suspects: BTreeMap::new(),
            updates: BTreeMap::new(),
            refuted_incarnation: None,
            view_number: 1,
            saved_view_number: 1,
            next_flush: now.elapsed,
            next_refutation: now.elapsed,
            next_repair: now.elapsed,
            next_save: now.elapsed,
        };
        // The clock usually exceeds every earlier incarnation; otherwise refutation corrects it.
        let own = Member { identity: identity.clone(), incarnation: now.unix_ms, down_at_ms: None };
        for member in restored.into_iter().chain([Arc::new(own)]) {
            membership.replace_member(hash_address(&member.identity.address), Some(member));
        }
        membership
    }

    fn replace_member(&mut self, key: u64, member: Option<Arc<Member>>) {
        let added_checksum = member.as_ref().map_or(0, |member| member.compute_checksum(key));
        let removed = match member {
            Some(member) => self.members.insert(key, member),
            None => self.members.remove(&key),
        };
        let removed_checksum = removed.map_or(0, |member| member.compute_checksum(key));
        self.bucket_hashes[key as usize % BUCKET_COUNT] ^= added_checksum ^ removed_checksum;
    }

    fn merge_member(&mut self, member: Arc<Member>, source: LinkId, now: Duration) {
        let key = hash_address(&member.identity.address);
        let current = self.members.get(&key);
        if let Some(current) = current
            && current.get_precedence() >= member.get_precedence()
        {
            if current.get_precedence() == member.get_precedence()
                && let Some(sources) = self.updates.get_mut(&key)
            {
                sources.push(source);
            }
            return;
        }
        if key == self.own_key {
            self.refuted_incarnation = self.refuted_incarnation.max(Some(member.incarnation));
            return;
        }
        let was_live = current.is_some_and(|current| self.is_live(key, current));
        let is_same_node = current.is_some_and(|current| current.identity == member.identity);
        if member.down_at_ms.is_none() {
            self.suspects.remove(&key);
        } else if was_live {
            self.suspects.entry(key).or_insert(now + SUSPICION_TIMEOUT);
        }
        self.view_number += u64::from(!is_same_node || was_live != self.is_live(key, &member));
        self.replace_member(key, Some(member));
        self.updates.insert(key, vec![source]);
    }

    pub fn mark_down(&mut self, address: &str, now: Now) {
        if let Some(member) = self.members.get(&hash_address(address)) {
            let member = Member { down_at_ms: Some(now.unix_ms), ..Member::clone(member) };
            self.merge_member(Arc::new(member), LinkId::LOCAL, now.elapsed);
        }
    }

    fn is_live(&self, key: u64, member: &Member) -> bool {
        member.down_at_ms.is_none() || self.suspects.contains_key(&key)
    }

    pub fn get_incarnation(&self, address: &str) -> Option<u64> {
        self.members.get(&hash_address(address)).map(|member| member.incarnation)
    }

    pub fn is_address_live(&self, address: &str) -> bool {
        let key = hash_address(address);
        self.members.get(&key).is_some_and(|member| self.is_live(key, member))
    }

    /// Iterates over (key, identity, whether live) in key order, this node included.
    pub fn iter_members(&self) -> impl Iterator<Item = (u64, &Identity, bool)> {
        self.members
            .iter()
            .map(|(key, member)| (*key, &member.identity, self.is_live(*key, member)))
    }

    pub fn get_own_member(&self) -> Arc<Member> {
        self.members[&self.own_key].clone()
    }

    pub fn sample_members(&self, rng: &mut impl Rng) -> Vec<Arc<Member>> {
        self.members
            .values()
            .filter(|member| member.down_at_ms.is_none())
            .sample(rng, SAMPLE_SIZE)
            .into_iter()
            .cloned()
            .collect()
    }

    pub fn get_root(&self) -> u64 {
        self.bucket_hashes.iter().fold(0, |root, hash| root ^ hash)
    }

    pub fn has_updates(&self) -> bool {
        !self.updates.is_empty() || self.refuted_incarnation.is_some()
    }
}

impl Core {
    pub(crate) fn handle_members(&mut self, link: LinkId, members: Vec<Arc<Member>>) {
        for mut member in members {
            // Clocks may differ by more than the retention, so this node's own clock times a new mark.
            if member.down_at_ms.is_some()
                && self.membership.members.contains_key(&hash_address(&member.identity.address))
            {
                Arc::make_mut(&mut member).down_at_ms = Some(self.unix_ms);
            }
            if !member.is_expired(self.unix_ms) {
                self.membership.merge_member(member, link, self.now);
            }
        }
    }

    pub(crate) fn compare_member_roots(&mut self, link: LinkId, peer_root: u64) {
        let Some(state) = self.links.open.get_mut(&link) else { return };
        let difference = peer_root ^ self.membership.get_root();
        // A difference persists while two clocks disagree on whether a member has expired.
        let is_repeated = state.member_repair.0 == difference
            && self.now < state.member_repair.1 + REPEATED_REPAIR_INTERVAL;
        if difference != 0 && !is_repeated && self.now >= self.membership.next_repair {
            state.member_repair = (difference, self.now);
            self.membership.next_repair = self.now + REPAIR_INTERVAL;
            self.send(link, Message::MemberBuckets(self.membership.bucket_hashes.to_vec()));
        }
    }

    pub(crate) fn handle_member_buckets(&mut self, link: LinkId, peer_hashes: &[u64]) {
        let Membership { members, bucket_hashes, .. } = &self.membership;
        let differs = |bucket: usize| peer_hashes.get(bucket) != Some(&bucket_hashes[bucket]);
        let selected = members.iter().filter(|(key, _)| differs(**key as usize % BUCKET_COUNT));
        self.send_members(link, selected.map(|(_, member)| member.clone()).collect());
    }

    fn send_members(&mut self, link: LinkId, members: Vec<Arc<Member>>) {
        for batch in members.chunks(MAX_MEMBERS_PER_MESSAGE) {
            self.send(link, Message::Members(batch.to_vec()));
        }
    }

    pub(crate) fn tick_membership(&mut self) {
        let (now, membership) = (self.now, &mut self.membership);
        let expired_count = membership.suspects.extract_if(.., |_, end| *end <= now).count();
        membership.view_number += expired_count as u64;

        if now >= membership.next_refutation
            && let Some(refuted) = membership.refuted_incarnation.take()
        {
            membership.next_refutation = now + REFUTATION_INTERVAL;
            let own = membership.get_own_member();
            let own = Member { incarnation: refuted.saturating_add(1), ..Member::clone(&own) };
            membership.replace_member(membership.own_key, Some(Arc::new(own)));
            membership.updates.insert(membership.own_key, Vec::new());
        }
        if now >= membership.next_flush && !membership.updates.is_empty() {
            self.flush_member_updates();
        }
        if now >= self.membership.next_save
            && self.membership.saved_view_number != self.membership.view_number
        {
            self.save_members();
        }
    }

    fn flush_member_updates(&mut self) {
        self.membership.next_flush = self.now + FLUSH_INTERVAL;
        let updates = std::mem::take(&mut self.membership.updates);
        let updates: Vec<_> = updates
            .into_iter()
            .filter_map(|(key, sources)| {
                Some((self.membership.members.get(&key)?.clone(), sources))
            })
            .collect();
        // Dialed links come first, since they alone connect the fleet; then the oldest accepted.
        let mut links = self.links.get_ids();
        links.sort_by_key(|link| !self.links.open[link].is_dialer);
        for link in links.into_iter().take(MAX_FLOOD_LINKS) {
            let unknown = updates.iter().filter(|(_, sources)| !sources.contains(&link));
            self.send_members(link, unknown.map(|(member, _)| member.clone()).collect());
        }
    }

    fn save_members(&mut self) {
        let membership = &mut self.membership;
        membership.next_save = self.now + SAVE_INTERVAL;
        membership.saved_view_number = membership.view_number;
        let expired =
            membership.members.iter().filter(|(_, member)| member.is_expired(self.unix_ms));
        for key in expired.map(|(key, _)| *key).collect::<Vec<_>>() {
            membership.replace_member(key, None);
        }
        let members = membership.members.values().cloned().collect();
        self.emit(Effect::SaveMembers(members));
    }

    /// Returns the number of distinct node ids that are not known to be down, this node included.
    pub fn count_members(&self) -> usize {
        let live = self.membership.iter_members().filter(|(_, _, is_live)| *is_live);
        live.map(|(_, identity, _)| identity.node_id).collect::<BTreeSet<_>>().len()
    }

    /// Iterates over every known node, with whether it is believed to be up.
    pub fn iter_members(&self) -> impl Iterator<Item = (&Identity, bool)> {
        self.membership.iter_members().map(|(_, identity, is_live)| (identity, is_live))
    }
}
