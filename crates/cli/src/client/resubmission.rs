//! `activate --resubmit`: brings back a push that its contribution's retraction had not observed.

use anyhow::Result;
use mergemesh_api::{
    ApiError, ContributionState, ErrorCode, PoolAddress, PushParameters, PushResponse, Revision,
};
use mergemesh_client::Client;
use mergemesh_types::{Hash, Weight};

/// Pushes the payload that the nodes have kept as its next revision, into the slot that it had.
pub async fn resubmit_contribution(
    client: &Client,
    pool: &PoolAddress,
    contribution_id: Hash,
    weight: Option<Weight>,
) -> Result<PushResponse> {
    let entry = client.get_contribution(pool, &contribution_id).await?;
    if entry.state != ContributionState::Retracted {
        let message = format!("contribution {contribution_id} is not retracted; omit --resubmit");
        return Err(ApiError::new(ErrorCode::Conflict, message).into());
    }
    let revision = client.find_next_revision(pool, &entry.payload_hash).await?;
    let parameters = PushParameters {
        weight: weight.or(Some(entry.weight)),
        label: Some(entry.label).filter(|label| !label.is_empty()),
        revision: Some(Revision::Number(revision)),
        duplicate_of: Some(entry.payload_hash),
        parent: entry.parent,
        ..PushParameters::default()
    };
    let replacement = PushParameters { replaces: Some(contribution_id), ..parameters.clone() };
    let result = match client.push_held_payload(pool, &replacement).await {
        // The slot has another contribution by now, which an activation replaces.
        Err(error) if error.get_code() == Some(ErrorCode::Conflict) && entry.slot.is_some() => {
            client.push_held_payload(pool, &PushParameters { slot: entry.slot, ..parameters }).await
        }
        result => result,
    };
    match result {
        Err(error) if error.get_code() == Some(ErrorCode::NotFound) => {
            let message = format!(
                "the node keeps no payload of contribution {contribution_id} for your team; push its file with --resubmit"
            );
            Err(ApiError::new(ErrorCode::Retracted, message).into())
        }
        result => Ok(result?),
    }
}
