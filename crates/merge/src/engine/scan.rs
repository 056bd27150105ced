//! The one verified scan of a payload. It validates and trims each segment while that is in the
//! CPU's cache.

use std::{collections::BTreeMap, io, sync::Arc};

use mergemesh_tensor::{
    IngestError, Layout, PayloadError, TERM_LIMIT, chunk::combine_chunk_hashes,
};
use mergemesh_types::{Hash, Weight};
use parking_lot::Mutex;

use super::{
    CancellationFlag, EngineOptions, ScanSummary, Summarizer, Tuning,
    index::{DeltaTensor, PayloadIndex, TensorTable},
    workers::{Scratch, Workers},
};
use crate::{
    Density, PayloadReader, PayloadScan, PayloadTensor, Recipe, ScanDigests, plan::get_magnitude,
};

const MAX_CACHED_HEADER_COUNT: usize = 16;
/// The most consecutive segments that one thread takes. Threads thus end at about the same time.
const MAX_RUN_LENGTH: usize = 64;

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

impl Indexer {
    pub fn new(base_layout: Layout, options: &EngineOptions) -> Self {
        let (workers, tuning) = (Workers::new(options), options.tuning);
        Self { base_layout, workers, tuning, trim_density: None, tables: Mutex::default() }
    }

    pub fn set_recipe(&mut self, recipe: &Recipe) {
        self.trim_density = recipe.get_trim_density();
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
        let (scan, table) = (reader.start_scan(&mut buffer)?, Arc::default());
        let (summary, hash) = self.scan_segments(reader, &*scan, &table, options)?;
        Ok(create_index(table, summary, hash))
    }

    /// Fails unless the payload is a valid delta of `weight`. With a stored summary, it reads only
    /// the header.
    pub fn scan_delta(
        &self,
        reader: &dyn PayloadReader,
        weight: Weight,
        options: ScanOptions<'_>,
    ) -> Result<PayloadIndex, IngestError> {
        // Holding the whole scratch meanwhile would make the scan allocate a second one.
        let mut buffer = std::mem::take(&mut self.workers.take_scratch().0.scan_start);
        let scan = reader.start_scan(&mut buffer)?;
        let table = self.load_table(&*scan)?;
        let index = match self.load_summary(reader, &table).filter(|_| !options.must_hash) {
            Some(summary) => create_index(table, summary, None),
            None => {
                let (summary, hash) = self.scan_segments(reader, &*scan, &table, options)?;
                reader.save_summary(&summary);
                create_index(table, summary, hash)
            }
        };
        drop(scan);
        self.workers.take_scratch().0.scan_start = buffer;
        self.validate_terms(&index, reader, weight, options.cancellation)?;
        Ok(index)
    }

    /// Returns the reader's summary, if it has the trims that the recipe needs.
    fn load_summary(&self, reader: &dyn PayloadReader, table: &TensorTable) -> Option<ScanSummary> {
        let summary = reader.load_summary()?;
        let Some(density) = self.trim_density else {
            return Some(ScanSummary { trims: Vec::new(), ..summary });
        };
        let is_usable = summary.trim_percent == Some(density.get_percent())
            && summary.trims.len() == table.tensors.len();
        is_usable.then_some(summary)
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

    /// Also returns the payload's hash, if `options` ask for it.
    fn scan_segments(
        &self,
        reader: &dyn PayloadReader,
        scan: &dyn PayloadScan,
        table: &TensorTable,
        ScanOptions { thread_count, must_hash, cancellation }: ScanOptions<'_>,
    ) -> io::Result<(ScanSummary, Option<Hash>)> {
        let summarizer = Summarizer::new(self.trim_density, &self.tuning);
        let segment_count = scan.count_segments();
        let run_length = segment_count.div_ceil(thread_count.max(1)).min(MAX_RUN_LENGTH);
        let scan_run = |Scratch { segment, batch, .. }: &mut Scratch, run_index: usize| {
            let mut visit = |tensor_index: usize, first_index: u64, bytes: &[u8]| {
                let input = table.open_tensor(tensor_index, reader, cancellation);
                summarizer.add_elements(input, first_index, bytes, &mut batch.decoded).map(drop)
            };
            let mut digests =
                ScanDigests { checksums: Vec::new(), chunk_hashes: must_hash.then(Vec::new) };
            for index in (run_index * run_length..segment_count).take(run_length) {
                cancellation.ensure_not_cancelled().map_err(io::Error::other)?;
                let tensors = &table.payload_tensors;
                scan.scan_segment(index, tensors, &mut digests, segment, &mut visit)?;
            }
            io::Result::Ok(digests)
        };
        let run_count = segment_count.div_ceil(run_length);
        let runs = self.workers.map_items(thread_count, run_count, scan_run)?;
        let checksums: Vec<&[u64]> = runs.iter().map(|run| &run.checksums[..]).collect();
        let hashes: Vec<Hash> =
            runs.iter().flat_map(|run| &run.chunk_hashes).flatten().copied().collect();
        let summary = ScanSummary { checksums: checksums.concat(), ..summarizer.finish() };
        Ok((summary, must_hash.then(|| combine_chunk_hashes(&hashes))))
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
            let input = index.table.open_tensor(tensor_index, reader, cancellation);
            input.visit_values(0..input.tensor.element_count, &index.checksums, &mut |values| {
                let mut elements = (first_index..).zip(values.iter().copied());
                refused = refused.or_else(|| elements.find(|&(_, value)| !is_valid(value)));
                first_index += values.len() as u64;
            })?;
            if let Some((index, value)) = refused {
                let name = &self.base_layout.get_tensors()[tensor.base_index].name;
                let error = PayloadError::for_refused_element(name, index, value, weight.to_f32());
                return Err(error.into());
            }
        }
        let bits = get_magnitude(index.max_magnitude);
        Err(io::Error::other(format!("no element has the scanned magnitude {bits:#x}")).into())
    }
}

fn create_index(
    table: Arc<TensorTable>,
    ScanSummary { checksums, max_magnitude, trims, .. }: ScanSummary,
    computed_hash: Option<Hash>,
) -> PayloadIndex {
    PayloadIndex { checksums, table, trims, max_magnitude, computed_hash }
}
