use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Hash, PayloadId};

/// A contribution's weight: an f32 in [2^-10, 2^20].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "f32", into = "f32")]
pub struct Weight(f32);

// The range excludes NaN.
impl Eq for Weight {}

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
#[error("weight must be a number from 2^-10 (0.0009765625) to 2^20 (1048576), got {0:?}")]
pub struct WeightError(String);

impl Weight {
    pub const ONE: Self = Self(1.0);
    pub const MIN: Self = Self(1.0 / 1024.0);
    pub const MAX: Self = Self(1_048_576.0);
    /// Every weight is a multiple of 2^-33.
    pub const INTEGER_SCALE: f64 = (1u64 << 33) as f64;

    /// Returns `self * 2^33`, which is an integer of at most 2^53.
    pub fn to_integer(self) -> i64 {
        (f64::from(self.0) * Self::INTEGER_SCALE) as i64
    }

    pub fn to_f32(self) -> f32 {
        self.0
    }
}

impl TryFrom<f32> for Weight {
    type Error = WeightError;

    fn try_from(value: f32) -> Result<Self, WeightError> {
        if (Self::MIN.0..=Self::MAX.0).contains(&value) {
            Ok(Self(value))
        } else {
            Err(WeightError(value.to_string()))
        }
    }
}

impl From<Weight> for f32 {
    fn from(weight: Weight) -> f32 {
        weight.0
    }
}

impl FromStr for Weight {
    type Err = WeightError;

    fn from_str(text: &str) -> Result<Self, WeightError> {
        text.parse::<f32>().map_err(|_| WeightError(text.to_owned()))?.try_into()
    }
}

impl fmt::Display for Weight {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// One member of a merged set. In JSON it is an entry of a manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contribution {
    pub contribution_id: Hash,
    pub payload_hash: Hash,
    pub weight: Weight,
}

impl Contribution {
    pub fn get_payload_id(&self) -> PayloadId {
        PayloadId(self.payload_hash)
    }
}

/// Returns the observed-remove tag of a payload. It depends on content alone, so a retry through
/// another node cannot survive a retraction.
pub fn derive_contribution_id(payload_hash: &Hash, revision: u32) -> Hash {
    Hash::hash_parts(&[b"mergemesh contribution v1\0", &payload_hash.0, &revision.to_le_bytes()])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_exactly_the_documented_weight_range() {
        for text in ["0.0009765625", "1", "1048576"] {
            assert!(text.parse::<Weight>().is_ok(), "{text}");
        }
        for text in ["0.0009765", "1048577", "0", "-1", "NaN", "inf", "1,5", ""] {
            assert!(text.parse::<Weight>().is_err(), "{text}");
        }
    }
}
