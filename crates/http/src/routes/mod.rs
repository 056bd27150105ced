//! The routes. Each handler's `utoipa::path` attribute defines both its route and its OpenAPI
//! operation. A handler without a role check requires `read`, which every token has.

mod annotations;
mod audit;
mod base;
mod channels;
mod contributions;
mod events;
mod finalization;
mod fleet;
mod history;
mod hub;
mod member_removal;
mod page;
mod pins;
mod policy;
mod pools;
mod revocations;
mod slots;
mod status;
mod teams;
mod union;
mod versions;

use std::sync::Arc;

use axum::{
    Json, Router,
    http::{Method, StatusCode, Uri},
    middleware::{from_fn, from_fn_with_state},
    routing::get,
};
use mergemesh_api::{ErrorCode, MAX_PAGE_LIMIT, quote_text};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{
    admission::admit_request, authentication::authenticate_request, body_hash::verify_body_hash,
    error::HttpError, middleware::observe_request, openapi::complete_document,
    response_memory::limit_response_memory, state::ServerState,
    synchronization::synchronize_request, write_counting::count_failed_preparation,
};

fn define_routes() -> OpenApiRouter<Arc<ServerState>> {
    OpenApiRouter::new()
        .routes(routes!(pools::list_pools))
        .routes(routes!(pools::create_pool, pools::get_pool, pools::delete_pool))
        .routes(routes!(pools::restore_pool))
        .routes(routes!(pools::plan_fork, pools::fork_pool, pools::fork_onto_base))
        .routes(routes!(teams::plan_team_write, teams::write_team))
        .routes(routes!(policy::get_policy, policy::set_policy))
        .routes(routes!(base::get_base))
        .routes(routes!(base::get_base_sample))
        .routes(routes!(base::store_files, base::list_files))
        .routes(routes!(base::get_file))
        .routes(routes!(contributions::push_contribution, contributions::list_contributions))
        .routes(routes!(contributions::get_contribution, contributions::retract_contribution))
        .routes(routes!(contributions::list_removals))
        .routes(routes!(contributions::add_upload_body))
        .routes(routes!(contributions::find_duplicate))
        .routes(routes!(contributions::find_parent))
        .routes(routes!(slots::get_head))
        .routes(routes!(slots::activate_contribution))
        .routes(routes!(slots::deactivate_contribution))
        .routes(routes!(slots::plan_rollback, slots::roll_back_pool))
        .routes(routes!(versions::get_version))
        .routes(routes!(versions::get_manifest))
        .routes(routes!(versions::get_model))
        .routes(routes!(versions::get_payload))
        .routes(routes!(hub::get_hub_model))
        .routes(routes!(hub::get_hub_revision))
        .routes(routes!(hub::tree::list_hub_files))
        .routes(routes!(hub::tree::describe_hub_paths))
        .routes(routes!(hub::history::list_hub_refs))
        .routes(routes!(hub::history::list_hub_commits))
        .routes(routes!(hub::access::get_hub_user))
        .routes(routes!(hub::access::check_hub_access))
        .routes(routes!(hub::get_hub_file))
        .routes(routes!(hub::redirects::refuse_hub_range))
        // An OpenAPI path parameter is one segment, but a file's path may have several.
        .route(
            "/api/models/mergemesh/{pool}/tree/{revision}/{*path}",
            get(hub::tree::list_hub_files),
        )
        .route("/mergemesh/{pool}/resolve/{revision}/{path}/{*rest}", get(hub::get_hub_file))
        .route("/mergemesh/{pool}/raw/{revision}/{*path}", get(hub::get_hub_file))
        .route("/v1/pools/{pool}/files/{name}/{*rest}", get(base::get_file))
        .routes(routes!(history::list_versions))
        .routes(routes!(history::get_availability))
        .routes(routes!(history::diff_versions))
        .routes(routes!(history::wait_for_write))
        .routes(routes!(annotations::get_annotations, annotations::annotate_version))
        .routes(routes!(annotations::list_annotated_versions))
        .routes(routes!(audit::list_pool_writes))
        .routes(routes!(audit::list_fleet_writes))
        .routes(routes!(pins::list_pins))
        .routes(routes!(pins::create_pin, pins::delete_pin))
        .routes(routes!(channels::list_channels))
        .routes(routes!(channels::promote_version, channels::get_channel))
        .routes(routes!(events::stream_events))
        .routes(routes!(revocations::revoke_tokens, revocations::list_revocations))
        .routes(routes!(fleet::get_fleet_status))
        .routes(routes!(finalization::finalize_fleet))
        .routes(routes!(union::unite_fleets))
        .routes(routes!(member_removal::list_down_members))
        .routes(routes!(member_removal::remove_members))
        .routes(routes!(page::get_fleet_page))
        .routes(routes!(page::get_page_file))
        .routes(routes!(status::get_status))
        .routes(routes!(status::get_health))
        .routes(routes!(status::get_readiness))
        .routes(routes!(status::get_metrics))
        .routes(routes!(get_openapi_document))
}

/// Get this document
#[utoipa::path(
    get, path = "/openapi.json",
    responses((status = 200, description = "The OpenAPI document", body = Object)),
)]
async fn get_openapi_document() -> Json<utoipa::openapi::OpenApi> {
    // It is rebuilt on request instead of occupying every node's memory.
    Json(complete_document(define_routes().into_openapi()))
}

pub(crate) fn create_router(state: Arc<ServerState>) -> Router {
    Router::from(define_routes())
        .fallback(reject_path)
        .method_not_allowed_fallback(reject_method)
        .layer(from_fn(limit_response_memory))
        .layer(from_fn(verify_body_hash))
        .layer(from_fn(synchronize_request))
        .layer(from_fn(count_failed_preparation))
        .layer(from_fn_with_state(state.clone(), admit_request))
        .layer(from_fn_with_state(state.clone(), authenticate_request))
        .layer(from_fn(hub::track_failed_files))
        .layer(from_fn(hub::convert_hub_errors))
        .layer(from_fn_with_state(state.clone(), observe_request))
        .with_state(state)
}

async fn reject_path(uri: Uri) -> HttpError {
    let path = quote_text(uri.path());
    HttpError::new(ErrorCode::NotFound, format!("no route matches {path}; see /openapi.json"))
}

async fn reject_method(method: Method, uri: Uri) -> HttpError {
    let (method, path) = (quote_text(method.as_str()), quote_text(uri.path()));
    HttpError::new(ErrorCode::MethodNotAllowed, format!("method {method} is not allowed on {path}"))
}

fn get_creation_status(is_duplicate: bool) -> StatusCode {
    if is_duplicate { StatusCode::OK } else { StatusCode::CREATED }
}

fn validate_page_limit(limit: Option<usize>) -> Result<(), HttpError> {
    let Some(limit) = limit.filter(|limit| !(1..=MAX_PAGE_LIMIT).contains(limit)) else {
        return Ok(());
    };
    let message = format!("limit must be 1 to {MAX_PAGE_LIMIT}, got {limit}");
    Err(HttpError::new(ErrorCode::InvalidParameter, message))
}
