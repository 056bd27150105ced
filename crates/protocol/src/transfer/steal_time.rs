//! Makes a node slow while its hypervisor withholds much of its CPU time. That shows before a payload
//! arrives, and also while its neighbors are no faster because they wait for the chunks that it imports.

use std::time::Duration;

use super::Transfers;
use crate::peers::Links;

/// A node is slow if its hypervisor withholds a third of the CPU time that it asks for.
const MAX_BUSY_TIME_PER_STEAL_TIME: u32 = 2;
/// The kernel counts in units of 10 ms, so less steal time in one measurement is noise.
const MIN_STEAL_TIME: Duration = Duration::from_millis(200);
/// An idle machine shows no steal time, so this spans the gaps between pushes.
const STEAL_SLOWNESS_DURATION: Duration = Duration::from_secs(20);
/// Once one of this many peers is slow, another node would hardly be faster.
const PEERS_PER_SLOW_PEER: usize = 3;

impl Transfers {
    pub fn record_steal_time(
        &mut self,
        now: Duration,
        links: &Links,
        busy_time: Duration,
        steal_time: Duration,
    ) {
        let slow_count = links.iter().filter(|(_, link)| link.is_peer_slow()).count();
        if steal_time >= MIN_STEAL_TIME.max(busy_time / MAX_BUSY_TIME_PER_STEAL_TIME)
            && slow_count * PEERS_PER_SLOW_PEER < links.iter().count()
        {
            self.steal_slowness_end = now + STEAL_SLOWNESS_DURATION;
        }
    }
}
