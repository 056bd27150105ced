//! The `write_id` of a response.

use mergemesh_api::get_unix_time_ms;
use mergemesh_protocol::{WaitTarget, WriteAck};
use mergemesh_types::{ContributionSet, Hash};

use crate::Node;

impl Node {
    /// See [`WaitTarget::encode_pool_write`]. `retracted_ids` are the contributions that the request has retracted.
    pub(crate) fn create_wait_id(
        &self,
        pool_id: &Hash,
        batch_id: Option<Hash>,
        team: Option<&str>,
        retracted_ids: &[Hash],
    ) -> Hash {
        let core = &self.read_state().core;
        let retractions = retracted_ids.iter().filter_map(|id| {
            let set = &core.get_pools().get_pool(pool_id)?.contributions;
            set.get_tag(id).and_then(|tag| set.get_retraction(&tag.payload_hash, tag.revision))
        });
        let (records, unix_ms) = (core.get_records(), get_unix_time_ms());
        WaitTarget::encode_pool_write(records, pool_id, unix_ms, batch_id, team, retractions)
    }

    /// See [`WaitTarget::encode_team_absence`]. The previous release cannot wait for such an id.
    pub(crate) fn add_team_absence(&self, pool_id: &Hash, write_id: Hash) -> Hash {
        let core = &self.read_state().core;
        let pool = core.get_pools().get_pool(pool_id).filter(|_| core.is_finalized(7));
        pool.map_or(write_id, |pool| {
            WaitTarget::encode_team_absence(core.get_records(), &pool.contributions, write_id)
        })
    }

    /// Gives `ack` the result of [`WaitTarget::encode_contribution_write`].
    pub(crate) fn narrow_write_id(&self, pool_id: &Hash, mut ack: WriteAck) -> WriteAck {
        let (core, served) = (&self.read_state().core, ContributionSet::default());
        // The previous release cannot wait for the id of a push without a slot, or of an assertion.
        ack.slots.is_assertion &= core.is_finalized(7);
        ack.slots.implicit_slot_prefix.take_if(|_| !core.is_finalized(7));
        if let Some(pool) = core.get_served_pool(*pool_id, &served) {
            ack.slots.write_id =
                WaitTarget::encode_contribution_write(&pool, ack.subject_id, &ack.slots);
        }
        ack
    }
}
