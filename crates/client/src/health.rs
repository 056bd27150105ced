//! Health checks, which tell a silent node from one that is slow or distant.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::select_all;
use parking_lot::Mutex;
use tokio::time::sleep;
use url::Url;

use crate::http_client::HttpClient;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A node is silent after this time, plus that of a few checks like its last one.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(750);
const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// A check takes one round trip on an open connection, and this many on a new one with TLS.
const MAX_ROUND_TRIP_COUNT: u32 = 3;
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// Other nodes are asked in groups that double in size, at this interval, until one answers.
const GROUP_INTERVAL: Duration = Duration::from_millis(50);

/// Clones share the measured latency.
#[derive(Clone)]
pub(crate) struct HealthProbe {
    url: Url,
    http_client: HttpClient,
    /// The duration of the last check that the node has answered.
    latency: Arc<Mutex<Duration>>,
}

impl HealthProbe {
    pub fn new(url: Url, http_client: HttpClient) -> Self {
        Self { url, http_client, latency: Arc::default() }
    }

    pub fn get_silence_timeout(&self) -> Duration {
        MAX_SILENCE_TIMEOUT.min(MIN_SILENCE_TIMEOUT + MAX_ROUND_TRIP_COUNT * *self.latency.lock())
    }

    /// Returns whether the node answers at all.
    async fn check_health(&self) -> bool {
        let start_time = Instant::now();
        let request = self.http_client.get_client().get(self.url.clone()).timeout(CHECK_TIMEOUT);
        let has_answered = request.send().await.is_ok();
        if has_answered {
            *self.latency.lock() = start_time.elapsed();
        }
        has_answered
    }

    async fn wait_until_healthy(&self, delay: Duration) {
        sleep(delay).await;
        while !self.check_health().await {
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Returns once a check is overdue while another node of `probes` answers one. The comparison
    /// keeps a slow link at the client from counting against the node.
    pub async fn wait_until_silent(&self, probes: &[Self]) {
        let is_other = |probe: &&Self| !Arc::ptr_eq(&probe.latency, &self.latency);
        if !probes.iter().any(|probe| is_other(&probe)) {
            return std::future::pending().await;
        }
        loop {
            sleep(CHECK_INTERVAL).await;
            // The check outlasts this call, so that a late answer lengthens the next timeout.
            let probe = self.clone();
            let check = tokio::spawn(async move { probe.check_health().await });
            let wait_for_alternative = async {
                sleep(self.get_silence_timeout()).await;
                let checks = (1u32..).zip(probes.iter().filter(is_other)).map(|(number, probe)| {
                    Box::pin(probe.wait_until_healthy(number.ilog2() * GROUP_INTERVAL))
                });
                select_all(checks).await;
            };
            tokio::select! {
                biased;
                _ = check => {}
                () = wait_for_alternative => return,
            }
        }
    }
}
