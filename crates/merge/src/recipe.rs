use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use crate::{Density, MaskMode, RecipeError, Strategy};

/// The version of `docs/merge-spec.md` that this build implements.
pub const SPEC_VERSION: u32 = 1;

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
}

impl RecipeOptions {
    /// Checks the parameters before the base's hash is known.
    pub fn validate(&self) -> Result<(), RecipeError> {
        Recipe::new(Hash::default(), self).map(drop)
    }
}

/// Everything except the contributions that determines a model's bytes. It is always valid and
/// normalized: a parameter without effect has its default value.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "RecipeFields", into = "RecipeFields")]
pub struct Recipe {
    base_payload_hash: Hash,
    strategy: Strategy,
    density: Density,
    lambda: f64,
    normalize: bool,
    mask: MaskMode,
}

// `lambda` is never NaN.
impl Eq for Recipe {}

impl Recipe {
    /// Applies the defaults, refuses invalid parameters and resets those that have no effect.
    pub fn new(base_payload_hash: Hash, options: &RecipeOptions) -> Result<Self, RecipeError> {
        let strategy: Strategy =
            options.strategy.as_deref().ok_or(RecipeError::MissingStrategy)?.parse()?;
        let density = match options.density.as_deref().map(str::parse).transpose()? {
            _ if !strategy.has_density() => Density::FULL,
            density => density.ok_or(RecipeError::MissingDensity(strategy))?,
        };
        let mask = match options.mask.as_deref().map(str::parse).transpose()? {
            Some(mask) if strategy.has_random_drop() && density != Density::FULL => mask,
            _ => MaskMode::Auto,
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
        Ok(Self { base_payload_hash, strategy, density, lambda, normalize, mask })
    }

    pub fn get_base_payload_hash(&self) -> Hash {
        self.base_payload_hash
    }

    pub fn get_strategy(&self) -> Strategy {
        self.strategy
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

    /// Returns the recipe hash: the BLAKE3 hash of [`Self::to_bytes`].
    pub fn compute_hash(&self) -> Hash {
        Hash::hash_bytes(&self.to_bytes())
    }

    /// Returns the canonical encoding, which has 64 bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        let codes = [
            self.strategy as u8,
            self.density.get_percent(),
            self.normalize.into(),
            self.mask as u8,
        ];
        let (version, lambda) = (SPEC_VERSION.to_le_bytes(), self.lambda.to_le_bytes());
        [MAGIC, &version, &self.base_payload_hash.0, &codes, &lambda].concat()
    }

    /// Accepts exactly the results of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, RecipeError> {
        let malformed = || RecipeError::MalformedBytes(bytes.len());
        let (version, fields) =
            bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk).ok_or_else(malformed)?;
        check_spec_version(u32::from_le_bytes(*version))?;
        Self::decode_fields(fields)
            .filter(|recipe| recipe.to_bytes() == bytes)
            .ok_or_else(malformed)
    }

    fn decode_fields(bytes: &[u8]) -> Option<Self> {
        let (base_payload_hash, bytes) = bytes.split_first_chunk()?;
        let (&[strategy, density, normalize, mask], lambda) = bytes.split_first_chunk()?;
        let unchecked = Self {
            base_payload_hash: Hash(*base_payload_hash),
            strategy: *Strategy::ALL.get(usize::from(strategy))?,
            density: Density::from_percent(density)?,
            lambda: f64::from_le_bytes(lambda.try_into().ok()?),
            normalize: normalize != 0,
            mask: *MaskMode::ALL.get(usize::from(mask))?,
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
    if version == SPEC_VERSION { Ok(()) } else { Err(RecipeError::UnknownSpecVersion(version)) }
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
}

impl From<Recipe> for RecipeFields {
    fn from(recipe: Recipe) -> Self {
        Self {
            spec_version: SPEC_VERSION,
            base_payload_hash: recipe.base_payload_hash,
            strategy: recipe.strategy.to_string(),
            density: recipe.density.to_f64(),
            lambda: recipe.lambda,
            normalize: recipe.normalize,
            mask: recipe.mask.to_string(),
        }
    }
}

impl TryFrom<RecipeFields> for Recipe {
    type Error = RecipeError;

    fn try_from(fields: RecipeFields) -> Result<Self, RecipeError> {
        check_spec_version(fields.spec_version)?;
        // Formatting an f64 round-trips, so the one constructor can validate these values too.
        let options = RecipeOptions {
            strategy: Some(fields.strategy),
            density: Some(fields.density.to_string()),
            lambda: Some(fields.lambda.to_string()),
            normalize: Some(fields.normalize.to_string()),
            mask: Some(fields.mask),
        };
        Self::new(fields.base_payload_hash, &options)
    }
}
