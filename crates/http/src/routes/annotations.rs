use std::collections::BTreeMap;

use axum::{Extension, Json, body::Body, response::Response};
use mergemesh_api::{
    AnnotateParameters, AnnotateResponse, AnnotatedVersionPage, AnnotatedVersionParameters,
    AnnotationParameters, ApiError, ErrorCode, Principal, Role, VersionAnnotations, quote_text,
};
use serde_json::Value;

use super::validate_page_limit;
use crate::{
    download::create_json_response,
    error::HttpResult,
    extract::{PoolPath, QueryParameters},
    state::RequestState,
    upload::read_json_body,
};

fn convert_value((key, value): (String, Value)) -> Result<(String, String), ApiError> {
    match value {
        Value::String(text) => Ok((key, text)),
        Value::Number(_) | Value::Bool(_) => Ok((key, value.to_string())),
        _ => {
            let (key, value) = (quote_text(&key), quote_text(&value.to_string()));
            let message = format!(
                "the value of key {key} must be a number, a string or a boolean, got {value}"
            );
            Err(ApiError::new(ErrorCode::InvalidParameter, message))
        }
    }
}

/// Get a version's annotations, and the sequence that a change of them names
#[utoipa::path(
    get, path = "/v1/pools/{pool}/annotations", params(PoolPath, AnnotationParameters),
    responses((status = 200, description = "The annotations", body = VersionAnnotations)),
)]
pub async fn get_annotations(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    QueryParameters(AnnotationParameters { version }): QueryParameters<AnnotationParameters>,
) -> HttpResult<Json<VersionAnnotations>> {
    Ok(Json(state.node.get_annotations(&pool, version).await?))
}

/// List the versions that have annotations, whichever nodes have published them, latest first
#[utoipa::path(
    get, path = "/v1/pools/{pool}/annotated-versions", params(PoolPath, AnnotatedVersionParameters),
    responses((status = 200, description = "One page", body = AnnotatedVersionPage)),
)]
pub async fn list_annotated_versions(
    state: RequestState,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<AnnotatedVersionParameters>,
) -> HttpResult<Response> {
    validate_page_limit(parameters.limit)?;
    let permit = state.acquire_permit(&state.listing_limit)?;
    Ok(create_json_response(&state.node.list_annotated_versions(&pool, parameters).await?, permit))
}

/// Attach keys and values to a version (write)
///
/// The body is an object such as `{"loss": 3.37, "commit": "1f3a"}`. Other keys keep their values.
#[utoipa::path(
    post, path = "/v1/pools/{pool}/annotations", params(PoolPath, AnnotateParameters),
    request_body(content = Object, content_type = "application/json"),
    responses((status = 200, description = "Durable on 3 nodes", body = AnnotateResponse)),
)]
pub async fn annotate_version(
    state: RequestState,
    Extension(principal): Extension<Principal>,
    PoolPath { pool }: PoolPath,
    QueryParameters(parameters): QueryParameters<AnnotateParameters>,
    body: Body,
) -> HttpResult<Json<AnnotateResponse>> {
    principal.require_role(Role::Write)?;
    let request_state = state.clone();
    let write = state.run_write(async move |node| {
        let values: Option<BTreeMap<String, Value>> =
            read_json_body(body, &request_state, "an object of keys and values").await?;
        let values = values.into_iter().flatten().map(convert_value).collect::<Result<_, _>>()?;
        node.annotate_version(&pool, &principal, parameters, values).await
    });
    Ok(Json(write.await?))
}
