//! The text form of a report. The headline figures are on the last lines.

use std::fmt::{self, Formatter};

use super::{NodeResources, Outcome, Report, Stages, Summary, TimedKind};

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", self.checks)?;
        self.write_conditions(formatter)?;
        self.write_resources(formatter)?;
        self.write_headline(formatter)
    }
}

impl Report {
    fn write_conditions(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let workload = &self.workload;
        writeln!(
            formatter,
            "seed {}: {} nodes, {}, {} byte model, {} writes a minute for {:?}, {} history records",
            workload.seed,
            self.node_count,
            workload.recipe.strategy,
            workload.compute_model_size(),
            workload.writes_per_minute,
            workload.duration,
            workload.history_records
        )?;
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

    fn write_stages(
        &self,
        formatter: &mut Formatter<'_>,
        name: &str,
        kind: TimedKind,
    ) -> fmt::Result {
        let stages = || self.writes.iter().filter(|w| w.kind == kind).filter_map(|w| w.stages);
        let get_median = |get: fn(Stages) -> f64| stages().map(get).collect::<Summary>().p50;
        if stages().next().is_none() {
            return Ok(());
        }
        writeln!(
            formatter,
            "{name} slowest node, medians of {} writes that overlap no other (s): client {:.2}, \
             transfer {:.2} ({:.1} MB), verification {:.2}, merge {:.2}",
            stages().count(),
            get_median(|stages| stages.client),
            get_median(|stages| stages.transfer),
            get_median(|stages| stages.received_size as f64 / 1e6),
            get_median(|stages| stages.verification),
            get_median(|stages| stages.merge)
        )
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
            if self.workload.model_shape.is_some() {
                self.write_stages(formatter, name, kind)?;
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
        if self.rejoin.count > 0 {
            writeln!(formatter, "rejoin with an empty disk (s): {}", self.rejoin)?;
        }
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
        kinds.iter().try_for_each(|(name, _, report)| {
            writeln!(formatter, "{name} time to fleet (s): {}", report.time_to_fleet)
        })
    }
}
