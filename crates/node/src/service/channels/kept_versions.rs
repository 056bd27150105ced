//! The channels and pins that keep a contribution after its retraction.

use std::collections::BTreeSet;

use mergemesh_api::{KeptVersion, KeptVersionKind};
use mergemesh_crdt::PinnedVersion;
use mergemesh_types::Hash;

use crate::Node;

impl Node {
    /// Lists the named versions that have one of `contribution_ids`, or whose manifests this node
    /// has not read. It reads no file, since a retraction waits for no transfer.
    pub(crate) fn list_kept_versions(
        &self,
        pool_id: &Hash,
        contribution_ids: &[Hash],
    ) -> Vec<KeptVersion> {
        let core = &self.read_state().core;
        let Some(pool) =
            core.get_pools().get_pool(pool_id).filter(|_| !contribution_ids.is_empty())
        else {
            return Vec::new();
        };
        let matches = core.match_pinned_manifests(pool_id, contribution_ids);
        let mut versions = BTreeSet::new();
        let mut add_version = |kind, name: &str, version: PinnedVersion| {
            let is_match = matches.get(&version.manifest.get_payload_id());
            if is_match != Some(&false) {
                let (name, set_digest) = (name.to_owned(), version.set_digest);
                versions.insert(KeptVersion {
                    kind,
                    name,
                    set_digest,
                    confirmed: is_match.is_some(),
                });
            }
        };
        for pin in pool.pins.iter_live() {
            add_version(KeptVersionKind::Pin, &pin.name, pin.get_version());
        }
        for (name, channel) in pool.channels.iter_channels() {
            let current_digest = channel.get_head().1.current.version.set_digest;
            for (_, version) in channel.iter_pinned() {
                let kind = match version.set_digest == current_digest {
                    true => KeptVersionKind::Channel,
                    false => KeptVersionKind::ChannelHistory,
                };
                add_version(kind, name, version);
            }
        }
        versions.into_iter().collect()
    }
}
