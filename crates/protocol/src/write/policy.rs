//! What a pool's policy permits. Only the entry node checks it, so every stored record stays valid.

use std::{collections::BTreeSet, fmt};

use mergemesh_crdt::{OrSet, Pool, SlotKey};
use mergemesh_types::{Hash, Norm, Policy, Requirement, Weight};

use super::{
    error::{AnnotationError, WriteError},
    request::Requester,
};

/// Names the rule, its limit and the request's value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PolicyError {
    #[error("block lists team {team:?}, which may only retract its contributions")]
    Blocked { team: String },
    #[error("freeze is set, so team {team:?} may only retract its contributions")]
    Frozen { team: String },
    #[error("{rule} is {teams:?}, which lacks team {team:?}")]
    NotListed { rule: &'static str, teams: Vec<String>, team: String },
    #[error(
        "require-stage is set, so team {team:?} must push with --stage, and only an admin activates"
    )]
    StageRequired { team: String },
    #[error("max-weight is {limit}, and the contribution's weight would be {weight}")]
    WeightExceeded { limit: Weight, weight: Weight },
    #[error("max-norm is {limit}, and the delta's L2 norm is {norm}")]
    NormExceeded { limit: Norm, norm: Norm },
    #[error(
        "max-live is {limit}, and team {team:?} would have {live_count} live contributions; replace one with --slot or --replaces, or deactivate one"
    )]
    LiveCountExceeded { limit: u32, team: String, live_count: usize },
    #[error("require has {0}")]
    Unmet(UnmetRequirement),
    #[error(
        "{cause}; the version has contribution {contribution_id} with weight {weight}, which is not live like that, so only an admin may pin or promote it"
    )]
    ContributionNotLive { contribution_id: Hash, weight: Weight, cause: Box<PolicyError> },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnmetRequirement {
    pub set_digest: Hash,
    pub requirement: Requirement,
    /// The stored key and its value.
    pub value: Option<Box<(String, String)>>,
}

impl fmt::Display for UnmetRequirement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { set_digest, requirement, value } = self;
        write!(formatter, "{requirement}, and version {set_digest} has ")?;
        match value {
            Some(entry) => write!(formatter, "{}={}", entry.0, entry.1),
            None => write!(formatter, "no annotation {:?}", requirement.get_key()),
        }
    }
}

impl UnmetRequirement {
    fn check_version<'a>(
        pool: &Pool,
        set_digest: Hash,
        requirements: impl IntoIterator<Item = &'a Requirement>,
    ) -> Result<(), Self> {
        requirements.into_iter().try_for_each(|requirement| {
            let values = pool.annotations.list_author_values(&set_digest, requirement.get_key());
            let is_missing = values.is_empty();
            match values.into_iter().find(|(_, value)| !requirement.is_met_by(Some(value))) {
                None if !is_missing => Ok(()),
                value => Err(Self {
                    set_digest,
                    requirement: requirement.clone(),
                    value: value.map(Box::new),
                }),
            }
        })
    }
}

