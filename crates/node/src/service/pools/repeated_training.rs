//! Refuses a fork onto a base that no record relates to the source, if a sample shows the training
//! of the carried contributions in it. A variant under another recipe is such a base.

use std::{collections::BTreeSet, sync::Arc};

use mergemesh_api::{ApiError, ErrorCode, PoolAddress};
use mergemesh_checkpoint::{Sample, SampledCheckpoint};
use mergemesh_types::Hash;

use super::{ancestry::list_ancestors, base_versions::OpenBase};
use crate::{
    Node, VersionDescription, service::contributions::downloaded_versions::sample_model,
    threads::run_and_wait,
};

const MAX_PAYLOAD_COUNT: usize = 64;
/// Of a contribution's share in an average.
const MIN_REPEATED_FRACTION: f64 = 0.25;

/// What is known about the new base of a fork.
pub(super) struct BaseEvidence<'a> {
    pub base: &'a Arc<OpenBase>,
    /// The pools that have this base, or a version that equals it.
    pub pool_ids: Vec<Hash>,
    /// Whether its header or mark names a version that the source does not know.
    pub names_unknown_version: bool,
}

impl Node {
    /// Returns the base hashes of the pools `pool_ids` and of their folded ancestors.
    fn list_folded_bases(&self, pool_ids: &[Hash]) -> BTreeSet<Hash> {
        let state = self.read_state();
        let pools = state.core.get_pools();
        let ancestors = pool_ids.iter().flat_map(|id| list_ancestors(pools, id));
        let own_hashes = pool_ids
            .iter()
            .filter_map(|id| Some(pools.get_pool(id)?.get_any_creation()?.1.base.hash));
        let folded = ancestors.filter(|it| it.folded_base_hash.is_some());
        folded.map(|it| it.base_hash).chain(own_hashes).collect()
    }

    /// Fails if the new base differs from that of `version` by much of that version's training.
    pub(super) async fn check_repeated_training(
        &self,
        address: &PoolAddress,
        version: &VersionDescription,
        BaseEvidence { base, pool_ids, names_unknown_version }: BaseEvidence<'_>,
    ) -> Result<(), ApiError> {
        let pool_id = version.pool_id;
        let source_hashes = self.list_folded_bases(&[pool_id]);
        // Between bases with a common origin, the records of the folds decide.
        if version.contributions.is_empty()
            || source_hashes.contains(&base.blob.hash)
            || !source_hashes.is_disjoint(&self.list_folded_bases(&pool_ids))
        {
            return Ok(());
        }
        let layout = self.load_base_layout(address, pool_id).await?;
        let old_sample = sample_model(self.open_base(address).await?, layout).await;
        let base = base.clone();
        let new_sample = run_and_wait(move || Sample::read(&*base.reader, &base.layout)).await;
        let new_base = SampledCheckpoint::from_model(old_sample, &new_sample.unwrap_or_default());
        let mut deltas = Vec::new();
        for entry in version.contributions.to_vec().iter().take(MAX_PAYLOAD_COUNT) {
            deltas.extend(self.sample_payload(entry.payload_hash, new_base.get_delta()).await);
        }
        let min_slope = MIN_REPEATED_FRACTION / version.contributions.len() as f64;
        let has_training = move || {
            let sum = deltas.iter().fold(Sample::default(), Sample::add_delta);
            let generic_updates = new_base.list_generic_updates();
            [&sum].into_iter().chain(&deltas).any(|delta| {
                let mut comparison = new_base.compare_with_delta(delta);
                // The rounding of a merge can hide the correlation, but not the slope. Alone, that
                // would also refuse the next release of a model, whose difference is far larger.
                if names_unknown_version && comparison.has_slope(min_slope) {
                    return true;
                }
                comparison.exclude_deltas(&generic_updates);
                comparison.is_evidently_correlated()
            })
        };
        if !run_and_wait(has_training).await {
            return Ok(());
        }
        let message = format!(
            "a sample of the new base has training of version {}, which the fork would add again; use --fold, or create a pool with that base and push to it the deltas that it lacks (all of them, if the base was trained independently on similar data)",
            version.set_digest
        );
        Err(ApiError::new(ErrorCode::Conflict, message))
    }
}
