//! A pool's base: a sample of its values, and its config and tokenizer files.

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, ErrorCode, MAX_NAME_LENGTH, quote_text};

/// The name of the merged weights in a model directory.
pub const MODEL_FILE_NAME: &str = "model.safetensors";
pub const MAX_FILE_COUNT: usize = 64;
/// The limit on the archive of a pool's files, in bytes. Large tokenizers have about 40 MB.
pub const MAX_ARCHIVE_SIZE: usize = 128 << 20;

const FILE_NAMES: [&str; 19] = [
    "added_tokens.json",
    "bpe.codes",
    "chat_template.jinja",
    "chat_template.json",
    "config.json",
    "merges.txt",
    "normalizer.json",
    "sentencepiece.bpe.model",
    "source.spm",
    "special_tokens_map.json",
    "spiece.model",
    "spm.model",
    "target.spm",
    "tekken.json",
    "tiktoken.model",
    "tokenizer.json",
    "tokenizer.model",
    "vocab.json",
    "vocab.txt",
];

/// Accepts only the names of config and tokenizer files, which excludes code, weights and paths.
pub fn validate_file_name(name: &str) -> Result<(), ApiError> {
    let is_config = name.strip_suffix("_config.json").is_some_and(|stem| {
        // With `adapter_config.json`, `transformers` would load the pool as an adapter.
        !["", "adapter"].contains(&stem)
            && name.len() <= MAX_NAME_LENGTH
            && stem.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
    });
    if is_config || FILE_NAMES.contains(&name) {
        return Ok(());
    }
    let message = format!(
        "{} is not a config or tokenizer file; expected NAME_config.json or one of {}",
        quote_text(name),
        FILE_NAMES.join(", ")
    );
    Err(ApiError::new(ErrorCode::InvalidPayload, message))
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FileEntry {
    pub name: String,
    pub size: u64,
    /// The BLAKE3 hash of the file.
    #[schema(value_type = String)]
    pub hash: Hash,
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
        for name in ["config.json", "generation_config.json", "tokenizer.model"] {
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
            "a\n_config.json",
        ] {
            assert!(validate_file_name(name).is_err(), "{name:?}");
        }
    }
}
