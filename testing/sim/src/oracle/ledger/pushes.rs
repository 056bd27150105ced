//! The adds of one payload in the ledger, and which of them its retractions have observed.

use std::collections::BTreeSet;

use mergemesh_crdt::{Add, Record};

#[derive(Clone, Default)]
pub(super) struct PushLedger {
    /// The revision, the team and the id prefix of each add.
    adds: Vec<(u32, String, [u8; 8])>,
    observed_prefixes: BTreeSet<[u8; 8]>,
    retracted_revision: Option<u32>,
    /// The highest revision of a retraction that names no adds, and so spares none.
    unsparing_revision: Option<u32>,
}

impl PushLedger {
    pub fn apply_add(&mut self, record: &Record, add: &Add) {
        self.adds.push((add.revision, add.team.clone(), record.get_id_prefix()));
    }

    pub fn apply_retraction(&mut self, record: &Record, revision: u32) {
        self.retracted_revision = self.retracted_revision.max(Some(revision));
        match record.decode_retraction_details() {
            Some(details) => self.observed_prefixes.extend(details.observed_prefixes),
            None => self.unsparing_revision = self.unsparing_revision.max(Some(revision)),
        }
    }

    pub fn get_team(&self, add_prefix: &[u8; 8]) -> Option<&str> {
        self.adds.iter().find(|(.., prefix)| prefix == add_prefix).map(|(_, team, _)| &team[..])
    }

    pub fn has_spared_push(&self) -> bool {
        self.iter_spared_prefixes().next().is_some()
    }

    /// Iterates over the removed adds that are unobserved, and whose team has not resubmitted the payload.
    pub fn iter_spared_prefixes(&self) -> impl Iterator<Item = [u8; 8]> {
        let spared = self.adds.iter().filter(|(revision, team, prefix)| {
            let later = || self.adds.iter().filter(|(other, ..)| other > revision);
            (self.retracted_revision >= Some(*revision) || later().next().is_some())
                && self.unsparing_revision < Some(*revision)
                && !self.observed_prefixes.contains(prefix)
                && later().all(|(_, other, _)| other != team)
        });
        spared.map(|(.., prefix)| *prefix)
    }
}
