//! The writes of a pool, with their times, actors and messages.

use std::{collections::BTreeMap, fmt, str::FromStr};

use mergemesh_types::{Hash, WriteAction};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::quote_text;

/// A position in a listing that is ordered by time. Every node accepts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TimeCursor(pub u64, pub Hash);

impl FromStr for TimeCursor {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_parts =
            |(time_ms, id): (&str, &str)| Some(Self(time_ms.parse().ok()?, id.parse().ok()?));
        let cursor = text.split_once('-').and_then(parse_parts);
        cursor.ok_or_else(|| {
            format!("expected the cursor of a previous page, got {}", quote_text(text))
        })
    }
}

impl fmt::Display for TimeCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.0, self.1)
    }
}

impl TryFrom<String> for TimeCursor {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<TimeCursor> for String {
    fn from(cursor: TimeCursor) -> Self {
        cursor.to_string()
    }
}

/// An entry must match every filter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AuditParameters {
    /// The `next_cursor` of the previous page, from any node.
    #[param(value_type = Option<String>)]
    pub cursor: Option<TimeCursor>,
    /// From 1 to 10,000. Default 1,000.
    pub limit: Option<usize>,
    /// Such as `push`, `retract` or `promote`.
    #[param(value_type = Option<String>)]
    pub action: Option<WriteAction>,
    pub team: Option<String>,
    pub subject: Option<String>,
    /// Lists only the promotions of this channel.
    pub channel: Option<String>,
    /// A contribution id, or its first hex digits.
    pub contribution: Option<String>,
    /// A set digest, or its first hex digits.
    pub version: Option<String>,
    /// An RFC 3339 time in UTC, inclusive.
    pub since: Option<String>,
    /// An RFC 3339 time in UTC, exclusive.
    pub until: Option<String>,
}

/// The writes, latest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditPage {
    /// A request examines a limited number of writes, so any page may have fewer than `limit`, or none.
    pub writes: Vec<AuditEntry>,
    /// Null on the last page.
    #[schema(value_type = Option<String>)]
    pub next_cursor: Option<TimeCursor>,
}

/// A write of an earlier release, or of a fleet that was not finalized, has at most a team as its actor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditEntry {
    #[schema(value_type = String)]
    pub record_id: Hash,
    /// Unix time, by the clock of the node that took the write.
    pub time_ms: u64,
    #[schema(value_type = String)]
    pub action: WriteAction,
    pub team: Option<String>,
    /// Whether the token had the admin role.
    pub admin: Option<bool>,
    pub subject: Option<String>,
    pub message: Option<String>,
    #[serde(flatten)]
    pub target: AuditTarget,
}

/// What a write has changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditTarget {
    /// For people. Its wording may change.
    pub description: String,
    /// The channel, the pin or the slot.
    pub name: Option<String>,
    /// A promotion's `sequence`, which orders a channel's moves whatever the clocks say.
    pub sequence: Option<u64>,
    #[schema(value_type = Option<String>)]
    pub set_digest: Option<Hash>,
    #[schema(value_type = Vec<String>)]
    pub contribution_ids: Vec<Hash>,
    /// The values that an annotation has set.
    pub annotations: BTreeMap<String, String>,
}
