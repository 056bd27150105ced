//! A frame is consecutive elements of one tensor, and decodes without any other frame of its payload.

mod chain;
mod decoder;
mod encoder;
mod fields;

use std::ops::Range;

use mergemesh_tensor::Dtype;
use twox_hash::XxHash3_64;

pub(crate) use self::{
    decoder::{FrameContext, FrameDecoder},
    encoder::FrameEncoder,
    fields::{Dependency, FRAME_HEADER_SIZE, find_dependency},
};
use crate::{base::BaseTensor, container::Version, planes::ElementFormat};

/// The most elements in a frame. It divides the merge's usual tiles, and a decoded frame stays in
/// the L2 cache. A Huffman table for fewer elements would cost more than decoding them.
pub const FRAME_LENGTH: u64 = 1 << 14;

/// Divides `element_count` elements into frames, of which the first is shorter by `phase`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct FrameGrid {
    pub element_count: u64,
    pub phase: u64,
}

impl FrameGrid {
    pub fn count_frames(self) -> usize {
        (self.element_count + self.phase).div_ceil(FRAME_LENGTH) as usize
    }

    pub fn find_frame(self, element_index: u64) -> usize {
        ((element_index + self.phase) / FRAME_LENGTH) as usize
    }

    pub fn get_elements(self, frame_index: usize) -> Range<u64> {
        let start = frame_index as u64 * FRAME_LENGTH;
        start.saturating_sub(self.phase)
            ..(start + FRAME_LENGTH - self.phase).min(self.element_count)
    }
}

/// What both the encoder and the decoder know about a frame.
#[derive(Clone)]
pub(crate) struct Frame<'a> {
    pub tensor_index: usize,
    pub dtype: Dtype,
    pub elements: Range<u64>,
    pub base: Option<BaseTensor<'a>>,
}

impl Frame<'_> {
    pub fn get_size(&self) -> usize {
        (self.elements.end - self.elements.start) as usize * self.dtype.get_size()
    }

    fn get_format(&self) -> ElementFormat {
        ElementFormat { size: self.dtype.get_size(), is_rotated: self.dtype.to_float().is_some() }
    }

    /// The position enters the checksum, so that a frame is valid only where it was written.
    fn compute_checksum(&self, version: Version, bytes: &[u8]) -> [u8; 8] {
        // Container 3 stores the low 32 bits, in which an odd factor keeps all indexes distinct.
        let factor = if version == Version::V3 { 0x9e37_79b1 } else { 1 << 40 };
        let position = (self.tensor_index as u64).wrapping_mul(factor) ^ self.elements.start;
        (XxHash3_64::oneshot(bytes) ^ position).to_le_bytes()
    }
}
