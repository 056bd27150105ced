//! The errors of a repeated write that fails before its plan can recognize the earlier attempt.

use mergemesh_api::{ApiError, ErrorCode};

/// Returns whether `error` reports only that this node cannot process a write now.
pub(crate) fn is_unavailability_error(error: &ApiError) -> bool {
    matches!(error.code, ErrorCode::Refused | ErrorCode::CatchingUp | ErrorCode::DiskFull)
}

/// Replaces an error that reads as "nothing changed", if this node has an earlier attempt's records.
pub(crate) fn convert_retry_error(
    error: ApiError,
    has_earlier_attempt: impl FnOnce() -> bool,
) -> ApiError {
    if !is_unavailability_error(&error) || !has_earlier_attempt() {
        return error;
    }
    let cause = error.message.trim_end_matches("; nothing was changed");
    let message = format!(
        "an earlier attempt may have saved this write, and this node cannot confirm it: {cause}"
    );
    ApiError::new(ErrorCode::OutcomeUnknown, message)
}
