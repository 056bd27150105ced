//! Time to fleet of replacements and rollbacks, from the read of their heads.

use std::collections::HashMap;

use rayon::prelude::*;

use super::latency::{Outcome, TimedKind, TimedWrite, WriteTiming, measure_write};
use crate::{
    clock::{FOREVER, Micros},
    faults::FaultIndex,
    history::{History, Timed},
    record::{ShortHash, WriteKind},
    slots::{GuardedAction, GuardedWrite, timeline::SlotTimelines},
};

/// A request that may have taken effect.
struct Request<'a> {
    attempts: Vec<&'a Timed<GuardedWrite>>,
    first_acknowledged: Option<&'a Timed<GuardedWrite>>,
}

/// The contents of a slot that reflect a write, each with the time from which it does.
type ExpectedValues = Vec<(Option<ShortHash>, Micros)>;

/// Lists the value of `write`, and those of the writes that may supersede it.
fn list_expected_values(
    history: &History,
    slots: &SlotTimelines,
    requests: &[Request],
    slot: u32,
    start: Micros,
) -> ExpectedValues {
    let is_open = |request: &&Request| {
        request.first_acknowledged.map_or(FOREVER, Timed::<GuardedWrite>::get_end) > start
    };
    let get_value = |request: &Request| {
        let first = request.attempts.iter().find(|write| write.response.may_take_effect())?;
        Some((slots.get_effect(&first.action, slot)?, first.time))
    };
    // A write with an unknown outcome supersedes only if it ends after the start.
    let is_recent =
        |request: &&Request| request.attempts.iter().any(|write| write.get_end() > start);
    let mut values: ExpectedValues =
        requests.iter().filter(is_open).filter(is_recent).filter_map(get_value).collect();
    let retractions = history.writes.iter().filter(|write| {
        let is_listed =
            |&(id, _): &(Option<ShortHash>, _)| id == Some(write.get_contribution_id().into());
        write.kind == WriteKind::Retraction
            && write.get_end() > start
            && write.may_take_effect()
            && values.iter().any(is_listed)
    });
    values.extend(retractions.map(|write| (None, write.time)).collect::<Vec<_>>());
    values
}

/// Times each acknowledged push to a slot, and each rollback, that was first requested during the load.
pub fn measure_slot_writes(history: &History, faults: &FaultIndex) -> Vec<WriteTiming> {
    let slots = SlotTimelines::new(history);
    let mut attempts: HashMap<u64, Vec<_>> = HashMap::new();
    history.guarded_writes.iter().for_each(|w| attempts.entry(w.request_id).or_default().push(w));
    let requests = attempts.into_values().map(|attempts| {
        let acknowledged = attempts.iter().copied().filter(|w| w.response.is_acknowledged());
        Request { first_acknowledged: acknowledged.min_by_key(|write| write.get_end()), attempts }
    });
    let requests: Vec<_> = requests.collect();
    let measure = |request: &Request| {
        let (first, acknowledged) = (request.attempts[0], request.first_acknowledged?);
        let (kind, id, written_slots) = match &first.action {
            GuardedAction::Push(delta, _) => {
                let kind =
                    TimedKind::Replacement.refine_push(&history.run.workload, delta.get_key());
                (kind, delta.get_contribution_id(), vec![delta.slot])
            }
            GuardedAction::Rollback(version) => {
                (TimedKind::Rollback, version.set_digest, slots.list_slots())
            }
            _ => return None,
        };
        let start = first.get_command_start();
        let list_values =
            |slot| (slot, list_expected_values(history, &slots, &requests, slot, start));
        let expected: Vec<_> = written_slots.into_iter().map(list_values).collect();
        let find_slot_end = |node: usize, slot: u32, values: &ExpectedValues| {
            let changes = slots.get_changes(node, slot);
            let first_index =
                changes.partition_point(|change| change.time <= start).saturating_sub(1);
            // A push that the node serves next was not superseded by a concurrent write.
            let next_change = changes.iter().find(|change| change.time > start);
            if let Some(change) = next_change.filter(|change| change.get_value() == Some(id.into()))
            {
                return Some(change.time);
            }
            // A slot is empty before its first change, and has none if it was emptied unobserved.
            let first_time = changes.first().map_or(FOREVER, |change| change.time);
            let empty =
                values.iter().filter(|&&(id, time)| id.is_none() && time.max(start) < first_time);
            if let Some(time) = empty.map(|&(_, time)| time).min() {
                return Some(time);
            }
            (first_index..changes.len()).find_map(|index| {
                let end = changes.get(index + 1).map_or(FOREVER, |next| next.time);
                let matches = values
                    .iter()
                    .filter(|&&(id, time)| id == changes[index].get_value() && time < end);
                matches.map(|&(_, time)| time.max(changes[index].time)).min()
            })
        };
        let find_end = |node| {
            let mut ends = expected.iter().map(|(slot, values)| find_slot_end(node, *slot, values));
            ends.try_fold(start, |latest, end| Some(latest.max(end?)))
                .map(|end| (end, Outcome::Served))
        };
        let write = TimedWrite {
            kind,
            id,
            size: acknowledged.body_size,
            entry_node: acknowledged.node,
            first_start: start,
            start,
            acknowledgement: acknowledged.get_end(),
        };
        measure_write(history, faults, &write, find_end)
    };
    requests.par_iter().filter_map(measure).collect()
}
