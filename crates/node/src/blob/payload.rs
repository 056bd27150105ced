//! Reads a stored payload in its canonical form, whichever form its file has.

use std::{io, sync::Arc};

use mergemesh_codec::{CanonicalSource, Decoder, find_damaged_reference, is_base_error};
use mergemesh_merge::PayloadReader;
use mergemesh_store::BlobReader;
use mergemesh_tensor::ChunkSource;
use mergemesh_types::{BlobFile, PayloadId};

#[derive(Clone)]
pub(crate) struct OpenPayload {
    pub file: BlobFile,
    /// The files of the base and of the links that decoding reads.
    pub dependency_files: Vec<BlobFile>,
    pub content: PayloadContent,
}

#[derive(Clone)]
pub(crate) enum PayloadContent {
    Canonical(Arc<BlobReader>),
    Encoded(Arc<Decoder>),
}

/// The cause of a failure to open a payload whose own file may be intact.
#[derive(Debug, thiserror::Error)]
#[error("its base is unreadable: {0}")]
pub(crate) struct UnreadableBase(pub io::Error);

/// Returns whether `error`, from opening or reading a payload, is due to the payload's base.
pub(crate) fn is_caused_by_base(error: &io::Error) -> bool {
    is_base_error(error) || error.get_ref().is_some_and(|cause| cause.is::<UnreadableBase>())
}

/// The same, for a link of the payload's chain.
#[derive(Debug, thiserror::Error)]
#[error("payload {0}, a link of its chain, is unreadable: {1}")]
pub(crate) struct UnreadableLink(pub PayloadId, pub io::Error);

/// Returns the link that `error`, from opening or reading a payload, is due to.
pub(crate) fn find_damaged_link(error: &io::Error) -> Option<PayloadId> {
    let unopened = error.get_ref().and_then(|cause| cause.downcast_ref::<UnreadableLink>());
    unopened.map(|link| link.0).or(find_damaged_reference(error).map(PayloadId))
}

/// Returns the payload whose file explains `error`, from opening or reading `file`.
pub(crate) fn find_damaged_payload(file: BlobFile, error: &io::Error) -> PayloadId {
    let base_id = file.blob.get_base_id().filter(|_| is_caused_by_base(error));
    find_damaged_link(error).or(base_id).unwrap_or(file.get_payload_id())
}

impl PayloadContent {
    pub fn into_source(self) -> Arc<dyn ChunkSource> {
        match self {
            Self::Canonical(reader) => reader,
            Self::Encoded(decoder) => Arc::new(CanonicalSource(decoder)),
        }
    }

    pub fn into_reader(self) -> Arc<dyn PayloadReader> {
        match self {
            Self::Canonical(reader) => reader,
            Self::Encoded(decoder) => decoder,
        }
    }
}
