//! Says what each tensor's frames hold, and where they are.

use std::{io, ops::Range, sync::Arc};

use mergemesh_tensor::{Dtype, Tensor};
use serde::{Deserialize, Serialize};

use super::Version;
use crate::{
    FRAME_LENGTH, Header,
    error::{add_context, describe_malformed},
    frame::{Dependency, FRAME_HEADER_SIZE, FrameGrid},
    low_rank::{MAX_FACTOR_COUNT, MAX_RANK, count_factor_elements},
};

/// Before a tensor's first frame: its index, the rank or 0, the phase, and the scale.
pub(super) const SECTION_PREFIX_SIZE: u64 = 16;
/// Before each frame: its size, as a `u32` in container 2 and as a shorter varint in container 3.
pub(super) const MAX_FRAME_PREFIX_SIZE: u64 = 4;

impl Version {
    pub(super) fn get_frame_prefix_size(self, frame_size: u32) -> u64 {
        match self {
            Self::V1 => 0,
            Self::V2 => MAX_FRAME_PREFIX_SIZE,
            Self::V3 => u64::from((frame_size | 1).ilog2() / 7 + 1),
        }
    }
}

/// What the frames of one tensor hold.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Content {
    /// The tensor's elements. The first frame is shorter by `phase`.
    Elements { phase: u16 },
    /// The F32 elements of the left factor, then those of the right one.
    Factors { rank: u32, scale: f64 },
}

/// Compares bits, since the scales 0 and -0 give different elements.
impl PartialEq for Content {
    fn eq(&self, other: &Self) -> bool {
        self.create_prefix(0) == other.create_prefix(0)
    }
}

impl Content {
    /// A valid rank fits 16 bits.
    pub(super) fn create_prefix(self, tensor_index: u32) -> Vec<u8> {
        let (rank, phase, scale) = match self {
            Self::Elements { phase } => (0, phase, 0.0),
            Self::Factors { rank, scale } => (rank as u16, 0, scale),
        };
        let fields: [&[u8]; _] = [
            &tensor_index.to_le_bytes(),
            &rank.to_le_bytes(),
            &phase.to_le_bytes(),
            &scale.to_le_bytes(),
        ];
        fields.concat()
    }

    /// Reverses [`Self::create_prefix`].
    pub(super) fn parse_prefix(prefix: [u8; SECTION_PREFIX_SIZE as usize]) -> (u32, Self) {
        let [rank, phase] = [2, 3].map(|index| u16::from_le_bytes(prefix.as_chunks().0[index]));
        let scale = f64::from_le_bytes(prefix.as_chunks().0[1]);
        let content = match rank {
            0 => Self::Elements { phase },
            _ => Self::Factors { rank: rank.into(), scale },
        };
        (u32::from_le_bytes(prefix.as_chunks().0[0]), content)
    }

