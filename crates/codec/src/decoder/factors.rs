//! Expands any range of a tensor that is stored as its factors.
//!
//! A merge reads a small range of each of many adapters in turn, and may open an adapter again for
//! each range. So a read decodes only the rows of the left factor that it needs, and all decoders
//! share bounded caches of decoded parts. If a right factor has no room there, the read streams it.

use std::{
    io,
    ops::Range,
    sync::{Arc, Weak},
};

use mergemesh_types::MemoryShare;
use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};

use super::{Decoder, right_factors::RightFactorCache, with_scratch};
use crate::{
    Container, FRAME_LENGTH, container::Section, error::describe_malformed, frame::Frame,
    low_rank::RightFactor,
};

const FRAME_SIZE: usize = FRAME_LENGTH as usize * size_of::<f32>();
/// The elements of one pass, whose sums take 512 KiB if the right factor is streamed.
const MAX_STREAMED_COUNT: usize = 1 << 16;

/// The address of a container, the index of a tensor, and the index of a frame.
type FrameKey = (usize, usize, usize);

struct LeftFrame {
    values: Vec<f32>,
    /// Keeps the address in the key from being given to another container.
    _container: Weak<Container>,
}

#[derive(Clone, Default)]
struct FrameWeighter;

impl Weighter<FrameKey, Arc<LeftFrame>> for FrameWeighter {
    fn weight(&self, _: &FrameKey, frame: &Arc<LeftFrame>) -> u64 {
        // The minimum bounds the count of entries too.
        size_of_val(&*frame.values).max(FRAME_SIZE / 16) as u64
    }
}

type FrameCache = Cache<FrameKey, Arc<LeftFrame>, FrameWeighter>;

fn create_cache(capacity: usize) -> FrameCache {
    let mut options = OptionsBuilder::new();
    // With several shards, an entry would have to fit in a fraction of the capacity.
    options.shards(1).weight_capacity(capacity as u64);
    let options = options.estimated_items_capacity(4 * capacity / FRAME_SIZE).build();
    let options = options.expect("both capacities are set");
    Cache::with_options(options, FrameWeighter, Default::default(), Default::default())
}

pub(super) struct FactorParts {
    right_factors: Mutex<RightFactorCache>,
    left_frames: FrameCache,
}

impl FactorParts {
    /// Returns the cache of the open decoders. Its memory is freed when the last one is dropped.
    pub fn open_shared() -> Arc<Self> {
        static SHARED: Mutex<Weak<FactorParts>> = Mutex::new(Weak::new());
        let mut shared = SHARED.lock();
        let parts = shared.upgrade().unwrap_or_else(|| {
            Arc::new(Self {
                right_factors: Mutex::default(),
                left_frames: create_cache(MemoryShare::LEFT_FACTORS.get_size()),
            })
        });
        *shared = Arc::downgrade(&parts);
        parts
    }
}

/// A tensor whose section has the left factor's values, and then the right one's.
pub(super) struct FactorTensor<'a> {
    pub decoder: &'a Decoder,
    pub tensor_index: usize,
    pub section: &'a Section,
    pub rank: usize,
    pub scale: f64,
}

