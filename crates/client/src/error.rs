use std::{io, path::PathBuf};

use mergemesh_api::{ApiError, ErrorCode, FOREIGN_TOKEN_MESSAGE};
use mergemesh_types::Hash;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// A node's answer, or `outcome_unknown` if an attempt of a write may have taken effect.
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error("{0}")]
    Configuration(String),
    /// The request was not sent.
    #[error("cannot connect to {url}: {cause}")]
    Connect { url: String, cause: String },
    /// The connection failed or timed out, or the response was malformed.
    #[error("request to {url} failed: {cause}")]
    Transport { url: String, cause: String },
    /// The node accepted the request, and its response lacks a field that this release requires.
    #[error(
        "the node at {url} runs an older release than this client ({cause}); upgrade the nodes before their clients, or use the node's release of the client"
    )]
    OlderNode { url: String, cause: String },
    #[error("the model from {url} has hash {actual}, expected {expected}")]
    HashMismatch { url: String, expected: Hash, actual: Hash },
    #[error("cannot apply the patch from {url}: {cause}")]
    Patch { url: String, cause: io::Error },
    #[error("cannot read {0:?}: {1}")]
    ReadFile(PathBuf, io::Error),
    #[error("cannot read the payload: {0}")]
    ReadPayload(io::Error),
    #[error("cannot write {0:?}: {1}")]
    WriteFile(PathBuf, io::Error),
}

impl ClientError {
    /// Returns whether the node has another cluster key than the token, which other nodes may accept.
    pub fn is_foreign_token(&self) -> bool {
        matches!(self, Self::Api(error) if error.message.starts_with(FOREIGN_TOKEN_MESSAGE))
    }

    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api(error) => Some(error.code),
            _ => None,
        }
    }
}
