//! Guards a slot against a push whose start differs from that of the slot's run, or precedes a fold
//! of that run.

use mergemesh_api::{ApiError, ErrorCode, PoolAddress, PushParameters};
use mergemesh_crdt::{OrSet, SlotKey};
use mergemesh_protocol::{WriteError, check_folded_run};
use mergemesh_types::{Contribution, Hash};

use crate::{
    Node,
    service::{convert_write_error, pools::policy::find_target_slot},
};

impl Node {
    /// Returns the digest of the pool's version without contributions.
    pub(super) fn find_base_digest(&self, pool_id: &Hash) -> Option<Hash> {
        let state = self.read_state();
        Some(state.core.get_pools().get_pool(pool_id)?.get_any_creation()?.1.compute_base_digest())
    }

    /// Returns whether the base of `pool_id` has a contribution of `slot`, or one whose slot is unknown.
    fn has_folded_slot(&self, pool_id: &Hash, slot: &SlotKey) -> bool {
        self.read_state().core.get_pools().get_base_contents(pool_id).find_slot(slot) != Ok(None)
    }

    /// Fails if a delta declares no parent, and so may be the next one of its slot's folded run.
    pub(super) fn check_undeclared_delta(
        &self,
        address: &PoolAddress,
        pool_id: Hash,
        team: &str,
        parameters: &PushParameters,
    ) -> Result<(), ApiError> {
        // A client sets `force` for a converted input, whose start it has checked.
        if parameters.parent.is_some() || parameters.force {
            return Ok(());
        }
        let slot =
            self.read_set(address, &pool_id, |set| find_target_slot(set, team, parameters))?;
        if !slot.is_some_and(|slot| self.has_folded_slot(&pool_id, &slot)) {
            return Ok(());
        }
        let base_digest = self.find_base_digest(&pool_id).unwrap_or_default();
        let message = format!(
            "the delta has no record of the round that its training started from, and the pool's base may contain an earlier delta of its slot; give --parent that round's name or the digest of the start. If it started from this pool's base, pass --parent base, or parent={base_digest} over HTTP"
        );
        Err(ApiError::new(ErrorCode::InvalidPayload, message))
    }

    /// Lists the base digests of the rounds that the version `parent` may be of. That is one round,
    /// unless no node knows the version any longer.
    async fn list_parent_rounds(&self, pool_id: Hash, parent: Hash) -> Result<Vec<Hash>, ApiError> {
        let (start, ancestors) = {
            let state = self.read_state();
            let pools = state.core.get_pools();
            (pools.find_start(&pool_id, Some(parent)), pools.list_ancestors(&pool_id))
        };
        if start != Some(parent) {
            return Ok(vec![parent]);
        }
        let mut base_digests = Vec::new();
        for round_id in [pool_id].into_iter().chain(ancestors.iter().map(|(_, it)| it.source_id)) {
            let base_digest = self.find_base_digest(&round_id);
            match self.describe_digest(round_id, parent).await.map_err(|it| (it.code, it)) {
                Ok(_) | Err((ErrorCode::VersionGone, _)) => return Ok(Vec::from_iter(base_digest)),
                Err((ErrorCode::VersionNotFound | ErrorCode::PoolNotFound, _)) => {
                    base_digests.extend(base_digest);
                }
                Err((_, error)) => return Err(error),
            }
        }
        Ok(base_digests)
    }

    /// Fails if the base has a checkpoint of `slot` from the round of `parent`. The checkpoints of
    /// one LoRA run can name different versions of their round.
    async fn check_folded_round(
        &self,
        pool_id: Hash,
        slot: &SlotKey,
        parent: Hash,
    ) -> Result<(), ApiError> {
        if !self.has_folded_slot(&pool_id, slot) {
            return Ok(());
        }
        for start in self.list_parent_rounds(pool_id, parent).await? {
            // The write's plan asks the peers for the push of an unknown run.
            if let Err(error @ WriteError::FoldedRun { .. }) =
                check_folded_run(self.read_state().core.get_pools(), &pool_id, slot, start)
            {
                return Err(convert_write_error(error));
            }
        }
        Ok(())
    }

    /// Fails if the push would replace a run that its parent contains. The delta lacks that run's
    /// training, so the model would lose it. It also refuses a folded run before the upload.
    pub(crate) async fn check_parent_slot(
        &self,
        address: &PoolAddress,
        pool_id: Hash,
        team: &str,
        parameters: &PushParameters,
    ) -> Result<(), ApiError> {
        let Some(parent) = parameters.parent else { return Ok(()) };
        // The write fails unless the head that it names is current, so that head needs no refresh.
        let has_named_head = self.read_set(address, &pool_id, |set| {
            let slot =
                find_target_slot(set, team, parameters).filter(|_| parameters.slot.is_some());
            let head = slot.map(|slot| set.create_client_head(set.get_slot_head(&slot)));
            head.is_some() && head == parameters.head && !parameters.stage
        })?;
        if !has_named_head && (parameters.slot.is_some() || parameters.replaces.is_some()) {
            self.refresh_heads().await?;
        }
        let target = self.read_set(address, &pool_id, |set| {
            let slot = find_target_slot(set, team, parameters)?;
            let selection = set.get_selection(&slot).filter(|_| set.is_slot_live(&slot));
            let replaced = selection.and_then(|it| {
                Some((
                    it.contribution_id,
                    set.get_tag(&it.contribution_id)?.decode_details().parent,
                ))
            });
            Some((slot, replaced))
        })?;
        let Some((slot, replaced)) = target else { return Ok(()) };
        // A run's next checkpoint has the start of its previous one.
        let has_same_start = replaced.is_some_and(|(_, slot_parent)| {
            let state = self.read_state();
            let find_start = |parent| state.core.get_pools().find_start(&pool_id, parent);
            slot_parent == Some(parent) || find_start(slot_parent) == find_start(Some(parent))
        });
        if has_same_start {
            return Ok(());
        }
        self.check_folded_round(pool_id, &slot, parent).await?;
        let Some((replaced_id, slot_parent)) = replaced else { return Ok(()) };
        let cause = match self.find_description(address, parent).await? {
            Some(version) => {
                let find_run = |_: &_, set: &OrSet, entry: &Contribution| {
                    set.list_slots(&entry.contribution_id)
                        .contains(&slot)
                        .then_some(entry.contribution_id)
                };
                let ids =
                    self.map_in_batches(pool_id, &version.contributions.to_vec(), find_run).await;
                let Some(id) = ids.first() else { return Ok(()) };
                format!("contains contribution {id} of this slot")
            }
            None => format!(
                "is no longer known, and may contain contribution {replaced_id} of this slot"
            ),
        };
        let run_start = slot_parent.map_or("the digest of its start".into(), |it| it.to_string());
        let message = format!(
            "parent {parent} {cause}, so replacing it would drop its training from the model; if the training started from that parent, push to a new slot. If the input is a later checkpoint of the slot's run, which a new slot would count twice, give {run_start} as the parent"
        );
        Err(ApiError::new(ErrorCode::Conflict, message))
    }
}
