//! The canonical bytes of an encoded payload, and their verification.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use mergemesh_tensor::{
    ChunkSource, ElementValidator, IngestError, Layout, PayloadError,
    chunk::{combine_chunk_hashes, fill_chunk},
};
use mergemesh_types::{Weight, get_chunk_range};

use super::Decoder;
use crate::{error::classify_error, hashes::hash_chunks, ranges::read_canonical_range};

/// The canonical form that a decoder, or a reference to one, gives.
pub struct CanonicalSource<D = Arc<Decoder>>(pub D);

impl<D: std::ops::Deref<Target = Decoder> + Send + Sync> ChunkSource for CanonicalSource<D> {
    fn get_size(&self) -> u64 {
        self.0.get_layout().get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        fill_chunk(self, index, buffer)
    }

    /// The frames' checksums verify these bytes too.
    fn read_unverified(&self, offset: u64, target: &mut [u8]) -> io::Result<()> {
        read_canonical_range(self.0.get_layout(), offset, target, |tensor_index, start, output| {
            self.0.decode_elements(tensor_index, start, output)
        })
    }
}

impl Decoder {
    /// Decodes every frame and matches the payload hash, on `thread_count` threads, or one for each
    /// core. With `delta`, the payload must also be a valid delta of that base and weight; its
    /// layout is checked before anything is decoded. It returns the sum of a delta's squares.
    pub fn verify_payload(
        &self,
        delta: Option<(Arc<Layout>, Weight)>,
        thread_count: usize,
    ) -> Result<f64, IngestError> {
        let layout = self.get_layout();
        if let Some((base, _)) = &delta {
            layout.get_tensors().iter().try_for_each(|t| base.match_delta_tensor(t).map(drop))?;
        }
        let validator = delta.map(|(base, weight)| ElementValidator::new(base, weight));
        let has_change = AtomicBool::new(validator.is_none());
        let square_sum = std::sync::Mutex::new(0.0);
        let validate_chunk = |index: u32, bytes: &[u8]| -> Result<(), IngestError> {
            let Some(mut validator) = validator.clone() else { return Ok(()) };
            let range = get_chunk_range(layout.get_size(), index);
            for (tensor_index, overlap) in layout.find_overlaps(range.clone()) {
                let tensor = &layout.get_tensors()[tensor_index];
                let piece =
                    (overlap.start - range.start) as usize..(overlap.end - range.start) as usize;
                validator.validate_piece(
                    tensor,
                    overlap.start - tensor.range.start,
                    &bytes[piece],
                )?;
            }
            *square_sum.lock().expect("an addition does not panic") += validator.get_square_sum();
            has_change.fetch_or(validator.has_change(), Ordering::Relaxed);
            Ok(())
        };
        let hashes = match hash_chunks(&CanonicalSource(self), thread_count, validate_chunk) {
            Err(IngestError::Io(error)) => return Err(classify_error(error)),
            result => result?,
        };
        let (hash, claimed_hash) =
            (combine_chunk_hashes(&hashes), self.container.get_payload().hash);
        if hash != claimed_hash {
            let cause = format!("it claims the payload hash {claimed_hash}, but decodes to {hash}");
            return Err(PayloadError::MalformedEncoding(cause).into());
        }
        let square_sum = square_sum.into_inner().expect("an addition does not panic");
        if has_change.into_inner() { Ok(square_sum) } else { Err(PayloadError::ZeroDelta.into()) }
    }
}
