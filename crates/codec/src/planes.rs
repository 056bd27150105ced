//! Zero runs and byte planes, for elements of any size.

use std::io;

use fearless_simd::{Level, dispatch};
use mergemesh_merge::AlignedBuffer;

use crate::{
    entropy::{EntropyDecoder, EntropyEncoder},
    error::describe_malformed,
    fields::{Input, write_count},
};

/// A run of this length is followed by another run, and not by an element.
const MAX_RUN_LENGTH: u8 = u8::MAX;
/// Zeros are skipped in blocks of this many bytes.
const BLOCK_SIZE: usize = 16;

/// How elements are divided into planes.
#[derive(Clone, Copy)]
pub(crate) struct ElementFormat {
    pub size: usize,
    /// Rotates each element left by one bit, which gives a float's exponent a plane of its own.
    pub is_rotated: bool,
}

impl ElementFormat {
    pub const fn for_integers(size: usize) -> Self {
        Self { size, is_rotated: false }
    }
}

/// Calls `function::<N>` with the element size as a constant.
macro_rules! call_with_size {
    ($size:expr, $function:ident($($argument:expr),*)) => {
        match $size {
            1 => $function::<1>($($argument),*),
            2 => $function::<2>($($argument),*),
            4 => $function::<4>($($argument),*),
            _ => $function::<8>($($argument),*),
        }
    };
}

#[inline(always)]
fn rotate_element<const N: usize>(mut element: [u8; N], bit_count: u32) -> [u8; N] {
    match &mut element[..] {
        [a, b] => [*a, *b] = u16::from_le_bytes([*a, *b]).rotate_left(bit_count).to_le_bytes(),
        [a, b, c, d] => {
            let bits = u32::from_le_bytes([*a, *b, *c, *d]);
            [*a, *b, *c, *d] = bits.rotate_left(bit_count).to_le_bytes();
        }
        _ => {}
    }
    element
}

#[inline(always)]
fn count_nonzero<const N: usize>(bytes: &[u8]) -> usize {
    let is_nonzero = |element: &[u8; N]| u16::from(*element != [0; N]);
    usize::from(bytes.as_chunks().0.iter().map(is_nonzero).fold(0, u16::wrapping_add))
}

/// Appends the elements that are not zero to `values`, and the count of zeros before each to `runs`.
fn split_runs<const N: usize>(bytes: &[u8], runs: &mut Vec<u8>, values: &mut Vec<u8>) {
    let mut next_index = 0;
    for (offset, block) in (0..).step_by(BLOCK_SIZE).zip(bytes.chunks(BLOCK_SIZE)) {
        let mut bits = block.try_into().map_or_else(
            |_| block.iter().rev().fold(0, |bits, &byte| bits << 8 | u128::from(byte)),
            u128::from_le_bytes,
        );
        while bits != 0 {
            let position = bits.trailing_zeros() as usize / 8 / N * N;
            bits &= !(u128::MAX >> (128 - 8 * N) << (8 * position));
            let index = (offset + position) / N;
            let (length, max_length) = (index - next_index, usize::from(MAX_RUN_LENGTH));
            runs.resize(runs.len() + length / max_length, MAX_RUN_LENGTH);
            runs.push((length % max_length) as u8);
            values.extend_from_slice(&block[position..][..N]);
            next_index = index + 1;
        }
    }
}

/// Returns `None` if `runs` don't place exactly the elements of `values` inside `output`.
fn join_runs<const N: usize>(runs: &[u8], values: &[u8], output: &mut [u8]) -> Option<()> {
    output.fill(0);
    let (elements, mut values) = (output.as_chunks_mut::<N>().0, values.as_chunks().0.iter());
    let mut index = 0;
    for &length in runs {
        index += usize::from(length);
        if length != MAX_RUN_LENGTH {
            *elements.get_mut(index)? = *values.next()?;
            index += 1;
        }
    }
    values.next().is_none().then_some(())
}

#[inline(always)]
fn extract_plane<const N: usize>(bytes: &[u8], rotation: u32, index: usize, plane: &mut [u8]) {
    for (byte, element) in plane.iter_mut().zip(bytes.as_chunks::<N>().0) {
        // A rotation vectorizes, and indexing by a variable does not.
        *byte = match N {
            2 | 4 => rotate_element(*element, rotation + 32 - 8 * index as u32)[0],
            _ => element[index],
        };
    }
}

