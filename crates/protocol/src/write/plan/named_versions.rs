//! A pin or a promotion may name a variant, which no push or activation has published. So a team's
//! passes the checks of the activations that would publish its set.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_crdt::{Operation, OrSet, PinElement, Pool, SlotAction};
use mergemesh_types::{Contribution, ContributionSet, Policy};

use super::{Plan, Planner};
use crate::write::{
    error::{SlotError, WriteError},
    policy::{Action, ActionKind, PolicyError},
    request::{Requester, WriteRequest},
};

/// The set to which a pin or a promotion gives a name.
pub(super) struct NamedSet<'a> {
    pub requester: &'a Requester,
    contributions: &'a ContributionSet,
    /// The set that has the name until the write.
    current: Option<&'a ContributionSet>,
    /// Whether the channel keeps the version or, for a pin, the version has a name. A later policy
    /// does not apply to that.
    is_kept: bool,
}

impl<'a> NamedSet<'a> {
    pub fn from_request(pool: &Pool, request: &'a WriteRequest) -> Option<Self> {
        match request {
            WriteRequest::Pin { pin, requester, contributions, .. } => {
                let is_kept = pool.iter_pinned().any(|(.., it)| it.set_digest == pin.set_digest);
                let element = pool.pins.get_element(&pin.name, pin.set_digest);
                let current = element.and_then(PinElement::get_live).map(|_| contributions);
                Some(Self { requester, contributions, current, is_kept })
            }
            WriteRequest::Promote(request) => {
                let head = pool.channels.get_channel(&request.name).map(|it| &it.get_head().1);
                let current_digest = head.map(|head| head.current.version.set_digest);
                let current = match &request.current_set {
                    _ if current_digest == Some(request.version.set_digest) => {
                        Some(&request.contributions)
                    }
                    Some((digest, set)) if current_digest == Some(*digest) => Some(set),
                    _ => None,
                };
                let is_kept = (head.into_iter().flat_map(|head| head.iter_versions()))
                    .any(|it| it.version.set_digest == request.version.set_digest);
                let (requester, contributions) = (&request.requester, &request.contributions);
                Some(Self { requester, contributions, current, is_kept })
            }
            _ => None,
        }
    }

    /// Iterates over the contributions that the name lacks so far, or has with another weight.
    pub fn iter_changed(&self) -> impl Iterator<Item = &'a Contribution> + use<'a> {
        let current = self.current;
        self.contributions.iter().filter(move |entry| {
            current.and_then(|set| set.find_contribution(&entry.contribution_id)) != Some(entry)
        })
    }
}

/// Returns whether a push, an activation or a rollback has made `entry` live with its weight.
fn was_selected(set: &OrSet, entry: &Contribution) -> bool {
    let id = &entry.contribution_id;
    let mut adds = set.get_tag(id).into_iter().flat_map(|tag| tag.decode_adds());
    adds.any(|(record, add)| {
        add.weight == entry.weight && matches!(record.decode_operation(), Some(Operation::Add(_)))
    }) || set.list_slots(id).iter().any(|slot| {
        (set.iter_contribution_writes(id, slot, 0))
            .any(|it| it.write.action == SlotAction::Select && it.write.weight == entry.weight)
    })
}

/// Counts each of `entries` for the teams that have it live, or else for its first pusher.
fn count_team_entries(set: &OrSet, entries: &ContributionSet) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    for Contribution { contribution_id, .. } in entries.iter() {
        let live = set.list_memberships(contribution_id).into_iter().filter(|it| it.is_live());
        let mut teams = BTreeSet::from_iter(live.map(|it| it.slot.team));
        if teams.is_empty() {
            let add = set.get_tag(contribution_id).and_then(|tag| tag.decode_adds().next());
            teams.extend(add.map(|(_, add)| add.team));
        }
        for team in teams {
            *counts.entry(team).or_default() += 1;
        }
    }
    counts
}

fn check_limits(set: &OrSet, policy: &Policy, named: &NamedSet) -> Result<(), WriteError> {
    for entry in named.iter_changed() {
        let (contribution_id, weight) = (entry.contribution_id, entry.weight);
        if set.get_live_weight(&contribution_id) == Some(weight) {
            continue;
        }
        let tag = set.get_tag(&contribution_id).filter(|tag| tag.has_add());
        let tag = tag.ok_or(WriteError::NotObserved { contribution_id })?;
        let (_, add) = tag.decode_adds().next().expect("the tag has an add");
        let norm = tag.decode_details().norm;
        let action = Action { weight: Some(weight), norm, ..Action::new(ActionKind::Selection) };
        // An earlier version may have a checkpoint that was replaced since its review.
        let result = match was_selected(set, entry) {
            true => Ok(()),
            false => action.check_team(policy, &add.team),
        };
        result.and_then(|()| action.check_values(policy)).map_err(|cause| {
            PolicyError::ContributionNotLive { contribution_id, weight, cause: cause.into() }
        })?;
    }
    let Some(limit) = policy.max_live else { return Ok(()) };
    let current_counts = named.current.map(|it| count_team_entries(set, it)).unwrap_or_default();
    for (team, live_count) in count_team_entries(set, named.contributions) {
        // A replacement of a contribution that is live, or that the name has, is always allowed.
        let current_count = current_counts.get(&team).copied().unwrap_or_default();
        if live_count > set.count_live_slots(&team).max(current_count).max(limit as usize) {
            return Err(PolicyError::LiveCountExceeded { limit, team, live_count }.into());
        }
    }
    Ok(())
}

impl Planner<'_> {
    /// A plan without a new record passes, so that the retry of a saved write is never refused.
    pub(super) fn check_named_set(
        &self,
        request: &WriteRequest,
        plan: &Plan,
    ) -> Result<(), WriteError> {
        let pool = request.get_pool_id().and_then(|pool_id| self.pools.get_pool(&pool_id));
        let Some((pool, named)) =
            pool.and_then(|it| Some((it, NamedSet::from_request(it, request)?)))
        else {
            return Ok(());
        };
        let stored = self.records.get_stored();
        if named.requester.is_admin || plan.records.iter().all(|it| stored.has_record(it.get_id()))
        {
            return Ok(());
        }
        let set = &pool.contributions;
        if let Some(entry) = named.iter_changed().find(|entry| {
            set.is_activation_restricted(&entry.payload_hash)
                && set.get_live(&entry.payload_hash).is_none()
        }) {
            return Err(SlotError::DeactivatedByAdmin { payload_hash: entry.payload_hash }.into());
        }
        let policy = pool.policy.get_policy().filter(|_| !named.is_kept);
        policy.map_or(Ok(()), |policy| check_limits(set, policy, &named))
    }
}
