//! A deliberate defect of writes; see [`mergemesh_types::defects`].

use mergemesh_types::{Hash, defects::Defect};

use crate::REPLICA_COUNT;

pub fn add_unconfirmed_replica<I: Iterator<Item = Hash>>(
    replica_ids: &mut Vec<Hash>,
    iter_member_ids: impl FnOnce() -> I,
) {
    if replica_ids.len() == REPLICA_COUNT - 1 && Defect::AcknowledgeTwoCopies.is_active() {
        let other_id = iter_member_ids().find(|id| !replica_ids.contains(id));
        replica_ids.extend(other_id);
    }
}
