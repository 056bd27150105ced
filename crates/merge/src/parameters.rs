//! The parameter types of a recipe. Enum discriminants are the codes in a recipe's bytes.

use std::{fmt, str::FromStr};

use crate::recipe::{MAX_RECIPE_SIZE, SHARED_BIAS_VERSION};

/// An invalid recipe. The API's error code is `invalid_parameter`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecipeError {
    #[error("{parameter} must be {expected}, got {value:?}")]
    InvalidParameter { parameter: &'static str, expected: &'static str, value: String },
    #[error("strategy is required: {STRATEGY_NAMES}")]
    MissingStrategy,
    #[error("density is required for strategy {0}: the fraction of elements to keep, such as 0.5")]
    MissingDensity(Strategy),
    #[error("merge spec version {0} is unknown; this build implements 1 to {SHARED_BIAS_VERSION}")]
    UnknownSpecVersion(u32),
    #[error("the recipe's {0} bytes are not a canonical recipe encoding")]
    MalformedBytes(usize),
    #[error(
        "a recipe of spec version 2 has rounding, statistics and tie_groups, and one of version 1 has none"
    )]
    MismatchedFields,
    #[error(
        "the recipe has {0} bytes, and the limit is {MAX_RECIPE_SIZE}: too many of the base's \
         tensors are copies of each other"
    )]
    TooLarge(usize),
}

impl RecipeError {
    pub(crate) fn for_value(parameter: &'static str, expected: &'static str, value: &str) -> Self {
        Self::InvalidParameter { parameter, expected, value: value.chars().take(80).collect() }
    }
}

const STRATEGY_NAMES: &str = "one of average, task_arithmetic, ties, dare_linear and dare_ties";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strategy {
    Average = 0,
    TaskArithmetic = 1,
    Ties = 2,
    DareLinear = 3,
    DareTies = 4,
}

impl Strategy {
    pub const ALL: [Self; 5] =
        [Self::Average, Self::TaskArithmetic, Self::Ties, Self::DareLinear, Self::DareTies];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Average => "average",
            Self::TaskArithmetic => "task_arithmetic",
            Self::Ties => "ties",
            Self::DareLinear => "dare_linear",
            Self::DareTies => "dare_ties",
        }
    }

    pub fn has_density(self) -> bool {
        self == Self::Ties || self.has_random_drop()
    }

    pub fn has_random_drop(self) -> bool {
        matches!(self, Self::DareLinear | Self::DareTies)
    }

    pub fn has_sign_election(self) -> bool {
        matches!(self, Self::Ties | Self::DareTies)
    }
}

impl FromStr for Strategy {
    type Err = RecipeError;

    fn from_str(text: &str) -> Result<Self, RecipeError> {
        let strategy = Self::ALL.into_iter().find(|strategy| strategy.get_name() == text);
        strategy.ok_or_else(|| RecipeError::for_value("strategy", STRATEGY_NAMES, text))
    }
}

impl fmt::Display for Strategy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}

/// How randomized drop derives its masks from the set digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MaskMode {
    Auto = 0,
    Redraw = 1,
    Rotate = 2,
}

impl MaskMode {
    pub const ALL: [Self; 3] = [Self::Auto, Self::Redraw, Self::Rotate];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Auto => "auto",
            Self::Redraw => "redraw",
            Self::Rotate => "rotate",
        }
    }
}

impl FromStr for MaskMode {
    type Err = RecipeError;

    fn from_str(text: &str) -> Result<Self, RecipeError> {
        let mode = Self::ALL.into_iter().find(|mode| mode.get_name() == text);
        mode.ok_or_else(|| RecipeError::for_value("mask", "one of auto, redraw and rotate", text))
    }
}

impl fmt::Display for MaskMode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}

/// How an element is rounded to a 16-bit dtype.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rounding {
    Nearest = 0,
    Stochastic = 1,
}

impl Rounding {
    pub const ALL: [Self; 2] = [Self::Nearest, Self::Stochastic];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Nearest => "nearest",
            Self::Stochastic => "stochastic",
        }
    }
}

impl FromStr for Rounding {
    type Err = RecipeError;

    fn from_str(text: &str) -> Result<Self, RecipeError> {
        let rounding = Self::ALL.into_iter().find(|rounding| rounding.get_name() == text);
        rounding.ok_or_else(|| RecipeError::for_value("rounding", "stochastic or nearest", text))
    }
}

/// The fraction of elements kept: a whole percentage from 1 to 100.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Density(u8);

impl Density {
    pub const FULL: Self = Self(100);

    pub fn from_percent(percent: u8) -> Option<Self> {
        (1..=100).contains(&percent).then_some(Self(percent))
    }

    pub fn get_percent(self) -> u8 {
        self.0
    }

    pub fn to_f64(self) -> f64 {
        f64::from(self.0) / 100.0
    }
}

impl FromStr for Density {
    type Err = RecipeError;

    fn from_str(text: &str) -> Result<Self, RecipeError> {
        let value = text.parse::<f64>().ok();
        (1..=100).map(Self).find(|density| Some(density.to_f64()) == value).ok_or_else(|| {
            RecipeError::for_value("density", "from 0.01 to 1, with at most two decimals", text)
        })
    }
}

impl fmt::Display for Density {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_f64().fmt(formatter)
    }
}
