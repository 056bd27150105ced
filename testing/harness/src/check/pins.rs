//! Checks of pins, and of pulls by digest or by pin.

use std::collections::{BTreeSet, HashMap, HashSet};

use mergemesh_types::Hash;

use super::{Check, Checker, RECOVERY_MARGIN, format_time};
use crate::{
    clock::{Micros, SECOND},
    faults::{DownCause, Outage},
    history::Timed,
    record::{Response, ShortHash, WriteKind},
    timeline::ServedSet,
    versions::{PinWrite, Pull, PulledModel, Selector, TRUNCATED_MODEL},
};

/// Time for an acknowledged record to reach every connected node.
pub(super) const SPREAD_MARGIN: Micros = 2 * SECOND;

/// A digest that some pull concerns.
struct KnownVersion {
    members: BTreeSet<ShortHash>,
    /// The node and the time of each publication.
    publications: Vec<(usize, Micros)>,
}

pub(super) fn describe_pull(pull: &Timed<Pull>) -> String {
    let Pull { selector, node, result, .. } = &pull.value;
    format!(
        "the pull of {selector:?} from node {node} at {} gave {result:?}",
        format_time(pull.time)
    )
}

fn get_digest(pull: &Pull) -> Option<Hash> {
    match (&pull.result, &pull.selector) {
        (Ok(model), _) => Some(model.download.set_digest),
        (_, Selector::Digest(set_digest)) => Some(*set_digest),
        (_, Selector::Pin(_) | Selector::Channel(_)) => None,
    }
}

fn is_selected(pin: &PinWrite, selector: &Selector) -> bool {
    match selector {
        Selector::Digest(set_digest) => pin.set_digest == *set_digest,
        Selector::Pin(name) => pin.name == *name,
        Selector::Channel(_) => false,
    }
}

