//! Patches as the delta encoding of a model (RFC 3229).

use axum::{
    body::Body,
    http::{
        HeaderMap, Method, StatusCode,
        header::{CACHE_CONTROL, CONTENT_TYPE, ETAG, IF_NONE_MATCH},
        request::Parts,
    },
    response::{IntoResponse, Response},
};
use futures::TryStreamExt;
use mergemesh_api::{
    ACCEPTED_DELTA_HEADER, DELTA_HEADER, PATCH_COUNT_HEADER, PATCH_ENCODING, PATCH_NONCE_HEADER,
    PATCH_PROOF_HEADER, PoolAddress, REFERENCE_DIGEST_HEADER, VersionParameters,
};
use mergemesh_node::{PatchOffer, PatchReference, ResolvedVersion};
use mergemesh_types::Hash;

use crate::{
    error::HttpResult,
    range::{Selection, create_etag, select_range},
    state::RequestState,
};

fn accepts_patches(headers: &HeaderMap) -> bool {
    let values =
        headers.get_all(ACCEPTED_DELTA_HEADER).iter().filter_map(|value| value.to_str().ok());
    values.flat_map(|value| value.split(',')).any(|name| name.trim() == PATCH_ENCODING)
}

/// Returns the model hash in `If-None-Match`, if that is one strong entity tag.
fn parse_reference_hash(headers: &HeaderMap) -> Option<Hash> {
    headers.get(IF_NONE_MATCH)?.to_str().ok()?.strip_prefix('"')?.strip_suffix('"')?.parse().ok()
}

fn parse_reference(headers: &HeaderMap) -> Option<PatchReference> {
    let [set_digest, proof] = [REFERENCE_DIGEST_HEADER, PATCH_PROOF_HEADER]
        .map(|name| headers.get(name)?.to_str().ok()?.parse().ok());
    Some(PatchReference { model_hash: parse_reference_hash(headers)?, set_digest, proof })
}

/// Returns `None` unless `request` accepts patches, and this node has some from the client's model.
pub(crate) async fn create_patch_response(
    state: &RequestState,
    request: &Parts,
    pool: &PoolAddress,
    parameters: &VersionParameters,
    version: &ResolvedVersion,
) -> HttpResult<Option<Response>> {
    if request.method != Method::GET || !accepts_patches(&request.headers) {
        return Ok(None);
    }
    let model = version.model.get_blob();
    let selection = select_range(&request.headers, &create_etag(model.hash), model.size);
    let reference = parse_reference(&request.headers).filter(|_| selection == Selection::Complete);
    let chain = match state.node.prepare_patches(pool, parameters, version, reference).await {
        None => return Ok(None),
        Some(PatchOffer::Chain(chain)) => chain,
        Some(PatchOffer::Challenge { nonce }) => {
            let headers = [
                (CACHE_CONTROL.as_str(), "no-store".to_owned()),
                (PATCH_NONCE_HEADER, nonce.to_string()),
            ];
            return Ok(Some((StatusCode::NO_CONTENT, headers).into_response()));
        }
    };
    let permit = state.acquire_permit(&state.download_limit)?;
    let headers = [
        (CONTENT_TYPE.as_str(), "application/octet-stream".to_owned()),
        (CACHE_CONTROL.as_str(), "no-store".to_owned()),
        (ETAG.as_str(), format!("\"{}\"", model.hash)),
        (DELTA_HEADER, PATCH_ENCODING.to_owned()),
        (PATCH_COUNT_HEADER, chain.count_patches().to_string()),
    ];
    // An error aborts the connection, so the client sees a truncated body.
    let body = Body::from_stream(chain.into_stream().inspect_err(move |error| {
        let _permit = &permit;
        tracing::warn!(hash = %model.hash, %error, "download of a patch aborted");
    }));
    Ok(Some((StatusCode::IM_USED, headers, body).into_response()))
}
