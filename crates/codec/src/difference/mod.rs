//! An F32 delta as the checkpoint that it came from: each element's distance from the base's, in
//! units in the last place of the checkpoint's dtype. That distance is its residual.
//!
//! The encoder recovers the checkpoint from the delta, so it also serves a plain upload. An element
//! that no checkpoint gives, such as -0, is listed as an exception.

mod bits;
mod split;
mod values;

use std::io;

use fearless_simd::{Level, dispatch};
use mergemesh_merge::AlignedBuffer;
use mergemesh_tensor::FloatDtype;

use self::values::{compute_deltas, compute_references, recover_checkpoint, subtract_base};
pub(crate) use self::{
    split::{BLOCK_LENGTH, SplitBuffers},
    values::{FloatBits, combine_elements},
};
use crate::{
    Codec,
    base::Floats,
    error::describe_malformed,
    fields::{Input, write_count},
    planes::{ElementFormat, PlaneDecoder, PlaneEncoder},
};

/// The checkpoint's dtype by its number in a frame, narrowest first.
const DTYPES: [FloatDtype; 3] = [FloatDtype::BF16, FloatDtype::F16, FloatDtype::F32];
/// The count of changed elements that tell whether a dtype is worth a pass over the frame.
const PROBE_COUNT: usize = 32;
/// At 6 bytes each, more than one exception in this many elements costs what the difference gains.
const ELEMENTS_PER_EXCEPTION: usize = 16;
/// Pads the references. Its exponent is the largest, so padding has no raw bits.
const PADDING_BYTE: u8 = 0xff;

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

#[derive(Default)]
pub(crate) struct DifferenceCoder {
    references: AlignedBuffer,
    /// The checkpoint's elements, or their residuals.
    elements: AlignedBuffer,
    deltas: AlignedBuffer,
    split: SplitBuffers,
}

/// Returns the padded references of `base`, which is aligned, and a buffer of the same size.
fn prepare_buffers<'a>(
    level: Level,
    base: Floats<'a>,
    dtype: FloatDtype,
    [references, elements]: [&'a mut AlignedBuffer; 2],
) -> (&'a [u8], &'a mut [u8]) {
    let count = base.bytes.len() / base.dtype.get_size();
    let padded_size = count.next_multiple_of(BLOCK_LENGTH) * dtype.get_size();
    if base.dtype == dtype && base.bytes.len() == padded_size {
        return (base.bytes, elements.ensure_length(padded_size));
    }
    let references = references.ensure_length(padded_size);
    let (used, padding) = references.split_at_mut(count * dtype.get_size());
    dispatch!(level, _ => compute_references(base, dtype, used));
    padding.fill(PADDING_BYTE);
    (references, elements.ensure_length(padded_size))
}

impl DifferenceCoder {
    /// Appends `deltas` and returns true, unless they are no checkpoint's difference from `base`.
    pub fn write_deltas(
        &mut self,
        (codec, planes): (Codec, &mut PlaneEncoder),
        base: Floats<'_>,
        deltas: &[u8],
        output: &mut Vec<u8>,
    ) -> bool {
        let (start, mut dtypes) = (output.len(), DTYPES);
        dtypes.sort_by_key(|&dtype| (dtype.get_size(), dtype != base.dtype));
        dtypes.into_iter().filter(|&dtype| probe_dtype(base, deltas, dtype)).any(|dtype| {
            let is_written = self.write_as((codec, planes), dtype, base, deltas, output);
            output.truncate(if is_written { output.len() } else { start });
            is_written
        })
    }

    fn write_as(
        &mut self,
        (codec, planes): (Codec, &mut PlaneEncoder),
        dtype: FloatDtype,
        base: Floats<'_>,
        deltas: &[u8],
        output: &mut Vec<u8>,
    ) -> bool {
        let (level, count) = (planes.level, deltas.len() / 4);
        let (references, elements) =
            prepare_buffers(level, base, dtype, [&mut self.references, &mut self.elements]);
        let (checkpoint, padding) = elements.split_at_mut(count * dtype.get_size());
        padding.fill(PADDING_BYTE);
        let results = self.deltas.ensure_length(deltas.len());
        dispatch!(level, _ => recover_checkpoint(base, deltas, dtype, checkpoint));
        dispatch!(level, _ => compute_deltas(base, Floats { dtype, bytes: checkpoint }, results));
        let mut exceptions = Vec::new();
        if results != deltas {
            let pairs = deltas.as_chunks::<4>().0.iter().zip(results.as_chunks::<4>().0);
            exceptions.extend(pairs.enumerate().filter(|(_, (delta, result))| delta != result));
        }
        if exceptions.len() > count / ELEMENTS_PER_EXCEPTION {
            return false;
        }
        let is_split = dtype != FloatDtype::F32 && codec != Codec::ZstdPlanes;
        let number = DTYPES.iter().position(|&other| other == dtype).expect("it lists every dtype");
        output.extend([number as u8, u8::from(is_split)]);
        write_count(exceptions.len(), output);
        for (index, (delta, _)) in exceptions {
            write_count(index, output);
            output.extend(delta);
        }
        dispatch!(level, _ => match dtype {
            FloatDtype::F32 => combine_elements(elements, references, u32::subtract_reference),
            _ => combine_elements(elements, references, u16::subtract_reference),
        });
        if is_split {
            let [references, residuals] = [references, elements].map(bytemuck::cast_slice);
            self.split.write_residuals(planes, dtype, references, residuals, output);
        } else {
            planes.write_elements(ElementFormat::for_integers(dtype.get_size()), elements, output);
        }
        true
    }

    /// Fills `deltas` with what [`Self::write_deltas`] wrote.
    pub fn read_deltas(
        &mut self,
        (level, planes): (Level, &mut PlaneDecoder),
        base: Floats<'_>,
        input: &mut Input<'_>,
        deltas: &mut [u8],
    ) -> io::Result<()> {
        let count = deltas.len() / 4;
        let (dtype, is_split) = match input.read_array()? {
            [number @ 0..2, 1] => (DTYPES[usize::from(number)], true),
            [number @ 0..3, 0] => (DTYPES[usize::from(number)], false),
            [number, coding] => {
                let cause = format!("dtype {number} with residual coding {coding} is unknown");
                return Err(describe_malformed(cause));
            }
        };
        let exception_count = input.read_count("count of exceptions", count)?;
        let mut exceptions = Input(input.read_bytes(6 * exception_count)?);
        let (references, elements) =
            prepare_buffers(level, base, dtype, [&mut self.references, &mut self.elements]);
        if is_split {
            let (references, residuals) =
                (bytemuck::cast_slice(references), bytemuck::cast_slice_mut(elements));
            self.split.read_residuals((level, planes), dtype, references, input, residuals)?;
        } else {
            let format = ElementFormat::for_integers(dtype.get_size());
            planes.read_elements(level, format, input, elements)?;
        }
        dispatch!(level, _ => match dtype {
            FloatDtype::F32 => combine_elements(elements, references, u32::add_reference),
            _ => combine_elements(elements, references, u16::add_reference),
        });
        let checkpoint = Floats { dtype, bytes: &elements[..count * dtype.get_size()] };
        dispatch!(level, _ => compute_deltas(base, checkpoint, deltas));
        for _ in 0..exception_count {
            let index = exceptions.read_count("index of an exception", count - 1)?;
            deltas.as_chunks_mut::<4>().0[index] = exceptions.read_array()?;
        }
        Ok(())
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
