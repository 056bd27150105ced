//! Measures shared merges of a large model under bursts of replacements. The oracle still runs.

mod training;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::Duration,
};

use mergemesh_protocol::{Cell, SlotGuard, SlotPush, SlotTarget, WriteRequest};
use mergemesh_statistics::get_percentile;
use mergemesh_types::{BlobRef, Hash, Weight, derive_contribution_id};
use rand::{
    RngExt, SeedableRng,
    rngs::Xoshiro256PlusPlus,
    seq::{IndexedRandom, IteratorRandom},
};

pub use self::training::{
    ProposerFault, SlowResource, TrainingReport, TrainingSettings, measure_training,
};
use crate::{
    Check, Scenario, Sharing, SharingReport, Trace, Violation,
    workload::{Push, create_requester, describe_payload},
    world::World,
};

const TIMEOUT: Duration = Duration::from_secs(600);
/// Lets the owners finish their warm-ups between two rounds.
const ROUND_GAP: Duration = Duration::from_secs(20);
const BURST_TIME: Duration = Duration::from_secs(1);

// A BF16 model of 1 GB with 40 slots, on two cores. Each time is half of the measured CPU time.
const SLOT_COUNT: usize = 40;
const ADAPTER_SIZE: u64 = 16_500_000;
const CHECKPOINT_SIZE: u64 = 210_000_000;
const CHECKPOINT_SHARE: f64 = 0.4;
const COLD_TIME: Duration = Duration::from_secs(13);
const SHARING: Sharing = Sharing {
    model_size: 1_000_000_000,
    patch_size: 65_000_000,
    warm_time: Duration::from_millis(1750),
    apply_time: Duration::from_millis(600),
    verification_time: Duration::from_millis(750),
    local_probability: 0.0,
    has_cuts: true,
};

#[derive(Clone, Debug, clap::Args)]
pub struct SharedFleetSettings {
    /// The number of nodes, of which four regions have 40%, 30%, 20% and 10%
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u32).range(4..))]
    pub nodes: u32,
    /// The number of rounds. Each has a single adapter, checkpoint and retraction, and a burst
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=8))]
    pub rounds: u32,
    /// The percentage of the nodes that are killed during one more burst
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(..50))]
    pub killed_percent: u32,
    /// The killed nodes lose power, so they reset no connection
    #[arg(long)]
    pub power_loss: bool,
    /// It selects the same writes for any number of nodes
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteGroup {
    Adapter,
    Checkpoint,
    Retraction,
    /// 3 to 8 replacements within a second.
    Burst,
    BurstWithKills,
}

/// The measurements of all groups of one kind.
#[derive(Clone, Debug, Default)]
pub struct GroupReport {
    /// From each write's first byte until the last node serves it. They are sorted.
    pub fleet_times: Vec<Duration>,
    /// For each group and cell, the distinct sets of which the members computed stripes. They are sorted.
    pub set_counts: Vec<usize>,
    pub sharing: SharingReport,
    /// The number of groups, times the number of nodes that ran.
    pub node_group_count: u32,
}

/// Calls `handle_report` after the last group of each kind.
pub fn measure_shared_fleet(
    settings: &SharedFleetSettings,
    trace: Option<Trace>,
    handle_report: impl FnMut(WriteGroup, GroupReport),
) -> Result<(), Violation> {
    let scenario = Scenario {
        has_uneven_regions: true,
        link_rates: 50e6..190e6,
        segment_size: 128 << 10,
        is_decoding: false,
        disk_stall_probability: 0.0,
        merge_time: COLD_TIME,
        sharing: Some(SHARING),
        ..Scenario::create_scale_test(settings.seed, settings.nodes as usize)
    };
    World::new(scenario, trace)
        .catch_panic(|world| world.measure_write_groups(settings, handle_report))
}

/// The writes of a measurement.
struct Writer {
    rng: Xoshiro256PlusPlus,
    pool_id: Hash,
    entry_nodes: Vec<usize>,
    /// The latest push of each slot.
    slots: BTreeMap<usize, Push>,
    next_slot: usize,
}

