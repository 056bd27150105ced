//! The connections of shared merges, from a requester to each member of its cell.
//!
//! They are not links: they carry no heartbeat and no broadcast, so a cell adds no idle traffic.
//! One connection has the sessions of all pools, and each frame names its session. The frames of two wire
//! versions differ, so both ends refuse the other version.
//!
//! They run on the runtime of messages. On a saturated core, the low priority of the bulk runtime would
//! delay each cut, request and patch until the node's own stripes are computed.

use std::{collections::HashMap, io, sync::Arc, task::Waker, time::Duration};

use mergemesh_protocol::{
    CutMessage, Event, MAX_STRIPE_FRAME_SIZE, PROTOCOL_VERSION, StripeReply, StripeRequest,
};
use mergemesh_types::Hash;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{
    HANDSHAKE_TIMEOUT, Transport,
    connection::{self, Connection, Lane},
    frames::exchange_frames,
    outbox::Outbox,
};

/// Spans the gaps between a pool's writes, since a new connection costs three round trips.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// Two frames for each stripe of the largest model. A connection with more unsent ones is closed.
const FRAME_QUEUE_SIZE: usize = 8192;

/// Takes the replies of one session. It must not block.
pub(crate) type ReplyHandler = Box<dyn Fn(StripeReply) + Send + Sync>;

/// The requester's end of a session. Dropping it closes the session.
pub(crate) trait StripeSession: Send {
    fn send_request(&mut self, request: StripeRequest);
}

/// The sending half of a connection.
struct FrameSender<T> {
    outbox: Outbox<(u64, T)>,
    abort: CancellationToken,
}

impl<T> FrameSender<T> {
    fn new() -> Self {
        Self { outbox: Outbox::new(FRAME_QUEUE_SIZE), abort: CancellationToken::new() }
    }

    fn send_frame(&self, session_id: u64, frame: T) {
        let mut wakers = Vec::new();
        if !self.outbox.push_item((session_id, frame), &mut wakers) {
            self.abort.cancel();
        }
        wakers.into_iter().for_each(Waker::wake);
    }
}

/// The dialed connections, by address.
#[derive(Default)]
pub(super) struct OwnerConnections(Mutex<HashMap<Arc<str>, Arc<OwnerConnection>>>);

struct OwnerConnection {
    sender: FrameSender<StripeRequest>,
    state: Mutex<ConnectionState>,
}

#[derive(Default)]
struct ConnectionState {
    handlers: HashMap<u64, ReplyHandler>,
    last_session_id: u64,
}

struct RemoteSession {
    connection: Arc<OwnerConnection>,
    session_id: u64,
}

impl StripeSession for RemoteSession {
    fn send_request(&mut self, request: StripeRequest) {
        self.connection.sender.send_frame(self.session_id, request);
    }
}

impl Drop for RemoteSession {
    fn drop(&mut self) {
        self.connection.state.lock().handlers.remove(&self.session_id);
        self.send_request(StripeRequest::Close);
    }
}

impl Transport {
    /// Dials `address` unless it has one of `connections`.
    fn get_owner_connection(
        self: &Arc<Self>,
        connections: &mut HashMap<Arc<str>, Arc<OwnerConnection>>,
        address: &Arc<str>,
    ) -> Arc<OwnerConnection> {
        let connection = connections.entry(address.clone()).or_insert_with(|| {
            let connection =
                Arc::new(OwnerConnection { sender: FrameSender::new(), state: Mutex::default() });
            let task = self.clone().run_owner_connection(address.clone(), connection.clone());
            self.tasks.spawn_task(task);
            connection
        });
        connection.clone()
    }

    /// Uses the dialed connection, in whose direction no patch is queued.
    pub fn send_cut_message(
        self: &Arc<Self>,
        address: &Arc<str>,
        pool_id: Hash,
        message: CutMessage,
    ) {
        let connection = self.get_owner_connection(&mut self.owner_connections.0.lock(), address);
        connection.sender.send_frame(0, StripeRequest::Cut { pool_id, message });
    }

    /// If the dial fails, `handler` gets `Refused`.
    pub fn open_stripe_session(
        self: &Arc<Self>,
        address: &Arc<str>,
        handler: ReplyHandler,
    ) -> Box<dyn StripeSession> {
        let mut connections = self.owner_connections.0.lock();
        let connection = self.get_owner_connection(&mut connections, address);
        let mut state = connection.state.lock();
        state.last_session_id += 1;
        let session_id = state.last_session_id;
        state.handlers.insert(session_id, handler);
        Box::new(RemoteSession { connection: connection.clone(), session_id })
    }

