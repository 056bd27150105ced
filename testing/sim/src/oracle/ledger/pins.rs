//! The ledger's pins.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use mergemesh_crdt::Pin;
use mergemesh_types::Hash;

use super::hash_name;

/// One revision of a pin's name and version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PinTag {
    pub pool_id: Hash,
    pub name_hash: Hash,
    pub set_digest: Hash,
    pub revision: u32,
}

#[derive(Clone, Default)]
pub(crate) struct PinLedger {
    /// The manifest's and the model's hash. They are a function of the tag, since no wrong model is pinned.
    pinned: BTreeMap<PinTag, [Hash; 2]>,
    unpinned: BTreeSet<PinTag>,
    /// The tag, the team and the blobs of each pin's record. `pinned` adds the spared ones to these.
    team_pins: BTreeMap<(PinTag, String), [Hash; 2]>,
    /// The tag of each unpin, with each team that it has observed.
    observed: BTreeSet<(PinTag, String)>,
}

impl PinTag {
    pub fn new(pool_id: Hash, name: &str, set_digest: Hash, revision: u32) -> Self {
        Self { pool_id, name_hash: hash_name(name), set_digest, revision }
    }

    pub fn from_pin(pin: &Pin) -> Self {
        Self::new(pin.pool_id, &pin.name, pin.set_digest, pin.revision)
    }

    /// Returns the range of this revision and all later ones.
    fn get_revision_range(self) -> RangeInclusive<Self> {
        self..=Self { revision: u32::MAX, ..self }
    }
}

impl PinLedger {
    pub(super) fn apply_pin(&mut self, pin: &Pin) {
        let key = (PinTag::from_pin(pin), pin.team.clone());
        self.team_pins.insert(key, pin.get_blobs().map(|blob| blob.hash));
        self.update_pinned();
    }

    pub(super) fn apply_unpin(&mut self, tag: PinTag, teams: Vec<String>) {
        self.unpinned.insert(tag);
        self.observed.extend(teams.into_iter().map(|team| (tag, team)));
        self.update_pinned();
    }

    /// A pin whose team no unpin of its revision has observed has the revision after the last unpin.
    fn get_effective_tag(&self, tag: PinTag, team: &str) -> PinTag {
        let mut unpins = self.unpinned.range(tag.get_revision_range());
        match unpins.clone().next_back() {
            Some(last) if !unpins.any(|it| self.observed.contains(&(*it, team.to_owned()))) => {
                PinTag { revision: last.revision.saturating_add(1), ..tag }
            }
            _ => tag,
        }
    }

    /// Returns whether every record that has the effective `tag` is a live pin in `other`.
    pub fn is_live_in(&self, other: &Self, tag: PinTag) -> bool {
        let keys = self.team_pins.keys();
        keys.filter(|(own, team)| self.get_effective_tag(*own, team) == tag).all(|key| {
            other.team_pins.contains_key(key)
                && !other.is_removed(other.get_effective_tag(key.0, &key.1))
        })
    }

    fn update_pinned(&mut self) {
        self.pinned.clear();
        for ((tag, team), blobs) in &self.team_pins {
            self.pinned.insert(*tag, *blobs);
            self.pinned.insert(self.get_effective_tag(*tag, team), *blobs);
        }
    }

    /// Returns whether the tag is unpinned, or superseded by a later revision.
    pub fn is_removed(&self, tag: PinTag) -> bool {
        self.unpinned.range(tag.get_revision_range()).next().is_some()
            || self.pinned.range(tag.get_revision_range()).any(|(other, _)| *other != tag)
    }

    /// Lists in order the teams that have pinned any revision of the tag. The second list has those
    /// whose pins an unpin before the tag's revision has removed, with the revision of that unpin.
    pub fn list_teams(&self, tag: PinTag) -> (Vec<String>, Vec<(String, u32)>) {
        let get_revision = |(other, team): &(PinTag, String)| {
            (PinTag { revision: tag.revision, ..*other } == tag)
                .then(|| (team.clone(), other.revision))
        };
        // The keys ascend, so each team keeps its highest revision.
        let pinned = BTreeMap::from_iter(self.team_pins.keys().filter_map(get_revision));
        let unpinned = BTreeMap::from_iter(self.observed.iter().filter_map(get_revision));
        let (mut teams, mut earlier_teams) = (Vec::new(), Vec::new());
        for (team, revision) in pinned {
            match unpinned.get(&team).filter(|it| (revision..tag.revision).contains(it)) {
                Some(earlier) => earlier_teams.push((team, *earlier)),
                None => teams.push(team),
            }
        }
        (teams, earlier_teams)
    }

    /// Returns `None` unless the pin is live.
    pub fn get_blobs(&self, tag: PinTag) -> Option<[Hash; 2]> {
        self.pinned.get(&tag).copied().filter(|_| !self.is_removed(tag))
    }

    /// Iterates over the pool's pins, live or not.
    pub fn iter_tags(&self, pool_id: Hash) -> impl Iterator<Item = PinTag> {
        self.pinned.keys().copied().filter(move |tag| tag.pool_id == pool_id)
    }

    pub fn iter_live(&self, pool_id: Hash) -> impl Iterator<Item = (PinTag, [Hash; 2])> {
        self.iter_tags(pool_id).filter_map(|tag| Some((tag, self.get_blobs(tag)?)))
    }
}
