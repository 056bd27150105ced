//! Gives each node and each client of a local cluster its own link and cores, as on separate machines.

use std::{net::TcpListener, process::Command, thread, time::Duration};

use anyhow::Result;

use crate::{
    cluster::ClusterOptions,
    cores::{CoreAssignment, CoreLease, list_available_cores},
    network::Network,
    probe::{LinkMeasurement, Location, measure_link, serve_probes},
    recorder::get_hostname,
};

/// Long enough that a rate limit's initial burst is about 1% of the bytes at 30 MB/s.
const LINK_PROBE_DURATION: Duration = Duration::from_secs(2);

/// Without a network and cores, processes use loopback and share all cores.
#[derive(Default)]
pub struct Hosts {
    /// Its hosts are the nodes, followed by the clients.
    pub network: Option<Network>,
    pub cores: Option<CoreAssignment>,
    regions: Vec<usize>,
    node_count: usize,
    link_rate: u64,
}

impl Hosts {
    /// `regions` has the region index of each node, followed by that of each client.
    pub fn create(options: &ClusterOptions, regions: Vec<usize>) -> Result<Self> {
        let &ClusterOptions { node_count, cores_per_host, .. } = options;
        let assign_cores =
            || CoreAssignment::new(&list_available_cores()?, node_count, cores_per_host);
        let cores = (cores_per_host > 0).then(assign_cores).transpose()?;
        let network = options.link_rate.map(|_| Network::create(&regions)).transpose()?;
        let link_rate = options.link_rate.unwrap_or_default();
        let hosts = Self { network, cores, regions, node_count, link_rate };
        hosts.scale_link_rates(1).map(|()| hosts)
    }

    /// Sets every link to `factor` times `--link-rate`.
    pub fn scale_link_rates(&self, factor: u64) -> Result<()> {
        let Some(network) = &self.network else { return Ok(()) };
        (0..self.regions.len())
            .try_for_each(|host| network.set_link_rate(host, factor * self.link_rate))
    }

    pub fn assign_node_command(&self, node: usize, command: &mut Command) {
        if let Some(network) = &self.network {
            network.assign_command(node, command);
        }
        if let Some(cores) = &self.cores {
            cores.pin_node_command(node, command);
        }
    }

    /// Keep the result until the command has exited.
    pub fn assign_client_command(&self, client: usize, command: &mut Command) -> Option<CoreLease> {
        if let Some((network, host)) = self.find_client_host(client) {
            network.assign_command(host, command);
        }
        self.cores.as_ref().map(|cores| cores.pin_client_command(command))
    }

    /// Returns the bytes that `client` has sent, if it has its own link.
    pub fn read_client_sent_size(&self, client: usize) -> Option<u64> {
        self.find_client_host(client).and_then(|(network, host)| network.read_sent_size(host).ok())
    }

    pub(crate) fn find_client_host(&self, client: usize) -> Option<(&Network, usize)> {
        let host = self.node_count + client;
        self.network.as_ref().zip((host < self.regions.len()).then_some(host))
    }

    /// Measures the rate between two hosts of each region, and the round trip between each two regions.
    pub fn measure_links(&self) -> Result<Vec<LinkMeasurement>> {
        let Some(network) = &self.network else { return Ok(Vec::new()) };
        let region_count = self.regions.iter().max().map_or(0, |region| region + 1);
        let pairs = (0..region_count).flat_map(|a| (a..region_count).map(move |b| (a, b)));
        let pairs = pairs.filter_map(|(client_region, server_region)| {
            let client = self.regions.iter().rposition(|&region| region == client_region)?;
            let server = self.regions.iter().position(|&region| region == server_region)?;
            (client != server).then_some((client, server))
        });
        let measure_pair = |(client, server): (usize, usize)| {
            let [client_region, region] =
                [client, server].map(|host| format!("region-{}", self.regions[host]));
            let connection_count = usize::from(client_region == region);
            let bind_listener = || Ok(TcpListener::bind((network.get_address(server), 0))?);
            let listener = network.run_on_host(server, bind_listener)?;
            let address = listener.local_addr()?.to_string();
            let location = Location { machine: get_hostname(), region };
            thread::spawn(move || serve_probes(&listener, &location, 1 + connection_count));
            network.run_on_host(client, || {
                measure_link(&address, &client_region, connection_count, LINK_PROBE_DURATION)
            })
        };
        thread::scope(|scope| {
            let threads: Vec<_> =
                pairs.map(|pair| scope.spawn(move || measure_pair(pair))).collect();
            threads.into_iter().map(|thread| thread.join().expect("probes do not panic")).collect()
        })
    }
}
