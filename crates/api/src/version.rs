use std::str::FromStr;

use std::collections::HashSet;

use mergemesh_types::{Contribution, Hash, Weight};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{ApiError, ErrorCode, RecipeParameters, parse_hash, quote_text, validate_pin_name};

/// The node that has answered an authenticated request, which a load balancer's URL does not tell.
pub const NODE_ID_HEADER: &str = "x-node-id";
pub const SET_DIGEST_HEADER: &str = "x-set-digest";
pub const MODEL_HASH_HEADER: &str = "x-model-hash";
/// The BLAKE3 hash of a request's body.
pub const BODY_HASH_HEADER: &str = "x-body-hash";
/// The first few of a version's contributions that have been retracted, comma-separated.
pub const RETRACTED_HEADER: &str = "x-retracted";
pub const RETRACTED_COUNT_HEADER: &str = "x-retracted-count";
/// Makes a node synchronize its records with its peers before it handles the request.
pub const SYNCHRONIZE_HEADER: &str = "x-synchronize";
/// The value of [`SYNCHRONIZE_HEADER`] if no write follows.
pub const SYNCHRONIZE_FOR_READ: &str = "read";
/// The value of [`SYNCHRONIZE_HEADER`] before a removal, which the client sends even after `disk_full`.
pub const SYNCHRONIZE_FOR_REMOVAL: &str = "removal";
/// Names the delta encodings that a request accepts (RFC 3229).
pub const ACCEPTED_DELTA_HEADER: &str = "a-im";
/// Names the delta encoding of a response with status 226.
pub const DELTA_HEADER: &str = "im";
pub const PATCH_ENCODING: &str = "mergemesh-patch";
/// The length of the chain of patches in such a response.
pub const PATCH_COUNT_HEADER: &str = "x-patch-count";
/// The set digest of the model in `If-None-Match`.
pub const REFERENCE_DIGEST_HEADER: &str = "x-reference-digest";
/// In a response with status 204: the node has a patch for a reader that proves to have its model.
pub const PATCH_NONCE_HEADER: &str = "x-patch-nonce";
/// The hash of the model in `If-None-Match` with that nonce.
pub const PATCH_PROOF_HEADER: &str = "x-patch-proof";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct VersionParameters {
    /// `latest` (default), a set digest, or the name of a pin or a channel.
    pub version: Option<String>,
    /// A contribution id that `latest` must contain. The node waits up to 5 s for that.
    #[param(value_type = Option<String>)]
    pub includes: Option<Hash>,
    /// A contribution id whose retraction, replacement or deactivation `latest` must reflect. The
    /// node waits up to 5 s for that.
    #[param(value_type = Option<String>)]
    pub excludes: Option<Hash>,
    /// Comma-separated contribution ids to add to the version, each in place of its slot's other one.
    #[param(value_type = Option<String>)]
    pub with: Option<IdList>,
    /// Comma-separated weights for the ids in `with`, instead of those that an activation would give.
    #[param(value_type = Option<String>)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub with_weights: Option<WeightList>,
    /// Comma-separated contribution ids to remove from the version.
    #[param(value_type = Option<String>)]
    pub without: Option<IdList>,
    #[serde(flatten)]
    #[param(ignore, value_type = Object)]
    pub recipe: RecipeParameters,
}

impl VersionParameters {
    pub fn for_digest(set_digest: Hash) -> Self {
        Self { version: Some(set_digest.to_string()), ..Self::default() }
    }

    pub fn has_recipe(&self) -> bool {
        self.recipe != RecipeParameters::default()
    }

    /// Returns whether the node derives another model from the selected version.
    pub fn is_variant(&self) -> bool {
        self.with.is_some()
            || self.with_weights.is_some()
            || self.without.is_some()
            || self.has_recipe()
    }
}

/// From 1 to [`Self::MAX_LENGTH`] contribution ids, as one query parameter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct IdList(Vec<Hash>);

impl IdList {
    /// Two such lists fit in the head of one request.
    pub const MAX_LENGTH: usize = 100;

