//! The one verified scan of a payload. It validates and trims each segment while that is in the
//! CPU's cache.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use fearless_simd::dispatch;
use mergemesh_tensor::{
    FloatDtype, IngestError, Layout, PayloadError, TERM_LIMIT, chunk::combine_chunk_hashes,
};
use mergemesh_types::{CHUNK_SIZE, Hash, Weight};
use parking_lot::Mutex;

use super::{
    CancellationFlag, EngineOptions, Tuning,
    index::{DeltaTensor, PayloadIndex, TensorTable},
    kernels::{decode_values, find_max_magnitude},
    trim::{Scan, Trim},
    workers::{Scratch, Workers},
};
use crate::{
    Density, PayloadReader, PayloadScan, PayloadTensor, Recipe, ScanDigests, Strategy,
    plan::{count_kept, get_magnitude},
};

const MAX_CACHED_HEADER_COUNT: usize = 16;
/// A thread may buffer a tensor of this size with any memory budget.
const MIN_BUFFERED_SIZE: usize = 4 << 20;
/// Beyond that, the buffers of one scan take at most this fraction of the budget's size. A tensor
/// that is not buffered is read or decoded 3 to 5 times.
const BUFFER_BUDGET_DIVISOR: usize = 8;

/// Scans the deltas of one base.
pub(crate) struct Indexer {
    pub base_layout: Layout,
    pub workers: Workers,
    pub(super) tuning: Tuning,
    trim_density: Option<Density>,
    max_buffered_size: u64,
    /// Parsing a header costs more than merging a small delta, and most deltas share one header.
    tables: Mutex<BTreeMap<(Hash, u64), Arc<TensorTable>>>,
}

/// How one payload is scanned.
#[derive(Clone, Copy)]
pub(crate) struct ScanOptions<'a> {
    pub thread_count: usize,
    /// For a payload that has no known hash to verify against.
    pub must_hash: bool,
    /// Once it is set, the scan fails with an I/O error.
    pub cancellation: &'a CancellationFlag,
}

impl ScanOptions<'_> {
    pub fn new(thread_count: usize) -> Self {
        Self { thread_count, must_hash: false, cancellation: CancellationFlag::get_unset() }
    }
}

/// The scan of consecutive segments.
struct Summary {
    digests: ScanDigests,
    max_magnitude: u32,
    /// Of the buffered tensors that lie within the segments, with their indexes.
    trims: Vec<(usize, Trim)>,
}

impl Indexer {
    pub fn new(base_layout: Layout, options: &EngineOptions) -> Self {
        let (workers, tuning) = (Workers::new(options), options.tuning);
        let default_size = (workers.divide_budget() / BUFFER_BUDGET_DIVISOR).max(MIN_BUFFERED_SIZE);
        let max_buffered_size = tuning.max_buffered_tensor_size.unwrap_or(default_size as u64);
        Self {
            base_layout,
            workers,
            tuning,
            max_buffered_size,
            trim_density: None,
            tables: Mutex::default(),
        }
    }

    pub fn set_recipe(&mut self, recipe: &Recipe) {
        let density = recipe.get_density();
        let has_trim = recipe.get_strategy() == Strategy::Ties && density != Density::FULL;
        self.trim_density = has_trim.then_some(density);
    }

    /// Returns how many of `payload_count` payloads to scan at a time, and the threads for each.
    pub fn divide_threads(&self, payload_count: usize) -> (usize, usize) {
        // Hashing a byte takes about as long as moving it three times.
        let traffic_size = self.base_layout.get_size().saturating_mul(3 * payload_count as u64);
        let thread_count = self.workers.count_threads(traffic_size);
        (thread_count.min(payload_count), (thread_count / payload_count.max(1)).max(1))
    }

    pub fn scan_base(
        &self,
        reader: &dyn PayloadReader,
        options: ScanOptions<'_>,
    ) -> Result<PayloadIndex, IngestError> {
        let mut buffer = Vec::new();
        Ok(self.scan_segments(
            reader,
            &*reader.start_scan(&mut buffer)?,
            Arc::default(),
            options,
        )?)
    }

    /// Fails unless the payload is a valid delta of `weight`.
    pub fn scan_delta(
        &self,
        reader: &dyn PayloadReader,
        weight: Weight,
        options: ScanOptions<'_>,
    ) -> Result<PayloadIndex, IngestError> {
        // Holding the whole scratch meanwhile would make the scan allocate a second one.
        let mut buffer = std::mem::take(&mut self.workers.take_scratch().0.scan_start);
        let scan = reader.start_scan(&mut buffer)?;
        let index = self.scan_segments(reader, &*scan, self.load_table(&*scan)?, options)?;
        drop(scan);
        self.workers.take_scratch().0.scan_start = buffer;
        self.validate_terms(&index, reader, weight, options.cancellation)?;
        Ok(index)
    }

