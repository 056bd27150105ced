//! The storage of the members, with indexes that keep a change of the view cheap in a large fleet.

use std::{collections::BTreeMap, sync::Arc};

use indexmap::IndexMap;
use rand::{Rng, seq::index};
use rustc_hash::FxBuildHasher;

use super::tuning::BUCKET_COUNT;
use crate::Member;

/// A map by address key. It iterates in an order that does not depend on the hasher.
pub(super) type KeyMap<V> = IndexMap<u64, V, FxBuildHasher>;

fn compute_checksum(member: &Member, key: u64) -> u64 {
    let flags = u64::from(member.down_at_ms.is_some()) | u64::from(member.has_stopped) << 1;
    let state = member.incarnation.wrapping_mul(4) | flags;
    mix_bits(mix_bits(key ^ member.identity.node_id.get_prefix()) ^ state)
}

/// The SplitMix64 finalizer. Nodes must agree on it, so it cannot be a library's default hasher.
pub(crate) fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

pub(super) struct Entry {
    pub member: Arc<Member>,
    /// A member that is marked down stays live while it may refute the mark.
    pub is_live: bool,
    /// The index of the member's key in its region's list.
    region_index: u32,
}

/// The keys of a region's members, in no particular order. A region has at least one.
#[derive(Default)]
pub(super) struct Region {
    pub live_keys: Vec<u64>,
    pub down_keys: Vec<u64>,
}

impl Region {
    fn get_keys(&mut self, is_live: bool) -> &mut Vec<u64> {
        if is_live { &mut self.live_keys } else { &mut self.down_keys }
    }
}

pub(super) struct Directory {
    entries: KeyMap<Entry>,
    regions: BTreeMap<Arc<str>, Region>,
    bucket_hashes: [u64; BUCKET_COUNT],
}

impl Default for Directory {
    fn default() -> Self {
        let (entries, regions) = Default::default();
        Self { entries, regions, bucket_hashes: [0; BUCKET_COUNT] }
    }
}

impl Directory {
    pub fn get_entry(&self, key: u64) -> Option<&Entry> {
        self.entries.get(&key)
    }

    /// `key` must be from [`Self::get_regions`].
    pub fn get_address(&self, key: u64) -> &Arc<str> {
        &self.entries[&key].member.identity.address
    }

    pub fn get_regions(&self) -> &BTreeMap<Arc<str>, Region> {
        &self.regions
    }

    pub fn get_bucket_hashes(&self) -> &[u64] {
        &self.bucket_hashes
    }

    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = (u64, &Entry)> {
        self.entries.iter().map(|(key, entry)| (*key, entry))
    }

    pub fn insert_member(&mut self, key: u64, member: Arc<Member>, is_live: bool) {
        self.remove_member(key);
        self.bucket_hashes[key as usize % BUCKET_COUNT] ^= compute_checksum(&member, key);
        let region = self.regions.entry(member.identity.region.clone()).or_default();
        let keys = region.get_keys(is_live);
        self.entries.insert(key, Entry { member, is_live, region_index: keys.len() as u32 });
        keys.push(key);
    }

    pub fn remove_member(&mut self, key: u64) {
        let Some(Entry { member, is_live, region_index }) = self.entries.swap_remove(&key) else {
            return;
        };
        self.bucket_hashes[key as usize % BUCKET_COUNT] ^= compute_checksum(&member, key);
        let Some(region) = self.regions.get_mut(&member.identity.region) else { return };
        let keys = region.get_keys(is_live);
        keys.swap_remove(region_index as usize);
        if let Some(moved_key) = keys.get(region_index as usize) {
            self.entries[moved_key].region_index = region_index;
        }
        if region.live_keys.is_empty() && region.down_keys.is_empty() {
            self.regions.remove(&member.identity.region);
        }
    }

    /// Returns the members of the buckets whose hashes differ from `peer_hashes`.
    pub fn list_differing_members(&self, peer_hashes: &[u64]) -> Vec<Arc<Member>> {
        let differs = |bucket: usize| peer_hashes.get(bucket) != Some(&self.bucket_hashes[bucket]);
        let selected = self.iter_entries().filter(|(key, _)| differs(*key as usize % BUCKET_COUNT));
        selected.map(|(_, entry)| entry.member.clone()).collect()
    }

    /// Returns up to `count` random live members.
    pub fn sample_members(&self, count: usize, rng: &mut impl Rng) -> Vec<Arc<Member>> {
        let lists = || self.regions.values().map(|region| &region.live_keys);
        let live_count = lists().map(Vec::len).sum();
        let find_member = |index| {
            let key = lists().flatten().nth(index)?;
            Some(self.entries[key].member.clone())
        };
        let indexes = index::sample(rng, live_count, count.min(live_count));
        indexes.into_iter().filter_map(find_member).collect()
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_types::Hash;
    use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

    use super::*;
    use crate::Identity;

    #[test]
    fn the_indexes_match_the_entries_after_random_changes() {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(0);
        let (mut directory, mut expected) = (Directory::default(), BTreeMap::new());
        for incarnation in 0..2000 {
            let key = rng.random_range(0..12);
            if rng.random_bool(0.4) {
                directory.remove_member(key);
                expected.remove(&key);
            } else {
                let region: Arc<str> = rng.random_range(0..4).to_string().into();
                let (node_id, address, is_live) = (Hash::default(), "host".into(), rng.random());
                let identity = Identity { node_id, address, region: region.clone() };
                let member = Arc::new(Member::new(identity, incarnation));
                expected.insert(key, (region, is_live, compute_checksum(&member, key)));
                directory.insert_member(key, member, is_live);
            }
            let mut actual = BTreeMap::new();
            for (name, Region { live_keys, down_keys }) in directory.get_regions() {
                assert!(live_keys.len() + down_keys.len() > 0);
                for (keys, is_live) in [(live_keys, true), (down_keys, false)] {
                    for &key in keys {
                        let state = (name.clone(), is_live, directory.bucket_hashes[key as usize]);
                        assert_eq!(actual.insert(key, state), None);
                    }
                }
            }
            assert_eq!(actual, expected);
        }
    }
}
