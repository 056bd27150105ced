//! A rolling upgrade, in which nodes also go back, and its finalization.
//!
//! A node of the previous release runs this release's state machine, but all its links have wire 6
//! and its member entry says so.

use std::{collections::BTreeSet, sync::Arc};

use mergemesh_crdt::{FleetFact, Operation, Record};
use mergemesh_protocol::{
    MIN_PROTOCOL_VERSION, Message, PROTOCOL_VERSION, REPLICA_COUNT, Release, ReleaseReport,
    WriteRequest, is_finalization,
};
use mergemesh_types::Hash;
use rand::seq::IteratorRandom;

use super::Crash;
use crate::{Check, faults::UNKNOWN_RECORD_KIND, oracle::decode_fleet_id, world::World};

/// The previous release decodes the variant indexes below these.
const PREVIOUS_MESSAGE_KIND_COUNT: u8 = 36;
const PREVIOUS_RECORD_KIND_COUNT: u32 = 24;
const PREVIOUS_FLEET_FACT_COUNT: u32 = 4;
/// The kinds from this one on need a finalization by either release.
const FIRST_FINALIZED_RECORD_KIND: u32 = 18;
const DOWNGRADE_PROBABILITY: f64 = 0.15;
/// The other fleets come from an older release, and have never been finalized.
const PREVIOUS_FINALIZATION_PROBABILITY: f64 = 0.7;

fn encode_variant_index(value: &impl serde::Serialize) -> u32 {
    postcard::from_bytes(&postcard::to_stdvec(value).unwrap()).unwrap()
}

/// Returns whether only a fleet that this release has finalized may store `record`.
fn needs_current_release(record: &Record) -> bool {
    is_finalization(record)
        || record.decode_operation().is_some_and(|operation| match &operation {
            Operation::Fleet { fact, .. } => {
                encode_variant_index(fact) >= PREVIOUS_FLEET_FACT_COUNT
            }
            _ => encode_variant_index(&operation) >= PREVIOUS_RECORD_KIND_COUNT,
        })
}

#[derive(Default)]
pub(crate) struct Upgrade {
    /// The hosts on which the previous release is installed. It changes only while they are stopped.
    previous_nodes: BTreeSet<usize>,
    /// True from the start of the run until a finalization is sent.
    is_in_progress: bool,
    /// The ids of the fleets that new nodes have founded without knowing of the upgrade.
    new_fleet_ids: BTreeSet<Hash>,
    /// The records that the previous release has stored before those fleets existed.
    first_fleet_record_ids: BTreeSet<Hash>,
    /// Only the operator's union may give those records to a new fleet.
    pub has_requested_union: bool,
    has_stored_record: bool,
    /// Whether the operator still has to send the previous release's finalization.
    is_previous_finalization_due: bool,
    /// Whether it has been sent, so that the fleet may use that release's formats.
    has_previous_finalization: bool,
}

impl World {
    /// Must precede the start of the nodes.
    pub fn install_previous_release(&mut self) {
        self.upgrade.previous_nodes = self.list_nodes().collect();
        self.upgrade.is_in_progress = true;
    }

    pub fn start_upgrade(&mut self) {
        self.install_previous_release();
        self.upgrade.is_previous_finalization_due =
            self.draw_bool(PREVIOUS_FINALIZATION_PROBABILITY);
        self.schedule_upgrade_step();
    }

    /// Some runs end before the last step, and so converge with both releases.
    fn schedule_upgrade_step(&mut self) {
        let gap = self.draw_gap(self.scenario.duration / (3 * self.hosts.len() as u32));
        if self.now + gap < self.scenario.duration {
            self.schedule_task(gap, |world| {
                let node = world.draw_node();
                world.try_finalization(node);
                // The previous release cannot open the directories of a new fleet.
                let is_downgrade = world.upgrade.is_in_progress
                    && world.upgrade.new_fleet_ids.is_empty()
                    && world.draw_bool(DOWNGRADE_PROBABILITY);
                world.replace_release(is_downgrade);
                world.schedule_upgrade_step();
            });
        }
    }

    /// Takes one step toward the finalization of the fleet of `node`.
    pub fn advance_upgrade(&mut self, node: usize) {
        self.try_finalization(node);
        self.replace_release(false);
    }

