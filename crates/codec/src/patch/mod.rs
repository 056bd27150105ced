//! A patch turns a byte range of one model into the same range of another.
//! `docs/reference/patches.md` defines every byte.
//!
//! Successive versions of a pool differ in a minority of their elements, and mostly by one unit in
//! the last place. A patch therefore has a list or a bitmap of the changed elements, and a residual for each.
//! Other bytes, which are the header and integers, hardly ever change and are stored literally.

mod ans;
mod bitmap;
mod list;
mod model;
mod section;
mod shuffles;

use std::{io, ops::Range};

use fearless_simd::Level;
use mergemesh_tensor::{FloatDtype, Layout};
use mergemesh_types::CHUNK_SIZE;
use twox_hash::XxHash3_64;

pub use self::model::{
    MAX_CHAIN_LENGTH, append_stored_frame, apply_model_patches, encode_model_patch,
};
use self::{
    list::{ListDecoder, ListEncoder},
    section::SectionCoder,
};
use crate::{
    Codec,
    entropy::EntropyEncoder,
    error::describe_malformed,
    fields::Input,
    planes::{PlaneDecoder, PlaneEncoder},
};

/// The size of the patch of an unchanged range, which has only the checksum.
pub const MIN_PATCH_SIZE: usize = size_of::<u64>();
/// No patch is larger, since a section that does not compress is stored literally.
pub const MAX_PATCH_SIZE: usize = CHUNK_SIZE + MIN_PATCH_SIZE + MAX_SECTION_COUNT * HEADER_SIZE;

/// A section starts with its kind, its offset and its size.
const HEADER_SIZE: usize = 1 + 2 * size_of::<u32>();
/// Tensors are ordered by dtype, so a range has at most 3 sections of floats, and bytes around them.
const MAX_SECTION_COUNT: usize = 7;

#[derive(Clone, Copy, Debug, PartialEq)]
enum SectionKind {
    Literal,
    Bitmap(FloatDtype),
    /// Clients of release `d9e2014f` refuse it.
    List(FloatDtype),
}

/// The kinds by their number in a patch.
const SECTION_KINDS: [SectionKind; 6] = [
    SectionKind::Literal,
    SectionKind::Bitmap(FloatDtype::BF16),
    SectionKind::Bitmap(FloatDtype::F16),
    SectionKind::Bitmap(FloatDtype::F32),
    SectionKind::List(FloatDtype::BF16),
    SectionKind::List(FloatDtype::F16),
];

/// The dtype of a range's floats, or `None` for other bytes.
type Section = (Option<FloatDtype>, Range<usize>);

/// Divides the `size` bytes at `offset` into runs of whole floats of one dtype, and other bytes.
fn list_sections(layout: &Layout, offset: u64, size: usize) -> Vec<Section> {
    let (mut sections, mut end) = (Vec::<Section>::new(), 0);
    for (tensor_index, overlap) in layout.find_overlaps(offset..offset + size as u64) {
        let Some(dtype) = layout.get_tensors()[tensor_index].dtype.to_float() else { continue };
        // Every tensor is aligned to its element size.
        let element_size = dtype.get_size() as u64;
        let start = overlap.start.next_multiple_of(element_size);
        let aligned_end = overlap.end - overlap.end % element_size;
        if start >= aligned_end {
            continue;
        }
        let (start, kind) = ((start - offset) as usize, Some(dtype));
        sections.extend((end < start).then_some((None, end..start)));
        end = (aligned_end - offset) as usize;
        match sections.last_mut() {
            Some((last_kind, range)) if *last_kind == kind => range.end = end,
            _ => sections.push((kind, start..end)),
        }
    }
    sections.extend((end < size).then_some((None, end..size)));
    sections
}

fn write_header(kind: SectionKind, range: Range<usize>, output: &mut Vec<u8>) {
    output.push(SECTION_KINDS.iter().position(|&other| other == kind).expect("it lists all") as u8);
    output.extend((range.start as u32).to_le_bytes());
    output.extend((range.len() as u32).to_le_bytes());
}

/// Returns the checksum that a patch with the result `bytes` starts with.
pub fn compute_patch_checksum(bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot(bytes)
}

/// Keeps its buffers between calls, which take up to 2 MiB.
pub struct PatchEncoder {
    planes: PlaneEncoder,
    sections: SectionCoder,
    lists: Option<ListEncoder>,
}

/// Its patches are for this build and for nodes of this wire version.
impl Default for PatchEncoder {
    fn default() -> Self {
        Self::with_level(Level::new())
    }
}

impl PatchEncoder {
    fn with_level(level: Level) -> Self {
        let planes = PlaneEncoder::new(level, EntropyEncoder::new(Codec::Huffman));
        Self { planes, sections: SectionCoder::default(), lists: Some(ListEncoder::default()) }
    }

    /// Returns an encoder without lists, whose patches every release can apply.
    fn for_clients() -> Self {
        Self { lists: None, ..Self::default() }
    }

    fn write_floats(
        &mut self,
        dtype: FloatDtype,
        range: Range<usize>,
        [reference, target]: [&[u8]; 2],
        output: &mut Vec<u8>,
    ) {
        if let Some(lists) = self.lists.as_mut().filter(|_| dtype != FloatDtype::F32) {
            let start = output.len();
            write_header(SectionKind::List(dtype), range.clone(), output);
            if lists.write_section(self.planes.level, dtype, [reference, target], output) {
                return;
            }
            output.truncate(start);
        }
        write_header(SectionKind::Bitmap(dtype), range, output);
        self.sections.write_section(&mut self.planes, dtype, reference, target, output);
    }

