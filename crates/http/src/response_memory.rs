//! Bounds the buffered responses that wait for slow clients.

use axum::{
    body::{Body, HttpBody, to_bytes},
    extract::Request,
    middleware::Next,
    response::Response,
};
use mergemesh_api::ErrorCode;
use mergemesh_quota::{Account, FairLimit};

use crate::{
    download::attach_permit,
    error::{HttpError, HttpResult},
    state::RequestState,
};

/// The limit on requests bounds the smaller responses.
const MIN_CHARGED_SIZE: usize = 64 << 10;

/// A write has taken effect by now, so only the response of a read can be refused.
pub(crate) async fn limit_response_memory(request: Request, next: Next) -> HttpResult<Response> {
    let state =
        request.extensions().get::<RequestState>().filter(|_| request.method().is_safe()).cloned();
    let response = next.run(request).await;
    let Some(state) = state else { return Ok(response) };
    charge_response(&state.response_memory, state.node.get_account(), response).await
}

async fn charge_response(
    limit: &FairLimit,
    account: &Account,
    response: Response,
) -> HttpResult<Response> {
    // A streamed body has no exact size.
    let size = response.body().size_hint().exact().unwrap_or(0) as usize;
    if size < MIN_CHARGED_SIZE {
        return Ok(response);
    }
    let permit = limit.acquire_amount(account, size)?;
    let (parts, body) = response.into_parts();
    let bytes =
        to_bytes(body, size).await.map_err(|error| HttpError::new(ErrorCode::Internal, error))?;
    Ok(Response::from_parts(parts, Body::from(attach_permit(bytes, permit))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn refuses_a_large_response_until_an_earlier_one_is_sent() {
        let (limit, account) = (FairLimit::new(MIN_CHARGED_SIZE, "bytes"), Account::default());
        let charge_size = async |size| {
            let response = Response::new(Body::from(vec![0; size]));
            charge_response(&limit, &account, response).await.map_err(|error| error.0.code)
        };
        let body = charge_size(MIN_CHARGED_SIZE).await.unwrap().into_body();
        let unsent_bytes = to_bytes(body, usize::MAX).await.unwrap();
        assert_eq!(charge_size(MIN_CHARGED_SIZE).await.err(), Some(ErrorCode::Overloaded));
        assert!(charge_size(MIN_CHARGED_SIZE - 1).await.is_ok());
        drop(unsent_bytes);
        assert!(charge_size(MIN_CHARGED_SIZE).await.is_ok());
    }
}
