//! An F32 delta as the checkpoint that it came from: each element's distance from its reference, in
//! units in the last place of the checkpoint's dtype. That distance is its residual. The reference is
//! the base's element, or in a chained frame the previous checkpoint's.
//!
//! The encoder recovers the checkpoint from the delta, so it also serves a plain upload. An element
//! that no checkpoint gives, such as -0, is listed as an exception.

mod bitmaps;
mod bits;
mod split;
mod values;

use std::io;

use fearless_simd::{Level, dispatch};
use mergemesh_merge::AlignedBuffer;
use mergemesh_tensor::FloatDtype;

use self::{bitmaps::BitmapCoder, values::subtract_base};
pub(crate) use self::{
    split::{BLOCK_LENGTH, SplitBuffers},
    values::{
        FloatBits, combine_elements, compute_deltas, compute_references, is_recoverable,
        recover_checkpoint, subtract_checkpoint,
    },
};
use crate::{
    base::Floats,
    fields::{Input, write_count},
    planes::{ElementFormat, PlaneDecoder, PlaneEncoder},
};

/// The checkpoint's dtype by its number in a frame, narrowest first.
pub(crate) const DTYPES: [FloatDtype; 3] = [FloatDtype::BF16, FloatDtype::F16, FloatDtype::F32];
/// An index and an F32 element.
pub(crate) const EXCEPTION_SIZE: usize = 6;
/// The count of changed elements that tell whether a dtype is worth a pass over the frame.
const PROBE_COUNT: usize = 32;
/// More than one exception in this many elements costs what the difference gains.
const ELEMENTS_PER_EXCEPTION: usize = 16;
/// Pads the references. Its exponent is the largest, so padding has no raw bits.
const PADDING_BYTE: u8 = 0xff;

/// How the residuals of a frame are stored.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Coding {
    Sequence = 0,
    /// Only before container 3.
    Split = 1,
    /// Every residual is 0.
    Unchanged = 2,
    Bitmaps = 3,
}

/// The fields of a frame that is a difference.
#[derive(Clone, Copy)]
pub(crate) struct Difference<'a> {
    /// Of the checkpoint.
    pub dtype: FloatDtype,
    pub coding: Coding,
    /// Whether the references come from the reference payload, and not from the base alone.
    pub is_chained: bool,
    pub exceptions: &'a [u8],
    pub residuals: &'a [u8],
}

/// Elements of a checkpoint in an aligned buffer that has room for their padding.
pub(crate) struct Checkpoint<'a> {
    pub dtype: FloatDtype,
    size: usize,
    padded: &'a mut [u8],
}

impl<'a> Checkpoint<'a> {
    /// The elements are what `buffer` held.
    pub fn new(dtype: FloatDtype, element_count: usize, buffer: &'a mut AlignedBuffer) -> Self {
        let padded_size = element_count.next_multiple_of(BLOCK_LENGTH) * dtype.get_size();
        let padded = buffer.ensure_length(padded_size);
        Self { dtype, size: element_count * dtype.get_size(), padded }
    }

    pub fn as_floats(&self) -> Floats<'_> {
        Floats { dtype: self.dtype, bytes: &self.padded[..self.size] }
    }

    pub fn as_bytes_mut(&mut self) -> &mut [u8] {
        &mut self.padded[..self.size]
    }

    /// Returns the elements, followed by their padding.
    fn pad_elements(&mut self) -> &mut [u8] {
        self.padded[self.size..].fill(PADDING_BYTE);
        self.padded
    }
}

/// Returns whether most of the first changed elements of `deltas` come from a checkpoint of `dtype`.
fn probe_dtype(base: Floats<'_>, deltas: &[u8], dtype: FloatDtype) -> bool {
    let elements = deltas.as_chunks::<4>().0.iter().enumerate();
    let (mut count, mut mismatch_count) = (0, 0);
    for (index, &delta) in elements.filter(|(_, delta)| **delta != [0; 4]).take(PROBE_COUNT) {
        let base = base.dtype.decode_element(&base.bytes[index * base.dtype.get_size()..]);
        let mut element = [0; 4];
        dtype.encode_element(base + f32::from_le_bytes(delta), &mut element[..dtype.get_size()]);
        let result = subtract_base(dtype.decode_element(&element), base);
        (count, mismatch_count) =
            (count + 1, mismatch_count + usize::from(result.to_le_bytes() != delta));
    }
    4 * mismatch_count < count
}

