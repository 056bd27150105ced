//! A lower bound on time to fleet, from probed rates and the times and sizes of the requests.
//!
//! The model assumes perfect pipelining, and work that is spread evenly over a machine's cores.
//! Where it simplifies, it errs towards a lower floor.

use std::collections::HashMap;

use serde::Serialize;

use super::summary::compute_median;
use crate::{
    clock::to_seconds,
    history::History,
    probe::{LinkMeasurement, MachineRates},
};

#[derive(Clone, Debug, Serialize)]
pub struct FloorModel {
    pub nodes_per_machine: usize,
    /// The median within a region, or over loopback, in bytes per second.
    pub link: f64,
    /// The lowest receive rate within a region, by each server's fastest probe.
    pub slowest_link: f64,
    /// The slowest pair of regions, by each pair's fastest probe, in bytes per second.
    pub link_between_regions: Option<f64>,
    /// Medians over the probed machines.
    pub machine: MachineRates,
    /// For each region, the round trips in seconds to the nearest and the farthest other region.
    pub round_trips: HashMap<String, (f64, f64)>,
    #[serde(skip)]
    is_one_machine: bool,
    #[serde(skip)]
    model_size: f64,
}

impl FloorModel {
    /// Returns `None` unless the history has machine rates and a link rate within a region.
    pub fn new(history: &History) -> Option<Self> {
        let get_median =
            |get: fn(&MachineRates) -> f64| compute_median(history.rates.iter().map(get));
        let machine = MachineRates {
            core_count: get_median(|rates| rates.core_count as f64)? as usize,
            memory_read: get_median(|rates| rates.memory_read)?,
            hash: get_median(|rates| rates.hash)?,
            page_cache_write: get_median(|rates| rates.page_cache_write)?,
            synced_write: get_median(|rates| rates.synced_write)?,
            fsync_seconds: get_median(|rates| rates.fsync_seconds)?,
        };
        let (local, remote): (Vec<&LinkMeasurement>, Vec<_>) =
            history.links.iter().partition(|link| link.regions[0] == link.regions[1]);
        // The shortest round trip and the highest rate of each pair of regions.
        let mut pairs: HashMap<[&String; 2], (f64, Option<f64>)> = HashMap::new();
        for link in remote {
            let mut regions = link.regions.each_ref();
            regions.sort();
            let (round_trip, rate) = pairs.entry(regions).or_insert((f64::MAX, None));
            *round_trip = round_trip.min(to_seconds(link.round_trip));
            *rate = rate.iter().copied().chain(link.bytes_per_second).reduce(f64::max);
        }
        let mut round_trips = HashMap::new();
        for (regions, &(round_trip, _)) in &pairs {
            for &region in regions.iter().filter(|region| history.run.regions.contains(region)) {
                let (nearest, farthest) =
                    round_trips.entry(region.clone()).or_insert((f64::MAX, 0.0_f64));
                (*nearest, *farthest) = (nearest.min(round_trip), farthest.max(round_trip));
            }
        }
        let mut receive_rates: HashMap<&String, f64> = HashMap::new();
        for (link, rate) in local.iter().filter_map(|link| Some((link, link.bytes_per_second?))) {
            let fastest = receive_rates.entry(&link.server_machine).or_default();
            *fastest = fastest.max(rate);
        }
        Some(Self {
            slowest_link: receive_rates.into_values().reduce(f64::min)?,
            nodes_per_machine: history.run.nodes_per_machine,
            link: compute_median(local.iter().filter_map(|link| link.bytes_per_second))?,
            link_between_regions: pairs.values().filter_map(|pair| pair.1).reduce(f64::min),
            machine,
            round_trips,
            is_one_machine: history.run.nodes_per_machine >= history.nodes.len(),
            model_size: history.run.workload.compute_model_size() as f64,
        })
    }

    /// Returns the model of the slowest-machine bound.
    pub fn build_slowest_model(&self) -> Self {
        Self { link: self.slowest_link, ..self.clone() }
    }

    /// Returns the seconds for which bringing `size` bytes into every node occupies the slowest
    /// resource. Only the three replicas need to sync them.
    pub fn compute_transfer_seconds(&self, size: u64) -> f64 {
        let (size, rates) = (size as f64, &self.machine);
        let machine_size = size * self.nodes_per_machine as f64;
        let cpu_seconds = machine_size / rates.hash + machine_size / rates.page_cache_write;
        if self.is_one_machine {
            // Loopback traffic uses the same cores.
            (cpu_seconds + machine_size / self.link).max(3.0 * size / rates.synced_write)
        } else {
            // The rate between two regions is no bound: many pairs of machines can share that path.
            cpu_seconds.max(machine_size / self.link).max(size / rates.synced_write)
        }
    }

    /// Returns the seconds for every node to read a delta and its sums, and to produce and hash a
    /// model. Publications coalesce, so they do not queue.
    fn compute_publish_seconds(&self) -> f64 {
        let machine_size = self.model_size * self.nodes_per_machine as f64;
        machine_size * (3.0 / self.machine.memory_read + 1.0 / self.machine.hash)
    }

    /// Returns the seconds from the end of a write's transfer until the fleet serves it. The
    /// commit in the nearest other region can overlap the merge.
    fn compute_latency_seconds(&self, region: &str) -> f64 {
        let (nearest, farthest) = self.round_trips.get(region).copied().unwrap_or_default();
        farthest / 2.0 + (nearest + self.machine.fsync_seconds).max(self.compute_publish_seconds())
    }

    /// Returns the floor of each (start in seconds, payload size, entry region), given in time order.
    /// Payloads queue first in, first out, which minimizes the longest delay.
    pub fn compute_floors<'a>(
        &self,
        writes: impl Iterator<Item = (f64, u64, &'a str)>,
    ) -> Vec<f64> {
        let mut queue_end = f64::MIN;
        let floors = writes.map(|(start, size, region)| {
            let mut transfer_seconds = 0.0;
            if size > 0 {
                queue_end = queue_end.max(start) + self.compute_transfer_seconds(size);
                transfer_seconds = queue_end - start;
            }
            transfer_seconds + self.compute_latency_seconds(region)
        });
        floors.collect()
    }

    /// Returns the floor for every node to fetch `missing_size` bytes and publish.
    pub fn compute_heal_seconds(&self, missing_size: u64) -> f64 {
        let farthest = self.round_trips.values().map(|pair| pair.1).fold(0.0, f64::max);
        self.compute_transfer_seconds(missing_size)
            + farthest / 2.0
            + self.compute_publish_seconds()
    }
}