#[inline(always)]
fn join_planes<const N: usize>(planes: &[&[u8]], rotation: u32, output: &mut [u8]) {
    let elements = output.as_chunks_mut::<N>().0;
    let planes: [&[u8]; N] = std::array::from_fn(|index| &planes[index][..elements.len()]);
    for (index, element) in elements.iter_mut().enumerate() {
        *element = rotate_element(std::array::from_fn(|plane| planes[plane][index]), 32 - rotation);
    }
}

pub(crate) struct PlaneEncoder {
    pub level: Level,
    entropy: EntropyEncoder,
    runs: Vec<u8>,
    values: Vec<u8>,
    plane: AlignedBuffer,
}

impl PlaneEncoder {
    pub fn new(level: Level, entropy: EntropyEncoder) -> Self {
        Self {
            level,
            entropy,
            runs: Vec::new(),
            values: Vec::new(),
            plane: AlignedBuffer::default(),
        }
    }

    pub fn write_elements(&mut self, format: ElementFormat, bytes: &[u8], output: &mut Vec<u8>) {
        let (ElementFormat { size, is_rotated }, mut bytes) = (format, bytes);
        let Self { runs, values, plane, .. } = self;
        let count = bytes.len() / size;
        let nonzero_count = dispatch!(self.level, _ => call_with_size!(size, count_nonzero(bytes)));
        // A zero costs at least a bit in each plane. One plane is worth runs, which decode slower,
        // only where that bit is most of its size.
        let has_runs =
            if size == 1 { 6 * nonzero_count < count } else { 4 * nonzero_count < 3 * count };
        write_count(if has_runs { nonzero_count } else { count }, output);
        if has_runs {
            runs.clear();
            values.clear();
            call_with_size!(size, split_runs(bytes, runs, values));
            write_count(runs.len(), output);
            self.entropy.write_stream(runs, output);
            bytes = values;
        }
        let (plane, rotation) = (plane.ensure_length(bytes.len() / size), u32::from(is_rotated));
        for index in 0..size {
            dispatch!(self.level, _ => call_with_size!(size, extract_plane(bytes, rotation, index, plane)));
            self.entropy.write_stream(plane, output);
        }
    }
}

#[derive(Default)]
pub(crate) struct PlaneDecoder {
    entropy: EntropyDecoder,
    runs: AlignedBuffer,
    values: AlignedBuffer,
    planes: AlignedBuffer,
}

impl PlaneDecoder {
    /// Fills `output` with what [`PlaneEncoder::write_elements`] wrote.
    pub fn read_elements(
        &mut self,
        level: Level,
        ElementFormat { size, is_rotated }: ElementFormat,
        input: &mut Input<'_>,
        output: &mut [u8],
    ) -> io::Result<()> {
        let Self { entropy, runs, values, planes } = self;
        let count = output.len() / size;
        let stored_count = input.read_count("count of stored elements", count)?;
        let mut run_lengths = None;
        if stored_count < count {
            let run_count = input.read_count("count of zero runs", count)?;
            run_lengths = Some(entropy.read_stream(input, runs.ensure_length(run_count))?);
        }
        let (mut streams, mut buffer) = ([&[][..]; 8], planes.ensure_length(stored_count * size));
        for stream in &mut streams[..size] {
            let plane = buffer.split_off_mut(..stored_count).expect("it has room for each plane");
            *stream = entropy.read_stream(input, plane)?;
        }
        let values = values.ensure_length(run_lengths.map_or(0, |_| stored_count * size));
        let (stored, rotation) = (
            if run_lengths.is_some() { &mut *values } else { &mut *output },
            u32::from(is_rotated),
        );
        dispatch!(level, _ => call_with_size!(size, join_planes(&streams, rotation, stored)));
        let Some(runs) = run_lengths else { return Ok(()) };
        call_with_size!(size, join_runs(runs, values, output)).ok_or_else(|| {
            describe_malformed(format!(
                "the zero runs don't give {stored_count} of {count} elements"
            ))
        })
    }
}
