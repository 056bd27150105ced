//! Iterates over tags in contribution id order. Each old one is derived from the archive, so a request
//! takes a bounded count for each hold of the node's lock, and continues after its `cursor`.

use std::collections::BTreeSet;

use mergemesh_types::{Hash, derive_contribution_id};

use super::{OrSet, Tag};
use crate::sorted_set::{ShortId, get_short_id};

fn is_after(id: &Hash, cursor: Option<Hash>) -> bool {
    Some(*id) > cursor
}

impl Tag {
    fn has_team(&self, team: &str) -> bool {
        self.decode_adds().any(|(_, add)| add.team == team)
    }
}

impl OrSet {
    pub fn iter_tags(&self, cursor: Option<Hash>) -> impl Iterator<Item = (&Hash, &Tag)> {
        self.tags.iter_from(cursor.unwrap_or_default()).filter(move |(id, _)| is_after(id, cursor))
    }

    fn iter_team_short_ids(&self, team: &str, start: ShortId) -> impl Iterator<Item = ShortId> {
        self.index.team_ids.get(team).into_iter().flat_map(move |ids| ids.iter_from(start))
    }

    /// Iterates over the contributions that `team` has pushed.
    pub fn iter_team_tags(
        &self,
        team: &str,
        cursor: Option<Hash>,
    ) -> impl Iterator<Item = (&Hash, &Tag)> {
        (self.iter_team_short_ids(team, cursor.as_ref().map_or(0, get_short_id)))
            .flat_map(|short_id| self.tags.iter_group(short_id))
            .filter(move |(id, tag)| is_after(id, cursor) && tag.has_team(team))
    }

    pub(super) fn iter_retracted_ids(&self) -> impl Iterator<Item = &Hash> {
        let tags =
            self.index.retracted_ids.iter().flat_map(|short_id| self.tags.iter_group(short_id));
        tags.map(|(id, _)| id).filter(|id| self.is_retracted(id))
    }

    pub fn iter_retracted_team_tags(&self, team: &str) -> impl Iterator<Item = &Tag> {
        (self.iter_team_short_ids(team, 0))
            .filter(|short_id| self.index.retracted_ids.contains(*short_id))
            .flat_map(|short_id| self.tags.iter_group(short_id))
            .filter_map(move |(id, tag)| {
                (self.is_retracted(id) && tag.has_team(team)).then_some(tag)
            })
    }

    /// Lists the first `max_count` contributions that are live or inactive, or have a spared push.
    pub fn list_current_ids(&self, cursor: Option<Hash>, max_count: usize) -> Vec<Hash> {
        let required_ids = self.index.required_ids.range(cursor.unwrap_or_default()..);
        let spared_pushes =
            self.spared_payloads.keys().flat_map(|hash| self.list_spared_pushes(hash));
        let spared_ids =
            spared_pushes.map(|(_, add)| derive_contribution_id(&add.payload.hash, add.revision));
        let ids = BTreeSet::from_iter(required_ids.copied().take(max_count + 1).chain(spared_ids));
        ids.into_iter().filter(|id| is_after(id, cursor)).take(max_count).collect()
    }
}
