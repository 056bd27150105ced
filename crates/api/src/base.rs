//! A pool's base: a sample of its values, and its config and tokenizer files.

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{ApiError, ErrorCode, MAX_NAME_LENGTH, quote_text};

/// The name of the merged weights in a model directory.
pub const MODEL_FILE_NAME: &str = "model.safetensors";
/// The name that diffusers expects instead.
pub const DIFFUSERS_FILE_NAME: &str = "diffusion_pytorch_model.safetensors";
pub const MAX_FILE_COUNT: usize = 64;
/// The limit on the archive of a pool's files, in bytes. Large tokenizers have about 40 MB.
pub const MAX_ARCHIVE_SIZE: usize = 128 << 20;

/// A router of sentence-transformers nests modules 2 deep, and a module may have subdirectories.
const MAX_DIRECTORY_DEPTH: usize = 4;

/// What `transformers` and sentence-transformers read, besides `NAME_config.json` and templates.
const FILE_NAMES: &[&str] = &[
    "added_tokens.json",
    "bpe.codes",
    "byte_maps.json",
    "chat_template.json",
    "config.json",
    "config_sentence_transformers.json",
    "dict.txt",
    "emoji.json",
    "entity_vocab.json",
    "merges.txt",
    "modules.json",
    "normalizer.json",
    "prophetnet.tokenizer",
    "sentencepiece.bpe.model",
    "sentencepiece.model",
    "source.spm",
    "special_tokens_map.json",
    "spiece.model",
    "spm.model",
    "spm_char.model",
    "target.spm",
    "target_vocab.json",
    "tekken.json",
    "tiktoken.model",
    "tokenizer.json",
    "tokenizer.model",
    "vocab-src.json",
    "vocab-tgt.json",
    "vocab.json",
    "vocab.txt",
    "word_pronunciation.json",
    "word_shape.json",
];

/// Accepts what needs no escaping in a path or a URL, and is neither hidden, `.` nor `..`.
fn is_valid_segment(segment: &str) -> bool {
    (1..=MAX_NAME_LENGTH).contains(&segment.len())
        && !segment.starts_with(['.', '-'])
        && segment.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte))
}

/// Returns whether `path` can name a subdirectory of a model directory.
pub fn is_valid_directory(path: &str) -> bool {
    // A directory with the name of a file could not be created beside that file.
    let is_directory_name = |name| {
        is_valid_segment(name)
            && ![MODEL_FILE_NAME, DIFFUSERS_FILE_NAME].contains(&name)
            && !is_model_file_name(name)
    };
    path.split('/').count() <= MAX_DIRECTORY_DEPTH && path.split('/').all(is_directory_name)
}

fn is_model_file_name(name: &str) -> bool {
    // With `adapter_config.json`, `transformers` would load the pool as an adapter.
    let has_known_suffix = name != "adapter_config.json"
        && ["_config.json", ".jinja", ".tiktoken"].iter().any(|suffix| name.ends_with(suffix));
    has_known_suffix && is_valid_segment(name) || FILE_NAMES.contains(&name)
}

/// Accepts only relative paths of config and tokenizer files, which excludes code and weights.
pub fn validate_file_name(name: &str) -> Result<(), ApiError> {
    let cause = match name.rsplit_once('/') {
        Some((directory, _)) if !is_valid_directory(directory) => format!(
            "has an invalid directory; expected up to {MAX_DIRECTORY_DEPTH} names of letters, \
             digits, '_', '-' and '.' that start with neither '.' nor '-'"
        ),
        parts if is_model_file_name(parts.map_or(name, |(_, last)| last)) => return Ok(()),
        _ => format!(
            "is not a config or tokenizer file; expected NAME_config.json, NAME.jinja, \
             NAME.tiktoken or one of {}",
            FILE_NAMES.join(", ")
        ),
    };
    Err(ApiError::new(ErrorCode::InvalidPayload, format!("{} {cause}", quote_text(name))))
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FileEntry {
    pub name: String,
    pub size: u64,
    /// The BLAKE3 hash of the file.
    #[schema(value_type = String)]
    pub hash: Hash,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FileListParameters {
    /// Answers without asking other nodes. An empty list may then be stale.
    #[serde(default)]
    pub local: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FileList {
    /// Ordered by name.
    pub files: Vec<FileEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FilesStored {
    pub files: Vec<FileEntry>,
    /// True if the pool had these files. The status is then 200 instead of 201.
    pub duplicate: bool,
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
    /// The distinct regions of `replicas`. It has one entry if no second region could take the write.
    #[serde(default)]
    pub replica_regions: Vec<String>,
}

/// Consecutive elements of one tensor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TensorSample {
    pub name: String,
    /// The row-major index of the first value.
    pub start: u64,
    pub values: Vec<f32>,
}

/// A few of the base's values, by which a client recognizes a checkpoint that is not a delta.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BaseSample {
    pub tensors: Vec<TensorSample>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_config_and_tokenizer_files() {
        for name in [
            "config.json",
            "generation_config.json",
            "tokenizer.model",
            "1_Pooling/config.json",
            "additional_chat_templates/tool_use.jinja",
        ] {
            assert_eq!(validate_file_name(name), Ok(()));
        }
        for name in [
            "",
            "modeling.py",
            "training_args.bin",
            "model.safetensors",
            "model.safetensors.index.json",
            "adapter_config.json",
            "../a_config.json",
            "/config.json",
            "a/../../config.json",
            "a//config.json",
            "a\\b/config.json",
            ".git/config.json",
            "a%2f/config.json",
            "a/b/c/d/e/config.json",
            "config.json/config.json",
            "model.safetensors/config.json",
            "diffusion_pytorch_model.safetensors/config.json",
            "2_Dense/model.safetensors",
            "a\n_config.json",
        ] {
            assert!(validate_file_name(name).is_err(), "{name:?}");
        }
    }
}
