//! The machine's rates, from which the floor of a merge follows. Each is the best of several
//! measurements, so that noise does not raise a floor.

use std::{fmt, hint::black_box, os::unix::fs::FileExt, path::Path, thread};

use anyhow::Result;
use fearless_simd::{Level, dispatch};
use mergemesh_harness::config::RecipeOptions;
use mergemesh_types::CHUNK_SIZE;

use super::measure_seconds;

/// Larger than the last-level cache.
const PROBE_SIZE: usize = 512 << 20;

fn measure_rate(size: usize, mut work: impl FnMut() -> Result<()>) -> Result<f64> {
    (0..5).try_fold(0.0, |best: f64, _| Ok(best.max(size as f64 / measure_seconds(&mut work)?.0)))
}

/// Returns the bytes per second that `thread_count` threads read from memory.
pub fn measure_memory_rate(thread_count: usize) -> Result<f64> {
    let words = vec![1u64; 2 * PROBE_SIZE / 8];
    let read_words = |words: &[u64]| {
        black_box(dispatch!(Level::new(), _ => words.iter().fold(0, |sum, word| sum ^ word)))
    };
    measure_rate(2 * PROBE_SIZE, || {
        thread::scope(|scope| {
            for part in black_box(&words).chunks(words.len().div_ceil(thread_count)) {
                scope.spawn(move || read_words(part));
            }
        });
        Ok(())
    })
}

/// Bytes per second on one thread.
pub struct MergeRates {
    page_cache_read: f64,
    page_cache_overwrite: f64,
    hash: f64,
    /// Reading memory and writing it back.
    update: f64,
}

impl MergeRates {
    pub fn measure(directory: &Path) -> Result<Self> {
        let (file, mut chunk) = (tempfile::tempfile_in(directory)?, vec![1; CHUNK_SIZE]);
        let offsets = || (0..PROBE_SIZE as u64).step_by(CHUNK_SIZE);
        let write_file = || Ok(offsets().try_for_each(|offset| file.write_all_at(&chunk, offset))?);
        let page_cache_overwrite = measure_rate(PROBE_SIZE, write_file)?;
        let read_file =
            || Ok(offsets().try_for_each(|offset| file.read_exact_at(&mut chunk, offset))?);
        let page_cache_read = measure_rate(PROBE_SIZE, read_file)?;
        let hash = measure_rate(100 * CHUNK_SIZE, || {
            (0..100).for_each(|_| _ = black_box(blake3::hash(black_box(&chunk))));
            Ok(())
        })?;
        let mut words = vec![1u64; PROBE_SIZE / 8];
        let update = measure_rate(PROBE_SIZE, || {
            dispatch!(Level::new(), _ => black_box(&mut words).iter_mut().for_each(|word| *word ^= 1));
            Ok(())
        })?;
        Ok(Self { page_cache_read, page_cache_overwrite, hash, update })
    }

    /// Returns the seconds to read and hash the set digest's input: an id and a weight for each member.
    pub fn compute_manifest_hash_time(&self, live_count: usize) -> f64 {
        36.0 * live_count as f64 * (1.0 / self.hash + 1.0 / self.page_cache_read)
    }

    /// Returns the seconds to read the base and one F32 delta of `size` bytes, update the
    /// accumulators, and hash and write the model. A new delta is also verified.
    pub fn compute_floor(&self, options: &RecipeOptions, size: usize, is_addition: bool) -> f64 {
        let percent =
            options.density.parse().map_or(100.0, |density: f64| (density * 100.0).round());
        let rotation_count =
            if percent < 100.0 { (100.0 / percent.min(100.0 - percent)).ceil() } else { 1.0 };
        let plane_count = match &*options.strategy {
            "ties" => 2.0,
            "dare_linear" => rotation_count,
            "dare_ties" => 2.0 * rotation_count,
            _ => 1.0,
        };
        let seconds_per_byte = 1.0 / self.page_cache_read + f64::from(is_addition) / self.hash;
        size as f64 * seconds_per_byte + self.compute_model_time(size, 2.0 * plane_count)
    }

    /// Returns the seconds to read the base of `size` bytes, update accumulators of `sums_ratio`
    /// times that, and hash and write the model.
    pub fn compute_model_time(&self, size: usize, sums_ratio: f64) -> f64 {
        let seconds_per_byte = 1.0 / self.page_cache_read
            + sums_ratio / self.update
            + 1.0 / self.hash
            + 1.0 / self.page_cache_overwrite;
        size as f64 * seconds_per_byte
    }
}

impl fmt::Display for MergeRates {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [read, overwrite, hash, update] =
            [self.page_cache_read, self.page_cache_overwrite, self.hash, self.update]
                .map(|rate| rate / 1e9);
        write!(
            formatter,
            "GB/s: read {read:.1}, overwrite {overwrite:.1}, hash {hash:.1}, update {update:.1}"
        )
    }
}
