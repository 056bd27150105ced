use std::{cmp::Reverse, collections::BTreeMap};

use mergemesh_types::{BlobRef, Hash};

use crate::{Operation, Pin, Record, Repetition};

/// Keeps an unpin within one record.
const MAX_OBSERVED_TEAM_COUNT: usize = 512;

/// A superseded or unpinned repetition is forgotten after this many further revisions, so that an unpin can
/// name all others. Until then an unpin names it, since a node may lack the record that supersedes it.
const REPETITION_REVISION_COUNT: u32 = 128;

/// Keeps a repetition within one record. The next one supersedes the rest.
const MAX_SUPERSEDED_COUNT: usize = 128;

/// No team's name has it.
const REPETITION_SEPARATOR: char = '/';

/// Returns the name under which a [`Operation::RepeatPin`] counts as a team of its own.
pub fn format_repetition_name(team: &str, request_id: u64) -> String {
    format!("{team}{REPETITION_SEPARATOR}{request_id:016x}")
}

fn is_repetition_name(name: &str) -> bool {
    name.contains(REPETITION_SEPARATOR)
}

type ObservedTeams = (Vec<String>, Vec<(String, u32)>);

/// The name that pins a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PinOwner<'a> {
    Pin(&'a str),
    Channel(&'a str),
}

/// One pool's pins, as an observed-remove set whose element is (name, set digest) and whose tags
/// are revisions. So pins of one name that were made concurrently all keep their bytes.
///
/// An unpin spares the pins of teams that it has not observed. A concurrent pin of an observed team
/// cannot be told from a retry, so it is removed, unless it names its request. Such a pin is a
/// [`Repetition`], even the first, and counts as the pin of a further team.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PinSet {
    elements: BTreeMap<(String, Hash), PinElement>,
    /// How many live pins use each blob.
    reference_counts: BTreeMap<Hash, usize>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct PinElement {
    /// The earliest record of the highest revision, and a spared one before all others. That one
    /// has the revision after `unpin` here, so that no retry of an unpin removes it.
    pub pin: Option<(Record, Pin)>,
    /// The highest revision that was unpinned.
    pub unpin: Option<(u32, Record)>,
    /// The earliest unpin of each revision.
    unpins: BTreeMap<u32, Record>,
    /// By team, the earliest record of its highest revision.
    team_pins: BTreeMap<String, Option<(u32, Record)>>,
    /// The highest unpinned revision of each team. `None` stands for all of them.
    unpinned_revisions: BTreeMap<Option<String>, u32>,
    /// By the name of a repetition, its highest revision that another one has observed.
    superseded_revisions: BTreeMap<String, u32>,
}

impl PinElement {
    pub fn get_live(&self) -> Option<&Pin> {
        let (_, pin) = self.pin.as_ref()?;
        self.unpin.as_ref().is_none_or(|(revision, _)| *revision < pin.revision).then_some(pin)
    }

    /// Returns the lowest revision that has not been removed.
    pub fn get_open_revision(&self) -> u32 {
        let after_unpin = self.unpin.as_ref().map(|(revision, _)| revision.saturating_add(1));
        self.pin.as_ref().map(|(_, pin)| pin.revision).max(after_unpin).unwrap_or(0)
    }

    /// Returns the teams that an unpin of `revision` names after its operation, unless there are too
    /// many. The second list has those whose pins it removes only up to an earlier revision, with that one.
    pub fn list_observed_teams(&self, revision: u32) -> Option<ObservedTeams> {
        let (mut teams, mut earlier_teams) = (Vec::new(), Vec::new());
        let has_repetitions = self.team_pins.keys().any(|name| is_repetition_name(name));
        for (team, pin) in self.team_pins.iter().map(|(team, pin)| (team.clone(), pin)) {
            // A repetition has taken the revision that a concurrent repin of the team may have.
            let observed = pin.as_ref().filter(|_| has_repetitions && !is_repetition_name(&team));
            let earlier = self.get_removal_revision(&team).or(observed.map(|(it, _)| *it));
            match earlier.filter(|earlier| *earlier < revision) {
                Some(earlier) => earlier_teams.push((team, earlier)),
                None => teams.push(team),
            }
        }
        (self.team_pins.len() <= MAX_OBSERVED_TEAM_COUNT).then_some((teams, earlier_teams))
    }

    /// Returns a repetition for the next revision. It supersedes the live ones that no other supersedes,
    /// except for the earliest, whose team and time are listed.
    pub fn create_repetition(&self, request_id: u64) -> Repetition {
        let earliest = self.find_earliest_live_record().map(|(_, record)| record);
        let superseded = self.iter_repetitions().filter(|(name, revision)| {
            !self.is_obsolete(name, *revision) && self.get_team_record(name) != earliest
        });
        let superseded = superseded.map(|(name, revision)| (name.clone(), revision));
        let superseded = superseded.take(MAX_SUPERSEDED_COUNT).collect();
        Repetition { request_id, raises_revision: true, superseded }
    }

    /// Iterates over the records of the live repetitions that no other supersedes.
    pub fn iter_current_repetitions(&self) -> impl Iterator<Item = &Record> {
        let current = self.iter_repetitions().filter(|(name, it)| !self.is_obsolete(name, *it));
        current.filter_map(|(name, _)| self.get_team_record(name))
    }

    /// Iterates over the names and revisions of the repetitions.
    fn iter_repetitions(&self) -> impl Iterator<Item = (&String, u32)> {
        let repetitions = self.team_pins.iter().filter(|(name, _)| is_repetition_name(name));
        repetitions.filter_map(|(name, pin)| Some((name, pin.as_ref()?.0)))
    }

    /// Returns whether a later repetition or an unpin has observed the repetition `name`.
    fn is_obsolete(&self, name: &str, revision: u32) -> bool {
        self.superseded_revisions.get(name) >= Some(&revision)
            || !self.is_team_pin_live(name, revision)
    }

    /// Returns the revision of the unpin that has removed the team's last pin.
    pub fn get_removal_revision(&self, team: &str) -> Option<u32> {
        let (revision, _) = self.team_pins.get(team)?.as_ref()?;
        self.get_unpinned_revision(team).filter(|unpinned| unpinned >= revision)
    }

    /// Returns the record of the team's pin, unless an unpin has removed it.
    pub fn get_team_record(&self, team: &str) -> Option<&Record> {
        let (revision, record) = self.team_pins.get(team)?.as_ref()?;
        self.is_team_pin_live(team, *revision).then_some(record)
    }

    /// Returns the earliest of the teams' live pins, and its team.
    pub fn find_earliest_live_record(&self) -> Option<(&str, &Record)> {
        let teams = self.team_pins.keys();
        let records = teams.filter_map(|team| Some((team.as_str(), self.get_team_record(team)?)));
        let (name, record) = records.min_by_key(|(_, record)| record.get_sort_key())?;
        Some((name.split(REPETITION_SEPARATOR).next()?, record))
    }

    /// Returns whether the first unpin of the live pin that `record` repeats has not observed `record`.
    pub fn has_concurrent_unpin(&self, record: &Record, pin: &Pin) -> bool {
        let (name, min_revision) = match record.decode_repetition() {
            Some(it) => (
                format_repetition_name(&pin.team, it.request_id),
                pin.revision.saturating_sub(it.raises_revision.into()),
            ),
            None => (pin.team.clone(), pin.revision),
        };
        // A later unpin does not name a repetition that it has observed and forgotten.
        let revisions = min_revision..pin.revision.saturating_add(REPETITION_REVISION_COUNT);
        self.unpins.range(revisions).next().is_some_and(|(revision, unpin)| {
            let earlier_teams = unpin.decode_earlier_unpinned_teams();
            let is_named = unpin.decode_unpinned_teams().is_none_or(|it| it.contains(&name))
                || earlier_teams.iter().any(|(team, it)| *team == name && *it >= pin.revision);
            *revision < pin.revision || !is_named
        })
    }

    fn get_unpinned_revision(&self, team: &str) -> Option<u32> {
        let unpinned = [None, Some(team.to_owned())].map(|it| self.unpinned_revisions.get(&it));
        unpinned.into_iter().flatten().max().copied()
    }

    fn is_team_pin_live(&self, team: &str, revision: u32) -> bool {
        self.get_unpinned_revision(team) < Some(revision)
    }

    pub(crate) fn apply_pin(&mut self, record: &Record, pin: Pin) {
        let mut name = pin.team;
        if let Some(Repetition { request_id, superseded, .. }) = record.decode_repetition() {
            name = format_repetition_name(&name, request_id);
            for (other_name, revision) in superseded {
                let superseded_revision = self.superseded_revisions.entry(other_name).or_default();
                *superseded_revision = revision.max(*superseded_revision);
            }
        }
        record.replace_if_prevailing(pin.revision, self.team_pins.entry(name).or_default());
        self.select_pin();
    }

    pub(crate) fn apply_unpin(&mut self, record: &Record, revision: u32) {
        record.replace_if_prevailing(revision, &mut self.unpin);
        let earliest = self.unpins.entry(revision).or_insert_with(|| record.clone());
        if record.get_sort_key() < earliest.get_sort_key() {
            *earliest = record.clone();
        }
        let teams = (record.decode_unpinned_teams())
            .map_or(vec![None], |teams| teams.into_iter().map(Some).collect());
        let earlier_teams = record.decode_earlier_unpinned_teams().into_iter();
        let teams = (teams.into_iter().map(|team| (team, revision)))
            .chain(earlier_teams.map(|(team, earlier)| (Some(team), earlier.min(revision))));
        for (team, revision) in teams {
            let unpinned_revision = self.unpinned_revisions.entry(team).or_default();
            *unpinned_revision = revision.max(*unpinned_revision);
        }
        self.select_pin();
    }

    /// A repetition that no later record has observed stays, however old it is.
    fn forget_old_repetitions(&mut self) {
        let revisions = self.team_pins.values().chain([&self.unpin]).flatten().map(|(it, _)| *it);
        let min_revision = revisions.max().unwrap_or(0).saturating_sub(REPETITION_REVISION_COUNT);
        let old = (self.iter_repetitions()).filter(|(name, revision)| {
            *revision < min_revision && self.is_obsolete(name, *revision)
        });
        for name in Vec::from_iter(old.map(|(name, _)| name.clone())) {
            self.team_pins.remove(&name);
        }
    }

    fn select_pin(&mut self) {
        self.forget_old_repetitions();
        let candidates = self.team_pins.iter().filter_map(|(team, pin)| {
            let (revision, record) = pin.as_ref()?;
            Some((self.is_team_pin_live(team, *revision), *revision, record))
        });
        let selected = candidates.max_by_key(|(is_live, revision, it)| {
            (*is_live, *revision, Reverse(it.get_sort_key()))
        });
        let unpinned_revision = self.unpin.as_ref().map(|(revision, _)| *revision);
        self.pin = selected.and_then(|(is_live, revision, record)| {
            let Operation::Pin(pin) = record.decode_operation()? else { return None };
            let min_revision = unpinned_revision.map_or(0, |it| it.saturating_add(is_live.into()));
            let revision = revision.max(min_revision);
            Some((record.clone(), Pin { revision, ..pin }))
        });
    }
}

impl PinSet {
    /// Returns the blobs that the element needed before and after `update`.
    pub(crate) fn update_element(
        &mut self,
        key: (String, Hash),
        update: impl FnOnce(&mut PinElement),
    ) -> [Option<[BlobRef; 2]>; 2] {
        let element = self.elements.entry(key).or_default();
        let before = element.get_live().map(Pin::get_blobs);
        update(element);
        let after = element.get_live().map(Pin::get_blobs);
        for blob in after.iter().flatten() {
            *self.reference_counts.entry(blob.hash).or_default() += 1;
        }
        for blob in before.iter().flatten() {
            match self.reference_counts.get_mut(&blob.hash) {
                Some(count @ 2..) => *count -= 1,
                _ => drop(self.reference_counts.remove(&blob.hash)),
            }
        }
        [before, after]
    }

    pub fn get_element(&self, name: &str, set_digest: Hash) -> Option<&PinElement> {
        self.elements.get(&(name.to_owned(), set_digest))
    }

    /// Iterates over the elements of one name, live or not.
    pub fn iter_named(&self, name: &str) -> impl Iterator<Item = &PinElement> + use<'_> {
        let range = (name.to_owned(), Hash([0; 32]))..=(name.to_owned(), Hash([255; 32]));
        self.elements.range(range).map(|(_, element)| element)
    }

    /// Returns a hash that every pin and unpin of `name` changes, or zero for a name without one.
    pub fn compute_head(&self, name: &str) -> Hash {
        let states = Vec::from_iter(self.iter_named(name).filter_map(|element| {
            let (_, pin) = element.pin.as_ref()?;
            Some((pin.set_digest, pin.revision, element.get_live().is_some()))
        }));
        let bytes = postcard::to_stdvec(&states).expect("a pin's state is serializable");
        if states.is_empty() { Hash::default() } else { Hash::hash_bytes(&bytes) }
    }

    /// Iterates in (name, set digest) order.
    pub fn iter_elements(&self) -> impl Iterator<Item = &PinElement> {
        self.elements.values()
    }

    pub fn iter_live(&self) -> impl Iterator<Item = &Pin> {
        self.iter_elements().filter_map(PinElement::get_live)
    }

    pub(crate) fn iter_live_records(&self) -> impl Iterator<Item = (&Record, &Pin)> {
        self.iter_elements()
            .filter_map(|element| Some((&element.pin.as_ref()?.0, element.get_live()?)))
    }

    pub fn is_referenced(&self, blob_hash: &Hash) -> bool {
        self.reference_counts.contains_key(blob_hash)
    }
}
