//! An upload evicts retained payloads only once its write is saved, and until then borrows their
//! size from the reserve. One that is too large for that is validated without being stored, and
//! evicts once its write is planned. Its client then sends it again.

use mergemesh_api::{ApiError, ErrorCode, PLAIN_UPLOAD_HINT};
use mergemesh_protocol::{WriteAck, WriteRequest};
use mergemesh_types::BlobRef;
use tokio::sync::oneshot;

use super::convert_disk_error;
use crate::{
    Node,
    driver::WriteResult,
    service::convert_write_error,
    space::{Demand, SpaceLoan},
    threads::run_and_wait,
};

impl Node {
    /// Keeps `loan` until the write has ended, also if its client leaves.
    pub(crate) fn settle_loan(&self, result: WriteResult, loan: SpaceLoan) -> WriteResult {
        if loan.is_empty() {
            return result;
        }
        let (sender, receiver) = oneshot::channel();
        self.0.components.tasks.spawn_task(async move {
            let Ok(result) = result.await else { return };
            // A duplicate returns the space of its own file, or of the damaged one that it replaces.
            if result.as_ref().is_ok_and(|ack| !ack.is_duplicate) {
                run_and_wait(move || loan.repay_by_eviction()).await;
            }
            let _ = sender.send(result);
        });
        receiver
    }

    /// Handles a valid upload of `payload` that has no file.
    pub(crate) async fn write_unstored_upload(
        &self,
        payload: BlobRef,
        request: WriteRequest,
    ) -> Result<WriteAck, ApiError> {
        // A write without a quorum must not evict.
        self.refresh_heads().await?;
        let plan = self.read_state().core.check_write(&request);
        let is_duplicate = plan.map_err(convert_write_error)?;
        // The recipe of a new pool needs the stored upload.
        if is_duplicate || !matches!(request, WriteRequest::CreatePool { .. }) {
            match self.write_duplicate(payload, request).await {
                Err(error) if error.code == ErrorCode::NotFound => {}
                result => return result,
            }
        }
        let (storage, size) = (self.0.components.storage.clone(), payload.size);
        run_and_wait(move || storage.admit_size(size, Demand::Write(size)))
            .await
            .map_err(convert_disk_error)?;
        let message = format!(
            "this node had no room for the upload, and has now freed {size} bytes for it; send it again"
        );
        Err(ApiError::new(ErrorCode::DiskFull, message))
    }

    /// Only a safetensors file can be validated without being stored. `size` is that of the encoding.
    pub(super) async fn suggest_plain_upload(&self, mut error: ApiError, size: u64) -> ApiError {
        let storage = self.0.components.storage.clone();
        if error.code == ErrorCode::DiskFull
            && run_and_wait(move || storage.can_fit_write(size)).await
        {
            error.message += &format!("; {PLAIN_UPLOAD_HINT}");
        }
        error
    }
}
