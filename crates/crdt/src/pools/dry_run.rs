//! Derives the entries that a record will need, without applying it.

use mergemesh_types::{Hash, derive_contribution_id};

use super::Pools;
use crate::{Misses, Operation, OrSet, Record, SlotKey, Stage};

impl Pools {
    fn derive_contribution(&self, set: &OrSet, id: &Hash) {
        set.list_deciding_records(id);
        if let Some(tag) = set.get_tag(id) {
            set.get_status(id);
            self.get_blob_use(&tag.payload_hash);
        }
    }

    /// Derives the slot's recent writes, down to the first one after its head that could be published.
    fn derive_slot(&self, set: &OrSet, slot: &SlotKey, is_held: &impl Fn(&Hash) -> bool) {
        set.get_initial_selection(slot);
        for (index, applied) in set.list_recent_writes(slot).iter().enumerate() {
            let id = &applied.write.contribution_id;
            self.derive_contribution(set, id);
            let saved = set.get_saved_by_id(id).filter(|_| index > 0);
            if saved.is_some_and(|saved| is_held(&saved.contribution.payload_hash)) {
                return;
            }
        }
    }

    /// Derives what [`Self::apply`] and a publisher will read for `record`. An unloaded record of one
    /// contribution does not interrupt the others. `is_held` takes a payload hash.
    pub fn derive_entries(
        &self,
        record: &Record,
        is_held: impl Fn(&Hash) -> bool,
        misses: &mut Misses,
    ) {
        let Some(operation) = record.decode_operation() else { return };
        let Some(pool) = operation.get_pool_id().and_then(|id| self.get_pool(&id)) else { return };
        let set = &pool.contributions;
        let derive_with_slots = |id: &Hash| {
            self.derive_contribution(set, id);
            set.list_slots(id).iter().for_each(|slot| self.derive_slot(set, slot, &is_held));
        };
        let derive_payload = |hash: &Hash, revision: u32| {
            [set.derive_last_id(hash), derive_contribution_id(hash, revision)]
                .iter()
                .for_each(derive_with_slots)
        };
        match operation {
            Operation::Add(add) | Operation::Stage(Stage { add, .. }) => {
                misses.run_read(|| derive_payload(&add.payload.hash, add.revision))
            }
            Operation::Retract { payload_hash, revision, .. } => {
                misses.run_read(|| derive_payload(&payload_hash, revision))
            }
            Operation::RestrictActivation { payload_hash, .. } => {
                misses.run_read(|| derive_with_slots(&set.derive_last_id(&payload_hash)))
            }
            Operation::Keep(keep) => misses.run_read(|| derive_with_slots(&keep.contribution_id)),
            Operation::WriteSlots(part) => {
                misses.run_read(|| set.find_batch(part.write_id));
                for write in part.writes {
                    misses.run_read(|| self.derive_slot(set, &write.slot, &is_held));
                    for id in write.previous_id.iter().chain([&write.contribution_id]) {
                        misses.run_read(|| self.derive_contribution(set, id));
                    }
                }
            }
            Operation::Annotate(it) => {
                misses.run_read(|| pool.annotations.get_sequence(&it.set_digest))
            }
            Operation::Promote(it) => misses.run_read(|| pool.channels.derive_entries(&it)),
            _ => {}
        }
    }
}
