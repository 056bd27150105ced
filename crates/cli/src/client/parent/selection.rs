//! Resolves the text of `--parent` to the version that it names now.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use mergemesh_api::{ApiError, ErrorCode, PinState, PoolAddress, VersionSelector};
use mergemesh_checkpoint::CheckpointError;
use mergemesh_client::{Client, hash_file};
use mergemesh_codec::compute_payload_hash;
use mergemesh_types::Hash;

use super::{
    Parent, PoolBases, find_model_hash, find_pulled_model, is_in_snapshot, is_unavailable_version,
    resolve_digest,
};
use crate::client::prefix::MIN_PREFIX_LENGTH;

const BASE_NAME: &str = "base";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ParentKind {
    Base,
    /// A digest, a prefix of one, or `PATH@DIGEST`.
    Digest,
    /// A pin that has named one version, an ancestor's name, or a snapshot in the Hub's cache.
    Constant,
    /// A directory, a channel or a reused pin, which may have had another version at the training's start.
    Movable,
}

/// The version that `--parent` names.
pub struct Selection {
    pub text: String,
    pub kind: ParentKind,
    pub set_digest: Hash,
    /// The output of a `pull`, if `text` has its path.
    pub local_copy: Option<Parent>,
}

pub(super) fn create_refusal(message: String) -> ApiError {
    ApiError::new(ErrorCode::InvalidParameter, message)
}

/// The minimum length excludes a short channel name that consists of hexadecimal digits.
pub(super) fn is_digest_prefix(text: &str, set_digest: Hash) -> bool {
    text.len() >= MIN_PREFIX_LENGTH
        && set_digest.to_string().starts_with(&text.to_ascii_lowercase())
}

/// Fails if `base` is also the name of a version with contributions.
async fn check_base_name(client: &Client, pool: &PoolAddress, base_digest: Hash) -> Result<()> {
    let (channels, pins) = tokio::try_join!(client.list_channels(pool), client.list_pins(pool))?;
    let pins = pins.pins.iter().filter(|pin| pin.state != PinState::Unpinned);
    let mut versions: Vec<_> = (pins.map(|pin| (&pin.name, "pin", pin.set_digest)))
        .chain(channels.channels.iter().map(|entry| (&entry.name, "channel", entry.set_digest)))
        .filter_map(|(name, noun, set_digest)| (name == BASE_NAME).then_some((noun, set_digest)))
        .collect();
    // A version that this pool does not know may be its base.
    if let Some((set_digest, _)) = find_pulled_model(Path::new(BASE_NAME))
        && find_model_hash(client, pool, set_digest).await? != Err(ErrorCode::VersionNotFound)
    {
        versions.push(("directory", set_digest));
    }
    match versions.iter().find(|(_, set_digest)| *set_digest != base_digest) {
        Some((noun, set_digest)) => bail!(create_refusal(format!(
            "--parent base is ambiguous; pass --parent {base_digest} for the pool's base, or --parent {set_digest} for the {noun} of that name"
        ))),
        None => Ok(()),
    }
}

/// Returns whether `name` is a pin that has named only `set_digest`.
async fn is_constant_pin(
    client: &Client,
    pool: &PoolAddress,
    name: &str,
    set_digest: Hash,
) -> Result<bool> {
    // The list has the unpinned entries too.
    let mut pins = client.list_pins(pool).await?.pins;
    pins.retain(|pin| pin.name == name);
    Ok(!pins.is_empty() && pins.iter().all(|pin| pin.set_digest == set_digest))
}

impl Selection {
    pub async fn resolve(
        client: &Client,
        pool: &PoolAddress,
        bases: &PoolBases,
        text: &str,
    ) -> Result<Self> {
        let base_digest = bases.base_digest;
        let (kind, set_digest, local_copy) = if text == BASE_NAME {
            check_base_name(client, pool, base_digest).await?;
            (ParentKind::Base, base_digest, None)
        } else if Path::new(text).exists() {
            let copy = Parent::open_pulled(Path::new(text))?;
            let kind =
                if is_in_snapshot(&copy.path) { ParentKind::Constant } else { ParentKind::Movable };
            (kind, copy.set_digest, Some(copy))
        } else if let Some((path, digest)) = text.rsplit_once('@')
            && Path::new(path).exists()
        {
            let copy = Parent::open_pulled(Path::new(path))?;
            ensure!(
                is_digest_prefix(digest, copy.set_digest),
                create_refusal(format!(
                    "--parent {path} has version {}, and not {digest:?}",
                    copy.set_digest
                ))
            );
            (ParentKind::Digest, copy.set_digest, Some(copy))
        } else if text.contains(['/', '@']) {
            let cause = "--parent does not exist".to_owned();
            bail!(CheckpointError::InvalidFile { path: text.into(), cause });
        } else {
            let (set_digest, is_ancestor) = match resolve_digest(client, pool, text).await {
                Err(error) if is_unavailable_version(&error) => {
                    match bases.find_named_base(text)? {
                        Some(set_digest) => (set_digest, true),
                        None => (bases.expand_prefix(client, text).await.ok_or(error)?, false),
                    }
                }
                result => (result?, false),
            };
            ensure!(
                VersionSelector::parse(Some(text))? != VersionSelector::Latest,
                create_refusal(format!(
                    "--parent needs the version that the training started from, which latest may no longer be; give its digest. Latest is now {set_digest}"
                ))
            );
            let kind = if is_digest_prefix(text, set_digest) {
                ParentKind::Digest
            } else if is_ancestor || is_constant_pin(client, pool, text, set_digest).await? {
                ParentKind::Constant
            } else {
                ParentKind::Movable
            };
            (kind, set_digest, None)
        };
        Ok(Self {
            text: text.to_owned(),
            kind,
            set_digest: bases.normalize_digest(set_digest),
            local_copy,
        })
    }

    /// Returns whether `local_copy` is another pool's version that has the tensors of this pool's base.
    pub(super) async fn is_copy_of_base(
        &self,
        client: &Client,
        pool: &PoolAddress,
    ) -> Result<bool> {
        let Some(copy) = &self.local_copy else { return Ok(false) };
        if find_model_hash(client, pool, self.set_digest).await? != Err(ErrorCode::VersionNotFound)
        {
            return Ok(false);
        }
        let hash = compute_payload_hash(&*copy.model, 0).map_err(CheckpointError::from)?;
        Ok(hash == client.get_base_reference(pool).await?.hash)
    }

    /// Returns a verified copy of the version's model.
    pub async fn fetch_model(
        self,
        client: &Client,
        pool: &PoolAddress,
        bases: &PoolBases,
    ) -> Result<Parent> {
        let set_digest = self.set_digest;
        let Some(copy) = self.local_copy else {
            return bases.download_version(client, pool, set_digest).await;
        };
        let is_modified = if let Some(base_hash) = bases.find_base_hash(set_digest) {
            compute_payload_hash(&*copy.model, 0).map_err(CheckpointError::from)? != base_hash
        } else if let Ok(model_hash) = bases.find_model_hash(client, pool, set_digest).await? {
            hash_file(&copy.path).await.is_none_or(|file| file.hash != model_hash)
        } else {
            // No node can confirm the bytes of a version that is gone.
            false
        };
        if is_modified {
            let cause = format!("it has changed since `pull` wrote it; pass --parent {set_digest}");
            bail!(CheckpointError::InvalidFile { path: copy.path, cause });
        }
        Ok(Parent { set_digest, ..copy })
    }
}
