//! The scenarios. Each runs under a background load, and the history checker judges the whole run.
//! An error that starts with "precondition" means that the intended fault did not occur.

mod administration;
mod admission;
mod chains;
mod channels;
mod churn;
mod clients;
mod conflicts;
mod corruption;
mod deletion;
mod disks;
mod divergence;
mod encodings;
mod full_disks;
mod gaps;
mod governance;
mod lost_payloads;
mod mix;
mod partitions;
mod pins;
mod processes;
mod publishing;
mod read_errors;
mod replicas;
mod retractions;
mod scrub;
mod seeds;
mod sharing;
mod slot_conflicts;
mod slots;
mod slow_disks;
mod snapshot_payloads;
mod snapshots;
mod traffic;
mod unmergeable_pools;
mod upgrade;
mod waiting;

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use clap::ValueEnum;
use futures::future::LocalBoxFuture;
use mergemesh_harness::{cluster::ClusterOptions, config::Workload, run::RunOptions};

use crate::context::Context;

const STRATEGIES: [&str; 5] = ["ties", "average", "dare_linear", "task_arithmetic", "dare_ties"];

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Load {
    /// 50 writes a minute of 2 MB, or of 600 KB where the set is large.
    Normal,
    /// 1,200 writes a minute of 64 KB.
    Heavy,
}

pub struct Setup {
    pub cluster: ClusterOptions,
    pub options: RunOptions,
    pub has_simulated_disks: bool,
    pub is_quick: bool,
    /// A node that the scenario forces to publish a wrong model.
    pub wrong_node: Option<usize>,
    /// The binary under test, if the cluster starts on the previous release.
    pub upgrade_binary: Option<PathBuf>,
}

impl Setup {
    pub fn new(load: Load, seed: u64, is_quick: bool) -> Self {
        let mut workload = Workload {
            seed,
            // The scenario stops the load.
            duration: Duration::from_secs(1800),
            min_lifetime: Duration::from_secs(2),
            sweep_interval: Duration::ZERO,
            reads_per_minute: 120.0,
            team_count: 8,
            ..Workload::default()
        };
        (workload.writes_per_minute, workload.delta_size, workload.tensor_count) = match load {
            Load::Normal => (50.0, 2_000_000, 200),
            Load::Heavy => (1200.0, 64_000, 20),
        };
        workload.live_count = if load == Load::Normal { 10 } else { 100 };
        workload.recipe.strategy = STRATEGIES[seed as usize % STRATEGIES.len()].into();
        // It redraws the small sets and rotates the large ones, so the scenarios cover both modes.
        workload.recipe.mask = Some("auto".into());
        let mut options = RunOptions { workload, ..RunOptions::default() };
        options.observer.payload_probe_fraction = if load == Load::Normal { 1.0 } else { 0.1 };
        let mut cluster = ClusterOptions { node_count: 8, region_count: 4, ..Default::default() };
        let settings = [("MERGE_THREADS", "2"), ("IO_THREADS", "2"), ("CHECKPOINT_INTERVAL", "3")];
        let format_variable =
            |(name, value): (_, &str)| (format!("MERGEMESH_{name}"), value.into());
        cluster.node_environment = settings.map(format_variable).into();
        Self {
            cluster,
            options,
            has_simulated_disks: false,
            is_quick,
            wrong_node: None,
            upgrade_binary: None,
        }
    }

    fn use_simulated_disks(&mut self) {
        self.has_simulated_disks = true;
        self.use_large_set();
    }

    /// Every acknowledgement then names every node.
    fn use_three_nodes(&mut self) {
        (self.cluster.node_count, self.cluster.region_count) = (3, 3);
        self.use_simulated_disks();
    }

    /// Nodes keep snapshots in `pools/` only for a set that is much larger than its sums.
    fn use_large_set(&mut self) {
        let workload = &mut self.options.workload;
        (workload.delta_size, workload.live_count) = (workload.delta_size.min(600_000), 100);
    }

    /// Nodes keep a model of this size in memory, and overwrite it while readers have earlier versions.
    fn use_large_model(&mut self) {
        (self.cluster.node_count, self.cluster.region_count) = (5, 2);
        let workload = &mut self.options.workload;
        (workload.delta_size, workload.live_count) = (70_000_000, 3);
        (workload.writes_per_minute, workload.reads_per_minute) = (20.0, 60.0);
    }

    /// The other scenarios name a mask, and only some seeds give them a strategy that has one.
    fn use_default_mask(&mut self) {
        let recipe = &mut self.options.workload.recipe;
        let strategy = ["dare_linear", "dare_ties"][self.options.workload.seed as usize % 2];
        (recipe.strategy, recipe.mask) = (strategy.into(), None);
    }

