//! A frame is consecutive elements of one tensor, and decodes without any other frame.

use std::{io, ops::Range};

use fearless_simd::Level;
use mergemesh_merge::AlignedBuffer;
use mergemesh_tensor::Dtype;
use twox_hash::XxHash3_64;

use crate::{
    Codec,
    base::BaseTensor,
    difference::DifferenceCoder,
    entropy::EntropyEncoder,
    error::describe_malformed,
    fields::Input,
    planes::{ElementFormat, PlaneDecoder, PlaneEncoder},
};

/// The most elements in a frame. It divides the merge's usual tiles, and a decoded frame stays in
/// the L2 cache. A Huffman table for fewer elements would cost more than decoding them.
pub const FRAME_LENGTH: u64 = 1 << 14;
/// The checksum and the encoding's number.
pub(crate) const FRAME_HEADER_SIZE: usize = 9;

const RAW: u8 = 0;
const PLANES: u8 = 1;
const DIFFERENCE: u8 = 2;

/// Returns whether the frame that starts with `header` needs the base.
pub(crate) fn is_difference(header: &[u8]) -> bool {
    header[FRAME_HEADER_SIZE - 1] == DIFFERENCE
}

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
    fn compute_checksum(&self, bytes: &[u8]) -> [u8; 8] {
        let position = (self.tensor_index as u64) << 40 | self.elements.start;
        (XxHash3_64::oneshot(bytes) ^ position).to_le_bytes()
    }
}

#[derive(Default)]
pub(crate) struct FrameDecoder {
    planes: PlaneDecoder,
    difference: DifferenceCoder,
    base: AlignedBuffer,
}

impl FrameDecoder {
    /// Fills `output` with the elements of `frame`, and verifies their checksum.
    pub fn decode_frame(
        &mut self,
        level: Level,
        frame: &Frame<'_>,
        encoded: &[u8],
        output: &mut [u8],
    ) -> io::Result<()> {
        let mut input = Input(encoded);
        let checksum = input.read_array()?;
        match (input.read_array()?, frame.base) {
            ([RAW], _) => output.copy_from_slice(input.read_bytes(output.len())?),
            ([PLANES], _) => {
                self.planes.read_elements(level, frame.get_format(), &mut input, output)?
            }
            ([DIFFERENCE], Some(base)) => {
                let base = base.read_elements(&frame.elements, &mut self.base)?;
                self.difference.read_deltas((level, &mut self.planes), base, &mut input, output)?;
            }
            ([DIFFERENCE], None) => {
                return Err(describe_malformed("it is a difference, but no base tensor matches"));
            }
            ([number], _) => {
                return Err(describe_malformed(format!("encoding {number} is unknown")));
            }
        }
        if !input.0.is_empty() {
            return Err(describe_malformed(format!("it has {} trailing bytes", input.0.len())));
        }
        if checksum != frame.compute_checksum(output) {
            return Err(describe_malformed("its checksum does not match the decoded elements"));
        }
        Ok(())
    }
}

/// Returns whether the planes of the F32 `bytes` may beat a difference of `size` bytes. They take
/// at least 11 bits for each element of 16-bit precision, and else about 20.
fn may_planes_be_smaller(bytes: &[u8], size: usize) -> bool {
    let elements = bytes.as_chunks().0.iter().map(|&element| u32::from_le_bytes(element));
    let is_low_precision = || elements.clone().all(|bits| bits.trailing_zeros() >= 13);
    8 * size > 20 * elements.len() || size > elements.len() && is_low_precision()
}

pub(crate) struct FrameEncoder {
    codec: Codec,
    planes: PlaneEncoder,
    decoder: FrameDecoder,
    alternative: Vec<u8>,
}

impl FrameEncoder {
    pub fn new(level: Level, codec: Codec) -> Self {
        Self {
            codec,
            planes: PlaneEncoder::new(level, EntropyEncoder::new(codec)),
            decoder: FrameDecoder::default(),
            alternative: Vec::new(),
        }
    }

    /// Appends the encoding of `bytes`, and returns whether it needs the base.
    pub fn encode_frame(
        &mut self,
        frame: &Frame<'_>,
        bytes: &[u8],
        output: &mut Vec<u8>,
    ) -> io::Result<bool> {
        let Self { codec, planes, decoder, alternative } = self;
        output.extend(frame.compute_checksum(bytes));
        output.push(RAW);
        let (start, mut encoding) = (output.len(), RAW);
        let base = frame.base.map(|base| base.read_elements(&frame.elements, &mut decoder.base));
        let base = base.transpose()?;
        if base.is_some_and(|base| {
            decoder.difference.write_deltas((*codec, planes), base, bytes, output)
        }) {
            encoding = DIFFERENCE;
        }
        if encoding == RAW || may_planes_be_smaller(bytes, output.len() - start) {
            alternative.clear();
            planes.write_elements(frame.get_format(), bytes, alternative);
            if encoding == RAW || alternative.len() <= output.len() - start {
                output.truncate(start);
                output.extend_from_slice(alternative);
                encoding = PLANES;
            }
        }
        if output.len() - start >= bytes.len() {
            output.truncate(start);
            output.extend_from_slice(bytes);
            encoding = RAW;
        }
        output[start - 1] = encoding;
        // The entry node refuses a frame that decodes to other bytes, so only tests pay for this check.
        if cfg!(debug_assertions) {
            let (encoded, decoded) =
                (&output[start - FRAME_HEADER_SIZE..], &mut vec![0; bytes.len()]);
            decoder.decode_frame(planes.level, frame, encoded, decoded)?;
        }
        Ok(encoding == DIFFERENCE)
    }
}
