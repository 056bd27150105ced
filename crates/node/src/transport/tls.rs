//! A TLS connection on rustls's unbuffered API. The buffered API reads 4 KiB at a time and keeps
//! buffers for each connection. Here ciphertext passes through one buffer for each thread, which
//! stays in the CPU cache, and a connection allocates only for an incomplete read or write.

use std::{
    cell::RefCell,
    fmt,
    future::poll_fn,
    io,
    os::fd::AsFd,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use bytes::{Buf, BytesMut};
use mergemesh_types::CHUNK_SIZE;
use parking_lot::Mutex;
use rustls::{
    client::UnbufferedClientConnection,
    server::UnbufferedServerConnection,
    unbuffered::{ConnectionState, UnbufferedStatus},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    net::TcpStream,
};

use super::bandwidth::Throttle;
use crate::StallDetector;

const RECORD_SIZE: usize = 16 * 1024;
/// The header, content type and authentication tag of a TLS 1.3 record.
const RECORD_OVERHEAD: usize = 22;
/// The plaintext of one system call, which fits a chunk and its header.
const MAX_BATCH_SIZE: usize = CHUNK_SIZE + RECORD_SIZE;
/// Bounds an incomplete record or handshake message, and thus an unauthenticated peer's memory.
const MAX_INCOMPLETE_SIZE: usize = 2 * RECORD_SIZE;
/// Fits every record that rustls creates itself: handshake messages, alerts and key updates.
const MAX_PROTOCOL_RECORD_SIZE: usize = 2048;
const PATH_WARNING_INTERVAL: Duration = Duration::from_secs(5);

thread_local! {
    static CIPHERTEXT: RefCell<Vec<u8>> =
        RefCell::new(vec![0; get_ciphertext_size(MAX_BATCH_SIZE) + MAX_INCOMPLETE_SIZE]);
}

fn get_ciphertext_size(plaintext_size: usize) -> usize {
    plaintext_size + plaintext_size.div_ceil(RECORD_SIZE) * RECORD_OVERHEAD
}

/// A partition stalls many connections at once, so most of them get no warning.
fn log_path_warning(socket: &TcpStream, message: fmt::Arguments<'_>) {
    static LAST_WARNING_TIME: Mutex<Option<Instant>> = Mutex::new(None);
    let mut last_time = LAST_WARNING_TIME.lock();
    if last_time.is_none_or(|time| time.elapsed() > PATH_WARNING_INTERVAL)
        && let Ok(address) = socket.peer_addr()
    {
        *last_time = Some(Instant::now());
        tracing::warn!(peer = %address.ip(), "{message}");
    }
}

#[derive(Default)]
pub(crate) struct Traffic {
    pub sent: AtomicU64,
    pub received: AtomicU64,
}

impl Traffic {
    pub fn count_bytes(&self) -> u64 {
        self.sent.load(Ordering::Relaxed) + self.received.load(Ordering::Relaxed)
    }
}

pub(super) enum Session {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

/// What to encrypt once all complete records are processed.
#[derive(Clone, Copy)]
enum Output<'a> {
    Nothing,
    Data(&'a [u8]),
    CloseNotify,
}

/// Plaintext that was received, and ciphertext that the socket has not accepted yet.
#[derive(Default)]
struct Buffers {
    received: Vec<u8>,
    unsent: BytesMut,
    is_peer_closed: bool,
}

impl Buffers {
    /// Returns the size of the ciphertext in `target`, or `None` if rustls has another state to report.
    fn handle_state<Data>(
        &mut self,
        status: UnbufferedStatus<'_, '_, Data>,
        discarded_size: &mut usize,
        output: Output<'_>,
        target: &mut [u8],
    ) -> io::Result<Option<usize>> {
        let describe_error = |error| io::Error::new(io::ErrorKind::InvalidData, error);
        *discarded_size += status.discard;
        match (status.state.map_err(describe_error)?, output) {
            (ConnectionState::ReadTraffic(mut state), _) => {
                while let Some(record) = state.next_record() {
                    let record = record.map_err(describe_error)?;
                    *discarded_size += record.discard;
                    self.received.extend_from_slice(record.payload);
                }
            }
            (ConnectionState::EncodeTlsData(mut state), _) => {
                let mut record = [0; MAX_PROTOCOL_RECORD_SIZE];
                let size = state.encode(&mut record).map_err(io::Error::other)?;
                self.unsent.extend_from_slice(&record[..size]);
            }
            (ConnectionState::TransmitTlsData(state), _) => state.done(),
            (ConnectionState::PeerClosed, _) => self.is_peer_closed = true,
            (ConnectionState::WriteTraffic(mut state), Output::Data(bytes)) => {
                return state.encrypt(bytes, target).map(Some).map_err(io::Error::other);
            }
            (ConnectionState::WriteTraffic(mut state), Output::CloseNotify) => {
                return state.queue_close_notify(target).map(Some).map_err(io::Error::other);
            }
            (_, Output::Nothing) => return Ok(Some(0)),
            _ => return Err(io::ErrorKind::NotConnected.into()),
        }
        Ok(None)
    }
}

impl Session {
    /// Decrypts the complete records of `input`, and then encrypts `output` into `target`. Returns
    /// the bytes consumed from `input` and written to `target`.
    fn process_records(
        &mut self,
        buffers: &mut Buffers,
        input: &mut [u8],
        output: Output<'_>,
        target: &mut [u8],
    ) -> io::Result<(usize, usize)> {
        let mut offset = 0;
        loop {
            let input = &mut input[offset..];
            let target_size = match self {
                Self::Client(session) => {
                    let status = session.process_tls_records(input);
                    buffers.handle_state(status, &mut offset, output, target)?
                }
                Self::Server(session) => {
                    let status = session.process_tls_records(input);
                    buffers.handle_state(status, &mut offset, output, target)?
                }
            };
            if let Some(target_size) = target_size {
                return Ok((offset, target_size));
            }
        }
    }

    /// Queues the alert that tells the peer the cause of the last error.
    fn queue_alert(&mut self, buffers: &mut Buffers) {
        // A second call would process input again, which is not allowed after an error.
        let _ = match self {
            Self::Client(session) if session.wants_write() => {
                let status = session.process_tls_records(&mut []);
                buffers.handle_state(status, &mut 0, Output::Nothing, &mut [])
            }
            Self::Server(session) if session.wants_write() => {
                let status = session.process_tls_records(&mut []);
                buffers.handle_state(status, &mut 0, Output::Nothing, &mut [])
            }
            _ => return,
        };
    }

    fn is_handshaking(&self) -> bool {
        match self {
            Self::Client(session) => session.is_handshaking(),
            Self::Server(session) => session.is_handshaking(),
        }
    }
}

pub(super) struct TlsStream {
    pub socket: TcpStream,
    pub traffic: Arc<Traffic>,
    pub send_throttle: Throttle,
    pub receive_throttle: Throttle,
    session: Session,
    buffers: Buffers,
    /// The start of a record or of a handshake message.
    incomplete: Vec<u8>,
    stall_detector: StallDetector,
    /// The socket's `SO_RCVLOWAT`.
    low_watermark: libc::c_int,
}

impl TlsStream {
    /// Returns once the peer is authenticated.
    pub async fn run_handshake(
        socket: TcpStream,
        session: Session,
        traffic: Arc<Traffic>,
    ) -> io::Result<Box<Self>> {
        let (buffers, incomplete) = Default::default();
        let mut stream = Box::new(Self {
            socket,
            traffic,
            send_throttle: Throttle::default(),
            receive_throttle: Throttle::default(),
            session,
            buffers,
            incomplete,
            stall_detector: StallDetector::default(),
            low_watermark: 1,
        });
        stream.send_output(Output::Nothing)?;
        while stream.session.is_handshaking() {
            if let Err(error) = stream.receive().await {
                stream.session.queue_alert(&mut stream.buffers);
                let _ = stream.flush().await;
                return Err(error);
            }
        }
        Ok(stream)
    }

    pub fn get_peer_public_key(&self) -> Option<&[u8]> {
        let keys = match &self.session {
            Session::Client(session) => session.peer_certificates(),
            Session::Server(session) => session.peer_certificates(),
        };
        Some(keys?.first()?)
    }

    /// Registers the socket with the calling runtime.
    pub fn move_to_current_runtime(&mut self) -> io::Result<()> {
        self.socket = TcpStream::from_std(self.socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    /// Returns the received plaintext. The caller removes what it has handled.
    pub fn get_received(&mut self) -> &mut Vec<u8> {
        &mut self.buffers.received
    }

    /// Fails if the path has stalled, and logs that or its repair by the kernel.
    fn check_path(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        let result = self.stall_detector.check_socket(context, &self.socket);
        if let Some(size) = self.stall_detector.dropped_segment_size.take() {
            let message = format_args!(
                "segments of {size} bytes were lost repeatedly, so TCP now sends smaller ones; check the path's MTU"
            );
            log_path_warning(&self.socket, message);
        }
        result.inspect_err(|error| {
            let message = format_args!("closing a stalled connection: {error}. If this repeats, check the path's MTU, or set net.ipv4.tcp_mtu_probing to 1");
            log_path_warning(&self.socket, message);
        })
    }

    /// Reads the socket once, for about `expected_size` bytes of plaintext at most. It fails once
    /// the bytes that were sent have stalled.
    pub fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        expected_size: usize,
    ) -> Poll<io::Result<()>> {
        self.check_path(context)?;
        if self.buffers.is_peer_closed {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        }
        ready!(self.receive_throttle.poll_ready(context));
        CIPHERTEXT.with_borrow_mut(|buffer| {
            let start = self.incomplete.len();
            // A read that leaves one byte free shows that the socket is empty, without another call.
            let end = get_ciphertext_size(expected_size.min(MAX_BATCH_SIZE)) + 1;
            let end = if end > start { end } else { start + RECORD_SIZE };
            let mut target = ReadBuf::new(&mut buffer[start..end]);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut target))?;
            let read_size = target.filled().len();
            if read_size == 0 {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            self.traffic.received.fetch_add(read_size as u64, Ordering::Relaxed);
            self.receive_throttle.record_bytes(read_size);
            let input = &mut buffer[..start + read_size];
            input[..start].copy_from_slice(&self.incomplete);
            let (offset, _) =
                self.session.process_records(&mut self.buffers, input, Output::Nothing, &mut [])?;
            if input.len() - offset > MAX_INCOMPLETE_SIZE {
                let message = format!("a TLS message exceeds {MAX_INCOMPLETE_SIZE} bytes");
                return Poll::Ready(Err(io::Error::other(message)));
            }
            self.incomplete = input[offset..].to_vec();
            Poll::Ready(Ok(()))
        })
    }

    /// Keeps the kernel from waking this task for each packet of the next `plaintext_size` bytes,
    /// which the peer must have committed to send.
    pub fn set_awaited_size(&mut self, plaintext_size: usize) -> io::Result<()> {
        // Ciphertext is longer than its plaintext, so at least this many bytes will arrive.
        let size = plaintext_size.min(MAX_BATCH_SIZE).saturating_sub(self.incomplete.len());
        let value = size.max(1) as libc::c_int;
        if value == std::mem::replace(&mut self.low_watermark, value) {
            return Ok(());
        }
        super::tcp::set_low_watermark(&self.socket, value)
    }

    /// Flushes, and then waits for one read.
    pub async fn receive(&mut self) -> io::Result<()> {
        self.flush().await?;
        poll_fn(|context| self.poll_receive(context, RECORD_SIZE)).await
    }

    /// Encrypts `bytes`, and writes what the socket accepts now. [`Self::poll_flush`] writes the rest.
    pub fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        bytes.chunks(MAX_BATCH_SIZE).try_for_each(|batch| self.send_output(Output::Data(batch)))
    }

    fn send_output(&mut self, output: Output<'_>) -> io::Result<()> {
        CIPHERTEXT.with_borrow_mut(|buffer| {
            let input = &mut self.incomplete;
            let (offset, size) =
                self.session.process_records(&mut self.buffers, input, output, buffer)?;
            input.drain(..offset);
            self.send_throttle.record_bytes(size);
            let mut ciphertext = &buffer[..size];
            if self.buffers.unsent.is_empty() && size > 0 {
                match self.socket.try_write(ciphertext) {
                    Ok(size) => ciphertext.advance(size),
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                    Err(error) => return Err(error),
                }
                self.traffic.sent.fetch_add((size - ciphertext.len()) as u64, Ordering::Relaxed);
            }
            self.buffers.unsent.extend_from_slice(ciphertext);
            self.stall_detector.record_write();
            Ok(())
        })
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.buffers.unsent.is_empty() {
            let unsent = &mut self.buffers.unsent;
            let size = ready!(Pin::new(&mut self.socket).poll_write(context, unsent))?;
            self.traffic.sent.fetch_add(size as u64, Ordering::Relaxed);
            unsent.advance(size);
            self.stall_detector.record_write();
            if unsent.is_empty() {
                self.buffers.unsent = BytesMut::new();
            }
        }
        Poll::Ready(Ok(()))
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        poll_fn(|context| self.poll_flush(context)).await
    }

    /// Ends the output, and discards input until the peer ends its own. Closing a socket with unread
    /// input resets it, which could discard the last bytes that were sent.
    pub async fn close(&mut self) -> io::Result<()> {
        // A throttle that is not polled would keep its turn from every other connection.
        (self.send_throttle, self.receive_throttle) = Default::default();
        self.send_output(Output::CloseNotify)?;
        self.flush().await?;
        self.socket.shutdown().await?;
        tokio::io::copy(&mut self.socket, &mut tokio::io::sink()).await.map(drop)
    }
}

#[cfg(test)]
mod tests;
