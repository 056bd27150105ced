//! Whether this node could roll back to the versions of pins and channels.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_api::RollbackState;
use mergemesh_crdt::PinnedVersion;
use mergemesh_protocol::{Core, RollbackGaps};
use mergemesh_types::{Hash, PayloadId};
use tokio::time::Instant;

use crate::{Node, driver::StateCondition, service::list_pool_addresses};

const MANIFEST_TIMEOUT: Duration = Duration::from_secs(2);

/// The gaps of one pool's pinned versions, by manifest.
pub(crate) struct RollbackStates(BTreeMap<PayloadId, RollbackGaps>);

impl RollbackStates {
    pub fn new(core: &Core, pool_id: &Hash) -> Self {
        Self(core.list_rollback_gaps(pool_id))
    }

    fn get_gaps(&self, version: &PinnedVersion) -> Option<&RollbackGaps> {
        self.0.get(&version.manifest.get_payload_id())
    }

    pub fn get_state(&self, version: &PinnedVersion) -> RollbackState {
        match self.get_gaps(version) {
            None => RollbackState::Unknown,
            Some(gaps) if gaps.missing_count > 0 => RollbackState::PayloadsMissing,
            Some(gaps) if gaps.retracted_count > 0 => RollbackState::Retracted,
            Some(_) => RollbackState::Possible,
        }
    }
}

impl Node {
    /// Keeps a listing that follows a pin or a promotion from reporting its state as unknown.
    pub(crate) async fn wait_for_manifests(&self, pool_id: Hash) {
        let deadline = Instant::now() + MANIFEST_TIMEOUT;
        self.0.driver.wait_with_deadline(StateCondition::ManifestsRead(pool_id), deadline).await;
    }

    /// Lists the pool's address, the name and the count of missing payloads for each channel whose
    /// current manifest this node has read.
    pub fn count_missing_channel_payloads(&self) -> Vec<(String, String, u64)> {
        let (core, mut counts) = (&self.read_state().core, Vec::new());
        for (address, pool_id) in list_pool_addresses(core) {
            let Some(pool) = core.get_pools().get_pool(&pool_id) else { continue };
            let states = RollbackStates::new(core, &pool_id);
            for (name, channel) in pool.channels.iter_channels() {
                let gaps = states.get_gaps(&channel.get_head().1.current.version);
                counts.extend(
                    gaps.map(|gaps| (address.clone(), name.to_owned(), gaps.missing_count)),
                );
            }
        }
        counts
    }
}
