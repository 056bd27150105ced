//! Links between nodes. A link is two TCP connections with mutual TLS, one for messages and one for
//! chunks, so that bulk bytes never delay a record or a heartbeat.

mod bandwidth;
mod bulk;
mod chunk_events;
mod connection;
mod frames;
mod greeting;
mod keys;
mod outbox;
mod stripes;
mod tcp;
mod tls;

use std::{
    cell::Cell,
    collections::{BTreeSet, HashMap},
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    task::Waker,
    time::{Duration, Instant},
};

pub(crate) use bulk::OutgoingChunk;
pub use connection::bind_listener;
pub(crate) use connection::bind_peer_listener;
use mergemesh_protocol::{Event, Identity, LinkId, MAX_MESSAGE_SIZE, Message, Release};
use mergemesh_types::{BlobFile, BlobName};
use parking_lot::Mutex;
pub(crate) use stripes::{ReplyHandler, StripeSession};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::{Builder, Handle, Runtime},
    sync::{Semaphore, oneshot},
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use self::{
    bandwidth::BandwidthLimit,
    chunk_events::ChunkEvents,
    connection::{Connection, Lane},
    frames::exchange_frames,
    keys::TransportKeys,
    outbox::Outbox,
    stripes::OwnerConnections,
    tls::Traffic,
};
use crate::{config::NodeConfig, disk::Disk, events::EventSink, threads::Tasks};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds what unauthenticated connections can hold.
const MAX_PENDING_HANDSHAKES: usize = 256;
/// A link whose peer leaves this many messages unread is closed.
const MESSAGE_QUEUE_SIZE: usize = 16_384;
/// Further chunk requests are dropped, and their sender asks again.
const CHUNK_QUEUE_SIZE: usize = 1024;
const MAX_BULK_THREADS: usize = 4;
/// On a saturated core, forwarding chunks yields to messages and to short merges.
const BULK_THREAD_NICENESS: i32 = 5;
const REJECTION_LOG_INTERVAL: Duration = Duration::from_secs(5);

thread_local! {
    static IS_BULK_THREAD: Cell<bool> = const { Cell::new(false) };
}

pub(crate) fn is_bulk_thread() -> bool {
    IS_BULK_THREAD.get()
}

pub(crate) trait TransportHost: EventSink {
    /// Reports a link, whose messages and chunks then go to `handle`. `None` once the node is dropped.
    fn open_link(
        &self,
        handle: LinkHandle,
        peer: Identity,
        release: Release,
        dialed_address: Option<Arc<str>>,
    ) -> Option<LinkId>;
    fn close_link(&self, link: LinkId);
    fn is_fleet_member(&self, peer: &Identity) -> bool;
    /// Returns the file that lacks chunk `index` of the blob.
    fn get_chunk_target(&self, name: &BlobName, index: u32) -> Option<BlobFile>;
    /// Returns whether a chunk that has no target yet may soon have one.
    fn is_chunk_early(&self, link: LinkId, name: &BlobName) -> bool;
    /// Returns `file` under its blob's hash, if it has the key of an upload that has ended.
    fn resolve_file(&self, file: BlobFile) -> BlobFile;
    /// Sends the results of received chunks, and starts the writeback that they make due.
    fn send_chunk_events(&self, events: Vec<Event>);
    /// Returns the owner's end of a session of a shared merge. `None` once the node is dropped.
    fn accept_stripe_session(&self, handler: ReplyHandler) -> Option<Box<dyn StripeSession>>;
}

pub(crate) struct Transport {
    identity: Identity,
    disk: Arc<Disk>,
    tasks: Tasks,
    host: Box<dyn TransportHost>,
    pub keys: TransportKeys,
    /// The address to send from, so that firewall rules can tell nodes on one machine apart.
    source_ip: Option<IpAddr>,
    pub control_traffic: Arc<Traffic>,
    /// With peers in this region, and with those in others.
    pub bulk_traffic: Arc<Traffic>,
    pub remote_bulk_traffic: Arc<Traffic>,
    /// For sending and for receiving.
    pub bandwidth_limits: [Option<Arc<BandwidthLimit>>; 2],
    /// Accepted connections that wait for the other lane of their link, by link nonce.
    half_links: Mutex<HashMap<u64, oneshot::Sender<Connection>>>,
    chunk_events: ChunkEvents,
    owner_connections: OwnerConnections,
    last_rejection_log: Mutex<Option<Instant>>,
    last_lookup_log: Mutex<Option<Instant>>,
    /// Runs the bulk connections. It is `None` only during the drop.
    bulk_runtime: Option<Runtime>,
}

