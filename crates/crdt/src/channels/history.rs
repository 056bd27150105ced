//! The indexes of a pool's past promotions, whose records are in the archive.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use crate::{
    Operation, Promotion, Record,
    lazy_map::{Cache, DerivedValue, Group, LazyMap},
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct PromotionHistory {
    /// By [`compute_request_key`].
    requests: LazyMap<Request>,
    /// By the [`compute_key`] of each set digest that a channel has pinned.
    versions: LazyMap<VersionMoves>,
}

/// The earliest record of each promotion, by the promotion's id.
#[derive(Clone, Debug, Default, PartialEq)]
struct Request(BTreeMap<Hash, (Record, Promotion)>);

/// The team and the observed head of each promotion whose current version this is.
#[derive(Clone, Debug, Default, PartialEq)]
struct VersionMoves(BTreeSet<(String, Hash)>);

fn compute_key(channel_name: &str, hash: Hash) -> Hash {
    Hash::hash_parts(&[&hash.0, channel_name.as_bytes()])
}

/// The promotions without a write id must not share one entry, so each has its own id instead.
fn compute_request_key(promotion: &Promotion) -> Hash {
    let write_id = Some(promotion.write_id).filter(|id| *id != Hash::default());
    compute_key(&promotion.name, write_id.unwrap_or_else(|| promotion.compute_order().id))
}

fn iter_version_keys(promotion: &Promotion) -> impl Iterator<Item = Hash> {
    promotion.iter_versions().map(|it| compute_key(&promotion.name, it.version.set_digest))
}

impl Request {
    /// Returns whether the promotion is new.
    fn insert_promotion(&mut self, record: &Record, promotion: &Promotion) -> bool {
        let id = promotion.compute_order().id;
        let other_key = self.0.get(&id).map(|(other, _)| other.get_sort_key());
        if other_key.is_none_or(|key| record.get_sort_key() < key) {
            self.0.insert(id, (record.clone(), promotion.clone()));
        }
        other_key.is_none()
    }
}

impl DerivedValue for Request {
    fn replay_record(record: &Record, group: &mut Group<Self>) {
        if let Some(Operation::Promote(promotion)) = record.decode_operation()
            && let Some(request) =
                group.get_or_insert(compute_request_key(&promotion), Self::default)
        {
            request.insert_promotion(record, &promotion);
        }
    }
}

impl VersionMoves {
    fn insert_move(&mut self, promotion: &Promotion) {
        self.0.insert((promotion.team.clone(), promotion.observed_head));
    }
}

impl DerivedValue for VersionMoves {
    fn replay_record(record: &Record, group: &mut Group<Self>) {
        let Some(Operation::Promote(promotion)) = record.decode_operation() else { return };
        for (index, key) in iter_version_keys(&promotion).enumerate() {
            if let Some(moves) = group.get_or_insert(key, Self::default).filter(|_| index == 0) {
                moves.insert_move(&promotion);
            }
        }
    }
}

impl PromotionHistory {
    /// Returns whether the promotion is new.
    pub fn insert_promotion(&mut self, record: &Record, promotion: &Promotion) -> bool {
        for (index, key) in iter_version_keys(promotion).enumerate() {
            if index == 0 {
                self.versions
                    .get_or_insert(key, record, VersionMoves::default)
                    .insert_move(promotion);
            } else if self.versions.get(&key).is_none() {
                // The promotion of this previous version has not arrived.
                self.versions.get_or_insert(key, record, VersionMoves::default);
            }
        }
        let key = compute_request_key(promotion);
        self.requests
            .get_or_insert(key, record, Request::default)
            .insert_promotion(record, promotion)
    }

    pub fn derive_entries(&self, promotion: &Promotion) {
        self.requests.get(&compute_request_key(promotion));
        iter_version_keys(promotion).for_each(|key| _ = self.versions.get(&key));
    }

    pub fn list_caches(&mut self) -> [&mut dyn Cache; 2] {
        [&mut self.requests, &mut self.versions]
    }

    pub fn iter_promotions(&self) -> impl Iterator<Item = &(Record, Promotion)> {
        self.requests.iter_from(Hash::default()).flat_map(|(_, request)| request.0.values())
    }

    pub fn iter_request_promotions(
        &self,
        name: &str,
        write_id: Hash,
    ) -> impl Iterator<Item = &(Record, Promotion)> + use<'_> {
        let request = self.requests.get(&compute_key(name, write_id));
        let promotions = request.into_iter().flat_map(|request| request.0.values());
        promotions.filter(move |(_, promotion)| promotion.write_id == write_id)
    }

    pub fn get_version_moves(
        &self,
        name: &str,
        set_digest: Hash,
    ) -> Option<&BTreeSet<(String, Hash)>> {
        self.versions.get(&compute_key(name, set_digest)).map(|moves| &moves.0)
    }
}
