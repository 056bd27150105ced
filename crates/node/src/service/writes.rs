//! Starts a write of any resource, and waits for its acknowledgement.

use std::time::Duration;

use futures::future::join;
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

pub(super) async fn wait_for_result(result: WriteResult) -> Result<WriteAck, WriteError> {
    // The sender is dropped at shutdown, in either phase.
    result.await.unwrap_or(Err(WriteError::OutcomeUnknown { committed_count: 0 }))
}

pub(super) async fn wait_for_ack(result: WriteResult) -> Result<WriteAck, ApiError> {
    wait_for_result(result).await.map_err(convert_write_error)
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

    pub(crate) async fn write(&self, request: WriteRequest) -> Result<WriteAck, ApiError> {
        let result = self.prepare_write().start_write(request, Duration::ZERO);
        wait_for_ack(result).await
    }

    pub(crate) async fn write_deactivation(
        &self,
        request: WriteRequest,
    ) -> Result<WriteAck, ApiError> {
        let result = self.prepare_write().start_write(request, Duration::ZERO);
        wait_for_result(result).await.map_err(|error| {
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

    /// Waits until this node has stored the write of `ack`, which three other nodes may have
    /// acknowledged. A response that is read from the node's state must follow this.
    pub(crate) async fn wait_for_local_copy(&self, ack: &WriteAck) -> Result<(), ApiError> {
        if ack.replicas.contains(&self.0.identity.node_id) {
            return Ok(());
        }
        let previous_probe_number = self.read_state().core.get_last_probe_number();
        let condition =
            StateCondition::ReplicaRecordsStored { replicas: ack.replicas, previous_probe_number };
        let (driver, deadline) = (&self.0.driver, Instant::now() + LOCAL_COPY_TIMEOUT);
        while Instant::now() < deadline {
            let refresh = join(driver.refresh_records(), sleep(REFRESH_INTERVAL));
            tokio::select! {
                true = driver.wait_until(condition) => return Ok(()),
                _ = refresh => {}
            }
        }
        let message = format!(
            "the write is saved, but this node has not stored it within {LOCAL_COPY_TIMEOUT:?} and cannot describe its result; repeat the request at another node"
        );
        Err(ApiError::new(ErrorCode::OutcomeUnknown, message))
    }

    pub(super) async fn write_upload(
        &self,
        upload: UploadedFile,
        request: WriteRequest,
    ) -> Result<WriteAck, ApiError> {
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
        wait_for_ack(self.settle_loan(result, progress.take_loan())).await
    }
}
