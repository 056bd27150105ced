//! The bases and the versions of a pool's ancestors, from which a late checkpoint has started.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use mergemesh_api::{Ancestor, ApiError, ErrorCode, PoolAddress, PoolSummary};
use mergemesh_client::{BaseReference, Client, ClientError};
use mergemesh_merge::compute_set_digest;
use mergemesh_types::Hash;

use super::{
    Parent, download_parent, find_model_hash, is_unavailable_version, resolve_digest,
    selection::is_digest_prefix,
};
use crate::{client::upload::BASE_DIRECTORY, prepare::create_cache_directory};

#[derive(PartialEq)]
pub struct PoolBases {
    /// The digest of the pool's version without contributions.
    pub base_digest: Hash,
    pub base_hash: Hash,
    ancestors: Vec<Ancestor>,
}

fn compute_base_digest(ancestor: &Ancestor) -> Hash {
    compute_set_digest(&ancestor.recipe_hash, &[])
}

impl PoolBases {
    pub fn from_summary(summary: &PoolSummary) -> Result<Self, ClientError> {
        Ok(Self {
            base_digest: compute_set_digest(&summary.recipe_hash, &[]),
            base_hash: BaseReference::from_summary(summary)?.hash,
            ancestors: summary.ancestors.clone(),
        })
    }

    pub(super) fn has_ancestors(&self) -> bool {
        !self.ancestors.is_empty()
    }

    /// Returns whether an ancestor has another base, from which a checkpoint may have started.
    pub(super) fn has_earlier_base(&self) -> bool {
        self.ancestors.iter().any(|it| it.base_hash != self.base_hash)
    }

    /// Returns whether a fold has changed an ancestor's base, and so may contain a run of any slot.
    pub(super) fn has_folded_training(&self) -> bool {
        self.ancestors.iter().any(|it| it.folded_base_hash.is_some_and(|hash| hash != it.base_hash))
    }

    /// Lists the folds that have changed a base other than the pool's, the latest first.
    pub fn list_folds(&self) -> Vec<Ancestor> {
        let is_fold = |it: &&Ancestor| {
            it.folded_base_hash.is_some_and(|hash| hash != it.base_hash)
                && it.base_hash != self.base_hash
        };
        self.ancestors.iter().filter(is_fold).cloned().collect()
    }

    /// Iterates over the digests of the versions whose tensors are a base's, with that base's hash.
    fn iter_bases(&self) -> impl Iterator<Item = (Hash, Hash)> {
        let empty = self.ancestors.iter().map(|it| (compute_base_digest(it), it.base_hash));
        let folded =
            self.ancestors.iter().filter_map(|it| Some((it.set_digest, it.folded_base_hash?)));
        [(self.base_digest, self.base_hash)].into_iter().chain(empty).chain(folded)
    }

    pub(super) fn find_base_hash(&self, set_digest: Hash) -> Option<Hash> {
        self.iter_bases().find(|(digest, _)| *digest == set_digest).map(|(_, hash)| hash)
    }

    /// Returns one digest for all versions that equal the same base.
    pub(super) fn normalize_digest(&self, set_digest: Hash) -> Hash {
        let base_hash = self.find_base_hash(set_digest);
        self.iter_bases().find(|(_, hash)| Some(*hash) == base_hash).map_or(set_digest, |it| it.0)
    }

    /// Returns the digest of the version that was folded into the pool's base.
    pub(super) fn find_folded_digest(&self) -> Option<Hash> {
        let fold = self.ancestors.iter().find(|it| it.folded_base_hash == Some(self.base_hash));
        fold.filter(|it| it.base_hash != self.base_hash).map(|it| it.set_digest)
    }

