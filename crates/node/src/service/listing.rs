//! Reads of the node's status, its pools and their contributions.

use std::sync::atomic::Ordering;

use mergemesh_api::{
    ApiError, ByteCounts, ConflictingFiles, ContributionEntry, ContributionPage, ContributionState,
    DEFAULT_PAGE_LIMIT, DeletionSummary, NodeStatus, PageParameters, PoolAddress, PoolSummary,
};
use mergemesh_crdt::{Add, Operation, OrSet, Pool, Status, Tag};
use mergemesh_merge::Recipe;
use mergemesh_protocol::{Core, Counters, WriteError};
use mergemesh_types::{BlobRef, Hash, PayloadId};

use super::{
    base::list_entries, check_caught_up, convert_write_error, describe_missing_pool,
    describe_pool_problems, find_pool, slots::convert_status,
};
use crate::Node;

/// Internal state that the API's status leaves out.
#[derive(Clone, Copy, Debug)]
pub struct NodeMetrics {
    pub counters: Counters,
    pub merge_counters: crate::MergeCounters,
    pub accumulator_size: usize,
    pub accumulator_limit: usize,
    pub patch_encoding_count: u64,
    pub link_count: usize,
    pub held_blob_count: usize,
    pub transfer_count: usize,
    pub retained_size: u64,
    /// Pools that are not served because peers contradict this node's model.
    pub withdrawn_pool_count: usize,
}

/// Returns whether concurrent pushes without a slot had different weights.
fn has_weight_conflict(tag: &Tag) -> bool {
    let plain_adds = tag
        .decode_adds()
        .filter(|(record, _)| matches!(record.decode_operation(), Some(Operation::Add(_))));
    let weights: Vec<_> = plain_adds.map(|(_, add)| add.weight).collect();
    weights.iter().any(|weight| *weight != weights[0])
}

/// Returns `None` for a tag of which only the retraction has arrived.
pub(super) fn create_entry(
    core: &Core,
    set: &OrSet,
    contribution_id: &Hash,
    tag: &Tag,
) -> Option<ContributionEntry> {
    let mut adds = tag.decode_adds();
    let (record, prevailing) = adds.next()?;
    let mut owners = vec![prevailing.team.clone()];
    for (_, Add { team, .. }) in adds {
        owners.extend((!owners.contains(&team)).then_some(team));
    }
    let (status, details) = (set.get_status(contribution_id)?, tag.decode_details());
    let membership = set.get_deciding_membership(contribution_id);
    let is_pending =
        status == Status::Live && core.get_file(&PayloadId(tag.payload_hash)).is_none();
    Some(ContributionEntry {
        contribution_id: *contribution_id,
        payload_hash: tag.payload_hash,
        revision: tag.revision,
        team: prevailing.team,
        owners,
        pushed_at_ms: record.get_timestamp_ms(),
        slot: membership.as_ref().and_then(|own| own.slot.get_name()).map(str::to_owned),
        weight: membership.as_ref().map_or(prevailing.weight, |own| own.weight),
        label: prevailing.label.unwrap_or_default(),
        norm: details.norm,
        parent: details.parent,
        state: if is_pending { ContributionState::Pending } else { convert_status(status) },
        conflict: status == Status::Inactive { is_conflict: true }
            || membership.is_some_and(|own| own.is_plain()) && has_weight_conflict(tag),
    })
}

/// Returns `None` if the pool's creation has not arrived.
fn create_summary(core: &Core, pool_id: &Hash, pool: &Pool) -> Option<PoolSummary> {
    let (_, definition) = pool.get_any_creation()?;
    let set = &pool.contributions;
    let is_missing = |blob: &BlobRef| core.get_file(&blob.get_payload_id()).is_none();
    let (missing_payload_count, pending_count) = if pool.is_deleted() {
        let payloads = set.iter_live().map(|live| live.get_payload());
        (payloads.filter(is_missing).count(), pool.iter_blobs().filter(is_missing).count())
    } else {
        let count = core.count_missing_payloads(pool_id);
        (count, count + core.count_missing_files(pool_id))
    };
    let conflicting_files = pool.iter_files().skip(1).map(|(record, files)| ConflictingFiles {
        bundle_hash: files.bundle.hash,
        stored_at_ms: record.get_timestamp_ms(),
        files: list_entries(&files.files),
    });
    Some(PoolSummary {
        pool: definition.name.clone(),
        recipe_hash: definition.compute_recipe_hash(),
        generation: definition.generation,
        revision: pool.lifecycle.get_revision(),
        recipe: serde_json::json!(Recipe::from_bytes(&definition.recipe).ok()),
        base_size: definition.base.size,
        live_count: (set.get_live_count() - missing_payload_count) as u64,
        pending_count: pending_count as u64,
        inactive_count: set.get_counts().inactive as u64,
        replaced_count: set.get_counts().replaced as u64,
        retracted_count: set.get_counts().retracted as u64,
        problems: describe_pool_problems(core, pool_id),
        conflicting_files: conflicting_files.collect(),
        policy: pool.policy.get_policy().cloned(),
        deletion: pool.is_deleted().then(|| DeletionSummary {
            deleted_at_ms: pool.lifecycle.get_deletion_time_ms(),
            unobserved_count: pool.count_unobserved_writes() as u64,
            retained_count: set
                .iter_required()
                .filter(|saved| !is_missing(&saved.get_payload()))
                .count() as u64,
        }),
    })
}