/// Fails unless the annotations of `set_digest` meet `requirements` and the policy's. The policy permits
/// the versions that the channel `name` keeps, so that a new rule never prevents a move back.
pub fn check_requirements(
    pool: &Pool,
    name: &str,
    set_digest: Hash,
    requirements: &[Requirement],
    requester: &Requester,
) -> Result<(), WriteError> {
    UnmetRequirement::check_version(pool, set_digest, requirements)
        .map_err(AnnotationError::Unmet)?;
    let is_kept = pool.channels.get_channel(name).is_some_and(|channel| {
        channel.get_head().1.iter_versions().any(|kept| kept.version.set_digest == set_digest)
    });
    let policy = pool.policy.get_policy().filter(|_| !requester.is_admin && !is_kept);
    let requirements = policy.into_iter().flat_map(|policy| &policy.require);
    Ok(UnmetRequirement::check_version(pool, set_digest, requirements)
        .map_err(PolicyError::Unmet)?)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActionKind {
    /// A push that is not staged, or an activation.
    Selection,
    Staging,
    Deactivation,
    Pin,
    Promotion,
    Annotation,
}

/// What a policy considers of a write. A value that is not known yet passes.
#[derive(Clone, Debug)]
pub struct Action {
    pub kind: ActionKind,
    pub weight: Option<Weight>,
    pub norm: Option<Norm>,
    /// The slots of one team that raise its count of live contributions.
    pub filled_slots: Vec<SlotKey>,
}

fn check_listed(
    rule: &'static str,
    teams: &Option<BTreeSet<String>>,
    team: &str,
) -> Result<(), PolicyError> {
    let Some(teams) = teams.as_ref().filter(|teams| !teams.contains(team)) else { return Ok(()) };
    Err(PolicyError::NotListed {
        rule,
        teams: teams.iter().cloned().collect(),
        team: team.to_owned(),
    })
}

/// Fails unless the team has room for `slots` and for the `pending_slots` that are its own.
pub(super) fn check_live_count<'a>(
    pool: &Pool,
    slots: &'a [SlotKey],
    pending_slots: impl Iterator<Item = &'a SlotKey>,
) -> Result<(), PolicyError> {
    let limit = pool.policy.get_policy().and_then(|policy| policy.max_live);
    let Some((limit, slot)) = limit.zip(slots.first()) else { return Ok(()) };
    let set = &pool.contributions;
    let is_added = |other: &&SlotKey| other.team == slot.team && !set.is_slot_live(other);
    let added_slots: BTreeSet<_> = pending_slots.filter(is_added).chain(slots).collect();
    let live_count = set.count_live_slots(&slot.team) + added_slots.len();
    if live_count > limit as usize {
        return Err(PolicyError::LiveCountExceeded { limit, team: slot.team.clone(), live_count });
    }
    Ok(())
}

impl Action {
    pub fn new(kind: ActionKind) -> Self {
        Self { kind, weight: None, norm: None, filled_slots: Vec::new() }
    }

    /// Lists those of `slots` that are not live, less one for each implicit slot from which the
    /// contribution only moves there.
    pub fn list_filled_slots(set: &OrSet, slots: &[SlotKey], id: &Hash) -> Vec<SlotKey> {
        let Some(SlotKey { team, .. }) = slots.first() else { return Vec::new() };
        let mut moved = set.list_memberships(id);
        moved
            .retain(|own| own.is_live() && own.slot.team == *team && own.slot.get_name().is_none());
        moved.retain(|own| !slots.contains(&own.slot));
        slots.iter().filter(|slot| !set.is_slot_live(slot)).skip(moved.len()).cloned().collect()
    }

    pub(super) fn check_team(&self, policy: &Policy, team: &str) -> Result<(), PolicyError> {
        if policy.block.contains(team) {
            return Err(PolicyError::Blocked { team: team.to_owned() });
        } else if policy.freeze {
            return Err(PolicyError::Frozen { team: team.to_owned() });
        }
        match self.kind {
            ActionKind::Promotion if policy.promoters.is_some() => {
                check_listed("promoters", &policy.promoters, team)?
            }
            ActionKind::Pin | ActionKind::Annotation if policy.is_promoter(team) => {}
            _ => check_listed("writers", &policy.writers, team)?,
        }
        if policy.require_stage && self.kind == ActionKind::Selection {
            return Err(PolicyError::StageRequired { team: team.to_owned() });
        }
        Ok(())
    }

    pub fn check_policy(&self, pool: &Pool, requester: &Requester) -> Result<(), PolicyError> {
        let Some(policy) = pool.policy.get_policy().filter(|_| !requester.is_admin) else {
            return Ok(());
        };
        self.check_team(policy, &requester.team)?;
        self.check_values(policy)?;
        check_live_count(pool, &self.filled_slots, [].into_iter())
    }

    pub(super) fn check_values(&self, policy: &Policy) -> Result<(), PolicyError> {
        if let Some((limit, weight)) = policy.max_weight.zip(self.weight)
            && weight.to_f32() > limit.to_f32()
        {
            return Err(PolicyError::WeightExceeded { limit, weight });
        } else if let Some((limit, norm)) = policy.max_norm.zip(self.norm)
            && norm > limit
        {
            return Err(PolicyError::NormExceeded { limit, norm });
        }
        Ok(())
    }
}
