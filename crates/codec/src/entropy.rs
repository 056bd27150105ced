//! A stream is bytes of a known length: a 16-bit stored size, then one zstd frame without its magic
//! number, or the bytes themselves if the stored size equals the length.

use std::io;

use mergemesh_merge::AlignedBuffer;
use zstd_safe::{CCtx, CParameter, DCtx, DParameter, FrameFormat, ParamSwitch};

use crate::{
    Codec,
    error::describe_malformed,
    fields::{Input, write_count},
};

/// Setting up a Huffman table takes as long as receiving this many bytes at 50 MB/s.
const MIN_SAVED_SIZE: usize = 32;
/// Decoding a byte costs a sixteenth of receiving it at 100 MB/s, so a smaller gain is a loss.
const MIN_SAVED_FRACTION: usize = 16;

/// Enough bytes to detect incompressible data, at an eighth of the cost of zstd's histogram of a whole plane.
const SAMPLE_SIZE: usize = 1024;

/// Returns whether a sample of `bytes` is so uniform that Huffman coding saves too little. If under 1 in
/// 210 pairs are equal, the entropy is over 7.7 bits.
fn has_high_entropy(bytes: &[u8]) -> bool {
    if bytes.len() < 4 * SAMPLE_SIZE {
        return false;
    }
    let (mut counts, mut pair_count) = ([0; 256], 0);
    for &byte in bytes.iter().step_by((bytes.len() / SAMPLE_SIZE - 1) | 1).take(SAMPLE_SIZE) {
        pair_count += counts[usize::from(byte)];
        counts[usize::from(byte)] += 1;
    }
    210 * pair_count < SAMPLE_SIZE * SAMPLE_SIZE / 2
}

pub(crate) struct EntropyEncoder {
    codec: Codec,
    context: Option<CCtx<'static>>,
    compressed: AlignedBuffer,
}

impl EntropyEncoder {
    pub fn new(codec: Codec) -> Self {
        let parameters: &[_] = match codec {
            // The lowest level skips the search for matches, which residuals don't have.
            Codec::Huffman => &[
                CParameter::CompressionLevel(zstd_safe::min_c_level()),
                CParameter::LiteralCompressionMode(ParamSwitch::Enable),
                CParameter::HashLog(zstd_safe::HASHLOG_MIN),
            ],
            Codec::ZstdPlanes => &[CParameter::CompressionLevel(1)],
            Codec::BitPacking => {
                return Self { codec, context: None, compressed: AlignedBuffer::default() };
            }
        };
        let mut context = CCtx::create();
        for &parameter in parameters.iter().chain(&[CParameter::Format(FrameFormat::Magicless)]) {
            context.set_parameter(parameter).expect("zstd accepts the constant parameters");
        }
        Self { codec, context: Some(context), compressed: AlignedBuffer::default() }
    }

    pub fn write_stream(&mut self, bytes: &[u8], output: &mut Vec<u8>) {
        let min_saved_size = MIN_SAVED_SIZE.max(bytes.len() / MIN_SAVED_FRACTION);
        let mut stored = bytes;
        let is_compressible = bytes.len() > 2 * MIN_SAVED_SIZE
            && !(self.codec == Codec::Huffman && has_high_entropy(bytes));
        if let Some(context) = self.context.as_mut().filter(|_| is_compressible) {
            let buffer =
                self.compressed.ensure_length::<u8>(zstd_safe::compress_bound(bytes.len()));
            let size = context.compress2(buffer, bytes).unwrap_or(bytes.len());
            if size + min_saved_size <= bytes.len() {
                stored = &buffer[..size];
            }
        }
        write_count(stored.len(), output);
        output.extend_from_slice(stored);
    }
}

pub(crate) struct EntropyDecoder(DCtx<'static>);

impl Default for EntropyDecoder {
    fn default() -> Self {
        let (mut context, format) = (DCtx::create(), DParameter::Format(FrameFormat::Magicless));
        context.set_parameter(format).expect("zstd accepts the constant parameter");
        Self(context)
    }
}

impl EntropyDecoder {
    /// Fills `buffer` with a stream of its length.
    pub fn read_stream(&mut self, input: &mut Input<'_>, buffer: &mut [u8]) -> io::Result<()> {
        let length = buffer.len();
        let stored_size = input.read_count("stored size of a stream", length)?;
        let stored = input.read_bytes(stored_size)?;
        if stored_size == length {
            buffer.copy_from_slice(stored);
            return Ok(());
        }
        match self.0.decompress(buffer, stored).map_err(zstd_safe::get_error_name) {
            Ok(size) if size == length => Ok(()),
            Ok(size) => Err(describe_malformed(format!("a stream has {size} of {length} bytes"))),
            Err(cause) => Err(describe_malformed(format!("zstd refuses a stream: {cause}"))),
        }
    }
}
