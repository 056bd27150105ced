//! The retry policy.

use std::{
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

use mergemesh_api::{ApiError, ErrorCode};

use crate::{Client, ClientError, endpoint::Endpoint};

const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// A throttled push waits for this many retry timeouts, since one large payload can outlast one.
const THROTTLING_TIMEOUT_FACTOR: u32 = 20;
const THROTTLING_REPORT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Operation {
    Read,
    IdempotentWrite,
    /// Retried only while no attempt can have taken effect.
    NonIdempotentWrite,
}

/// Returns true if another node, or the same node later, may succeed.
pub fn is_transient(error: &ClientError) -> bool {
    use ErrorCode::*;
    match error {
        ClientError::Api(error) => matches!(
            error.code,
            Refused
                | OutcomeUnknown
                | CatchingUp
                | Overloaded
                | DiskFull
                | Internal
                | RequestTimeout
        ),
        ClientError::Connect { .. }
        | ClientError::Transport { .. }
        | ClientError::OlderNode { .. }
        | ClientError::Patch { .. }
        | ClientError::HashMismatch { .. } => true,
        ClientError::Configuration(_)
        | ClientError::ReadFile(..)
        | ClientError::ReadPayload(_)
        | ClientError::WriteFile(..) => false,
    }
}

fn is_outcome_unknown(error: &ClientError) -> bool {
    matches!(error, ClientError::Transport { .. } | ClientError::OlderNode { .. })
        || matches!(error.get_code(), Some(ErrorCode::OutcomeUnknown | ErrorCode::Internal))
}

/// Returns the retry time and the reason of an error that has them.
fn get_throttling(error: &ClientError) -> Option<(Duration, String)> {
    let ClientError::Api(error) = error else { return None };
    Some((Duration::from_millis(error.retry_after_ms?), error.message.clone()))
}

impl Client {
    /// Runs `attempt` at each node in turn, with backoff between rounds, until it succeeds, fails
    /// permanently or exceeds the retry timeout.
    pub(crate) async fn run_with_failover<'a, T, F>(
        &'a self,
        operation: Operation,
        attempt: impl Fn(&'a Endpoint) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let endpoints = match operation {
            Operation::NonIdempotentWrite => &self.endpoints,
            Operation::Read | Operation::IdempotentWrite => &self.monitored_endpoints,
        };
        let first_index = self.preferred_index.load(Ordering::Relaxed);
        let mut first_failure_time = None;
        let mut unknown_outcome_cause = None;
        let (mut reported_error, mut foreign_node) = (None, None);
        let mut backoff = MIN_BACKOFF;
        let (mut throttled_time, mut report_time) = (Duration::ZERO, None::<Instant>);
        'rounds: loop {
            let (mut foreign_count, mut throttlings, round_start) = (0, Vec::new(), Instant::now());
            for offset in 0..endpoints.len() {
                let index = (first_index + offset) % endpoints.len();
                let error = match attempt(&endpoints[index]).await {
                    Ok(value) => {
                        self.preferred_index.store(index, Ordering::Relaxed);
                        return Ok(value);
                    }
                    // The URL may lead to another cluster, so this is final only if all of them agree.
                    Err(error) if error.is_foreign_token() => {
                        foreign_node = Some((&endpoints[index].url, error));
                        foreign_count += 1;
                        continue;
                    }
                    Err(error) => error,
                };
                first_failure_time.get_or_insert_with(Instant::now);
                if operation != Operation::Read && is_outcome_unknown(&error) {
                    unknown_outcome_cause = Some(error.to_string());
                }
                throttlings.extend(get_throttling(&error));
                let is_final = !is_transient(&error)
                    || operation == Operation::NonIdempotentWrite
                        && unknown_outcome_cause.is_some();
                // An answer from one node says more than a connection error from another.
                if reported_error.is_none() || !matches!(error, ClientError::Connect { .. }) {
                    reported_error = Some(error);
                }
                if is_final {
                    break 'rounds;
                }
            }
            if foreign_count == endpoints.len() {
                reported_error = foreign_node.take().map(|(_, error)| error);
                break;
            }
            if let Some((retry_after, reason)) = throttlings.into_iter().min() {
                // The jitter keeps a team's waiting pushes from arriving together.
                let delay = retry_after.max(backoff).mul_f64(rand::random_range(1.0..1.25));
                throttled_time += round_start.elapsed() + delay;
                if throttled_time > self.retry_timeout.saturating_mul(THROTTLING_TIMEOUT_FACTOR) {
                    break;
                }
                if report_time.is_none_or(|time| time.elapsed() > THROTTLING_REPORT_INTERVAL) {
                    (self.report_throttling)(&format!("waiting to push: {reason}"));
                    report_time = Some(Instant::now());
                }
                tokio::time::sleep(delay).await;
                (backoff, first_failure_time) = (MAX_BACKOFF.min(backoff * 2), None);
                continue;
            }
            // If no node ever accepted a connection, the URLs are probably wrong. An upgrade
            // takes longer than the retry timeout.
            if matches!(
                reported_error,
                Some(ClientError::Connect { .. } | ClientError::OlderNode { .. })
            ) || first_failure_time.is_some_and(|time| time.elapsed() >= self.retry_timeout)
            {
                break;
            }
            tokio::time::sleep(backoff.mul_f64(rand::random_range(0.5..1.0))).await;
            backoff = MAX_BACKOFF.min(backoff * 2);
        }
        let mut error = reported_error.expect("a client has at least one endpoint");
        if let (ClientError::Connect { cause, .. }, Some((url, refusal))) =
            (&mut error, foreign_node)
        {
            *cause += &format!("; {url} answered {refusal}");
        }
        let Some(cause) = unknown_outcome_cause else { return Err(error) };
        let mut message = format!("the write may or may not take effect: {cause}");
        if !is_outcome_unknown(&error) {
            message += &format!("; a later attempt failed with {error}");
        }
        Err(ApiError::new(ErrorCode::OutcomeUnknown, message).into())
    }
}
