//! Limits the rate of downloads while a merge runs. Both have the same niceness, so unlimited
//! downloads would take half of the merge's cores. See `journal/model-serving.md`.

use std::time::Duration;

use tokio::{sync::watch, time::Instant};

/// For all downloads together. It takes about one core, and fills a link of 16 Gbit/s.
const BYTES_PER_SECOND: f64 = 2e9;

#[derive(Default)]
struct Schedule {
    merge_count: usize,
    /// When the bytes that were admitted during the running merges are due.
    end_time: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct DownloadPacer(watch::Sender<Schedule>);

/// Counts as a running merge until it is dropped.
pub(super) struct MergeGuard<'a>(&'a DownloadPacer);

impl Drop for MergeGuard<'_> {
    fn drop(&mut self) {
        self.0.0.send_modify(|schedule| {
            schedule.merge_count -= 1;
            schedule.end_time.take_if(|_| schedule.merge_count == 0);
        });
    }
}

impl DownloadPacer {
    pub(super) fn register_merge(&self) -> MergeGuard<'_> {
        self.0.send_modify(|schedule| schedule.merge_count += 1);
        MergeGuard(self)
    }

    /// Returns when a download may send `size` more bytes.
    pub async fn wait_for_admission(&self, size: u64) {
        let (now, mut start_time) = (Instant::now(), None);
        self.0.send_if_modified(|schedule| {
            if schedule.merge_count > 0 {
                start_time = schedule.end_time.filter(|time| *time > now);
                let duration = Duration::from_secs_f64(size as f64 / BYTES_PER_SECOND);
                schedule.end_time = Some(start_time.unwrap_or(now) + duration);
            }
            // No waiter needs to see this change.
            false
        });
        if let Some(start_time) = start_time {
            let mut schedule = self.0.subscribe();
            let merges_finished = schedule.wait_for(|schedule| schedule.merge_count == 0);
            let _ = tokio::time::timeout_at(start_time, merges_finished).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::{FutureExt, poll};

    use super::*;

    #[tokio::test]
    async fn delays_downloads_only_beyond_the_rate_and_during_a_merge() {
        let (pacer, hour_size) = (DownloadPacer::default(), 3600 * BYTES_PER_SECOND as u64);
        let is_admitted = |size| pacer.wait_for_admission(size).now_or_never().is_some();
        assert!(is_admitted(hour_size) && is_admitted(hour_size));

        let merge = pacer.register_merge();
        assert!(is_admitted(hour_size));
        let mut admission = pin!(pacer.wait_for_admission(1));
        assert!(poll!(&mut admission).is_pending());
        drop(merge);
        assert!(poll!(&mut admission).is_ready());

        let _merge = pacer.register_merge();
        assert!(is_admitted(1 << 20));
        pacer.wait_for_admission(1).await;
    }
}
