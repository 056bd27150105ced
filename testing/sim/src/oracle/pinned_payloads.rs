//! The replaced payloads of pins and channels, which only a write's need for space may evict.

use std::collections::BTreeSet;

use mergemesh_types::Hash;

use super::{Ledger, ledger::Tag};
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

    /// Returns whether a manifest that the node has read, and still holds, has the contribution.
    pub(super) fn is_known_as_pinned(&self, node: usize, ledger: &Ledger, tag: Tag) -> bool {
        let Some(process) = &self.hosts[node].process else { return false };
        iter_manifests(ledger, tag.pool_id).any(|hash| {
            process.observation.read_manifests.contains(&hash)
                && process.get_file(hash).is_some()
                && self.has_contribution(&hash, tag)
        })
    }

    /// Returns the replaced payloads of channels' current versions, which every node must fetch if
    /// some node has them and their manifest.
    pub(super) fn list_channel_payloads(&self, ledger: &Ledger) -> BTreeSet<Hash> {
        let is_available = |hash| self.hosts.iter().any(|host| host.disk.has_intact_copy(hash));
        let mut hashes = BTreeSet::new();
        for (pool_id, _) in ledger.iter_pools().filter(|(id, _)| !ledger.requires_upgrade(id)) {
            for (_, channel) in ledger.iter_channels(&pool_id) {
                let manifest_hash = channel.get_head().1.current.version.manifest.hash;
                let tags = ledger.iter_replaced(pool_id).filter(|tag| {
                    self.has_contribution(&manifest_hash, *tag)
                        && is_available(manifest_hash)
                        && is_available(tag.payload_hash)
                });
                hashes.extend(tags.map(|tag| tag.payload_hash));
            }
        }
        hashes
    }
}
