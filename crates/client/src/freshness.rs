//! Reads that must reflect the writes which were acknowledged before them.

use std::{
    collections::HashSet,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use mergemesh_api::{ErrorCode, SYNCHRONIZE_FOR_READ, SYNCHRONIZE_FOR_REMOVAL, SYNCHRONIZE_HEADER};
use reqwest::Method;
use serde::{Serialize, de::DeserializeOwned};
use url::Url;

use crate::{Client, ClientError, failover::Operation, is_transient};

/// Whether a node must synchronize with its peers before a client reads JSON from it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Freshness {
    /// A node answers from the records that it has.
    #[default]
    Local,
    /// Like `Required`, but like `Local` if no node can synchronize.
    Preferred,
    /// Like `Required`, but like `Local` if a full disk prevents that. It suits the writes that free space.
    RequiredUnlessDiskFull,
    /// Only a node that has synchronized answers. It suits the choice of a write's target.
    Required,
    /// Like `Required`, but the node counts no failure as that of a write.
    RequiredForRead,
}

impl Freshness {
    /// Returns the freshness that has the same purpose, and never falls back to `Local`.
    pub fn require_synchronization(self) -> Self {
        match self {
            Self::Local | Self::Preferred | Self::RequiredForRead => Self::RequiredForRead,
            Self::RequiredUnlessDiskFull | Self::Required => Self::Required,
        }
    }

    fn get_header_value(self) -> &'static str {
        match self {
            Self::Local | Self::Preferred | Self::RequiredForRead => SYNCHRONIZE_FOR_READ,
            Self::RequiredUnlessDiskFull => SYNCHRONIZE_FOR_REMOVAL,
            Self::Required => "true",
        }
    }
}

/// The nodes that have synchronized for a client, and so need not do it again.
pub(crate) type SynchronizedUrls = Arc<Mutex<HashSet<Url>>>;

impl Client {
    /// Returns a clone whose reads reflect the writes that were acknowledged before this call, as far
    /// as `freshness` demands.
    pub fn with_freshness(&self, freshness: Freshness) -> Self {
        Self { freshness, synchronized_urls: Arc::default(), ..self.clone() }
    }

    pub fn get_freshness(&self) -> Freshness {
        self.freshness
    }

    /// Sends a `GET` request under the client's [`Freshness`].
    pub(crate) async fn read_json<T: DeserializeOwned>(
        &self,
        segments: &[&str],
        query: &(impl Serialize + ?Sized),
    ) -> Result<T, ClientError> {
        if matches!(self.freshness, Freshness::Required | Freshness::RequiredForRead) {
            return self.read_synchronized(segments, query, &AtomicBool::default()).await;
        } else if self.freshness != Freshness::Local {
            let has_full_disk = AtomicBool::default();
            let single_round = Self { retry_timeout: Duration::ZERO, ..self.clone() };
            let result = single_round.read_synchronized(segments, query, &has_full_disk).await;
            if !result.as_ref().is_err_and(is_transient) {
                return result;
            } else if self.freshness != Freshness::Preferred
                && !has_full_disk.load(Ordering::Relaxed)
            {
                if self.retry_timeout.is_zero() {
                    return result;
                }
                return self.read_synchronized(segments, query, &has_full_disk).await;
            }
        }
        self.call_json(Operation::Read, Method::GET, segments, query, None).await
    }

    /// Sets `has_full_disk` if a node cannot store its peers' records.
    async fn read_synchronized<T: DeserializeOwned>(
        &self,
        segments: &[&str],
        query: &(impl Serialize + ?Sized),
        has_full_disk: &AtomicBool,
    ) -> Result<T, ClientError> {
        self.wait_for_confirmation().await;
        let lock_urls = || self.synchronized_urls.lock().expect("no holder of the lock panics");
        self.run_with_failover(Operation::Read, |endpoint| {
            let mut request = endpoint.build_request(Method::GET, segments).query(query);
            if !lock_urls().contains(&endpoint.url) {
                request = request.header(SYNCHRONIZE_HEADER, self.freshness.get_header_value());
            }
            async move {
                let response = endpoint.send_request(request).await.inspect_err(|error| {
                    let is_disk_full = error.get_code() == Some(ErrorCode::DiskFull);
                    has_full_disk.fetch_or(is_disk_full, Ordering::Relaxed);
                })?;
                lock_urls().insert(endpoint.url.clone());
                endpoint.read_json(response).await
            }
        })
        .await
    }
}
