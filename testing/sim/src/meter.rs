//! Counts each node's control traffic and dials during one phase of a scale measurement.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    fmt,
    time::Duration,
};

use mergemesh_protocol::{Message, WriteAck};
use mergemesh_types::Hash;
use rand::RngExt;

use crate::world::World;

/// A path between two hosts that is idle for longer than this incurs `first_packet_delay` again.
const PATH_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The number of nodes whose directories are inspected, since each inspection is O(node_count).
const OBSERVER_COUNT: usize = 20;
const SLOW_ACK_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Meter {
    /// The upper bound of a uniformly drawn delay of the first packet on an idle path.
    pub first_packet_delay: Duration,
    /// Per ordered pair of nodes, the interval in which packets pass without that delay.
    open_paths: HashMap<(usize, usize), (Duration, Duration)>,
    /// When each starved node runs again. The kernel queues a connection until then.
    pub stall_ends: HashMap<usize, Duration>,
    /// By node, the digests of the sets of which it has computed a stripe.
    pub computed_sets: BTreeMap<usize, BTreeSet<Hash>>,
    /// The recipient of the last report of a cell's member.
    pub last_proposer: Option<usize>,
    /// By node, the factor by which its shared merges and verifications take longer.
    pub slow_processors: BTreeMap<usize, u32>,
    nodes: Vec<NodeCounts>,
    start_time: Duration,
    min_live_count: usize,
    acks: AckCounts,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct AckCounts {
    pub total_count: u64,
    pub single_region_count: u64,
    /// Acknowledgements that took longer than [`SLOW_ACK_TIME`].
    pub slow_count: u64,
    /// When the last slow write began, from the start of the phase.
    pub last_slow_start: Duration,
}

#[derive(Default)]
struct NodeCounts {
    start_byte_count: u64,
    start_session_count: u64,
    membership_bytes: u64,
    membership_message_count: u64,
    record_bytes: u64,
    dial_count: u64,
    failed_dial_count: u64,
    dialed_peers: HashSet<usize>,
    max_link_count: usize,
}

/// One quantity over the nodes.
#[derive(Clone, Copy, Debug)]
pub struct Distribution {
    pub median: u64,
    pub max: u64,
    /// The value of node 0, which is the seed.
    pub seed: u64,
    pub total: u64,
}

#[derive(Clone, Debug)]
pub struct PhaseReport {
    pub duration: Duration,
    /// Bytes sent on control connections, handshakes included.
    pub control_bytes: Distribution,
    /// The part of `control_bytes` that carries the directory.
    pub membership_bytes: Distribution,
    pub membership_messages: Distribution,
    /// The part of `control_bytes` that carries records and reconciliations.
    pub record_bytes: Distribution,
    pub sync_sessions: Distribution,
    pub dials: Distribution,
    pub failed_dials: Distribution,
    pub dialed_peers: Distribution,
    pub max_links: Distribution,
    /// The fewest members that one of [`OBSERVER_COUNT`] nodes considered live at any sample.
    pub min_live_count: usize,
    pub acks: AckCounts,
}

impl Meter {
    pub fn count_message(&mut self, node: usize, message: &Message, size: u64) {
        let Some(counts) = self.nodes.get_mut(node) else { return };
        match message {
            Message::Members(_)
            | Message::SupersededMembers(_)
            | Message::StoppedMembers(_)
            | Message::MemberBuckets(_) => {
                counts.membership_bytes += size;
                counts.membership_message_count += 1;
            }
            Message::Records(_)
            | Message::TailRequest { .. }
            | Message::TailResponse { .. }
            | Message::SyncRejected { .. }
            | Message::SyncRequest { .. }
            | Message::SyncResponse { .. } => {
                counts.record_bytes += size;
            }
            _ => {}
        }
    }

    pub fn count_failed_dial(&mut self, node: usize) {
        if let Some(counts) = self.nodes.get_mut(node) {
            counts.failed_dial_count += 1;
        }
    }
}

impl World {
    /// Counts a dial, and returns the delay until the peer handles its first packet.
    pub fn meter_dial(&mut self, node: usize, peer: usize) -> Duration {
        let (now, meter) = (self.now, &mut self.meter);
        if let Some(counts) = meter.nodes.get_mut(node) {
            counts.dial_count += 1;
            counts.dialed_peers.insert(peer);
        }
        let stall_end = meter.stall_ends.get(&peer).copied().unwrap_or_default();
        if meter.first_packet_delay.is_zero() {
            return stall_end.saturating_sub(now);
        }
        let path = meter.open_paths.entry((node.min(peer), node.max(peer))).or_default();
        if now >= path.1 {
            path.0 = now + meter.first_packet_delay.mul_f64(self.rng.random());
        }
        path.1 = now + PATH_IDLE_TIMEOUT;
        path.0.max(stall_end).saturating_sub(now)
    }

    pub fn meter_ack(&mut self, ack: &WriteAck, write_start: Duration) {
        let replicas = self.hosts.iter().filter(|host| ack.replicas.contains(&host.disk.node_id));
        let regions: HashSet<_> = replicas.map(|host| &host.region).collect();
        let acks = &mut self.meter.acks;
        acks.total_count += 1;
        acks.single_region_count += u64::from(regions.len() == 1);
        if self.now - write_start > SLOW_ACK_TIME {
            acks.slow_count += 1;
            let offset = write_start.saturating_sub(self.meter.start_time);
            acks.last_slow_start = acks.last_slow_start.max(offset);
        }
    }

    fn count_sessions(&self, node: usize) -> u64 {
        let process = self.hosts[node].process.as_ref();
        process.map_or(0, |process| process.core.get_counters().sync_sessions)
    }

    pub fn start_phase(&mut self) {
        let create_counts = |node: usize| NodeCounts {
            start_byte_count: self.network.interfaces[node].traffic.control_sent,
            start_session_count: self.count_sessions(node),
            ..NodeCounts::default()
        };
        self.meter.nodes = self.list_nodes().map(create_counts).collect();
        self.meter.start_time = self.now;
        self.meter.acks = AckCounts::default();
        self.meter.min_live_count = self.hosts.len();
    }

    /// Samples the quantities that are not counters. Does nothing outside a phase.
    pub fn sample_phase(&mut self) {
        // An odd stride visits every region.
        let stride = (self.hosts.len() / OBSERVER_COUNT) | 1;
        for (node, (counts, host)) in self.meter.nodes.iter_mut().zip(&self.hosts).enumerate() {
            let Some(process) = &host.process else { continue };
            counts.max_link_count = counts.max_link_count.max(process.links.len());
            if node % stride == 0 {
                let live_count = process.core.iter_members().filter(|member| member.1).count();
                self.meter.min_live_count = self.meter.min_live_count.min(live_count);
            }
        }
    }

    pub fn finish_phase(&mut self) -> PhaseReport {
        let nodes = std::mem::take(&mut self.meter.nodes);
        let summarize = |select: &dyn Fn(usize, &NodeCounts) -> u64| {
            let mut values: Vec<_> =
                nodes.iter().enumerate().map(|(node, counts)| select(node, counts)).collect();
            let (seed, total) = (values[0], values.iter().sum());
            values.sort_unstable();
            Distribution {
                // The upper middle value, since tests bound the median from above.
                median: values[values.len() / 2],
                max: values[values.len() - 1],
                seed,
                total,
            }
        };
        PhaseReport {
            duration: self.now - self.meter.start_time,
            control_bytes: summarize(&|node, counts| {
                self.network.interfaces[node].traffic.control_sent - counts.start_byte_count
            }),
            membership_bytes: summarize(&|_, counts| counts.membership_bytes),
            membership_messages: summarize(&|_, counts| counts.membership_message_count),
            record_bytes: summarize(&|_, counts| counts.record_bytes),
            sync_sessions: summarize(&|node, counts| {
                self.count_sessions(node) - counts.start_session_count
            }),
            dials: summarize(&|_, counts| counts.dial_count),
            failed_dials: summarize(&|_, counts| counts.failed_dial_count),
            dialed_peers: summarize(&|_, counts| counts.dialed_peers.len() as u64),
            max_links: summarize(&|_, counts| counts.max_link_count as u64),
            min_live_count: self.meter.min_live_count,
            acks: self.meter.acks,
        }
    }
}

impl fmt::Display for PhaseReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:?}, at least {} live members", self.duration, self.min_live_count)?;
        if self.acks.total_count > 0 {
            write!(formatter, ", {:?}", self.acks)?;
        }
        for (name, Distribution { median, max, seed, total }) in [
            ("control bytes", self.control_bytes),
            ("  membership", self.membership_bytes),
            ("  records", self.record_bytes),
            ("member messages", self.membership_messages),
            ("sync sessions", self.sync_sessions),
            ("dials", self.dials),
            ("failed dials", self.failed_dials),
            ("dialed peers", self.dialed_peers),
            ("links", self.max_links),
        ] {
            write!(
                formatter,
                "\n  {name:15} median {median}, max {max}, seed {seed}, total {total}"
            )?;
        }
        Ok(())
    }
}
