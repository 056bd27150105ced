//! The text form of a report. The headline figures are on the last lines.

use std::fmt::{self, Formatter};

use super::{NodeResources, Outcome, Phase, Report, Stages, Summary, TimedKind, write_table};
use crate::record::MERGE_SOURCES;

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", self.checks)?;
        self.write_conditions(formatter)?;
        self.write_resources(formatter)?;
        self.write_costs(formatter)?;
        write_table::write_slowest_writes(formatter, &self.writes)?;
        write_table::write_minutes(formatter, &self.writes)?;
        self.write_headline(formatter)
    }
}

impl Report {
    fn write_conditions(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let workload = &self.workload;
        let load = match workload.serial_write_count {
            0 => format!(
                "{} writes a minute for {:?}",
                workload.writes_per_minute, workload.duration
            ),
            count => format!("{count} writes, one at a time"),
        };
        writeln!(
            formatter,
            "seed {}: {} nodes, {}, {} byte model, {load}, {} history records",
            workload.seed,
            self.node_count,
            workload.recipe.strategy,
            workload.compute_model_size(),
            workload.history_records
        )?;
        for (label, nodes) in [
            ("down at the end", &self.down_nodes),
            ("lost with their machines", &self.lost_nodes),
            ("slowed and not timed", &self.slowed_nodes),
        ] {
            if !nodes.is_empty() {
                writeln!(formatter, "nodes {label}: {} {nodes:?}", nodes.len())?;
            }
        }
        if let Some((min, max)) = self.live_count_range {
            writeln!(formatter, "live contributions: {min} to {max}")?;
        }
        if let Some(rate) = self.history_writes_per_second {
            writeln!(formatter, "history preload: {rate:.0} writes/s")?;
        }
        writeln!(formatter, "responses: {:?}", self.response_counts)?;
        writeln!(formatter, "driver lag (s): {}", self.driver_lag)?;
        writeln!(
            formatter,
            "download (s): {}; {} failed",
            self.download, self.failed_download_count
        )?;
        if self.clock_error_seconds > 0.0 {
            writeln!(formatter, "clock error bound (s): {:.3}", self.clock_error_seconds)?;
        }
        let Some(model) = &self.floor_model else {
            return writeln!(
                formatter,
                "no floor: no probe of a machine and of a link within a region"
            );
        };
        writeln!(
            formatter,
            "measured GB/s with {} cores: link {:.3} (slowest {:.3}), hash {:.2}, memory {:.2}, write {:.2}, synced write {:.2}",
            model.machine.core_count,
            model.link / 1e9,
            model.slowest_link / 1e9,
            model.machine.hash / 1e9,
            model.machine.memory_read / 1e9,
            model.machine.page_cache_write / 1e9,
            model.machine.synced_write / 1e9
        )
    }

    fn write_resources(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let summarize = |get: fn(&NodeResources) -> Option<f64>| -> Summary {
            self.nodes.iter().filter_map(get).collect()
        };
        let cpu = summarize(|node| Some(100.0 * node.cpu_seconds? / node.seconds));
        let memory = summarize(|node| Some(node.peak_private_bytes? as f64 / 1e6));
        let control = summarize(|node| Some(node.control_bytes_sent as f64 / 1e3 / node.seconds));
        let payload = summarize(|node| Some(node.payload_bytes_sent as f64 / 1e6));
        writeln!(formatter, "node CPU (% of a core): {cpu}")?;
        writeln!(formatter, "node peak private memory (MB): {memory}")?;
        let resident =
            summarize(|node| Some(node.peak_resident_bytes? as f64 / f64::from(1 << 20)));
        writeln!(formatter, "node peak resident memory (MiB): {resident}")?;
        writeln!(formatter, "node control traffic sent (KB/s): {control}")?;
        writeln!(formatter, "node payload traffic sent (MB): {payload}")?;
        let stored = summarize(|node| Some(node.stored_size? as f64 / 1e6));
        writeln!(formatter, "node data directory at the end (MB): {stored}")?;
        let received: u64 = self.nodes.iter().map(|node| node.payload_bytes_received).sum();
        let pushed: u64 = self.writes.iter().map(|write| write.size).sum();
        // The entry node receives a payload from its client, which the counters leave out.
        let needed = pushed * (self.node_count as u64).saturating_sub(1);
        if needed > 0 {
            let (megabytes, ratio) = (received as f64 / 1e6, received as f64 / needed as f64);
            writeln!(
                formatter,
                "payload bytes between nodes: {megabytes:.1} MB, {ratio:.3} times the minimum"
            )?;
        }
        Ok(())
    }

