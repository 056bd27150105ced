//! Timestamps that can be compared between processes and, with clock offsets, between machines.

use std::{
    sync::LazyLock,
    time::{Duration, Instant, SystemTime},
};

/// Microseconds since the Unix epoch, or a difference between two such times.
pub type Micros = i64;

pub const SECOND: Micros = 1_000_000;

/// The end of a fault that has not ended. Adding a margin to it does not overflow.
pub const FOREVER: Micros = Micros::MAX / 2;

/// Returns the wall-clock time of the first call plus the monotonic time since then, so that a
/// step of the system clock during a run does not affect the history.
pub fn get_time() -> Micros {
    static ANCHOR: LazyLock<(Micros, Instant)> = LazyLock::new(|| {
        (to_micros(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()), Instant::now())
    });
    ANCHOR.0 + to_micros(ANCHOR.1.elapsed())
}

pub fn to_micros(duration: Duration) -> Micros {
    duration.as_micros() as Micros
}

pub fn to_seconds(micros: Micros) -> f64 {
    micros as f64 / SECOND as f64
}

pub fn convert_seconds_to_micros(seconds: f64) -> Micros {
    (seconds * SECOND as f64) as Micros
}

pub async fn sleep_until(time: Micros) {
    tokio::time::sleep(Duration::from_micros((time - get_time()).max(0) as u64)).await;
}
