//! The options of TCP sockets between nodes. None needs a privilege or a changed sysctl.

use std::{
    fs, io,
    os::fd::{AsFd, AsRawFd},
    sync::LazyLock,
};

use libc::c_int;
use socket2::SockRef;

/// From the default of 64 KB, the receive window needs several round trips to fit a few chunks.
const INITIAL_RECEIVE_WINDOW: c_int = 4 << 20;
/// It fills 1 Gbit/s over a round trip of 200 ms.
const SEND_BUFFER_SIZE: usize = 16 << 20;

fn set_option(socket: &impl AsFd, level: c_int, name: c_int, value: c_int) -> io::Result<()> {
    let (socket, value_size) = (socket.as_fd().as_raw_fd(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the descriptor is open, and the pointer refers to `value_size` initialized bytes.
    let status =
        unsafe { libc::setsockopt(socket, level, name, (&raw const value).cast(), value_size) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Makes the socket readable only once `size` bytes have arrived.
pub(super) fn set_low_watermark(socket: &impl AsFd, size: c_int) -> io::Result<()> {
    set_option(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, size)
}

/// Must precede the handshake, which sets the initial receive window.
///
/// `SO_RCVBUF` would need a raised `rmem_max`, and would turn off the autotuning that a long path
/// needs. Linux also enlarges the buffer to fit the low watermark, and then keeps tuning it.
pub(super) fn enlarge_receive_buffer(socket: &impl AsFd) -> io::Result<()> {
    set_low_watermark(socket, INITIAL_RECEIVE_WINDOW)?;
    set_low_watermark(socket, 1)?;
    // The watermark has also limited the window to its size.
    set_option(socket, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, 0)
}

/// A connection sends at most one buffer in each round trip, and autotuning stops at 4 MiB by default.
/// Where `wmem_max` permits more, a fixed buffer is faster.
pub(super) fn enlarge_send_buffer(socket: &impl AsFd) -> io::Result<()> {
    static IS_FIXED_BUFFER_LARGER: LazyLock<bool> = LazyLock::new(|| {
        let read_limit = |name| {
            let text = fs::read_to_string(format!("/proc/sys/net/{name}")).ok()?;
            text.split_whitespace().last()?.parse::<usize>().ok()
        };
        let limits = read_limit("core/wmem_max").zip(read_limit("ipv4/tcp_wmem"));
        // The kernel doubles the requested size.
        limits.is_some_and(|(fixed, tuned)| 2 * fixed.min(SEND_BUFFER_SIZE) > tuned)
    });
    if *IS_FIXED_BUFFER_LARGER {
        SockRef::from(socket).set_send_buffer_size(SEND_BUFFER_SIZE)
    } else {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    #[test]
    fn the_receive_buffer_grows_before_the_handshake() {
        let socket = TcpSocket::new_v4().unwrap();
        let default_size = socket.recv_buffer_size().unwrap();
        enlarge_receive_buffer(&socket).unwrap();
        assert!(socket.recv_buffer_size().unwrap() >= default_size.max(2 << 20));
    }
}
