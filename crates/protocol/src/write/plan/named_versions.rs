//! A pin or a promotion may name a variant, which no push or activation has published. So a team's
//! passes the checks of the activations that would publish its set.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_crdt::{Operation, OrSet, PinElement, Pool};
use mergemesh_types::{Contribution, ContributionSet, Hash, Policy, Weight};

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

/// Lists the team and the weight of each push, activation and rollback that has made the contribution live.
fn list_selections(set: &OrSet, id: &Hash) -> Vec<(String, Weight)> {
    let adds = (set.get_tag(id).into_iter().flat_map(|tag| tag.decode_adds()))
        .filter(|(record, _)| matches!(record.decode_operation(), Some(Operation::Add(_))));
    let mut selections = Vec::from_iter(adds.map(|(_, add)| (add.team, add.weight)));
    for slot in set.list_slots(id) {
        let selected =
            set.iter_contribution_writes(id, &slot, 0).filter_map(|it| it.get_selection());
        selections.extend(selected.map(|it| (slot.team.clone(), it.weight)));
    }
    selections
}

/// Lists the teams that have made the contribution live, or else its first pusher.
fn list_owners(set: &OrSet, id: &Hash) -> BTreeSet<String> {
    let mut teams = BTreeSet::from_iter(list_selections(set, id).into_iter().map(|(team, _)| team));
    if teams.is_empty() {
        let add = set.get_tag(id).and_then(|tag| tag.decode_adds().next());
        teams.extend(add.map(|(_, add)| add.team));
    }
    teams
}

/// By team, the owners of each entry that counts for it.
type Assignment<'a> = BTreeMap<&'a str, Vec<&'a BTreeSet<String>>>;

/// Assigns an entry to one of its `owners` along an augmenting path, and returns whether one exists.
fn assign_entry<'a>(
    owners: &'a BTreeSet<String>,
    assignment: &mut Assignment<'a>,
    visited: &mut BTreeSet<&'a str>,
    get_capacity: &impl Fn(&str) -> usize,
) -> bool {
    for team in owners.iter().map(String::as_str) {
        if !visited.insert(team) {
            continue;
        }
        let mut entries = assignment.remove(team).unwrap_or_default();
        let has_room = entries.len() < get_capacity(team)
            || (entries.iter().position(|it| assign_entry(it, assignment, visited, get_capacity)))
                .map(|index| entries.swap_remove(index))
                .is_some();
        entries.extend(has_room.then_some(owners));
        assignment.insert(team, entries);
        if has_room {
            return true;
        }
    }
    false
}

/// Counts each of `entries` for one of its owners, since a set does not show whose slot had it. No team
/// exceeds its capacity if any assignment avoids that.
fn count_team_entries(
    set: &OrSet,
    entries: &ContributionSet,
    get_capacity: impl Fn(&str) -> usize,
) -> BTreeMap<String, usize> {
    let owners = Vec::from_iter(entries.iter().map(|it| list_owners(set, &it.contribution_id)));
    let teams = BTreeSet::from_iter(owners.iter().flatten().map(String::as_str));
    let capacities = BTreeMap::from_iter(teams.into_iter().map(|it| (it, get_capacity(it))));
    let (mut assignment, mut counts) = (Assignment::new(), BTreeMap::new());
    // A search that fails has only visited teams through which no later one succeeds.
    let mut visited = BTreeSet::new();
    for entry_owners in &owners {
        if assign_entry(entry_owners, &mut assignment, &mut visited, &|team| capacities[team]) {
            visited.clear();
        } else if let Some(team) = entry_owners.first() {
            *counts.entry(team.clone()).or_default() += 1;
        }
    }
    for (team, assigned) in assignment {
        *counts.entry(team.to_owned()).or_default() += assigned.len();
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
        let result = match list_selections(set, &contribution_id).iter().any(|it| it.1 == weight) {
            true => Ok(()),
            false => action.check_team(policy, &add.team),
        };
        result.and_then(|()| action.check_values(policy)).map_err(|cause| {
            PolicyError::ContributionNotLive { contribution_id, weight, cause: cause.into() }
        })?;
    }
    let Some(limit) = policy.max_live else { return Ok(()) };
    // A replacement of a contribution that is live, or that the name has, is always allowed.
    let get_limit = |team: &str| set.count_live_slots(team).max(limit as usize);
    let current_counts =
        named.current.map(|it| count_team_entries(set, it, get_limit)).unwrap_or_default();
    let get_capacity =
        |team: &str| get_limit(team).max(current_counts.get(team).copied().unwrap_or_default());
    for (team, live_count) in count_team_entries(set, named.contributions, get_capacity) {
        if live_count > get_capacity(&team) {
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
