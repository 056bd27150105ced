//! Finds the versions whose tensors equal those of a new pool's base.

use std::{cmp::Reverse, io, sync::Arc};

use mergemesh_api::{ApiError, ErrorCode, PoolAddress};
use mergemesh_crdt::{BaseOrigin, Pool};
use mergemesh_protocol::BaseVersion;
use mergemesh_store::VersionLog;
use mergemesh_tensor::{ChunkSource, Layout};
use mergemesh_types::{BlobRef, Hash};

use super::model_hasher::ModelHasher;
use crate::{
    Node, OpenBlob, ResolvedVersion,
    service::{
        describe_missing_pool,
        upload::{UploadedFile, convert_disk_error, convert_ingest_error},
    },
    threads::run_and_wait,
};

/// An unnamed base is compared with this many of a pool's latest versions. Each costs a chunk's hash.
const MAX_LOGGED_VERSION_COUNT: usize = 10_000;
/// The fleet is asked for a version in this many pools, since each question uses up a rate limit.
/// As many histories are read.
pub(crate) const MAX_SEARCH_COUNT: usize = 16;

/// A base in canonical form.
pub(super) struct OpenBase {
    pub blob: BlobRef,
    pub layout: Layout,
    pub reader: Box<dyn ChunkSource + Send + Sync>,
}

struct HeldBase(OpenBlob);

impl ChunkSource for HeldBase {
    fn get_size(&self) -> u64 {
        self.0.get_reader().get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        self.0.get_reader().read_chunk(index, buffer)
    }
}

/// A pool that a base may be a version of.
struct Candidate {
    pool_id: Hash,
    is_deleted: bool,
}

impl Node {
    pub(super) async fn open_uploaded_base(
        &self,
        upload: &UploadedFile,
    ) -> Result<Arc<OpenBase>, ApiError> {
        let (disk, file) = (self.0.components.disk.clone(), upload.file);
        let open_base = move || {
            let (blob, reader) = (file.blob.get_payload(), Box::new(disk.blobs.open_reader(file)?));
            Ok(Arc::new(OpenBase { blob, layout: Layout::read(&*reader)?, reader }))
        };
        run_and_wait(open_base).await.map_err(convert_ingest_error)
    }

    pub(super) async fn open_pool_base(
        &self,
        address: &PoolAddress,
        pool_id: Hash,
    ) -> Result<Arc<OpenBase>, ApiError> {
        let layout = Layout::clone(&*self.load_base_layout(address, pool_id).await?);
        let blob = (self.read_state().core.get_pools().get_pool(&pool_id))
            .and_then(|pool| Some(pool.get_definition()?.base))
            .ok_or_else(|| describe_missing_pool(address))?;
        let reader = Box::new(HeldBase(self.open_payload(blob.hash).await?));
        Ok(Arc::new(OpenBase { blob, layout, reader }))
    }

    /// Lists the empty versions of the pools whose folds have resulted in `base`.
    fn list_equal_folds(&self, base: BlobRef) -> Vec<BaseVersion> {
        let core = &self.read_state().core;
        let pools = core.get_pools();
        let has_other_base = |pool_id: &Hash| {
            let creation = pools.get_pool(pool_id).and_then(|pool| pool.get_any_creation());
            creation.is_none_or(|(_, definition)| definition.base != base)
        };
        let folds = pools.iter_created().filter(|(pool_id, definition, _)| {
            definition.base == base
                && (pools.iter_origins(pool_id))
                    .any(|it| it.base_origin == BaseOrigin::Fold && has_other_base(&it.source_id))
        });
        let versions = folds.map(|(pool_id, definition, _)| BaseVersion {
            pool_id: *pool_id,
            set_digest: definition.compute_base_digest(),
            contributions: Default::default(),
        });
        versions.collect()
    }

    /// Lists the pools with another base of the same size: `source_id` and its ancestors, and then the
    /// others, each the latest first. A purged pool takes no retraction.
    fn list_base_candidates(&self, base: BlobRef, source_id: Option<Hash>) -> Vec<Candidate> {
        let core = &self.read_state().core;
        let pools = core.get_pools().iter_created().filter(|(_, definition, pool)| {
            definition.base.size == base.size
                && definition.base != base
                && !pool.lifecycle.is_purged()
        });
        let mut related_ids =
            source_id.map(|id| core.get_pools().list_ancestor_ids(&id)).unwrap_or_default();
        related_ids.extend(source_id);
        let mut pools = Vec::from_iter(pools);
        pools.sort_by_key(|(id, _, pool)| {
            let time_ms = pool.get_any_creation().map(|(record, _)| record.get_timestamp_ms());
            Reverse((related_ids.contains(id), time_ms))
        });
        let create_candidate = |(id, _, pool): (&Hash, _, &Pool)| Candidate {
            pool_id: *id,
            is_deleted: pool.is_deleted(),
        };
        pools.into_iter().map(create_candidate).collect()
    }

    /// Returns the version and its model hash, if this node has served, pinned or logged it.
    async fn find_local_version(
        &self,
        &Candidate { pool_id, is_deleted }: &Candidate,
        set_digest: Hash,
    ) -> Option<(BaseVersion, Hash)> {
        let (contributions, model_hash) = if is_deleted {
            let entry = self.search_history(pool_id, move |log| log.read_version(&set_digest));
            entry
                .await
                .map(|(publication, contributions)| (contributions, publication.model_hash))?
        } else {
            let description = self.find_local_description(pool_id, set_digest).await?;
            (description.contributions, description.model_hash)
        };
        Some((BaseVersion { pool_id, set_digest, contributions }, model_hash))
    }

