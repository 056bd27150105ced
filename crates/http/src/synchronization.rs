//! The header with which a client asks for an answer that reflects the peers' records.

use axum::{extract::Request, middleware::Next, response::Response};
use mergemesh_api::SYNCHRONIZE_HEADER;

use crate::{error::HttpResult, state::RequestState};

pub(crate) async fn synchronize_request(request: Request, next: Next) -> HttpResult<Response> {
    // A public path has no state.
    if request.headers().contains_key(SYNCHRONIZE_HEADER)
        && let Some(state) = request.extensions().get::<RequestState>().cloned()
    {
        state.node.refresh_heads().await?;
    }
    Ok(next.run(request).await)
}
