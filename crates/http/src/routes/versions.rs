use axum::{
    Extension, Json,
    http::{HeaderMap, Method, header::RANGE, request::Parts},
    response::{AppendHeaders, IntoResponse, IntoResponseParts, Response},
};
use mergemesh_api::{
    MODEL_FILE_NAME, MODEL_HASH_HEADER, Manifest, Principal, RETRACTED_COUNT_HEADER,
    RETRACTED_HEADER, RecipeParameters, Role, SET_DIGEST_HEADER, SYNCHRONIZE_HEADER, VersionInfo,
    VersionParameters, VersionSelector, parse_hash,
};
use mergemesh_node::{Access, VersionDescription};

use crate::{
    download::{create_blob_response, create_json_response},
    error::HttpResult,
    extract::{EmptyQuery, PathParameters, PoolPath, QueryParameters},
    openapi::SafetensorsFile,
    patches::create_patch_response,
    range::{
        Selection, create_etag, describe_unversioned_range, is_unconditional_continuation,
        select_range,
    },
    state::RequestState,
    tracking::{has_file_content, hash_token, track_response},
};

/// Keeps the headers within the 4 KiB that some proxies buffer. The manifest lists every id.
const MAX_RETRACTED_IN_HEADER: usize = 32;

pub(crate) fn create_version_headers(
    version: &VersionDescription,
) -> impl IntoResponseParts + use<> {
    let mut headers = vec![
        (SET_DIGEST_HEADER, version.set_digest.to_string()),
        (MODEL_HASH_HEADER, version.model_hash.to_string()),
    ];
    if !version.retracted.is_empty() {
        let ids = version.retracted.iter().take(MAX_RETRACTED_IN_HEADER).map(ToString::to_string);
        headers.push((RETRACTED_HEADER, ids.collect::<Vec<_>>().join(",")));
        headers.push((RETRACTED_COUNT_HEADER, version.retracted.len().to_string()));
    }
    AppendHeaders(headers)
}

/// Get the served version
#[utoipa::path(
    get, path = "/v1/pools/{pool}/version", params(PoolPath),
    responses((status = 200, description = "The served version", body = VersionInfo)),
)]
pub async fn get_version(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    _: EmptyQuery,
) -> HttpResult<Json<VersionInfo>> {
    Ok(Json(state.node.get_version_info(&pool).await?))
}

/// Get a version's manifest, which is also its lockfile
#[utoipa::path(
    get, path = "/v1/pools/{pool}/manifest", params(PoolPath, VersionParameters, RecipeParameters),
    responses((status = 200, description = "The manifest", body = Manifest)),
)]
pub async fn get_manifest(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<VersionParameters>,
    headers: HeaderMap,
) -> HttpResult<Response> {
    if headers.contains_key(SYNCHRONIZE_HEADER)
        && VersionSelector::parse(parameters.version.as_deref())? == VersionSelector::Latest
    {
        state.node.wait_for_stored_writes(&pool).await?;
    }
    let version = state.node.describe_version(&pool, &parameters).await?;
    let create_response = || {
        let permit = state.acquire_permit(&state.listing_limit)?;
        Ok(create_json_response(
            &state.node.add_base_retractions(&version).create_manifest(),
            permit,
        ))
    };
    state.node.run_bulk_read(create_response).await
}

/// Download a version's model
///
/// Supports `HEAD`, `Range`, `If-Range`, `If-Match` and `If-None-Match`. With
/// `A-IM: mergemesh-patch`, the response may be patches from the model in `If-None-Match`.
#[utoipa::path(
    get, path = "/v1/pools/{pool}/model", params(PoolPath, VersionParameters, RecipeParameters),
    responses(
        (
            status = 200, description = "The model", body = SafetensorsFile,
            content_type = "application/octet-stream",
            headers(
                ("X-Set-Digest" = String), ("X-Model-Hash" = String), ("ETag" = String),
                ("X-Retracted" = String, description = "Up to 32 ids that have since been retracted"),
                ("X-Retracted-Count" = u64),
            ),
        ),
        (
            status = 204, headers(("X-Patch-Nonce" = String)),
            description = "Only with `X-Reference-Digest`: repeat the request with `X-Patch-Proof`",
        ),
        (status = 206, description = "The requested range"),
        (
            status = 226, description = "A chain of patches", headers(("X-Patch-Count" = u32)),
            content_type = "application/octet-stream",
        ),
        (status = 304, description = "`If-None-Match` names this model"),
    ),
)]
pub async fn get_model(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<VersionParameters>,
    request: Parts,
) -> HttpResult<Response> {
    let token_hash = hash_token(&request.headers);
    let access = match request.headers.contains_key(RANGE) {
        true => Access::Resumed { token_hash, is_range: true },
        false => Access::New,
    };
    let mut version = state.node.resolve_version(&pool, &parameters, access).await?;
    let model = version.model.get_blob();
    let selection = select_range(&request.headers, &create_etag(model.hash), model.size);
    // The result of `with` depends on the slots, which later writes change.
    let is_immutable = parameters.with.is_none()
        && matches!(
            VersionSelector::parse(parameters.version.as_deref())?,
            VersionSelector::Digest(_)
        );
    if !is_immutable
        && matches!(selection, Selection::Partial(_))
        && is_unconditional_continuation(&request.headers)
    {
        let selector = match parameters.recipe == RecipeParameters::default() {
            true => format!("version={}", version.description.set_digest),
            false => "a set digest in version, and without the parameter with".to_owned(),
        };
        return Err(describe_unversioned_range(&selector).into());
    }
    // A range that does not apply to this model continues no download of it.
    if access != Access::New && selection == Selection::Complete {
        version = state.node.resolve_version(&pool, &parameters, Access::New).await?;
    }
    state.node.record_download(&pool, &version);
    let headers = create_version_headers(&state.node.add_base_retractions(&version.description));
    let mut response =
        match create_patch_response(&state, &request, &pool, &parameters, &version).await? {
            Some(response) => response,
            None => create_blob_response(&state, &request, version.model.clone())?,
        };
    if has_file_content(&request, &response) {
        let download =
            state.node.track_download(token_hash, &version.description, Some(&version.model))?;
        response =
            track_response(response, download, MODEL_FILE_NAME, [MODEL_FILE_NAME.into()].into());
    }
    Ok((headers, response).into_response())
}

/// Download a payload that this node holds verified (admin)
///
/// Supports `HEAD`, `Range`, `If-Range`, `If-Match` and `If-None-Match`.
#[utoipa::path(
    get, path = "/v1/payloads/{payload_hash}", params(("payload_hash" = String, Path)),
    responses(
        (
            status = 200, description = "The payload in canonical form", body = SafetensorsFile,
            content_type = "application/octet-stream",
        ),
        (status = 206, description = "The requested range"),
        (status = 304, description = "`If-None-Match` names this payload"),
    ),
)]
pub async fn get_payload(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PathParameters(payload_hash): PathParameters<String>,
    _: EmptyQuery,
    request: Parts,
) -> HttpResult<Response> {
    principal.require_role(Role::Admin)?;
    let payload_hash = parse_hash("payload_hash", &payload_hash)?;
    let payload = state.node.open_payload(payload_hash).await?;
    // `HEAD` sends no byte of the payload, and shows whether the node still stores it.
    if request.method != Method::HEAD {
        state.node.check_payload_download(payload_hash)?;
    }
    create_blob_response(&state, &request, payload)
}
