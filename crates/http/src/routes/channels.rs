use axum::{Extension, Json, response::Response};
use mergemesh_api::{
    ChannelEntry, ChannelList, PoolAddress, Principal, PromoteParameters, PromoteResponse, Role,
};

use crate::{
    download::create_json_response,
    error::HttpResult,
    extract::{EmptyQuery, PathParameters, PoolPath, QueryParameters},
    state::RequestState,
};

/// Create a channel, or move it to another version (write; the channel's owner or an admin)
#[utoipa::path(
    post, path = "/v1/pools/{pool}/channels/{name}",
    params(PoolPath, ("name" = String, Path), PromoteParameters),
    responses((status = 200, description = "Durable on 3 nodes", body = PromoteResponse)),
)]
pub async fn promote_version(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PathParameters((pool, name)): PathParameters<(String, String)>,
    QueryParameters(parameters): QueryParameters<PromoteParameters>,
) -> HttpResult<Json<PromoteResponse>> {
    principal.require_role(Role::Write)?;
    let pool: PoolAddress = pool.parse()?;
    let write = state.run_write(async move |node| {
        node.promote_version(&pool, &name, &principal, parameters).await
    });
    Ok(Json(write.await?))
}

/// Get a channel, with the head that a promotion names
#[utoipa::path(
    get, path = "/v1/pools/{pool}/channels/{name}", params(PoolPath, ("name" = String, Path)),
    responses((status = 200, description = "The channel", body = ChannelEntry)),
)]
pub async fn get_channel(
    state: RequestState,
    PathParameters((pool, name)): PathParameters<(String, String)>,
    _: EmptyQuery,
) -> HttpResult<Json<ChannelEntry>> {
    Ok(Json(state.node.get_channel(&pool.parse()?, &name).await?))
}

/// List a pool's channels, ordered by name
#[utoipa::path(
    get, path = "/v1/pools/{pool}/channels", params(PoolPath),
    responses((status = 200, description = "The channels", body = ChannelList)),
)]
pub async fn list_channels(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    _: EmptyQuery,
) -> HttpResult<Response> {
    let permit = state.acquire_permit(&state.listing_limit)?;
    Ok(create_json_response(&state.node.list_channels(&pool).await?, permit))
}