/// Fills `buffer` with the checkpoint that gives `deltas`, and `exceptions` with the elements that it
/// does not give. Returns its dtype, unless `deltas` are no checkpoint's difference from `base`.
pub(crate) fn find_checkpoint(
    level: Level,
    (base, deltas): (Floats<'_>, &[u8]),
    [buffer, results]: [&mut AlignedBuffer; 2],
    exceptions: &mut Vec<u8>,
) -> Option<FloatDtype> {
    let (count, mut dtypes) = (deltas.len() / 4, DTYPES);
    dtypes.sort_by_key(|&dtype| (dtype.get_size(), dtype != base.dtype));
    dtypes.into_iter().filter(|&dtype| probe_dtype(base, deltas, dtype)).find(|&dtype| {
        let mut checkpoint = Checkpoint::new(dtype, count, buffer);
        let results = results.ensure_length(deltas.len());
        dispatch!(level, _ => recover_checkpoint(base, deltas, dtype, checkpoint.as_bytes_mut()));
        dispatch!(level, _ => compute_deltas(base, checkpoint.as_floats(), results));
        exceptions.clear();
        if results != deltas {
            let pairs = deltas.as_chunks::<4>().0.iter().zip(results.as_chunks::<4>().0);
            for (index, (delta, _)) in pairs.enumerate().filter(|(_, (a, b))| a != b) {
                write_count(index, exceptions);
                exceptions.extend(delta);
            }
        }
        exceptions.len() / EXCEPTION_SIZE <= count / ELEMENTS_PER_EXCEPTION
    })
}

/// Replaces the elements of the F32 `deltas` that `exceptions` list.
pub(crate) fn apply_exceptions(exceptions: &[u8], deltas: &mut [u8]) -> io::Result<()> {
    let (mut input, deltas) = (Input(exceptions), deltas.as_chunks_mut::<4>().0);
    while !input.0.is_empty() {
        let index = input.read_count("index of an exception", deltas.len() - 1)?;
        deltas[index] = input.read_array()?;
    }
    Ok(())
}

/// Returns whether `checkpoint` has clearly smaller residuals from `references` than from `base`, by
/// about the sum of their bit lengths. It stops once it has seen enough changes to tell.
pub(crate) fn is_nearer_to_references(
    level: Level,
    [checkpoint, references, base]: [Floats<'_>; 3],
) -> bool {
    const ROW_LENGTH: usize = 4 * BLOCK_LENGTH;
    /// Each round adds one in this many rows.
    const ROUND_COUNT: usize = 16;
    /// In quarters of a bit, for about 200 changes.
    const SUFFICIENT_SIZE: u32 = 2000;
    #[inline(always)]
    fn sum_bit_lengths<T: FloatBits + Into<u32>>(elements: [&[u8]; 2], round: usize) -> u32 {
        let [rows, references] =
            elements.map(|bytes| bytemuck::cast_slice::<u8, T>(bytes).chunks(ROW_LENGTH));
        let mut sum = 0u32;
        for (row, references) in rows.zip(references).skip(round).step_by(ROUND_COUNT) {
            for (element, &reference) in row.iter().zip(references) {
                let residual: u32 = element.subtract_reference(reference).into();
                // The conversion vectorizes, and leaves the logarithm in the exponent.
                let bits = (((residual.wrapping_add(1) >> 1) as i32) as f32).to_bits();
                sum = sum.wrapping_add((bits >> 21).saturating_sub(125 << 2));
            }
        }
        sum
    }
    let mut sizes = [0; 2];
    for round in 0..ROUND_COUNT {
        for (size, origin) in sizes.iter_mut().zip([references, base]) {
            let elements = [checkpoint.bytes, origin.bytes];
            *size += dispatch!(level, _ => match checkpoint.dtype {
                FloatDtype::F32 => sum_bit_lengths::<u32>(elements, round),
                _ => sum_bit_lengths::<u16>(elements, round),
            });
        }
        if sizes[0].max(sizes[1]) >= SUFFICIENT_SIZE {
            break;
        }
    }
    // A link costs time at every read, so it must gain more than the noise of this estimate.
    sizes[0] + sizes[0] / 32 < sizes[1]
}

#[derive(Default)]
pub(crate) struct ResidualCoder {
    residuals: AlignedBuffer,
    split: SplitBuffers,
    /// Only a thread that codes bitmaps pays for these buffers.
    bitmaps: Option<Box<BitmapCoder>>,
}

impl ResidualCoder {
    /// Appends the residuals from `references` to `checkpoint`, which it overwrites.
    pub fn write_residuals(
        &mut self,
        planes: &mut PlaneEncoder,
        coding: Coding,
        [checkpoint, references]: [&mut Checkpoint<'_>; 2],
        output: &mut Vec<u8>,
    ) {
        if coding == Coding::Unchanged {
            return;
        }
        let dtype = checkpoint.dtype;
        let (elements, references) = (checkpoint.pad_elements(), &*references.pad_elements());
        if coding == Coding::Bitmaps {
            let (references, elements) =
                (bytemuck::cast_slice(references), bytemuck::cast_slice_mut(elements));
            let bitmaps = self.bitmaps.get_or_insert_default();
            return bitmaps.write_residuals(planes.level, dtype, references, elements, output);
        }
        dispatch!(planes.level, _ => match dtype {
            FloatDtype::F32 => combine_elements(elements, references, u32::subtract_reference),
            _ => combine_elements(elements, references, u16::subtract_reference),
        });
        if coding == Coding::Split {
            let [references, residuals] = [references, elements].map(bytemuck::cast_slice);
            self.split.write_residuals(planes, dtype, references, residuals, output);
        } else {
            planes.write_elements(ElementFormat::for_integers(dtype.get_size()), elements, output);
        }
    }

    /// Turns `checkpoint` from the references of `difference` into its checkpoint.
    pub fn apply_residuals(
        &mut self,
        (level, planes): (Level, &mut PlaneDecoder),
        difference: &Difference<'_>,
        checkpoint: &mut Checkpoint<'_>,
    ) -> io::Result<()> {
        let (dtype, mut input) = (difference.dtype, Input(difference.residuals));
        let elements = checkpoint.pad_elements();
        let residuals = self.residuals.ensure_length(elements.len());
        match difference.coding {
            Coding::Unchanged => return input.expect_end(),
            Coding::Bitmaps => {
                let elements = bytemuck::cast_slice_mut(elements);
                self.bitmaps
                    .get_or_insert_default()
                    .apply_residuals(level, dtype, &mut input, elements)?;
                return input.expect_end();
            }
            Coding::Sequence => {
                let format = ElementFormat::for_integers(dtype.get_size());
                planes.read_elements(level, format, &mut input, residuals)?;
            }
            Coding::Split => self.split.read_residuals(
                (level, planes),
                dtype,
                bytemuck::cast_slice(elements),
                &mut input,
                bytemuck::cast_slice_mut(residuals),
            )?,
        }
        dispatch!(level, _ => match dtype {
            FloatDtype::F32 => combine_elements(elements, residuals, u32::add_residual),
            _ => combine_elements(elements, residuals, u16::add_residual),
        });
        input.expect_end()
    }
}

/// Fills `deltas` with the F32 elements of `checkpoint - base`, from little-endian elements.
pub fn subtract_elements(
    checkpoint: (FloatDtype, &[u8]),
    base: (FloatDtype, &[u8]),
    deltas: &mut [u8],
) {
    let [checkpoint, base] = [checkpoint, base].map(|(dtype, bytes)| Floats { dtype, bytes });
    dispatch!(Level::new(), _ => compute_deltas(base, checkpoint, deltas));
}
