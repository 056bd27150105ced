//! The files of the fleet page, which are compiled into the binary.

use axum::{
    extract::Path,
    http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY},
    response::{Html, IntoResponse},
};
use base64::{Engine, prelude::BASE64_STANDARD};
use mergemesh_api::{ErrorCode, quote_text};

use crate::error::{HttpError, HttpResult};

macro_rules! include_files {
    ($($name:literal),* $(,)?) => { &[$(($name, include_str!(concat!("../page/", $name)))),*] };
}

const FILES: &[(&str, &str)] = include_files![
    "annotations.js",
    "api.js",
    "audit.js",
    "components.js",
    "contributions.js",
    "dom.js",
    "format.js",
    "health.js",
    "history.js",
    "layout.js",
    "main.js",
    "nodes.js",
    "overview.js",
    "pins.js",
    "polling.js",
    "pool.js",
    "releases.js",
    "route.js",
    "style.css",
];

/// Get the fleet page, which holds no data and asks for a token
#[utoipa::path(
    get, path = "/", security(()),
    responses((status = 200, description = "The page", body = String, content_type = "text/html")),
)]
pub async fn get_fleet_page() -> impl IntoResponse {
    // A nonce, because 'self' would also allow the files that users upload with a pool. A module
    // passes its nonce on to its imports.
    let mut nonce = [0; 18];
    aws_lc_rs::rand::fill(&mut nonce).expect("the system's random generator failed");
    let nonce = BASE64_STANDARD.encode(nonce);
    let policy = format!(
        "default-src 'none'; script-src 'nonce-{nonce}'; style-src 'nonce-{nonce}'; \
         connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; \
         frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"
    );
    (
        [(CONTENT_SECURITY_POLICY, policy)],
        [(REFERRER_POLICY, "no-referrer"), (CACHE_CONTROL, "no-store")],
        Html(format!(include_str!("../page/index.html"), nonce = nonce)),
    )
}

/// Get a script or the style sheet of the fleet page
#[utoipa::path(
    get, path = "/page/{name}", security(()), params(("name" = String, Path)),
    responses((status = 200, description = "The file", content(
        (String = "text/javascript"), (String = "text/css"),
    ))),
)]
pub async fn get_page_file(Path(name): Path<String>) -> HttpResult<impl IntoResponse> {
    let (_, text) = FILES.iter().find(|(file_name, _)| *file_name == name).ok_or_else(|| {
        let message = format!("the fleet page has no file {}", quote_text(&name));
        HttpError::new(ErrorCode::NotFound, message)
    })?;
    let media_type = if name.ends_with(".css") { "text/css" } else { "text/javascript" };
    Ok(([(CONTENT_TYPE, media_type), (CACHE_CONTROL, "no-cache")], *text))
}
