//! Selects the smallest encoding of one frame.

use std::io;

use fearless_simd::Level;
use mergemesh_merge::AlignedBuffer;
use mergemesh_tensor::FloatDtype;

use super::{
    Dependency, Frame, FrameContext, FrameDecoder,
    chain::{BaseRange, copy_base},
    fields::{Body, find_dependency, write_frame},
};
use crate::{
    Codec,
    container::Version,
    difference::{
        Checkpoint, Coding, Difference, ResidualCoder, estimate_residual_size, find_checkpoint,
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
    /// Of the base, and of the reference payload.
    references: [AlignedBuffer; 2],
    exceptions: Vec<u8>,
    body: Vec<u8>,
}

impl FrameEncoder {
    pub fn new(level: Level, codec: Codec) -> Self {
        let (residuals, decoder, references, exceptions, body) = Default::default();
        let planes = PlaneEncoder::new(level, EntropyEncoder::new(codec));
        Self { codec, planes, residuals, decoder, references, exceptions, body }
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
        if version == Version::V3 && is_all_zero(bytes) {
            return Ok(Dependency::None);
        }
        let checksum = frame.compute_checksum(bytes);
        write_frame(version, checksum, Body::Raw(&[]), output);
        let (body_start, mut body_size) = (output.len(), None);
        let mut replace_body = |body: Body<'_>| {
            output.truncate(start);
            write_frame(version, checksum, body, output);
            output.len() - body_start
        };
        if let Some(difference) = self.encode_difference(context, frame, bytes)? {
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
        FrameContext { level, version, reference }: FrameContext<'_>,
        frame: &Frame<'_>,
        deltas: &[u8],
    ) -> io::Result<Option<Difference<'_>>> {
        let Self { codec, planes, residuals, decoder, references, exceptions, body } = self;
        let Some(tensor) = frame.base else { return Ok(None) };
        let floats = tensor.read_elements(&frame.elements, &mut decoder.base)?;
        let base = BaseRange { hash: tensor.get_hash(), elements: &frame.elements, floats };
        let buffers = [&mut decoder.checkpoint, &mut references[0]];
        let Some(dtype) = find_checkpoint(level, (floats, deltas), buffers, exceptions) else {
            return Ok(None);
        };
        let [base_buffer, chain_buffer] = references;
        let [mut checkpoint, mut references, mut chained] =
            [&mut decoder.checkpoint, base_buffer, chain_buffer]
                .map(|buffer| Checkpoint::new(dtype, deltas.len() / size_of::<f32>(), buffer));
        copy_base(level, base, &mut references);
        let (mut is_chained, mut is_unchanged) = (false, false);
        if let Some(reference) = reference {
            decoder.chain.read_references(level, reference, base, &mut chained)?;
            is_unchanged = chained.as_floats().bytes == checkpoint.as_floats().bytes;
            let estimate_size = |references| estimate_residual_size(level, &checkpoint, references);
            is_chained = is_unchanged || estimate_size(&chained) < estimate_size(&references);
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
