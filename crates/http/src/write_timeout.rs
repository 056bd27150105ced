//! Disconnects a client that reads its response too slowly.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, Sleep, sleep},
};

use crate::limits::{Limits, TransferBudget};

pub(crate) struct WriteTimeoutStream<S> {
    inner: S,
    budget: TransferBudget,
    /// While a write is blocked: since when, and its timeout.
    stall: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl<S> WriteTimeoutStream<S> {
    pub fn new(inner: S, limits: &Limits) -> Self {
        Self { inner, budget: TransferBudget::new(limits), stall: None }
    }

    fn apply_timeout(
        &mut self,
        context: &mut Context<'_>,
        poll: Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        if let Poll::Ready(result) = poll {
            let wait_duration = self.stall.take().map(|(start, _)| start.elapsed());
            let byte_count = result?;
            self.budget.record_transfer(wait_duration.unwrap_or_default(), byte_count);
            return Poll::Ready(Ok(byte_count));
        }
        let remaining = self.budget.get_remaining();
        let stall = self.stall.get_or_insert_with(|| (Instant::now(), Box::pin(sleep(remaining))));
        ready!(stall.1.as_mut().poll(context));
        Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, "the client reads too slowly")))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for WriteTimeoutStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for WriteTimeoutStream<S> {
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
        let poll = Pin::new(&mut self.inner).poll_write_vectored(context, buffers);
        self.apply_timeout(context, poll)
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    async fn write_to_client(bytes_per_second: usize) -> io::Result<()> {
        let (server, mut client) = tokio::io::duplex(64 * 1024);
        tokio::spawn(async move {
            while client.read_exact(&mut vec![0; bytes_per_second]).await.is_ok() {
                sleep(Duration::from_secs(1)).await;
            }
        });
        WriteTimeoutStream::new(server, &Limits::default()).write_all(&vec![0; 10_000_000]).await
    }

    #[tokio::test(start_paused = true)]
    async fn times_out_only_below_the_minimum_rate() {
        write_to_client(17 * 1024).await.unwrap();
        for bytes_per_second in [0, 8 * 1024] {
            let error = write_to_client(bytes_per_second).await.unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        }
    }
}
