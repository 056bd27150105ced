//! Reads and sets a pool's policy, and applies it before a write's expensive steps.

use mergemesh_api::{
    ApiError, PolicyEntry, PolicyParameters, PolicyResponse, PoolAddress, Principal, PushParameters,
};
use mergemesh_crdt::{OrSet, PolicyRegister, SlotKey, SlotName};
use mergemesh_protocol::{Action, ActionKind, WriteRequest};
use mergemesh_types::{Hash, Policy, Weight};

use crate::{
    Node,
    service::{convert_write_error, describe_missing_pool, writes::create_requester},
};

fn create_entry(register: &PolicyRegister) -> PolicyEntry {
    let (record, write) = register.get_head().map(|(record, write)| (record, write)).unzip();
    PolicyEntry {
        policy: register.get_policy().cloned().unwrap_or_default(),
        head: register.get_head_id(),
        changed_by: write.map(|write| write.team.clone()),
        changed_at_ms: record.map(|record| record.get_timestamp_ms()),
        conflict: register.has_conflict(),
    }
}

/// Returns the slot that a push of `team` writes, unless it is the new contribution's implicit one.
pub(crate) fn find_target_slot(
    set: &OrSet,
    team: &str,
    parameters: &PushParameters,
) -> Option<SlotKey> {
    match (&parameters.slot, &parameters.replaces) {
        (Some(name), _) => {
            Some(SlotKey { team: team.to_owned(), name: SlotName::Named(name.clone()) })
        }
        (None, id) => Some(set.select_activated_membership(id.as_ref()?, team)?.slot),
    }
}

/// Describes a push whose payload has not arrived, and so is taken for a new contribution.
fn describe_push(set: &OrSet, team: &str, parameters: &PushParameters) -> Action {
    let (unknown_id, slot) = (Hash::default(), find_target_slot(set, team, parameters));
    let inherited_weight =
        slot.as_ref().and_then(|slot| set.get_head_contribution(slot)).map(|it| it.1);
    let slot = slot.unwrap_or_else(|| SlotKey::for_implicit(team.to_owned(), unknown_id));
    let slots = Some(slot).filter(|_| !parameters.stage);
    Action {
        kind: if parameters.stage { ActionKind::Staging } else { ActionKind::Selection },
        weight: Some(parameters.weight.or(inherited_weight).unwrap_or(Weight::ONE)),
        norm: parameters.norm,
        filled_slots: Action::list_filled_slots(set, slots.as_slice(), &unknown_id),
    }
}

impl Node {
    fn read_policy(&self, address: &PoolAddress, pool_id: &Hash) -> Result<PolicyEntry, ApiError> {
        let state = self.read_state();
        let pool = state.core.get_pools().get_pool(pool_id);
        pool.map(|pool| create_entry(&pool.policy)).ok_or_else(|| describe_missing_pool(address))
    }

    /// Asks the peers first, since the client's next write names this head.
    pub async fn get_policy(&self, address: &PoolAddress) -> Result<PolicyEntry, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        self.refresh_heads().await?;
        self.read_policy(address, &pool_id)
    }

    pub async fn set_policy(
        &self,
        address: &PoolAddress,
        principal: &Principal,
        PolicyParameters { head, request_id }: PolicyParameters,
        policy: Policy,
    ) -> Result<PolicyResponse, ApiError> {
        let (pool_id, team) = (self.resolve_pool(address).await?, principal.team.clone());
        let request_id = request_id.map(|text| Hash::hash_bytes(text.as_bytes()));
        let ack =
            self.write(WriteRequest::SetPolicy { pool_id, head, request_id, team, policy }).await?;
        self.wait_for_local_copy(&ack).await?;
        let entry = self.read_policy(address, &pool_id)?;
        tracing::info!(pool = %address, team = principal.team, policy = ?entry.policy, "set a policy");
        Ok(PolicyResponse {
            entry,
            duplicate: ack.is_duplicate,
            replicas: ack.replicas.to_vec(),
            replica_regions: ack.replica_regions,
        })
    }

    /// Returns whether the pool's policy limits the norms of `principal`'s deltas.
    pub(crate) fn is_norm_limited(&self, pool_id: &Hash, principal: &Principal) -> bool {
        let state = self.read_state();
        let policy = state.core.get_pools().get_pool(pool_id).and_then(|it| it.policy.get_policy());
        !create_requester(principal).is_admin && policy.is_some_and(|it| it.max_norm.is_some())
    }

    /// Refuses only after asking the peers, since an admin may have just lifted the rule through
    /// another node.
    pub(crate) async fn check_policy(
        &self,
        pool_id: Hash,
        principal: &Principal,
        describe_action: impl Fn(&OrSet) -> Action,
    ) -> Result<(), ApiError> {
        let check_action = || {
            let state = self.read_state();
            let Some(pool) = state.core.get_pools().get_pool(&pool_id) else { return Ok(()) };
            describe_action(&pool.contributions).check_policy(pool, &create_requester(principal))
        };
        if check_action().is_err() {
            self.refresh_heads().await?;
            check_action().map_err(|error| convert_write_error(error.into()))?;
        }
        Ok(())
    }

    /// Refuses a push before its upload. The write checks the policy again, with the payload.
    pub(crate) async fn check_push_policy(
        &self,
        pool_id: Hash,
        principal: &Principal,
        parameters: &PushParameters,
    ) -> Result<(), ApiError> {
        self.check_policy(pool_id, principal, |set| describe_push(set, &principal.team, parameters))
            .await
    }
}