    /// Nodes store the deltas of the other loads, and any as small as the heavy load's, canonically.
    fn use_encoded_deltas(&mut self) {
        self.options.workload.is_compressible = true;
    }

    fn scrub_often(&mut self) {
        self.cluster.node_arguments.extend(["--scrub-interval".into(), "2".into()]);
    }
}

pub struct Scenario {
    pub name: &'static str,
    pub loads: &'static [Load],
    /// The load of the quick suite, if that has this scenario.
    pub quick_load: Option<Load>,
    pub needs_defective_build: bool,
    pub starts_on_previous_release: bool,
    pub configure: fn(&mut Setup),
    pub run: fn(&Context) -> LocalBoxFuture<'_, Result<()>>,
}

macro_rules! define_scenario {
    ($name:literal, shared($function:path) $(, $field:ident: $value:expr)*) => {
        Scenario { name: $name, run: |context| Box::pin(sharing::run_with_sharing(context, $function)), $($field: $value,)* ..DEFAULT }
    };
    ($name:literal, $function:path $(, $field:ident: $value:expr)*) => {
        Scenario { name: $name, run: |context| Box::pin($function(context)), $($field: $value,)* ..DEFAULT }
    };
}

const DEFAULT: Scenario = Scenario {
    name: "",
    loads: &[Load::Normal, Load::Heavy],
    quick_load: None,
    needs_defective_build: false,
    starts_on_previous_release: false,
    configure: |_| {},
    run: |_| Box::pin(async { Ok(()) }),
};
const NORMAL: Option<Load> = Some(Load::Normal);
const HEAVY: Option<Load> = Some(Load::Heavy);

