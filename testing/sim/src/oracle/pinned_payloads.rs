//! The replaced payloads of pins and channels, which every node keeps.

use std::collections::BTreeSet;

use mergemesh_types::Hash;

use super::{Ledger, durability::Subject, ledger::Tag};
use crate::world::World;

/// Iterates over the manifest hashes of the pool's pins and channels.
pub(super) fn iter_manifests(ledger: &Ledger, pool_id: Hash) -> impl Iterator<Item = Hash> {
    let versions = ledger.iter_channels(&pool_id).flat_map(|(_, channel)| channel.iter_pinned());
    (versions.map(|(.., version)| version.manifest.hash))
        .chain(ledger.pins.iter_live(pool_id).map(|(_, [manifest_hash, _])| manifest_hash))
}

impl World {
    fn has_contribution(&self, manifest_hash: &Hash, tag: Tag) -> bool {
        let contribution_ids = self.workload.manifests.get(manifest_hash);
        contribution_ids.is_some_and(|ids| ids.contains(&tag.get_contribution_id()))
    }

    pub(super) fn is_pinned(&self, ledger: &Ledger, tag: Tag) -> bool {
        iter_manifests(ledger, tag.pool_id).any(|hash| self.has_contribution(&hash, tag))
    }

    /// Returns the manifest hashes and the contributions of the pool's pinned versions, by the
    /// records of `node`.
    pub fn read_pinned_manifests(
        &self,
        node: usize,
        pool_id: Hash,
    ) -> (BTreeSet<Hash>, BTreeSet<Hash>) {
        let processes = self.hosts[node].process.iter();
        let hashes = processes.flat_map(|it| iter_manifests(&it.observation.ledger, pool_id));
        let hashes = BTreeSet::from_iter(hashes);
        let manifests = hashes.iter().filter_map(|hash| self.workload.manifests.get(hash));
        let contribution_ids = manifests.flat_map(|ids| ids.iter().copied()).collect();
        (hashes, contribution_ids)
    }

    /// Lists what a restore of the pool must save.
    pub(super) fn list_pool_content(&self, ledger: &Ledger, pool_id: Hash) -> Vec<Subject> {
        let pinned = ledger.iter_replaced(pool_id).filter(|tag| self.is_pinned(ledger, *tag));
        Subject::list_content(ledger, pool_id)
            .into_iter()
            .chain(pinned.map(Subject::Push))
            .collect()
    }

    /// Iterates over the replaced payloads that a pin or a channel of the pool has, unless its
    /// manifest is lost. Every node must fetch them, or raise the alarm.
    pub(super) fn iter_pinned_payloads(
        &self,
        ledger: &Ledger,
        pool_id: Hash,
    ) -> impl Iterator<Item = Hash> {
        let is_available = |hash: &Hash| self.hosts.iter().any(|it| it.disk.has_intact_copy(*hash));
        let manifests: Vec<_> = iter_manifests(ledger, pool_id).filter(is_available).collect();
        (ledger.iter_replaced(pool_id))
            .filter(move |tag| manifests.iter().any(|hash| self.has_contribution(hash, *tag)))
            .map(|tag| tag.payload_hash)
    }

    /// Returns those of all pools that some node has.
    pub(super) fn list_pinned_payloads(&self, ledger: &Ledger) -> BTreeSet<Hash> {
        let pools = ledger.iter_pools().filter(|(id, _)| !ledger.requires_upgrade(id));
        (pools.flat_map(|(pool_id, _)| self.iter_pinned_payloads(ledger, pool_id)))
            .filter(|hash| self.hosts.iter().any(|host| host.disk.has_intact_copy(*hash)))
            .collect()
    }
}
