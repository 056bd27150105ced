//! The one verified scan of a payload, and the checked reads that it makes possible.
//!
//! The scan reads each chunk through the source's BLAKE3 verification, and keeps a checksum of every
//! block. A later read needs only those checksums, which are five times as fast and let a tile
//! read its own part of a chunk.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use fearless_simd::dispatch;
use mergemesh_tensor::{
    ChunkSource, FloatDtype, IngestError, Layout, PayloadError, TERM_LIMIT,
    chunk::{combine_chunk_hashes, hash_chunk, read_whole_chunk},
};
use mergemesh_types::{CHUNK_SIZE, Hash, Weight, count_chunks};
use parking_lot::Mutex;

use super::{
    Tuning,
    kernels::{decode_values, find_max_magnitude},
    trim::Trim,
    workers::{AlignedBuffer, Scratch, Workers},
};
use crate::{
    Density, Recipe, Strategy,
    plan::{count_kept, get_magnitude},
};

pub(super) const BLOCK_SIZE: u64 = 8192;
const MAX_CACHED_HEADER_COUNT: usize = 16;

/// XXH3 runs at the same rate with AVX2 as with AVX-512, whereas CRC-64 falls to a third.
pub(super) fn compute_checksum(bytes: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot(bytes)
}

/// A non-empty float tensor of a delta.
pub(super) struct DeltaTensor {
    base_index: usize,
    pub dtype: FloatDtype,
    pub range: Range<u64>,
}

/// Shared between deltas that have the same header.
#[derive(Default)]
struct TensorTable {
    /// In data order.
    tensors: Vec<DeltaTensor>,
    /// Indexes of `tensors`, sorted by `base_index`.
    indexes_by_base: Vec<usize>,
}

/// What a merge needs to know about a payload. It does not depend on the set or the weight.
pub(crate) struct PayloadIndex {
    size: u64,
    checksums: Vec<u64>,
    table: Arc<TensorTable>,
    /// One for each tensor, or empty if the recipe does not trim.
    trims: Vec<Trim>,
    pub(super) max_magnitude: f32,
    /// The payload hash, if the scan was asked for it.
    pub computed_hash: Option<Hash>,
}

impl PayloadIndex {
    pub(super) fn find_tensor(&self, base_index: usize) -> Option<(&DeltaTensor, Option<Trim>)> {
        let TensorTable { tensors, indexes_by_base } = &*self.table;
        // Most deltas have exactly the base's tensors.
        let index = if tensors.get(base_index).is_some_and(|tensor| tensor.base_index == base_index)
        {
            base_index
        } else {
            let get_key = |&index: &usize| tensors[index].base_index;
            indexes_by_base[indexes_by_base.binary_search_by_key(&base_index, get_key).ok()?]
        };
        Some((&tensors[index], self.trims.get(index).copied()))
    }

    pub(super) fn compute_memory_size(&self) -> usize {
        let table_size = size_of_val(&*self.table.tensors) / Arc::strong_count(&self.table);
        size_of::<Self>() + size_of_val(&*self.checksums) + size_of_val(&*self.trims) + table_size
    }

    /// Returns `range` of the payload, which is the same as in the scan or an error.
    pub(super) fn read_range<'a>(
        &self,
        source: &dyn ChunkSource,
        range: Range<u64>,
        buffer: &'a mut AlignedBuffer,
    ) -> io::Result<&'a mut [u8]> {
        let first_block = range.start / BLOCK_SIZE;
        let start = first_block * BLOCK_SIZE;
        let end = range.end.next_multiple_of(BLOCK_SIZE).min(self.size);
        let bytes = buffer.grow_to((end - start) as usize);
        source.read_unverified(start, bytes)?;
        for (index, block) in (first_block..).zip(bytes.chunks(BLOCK_SIZE as usize)) {
            if compute_checksum(block) != self.checksums[index as usize] {
                let offset = index * BLOCK_SIZE;
                let message = format!("the block at offset {offset} changed after it was verified");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        Ok(&mut bytes[(range.start - start) as usize..(range.end - start) as usize])
    }

    fn visit_values(
        &self,
        source: &dyn ChunkSource,
        tensor: &DeltaTensor,
        scratch: &mut Scratch,
        visit: &mut dyn FnMut(&[f32]),
    ) -> io::Result<()> {
        for start in tensor.range.clone().step_by(CHUNK_SIZE) {
            let range = start..tensor.range.end.min(start + CHUNK_SIZE as u64);
            let bytes = self.read_range(source, range, &mut scratch.input)?;
            visit(decode_values(tensor.dtype, bytes, &mut scratch.batch.decoded));
        }
        Ok(())
    }
}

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

struct ChunkSummary {
    checksums: Vec<u64>,
    max_magnitude: u32,
    hash: Option<Hash>,
}

