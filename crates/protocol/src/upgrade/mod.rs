//! Decides when a fleet may use this release's formats, which the previous release cannot open.

mod finalization;
mod refusal;

pub use self::finalization::{BlockingMembers, FinalizationError, ReleaseReport, is_finalization};
pub(crate) use self::{
    finalization::{is_upgrade_in_progress, list_founding_facts, plan_finalization},
    refusal::{RefusedPeers, list_stop_messages},
};
