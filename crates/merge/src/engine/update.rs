//! Brings the sums of a tile, from whichever set they describe, to those of a target set.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use mergemesh_tensor::IngestError;
use mergemesh_types::Hash;

use super::{
    Engine, OpenPayload,
    cancellation::CancellationFlag,
    index::PayloadIndex,
    planes::WeightRange,
    scan::ScanOptions,
    summed_set::{Change, SummedSet},
    sums::{Addend, TileSums},
    tile::{DeltaInput, Tile, TileMask},
    workers::Scratch,
};
use crate::{MergeError, PayloadReader};

/// This many deltas stay open for a whole pass. The others are opened once per tile, so a pass
/// holds at most this many readers plus the base and one per thread.
const MAX_RETAINED_READER_COUNT: usize = 128;

/// Why a pass failed. After the first two, it can be repeated without the cause.
pub(super) enum PassError {
    Snapshot(io::Error),
    /// A payload that is only needed for a subtraction is missing or corrupt.
    LostPayload(Hash, Box<MergeError>),
    Merge(MergeError),
}

impl From<MergeError> for PassError {
    fn from(error: MergeError) -> Self {
        Self::Merge(error)
    }
}

impl Change {
    fn describe_failure(&self, error: impl Into<IngestError>) -> PassError {
        let payload_hash = self.contribution.payload_hash;
        let error = MergeError::for_payload(payload_hash, error);
        if self.is_removal {
            PassError::LostPayload(payload_hash, error.into())
        } else {
            error.into()
        }
    }
}

pub(super) type Changes = Arc<[Change]>;

struct OpenDelta {
    index: Arc<PayloadIndex>,
    retained_reader: Option<Arc<dyn PayloadReader>>,
}

pub(super) struct Updater<'a> {
    engine: &'a Engine,
    pub target: &'a Arc<SummedSet>,
    weights: WeightRange,
    open_payload: &'a OpenPayload<'a>,
    pub cancellation: &'a CancellationFlag,
    /// Payloads that cannot be subtracted.
    lost_payloads: &'a BTreeSet<Hash>,
    /// The changes from each set that was asked about, or `None` if it is of no use.
    differences: Vec<(Arc<SummedSet>, Option<Changes>)>,
    additions: Option<Changes>,
    deltas: BTreeMap<Hash, OpenDelta>,
}

impl<'a> Updater<'a> {
    pub fn new(
        engine: &'a Engine,
        target: &'a Arc<SummedSet>,
        open_payload: &'a OpenPayload<'a>,
        lost_payloads: &'a BTreeSet<Hash>,
    ) -> Self {
        let (differences, additions, deltas) = Default::default();
        Self {
            engine,
            target,
            weights: WeightRange::for_set(&target.contributions),
            open_payload,
            cancellation: CancellationFlag::get_unset(),
            lost_payloads,
            differences,
            additions,
            deltas,
        }
    }

    pub fn with_cancellation(self, cancellation: &'a CancellationFlag) -> Self {
        Self { cancellation, ..self }
    }

    pub fn count_deltas(&self) -> usize {
        self.deltas.len()
    }

    /// Prepares the changes from the empty set.
    pub fn prepare_additions(&mut self, is_parallel: bool) -> Result<Changes, PassError> {
        if let Some(additions) = &self.additions {
            return Ok(additions.clone());
        }
        let additions: Changes = self.target.list_additions().into();
        self.open_deltas(&additions, is_parallel)?;
        Ok(self.additions.insert(additions).clone())
    }

    /// Prepares the changes from `summed_set`, unless they are impossible or cost more than a rebuild.
    pub fn prepare_changes(
        &mut self,
        summed_set: &Arc<SummedSet>,
        is_parallel: bool,
    ) -> Result<Option<Changes>, PassError> {
        let known = self.differences.iter().find(|(other, _)| Arc::ptr_eq(other, summed_set));
        if let Some((_, changes)) = known {
            return Ok(changes.clone());
        }
        let changes = summed_set.list_changes(self.target);
        let is_lost = |change: &Change| {
            change.is_removal && self.lost_payloads.contains(&change.contribution.payload_hash)
        };
        let is_useful = (changes.len() < self.target.contributions.len()
            || self.engine.indexer.tuning.must_accumulate)
            && !changes.iter().any(is_lost);
        let changes = is_useful.then(|| Changes::from(changes));
        self.open_deltas(changes.as_deref().unwrap_or_default(), is_parallel)?;
        self.differences.push((summed_set.clone(), changes.clone()));
        Ok(changes)
    }

