//! Brings the sums of a tile, from whichever set they describe, to those of a target set.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::Arc,
};

use mergemesh_tensor::IngestError;
use mergemesh_types::{Contribution, ContributionSet, Hash, Weight};

use super::{
    Engine, OpenPayload,
    batch::BatchLength,
    cancellation::CancellationFlag,
    index::PayloadIndex,
    output::OutputUpdate,
    pairs::{count_joined_changes, pair_changes},
    piece::SumsUpdate,
    planes::WeightRange,
    scan::ScanOptions,
    summed_set::{Change, ChangeGroups, SummedSet, TensorIndexes},
    sums::{Addend, TileSums},
    tile::{DeltaInput, Tile, TileMask},
    workers::Scratch,
};
use crate::{MergeError, PayloadReader};

/// This many deltas stay open for a whole pass. The others are opened once per batch, so a pass
/// holds at most this many readers plus the base and one per thread.
const MAX_RETAINED_READER_COUNT: usize = 128;

/// Expanding factors of this rank takes about as long as decoding and adding a dense delta.
const RANK_PER_DENSE_DELTA: u64 = 64;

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

/// The prepared changes of one tile, and the sums that they apply to.
pub(super) struct TileUpdate<'a> {
    pub changes: &'a [Change],
    pub tile: &'a Tile<'a>,
    pub mask: Option<&'a TileMask>,
    pub sums: &'a mut TileSums,
    pub output: Option<OutputUpdate<'a>>,
}

struct OpenDelta {
    max_factor_size: u64,
    /// Of applying it, in dense deltas.
    cost: u64,
    reference_hash: Option<Hash>,
    index: Arc<PayloadIndex>,
    retained_reader: Option<Arc<dyn PayloadReader>>,
    /// The delta is valid up to this weight.
    weight: Weight,
}

/// The changes from one set to the target. Tiles that the same deltas touch share one list.
struct Difference {
    source: Arc<SummedSet>,
    groups: ChangeGroups,
    /// By the indexes of their groups.
    lists: BTreeMap<Vec<usize>, ChangeList>,
    /// The tensors of the last tile that was asked about, and their groups.
    last_lookup: (Range<usize>, Vec<usize>),
}

struct ChangeList {
    changes: Changes,
    has_lost_payload: bool,
    is_open: bool,
}

pub(super) struct Updater<'a> {
    engine: &'a Engine,
    pub target: Arc<SummedSet>,
    weights: WeightRange,
    open_payload: &'a OpenPayload<'a>,
    pub cancellation: &'a CancellationFlag,
    /// Payloads that cannot be subtracted.
    lost_payloads: &'a BTreeSet<Hash>,
    differences: Vec<Difference>,
    empty_set: Arc<SummedSet>,
    /// The tensors of the last tile that was asked about, and the count of their members.
    last_count: (Range<usize>, usize),
    deltas: BTreeMap<Hash, OpenDelta>,
}

impl<'a> Updater<'a> {
    pub fn new(
        engine: &'a Engine,
        target: Arc<SummedSet>,
        open_payload: &'a OpenPayload<'a>,
        lost_payloads: &'a BTreeSet<Hash>,
    ) -> Self {
        let (differences, empty_set, last_count, deltas) = Default::default();
        Self {
            engine,
            weights: WeightRange::for_set(&target.contributions),
            target,
            open_payload,
            cancellation: CancellationFlag::get_unset(),
            lost_payloads,
            differences,
            empty_set,
            last_count,
            deltas,
        }
    }

    /// Returns an updater whose target is `contributions`. It opens those whose tensors the engine
    /// does not know from its last merge or its snapshot.
    pub fn for_contributions(
        engine: &'a Engine,
        contributions: &ContributionSet,
        open_payload: &'a OpenPayload<'a>,
        lost_payloads: &'a BTreeSet<Hash>,
        cancellation: &'a CancellationFlag,
    ) -> Result<Self, PassError> {
        let mut updater =
            Self { cancellation, ..Self::new(engine, Arc::default(), open_payload, lost_payloads) };
        let known_set = engine.get_known_set();
        let difference = known_set.contributions.compute_difference(contributions);
        let additions: Vec<_> = (difference.added.iter())
            .map(|&contribution| Change { contribution, is_removal: false })
            .collect();
        updater.open_deltas(&additions, true)?;
        let target = known_set.derive_set(contributions, difference, |entry| {
            let table = &updater.deltas[&entry.payload_hash].index.table;
            let base_indexes =
                table.indexes_by_base.iter().map(|&index| table.tensors[index].base_index);
            TensorIndexes(base_indexes.collect())
        });
        Ok(Self {
            target: Arc::new(target),
            weights: WeightRange::for_set(contributions),
            ..updater
        })
    }

