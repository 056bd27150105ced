//! Finds a deactivated contribution in a checkpoint. Any node may have served a version with it,
//! which no longer resembles the served one, but every node still holds its payload.

use std::{cmp::Reverse, sync::Arc};

use mergemesh_api::{ApiError, PoolAddress};
use mergemesh_checkpoint::{Sample, SampledCheckpoint};
use mergemesh_crdt::{OrSet, Status};
use mergemesh_types::{Contribution, Hash};

use super::{
    downloaded_versions::{estimate_merge_share, sample_model},
    lineage::is_owner,
};
use crate::{Node, ResolvedVersion, threads::run_and_wait};

const MAX_DEACTIVATED_COUNT: usize = 16;
/// The count of ids that one hold of the state's lock lists.
const BATCH_LENGTH: usize = 1024;

impl Node {
    /// Lists the inactive contributions of other teams that a slot has selected, the last pushed first.
    async fn list_deactivated(
        &self,
        address: &PoolAddress,
        pool_id: Hash,
        team: &str,
    ) -> Result<Vec<Contribution>, ApiError> {
        let find_deactivated = |_: &_, set: &OrSet, id: &Hash| {
            let membership = set
                .get_deciding_membership(id)
                .filter(|it| matches!(it.status, Status::Inactive { .. }) && it.order.is_some())?;
            let tag = set.get_tag(id).filter(|_| !is_owner(set, team, id))?;
            let (payload_hash, weight) = (tag.payload_hash, membership.weight);
            let time_ms = tag.decode_adds().last()?.0.get_timestamp_ms();
            Some((time_ms, Contribution { contribution_id: *id, payload_hash, weight }))
        };
        let (mut entries, mut cursor) = (Vec::new(), None);
        loop {
            let ids =
                self.read_set(address, &pool_id, |set| set.list_current_ids(cursor, BATCH_LENGTH))?;
            entries.extend(self.map_in_batches(pool_id, &ids, find_deactivated).await);
            cursor = ids.last().copied();
            if ids.len() < BATCH_LENGTH {
                break;
            }
        }
        entries.sort_by_key(|(time_ms, _)| Reverse(*time_ms));
        Ok(entries.into_iter().map(|(_, it)| it).take(MAX_DEACTIVATED_COUNT).collect())
    }

    /// Returns the id of another team's deactivated contribution if `checkpoint` has it, or all of
    /// them, about as much as the served version would after their activation.
    pub(super) async fn find_deactivated_training(
        &self,
        address: &PoolAddress,
        pool_id: Hash,
        team: &str,
        checkpoint: &Arc<SampledCheckpoint>,
    ) -> Result<Option<Hash>, ApiError> {
        let deactivated = self.list_deactivated(address, pool_id, team).await?;
        let served = self.read_state().pools.get(&pool_id).and_then(|it| it.get_served().cloned());
        let Some(served) = served.filter(|_| !deactivated.is_empty()) else { return Ok(None) };
        let ResolvedVersion { description, model } =
            ResolvedVersion::for_published(pool_id, &served);
        let entries = description.contributions.iter().chain(&deactivated);
        let total_weight = entries.map(|it| f64::from(it.weight.to_f32())).sum();
        let (mut ids, mut deltas) = (Vec::new(), Vec::new());
        for entry in deactivated {
            if let Some(it) = self.sample_payload(entry.payload_hash, checkpoint.get_delta()).await
            {
                ids.push(entry.contribution_id);
                deltas.push(estimate_merge_share(
                    it,
                    &description.recipe,
                    entry.weight,
                    total_weight,
                ));
            }
        }
        let model = sample_model(model, self.load_base_layout(address, pool_id).await?).await;
        let mut excluded = vec![checkpoint.subtract_base(&model)];
        for payload_hash in self.list_recent_payloads(&pool_id, team) {
            excluded.extend(self.sample_payload(payload_hash, checkpoint.get_delta()).await);
        }
        let checkpoint = checkpoint.clone();
        let find_training = move || {
            let has_delta = |delta: &Sample, others: [&[Sample]; 3]| {
                let mut comparison = checkpoint.compare_with_delta(delta);
                others.into_iter().for_each(|it| comparison.exclude_deltas(it));
                comparison.has_continuation_slope()
            };
            let has_single = |&index: &usize| {
                has_delta(&deltas[index], [&excluded, &deltas[..index], &deltas[index + 1..]])
            };
            let sum = deltas.iter().fold(Sample::default(), Sample::add_delta);
            let index = (0..deltas.len()).find(has_single);
            index.or_else(|| has_delta(&sum, [&excluded, &[], &[]]).then_some(0)).map(|it| ids[it])
        };
        Ok(run_and_wait(find_training).await)
    }
}