    pub fn replace_release(&mut self, is_downgrade: bool) {
        let candidates = self.list_nodes().filter(|node| {
            self.hosts[*node].process.is_some()
                && self.upgrade.previous_nodes.contains(node) != is_downgrade
        });
        let Some(node) = candidates.choose(&mut self.rng) else { return };
        self.write_trace(Some(node), format_args!("replace release, is_downgrade: {is_downgrade}"));
        let downtime = self.draw_duration(0.01..2.0);
        self.crash_process(node, Crash { is_power_loss: false, downtime });
        match is_downgrade {
            true => self.upgrade.previous_nodes.insert(node),
            false => self.upgrade.previous_nodes.remove(&node),
        };
    }

    pub(super) fn mark_previous_release_directory(&mut self, node: usize) {
        self.hosts[node].disk.has_seen_previous_release |=
            self.upgrade.previous_nodes.contains(&node);
    }

    fn iter_previous_nodes(&self) -> impl Iterator<Item = usize> {
        self.upgrade.previous_nodes.iter().copied().filter(|node| !self.hosts[*node].is_destroyed)
    }

    /// Plans a finalization at `node`, which removes the members whose disks are gone or in another fleet.
    fn try_finalization(&mut self, node: usize) {
        let Some(core) = self.hosts[node].process.as_ref().map(|it| &it.core) else { return };
        if !core.is_caught_up() || core.is_finalized(PROTOCOL_VERSION) {
            return;
        }
        // The previous release's finalization accepts the answers of both releases.
        let is_previous = self.upgrade.is_previous_finalization_due
            && self.upgrade.previous_nodes.contains(&node);
        let answering = self.iter_processes().filter(|(peer, _)| {
            !self.network.is_blocked_either_way(node, *peer)
                && !self.are_in_separate_fleets(node, *peer)
        });
        let reports = Vec::from_iter(answering.map(|(peer, process)| ReleaseReport {
            release: if is_previous {
                Release::get_current()
            } else {
                self.get_link_release([peer; 2])
            },
            ..process.core.create_release_report()
        }));
        let count_disks = |node_id| {
            let peers = self.list_nodes().filter(|peer| {
                !self.hosts[*peer].is_destroyed && self.hosts[*peer].disk.node_id == node_id
            });
            peers.filter(|peer| !self.are_in_separate_fleets(node, *peer)).count()
        };
        let members = core.list_silent_members([].into_iter());
        let member_ids = BTreeSet::from_iter(members.iter().map(|it| it.identity.node_id));
        // A removal covers every silent copy of a directory, so it needs an answer from each remaining one.
        let count_answers =
            |node_id| reports.iter().filter(|it| it.identity.node_id == node_id).count();
        let silent = core.list_silent_members(reports.iter().map(|report| &report.identity));
        let silent_ids = BTreeSet::from_iter(silent.iter().map(|it| it.identity.node_id));
        let removed_ids = silent_ids.iter().filter(|id| count_disks(**id) == count_answers(**id));
        let removed_ids = Vec::from_iter(removed_ids.map(ToString::to_string));
        let facts = match core.plan_finalization(&reports, &removed_ids) {
            Ok(facts) => facts,
            Err(error) => {
                return self.write_trace(Some(node), format_args!("finalization: {error}"));
            }
        };
        if is_previous {
            return self.send_previous_finalization(node, facts);
        }
        // A clone that has started behind a partition may be unknown.
        let blocking_node = self.iter_previous_nodes().find(|peer| {
            let node_id = self.hosts[*peer].disk.node_id;
            let is_listed =
                members.iter().any(|it| it.identity == self.hosts[*peer].get_identity());
            member_ids.contains(&node_id) && count_disks(node_id) == 1
                || is_listed && !self.are_in_separate_fleets(node, *peer)
        });
        if let Some(peer) = blocking_node {
            let message = format!("node{node} would finalize while node{peer} is not upgraded");
            self.report_violation(Check::PreviousRelease, message);
        } else if self.iter_previous_nodes().next().is_none() && self.has_fleet_quorum(node) {
            self.upgrade.is_in_progress = false;
            self.report.finalization_count += 1;
            self.send_request(node, WriteRequest::AddFleetFacts(facts), 0);
        }
    }

    fn send_previous_finalization(&mut self, node: usize, mut facts: Vec<FleetFact>) {
        facts.retain(|fact| !matches!(fact, FleetFact::Finalized { .. }));
        facts.push(FleetFact::Finalized { wire_version: MIN_PROTOCOL_VERSION });
        self.upgrade.is_previous_finalization_due = false;
        self.upgrade.has_previous_finalization = true;
        self.send_request(node, WriteRequest::AddFleetFacts(facts), 0);
    }

