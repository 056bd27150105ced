//! Decodes one frame, and checks what it decodes to.

use std::io;

use fearless_simd::{Level, dispatch};
use mergemesh_merge::AlignedBuffer;

use super::{
    Frame,
    chain::{BaseRange, ChainDecoder, CheckpointKey},
    fields::{Body, parse_frame},
};
use crate::{
    FRAME_LENGTH,
    base::BaseBuffer,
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
    /// 0 in an encoder.
    pub container_id: u64,
    pub reference: Option<ReferenceTensor<'a>>,
}

/// The frames of the merge's largest tile.
const SLOT_COUNT: usize = 4;

/// The buffers of a frame. A merge reads a tile of each payload in turn, so the next payload finds the
/// base here, and a successor continues from its predecessor's checkpoint.
#[derive(Default)]
struct Slot {
    base: BaseBuffer,
    checkpoint: AlignedBuffer,
    key: Option<CheckpointKey>,
}

#[derive(Default)]
pub(crate) struct FrameDecoder {
    pub(super) chain: ChainDecoder,
    slots: [Slot; SLOT_COUNT],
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
        let frame_number = frame.elements.start.div_ceil(FRAME_LENGTH) as usize;
        let (slot, mut key) =
            (&mut self.slots[(frame.tensor_index + frame_number) % SLOT_COUNT], None);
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
                let (hash, elements, dtype) =
                    (tensor.get_hash(), &frame.elements, difference.dtype);
                let floats = tensor.read_elements(elements, &mut slot.base)?;
                let decoded = slot.key.take();
                let base = BaseRange { hash, elements, floats, decoded: decoded.as_ref() };
                let mut checkpoint = Checkpoint::new(dtype, element_count, &mut slot.checkpoint);
                self.chain.decode_checkpoint(context, base, &difference, &mut checkpoint)?;
                if context.version == Version::V3 && difference.exceptions.is_empty() {
                    self.chain.compute_checked_deltas(
                        level,
                        [floats, checkpoint.as_floats()],
                        output,
                    )?;
                } else {
                    dispatch!(level, _ => compute_deltas(floats, checkpoint.as_floats(), output));
                    apply_exceptions(difference.exceptions, output)?;
                }
                key = difference.exceptions.is_empty().then(|| CheckpointKey {
                    container_id: context.container_id,
                    tensor_index: frame.tensor_index,
                    elements: elements.clone(),
                    dtype,
                    base_hash: hash,
                });
            }
            (Body::Difference(_), None) => {
                return Err(describe_malformed("it is a difference, but no base tensor matches"));
            }
        }
        if !frame.compute_checksum(context.version, output).starts_with(checksum) {
            return Err(describe_malformed("its checksum does not match the decoded elements"));
        }
        slot.key = key.or(slot.key.take());
        Ok(())
    }
}
