//! The driver's interface to the service layer: a read-only view of the state, and requests.

use std::{ops::Deref, sync::Arc, time::Duration};

use mergemesh_protocol::{
    DependencyProblem, Event, QueryRequest, QueryResult, WriteAck, WriteError, WriteRequest,
    WriteToken,
};
use mergemesh_tensor::Layout;
use mergemesh_types::{BlobFile, Hash, PayloadId, UploadKey};
use tokio::sync::{futures::Notified, oneshot, watch};

use super::{Driver, State, StateGuard};
use crate::storage::StagedBlob;

pub(crate) type WriteResult = oneshot::Receiver<Result<WriteAck, WriteError>>;

/// Adds uploads and starts a write under one lock, so that no upload is collected in between.
/// It has the token and the age of the client's request.
pub(crate) struct WriteGuard<'a>(StateGuard<'a>, Option<WriteToken>, Duration);

impl WriteGuard<'_> {
    pub fn has_any_file(&self, payload_id: &PayloadId) -> bool {
        self.0.core.has_any_file(payload_id)
    }

    pub fn is_held(&self, payload_id: &PayloadId) -> bool {
        self.0.core.get_file(payload_id).is_some()
    }

    pub fn check_dependencies(&self, file: BlobFile) -> Result<(), DependencyProblem> {
        self.0.core.check_dependencies(&file.blob)
    }

    pub fn add_upload(&mut self, file: BlobFile, is_durable: bool, upload_key: Option<UploadKey>) {
        self.0.handle_event(Event::FileUploaded { file, is_durable, upload_key });
    }

    /// Returns `staged` if it must not replace the held file, which a replica may have reported as
    /// durable. Drop it after the lock, since that deletes its file.
    pub fn add_staged_blob(&mut self, staged: StagedBlob) -> Option<StagedBlob> {
        if !staged.is_durable && self.is_held(&staged.file.get_payload_id()) {
            return Some(staged);
        }
        staged.path.keep_file();
        self.add_upload(staged.file, staged.is_durable, None);
        None
    }

    pub fn start_write(mut self, request: WriteRequest, upload_time: Duration) -> WriteResult {
        let (request_id, (sender, receiver)) = (self.0.allocate_id(), oneshot::channel());
        if !self.0.driver.components.tasks.is_shut_down() {
            self.0.write_waiters.insert(request_id, sender);
        }
        self.0.handle_event(Event::Write {
            request_id,
            request,
            upload_time: upload_time.max(self.2),
            token: self.1.map(Box::new),
        });
        receiver
    }
}

impl Driver {
    /// No event is handled until the result is dropped.
    pub fn read_state(&self) -> impl Deref<Target = State> {
        self.lock_state()
    }

    pub fn prepare_write(
        &self,
        token: Option<WriteToken>,
        request_age: Duration,
    ) -> WriteGuard<'_> {
        WriteGuard(self.lock_state(), token, request_age)
    }

    /// See [`mergemesh_protocol::Core::repeat_copies`].
    pub fn repeat_copies(&self) {
        self.lock_state().core.repeat_copies();
    }

    /// Fetches the records that the peers have and this node lacks.
    pub async fn refresh_records(&self) {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.lock_state();
            let request_id = state.allocate_id();
            state.refresh_waiters.insert(request_id, sender);
            state.handle_event(Event::Refresh { request_id });
        }
        let _ = receiver.await;
    }

    pub async fn run_query(&self, request: QueryRequest) -> QueryResult {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.lock_state();
            let request_id = state.allocate_id();
            state.query_waiters.insert(request_id, sender);
            state.handle_event(Event::Query { request_id, request });
        }
        let result = self.components.tasks.run_until_shutdown(receiver).await.and_then(Result::ok);
        result.unwrap_or(QueryResult { is_partial: true, ..QueryResult::default() })
    }

    pub fn cache_base_layout(&self, pool_id: &Hash, layout: &Arc<Layout>) {
        if let Some(pool) = self.lock_state().pools.get_mut(pool_id) {
            pool.base_layout = Some(layout.clone());
        }
    }

    pub fn watch_revocation_count(&self) -> watch::Receiver<usize> {
        self.lock_state().revocation_count.subscribe()
    }

    /// Completes at the first publication of any pool or channel after this call.
    pub fn wait_for_publication(&self) -> Notified<'_> {
        self.publication.notified()
    }
}
