//! The node's status, and the counters of its metrics.

use std::sync::atomic::Ordering;

use mergemesh_api::{ByteCounts, NodeStatus};
use mergemesh_protocol::{Counters, Release};

use crate::{Node, service::fleet::convert_foreign_fleets};

/// Internal state that the API's status leaves out.
#[derive(Clone, Copy, Debug)]
pub struct NodeMetrics {
    pub counters: Counters,
    pub merge_counters: crate::MergeCounters,
    pub accumulator_size: usize,
    pub accumulator_limit: usize,
    pub model_memory_size: usize,
    pub patch_encoding_count: u64,
    pub down_member_count: usize,
    pub ephemeral_member_count: usize,
    pub link_count: usize,
    pub held_blob_count: usize,
    pub transfer_count: usize,
    pub throttled_team_count: usize,
    /// For how long sending and receiving have waited for `--max-bandwidth`.
    pub bandwidth_delay_seconds: [f64; 2],
    pub retained_size: u64,
    pub headroom_size: u64,
    /// Pools that are not served because peers contradict this node's model.
    pub withdrawn_pool_count: usize,
    pub exceeds_max_lag: bool,
    pub single_region: mergemesh_protocol::SingleRegionCounts,
}

impl Node {
    pub fn get_node_id(&self) -> mergemesh_types::Hash {
        self.0.identity.node_id
    }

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
            release: Some(Release::get_current().name.to_string()),
            finalized: core.is_finalized(mergemesh_protocol::PROTOCOL_VERSION),
            ephemeral: self.0.identity.is_ephemeral(),
            outdated_peers: core.list_outdated_peers().iter().map(ToString::to_string).collect(),
            ready: self.check_core_readiness(core).is_ok(),
            member_count: core.count_members() as u64,
            record_count: core.get_records().get_count() as u64,
            record_root: core.get_records().get_root(),
            running_write_count: core.count_writes() as u64,
            channel_warnings,
            fleet_id: core.get_fleet_id(),
            foreign_fleets: convert_foreign_fleets(core.list_foreign_fleets()),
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
        counters.corrupt_files += merge_counters.damaged_snapshots
            + self.0.components.storage.log_damage_count.load(Ordering::Relaxed);
        NodeMetrics {
            counters,
            merge_counters,
            accumulator_size: self.0.components.merger.get_accumulator_size(),
            accumulator_limit: self.0.components.merger.get_accumulator_limit(),
            model_memory_size: self.0.components.merger.get_model_memory_size(),
            patch_encoding_count: self.0.components.archive.patches.count_encodings(),
            down_member_count: core.count_down_members(),
            ephemeral_member_count: core.count_ephemeral_members(),
            link_count: core.count_links(),
            held_blob_count,
            transfer_count,
            bandwidth_delay_seconds: self.0.components.transport.bandwidth_limits.each_ref().map(
                |limit| {
                    limit.as_ref().map_or(0, |it| it.delay_microseconds.load(Ordering::Relaxed))
                        as f64
                        / 1e6
                },
            ),
            throttled_team_count: core.count_throttled_teams(),
            retained_size: core.get_retained_size(),
            headroom_size: core.compute_headroom(),
            single_region: core.count_single_region_items(),
            exceeds_max_lag: core.exceeds_max_lag(),
            withdrawn_pool_count: core.list_withdrawn_pools().len(),
        }
    }
}
