//! Decides when a fleet may use this release's formats, which the previous release cannot open.

mod finalization;

pub use self::finalization::{BlockingMembers, FinalizationError, ReleaseReport};
pub(crate) use self::finalization::{list_founding_facts, plan_finalization};
