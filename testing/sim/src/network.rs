//! Latency, bandwidth and partitions.
//!
//! A flow sends one segment at a time, which takes a turn on the sender's uplink and on the
//! receiver's downlink. So each link's rate is shared round-robin among the flows that can use it.
//! Messages take their bytes from the same links, but do not wait behind segments.
//!
//! With a `queue_limit`, each link is a first-in, first-out queue instead, as behind a rate limiter. A flow
//! then keeps sending until the receiver's queue is full, and messages wait in both queues.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, RngExt};

use crate::Scenario;

const LOCAL_ROUND_TRIP: Duration = Duration::from_micros(500);
/// The round trips between four regions, in milliseconds.
const ROUND_TRIPS_MS: [[u64; 4]; 4] =
    [[0, 40, 90, 160], [40, 0, 120, 200], [90, 120, 0, 140], [160, 200, 140, 0]];
/// The regions of ten consecutive nodes, if the regions are uneven.
const UNEVEN_REGIONS: [usize; 10] = [0, 1, 2, 3, 0, 1, 2, 0, 1, 0];
/// Linux's default limit on a connection's send buffer, which bounds its bytes per round trip.
const TCP_WINDOW: f64 = (4 << 20) as f64;

pub(crate) struct Network {
    region_count: usize,
    has_uneven_regions: bool,
    pub interfaces: Vec<Interface>,
    /// The payload bytes that each region received from other regions.
    pub region_ingress: Vec<u64>,
    /// By region, the rate that payloads from other regions share, and when the queued ones have passed.
    ingress_limits: BTreeMap<usize, (f64, Duration)>,
    pub partitions: BTreeMap<u64, Partition>,
    /// The longest wait in a downlink's queue.
    pub queue_limit: Option<Duration>,
}

pub(crate) struct Interface {
    pub upload_rate: f64,
    pub download_rate: f64,
    /// Whether both directions take turns, as on a machine whose CPU limits its traffic.
    pub is_half_duplex: bool,
    upload_end: Duration,
    download_end: Duration,
    message_upload_end: Duration,
    pub traffic: Traffic,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Traffic {
    pub control_sent: u64,
    pub payload_sent: u64,
    pub payload_received: u64,
}

pub(crate) struct Partition {
    /// Each node's side. A node without one reaches every side.
    pub sides: Vec<Option<usize>>,
    /// Whether only packets to higher sides are lost.
    pub is_one_way: bool,
}

impl Interface {
    /// Returns the time for which `size` bytes occupy the uplink.
    fn queue_upload(&mut self, now: Duration, size: u64) -> Duration {
        let upload_time = Duration::from_secs_f64(size as f64 / self.upload_rate);
        self.upload_end = self.upload_end.max(now) + upload_time;
        if self.is_half_duplex {
            self.download_end = self.upload_end;
        }
        upload_time
    }

    /// Returns the time for which `size` bytes occupy the downlink.
    fn queue_download(&mut self, now: Duration, size: u64) -> Duration {
        let download_time = Duration::from_secs_f64(size as f64 / self.download_rate);
        self.download_end = self.download_end.max(now) + download_time;
        if self.is_half_duplex {
            self.upload_end = self.download_end;
        }
        download_time
    }
}

impl Network {
    pub fn new(scenario: &Scenario, rng: &mut impl Rng) -> Self {
        let rates = &scenario.link_rates;
        let mut draw_rate = || rates.start * (rates.end / rates.start).powf(rng.random());
        let create_interface = |_| Interface {
            upload_rate: draw_rate(),
            download_rate: draw_rate(),
            is_half_duplex: false,
            upload_end: Duration::ZERO,
            download_end: Duration::ZERO,
            message_upload_end: Duration::ZERO,
            traffic: Traffic::default(),
        };
        Self {
            region_count: scenario.region_count,
            has_uneven_regions: scenario.has_uneven_regions,
            interfaces: (0..scenario.node_count).map(create_interface).collect(),
            region_ingress: vec![0; scenario.region_count],
            ingress_limits: BTreeMap::new(),
            partitions: BTreeMap::new(),
            queue_limit: None,
        }
    }

    #[cfg(test)]
    pub fn limit_region_ingress(&mut self, region: usize, rate: f64) {
        self.ingress_limits.insert(region, (rate, Duration::ZERO));
    }

    pub fn get_region(&self, node: usize) -> usize {
        let index = if self.has_uneven_regions {
            UNEVEN_REGIONS[node % UNEVEN_REGIONS.len()]
        } else {
            node
        };
        index % self.region_count
    }

    pub fn get_round_trip(&self, from: usize, to: usize) -> Duration {
        let round_trip_ms = ROUND_TRIPS_MS[self.get_region(from)][self.get_region(to)];
        Duration::from_millis(round_trip_ms).max(LOCAL_ROUND_TRIP)
    }

    pub fn is_blocked(&self, from: usize, to: usize) -> bool {
        self.partitions.values().any(|partition| {
            let sides = partition.sides[from].zip(partition.sides[to]);
            sides.is_some_and(|(from, to)| from < to || from > to && !partition.is_one_way)
        })
    }

    pub fn is_blocked_either_way(&self, from: usize, to: usize) -> bool {
        self.is_blocked(from, to) || self.is_blocked(to, from)
    }

    /// Returns the time until a message of `size` bytes has arrived.
    pub fn transmit_message(
        &mut self,
        now: Duration,
        from: usize,
        to: usize,
        size: u64,
    ) -> Duration {
        let download_time = self.interfaces[to].queue_download(now, size);
        let sender = &mut self.interfaces[from];
        let upload_time = sender.queue_upload(now, size);
        sender.message_upload_end = sender.message_upload_end.max(now) + upload_time;
        sender.traffic.control_sent += size;
        let delay = match self.queue_limit {
            Some(_) => (sender.upload_end - now) + (self.interfaces[to].download_end - now),
            None => (sender.message_upload_end - now).max(download_time),
        };
        delay + self.get_round_trip(from, to) / 2
    }

    /// Returns the time until a client's segment of `size` bytes has passed the node's downlink.
    pub fn download_segment(&mut self, now: Duration, node: usize, size: u64) -> Duration {
        let receiver = &mut self.interfaces[node];
        receiver.queue_download(now, size);
        receiver.download_end - now
    }

    /// Returns the time until the flow may send its next segment. This one arrives half a round
    /// trip after that. With a `queue_limit`, it must then pass [`Self::download_segment`].
    pub fn transmit_segment(
        &mut self,
        now: Duration,
        from: usize,
        to: usize,
        size: u64,
    ) -> Duration {
        let sender = &mut self.interfaces[from];
        sender.queue_upload(now, size);
        sender.traffic.payload_sent += size;
        let mut upload_delay = sender.upload_end - now;
        self.interfaces[to].traffic.payload_received += size;
        let region = self.get_region(to);
        if region != self.get_region(from) {
            self.region_ingress[region] += size;
            if let Some((rate, end)) = self.ingress_limits.get_mut(&region) {
                *end = now.max(*end) + Duration::from_secs_f64(size as f64 / *rate);
                upload_delay = upload_delay.max(*end - now);
            }
        }
        let window_delay = self.get_round_trip(from, to).mul_f64(size as f64 / TCP_WINDOW);
        let download_delay = match self.queue_limit {
            Some(limit) => self.interfaces[to].download_end.saturating_sub(now + limit),
            None => self.download_segment(now, to, size),
        };
        download_delay.max(upload_delay).max(window_delay)
    }
}