/// A request, and the contribution id that it adds or removes.
type Write = (WriteRequest, Hash);

impl Writer {
    fn create_replacement(&mut self, size: u64) -> Write {
        let (pool_id, payload) = (self.pool_id, BlobRef { hash: Hash(self.rng.random()), size });
        let slot = self.next_slot;
        self.next_slot = (slot + 1) % SLOT_COUNT;
        self.slots
            .insert(slot, Push { pool_id, payload, revision: 0, weight: Weight::ONE, team: 0 });
        let request = WriteRequest::SlotPush(SlotPush {
            pool_id,
            payload,
            revision: Some(0),
            weight: None,
            label: None,
            details: describe_payload(payload),
            requester: create_requester(0),
            target: SlotTarget::Named(format!("slot{slot}")),
            is_staged: false,
            guard: SlotGuard::default(),
        });
        (request, derive_contribution_id(&payload.hash, 0))
    }

    fn create_group(&mut self, group: WriteGroup) -> Vec<Write> {
        match group {
            WriteGroup::Adapter => vec![self.create_replacement(ADAPTER_SIZE)],
            WriteGroup::Checkpoint => vec![self.create_replacement(CHECKPOINT_SIZE)],
            WriteGroup::Retraction => {
                let (_, push) = self.slots.pop_last().expect("there are more slots than rounds");
                vec![(push.create_retraction(), derive_contribution_id(&push.payload.hash, 0))]
            }
            WriteGroup::Burst | WriteGroup::BurstWithKills => {
                let write_count = self.rng.random_range(3..=8);
                let create_write = |_| match self.rng.random_bool(CHECKPOINT_SHARE) {
                    true => self.create_replacement(CHECKPOINT_SIZE),
                    false => self.create_replacement(ADAPTER_SIZE),
                };
                (0..write_count).map(create_write).collect()
            }
        }
    }
}

impl World {
    /// Sends `writes` within [`BURST_TIME`], and returns the time to fleet of each.
    fn publish_writes(
        &mut self,
        writes: Vec<Write>,
        entry_nodes: &[usize],
    ) -> Result<Vec<Duration>, Violation> {
        self.workload.acks.clear();
        let mut starts = Vec::new();
        for (request, contribution_id) in writes {
            let node = *entry_nodes.choose(&mut self.rng).expect("most nodes run");
            let delay = BURST_TIME.mul_f64(self.rng.random());
            starts.push((contribution_id, self.now + delay));
            self.schedule_task(delay, move |world| world.send_request(node, request, 0));
        }
        self.wait_until(Check::Convergence, TIMEOUT, |world| world.check_writes(starts.len()))?;
        self.run_for(ROUND_GAP)?;
        let versions = &self.oracle.versions;
        let get_end = |id| {
            versions.last_addition[id]
                .max(versions.last_removal.get(id).copied().unwrap_or_default())
        };
        Ok(starts.iter().map(|(id, start)| get_end(id) - *start).collect())
    }

    fn check_writes(&self, write_count: usize) -> Result<(), String> {
        match self.workload.acks.len() {
            ack_count if ack_count == write_count => self.check_convergence(),
            ack_count => Err(format!("{ack_count} of {write_count} writes are acknowledged")),
        }
    }

    /// Creates the measured pool, with a push in each slot.
    fn fill_slots(&mut self, seed: u64, entry_nodes: Vec<usize>) -> Result<Writer, Violation> {
        let mut writer = Writer {
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            pool_id: self.create_pool_everywhere("measured")?,
            entry_nodes,
            slots: BTreeMap::new(),
            next_slot: 0,
        };
        // The writes after the first ones let every replacement of an owner drop its sums.
        for write_count in [SLOT_COUNT, 1, 1, 1, 1] {
            let writes = (0..write_count).map(|_| writer.create_replacement(1000)).collect();
            self.publish_writes(writes, &writer.entry_nodes)?;
        }
        self.meter.computed_sets.clear();
        Ok(writer)
    }