    /// Returns the digest of the base of the ancestors with the name `text`. Fails if their bases differ.
    pub(super) fn find_named_base(&self, text: &str) -> Result<Option<Hash>> {
        let named = Vec::from_iter(self.ancestors.iter().filter(|it| it.pool == text));
        if named.iter().any(|it| it.base_hash != named[0].base_hash) {
            let digests =
                Vec::from_iter(named.iter().map(|it| compute_base_digest(it).to_string()));
            let message = format!(
                "--parent {text} is ambiguous, since ancestors with different bases have that name; give --parent the digest of the start. Their bases are, the latest first: {}",
                digests.join(", ")
            );
            bail!(ApiError::new(ErrorCode::Conflict, message));
        }
        Ok(named.first().copied().map(compute_base_digest))
    }

    /// Returns the model hash of a version of `pool` or of an existing ancestor, like [`find_model_hash`].
    pub(super) async fn find_model_hash(
        &self,
        client: &Client,
        pool: &PoolAddress,
        set_digest: Hash,
    ) -> Result<Result<Hash, ErrorCode>> {
        for pool in [pool.clone()].into_iter().chain(self.iter_existing()) {
            match find_model_hash(client, &pool, set_digest).await? {
                Err(ErrorCode::VersionNotFound) => {}
                result => return Ok(result),
            }
        }
        Ok(Err(ErrorCode::VersionNotFound))
    }

    /// Lists the digests of the other bases whose pools may have received a push with the parent
    /// `set_digest`, the latest first.
    pub(super) async fn list_later_bases(
        &self,
        client: &Client,
        pool: &PoolAddress,
        set_digest: Hash,
    ) -> Result<Vec<Hash>> {
        let base_hash = self.find_base_hash(set_digest);
        let count = match self.ancestors.iter().rposition(|it| Some(it.base_hash) == base_hash) {
            Some(index) => index + 1,
            None if !self.has_earlier_base() => 0,
            None => match find_model_hash(client, pool, set_digest).await? {
                Err(ErrorCode::VersionNotFound) => self.ancestors.len(),
                _ => 0,
            },
        };
        let mut base_hashes = BTreeSet::from([self.base_hash]);
        let others = self.ancestors[..count].iter().filter(|it| base_hashes.insert(it.base_hash));
        Ok(others.map(compute_base_digest).collect())
    }

    fn iter_existing(&self) -> impl Iterator<Item = PoolAddress> {
        self.ancestors.iter().filter(|it| !it.deleted).map(Ancestor::get_address)
    }

    /// Returns the digest of an ancestor's version that starts with `prefix`.
    pub(super) async fn expand_prefix(&self, client: &Client, prefix: &str) -> Option<Hash> {
        if let Some((digest, _)) = self.iter_bases().find(|it| is_digest_prefix(prefix, it.0)) {
            return Some(digest);
        }
        for pool in self.iter_existing() {
            let digest = resolve_digest(client, &pool, prefix).await.ok();
            if digest.is_some_and(|it| is_digest_prefix(prefix, it)) {
                return digest;
            }
        }
        None
    }

    /// Downloads a version of `pool` or of one of its ancestors.
    pub(super) async fn download_version(
        &self,
        client: &Client,
        pool: &PoolAddress,
        set_digest: Hash,
    ) -> Result<Parent> {
        if let Some(base_hash) = self.find_base_hash(set_digest) {
            let directory = create_cache_directory()?.join(BASE_DIRECTORY);
            let path = client.fetch_ancestor_base(pool, base_hash, &directory).await?;
            return Parent::open(set_digest, &path);
        }
        let mut first_error = None;
        for pool in [pool.clone()].into_iter().chain(self.iter_existing()) {
            match download_parent(client, &pool, set_digest).await {
                Err(error) if is_unavailable_version(&error) => {
                    _ = first_error.get_or_insert(error)
                }
                result => return result,
            }
        }
        if let Some(Ancestor { pool: name, .. }) = self.ancestors.iter().find(|it| it.deleted) {
            let message = format!(
                "no existing pool can supply version {set_digest}, and ancestor {name} is deleted; restore it, or pass --parent PATH@{set_digest} with a pulled copy"
            );
            bail!(ApiError::new(ErrorCode::VersionGone, message));
        }
        Err(first_error.expect("the pool itself was tried"))
    }
}
