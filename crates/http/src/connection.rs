//! The accept loop and the life cycle of a connection.

use std::{pin::pin, sync::Arc, time::Duration};

use axum::{Router, http::Request};
use hyper::{
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpListener,
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    ReloadState,
    activity::{Activity, ConnectionTable},
    limits::Limits,
    priority::run_connection,
    sendfile::{ConnectionSegments, SendfileStream},
    write_timeout::WriteTimeoutStream,
};

/// How long a new connection waits for an evicted one to close, before another is evicted.
const EVICTION_TIMEOUT: Duration = Duration::from_millis(100);
/// The 64 requirements of a promotion take up to 27 KiB of its URL.
const MAX_HEADER_SIZE: usize = 32 * 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const LINGER_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const LINGER_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub(crate) struct ConnectionContext {
    pub router: Router,
    pub reload_state: watch::Receiver<ReloadState>,
    pub limits: Limits,
    pub shutdown: CancellationToken,
}

async fn acquire_connection_permit(
    permits: &Arc<Semaphore>,
    connections: &ConnectionTable,
) -> OwnedSemaphorePermit {
    loop {
        if permits.available_permits() == 0 {
            connections.evict_idle_connection();
        }
        if let Ok(Ok(permit)) = timeout(EVICTION_TIMEOUT, permits.clone().acquire_owned()).await {
            return permit;
        }
    }
}

/// Spawns a task on `tasks` for each connection, until the shutdown.
pub(crate) async fn accept_connections(
    listener: &TcpListener,
    context: ConnectionContext,
    tasks: &TaskTracker,
) {
    let thread_count = context.limits.max_download_threads;
    let permits = Arc::new(Semaphore::new(context.limits.max_connections));
    let mut connections = ConnectionTable::default();
    let accept_loop = async {
        loop {
            let socket = match listener.accept().await {
                Ok((socket, _)) => socket,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an HTTP connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let permit = acquire_connection_permit(&permits, &connections).await;
            let (context, activity) = (context.clone(), connections.add_connection());
            let socket = SendfileStream::new(socket);
            let is_downloading = socket.is_downloading.clone();
            let connection = Box::pin(async move {
                let serve = context.serve_socket(socket, &activity);
                if let Some(Err(error)) = activity.eviction.run_until_cancelled(serve).await {
                    tracing::debug!("HTTP connection failed: {error:#}");
                }
                drop(permit);
            });
            tasks.spawn(run_connection(connection, is_downloading, thread_count));
        }
    };
    context.shutdown.run_until_cancelled(accept_loop).await;
}

impl ConnectionContext {
    async fn serve_socket(
        &self,
        stream: SendfileStream,
        activity: &Arc<Activity>,
    ) -> anyhow::Result<()> {
        stream.socket.set_nodelay(true)?;
        let segments = stream.segments.clone();
        let stream = WriteTimeoutStream::new(stream, &self.limits);
        let certificate = self.reload_state.borrow().certificate.clone();
        match certificate.map(|it| TlsAcceptor::from(it.config)) {
            None => self.serve_stream(stream, activity, segments).await,
            Some(acceptor) => {
                let stream = timeout(self.limits.header_timeout, acceptor.accept(stream)).await??;
                self.serve_stream(stream, activity, segments).await
            }
        }
    }

    async fn serve_stream(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        activity: &Arc<Activity>,
        segments: ConnectionSegments,
    ) -> anyhow::Result<()> {
        let result = {
            let router = TowerToHyperService::new(self.router.clone());
            let service = service_fn(|mut request: Request<_>| {
                request.extensions_mut().insert(activity.clone());
                request.extensions_mut().insert(segments.clone());
                router.call(request)
            });
            let mut connection = pin!(
                http1::Builder::new()
                    .timer(TokioTimer::new())
                    .header_read_timeout(self.limits.header_timeout)
                    .max_header_size(MAX_HEADER_SIZE)
                    .serve_connection(TokioIo::new(&mut stream), service)
            );
            match self.shutdown.run_until_cancelled(connection.as_mut()).await {
                Some(result) => result,
                None => {
                    connection.as_mut().graceful_shutdown();
                    connection.await
                }
            }
        };
        // hyper answers a malformed request itself, and that response must arrive too.
        if result.as_ref().err().is_none_or(hyper::Error::is_parse) {
            let linger = timeout(LINGER_TIMEOUT, discard_input(stream));
            self.shutdown.run_until_cancelled(linger).await;
        }
        Ok(result?)
    }
}

/// Reads until the client closes. Closing a socket with unread input sends a reset, and a client
/// that is still uploading would see that instead of the error response.
async fn discard_input(mut stream: impl AsyncRead + AsyncWrite + Unpin) {
    if stream.shutdown().await.is_ok() {
        let mut buffer = vec![0; 64 * 1024];
        while let Ok(Ok(1..)) = timeout(LINGER_IDLE_TIMEOUT, stream.read(&mut buffer)).await {}
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use tokio::net::TcpStream;

    use super::*;

    async fn start_server(limits: Limits) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let router = Router::new().fallback(async || "ok");
        let (_, reload_state) = watch::channel(ReloadState::default());
        let context =
            ConnectionContext { router, reload_state, limits, shutdown: Default::default() };
        tokio::spawn(
            async move { accept_connections(&listener, context, &TaskTracker::new()).await },
        );
        address
    }

    /// Sends `request`, and returns all that the server sends before it closes the connection.
    async fn exchange_text(address: SocketAddr, request: &str) -> String {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut response = String::new();
        timeout(Duration::from_secs(20), stream.read_to_string(&mut response))
            .await
            .unwrap()
            .unwrap();
        response
    }

    #[tokio::test]
    async fn closes_the_oldest_idle_connection_at_the_connection_limit() {
        let address = start_server(Limits { max_connections: 2, ..Limits::default() }).await;
        let request = "GET / HTTP/1.1\r\nConnection: close\r\n\r\n";
        let mut first_connection = TcpStream::connect(address).await.unwrap();
        let mut second_connection = TcpStream::connect(address).await.unwrap();
        assert!(exchange_text(address, request).await.ends_with("ok"));

        let mut buffer = [0; 12];
        let read = timeout(Duration::from_secs(20), first_connection.read(&mut buffer));
        assert_eq!(read.await.unwrap().unwrap(), 0);
        second_connection.write_all(request.as_bytes()).await.unwrap();
        second_connection.read_exact(&mut buffer).await.unwrap();
        assert_eq!(&buffer, b"HTTP/1.1 200");
    }

    #[tokio::test]
    async fn closes_idle_connections_and_incomplete_or_oversized_headers() {
        let header_timeout = Duration::from_millis(300);
        let address = start_server(Limits { header_timeout, ..Limits::default() }).await;
        assert_eq!(exchange_text(address, "").await, "");
        assert_eq!(exchange_text(address, "GET / HTTP/1.1\r\nHost: ").await, "");
        assert!(exchange_text(address, "GET / HTTP/1.1\r\n\r\n").await.ends_with("ok"));
        let request = format!("GET / HTTP/1.1\r\nCookie: {}\r\n\r\n", "x".repeat(1_000_000));
        assert!(exchange_text(address, &request).await.starts_with("HTTP/1.1 431"));
    }
}
