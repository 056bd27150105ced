//! Finds what a merge needs to know about a delta in one pass over its elements, on any threads and
//! in any order. The pass can thus be the one that verifies the payload.
//!
//! A small tensor is kept until it is complete. For a large one, a sample gives two magnitudes that
//! almost surely bracket its threshold, and only the values between them are kept.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, AtomicUsize, Ordering},
    },
};

use fearless_simd::{Level, dispatch};
use mergemesh_tensor::FloatDtype;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    CancellationFlag, Tuning,
    bracket::{Bracket, Sample},
    kernels::{decode_values, find_max_magnitude},
    trim::{Scan, Trim},
};
use crate::{AlignedBuffer, Density, ElementRange, PayloadReader, PayloadTensor, plan::count_kept};

/// Above this size, sampling a tensor costs less than copying it.
const MAX_BUFFERED_SIZE: u64 = 1 << 20;
/// 64 MiB. A tensor with more values inside its bracket is read again for each step of its trim.
const MAX_CANDIDATE_COUNT: usize = 1 << 24;

/// The result of a delta's scan, which a node can store beside the file that was scanned.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ScanSummary {
    /// For [`PayloadReader::read_elements`].
    pub(super) checksums: Vec<u64>,
    pub(super) max_magnitude: f32,
    /// The density of `trims`, in percent.
    pub(super) trim_percent: Option<u8>,
    /// One for each float tensor that has elements, in data order.
    pub(super) trims: Vec<Trim>,
}

/// A float tensor of the payload that `reader` reads.
#[derive(Clone, Copy)]
pub struct TensorReader<'a> {
    pub reader: &'a dyn PayloadReader,
    pub tensor: &'a PayloadTensor,
    pub dtype: FloatDtype,
    pub cancellation: &'a CancellationFlag,
}

impl TensorReader<'_> {
    /// Passes the verified values of `elements` to `visit`, in order.
    pub(super) fn visit_values(
        self,
        elements: Range<u64>,
        checksums: &[u64],
        visit: &mut dyn FnMut(&[f32]),
    ) -> io::Result<()> {
        let Self { reader, tensor, dtype, cancellation } = self;
        let (mut buffer, mut decoded) = (AlignedBuffer::default(), Vec::new());
        let step = mergemesh_types::CHUNK_SIZE / tensor.element_size;
        for start in elements.clone().step_by(step) {
            cancellation.ensure_not_cancelled().map_err(io::Error::other)?;
            let elements = start..elements.end.min(start + step as u64);
            let ranges = [ElementRange { tensor, elements }];
            let bytes = reader.read_elements(&ranges, checksums, &mut buffer)?;
            visit(decode_values(dtype, bytes, &mut decoded));
        }
        Ok(())
    }

    /// The sample is only a guess, so the pass reports a failure to read it.
    fn estimate_bracket(self, level: Level, kept_count: u64) -> Bracket {
        let mut sample = Sample::default();
        let add_group = &mut |bytes: &[u8]| sample.add_group(self.dtype, bytes);
        let _ = self.reader.read_sample(self.tensor, add_group);
        sample.estimate_bracket(level, kept_count as f64 / self.tensor.element_count as f64)
    }
}

/// The state of a tensor of which some pieces have been passed. Both maps are by first element.
#[derive(Default)]
struct Search {
    /// The bounds of a large tensor, without any count.
    bounds: OnceLock<Bracket>,
    brackets: Mutex<BTreeMap<u64, Bracket>>,
    candidate_count: AtomicUsize,
    /// The pieces of a small tensor.
    values: Mutex<BTreeMap<u64, Vec<f32>>>,
    element_count: AtomicUsize,
}

/// Takes each element of a delta's float tensors once.
pub struct Summarizer {
    level: Level,
    density: Option<Density>,
    max_buffered_size: u64,
    max_magnitude: AtomicU32,
    /// Both are by tensor index.
    searches: Mutex<BTreeMap<usize, Arc<Search>>>,
    trims: Mutex<BTreeMap<usize, Trim>>,
}

impl Summarizer {
    /// With a `density`, it selects the trims of `ties`.
    pub fn new(density: Option<Density>, tuning: &Tuning) -> Self {
        let (max_magnitude, searches, trims) = Default::default();
        let max_buffered_size = tuning.max_buffered_tensor_size.unwrap_or(MAX_BUFFERED_SIZE);
        let level = tuning.simd_level;
        Self { level, density, max_buffered_size, max_magnitude, searches, trims }
    }