impl Indexer {
    pub fn new(base_layout: Layout, thread_count: usize, tuning: Tuning) -> Self {
        let workers = Workers::new(thread_count, &tuning);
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
        let (table, first_summary) = {
            let mut guard = self.workers.take_scratch();
            let first_chunk = read_whole_chunk(source, 0, &mut guard.0.chunk)?;
            let table = self.load_table(source, first_chunk)?;
            let summary = self.summarize_chunk(source.get_size(), &table, 0, first_chunk, options);
            (table, summary)
        };
        let mut index = self.scan_chunks(source, table, Some(first_summary), options)?;
        self.validate_terms(&index, source, weight)?;
        if let Some(density) = self.trim_density {
            index.trims = self.find_trims(&index, source, density, options.thread_count)?;
        }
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
        first_summary: Option<ChunkSummary>,
        options: ScanOptions,
    ) -> io::Result<PayloadIndex> {
        let (size, first_index) = (source.get_size(), u32::from(first_summary.is_some()));
        let scan_chunk = |scratch: &mut Scratch, offset: usize| {
            let index = first_index + offset as u32;
            let bytes = read_whole_chunk(source, index, &mut scratch.chunk)?;
            io::Result::Ok(self.summarize_chunk(size, &table, index, bytes, options))
        };
        let chunk_count = (count_chunks(size) - first_index) as usize;
        let others = self.workers.map_items(options.thread_count, chunk_count, scan_chunk)?;
        let summaries = || first_summary.iter().chain(&others);
        let mut checksums = Vec::with_capacity(size.div_ceil(BLOCK_SIZE) as usize);
        checksums.extend(summaries().flat_map(|summary| &summary.checksums));
        let max_bits = summaries().map(|summary| summary.max_magnitude).max().unwrap_or(0);
        let hashes: Option<Vec<Hash>> = summaries().map(|summary| summary.hash).collect();
        Ok(PayloadIndex {
            size,
            checksums,
            table,
            trims: Vec::new(),
            max_magnitude: f32::from_bits(max_bits),
            computed_hash: hashes.map(|hashes| combine_chunk_hashes(&hashes)),
        })
    }

    fn summarize_chunk(
        &self,
        payload_size: u64,
        TensorTable { tensors, .. }: &TensorTable,
        index: u32,
        bytes: &[u8],
        options: ScanOptions,
    ) -> ChunkSummary {
        let start = u64::from(index) * CHUNK_SIZE as u64;
        let end = start + bytes.len() as u64;
        let later = &tensors[tensors.partition_point(|tensor| tensor.range.end <= start)..];
        let overlapping = &later[..later.partition_point(|tensor| tensor.range.start < end)];
        let runs = overlapping.chunk_by(|left, right| {
            left.dtype == right.dtype && left.range.end == right.range.start
        });
        let magnitudes = runs.map(|run| {
            let run_start = run[0].range.start.max(start) - start;
            let run_end = run[run.len() - 1].range.end.min(end) - start;
            let bytes = &bytes[run_start as usize..run_end as usize];
            dispatch!(self.tuning.simd_level, _ => find_max_magnitude(run[0].dtype, bytes))
        });
        ChunkSummary {
            max_magnitude: magnitudes.max().unwrap_or(0),
            checksums: bytes.chunks(BLOCK_SIZE as usize).map(compute_checksum).collect(),
            hash: options.must_hash.then(|| hash_chunk(payload_size, index, bytes)),
        }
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

    fn find_trims(
        &self,
        index: &PayloadIndex,
        source: &dyn ChunkSource,
        density: Density,
        thread_count: usize,
    ) -> io::Result<Vec<Trim>> {
        let Tuning { simd_level, max_buffered_tensor_size, .. } = self.tuning;
        let is_buffered = |tensor: &DeltaTensor| {
            tensor.range.end - tensor.range.start <= max_buffered_tensor_size
        };
        // Tensors that start in the same chunk are read together.
        let get_chunk = |tensor: &DeltaTensor| tensor.range.start / CHUNK_SIZE as u64;
        let groups: Vec<&[DeltaTensor]> = (index.table.tensors)
            .chunk_by(|left, right| {
                is_buffered(left) && is_buffered(right) && get_chunk(left) == get_chunk(right)
            })
            .collect();
        let select_trim = |tensor: &DeltaTensor, scan: &mut super::trim::Scan<'_, io::Error>| {
            let length = (tensor.range.end - tensor.range.start) / tensor.dtype.get_size() as u64;
            Trim::select(simd_level, length, count_kept(density, length), scan)
        };
        let trim_group = |scratch: &mut Scratch, group_index: usize| {
            let group = groups[group_index];
            if !is_buffered(&group[0]) {
                let scan = &mut |visit: &mut dyn FnMut(&[f32])| {
                    index.visit_values(source, &group[0], scratch, visit)
                };
                return Ok(vec![select_trim(&group[0], scan)?]);
            }
            let range = group[0].range.start..group[group.len() - 1].range.end;
            let bytes = index.read_range(source, range.clone(), &mut scratch.input)?;
            let get_offset = |offset| (offset - range.start) as usize;
            let trim_tensor = |tensor: &DeltaTensor| {
                let bytes = &bytes[get_offset(tensor.range.start)..get_offset(tensor.range.end)];
                let values = decode_values(tensor.dtype, bytes, &mut scratch.batch.decoded);
                select_trim(tensor, &mut |visit| {
                    visit(values);
                    Ok(())
                })
            };
            group.iter().map(trim_tensor).collect::<io::Result<Vec<Trim>>>()
        };
        Ok(self.workers.map_items(thread_count, groups.len(), trim_group)?.concat())
    }
}
