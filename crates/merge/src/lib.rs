//! Layer 2: the model as a pure function of a recipe and a set of contributions.
//! `docs/merge-spec.md` defines every byte.
//!
//! [`merge_set`] recomputes a model from stored payloads, [`merge_files`] and
//! [`merge_locked_files`] do the same from files, and [`mod@reference`] is the test oracle.

mod arithmetic;
mod delta;
mod error;
mod manifest;
mod mask;
mod merge;
mod offline;
mod parameters;
mod recipe;
pub mod reference;
mod sums;
mod tile;
mod trim;

pub use error::MergeError;
pub use manifest::{Manifest, compute_set_digest};
pub use merge::{
    MAX_CONTRIBUTION_COUNT, MergedModel, OpenPayload, compute_model_size, create_thread_pool,
    merge_set,
};
pub use offline::{
    CheckpointPaths, DeltaFile, OfflineError, OfflineMerge, merge_files, merge_locked_files,
};
pub use parameters::{Density, MaskMode, RecipeError, Strategy};
pub use rayon::ThreadPool;
pub use recipe::{Recipe, RecipeOptions, SPEC_VERSION};
