//! A request body as a stream that fails when the client is too slow or disconnects.

use axum::body::Body;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream, stream::BoxStream};
use mergemesh_api::{ApiError, ErrorCode};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout};

use crate::{
    limits::{Limits, TransferBudget},
    state::RequestState,
};

/// The largest body is that of a rollback, with fewer than 30,000 heads of 67 bytes.
const MAX_JSON_SIZE: usize = 4 << 20;
/// The limits on requests bound the smaller bodies.
const MAX_UNCHARGED_SIZE: usize = 16 << 10;

/// The authentication layer ends a body with an `ApiError` when its token becomes invalid.
fn convert_body_error(error: axum::Error, byte_count: u64) -> ApiError {
    let error = anyhow::Error::from(error);
    error.root_cause().downcast_ref().cloned().unwrap_or_else(|| {
        let message = format!("the upload is truncated after {byte_count} bytes: {error}");
        ApiError::new(ErrorCode::InvalidPayload, message)
    })
}

pub(crate) fn stream_upload(
    body: Body,
    limits: Limits,
) -> BoxStream<'static, Result<Bytes, ApiError>> {
    let initial_state = (body.into_data_stream(), TransferBudget::new(&limits), 0);
    stream::try_unfold(initial_state, move |(mut body, mut budget, byte_count)| async move {
        let wait_start = Instant::now();
        match timeout(budget.get_remaining(), body.next()).await {
            Ok(None) => Ok(None),
            Ok(Some(Ok(chunk))) => {
                budget.record_transfer(wait_start.elapsed(), chunk.len());
                let byte_count = byte_count + chunk.len() as u64;
                Ok(Some((chunk, (body, budget, byte_count))))
            }
            Ok(Some(Err(error))) => Err(convert_body_error(error, byte_count)),
            Err(_) => Err(ApiError::new(
                ErrorCode::RequestTimeout,
                format!(
                    "after {byte_count} bytes, the upload was {:?} behind the minimum rate of {} \
                     bytes per second",
                    limits.transfer_timeout, limits.min_transfer_rate
                ),
            )),
        }
    })
    .fuse()
    .boxed()
}

/// Buffers a body, so the caller must hold a permit. `subject` names the request in errors.
pub(crate) async fn read_body(
    body: Body,
    state: &RequestState,
    subject: &str,
) -> Result<Vec<u8>, ApiError> {
    let (mut chunks, mut bytes) = (stream_upload(body, state.limits), Vec::new());
    while let Some(chunk) = chunks.try_next().await? {
        let size = bytes.len() + chunk.len();
        if size > MAX_JSON_SIZE {
            let message = format!("the body of {subject} is limited to {MAX_JSON_SIZE} bytes");
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        } else if size > bytes.capacity().max(MAX_UNCHARGED_SIZE) {
            state.reserve_body_memory(size.next_power_of_two() - bytes.capacity())?;
        }
        bytes.reserve_exact(size.next_power_of_two() - bytes.len());
        bytes.extend_from_slice(&chunk);
    }
    Ok(bytes)
}

/// Does what [`read_body`] does, and returns `None` for an empty body.
pub(crate) async fn read_json_body<T: DeserializeOwned>(
    body: Body,
    state: &RequestState,
    subject: &str,
) -> Result<Option<T>, ApiError> {
    let bytes = read_body(body, state, subject).await?;
    (!bytes.is_empty()).then(|| serde_json::from_slice(&bytes)).transpose().map_err(|error| {
        ApiError::new(ErrorCode::InvalidParameter, format!("invalid body of {subject}: {error}"))
    })
}

#[cfg(test)]
mod tests {
    use std::{convert::Infallible, time::Duration};

    use tokio::time::sleep;

    use super::*;

    /// Uploads 200 chunks, where the client and the node each take the given seconds per chunk.
    async fn run_upload(
        chunk_size: usize,
        client_delay: u64,
        node_delay: u64,
    ) -> Result<(), ErrorCode> {
        let chunks = stream::iter(0..200).then(move |_| async move {
            sleep(Duration::from_secs(client_delay)).await;
            Ok::<_, Infallible>(vec![0; chunk_size])
        });
        let mut upload = stream_upload(Body::from_stream(chunks), Limits::default());
        while upload.try_next().await.map_err(|error| error.code)?.is_some() {
            sleep(Duration::from_secs(node_delay)).await;
        }
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn times_out_a_slow_or_idle_client_but_not_a_slow_node() {
        assert_eq!(run_upload(17 * 1024, 1, 0).await, Ok(()));
        assert_eq!(run_upload(1024, 0, 100).await, Ok(()));
        assert_eq!(run_upload(1024, 1, 0).await, Err(ErrorCode::RequestTimeout));
        assert_eq!(run_upload(1 << 24, 61, 0).await, Err(ErrorCode::RequestTimeout));
    }
}
