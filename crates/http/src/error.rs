use axum::{
    Json,
    http::{
        HeaderValue, StatusCode,
        header::{RETRY_AFTER, WWW_AUTHENTICATE},
    },
    response::{IntoResponse, Response},
};
use mergemesh_api::{ApiError, ErrorCode, ErrorResponse};

pub(crate) type HttpResult<T> = Result<T, HttpError>;

/// An `ApiError` as a response.
pub(crate) struct HttpError(pub ApiError);

impl HttpError {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self(ApiError::new(code, message))
    }
}

impl From<ApiError> for HttpError {
    fn from(error: ApiError) -> Self {
        Self(error)
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let ApiError { code, retry_after_ms, .. } = self.0;
        if code == ErrorCode::Internal {
            tracing::error!(error = ?self.0.message, "request failed");
        }
        let status = StatusCode::from_u16(code.get_http_status()).expect("a valid status");
        let mut response = (status, Json(ErrorResponse { error: self.0.clone() })).into_response();
        response.extensions_mut().insert(self.0);
        let headers = response.headers_mut();
        match code {
            ErrorCode::Unauthenticated => {
                headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
            }
            ErrorCode::Overloaded | ErrorCode::Refused | ErrorCode::CatchingUp => {
                headers
                    .insert(RETRY_AFTER, retry_after_ms.unwrap_or(0).div_ceil(1000).max(1).into());
            }
            _ => {}
        }
        response
    }
}
