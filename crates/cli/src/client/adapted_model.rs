//! Compares the model that an adapter names with the pool's base and its versions.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use mergemesh_api::{BaseSample, PoolAddress};
use mergemesh_checkpoint::{
    MatchMode, Source, check_named_base, decode_sample, find_named_base_path, list_sampled_ranges,
    sample_all_tensors, sample_base,
};
use mergemesh_client::{BaseReference, Client, ClientError};

use super::parent::{Origin, Parent, has_absolute_values};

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

/// Fails if `adapter` names a model that is neither the base nor a version.
pub async fn check_adapted_model(
    client: &Client,
    pool: &PoolAddress,
    base: &BaseReference,
    adapter: &Source,
    parent: Option<&Parent>,
) -> Result<()> {
    let Some(path) = find_named_base_path(adapter)? else { return Ok(()) };
    let sample_version = |it: &Parent| sample_all_tensors(&*it.model, it.model.get_layout());
    let check_model = |sample: &BaseSample, mode| check_named_base(adapter, sample, mode);
    let sample = match parent {
        Some(parent) => sample_version(parent)?,
        None => fetch_sample(client, base).await?,
    };
    let Err(error) = check_model(&sample, MatchMode::AllTensors) else { return Ok(()) };
    // After `load_state_dict` of the parent, the adapter still names the base. If it was trained from
    // the base after all, subtracting the parent from its absolute values cancels contributions.
    if let Some(Parent { model, .. }) = parent
        && (!has_absolute_values(adapter)
            || check_model(&sample_base(&**model, model.get_layout())?, MatchMode::MostTensors)
                .is_ok())
        && check_model(&fetch_sample(client, base).await?, MatchMode::AllTensors).is_ok()
    {
        return Ok(());
    }
    // A version that was saved again keeps its mark, but so does a fine-tuned one.
    Ok(match Parent::fetch_origin(client, pool, &path).await? {
        Origin::Available(version) => {
            check_model(&sample_version(&version)?, MatchMode::AllTensors)
        }
        Origin::GoneDownload => check_model(&sample, MatchMode::RelatedValues),
        Origin::Unknown => Err(error),
    }?)
}
