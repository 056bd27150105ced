//! The `write_id` of a response.

use mergemesh_api::{ApiError, ErrorCode, PoolAddress, get_unix_time_ms};
use mergemesh_crdt::OrSet;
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

    /// See [`WaitTarget::encode_rollback_digest`]. The previous release cannot wait for such an id.
    pub(crate) fn add_rollback_digest(&self, write_id: Hash, set_digest: Hash) -> Hash {
        match self.read_state().core.is_finalized(7) {
            true => WaitTarget::encode_rollback_digest(write_id, set_digest),
            false => write_id,
        }
    }

    /// Gives `conflict` if `write_id` is that of a rollback which has missed an earlier write. This node
    /// must have every node's records up to the cutoff of `target`.
    pub(super) async fn check_rollback(
        &self,
        (address, pool_id): (&PoolAddress, Hash),
        write_id: Option<Hash>,
        target: WaitTarget,
    ) -> Result<(), ApiError> {
        let Some(prefix) = write_id.and_then(WaitTarget::decode_rollback_digest) else {
            return Ok(());
        };
        let set_digest = self.find_digest(address, prefix).await?;
        if self.find_served(pool_id, set_digest).is_some() {
            return Ok(());
        }
        let version = self.describe_digest(pool_id, set_digest).await?.contributions;
        let find_loss = |set: &OrSet| target.find_rollback_loss(set, &version);
        let loss = self.run_bulk_read(|| self.read_set(address, &pool_id, find_loss)).await?;
        loss.map_or(Ok(()), |loss| Err(ApiError::new(ErrorCode::Conflict, loss)))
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
