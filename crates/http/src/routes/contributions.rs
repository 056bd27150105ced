use axum::{
    Extension, Json,
    body::Body,
    http::{HeaderMap, StatusCode, header},
    response::Response,
};
use headers::{ContentLength, HeaderMapExt};
use mergemesh_api::{
    ApiError, ContributionEntry, ContributionPage, DuplicateParameters, DuplicateResponse,
    ErrorCode, PageParameters, ParentQuery, ParentResponse, Principal, PushParameters,
    PushResponse, RemovalList, RemovalParameters, RetractParameters, RetractResponse, Role,
    parse_hash,
};

use super::{get_creation_status, validate_page_limit};
use crate::{
    download::create_json_response,
    error::HttpResult,
    extract::{ContributionPath, EmptyQuery, PathParameters, PoolPath, QueryParameters},
    openapi::SafetensorsFile,
    state::RequestState,
    upload::{read_json_body, stream_upload},
};

/// A shorter page is encoded in microseconds. A longer one has waited for its team's turns while it was
/// built, and is too large to hold in a queue.
const QUEUED_PAGE_LENGTHS: std::ops::RangeInclusive<usize> = 17..=1000;

/// Push a delta (write)
#[utoipa::path(
    post, path = "/v1/pools/{pool}/contributions", params(PoolPath, PushParameters),
    request_body(content = SafetensorsFile, content_type = "application/octet-stream"),
    responses(
        (status = 201, description = "Durable on 3 nodes", body = PushResponse),
        (status = 200, description = "A duplicate, durable on 3 nodes", body = PushResponse),
    ),
)]
pub async fn push_contribution(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<PushParameters>,
    headers: HeaderMap,
    body: Body,
) -> HttpResult<(StatusCode, Json<PushResponse>)> {
    principal.require_role(Role::Write)?;
    parameters.validate()?;
    let body_size = headers.typed_get::<ContentLength>().map(|length| length.0);
    let (body, body_size) = match parameters.upload_id {
        Some(id) => {
            (state.striped_uploads.join_bodies(&state.node.get_account().team, id, body)?, None)
        }
        None => (body, body_size),
    };
    let body = stream_upload(body, state.limits);
    let pushed = state
        .run_write(async move |node| {
            let content_type = headers.get(header::CONTENT_TYPE).and_then(|it| it.to_str().ok());
            node.push(&pool, &principal, parameters, body_size, content_type, body).await
        })
        .await?;
    Ok((get_creation_status(pushed.duplicate), Json(pushed)))
}

/// Send the other stripes of a push that has an `upload_id` (write)
#[utoipa::path(
    put, path = "/v1/uploads/{upload_id}/{index}",
    params(("upload_id" = String, Path), ("index" = usize, Path, description = "From 1 to 3")),
    request_body(content = SafetensorsFile, content_type = "application/octet-stream"),
    responses((status = 204, description = "The push has stopped reading; its response has the result")),
)]
pub async fn add_upload_body(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PathParameters((upload_id, index)): PathParameters<(String, usize)>,
    _: EmptyQuery,
    body: Body,
) -> HttpResult<StatusCode> {
    principal.require_role(Role::Write)?;
    let key = (state.node.get_account().team.clone(), parse_hash("upload_id", &upload_id)?, index);
    state.striped_uploads.add_body(key, body).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Ask whether the team may have pushed a payload already (write)
#[utoipa::path(
    get, path = "/v1/pools/{pool}/duplicates", params(PoolPath, DuplicateParameters),
    responses((status = 200, description = "What this node holds", body = DuplicateResponse)),
)]
pub async fn find_duplicate(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<DuplicateParameters>,
) -> HttpResult<Json<DuplicateResponse>> {
    principal.require_role(Role::Write)?;
    Ok(Json(state.node.find_duplicate(&pool, &principal, parameters).await?))
}

/// List a pool's contributions
#[utoipa::path(
    get, path = "/v1/pools/{pool}/contributions", params(PoolPath, PageParameters),
    responses((status = 200, description = "One page", body = ContributionPage)),
)]
pub async fn list_contributions(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<PageParameters>,
) -> HttpResult<Response> {
    validate_page_limit(parameters.limit)?;
    let permit = state.acquire_permit(&state.listing_limit)?;
    let page = state.node.list_contributions(&pool, parameters).await?;
    let create_response = || create_json_response(&page, permit);
    Ok(match QUEUED_PAGE_LENGTHS.contains(&page.contributions.len()) {
        true => state.node.run_bulk_read(create_response).await,
        false => create_response(),
    })
}

/// List which of some contributions a write has removed
#[utoipa::path(
    get, path = "/v1/pools/{pool}/removals", params(PoolPath, RemovalParameters),
    responses((status = 200, description = "The removed ones", body = RemovalList)),
)]
pub async fn list_removals(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<RemovalParameters>,
) -> HttpResult<Json<RemovalList>> {
    Ok(Json(state.node.list_removals(&pool, &parameters).await?))
}

/// Get one contribution
#[utoipa::path(
    get, path = "/v1/pools/{pool}/contributions/{contribution_id}", params(ContributionPath),
    responses((status = 200, description = "The contribution", body = ContributionEntry)),
)]
pub async fn get_contribution(
    state: RequestState,
    ContributionPath { pool, contribution_id }: ContributionPath,
    _: EmptyQuery,
) -> HttpResult<Json<ContributionEntry>> {
    Ok(Json(state.node.get_contribution(&pool, contribution_id).await?))
}

/// Retract a contribution (write for the team's own, otherwise admin)
#[utoipa::path(
    delete, path = "/v1/pools/{pool}/contributions/{contribution_id}", params(ContributionPath, RetractParameters),
    responses((status = 200, description = "Durable on 3 nodes", body = RetractResponse)),
)]
pub async fn retract_contribution(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    ContributionPath { pool, contribution_id }: ContributionPath,
    QueryParameters(parameters): QueryParameters<RetractParameters>,
) -> HttpResult<Json<RetractResponse>> {
    principal.require_role(Role::Write)?;
    let write = state.run_write(async move |node| {
        node.retract(&pool, contribution_id, &principal, parameters).await
    });
    Ok(Json(write.await?))
}

/// Find the version from which a checkpoint was trained, by a sample of its delta (write)
#[utoipa::path(
    post, path = "/v1/pools/{pool}/parent", params(PoolPath),
    request_body(content = ParentQuery, content_type = "application/json"),
    responses((status = 200, description = "The version, unless the sample excludes all", body = ParentResponse)),
)]
pub async fn find_parent(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PoolPath { pool }: PoolPath,
    _: EmptyQuery,
    body: Body,
) -> HttpResult<Json<ParentResponse>> {
    principal.require_role(Role::Write)?;
    let _permit = state.acquire_permit(&state.listing_limit)?;
    let query = read_json_body(body, &state, "a search for a parent").await?;
    let query = query.ok_or_else(|| {
        ApiError::new(ErrorCode::InvalidParameter, "the body must be a sample of the delta")
    })?;
    Ok(Json(state.node.find_parent(&pool, &principal.team, query).await?))
}
