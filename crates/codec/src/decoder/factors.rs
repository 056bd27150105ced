//! Expands any range of a tensor that is stored as its factors.
//!
//! A merge reads a small range of each of many adapters in turn, and may open an adapter again for
//! each range. So a read decodes only the rows of the left factor that it needs, and all decoders
//! share one bounded cache of decoded parts.

use std::{
    io,
    ops::Range,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};

use super::{Decoder, with_scratch};
use crate::{
    Container, FRAME_LENGTH, container::Section, error::describe_malformed, frame::Frame,
    low_rank::RightFactor,
};

/// Holds the largest right factor, or those of 128 adapters of rank 64 with 2,048 columns.
/// A merge of more adapters reads many tiles of each in turn, so it does not depend on this size.
const RIGHT_FACTOR_CACHE_SIZE: usize = 96 << 20;
/// Holds the current frame of 256 reads.
const FRAME_CACHE_SIZE: usize = 16 << 20;
const FRAME_SIZE: usize = FRAME_LENGTH as usize * size_of::<f32>();

/// The address of a container, the index of a tensor, and the index of a frame or 0.
type PartKey = (usize, usize, usize);

struct Part<T> {
    value: T,
    memory_size: usize,
    /// Keeps the address in the key from being given to another container.
    _container: Weak<Container>,
}

#[derive(Clone, Default)]
struct PartWeighter;

impl<T> Weighter<PartKey, Arc<Part<T>>> for PartWeighter {
    fn weight(&self, _: &PartKey, part: &Arc<Part<T>>) -> u64 {
        // The minimum bounds the count of entries too.
        part.memory_size.max(FRAME_SIZE / 16) as u64
    }
}

type PartCache<T> = Cache<PartKey, Arc<Part<T>>, PartWeighter>;

fn create_cache<T>(capacity: usize) -> PartCache<T> {
    let mut options = OptionsBuilder::new();
    // With several shards, an entry would have to fit in a fraction of the capacity.
    options.shards(1).weight_capacity(capacity as u64);
    let options = options.estimated_items_capacity(4 * capacity / FRAME_SIZE).build();
    let options = options.expect("both capacities are set");
    Cache::with_options(options, PartWeighter, Default::default(), Default::default())
}

pub(super) struct FactorParts {
    right_factors: PartCache<RightFactor>,
    left_frames: PartCache<Vec<f32>>,
}

impl FactorParts {
    /// Returns the cache of the open decoders. Its memory is freed when the last one is dropped.
    pub fn open_shared() -> Arc<Self> {
        static SHARED: Mutex<Weak<FactorParts>> = Mutex::new(Weak::new());
        let mut shared = SHARED.lock();
        let parts = shared.upgrade().unwrap_or_else(|| {
            Arc::new(Self {
                right_factors: create_cache(RIGHT_FACTOR_CACHE_SIZE),
                left_frames: create_cache(FRAME_CACHE_SIZE),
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
        let tensor = &self.decoder.get_layout().get_tensors()[self.tensor_index];
        let (row_count, rank) = (tensor.shape[0], self.rank as u64);
        let column_count = tensor.count_elements() / row_count;
        let FactorParts { right_factors, left_frames } = &*self.decoder.factor_parts;

        let right = right_factors.get_or_insert_with(&self.create_key(0), || {
            let mut values = Vec::new();
            for (index, used) in self.iter_frames(row_count * rank..self.section.grid.element_count)
            {
                values.extend_from_slice(&self.decode_values(index)?[used]);
            }
            let right = RightFactor::new(&values, self.rank, self.scale);
            io::Result::Ok(self.create_part(right.get_memory_size(), right))
        })?;

        let end = start + (output.len() / size_of::<f32>()) as u64;
        let (rows, mut left) = (start / column_count..end.div_ceil(column_count), Vec::new());
        for (index, used) in self.iter_frames(rows.start * rank..rows.end * rank) {
            let frame = left_frames.get_or_insert_with(&self.create_key(index), || {
                let values = self.decode_values(index)?;
                io::Result::Ok(self.create_part(size_of_val(&*values), values))
            })?;
            left.extend_from_slice(&frame.value[used]);
        }
        right.value.expand_range(self.decoder.level, &left, start % column_count, output);
        Ok(())
    }

    fn create_key(&self, frame_index: usize) -> PartKey {
        (Arc::as_ptr(&self.decoder.container).addr(), self.tensor_index, frame_index)
    }

    fn create_part<T>(&self, memory_size: usize, value: T) -> Arc<Part<T>> {
        Arc::new(Part { value, memory_size, _container: Arc::downgrade(&self.decoder.container) })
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
