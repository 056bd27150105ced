//! Refuses a fork onto a base in which a sample shows the training of the carried contributions.
//! No record tells that of a recipe variant, of a fine-tune, or of a merge that was pushed as a delta.

use std::{collections::BTreeSet, sync::Arc};

use mergemesh_api::{ApiError, ErrorCode, PoolAddress};
use mergemesh_checkpoint::{Sample, SampledCheckpoint};
use mergemesh_protocol::BaseVersion;
use mergemesh_types::Hash;

use super::base_versions::OpenBase;
use crate::{
    Node, VersionDescription,
    service::contributions::downloaded_versions::{estimate_merge_share, sample_model},
    threads::run_and_wait,
};

const MAX_PAYLOAD_COUNT: usize = 64;
/// For a base that may be a variant under any recipe, as a fraction of a contribution's share in an average.
const MIN_VARIANT_FRACTION: f64 = 0.25;

/// What the request of a fork states about its new base.
#[derive(Clone, Copy)]
pub(super) struct BaseClaims {
    /// The version in its header, Hub commit or mark.
    pub named_digest: Option<Hash>,
    /// Whether the source knows that version.
    pub is_source_version: bool,
    /// Whether the user has declared that it has no training of the forked version.
    pub is_independent: bool,
}

/// What is known about the new base of a fork.
pub(super) struct BaseEvidence<'a> {
    pub base: &'a Arc<OpenBase>,
    /// The pool whose base it is.
    pub pool_id: Option<Hash>,
    /// The versions that equal it.
    pub versions: &'a [BaseVersion],
    pub claims: BaseClaims,
}

impl Node {
    /// Returns the base hashes of the pools `pool_ids` and of the pools whose folds led to them.
    fn list_folded_bases(&self, pool_ids: &[Hash]) -> BTreeSet<Hash> {
        let state = self.read_state();
        let pools = state.core.get_pools();
        let folds = pool_ids.iter().flat_map(|id| pools.list_folds(id));
        let ids = folds.map(|(_, origin)| origin.source_id).chain(pool_ids.iter().copied());
        ids.filter_map(|id| Some(pools.get_pool(&id)?.get_any_creation()?.1.base.hash)).collect()
    }

    /// Returns whether the new base has an origin in common with the base of `source_id`, and no
    /// contribution that this one lacks. Such a repair resembles the next round's deltas.
    fn is_repaired_base(&self, source_id: Hash, evidence: &BaseEvidence) -> bool {
        let BaseEvidence { base, pool_id, versions, .. } = *evidence;
        let pool_ids = Vec::from_iter(versions.iter().map(|it| it.pool_id).chain(pool_id));
        let source_hashes = self.list_folded_bases(&[source_id]);
        if source_hashes.contains(&base.blob.hash) {
            return true;
        } else if source_hashes.is_disjoint(&self.list_folded_bases(&pool_ids)) {
            return false;
        }
        let state = self.read_state();
        let pools = state.core.get_pools();
        let source_contents = pools.get_base_contents(&source_id);
        let is_in_source = |payload_hash| source_contents.find_payload(payload_hash).is_some();
        pool_ids.iter().all(|id| pools.get_base_contents(id).iter_payloads().all(is_in_source))
            && (versions.iter().flat_map(|it| it.contributions.iter()))
                .all(|it| is_in_source(it.payload_hash))
    }

    /// Fails if the new base differs from that of `version` by much of that version's training.
    pub(super) async fn check_repeated_training(
        &self,
        address: &PoolAddress,
        version: &VersionDescription,
        evidence: BaseEvidence<'_>,
    ) -> Result<(), ApiError> {
        let (pool_id, BaseEvidence { base, claims, .. }) = (version.pool_id, &evidence);
        if claims.is_independent
            || version.contributions.is_empty()
            || self.is_repaired_base(pool_id, &evidence)
        {
            return Ok(());
        }
        // The digest of a recipe variant is in no history.
        let names_unknown_version = match claims.named_digest {
            Some(digest) if !claims.is_source_version && evidence.versions.is_empty() => {
                !self.is_known_version(base.blob, digest, pool_id).await?
            }
            _ => false,
        };
        let layout = self.load_base_layout(address, pool_id).await?;
        let old_sample = sample_model(self.open_base(address).await?, layout).await;
        let base = Arc::clone(base);
        let new_sample = run_and_wait(move || Sample::read(&*base.reader, &base.layout)).await;
        let new_base = SampledCheckpoint::from_model(old_sample, &new_sample.unwrap_or_default());
        let entries = version.contributions.to_vec();
        let total_weight = entries.iter().map(|it| f64::from(it.weight.to_f32())).sum();
        let (mut deltas, mut merged) = (Vec::new(), Sample::default());
        for entry in entries.iter().take(MAX_PAYLOAD_COUNT) {
            let sample = self.sample_payload(entry.payload_hash, new_base.get_delta()).await;
            let Some(delta) = sample else { continue };
            let share =
                estimate_merge_share(delta.clone(), &version.recipe, entry.weight, total_weight);
            merged = merged.add_delta(&share);
            deltas.push(delta);
        }
        let min_variant_slope = MIN_VARIANT_FRACTION / entries.len() as f64;
        let has_training = move || {
            let sum = deltas.iter().fold(Sample::default(), Sample::add_delta);
            let generic_updates = new_base.list_generic_updates();
            let may_be_variant = names_unknown_version || new_base.is_within_rounding();
            let has_delta = |delta: &Sample, may_be_variant: bool| {
                let mut comparison = new_base.compare_with_delta(delta);
                comparison.exclude_deltas(&generic_updates);
                // A further training, or the rounding of a merge, hides the correlation but not the slope.
                comparison.is_evidently_correlated()
                    || comparison.has_continuation_slope()
                    || (may_be_variant && comparison.has_slope(min_variant_slope))
            };
            has_delta(&merged, false)
                || [&sum].into_iter().chain(&deltas).any(|it| has_delta(it, may_be_variant))
        };
        if !run_and_wait(has_training).await {
            return Ok(());
        }
        let message = format!(
            "a sample of the new base has training of version {}, which the fork would add again; use --fold, or create a pool with that base and push to it the deltas that it lacks. If the base was trained independently on similar data, pass --independent-base",
            version.set_digest
        );
        Err(ApiError::new(ErrorCode::Conflict, message))
    }
}
