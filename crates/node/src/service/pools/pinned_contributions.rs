//! Reads the manifests of a deleted pool's pins and channels, whose payloads its restore needs.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_crdt::BlobUse;
use mergemesh_protocol::{Event, GONE_TIMEOUT};
use mergemesh_types::{BlobRef, Hash, PayloadId};
use tokio::time::Instant;

use crate::{
    Node, driver::StateCondition, events::EventSink,
    service::versions::descriptions::GONE_TIMEOUT_MARGIN, storage::read_contributions,
    threads::run_and_wait,
};

#[derive(Default)]
pub(super) struct PinnedContributions {
    /// The manifests that have been read.
    pub manifest_hashes: BTreeSet<Hash>,
    pub contribution_ids: BTreeSet<Hash>,
}

impl Node {
    /// A purge may have removed some manifests, which no node fetches again.
    fn list_unpurged_manifests(&self, pool_id: Hash) -> BTreeMap<PayloadId, BlobRef> {
        let state = self.read_state();
        let pools = state.core.get_pools();
        (pools.get_pool(&pool_id).into_iter().flat_map(|pool| pool.iter_pinned()))
            .map(|(.., version)| (version.manifest.get_payload_id(), version.manifest))
            .filter(|(payload_id, _)| pools.get_blob_use(payload_id) != BlobUse::Unused)
            .collect()
    }

    async fn read_manifest_ids(&self, manifest_id: PayloadId) -> Option<Vec<Hash>> {
        let (node, manifest) = (self.clone(), self.open_payload(manifest_id.0).await.ok()?);
        run_and_wait(move || {
            let read = read_contributions(manifest.get_reader());
            let read = read.inspect_err(|error| manifest.report_read_error(&*node.0.driver, error));
            Some(read.ok()?.unwrap_or_default().iter().map(|entry| entry.contribution_id).collect())
        })
        .await
    }

    /// Adds the manifests that `pinned` lacks. It skips one that is gone, which the restore reports.
    pub(super) async fn read_pinned_contributions(
        &self,
        pool_id: Hash,
        pinned: &mut PinnedContributions,
    ) -> Result<(), ApiError> {
        // The restore's plan includes the pins that only the peers have so far.
        self.0.driver.refresh_records().await;
        let mut manifests = self.list_unpurged_manifests(pool_id);
        manifests.retain(|manifest_id, _| !pinned.manifest_hashes.contains(&manifest_id.0));
        self.0.driver.send_event(Event::RetainedBlobsNeeded(manifests.values().copied().collect()));
        let deadline = Instant::now() + GONE_TIMEOUT + GONE_TIMEOUT_MARGIN;
        for manifest_id in manifests.into_keys() {
            self.0.driver.wait_with_deadline(StateCondition::BlobHeld(manifest_id), deadline).await;
            match self.read_manifest_ids(manifest_id).await {
                Some(ids) => {
                    pinned.manifest_hashes.insert(manifest_id.0);
                    pinned.contribution_ids.extend(ids);
                }
                None if self.read_state().core.is_blob_gone(&manifest_id) => {}
                None => {
                    let message = format!("this node is still fetching manifest {manifest_id}");
                    return Err(ApiError::new(ErrorCode::CatchingUp, message));
                }
            }
        }
        Ok(())
    }
}
