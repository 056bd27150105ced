//! Encodes a stripe as a patch, and writes a stripe to the next model.
//!
//! A requester does not compute the hashes of the chunks that it writes. It takes them from the owner,
//! and computes their checksums, which is about ten times as fast. The stripe's hash covers both, so two
//! members confirm that these checksums belong to these hashes. Every read verifies the hash itself.

use std::{io, ops::Range, sync::Arc};

use mergemesh_codec::{PatchDecoder, PatchEncoder, compute_patch_checksum};
use mergemesh_merge::{BaseModel, Engine, map_in_parallel};
use mergemesh_protocol::StripePatch;
use mergemesh_tensor::ChunkSink;
use mergemesh_types::{Hash, get_chunk_range};

use super::cache::ComputedStripe;
use crate::blob::{Model, ModelWriter};

/// Starting a thread costs as much as encoding a chunk or two.
const MIN_THREAD_CHUNK_COUNT: usize = 8;

/// The model that a patch starts from.
pub(super) enum Reference<'a> {
    Base(&'a BaseModel<'a>),
    Model(&'a Model),
    Stripe(&'a ComputedStripe),
}

impl Reference<'_> {
    /// Calls `visit` with chunk `index`, which is number `position` of its stripe. A model's file is
    /// not verified, since the patch's result is.
    fn visit_chunk<T>(
        &self,
        (position, index): (usize, u32),
        buffer: &mut Vec<u8>,
        visit: impl FnOnce(&[u8]) -> io::Result<T>,
    ) -> io::Result<T> {
        match self {
            Self::Base(base) => {
                base.read_chunk(index, buffer).map_err(io::Error::other)?;
                visit(buffer)
            }
            Self::Stripe(stripe) => visit(&stripe.chunks[position]),
            Self::Model(model) => model.visit_unverified_chunk(index, buffer, visit),
        }
    }
}

/// Chunk hashes depend on their index and on the model's size, and so does the result.
pub(super) fn hash_stripe(chunk_hashes: &[Hash], checksums: &[u64]) -> Hash {
    let hashes = chunk_hashes.iter().flat_map(|hash| hash.0);
    let checksums = checksums.iter().flat_map(|checksum| checksum.to_le_bytes());
    Hash::hash_bytes(&Vec::from_iter(hashes.chain(checksums)))
}

pub(super) fn encode_patch(
    engine: &Engine,
    stripe: &ComputedStripe,
    chunks: Range<u32>,
    reference: &Reference<'_>,
    thread_count: usize,
) -> io::Result<StripePatch> {
    let layout = engine.get_model_layout();
    let encode_chunk = |state: &mut (PatchEncoder, Vec<u8>, Vec<u8>), position: usize| {
        let ((encoder, buffer, patch), index) = (state, chunks.start + position as u32);
        let offset = get_chunk_range(layout.get_size(), index).start;
        reference.visit_chunk((position, index), buffer, |old| {
            patch.clear();
            encoder.write_patch(layout, offset, old, &stripe.chunks[position], patch);
            Ok(patch.clone().into())
        })
    };
    let thread_count = thread_count.min(chunks.len() / MIN_THREAD_CHUNK_COUNT);
    Ok(StripePatch {
        is_against_base: matches!(reference, Reference::Base(_)),
        chunks: map_in_parallel(thread_count, chunks.len(), Default::default, encode_chunk)?,
        chunk_hashes: stripe.chunk_hashes.clone(),
    })
}

/// Where the bytes of a stripe come from.
pub(super) enum StripeSource {
    Patch(Arc<StripePatch>),
    /// This node has computed them.
    Own(Arc<ComputedStripe>),
}

pub(super) struct WrittenStripe {
    pub hash: Hash,
    pub chunk_hashes: Vec<Hash>,
}

pub(super) enum ApplyError {
    /// The patch, or the reference, does not give the patch's result.
    Mismatch(io::Error),
    Write(io::Error),
}

/// The buffers of one thread that writes stripes.
#[derive(Default)]
pub(super) struct StripeWriter {
    decoder: PatchDecoder,
    buffer: Vec<u8>,
}

