//! Opens one connection: TCP, TLS, then a greeting in each direction.

use std::{
    io,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    sync::Arc,
    time::Duration,
};

use futures::future::select_ok;
use mergemesh_auth::{Keyring, is_cluster_key_mismatch};
use mergemesh_protocol::{Identity, MIN_PROTOCOL_VERSION, PROTOCOL_VERSION, Release};
use mergemesh_types::defects::Defect;
use rustls::{client::UnbufferedClientConnection, server::UnbufferedServerConnection};
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Semaphore,
};

use super::{
    Transport,
    greeting::{Greeting, encode_greeting, take_greeting},
    keys::ConnectionKeys,
    tcp::{enlarge_receive_buffer, enlarge_send_buffer},
    tls::{Session, TlsStream},
};
use crate::threads::run_and_wait;

const LISTEN_BACKLOG: u32 = 4096;
const MAX_CONCURRENT_LOOKUPS: usize = 32;
const ADDRESS_FALLBACK_DELAY: Duration = Duration::from_millis(250);
/// Heartbeats cover only the control connection, so the kernel watches the bulk connection.
const KEEPALIVE_TIME: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Lane {
    Control,
    Bulk,
    /// Of shared merges. It is not part of a link.
    Stripes,
}

pub(super) struct Connection {
    pub stream: Box<TlsStream>,
    pub peer: Identity,
    pub release: Release,
    pub lane: Lane,
    pub nonce: u64,
    pub keys: Arc<ConnectionKeys>,
}

fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

/// Binds with a backlog that fits a whole fleet connecting at once.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    start_listening(create_socket(address)?, address)
}

pub(crate) fn bind_peer_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    let _ = enlarge_receive_buffer(&socket);
    start_listening(socket, address)
}

fn start_listening(socket: TcpSocket, address: SocketAddr) -> io::Result<TcpListener> {
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

async fn open_connection(
    transport: &Transport,
    socket: TcpStream,
    session: Session,
    keyring: &Keyring,
    lane: Option<(Lane, u64)>,
) -> io::Result<Connection> {
    socket.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_TIME).with_interval(KEEPALIVE_TIME / 4);
    SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
    let traffic = transport.control_traffic.clone();
    let stream = TlsStream::run_handshake(socket, session, traffic).await?;
    let keys =
        stream.get_peer_public_key().and_then(|it| transport.keys.add_connection(keyring, it));
    let keys = keys.ok_or_else(|| io::Error::other("the peer presented no accepted key"))?;
    exchange_greetings(transport, stream, keys, lane).await
}

async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    // A lookup cannot be canceled. During a DNS outage, lookups would take the threads of fsyncs.
    static LOOKUP_PERMITS: Semaphore = Semaphore::const_new(MAX_CONCURRENT_LOOKUPS);
    if let Ok(target) = address.parse() {
        return Ok(vec![target]);
    }
    let (permit, address) = (LOOKUP_PERMITS.acquire().await, address.to_owned());
    run_and_wait(move || {
        let _permit = permit;
        address.to_socket_addrs().map(Vec::from_iter)
    })
    .await
}

/// A seed name may list many nodes, and the resolver puts this node's own address first. So each link starts
/// at another address of the preferred family. Its two connections have one `nonce`, and reach one node.
fn order_targets(targets: &mut [SocketAddr], nonce: u64) {
    let Some(prefers_ipv4) = targets.first().map(SocketAddr::is_ipv4) else { return };
    targets.sort_unstable_by_key(|target| (target.is_ipv4() != prefers_ipv4, *target));
    let preferred_count = targets.partition_point(|target| target.is_ipv4() == prefers_ipv4);
    targets[..preferred_count].rotate_left(nonce as usize % preferred_count);
}

/// Starts the attempts for a name's addresses at intervals, so that a silent one hides no other.
async fn connect_socket(
    source_ip: Option<IpAddr>,
    targets: &[SocketAddr],
) -> io::Result<TcpStream> {
    if targets.is_empty() {
        return Err(io::Error::other("the name has no address"));
    }
    let connect = async |index: u32, target: SocketAddr| {
        if index > 0 {
            tokio::time::sleep(ADDRESS_FALLBACK_DELAY * index).await;
        }
        let socket = create_socket(target)?;
        let _ = enlarge_receive_buffer(&socket);
        if let Some(ip) = source_ip.filter(|ip| ip.is_ipv4() == target.is_ipv4()) {
            socket.bind(SocketAddr::new(ip, 0))?;
        }
        socket.connect(target).await
    };
    let attempts: Vec<_> =
        (0..).zip(targets).map(|(index, target)| Box::pin(connect(index, *target))).collect();
    select_ok(attempts).await.map(|(stream, _)| stream)
}

