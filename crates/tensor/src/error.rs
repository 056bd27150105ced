use std::io;

use crate::{Dtype, MAX_HEADER_SIZE, MAX_NAME_SIZE, MAX_RANK};

/// The reason why bytes are not an acceptable base or delta.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum PayloadError {
    #[error("the payload is empty; expected a safetensors file")]
    Empty,
    #[error("the payload is not a safetensors file: {0}")]
    NotSafetensors(&'static str),
    #[error("the safetensors header has {size} bytes; the limit is {MAX_HEADER_SIZE} bytes")]
    HeaderTooLarge { size: u64 },
    #[error("the payload has {size} bytes; the limit is {limit} bytes")]
    TooLarge { size: u64, limit: u64 },
    #[error("the safetensors header is malformed: {0}")]
    MalformedHeader(String),
    #[error("the safetensors header lists no tensors")]
    NoTensors,
    #[error(
        "the safetensors header lists over {limit} tensors, which is more than the pool's base can have"
    )]
    TooManyTensors { limit: usize },
    #[error("tensor name {prefix:?}... has {size} bytes; the limit is {MAX_NAME_SIZE} bytes")]
    NameTooLong { prefix: String, size: usize },
    #[error("tensor {name:?} is listed more than once")]
    DuplicateTensor { name: String },
    #[error(
        "tensor {name:?} has the unsupported dtype {dtype:?}; convert it to F32, F16 or BF16, \
         with its scales applied if it is quantized (integer and BOOL tensors are also accepted, and are not merged)"
    )]
    UnsupportedDtype { name: String, dtype: String },
    #[error("tensor {name:?} has {rank} dimensions; the limit is {MAX_RANK}")]
    RankTooHigh { name: String, rank: usize },
    #[error("tensor {name:?} has shape {shape:?}, whose size in bytes overflows 64 bits")]
    ShapeOverflow { name: String, shape: Vec<u64> },
    #[error(
        "tensor {name:?} has data_offsets {offsets:?}, but its shape and dtype need {size} bytes"
    )]
    WrongDataSize { name: String, offsets: [u64; 2], size: u64 },
    #[error(
        "tensor {name:?} starts at data offset {start} and overlaps a tensor that ends at {end}"
    )]
    Overlap { name: String, start: u64, end: u64 },
    #[error("tensor {name:?} starts at data offset {start}, leaving a gap after offset {end}")]
    Gap { name: String, start: u64, end: u64 },
    #[error(
        "tensor {name:?} is not in the base model{}",
        similar_name.as_ref().map(|name| format!(", which has {name:?}: the prefixes differ")).unwrap_or_default()
    )]
    UnknownTensor { name: String, similar_name: Option<String> },
    #[error("tensor {name:?} has shape {shape:?}, but {base_shape:?} in the base model")]
    WrongShape { name: String, shape: Vec<u64>, base_shape: Vec<u64> },
    #[error(
        "tensor {name:?} has dtype {dtype}, but {base_dtype} in the base model; \
         its delta must be F32, F16 or BF16"
    )]
    IntegerDelta { name: String, dtype: Dtype, base_dtype: Dtype },
    #[error(
        "tensor {name:?} has quantized weights ({dtype}) that differ from the base's, and integers \
         are not merged; dequantize the base and the fine-tuned model to F32, F16 or BF16"
    )]
    Quantized { name: String, dtype: Dtype },
    #[error(
        "every merged element of the delta is zero, as in an untrained adapter, so it would only \
         dilute the other contributions"
    )]
    ZeroDelta,
    #[error("tensor {name:?} holds {} at index {index}; a delta must be finite", describe_non_finite(*value))]
    NonFinite { name: String, index: u64, value: f32 },
    #[error(
        "tensor {name:?} holds {value:e} at index {index}; multiplied by weight {weight}, \
         its magnitude must be below 2^60 (1.15e18)"
    )]
    TermTooLarge { name: String, index: u64, value: f32, weight: f32 },
    #[error("the file is truncated: it ends after {size} bytes, inside the safetensors header")]
    TruncatedHeader { size: u64 },
    #[error(
        "the file is truncated: it ends after {size} of {expected_size} bytes, inside tensor {name:?}"
    )]
    TruncatedData { name: String, size: u64, expected_size: u64 },
    #[error(
        "the file has trailing bytes after its last tensor, which ends at byte {expected_size}"
    )]
    TrailingBytes { expected_size: u64 },
    #[error("the file is not in canonical form")]
    NotCanonical,
    #[error("the encoded payload is malformed: {0}")]
    MalformedEncoding(String),
}

fn describe_non_finite(value: f32) -> &'static str {
    match value {
        f32::INFINITY => "infinity",
        f32::NEG_INFINITY => "-infinity",
        _ => "NaN",
    }
}

impl PayloadError {
    /// Returns whether the API's error code is `too_large`; otherwise it is `invalid_payload`.
    pub fn is_too_large(&self) -> bool {
        matches!(self, Self::HeaderTooLarge { .. } | Self::TooLarge { .. })
    }

    /// Describes `value`, an element of a delta that is not finite or exceeds the term limit.
    pub fn for_refused_element(name: &str, index: u64, value: f32, weight: f32) -> Self {
        let name = name.to_owned();
        if value.is_finite() {
            Self::TermTooLarge { name, index, value, weight }
        } else {
            Self::NonFinite { name, index, value }
        }
    }
}

/// Separates a fault in the payload's bytes from a failure to read or write them.
#[derive(Debug, thiserror::Error)]
pub enum IngestError {
    #[error(transparent)]
    Payload(#[from] PayloadError),
    #[error(transparent)]
    Io(#[from] io::Error),
}
