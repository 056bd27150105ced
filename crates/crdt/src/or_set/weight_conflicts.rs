//! Weights and removals that a concurrent write to the same contribution has overridden.

use mergemesh_types::Hash;

use super::OrSet;
use crate::{Membership, Operation, SlotAction, Status};

impl OrSet {
    /// Lists the ids of the writes that deselected the contribution, or selected it with another weight
    /// than their slot's head does, and that neither a later write has observed nor a `Keep` names.
    pub fn list_overridden_writes(&self, contribution_id: &Hash) -> Vec<Hash> {
        let Some(history) = self.slots.get_history(contribution_id) else { return Vec::new() };
        let mut write_ids = Vec::new();
        for (slot, _) in &history.slots {
            let writes = self.list_recent_writes(slot);
            for (index, applied) in writes.iter().enumerate() {
                let (write, id) = (&applied.write, applied.order.id);
                let is_unobserved = || writes.iter().all(|other| other.write.observed_head != id);
                match write.action {
                    _ if write.contribution_id != *contribution_id => break,
                    SlotAction::Select if write.weight == writes[0].write.weight => {}
                    SlotAction::Select => write_ids.extend(is_unobserved().then_some(id)),
                    SlotAction::Deselect if index > 0 && is_unobserved() => write_ids.push(id),
                    SlotAction::Deselect | SlotAction::Vacate => break,
                }
            }
        }
        write_ids.retain(|write_id| !history.is_kept(write_id));
        write_ids
    }

    /// Returns whether the `live` memberships are all plain pushes, and one's team has one with another weight.
    /// A team stores a second one only concurrently, whereas another team's copies the live weight.
    pub fn has_concurrent_plain_push(&self, contribution_id: &Hash, live: &[Membership]) -> bool {
        let mut records = self.get_tag(contribution_id).into_iter().flat_map(|it| &it.add_records);
        live.iter().all(Membership::is_plain)
            && records.any(|record| {
                matches!(record.decode_operation(), Some(Operation::Add(add))
                if live.iter().any(|it| add.team == it.slot.team && add.weight != it.weight))
            })
    }

    /// Returns whether the contribution is live, and a concurrent write has removed it or named another weight.
    pub fn has_weight_conflict(&self, contribution_id: &Hash) -> bool {
        let mut live = self.list_memberships(contribution_id);
        live.retain(Membership::is_live);
        let has_conflict = live.iter().any(|membership| membership.weight != live[0].weight)
            || self.has_concurrent_plain_push(contribution_id, &live)
            || !self.list_overridden_writes(contribution_id).is_empty();
        has_conflict && self.get_status(contribution_id) == Some(Status::Live)
    }
}
