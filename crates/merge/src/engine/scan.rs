//! The one verified scan of a payload. It reads each chunk through the source's BLAKE3 verification,
//! and checksums, validates and trims it while it is in the CPU's cache.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use fearless_simd::dispatch;
use mergemesh_tensor::{
    ChunkSource, IngestError, Layout, PayloadError, TERM_LIMIT,
    chunk::{combine_chunk_hashes, hash_chunk, read_whole_chunk},
};
use mergemesh_types::{CHUNK_SIZE, Hash, Weight, count_chunks};
use parking_lot::Mutex;

use super::{
    EngineOptions, Tuning,
    index::{BLOCK_SIZE, DeltaTensor, PayloadIndex, TensorTable, compute_checksum},
    kernels::{decode_values, find_max_magnitude},
    trim::{Scan, Trim},
    workers::{Scratch, Workers},
};
use crate::{
    Density, Recipe, Strategy,
    plan::{count_kept, get_magnitude},
};

const MAX_CACHED_HEADER_COUNT: usize = 16;

/// Scans the deltas of one base.
pub(crate) struct Indexer {
    pub base_layout: Layout,
    pub workers: Workers,
    pub(super) tuning: Tuning,
    trim_density: Option<Density>,
    /// Parsing a header costs more than merging a small delta, and most deltas share one header.
    tables: Mutex<BTreeMap<(Hash, u64), Arc<TensorTable>>>,
}

/// How one payload is scanned.
#[derive(Clone, Copy)]
pub(crate) struct ScanOptions {
    pub thread_count: usize,
    /// For a source that has no known hash to verify against.
    pub must_hash: bool,
}

/// The scan of consecutive chunks.
#[derive(Default)]
struct Summary {
    checksums: Vec<u64>,
    max_magnitude: u32,
    hashes: Vec<Hash>,
    /// Of the buffered tensors that lie within the chunks, with their indexes.
    trims: Vec<(usize, Trim)>,
}

impl Indexer {
    pub fn new(base_layout: Layout, options: &EngineOptions) -> Self {
        let (workers, tuning) = (Workers::new(options), options.tuning);
        Self { base_layout, workers, tuning, trim_density: None, tables: Mutex::default() }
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
        source: &dyn ChunkSource,
        options: ScanOptions,
    ) -> io::Result<PayloadIndex> {
        self.scan_chunks(source, Arc::default(), None, options)
    }

    /// Fails unless the payload is a valid delta of `weight`.
    pub fn scan_delta(
        &self,
        source: &dyn ChunkSource,
        weight: Weight,
        options: ScanOptions,
    ) -> Result<PayloadIndex, IngestError> {
        // Holding the whole scratch meanwhile would make the scan allocate a second one.
        let mut buffer = std::mem::take(&mut self.workers.take_scratch().0.first_chunk);
        let first_chunk = read_whole_chunk(source, 0, &mut buffer)?;
        let table = self.load_table(source, first_chunk)?;
        let index = self.scan_chunks(source, table, Some(first_chunk), options)?;
        self.workers.take_scratch().0.first_chunk = buffer;
        self.validate_terms(&index, source, weight)?;
        Ok(index)
    }

    fn load_table(
        &self,
        source: &dyn ChunkSource,
        first_chunk: &[u8],
    ) -> Result<Arc<TensorTable>, IngestError> {
        let header = Layout::read_header(source, first_chunk)?;
        let key = (Hash::hash_bytes(&header), source.get_size());
        if let Some(table) = self.tables.lock().get(&key) {
            return Ok(table.clone());
        }
        let mut tensors = Vec::new();
        for tensor in Layout::parse(&header, source.get_size())?.get_tensors() {
            let base_index = self.base_layout.match_delta_tensor(tensor)?;
            if let Some(dtype) = tensor.dtype.to_float().filter(|_| !tensor.range.is_empty()) {
                tensors.push(DeltaTensor { base_index, dtype, range: tensor.range.clone() });
            }
        }
        let mut indexes_by_base: Vec<usize> = (0..tensors.len()).collect();
        indexes_by_base.sort_unstable_by_key(|&index| tensors[index].base_index);
        let mut tables = self.tables.lock();
        if tables.len() >= MAX_CACHED_HEADER_COUNT {
            tables.pop_first();
        }
        Ok(tables.entry(key).or_insert(Arc::new(TensorTable { tensors, indexes_by_base })).clone())
    }