    async fn run_owner_connection(
        self: Arc<Self>,
        address: Arc<str>,
        connection: Arc<OwnerConnection>,
    ) {
        let result = tokio::select! {
            result = self.receive_replies(&address, &connection) => result,
            () = connection.sender.abort.cancelled() => Ok(()),
            () = connection.wait_until_idle() => Ok(()),
        };
        tracing::debug!(%address, ?result, "connection to a stripe owner ended");
        // Under this lock no session is opened, so each one that uses the connection is refused.
        let mut connections = self.owner_connections.0.lock();
        connections.retain(|_, other| !Arc::ptr_eq(other, &connection));
        connection
            .state
            .lock()
            .handlers
            .drain()
            .for_each(|(_, handler)| handler(StripeReply::Refused));
    }

    async fn receive_replies(&self, address: &str, connection: &OwnerConnection) -> io::Result<()> {
        let dial = Box::pin(connection::dial(self, address, Lane::Stripes, 0));
        let Connection { stream, peer, release, keys, .. } =
            timeout(HANDSHAKE_TIMEOUT, dial).await??;
        // One node that answers at two members' addresses would confirm its own hashes.
        if *peer.address != *address {
            return Err(io::Error::other(format!("the node there advertises {}", peer.address)));
        } else if !self.host.is_fleet_member(&peer) {
            return Err(io::Error::other("the node there is not a member of this fleet"));
        } else if release.wire_version != PROTOCOL_VERSION {
            return Err(io::Error::other(format!(
                "the node there has wire version {}",
                release.wire_version
            )));
        }
        let deliver = |frames: Vec<(u64, StripeReply)>| {
            let state = connection.state.lock();
            for (session_id, reply) in frames {
                if let Some(handler) = state.handlers.get(&session_id) {
                    handler(reply);
                }
            }
        };
        let outbox = &connection.sender.outbox;
        tokio::select! {
            result = exchange_frames(stream, outbox, MAX_STRIPE_FRAME_SIZE, deliver) => result,
            () = self.keys.wait_until_outdated(&keys) => Ok(()),
        }
    }

    /// Answers the sessions of an accepted connection.
    pub(super) fn serve_requester(self: &Arc<Self>, connection: Connection) {
        let Connection { stream, peer, release, keys, .. } = connection;
        if !self.host.is_fleet_member(&peer) {
            return tracing::debug!(address = %peer.address, "refused a requester that is no member");
        } else if release.wire_version != PROTOCOL_VERSION {
            return tracing::debug!(address = %peer.address, "refused a requester of another wire version");
        }
        let (transport, sender) = (self.clone(), Arc::new(FrameSender::new()));
        self.tasks.spawn_task(async move {
            let mut sessions = HashMap::<u64, Box<dyn StripeSession>>::new();
            let deliver = |frames: Vec<(u64, StripeRequest)>| {
                for (session_id, request) in frames {
                    if let StripeRequest::Cut { pool_id, message } = request {
                        let sender = peer.address.clone();
                        transport.host.send_event(Event::CutMessage { sender, pool_id, message });
                        continue;
                    } else if let StripeRequest::Open(_) = request {
                        let sender = sender.clone();
                        let handler = Box::new(move |reply| sender.send_frame(session_id, reply));
                        let session = transport.host.accept_stripe_session(handler);
                        sessions.extend(session.map(|session| (session_id, session)));
                    }
                    if request == StripeRequest::Close {
                        sessions.remove(&session_id);
                        // The patches of a cancelled job would delay those of the next one.
                        sender.outbox.retain_items(|(other_id, _)| *other_id != session_id);
                    } else if let Some(session) = sessions.get_mut(&session_id) {
                        session.send_request(request);
                    }
                }
            };
            let serve = exchange_frames(stream, &sender.outbox, MAX_STRIPE_FRAME_SIZE, deliver);
            let result = tokio::select! {
                result = sender.abort.run_until_cancelled(serve) => result,
                () = transport.keys.wait_until_outdated(&keys) => None,
            };
            tracing::debug!(address = %peer.address, ?result, "connection of a requester ended");
        });
    }
}

impl OwnerConnection {
    /// Returns once a whole [`IDLE_TIMEOUT`] has had no session.
    async fn wait_until_idle(&self) {
        loop {
            let session_id = self.state.lock().last_session_id;
            sleep(IDLE_TIMEOUT).await;
            let state = self.state.lock();
            if state.last_session_id == session_id && state.handlers.is_empty() {
                return;
            }
        }
    }
}
