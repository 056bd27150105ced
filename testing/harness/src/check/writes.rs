//! Checks of acknowledgements, refusals and durability.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::{Check, Checker, RECOVERY_MARGIN, format_time};
use crate::{
    clock::{FOREVER, Micros, SECOND},
    history::Timed,
    record::{Response, ShortHash, Write, WriteKind},
};

/// The documented 5 s, plus time for the end of the body to leave the socket buffers.
const REFUSAL_LIMIT: Micros = REFUSAL_TIMEOUT + SECOND;
const REFUSAL_TIMEOUT: Micros = 5 * SECOND;
/// How far a fault's recorded start and end may be from the real ones.
const FAULT_MARGIN: Micros = SECOND;
/// A node ends an upload only when it is this far behind the minimum rate.
const UPLOAD_TIMEOUT: Micros = 60 * SECOND;

/// One request of any kind of write.
pub(super) struct Attempt<'a> {
    pub node: usize,
    pub start: Micros,
    pub upload_end: Micros,
    pub end: Micros,
    pub response: &'a Response,
    pub describe: &'a dyn Fn() -> String,
}

fn describe_write(write: &Timed<Write>) -> String {
    let (id, time) = (write.get_contribution_id(), format_time(write.time));
    let duration = format_time(write.duration);
    format!("{:?} of {id:.16} through node {} at {time} ({duration} s)", write.kind, write.node)
}

