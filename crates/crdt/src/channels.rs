//! Channels: names that move from one pinned version to the next.
//!
//! A channel is a register like a slot, with the same order: its **head** is the highest-ordered
//! promotion, and a promotion is ordered directly after the head that it observed.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_types::{Hash, defects::Defect};

use crate::{
    ChannelVersion, PinnedVersion, Promotion, Record, SlotOrder, record::PINNED_VERSION_COUNT,
};

/// Keeps a promotion far below the record size limit. The next promotion resolves the rest.
const MAX_RESOLVED_HEADS: usize = 256;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Channel {
    /// One record of each promotion, by its id.
    promotions: BTreeMap<Hash, (Record, Promotion)>,
    observed_ids: BTreeSet<Hash>,
    /// The head, and the promotions that no other has observed.
    tips: BTreeSet<SlotOrder>,
    head: SlotOrder,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ChannelSet(BTreeMap<String, Channel>);

impl Channel {
    fn apply_promotion(&mut self, record: &Record, promotion: Promotion) {
        let order = promotion.compute_order();
        self.observed_ids.extend(promotion.resolved_heads.iter().chain([&promotion.observed_head]));
        self.head = self.head.max(order);
        self.tips.insert(order);
        self.tips.retain(|tip| *tip == self.head || !self.observed_ids.contains(&tip.id));
        let attempt = self.promotions.get(&order.id);
        if attempt.is_none_or(|(other, _)| record.get_sort_key() < other.get_sort_key()) {
            self.promotions.insert(order.id, (record.clone(), promotion));
        }
    }

    pub fn get_head_id(&self) -> Hash {
        self.head.id
    }

    pub fn get_head(&self) -> &(Record, Promotion) {
        &self.promotions[&self.head.id]
    }

    pub fn iter_promotions(&self) -> impl Iterator<Item = &(Record, Promotion)> {
        self.promotions.values()
    }

    pub fn get_promotion(&self, id: &Hash) -> Option<&(Record, Promotion)> {
        self.promotions.get(id)
    }

    pub fn find_promotion(&self, team: &str, write_id: Hash) -> Option<&(Record, Promotion)> {
        self.iter_promotions()
            .find(|(_, promotion)| promotion.write_id == write_id && promotion.team == team)
    }

    /// Iterates over the promotions that lost against a concurrent one, unless the head pins their
    /// version anyway. Each was acknowledged, so its version stays pinned until the next promotion.
    pub fn iter_conflicts(&self) -> impl Iterator<Item = &(Record, Promotion)> {
        let (_, head) = self.get_head();
        self.tips.iter().map(|tip| &self.promotions[&tip.id]).filter(|(_, promotion)| {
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
        self.0.entry(promotion.name.clone()).or_default().apply_promotion(record, promotion);
    }

    pub fn get_channel(&self, name: &str) -> Option<&Channel> {
        self.0.get(name).filter(|channel| {
            !Defect::HideContestedChannel.is_active() || channel.iter_conflicts().next().is_none()
        })
    }

    /// Iterates in name order.
    pub fn iter_channels(&self) -> impl Iterator<Item = (&str, &Channel)> {
        self.0.iter().map(|(name, channel)| (name.as_str(), channel))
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
        let losers = channel.tips.iter().filter(|tip| **tip != channel.head).map(|tip| tip.id);
        let previous =
            head.iter_versions().filter(|pinned| pinned.version.set_digest != version.set_digest);
        Promotion {
            observed_head: channel.head.id,
            resolved_heads: losers.take(MAX_RESOLVED_HEADS).collect(),
            minor,
            owner: head.owner.clone(),
            current: ChannelVersion { sequence, version },
            previous: previous.take(PINNED_VERSION_COUNT - 1).copied().collect(),
            ..first
        }
    }
}
