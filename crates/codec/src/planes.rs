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
fn join_planes<const N: usize>(planes: &[u8], rotation: u32, output: &mut [u8]) {
    let elements = output.as_chunks_mut::<N>().0;
    let planes: [&[u8]; N] =
        std::array::from_fn(|index| &planes[index * elements.len()..][..elements.len()]);
    for (index, element) in elements.iter_mut().enumerate() {
        *element = rotate_element(std::array::from_fn(|plane| planes[plane][index]), 32 - rotation);
    }
}

/// Separates the zeros from the elements of one sequence.
#[derive(Default)]
struct RunEncoder {
    runs: Vec<u8>,
    values: Vec<u8>,
}

impl RunEncoder {
    /// Writes the zeros of `bytes` if that pays, and returns the elements that are left to write.
    fn write_runs<'a>(
        &'a mut self,
        (level, entropy): (Level, &mut EntropyEncoder),
        size: usize,
        bytes: &'a [u8],
        output: &mut Vec<u8>,
    ) -> &'a [u8] {
        let count = bytes.len() / size;
        let nonzero_count = dispatch!(level, _ => call_with_size!(size, count_nonzero(bytes)));
        // A zero costs at least a bit in each plane. One plane is worth runs, which decode slower,
        // only where that bit is most of its size.
        let has_runs =
            if size == 1 { 6 * nonzero_count < count } else { 4 * nonzero_count < 3 * count };
        write_count(if has_runs { nonzero_count } else { count }, output);
        if nonzero_count == 0 {
            return &[];
        } else if !has_runs {
            return bytes;
        }
        let Self { runs, values } = self;
        runs.clear();
        values.clear();
        call_with_size!(size, split_runs(bytes, runs, values));
        write_count(runs.len(), output);
        entropy.write_stream(runs, output);
        values
    }
}

#[derive(Default)]
struct RunDecoder {
    runs: AlignedBuffer,
    values: AlignedBuffer,
}

impl RunDecoder {
    /// Fills `output` from its zero runs, and from the other elements, which `read_values` gives.
    fn read_runs(
        &mut self,
        entropy: &mut EntropyDecoder,
        size: usize,
        input: &mut Input<'_>,
        output: &mut [u8],
        read_values: impl FnOnce(&mut EntropyDecoder, &mut Input<'_>, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let count = output.len() / size;
        let stored_count = input.read_count("count of stored elements", count)?;
        if stored_count == 0 {
            output.fill(0);
            return Ok(());
        } else if stored_count == count {
            return read_values(entropy, input, output);
        }
        let runs = self.runs.ensure_length(input.read_count("count of zero runs", count)?);
        entropy.read_stream(input, runs)?;
        let values = self.values.ensure_length(stored_count * size);
        read_values(entropy, input, values)?;
        call_with_size!(size, join_runs(runs, values, output)).ok_or_else(|| {
            describe_malformed(format!(
                "the zero runs don't give {stored_count} of {count} elements"
            ))
        })
    }
}

pub(crate) struct PlaneEncoder {
    pub level: Level,
    entropy: EntropyEncoder,
    /// For the elements, and for one of their planes.
    runs: [RunEncoder; 2],
    plane: AlignedBuffer,
}

impl PlaneEncoder {
    pub fn new(level: Level, entropy: EntropyEncoder) -> Self {
        Self { level, entropy, runs: Default::default(), plane: AlignedBuffer::default() }
    }

    pub fn write_elements(&mut self, format: ElementFormat, bytes: &[u8], output: &mut Vec<u8>) {
        let Self { level, entropy, runs: [element_runs, plane_runs], plane } = self;
        let (level, ElementFormat { size, is_rotated }) = (*level, format);
        let bytes = element_runs.write_runs((level, entropy), size, bytes, output);
        if bytes.is_empty() {
            return;
        } else if size == 1 {
            return entropy.write_stream(bytes, output);
        }
        let (plane, rotation) = (plane.ensure_length(bytes.len() / size), u32::from(is_rotated));
        for index in 0..size {
            dispatch!(level, _ => call_with_size!(size, extract_plane(bytes, rotation, index, plane)));
            let values = plane_runs.write_runs((level, entropy), 1, plane, output);
            if !values.is_empty() {
                entropy.write_stream(values, output);
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct PlaneDecoder {
    entropy: EntropyDecoder,
    /// For the elements, and for one of their planes.
    runs: [RunDecoder; 2],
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
        let Self { entropy, runs: [element_runs, plane_runs], planes } = self;
        element_runs.read_runs(entropy, size, input, output, |entropy, input, values| {
            if size == 1 {
                return entropy.read_stream(input, values);
            }
            let (planes, count) = (planes.ensure_length(values.len()), values.len() / size);
            for index in 0..size {
                let plane = &mut planes[index * count..][..count];
                plane_runs.read_runs(entropy, 1, input, plane, EntropyDecoder::read_stream)?;
            }
            dispatch!(level, _ => call_with_size!(size, join_planes(planes, is_rotated.into(), values)));
            Ok(())
        })
    }
}
