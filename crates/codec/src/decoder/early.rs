//! Verifies a container tensor by tensor while it arrives, so that little is left after its last byte.

use std::{io, sync::Arc};

use mergemesh_tensor::{ChunkSource, IngestError};
use mergemesh_types::{BlobRef, CHUNK_SIZE, Hash, count_chunks};

use super::{
    Decoder,
    verification::{DeltaLimits, Verification, VerifiedPayload},
};
use crate::{Base, Reference, container::PartialContainer, error::describe_malformed};

/// A step ends with the tensor in which it reaches this many canonical bytes, so that a caller can
/// change its priority or do more urgent work soon.
const MAX_STEP_SIZE: u64 = 128 << 20;

/// Each method takes the bytes that have arrived, which must only grow. After an error, drop it: the
/// verification of the whole container then tells the cause.
pub struct EarlyVerification {
    container: PartialContainer,
    base: Arc<Base>,
    reference: Option<Arc<Reference>>,
    verification: Verification,
    /// The count of leading chunks of the canonical form that can be verified.
    ready_count: u32,
}

impl EarlyVerification {
    /// Returns `None` if `source` ends within the header. The header must name a base that has its
    /// tensors, which bounds the work that unverified bytes can cause.
    pub fn start(
        source: &dyn ChunkSource,
        limits: Option<DeltaLimits>,
        open_base: impl FnOnce(Hash) -> io::Result<Arc<Base>>,
    ) -> Result<Option<Self>, IngestError> {
        Self::start_with_reference(source, limits, open_base, |_| {
            Err(io::ErrorKind::NotFound.into())
        })
    }

    /// Like [`Self::start`]. It calls `open_reference` if the header names a reference payload.
    pub fn start_with_reference(
        source: &dyn ChunkSource,
        limits: Option<DeltaLimits>,
        open_base: impl FnOnce(Hash) -> io::Result<Arc<Base>>,
        open_reference: impl FnOnce(BlobRef) -> io::Result<Arc<Reference>>,
    ) -> Result<Option<Self>, IngestError> {
        let Some(container) = PartialContainer::read(source)? else { return Ok(None) };
        let header = container.get_header();
        let base =
            open_base(header.base_hash.ok_or_else(|| describe_malformed("it names no base"))?)?;
        header.match_base(base.get_layout())?;
        let reference = header.reference.map(open_reference).transpose()?;
        let verification = Verification::new(header, limits)?;
        Ok(Some(Self { container, base, reference, verification, ready_count: 0 }))
    }

    pub fn get_payload_size(&self) -> u64 {
        self.container.get_header().layout.get_size()
    }

    /// Returns whether the next step is the last, as of the last [`Self::find_ready_size`].
    pub fn is_complete(&self) -> bool {
        self.ready_count == count_chunks(self.get_payload_size())
    }

    /// Returns how many canonical bytes [`Self::verify_ready_tensors`] would decode. It is quick.
    pub fn find_ready_size(&mut self, source: &dyn ChunkSource) -> io::Result<u64> {
        let complete_count = self.container.read_sections(source)?;
        let layout = &self.container.get_header().layout;
        let (complete, missing) = layout.get_tensors().split_at(complete_count);
        self.ready_count = match missing.first() {
            None => count_chunks(layout.get_size()),
            // The search for a trim holds memory until its tensor ends, and the rest may never
            // arrive. So the tensor in which the ready chunks end is covered for under one chunk.
            Some(tensor) => {
                let end = tensor.range.start / CHUNK_SIZE as u64 * CHUNK_SIZE as u64;
                let last = complete.iter().rfind(|tensor| tensor.range.start <= end);
                last.map_or(0, |last| last.range.start.div_ceil(CHUNK_SIZE as u64) as u32)
            }
        };
        let verified_count = self.verification.count_verified_chunks();
        let step_end = u64::from(verified_count) * CHUNK_SIZE as u64 + MAX_STEP_SIZE;
        if let Some(next) = complete.iter().find(|tensor| tensor.range.start >= step_end) {
            let chunk_count = next.range.start.div_ceil(CHUNK_SIZE as u64) as u32;
            self.ready_count = self.ready_count.min(chunk_count);
        }
        Ok(u64::from(self.ready_count - verified_count) * CHUNK_SIZE as u64)
    }

    pub fn verify_ready_tensors(
        &mut self,
        source: Arc<dyn ChunkSource>,
        thread_count: usize,
    ) -> Result<(), IngestError> {
        self.find_ready_size(&*source)?;
        let (container, base) = (self.container.create_container(), Some(self.base.clone()));
        let decoder = Decoder::with_reference(source, container, base, self.reference.clone())?;
        self.verification.verify_chunks(&decoder, self.ready_count, thread_count)
    }

    /// Verifies the rest with `decoder`, which has the whole container. Returns `None` if that fails,
    /// or if the container's index contradicts what has been verified.
    pub fn finish(self, decoder: &Decoder, thread_count: usize) -> Option<VerifiedPayload> {
        let is_consistent = self.container.agrees_with(&decoder.container);
        is_consistent.then(|| self.verification.finish(decoder, thread_count).ok()).flatten()
    }
}