    /// Returns `None` for no ids.
    pub fn new(ids: Vec<Hash>) -> Result<Option<Self>, ApiError> {
        if ids.len() > Self::MAX_LENGTH {
            let (limit, length) = (Self::MAX_LENGTH, ids.len());
            let message =
                format!("a list of contributions takes at most {limit} ids, got {length}");
            return Err(ApiError::new(ErrorCode::InvalidParameter, message));
        }
        Ok((!ids.is_empty()).then_some(Self(ids)))
    }

    pub fn get_ids(list: &Option<Self>) -> &[Hash] {
        list.as_ref().map_or(&[], |list| &list.0)
    }
}

impl TryFrom<String> for IdList {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let ids = text.split(',').map(|id| parse_hash("each id", id)).collect::<Result<_, _>>();
        let list = ids.and_then(Self::new).map_err(|error| error.message)?;
        Ok(list.expect("a split has at least one part"))
    }
}

impl From<IdList> for String {
    fn from(list: IdList) -> Self {
        list.0.iter().map(Hash::to_string).collect::<Vec<_>>().join(",")
    }
}

/// Weights as one query parameter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct WeightList(pub Vec<Weight>);

impl TryFrom<String> for WeightList {
    type Error = <Weight as FromStr>::Err;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.split(',').map(str::parse).collect::<Result<_, _>>().map(Self)
    }
}

impl From<WeightList> for String {
    fn from(list: WeightList) -> Self {
        list.0.iter().map(Weight::to_string).collect::<Vec<_>>().join(",")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VersionSelector<'a> {
    Latest,
    Digest(Hash),
    /// A pin or a channel.
    Name(&'a str),
}

impl<'a> VersionSelector<'a> {
    pub fn parse(version: Option<&'a str>) -> Result<Self, ApiError> {
        let Some(text) = version.filter(|text| !matches!(*text, "latest" | "main")) else {
            return Ok(Self::Latest);
        };
        if let Ok(set_digest) = text.parse() {
            return Ok(Self::Digest(set_digest));
        }
        validate_pin_name(text).map(|()| Self::Name(text)).map_err(|_| {
            let text = quote_text(text);
            let message =
                format!("version must be latest, a set digest, a pin or a channel, got {text}");
            ApiError::new(ErrorCode::InvalidParameter, message)
        })
    }
}

/// The version that a node serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionInfo {
    #[schema(value_type = String)]
    pub set_digest: Hash,
    #[schema(value_type = String)]
    pub model_hash: Hash,
    /// Counts this node's publications.
    pub sequence: u64,
    pub contribution_count: u64,
    /// Live contributions that this node knows of and that are not in this version, plus the
    /// pinned files and other files of the pool that it lacks.
    pub pending_count: u64,
}

/// Everything that determines a model's bytes. Saved as a file, it is the lockfile.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Manifest {
    #[schema(value_type = String)]
    pub set_digest: Hash,
    #[schema(value_type = String)]
    pub model_hash: Hash,
    #[schema(value_type = Object)]
    pub recipe: serde_json::Value,
    /// `{contribution_id, payload_hash, weight}`, ordered by id.
    #[schema(value_type = Vec<Object>)]
    pub contributions: Vec<Contribution>,
    /// The ids that have since been retracted. For `latest` they are those in the base. Absent if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub retracted: Vec<Hash>,
}

impl Manifest {
    pub fn list_ids(&self) -> HashSet<Hash> {
        self.contributions.iter().map(|entry| entry.contribution_id).collect()
    }
}

/// One published version. The first event of a stream lists the whole set under `added`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionEvent {
    #[schema(value_type = String)]
    pub set_digest: Hash,
    #[schema(value_type = String)]
    pub model_hash: Hash,
    pub sequence: u64,
    #[schema(value_type = Vec<String>)]
    pub added: Vec<Hash>,
    #[schema(value_type = Vec<String>)]
    pub removed: Vec<Hash>,
    /// All contributions of a channel's version or of the base that have since been retracted. A
    /// further retraction repeats the version's event, with nothing added or removed.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub retracted: Vec<Hash>,
}
