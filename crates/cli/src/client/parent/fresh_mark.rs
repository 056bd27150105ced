//! Checks an input whose start only a mark or a Hub commit confirms. A restarted job takes that from
//! its latest pull, and then restores the weights or the LoRA factors of an earlier round.

use anyhow::{Result, bail};
use mergemesh_api::{ParentQuery, ParentResponse, PoolAddress, PushParameters};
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

/// Compares an input with the rounds that the pool's base contains.
pub struct FoldCheck {
    /// Whether the input may be an adapter, or the merge of one, whose factors nothing has checked
    /// before their training. Restored factors repeat a folded delta.
    pub may_have_restored_factors: bool,
    /// `None` unless the input has weights. Restored ones cancel the other teams' folded deltas.
    pub base: Option<PoolBase>,
}

impl FoldCheck {
    pub(super) async fn check_response(
        &self,
        client: &Client,
        delta: &Sample,
        response: ParentResponse,
    ) -> Result<()> {
        let ParentResponse { may_repeat_folded, lacks_folded_payload, .. } = response;
        if let Some(base) = &self.base {
            base.check_previous_base(client, delta, response).await?;
        } else if self.may_have_restored_factors && lacks_folded_payload {
            let cause = "it may have been loaded onto its model after an earlier training (the node cannot compare it with its team's folded delta, whose round was deleted or purged)";
            bail!(describe_unknown_round("the adapter", cause));
        }
        if self.may_have_restored_factors && may_repeat_folded {
            let cause = "it may have been loaded onto its model after an earlier training (it resembles its slot's folded delta or another of its team, as does a new adapter with the same seed and similar data)";
            bail!(describe_unknown_round("the adapter", cause));
        }
        Ok(())
    }

    /// Fails unless a sample excludes that `upload` continues a checkpoint of an earlier round.
    pub async fn check_upload(
        &self,
        client: &Client,
        pool: &PoolAddress,
        parameters: &PushParameters,
        upload: &Upload,
    ) -> Result<()> {
        if !self.may_have_restored_factors && self.base.is_none() {
            return Ok(());
        }
        let (sample, query) = create_parent_query(upload, parameters)?;
        self.check_response(client, &sample, client.find_parent(pool, &query).await?).await
    }
}
