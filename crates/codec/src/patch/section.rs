//! Codes the changes of consecutive floats of one dtype.

use std::io;

use fearless_simd::{Level, dispatch, u16x32, u32x16};
use mergemesh_merge::AlignedBuffer;
use mergemesh_tensor::FloatDtype;

use super::bitmap::{BLOCK_SIZE, gather_changes, get_bitmap_size, mark_changes, scatter_changes};
use crate::{
    difference::{BLOCK_LENGTH, FloatBits, SplitBuffers, combine_elements},
    fields::Input,
    planes::{ElementFormat, PlaneDecoder, PlaneEncoder},
};

/// The most changes that share their entropy tables. The entropy coder's counts have 16 bits.
const BATCH_LENGTH: usize = 1023 * BLOCK_LENGTH;
const BITMAP_FORMAT: ElementFormat = ElementFormat::for_integers(1);

/// Calls a function of `bitmap` with the vector type of `dtype`.
macro_rules! call_for_dtype {
    ($level:expr, $dtype:expr, $function:ident($($argument:expr),*)) => {
        dispatch!($level, simd => match $dtype {
            FloatDtype::F32 => $function::<_, u32x16<_>>(simd, $($argument),*),
            _ => $function::<_, u16x32<_>>(simd, $($argument),*),
        })
    };
}

/// Returns room for the changes of a section, with the padding that any step needs.
fn reserve_changes(buffer: &mut AlignedBuffer, section_size: usize) -> &mut [u8] {
    buffer.ensure_length(section_size + size_of::<f32>() * BLOCK_LENGTH + 2 * BLOCK_SIZE)
}

/// Extends the first `size` bytes of `changes` to a multiple of [`BLOCK_LENGTH`] elements.
fn pad_changes(changes: &mut [u8], size: usize, dtype: FloatDtype, padding: u8) -> &mut [u8] {
    let changes = &mut changes[..size.next_multiple_of(BLOCK_LENGTH * dtype.get_size())];
    changes[size..].fill(padding);
    changes
}

#[derive(Default)]
pub(super) struct SectionCoder {
    bitmap: AlignedBuffer,
    /// The changed elements of the reference.
    references: AlignedBuffer,
    /// Those of the target, or their residuals. No residual is 0, so each is stored minus 1.
    values: AlignedBuffer,
    split: SplitBuffers,
}

impl SectionCoder {
    pub fn write_section(
        &mut self,
        planes: &mut PlaneEncoder,
        dtype: FloatDtype,
        reference: &[u8],
        target: &[u8],
        output: &mut Vec<u8>,
    ) {
        let (level, element_size) = (planes.level, dtype.get_size());
        let bitmap = self.bitmap.ensure_length(get_bitmap_size(target.len(), element_size));
        let [references, values] = [&mut self.references, &mut self.values]
            .map(|buffer| reserve_changes(buffer, target.len()));
        call_for_dtype!(level, dtype, mark_changes(reference, target, bitmap));
        call_for_dtype!(level, dtype, gather_changes(bitmap, reference, references));
        let size = call_for_dtype!(level, dtype, gather_changes(bitmap, target, values));
        let (targets, changed_references) = (&mut values[..size], &references[..size]);
        dispatch!(level, _ => match dtype {
            FloatDtype::F32 => combine_elements(targets, changed_references, |value: u32, old| {
                value.subtract_reference(old).wrapping_sub(1)
            }),
            _ => combine_elements(targets, changed_references, |value: u16, old| {
                value.subtract_reference(old).wrapping_sub(1)
            }),
        });
        // At the largest exponent, a residual has no raw bits.
        let references = pad_changes(references, size, dtype, 0xff);
        let (values, batch_size) =
            (pad_changes(values, size, dtype, 0), BATCH_LENGTH * element_size);
        planes.write_elements(BITMAP_FORMAT, bitmap, output);
        for (references, values) in references.chunks(batch_size).zip(values.chunks(batch_size)) {
            if dtype == FloatDtype::F32 {
                planes.write_elements(ElementFormat::for_integers(element_size), values, output);
            } else {
                let [references, values] = [references, values].map(bytemuck::cast_slice);
                self.split.write_residuals(planes, dtype, references, values, output);
            }
        }
    }

    /// Applies what [`Self::write_section`] wrote to `reference`, or without one to `section` itself.
    pub fn read_section(
        &mut self,
        (level, planes): (Level, &mut PlaneDecoder),
        dtype: FloatDtype,
        input: &mut Input<'_>,
        reference: Option<&[u8]>,
        section: &mut [u8],
    ) -> io::Result<()> {
        let element_size = dtype.get_size();
        let bitmap = self.bitmap.ensure_length(get_bitmap_size(section.len(), element_size));
        let [references, values] = [&mut self.references, &mut self.values]
            .map(|buffer| reserve_changes(buffer, section.len()));
        planes.read_elements(level, BITMAP_FORMAT, input, bitmap)?;
        let old = reference.unwrap_or(section);
        let size = call_for_dtype!(level, dtype, gather_changes(bitmap, old, references));
        let references = pad_changes(references, size, dtype, 0xff);
        let (residuals, batch_size) =
            (&mut values[..references.len()], BATCH_LENGTH * element_size);
        for (references, values) in
            references.chunks(batch_size).zip(residuals.chunks_mut(batch_size))
        {
            if dtype == FloatDtype::F32 {
                planes.read_elements(
                    level,
                    ElementFormat::for_integers(element_size),
                    input,
                    values,
                )?;
            } else {
                let (references, values) =
                    (bytemuck::cast_slice(references), bytemuck::cast_slice_mut(values));
                self.split.read_residuals((level, planes), dtype, references, input, values)?;
            }
        }
        dispatch!(level, _ => match dtype {
            FloatDtype::F32 => combine_elements(residuals, references, |residual: u32, reference| {
                residual.wrapping_add(1).add_reference(reference)
            }),
            _ => combine_elements(residuals, references, |residual: u16, reference| {
                residual.wrapping_add(1).add_reference(reference)
            }),
        });
        call_for_dtype!(level, dtype, scatter_changes(bitmap, values, reference, section));
        Ok(())
    }
}
