//! Safetensors input, the canonical form of a payload, and chunk hashes.
//!
//! The canonical form (`docs/reference/merge-spec.md`) is itself a safetensors file, which
//! [`Layout`] describes. [`Ingest`] validates an upload and maps it to canonical offsets,
//! [`ChunkAssembler`] turns those writes into hashed chunks, and [`PayloadWriter`] combines the
//! two.

mod assembler;
mod checkpoint;
pub mod chunk;
mod dtype;
mod error;
mod file_source;
mod header;
mod ingest;
mod layout;
mod sink;
mod writer;

pub use assembler::{ChunkAssembler, SpillStore, TemporarySpill};
pub use checkpoint::{CheckpointLayout, CheckpointReader};
pub use chunk::{ChunkSink, ChunkSource};
pub use dtype::{Dtype, FloatDtype, TERM_LIMIT};
pub use error::{IngestError, PayloadError};
pub use file_source::FileSource;
pub use header::{MAX_HEADER_SIZE, MAX_MODEL_HEADER_SIZE, MAX_NAME_SIZE, MAX_RANK};
pub use ingest::{ElementValidator, Ingest, IngestLimits};
pub use layout::{Layout, Tensor, TensorSpec};
pub use sink::{FileSink, MemorySink};
pub use writer::{PayloadWriter, StoredPayload, canonicalize};
