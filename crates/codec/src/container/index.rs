//! Says what each tensor's frames hold, and where they are.

use std::{io, ops::Range};

use mergemesh_tensor::{Dtype, Layout, Tensor};
use serde::{Deserialize, Serialize};

use crate::{
    FRAME_LENGTH,
    error::{add_context, describe_malformed},
    frame::{FRAME_HEADER_SIZE, FrameGrid},
    low_rank::{MAX_FACTOR_COUNT, MAX_RANK, count_factor_elements},
};

/// What the frames of one tensor hold.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Content {
    /// The tensor's elements. The first frame is shorter by `phase`.
    Elements { phase: u16 },
    /// The F32 elements of the left factor, then those of the right one.
    Factors { rank: u32, scale: f64 },
}

impl Content {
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
    pub needs_base: bool,
    /// One for each tensor that has elements, in the order of their frames.
    pub entries: Vec<IndexEntry>,
}

/// The frames of one tensor.
#[derive(Debug)]
pub(crate) struct Section {
    pub content: Content,
    pub grid: FrameGrid,
    /// Where each frame starts, and the last one ends.
    offsets: Vec<u64>,
}

impl Section {
    fn new(entry: &IndexEntry, tensor: &Tensor, start: u64) -> io::Result<Self> {
        let (content, grid) = (entry.content, entry.content.create_grid(tensor)?);
        let (count, expected_count) = (entry.frame_sizes.len(), grid.count_frames());
        if count != expected_count {
            return Err(describe_malformed(format!("it has {count} frames, not {expected_count}")));
        }
        let mut offsets = vec![start];
        for (index, &size) in entry.frame_sizes.iter().enumerate() {
            let (elements, min_size) = (grid.get_elements(index), FRAME_HEADER_SIZE as u64);
            let sizes = min_size
                ..=min_size + (elements.end - elements.start) * tensor.dtype.get_size() as u64;
            if !sizes.contains(&size.into()) {
                let cause = format!("frame {index} has {size} bytes; the range is {sizes:?}");
                return Err(describe_malformed(cause));
            }
            offsets.push(offsets[index] + u64::from(size));
        }
        Ok(Self { content, grid, offsets })
    }

    pub fn get_frame_range(&self, frame_index: usize) -> Range<u64> {
        self.offsets[frame_index]..self.offsets[frame_index + 1]
    }
}

/// Fails unless `entries` describe each tensor of `layout` once, and exactly the bytes of `frames`.
pub(super) fn create_sections(
    layout: &Layout,
    entries: &[IndexEntry],
    frames: Range<u64>,
) -> io::Result<Vec<Option<Section>>> {
    let (tensors, mut offset) = (layout.get_tensors(), frames.start);
    let mut sections: Vec<Option<Section>> = tensors.iter().map(|_| None).collect();
    for entry in entries {
        let index = entry.tensor_index as usize;
        let tensor =
            tensors.get(index).filter(|t| !t.range.is_empty() && sections[index].is_none());
        let tensor = tensor.ok_or_else(|| {
            describe_malformed(format!("tensor {index} of its index is unknown, empty or repeated"))
        })?;
        let section = Section::new(entry, tensor, offset)
            .map_err(|error| add_context(error, &format!("tensor {:?}", tensor.name)))?;
        offset = section.offsets[section.offsets.len() - 1];
        sections[index] = Some(section);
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