    pub fn count_deltas(&self) -> usize {
        self.deltas.len()
    }

    /// Returns the cost of a prepared change, in dense deltas.
    pub fn get_cost(&self, change: &Change) -> u64 {
        self.deltas[&change.contribution.payload_hash].cost
    }

    /// Returns the batch length for the deltas that are open. See [`BatchLength::new`].
    pub fn compute_batch_length(&self, has_all_groups: bool) -> BatchLength {
        let factor_sizes = self.deltas.values().map(|delta| delta.max_factor_size);
        BatchLength::new(self.engine, factor_sizes, has_all_groups)
    }

    /// Returns how many of the target's deltas have one of `tensors`.
    pub fn count_members(&mut self, tensors: &Range<usize>) -> usize {
        if self.last_count.0 != *tensors {
            self.last_count = (tensors.clone(), self.target.count_members(tensors));
        }
        self.last_count.1
    }

    fn find_list(&mut self, source: &Arc<SummedSet>, tensors: &Range<usize>) -> &mut ChangeList {
        let is_same = |difference: &Difference| Arc::ptr_eq(&difference.source, source);
        let index = self.differences.iter().position(is_same).unwrap_or_else(|| {
            let (groups, (lists, last_lookup)) =
                (source.group_changes(&self.target), Default::default());
            self.differences.push(Difference {
                source: source.clone(),
                groups,
                lists,
                last_lookup,
            });
            self.differences.len() - 1
        });
        let Difference { groups, lists, last_lookup, .. } = &mut self.differences[index];
        if last_lookup.0 != *tensors {
            *last_lookup = (tensors.clone(), groups.find_groups(tensors));
        }
        lists.entry(last_lookup.1.clone()).or_insert_with_key(|group_indexes| {
            let changes = groups.list_changes(group_indexes);
            let has_lost_payload = changes.iter().any(|change| {
                change.is_removal && self.lost_payloads.contains(&change.contribution.payload_hash)
            });
            ChangeList { changes: changes.into(), has_lost_payload, is_open: false }
        })
    }

    /// Returns the changes from `source` that touch `tensors`, without opening their deltas.
    pub fn list_changes(&mut self, source: &Arc<SummedSet>, tensors: &Range<usize>) -> Changes {
        self.find_list(source, tensors).changes.clone()
    }

    fn open_changes(
        &mut self,
        source: &Arc<SummedSet>,
        tensors: &Range<usize>,
        is_parallel: bool,
    ) -> Result<Changes, PassError> {
        if !self.find_list(source, tensors).is_open {
            let changes = self.list_changes(source, tensors);
            self.open_deltas(&changes, is_parallel)?;
            let changes = pair_changes(&changes, |change| {
                let delta = &self.deltas[&change.contribution.payload_hash];
                (&*delta.index, delta.reference_hash)
            });
            let list = self.find_list(source, tensors);
            (list.changes, list.is_open) = (changes.into(), true);
        }
        Ok(self.list_changes(source, tensors))
    }

    /// Prepares the changes of `tensors` from the empty set.
    pub fn prepare_additions(
        &mut self,
        tensors: &Range<usize>,
        is_parallel: bool,
    ) -> Result<Changes, PassError> {
        self.open_changes(&self.empty_set.clone(), tensors, is_parallel)
    }

