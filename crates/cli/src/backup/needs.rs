//! Which payloads a backup needs for a set of records.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use mergemesh_crdt::{BlobUse, Pools};
use mergemesh_protocol::PermanentBlobs;
use mergemesh_types::{Contribution, Hash, PayloadId};

/// The variants are in ascending strength.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// Only a fold or an earlier version of a channel has it. No command unpins those, so its loss must
    /// not block every backup.
    History,
    /// Only a rollback to a pin or to a channel's current version needs it.
    Rollback,
    /// It is a base, a live or inactive payload, or a file of a pin or a channel's current version.
    Pool,
}

/// The contribution ids of pinned versions, by the hash of their manifest.
#[derive(Default)]
pub struct VersionManifests(HashMap<Hash, Vec<Hash>>);

impl VersionManifests {
    /// Reads those of `pools` that it lacks. `read_bytes` returns `None` for one that is unavailable.
    pub async fn read_manifests(
        &mut self,
        pools: &Pools,
        read_bytes: impl AsyncFn(Hash) -> Result<Option<Vec<u8>>>,
    ) -> Result<()> {
        for version in pools.iter_existing().flat_map(|(.., pool)| pool.iter_unpurged_versions()) {
            let hash = version.manifest.hash;
            if !self.0.contains_key(&hash)
                && let Some(bytes) = read_bytes(hash).await?
            {
                let contributions: Vec<Contribution> =
                    postcard::from_bytes(&bytes).unwrap_or_default();
                self.0.insert(hash, contributions.iter().map(|it| it.contribution_id).collect());
            }
        }
        Ok(())
    }

    fn index_versions<'a>(
        &self,
        pools: &'a Pools,
        is_included: impl Fn(&Hash) -> bool,
    ) -> PermanentBlobs<'a> {
        let manifests = self.0.iter().filter(|(hash, _)| is_included(hash));
        PermanentBlobs::new(pools, manifests.map(|(hash, ids)| (PayloadId(*hash), ids.clone())))
    }

    pub fn find_permanent_blobs<'a>(&self, pools: &'a Pools) -> PermanentBlobs<'a> {
        self.index_versions(pools, |_| true)
    }

    /// Lists the blobs that every node fetches, by payload hash.
    pub fn list_needs(&self, pools: &Pools) -> BTreeMap<Hash, Need> {
        let is_current =
            |hash: &Hash| pools.iter_existing().any(|(.., pool)| pool.is_pinned_as_current(hash));
        let mut needs = BTreeMap::new();
        let mut add_need = |hash, need: Need| {
            let strongest = needs.entry(hash).or_insert(need);
            *strongest = need.max(*strongest);
        };
        let pinned_ids = self.find_permanent_blobs(pools).list_pinned_payloads();
        pinned_ids.into_iter().for_each(|id| add_need(id.0, Need::History));
        let rollback_ids = self.index_versions(pools, is_current).list_rollback_payloads();
        rollback_ids.into_iter().for_each(|id| add_need(id.0, Need::Rollback));
        for (.., pool) in pools.iter_existing() {
            let hashes = pool.iter_blobs().map(|blob| blob.hash);
            for hash in hashes.filter(|hash| pools.get_blob_use(hash) != BlobUse::Unused) {
                let is_earlier = pool.is_pinned(&hash)
                    && !pool.is_pinned_as_current(&hash)
                    && !pool.contributions.is_required(&hash)
                    && pool.get_definition().is_some_and(|it| it.base.hash != hash);
                add_need(hash, if is_earlier { Need::History } else { Need::Pool });
            }
        }
        needs
    }
}

/// Names the payload and an existing pool that needs it.
pub fn describe_payload(pools: &Pools, hash: &Hash) -> String {
    let mut users = pools.iter_existing().filter(|(.., pool)| {
        pool.contributions.get_saved(hash).is_some() || pool.iter_blobs().any(|it| it.hash == *hash)
    });
    match users.next() {
        Some((_, definition, _)) => format!("{hash} of pool {}", definition.name),
        None => hash.to_string(),
    }
}