    /// Adds `bytes`, the tensor's elements from `first_index` on, and returns their largest
    /// magnitude. It may read any part of the tensor. `decoded` is only a buffer.
    pub fn add_elements(
        &self,
        input: TensorReader<'_>,
        first_index: u64,
        bytes: &[u8],
        decoded: &mut Vec<f32>,
    ) -> io::Result<f32> {
        let mut magnitude = None;
        if let Some(density) = self.density {
            let values = if bytes.as_ptr().cast::<f32>().is_aligned() {
                decode_values(input.dtype, bytes, decoded)
            } else {
                decoded.clear();
                input.dtype.decode_elements(bytes, decoded);
                decoded
            };
            let kept_count = count_kept(density, input.tensor.element_count);
            if let Some(trim) =
                self.add_values(input, kept_count, first_index, values, &mut magnitude)?
            {
                self.trims.lock().insert(input.tensor.index, trim);
            }
        }
        let magnitude = magnitude
            .unwrap_or_else(|| dispatch!(self.level, _ => find_max_magnitude(input.dtype, bytes)));
        self.max_magnitude.fetch_max(magnitude, Ordering::Relaxed);
        Ok(f32::from_bits(magnitude))
    }

    /// Returns the tensor's trim if `values` are its last missing ones. It sets `max_magnitude` if it
    /// finds that on the way.
    fn add_values(
        &self,
        input: TensorReader<'_>,
        kept_count: u64,
        first_index: u64,
        values: &[f32],
        max_magnitude: &mut Option<u32>,
    ) -> io::Result<Option<Trim>> {
        let (level, tensor, length) = (self.level, input.tensor, input.tensor.element_count);
        let select_trim = |scan: &mut Scan<'_, io::Error>| {
            Trim::select(level, length, kept_count, scan).map(Some)
        };
        let is_small = tensor.get_size() <= self.max_buffered_size;
        if is_small && values.len() as u64 == length {
            return select_trim(&mut |visit| {
                visit(values);
                Ok(())
            });
        }
        let search = self.searches.lock().entry(tensor.index).or_default().clone();
        if is_small {
            let values = values.to_vec();
            search.values.lock().insert(first_index, values);
        } else if search.candidate_count.load(Ordering::Relaxed) <= MAX_CANDIDATE_COUNT {
            let bounds = search.bounds.get_or_init(|| input.estimate_bracket(level, kept_count));
            let bracket = bounds.count_values(level, values);
            *max_magnitude = Some(bracket.get_max_magnitude());
            search.candidate_count.fetch_add(bracket.count_candidates(), Ordering::Relaxed);
            search.brackets.lock().insert(first_index, bracket);
        }
        let count = search.element_count.fetch_add(values.len(), Ordering::AcqRel) + values.len();
        if (count as u64) < length {
            return Ok(None);
        }
        self.searches.lock().remove(&tensor.index);
        if is_small {
            let pieces = search.values.lock();
            return select_trim(&mut |visit| {
                pieces.values().for_each(|piece| visit(piece));
                Ok(())
            });
        }
        let brackets = std::mem::take(&mut *search.brackets.lock());
        if search.candidate_count.load(Ordering::Relaxed) <= MAX_CANDIDATE_COUNT
            && let Some(trim) = select_from_brackets(level, input, kept_count, brackets)?
        {
            return Ok(Some(trim));
        }
        select_trim(&mut |visit| input.visit_values(0..length, &[], visit))
    }

    /// Every element must have been added.
    pub fn finish(self) -> ScanSummary {
        assert!(self.searches.into_inner().is_empty(), "a tensor lacks elements");
        ScanSummary {
            checksums: Vec::new(),
            max_magnitude: f32::from_bits(self.max_magnitude.into_inner()),
            trim_percent: self.density.map(Density::get_percent),
            trims: self.trims.into_inner().into_values().collect(),
        }
    }
}

/// Returns `None` if the threshold lies outside the bracket. If only some of the values that equal
/// the threshold are kept, it reads the piece with the last of them again.
fn select_from_brackets(
    level: Level,
    input: TensorReader<'_>,
    kept_count: u64,
    brackets: BTreeMap<u64, Bracket>,
) -> io::Result<Option<Trim>> {
    let pieces: Vec<_> = brackets.values().collect();
    let Some(threshold) = Bracket::find_threshold(level, &pieces, kept_count) else {
        return Ok(None);
    };
    let trim = Trim::for_threshold(level, &threshold, kept_count, |mut tie_count| {
        let ends = brackets.keys().skip(1).chain([&input.tensor.element_count]);
        for ((&start, bracket), &end) in brackets.iter().zip(ends) {
            let count = bracket.count_equal(level, threshold.magnitude);
            if tie_count <= count {
                let scan =
                    move |visit: &mut dyn FnMut(&[f32])| input.visit_values(start..end, &[], visit);
                return Ok((start, tie_count, scan));
            }
            tie_count -= count;
        }
        unreachable!("the pieces hold every value that equals the threshold")
    });
    trim.map(Some)
}