impl Drop for Transport {
    fn drop(&mut self) {
        // A plain drop would block, which is not allowed on a runtime's thread.
        self.bulk_runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Dropping it closes the link after the queued messages.
pub(crate) struct LinkHandle {
    messages: Arc<Outbox<Message>>,
    chunks: Arc<Outbox<OutgoingChunk>>,
    abort: CancellationToken,
}

impl LinkHandle {
    pub fn send_message(&self, message: Message, wakers: &mut Vec<Waker>) {
        if !self.messages.push_item(message, wakers) {
            self.abort.cancel();
        }
    }

    pub fn send_chunk(&self, chunk: OutgoingChunk, wakers: &mut Vec<Waker>) {
        self.chunks.insert_item(chunk, |queued| chunk.find_queue_index(queued), wakers);
    }

    pub fn cancel_chunks(&self, file_ids: &BTreeSet<u64>) {
        self.chunks.retain_items(|chunk| !file_ids.contains(&chunk.file.file_id));
    }
}

impl Drop for LinkHandle {
    fn drop(&mut self) {
        self.messages.close();
        self.chunks.close();
    }
}

pub(crate) fn create_bulk_runtime(thread_count: usize) -> io::Result<Runtime> {
    Builder::new_multi_thread()
        .worker_threads(thread_count.clamp(1, MAX_BULK_THREADS))
        .thread_name("bulk")
        .on_thread_start(|| {
            IS_BULK_THREAD.set(true);
            let _ = rustix::process::nice(BULK_THREAD_NICENESS);
        })
        .enable_all()
        .build()
}

impl Transport {
    pub fn new(
        config: &NodeConfig,
        identity: &Identity,
        bulk_runtime: Runtime,
        disk: Arc<Disk>,
        tasks: Tasks,
        host: Box<dyn TransportHost>,
    ) -> Arc<Self> {
        Arc::new(Self {
            identity: identity.clone(),
            disk,
            tasks,
            host,
            keys: TransportKeys::new(config.keyring.clone()),
            source_ip: Some(config.listen.ip()).filter(|ip| !ip.is_unspecified()),
            control_traffic: Arc::default(),
            bulk_traffic: Arc::default(),
            remote_bulk_traffic: Arc::default(),
            bandwidth_limits: [(); 2].map(|()| config.max_bandwidth.map(BandwidthLimit::new)),
            half_links: Mutex::default(),
            chunk_events: ChunkEvents::default(),
            owner_connections: OwnerConnections::default(),
            last_rejection_log: Mutex::default(),
            last_lookup_log: Mutex::default(),
            bulk_runtime: Some(bulk_runtime),
        })
    }

    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    /// Returns the bytes that the bulk connections have sent and received.
    pub fn count_bulk_bytes(&self) -> u64 {
        self.bulk_traffic.count_bytes() + self.remote_bulk_traffic.count_bytes()
    }

    fn get_bulk_runtime(&self) -> &Handle {
        self.bulk_runtime.as_ref().expect("only the drop takes the runtime").handle()
    }

    /// A misconfigured peer is worth a warning, but it retries forever.
    fn log_lookup_error(&self, address: &str, error: &io::Error) {
        let mut last_log = self.last_lookup_log.lock();
        if last_log.is_none_or(|time| time.elapsed() > REJECTION_LOG_INTERVAL) {
            *last_log = Some(Instant::now());
            tracing::warn!(address, "cannot resolve the name of a seed or a member: {error}");
        }
    }

    fn log_handshake_error(&self, peer: &dyn std::fmt::Display, error: &io::Error) {
        let mut last_log = self.last_rejection_log.lock();
        if error.kind() == io::ErrorKind::PermissionDenied
            && last_log.is_none_or(|time| time.elapsed() > REJECTION_LOG_INTERVAL)
        {
            *last_log = Some(Instant::now());
            tracing::warn!(%peer, "cannot link with a peer: {error}");
        } else {
            tracing::debug!(%peer, %error, "handshake failed");
        }
    }
}

fn create_outdated_peer_event(error: &io::Error) -> Option<Event> {
    let peer = greeting::find_outdated_peer(error)?;
    Some(Event::PeerOutdated { address: peer.address.clone() })
}

pub(crate) async fn dial_link(transport: Arc<Transport>, address: Arc<str>) {
    let nonce = rand::random();
    let dial_lane = |lane| connection::dial(&transport, &address, lane, nonce);
    let dial_both = async { tokio::try_join!(dial_lane(Lane::Control), dial_lane(Lane::Bulk)) };
    match timeout(HANDSHAKE_TIMEOUT, Box::pin(dial_both))
        .await
        .unwrap_or(Err(io::ErrorKind::TimedOut.into()))
    {
        Ok((control, bulk)) => run_link(&transport, control, bulk, Some(address)).await,
        Err(error) => {
            transport.log_handshake_error(&address, &error);
            let events = [Some(Event::DialFailed { address }), create_outdated_peer_event(&error)];
            transport.host.send_events(&mut events.into_iter().flatten());
        }
    }
}

pub(crate) async fn accept_links(transport: Arc<Transport>, listener: TcpListener) {
    let permits = Arc::new(Semaphore::new(MAX_PENDING_HANDSHAKES));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((stream, address)) => {
                let task_transport = transport.clone();
                transport.tasks.spawn_task(async move {
                    let lanes = Box::pin(accept_lane(&task_transport, stream, address)).await;
                    drop(permit);
                    if let Some((control, bulk)) = lanes {
                        run_link(&task_transport, control, bulk, None).await;
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer's connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// Returns the control and bulk connections to whichever of the two was accepted first.
async fn accept_lane(
    transport: &Arc<Transport>,
    stream: TcpStream,
    address: SocketAddr,
) -> Option<(Connection, Connection)> {
    let first = timeout(HANDSHAKE_TIMEOUT, connection::accept(transport, stream)).await.ok()?;
    let report_error = |error: &io::Error| {
        transport.log_handshake_error(&address, error);
        create_outdated_peer_event(error)
            .into_iter()
            .for_each(|event| transport.host.send_event(event));
    };
    let first = first.inspect_err(report_error).ok()?;
    if first.lane == Lane::Stripes {
        transport.serve_requester(first);
        return None;
    }
    let lock_half_links = || transport.half_links.lock();
    let (nonce, (sender, receiver)) = (first.nonce, oneshot::channel());
    {
        let mut half_links = lock_half_links();
        if let Some(waiting) = half_links.remove(&nonce) {
            let _ = waiting.send(first);
            return None;
        }
        half_links.insert(nonce, sender);
    }
    let second = timeout(HANDSHAKE_TIMEOUT, receiver).await;
    lock_half_links().remove(&nonce);
    let second = second.ok()?.ok()?;
    Some(if first.lane == Lane::Control { (first, second) } else { (second, first) })
}

async fn run_link(
    transport: &Arc<Transport>,
    control: Connection,
    bulk: Connection,
    dialed_address: Option<Arc<str>>,
) {
    let messages = Arc::new(Outbox::new(MESSAGE_QUEUE_SIZE));
    let chunks = Arc::new(Outbox::new(CHUNK_QUEUE_SIZE));
    let abort = CancellationToken::new();
    let (peer, release) = (control.peer.clone(), control.release);
    let handle =
        LinkHandle { messages: messages.clone(), chunks: chunks.clone(), abort: abort.clone() };
    let Some(link) = transport.host.open_link(handle, peer, release, dialed_address) else {
        return;
    };
    let bulk_lane = bulk::run_lane(transport.clone(), link, bulk.stream, chunks);
    let bulk_abort = abort.clone();
    transport.tasks.spawn_on(transport.get_bulk_runtime(), async move {
        // A panic of the lane ends the link too.
        let _abort_guard = bulk_abort.drop_guard_ref();
        if let Some(result) = bulk_abort.run_until_cancelled(bulk_lane).await {
            tracing::debug!(?link, ?result, "bulk connection ended");
            // The control connection may still deliver the peer's last messages.
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    });
    // The messages of one read are delivered under one lock.
    let deliver = |messages: Vec<Message>| {
        let mut events = messages.into_iter().map(|message| Event::Message { link, message });
        transport.host.send_events(&mut events);
    };
    let control_lane = exchange_frames(control.stream, &messages, MAX_MESSAGE_SIZE, deliver);
    let result = tokio::select! {
        result = abort.run_until_cancelled(control_lane) => result,
        () = transport.keys.wait_until_outdated(&control.keys) => None,
        () = transport.keys.wait_until_outdated(&bulk.keys) => None,
    };
    tracing::debug!(?link, ?result, peer = %control.peer.address, "link ended");
    abort.cancel();
    transport.host.close_link(link);
}
