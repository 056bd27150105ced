//! The rules that an admin sets for a pool.

use std::{collections::BTreeSet, fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::Weight;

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
}

impl Policy {
    pub fn is_promoter(&self, team: &str) -> bool {
        self.promoters.as_ref().is_some_and(|teams| teams.contains(team))
    }
}
