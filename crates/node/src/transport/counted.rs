//! The socket below TLS. It counts bytes, and on a bulk connection it reads in large blocks.

use std::{
    io::{self, IoSlice},
    os::fd::AsFd,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    net::TcpStream,
};

/// rustls reads 4 KiB at a time, which would cost 65 system calls for each chunk.
const BULK_READ_SIZE: usize = 128 * 1024;

#[derive(Default)]
pub(crate) struct Traffic {
    pub sent: AtomicU64,
    pub received: AtomicU64,
}

pub(super) struct CountedStream {
    pub stream: TcpStream,
    pub traffic: Arc<Traffic>,
    is_buffered: bool,
    /// Allocated only while it has unread bytes, so an idle connection holds no memory.
    read_buffer: Vec<u8>,
    read_offset: usize,
}

impl CountedStream {
    pub fn new(stream: TcpStream, traffic: Arc<Traffic>) -> Self {
        Self { stream, traffic, is_buffered: false, read_buffer: Vec::new(), read_offset: 0 }
    }

    /// Registers the socket with the calling runtime, and starts reading in large blocks.
    pub fn start_bulk_mode(&mut self) -> io::Result<()> {
        self.stream = TcpStream::from_std(self.stream.as_fd().try_clone_to_owned()?.into())?;
        self.is_buffered = true;
        Ok(())
    }

    fn poll_buffered_read(
        &mut self,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.read_buffer.is_empty() {
            ready!(self.stream.poll_read_ready(context))?;
            let mut buffer = Vec::with_capacity(BULK_READ_SIZE);
            ready!(pin!(self.stream.read_buf(&mut buffer)).poll(context))?;
            (self.read_buffer, self.read_offset) = (buffer, 0);
        }
        let unread = &self.read_buffer[self.read_offset..];
        let size = unread.len().min(output.remaining());
        output.put_slice(&unread[..size]);
        self.read_offset += size;
        if self.read_offset == self.read_buffer.len() {
            self.read_buffer = Vec::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for CountedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_size = buffer.filled().len();
        let poll = if self.is_buffered {
            self.poll_buffered_read(context, buffer)
        } else {
            Pin::new(&mut self.stream).poll_read(context, buffer)
        };
        self.traffic
            .received
            .fetch_add((buffer.filled().len() - previous_size) as u64, Ordering::Relaxed);
        poll
    }
}

impl AsyncWrite for CountedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        if let Poll::Ready(Ok(size)) = poll {
            self.traffic.sent.fetch_add(size as u64, Ordering::Relaxed);
        }
        poll
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
