//! The parts of the text report that show single writes.

use std::fmt::{self, Formatter};

use super::{Stages, Summary, WriteTiming};

const ROW_LIMIT: usize = 24;

/// Writes a row for each of the slowest traced writes, in the order of their starts.
pub fn write_slowest_writes(formatter: &mut Formatter<'_>, writes: &[WriteTiming]) -> fmt::Result {
    let mut rows: Vec<_> = writes.iter().filter_map(|write| Some((write, write.stages?))).collect();
    if rows.is_empty() {
        return Ok(());
    }
    rows.sort_by(|a, b| b.0.slowest.seconds.total_cmp(&a.0.slowest.seconds));
    rows.truncate(ROW_LIMIT);
    rows.sort_by(|a, b| a.0.start_seconds.total_cmp(&b.0.start_seconds));
    let times = ["acknowledged", "median", "99%", "fleet"];
    let columns: Vec<_> =
        times.into_iter().chain(Stages::NAMES).map(|n| format!("{n:>6}")).collect();
    writeln!(
        formatter,
        "the slowest {} writes, with the stages of their last node (s):",
        rows.len()
    )?;
    writeln!(
        formatter,
        "  start kind            MB overlaps entry  last {} stolen",
        columns.join(" ")
    )?;
    for (write, stages) in rows {
        let (kind, megabytes) = (format!("{:?}", write.kind), write.size as f64 / 1e6);
        write!(
            formatter,
            "{:7.1} {kind:<11} {megabytes:6.1} {:8} {:5} {:5}",
            write.start_seconds, write.overlap_count, write.entry_node, write.slowest.node
        )?;
        let times = [
            write.acknowledgement_seconds,
            write.median_node_seconds,
            write.p99_node_seconds,
            write.slowest.seconds,
        ];
        for (seconds, column) in times.into_iter().chain(stages.list_durations()).zip(&columns) {
            write!(formatter, " {seconds:0$.2}", column.len())?;
        }
        match write.stolen_share {
            Some(share) => writeln!(formatter, " {:5.0}%", 100.0 * share)?,
            None => writeln!(formatter)?,
        }
    }
    Ok(())
}

/// Writes the median and the maximum of each minute, which show whether the fleet keeps up.
pub fn write_minutes(formatter: &mut Formatter<'_>, writes: &[WriteTiming]) -> fmt::Result {
    let get_minute = |write: &WriteTiming| (write.start_seconds / 60.0) as u32 + 1;
    let minutes = writes.chunk_by(|a, b| get_minute(a) == get_minute(b)).map(|writes| {
        let Summary { p50, max, .. } = writes.iter().map(|write| write.slowest.seconds).collect();
        format!("{}: {p50:.2}/{max:.2}", get_minute(&writes[0]))
    });
    let minutes: Vec<_> = minutes.collect();
    if minutes.len() > 2 {
        writeln!(formatter, "all writes by minute, p50/max (s): {}", minutes.join(", "))?;
    }
    Ok(())
}