impl FactorTensor<'_> {
    /// Fills `output` with the product's elements from index `start` on.
    pub fn expand_elements(&self, start: u64, output: &mut [u8]) -> io::Result<()> {
        let (container, column_count) = (&self.decoder.container, self.count_columns());
        let memory_size = RightFactor::compute_memory_size(column_count as usize, self.rank);
        let cache = &self.decoder.factor_parts.right_factors;
        let Some(entry) = cache.lock().reserve_entry(container, self.tensor_index, memory_size)
        else {
            let pieces = output.as_chunks_mut().0.chunks_mut(MAX_STREAMED_COUNT);
            let mut pieces = (start..).step_by(MAX_STREAMED_COUNT).zip(pieces);
            return pieces.try_for_each(|(start, piece)| self.stream_product(start, piece));
        };
        let left = self.read_left_rows(start..start + (output.len() / size_of::<f32>()) as u64)?;
        entry.read_factor(
            || self.load_right_factor(),
            |right| right.expand_range(self.decoder.level, &left, start % column_count, output),
        )
    }

    fn count_columns(&self) -> u64 {
        let tensor = &self.decoder.get_layout().get_tensors()[self.tensor_index];
        tensor.count_elements() / tensor.shape[0]
    }

    /// Returns the index in the section of the first value in `row` of the right factor.
    fn find_right_row(&self, row: usize) -> u64 {
        self.section.grid.element_count - (self.rank - row) as u64 * self.count_columns()
    }

    /// Returns the rows of the left factor that the product's `elements` need.
    fn read_left_rows(&self, elements: Range<u64>) -> io::Result<Vec<f32>> {
        let (container, column_count) = (&self.decoder.container, self.count_columns());
        let rows = elements.start / column_count..elements.end.div_ceil(column_count);
        let (rank, mut left) = (self.rank as u64, Vec::new());
        for (index, used) in self.iter_frames(rows.start * rank..rows.end * rank) {
            let key = (Arc::as_ptr(container).addr(), self.tensor_index, index);
            let frame = self.decoder.factor_parts.left_frames.get_or_insert_with(&key, || {
                let values = self.decode_values(index)?;
                io::Result::Ok(Arc::new(LeftFrame {
                    values,
                    _container: Arc::downgrade(container),
                }))
            })?;
            left.extend_from_slice(&frame.values[used]);
        }
        Ok(left)
    }

    fn load_right_factor(&self) -> io::Result<RightFactor> {
        let column_count = self.count_columns() as usize;
        let (mut right, mut start) =
            (RightFactor::create_zeroed(column_count, self.rank, self.scale), 0);
        for (index, used) in
            self.iter_frames(self.find_right_row(0)..self.find_right_row(self.rank))
        {
            right.set_values(start, &self.decode_values(index)?[used.clone()]);
            start += used.len();
        }
        Ok(right)
    }

    /// Computes the elements from index `start` on, with one frame of the right factor at a time. Each
    /// sum has the terms and the order of [`RightFactor::expand_range`], and so the same bits.
    fn stream_product(&self, start: u64, output: &mut [[u8; 4]]) -> io::Result<()> {
        let left = self.read_left_rows(start..start + output.len() as u64)?;
        let width = self.count_columns() as usize;
        // These indexes count from the start of the first row.
        let start = start as usize % width;
        let end = start + output.len();
        let column_ranges = match output.len() < width {
            true => [0..end.saturating_sub(width), start..end.min(width)],
            false => [0..0, 0..width],
        };
        let (mut sums, mut frame_index, mut frame) = (vec![0f64; output.len()], None, Vec::new());
        for rank_index in 0..self.rank {
            let offset = self.find_right_row(rank_index);
            for Range { start: mut column, end: end_column } in column_ranges.clone() {
                for (index, used) in
                    self.iter_frames(offset + column as u64..offset + end_column as u64)
                {
                    if frame_index.replace(index) != Some(index) {
                        frame = self.decode_values(index)?;
                    }
                    let values = &frame[used];
                    for (row, left_row) in left.chunks(self.rank).enumerate() {
                        let (first, factor) =
                            (row * width + column, f64::from(left_row[rank_index]));
                        let targets =
                            sums.get_mut(first.saturating_sub(start)..).unwrap_or_default();
                        let values = values.get(start.saturating_sub(first)..).unwrap_or_default();
                        targets
                            .iter_mut()
                            .zip(values)
                            .for_each(|(sum, &value)| *sum += factor * f64::from(value));
                    }
                    column += values.len();
                }
            }
        }
        for (element, sum) in output.iter_mut().zip(sums) {
            *element = ((sum * self.scale) as f32).to_le_bytes();
        }
        Ok(())
    }

    /// Returns the index of each frame that has some of `values`, and their range in that frame.
    fn iter_frames(&self, values: Range<u64>) -> impl Iterator<Item = (usize, Range<usize>)> {
        let grid = &self.section.grid;
        (grid.find_frame(values.start)..grid.count_frames()).map_while(move |index| {
            let frame = grid.get_elements(index);
            let (start, end) = (values.start.max(frame.start), values.end.min(frame.end));
            (start < end)
                .then(|| (index, (start - frame.start) as usize..(end - frame.start) as usize))
        })
    }

    fn decode_values(&self, frame_index: usize) -> io::Result<Vec<f32>> {
        let Self { decoder, tensor_index, section, .. } = *self;
        let tensor = &decoder.get_layout().get_tensors()[tensor_index];
        let elements = section.grid.get_elements(frame_index);
        let mut values = vec![0f32; (elements.end - elements.start) as usize];
        let frame = Frame { tensor_index, dtype: tensor.dtype, elements, base: None };
        let (range, output) =
            (section.get_frame_range(frame_index), bytemuck::cast_slice_mut(&mut values));
        with_scratch(|scratch, _| decoder.decode_frame(&frame, range, scratch, output))?;
        if let Some(value) = values.iter().find(|value| !value.is_finite()) {
            let cause =
                format!("a factor of tensor {:?} holds {value}; it must be finite", tensor.name);
            return Err(describe_malformed(cause));
        }
        Ok(values)
    }
}
