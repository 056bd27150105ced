//! Computes a frame's checkpoint through its chain of reference payloads.
//!
//! The references of a chained frame are [`recover_checkpoint`] of the reference payload's deltas. In
//! container 3 a difference without exceptions is valid only if that gives its own checkpoint, so a link
//! only applies its residuals in place. The checksum of the last link then verifies the whole chain.

use std::{io, ops::Range};

use fearless_simd::{Level, dispatch};
use mergemesh_merge::AlignedBuffer;
use mergemesh_tensor::FloatDtype;
use mergemesh_types::Hash;

use super::{
    FrameContext,
    fields::{Body, parse_frame},
};
use crate::{
    Decoder,
    base::Floats,
    container::Version,
    decoder::ReadWindow,
    difference::{
        Checkpoint, Difference, ResidualCoder, compute_deltas, compute_references, is_recoverable,
        recover_checkpoint, subtract_checkpoint,
    },
    error::describe_malformed,
    planes::PlaneDecoder,
    reference::{ReferenceTensor, TensorSource},
};

/// The base's part of a frame, which every link of its chain shares.
#[derive(Clone, Copy)]
pub(super) struct BaseRange<'a> {
    pub hash: Hash,
    pub elements: &'a Range<u64>,
    pub floats: Floats<'a>,
    /// What the buffer of the checkpoint holds before the first link is decoded.
    pub decoded: Option<&'a CheckpointKey>,
}

/// Names the checkpoint of one frame.
#[derive(PartialEq)]
pub(super) struct CheckpointKey {
    pub container_id: u64,
    pub tensor_index: usize,
    pub elements: Range<u64>,
    pub dtype: FloatDtype,
    pub base_hash: Hash,
}

#[derive(Default)]
pub(super) struct ChainDecoder {
    pub planes: PlaneDecoder,
    residuals: ResidualCoder,
    /// A stack with one for each link, so that each keeps reading its own payload.
    windows: Vec<ReadWindow>,
    deltas: AlignedBuffer,
}

/// Fills `references` with those of a frame that is not chained.
pub(super) fn copy_base(level: Level, base: BaseRange<'_>, references: &mut Checkpoint<'_>) {
    let (dtype, bytes) = (references.dtype, references.as_bytes_mut());
    dispatch!(level, _ => compute_references(base.floats, dtype, bytes));
}

impl ChainDecoder {
    /// Fills `checkpoint`, which has the dtype of `difference`.
    pub fn decode_checkpoint(
        &mut self,
        context: FrameContext<'_>,
        base: BaseRange<'_>,
        difference: &Difference<'_>,
        checkpoint: &mut Checkpoint<'_>,
    ) -> io::Result<()> {
        let level = context.level;
        match (difference.is_chained, context.reference) {
            (false, _) => copy_base(level, base, checkpoint),
            (true, Some(reference)) => self.read_references(level, reference, base, checkpoint)?,
            (true, None) => {
                let cause = "it is chained, but no tensor of a reference payload matches";
                return Err(describe_malformed(cause));
            }
        }
        self.residuals.apply_residuals((level, &mut self.planes), difference, checkpoint)
    }

    /// Fills `deltas`, and fails unless `checkpoint` is the one that they give, as a later link assumes.
    pub fn compute_checked_deltas(
        &mut self,
        level: Level,
        [base, checkpoint]: [Floats<'_>; 2],
        deltas: &mut [u8],
    ) -> io::Result<()> {
        if dispatch!(level, _ => subtract_checkpoint(base, checkpoint, deltas)) {
            return Ok(());
        }
        let expected = self.deltas.ensure_length(checkpoint.bytes.len());
        dispatch!(level, _ => recover_checkpoint(base, deltas, checkpoint.dtype, expected));
        match expected == checkpoint.bytes {
            true => Ok(()),
            false => Err(describe_malformed("its checkpoint is not the one that its deltas give")),
        }
    }

    /// Fills `references` with those of a frame that is chained to `reference`.
    pub fn read_references(
        &mut self,
        level: Level,
        reference: ReferenceTensor<'_>,
        base: BaseRange<'_>,
        references: &mut Checkpoint<'_>,
    ) -> io::Result<()> {
        let result = self.read_deltas(level, reference, base, references);
        if let Some(deltas) = result.map_err(|error| reference.describe_error(error))? {
            let (dtype, bytes) = (references.dtype, references.as_bytes_mut());
            dispatch!(level, _ => recover_checkpoint(base.floats, deltas, dtype, bytes));
        }
        Ok(())
    }

    /// Either returns the deltas of `reference`, or fills `references` without computing them.
    fn read_deltas(
        &mut self,
        level: Level,
        reference: ReferenceTensor<'_>,
        base: BaseRange<'_>,
        references: &mut Checkpoint<'_>,
    ) -> io::Result<Option<&[u8]>> {
        let size = (base.elements.end - base.elements.start) as usize * size_of::<f32>();
        match reference.source {
            TensorSource::Canonical(source, offset) => {
                let deltas = self.deltas.ensure_length(size);
                reference.read_canonical((source, offset), base.elements, deltas)?;
            }
            TensorSource::Encoded(decoder, tensor_index) => {
                if reference.is_verified
                    || !self.decode_link(decoder, tensor_index, base, references)?
                {
                    let deltas = self.deltas.ensure_length(size);
                    decoder.decode_elements(tensor_index, base.elements.start, deltas)?;
                } else if decoder.get_container().get_header().version == Version::V3
                    || dispatch!(level, _ => is_recoverable(base.floats, references.as_floats()))
                {
                    return Ok(None);
                } else {
                    let deltas = self.deltas.ensure_length(size);
                    dispatch!(level, _ => compute_deltas(base.floats, references.as_floats(), deltas));
                }
            }
        }
        Ok(Some(self.deltas.ensure_length(size)))
    }

    /// Returns true if it has filled `checkpoint` with that of the frame of `decoder`, which has no
    /// exceptions.
    fn decode_link(
        &mut self,
        decoder: &Decoder,
        tensor_index: usize,
        base: BaseRange<'_>,
        checkpoint: &mut Checkpoint<'_>,
    ) -> io::Result<bool> {
        let key = CheckpointKey {
            container_id: decoder.get_container().id,
            tensor_index,
            elements: base.elements.clone(),
            dtype: checkpoint.dtype,
            base_hash: base.hash,
        };
        if base.decoded == Some(&key) {
            return Ok(true);
        }
        let mut window = self.windows.pop().unwrap_or_default();
        let mut decode_frame = || {
            let encoded = decoder.read_frame((tensor_index, base.elements), base.hash, &mut window);
            let Some(encoded) = encoded? else { return Ok(false) };
            let context = decoder.create_context(tensor_index);
            let element_count = (base.elements.end - base.elements.start) as usize;
            match parse_frame(context.version, encoded, element_count)?.1 {
                Body::Zeros => copy_base(context.level, base, checkpoint),
                Body::Difference(difference)
                    if difference.dtype == checkpoint.dtype && difference.exceptions.is_empty() =>
                {
                    self.decode_checkpoint(context, base, &difference, checkpoint)?
                }
                _ => return Ok(false),
            }
            Ok(true)
        };
        let result = decode_frame();
        self.windows.push(window);
        result
    }
}
