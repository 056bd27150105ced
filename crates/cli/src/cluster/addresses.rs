//! Loopback addresses for the nodes of a local cluster.

use std::{
    collections::HashSet,
    net::{Ipv4Addr, SocketAddr, TcpListener},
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

/// Returns free addresses for `node_count` nodes, keeping each one in `previous` that is free.
pub fn allocate_addresses(
    node_count: usize,
    previous: &[NodeAddresses],
) -> Result<Vec<NodeAddresses>> {
    let previous_ports: HashSet<_> =
        previous.iter().flat_map(|node| [node.listen.port(), node.http_listen.port()]).collect();
    // A random start keeps clusters that start at the same time apart.
    let first_port = rand::random_range(PORT_RANGE);
    let mut ports = (first_port..PORT_RANGE.end)
        .chain(PORT_RANGE.start..first_port)
        .filter(|port| !previous_ports.contains(port));
    let mut allocate = |ip: Ipv4Addr, previous_address: Option<SocketAddr>| {
        previous_address
            .into_iter()
            .chain(ports.by_ref().map(|port| (ip, port).into()))
            .find(|address| TcpListener::bind(address).is_ok())
            .with_context(|| format!("no port of {ip} in {PORT_RANGE:?} is free"))
    };
    (0..node_count)
        .map(|index| {
            let previous = previous.get(index);
            Ok(NodeAddresses {
                listen: allocate(get_peer_ip(index), previous.map(|node| node.listen))?,
                http_listen: allocate(Ipv4Addr::LOCALHOST, previous.map(|node| node.http_listen))?,
            })
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replaces_only_an_address_that_is_in_use() {
        let previous = allocate_addresses(2, &[]).unwrap();
        let _listener = TcpListener::bind(previous[1].http_listen).unwrap();
        let addresses = allocate_addresses(1000, &previous).unwrap();
        assert_eq!((addresses[0], addresses[1].listen), (previous[0], previous[1].listen));
        assert_ne!(addresses[1].http_listen, previous[1].http_listen);
        let distinct: HashSet<_> =
            addresses.iter().flat_map(|node| [node.listen, node.http_listen]).collect();
        assert_eq!(distinct.len(), 2000);
    }
}
