//! Fails a sentence-transformers load that has missed a file.
//!
//! Release 3.3 takes every error for an absent file, and builds another model without it. So the error
//! sets a cookie, and every node refuses the load's next step, whose errors `transformers` raises.

use axum::{
    extract::Request,
    http::{HeaderValue, header::SET_COOKIE},
    middleware::Next,
    response::{IntoResponse, Response},
};
use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_types::Hash;
use percent_encoding::percent_decode_str;

use super::{load_cookie::find_cookie, redirects::parse_path_prefix};
use crate::{error::HttpError, state::Loader};

/// The transformer's first request directly follows those for the optional files.
const COOKIE_LIFETIME_SECONDS: u32 = 60;

fn hash_segment(segment: &str) -> String {
    format!("{:.16}", Hash::hash_bytes(&Vec::from_iter(percent_decode_str(segment))))
}

/// Returns the cookie's name and its value for a request for a file outside the modules' directories.
fn describe_file(request: &Request) -> Option<(String, String)> {
    let segments = Vec::from_iter(request.uri().path().split('/').take(7));
    let ["", "mergemesh", repository, "resolve", _, name] = segments[..] else { return None };
    let is_nested = percent_decode_str(name).any(|byte| byte == b'/');
    // A redirect has the pool's name without the escapes of its repository.
    let pool = super::unescape_pool_name(repository);
    (!is_nested).then(|| (format!("mergemesh-failed-{}", hash_segment(&pool)), hash_segment(name)))
}

pub(crate) async fn track_failed_files(request: Request, next: Next) -> Response {
    let loader = Loader::from_headers(request.headers());
    let file = if loader == Loader::Other { None } else { describe_file(&request) };
    let Some((name, value)) = file else { return next.run(request).await };
    let failed_value = find_cookie(request.headers(), &name).map(str::to_owned);
    if matches!(loader, Loader::Transformers { .. }) && failed_value.is_some() {
        let message = "an earlier request of this sentence-transformers load has failed, so the model would lack a module or a setting; repeat the load";
        return HttpError::from(ApiError::new(ErrorCode::Conflict, message)).into_response();
    } else if loader != (Loader::SentenceTransformers { has_old_hub_client: true }) {
        return next.run(request).await;
    }
    let prefix = parse_path_prefix(request.headers()).unwrap_or_default();
    let mut response = next.run(request).await;
    let error = response.extensions().get::<ApiError>();
    let max_age = match (error.is_some_and(|it| it.code != ErrorCode::NotFound), failed_value) {
        (true, failed) if failed.as_ref().is_none_or(|it| *it == value) => COOKIE_LIFETIME_SECONDS,
        (false, Some(failed)) if failed == value => 0,
        _ => return response,
    };
    let cookie = format!("{name}={value}; Path={prefix}/; Max-Age={max_age}");
    let cookie = HeaderValue::try_from(cookie).expect("the prefix and the hashes are ASCII");
    response.headers_mut().append(SET_COOKIE, cookie);
    response
}