    pub fn create_grid(self, tensor: &Tensor) -> io::Result<FrameGrid> {
        match self {
            Self::Elements { phase } if u64::from(phase) < FRAME_LENGTH => {
                Ok(FrameGrid { element_count: tensor.count_elements(), phase: phase.into() })
            }
            Self::Elements { phase } => {
                Err(describe_malformed(format!("phase {phase} is not below {FRAME_LENGTH}")))
            }
            Self::Factors { scale, .. } if !scale.is_finite() => {
                Err(describe_malformed(format!("the scale of its factors is {scale}")))
            }
            Self::Factors { rank, .. } => match count_factor_elements(tensor, rank as usize) {
                Some(element_count) => Ok(FrameGrid { element_count, phase: 0 }),
                None => Err(describe_malformed(format!(
                    "rank {rank} is invalid for {} of shape {:?}: factors need an {} matrix with \
                     more elements than they have, a rank from 1 to {MAX_RANK}, and at most \
                     {MAX_FACTOR_COUNT} elements",
                    tensor.dtype,
                    tensor.shape,
                    Dtype::F32
                ))),
            },
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct IndexEntry {
    pub tensor_index: u32,
    pub content: Content,
    pub frame_sizes: Vec<u32>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Index {
    pub dependency: Dependency,
    /// One for each tensor that has elements, in the order of their frames.
    pub entries: Vec<IndexEntry>,
}

/// The frames of one tensor.
#[derive(Debug, PartialEq)]
pub(crate) struct Section {
    pub content: Content,
    pub grid: FrameGrid,
    /// Where the prefix of each frame starts, and the last frame ends.
    offsets: Vec<u64>,
    version: Version,
}

impl Section {
    pub(super) fn new(
        entry: &IndexEntry,
        tensor: &Tensor,
        start: u64,
        version: Version,
    ) -> io::Result<Self> {
        let (content, grid) = (entry.content, entry.content.create_grid(tensor)?);
        let (count, expected_count) = (entry.frame_sizes.len(), grid.count_frames());
        if count != expected_count {
            return Err(describe_malformed(format!("it has {count} frames, not {expected_count}")));
        }
        let section_prefix_size = if version == Version::V1 { 0 } else { SECTION_PREFIX_SIZE };
        let min_size = if version == Version::V3 { 0 } else { FRAME_HEADER_SIZE as u64 };
        let mut offsets = vec![start + section_prefix_size];
        for (index, &size) in entry.frame_sizes.iter().enumerate() {
            let elements = grid.get_elements(index);
            let raw_size = (elements.end - elements.start) * tensor.dtype.get_size() as u64;
            let sizes = min_size..=FRAME_HEADER_SIZE as u64 + raw_size;
            if !sizes.contains(&size.into()) {
                let cause = format!("frame {index} has {size} bytes; the range is {sizes:?}");
                return Err(describe_malformed(cause));
            }
            offsets.push(offsets[index] + version.get_frame_prefix_size(size) + u64::from(size));
        }
        Ok(Self { content, grid, offsets, version })
    }

    pub fn get_frame_range(&self, frame_index: usize) -> Range<u64> {
        let (start, end) = (self.offsets[frame_index], self.offsets[frame_index + 1]);
        let is_prefix_size =
            |&size: &u64| self.version.get_frame_prefix_size((end - start - size) as u32) == size;
        let prefix_size = (0..=MAX_FRAME_PREFIX_SIZE).find(is_prefix_size);
        start + prefix_size.expect("the offsets include a prefix")..end
    }

    /// Returns the offset after the last frame.
    pub fn get_end(&self) -> u64 {
        self.offsets[self.offsets.len() - 1]
    }
}

/// Fails unless `entries` describe each tensor of `layout` once, and exactly the bytes of `frames`.
pub(super) fn create_sections(
    Header { layout, version, .. }: &Header,
    entries: &[IndexEntry],
    frames: Range<u64>,
) -> io::Result<Vec<Option<Arc<Section>>>> {
    let (tensors, mut offset) = (layout.get_tensors(), frames.start);
    let mut sections: Vec<Option<Arc<Section>>> = tensors.iter().map(|_| None).collect();
    for entry in entries {
        let index = entry.tensor_index as usize;
        let tensor =
            tensors.get(index).filter(|t| !t.range.is_empty() && sections[index].is_none());
        let tensor = tensor.ok_or_else(|| {
            describe_malformed(format!("tensor {index} of its index is unknown, empty or repeated"))
        })?;
        let section = Section::new(entry, tensor, offset, *version)
            .map_err(|error| add_context(error, &format!("tensor {:?}", tensor.name)))?;
        offset = section.get_end();
        sections[index] = Some(Arc::new(section));
    }
    let mut pairs = tensors.iter().zip(&sections);
    if let Some((tensor, _)) = pairs.find(|(t, section)| !t.range.is_empty() && section.is_none()) {
        return Err(describe_malformed(format!("its index lacks tensor {:?}", tensor.name)));
    }
    if offset != frames.end {
        let cause =
            format!("its frames end at offset {}, and by its index at {offset}", frames.end);
        return Err(describe_malformed(cause));
    }
    Ok(sections)
}
