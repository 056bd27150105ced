//! Applies to pinned and earlier versions the removals that this node could not store. The
//! publisher does that for `latest`.

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_crdt::Operation;
use mergemesh_types::{Hash, derive_contribution_id};

use crate::Node;

impl Node {
    /// Fails if this node has received, and not stored, an unpin of the version or its pool's deletion.
    pub(super) fn check_overdue_removals(
        &self,
        pool_id: Hash,
        set_digest: Hash,
    ) -> Result<(), ApiError> {
        let removes_version = |operation: &Operation| match operation {
            Operation::Unpin { set_digest: unpinned_digest, .. } => *unpinned_digest == set_digest,
            Operation::SoftDeletePool(_)
            | Operation::PurgeObserved(_)
            | Operation::PurgePool { .. } => true,
            _ => false,
        };
        if self.read_state().core.list_overdue_removals(&pool_id).iter().any(removes_version) {
            let message = format!(
                "this node's disk has not stored an unpin or a deletion that concerns version {set_digest}"
            );
            return Err(ApiError::new(ErrorCode::CatchingUp, message));
        }
        Ok(())
    }

    /// Lists the contributions whose retractions this node has received and not stored.
    pub(crate) fn list_overdue_retracted_ids(&self, pool_id: Hash) -> Vec<Hash> {
        let removals = self.read_state().core.list_overdue_removals(&pool_id);
        let find_id = |operation| match operation {
            Operation::Retract { payload_hash, revision, .. } => {
                Some(derive_contribution_id(&payload_hash, revision))
            }
            _ => None,
        };
        removals.into_iter().filter_map(find_id).collect()
    }
}
