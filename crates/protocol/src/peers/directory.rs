//! The storage of the members, by node id.
//!
//! A member has an entry for each address at which a process has had its id, since copies of a data
//! directory may run side by side. No entry displaces another one, and none is deleted alone.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use mergemesh_types::Hash;

use super::{dial_table::DialTable, tuning::BUCKET_COUNT};
use crate::{Identity, Member, wire::hash_address};

pub(crate) type BucketHashes = [u64; BUCKET_COUNT];

pub(crate) fn get_bucket_index(address_key: u64) -> usize {
    address_key as usize % BUCKET_COUNT
}

/// Adds `member` to `hashes`, or removes it again.
fn toggle_checksum(hashes: &mut BucketHashes, address_key: u64, member: &Member) {
    let flags = u64::from(member.down_at_ms.is_some()) | u64::from(member.has_stopped) << 1;
    let state = member.incarnation.wrapping_mul(4) | flags;
    let state = state ^ member.remembered_count.map_or(0, |count| mix_bits(count.into()));
    let checksum = mix_bits(mix_bits(address_key ^ member.identity.node_id.get_prefix()) ^ state);
    hashes[get_bucket_index(address_key)] ^=
        if member.is_superseded { mix_bits(checksum) } else { checksum };
}

/// The SplitMix64 finalizer. Nodes must agree on it, so it cannot be a library's default hasher.
pub(crate) fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EntryKey {
    pub id_prefix: u64,
    pub address_key: u64,
}

impl EntryKey {
    pub fn new(identity: &Identity) -> Self {
        Self {
            id_prefix: identity.node_id.get_prefix(),
            address_key: hash_address(&identity.address),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum State {
    /// See [`Member::is_superseded`].
    Superseded,
    /// A record has removed this incarnation.
    Removed,
    Down,
    /// A member that is marked down stays live while it may refute the mark.
    Live,
}

pub(super) struct Entry {
    pub member: Arc<Member>,
    pub state: State,
}

impl Entry {
    /// Returns whether the overlay and the majorities count this entry.
    pub fn is_current(&self) -> bool {
        self.state >= State::Down
    }
}

pub(super) struct Directory {
    pub own_key: EntryKey,
    entries: BTreeMap<EntryKey, Entry>,
    /// The address key and the id prefix of each entry.
    address_index: BTreeSet<(u64, u64)>,
    dial_table: DialTable,
    /// They ignore [`State`], so they don't depend on a node's records or timers.
    bucket_hashes: BucketHashes,
}

impl Directory {
    pub fn new(own_key: EntryKey) -> Self {
        let (entries, address_index, dial_table) = Default::default();
        Self { own_key, entries, address_index, dial_table, bucket_hashes: [0; BUCKET_COUNT] }
    }

    pub fn get_entry(&self, key: EntryKey) -> Option<&Entry> {
        self.entries.get(&key)
    }

    pub fn get_dial_table(&self) -> &DialTable {
        &self.dial_table
    }

    pub fn get_bucket_hashes(&self) -> &BucketHashes {
        &self.bucket_hashes
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = (&EntryKey, &Entry)> {
        self.entries.iter()
    }

    pub fn iter_node_entries(&self, node_id: Hash) -> impl Iterator<Item = &Entry> {
        let create_key = |address_key| EntryKey { id_prefix: node_id.get_prefix(), address_key };
        self.entries.range(create_key(0)..=create_key(u64::MAX)).map(|(_, entry)| entry)
    }

    pub fn iter_address_entries(&self, address_key: u64) -> impl Iterator<Item = &Entry> {
        let keys = self.address_index.range((address_key, 0)..=(address_key, u64::MAX));
        keys.map(|&(address_key, id_prefix)| &self.entries[&EntryKey { id_prefix, address_key }])
    }

    /// Returns the previous entry of `key`.
    pub fn insert_entry(&mut self, key: EntryKey, entry: Entry) -> Option<Entry> {
        let EntryKey { id_prefix, address_key } = key;
        toggle_checksum(&mut self.bucket_hashes, address_key, &entry.member);
        let previous = self.entries.insert(key, entry);
        match &previous {
            Some(previous) => {
                toggle_checksum(&mut self.bucket_hashes, address_key, &previous.member)
            }
            None => _ = self.address_index.insert((address_key, id_prefix)),
        }
        let target = if address_key == self.own_key.address_key {
            self.get_entry(self.own_key)
        } else {
            let current = self.iter_address_entries(address_key).filter(|it| it.is_current());
            current.max_by_key(|it| (it.state, it.member.is_up(), it.member.get_precedence()))
        };
        match target.map(|entry| (entry.member.clone(), entry.state == State::Live)) {
            Some((member, is_live)) => self.dial_table.insert_target(address_key, member, is_live),
            None => self.dial_table.remove_target(address_key),
        }
        previous
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

    use super::*;

    #[test]
    fn the_bucket_hashes_match_the_entries_after_random_changes() {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(0);
        let create_identity = |id_index: u8, address_index: u8| Identity {
            node_id: Hash::hash_bytes(&[id_index]),
            address: format!("host{address_index}").into(),
            region: "region".into(),
        };
        let mut directory = Directory::new(EntryKey::new(&create_identity(0, 0)));
        let mut members = BTreeMap::new();
        for _ in 0..2000 {
            let identity = create_identity(rng.random_range(0..4), rng.random_range(0..12));
            let key = EntryKey::new(&identity);
            let member = Arc::new(Member {
                down_at_ms: rng.random_bool(0.5).then_some(1),
                has_stopped: rng.random(),
                is_superseded: rng.random(),
                ..Member::new(identity, rng.random_range(0..4))
            });
            let states = [State::Superseded, State::Removed, State::Down, State::Live];
            let state = states[rng.random_range(0..states.len())];
            members.insert(key, member.clone());
            directory.insert_entry(key, Entry { member, state });
            let mut expected = [0; BUCKET_COUNT];
            for (key, member) in &members {
                toggle_checksum(&mut expected, key.address_key, member);
            }
            assert_eq!(directory.get_bucket_hashes(), &expected);
        }
    }
}
