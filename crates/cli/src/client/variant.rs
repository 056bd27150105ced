//! Selects variants of a version: other weights, or fewer contributions.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use mergemesh_api::{
    ApiError, ContributionEntry, ErrorCode, IdList, Manifest, PoolAddress, VersionParameters,
    WeightList, quote_text,
};
use mergemesh_client::Client;
use mergemesh_types::{Hash, Weight};

use super::prefix::resolve_contribution;

const CONCURRENT_REQUEST_COUNT: usize = 8;

pub async fn resolve_ids(
    client: &Client,
    pool: &PoolAddress,
    texts: &[String],
) -> Result<Option<IdList>> {
    let mut ids = Vec::new();
    for text in texts {
        ids.push(resolve_contribution(client, pool, text).await?);
    }
    Ok(IdList::new(ids)?)
}

/// Returns the entry of each contribution of `manifest`, in its order.
pub async fn fetch_entries(
    client: &Client,
    pool: &PoolAddress,
    manifest: &Manifest,
) -> Result<Vec<ContributionEntry>> {
    let requests = stream::iter(&manifest.contributions)
        .map(|entry| client.get_contribution(pool, &entry.contribution_id));
    Ok(requests.buffered(CONCURRENT_REQUEST_COUNT).try_collect().await?)
}

pub fn parse_weight_pair(text: &str) -> Result<(String, Weight), String> {
    let (id, weight) =
        text.split_once('=').ok_or_else(|| format!("expected ID=W, got {}", quote_text(text)))?;
    Ok((id.to_owned(), weight.parse().map_err(|error| format!("{error}"))?))
}

/// Returns `variant` of the version `origin`, with the weights of `pairs`.
pub async fn apply_weights(
    client: &Client,
    pool: &PoolAddress,
    origin: &Manifest,
    variant: VersionParameters,
    pairs: &[(String, Weight)],
) -> Result<VersionParameters> {
    let create_error = |message| Err(ApiError::new(ErrorCode::InvalidParameter, message).into());
    let [with, without] = [&variant.with, &variant.without].map(IdList::get_ids);
    let (origin_ids, mut weights) = (origin.list_ids(), BTreeMap::new());
    for (text, weight) in pairs {
        let id = resolve_contribution(client, pool, text).await?;
        if without.contains(&id) {
            return create_error(format!("--weight and --without both name contribution {id}"));
        } else if !origin_ids.contains(&id) && !with.contains(&id) {
            return create_error(format!(
                "--weight names contribution {id}, which is not in version {}; --with adds it",
                origin.set_digest
            ));
        } else if weights.insert(id, *weight).is_some() {
            return create_error(format!("--weight names contribution {id} twice"));
        }
    }
    // A request has a weight for every id or for none, and only a node knows an activation's weight.
    if with.iter().any(|id| !weights.contains_key(id)) {
        let entries = client.get_manifest(pool, &variant).await?.contributions;
        for entry in entries.iter().filter(|entry| with.contains(&entry.contribution_id)) {
            weights.entry(entry.contribution_id).or_insert(entry.weight);
        }
    }
    let (ids, weights) = weights.into_iter().unzip();
    let (with, with_weights) = (IdList::new(ids)?, Some(WeightList(weights)));
    Ok(VersionParameters { with, with_weights, ..variant })
}

/// Makes a node derive `origin` without `ids`, and returns its set digest. `source_name` is the pin
/// or the channel from which `origin` was read, whose slots the variant keeps.
pub async fn derive_without(
    client: &Client,
    pool: &PoolAddress,
    origin: &Manifest,
    source_name: Option<String>,
    ids: &[Hash],
) -> Result<Hash> {
    let without = IdList::new(ids.to_vec())?;
    let mut parameters =
        VersionParameters { without, ..VersionParameters::for_digest(origin.set_digest) };
    if source_name.is_some() {
        // The node may serve another version under that name.
        let digest = std::mem::replace(&mut parameters.version, source_name);
        let expected = origin.contributions.iter().filter(|it| !ids.contains(&it.contribution_id));
        if let Ok(variant) = client.get_manifest(pool, &parameters).await
            && variant.contributions.iter().eq(expected)
        {
            return Ok(variant.set_digest);
        }
        parameters.version = digest;
    }
    Ok(client.get_manifest(pool, &parameters).await?.set_digest)
}
