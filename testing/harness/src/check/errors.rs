//! Decides whether a fault explains an error. The fault must affect the request's node or the
//! replicas that it needs, during the request or just before it.

use super::{Checker, RECOVERY_MARGIN};
use crate::{
    clock::Micros,
    record::{Response, ShortHash},
};

/// A request's node, start and end.
pub(super) type Request = (usize, Micros, Micros);

impl Checker<'_> {
    /// Returns true for an error that any write may get, given the faults around `request`.
    pub(super) fn is_transient_error(&self, request: Request, response: &Response) -> bool {
        let Response::Error { status, code, .. } = response else { return false };
        let (node, start, end) = request;
        let mut nodes = 0..self.history.nodes.len();
        match (status, code.as_str()) {
            (429, "overloaded") | (503, "catching_up") => true,
            (404, "pool_not_found") => self.may_lack_pool(request),
            (503, "refused") => self.may_lack_quorum(request),
            (504, "outcome_unknown") => nodes.any(|node| self.is_impaired(node, request)),
            (507, "disk_full") => {
                let is_full = |node| self.may_lack_space((node, start, end));
                is_full(node) || self.may_lack_quorum(request) && nodes.any(is_full)
            }
            (401, "unauthenticated") => self.faults.has_other_key(node, start, end),
            (500, "internal") => self.faults.has_disk_errors(node, start, end),
            _ => false,
        }
    }

    /// Returns true if `node` was down, degraded or partitioned from the node of `request`.
    fn is_impaired(&self, node: usize, (origin, start, end): Request) -> bool {
        let (start, end) = (start - RECOVERY_MARGIN, end + self.tolerance);
        self.faults.get_reachable_until(origin, node, start) <= end
            || self.faults.get_degradations(node, start, end).next().is_some()
    }

    /// Nodes that share an id count as one.
    fn may_lack_quorum(&self, request: Request) -> bool {
        let is_healthy = |&node: &usize| !self.is_impaired(node, request);
        let is_second_clone = |node: &usize| {
            let mut groups = self.nodes_by_id.values().filter(|nodes| nodes.contains(node));
            self.clones.contains(node) && groups.any(|nodes| nodes.range(..node).any(is_healthy))
        };
        let healthy_nodes = (0..self.history.nodes.len()).filter(is_healthy);
        !is_healthy(&request.0) || healthy_nodes.filter(|node| !is_second_clone(node)).count() < 3
    }

    pub(super) fn may_lack_space(&self, (node, start, end): Request) -> bool {
        self.faults.has_full_disk(node, start - RECOVERY_MARGIN, end + self.tolerance)
    }

    /// Returns true if the node of `request` must still have the records that it had at `time`.
    pub(super) fn has_kept_records(&self, time: Micros, (node, start, end): Request) -> bool {
        time + self.tolerance <= start
            && !self.faults.has_lost_disk(node, time, end)
            && !self.faults.has_disk_errors(node, time, end)
    }

    /// Returns true unless the node has published a version since it last lost records.
    pub(super) fn may_lack_pool(&self, request: Request) -> bool {
        let mut versions = self.history.nodes[request.0].versions.iter();
        !versions.any(|version| self.has_kept_records(version.time, request))
    }

    /// Returns true if the node has published `id`, or can ask a replica of its push.
    pub(super) fn must_know_contribution(&self, id: ShortHash, request: Request) -> bool {
        let mut changes = self.timelines[request.0].get_changes(id).iter();
        changes.any(|change| change.is_added && self.has_kept_records(change.time, request))
            || (self.get_push_acknowledgements(id).iter())
                .any(|(response, time)| self.can_reach_replica((response, *time), request))
    }
}
