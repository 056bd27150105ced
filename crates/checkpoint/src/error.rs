use std::{
    io,
    path::{Path, PathBuf},
};

use mergemesh_tensor::{IngestError, PayloadError};

pub(crate) type Result<T> = std::result::Result<T, CheckpointError>;

const MAX_LISTED_NAMES: usize = 8;

#[derive(Debug, thiserror::Error)]
pub enum CheckpointError {
    #[error("cannot read {path:?}: {cause}")]
    Unreadable { path: PathBuf, cause: IngestError },
    /// A directory, a shard index or another JSON file that does not describe one model.
    #[error("{path:?}: {cause}")]
    InvalidFile { path: PathBuf, cause: String },
    #[error("unsupported adapter: {0}")]
    UnsupportedAdapter(String),
    /// The tensors do not map to the base's unambiguously.
    #[error("{0}")]
    Mismatch(String),
    #[error(
        "the input looks like a full checkpoint, not a delta: its values are close to the base's \
         in {}. Pass --checkpoint to subtract the base, or --force if it is a delta",
        list_names(.0)
    )]
    NotADelta(Vec<String>),
    #[error(
        "the input does not look like a fine-tuned checkpoint of this base: its values are closer \
         to zero than to the base's in {}. Omit --checkpoint if it is a delta, or pass --force",
        list_names(.0)
    )]
    NotACheckpoint(Vec<String>),
    #[error(transparent)]
    Payload(#[from] PayloadError),
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for CheckpointError {
    fn from(error: io::Error) -> Self {
        error.downcast().map_or_else(Self::Io, Self::Payload)
    }
}

impl CheckpointError {
    /// Returns whether reading or writing failed; otherwise the input's content is at fault.
    pub fn is_io(&self) -> bool {
        matches!(self, Self::Io(_) | Self::Unreadable { cause: IngestError::Io(_), .. })
    }
}

pub(crate) fn describe_invalid(path: &Path, cause: impl ToString) -> CheckpointError {
    CheckpointError::InvalidFile { path: path.into(), cause: cause.to_string() }
}

pub(crate) fn describe_unreadable(path: &Path, cause: impl Into<IngestError>) -> CheckpointError {
    CheckpointError::Unreadable { path: path.into(), cause: cause.into() }
}

/// Quotes the first `names`, and counts the rest.
pub(crate) fn list_names(names: &[impl AsRef<str>]) -> String {
    let listed = names.iter().take(MAX_LISTED_NAMES).map(|name| format!("{:?}", name.as_ref()));
    let text = listed.collect::<Vec<_>>().join(", ");
    match names.len().saturating_sub(MAX_LISTED_NAMES) {
        0 => text,
        remaining_count => format!("{text} and {remaining_count} more"),
    }
}

pub(crate) fn describe_collision(first: &str, second: &str) -> CheckpointError {
    CheckpointError::Mismatch(format!("tensors {first:?} and {second:?} name the same base tensor"))
}
