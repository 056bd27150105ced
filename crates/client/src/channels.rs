//! Channels.

use mergemesh_api::{
    ApiError, ChannelEntry, ChannelList, ErrorCode, PoolAddress, PromoteParameters,
    PromoteResponse, format_requirements, validate_channel_name,
};
use mergemesh_types::{Hash, Requirement};
use reqwest::Method;

use crate::{Client, ClientError, failover::Operation, slots::generate_request_id};

/// What must hold for a promotion to take effect.
#[derive(Clone, Debug, Default)]
pub struct PromotionConditions {
    /// The channel's current version.
    pub expect: Option<Hash>,
    /// For the annotations of the promoted version.
    pub requirements: Vec<Requirement>,
}

impl Client {
    pub async fn list_channels(&self, pool: &PoolAddress) -> Result<ChannelList, ClientError> {
        self.get_json(&["pools", &pool.to_string(), "channels"]).await
    }

    /// Returns `None` if the pool has no channel `name`.
    pub async fn find_channel(
        &self,
        pool: &PoolAddress,
        name: &str,
    ) -> Result<Option<ChannelEntry>, ClientError> {
        validate_channel_name(name)?;
        match self.get_json(&["pools", &pool.to_string(), "channels", name]).await {
            Err(error) if error.get_code() == Some(ErrorCode::VersionNotFound) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Moves the channel `name`, whose entry was `observed`, to `set_digest`, or with `None` to its
    /// previous version. No attempt, however late it arrives, undoes a later move.
    pub async fn promote_version(
        &self,
        pool: &PoolAddress,
        name: &str,
        observed: Option<&ChannelEntry>,
        set_digest: Option<Hash>,
        slots_from: Option<String>,
        PromotionConditions { expect, requirements }: PromotionConditions,
    ) -> Result<PromoteResponse, ClientError> {
        validate_channel_name(name)?;
        let reversed = observed.filter(|channel| channel.reversed);
        // The last move may be that of an earlier command whose outcome was unknown.
        if let Some(channel) = reversed.filter(|_| set_digest.or(expect).is_none()) {
            let message = format!(
                "the last move of channel {name} went back to version {0}, and --previous would undo that; to confirm the move, use --version {0}, and to undo it, add --expect {0}",
                channel.set_digest
            );
            return Err(ApiError::new(ErrorCode::Conflict, message).into());
        }
        let slots_from = if set_digest.is_some() { slots_from } else { Some(name.to_owned()) };
        let previous = observed.and_then(|channel| channel.previous.first().copied());
        let set_digest = set_digest.or(previous).ok_or_else(|| {
            let message = format!("channel {name} has no previous version");
            ApiError::new(ErrorCode::VersionNotFound, message)
        })?;
        let parameters = PromoteParameters {
            version: Some(set_digest.to_string()),
            previous: false,
            expect,
            head: Some(observed.map(|channel| channel.head).unwrap_or_default()),
            request_id: generate_request_id(),
            slots_from,
            require: format_requirements(&requirements),
        };
        let segments = ["pools", &pool.to_string(), "channels", name];
        self.call_json(Operation::IdempotentWrite, Method::POST, &segments, &parameters, None).await
    }
}
