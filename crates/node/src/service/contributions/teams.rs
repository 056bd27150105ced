//! Retracts or deactivates the contributions of one team.

use std::collections::BTreeSet;

use mergemesh_api::{
    ApiError, MAX_TEAM_PLAN_LENGTH, PoolAddress, Principal, TeamAction, TeamPlan, TeamResponse,
    validate_team_name,
};
use mergemesh_crdt::{Membership, OrSet, Status};
use mergemesh_protocol::{Core, TeamRequest, WriteRequest};
use mergemesh_types::{Hash, PayloadId};

use crate::{
    Node,
    service::{
        contributions::retries::convert_retry_error, describe_missing_pool, list_pool_addresses,
        writes::create_requester,
    },
};

/// A contribution that a team has pushed.
struct TeamContribution {
    id: Hash,
    is_shared: bool,
    is_restricted: bool,
    is_held: bool,
    /// The heads of the team's slots in which it is live.
    heads: Vec<Hash>,
}

fn describe_contribution(
    core: &Core,
    set: &OrSet,
    team: &str,
    id: Hash,
) -> Option<TeamContribution> {
    let tag = set.get_tag(&id).filter(|tag| !set.is_removed(&tag.payload_hash, tag.revision))?;
    tag.decode_adds().find(|(_, add)| add.team == team)?;
    let live = set.list_memberships(&id).into_iter().filter(Membership::is_live);
    let heads =
        live.filter(|own| own.slot.team == team).map(|own| set.get_slot_head(&own.slot)).collect();
    let is_restricted = set.is_activation_restricted(&tag.payload_hash);
    let is_held = core.get_file(&PayloadId(tag.payload_hash)).is_some();
    let is_shared = !set.is_sole_owner(&id, team);
    Some(TeamContribution { id, is_shared, is_restricted, is_held, heads })
}

impl Node {
    /// Lists the other pools in which the payload of one of `contribution_ids` is live.
    pub(crate) fn list_pools_with_payloads(
        &self,
        pool_id: &Hash,
        contribution_ids: &[Hash],
    ) -> Vec<String> {
        let core = &self.read_state().core;
        let get_set = |pool_id: &Hash| Some(&core.get_pools().get_pool(pool_id)?.contributions);
        let tags = contribution_ids.iter().filter_map(|id| get_set(pool_id)?.get_tag(id));
        let payload_hashes: Vec<_> = tags.map(|tag| tag.payload_hash).collect();
        let has_live_payload = |set: &OrSet| {
            payload_hashes.iter().any(|hash| set.is_required(hash) && set.get_live(hash).is_some())
        };
        let pools = list_pool_addresses(core).into_iter();
        let others =
            pools.filter(|(_, id)| id != pool_id && get_set(id).is_some_and(has_live_payload));
        others.map(|(address, _)| address).collect()
    }

    /// Lists every contribution that `team` has pushed.
    async fn list_team_ids(
        &self,
        address: &PoolAddress,
        pool_id: Hash,
        team: &str,
    ) -> Result<Vec<Hash>, ApiError> {
        let mut ids = Vec::new();
        let read_batch = |core: &Core, count| {
            let pool = core
                .get_pools()
                .get_pool(&pool_id)
                .ok_or_else(|| describe_missing_pool(address))?;
            let (tags, previous_count) =
                (pool.contributions.iter_team_tags(team, ids.last().copied()), ids.len());
            ids.extend(tags.map(|(id, _)| *id).take(count));
            Ok(ids.len() > previous_count)
        };
        self.scan_in_batches(usize::MAX, read_batch).await?;
        Ok(ids)
    }

    /// A retraction and an admin's deactivation also cover the inactive and the replaced contributions,
    /// which could return.
    pub async fn plan_team_write(
        &self,
        address: &PoolAddress,
        principal: &Principal,
        team: &str,
        action: TeamAction,
    ) -> Result<TeamPlan, ApiError> {
        validate_team_name(team)?;
        let pool_id = self.resolve_pool(address).await?;
        self.refresh_heads().await?;
        let rollback_head = self.read_set(address, &pool_id, OrSet::get_rollback_head)?;
        let requester = create_requester(principal);
        let ids = if action == TeamAction::Deactivate && !requester.is_admin {
            self.read_set(address, &pool_id, |set| set.iter_live_ids().copied().collect())?
        } else {
            self.list_team_ids(address, pool_id, team).await?
        };
        let is_removable =
            |it: &TeamContribution| action == TeamAction::Retract || !it.heads.is_empty();
        let describe = |core: &Core, set: &OrSet, id: &Hash| {
            describe_contribution(core, set, team, *id)
                .filter(|it| is_removable(it) || !it.is_restricted)
        };
        let (shared, mut owned): (Vec<_>, Vec<_>) = self
            .map_in_batches(pool_id, &ids, describe)
            .await
            .into_iter()
            .partition(|it| it.is_shared && it.heads.is_empty());
        owned.sort_by_key(|contribution| (contribution.heads.is_empty(), !contribution.is_held));
        let create_plan = |start_index: usize| {
            let end_index = owned.len().min(start_index + MAX_TEAM_PLAN_LENGTH);
            let (removed, inactive): (Vec<_>, Vec<_>) =
                owned[start_index..end_index].iter().partition(|it| is_removable(it));
            let heads = removed.iter().flat_map(|it| it.heads.iter().copied());
            TeamPlan {
                inactive_ids: inactive.iter().map(|contribution| contribution.id).collect(),
                contribution_ids: removed.iter().map(|contribution| contribution.id).collect(),
                heads: heads.clone().chain(heads.take(1).map(|_| rollback_head)).collect(),
                omitted_count: (owned.len() - end_index) as u64,
                request_id: (action == TeamAction::Deactivate).then(|| Hash(rand::random())),
                ..TeamPlan::default()
            }
        };
        let next_indexes = (MAX_TEAM_PLAN_LENGTH..owned.len()).step_by(MAX_TEAM_PLAN_LENGTH);
        Ok(TeamPlan {
            shared_ids: shared.iter().take(MAX_TEAM_PLAN_LENGTH).map(|it| it.id).collect(),
            next_plans: next_indexes.map(create_plan).collect(),
            ..create_plan(0)
        })
    }

