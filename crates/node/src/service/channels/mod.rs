//! The named versions of a pool, which are channels and pins.

mod kept_versions;
mod missing_manifests;
pub(super) mod pins;
pub(super) mod promote;
pub(super) mod reads;
pub(super) mod rollback_states;
mod space;