/// The longest come first, which shortens a parallel run.
#[rustfmt::skip]
pub const SCENARIOS: &[Scenario] = &[
    define_scenario!("churn", churn::replace_nodes, loads: &[Load::Normal], configure: churn::configure_setup),
    define_scenario!("random-mix", mix::apply_random_faults, quick_load: HEAVY, configure: mix::configure_setup),
    define_scenario!("slots-random-mix", mix::apply_random_faults, configure: slots::configure_random_mix),
    define_scenario!("large-random-mix", mix::apply_random_faults, loads: &[Load::Normal], configure: |setup| { setup.use_simulated_disks(); setup.use_large_model() }),
    define_scenario!("large-shared-mix", shared(mix::apply_random_faults), loads: &[Load::Normal], configure: |setup| { setup.use_simulated_disks(); setup.use_large_model(); sharing::force_sharing(setup) }),
    define_scenario!("slow-clients", clients::flood_nodes, loads: &[Load::Normal], configure: clients::configure_setup),
    define_scenario!("rolling-upgrade-32", upgrade::upgrade_each_node, loads: &[Load::Normal], starts_on_previous_release: true, configure: upgrade::configure_32_nodes),
    define_scenario!("partition-long", partitions::partition_for_long),
    define_scenario!("pause", processes::pause_nodes),
    define_scenario!("wrong-model-persistent", divergence::compute_wrong_models, needs_defective_build: true, configure: divergence::configure_setup),
    define_scenario!("partition-one-way", partitions::partition_one_way),
    define_scenario!("rolling-upgrade", upgrade::upgrade_each_node, starts_on_previous_release: true, configure: Setup::use_simulated_disks),
    define_scenario!("outdated-node", upgrade::return_outdated_node, loads: &[Load::Normal], starts_on_previous_release: true, configure: Setup::use_simulated_disks),
    define_scenario!("restored-seeds", seeds::restore_all_seeds, loads: &[Load::Normal], quick_load: NORMAL, configure: seeds::configure_setup),
    define_scenario!("partition-flapping", partitions::flap_partitions),
    define_scenario!("slots-flapping", partitions::flap_partitions, configure: slots::configure_mixed_load),
    define_scenario!("partition-regions", partitions::partition_regions, quick_load: HEAVY, configure: partitions::configure_average),
    define_scenario!("no-quorum", admission::refuse_without_quorum, quick_load: NORMAL),
    define_scenario!("no-quorum-upload", admission::refuse_slow_uploads, loads: &[Load::Normal]),
    define_scenario!("no-quorum-refresh", admission::refuse_after_refresh, loads: &[Load::Normal]),
    define_scenario!("full-disk", disks::fill_disks, quick_load: NORMAL, configure: Setup::use_simulated_disks),
    define_scenario!("full-disk-records", full_disks::exhaust_reserve_with_records, loads: &[Load::Normal], configure: full_disks::configure_four_nodes),
    define_scenario!("full-disk-models", full_disks::exhaust_reserve_with_models, loads: &[Load::Normal], quick_load: NORMAL, configure: full_disks::configure_three_nodes),
    define_scenario!("full-disk-replacements", full_disks::replace_on_full_disks, loads: &[Load::Normal], configure: full_disks::configure_three_nodes),
    define_scenario!("full-disk-refusals", full_disks::refuse_without_eviction, loads: &[Load::Normal], quick_load: NORMAL, configure: full_disks::configure_three_nodes),
    define_scenario!("full-disk-downloads", full_disks::stall_downloads_of_each_version, loads: &[Load::Normal], quick_load: NORMAL, configure: full_disks::configure_three_nodes),
    define_scenario!("full-disk-spare-model", full_disks::overwrite_spare_model, loads: &[Load::Normal], configure: full_disks::configure_four_nodes),
    define_scenario!("full-disk-pushes", full_disks::compete_for_space, loads: &[Load::Normal], configure: full_disks::configure_three_nodes),
    define_scenario!("unstored-retraction", full_disks::fail_to_store_retraction, loads: &[Load::Normal], quick_load: NORMAL, configure: full_disks::configure_four_nodes),
    define_scenario!("fsync-errors", disks::fail_syncs, quick_load: HEAVY, configure: Setup::use_three_nodes),
    define_scenario!("read-errors-at-start", read_errors::fail_reads_at_start, loads: &[Load::Normal], quick_load: NORMAL, configure: Setup::use_three_nodes),
    define_scenario!("fsync-errors-one-node", disks::fail_syncs_on_one_node, configure: Setup::use_simulated_disks),
    define_scenario!("slow-fsyncs", slow_disks::stall_syncs, quick_load: HEAVY, configure: Setup::use_simulated_disks),
    define_scenario!("withheld-payload", publishing::withhold_payload, quick_load: NORMAL),
    define_scenario!("steady-writes", publishing::write_steadily),
    define_scenario!("retraction-stream", publishing::retract_faster_than_merges, loads: &[Load::Normal], configure: publishing::configure_slow_merges),
    define_scenario!("random-kills", processes::kill_at_random_instants, quick_load: HEAVY, configure: Setup::use_large_set),
    define_scenario!("random-power-loss", disks::cut_power_at_random_instants, configure: Setup::use_simulated_disks),
    define_scenario!("encoded-power-loss", disks::cut_power_at_random_instants, loads: &[Load::Normal], configure: |setup| { setup.use_simulated_disks(); setup.use_encoded_deltas() }),
    define_scenario!("encoded-random-mix", mix::apply_random_faults, loads: &[Load::Normal], configure: |setup| { mix::configure_setup(setup); setup.use_encoded_deltas() }),
    define_scenario!("adapters-power-loss", disks::cut_power_at_random_instants, loads: &[Load::Normal], configure: |setup| { setup.use_simulated_disks(); encodings::use_adapters_and_checkpoints(setup) }),
    define_scenario!("adapters-random-mix", mix::apply_random_faults, loads: &[Load::Normal], configure: |setup| { mix::configure_setup(setup); encodings::use_adapters_and_checkpoints(setup) }),
    define_scenario!("shared-random-mix", shared(mix::apply_random_faults), loads: &[Load::Normal], configure: |setup| { mix::configure_setup(setup); sharing::configure_setup(setup) }),
    define_scenario!("shared-random-kills", shared(processes::kill_at_random_instants), loads: &[Load::Normal], quick_load: NORMAL, configure: sharing::configure_setup),
    define_scenario!("shared-wrong-owner", sharing::compute_wrong_stripes, loads: &[Load::Normal], needs_defective_build: true, configure: sharing::configure_setup),
    define_scenario!("shared-stopped-owners", sharing::stop_owners, loads: &[Load::Normal], configure: sharing::configure_setup),
    define_scenario!("shared-slow-owners", sharing::slow_down_owners, loads: &[Load::Normal], configure: sharing::configure_setup),
    define_scenario!("shared-partition", sharing::partition_cell, loads: &[Load::Normal], configure: sharing::configure_one_region),
    define_scenario!("shared-retractions", sharing::retract_during_merges, loads: &[Load::Normal], quick_load: NORMAL, configure: sharing::configure_setup),
    define_scenario!("shared-dare-f32", sharing::stop_owners, loads: &[Load::Normal], configure: sharing::configure_dare_in_f32),
    define_scenario!("shared-rollback", shared(slots::roll_back), loads: &[Load::Normal], configure: sharing::configure_slots),
    define_scenario!("shared-reference-flips", sharing::flip_bits_in_reference, loads: &[Load::Normal], configure: sharing::configure_setup),
    define_scenario!("shared-full-disk", shared(disks::fill_disks), loads: &[Load::Normal], configure: sharing::configure_simulated_disks),
    define_scenario!("shared-mixed-cell", sharing::share_on_some_nodes, loads: &[Load::Normal], configure: sharing::configure_large_set),
    define_scenario!("shared-wrong-model-once", shared(divergence::compute_one_wrong_model), loads: &[Load::Normal], needs_defective_build: true, configure: sharing::configure_wrong_model),
    define_scenario!("two-encodings", encodings::push_two_encodings, loads: &[Load::Normal], quick_load: NORMAL, configure: encodings::configure_two_encodings),
    define_scenario!("chain-bit-flips", chains::damage_base_and_link, loads: &[Load::Normal], quick_load: NORMAL, configure: chains::configure_setup),
    define_scenario!("default-mask-kills", processes::kill_at_random_instants, configure: Setup::use_default_mask),
    define_scenario!("slots-random-kills", processes::kill_at_random_instants, configure: slots::configure_mixed_load),
    define_scenario!("slots-power-loss", disks::cut_power_at_random_instants, quick_load: HEAVY, configure: slots::configure_mixed_load_on_simulated_disks),
    define_scenario!("power-loss", disks::cut_power_after_acknowledgement, quick_load: HEAVY, configure: Setup::use_simulated_disks),
    define_scenario!("bit-flips-running", corruption::flip_bits_while_running, quick_load: NORMAL, configure: corruption::configure_setup),
    define_scenario!("bit-flips-stopped", corruption::flip_bits_while_stopped, configure: corruption::configure_setup),
    define_scenario!("encoded-bit-flips-running", corruption::flip_bits_while_running, loads: &[Load::Normal], configure: |setup| { corruption::configure_setup(setup); setup.use_encoded_deltas() }),
    define_scenario!("encoded-bit-flips-stopped", corruption::flip_bits_while_stopped, loads: &[Load::Normal], configure: |setup| { corruption::configure_setup(setup); setup.use_encoded_deltas() }),
    define_scenario!("bit-flips-behind-cache", scrub::flip_bits_behind_cache, loads: &[Load::Normal], configure: scrub::configure_setup),
    define_scenario!("bit-flips-packed", scrub::flip_packed_bits, quick_load: HEAVY, configure: scrub::configure_packed_payloads),
    define_scenario!("checkpoint-payloads", snapshot_payloads::retract_snapshotted_pushes, loads: &[Load::Normal], configure: snapshot_payloads::configure_setup),
    define_scenario!("checkpoints", snapshots::damage_snapshots, configure: snapshots::configure_setup),
    define_scenario!("unavailable-payload", lost_payloads::publish_without_unavailable_payload, quick_load: NORMAL, configure: lost_payloads::configure_frequent_scrubs),
    define_scenario!("lost-base", lost_payloads::retract_without_base, loads: &[Load::Normal], quick_load: NORMAL, configure: lost_payloads::configure_frequent_scrubs),
    define_scenario!("gap-slow-link", gaps::join_over_slow_link, loads: &[Load::Normal], configure: gaps::configure_setup),
    define_scenario!("gap-full-disk", gaps::restart_with_full_disk, loads: &[Load::Normal], configure: gaps::configure_simulated_disks),
    define_scenario!("gap-promotion", gaps::restart_during_promotion, loads: &[Load::Normal], configure: gaps::configure_setup),
    define_scenario!("gap-restore", gaps::restore_evicted_pool, loads: &[Load::Normal], quick_load: NORMAL, configure: gaps::configure_setup),
    define_scenario!("gap-retraction", gaps::retract_missing_replacement, loads: &[Load::Normal], quick_load: NORMAL, configure: gaps::configure_setup),
    define_scenario!("gap-rollback", gaps::roll_back_twice, loads: &[Load::Normal], quick_load: NORMAL, configure: gaps::configure_setup),
    define_scenario!("kill-after-publication", lost_payloads::restart_without_replicas, loads: &[Load::Normal], quick_load: NORMAL),
    define_scenario!("truncated-payloads", lost_payloads::truncate_files_of_stopped_node, loads: &[Load::Normal], quick_load: NORMAL),
    define_scenario!("newer-pool", unmergeable_pools::stop_pools_of_newer_release, loads: &[Load::Normal], quick_load: NORMAL),
    define_scenario!("slots-sole-survivor", slots::restore_slots_from_one_survivor, quick_load: NORMAL, configure: slots::configure_three_nodes),
    define_scenario!("slots-across-partition", slot_conflicts::write_on_both_sides, quick_load: NORMAL, configure: slots::configure_reversible_load),
    define_scenario!("slot-weights", slot_conflicts::change_weight_on_both_sides, loads: &[Load::Normal]),
    define_scenario!("governance", governance::govern_pools, loads: &[Load::Normal], quick_load: NORMAL),
    define_scenario!("purge-forked-pool", governance::purge_forked_pool, loads: &[Load::Normal]),
    define_scenario!("slot-eviction", slot_conflicts::evict_replaced, quick_load: NORMAL, configure: slot_conflicts::configure_short_retention),
    define_scenario!("slot-order", slots::write_in_sequence, quick_load: NORMAL, configure: slots::configure_reversible_load),
    define_scenario!("lost-replacement", slots::repair_lost_replacement, loads: &[Load::Normal], configure: slots::configure_reversible_load),
    define_scenario!("withheld-replacement", slots::withhold_replacement, configure: slots::configure_reversible_load),
    define_scenario!("rollback", slots::roll_back, quick_load: NORMAL, configure: slots::configure_reversible_load),
    define_scenario!("channel-moves", channels::move_channel, quick_load: NORMAL, configure: slots::configure_reversible_load),
    define_scenario!("channel-silent-peers", channels::promote_with_silent_peers, loads: &[Load::Normal], configure: |setup| setup.cluster.region_count = 2),
    define_scenario!("replicas-destroyed", replicas::destroy_two_replicas, quick_load: NORMAL),
    define_scenario!("sole-survivor", replicas::restore_from_one_survivor, quick_load: HEAVY, configure: Setup::use_three_nodes),
    define_scenario!("rotating-survivor", replicas::rotate_survivor, quick_load: NORMAL, configure: Setup::use_three_nodes),
    define_scenario!("pin-restart-all", pins::pull_pin_after_restart, quick_load: NORMAL),
    define_scenario!("pin-across-partition", pins::pin_across_partition, quick_load: NORMAL),
    define_scenario!("pin-sole-survivor", replicas::restore_pin_from_one_survivor, configure: Setup::use_three_nodes),
    define_scenario!("admin-sole-survivor", administration::restore_settings_from_one_survivor, configure: Setup::use_three_nodes),
    define_scenario!("admin-old-disk", administration::restore_old_settings),
    define_scenario!("conflicts-across-partition", conflicts::write_on_both_sides),
    define_scenario!("deletion-across-partition", deletion::delete_pools_on_one_side, quick_load: NORMAL),
    define_scenario!("files-across-partition", deletion::store_files_on_both_sides, loads: &[Load::Normal], quick_load: NORMAL),
    define_scenario!("read-own-writes", waiting::read_own_writes),
    define_scenario!("replace-without-gap", waiting::replace_without_gap),
    define_scenario!("cloned-disk", admission::clone_disk, quick_load: NORMAL, configure: admission::configure_clone),
    define_scenario!("old-disk", retractions::restore_old_disks, quick_load: NORMAL, configure: Setup::use_large_set),
    define_scenario!("retry-across-partition", retractions::retry_across_partition, quick_load: NORMAL),
    define_scenario!("retracted-files", retractions::delete_retracted_files, configure: Setup::use_large_set),
    define_scenario!("region-traffic", traffic::measure_region_ingress, loads: &[Load::Normal], configure: traffic::configure_setup),
    define_scenario!("default-listeners", admission::listen_on_loopback_by_default, loads: &[Load::Normal], quick_load: NORMAL),
    define_scenario!("kill", processes::kill_nodes),
    define_scenario!("restart", processes::restart_each_node),
    define_scenario!("restart-all", processes::restart_all_nodes, configure: Setup::use_large_set),
    define_scenario!("wiped-disk", replicas::wipe_disks),
    define_scenario!("wrong-model-once", divergence::compute_one_wrong_model, needs_defective_build: true, configure: divergence::configure_setup),
    define_scenario!("wrong-key", admission::reject_wrong_key, loads: &[Load::Normal], quick_load: NORMAL),
    define_scenario!("wrong-protocol-version", admission::reject_wrong_version, loads: &[Load::Normal], needs_defective_build: true),
];

pub fn find_scenario(name: &str) -> Result<&'static Scenario, String> {
    let scenario = SCENARIOS.iter().find(|scenario| scenario.name == name);
    scenario.ok_or_else(|| {
        let names: Vec<_> = SCENARIOS.iter().map(|scenario| scenario.name).collect();
        format!("expected one of {}", names.join(", "))
    })
}
