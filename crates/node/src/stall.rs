//! Ends a TCP connection whose packets no longer arrive, long before the kernel would.
//!
//! A connection has stalled if no byte is acknowledged for [`STALL_TIMEOUT`], although the kernel has
//! tried [`MIN_RETRY_COUNT`] more times. On a slow path those retries take longer, and a receiver that
//! reads nothing answers each window probe. `TCP_USER_TIMEOUT` would end both of these connections too.

use std::{
    io,
    os::fd::{AsFd, AsRawFd},
    pin::Pin,
    task::Context,
    time::Duration,
};

use socket2::SockRef;
use tokio::time::{Instant, Sleep, sleep};

/// It covers 5 retransmissions on a short path, so random loss rarely ends a connection.
const STALL_TIMEOUT: Duration = Duration::from_secs(8);
/// The kernel answers at most two window probes a second, so the first ones may stay unanswered.
const MIN_RETRY_COUNT: u8 = 3;
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The default of `net.ipv4.tcp_base_mss`, to which MTU probing falls back after repeated timeouts.
const BASE_SEGMENT_SIZE: u32 = 1024;

/// What the kernel reports of the bytes that were written to a socket.
#[derive(Clone, Copy)]
struct SendState {
    acknowledged_size: u64,
    has_pending_bytes: bool,
    /// The consecutive retransmission timeouts or window probes without an answer.
    retry_count: u8,
    segment_size: u32,
}

fn read_send_state(socket: &impl AsFd) -> io::Result<SendState> {
    // SAFETY: the struct has only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (socket, mut size) = (socket.as_fd().as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    let target = (&raw mut info).cast();
    // SAFETY: the descriptor is open, and `target` refers to `size` writable bytes.
    if unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, target, &mut size) }
        != 0
    {
        return Err(io::Error::last_os_error());
    }
    Ok(SendState {
        acknowledged_size: info.tcpi_bytes_acked,
        has_pending_bytes: info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0,
        retry_count: info.tcpi_retransmits.max(info.tcpi_probes),
        segment_size: info.tcpi_snd_mss,
    })
}

/// Watches the sending direction of one socket. It has a timer only while bytes may be pending.
#[derive(Default)]
pub struct StallDetector {
    timer: Option<Pin<Box<Sleep>>>,
    /// The acknowledged size, and the check that first saw it.
    progress: Option<(u64, Instant)>,
    /// As of the last check.
    segment_size: u32,
    /// The segment size that did not arrive, once the kernel has fallen back to a smaller one.
    pub(crate) dropped_segment_size: Option<u32>,
}

impl StallDetector {
    /// Must be called for each write, and be followed by [`Self::check_socket`].
    pub fn record_write(&mut self) {
        self.timer.get_or_insert_with(|| Box::pin(sleep(CHECK_INTERVAL)));
    }

    /// Fails if `socket` has stalled. Otherwise the task is woken for the next check.
    pub fn check_socket(
        &mut self,
        context: &mut Context<'_>,
        socket: &impl AsFd,
    ) -> io::Result<()> {
        while self.timer.take_if(|timer| timer.as_mut().poll(context).is_ready()).is_some() {
            let state = read_send_state(socket)?;
            if self.detect_stall(state, Instant::now()) {
                // A reset may still reach the peer, while a FIN would wait behind the pending bytes.
                SockRef::from(socket).set_linger(Some(Duration::ZERO))?;
                let message = format!("the peer has acknowledged no byte for {STALL_TIMEOUT:?}");
                return Err(io::Error::new(io::ErrorKind::TimedOut, message));
            } else if state.has_pending_bytes {
                self.record_write();
            }
        }
        Ok(())
    }

    fn detect_stall(&mut self, state: SendState, now: Instant) -> bool {
        let old_size = std::mem::replace(&mut self.segment_size, state.segment_size);
        if state.segment_size <= BASE_SEGMENT_SIZE && old_size > BASE_SEGMENT_SIZE {
            self.dropped_segment_size = Some(old_size);
        }
        self.progress.take_if(|(size, _)| *size != state.acknowledged_size);
        state.has_pending_bytes
            && now >= self.progress.get_or_insert((state.acknowledged_size, now)).1 + STALL_TIMEOUT
            && state.retry_count >= MIN_RETRY_COUNT
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Makes the kernel discard each packet for `socket` that is larger than `max_size`.
    pub(crate) fn drop_large_packets(socket: &impl AsFd, max_size: u32) {
        use libc::{BPF_JGT, BPF_JMP, BPF_LD, BPF_LEN, BPF_RET};
        let instructions = [
            (BPF_LD | BPF_LEN, 0, 0),
            (BPF_JMP | BPF_JGT, 1, max_size),
            (BPF_RET, 0, u32::MAX),
            (BPF_RET, 0, 0),
        ];
        let filter = instructions
            .map(|(code, jump, operand)| socket2::SockFilter::new(code as u16, jump, 0, operand));
        SockRef::from(socket).attach_filter(&filter).unwrap();
    }

    #[test]
    fn reports_a_fallback_to_the_base_segment_size_once() {
        let mut detector = StallDetector::default();
        let reports = [1448, 1400, 1012, 1012, 1300].map(|segment_size| {
            let state = SendState {
                acknowledged_size: 0,
                has_pending_bytes: false,
                retry_count: 0,
                segment_size,
            };
            detector.detect_stall(state, Instant::now());
            detector.dropped_segment_size.take()
        });
        assert_eq!(reports, [None, None, Some(1400), None, None]);
    }

    #[test]
    fn a_stall_needs_retries_and_a_timeout_without_progress() {
        let find_stall_second = |bytes_per_second: u64, retry_count| {
            let (mut detector, start) = (StallDetector::default(), Instant::now());
            (0..600).find(|&second| {
                let acknowledged_size = second * bytes_per_second;
                let state = SendState {
                    acknowledged_size,
                    has_pending_bytes: true,
                    retry_count,
                    segment_size: 1448,
                };
                detector.detect_stall(state, start + Duration::from_secs(second))
            })
        };
        assert_eq!(find_stall_second(0, MIN_RETRY_COUNT), Some(STALL_TIMEOUT.as_secs()));
        assert_eq!(find_stall_second(0, MIN_RETRY_COUNT - 1), None);
        assert_eq!(find_stall_second(1, MIN_RETRY_COUNT), None);
    }
}
