//! The stored writes that the served version lacks at one moment.

use std::collections::BTreeMap;

use mergemesh_crdt::{OrSet, Status};
use mergemesh_protocol::PoolProblem;
use mergemesh_types::{ContributionSet, Hash, PayloadId, Weight};

/// By contribution id, the live weight at that moment. `None` stands for a removal.
pub(super) struct UnservedWrites(BTreeMap<Hash, Option<Weight>>);

pub(super) fn get_served_weight(served: &ContributionSet, id: &Hash) -> Option<Weight> {
    served.find_contribution(id).map(|entry| entry.weight)
}

/// Returns whether the contribution's payload is unavailable, or it is served in place of one that is.
fn depends_on_unavailable_payload(
    set: &OrSet,
    served: &ContributionSet,
    problems: &[PoolProblem],
    id: &Hash,
) -> bool {
    let is_unavailable = |id: &Hash| {
        let payload_id = set.get_tag(id).map(|tag| PayloadId(tag.payload_hash));
        payload_id.is_some_and(|it| problems.contains(&PoolProblem::PayloadUnavailable(it)))
    };
    if !served.contains_id(id) {
        return is_unavailable(id);
    }
    !set.is_retracted(id)
        && set.list_memberships(id).iter().any(|own| {
            matches!(own.status, Status::Replaced { .. } | Status::Inactive { is_conflict: true })
                && set
                    .get_selection(&own.slot)
                    .is_some_and(|it| is_unavailable(&it.contribution_id))
        })
}

impl UnservedWrites {
    pub fn new(set: &OrSet, served: &ContributionSet) -> Self {
        let ids = set.list_differing_ids(served).into_iter();
        Self(ids.map(|id| (id, set.get_live_weight(&id))).collect())
    }

    /// Returns whether a version has reflected each write or a later one, apart from those whose
    /// payloads `problems` reports as unavailable.
    pub fn are_served(
        &mut self,
        set: &OrSet,
        served: &ContributionSet,
        problems: &[PoolProblem],
    ) -> bool {
        self.0.retain(|id, weight| {
            ![*weight, set.get_live_weight(id)].contains(&get_served_weight(served, id))
        });
        self.0.keys().all(|id| depends_on_unavailable_payload(set, served, problems, id))
    }
}
