//! The one pass that a node makes over a new payload. It decodes each chunk of the canonical form,
//! and hashes, validates and summarizes it while it is in the CPU's cache.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use mergemesh_merge::{
    CancellationFlag, PayloadTensor, ScanSummary, Summarizer, TensorReader, Tuning,
};
use mergemesh_tensor::{
    ElementValidator, IngestError, Layout, PayloadError, TERM_LIMIT, chunk::combine_chunk_hashes,
};
use mergemesh_types::{BlobRef, Hash, Weight, count_chunks, get_chunk_range};
use parking_lot::Mutex;

use super::{CanonicalSource, Decoder};
use crate::{Header, error::classify_error, hashes::hash_chunks};

/// The base's layout and the largest weight, for a payload that must be a valid delta.
pub type DeltaLimits = (Arc<Layout>, Weight);

#[derive(Debug)]
pub struct VerifiedPayload {
    pub payload: BlobRef,
    /// With it, a merge needs no scan of the payload.
    pub summary: ScanSummary,
    /// The sum of the squares of the float elements, or 0 without [`DeltaLimits`].
    pub square_sum: f64,
}

/// The state of the pass, which has covered the first chunks.
pub(super) struct Verification {
    limits: Option<DeltaLimits>,
    summarizer: Summarizer,
    chunk_hashes: Vec<Hash>,
    /// Whether a merged element was not zero.
    has_change: AtomicBool,
    square_sum: Mutex<f64>,
}

impl Verification {
    pub fn new(header: &Header, limits: Option<DeltaLimits>) -> Result<Self, PayloadError> {
        limits.iter().try_for_each(|(base, _)| header.match_base(base))?;
        let summarizer = Summarizer::new(header.trim_density, &Tuning::default());
        let (chunk_hashes, has_change, square_sum) = Default::default();
        Ok(Self { limits, summarizer, chunk_hashes, has_change, square_sum })
    }

    pub fn count_verified_chunks(&self) -> u32 {
        self.chunk_hashes.len() as u32
    }

    /// Continues up to chunk `end`. `decoder` must have every tensor that overlaps those chunks.
    pub fn verify_chunks(
        &mut self,
        decoder: &Decoder,
        end: u32,
        thread_count: usize,
    ) -> Result<(), IngestError> {
        let visit = |decoded: &mut Vec<f32>, index: u32, bytes: &[u8]| {
            let range = get_chunk_range(decoder.get_layout().get_size(), index);
            decoder.get_layout().find_overlaps(range.clone()).try_for_each(|(index, overlap)| {
                let piece =
                    (overlap.start - range.start) as usize..(overlap.end - range.start) as usize;
                self.add_piece(decoder, index, overlap.start, &bytes[piece], decoded)
            })
        };
        let chunks = self.count_verified_chunks()..end;
        match hash_chunks(&CanonicalSource(decoder), chunks, thread_count, visit) {
            Err(IngestError::Io(error)) => return Err(classify_error(error)),
            result => self.chunk_hashes.extend(result?),
        }
        Ok(())
    }

    /// `bytes` are those of the tensor at `tensor_index` from the canonical offset `start` on.
    fn add_piece(
        &self,
        decoder: &Decoder,
        tensor_index: usize,
        start: u64,
        bytes: &[u8],
        decoded: &mut Vec<f32>,
    ) -> Result<(), IngestError> {
        let tensor = &decoder.get_layout().get_tensors()[tensor_index];
        let offset = start - tensor.range.start;
        let summarize_piece = |dtype| {
            let (tensor, cancellation) =
                (&PayloadTensor::new(tensor_index, tensor), CancellationFlag::get_unset());
            let input = TensorReader { reader: decoder, tensor, dtype, cancellation };
            self.summarizer.add_elements(input, offset / tensor.element_size as u64, bytes, decoded)
        };
        let max_magnitude = tensor.dtype.to_float().map(summarize_piece).transpose()?;
        let Some((base, weight)) = &self.limits else { return Ok(()) };
        let nonzero_dtype = tensor.dtype.to_float().filter(|_| max_magnitude != Some(0.0));
        let square_sum = nonzero_dtype.map_or(0.0, |dtype| dtype.sum_squares(bytes));
        *self.square_sum.lock() += square_sum;
        let is_merged =
            base.find_tensor(&tensor.name).is_some_and(|t| t.dtype.to_float().is_some());
        // The largest magnitude decides for nearly every piece. The validator names a refused element.
        let is_valid = |max: &f32| f64::from(*max) * f64::from(weight.to_f32()) < TERM_LIMIT;
        match max_magnitude.filter(is_valid).filter(|_| is_merged) {
            Some(max) => _ = self.has_change.fetch_or(max > 0.0, Ordering::Relaxed),
            None => ElementValidator::new(base.clone(), *weight)
                .validate_piece(tensor, offset, bytes)?,
        }
        Ok(())
    }

    /// Covers the remaining chunks of the complete container of `decoder`.
    pub fn finish(
        mut self,
        decoder: &Decoder,
        thread_count: usize,
    ) -> Result<VerifiedPayload, IngestError> {
        let size = decoder.get_layout().get_size();
        self.verify_chunks(decoder, count_chunks(size), thread_count)?;
        let hash = combine_chunk_hashes(&self.chunk_hashes);
        if let Some(claimed) = decoder.container.get_claimed_hash().filter(|other| *other != hash) {
            let cause = format!("it claims the payload hash {claimed}, but decodes to {hash}");
            return Err(PayloadError::MalformedEncoding(cause).into());
        }
        if self.limits.is_some() && !self.has_change.into_inner() {
            return Err(PayloadError::ZeroDelta.into());
        }
        let (summary, square_sum) = (self.summarizer.finish(), self.square_sum.into_inner());
        Ok(VerifiedPayload { payload: BlobRef { hash, size }, summary, square_sum })
    }
}

impl Decoder {
    /// Decodes every frame and computes the payload hash, on `thread_count` threads, or one for each
    /// core. With `limits`, the layout is checked before anything is decoded.
    pub fn verify_payload(
        &self,
        limits: Option<DeltaLimits>,
        thread_count: usize,
    ) -> Result<VerifiedPayload, IngestError> {
        Verification::new(self.container.get_header(), limits)?.finish(self, thread_count)
    }
}