    /// Lists the version `set_digest` of each candidate that has it, with its model hash.
    async fn list_named_versions(
        &self,
        candidates: &[Candidate],
        set_digest: Hash,
    ) -> Result<Vec<(BaseVersion, Hash)>, ApiError> {
        let mut versions = Vec::new();
        for candidate in candidates {
            versions.extend(self.find_local_version(candidate, set_digest).await);
        }
        let mut existing = candidates.iter().filter(|it| !it.is_deleted).take(MAX_SEARCH_COUNT);
        while let Some(&Candidate { pool_id, .. }) = existing.next().filter(|_| versions.is_empty())
        {
            match self.describe_digest(pool_id, set_digest).await {
                Ok(it) => versions.push((
                    BaseVersion { pool_id, set_digest, contributions: it.contributions },
                    it.model_hash,
                )),
                Err(error)
                    if matches!(
                        error.code,
                        ErrorCode::VersionNotFound | ErrorCode::PoolNotFound
                    ) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(versions)
    }

    /// Returns the version with contributions that the pool serves, and its model hash.
    fn find_served_version(&self, pool_id: Hash) -> Option<(BaseVersion, Hash)> {
        let served = self.read_state().pools.get(&pool_id)?.get_served().cloned()?;
        let ResolvedVersion { description, .. } = ResolvedVersion::for_published(pool_id, &served);
        let (set_digest, contributions) = (description.set_digest, description.contributions);
        (!contributions.is_empty())
            .then_some((BaseVersion { pool_id, set_digest, contributions }, description.model_hash))
    }

    /// Lists the set digests and the model hashes of the pool's latest versions with contributions.
    async fn list_logged_versions(&self, pool_id: Hash) -> Result<Vec<(Hash, Hash)>, ApiError> {
        let list_entries =
            |log: &mut VersionLog| log.list_entries(u64::MAX, MAX_LOGGED_VERSION_COUNT, |_| true);
        let entries = self.read_history(pool_id, list_entries).await?.into_iter();
        let publications = entries.filter(|it| it.contribution_count > 0).map(|it| it.publication);
        Ok(publications.map(|it| (it.set_digest, it.model_hash)).collect())
    }

    fn is_empty_version(&self, set_digest: &Hash) -> bool {
        let core = &self.read_state().core;
        core.get_pools().iter_created().any(|(_, it, _)| it.compute_base_digest() == *set_digest)
    }

    /// Returns whether a pool that `base` may come from has the version `set_digest`.
    pub(super) async fn is_known_version(
        &self,
        base: BlobRef,
        set_digest: Hash,
        source_id: Hash,
    ) -> Result<bool, ApiError> {
        let candidates = self.list_base_candidates(base, Some(source_id));
        Ok(self.is_empty_version(&set_digest)
            || !self.list_named_versions(&candidates, set_digest).await?.is_empty())
    }

    /// Lists the versions that equal `base`: folded ones, or else those that are served, are in this
    /// node's histories or have `named_digest`. `source_id` is the source of a fork.
    pub(super) async fn list_base_versions(
        &self,
        base: &Arc<OpenBase>,
        named_digest: Option<Hash>,
        source_id: Option<Hash>,
    ) -> Result<Vec<BaseVersion>, ApiError> {
        let mut versions = self.list_equal_folds(base.blob);
        if !versions.is_empty() {
            return Ok(versions);
        }
        let (candidates, mut found) = (self.list_base_candidates(base.blob, source_id), Vec::new());
        if let Some(set_digest) = named_digest.filter(|it| !self.is_empty_version(it)) {
            found = self.list_named_versions(&candidates, set_digest).await?;
        }
        // The name may be that of the version from which the base was trained.
        found.extend(candidates.iter().filter_map(|it| self.find_served_version(it.pool_id)));
        let mut histories = Vec::new();
        for candidate in candidates.iter().take(MAX_SEARCH_COUNT) {
            histories.push(self.list_logged_versions(candidate.pool_id).await?);
        }
        if found.is_empty() && histories.iter().all(Vec::is_empty) {
            return Ok(versions);
        }
        let base = base.clone();
        let compare_hashes = move || {
            let mut hasher = ModelHasher::new(&*base.reader, &base.layout)?;
            let mut is_equal =
                |set_digest: &Hash, model_hash| hasher.compute_model_hash(set_digest) == model_hash;
            found.retain(|(version, model_hash)| is_equal(&version.set_digest, *model_hash));
            let digests = histories
                .into_iter()
                .map(|entries| Some(entries.into_iter().find(|it| is_equal(&it.0, it.1))?.0));
            io::Result::Ok((Vec::from_iter(digests), found))
        };
        let (logged_digests, mut found) =
            run_and_wait(compare_hashes).await.map_err(convert_disk_error)?;
        for (candidate, set_digest) in candidates.iter().zip(logged_digests) {
            let Some(set_digest) = set_digest else { continue };
            found.extend(self.find_local_version(candidate, set_digest).await);
        }
        for (version, _) in found {
            if versions.iter().all(|it| it.pool_id != version.pool_id) {
                versions.push(version);
            }
        }
        Ok(versions)
    }
}
