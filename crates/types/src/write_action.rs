use serde::{Deserialize, Serialize};

/// What a write does, in a client's terms. Records store the position, so only append variants.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    strum::VariantNames,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum WriteAction {
    Create,
    Fork,
    SetFiles,
    SetPolicy,
    Delete,
    Purge,
    Restore,
    Push,
    Stage,
    Activate,
    Deactivate,
    Rollback,
    Retract,
    Pin,
    Unpin,
    Promote,
    Annotate,
    Revoke,
    ChangeFleet,
}

impl WriteAction {
    pub const NAMES: &[&str] = <Self as strum::VariantNames>::VARIANTS;
}
