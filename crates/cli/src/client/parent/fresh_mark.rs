//! Checks an input whose start only a mark or a Hub commit confirms. A restarted job takes that from
//! its latest pull, and then restores the weights or the LoRA factors of an earlier round.

use anyhow::{Result, bail};
use mergemesh_api::{ParentQuery, PoolAddress, PushParameters};
use mergemesh_checkpoint::{CheckpointError, Sample};
use mergemesh_client::{Client, Upload};

use super::{PoolBase, lineage::describe_unknown_round};

/// Samples the delta of `upload`, and returns that with the query for its parent.
pub(super) fn create_parent_query(
    upload: &Upload,
    parameters: &PushParameters,
) -> Result<(Sample, ParentQuery), CheckpointError> {
    let delta = upload.get_source();
    let sample = Sample::read(&**delta, delta.get_layout())?;
    let (slot, replaces) = (parameters.slot.clone(), parameters.replaces);
    let tensors = sample.clone().into_tensors();
    Ok((sample, ParentQuery { set_digest: None, tensors, slot, replaces }))
}

/// Fails unless a sample excludes that the LoRA factors of `upload` continue their slot's folded ones.
pub async fn check_restored_factors(
    client: &Client,
    pool: &PoolAddress,
    parameters: &PushParameters,
    upload: &Upload,
) -> Result<()> {
    let (_, query) = create_parent_query(upload, parameters)?;
    let response = client.find_parent(pool, &query).await?;
    if response.may_repeat_folded {
        let cause = match response.lacks_folded_payload {
            true => {
                "it may have been loaded onto its model after an earlier training (the node cannot compare it with its slot's folded delta, whose round was deleted or purged)"
            }
            false => {
                "it may have been loaded onto its model after an earlier training (it resembles its slot's folded delta, as does a new adapter with the same seed and similar data)"
            }
        };
        bail!(describe_unknown_round("the adapter", cause));
    }
    Ok(())
}

/// Fails if the delta of `upload` reverts the model of `base` to the base of an earlier round.
pub async fn check_restored_weights(
    client: &Client,
    pool: &PoolAddress,
    parameters: &PushParameters,
    upload: &Upload,
    base: &PoolBase,
) -> Result<()> {
    let (sample, query) = create_parent_query(upload, parameters)?;
    let response = client.find_parent(pool, &query).await?;
    base.check_previous_base(client, &sample, response.folded_samples).await
}