pub(super) async fn dial(
    transport: &Transport,
    address: &str,
    lane: Lane,
    nonce: u64,
) -> io::Result<Connection> {
    let result = resolve_address(address).await;
    let mut targets = result.inspect_err(|error| transport.log_lookup_error(address, error))?;
    order_targets(&mut targets, nonce);
    let socket = connect_socket(transport.source_ip, &targets).await?;
    let keyring = transport.keys.get_keyring();
    let tls = &keyring.peer_tls;
    let session = UnbufferedClientConnection::new(tls.client.clone(), tls.server_name.clone());
    let session = Session::Client(session.map_err(io::Error::other)?);
    open_connection(transport, socket, session, &keyring, Some((lane, nonce)))
        .await
        .map_err(describe_key_mismatch)
}

pub(super) async fn accept(transport: &Transport, socket: TcpStream) -> io::Result<Connection> {
    let keyring = transport.keys.get_keyring();
    let session = UnbufferedServerConnection::new(keyring.peer_tls.server.clone());
    let session = Session::Server(session.map_err(io::Error::other)?);
    open_connection(transport, socket, session, &keyring, None).await.map_err(describe_key_mismatch)
}

fn describe_rejection(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, message)
}

fn describe_key_mismatch(error: io::Error) -> io::Error {
    if is_cluster_key_mismatch(&error) {
        return describe_rejection(
            "it has a different cluster key; compare the --cluster-key-file of both nodes"
                .to_owned(),
        );
    }
    error
}

async fn exchange_greetings(
    transport: &Transport,
    mut stream: Box<TlsStream>,
    keys: Arc<ConnectionKeys>,
    lane: Option<(Lane, u64)>,
) -> io::Result<Connection> {
    let release_name = Release::get_current().name;
    let greeting = Greeting { identity: transport.identity.clone(), lane, release_name };
    let own_versions = if Defect::OtherProtocolVersion.is_active() {
        PROTOCOL_VERSION + 1..=PROTOCOL_VERSION + 1
    } else {
        MIN_PROTOCOL_VERSION..=PROTOCOL_VERSION
    };
    stream.send(&encode_greeting(&greeting, &own_versions)?)?;
    let (answer, version) = loop {
        match take_greeting(stream.get_received(), &own_versions)? {
            Some(answer) => break answer,
            None => stream.receive().await?,
        }
    };
    stream.flush().await?;
    tracing::debug!(peer = %answer.identity.address, version, "agreed on a wire version");
    let (lane, nonce) =
        lane.or(answer.lane).ok_or_else(|| io::Error::other("the dialer named no lane"))?;
    if lane != Lane::Control {
        let is_remote_region = answer.identity.region != transport.identity.region;
        if is_remote_region {
            let _ = enlarge_send_buffer(&stream.socket);
        }
        let traffic =
            if is_remote_region { &transport.remote_bulk_traffic } else { &transport.bulk_traffic };
        stream.traffic = traffic.clone();
        [stream.send_throttle, stream.receive_throttle] =
            transport.bandwidth_limits.clone().map(super::bandwidth::Throttle::new);
    }
    let release = Release { name: answer.release_name, wire_version: version };
    Ok(Connection { stream, peer: answer.identity, release, lane, nonce, keys })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn connects_to_a_later_address_if_the_first_fails() {
        let closed_socket = TcpSocket::new_v4().unwrap();
        closed_socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let targets = [closed_socket.local_addr().unwrap(), listener.local_addr().unwrap()];
        let stream = connect_socket(None, &targets).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), targets[1]);
    }

    #[test]
    fn the_nonce_alone_selects_the_first_address_of_the_preferred_family() {
        let [first, second, other]: [SocketAddr; 3] =
            ["127.0.0.1:1", "127.0.0.2:1", "[::1]:1"].map(|it| it.parse().unwrap());
        for mut targets in [[first, other, second], [second, first, other]] {
            for (nonce, expected) in [(6, [first, second, other]), (7, [second, first, other])] {
                order_targets(&mut targets, nonce);
                assert_eq!(targets, expected);
            }
        }
    }
}
