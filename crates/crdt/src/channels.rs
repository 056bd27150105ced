//! Channels: names that move from one pinned version to the next.
//!
//! A channel is a register like a slot, with the same order: its **head** is the highest-ordered
//! promotion, and a promotion is ordered directly after the head that it observed.

mod history;

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_types::{Hash, defects::Defect};
use serde::{Deserialize, Serialize};

use self::history::PromotionHistory;
use crate::{
    ChannelVersion, PinnedVersion, Promotion, Record, SlotOrder, lazy_map::Cache,
    pools::Uncompared, record::PINNED_VERSION_COUNT,
};

/// Keeps a promotion far below the record size limit. The next promotion resolves the rest.
const MAX_RESOLVED_HEADS: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Channel {
    /// The head, and the promotions that no other has observed.
    tips: BTreeMap<SlotOrder, (Record, Promotion)>,
    /// The observed promotions that are the head or may not have arrived.
    observed_ids: Uncompared<BTreeSet<Hash>>,
    /// The teams that have promoted.
    teams: BTreeSet<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChannelSet {
    channels: BTreeMap<String, Channel>,
    history: PromotionHistory,
}

impl Channel {
    /// `is_new` is false if another record of the promotion has been applied.
    fn apply_promotion(&mut self, record: &Record, promotion: Promotion, is_new: bool) {
        let (order, observed_ids) = (promotion.compute_order(), &mut self.observed_ids.0);
        observed_ids.extend(promotion.resolved_heads.iter().chain([&promotion.observed_head]));
        self.teams.insert(promotion.team.clone());
        let attempt = self.tips.get(&order);
        if attempt.map_or(is_new, |(other, _)| record.get_sort_key() < other.get_sort_key()) {
            self.tips.insert(order, (record.clone(), promotion));
        }
        let head = self.tips.keys().next_back().copied();
        self.tips.retain(|tip, _| Some(*tip) == head || !observed_ids.remove(&tip.id));
    }

    fn get_head_entry(&self) -> (&SlotOrder, &(Record, Promotion)) {
        self.tips.last_key_value().expect("a channel has a promotion")
    }

    pub fn get_head_id(&self) -> Hash {
        self.get_head_entry().0.id
    }

    pub fn get_head(&self) -> &(Record, Promotion) {
        self.get_head_entry().1
    }

    /// Iterates over the promotions that lost against a concurrent one, unless the head pins their
    /// version anyway. Each was acknowledged, so its version stays pinned until the next promotion.
    pub fn iter_conflicts(&self) -> impl Iterator<Item = &(Record, Promotion)> {
        let (_, head) = self.get_head();
        self.tips.values().filter(|(_, promotion)| {
            let set_digest = promotion.current.version.set_digest;
            head.iter_versions().all(|pinned| pinned.version.set_digest != set_digest)
        })
    }

    /// Iterates over each pinned version, with the record that pins it.
    pub fn iter_pinned(&self) -> impl Iterator<Item = (&Record, PinnedVersion)> {
        let (record, head) = self.get_head();
        let conflicts = self.iter_conflicts().map(|(record, loser)| (record, &loser.current));
        (head.iter_versions().map(move |pinned| (record, pinned)))
            .chain(conflicts)
            .map(|(record, pinned)| (record, pinned.version))
    }
}

impl ChannelSet {
    /// The head that the first promotion of a channel observes.
    pub const INITIAL_HEAD: Hash = Hash([0; 32]);

    pub(crate) fn apply_promotion(&mut self, record: &Record, promotion: Promotion) {
        let is_new = self.history.insert_promotion(record, &promotion);
        let channel = self.channels.entry(promotion.name.clone()).or_default();
        channel.apply_promotion(record, promotion, is_new);
    }

    pub(crate) fn list_caches(&mut self) -> [&mut dyn Cache; 2] {
        self.history.list_caches()
    }

    /// Derives the entries that [`Self::apply_promotion`] will read.
    pub(crate) fn derive_entries(&self, promotion: &Promotion) {
        self.history.derive_entries(promotion);
    }

    /// Reads every promotion of every channel.
    pub fn iter_promotions(&self) -> impl Iterator<Item = &(Record, Promotion)> {
        self.history.iter_promotions()
    }

    /// Iterates in id order over the promotions of the channel `name` by the request `write_id`.
    pub fn iter_request_promotions(
        &self,
        name: &str,
        write_id: Hash,
    ) -> impl Iterator<Item = &(Record, Promotion)> + use<'_> {
        self.history.iter_request_promotions(name, write_id)
    }

    pub fn find_promotion(
        &self,
        name: &str,
        team: &str,
        write_id: Hash,
    ) -> Option<&(Record, Promotion)> {
        self.iter_request_promotions(name, write_id).find(|(_, promotion)| promotion.team == team)
    }

    /// Returns whether a promotion of the channel `name` has pinned `set_digest`.
    pub fn has_had_version(&self, name: &str, set_digest: Hash) -> bool {
        self.history.get_version_moves(name, set_digest).is_some()
    }

    /// Returns true if `team` has promoted `set_digest` from `observed_head`, where `None` matches any
    /// value. Without `set_digest`, any `observed_head` but the current head counts as a match.
    pub fn may_have_promotion(
        &self,
        name: &str,
        team: &str,
        set_digest: Option<Hash>,
        observed_head: Option<Hash>,
    ) -> bool {
        let Some(set_digest) = set_digest else {
            return self.get_channel(name).is_some_and(|channel| {
                channel.teams.contains(team) && observed_head != Some(channel.get_head_id())
            });
        };
        let mut moves = self.history.get_version_moves(name, set_digest).into_iter().flatten();
        moves.any(|(other, head)| other == team && observed_head.is_none_or(|it| it == *head))
    }

    pub fn get_channel(&self, name: &str) -> Option<&Channel> {
        self.channels.get(name).filter(|channel| {
            !Defect::HideContestedChannel.is_active() || channel.iter_conflicts().next().is_none()
        })
    }

    /// Iterates in name order.
    pub fn iter_channels(&self) -> impl Iterator<Item = (&str, &Channel)> {
        self.channels.iter().map(|(name, channel)| (name.as_str(), channel))
    }

    /// Returns the promotion of `version` that follows the head of the channel `name`.
    pub fn create_promotion(
        &self,
        pool_id: Hash,
        name: &str,
        team: &str,
        write_id: Hash,
        version: PinnedVersion,
    ) -> Promotion {
        let first = Promotion {
            pool_id,
            name: name.to_owned(),
            write_id,
            observed_head: Self::INITIAL_HEAD,
            resolved_heads: Vec::new(),
            minor: 0,
            owner: team.to_owned(),
            team: team.to_owned(),
            current: ChannelVersion { sequence: 1, version },
            previous: Vec::new(),
        };
        let Some(channel) = self.get_channel(name) else { return first };
        let (_, head) = channel.get_head();
        let (sequence, minor) = match head.current {
            current if current.version.has_same_model(&version) => {
                (current.sequence, head.minor.saturating_add(1))
            }
            current => (current.sequence.saturating_add(1), 0),
        };
        let losers =
            channel.tips.keys().map(|tip| tip.id).filter(|id| *id != channel.get_head_id());
        let previous =
            head.iter_versions().filter(|pinned| pinned.version.set_digest != version.set_digest);
        Promotion {
            observed_head: channel.get_head_id(),
            resolved_heads: losers.take(MAX_RESOLVED_HEADS).collect(),
            minor,
            owner: head.owner.clone(),
            current: ChannelVersion { sequence, version },
            previous: previous.take(PINNED_VERSION_COUNT - 1).copied().collect(),
            ..first
        }
    }
}
