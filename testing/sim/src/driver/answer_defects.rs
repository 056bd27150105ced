//! The deliberate defects that answer a write with an error that has no cause.

use mergemesh_protocol::{SlotError, WriteError, WriteRequest};
use mergemesh_types::derive_contribution_id;

use crate::{Defect, clients::Attempt, world::World};

impl World {
    pub fn create_false_error(&self, attempt: &Attempt) -> Option<WriteError> {
        let is_full = |node: usize| self.hosts[node].disk.capacity < u64::MAX;
        match (self.scenario.defect.filter(|_| !self.faults.has_ended)?, &attempt.request) {
            (Defect::RefuseAfterFault, _) if !self.report.fault_counts.is_empty() => {
                Some(WriteError::Refused { available_count: 1 })
            }
            (Defect::RefuseForFullPeer, _)
                if !is_full(attempt.node) && self.list_nodes().any(is_full) =>
            {
                Some(WriteError::DiskFull { full_count: 1 })
            }
            (Defect::ReturnFalseSlotError, &WriteRequest::Activate { contribution_id, .. }) => {
                Some(WriteError::Slot(match self.scenario.seed % 5 {
                    0 => SlotError::DeactivatedByAdmin { payload_hash: contribution_id },
                    1 => SlotError::ImplicitSlotTaken { contribution_id },
                    2 => SlotError::RetractedSinceAttempt { contribution_id },
                    3 => SlotError::SlotNotObserved { contribution_id },
                    _ => SlotError::AmbiguousSlot { contribution_id },
                }))
            }
            (Defect::ReturnFalseAncestorError, WriteRequest::Push { payload, requester, .. })
                if !requester.is_admin =>
            {
                let (payload_hash, pool_name) = (payload.hash, "ancestor".to_owned());
                let contribution_id = derive_contribution_id(&payload_hash, 0);
                Some(match self.scenario.seed % 2 {
                    0 => WriteError::RetractedInAncestor { contribution_id, pool_name },
                    _ => WriteError::DeactivatedInAncestor { payload_hash, pool_name },
                })
            }
            _ => None,
        }
    }
}
