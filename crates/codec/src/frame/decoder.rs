//! Decodes one frame, and checks what it decodes to.

use std::io;

use fearless_simd::{Level, dispatch};
use mergemesh_merge::AlignedBuffer;

use super::{
    Frame,
    chain::{BaseRange, ChainDecoder},
    fields::{Body, parse_frame},
};
use crate::{
    container::Version,
    difference::{Checkpoint, apply_exceptions, compute_deltas},
    error::describe_malformed,
    fields::Input,
    reference::ReferenceTensor,
};

/// What the frames of one tensor share.
#[derive(Clone, Copy)]
pub(crate) struct FrameContext<'a> {
    pub level: Level,
    pub version: Version,
    pub reference: Option<ReferenceTensor<'a>>,
}

#[derive(Default)]
pub(crate) struct FrameDecoder {
    pub(super) chain: ChainDecoder,
    pub(super) base: AlignedBuffer,
    pub(super) checkpoint: AlignedBuffer,
}

impl FrameDecoder {
    /// Fills `output` with the elements of `frame`, and verifies their checksum.
    pub fn decode_frame(
        &mut self,
        context: FrameContext<'_>,
        frame: &Frame<'_>,
        encoded: &[u8],
        output: &mut [u8],
    ) -> io::Result<()> {
        let (level, element_count) = (context.level, output.len() / frame.dtype.get_size());
        let (checksum, body) = parse_frame(context.version, encoded, element_count)?;
        match (body, frame.base) {
            // The checksum of the index covers the frame's size.
            (Body::Zeros, _) => {
                output.fill(0);
                return Ok(());
            }
            (Body::Raw(bytes), _) => {
                let mut input = Input(bytes);
                output.copy_from_slice(input.read_bytes(output.len())?);
                input.expect_end()?;
            }
            (Body::Planes(bytes), _) => {
                let mut input = Input(bytes);
                self.chain.planes.read_elements(level, frame.get_format(), &mut input, output)?;
                input.expect_end()?;
            }
            (Body::Difference(difference), Some(tensor)) => {
                let floats = tensor.read_elements(&frame.elements, &mut self.base)?;
                let base = BaseRange { hash: tensor.get_hash(), elements: &frame.elements, floats };
                let mut checkpoint =
                    Checkpoint::new(difference.dtype, element_count, &mut self.checkpoint);
                self.chain.decode_checkpoint(context, base, &difference, &mut checkpoint)?;
                dispatch!(level, _ => compute_deltas(floats, checkpoint.as_floats(), output));
                apply_exceptions(difference.exceptions, output)?;
            }
            (Body::Difference(_), None) => {
                return Err(describe_malformed("it is a difference, but no base tensor matches"));
            }
        }
        if !frame.compute_checksum(output).starts_with(checksum) {
            return Err(describe_malformed("its checksum does not match the decoded elements"));
        }
        Ok(())
    }
}
