//! Loopback addresses for the nodes of a local cluster.

use std::{
    collections::HashSet,
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    ops::Range,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

/// Below the ephemeral ports, so that no outgoing connection takes a port before its node binds it.
const PORT_RANGE: Range<u16> = 10_000..32_000;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeAddresses {
    pub listen: SocketAddr,
    pub http_listen: SocketAddr,
}

/// On Linux each node has its own address, and with it its own range of source ports.
fn get_peer_ip(node_index: usize) -> Ipv4Addr {
    if cfg!(target_os = "linux") {
        Ipv4Addr::new(127, 1, (node_index / 250) as u8, (node_index % 250 + 1) as u8)
    } else {
        Ipv4Addr::LOCALHOST
    }
}

/// Keeps other local clusters from choosing or probing a TCP address while its node is not
/// listening. The lock is the UDP port of the same number: it is exclusive within the network
/// namespace, does not obstruct the node, and ends with this process.
pub struct AddressLock {
    _socket: UdpSocket,
}

fn lock_free_address(address: SocketAddr) -> Option<AddressLock> {
    let lock = AddressLock { _socket: UdpSocket::bind(address).ok()? };
    TcpListener::bind(address).is_ok().then_some(lock)
}

/// Locks free addresses for `node_count` nodes, keeping each one in `previous` that is free.
pub fn allocate_addresses(
    node_count: usize,
    previous: &[NodeAddresses],
) -> Result<(Vec<NodeAddresses>, Vec<AddressLock>)> {
    let previous_ports: HashSet<_> =
        previous.iter().flat_map(|node| [node.listen.port(), node.http_listen.port()]).collect();
    // A random start makes it unlikely that another cluster takes the ports of a stopped one.
    let first_port = rand::random_range(PORT_RANGE);
    let mut ports = (first_port..PORT_RANGE.end)
        .chain(PORT_RANGE.start..first_port)
        .filter(|port| !previous_ports.contains(port));
    let mut locks = Vec::new();
    let mut allocate = |ip: Ipv4Addr, previous_address: Option<SocketAddr>| {
        previous_address
            .into_iter()
            .chain(ports.by_ref().map(|port| (ip, port).into()))
            .find(|address| lock_free_address(*address).map(|lock| locks.push(lock)).is_some())
            .with_context(|| format!("no port of {ip} in {PORT_RANGE:?} is free"))
    };
    let addresses = (0..node_count)
        .map(|index| {
            let previous = previous.get(index);
            Ok(NodeAddresses {
                listen: allocate(get_peer_ip(index), previous.map(|node| node.listen))?,
                http_listen: allocate(Ipv4Addr::LOCALHOST, previous.map(|node| node.http_listen))?,
            })
        })
        .collect::<Result<_>>()?;
    Ok((addresses, locks))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replaces_only_an_address_that_is_in_use() {
        let previous = allocate_addresses(2, &[]).unwrap().0;
        let _listener = TcpListener::bind(previous[1].http_listen).unwrap();
        crate::raise_open_file_limit();
        let addresses = allocate_addresses(1000, &previous).unwrap().0;
        assert_eq!((addresses[0], addresses[1].listen), (previous[0], previous[1].listen));
        assert_ne!(addresses[1].http_listen, previous[1].http_listen);
        let distinct: HashSet<_> =
            addresses.iter().flat_map(|node| [node.listen, node.http_listen]).collect();
        assert_eq!(distinct.len(), 2000);
    }

    #[test]
    fn excludes_addresses_of_a_cluster_that_is_not_listening_yet() {
        let (first, _locks) = allocate_addresses(1, &[]).unwrap();
        let (second, _) = allocate_addresses(1, &first).unwrap();
        assert_ne!(first[0].listen, second[0].listen);
        assert_ne!(first[0].http_listen, second[0].http_listen);
        TcpListener::bind(first[0].http_listen).unwrap();
    }
}
