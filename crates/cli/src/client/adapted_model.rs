//! Compares the model that an adapter names with the pool's base and its versions.

use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use mergemesh_api::{BaseSample, PoolAddress};
use mergemesh_checkpoint::{
    CheckpointError, MatchMode, Source, check_named_base, check_named_values,
    compute_named_base_hash, decode_sample, find_named_base_path, list_sampled_ranges,
    sample_all_tensors, sample_base,
};
use mergemesh_client::{BaseReference, Client, ClientError};

use super::{
    base_copy::BaseCopy,
    parent::{Origin, Parent, has_absolute_values},
};

const CONCURRENT_REQUEST_COUNT: usize = 16;

/// Samples every tensor of `base` without downloading it.
async fn fetch_sample(client: &Client, base: &BaseReference) -> Result<BaseSample, ClientError> {
    let layout = client.fetch_base_layout(base).await?;
    let requests = list_sampled_ranges(&layout).map(async |(tensor, range)| {
        client.fetch_base_range(base, range).await.map(|bytes| decode_sample(tensor, &bytes))
    });
    let tensors = stream::iter(requests).buffered(CONCURRENT_REQUEST_COUNT).try_collect().await?;
    Ok(BaseSample { tensors })
}

/// Returns the outcome of the comparison with `base`, of which `sample` is. It awaits `open_base` only
/// for a model that has the sampled values, but not the base's bytes.
async fn compare_with_base(
    adapter: &Source,
    (base, sample): (&BaseReference, &BaseSample),
    open_base: impl Future<Output = Result<Arc<BaseCopy>>>,
) -> Result<Result<(), CheckpointError>> {
    let outcome = check_named_base(adapter, sample, MatchMode::AllTensors);
    if outcome.is_err() || compute_named_base_hash(adapter)?.is_none_or(|it| it == base.hash) {
        return Ok(outcome);
    }
    Ok(check_named_values(adapter, &open_base.await?.reader))
}

/// Fails if `adapter` names a model that is neither the base nor a version.
pub async fn check_adapted_model(
    client: &Client,
    pool: &PoolAddress,
    base: &BaseReference,
    adapter: &Source,
    parent: Option<&Parent>,
    open_base: impl Future<Output = Result<Arc<BaseCopy>>>,
) -> Result<()> {
    let Some(path) = find_named_base_path(adapter)? else { return Ok(()) };
    let sample_version = |it: &Parent| sample_all_tensors(&*it.model, it.model.get_layout());
    let check_model = |sample: &BaseSample, mode| check_named_base(adapter, sample, mode);
    let check_version = |version: &Parent, sample: &BaseSample| {
        check_model(sample, MatchMode::AllTensors)?;
        check_named_values(adapter, &version.model)
    };
    let (sample, outcome) = match parent {
        Some(parent @ Parent { model, .. }) => {
            let sample = sample_version(parent)?;
            let mut outcome = check_version(parent, &sample);
            // After `load_state_dict` of the parent, the adapter still names the base. If it was trained from
            // the base after all, subtracting the parent from its absolute values cancels contributions.
            if outcome.is_err()
                && (!has_absolute_values(adapter)
                    || check_model(
                        &sample_base(&**model, model.get_layout())?,
                        MatchMode::MostTensors,
                    )
                    .is_ok())
            {
                let base_sample = fetch_sample(client, base).await?;
                let base_outcome = compare_with_base(adapter, (base, &base_sample), open_base);
                outcome = base_outcome.await?.or(outcome);
            }
            (sample, outcome)
        }
        None => {
            let sample = fetch_sample(client, base).await?;
            let outcome = compare_with_base(adapter, (base, &sample), open_base).await?;
            (sample, outcome)
        }
    };
    let Err(error) = outcome else { return Ok(()) };
    // A version that was saved again keeps its mark, but so does a fine-tuned one.
    Ok(match Parent::fetch_origin(client, pool, &path).await? {
        Origin::Available(version) => check_version(&version, &sample_version(&version)?),
        Origin::GoneDownload => check_model(&sample, MatchMode::RelatedValues),
        Origin::Unknown => Err(error),
    }?)
}
