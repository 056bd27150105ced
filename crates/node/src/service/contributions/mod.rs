//! Contributions: pushes, retractions, slots and listings.

mod deactivated_training;
pub(super) mod downloaded_versions;
pub(super) mod duplicates;
mod lineage;
pub(super) mod listing;
mod live_copies;
mod pages;
mod plausibility;
pub(super) mod push;
pub(crate) mod retries;
mod run_starts;
pub(super) mod slots;
pub(super) mod teams;
mod throttling;
pub(super) mod version_slots;