    fn scan_chunks(
        &self,
        source: &dyn ChunkSource,
        table: Arc<TensorTable>,
        first_chunk: Option<&[u8]>,
        ScanOptions { thread_count, must_hash }: ScanOptions,
    ) -> io::Result<PayloadIndex> {
        let (size, chunk_count) = (source.get_size(), count_chunks(source.get_size()));
        let run_length = chunk_count.div_ceil(thread_count.max(1) as u32);
        let scan_run = |scratch: &mut Scratch, run_index: usize| {
            let start = run_index as u32 * run_length;
            let chunks = start..chunk_count.min(start + run_length);
            self.scan_run(source, &table.tensors, chunks, first_chunk, must_hash, scratch)
        };
        let run_count = chunk_count.div_ceil(run_length) as usize;
        let summaries = self.workers.map_items(thread_count, run_count, scan_run)?;
        let mut checksums = Vec::with_capacity(size.div_ceil(BLOCK_SIZE) as usize);
        checksums.extend(summaries.iter().flat_map(|summary| &summary.checksums));
        let max_bits = summaries.iter().map(|summary| summary.max_magnitude).max().unwrap_or(0);
        let hashes: Vec<Hash> =
            summaries.iter().flat_map(|summary| &summary.hashes).copied().collect();
        let mut index = PayloadIndex {
            size,
            checksums,
            table,
            trims: Vec::new(),
            max_magnitude: f32::from_bits(max_bits),
            computed_hash: must_hash.then(|| combine_chunk_hashes(&hashes)),
        };
        if let Some(density) = self.trim_density {
            let known_trims = summaries.into_iter().flat_map(|summary| summary.trims);
            index.trims =
                self.complete_trims(&index, source, density, known_trims, thread_count)?;
        }
        Ok(index)
    }

    fn scan_run(
        &self,
        source: &dyn ChunkSource,
        tensors: &[DeltaTensor],
        chunks: Range<u32>,
        first_chunk: Option<&[u8]>,
        must_hash: bool,
        Scratch { chunk, input, batch, .. }: &mut Scratch,
    ) -> io::Result<Summary> {
        let Tuning { simd_level, max_buffered_tensor_size, .. } = self.tuning;
        let (mut summary, run_start) =
            (Summary::default(), u64::from(chunks.start) * CHUNK_SIZE as u64);
        for index in chunks {
            let bytes = match first_chunk {
                Some(bytes) if index == 0 => bytes,
                _ => read_whole_chunk(source, index, chunk)?,
            };
            summary.checksums.extend(bytes.chunks(BLOCK_SIZE as usize).map(compute_checksum));
            summary.hashes.extend(must_hash.then(|| hash_chunk(source.get_size(), index, bytes)));
            let start = u64::from(index) * CHUNK_SIZE as u64;
            let end = start + bytes.len() as u64;
            let first_index = tensors.partition_point(|tensor| tensor.range.end <= start);
            let overlapping =
                tensors[first_index..].iter().take_while(|tensor| tensor.range.start < end);
            for (tensor_index, tensor @ DeltaTensor { dtype, range, .. }) in
                (first_index..).zip(overlapping)
            {
                let overlap = range.start.max(start)..range.end.min(end);
                let piece =
                    &bytes[(overlap.start - start) as usize..(overlap.end - start) as usize];
                let magnitude = dispatch!(simd_level, _ => find_max_magnitude(*dtype, piece));
                summary.max_magnitude = summary.max_magnitude.max(magnitude);
                let size = range.end - range.start;
                let is_buffered = run_start <= range.start && size <= max_buffered_tensor_size;
                let Some(density) = self.trim_density.filter(|_| is_buffered) else { continue };
                let buffer = input.grow_to(size as usize);
                buffer[(overlap.start - range.start) as usize..][..piece.len()]
                    .copy_from_slice(piece);
                if overlap.end == range.end {
                    let values = decode_values(*dtype, buffer, &mut batch.decoded);
                    let trim = self.select_trim(tensor, density, &mut |visit| {
                        visit(values);
                        Ok(())
                    })?;
                    summary.trims.push((tensor_index, trim));
                }
            }
        }
        Ok(summary)
    }

    /// Repeats the check of an upload, because a record that arrives by gossip can name any payload
    /// and weight.
    pub(super) fn validate_terms(
        &self,
        index: &PayloadIndex,
        source: &dyn ChunkSource,
        weight: Weight,
    ) -> Result<(), IngestError> {
        let is_valid =
            |value: f32| f64::from(value.abs()) * f64::from(weight.to_f32()) < TERM_LIMIT;
        if is_valid(index.max_magnitude) {
            return Ok(());
        }
        for tensor in &index.table.tensors {
            let (mut refused, mut first_index) = (None, 0);
            index.visit_values(
                source,
                tensor,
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
        source: &dyn ChunkSource,
        density: Density,
        known_trims: impl Iterator<Item = (usize, Trim)>,
        thread_count: usize,
    ) -> io::Result<Vec<Trim>> {
        let tensors = &index.table.tensors;
        let mut trims = vec![None; tensors.len()];
        known_trims.for_each(|(tensor_index, trim)| trims[tensor_index] = Some(trim));
        let missing_count = trims.iter().filter(|trim| trim.is_none()).count();
        self.workers.map_items(
            thread_count.min(missing_count),
            tensors.len(),
            |scratch, tensor_index| {
                let tensor = &tensors[tensor_index];
                let scan: &mut Scan<'_, _> =
                    &mut |visit| index.visit_values(source, tensor, scratch, visit);
                trims[tensor_index].map_or_else(|| self.select_trim(tensor, density, scan), Ok)
            },
        )
    }

    fn select_trim(
        &self,
        tensor: &DeltaTensor,
        density: Density,
        scan: &mut Scan<'_, io::Error>,
    ) -> io::Result<Trim> {
        let length = (tensor.range.end - tensor.range.start) / tensor.dtype.get_size() as u64;
        Trim::select(self.tuning.simd_level, length, count_kept(density, length), scan)
    }
}
