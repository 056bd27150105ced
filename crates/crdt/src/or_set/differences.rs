//! Compares a version with the live set.

use std::collections::BTreeSet;

use mergemesh_types::{ContributionSet, Hash, Weight};

use super::OrSet;

impl OrSet {
    /// Returns the contribution's weight in the live set, or `None` if it is not live.
    pub fn get_live_weight(&self, contribution_id: &Hash) -> Option<Weight> {
        let is_live = self.index.live_ids.contains(contribution_id);
        is_live.then(|| self.select_weight(*contribution_id, |_| None))?
    }

    /// Lists the contributions that only one of `version` and the live set has, and those to which a
    /// slot write has given another weight. It decodes only their records.
    pub fn list_differing_ids(&self, version: &ContributionSet) -> BTreeSet<Hash> {
        let live_ids = &self.index.live_ids;
        let missing_ids = live_ids.iter().copied().filter(|id| !version.contains_id(id));
        let version_ids = version.iter().map(|entry| entry.contribution_id);
        let removed_ids = version_ids.filter(|id| !live_ids.contains(id));
        let reweighted_ids = self.slots.iter_heads().filter_map(|head| {
            let (id, weight) = head.get_selection().map(|it| (it.contribution_id, it.weight))?;
            let served_weight = version.find_contribution(&id)?.weight;
            (served_weight != weight && Some(served_weight) != self.get_live_weight(&id))
                .then_some(id)
        });
        missing_ids.chain(removed_ids).chain(reweighted_ids).collect()
    }
}
