//! The rules that an admin sets for a pool.

use std::{collections::BTreeSet, fmt, num::NonZeroU64, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Requirement, Weight};

/// The L2 norm of a delta: a finite f32 that is not negative.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
#[serde(try_from = "f32", into = "f32")]
pub struct Norm(f32);

// The range excludes NaN.
impl Eq for Norm {}

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
#[error("a norm must be a finite number that is not negative, got {0:?}")]
pub struct NormError(String);

impl Norm {
    /// Returns the norm of elements whose squares add up to `square_sum`.
    pub fn from_square_sum(square_sum: f64) -> Self {
        Self((square_sum.sqrt() as f32).min(f32::MAX))
    }
}

impl TryFrom<f32> for Norm {
    type Error = NormError;

    fn try_from(value: f32) -> Result<Self, NormError> {
        let is_valid = (0.0..=f32::MAX).contains(&value);
        is_valid.then_some(Self(value)).ok_or_else(|| NormError(value.to_string()))
    }
}

impl From<Norm> for f32 {
    fn from(norm: Norm) -> f32 {
        norm.0
    }
}

impl FromStr for Norm {
    type Err = NormError;

    fn from_str(text: &str) -> Result<Self, NormError> {
        text.parse::<f32>().map_err(|_| NormError(text.to_owned()))?.try_into()
    }
}

impl fmt::Display for Norm {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Limits the writes of teams, but neither those of admins nor retractions. The default permits
/// everything. Records store the fields by position, so a new rule needs a new record kind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// The only teams that may push, activate and deactivate.
    pub writers: Option<BTreeSet<String>>,
    /// The only teams that may promote, each to any channel. Without it, a writer may move its own.
    pub promoters: Option<BTreeSet<String>>,
    /// The teams that may only retract.
    pub block: BTreeSet<String>,
    pub max_weight: Option<Weight>,
    /// The most slots with a live contribution that each team may have.
    pub max_live: Option<u32>,
    pub max_norm: Option<Norm>,
    /// Whether teams must stage their pushes, and only admins activate.
    pub require_stage: bool,
    /// Whether every team may only retract.
    pub freeze: bool,
    /// The bytes of deltas that each team may push per second. It is omitted if unset, since earlier
    /// clients refuse the field, and the id of a write without it must not change.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_rate: Option<NonZeroU64>,
    /// What a version's annotations must meet for a promotion. It is omitted if empty, like `max_rate`.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub require: BTreeSet<Requirement>,
}

/// Returns the only one of two limits, or their combination.
fn combine_limits<T>(first: Option<T>, second: Option<T>, combine: fn(T, T) -> T) -> Option<T> {
    first.into_iter().chain(second).reduce(combine)
}

impl Policy {
    pub const RULE_COUNT: usize = 10;
    /// A `SetPolicy` record has this many of the first rules of [`Self::split_rules`].
    pub const BASIC_RULE_COUNT: usize = 8;
    /// Three lists of this many teams fit in one record.
    pub const MAX_TEAM_COUNT: usize = 300;
    const PROMOTERS_INDEX: usize = 1;
    /// The index of `block` in [`Self::split_rules`].
    pub const BLOCK_INDEX: usize = 2;

    /// Returns a policy for each rule, which has only that rule. Records depend on the order.
    pub fn split_rules(&self) -> [Self; Self::RULE_COUNT] {
        let Self {
            writers,
            promoters,
            block,
            max_weight,
            max_live,
            max_norm,
            require_stage,
            freeze,
            max_rate,
            require,
        } = self.clone();
        [
            Self { writers, ..Self::default() },
            Self { promoters, ..Self::default() },
            Self { block, ..Self::default() },
            Self { max_weight, ..Self::default() },
            Self { max_live, ..Self::default() },
            Self { max_norm, ..Self::default() },
            Self { require_stage, ..Self::default() },
            Self { freeze, ..Self::default() },
            Self { max_rate, ..Self::default() },
            Self { require, ..Self::default() },
        ]
    }

    /// Returns the policy that has the stricter value of each rule.
    pub fn combine_rules(self, other: Self) -> Self {
        Self {
            writers: combine_limits(self.writers, other.writers, |a, b| &a & &b),
            promoters: combine_limits(self.promoters, other.promoters, |a, b| &a & &b),
            block: &self.block | &other.block,
            max_weight: combine_limits(self.max_weight, other.max_weight, |a, b| {
                if a.to_f32() <= b.to_f32() { a } else { b }
            }),
            max_live: combine_limits(self.max_live, other.max_live, u32::min),
            max_norm: combine_limits(self.max_norm, other.max_norm, |a, b| Norm(a.0.min(b.0))),
            require_stage: self.require_stage || other.require_stage,
            freeze: self.freeze || other.freeze,
            max_rate: combine_limits(self.max_rate, other.max_rate, Ord::min),
            require: &self.require | &other.require,
        }
    }

    /// Combines `values`: each is an index of [`Self::split_rules`], and a policy with a value of that rule.
    pub fn from_concurrent_rules<'a>(values: impl IntoIterator<Item = (usize, &'a Self)>) -> Self {
        let (mut combined, mut has_unset_promoters) = (Self::default(), false);
        for (index, policy) in values {
            has_unset_promoters |= index == Self::PROMOTERS_INDEX && policy.promoters.is_none();
            combined = combined.combine_rules(policy.split_rules()[index].clone());
        }
        // `promoters` also grants a right, to move other teams' channels, which an unset value denies.
        if let Some(teams) = combined.promoters.as_mut().filter(|_| has_unset_promoters) {
            teams.clear();
        }
        combined
    }

    /// Returns whether a rule is set that a `SetPolicy` record cannot hold.
    pub fn has_extended_rule(&self) -> bool {
        self.max_rate.is_some() || !self.require.is_empty()
    }

    /// Returns the rules that are set, in the words of the command line.
    pub fn describe_rules(&self) -> String {
        fn join_items(items: &BTreeSet<impl ToString>, separator: &str) -> String {
            Vec::from_iter(items.iter().map(ToString::to_string)).join(separator)
        }
        let rules = [
            self.writers.as_ref().map(|teams| format!("writers={}", join_items(teams, ","))),
            self.promoters.as_ref().map(|teams| format!("promoters={}", join_items(teams, ","))),
            (!self.block.is_empty()).then(|| format!("block={}", join_items(&self.block, ","))),
            self.max_weight.map(|limit| format!("max-weight={limit}")),
            self.max_live.map(|limit| format!("max-live={limit}")),
            self.max_norm.map(|limit| format!("max-norm={limit}")),
            self.max_rate.map(|limit| format!("max-rate={limit}")),
            (!self.require.is_empty())
                .then(|| format!("require={}", join_items(&self.require, ";"))),
            self.require_stage.then(|| "require-stage".to_owned()),
            self.freeze.then(|| "freeze".to_owned()),
        ];
        let rules = Vec::from_iter(rules.into_iter().flatten());
        if rules.is_empty() { "no rules".to_owned() } else { rules.join(" ") }
    }

    pub fn is_promoter(&self, team: &str) -> bool {
        self.promoters.as_ref().is_some_and(|teams| teams.contains(team))
    }
}
