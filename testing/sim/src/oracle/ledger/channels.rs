//! One channel in the ledger: a register whose highest-ordered promotion names its versions.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use mergemesh_crdt::{PinnedVersion, Promotion};
use mergemesh_types::Hash;

/// The current version and the two previous ones.
pub(crate) const PINNED_COUNT: usize = 3;

type SortKey = (u64, Hash);

#[derive(Clone, Default)]
pub(crate) struct ChannelLedger {
    /// By sequence, minor number and id, with the sort key of the earliest record that has that id.
    promotions: BTreeMap<(u64, u64, Hash), (SortKey, Arc<Promotion>)>,
    /// The promotions that any record has observed. Two attempts of one request may resolve other heads.
    observed_ids: BTreeSet<Hash>,
}

/// Iterates over the promotion's current version, and then its previous ones.
pub(crate) fn iter_versions(promotion: &Promotion) -> impl Iterator<Item = PinnedVersion> {
    [&promotion.current].into_iter().chain(&promotion.previous).map(|entry| entry.version)
}

impl ChannelLedger {
    pub(super) fn apply_promotion(&mut self, sort_key: SortKey, promotion: Promotion) {
        let order = (promotion.current.sequence, promotion.minor, promotion.compute_order().id);
        self.observed_ids.extend(promotion.resolved_heads.iter().chain([&promotion.observed_head]));
        if self.promotions.get(&order).is_none_or(|(other_key, _)| sort_key < *other_key) {
            self.promotions.insert(order, (sort_key, promotion.into()));
        }
    }

    /// Iterates in ascending order over each promotion's id and content.
    pub fn iter_promotions(&self) -> impl DoubleEndedIterator<Item = (Hash, &Promotion)> {
        self.promotions.iter().map(|((.., id), (_, promotion))| (*id, &**promotion))
    }

    pub fn get_head(&self) -> (Hash, &Promotion) {
        self.iter_promotions().next_back().expect("a channel has a promotion")
    }

    pub fn find_promotion(&self, id: Hash) -> Option<&Promotion> {
        self.iter_promotions().find(|(other, _)| *other == id).map(|(_, promotion)| promotion)
    }

    fn is_observed(&self, id: Hash) -> bool {
        self.observed_ids.contains(&id)
    }

    /// Returns version `index` of promotion `id`, unless a later promotion has unpinned it. None
    /// unpins the current version of a promotion that it has not observed.
    pub fn get_pinned(&self, id: Hash, index: usize) -> Option<PinnedVersion> {
        let version = iter_versions(self.find_promotion(id)?).nth(index)?;
        let mut later = self.iter_promotions().rev().take_while(|(other, _)| *other != id);
        let is_pinned = later.all(|(_, later)| iter_versions(later).any(|it| it == version))
            || index == 0 && !self.is_observed(id);
        is_pinned.then_some(version)
    }

    /// Iterates over (promotion id, index, version) of the head's versions and the losers' current ones.
    pub fn iter_pinned(&self) -> impl Iterator<Item = (Hash, usize, PinnedVersion)> {
        let (head_id, head) = self.get_head();
        let losers = self.iter_promotions().filter(|(id, loser)| {
            iter_versions(head).all(|it| it != loser.current.version) && !self.is_observed(*id)
        });
        (iter_versions(head).enumerate().map(move |(index, version)| (head_id, index, version)))
            .chain(losers.map(|(id, loser)| (id, 0, loser.current.version)))
    }
}
