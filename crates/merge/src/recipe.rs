use std::sync::Arc;

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use crate::{Density, MaskMode, RecipeError, Rounding, Strategy, TieGroups};

/// The default version of `docs/reference/merge-spec.md`.
pub const SPEC_VERSION: u32 = 2;
/// The newest version, and the default for a base with a constant shared bias.
pub(crate) const SHARED_BIAS_VERSION: u32 = 3;
/// Leaves room for the rest of a pool's record, which has at most 64 KiB.
pub(crate) const MAX_RECIPE_SIZE: usize = 60 << 10;

/// The buffers of PyTorch's BatchNorm and InstanceNorm.
pub const STATISTIC_SUFFIXES: [&str; 2] = ["running_mean", "running_var"];
const MAGIC: &[u8] = b"mergemesh recipe";
const MAX_LAMBDA: f64 = (1 << 20) as f64;

/// A recipe's parameters as text, as a query string or a command line gives them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecipeOptions {
    pub strategy: Option<String>,
    pub density: Option<String>,
    pub lambda: Option<String>,
    pub normalize: Option<String>,
    pub mask: Option<String>,
    pub rounding: Option<String>,
    pub spec_version: Option<u32>,
}

impl RecipeOptions {
    /// Checks the parameters before the base's hash is known.
    pub fn validate(&self) -> Result<(), RecipeError> {
        Recipe::new(Hash::default(), self, TieGroups::default()).map(drop)
    }
}

/// Everything except the contributions that determines a model's bytes. It is always valid and
/// normalized: a parameter without effect has one fixed value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "RecipeFields", into = "RecipeFields")]
pub struct Recipe {
    spec_version: u32,
    base_payload_hash: Hash,
    strategy: Strategy,
    density: Density,
    lambda: f64,
    normalize: bool,
    mask: MaskMode,
    rounding: Rounding,
    /// A tensor whose name ends with one of these is a running statistic.
    statistics: Arc<[String]>,
    tie_groups: Arc<TieGroups>,
}

// `lambda` is never NaN.
impl Eq for Recipe {}

impl Recipe {
    /// Applies the defaults, refuses invalid parameters and resets those that have no effect.
    /// `tie_groups` are those of the base, which spec version 1 ignores.
    pub fn new(
        base_payload_hash: Hash,
        options: &RecipeOptions,
        tie_groups: TieGroups,
    ) -> Result<Self, RecipeError> {
        let spec_version = options.spec_version.unwrap_or(SPEC_VERSION);
        check_spec_version(spec_version)?;
        let is_version_1 = spec_version == 1;
        let strategy: Strategy =
            options.strategy.as_deref().ok_or(RecipeError::MissingStrategy)?.parse()?;
        let density = match options.density.as_deref().map(str::parse).transpose()? {
            _ if !strategy.has_density() => Density::FULL,
            density => density.ok_or(RecipeError::MissingDensity(strategy))?,
        };
        let mask = match options.mask.as_deref().map(str::parse).transpose()? {
            _ if !strategy.has_random_drop() || density == Density::FULL => MaskMode::Auto,
            Some(mask) => mask,
            None if is_version_1 => MaskMode::Auto,
            None => MaskMode::Rotate,
        };
        let rounding = match options.rounding.as_deref().map(str::parse).transpose()? {
            Some(Rounding::Stochastic) if is_version_1 => {
                return Err(RecipeError::for_value(
                    "rounding",
                    "nearest in spec version 1",
                    "stochastic",
                ));
            }
            _ if is_version_1 => Rounding::Nearest,
            rounding => rounding.unwrap_or(Rounding::Stochastic),
        };
        let lambda = options.lambda.as_deref().map_or(Ok(1.0), parse_lambda)?;
        let normalize = match options.normalize.as_deref() {
            None => strategy != Strategy::TaskArithmetic,
            // Python's HTTP clients send `True` and `False`.
            Some(text) => text
                .to_ascii_lowercase()
                .parse()
                .map_err(|_| RecipeError::for_value("normalize", "true or false", text))?,
        };
        let (statistics, tie_groups) = match is_version_1 {
            true => Default::default(),
            false => (STATISTIC_SUFFIXES.map(str::to_owned).into(), Arc::new(tie_groups)),
        };
        let recipe = Self {
            spec_version,
            base_payload_hash,
            strategy,
            density,
            lambda,
            normalize,
            mask,
            rounding,
            statistics,
            tie_groups,
        };
        match recipe.to_bytes().len() {
            size if size > MAX_RECIPE_SIZE => Err(RecipeError::TooLarge(size)),
            _ => Ok(recipe),
        }
    }

