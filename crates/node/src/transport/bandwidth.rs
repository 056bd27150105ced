//! `--max-bandwidth`: one limit for each direction, which all connections with chunks or stripes share.

use std::{
    num::{NonZeroU32, NonZeroU64},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use futures::{FutureExt, future::BoxFuture};
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter, clock::Clock};
use tokio::sync::Mutex;

/// The limiter counts units of this many bytes, whose period is exact enough in nanoseconds.
const UNIT_SIZE: u64 = 4096;
/// Connections take turns of this many units.
const TURN_UNIT_COUNT: NonZeroU32 = NonZeroU32::new(64).unwrap();
/// Covers a late timer, which would otherwise lower the rate.
const BURST_DURATION: Duration = Duration::from_millis(50);

pub(crate) struct BandwidthLimit {
    /// The mutex serves waiting connections in order, so that none starves.
    limiter: Mutex<DefaultDirectRateLimiter>,
    /// The time for which some connection has waited for the limit.
    pub delay_microseconds: AtomicU64,
}

impl BandwidthLimit {
    pub fn new(bytes_per_second: NonZeroU64) -> Arc<Self> {
        let period =
            Duration::from_nanos((UNIT_SIZE * 1_000_000_000).div_ceil(bytes_per_second.get()));
        let burst_count =
            TURN_UNIT_COUNT.saturating_add(BURST_DURATION.div_duration_f64(period) as u32);
        let quota = Quota::with_period(period).expect("the period is positive");
        let limiter = Mutex::new(RateLimiter::direct(quota.allow_burst(burst_count)));
        Arc::new(Self { limiter, delay_microseconds: AtomicU64::new(0) })
    }

    async fn acquire_units(self: Arc<Self>, mut unit_count: u32) {
        while let Some(turn_count) = NonZeroU32::new(unit_count.min(TURN_UNIT_COUNT.get())) {
            let limiter = self.limiter.lock().await;
            while let Err(refusal) = limiter.check_n(turn_count).expect("a turn fits the burst") {
                let start_time = Instant::now();
                tokio::time::sleep(refusal.wait_time_from(limiter.clock().now())).await;
                let delay = start_time.elapsed().as_micros() as u64;
                self.delay_microseconds.fetch_add(delay, Ordering::Relaxed);
            }
            unit_count -= turn_count.get();
        }
    }
}

/// One direction of one connection. It acquires the bytes of each read or write before the next.
#[derive(Default)]
pub(super) struct Throttle {
    limit: Option<Arc<BandwidthLimit>>,
    unacquired_size: u64,
    acquisition: Option<BoxFuture<'static, ()>>,
}

impl Throttle {
    pub fn new(limit: Option<Arc<BandwidthLimit>>) -> Self {
        Self { limit, ..Self::default() }
    }

    pub fn record_bytes(&mut self, size: usize) {
        self.unacquired_size += size as u64;
    }

    pub fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Some(limit) = &self.limit else { return Poll::Ready(()) };
        if self.acquisition.is_none() && self.unacquired_size >= UNIT_SIZE {
            let unit_count = (self.unacquired_size / UNIT_SIZE) as u32;
            self.unacquired_size %= UNIT_SIZE;
            self.acquisition = Some(limit.clone().acquire_units(unit_count).boxed());
        }
        if let Some(acquisition) = &mut self.acquisition {
            ready!(acquisition.poll_unpin(context));
            self.acquisition = None;
        }
        Poll::Ready(())
    }
}
