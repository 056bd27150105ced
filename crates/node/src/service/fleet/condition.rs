//! The writes that a client requires a node's version to reflect.

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_crdt::{OrSet, Status};
use mergemesh_protocol::Core;
use mergemesh_types::{ContributionSet, Hash, PayloadId};
use serde::{Deserialize, Serialize};

use crate::service::contributions::slots::convert_status;

/// The ids are those of [`WaitParameters`](mergemesh_api::WaitParameters).
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Condition {
    pub includes: Option<Hash>,
    pub excludes: Option<Hash>,
    pub write: Option<Hash>,
    pub holds: Option<Hash>,
    /// Whether `excludes` must be retracted, and not only be out of the model.
    pub needs_retraction: bool,
}

pub(super) fn describe_lag(subject: &str) -> ApiError {
    ApiError::new(ErrorCode::CatchingUp, format!("this node does not serve {subject} yet"))
}

fn get_status(set: &OrSet, id: Hash) -> Result<Status, ApiError> {
    set.get_status(&id).ok_or_else(|| {
        ApiError::new(ErrorCode::NotObserved, format!("this node has not seen contribution {id}"))
    })
}

fn get_unretracted_status(set: &OrSet, id: Hash) -> Result<Status, ApiError> {
    let status = get_status(set, id)?;
    if status == Status::Retracted {
        let message = format!("contribution {id} was retracted, so no version will include it");
        return Err(ApiError::new(ErrorCode::Retracted, message));
    }
    Ok(status)
}

impl Condition {
    /// Returns why only a write that `set` lacks can satisfy `includes` or `excludes`.
    pub(super) fn find_contradiction(&self, set: &OrSet) -> Option<String> {
        let get_state = |id: Hash| Some((id, set.get_status(&id)?));
        match (self.includes.and_then(get_state), self.excludes.and_then(get_state)) {
            (Some((id, status @ (Status::Inactive { .. } | Status::Replaced { .. }))), _) => {
                let state = convert_status(status);
                Some(format!(
                    "contribution {id} is {state}; activate it, or pull a version with it by --with"
                ))
            }
            (_, Some((id, Status::Live))) => Some(format!(
                "contribution {id} is live; retract or deactivate it, or pull a version without it by --without"
            )),
            _ => None,
        }
    }

    /// Fails with `retracted` if the condition can never hold.
    pub(super) fn check_version(
        &self,
        core: &Core,
        pool_id: &Hash,
        set: &OrSet,
        served: &ContributionSet,
    ) -> Result<(), ApiError> {
        let check_included = |id: Hash| {
            get_unretracted_status(set, id)?;
            served
                .contains_id(&id)
                .then_some(())
                .ok_or_else(|| describe_lag(&format!("contribution {id}")))
        };
        self.includes.map(check_included).transpose()?;
        if let Some(id) = self.excludes {
            let status = get_status(set, id)?;
            let is_removed =
                status == Status::Retracted || status != Status::Live && !self.needs_retraction;
            if !is_removed || served.contains_id(&id) {
                return Err(describe_lag(&format!("the removal of contribution {id}")));
            }
        }
        if let Some(id) = self.holds {
            let is_replaced = matches!(get_unretracted_status(set, id)?, Status::Replaced { .. });
            let file = set.get_tag(&id).and_then(|tag| core.get_file(&PayloadId(tag.payload_hash)));
            if file.is_none() && !is_replaced {
                return Err(describe_lag(&format!("the payload of contribution {id}")));
            }
        }
        let Some(write_id) = self.write else { return Ok(()) };
        let batch = set.find_batch(write_id).ok_or_else(|| {
            ApiError::new(
                ErrorCode::NotObserved,
                format!("this node has not seen write {write_id}"),
            )
        })?;
        for applied in set.iter_batch_writes(batch) {
            // A slot is also published empty, if its contribution is retracted or unavailable.
            let is_head = set.get_slot_head(&applied.write.slot) == applied.order.id;
            let selection = applied.get_selection().filter(|_| is_head);
            selection.map(|selected| check_included(selected.contribution_id)).transpose()?;
            if !core.is_slot_write_published(pool_id, &applied) {
                return Err(describe_lag(&format!("write {write_id}")));
            }
        }
        Ok(())
    }
}
