//! Converts what teams bring (model directories, shards, fine-tuned checkpoints and LoRA adapters)
//! into payloads. `docs/reference/checkpoints.md` states the rules and the arithmetic.
//!
//! [`Source`] finds an input's files. [`Conversion`] maps its tensors to the base's and gives the
//! [`Delta`], whose bytes depend only on the tensors of the input and of the base.

mod adapter;
mod config;
mod content;
mod conversion;
mod delta;
mod directory;
mod error;
mod json;
mod labels;
mod lineage;
mod loading;
mod mapping;
mod model_types;
mod module_file;
mod names;
mod rounding;
mod sample;
mod scaled_weights;
mod shards;
mod source;
mod tensors;
mod weight_files;

pub use adapter::{
    MatchMode, check_named_base, check_named_values, compute_named_base_hash, find_named_base_path,
};
pub use config::{CONFIG_NAME, FileDifference, ModelFiles, check_weights_key, select_weights_name};
pub use content::check_delta_content;
pub use conversion::{Conversion, ConversionReport};
pub use delta::Delta;
pub use directory::FilePaths;
pub use error::CheckpointError;
pub use json::read_json_file;
pub use lineage::{Comparison, Sample, SampledCheckpoint, may_be_merged_adapter};
pub use module_file::{ModuleFile, list_module_files};
pub use sample::{
    check_delta, check_delta_values, decode_sample, list_sampled_ranges, sample_all_tensors,
    sample_base,
};
pub use source::Source;
pub use weight_files::WeightFiles;