    /// Scans the deltas that have no index yet, and validates all, before any sum is changed.
    fn open_deltas(&mut self, changes: &[Change], is_parallel: bool) -> Result<(), PassError> {
        let (indexer, index_cache) = (&self.engine.indexer, &self.engine.cache.indexes);
        let cached: Vec<_> = {
            let mut cache = index_cache.lock();
            changes
                .iter()
                .map(|change| cache.get_index(&change.contribution.payload_hash))
                .collect()
        };
        let scan_count = cached.iter().filter(|index| index.is_none()).count();
        let (outer_count, thread_count) =
            if is_parallel { indexer.divide_threads(scan_count) } else { (1, 1) };
        let options =
            ScanOptions { cancellation: self.cancellation, ..ScanOptions::new(thread_count) };
        let open_delta = |position: usize| -> Result<OpenDelta, IngestError> {
            let contribution = &changes[position].contribution;
            let reader = (self.open_payload)(&contribution.payload_hash)?;
            let index = match cached[position].clone() {
                Some(index) => {
                    indexer.validate_terms(
                        &index,
                        &*reader,
                        contribution.weight,
                        self.cancellation,
                    )?;
                    index
                }
                None => {
                    let index =
                        Arc::new(indexer.scan_delta(&*reader, contribution.weight, options)?);
                    index_cache.lock().insert_index(contribution.payload_hash, index.clone());
                    index
                }
            };
            let is_retained = self.deltas.len() + position < MAX_RETAINED_READER_COUNT;
            Ok(OpenDelta { index, retained_reader: is_retained.then_some(reader) })
        };
        let deltas = indexer.workers.map_with_state(
            outer_count,
            changes.len(),
            || (),
            |(), position| {
                self.cancellation.ensure_not_cancelled()?;
                open_delta(position).map_err(|error| changes[position].describe_failure(error))
            },
        )?;
        for (change, delta) in changes.iter().zip(deltas) {
            self.deltas.entry(change.contribution.payload_hash).or_insert(delta);
        }
        Ok(())
    }

    /// Applies prepared `changes`. After an error, `sums` describes no set and must be dropped.
    pub fn apply_changes(
        &self,
        changes: &[Change],
        tile: &Tile<'_>,
        mask: Option<&TileMask>,
        sums: &mut TileSums,
        scratch: &mut Scratch,
    ) -> Result<(), PassError> {
        let level = self.engine.indexer.tuning.simd_level;
        let create_addend = |Change { contribution, is_removal }: &Change, index: &PayloadIndex| {
            Addend::new(contribution.weight, *is_removal, index.max_magnitude)
        };
        let max_terms = changes.iter().map(|change| {
            create_addend(change, &self.deltas[&change.contribution.payload_hash].index).max_term
        });
        sums.start_changes(level, self.weights, || max_terms.sum());
        for change in changes.iter().filter(|_| tile.plane_length > 0) {
            let contribution = &change.contribution;
            let OpenDelta { index, retained_reader } = &self.deltas[&contribution.payload_hash];
            let mut add_delta = |reader: &dyn PayloadReader| {
                let addend = create_addend(change, index);
                let contribution_id = &contribution.contribution_id;
                let delta = DeltaInput { contribution_id, reader, index, addend };
                tile.add_delta(&delta, mask, sums, &mut scratch.input, &mut scratch.batch)
            };
            let result = match retained_reader {
                Some(reader) => add_delta(&**reader),
                None => (self.open_payload)(&contribution.payload_hash)
                    .and_then(|reader| add_delta(&*reader)),
            };
            result.map_err(|error| change.describe_failure(error))?;
        }
        sums.finish_changes(level, self.weights);
        Ok(())
    }
}
