use axum::{Extension, Json, http::StatusCode, response::Response};
use mergemesh_api::{
    PinCreated, PinDeleted, PinList, PinParameters, PoolAddress, Principal, Role, UnpinParameters,
};

use super::get_creation_status;
use crate::{
    download::create_json_response,
    error::HttpResult,
    extract::{EmptyQuery, PathParameters, PoolPath, QueryParameters},
    state::RequestState,
};

/// Keep a version's bytes on every node, under a name (write)
#[utoipa::path(
    put, path = "/v1/pools/{pool}/pins/{name}",
    params(PoolPath, ("name" = String, Path), PinParameters),
    responses(
        (status = 201, description = "Durable on 3 nodes", body = PinCreated),
        (status = 200, description = "A duplicate, durable on 3 nodes", body = PinCreated),
    ),
)]
pub async fn create_pin(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PathParameters((pool, name)): PathParameters<(String, String)>,
    QueryParameters(parameters): QueryParameters<PinParameters>,
) -> HttpResult<(StatusCode, Json<PinCreated>)> {
    principal.require_role(Role::Write)?;
    let pool: PoolAddress = pool.parse()?;
    let pinned = state
        .run_write(async move |node| node.pin_version(&pool, &name, &principal, parameters).await)
        .await?;
    Ok((get_creation_status(pinned.duplicate), Json(pinned)))
}

/// Remove a pin (admin)
#[utoipa::path(
    delete, path = "/v1/pools/{pool}/pins/{name}",
    params(PoolPath, ("name" = String, Path), UnpinParameters),
    responses((status = 200, description = "Durable on 3 nodes", body = PinDeleted)),
)]
pub async fn delete_pin(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PathParameters((pool, name)): PathParameters<(String, String)>,
    QueryParameters(parameters): QueryParameters<UnpinParameters>,
) -> HttpResult<Json<PinDeleted>> {
    principal.require_role(Role::Admin)?;
    let pool: PoolAddress = pool.parse()?;
    let write =
        state.run_write(async move |node| node.unpin_version(&pool, &name, parameters).await);
    Ok(Json(write.await?))
}

/// List a pool's pins, ordered by name
#[utoipa::path(
    get, path = "/v1/pools/{pool}/pins", params(PoolPath),
    responses((status = 200, description = "The pins, unpinned ones included", body = PinList)),
)]
pub async fn list_pins(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    _: EmptyQuery,
) -> HttpResult<Response> {
    let permit = state.acquire_permit(&state.listing_limit)?;
    Ok(create_json_response(&state.node.list_pins(&pool).await?, permit))
}
