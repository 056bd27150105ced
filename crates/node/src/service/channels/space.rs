//! A derivation evicts only what can be computed again, since a read may have started it. A pin or a
//! promotion whose model then lacks space is planned first, evicts, and derives the model again.

use mergemesh_api::{ApiError, ErrorCode, PoolAddress, VersionParameters};
use mergemesh_crdt::PinnedVersion;
use mergemesh_protocol::WriteRequest;
use mergemesh_types::{BlobRef, PayloadId};

use super::pins::encode_manifest;
use crate::{
    Node, ResolvedVersion, VersionDescription,
    service::{Access, convert_write_error, upload::convert_disk_error},
    space::Demand,
    threads::run_and_wait,
};

impl Node {
    /// Resolves the version of `parameters` for the write that `create_request` returns.
    pub(super) async fn resolve_written_version(
        &self,
        address: &PoolAddress,
        parameters: &VersionParameters,
        create_request: impl FnOnce(&VersionDescription, PinnedVersion) -> WriteRequest,
    ) -> Result<ResolvedVersion, ApiError> {
        let error = match self.resolve_version(address, parameters, Access::New).await {
            Err(error) if error.code == ErrorCode::DiskFull => error,
            result => return result,
        };
        let description = self.describe_version(address, parameters).await?;
        let storage = self.0.components.storage.clone();
        let payload_ids: Vec<PayloadId> =
            description.contributions.iter().map(|entry| entry.get_payload_id()).collect();
        // The version's own payloads cannot make room for its model.
        let _hold = storage.hold_payloads(payload_ids.clone());
        // All versions of a pool have the same model size.
        let Ok(latest) = self.get_version(address).await else { return Err(error) };
        let size = latest.model.get_blob().size;
        drop(latest);
        // No check of a write depends on its manifest's slots.
        let (manifest, _) = encode_manifest(&description.contributions, &Default::default())
            .map_err(convert_disk_error)?;
        let (set_digest, hash) = (description.set_digest, description.model_hash);
        let version = PinnedVersion { set_digest, model: BlobRef { hash, size }, manifest };
        let request = create_request(&description, version);
        // A write without a quorum must not evict.
        self.refresh_heads().await?;
        let plan = self.read_state().core.check_write(&request);
        if plan.map_err(convert_write_error)? || description.has_other_recipe {
            return Err(error);
        }
        let evict_payloads = move || {
            // Staging the derived model requires its size a second time.
            let can_succeed = payload_ids.iter().all(|id| storage.is_blob_held(id))
                && storage.can_fit_write(2 * size);
            can_succeed && storage.admit_size(size, Demand::Write(size)).is_ok()
        };
        if !run_and_wait(evict_payloads).await {
            return Err(error);
        }
        self.resolve_version(address, &VersionParameters::for_digest(set_digest), Access::New).await
    }
}