    fn load_table(&self, scan: &dyn PayloadScan) -> Result<Arc<TensorTable>, IngestError> {
        let (header, size) = (scan.get_header(), scan.get_canonical_size());
        let key = (Hash::hash_bytes(header), size);
        if let Some(table) = self.tables.lock().get(&key) {
            return Ok(table.clone());
        }
        let (mut tensors, mut payload_tensors) = (Vec::new(), Vec::new());
        for (index, tensor) in Layout::parse(header, size)?.get_tensors().iter().enumerate() {
            let base_index = self.base_layout.match_delta_tensor(tensor)?;
            if let Some(dtype) = tensor.dtype.to_float().filter(|_| !tensor.range.is_empty()) {
                tensors.push(DeltaTensor { base_index, dtype });
                payload_tensors.push(PayloadTensor::new(index, tensor));
            }
        }
        let mut indexes_by_base: Vec<usize> = (0..tensors.len()).collect();
        indexes_by_base.sort_unstable_by_key(|&index| tensors[index].base_index);
        let mut tables = self.tables.lock();
        if tables.len() >= MAX_CACHED_HEADER_COUNT {
            tables.pop_first();
        }
        let table = TensorTable { tensors, payload_tensors, indexes_by_base };
        Ok(tables.entry(key).or_insert(Arc::new(table)).clone())
    }

    fn scan_segments(
        &self,
        reader: &dyn PayloadReader,
        scan: &dyn PayloadScan,
        table: Arc<TensorTable>,
        options: ScanOptions<'_>,
    ) -> io::Result<PayloadIndex> {
        let segment_count = scan.count_segments();
        let run_length = segment_count.div_ceil(options.thread_count.max(1));
        let scan_run = |scratch: &mut Scratch, run_index: usize| {
            let start = run_index * run_length;
            self.scan_run(
                scan,
                &table,
                start..segment_count.min(start + run_length),
                options,
                scratch,
            )
        };
        let run_count = segment_count.div_ceil(run_length);
        let summaries = self.workers.map_items(options.thread_count, run_count, scan_run)?;
        let digests = summaries.iter().map(|summary| &summary.digests);
        let checksums: Vec<&[u64]> =
            digests.clone().map(|digests| &digests.checksums[..]).collect();
        let hashes: Vec<Hash> =
            digests.flat_map(|digests| &digests.chunk_hashes).flatten().copied().collect();
        let max_bits = summaries.iter().map(|summary| summary.max_magnitude).max().unwrap_or(0);
        let mut index = PayloadIndex {
            checksums: checksums.concat(),
            table,
            trims: Vec::new(),
            max_magnitude: f32::from_bits(max_bits),
            computed_hash: options.must_hash.then(|| combine_chunk_hashes(&hashes)),
        };
        if let Some(density) = self.trim_density {
            let known_trims = summaries.into_iter().flat_map(|summary| summary.trims);
            index.trims = self.complete_trims(&index, reader, density, known_trims, options)?;
        }
        Ok(index)
    }

    fn scan_run(
        &self,
        scan: &dyn PayloadScan,
        table: &TensorTable,
        segments: Range<usize>,
        ScanOptions { must_hash, cancellation, .. }: ScanOptions<'_>,
        Scratch { segment, tensor: tensor_buffer, batch, .. }: &mut Scratch,
    ) -> io::Result<Summary> {
        let simd_level = self.tuning.simd_level;
        let (mut max_magnitude, mut trims, mut buffered_index) = (0, Vec::new(), None);
        let mut visit = |tensor_index: usize, first_element: u64, bytes: &[u8]| {
            let (tensor, dtype) =
                (&table.payload_tensors[tensor_index], table.tensors[tensor_index].dtype);
            let magnitude = dispatch!(simd_level, _ => find_max_magnitude(dtype, bytes));
            max_magnitude = max_magnitude.max(magnitude);
            if first_element == 0 && tensor.get_size() <= self.max_buffered_size {
                buffered_index = Some(tensor_index);
            }
            let is_buffered = buffered_index == Some(tensor_index);
            let Some(density) = self.trim_density.filter(|_| is_buffered) else { return Ok(()) };
            let buffer = tensor_buffer.ensure_length(tensor.get_size() as usize);
            let offset = first_element as usize * tensor.element_size;
            buffer[offset..][..bytes.len()].copy_from_slice(bytes);
            if offset + bytes.len() == buffer.len() {
                let trim = self.select_buffered_trim(dtype, buffer, density, &mut batch.decoded)?;
                trims.push((tensor_index, trim));
            }
            Ok(())
        };
        let mut digests =
            ScanDigests { checksums: Vec::new(), chunk_hashes: must_hash.then(Vec::new) };
        for index in segments {
            cancellation.ensure_not_cancelled().map_err(io::Error::other)?;
            scan.scan_segment(index, &table.payload_tensors, &mut digests, segment, &mut visit)?;
        }
        Ok(Summary { digests, max_magnitude, trims })
    }

