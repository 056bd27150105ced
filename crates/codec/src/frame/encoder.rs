//! Selects the smallest encoding of one frame.

use std::io;

use fearless_simd::{Level, dispatch};
use mergemesh_merge::AlignedBuffer;
use mergemesh_tensor::FloatDtype;

use super::{
    Dependency, Frame, FrameContext, FrameDecoder,
    chain::{BaseRange, copy_base},
    fields::{Body, find_dependency, write_frame},
};
use crate::{
    Codec,
    base::BaseBuffer,
    container::Version,
    difference::{
        Checkpoint, Coding, Difference, ResidualCoder, find_checkpoint, is_nearer_to_references,
        subtract_checkpoint,
    },
    entropy::EntropyEncoder,
    planes::PlaneEncoder,
};

/// Returns whether the planes of the F32 `bytes` may beat a difference of `size` bytes. They take
/// at least 11 bits for each element of 16-bit precision, and else about 20.
fn may_planes_be_smaller(bytes: &[u8], size: usize) -> bool {
    let elements = bytes.as_chunks().0.iter().map(|&element| u32::from_le_bytes(element));
    let is_low_precision = || elements.clone().all(|bits| bits.trailing_zeros() >= 13);
    8 * size > 20 * elements.len() || size > elements.len() && is_low_precision()
}

fn is_all_zero(bytes: &[u8]) -> bool {
    const ZEROS: [u8; 1024] = [0; _];
    bytes.chunks(ZEROS.len()).all(|block| block == &ZEROS[..block.len()])
}

pub(crate) struct FrameEncoder {
    codec: Codec,
    planes: PlaneEncoder,
    residuals: ResidualCoder,
    decoder: FrameDecoder,
    base: BaseBuffer,
    checkpoint: AlignedBuffer,
    /// The dtype of `checkpoint`, if that already is the one that the next frame's deltas give.
    known_dtype: Option<FloatDtype>,
    /// Of the base, and of the reference payload.
    references: [AlignedBuffer; 2],
    exceptions: Vec<u8>,
    body: Vec<u8>,
}

impl FrameEncoder {
    pub fn new(level: Level, codec: Codec) -> Self {
        Self {
            codec,
            planes: PlaneEncoder::new(level, EntropyEncoder::new(codec)),
            residuals: ResidualCoder::default(),
            decoder: FrameDecoder::default(),
            base: BaseBuffer::default(),
            checkpoint: AlignedBuffer::default(),
            known_dtype: None,
            references: Default::default(),
            exceptions: Vec::new(),
            body: Vec::new(),
        }
    }

    /// Returns true if it has filled `deltas` with finite elements of `frame`, from the checkpoint that
    /// `read_checkpoint` gives. The next call of [`Self::encode_frame`] must then be for them.
    pub fn subtract_checkpoint(
        &mut self,
        frame: &Frame<'_>,
        read_checkpoint: impl FnOnce(&mut AlignedBuffer) -> io::Result<Option<FloatDtype>>,
        deltas: &mut [u8],
    ) -> io::Result<bool> {
        let Some(tensor) = frame.base else { return Ok(false) };
        let Some(dtype) = read_checkpoint(&mut self.checkpoint)? else { return Ok(false) };
        let base = tensor.read_elements(&frame.elements, &mut self.base)?;
        let checkpoint =
            Checkpoint::new(dtype, deltas.len() / size_of::<f32>(), &mut self.checkpoint);
        let (level, checkpoint) = (self.planes.level, checkpoint.as_floats());
        if !dispatch!(level, _ => subtract_checkpoint(base, checkpoint, deltas)) {
            return Ok(FloatDtype::F32.find_element_above(deltas, f32::MAX.to_bits()).is_none());
        }
        self.known_dtype = Some(dtype);
        Ok(true)
    }

