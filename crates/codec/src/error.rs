//! Tells a malformed encoding from a damaged base or reference payload and from a failed read, inside an `io::Error`.

use std::io;

use mergemesh_tensor::{IngestError, PayloadError};
use mergemesh_types::Hash;

#[derive(Debug, thiserror::Error)]
#[error("base {hash} is unreadable or corrupt: {cause}")]
pub(crate) struct BaseError {
    pub hash: Hash,
    pub cause: io::Error,
}

/// Returns whether a read failed because of the base's file, and not the encoded payload's.
pub fn is_base_error(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<BaseError>())
}

#[derive(Debug, thiserror::Error)]
#[error("reference payload {hash} is unreadable or corrupt: {cause}")]
struct ReferenceError {
    hash: Hash,
    cause: io::Error,
}

/// Returns the payload of the chain, other than the one that was read, whose file failed the read.
pub fn find_damaged_reference(error: &io::Error) -> Option<Hash> {
    Some(error.get_ref()?.downcast_ref::<ReferenceError>()?.hash)
}

/// Attributes `cause` to the reference payload with `hash`, unless a file that it depends on failed.
#[cold]
pub(crate) fn describe_reference_error(hash: Hash, cause: io::Error) -> io::Error {
    match is_base_error(&cause) || find_damaged_reference(&cause).is_some() {
        true => cause,
        false => io::Error::new(cause.kind(), ReferenceError { hash, cause }),
    }
}

#[cold]
pub(crate) fn describe_malformed(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, PayloadError::MalformedEncoding(cause.to_string()))
}

/// Puts `context` before the cause of a malformed encoding, and returns another error unchanged.
pub(crate) fn add_context(error: io::Error, context: &str) -> io::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(PayloadError::MalformedEncoding(cause)) => {
            describe_malformed(format!("{context}: {cause}"))
        }
        _ => error,
    }
}

pub(crate) fn classify_error(error: io::Error) -> IngestError {
    error.downcast().map_or_else(IngestError::Io, IngestError::Payload)
}
