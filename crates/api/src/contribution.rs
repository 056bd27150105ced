use std::collections::BTreeMap;

use mergemesh_types::{Hash, Norm, Weight};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{ApiError, ErrorCode, SlotOutcome, quote_text, validate_label, validate_slot_name};

pub const DEFAULT_PAGE_LIMIT: usize = 1000;
pub const MAX_PAGE_LIMIT: usize = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Revision {
    Number(u32),
    /// The lowest revision that the node has not seen retracted. Unlike a number it is not
    /// idempotent: a retry that arrives after another retraction resubmits again.
    Next,
}

impl TryFrom<String> for Revision {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        if text == "next" {
            return Ok(Self::Next);
        }
        text.parse().map(Self::Number).map_err(|_| {
            format!(
                "expected \"next\" or an integer in 0..={}, got {}",
                u32::MAX,
                quote_text(&text)
            )
        })
    }
}

impl From<Revision> for String {
    fn from(revision: Revision) -> String {
        match revision {
            Revision::Number(number) => number.to_string(),
            Revision::Next => "next".to_owned(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PushParameters {
    /// From 2^-10 to 2^20. Default: the slot's weight, or 1.
    #[param(value_type = Option<f32>)]
    pub weight: Option<Weight>,
    /// One line of text, at most 1,024 bytes.
    pub label: Option<String>,
    /// An integer or `next`, to resubmit retracted bytes. Default 0.
    #[param(value_type = Option<String>)]
    pub revision: Option<Revision>,
    /// Makes it the only live contribution of the team's slot of this name.
    pub slot: Option<String>,
    /// The same, in the slot of this contribution id.
    #[param(value_type = Option<String>)]
    pub replaces: Option<Hash>,
    /// Saves it as `inactive`. An activation then puts it in its slot.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stage: bool,
    /// Accepts a delta whose values are close to the base's, as a checkpoint's are, or that contains a
    /// merged version.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub force: bool,
    /// From `GET head`. The push gets `conflict` if the head has changed since.
    #[param(value_type = Option<String>)]
    pub head: Option<Hash>,
    /// Any text that all attempts of this request share, and no other request has.
    pub request_id: Option<String>,
    /// Replaces the body: the hash of a payload that the team has pushed to this pool. The push
    /// gets `not_found` if the node needs the bytes.
    #[param(value_type = Option<String>)]
    pub duplicate_of: Option<Hash>,
    /// The set digest of the version whose model the delta is relative to, for the listing. The push
    /// gets `conflict` if it would replace a run that this version contains.
    #[param(value_type = Option<String>)]
    pub parent: Option<Hash>,
    /// Comma-separated hashes of the payloads that the same checkpoint has in the pool's ancestors,
    /// since running statistics are relative to each pool's base. The push is refused as theirs would be.
    #[param(value_type = Option<String>)]
    pub earlier_payloads: Option<crate::IdList>,
    /// The delta's L2 norm, so that a policy can refuse it before the upload. The node computes
    /// the norm itself in any case.
    #[param(value_type = Option<f32>)]
    pub norm: Option<Norm>,
    /// 64 random hex digits, new for each attempt. The body then has only its stripes of the upload,
    /// and `PUT /v1/uploads/{upload_id}/{index}` sends the others.
    #[param(value_type = Option<String>)]
    pub upload_id: Option<Hash>,
}

impl PushParameters {
    pub fn validate(&self) -> Result<(), ApiError> {
        validate_label(self.label.as_deref().unwrap_or_default())?;
        self.slot.as_deref().map(validate_slot_name).transpose()?;
        let message = match (&self.slot, self.replaces) {
            (Some(_), Some(_)) => "give slot or replaces, not both",
            (None, None) if self.head.is_some() => "head requires slot or replaces",
            _ => return Ok(()),
        };
        Err(ApiError::new(ErrorCode::InvalidParameter, message))
    }
}

/// Describes a payload whose hash the client has not computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DuplicateParameters {
    /// The size of the canonical form.
    pub size: u64,
    /// The BLAKE3 hash of the first, the middle and the last 256 KiB chunk of the canonical form.
    #[param(value_type = String)]
    pub sample_hash: Hash,
    /// The payload against which the upload would be encoded.
    #[param(value_type = Option<String>)]
    pub reference_hash: Option<Hash>,
    /// The size of that payload's canonical form.
    pub reference_size: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DuplicateResponse {
    /// Whether a push with `duplicate_of` may succeed on this node.
    pub may_exist: bool,
    /// Whether an upload against `reference_hash` would get `reference_unavailable`.
    #[serde(default)]
    pub reference_unavailable: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PushResponse {
    #[schema(value_type = String)]
    pub contribution_id: Hash,
    #[schema(value_type = String)]
    pub payload_hash: Hash,
    pub revision: u32,
    #[serde(flatten)]
    pub outcome: SlotOutcome,
    /// True if the push changed nothing. The status is then 200 instead of 201.
    pub duplicate: bool,
    /// The nodes on which the write is durable.
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
    /// The distinct regions of `replicas`. It has one entry if no second region could take the write.
    #[serde(default)]
    pub replica_regions: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RetractParameters {
    /// From the response to a repeated retraction. Removes the pushes that it names.
    #[param(value_type = Option<String>)]
    pub conflict_id: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RetractResponse {
    #[schema(value_type = String)]
    pub contribution_id: Hash,
    /// The other pools, such as forks, in which the payload is live. It is not retracted there.
    /// With running statistics, also the other rounds with a live delta of the same team, parent and size.
    #[serde(default)]
    pub live_in: Vec<String>,
    /// The pools whose bases contain it. They raise an alarm and refuse promotions.
    #[serde(default)]
    pub folded_into: Vec<String>,
    /// The channels and pins that still have it.
    #[serde(default)]
    pub kept_in: Vec<crate::KeptVersion>,
    /// Names the pushes that an earlier retraction had not observed, and that the token may retract.
    #[schema(value_type = Option<String>)]
    pub conflict_id: Option<Hash>,
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
    /// The distinct regions of `replicas`. It has one entry if no second region could take the write.
    #[serde(default)]
    pub replica_regions: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ListingScope {
    /// Every contribution, ordered by id.
    All,
    /// The pending, live and inactive ones, and the retracted ones with a conflict, ordered by id.
    Current,
    /// Every contribution, the latest push first.
    Recent,
}

/// Selects a page of contributions. A page may be shorter than `limit` without being the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageParameters {
    /// The `next_cursor` of the previous page. In the order of ids, the page starts after this id.
    #[param(value_type = Option<String>)]
    pub cursor: Option<Hash>,
    /// From 1 to 10,000. Default 1,000.
    pub limit: Option<usize>,
    /// Default `all`.
    #[param(inline)]
    pub scope: Option<ListingScope>,
    /// Only those that this team has pushed.
    pub team: Option<String>,
    /// Only those whose `slot` or `other_slots` has this name.
    pub slot: Option<String>,
    /// Only those in this state.
    #[param(inline)]
    pub state: Option<ContributionState>,
    /// Only those whose `pushed_at_ms` is at least this. With `scope=recent`, no earlier one is read.
    pub since_ms: Option<u64>,
}

impl PageParameters {
    pub fn has_filter(&self) -> bool {
        self.team.is_some()
            || self.slot.is_some()
            || self.state.is_some()
            || self.since_ms.is_some()
    }

    pub fn matches_entry(&self, entry: &ContributionEntry) -> bool {
        let has_slot = |name| entry.slot.iter().chain(&entry.other_slots).any(|slot| slot == name);
        self.team.as_ref().is_none_or(|team| entry.owners.contains(team))
            && self.slot.as_ref().is_none_or(has_slot)
            && self.state.is_none_or(|state| state == entry.state)
            && entry.pushed_at_ms >= self.since_ms.unwrap_or(0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ContributionPage {
    pub contributions: Vec<ContributionEntry>,
    /// Null on the last page.
    #[schema(value_type = Option<String>)]
    pub next_cursor: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ContributionEntry {
    #[schema(value_type = String)]
    pub contribution_id: Hash,
    #[schema(value_type = String)]
    pub payload_hash: Hash,
    pub revision: u32,
    /// The team that pushed it first, and may retract it.
    pub team: String,
    /// Every team that has pushed it, in that order.
    #[serde(default)]
    pub owners: Vec<String>,
    /// The Unix time of its first push, by the entry node's clock.
    #[serde(default)]
    pub pushed_at_ms: u64,
    /// Null for an implicit slot. Of several slots, one that selects it.
    pub slot: Option<String>,
    /// The team that has `slot`. Omitted if that is `team`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slot_team: Option<String>,
    /// The names of its other slots in which it has the same state. Omitted if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_slots: Vec<String>,
    #[schema(value_type = f32)]
    pub weight: Weight,
    /// Empty if the push had none.
    pub label: String,
    pub state: ContributionState,
    /// True if concurrent pushes of this contribution had different weights, if it is live despite
    /// a concurrent removal, if it is inactive because a concurrent write won its slot, or if it is
    /// retracted and keeps its payload for a push that the retraction had not observed.
    pub conflict: bool,
    /// The L2 norm of the delta, without its weight. Null if an earlier release took the push.
    #[schema(value_type = Option<f32>)]
    pub norm: Option<Norm>,
    /// The set digest of the version from which it was trained. Null for the base.
    #[schema(value_type = Option<String>)]
    pub parent: Option<Hash>,
    /// Grows with each write to one of its slots, so a node with a lower value lacks such a write.
    /// Listings omit it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slot_sequence: Option<u64>,
    /// The `slot_sequence` of the last writes that selected it. Listings omit it, as does a
    /// contribution that only a push without a slot has selected.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub selection_sequence: Option<u64>,
    /// The `slot_sequence` of each slot alone, by the slot's initial head. Listings omit it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, u64>)]
    pub slot_sequences: BTreeMap<Hash, u64>,
    /// The `slot_sequences` of the slots in which it is live. Without any, those of the last writes
    /// that selected it. Listings omit it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, u64>)]
    pub selection_sequences: BTreeMap<Hash, u64>,
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    strum::Display,
    strum::EnumString,
    strum::VariantNames,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ContributionState {
    /// Selected, but this node has no verified payload yet.
    Pending,
    Live,
    /// Out of the model, and kept until it is retracted.
    Inactive,
    /// Another contribution has its slot. Its payload is retained for a limited time.
    Replaced,
    Retracted,
}
