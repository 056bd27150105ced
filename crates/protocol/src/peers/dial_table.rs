//! Where to dial: one member for each advertised address, with indexes that keep a change cheap in a
//! large fleet.

use std::{collections::BTreeMap, sync::Arc};

use indexmap::IndexMap;
use rand::{Rng, seq::index};
use rustc_hash::FxBuildHasher;

use crate::Member;

pub(super) struct Target {
    pub member: Arc<Member>,
    pub is_live: bool,
    /// The index of the address key in its region's list.
    region_index: u32,
}

/// The address keys of a region, in no particular order. A region has at least one.
#[derive(Default)]
pub(super) struct Region {
    pub live_keys: Vec<u64>,
    pub down_keys: Vec<u64>,
    /// How many of `live_keys` are of ephemeral members.
    pub ephemeral_count: usize,
}

impl Region {
    /// Counts the live members that are not ephemeral.
    pub fn count_persistent_members(&self) -> usize {
        self.live_keys.len() - self.ephemeral_count
    }

    fn get_keys(&mut self, is_live: bool) -> &mut Vec<u64> {
        if is_live { &mut self.live_keys } else { &mut self.down_keys }
    }
}

#[derive(Default)]
pub(super) struct DialTable {
    /// By address key. It iterates in an order that does not depend on the hasher.
    targets: IndexMap<u64, Target, FxBuildHasher>,
    regions: BTreeMap<Arc<str>, Region>,
}

impl DialTable {
    pub fn get_member(&self, key: u64) -> Option<&Member> {
        self.targets.get(&key).map(|target| &*target.member)
    }

    /// `key` must be from [`Self::get_regions`].
    pub fn get_address(&self, key: u64) -> &Arc<str> {
        &self.targets[&key].member.identity.address
    }

    pub fn get_regions(&self) -> &BTreeMap<Arc<str>, Region> {
        &self.regions
    }

    /// Counts the live members that are ephemeral.
    pub fn count_ephemeral_members(&self) -> usize {
        self.regions.values().map(|region| region.ephemeral_count).sum()
    }

    pub fn count_targets(&self) -> usize {
        self.targets.len()
    }

    pub fn iter_targets(&self) -> impl Iterator<Item = (u64, &Target)> {
        self.targets.iter().map(|(key, target)| (*key, target))
    }

    pub fn insert_target(&mut self, key: u64, member: Arc<Member>, is_live: bool) {
        self.remove_target(key);
        let region = self.regions.entry(member.identity.region.clone()).or_default();
        region.ephemeral_count += usize::from(is_live && member.identity.is_ephemeral());
        let keys = region.get_keys(is_live);
        self.targets.insert(key, Target { member, is_live, region_index: keys.len() as u32 });
        keys.push(key);
    }

    pub fn remove_target(&mut self, key: u64) {
        let Some(Target { member, is_live, region_index }) = self.targets.swap_remove(&key) else {
            return;
        };
        let Some(region) = self.regions.get_mut(&member.identity.region) else { return };
        region.ephemeral_count -= usize::from(is_live && member.identity.is_ephemeral());
        let keys = region.get_keys(is_live);
        keys.swap_remove(region_index as usize);
        if let Some(moved_key) = keys.get(region_index as usize) {
            self.targets[moved_key].region_index = region_index;
        }
        if region.live_keys.is_empty() && region.down_keys.is_empty() {
            self.regions.remove(&member.identity.region);
        }
    }

    /// Returns up to `count` random live members.
    pub fn sample_members(&self, count: usize, rng: &mut impl Rng) -> Vec<Arc<Member>> {
        let lists = || self.regions.values().map(|region| &region.live_keys);
        let live_count = lists().map(Vec::len).sum();
        let find_member = |index| {
            let key = lists().flatten().nth(index)?;
            Some(self.targets[key].member.clone())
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
    fn the_indexes_match_the_targets_after_random_changes() {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(0);
        let (mut table, mut expected) = (DialTable::default(), BTreeMap::new());
        for incarnation in 0..2000 {
            let key = rng.random_range(0..12);
            if rng.random_bool(0.4) {
                table.remove_target(key);
                expected.remove(&key);
            } else {
                let region: Arc<str> = rng.random_range(0..4).to_string().into();
                let (node_id, address, is_live) = (Hash::default(), "host".into(), rng.random());
                let identity = Identity { node_id, address, region: region.clone() };
                expected.insert(key, (region, is_live, incarnation));
                table.insert_target(key, Arc::new(Member::new(identity, incarnation)), is_live);
            }
            let mut actual = BTreeMap::new();
            for (name, Region { live_keys, down_keys, .. }) in table.get_regions() {
                assert!(live_keys.len() + down_keys.len() > 0);
                for (keys, is_live) in [(live_keys, true), (down_keys, false)] {
                    for &key in keys {
                        let state =
                            (name.clone(), is_live, table.get_member(key).unwrap().incarnation);
                        assert_eq!(actual.insert(key, state), None);
                    }
                }
            }
            assert_eq!(actual, expected);
        }
    }
}