    /// Appends the encoding of `bytes`.
    pub fn encode_frame(
        &mut self,
        context: FrameContext<'_>,
        frame: &Frame<'_>,
        bytes: &[u8],
        output: &mut Vec<u8>,
    ) -> io::Result<Dependency> {
        let (version, start) = (context.version, output.len());
        let (known_dtype, is_zero) = (self.known_dtype.take(), is_all_zero(bytes));
        if version == Version::V3 && is_zero {
            return Ok(Dependency::None);
        }
        let checksum = frame.compute_checksum(version, bytes);
        write_frame(version, checksum, Body::Raw(&[]), output);
        let (body_start, mut body_size) = (output.len(), None);
        let mut replace_body = |body: Body<'_>| {
            output.truncate(start);
            write_frame(version, checksum, body, output);
            output.len() - body_start
        };
        if !is_zero
            && let Some(difference) = self.encode_difference(context, frame, bytes, known_dtype)?
        {
            body_size = Some(replace_body(Body::Difference(difference)));
        }
        if body_size.is_none_or(|size| may_planes_be_smaller(bytes, size)) {
            self.body.clear();
            self.planes.write_elements(frame.get_format(), bytes, &mut self.body);
            if body_size.is_none_or(|size| self.body.len() <= size) {
                body_size = Some(replace_body(Body::Planes(&self.body)));
            }
        }
        if body_size >= Some(bytes.len()) {
            replace_body(Body::Raw(bytes));
        }
        // The entry node refuses a frame that decodes to other bytes, so only tests pay for this check.
        if cfg!(debug_assertions) {
            let decoded = &mut vec![0; bytes.len()];
            self.decoder.decode_frame(context, frame, &output[start..], decoded)?;
        }
        Ok(find_dependency(version, &output[start..]))
    }

    /// Returns `None` if `deltas` are no checkpoint's difference from the base.
    fn encode_difference(
        &mut self,
        FrameContext { level, version, reference, .. }: FrameContext<'_>,
        frame: &Frame<'_>,
        deltas: &[u8],
        known_dtype: Option<FloatDtype>,
    ) -> io::Result<Option<Difference<'_>>> {
        let Self {
            codec,
            planes,
            residuals,
            decoder,
            checkpoint,
            references,
            exceptions,
            body,
            ..
        } = self;
        let Some(tensor) = frame.base else { return Ok(None) };
        let floats = tensor.read_elements(&frame.elements, &mut self.base)?;
        let base =
            BaseRange { hash: tensor.get_hash(), elements: &frame.elements, floats, decoded: None };
        exceptions.clear();
        let buffers = [&mut *checkpoint, &mut references[0]];
        let find_dtype = || find_checkpoint(level, (floats, deltas), buffers, exceptions);
        let Some(dtype) = known_dtype.or_else(find_dtype) else { return Ok(None) };
        let [base_buffer, chain_buffer] = references;
        let [mut checkpoint, mut references, mut chained] = [checkpoint, base_buffer, chain_buffer]
            .map(|buffer| Checkpoint::new(dtype, deltas.len() / size_of::<f32>(), buffer));
        if floats.dtype != dtype {
            copy_base(level, base, &mut references);
        }
        let (mut is_chained, mut is_unchanged) = (false, false);
        if let Some(reference) = reference {
            decoder.chain.read_references(level, reference, base, &mut chained)?;
            let origin = if floats.dtype == dtype { floats } else { references.as_floats() };
            let elements = [checkpoint.as_floats(), chained.as_floats(), origin];
            is_unchanged = elements[0].bytes == elements[1].bytes;
            is_chained = is_unchanged || is_nearer_to_references(level, elements);
        }
        if floats.dtype == dtype && !is_chained {
            copy_base(level, base, &mut references);
        }
        let coding = match version {
            _ if is_unchanged => Coding::Unchanged,
            _ if dtype == FloatDtype::F32 || *codec == Codec::ZstdPlanes => Coding::Sequence,
            Version::V3 => Coding::Bitmaps,
            _ => Coding::Split,
        };
        let references = if is_chained { &mut chained } else { &mut references };
        body.clear();
        residuals.write_residuals(planes, coding, [&mut checkpoint, references], body);
        Ok(Some(Difference { dtype, coding, is_chained, exceptions, residuals: body }))
    }
}
