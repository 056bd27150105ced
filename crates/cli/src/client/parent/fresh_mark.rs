//! Checks an input whose start only a mark or a Hub commit confirms. A restarted job takes that from
//! its latest pull, and then restores the weights or the LoRA factors of an earlier round.

use std::sync::Arc;

use anyhow::{Result, bail};
use mergemesh_api::{ParentQuery, ParentResponse, PoolAddress, PushParameters};
use mergemesh_checkpoint::{CheckpointError, Sample, may_be_merged_adapter};
use mergemesh_client::{Client, Upload};
use mergemesh_codec::PayloadSource;
use tokio::task::spawn_blocking;

use super::{PoolBase, lineage::describe_unknown_round};

/// Compares an input with the rounds that the pool's base contains.
pub struct FoldCheck {
    /// Whether nothing has checked the input's LoRA factors, if it has any, before their training.
    /// Restored factors repeat a folded delta.
    pub checks_factors: bool,
    pub is_adapter: bool,
    /// `None` unless the input has weights. Restored ones cancel the other teams' folded deltas.
    pub base: Option<PoolBase>,
}

impl FoldCheck {
    fn has_unchecked_factors(&self) -> bool {
        self.checks_factors && self.is_adapter
    }

    /// Samples the delta of `upload`, and returns that with the query for its parent.
    pub(super) fn create_parent_query(
        &self,
        upload: &Upload,
        parameters: &PushParameters,
    ) -> Result<(Sample, ParentQuery), CheckpointError> {
        let delta = upload.get_source();
        let sample = Sample::read(&**delta, delta.get_layout())?;
        let query = ParentQuery {
            set_digest: None,
            tensors: sample.clone().into_tensors(),
            slot: parameters.slot.clone(),
            replaces: parameters.replaces,
            has_unchecked_factors: self.has_unchecked_factors(),
            has_unchecked_weights: self.base.is_some(),
        };
        Ok((sample, query))
    }

    /// A fine-tune has no random factor, so it resembles its folded delta in every round.
    async fn may_be_adapter(&self, delta: Arc<dyn PayloadSource>) -> Result<bool> {
        let Some(base) = self.base.as_ref().filter(|_| !self.is_adapter) else {
            return Ok(self.is_adapter);
        };
        let base = base.reader.clone();
        let check_ranks = move || {
            may_be_merged_adapter((&*delta, delta.get_layout()), (&*base, base.get_layout()))
        };
        Ok(spawn_blocking(check_ranks).await??)
    }

    pub(super) async fn check_response(
        &self,
        client: &Client,
        upload: &Upload,
        delta: &Sample,
        response: ParentResponse,
    ) -> Result<()> {
        let ParentResponse { may_repeat_folded, lacks_folded_payload, .. } = response;
        if let Some(base) = &self.base {
            base.check_previous_base(client, delta, response).await?;
        } else if self.has_unchecked_factors() && lacks_folded_payload {
            let cause = "it may have been loaded onto its model after an earlier training (the node cannot compare it with its team's folded delta, whose round was deleted or purged)";
            bail!(describe_unknown_round("the adapter", cause));
        }
        if self.checks_factors
            && may_repeat_folded
            && self.may_be_adapter(upload.get_source().clone()).await?
        {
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
        if !self.has_unchecked_factors() && self.base.is_none() {
            return Ok(());
        }
        let (sample, query) = self.create_parent_query(upload, parameters)?;
        self.check_response(client, upload, &sample, client.find_parent(pool, &query).await?).await
    }
}