    /// Returns whether `options` give this recipe for its own base and spec version.
    pub fn matches_options(&self, options: &RecipeOptions) -> Result<bool, RecipeError> {
        let spec_version = options.spec_version.or(Some(self.spec_version));
        let options = RecipeOptions { spec_version, ..options.clone() };
        let other = Self::new(self.base_payload_hash, &options, (*self.tie_groups).clone())?;
        Ok(Self { statistics: self.statistics.clone(), ..other } == *self)
    }

    /// Returns the recipe for the same base and spec version that `options` select. With a strategy,
    /// the other parameters have their defaults, and without one they keep their values.
    pub fn derive_recipe(&self, options: &RecipeOptions) -> Result<Self, RecipeError> {
        let own =
            if options.strategy.is_some() { RecipeOptions::default() } else { self.to_options() };
        let RecipeOptions { strategy, density, lambda, normalize, mask, rounding, .. } =
            options.clone();
        // A recipe that drops nothing has no mask to keep.
        let own_mask = own.mask.filter(|_| self.density != Density::FULL);
        let options = RecipeOptions {
            strategy: strategy.or(own.strategy),
            density: density.or(own.density),
            lambda: lambda.or(own.lambda),
            normalize: normalize.or(own.normalize),
            mask: mask.or(own_mask),
            rounding: rounding.or(own.rounding),
            spec_version: Some(self.spec_version),
        };
        let recipe = Self::new(self.base_payload_hash, &options, (*self.tie_groups).clone())?;
        Ok(Self { statistics: self.statistics.clone(), ..recipe })
    }

    /// Returns this recipe for one of its own models as the base, which has the same tie groups.
    pub fn with_base(&self, base_payload_hash: Hash) -> Self {
        Self { base_payload_hash, ..self.clone() }
    }

    /// Returns the options that name every parameter of this recipe.
    pub fn to_options(&self) -> RecipeOptions {
        RecipeFields::from(self.clone()).to_options()
    }

    pub fn get_base_payload_hash(&self) -> Hash {
        self.base_payload_hash
    }

    pub fn get_strategy(&self) -> Strategy {
        self.strategy
    }

    /// Returns the density of the trim, if the recipe is `ties` and drops anything.
    pub fn get_trim_density(&self) -> Option<Density> {
        let density = self.get_density();
        (self.get_strategy() == Strategy::Ties && density != Density::FULL).then_some(density)
    }

    pub fn get_density(&self) -> Density {
        self.density
    }

    pub fn get_lambda(&self) -> f64 {
        self.lambda
    }

    /// Returns whether sums are divided by weights: the `normalize` parameter.
    pub fn is_normalized(&self) -> bool {
        self.normalize
    }

    pub fn get_mask(&self) -> MaskMode {
        self.mask
    }

    pub fn get_rounding(&self) -> Rounding {
        self.rounding
    }

    pub fn get_tie_groups(&self) -> &TieGroups {
        &self.tie_groups
    }

    pub fn is_statistic(&self, tensor_name: &str) -> bool {
        self.statistics.iter().any(|suffix| tensor_name.ends_with(suffix))
    }

    /// Returns the recipe hash: the BLAKE3 hash of [`Self::to_bytes`].
    pub fn compute_hash(&self) -> Hash {
        Hash::hash_bytes(&self.to_bytes())
    }