    /// Returns whether the separate fleets have left the fleet of `node` enough disks for a write.
    pub fn has_fleet_quorum(&self, node: usize) -> bool {
        let peers = self.list_nodes().filter(|peer| {
            !self.hosts[*peer].is_destroyed && !self.are_in_separate_fleets(node, *peer)
        });
        BTreeSet::from_iter(peers.map(|peer| self.hosts[peer].disk.node_id)).len() >= REPLICA_COUNT
    }

    pub fn get_link_release(&self, nodes: [usize; 2]) -> Release {
        let is_previous = nodes.iter().any(|node| self.upgrade.previous_nodes.contains(node));
        if is_previous { Release::get_previous() } else { Release::get_current() }
    }

    /// Checks a message that `node` sends on a link with wire 6, and corrects its own member entry.
    pub(super) fn convert_to_previous_wire(&mut self, node: usize, message: &mut Message) {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        if bytes[0] >= PREVIOUS_MESSAGE_KIND_COUNT {
            let description = format!("node{node} sent {message:?} on a link with wire 6");
            self.report_violation(Check::PreviousRelease, description);
        } else if let Message::Members(members) = message
            && self.upgrade.previous_nodes.contains(&node)
        {
            let identity = self.hosts[node].get_identity();
            for member in members.iter_mut().filter(|member| member.identity == identity) {
                Arc::make_mut(member).wire_version = Release::get_previous().wire_version;
            }
        }
    }

    /// Checks the records that `node` is about to store.
    pub(super) fn check_record_kinds(&mut self, node: usize, records: &[Record]) {
        if !self.upgrade.is_in_progress {
            return;
        }
        self.check_separation_of_new_fleets(node, records);
        let is_first_write = !std::mem::replace(&mut self.upgrade.has_stored_record, true);
        let Some(record) = records.iter().find(|record| {
            let kind = postcard::from_bytes::<(u64, u32)>(record.as_bytes()).map_or(0, |it| it.1);
            let needs_finalization =
                kind >= FIRST_FINALIZED_RECORD_KIND && kind != UNKNOWN_RECORD_KIND;
            needs_current_release(record)
                || needs_finalization && !self.upgrade.has_previous_finalization
        }) else {
            return;
        };
        let fleet_ids = Vec::from_iter(records.iter().filter_map(decode_fleet_id));
        if is_first_write && self.iter_previous_nodes().next().is_none() {
            self.upgrade.is_in_progress = false;
        } else if !fleet_ids.is_empty() && self.is_isolated_from_upgrade(node) {
            self.upgrade.new_fleet_ids.extend(fleet_ids);
        } else if !self.is_in_new_fleet(node, &fleet_ids) {
            let message = format!("node{node} stores {record:?} before the finalization");
            self.report_violation(Check::PreviousRelease, message);
        }
    }

    /// A new fleet may store new record kinds, so it must not link to the fleet that is being upgraded.
    fn check_separation_of_new_fleets(&mut self, node: usize, records: &[Record]) {
        let mut record_ids = records.iter().map(Record::get_id);
        if self.upgrade.new_fleet_ids.is_empty() && self.upgrade.previous_nodes.contains(&node) {
            self.upgrade.first_fleet_record_ids.extend(record_ids);
        } else if !self.upgrade.has_requested_union
            && self.is_in_new_fleet(node, &[])
            && let Some(id) = record_ids.find(|id| self.upgrade.first_fleet_record_ids.contains(id))
        {
            let message = format!("node{node} stores {id:?} of the first fleet without a union");
            self.report_violation(Check::PreviousRelease, message);
        }
    }

    /// A chained file needs a finalization by either release.
    pub(super) fn check_chained_upload(&mut self, node: usize) {
        if self.upgrade.is_in_progress
            && !self.upgrade.has_previous_finalization
            && !self.is_in_new_fleet(node, &[])
        {
            let message = format!("node{node} accepts a chained upload before the finalization");
            self.report_violation(Check::PreviousRelease, message);
        }
    }

    /// Returns whether `node` has no record, and no way to learn of a directory that has seen the upgrade.
    fn is_isolated_from_upgrade(&self, node: usize) -> bool {
        !self.hosts[node].disk.log.has_durable_record()
            && !self.list_nodes().any(|other| {
                self.hosts[other].disk.has_seen_previous_release
                    && (other == node || self.must_know_node(node, other))
            })
    }

    /// `stored_ids` are the fleet ids that `node` is about to store.
    fn is_in_new_fleet(&self, node: usize, stored_ids: &[Hash]) -> bool {
        let process = self.hosts[node].process.as_ref();
        self.upgrade
            .new_fleet_ids
            .iter()
            .any(|id| stored_ids.contains(id) || process.is_some_and(|it| it.core.has_fleet_id(id)))
    }
}