impl StripeWriter {
    /// A model in `reference` must be the reference of `writer`.
    pub fn write_stripe(
        &mut self,
        source: &StripeSource,
        reference: &Reference<'_>,
        chunks: Range<u32>,
        writer: &ModelWriter,
    ) -> Result<WrittenStripe, ApplyError> {
        let (chunk_count, chunk_hashes) = match source {
            StripeSource::Patch(patch) => (patch.chunks.len(), patch.chunk_hashes.clone()),
            StripeSource::Own(stripe) => (stripe.chunks.len(), stripe.chunk_hashes.clone()),
        };
        if [chunk_count, chunk_hashes.len()] != [chunks.len(); 2] {
            let (hash_count, expected) = (chunk_hashes.len(), chunks.len());
            let cause =
                format!("it has {chunk_count} chunks and {hash_count} hashes, expected {expected}");
            return Err(ApplyError::Mismatch(io::Error::other(cause)));
        }
        let Self { decoder, buffer } = self;
        let write_chunk = |(position, index): (usize, u32)| {
            let hash = &chunk_hashes[position];
            let (bytes, checksum) = match (source, reference) {
                (StripeSource::Own(stripe), _) => {
                    let bytes = &stripe.chunks[position];
                    (&bytes[..], compute_patch_checksum(bytes))
                }
                (StripeSource::Patch(patch), Reference::Base(base)) => {
                    (base.read_chunk(index, buffer).map_err(io::Error::other))
                        .and_then(|()| decoder.apply_patch(&patch.chunks[position], buffer))
                        .map_err(ApplyError::Mismatch)?;
                    (&buffer[..], compute_patch_checksum(buffer))
                }
                (StripeSource::Patch(patch), _) => {
                    let result = writer.apply_patch((index, hash), &patch.chunks[position]);
                    return result.map_err(ApplyError::Write)?.map_err(ApplyError::Mismatch);
                }
            };
            writer.write_chunk(index, bytes, hash).map(|()| checksum).map_err(ApplyError::Write)
        };
        let checksums: Vec<_> = chunks.enumerate().map(write_chunk).collect::<Result<_, _>>()?;
        Ok(WrittenStripe { hash: hash_stripe(&chunk_hashes, &checksums), chunk_hashes })
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_tensor::{Dtype, Layout, TensorSpec, chunk::hash_chunk};

    use super::*;
    use crate::blob::{ModelMemory, ModelTarget};

    #[test]
    fn a_stripe_has_its_hash_only_with_the_right_bytes_and_chunk_hashes() {
        let tensor = TensorSpec { name: "weight".into(), dtype: Dtype::BF16, shape: vec![5000] };
        let layout = Layout::new(vec![tensor]).unwrap();
        let size = layout.get_size();
        let [old, new, wrong] = [1, 2, 3].map(|byte| vec![byte; size as usize]);
        let claim = ModelMemory::new(8 << 20, 0).claim_memory(size).unwrap();
        let create_target = || ModelTarget::Memory(&claim, &|| unreachable!("the memory has room"));
        let old_writer = ModelWriter::new(&layout, None, create_target());
        let [old_hash, new_hash] = [&old, &new].map(|bytes| hash_chunk(size, 0, bytes));
        old_writer.write_chunk(0, &old, &old_hash).unwrap();
        let reader = old_writer.finish_model(old_hash).unwrap().0;
        let writer = ModelWriter::new(&layout, Some(&reader), create_target());
        let write_patch = |reference: &[u8], target: &[u8], chunk_hash| {
            let mut bytes = Vec::new();
            PatchEncoder::default().write_patch(&layout, 0, reference, target, &mut bytes);
            let (chunks, chunk_hashes) = (vec![bytes.into()], vec![chunk_hash]);
            let patch = StripePatch { is_against_base: false, chunks, chunk_hashes };
            let (source, model) = (StripeSource::Patch(patch.into()), Reference::Model(&reader));
            let result = StripeWriter::default().write_stripe(&source, &model, 0..1, &writer);
            result.ok().map(|stripe| stripe.hash)
        };
        let expected = Some(hash_stripe(&[new_hash], &[compute_patch_checksum(&new)]));
        assert_eq!(write_patch(&wrong, &new, new_hash), None);
        assert_ne!(write_patch(&old, &wrong, new_hash), expected);
        assert_ne!(write_patch(&old, &new, old_hash), expected);
        assert_eq!(write_patch(&old, &new, new_hash), expected);
        writer.finish_model(new_hash).unwrap().0.verify_chunks().unwrap();
    }
}
