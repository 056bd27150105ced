//! Gives concurrent requests and streams one copy of each large set or list of contributions.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use mergemesh_types::{ContributionSet, Hash, WeakContributionSet};
use parking_lot::Mutex;

/// It keeps nothing in memory that no request holds.
#[derive(Default)]
pub(crate) struct SharedSets {
    /// By pool id and set digest.
    sets: Mutex<HashMap<(Hash, Hash), WeakContributionSet>>,
    /// By the hash of the ids.
    id_lists: Mutex<HashMap<Hash, Weak<Vec<Hash>>>>,
}

impl SharedSets {
    pub fn find_set(&self, pool_id: Hash, set_digest: Hash) -> Option<ContributionSet> {
        self.sets.lock().get(&(pool_id, set_digest))?.upgrade()
    }

    /// `set` must have `set_digest`.
    pub fn share_set(
        &self,
        pool_id: Hash,
        set_digest: Hash,
        set: ContributionSet,
    ) -> ContributionSet {
        let mut sets = self.sets.lock();
        sets.get(&(pool_id, set_digest)).and_then(WeakContributionSet::upgrade).unwrap_or_else(
            || {
                sets.retain(|_, other| other.upgrade().is_some());
                sets.insert((pool_id, set_digest), set.downgrade());
                set
            },
        )
    }

    pub fn share_ids(&self, ids: Vec<Hash>) -> Arc<Vec<Hash>> {
        if ids.is_empty() {
            return Arc::default();
        }
        let key = Hash::hash_bytes(Vec::from_iter(ids.iter().map(|id| id.0)).as_flattened());
        let mut lists = self.id_lists.lock();
        lists.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let ids = Arc::new(ids);
            lists.retain(|_, other| other.strong_count() > 0);
            lists.insert(key, Arc::downgrade(&ids));
            ids
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_a_set_or_a_list_only_while_it_is_held() {
        let (shared, [pool_id, digest]) = (SharedSets::default(), [Hash([1; 32]), Hash([2; 32])]);
        let first_set = shared.share_set(pool_id, digest, ContributionSet::default());
        let second_set = shared.share_set(pool_id, digest, ContributionSet::default());
        drop(first_set);
        assert!(shared.find_set(pool_id, digest).is_some());
        drop(second_set);
        assert!(shared.find_set(pool_id, digest).is_none());

        let ids = shared.share_ids(vec![digest]);
        assert!(Arc::ptr_eq(&ids, &shared.share_ids(vec![digest])));
        assert_eq!(*shared.share_ids(vec![pool_id]), [pool_id]);
    }
}
