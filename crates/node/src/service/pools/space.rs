//! A fork or a restore uploads nothing, but its pool's models need space like a new pool's.

use mergemesh_api::ApiError;
use mergemesh_protocol::WriteRequest;

use crate::{Node, service::upload::convert_disk_error, threads::run_and_wait};

impl Node {
    /// Fails unless this node would have room for the pool that `request` starts.
    pub(super) async fn check_pool_space(&self, request: &WriteRequest) -> Result<(), ApiError> {
        let (base, payload_ids) = {
            let core = &self.read_state().core;
            // A repeated request needs no space, and a refused one gets its own error.
            if core.check_write(request) != Ok(false) {
                return Ok(());
            }
            match request {
                WriteRequest::Fork(fork) => {
                    let entries = fork.contributions.iter();
                    (Some(fork.definition.base), entries.map(|it| it.get_payload_id()).collect())
                }
                WriteRequest::RestorePool { pool_id, pinned_ids, .. } => {
                    let pool = core.get_pools().get_pool(pool_id);
                    let blobs = Vec::from_iter(pool.into_iter().flat_map(|pool| {
                        let set = &pool.contributions;
                        let pinned = pinned_ids.iter().filter_map(|id| set.get_saved_by_id(id));
                        pool.iter_blobs().chain(pinned.map(|saved| saved.get_payload()))
                    }));
                    (blobs.first().copied(), blobs.iter().map(|it| it.get_payload_id()).collect())
                }
                _ => (None, Vec::new()),
            }
        };
        let (storage, model_size) =
            (self.0.components.storage.clone(), base.map_or(0, |it| it.size));
        let check_space = move || {
            // The pool's own files cannot make room for it.
            let _hold = storage.hold_payloads(payload_ids);
            storage.check_pool_space(2 * model_size)
        };
        run_and_wait(check_space).await.map_err(convert_disk_error)
    }
}
