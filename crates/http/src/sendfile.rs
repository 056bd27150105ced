//! A socket that sends shared download memory with `sendfile`, which saves the copy into the kernel.
//! hyper has no interface for that, but it passes a body's buffers to the socket unchanged.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use mergemesh_node::find_memory_file;
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest, ReadBuf},
    net::TcpStream,
};

/// Shorter buffers are copied, so headers and TLS records cost no look-up.
const MIN_SENDFILE_SIZE: usize = 32 * 1024;

pub(crate) struct SendfileStream(pub TcpStream);

impl AsyncRead for SendfileStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer)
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
        let mut large =
            buffers.iter().enumerate().filter(|(_, buffer)| buffer.len() >= MIN_SENDFILE_SIZE);
        let shared = large.find_map(|(index, buffer)| Some((index, find_memory_file(buffer)?)));
        let copied_count = shared.as_ref().map_or(buffers.len(), |(index, _)| *index);
        let copied = &buffers[..copied_count];
        let Some((index, (file, mut offset))) =
            shared.filter(|_| copied.iter().all(|buffer| buffer.is_empty()))
        else {
            return Pin::new(&mut self.0).poll_write_vectored(context, copied);
        };
        let (socket, size) = (&self.0, buffers[index].len());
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
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
