//! Attributes the new records of a plan, once it is final. No plan depends on the result, so a retry
//! with another message or token is a duplicate like any other.

use mergemesh_crdt::{Attribution, Author, MAX_ATTRIBUTION_SIZE, Operation, Record, rank_in_write};
use mergemesh_types::WriteAction;

use super::{
    error::{PoolError, WriteError},
    plan::compute_message_size,
    request::WriteRequest,
    tuning::MAX_PREPARE_SIZE,
};
use crate::{records::Records, upgrade::is_finalization};

impl WriteRequest {
    fn get_action(&self) -> WriteAction {
        match self {
            Self::CreatePool { .. } => WriteAction::Create,
            Self::Fork(_) => WriteAction::Fork,
            Self::SetFiles(_) => WriteAction::SetFiles,
            Self::SetPolicy { .. } => WriteAction::SetPolicy,
            Self::SoftDeletePool { .. } => WriteAction::Delete,
            Self::PurgePool { .. } => WriteAction::Purge,
            Self::RestorePool { .. } => WriteAction::Restore,
            Self::SlotPush(push) if push.is_staged => WriteAction::Stage,
            Self::Push { .. } | Self::SlotPush(_) => WriteAction::Push,
            Self::Activate { .. } => WriteAction::Activate,
            Self::Deactivate { .. } | Self::DeactivateTeam(_) => WriteAction::Deactivate,
            Self::Rollback { .. } => WriteAction::Rollback,
            Self::Retract { .. } | Self::RetractTeam(_) => WriteAction::Retract,
            Self::Pin { .. } => WriteAction::Pin,
            Self::Unpin { .. } => WriteAction::Unpin,
            Self::Promote(_) => WriteAction::Promote,
            Self::Annotate(_) => WriteAction::Annotate,
            Self::Revoke(_) => WriteAction::Revoke,
            Self::AddFleetFacts(_) => WriteAction::ChangeFleet,
        }
    }
}

/// Marks the new records of a duplicate as unlisted, if they only advance heads. Returns
/// whether it has. A slot write, a pin or a restore keeps `author` if the message has room, since it may beat a concurrent write.
pub(super) fn mark_duplicate_records(
    planned: &mut [Record],
    records: &Records,
    request: &WriteRequest,
    author: &Author,
) -> bool {
    let mut free_size = MAX_PREPARE_SIZE.saturating_sub(compute_message_size(planned));
    let new_records = planned.iter_mut().filter(|it| !records.get_stored().has_record(it.get_id()));
    let new_records = Vec::from_iter(new_records);
    let is_unlisted = records.get_fleet_facts().is_finalized(6)
        && new_records.iter().all(|it| match it.decode_operation() {
            Some(Operation::Keep(keep)) => keep.heads.is_empty(),
            Some(Operation::RestrictActivation { pool_id, payload_hash, sequence }) => {
                let pool = records.get_pools().get_pool(&pool_id).filter(|_| sequence % 2 == 1);
                pool.is_some_and(|pool| pool.contributions.is_activation_restricted(&payload_hash))
            }
            Some(
                Operation::WriteSlots(_)
                | Operation::Pin(_)
                | Operation::Unpin { .. }
                | Operation::RepeatCreation { .. }
                | Operation::SoftDeletePool(_)
                | Operation::RestorePool { .. },
            ) => true,
            _ => false,
        });
    for record in new_records.into_iter().filter(|_| is_unlisted) {
        let may_prevail = matches!(
            record.decode_operation(),
            Some(Operation::WriteSlots(_) | Operation::Pin(_) | Operation::RestorePool { .. })
        );
        *record = match free_size.checked_sub(MAX_ATTRIBUTION_SIZE) {
            Some(remaining_size) if may_prevail && records.get_fleet_facts().is_finalized(7) => {
                free_size = remaining_size;
                let (action, author) = (request.get_action(), author.clone());
                record.with_duplicate_attribution(Attribution { action, author })
            }
            _ => record.with_attribution(None),
        };
    }
    is_unlisted
}

/// Returns whether `operation` changes a contribution that no other record of a team's removal names:
/// it restricts one that is not live, or deselects a shared one, which is not retracted.
fn needs_own_entry(operation: &Operation, request: &WriteRequest, records: &Records) -> bool {
    let pool = operation.get_pool_id().and_then(|pool_id| records.get_pools().get_pool(&pool_id));
    let Some(set) = pool.map(|pool| &pool.contributions) else { return false };
    match (operation, request) {
        (Operation::RestrictActivation { payload_hash, .. }, WriteRequest::DeactivateTeam(_)) => {
            set.get_live(payload_hash).is_none()
        }
        (Operation::WriteSlots(part), WriteRequest::RetractTeam(request)) => {
            part.writes.iter().any(|it| !set.is_sole_owner(&it.contribution_id, &request.team))
        }
        _ => false,
    }
}

/// Attributes those of `planned` that are new. `founding` are the records that a new fleet adds to them.
///
/// The records that describe the write best get `author`, and the others a mark, so that the write is
/// listed once. Attribution never refuses a write for its size: if one message cannot hold all, the
/// last records lack the write's message.
pub(super) fn attribute_records(
    planned: &mut [Record],
    founding: &[Record],
    records: &Records,
    request: &WriteRequest,
    author: &Author,
) -> Result<(), WriteError> {
    let is_new = |record: &Record| !records.get_stored().has_record(record.get_id());
    let new_records = planned.iter().enumerate().filter(|(_, record)| is_new(record));
    let new_operations =
        new_records.filter_map(|(index, it)| Some((index, it.decode_operation()?)));
    let new_operations: Vec<(usize, Operation)> = new_operations.collect();
    let Some(max_rank) = new_operations.iter().map(|(_, it)| rank_in_write(it)).max() else {
        return Ok(());
    };
    if !records.get_fleet_facts().is_finalized(6)
        && !founding.iter().chain(&*planned).any(is_finalization)
    {
        let error = PoolError::RequiresFinalization { feature: "a write's message" };
        return author.message.as_ref().map_or(Ok(()), |_| Err(error.into()));
    }
    let size = compute_message_size(planned) + compute_message_size(founding);
    let mut free_size = MAX_PREPARE_SIZE.saturating_sub(size);
    let without_message =
        author.message.as_ref().map(|_| Author { message: None, ..author.clone() });
    for author in without_message.iter().chain([author]) {
        let attribution = Attribution { action: request.get_action(), author: author.clone() };
        for (index, operation) in &new_operations {
            let rank = match needs_own_entry(operation, request, records) {
                true => max_rank,
                false => rank_in_write(operation),
            };
            // A record of the lowest rank is listed only if it is attributed, so it needs no mark.
            if rank == 0 && max_rank > 0 {
                continue;
            }
            let record = &mut planned[*index];
            let mut attributed =
                record.with_attribution((rank == max_rank).then(|| attribution.clone()));
            if let (WriteRequest::Rollback { set_digest, .. }, Operation::WriteSlots(_), None) =
                (request, operation, record.decode_rollback_target())
            {
                attributed = attributed.with_rollback_target(*set_digest);
            }
            let added_size = attributed.as_bytes().len() - record.as_bytes().len();
            if let Some(remaining_size) = free_size.checked_sub(added_size) {
                (*record, free_size) = (attributed, remaining_size);
            }
        }
    }
    Ok(())
}
