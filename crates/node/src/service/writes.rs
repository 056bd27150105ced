//! Starts a write of any resource, and waits for its acknowledgement.

use std::{pin::pin, time::Duration};

use futures::future::{join, maybe_done, poll_immediate, select};
use mergemesh_api::{ApiError, ErrorCode, Principal, Role};
use mergemesh_crdt::Author;
use mergemesh_protocol::{
    DependencyProblem, ReferenceProblem, Requester, WriteAck, WriteError, WriteRequest, WriteToken,
};
use tokio::time::{Instant, sleep};

use super::{
    convert_write_error,
    node::ClientRequest,
    upload::{UploadedFile, convert_disk_error, convert_reference_problem},
};
use crate::{
    Node,
    driver::{StateCondition, WriteGuard, WriteResult},
    threads::run_and_wait,
};

/// Covers a slow fsync, and is below a client's idle timeout.
const LOCAL_COPY_TIMEOUT: Duration = Duration::from_secs(10);
const REFRESH_INTERVAL: Duration = Duration::from_millis(250);

pub(super) fn create_requester(principal: &Principal) -> Requester {
    Requester { team: principal.team.clone(), is_admin: principal.role == Role::Admin }
}

impl Node {
    pub(super) fn prepare_write(&self) -> WriteGuard<'_> {
        let token = self.2.as_deref().map(|ClientRequest { claims, message, .. }| WriteToken {
            token_id: claims.token_id.clone(),
            issued_at_ms: claims.issued_at_ms,
            author: Author {
                team: claims.principal.team.clone(),
                is_admin: claims.principal.role == Role::Admin,
                subject: claims.principal.subject.clone(),
                message: message.clone(),
            },
        });
        self.0.driver.prepare_write(token, self.get_request_age())
    }

    /// A refusal is due 5 s after the quorum's loss, which may precede the write, as during a refresh.
    pub(super) fn get_request_age(&self) -> Duration {
        self.2.as_ref().map_or(Duration::ZERO, |request| request.start_time.elapsed())
    }

    /// Loads the old records that the write's plan needs, so that it reads no disk under the lock.
    pub(super) fn load_planned_records(&self, request: &WriteRequest) -> Result<(), ApiError> {
        if self.0.driver.has_unloaded_records() {
            self.try_read_with_loads(|| self.read_state().core.read_planned_records(request))?;
        }
        Ok(())
    }

    pub(crate) async fn write(&self, request: WriteRequest) -> Result<WriteAck, ApiError> {
        self.load_planned_records(&request)?;
        let result = self.prepare_write().start_write(request, Duration::ZERO);
        self.wait_for_ack(result).await
    }

    pub(crate) async fn write_deactivation(
        &self,
        request: WriteRequest,
    ) -> Result<WriteAck, ApiError> {
        self.load_planned_records(&request)?;
        let result = self.prepare_write().start_write(request, Duration::ZERO);
        self.wait_for_result(result).await.map_err(|error| {
            let is_gone = matches!(error.get_cause(), WriteError::PayloadsGone(_));
            let is_full = matches!(error.get_cause(), WriteError::DiskFull { .. });
            let mut error = convert_write_error(error);
            if is_gone {
                error.message += ". A deactivation keeps the payload, so send it to a node that reaches a holder, or retract the contribution, which needs no payload";
            } else if is_full {
                error.message += ". A deactivation keeps the payload on 3 nodes; a retraction needs no space";
            }
            error
        })
    }

    /// Returns an acknowledgement once this node has stored the write, since three other nodes may
    /// have given it. So the client's next read here reflects the write. A disk that refuses the records
    /// does not withhold the acknowledgement of the other nodes.
    pub(super) async fn wait_for_result(
        &self,
        result: WriteResult,
    ) -> Result<WriteAck, WriteError> {
        // The sender is dropped at shutdown, in either phase.
        let ack = result.await.unwrap_or(Err(WriteError::OutcomeUnknown { committed_count: 0 }))?;
        self.refresh_until(
            ack.unstored_ids.iter().copied().map(StateCondition::RecordStoredOrRefused),
        )
        .await?;
        Ok(ack)
    }

    pub(super) async fn wait_for_ack(&self, result: WriteResult) -> Result<WriteAck, ApiError> {
        self.wait_for_result(result).await.map_err(convert_write_error)
    }

    /// Fails unless this node stores the write of `ack`, even if its disk has refused that once. A response
    /// that is read from the node's state must follow this.
    pub(crate) async fn wait_for_local_copy(&self, ack: &WriteAck) -> Result<(), ApiError> {
        let conditions = ack.unstored_ids.iter().copied().map(StateCondition::RecordStored);
        self.refresh_until(conditions).await.map_err(convert_write_error)
    }

    /// Awaits `write`, and the records that its replicas had before it. A response that describes other
    /// writes, such as the pins that keep a retracted contribution, needs those.
    pub(crate) async fn synchronize_with_replicas(
        &self,
        write: impl Future<Output = Result<WriteAck, ApiError>>,
    ) -> Result<WriteAck, ApiError> {
        let previous_probe_number = self.read_state().core.get_last_probe_number();
        // It runs during the write, so that it usually adds no round trip.
        let mut refresh = pin!(maybe_done(self.0.driver.refresh_records()));
        poll_immediate(&mut refresh).await;
        let ack = write.await?;
        let condition =
            StateCondition::ReplicaRecordsStored { replicas: ack.replicas, previous_probe_number };
        select(pin!(self.0.driver.wait_until(condition)), refresh).await;
        self.refresh_until([condition]).await.map_err(convert_write_error)?;
        Ok(ack)
    }

    /// Fetches the peers' records until each of `conditions` has held.
    async fn refresh_until(
        &self,
        conditions: impl IntoIterator<Item = StateCondition>,
    ) -> Result<(), WriteError> {
        let (driver, deadline) = (&self.0.driver, Instant::now() + LOCAL_COPY_TIMEOUT);
        let wait = async {
            for condition in conditions {
                if !driver.wait_with_deadline(condition, deadline).await {
                    return Err(WriteError::LocalCopyTimeout);
                }
            }
            Ok(())
        };
        let refresh = async {
            loop {
                join(driver.refresh_records(), sleep(REFRESH_INTERVAL)).await;
            }
        };
        tokio::select! {
            biased;
            result = wait => result,
            result = refresh => result,
        }
    }

    pub(super) async fn write_upload(
        &self,
        upload: UploadedFile,
        request: WriteRequest,
    ) -> Result<WriteAck, ApiError> {
        self.load_planned_records(&request)?;
        let (UploadedFile { file, path, mut progress, .. }, mut is_durable) = (upload, false);
        let Some(mut path) = path else {
            return self.write_unstored_upload(file.blob.get_payload(), request).await;
        };
        let result = loop {
            {
                let mut write = self.prepare_write();
                match write.check_dependencies(file) {
                    Ok(()) => {}
                    // The held file of this payload stays, since a dependency of the upload needs it.
                    Err(DependencyProblem::Cycle) => {
                        break write.start_write(request, progress.start_time.elapsed());
                    }
                    Err(DependencyProblem::UnusableReference) => {
                        let reference = file.blob.get_reference();
                        return Err(convert_reference_problem(
                            reference,
                            ReferenceProblem::Unknown,
                        ));
                    }
                    Err(DependencyProblem::BaseNotHeld) => {
                        let message = "this node has lost the pool's base; nothing was changed";
                        return Err(ApiError::new(ErrorCode::CatchingUp, message));
                    }
                }
                // An existing file may be one of the three copies of an acknowledged write.
                if is_durable || !write.has_any_file(&file.get_payload_id()) {
                    path.keep_file();
                    write.add_upload(file, is_durable, progress.finish());
                    break write.start_write(request, progress.start_time.elapsed());
                }
            }
            let disk = self.0.components.disk.clone();
            path = run_and_wait(move || disk.blobs.sync_upload(file, path))
                .await
                .map_err(convert_disk_error)?;
            is_durable = true;
        };
        self.wait_for_ack(self.settle_loan(result, progress.take_loan())).await
    }
}