    /// Appends the patch from `reference` to `target`, which are the bytes at `offset` of two files.
    /// `layout` gives the dtypes there. It affects only the patch's size, never its result.
    ///
    /// # Panics
    ///
    /// If the sizes of `reference` and `target` differ, or exceed [`CHUNK_SIZE`].
    pub fn write_patch(
        &mut self,
        layout: &Layout,
        offset: u64,
        reference: &[u8],
        target: &[u8],
        output: &mut Vec<u8>,
    ) {
        assert!(reference.len() == target.len() && target.len() <= CHUNK_SIZE);
        output.extend(compute_patch_checksum(target).to_le_bytes());
        for (kind, range) in list_sections(layout, offset, target.len()) {
            let (reference, target) = (&reference[range.clone()], &target[range.clone()]);
            if reference == target {
                continue;
            }
            let start = output.len();
            if let Some(dtype) = kind {
                self.write_floats(dtype, range.clone(), [reference, target], output);
            }
            if kind.is_none() || output.len() - start > HEADER_SIZE + target.len() {
                let is_equal = |(old, new): &(&u8, &u8)| old == new;
                let first = reference.iter().zip(target).take_while(is_equal).count();
                let end =
                    target.len() - reference.iter().zip(target).rev().take_while(is_equal).count();
                output.truncate(start);
                write_header(SectionKind::Literal, range.start + first..range.start + end, output);
                output.extend_from_slice(&target[first..end]);
            }
        }
    }
}

/// Keeps its buffers between calls, which take up to 2 MiB whatever the patch contains.
pub struct PatchDecoder {
    level: Level,
    planes: PlaneDecoder,
    sections: SectionCoder,
    lists: ListDecoder,
}

impl Default for PatchDecoder {
    fn default() -> Self {
        Self::with_level(Level::new())
    }
}

impl PatchDecoder {
    fn with_level(level: Level) -> Self {
        Self {
            level,
            planes: PlaneDecoder::default(),
            sections: SectionCoder::default(),
            lists: ListDecoder::default(),
        }
    }

    /// Turns the reference in `bytes` into the patch's target. A damaged patch or another reference
    /// gives [`io::ErrorKind::InvalidData`], and leaves `bytes` unspecified.
    ///
    /// The checksum detects accidents only, so compare the result with a cryptographic hash too.
    pub fn apply_patch(&mut self, patch: &[u8], bytes: &mut [u8]) -> io::Result<()> {
        self.decode_patch(patch, None, bytes).map(drop)
    }

    /// Like [`Self::apply_patch`] for a copy of `reference`, in one pass. Returns the checksum.
    ///
    /// # Panics
    ///
    /// If the sizes of `reference` and `target` differ.
    pub fn write_target(
        &mut self,
        patch: &[u8],
        reference: &[u8],
        target: &mut [u8],
    ) -> io::Result<u64> {
        assert_eq!(reference.len(), target.len());
        self.decode_patch(patch, Some(reference), target)
    }

    /// Without `reference`, `bytes` has its content.
    fn decode_patch(
        &mut self,
        patch: &[u8],
        reference: Option<&[u8]>,
        bytes: &mut [u8],
    ) -> io::Result<u64> {
        let copy_unchanged = |bytes: &mut [u8], range: Range<usize>| {
            reference.inspect(|old| bytes[range.clone()].copy_from_slice(&old[range]));
        };
        let (mut input, mut end) = (Input(patch), 0);
        let (checksum, range_size) = (u64::from_le_bytes(input.read_array()?), bytes.len());
        for _ in 0..MAX_SECTION_COUNT {
            if input.0.is_empty() {
                break;
            }
            let [number] = input.read_array()?;
            let kind = *SECTION_KINDS
                .get(usize::from(number))
                .ok_or_else(|| describe_malformed(format!("section kind {number} is unknown")))?;
            let mut read_value =
                || input.read_array().map(|value| u32::from_le_bytes(value) as usize);
            let (start, size) = (read_value()?, read_value()?);
            if start < end || start + size > range_size.min(CHUNK_SIZE) {
                return Err(describe_malformed(format!(
                    "a section of {size} bytes at offset {start} lies outside {end}..{range_size}"
                )));
            }
            copy_unchanged(bytes, end..start);
            end = start + size;
            let old = reference.map(|old| &old[start..end]);
            let (planes, section) = ((self.level, &mut self.planes), &mut bytes[start..end]);
            match kind {
                SectionKind::List(dtype) => {
                    old.inspect(|old| section.copy_from_slice(old));
                    self.lists.read_section(self.level, dtype, &mut input, section)?
                }
                SectionKind::Bitmap(dtype) => {
                    self.sections.read_section(planes, dtype, &mut input, old, section)?
                }
                SectionKind::Literal => section.copy_from_slice(input.read_bytes(size)?),
            }
        }
        copy_unchanged(bytes, end..range_size);
        if !input.0.is_empty() {
            return Err(describe_malformed(format!("it has over {MAX_SECTION_COUNT} sections")));
        } else if compute_patch_checksum(bytes) != checksum {
            return Err(describe_malformed("the patched bytes do not match the patch's checksum"));
        }
        Ok(checksum)
    }
}

#[cfg(test)]
mod tests;