    /// Returns the canonical encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        let codes = [
            self.strategy as u8,
            self.density.get_percent(),
            self.normalize.into(),
            self.mask as u8,
        ];
        let (version, lambda) = (self.spec_version.to_le_bytes(), self.lambda.to_le_bytes());
        let bytes = [MAGIC, &version, &self.base_payload_hash.0, &codes, &lambda].concat();
        if self.spec_version == 1 {
            return bytes;
        }
        let extension = (self.rounding as u8, &*self.statistics, self.tie_groups.to_gaps());
        postcard::to_extend(&extension, bytes).expect("sequences serialize to a Vec")
    }

    /// Accepts exactly the results of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, RecipeError> {
        let malformed = || RecipeError::MalformedBytes(bytes.len());
        let (version, fields) =
            bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk).ok_or_else(malformed)?;
        let spec_version = u32::from_le_bytes(*version);
        check_spec_version(spec_version)?;
        Self::decode_fields(spec_version, fields)
            .filter(|recipe| recipe.to_bytes() == bytes)
            .ok_or_else(malformed)
    }

    fn decode_fields(spec_version: u32, bytes: &[u8]) -> Option<Self> {
        let (base_payload_hash, bytes) = bytes.split_first_chunk()?;
        let (&[strategy, density, normalize, mask], bytes) = bytes.split_first_chunk()?;
        let (lambda, extension) = bytes.split_first_chunk()?;
        let (rounding, statistics, gaps): (u8, Vec<String>, _) = match spec_version {
            1 => Default::default(),
            _ => postcard::from_bytes(extension).ok()?,
        };
        let unchecked = Self {
            spec_version,
            base_payload_hash: Hash(*base_payload_hash),
            strategy: *Strategy::ALL.get(usize::from(strategy))?,
            density: Density::from_percent(density)?,
            lambda: f64::from_le_bytes(*lambda),
            normalize: normalize != 0,
            mask: *MaskMode::ALL.get(usize::from(mask))?,
            rounding: *Rounding::ALL.get(usize::from(rounding))?,
            statistics: statistics.into(),
            tie_groups: TieGroups::from_gaps(gaps)?.into(),
        };
        RecipeFields::from(unchecked).try_into().ok()
    }
}

fn parse_lambda(text: &str) -> Result<f64, RecipeError> {
    match text.parse::<f64>() {
        // Adding zero turns -0 into +0.
        Ok(lambda) if lambda.abs() <= MAX_LAMBDA => Ok(lambda + 0.0),
        _ => Err(RecipeError::for_value("lambda", "a number from -1048576 to 1048576", text)),
    }
}

fn check_spec_version(version: u32) -> Result<(), RecipeError> {
    (1..=SHARED_BIAS_VERSION)
        .contains(&version)
        .then_some(())
        .ok_or(RecipeError::UnknownSpecVersion(version))
}

/// The `recipe` object of a manifest.
#[derive(Serialize, Deserialize)]
struct RecipeFields {
    spec_version: u32,
    base_payload_hash: Hash,
    strategy: String,
    density: f64,
    lambda: f64,
    normalize: bool,
    mask: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    rounding: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    statistics: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tie_groups: Option<TieGroups>,
}

impl RecipeFields {
    fn to_options(&self) -> RecipeOptions {
        // Formatting an f64 round-trips, so the one constructor can validate these values too.
        RecipeOptions {
            strategy: Some(self.strategy.clone()),
            density: Some(self.density.to_string()),
            lambda: Some(self.lambda.to_string()),
            normalize: Some(self.normalize.to_string()),
            mask: Some(self.mask.clone()),
            rounding: self.rounding.clone(),
            spec_version: Some(self.spec_version),
        }
    }
}

impl From<Recipe> for RecipeFields {
    fn from(recipe: Recipe) -> Self {
        let has_extension = recipe.spec_version > 1;
        Self {
            spec_version: recipe.spec_version,
            base_payload_hash: recipe.base_payload_hash,
            strategy: recipe.strategy.to_string(),
            density: recipe.density.to_f64(),
            lambda: recipe.lambda,
            normalize: recipe.normalize,
            mask: recipe.mask.to_string(),
            rounding: has_extension.then(|| recipe.rounding.get_name().to_owned()),
            statistics: has_extension.then(|| recipe.statistics.to_vec()),
            tie_groups: has_extension.then(|| (*recipe.tie_groups).clone()),
        }
    }
}

impl TryFrom<RecipeFields> for Recipe {
    type Error = RecipeError;

    fn try_from(fields: RecipeFields) -> Result<Self, RecipeError> {
        check_spec_version(fields.spec_version)?;
        let options = fields.to_options();
        let RecipeFields { spec_version, rounding, statistics, tie_groups, .. } = fields;
        if [rounding.is_some(), statistics.is_some(), tie_groups.is_some()] != [spec_version > 1; 3]
        {
            return Err(RecipeError::MismatchedFields);
        }
        let recipe = Self::new(fields.base_payload_hash, &options, tie_groups.unwrap_or_default())?;
        Ok(Self { statistics: statistics.unwrap_or_default().into(), ..recipe })
    }
}