fn list_summaries(core: &Core, is_listed: fn(&Pool) -> bool) -> Vec<PoolSummary> {
    let pools = core.get_pools().iter_all().filter(|(_, pool)| is_listed(pool));
    let mut summaries: Vec<_> =
        pools.filter_map(|(pool_id, pool)| create_summary(core, pool_id, pool)).collect();
    summaries.sort_by_key(|summary| (summary.pool.clone(), summary.generation));
    summaries
}

fn get_pool<'a>(core: &'a Core, address: &PoolAddress) -> Result<(Hash, &'a Pool), ApiError> {
    let pool_id = find_pool(core, address)?;
    Ok((
        pool_id,
        core.get_pools().get_pool(&pool_id).ok_or_else(|| describe_missing_pool(address))?,
    ))
}

impl Node {
    pub async fn get_status(&self) -> NodeStatus {
        let channel_warnings = self.list_channel_warnings().await;
        let (control, bulk) = (
            &self.0.components.transport.control_traffic,
            &self.0.components.transport.bulk_traffic,
        );
        let [remote_sent, remote_received] = self.get_cross_region_bytes();
        let core = &self.read_state().core;
        NodeStatus {
            node_id: self.0.identity.node_id,
            region: self.0.identity.region.to_string(),
            ready: core.is_ready(),
            member_count: core.count_members() as u64,
            record_count: core.get_records().get_count() as u64,
            record_root: core.get_records().get_root(),
            channel_warnings,
            bytes_sent: ByteCounts {
                control: control.sent.load(Ordering::Relaxed),
                payload: bulk.sent.load(Ordering::Relaxed) + remote_sent,
            },
            bytes_received: ByteCounts {
                control: control.received.load(Ordering::Relaxed),
                payload: bulk.received.load(Ordering::Relaxed) + remote_received,
            },
        }
    }

    /// Returns the payload bytes sent to and received from other regions.
    pub fn get_cross_region_bytes(&self) -> [u64; 2] {
        let traffic = &self.0.components.transport.remote_bulk_traffic;
        [&traffic.sent, &traffic.received].map(|count| count.load(Ordering::Relaxed))
    }

    pub fn get_metrics(&self) -> NodeMetrics {
        let core = &self.read_state().core;
        let (held_blob_count, transfer_count) = core.count_blobs();
        let (mut counters, merge_counters) =
            (core.get_counters(), self.0.components.merger.get_counters());
        counters.corrupt_files += merge_counters.damaged_snapshots;
        NodeMetrics {
            counters,
            merge_counters,
            accumulator_size: self.0.components.merger.get_accumulator_size(),
            accumulator_limit: self.0.components.merger.get_accumulator_limit(),
            patch_encoding_count: self.0.components.archive.patches.count_encodings(),
            link_count: core.count_links(),
            held_blob_count,
            transfer_count,
            retained_size: core.get_retained_size(),
            withdrawn_pool_count: core.list_withdrawn_pools().len(),
        }
    }

    pub fn list_pools(&self) -> Vec<PoolSummary> {
        list_summaries(&self.read_state().core, |pool| !pool.is_deleted())
    }

    /// Asks the peers first, since the client may have just deleted a pool through another node.
    pub async fn list_deleted_pools(&self) -> Result<Vec<PoolSummary>, ApiError> {
        check_caught_up(&self.read_state().core)?;
        self.0.driver.refresh_records().await;
        let is_restorable = |pool: &Pool| pool.is_deleted() && !pool.lifecycle.is_purged();
        Ok(list_summaries(&self.read_state().core, is_restorable))
    }

    pub async fn get_pool(&self, address: &PoolAddress) -> Result<PoolSummary, ApiError> {
        self.look_up_with_refresh(|core| {
            let (pool_id, pool) = get_pool(core, address)?;
            create_summary(core, &pool_id, pool).ok_or_else(|| describe_missing_pool(address))
        })
        .await
    }

    pub async fn get_contribution(
        &self,
        address: &PoolAddress,
        contribution_id: Hash,
    ) -> Result<ContributionEntry, ApiError> {
        self.look_up_with_refresh(|core| {
            let set = &get_pool(core, address)?.1.contributions;
            let entry = set
                .get_tag(&contribution_id)
                .and_then(|tag| create_entry(core, set, &contribution_id, tag));
            entry.ok_or_else(|| convert_write_error(WriteError::NotObserved { contribution_id }))
        })
        .await
    }

    pub async fn list_contributions(
        &self,
        address: &PoolAddress,
        page: PageParameters,
    ) -> Result<ContributionPage, ApiError> {
        let limit = page.limit.unwrap_or(DEFAULT_PAGE_LIMIT);
        self.look_up_with_refresh(|core| {
            let set = &get_pool(core, address)?.1.contributions;
            let mut entries =
                set.iter_tags(page.cursor).filter_map(|(id, tag)| create_entry(core, set, id, tag));
            let contributions: Vec<_> = entries.by_ref().take(limit).collect();
            let next_cursor =
                entries.next().and(contributions.last()).map(|last| last.contribution_id);
            Ok(ContributionPage { contributions, next_cursor })
        })
        .await
    }
}
