//! A socket that sends shared download memory with `sendfile`, which saves the copy into the kernel.
//! hyper has no interface for that, but it passes a body's buffers to the socket unchanged. So a
//! body announces its segments to its own connection, whose socket then recognizes their bytes.

use std::{
    fs::File,
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use mergemesh_node::{BlobPart, SegmentRef, StallDetector};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest, ReadBuf},
    net::TcpStream,
};

use crate::priority::{is_download_thread, must_move_download};

/// Shorter buffers are copied, so headers and TLS records cost no look-up.
const MIN_SENDFILE_SIZE: usize = 32 * 1024;

/// hyper buffers less than a segment before it takes the next. Bytes of a forgotten one are copied.
const MAX_ANNOUNCED_COUNT: usize = 4;

/// A write of this size belongs to a download. TLS passes on at most 64 KiB at once.
const MIN_DOWNLOAD_WRITE_SIZE: usize = 60 * 1024;

/// The segments that one connection's responses have passed to hyper, oldest first.
#[derive(Clone, Default)]
pub(crate) struct ConnectionSegments(Arc<Mutex<Vec<SegmentRef>>>);

impl ConnectionSegments {
    /// Returns the bytes of `part`, for a response's body.
    pub fn announce_part(&self, part: BlobPart) -> Bytes {
        if let Some(segment) = part.segment {
            let mut segments = self.0.lock();
            let excess_count = (segments.len() + 1).saturating_sub(MAX_ANNOUNCED_COUNT);
            segments.drain(..excess_count);
            segments.push(segment);
        }
        part.bytes
    }

    fn locate_bytes(&self, bytes: &[u8]) -> Option<(Arc<File>, u64)> {
        let segments = self.0.lock();
        segments.iter().rev().find_map(|segment| segment.locate_bytes(bytes))
    }
}

pub(crate) struct SendfileStream {
    pub socket: TcpStream,
    pub segments: ConnectionSegments,
    /// True from a large write until the next request arrives.
    pub is_downloading: Arc<AtomicBool>,
    stall_detector: StallDetector,
}

impl SendfileStream {
    pub fn new(socket: TcpStream) -> Self {
        let (segments, is_downloading, stall_detector) = Default::default();
        Self { socket, segments, is_downloading, stall_detector }
    }

    fn check_progress(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        self.stall_detector.check_socket(context, &self.socket)
    }
}

impl AsyncRead for SendfileStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.check_progress(context)?;
        if is_download_thread() {
            // The next request is read and handled at the normal priority.
            ready!(self.socket.poll_read_ready(context))?;
            self.is_downloading.store(false, Ordering::Relaxed);
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for SendfileStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.stall_detector.record_write();
        self.check_progress(context)?;
        let total_size: usize = buffers.iter().map(|buffer| buffer.len()).sum();
        if total_size >= MIN_DOWNLOAD_WRITE_SIZE && must_move_download() {
            // Every attempt yields until the connection has moved: hyper retries a pending write
            // within one poll, and would then send for as long as the socket does not block.
            self.is_downloading.store(true, Ordering::Relaxed);
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let mut large =
            buffers.iter().enumerate().filter(|(_, buffer)| buffer.len() >= MIN_SENDFILE_SIZE);
        let shared =
            large.find_map(|(index, buffer)| Some((index, self.segments.locate_bytes(buffer)?)));
        let copied_count = shared.as_ref().map_or(buffers.len(), |(index, _)| *index);
        let copied = &buffers[..copied_count];
        let Some((index, (file, mut offset))) =
            shared.filter(|_| copied.iter().all(|buffer| buffer.is_empty()))
        else {
            return Pin::new(&mut self.socket).poll_write_vectored(context, copied);
        };
        let (socket, size) = (&self.socket, buffers[index].len());
        loop {
            ready!(socket.poll_write_ready(context))?;
            let send = || Ok(rustix::fs::sendfile(socket, &file, Some(&mut offset), size)?);
            match socket.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn defers_repeated_large_writes_on_a_message_thread() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        socket.writable().await.unwrap();
        let mut stream = SendfileStream::new(socket);
        let mut context = Context::from_waker(Waker::noop());
        let mut write_zeros = |size| Pin::new(&mut stream).poll_write(&mut context, &vec![0; size]);
        assert!(write_zeros(100).is_ready());
        assert!(write_zeros(MIN_DOWNLOAD_WRITE_SIZE).is_pending());
        assert!(write_zeros(MIN_DOWNLOAD_WRITE_SIZE).is_pending());
        assert!(stream.is_downloading.load(Ordering::Relaxed));
    }
}