    /// Prepares the changes of `tensors` from `source`, unless they are impossible or cost more than
    /// a rebuild.
    pub fn prepare_changes(
        &mut self,
        source: &Arc<SummedSet>,
        tensors: &Range<usize>,
        is_parallel: bool,
    ) -> Result<Option<Changes>, PassError> {
        let (member_count, must_accumulate) =
            (self.count_members(tensors), self.engine.indexer.tuning.must_accumulate);
        let ChangeList { changes, has_lost_payload, .. } = self.find_list(source, tensors);
        let is_useful = (changes.len() < member_count || must_accumulate) && !*has_lost_payload;
        is_useful.then(|| self.open_changes(source, tensors, is_parallel)).transpose()
    }

    /// Scans the deltas that have no index yet, and validates all, before any sum is changed.
    fn open_deltas(&mut self, changes: &[Change], is_parallel: bool) -> Result<(), PassError> {
        let is_open = |Change { contribution, .. }: &Change| {
            let delta = self.deltas.get(&contribution.payload_hash);
            delta.is_some_and(|delta| delta.weight.to_f32() >= contribution.weight.to_f32())
        };
        let changes: Vec<Change> =
            changes.iter().copied().filter(|change| !is_open(change)).collect();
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
            let max_factor_size = reader.get_max_factor_size();
            Ok(OpenDelta {
                cost: 1 + index.estimate_rank(&indexer.base_layout, max_factor_size)
                    / RANK_PER_DENSE_DELTA,
                index,
                max_factor_size,
                reference_hash: reader.get_reference_hash(),
                retained_reader: is_retained.then_some(reader),
                weight: contribution.weight,
            })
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

    /// Applies the changes of a batch of tiles, one delta or replacement at a time. After an error, which includes
    /// `cancellation`, the sums describe no set and must be dropped.
    pub fn apply_changes(
        &self,
        updates: &mut [TileUpdate<'_>],
        cancellation: &CancellationFlag,
        scratch: &mut Scratch,
    ) -> Result<(), PassError> {
        let level = self.engine.indexer.tuning.simd_level;
        let get_delta = |change: &Change| &self.deltas[&change.contribution.payload_hash];
        let create_addend = |Change { contribution, is_removal }: &Change, index: &PayloadIndex| {
            Addend::new(contribution.weight, *is_removal, index.max_magnitude)
        };
        for TileUpdate { changes, sums, .. } in &mut *updates {
            let max_terms = (changes.iter())
                .map(|change| create_addend(change, &get_delta(change).index).max_term);
            sums.start_changes(level, self.weights, || max_terms.sum());
        }
        for group in updates.chunk_by_mut(|a, b| std::ptr::eq(a.changes, b.changes)) {
            let has_elements = |update: &TileUpdate<'_>| update.tile.plane_length > 0;
            let mut changes = if group.iter().any(has_elements) { group[0].changes } else { &[] };
            while !changes.is_empty() {
                cancellation.ensure_not_cancelled()?;
                let step;
                (step, changes) = changes.split_at(count_joined_changes(changes));
                let open_delta = |change: &'_ Change| {
                    let Contribution { contribution_id, payload_hash, .. } = change.contribution;
                    let OpenDelta { index, retained_reader, .. } = get_delta(change);
                    let reader = match retained_reader {
                        Some(reader) => Cow::Borrowed(reader),
                        None => Cow::Owned(
                            (self.open_payload)(&payload_hash)
                                .map_err(|error| change.describe_failure(error))?,
                        ),
                    };
                    let addend = create_addend(change, index);
                    Ok(DeltaInput { contribution_id, reader, index, addend })
                };
                let deltas = step.iter().map(open_delta).collect::<Result<Vec<_>, PassError>>()?;
                for update in &mut *group {
                    let Scratch { inputs, batch, .. } = scratch;
                    let mut pieces = [None, None];
                    for (((pieces, delta), change), input) in
                        pieces.iter_mut().zip(&deltas).zip(step).zip(inputs)
                    {
                        let result = update.tile.read_pieces(delta, update.mask, input);
                        *pieces = Some(result.map_err(|error| change.describe_failure(error))?);
                    }
                    let (tile, sums, output) = (update.tile, &mut *update.sums, &mut update.output);
                    let is_last = changes.is_empty();
                    SumsUpdate { level, tile, sums, output, is_last, scratch: batch }
                        .add_deltas(pieces);
                }
            }
        }
        updates.iter_mut().for_each(|update| update.sums.finish_changes(level, self.weights));
        Ok(())
    }
}
