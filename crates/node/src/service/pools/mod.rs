//! Pools: their creation, forks, listing, files, policy and deletion.

pub(super) mod ancestry;
pub(super) mod base;
pub(super) mod base_versions;
pub(super) mod bundle;
pub(super) mod create;
pub(super) mod fork;
pub(super) mod lifecycle;
pub(super) mod listing;
mod model_hasher;
mod new_base;
mod pinned_contributions;
pub(super) mod policy;
pub(super) mod recipes;
mod repeated_training;
mod space;
pub(super) mod statistics;
