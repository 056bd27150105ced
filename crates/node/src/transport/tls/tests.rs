use std::time::Duration;

use mergemesh_auth::{ClusterKey, PeerTls, create_peer_tls, is_cluster_key_mismatch};
use tokio::{io::AsyncReadExt, net::TcpListener, time::timeout};
use tokio_rustls::TlsConnector;

use super::*;

/// A peer on rustls's buffered API.
type Peer = tokio_rustls::client::TlsStream<TcpStream>;

async fn connect_sockets() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (client, listener.accept().await.unwrap().0)
}

async fn accept_stream(tls: &PeerTls, socket: TcpStream) -> io::Result<Box<TlsStream>> {
    let session = Session::Server(UnbufferedServerConnection::new(tls.server.clone()).unwrap());
    TlsStream::run_handshake(socket, session, Arc::default()).await
}

async fn connect_peer() -> (Peer, Box<TlsStream>) {
    let tls = create_peer_tls(&[ClusterKey::generate()]);
    let (client, server) = connect_sockets().await;
    let connect = TlsConnector::from(tls.client.clone()).connect(tls.server_name.clone(), client);
    tokio::try_join!(connect, accept_stream(&tls, server)).unwrap()
}

fn create_bytes(size: usize) -> Vec<u8> {
    (0..size).map(|offset| (offset % 251) as u8).collect()
}

#[tokio::test]
async fn receives_records_across_reads_and_key_updates() {
    for expected_size in [1, 1000, RECORD_SIZE, usize::MAX] {
        let (mut peer, mut stream) = connect_peer().await;
        let bytes = create_bytes(3 * MAX_BATCH_SIZE);
        let send = async {
            for piece in bytes.chunks(100_001) {
                peer.write_all(piece).await.unwrap();
                peer.get_mut().1.refresh_traffic_keys().unwrap();
            }
            peer.shutdown().await.unwrap();
        };
        let receive = async {
            loop {
                let result = poll_fn(|context| stream.poll_receive(context, expected_size)).await;
                if let Err(error) = result {
                    return error;
                }
            }
        };
        assert_eq!(tokio::join!(send, receive).1.kind(), io::ErrorKind::UnexpectedEof);
        assert!(*stream.get_received() == bytes);
    }
}

#[tokio::test]
async fn keeps_the_order_of_blocked_writes_across_key_updates() {
    let (mut peer, mut stream) = connect_peer().await;
    socket2::SockRef::from(&stream.socket).set_send_buffer_size(4096).unwrap();
    let bytes = create_bytes(16 * MAX_BATCH_SIZE);
    for piece in bytes.chunks(2 * MAX_BATCH_SIZE + 1) {
        // The answer to the peer's key update precedes the next data.
        peer.get_mut().1.refresh_traffic_keys().unwrap();
        peer.flush().await.unwrap();
        poll_fn(|context| stream.poll_receive(context, RECORD_SIZE)).await.unwrap();
        stream.send(piece).unwrap();
    }
    assert!(!stream.buffers.unsent.is_empty());
    socket2::SockRef::from(&stream.socket).set_send_buffer_size(1 << 20).unwrap();
    let mut received = Vec::new();
    let receive = async {
        peer.read_to_end(&mut received).await?;
        peer.shutdown().await
    };
    tokio::try_join!(receive, stream.close()).unwrap();
    assert!(received == bytes);
    assert!(stream.buffers.unsent.is_empty());
}

#[tokio::test]
async fn rejects_a_record_that_fails_authentication() {
    let (mut peer, mut stream) = connect_peer().await;
    let record = [&[23, 3, 3, 0, 32][..], &[0; 32]].concat();
    peer.get_mut().0.write_all(&record).await.unwrap();
    assert_eq!(stream.receive().await.unwrap_err().kind(), io::ErrorKind::InvalidData);
    assert!(stream.get_received().is_empty());
}

#[tokio::test]
async fn both_ends_report_a_different_cluster_key() {
    let [tls, other_tls] = [(); 2].map(|()| create_peer_tls(&[ClusterKey::generate()]));
    let (client, server) = connect_sockets().await;
    let session = UnbufferedClientConnection::new(other_tls.client, other_tls.server_name).unwrap();
    let connect = TlsStream::run_handshake(client, Session::Client(session), Arc::default());
    let (client, server) = tokio::join!(connect, accept_stream(&tls, server));
    assert!(is_cluster_key_mismatch(&client.err().unwrap()));
    assert!(is_cluster_key_mismatch(&server.err().unwrap()));
}

#[tokio::test]
async fn rejects_an_oversized_handshake_message() {
    let tls = create_peer_tls(&[ClusterKey::generate()]);
    let (mut client, server) = connect_sockets().await;
    // Three full records of a ClientHello that declares 65,000 bytes.
    let record = [&[22, 3, 3, 0x40, 0, 1, 0, 0xfd, 0xe8][..], &[0; RECORD_SIZE - 4]].concat();
    let records = record.repeat(3);
    let accept = timeout(Duration::from_secs(60), accept_stream(&tls, server));
    let (_, result) = tokio::join!(client.write_all(&records), accept);
    assert!(result.unwrap().err().unwrap().to_string().contains("exceeds 32768 bytes"));
}

#[tokio::test]
async fn wakes_once_the_awaited_size_has_arrived() {
    let (mut peer, mut stream) = connect_peer().await;
    let bytes = create_bytes(3000);
    // This read clears the readiness that the handshake may have left.
    assert!(timeout(Duration::from_millis(10), stream.receive()).await.is_err());
    stream.set_awaited_size(bytes.len()).unwrap();
    peer.write_all(&bytes[..1000]).await.unwrap();
    assert!(timeout(Duration::from_millis(50), stream.receive()).await.is_err());
    peer.write_all(&bytes[1000..]).await.unwrap();
    stream.receive().await.unwrap();
    assert_eq!(*stream.get_received(), bytes);

    peer.write_all(&[7]).await.unwrap();
    stream.set_awaited_size(0).unwrap();
    stream.receive().await.unwrap();
    assert_eq!(stream.get_received()[bytes.len()..], [7]);
}

#[tokio::test]
async fn fails_if_large_packets_are_lost_but_not_if_the_peer_reads_nothing() {
    let bytes = create_bytes(64 * MAX_BATCH_SIZE);
    let wait_for_failure = async |stream: &mut TlsStream| {
        stream.send(&bytes).unwrap();
        let exchange = poll_fn(|context| {
            let _ = stream.poll_flush(context)?;
            stream.poll_receive(context, RECORD_SIZE)
        });
        exchange.await.unwrap_err()
    };
    // Two stalls in sequence outlast the timeout of the connection whose peer reads nothing.
    let stall_connections = async {
        for max_packet_size in [0, 1000] {
            let (peer, mut stream) = connect_peer().await;
            crate::stall::tests::drop_large_packets(peer.get_ref().0, max_packet_size);
            assert_eq!(wait_for_failure(&mut stream).await.kind(), io::ErrorKind::TimedOut);
        }
    };
    let (_idle_peer, mut blocked_stream) = connect_peer().await;
    tokio::select! {
        error = wait_for_failure(&mut blocked_stream) => panic!("back-pressure caused {error}"),
        result = timeout(Duration::from_secs(120), stall_connections) => result.unwrap(),
    }
}