    /// Divides each node's totals by the count of timed writes, so they include the idle node's share.
    fn write_costs(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let mut write_cost = |name: &str, get: &dyn Fn(&NodeResources) -> Option<f64>| {
            let costs = self.nodes.iter().filter_map(get).map(|sum| sum / self.writes.len() as f64);
            match costs.filter(|cost| cost.is_finite()).collect() {
                Summary { count: 0, .. } => Ok(()),
                summary => writeln!(formatter, "per write and node, {name}: {summary}"),
            }
        };
        write_cost("CPU (s)", &|node| node.cpu_seconds)?;
        write_cost("disk reads (MB)", &|node| Some(node.disk_read_bytes? as f64 / 1e6))?;
        write_cost("disk writes (MB)", &|node| Some(node.disk_written_bytes? as f64 / 1e6))?;
        write_cost("network in (MB)", &|node| Some(node.payload_bytes_received as f64 / 1e6))?;
        for (index, source) in MERGE_SOURCES.into_iter().enumerate() {
            let name = format!("model bytes {source} (MB)");
            write_cost(&name, &|node| Some(node.merged_bytes?[index] as f64 / 1e6))?;
        }
        Ok(())
    }

    fn write_stages(
        &self,
        formatter: &mut Formatter<'_>,
        name: &str,
        kind: TimedKind,
    ) -> fmt::Result {
        for (group, is_overlapping) in [("isolated", false), ("overlapping", true)] {
            let writes = self.writes.iter().filter(|write| write.kind == kind);
            let writes = writes.filter(|write| (write.overlap_count > 0) == is_overlapping);
            let durations: Vec<_> =
                writes.filter_map(|w| Some(w.stages?.list_durations())).collect();
            if durations.is_empty() {
                continue;
            }
            let means = Stages::NAMES.iter().enumerate().map(|(index, stage)| {
                let sum: f64 = durations.iter().map(|stages| stages[index]).sum();
                format!("{stage} {:.2}", sum / durations.len() as f64)
            });
            let (count, means) = (durations.len(), means.collect::<Vec<_>>().join(", "));
            writeln!(
                formatter,
                "{name} on the slowest node, mean of {count} {group} (s): {means}"
            )?;
        }
        Ok(())
    }

    fn write_headline(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let retractions = ("retraction", TimedKind::Retraction, &self.retractions);
        let rollbacks = ("rollback", TimedKind::Rollback, &self.rollbacks);
        let kinds = match self.workload.slot_count {
            _ if self.workload.model_shape.is_some() => &[
                ("adapter", TimedKind::Adapter, &self.adapters),
                ("checkpoint", TimedKind::Checkpoint, &self.checkpoints),
                rollbacks,
                retractions,
            ],
            0 => &[("push", TimedKind::Push, &self.pushes), retractions][..],
            _ => &[
                ("replacement", TimedKind::Replacement, &self.replacements),
                rollbacks,
                retractions,
            ],
        };
        for &(name, kind, report) in kinds {
            writeln!(formatter, "{name} acknowledgement (s): {}", report.acknowledgement)?;
            self.write_stages(formatter, name, kind)?;
            writeln!(
                formatter,
                "{name} time to 99% of the nodes (s): {}",
                report.time_to_p99_node
            )?;
            if self.writes.iter().any(|write| write.phase != Phase::Steady) {
                for (phase, summary) in &report.time_to_fleet_by_phase {
                    writeln!(formatter, "{name} in phase {phase:?} (s): {summary}")?;
                }
            }
            if report.time_to_fleet_with_failover != report.time_to_fleet {
                writeln!(
                    formatter,
                    "{name} with client failover (s): {}",
                    report.time_to_fleet_with_failover
                )?;
            }
            let bounded = self
                .writes
                .iter()
                .filter(|w| w.kind == kind && w.slowest.outcome != Outcome::Served);
            if let count @ 1.. = bounded.count() {
                writeln!(formatter, "{name} times that are lower bounds: {count}")?;
            }
        }
        write!(formatter, "{}", self.operations)?;
        write!(formatter, "convergence (s): {:.3}", self.convergence_seconds)?;
        match self.heal_floor_seconds {
            Some(floor) => writeln!(formatter, "; floor {floor:.3}")?,
            None => writeln!(formatter)?,
        }
        for (name, _, report) in kinds {
            writeln!(formatter, "{name} floor (s): {}", report.floor)?;
            if report.slowest_machine_bound != report.floor {
                writeln!(
                    formatter,
                    "{name} slowest-machine bound (s): {}",
                    report.slowest_machine_bound
                )?;
            }
        }
        writeln!(formatter, "violations: {}", self.checks.count_violations())?;
        for (name, _, report) in kinds {
            writeln!(formatter, "{name} time to fleet (s): {}", report.time_to_fleet)?;
        }
        self.breakdown.iter().try_for_each(|breakdown| write!(formatter, "{breakdown}"))?;
        self.slowdowns.iter().try_for_each(|slowdowns| write!(formatter, "{slowdowns}"))?;
        self.training.iter().try_for_each(|training| write!(formatter, "{training}"))
    }
}