impl Checker<'_> {
    pub(super) fn check_pins(&self) {
        self.history.pin_writes.iter().for_each(|write| self.check_pin_response(write));
        let versions = self.index_pulled_versions();
        for pull in &self.history.pulls {
            let version = get_digest(pull).and_then(|digest| versions.get(&digest.into()));
            let is_missing = match &pull.result {
                Ok(model) => {
                    self.check_pulled_model(pull, model, version);
                    false
                }
                Err(response) => self.check_pull_error(pull, response, version),
            };
            if is_missing || pull.result.is_ok() {
                self.check_pin_is_kept(pull);
                version.inspect(|version| self.check_digest_is_found(pull, version));
            }
        }
    }

    fn index_pulled_versions(&self) -> HashMap<ShortHash, KnownVersion> {
        let pulled = self.history.pulls.iter().filter_map(|pull| get_digest(pull));
        let digests: HashSet<ShortHash> = pulled.map(Into::into).collect();
        let mut versions = HashMap::new();
        for (node, history) in self.history.nodes.iter().enumerate().filter(|_| !digests.is_empty())
        {
            let mut set = ServedSet::default();
            for version in &history.versions {
                set.apply_version(version, |_, _| ());
                if digests.contains(&version.set_digest) {
                    let create_version =
                        || KnownVersion { members: set.ids.clone(), publications: Vec::new() };
                    let known = versions.entry(version.set_digest).or_insert_with(create_version);
                    known.publications.push((node, version.time));
                }
            }
        }
        versions
    }

    fn check_pin_response(&self, write: &Timed<PinWrite>) {
        let describe = || format!("{:?} at {}", write.value, format_time(write.time));
        let is_documented = match &write.response {
            Response::Acknowledged { replicas, .. } => {
                let nodes: HashSet<_> =
                    replicas.iter().filter_map(|id| self.find_nodes(id).next()).collect();
                self.require(
                    Check::ThreeReplicas,
                    replicas.len() == 3 && nodes.len() == 3,
                    describe,
                );
                true
            }
            Response::Error { status, code, .. } => {
                let request = (write.node, write.time, write.time + write.duration);
                is_version_error(*status, code) || self.is_transient_error(request, &write.response)
            }
            response => !matches!(response, Response::Malformed(_)),
        };
        self.require(Check::DocumentedResponse, is_documented, describe);
    }

    /// Iterates over the pins, or the unpins, that may have taken effect before the pull ended.
    fn list_requested(
        &self,
        pull: &Timed<Pull>,
        is_unpin: bool,
    ) -> impl Iterator<Item = &Timed<PinWrite>> {
        let end = pull.time + pull.duration + self.tolerance;
        self.history.pin_writes.iter().filter(move |write| {
            write.is_unpin == is_unpin && write.time <= end && write.response.may_take_effect()
        })
    }

    /// Returns true if the pulled node must know of `write`. A killed node catches up before it answers.
    fn must_know(&self, write: &Timed<PinWrite>, pull: &Timed<Pull>) -> bool {
        let Response::Acknowledged { replicas, .. } = &write.response else { return false };
        let (start, end) = (pull.time - RECOVERY_MARGIN, pull.time + pull.duration);
        let intervals = self.faults.list_unreachable_intervals(write.node, pull.node);
        let fault_count = intervals.filter(|fault| fault.start <= end && fault.end > start).count();
        let outages = self.faults.get_outages(pull.node, start, end);
        // A pause that a kill ends leaves no stale process behind.
        let ends_with_restart = |outage: &&Outage| {
            let mut last_outages = self.faults.get_outages(pull.node, outage.end - 1, outage.end);
            outage.cause != DownCause::DiskLost
                && last_outages.any(|last| last.cause == DownCause::Killed)
        };
        let is_intact = |node| !self.faults.has_lost_disk(node, write.time, end);
        write.time + write.duration + SPREAD_MARGIN + self.tolerance < pull.time
            && fault_count == outages.filter(ends_with_restart).count()
            && replicas.iter().flat_map(|id| self.find_nodes(id)).any(is_intact)
    }

    fn list_unpins(&self, pin: &PinWrite, pull: &Timed<Pull>) -> Vec<&Timed<PinWrite>> {
        let unpins = self.list_requested(pull, true);
        unpins
            .filter(|unpin| (&unpin.name, unpin.set_digest) == (&pin.name, pin.set_digest))
            .collect()
    }

    fn check_pin_is_kept(&self, pull: &Timed<Pull>) {
        let is_kept = |pin: &Timed<PinWrite>| {
            is_selected(pin, &pull.selector)
                && self.must_know(pin, pull)
                && self.list_unpins(pin, pull).is_empty()
        };
        if self.list_requested(pull, false).any(is_kept) {
            self.require(Check::NoLostPin, pull.result.is_ok(), || describe_pull(pull));
        }
    }

    fn check_pulled_model(
        &self,
        pull: &Timed<Pull>,
        model: &PulledModel,
        version: Option<&KnownVersion>,
    ) {
        let (download, describe) = (&model.download, || describe_pull(pull));
        self.require(
            Check::DownloadMatchesHash,
            download.announced_hash == download.computed_hash,
            describe,
        );
        let end = pull.time + pull.duration;
        let pins: Vec<_> = (self.list_requested(pull, false))
            .filter(|pin| pin.set_digest == download.set_digest && is_selected(pin, &pull.selector))
            .collect();
        let is_requested_version = match pull.selector {
            Selector::Digest(set_digest) => set_digest == download.set_digest,
            Selector::Pin(_) => !pins.is_empty(),
            Selector::Channel(_) => self.may_be_promoted(download.set_digest.into(), end),
        };
        self.require(Check::PullMatchesVersion, is_requested_version, describe);
        let may_be_pinned = pins.iter().any(|pin| {
            !self.list_unpins(pin, pull).iter().any(|unpin| self.must_know(unpin, pull))
        });
        if matches!(pull.selector, Selector::Pin(_)) && is_requested_version {
            self.require(Check::UnpinIsFinal, may_be_pinned, describe);
        }

        let Some(version) = version else { return };
        if version
            .members
            .iter()
            .any(|id| self.replacement_times.get(id).is_some_and(|&time| time < pull.time))
        {
            self.require(Check::ReplacedIsRetained, true, describe);
        }
        let is_dropped = |id: &&ShortHash| {
            // A slot's contribution also leaves a node's versions without a retraction.
            if self.slots.get_slot(**id).is_some() {
                return self.has_stored_retraction(pull.node, **id, pull.time);
            }
            let changes = self.timelines[pull.node].get_changes(**id);
            changes
                .last()
                .is_some_and(|last| !last.is_added && last.time + self.tolerance < pull.time)
        };
        let dropped: Vec<_> = version.members.iter().filter(is_dropped).collect();
        if matches!(pull.selector, Selector::Digest(_)) && !dropped.is_empty() {
            let check =
                if pins.is_empty() { Check::RetractionIsFinal } else { Check::UnpinIsFinal };
            let is_kept = may_be_pinned || self.may_be_in_channel(download.set_digest.into(), pull);
            self.require(check, is_kept, describe);
        }
        let is_complete = if model.retracted.len() == model.retracted_count {
            dropped.iter().all(|id| model.retracted.contains(id))
        } else {
            dropped.len().max(model.retracted.len()) <= model.retracted_count
        };
        let is_correct =
            model.retracted.iter().all(|id| self.is_retracted_member(*id, version, pull));
        self.require(Check::RetractionsAreNamed, is_complete && is_correct, describe);
    }

    fn is_retracted_member(
        &self,
        id: ShortHash,
        version: &KnownVersion,
        pull: &Timed<Pull>,
    ) -> bool {
        version.members.contains(&id)
            && self.was_requested(WriteKind::Retraction, id, pull.time + pull.duration)
    }

    /// Returns true if the response says that the version does not exist or is gone.
    fn check_pull_error(
        &self,
        pull: &Timed<Pull>,
        response: &Response,
        version: Option<&KnownVersion>,
    ) -> bool {
        let describe = || describe_pull(pull);
        let Response::Error { status, code, message } = response else {
            let (node, end) = (pull.node, pull.time + pull.duration);
            let is_documented = match response {
                // A node ends the download of a corrupt file.
                Response::Interrupted(text) if text == TRUNCATED_MODEL => {
                    self.faults.is_down(node, pull.time, end)
                        || self.faults.has_disk_errors(node, 0, end)
                }
                response => !matches!(response, Response::Malformed(_)),
            };
            self.require(Check::DocumentedResponse, is_documented, describe);
            return false;
        };
        let request = (pull.node, pull.time, pull.time + pull.duration);
        let is_documented = match (status, code.as_str()) {
            (429, "overloaded") | (503, "catching_up") => true,
            (404, "pool_not_found") => self.may_lack_pool(request),
            (507, "disk_full") => self.may_lack_space(request),
            _ => is_version_error(*status, code),
        };
        self.require(Check::DocumentedResponse, is_documented, describe);
        if let Some(version) = version.filter(|_| code == "version_gone") {
            let words = message.split(|character: char| !character.is_ascii_hexdigit());
            let mut ids = words.filter_map(|word| word.parse::<Hash>().ok()).map(ShortHash::from);
            let is_gone = |id| {
                self.is_retracted_member(id, version, pull)
                    || version.members.contains(&id)
                        && self.may_be_evicted_by_replicas(id, pull.node, pull.time + pull.duration)
            };
            if self.history.guarded_writes.is_empty()
                || version.members.iter().copied().any(is_gone)
            {
                self.require(Check::RetractionsAreNamed, ids.any(is_gone), describe);
            } else {
                self.require(Check::ReplacedIsRetained, false, describe);
            }
        }
        matches!(&**code, "version_not_found" | "version_gone")
    }

    /// A digest is found if a node that published it has been up and reachable ever since.
    fn check_digest_is_found(&self, pull: &Timed<Pull>, version: &KnownVersion) {
        let end = pull.time + pull.duration;
        let is_reachable = |&(node, time): &(usize, Micros)| {
            let since = time.min(pull.time - RECOVERY_MARGIN);
            time + self.tolerance < pull.time
                && self.faults.get_reachable_until(pull.node, node, since) > end
                && !self.faults.is_down(pull.node, pull.time - RECOVERY_MARGIN, end)
        };
        if matches!(pull.selector, Selector::Digest(_))
            && version.publications.iter().any(is_reachable)
        {
            let is_unknown = matches!(&pull.result, Err(Response::Error { code, .. }) if code == "version_not_found");
            self.require(Check::DigestIsFound, !is_unknown, || describe_pull(pull));
        }
    }
}

fn is_version_error(status: u16, code: &str) -> bool {
    matches!((status, code), (404, "version_not_found") | (409, "conflict") | (410, "version_gone"))
}
