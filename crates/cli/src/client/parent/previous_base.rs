//! Refuses a checkpoint of another pool's base, if this pool's base is a version of that pool. Its
//! delta would cancel that version's contributions.

use std::{collections::HashSet, io, ops::Range, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use futures::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join_all},
    stream,
};
use mergemesh_api::{Ancestor, ApiError, ErrorCode, LogParameters, ParentResponse, PoolAddress};
use mergemesh_checkpoint::{Sample, SampledCheckpoint};
use mergemesh_client::{BaseReference, Client, ClientError};
use mergemesh_codec::compute_payload_hash;
use mergemesh_merge::create_model_layout;
use mergemesh_tensor::{CheckpointReader, ChunkSource, Layout};
use mergemesh_types::{Hash, get_chunk_range};
use tokio::{task::spawn_blocking, time::timeout};

use super::{find_model_hash, lineage::describe_unknown_round};

const CONCURRENT_REQUEST_COUNT: usize = 16;
/// Another pool's base may be pending on the node, which must not block this pool's pushes.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A node may have to ask its peers for the base of each deleted round.
const MAX_DELETED_FOLD_COUNT: usize = 4;
/// Each compared version costs one hash of the whole model.
const MAX_HASHED_SIZE: u64 = 16 << 30;
const MAX_HASHED_VERSION_COUNT: u64 = 1000;

/// The model file of a version whose tensors equal those of `base`.
struct ModelFile<'a> {
    layout: Layout,
    base: &'a CheckpointReader,
}

impl ChunkSource for ModelFile<'_> {
    fn get_size(&self) -> u64 {
        self.layout.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        let Range { start, end } = get_chunk_range(self.get_size(), index);
        buffer.resize((end - start) as usize, 0);
        let header = self.layout.get_header().get(start as usize..).unwrap_or_default();
        let header_size = header.len().min(buffer.len());
        buffer[..header_size].copy_from_slice(&header[..header_size]);
        if header_size < buffer.len() {
            let offset = start + header_size as u64 + self.base.get_size() - self.get_size();
            self.base.read_unverified(offset, &mut buffer[header_size..])?;
        }
        Ok(buffer)
    }
}

/// The base of the pool that receives a push.
pub struct PoolBase {
    pub reference: BaseReference,
    pub layout: Layout,
    /// The model that the push subtracts: this base, or a version of its pool.
    pub reader: Arc<CheckpointReader>,
    /// The mark in its config.
    pub mark: Option<Hash>,
    /// See [`super::MarkCheck::declared_digest`].
    pub declared_digest: Option<Hash>,
    /// The ancestors whose versions were folded, the latest first.
    pub folds: Vec<Ancestor>,
}

fn describe_reverted_version(
    set_digest: Hash,
    name: &str,
    declared_digest: Option<Hash>,
) -> ApiError {
    let parent = declared_digest.map_or("base".to_owned(), |it| it.to_string());
    let message = format!(
        "the pool's base contains version {set_digest} of pool {name}, but the input seems to be trained from the base of {name}, so its delta would cancel that version's contributions; name its start with --parent, which takes the name of an ancestor or PATH@DIGEST of a pulled copy, or push it to {name}. If it started from this pool's base, pass --parent {parent}"
    );
    ApiError::new(ErrorCode::InvalidPayload, message)
}

impl PoolBase {
    /// Samples the base `other`, which has this layout, at the positions of `delta`.
    async fn fetch_sample(
        &self,
        client: &Client,
        other: &BaseReference,
        delta: &Sample,
    ) -> Result<Sample, ClientError> {
        let requests = stream::iter(delta.list_byte_ranges(&self.layout))
            .map(|range| client.fetch_base_range(other, range));
        let runs: Vec<_> = requests.buffered(CONCURRENT_REQUEST_COUNT).try_collect().await?;
        Ok(delta.decode_byte_ranges(&self.layout, &runs))
    }

    /// Samples the base of `pool`, if it has this layout, and is neither this base nor that of a fold.
    async fn fetch_other_sample(
        &self,
        client: &Client,
        pool: &PoolAddress,
        delta: &Sample,
    ) -> Result<Option<Sample>> {
        let other = client.get_base_reference(pool).await?;
        if other.hash == self.reference.hash
            || self.folds.iter().any(|it| it.base_hash == other.hash && !it.deleted)
            || client.fetch_base_layout(&other).await? != self.layout
        {
            return Ok(None);
        }
        Ok(Some(self.fetch_sample(client, &other, delta).await?))
    }

    /// Samples the bases of the existing folds and of the latest deleted ones. The fold that has
    /// resulted in this base gives `None` only if no node retains its base, and the others at any error.
    async fn fetch_fold_samples(
        &self,
        client: &Client,
        delta: &Sample,
    ) -> Result<Vec<(&Ancestor, Option<Sample>)>> {
        let (existing, deleted): (Vec<_>, Vec<_>) = self.folds.iter().partition(|it| !it.deleted);
        let folds = existing.into_iter().chain(deleted.into_iter().take(MAX_DELETED_FOLD_COUNT));
        let requests = folds.map(async |fold| {
            let base = self.reference.for_ancestor(fold.base_hash);
            let request = self.fetch_sample(client, &base, delta);
            if !self.is_previous_round(fold) {
                return Ok((
                    fold,
                    timeout(SAMPLE_TIMEOUT, request).await.ok().and_then(Result::ok),
                ));
            }
            match request.await {
                Err(error) if error.get_code() == Some(ErrorCode::VersionGone) => Ok((fold, None)),
                result => Ok((fold, Some(result?))),
            }
        });
        try_join_all(requests).await
    }