    /// Returns, for each cell, the count of the distinct sets that its members have computed.
    fn take_set_counts(&mut self) -> Vec<usize> {
        let identities = Vec::from_iter(self.hosts.iter().map(|host| host.get_identity()));
        let model_size = self.scenario.sharing.map_or(0, |sharing| sharing.model_size);
        let mut sets_by_cell = BTreeMap::<_, BTreeSet<Hash>>::new();
        for (node, set_digests) in std::mem::take(&mut self.meter.computed_sets) {
            let cell = Cell::new(&identities[node], identities.iter(), model_size);
            sets_by_cell.entry(cell.get_members()[0].node_id).or_default().extend(set_digests);
        }
        sets_by_cell.values().map(BTreeSet::len).collect()
    }

    fn measure_write_groups(
        &mut self,
        settings: &SharedFleetSettings,
        mut handle_report: impl FnMut(WriteGroup, GroupReport),
    ) -> Result<(), Violation> {
        use WriteGroup::*;
        self.report.has_long_merges = true;
        self.start_joined_fleet()?;
        let killed_count = (settings.nodes * settings.killed_percent / 100) as usize;
        let killed_nodes = self.list_nodes().sample(&mut self.rng, killed_count);
        let entry_nodes = self.list_nodes().filter(|node| !killed_nodes.contains(node)).collect();
        let writer = &mut self.fill_slots(settings.seed, entry_nodes)?;

        let groups = [Adapter, Retraction, Burst, Checkpoint].map(|group| (group, settings.rounds));
        let last_group = (killed_count > 0).then_some((BurstWithKills, 1));
        for (group, round_count) in groups.into_iter().chain(last_group) {
            for &node in killed_nodes.iter().filter(|_| group == BurstWithKills) {
                let (delay, is_power_loss) = (self.draw_duration(1.0..4.0), settings.power_loss);
                self.schedule_task(delay, move |world| world.stop_process(node, is_power_loss));
            }
            let mut report = GroupReport::default();
            self.report.sharing = SharingReport::default();
            for _ in 0..round_count {
                let writes = writer.create_group(group);
                report.fleet_times.extend(self.publish_writes(writes, &writer.entry_nodes)?);
                report.set_counts.extend(self.take_set_counts());
                report.node_group_count += self.iter_processes().count() as u32;
            }
            report.fleet_times.sort_unstable();
            report.set_counts.sort_unstable();
            handle_report(group, GroupReport { sharing: self.report.sharing.clone(), ..report });
        }
        Ok(())
    }
}

impl fmt::Display for GroupReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { fleet_times, set_counts, sharing, node_group_count } = self;
        let [median_time, max_time] = [50, 100].map(|percent| {
            get_percentile(fleet_times, percent).expect("the group had writes").as_secs_f64()
        });
        let [median_count, max_count] =
            [50, 100].map(|percent| get_percentile(set_counts, percent).unwrap_or(0));
        let get_percent = |count, total: u64| 100.0 * count as f64 / total.max(1) as f64;
        write!(
            formatter,
            "{} writes, time to fleet p50 {median_time:.1} s, max {max_time:.1} s; \
             sets per cell p50 {median_count}, max {max_count}; \
             per node {:.1} merges, {:.1} s of its processor; \
             merges with a late owner {:.1}%, with a fallback {:.2}%; \
             cold stripes {:.1}%; patches against the base {:.1}%",
            fleet_times.len(),
            sharing.merge_count as f64 / f64::from(*node_group_count),
            (sharing.processor_time / *node_group_count).as_secs_f64(),
            get_percent(sharing.late_owner_count, sharing.merge_count),
            get_percent(sharing.fallback_count, sharing.merge_count),
            get_percent(sharing.cold_stripe_count, sharing.stripe_count),
            get_percent(sharing.base_patch_count, sharing.patch_count),
        )
    }
}