    pub async fn write_team(
        &self,
        address: &PoolAddress,
        principal: &Principal,
        team: String,
        action: TeamAction,
        plan: Option<TeamPlan>,
    ) -> Result<TeamResponse, ApiError> {
        validate_team_name(&team)?;
        let plan = match plan {
            Some(plan) => plan,
            None => {
                let pool_id = self.resolve_pool(address).await?;
                let has_earlier_attempt = || {
                    self.read_set(address, &pool_id, |set| set.count_live_slots(&team))
                        .is_ok_and(|count| count == 0)
                };
                let plan = self.plan_team_write(address, principal, &team, action).await;
                plan.map_err(|error| convert_retry_error(error, has_earlier_attempt))?
            }
        };
        let (pool_id, ids) =
            (self.resolve_pool(address).await?, BTreeSet::from_iter(plan.contribution_ids));
        // Without heads, a later request would have the same write id.
        let request_id = plan.request_id.or(plan.heads.is_empty().then(|| Hash(rand::random())));
        let request = TeamRequest {
            pool_id,
            team: team.clone(),
            contribution_ids: ids.iter().chain(&plan.inactive_ids).copied().collect(),
            // The write id covers the heads, and no slot has the request id as its head.
            heads: plan.heads.into_iter().chain(request_id).collect(),
            requester: create_requester(principal),
        };
        let write = async {
            match action {
                TeamAction::Retract => self.write(WriteRequest::RetractTeam(request)).await,
                TeamAction::Deactivate => {
                    self.write_deactivation(WriteRequest::DeactivateTeam(request)).await
                }
            }
        };
        let ack = self.synchronize_with_replicas(write).await?;
        self.wait_for_local_copy(&ack).await?;
        let ((contribution_ids, mut kept_ids), live_count) =
            self.read_set(address, &pool_id, |set| {
                // Concurrent writes can leave a shared contribution inactive without a restriction.
                let is_unrestricted = |id: &Hash| {
                    create_requester(principal).is_admin
                        && !set.is_sole_owner(id, &team)
                        && !set.is_retracted(id)
                        && set.get_restriction_sequence(id).is_multiple_of(2)
                };
                let is_removed = |id: &Hash| match action {
                    TeamAction::Retract => set.get_status(id) == Some(Status::Retracted),
                    TeamAction::Deactivate => {
                        set.get_status(id) != Some(Status::Live) && !is_unrestricted(id)
                    }
                };
                let (removed_ids, mut kept_ids): (Vec<_>, Vec<_>) =
                    ids.into_iter().partition(is_removed);
                kept_ids.extend(plan.inactive_ids.iter().filter(|id| !is_removed(id)));
                ((removed_ids, kept_ids), set.count_live_slots(&team) as u64)
            })?;
        kept_ids.extend(plan.shared_ids);
        let retracted_ids = if action == TeamAction::Retract { &contribution_ids[..] } else { &[] };
        let (count, by) = (contribution_ids.len(), &principal.team);
        tracing::info!(pool = %address, team, %action, count, by, "changed a team's contributions");
        let write_id =
            self.create_wait_id(&pool_id, ack.slots.write_id, Some(&team), retracted_ids);
        let write_id = match action {
            TeamAction::Retract => write_id,
            TeamAction::Deactivate => self.add_team_absence(&pool_id, write_id),
        };
        // The plan of a repeated retraction is empty, and its result must list the same copies.
        let all_retracted_ids = match action {
            TeamAction::Retract => {
                let ids = self.list_team_ids(address, pool_id, &team).await?;
                self.map_in_batches(pool_id, &ids, |_, set, id| set.is_retracted(id).then_some(*id))
                    .await
            }
            TeamAction::Deactivate => Vec::new(),
        };
        Ok(TeamResponse {
            team,
            kept_in: self.list_kept_versions(&pool_id, &all_retracted_ids),
            folded_into: self.list_folding_pools(&pool_id, &all_retracted_ids),
            live_in: self.list_live_copies(address, pool_id, &all_retracted_ids).await,
            contribution_ids,
            kept_ids,
            omitted_count: plan.omitted_count,
            live_count,
            write_id: Some(write_id),
            duplicate: ack.is_duplicate,
            replicas: ack.replicas.to_vec(),
            replica_regions: ack.replica_regions,
        })
    }
}
