//! Encodes a stripe as a patch, and applies one to a model file.

use std::{io, ops::Range};

use mergemesh_codec::{PatchDecoder, PatchEncoder};
use mergemesh_merge::{BaseModel, Engine, map_in_parallel};
use mergemesh_protocol::StripePatch;
use mergemesh_store::BlobWriter;
use mergemesh_tensor::{ChunkSink, chunk::hash_chunk};
use mergemesh_types::{Hash, get_chunk_range};

use super::cache::ComputedStripe;
use crate::blob::OpenBlob;

/// Starting a thread costs as much as encoding a chunk or two.
const MIN_THREAD_CHUNK_COUNT: usize = 8;

/// The model that a patch starts from.
pub(super) enum Reference<'a> {
    Base(&'a BaseModel<'a>),
    Model(&'a OpenBlob),
    Stripe(&'a ComputedStripe),
}

impl Reference<'_> {
    /// Replaces `bytes` with chunk `index`, which is number `position` of its stripe. A model's file
    /// is not verified, since the hash of the patch's result is.
    fn read_chunk(&self, index: u32, position: usize, bytes: &mut Vec<u8>) -> io::Result<()> {
        match self {
            Self::Base(base) => return base.read_chunk(index, bytes).map_err(io::Error::other),
            Self::Stripe(stripe) => bytes.clone_from(&stripe.chunks[position]),
            Self::Model(model) => {
                let range = get_chunk_range(model.get_blob().size, index);
                bytes.resize((range.end - range.start) as usize, 0);
                model.get_reader().read_unverified(range.start, bytes)?;
            }
        }
        Ok(())
    }
}

/// Chunk hashes depend on their index and on the model's size, and so does the result.
pub(super) fn hash_stripe(chunk_hashes: &[Hash]) -> Hash {
    Hash::hash_parts(&chunk_hashes.iter().map(|hash| &hash.0[..]).collect::<Vec<_>>())
}

pub(super) fn encode_patch(
    engine: &Engine,
    stripe: &ComputedStripe,
    chunks: Range<u32>,
    reference: &Reference<'_>,
    thread_count: usize,
) -> io::Result<StripePatch> {
    let layout = engine.get_model_layout();
    let encode_chunk = |(encoder, old): &mut (PatchEncoder, Vec<u8>), position: usize| {
        let (index, mut patch) = (chunks.start + position as u32, Vec::new());
        reference.read_chunk(index, position, old)?;
        let offset = get_chunk_range(layout.get_size(), index).start;
        encoder.write_patch(layout, offset, old, &stripe.chunks[position], &mut patch);
        io::Result::Ok(patch.into())
    };
    let thread_count = thread_count.min(chunks.len() / MIN_THREAD_CHUNK_COUNT);
    Ok(StripePatch {
        is_against_base: matches!(reference, Reference::Base(_)),
        chunks: map_in_parallel(thread_count, chunks.len(), Default::default, encode_chunk)?,
    })
}

pub(super) enum ApplyError {
    /// The patch, or the reference, does not give the patch's result.
    Mismatch(io::Error),
    Write(io::Error),
}

/// The buffers of one thread that applies patches.
#[derive(Default)]
pub(super) struct PatchWriter {
    decoder: PatchDecoder,
    bytes: Vec<u8>,
}

impl PatchWriter {
    /// Writes `chunks` of a model of `model_size` bytes, and returns their hashes.
    pub fn write_stripe(
        &mut self,
        patch: &StripePatch,
        reference: &Reference<'_>,
        chunks: Range<u32>,
        (writer, model_size): (&BlobWriter, u64),
    ) -> Result<Vec<Hash>, ApplyError> {
        if patch.chunks.len() != chunks.len() {
            let cause = format!("it has {} chunks, expected {}", patch.chunks.len(), chunks.len());
            return Err(ApplyError::Mismatch(io::Error::other(cause)));
        }
        let Self { decoder, bytes } = self;
        let write_chunk = |(position, index): (usize, u32)| {
            (reference.read_chunk(index, position, bytes))
                .and_then(|()| decoder.apply_patch(&patch.chunks[position], bytes))
                .map_err(ApplyError::Mismatch)?;
            let hash = hash_chunk(model_size, index, bytes);
            writer.write_chunk(index, bytes, &hash).map(|()| hash).map_err(ApplyError::Write)
        };
        chunks.enumerate().map(write_chunk).collect()
    }
}