impl Checker<'_> {
    pub(super) fn check_writes(&self) {
        let mut push_starts: HashMap<ShortHash, Vec<Micros>> = HashMap::new();
        for write in self.history.writes.iter().filter(|write| write.kind == WriteKind::Push) {
            let starts = push_starts.entry(write.get_contribution_id().into()).or_default();
            starts.extend(write.may_take_effect().then_some(write.time));
        }
        // Surviving nodes almost always end with the same set.
        let is_served = self.list_survivors().any(|node| self.history.nodes[node].is_connected());
        let empty_set = BTreeSet::new();
        let get_final_set =
            |node: usize| if is_served { &self.timelines[node].final_set } else { &empty_set };
        let final_sets: HashMap<_, _> =
            self.list_survivors().map(|node| (get_final_set(node), node)).collect();
        for write in &self.history.writes {
            let id = write.get_contribution_id().into();
            self.check_response(write, push_starts.get(&id).map_or(&[], Vec::as_slice));
            self.check_attempt(&Attempt {
                node: write.node,
                start: write.time,
                upload_end: write.time + write.send_duration,
                end: write.get_end(),
                response: &write.response,
                describe: &|| describe_write(write),
            });
            let Response::Acknowledged { replicas, .. } = &write.response else { continue };
            let is_intact = |replica| {
                self.find_nodes(replica).all(|node| {
                    self.faults.is_survivor(node)
                        && !self.faults.has_lost_disk(node, write.get_end(), FOREVER)
                })
            };
            let is_push = write.kind == WriteKind::Push;
            let may_be_undone = is_push && self.contributions[&id].retraction.first_start < FOREVER;
            if !may_be_undone && replicas.iter().any(is_intact) {
                let wrong = final_sets.iter().find(|(set, _)| set.contains(&id) != is_push);
                self.require(Check::NoLostWrite, wrong.is_none(), || {
                    let node = wrong.map_or(0, |(_, &node)| node);
                    format!("node {node} ends without the acknowledged {}", describe_write(write))
                });
            }
        }
    }

    fn check_response(&self, write: &Timed<Write>, push_starts: &[Micros]) {
        let end = write.get_end();
        let request = (write.node, write.time, end);
        let is_documented = match &write.response {
            Response::Acknowledged { is_duplicate: true, .. } => {
                push_starts.iter().filter(|&&start| start <= end + self.tolerance).count() > 1
            }
            Response::Error { status, code, .. } => match (status, code.as_str(), write.kind) {
                (409, "retracted", WriteKind::Push) => self.was_requested(
                    WriteKind::Retraction,
                    write.get_contribution_id().into(),
                    end,
                ),
                (404, "not_observed", WriteKind::Retraction) => {
                    !self.must_know_contribution(write.get_contribution_id().into(), request)
                }
                (408, "request_timeout", WriteKind::Push) => write.duration >= UPLOAD_TIMEOUT,
                _ => self.is_transient_error(request, &write.response),
            },
            Response::Malformed(_) => false,
            Response::Acknowledged { .. } | Response::NotConnected | Response::Interrupted(_) => {
                true
            }
        };
        self.require(Check::DocumentedResponse, is_documented, || {
            format!("{} got {:?}", describe_write(write), write.response)
        });
    }

    pub(super) fn check_attempt(&self, write: &Attempt) {
        self.check_refusal_time(write);
        if let Response::Acknowledged { replicas, .. } = write.response {
            self.check_replicas(write, replicas);
        }
    }

    fn check_refusal_time(&self, write: &Attempt) {
        let (upload_end, end) = (write.upload_end, write.end);
        let deadline = upload_end + REFUSAL_LIMIT;
        if self.faults.is_down(write.node, write.start, end) {
            return;
        }
        if write.response.get_error_code() == Some("refused") {
            // Until the quorum is lost, the write may be waiting for slow replicas.
            let first_loss = self.faults.find_quorum_loss(write.node, upload_end, end);
            // If the quorum returns before the refusal is due, the write goes on until the next loss.
            let find_next_loss = |&loss: &Micros| {
                self.faults.find_next_quorum_loss(write.node, loss..loss + REFUSAL_TIMEOUT, end)
            };
            let quorum_loss = std::iter::successors(first_loss, find_next_loss).last();
            let delay = end - quorum_loss.unwrap_or(upload_end);
            self.require(Check::PromptRefusal, delay <= REFUSAL_LIMIT, || {
                format!("{} was refused after {} s", (write.describe)(), format_time(delay))
            });
        } else if self.faults.lacks_quorum(write.node, write.start, deadline) {
            self.require(Check::PromptRefusal, end <= deadline, || {
                let response = &write.response;
                format!("{} had no quorum, and waited for {response:?}", (write.describe)())
            });
        }
    }

    fn check_replicas(&self, write: &Attempt, replicas: &[ShortHash]) {
        let margin = FAULT_MARGIN + self.tolerance;
        let was_unreachable = |&node: &usize| {
            let mut intervals = self.faults.list_unreachable_intervals(write.node, node);
            intervals.any(|interval| {
                interval.start + margin < write.start && write.end + margin < interval.end
            })
        };
        let find_node = |id| self.find_nodes(id).min_by_key(was_unreachable);
        let nodes: HashSet<usize> = replicas.iter().filter_map(find_node).collect();
        let is_valid =
            replicas.len() == 3 && nodes.len() == 3 && !nodes.iter().any(was_unreachable);
        self.require(Check::ThreeReplicas, is_valid, || {
            let write = (write.describe)();
            format!("{write} names {replicas:?}, which in the node list are {nodes:?}, not 3 reachable nodes")
        });

        let regions = &self.history.run.regions;
        let replica_regions: HashSet<&String> = nodes.iter().map(|&node| &regions[node]).collect();
        let is_healthy = |node| {
            let start = write.start - RECOVERY_MARGIN;
            self.faults.get_degradations(node, start, write.end + margin).next().is_none()
        };
        let is_remote_and_reachable = |node: usize| {
            regions[node] != regions[write.node]
                && is_healthy(node)
                && self.faults.get_reachable_until(write.node, node, write.start - RECOVERY_MARGIN)
                    > write.end + margin
        };
        if replica_regions.len() > 1 || (0..regions.len()).any(is_remote_and_reachable) {
            self.require(Check::TwoRegions, replica_regions.len() > 1, || {
                format!("{} has replicas {nodes:?}, all in {replica_regions:?}", (write.describe)())
            });
        }
    }
}
