//! The members that a node replaces as owners from the start of its merges.
//!
//! A suspect is still asked for its hashes, which keeps its sums current and shows its recovery. That
//! does not test its link, so one that is late again after its return stays a suspect for ever longer.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use super::{
    Cell, ShareOutcome, count_max_stragglers,
    tuning::{MIN_SUSPECT_LIMIT, SUSPECT_DURATIONS, SUSPECT_HISTORY_LIFETIME},
};

/// Returns how many late members a cell can replace in advance.
pub(super) fn count_max_suspects(member_count: usize) -> usize {
    MIN_SUSPECT_LIMIT.max(count_max_stragglers(member_count))
}

#[derive(Default)]
struct History {
    /// The merges in which it was late although it was no suspect.
    failure_count: usize,
    late_time: Duration,
}

#[derive(Default)]
pub struct Suspects {
    addresses: BTreeSet<Arc<str>>,
    histories: BTreeMap<Arc<str>, History>,
    /// The addresses of the cell at the last merge.
    members: BTreeSet<Arc<str>>,
}

impl Suspects {
    pub fn get_addresses(&self) -> &BTreeSet<Arc<str>> {
        &self.addresses
    }

    /// Call it before each merge. A member that has joined, restarted or resumed lacks current sums and
    /// probably payloads, so the merge does not wait to find it late.
    pub fn record_cell(&mut self, cell: &Cell) {
        let members = cell.get_members().iter().map(|member| member.address.clone()).collect();
        let previous = std::mem::replace(&mut self.members, members);
        let new_members = Vec::from_iter(self.members.difference(&previous));
        if !previous.is_empty() && new_members.len() <= count_max_suspects(self.members.len()) {
            for address in new_members {
                self.histories.entry(address.clone()).or_default();
                self.addresses.insert(address.clone());
            }
        }
    }

    pub fn record_outcome(&mut self, now: Duration, outcome: &ShareOutcome) {
        for address in &outcome.suspects {
            let history = self.histories.entry(address.clone()).or_default();
            history.failure_count += usize::from(self.addresses.insert(address.clone()));
            history.late_time = now;
        }
        let is_suspect = |address: &&Arc<str>| {
            let History { failure_count, late_time } = self.histories[*address];
            let duration = SUSPECT_DURATIONS[failure_count.clamp(1, SUSPECT_DURATIONS.len()) - 1];
            // The outvoted members do not count toward the limit.
            !outcome.outvoted.contains(*address)
                && (outcome.suspects.contains(*address) || now < late_time + duration)
        };
        let mut addresses = Vec::from_iter(self.addresses.iter().filter(is_suspect).cloned());
        addresses.sort_by_key(|address| {
            let History { failure_count, late_time } = self.histories[address];
            // A member that is late now precedes one that has recovered.
            Reverse((outcome.suspects.contains(address), failure_count, late_time))
        });
        addresses.truncate(outcome.suspect_limit);
        self.addresses = addresses.into_iter().chain(outcome.outvoted.iter().cloned()).collect();
        self.histories.retain(|_, history| now < history.late_time + SUSPECT_HISTORY_LIFETIME);
    }
}
