//! Finds a delta whose norm a pool's policy refuses, before its upload.

use std::io;

use mergemesh_codec::PayloadSource;
use mergemesh_types::{Norm, count_chunks, get_chunk_range};
use rayon::prelude::*;

/// The estimate reads one chunk in this many, so an ordinary push pays little for it.
const ESTIMATE_STRIDE: usize = 32;

fn sum_squares(delta: &dyn PayloadSource, stride: usize) -> io::Result<f64> {
    let layout = delta.get_layout();
    let sum_chunk = |buffer: &mut Vec<u8>, index| {
        let (range, bytes) =
            (get_chunk_range(layout.get_size(), index), delta.read_chunk(index, buffer)?);
        let sums = layout.find_overlaps(range.clone()).filter_map(|(tensor_index, overlap)| {
            let piece =
                (overlap.start - range.start) as usize..(overlap.end - range.start) as usize;
            Some(layout.get_tensors()[tensor_index].dtype.to_float()?.sum_squares(&bytes[piece]))
        });
        Ok(sums.sum::<f64>())
    };
    (0..count_chunks(layout.get_size()))
        .into_par_iter()
        .step_by(stride)
        .map_init(Vec::new, sum_chunk)
        .sum()
}

/// Returns the delta's norm if a sample suggests that it may exceed `limit`. The node checks the
/// norm of every upload in any case.
pub fn compute_suspect_norm(delta: &dyn PayloadSource, limit: Norm) -> io::Result<Option<Norm>> {
    let estimate =
        Norm::from_square_sum(sum_squares(delta, ESTIMATE_STRIDE)? * ESTIMATE_STRIDE as f64);
    (estimate > limit).then(|| sum_squares(delta, 1).map(Norm::from_square_sum)).transpose()
}