    /// Repeats the check of an upload, because a record that arrives by gossip can name any payload
    /// and weight.
    pub(super) fn validate_terms(
        &self,
        index: &PayloadIndex,
        reader: &dyn PayloadReader,
        weight: Weight,
        cancellation: &CancellationFlag,
    ) -> Result<(), IngestError> {
        let is_valid =
            |value: f32| f64::from(value.abs()) * f64::from(weight.to_f32()) < TERM_LIMIT;
        if is_valid(index.max_magnitude) {
            return Ok(());
        }
        for (tensor_index, tensor) in index.table.tensors.iter().enumerate() {
            let (mut refused, mut first_index) = (None, 0);
            index.visit_values(
                reader,
                tensor_index,
                cancellation,
                &mut self.workers.take_scratch().0,
                &mut |values| {
                    let mut elements = (first_index..).zip(values.iter().copied());
                    refused = refused.or_else(|| elements.find(|&(_, value)| !is_valid(value)));
                    first_index += values.len() as u64;
                },
            )?;
            if let Some((index, value)) = refused {
                let name = &self.base_layout.get_tensors()[tensor.base_index].name;
                let error = PayloadError::for_refused_element(name, index, value, weight.to_f32());
                return Err(error.into());
            }
        }
        let bits = get_magnitude(index.max_magnitude);
        Err(io::Error::other(format!("no element has the scanned magnitude {bits:#x}")).into())
    }

    /// Returns the trim of every tensor, and reads again those that are not in `known_trims`.
    fn complete_trims(
        &self,
        index: &PayloadIndex,
        reader: &dyn PayloadReader,
        density: Density,
        known_trims: impl Iterator<Item = (usize, Trim)>,
        ScanOptions { thread_count, cancellation, .. }: ScanOptions<'_>,
    ) -> io::Result<Vec<Trim>> {
        let tensors = &index.table.payload_tensors;
        let mut trims = vec![None; tensors.len()];
        known_trims.for_each(|(tensor_index, trim)| trims[tensor_index] = Some(trim));
        let missing_count = trims.iter().filter(|trim| trim.is_none()).count();
        self.workers.map_items(
            thread_count.min(missing_count),
            tensors.len(),
            |scratch, tensor_index| {
                let tensor = &tensors[tensor_index];
                if let Some(trim) = trims[tensor_index] {
                    return Ok(trim);
                }
                let scan = |scratch: &mut Scratch, visit: &mut dyn FnMut(&[f32])| {
                    index.visit_values(reader, tensor_index, cancellation, scratch, visit)
                };
                let length = tensor.element_count;
                if length * size_of::<f32>() as u64 > self.max_buffered_size {
                    return self.select_trim(length, density, &mut |visit| scan(scratch, visit));
                }
                // The tensor spans the segments of two threads.
                let mut buffer = std::mem::take(&mut scratch.tensor);
                let mut remaining = buffer.ensure_length::<f32>(length as usize);
                scan(scratch, &mut |values| {
                    let target = remaining.split_off_mut(..values.len());
                    target.expect("the values are the tensor's").copy_from_slice(values);
                })?;
                scratch.tensor = buffer;
                let bytes = scratch.tensor.ensure_length(length as usize * size_of::<f32>());
                self.select_buffered_trim(FloatDtype::F32, bytes, density, &mut Vec::new())
            },
        )
    }

    fn select_buffered_trim(
        &self,
        dtype: FloatDtype,
        bytes: &[u8],
        density: Density,
        decoded: &mut Vec<f32>,
    ) -> io::Result<Trim> {
        self.select_trim((bytes.len() / dtype.get_size()) as u64, density, &mut |visit| {
            bytes.chunks(CHUNK_SIZE).for_each(|chunk| visit(decode_values(dtype, chunk, decoded)));
            Ok(())
        })
    }

    fn select_trim(
        &self,
        length: u64,
        density: Density,
        scan: &mut Scan<'_, io::Error>,
    ) -> io::Result<Trim> {
        Trim::select(self.tuning.simd_level, length, count_kept(density, length), scan)
    }
}
