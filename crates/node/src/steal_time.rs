//! Measures the CPU time that a hypervisor withholds from this machine.

use std::{sync::Arc, time::Duration};

use mergemesh_protocol::Event;
use procfs::{CpuTime, CurrentSI, KernelStats};

use crate::events::EventSink;

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the busy time and the steal time of all cores since the boot.
fn sum_times(time: &CpuTime) -> [Duration; 2] {
    let interrupt_ms = time.irq_ms().unwrap_or(0) + time.softirq_ms().unwrap_or(0);
    let busy_ms = time.user_ms() + time.nice_ms() + time.system_ms() + interrupt_ms;
    [busy_ms, time.steal_ms().unwrap_or(0)].map(Duration::from_millis)
}

/// Reports each interval that has steal time. It ends if `/proc/stat` is unreadable.
pub(crate) async fn report_steal_time(events: Arc<impl EventSink>) {
    let mut previous_times = None;
    while let Ok(statistics) = KernelStats::current() {
        let times = sum_times(&statistics.total);
        let previous = previous_times.replace(times).unwrap_or(times);
        let [busy_time, steal_time] =
            [0, 1].map(|index| times[index].saturating_sub(previous[index]));
        if !steal_time.is_zero() {
            events.send_event(Event::ProcessorMeasured { busy_time, steal_time });
        }
        tokio::time::sleep(MEASUREMENT_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use procfs::{FromReadSI, current_system_info};

    use super::*;

    #[test]
    fn idle_time_and_io_wait_are_not_busy_time() {
        let text = "cpu  1 2 4 800 1600 8 16 62 0 0\nctxt 1\nbtime 1\nprocesses 1\n";
        let statistics = KernelStats::from_read(text.as_bytes(), current_system_info()).unwrap();
        assert_eq!(sum_times(&statistics.total), [310, 620].map(Duration::from_millis));
    }
}