    fn is_previous_round(&self, fold: &Ancestor) -> bool {
        fold.folded_base_hash == Some(self.reference.hash)
    }

    /// Returns the version of `pool` that this base's mark names, or a recent one with its bytes.
    /// The canonical form of a base omits the digest that its header had.
    async fn find_version(&self, client: &Client, pool: &PoolAddress) -> Result<Option<Hash>> {
        if let Some(mark) = self.mark
            && find_model_hash(client, pool, mark).await? != Err(ErrorCode::VersionNotFound)
        {
            return Ok(Some(mark));
        }
        let mut versions = client.get_version_page(pool, &LogParameters::default()).await?.versions;
        let mut digests = HashSet::new();
        versions.retain(|it| it.contribution_count > 0 && digests.insert(it.set_digest));
        let max_count = MAX_HASHED_SIZE.div_ceil(self.reader.get_size());
        versions.truncate(max_count.min(MAX_HASHED_VERSION_COUNT) as usize);
        for version in versions {
            let base = self.reader.clone();
            let layout = create_model_layout(&self.layout, &version.set_digest)?;
            let compute_hash = move || compute_payload_hash(&ModelFile { layout, base: &base }, 0);
            if version.model_hash == Some(spawn_blocking(compute_hash).await??) {
                return Ok(Some(version.set_digest));
            }
        }
        Ok(None)
    }

    /// Fails if this base is a version of another pool, and `delta` reverts it to that pool's base, or
    /// if the data for that comparison is deleted. A checkpoint that continues one of the folded
    /// samples of `response` reverts only the version's other contributions.
    pub(super) async fn check_previous_base(
        &self,
        client: &Client,
        delta: &Sample,
        response: ParentResponse,
    ) -> Result<()> {
        let folded_deltas =
            Vec::from_iter(response.folded_samples.into_iter().map(Sample::from_iter));
        let base_sample = Sample::read(&*self.reader, self.reader.get_layout())?;
        let checkpoint = SampledCheckpoint::new(base_sample, delta);
        let is_reverted_to = |other_base: &Sample| {
            let comparison = checkpoint.compare_with(other_base);
            // Together, the team's deltas may explain the whole version.
            let reverts_others = |folded_delta: &[Sample]| {
                let mut comparison = comparison.clone();
                comparison.exclude_deltas(folded_delta);
                comparison.contains_model_once()
            };
            comparison.contains_model_once() || folded_deltas.chunks(1).any(reverts_others)
        };
        let mut lacks_evidence = response.lacks_folded_payload;
        for (fold, sample) in self.fetch_fold_samples(client, delta).await? {
            match sample {
                Some(sample) if is_reverted_to(&sample) => {
                    bail!(describe_reverted_version(
                        fold.set_digest,
                        &fold.pool,
                        self.declared_digest
                    ));
                }
                Some(_) => {}
                None => lacks_evidence |= self.is_previous_round(fold),
            }
        }
        // A job restores its latest checkpoint, which is of this round once its slot has one.
        if lacks_evidence && !response.has_run_from_base && self.declared_digest.is_none() {
            let cause = "its weights may have been restored after the pull (the node cannot compare it with an earlier round, whose base or folded delta is deleted)";
            bail!(describe_unknown_round("the checkpoint", cause));
        }
        let find_reverted_version = async |pool: PoolAddress| {
            // An error of another pool only weakens the check.
            let request = self.fetch_other_sample(client, &pool, delta);
            let sample = timeout(SAMPLE_TIMEOUT, request).await.ok()?.ok()?;
            sample.filter(is_reverted_to)?;
            self.find_version(client, &pool).await.ok()?
        };
        let mut pools = client.list_pools().await?.pools;
        pools.retain(|pool| pool.base_size == self.layout.get_size());
        let searches = pools.iter().map(|pool| find_reverted_version(pool.get_address()));
        for (pool, version) in pools.iter().zip(join_all(searches).await) {
            if let Some(set_digest) = version {
                bail!(describe_reverted_version(set_digest, &pool.pool, self.declared_digest));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use mergemesh_types::CHUNK_SIZE;

    use super::*;

    #[test]
    fn a_model_file_of_several_chunks_has_the_hash_of_its_bytes() {
        let size = 2 * CHUNK_SIZE + 12;
        let json =
            format!(r#"{{"w":{{"dtype":"U8","shape":[{size}],"data_offsets":[0,{size}]}}}}"#);
        let data = Vec::from_iter((0..size).map(|index| (index % 251) as u8));
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, [&json.len().to_le_bytes(), json.as_bytes(), &data].concat()).unwrap();
        let base = CheckpointReader::open(&[file.path()]).unwrap();
        let layout = create_model_layout(base.get_layout(), &Hash::hash_bytes(b"1")).unwrap();
        let expected = compute_payload_hash(&[layout.get_header(), &data].concat(), 0).unwrap();
        assert_eq!(compute_payload_hash(&ModelFile { layout, base: &base }, 0).unwrap(), expected);
    }
}
