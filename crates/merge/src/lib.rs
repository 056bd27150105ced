//! Layer 2: the model as a pure function of a recipe and a set of contributions.
//! `docs/reference/merge-spec.md` defines every byte.
//!
//! [`Engine`] merges stored payloads incrementally, [`merge_files`] and [`merge_locked_files`] run
//! it once on files, and [`mod@reference`] is the test oracle.

mod arithmetic;
mod buffer;
mod dither;
mod engine;
mod error;
mod manifest;
mod mask;
mod offline;
mod parameters;
mod payload;
mod plan;
mod recipe;
pub mod reference;
mod tie_groups;

pub use buffer::AlignedBuffer;
pub use engine::{
    BaseModel, CancellationFlag, Engine, EngineOptions, MemoryBudget, MergedChunks, MergedModel,
    ReuseChunk, ScanSummary, Summarizer, TEMPORARY_SNAPSHOT_SUFFIX, TensorReader, Tuning,
    WorkEstimate, list_simd_levels, map_in_parallel,
};
pub use error::MergeError;
pub use manifest::{Manifest, compute_set_digest, hash_set};
pub use offline::{
    CheckpointPaths, DeltaFile, OfflineError, OfflineMerge, merge_files, merge_locked_files,
};
pub use parameters::{Density, MaskMode, RecipeError, Rounding, Strategy};
pub use payload::{
    ElementRange, OpenPayload, PayloadReader, PayloadScan, PayloadTensor, ScanDigests,
    VisitElements, select_sample_indexes,
};
pub use plan::{MAX_CONTRIBUTION_COUNT, compute_model_size, create_model_layout};
pub use recipe::{Recipe, RecipeOptions, SPEC_VERSION, STATISTIC_SUFFIXES};
pub use tie_groups::TieGroups;
