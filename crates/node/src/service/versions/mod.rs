//! Versions: their selection, models, patches and history.

pub(super) mod descriptions;
pub(super) mod downloads;
mod folded;
pub(super) mod log;
mod overdue_removals;
pub(super) mod patches;
pub(super) mod resolve;
pub(super) mod served;
pub(super) mod variants;
