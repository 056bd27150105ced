//! The search for the version from which a checkpoint was trained.

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::TensorSample;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ParentQuery {
    /// The `set_digest` in the checkpoint's metadata, which an unmodified pulled model has.
    #[schema(value_type = Option<String>)]
    pub set_digest: Option<Hash>,
    /// Values of the checkpoint minus the base. In a tensor of n elements, they start at index
    /// (n - min(n, 16384)) / 2.
    pub tensors: Vec<TensorSample>,
    /// As in the push.
    pub slot: Option<String>,
    /// As in the push.
    #[schema(value_type = Option<String>)]
    pub replaces: Option<Hash>,
    /// Whether the input has LoRA factors that must be compared with the team's last folded payload.
    /// The node then fetches that payload, if only other nodes retain it, and answers `catching_up`
    /// until it has arrived or is gone.
    #[serde(default)]
    pub has_unchecked_factors: bool,
    /// The same for weights, unless the slot has a run that has started from the base.
    #[serde(default)]
    pub has_unchecked_weights: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ParentResponse {
    /// A version with other teams' contributions that the sample does not exclude as the checkpoint's
    /// start. The true parent may be a similar version.
    #[schema(value_type = Option<String>)]
    pub parent: Option<Hash>,
    /// Like `parent`, for a sample that equals one of that version's contributions. It applies unless
    /// the whole payload is equal too.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub parent_unless_duplicate: Option<Hash>,
    /// Whether another team has a retracted contribution, whose versions no sample can exclude, and
    /// the slot has no run that has started from the base.
    #[serde(default)]
    pub may_have_retracted: bool,
    /// A version with other teams' contributions that change no sampled position, so no sample can
    /// exclude it. It is absent if the slot has a run that has started from the base.
    #[schema(value_type = Option<String>)]
    pub unsampled_version: Option<Hash>,
    /// The samples of the team's latest contributions that the base contains, as far as this node holds them.
    #[serde(default)]
    pub folded_samples: Vec<Vec<TensorSample>>,
    /// Whether the delta may have one of those contributions of its slot, or evidently has another.
    #[serde(default)]
    pub may_repeat_folded: bool,
    /// Whether this node lacks the last payload of the slot that the base contains, or for a slot
    /// without one the team's last.
    #[serde(default)]
    pub lacks_folded_payload: bool,
    /// Whether the slot has a run that has started from the base.
    #[serde(default)]
    pub has_run_from_base: bool,
    /// Another team's deactivated contribution whose training the delta has. It is absent if
    /// `has_run_from_base` is true.
    #[schema(value_type = Option<String>)]
    pub deactivated_contribution: Option<Hash>,
    /// The versions that the team has last downloaded from this node, the latest first.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub downloaded_versions: Vec<Hash>,
}
