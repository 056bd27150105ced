//! One merge: each tile is updated and finalized, and each chunk hashed and written, in one pass.

use std::{ops::Range, sync::Arc};

use mergemesh_tensor::{ChunkSink, chunk::hash_chunk};
use mergemesh_types::{CHUNK_SIZE, Hash, count_chunks, get_chunk_range};
use parking_lot::MutexGuard;

use super::{
    CancellationFlag, Engine, ReuseChunk,
    accumulators::ResidentTile,
    batch::BatchLength,
    options::Reservation,
    output::{OutputUpdate, TileOutput},
    selected::SelectedSums,
    snapshot::Snapshot,
    summed_set::Change,
    sums::{Shape, TileSums},
    tile::{Tile, TileMask},
    update::{Changes, PassError, TileUpdate, Updater},
    workers::Scratch,
};
use crate::{AlignedBuffer, ElementRange, MergeError, PayloadReader, plan::SetPlan};

/// Where a tile's accumulators come from, with the changes that they need.
enum Origin {
    Memory(Changes),
    Snapshot(Changes),
    Empty,
}

/// What a pass does with one tile. The default is for a tile of a reused chunk.
#[derive(Default)]
struct TilePlan {
    /// `None` if the tile is merged directly.
    origin: Option<Origin>,
    /// The deltas that have one of its tensors, unless the pass does not need them.
    additions: Option<Changes>,
}

/// A tile of a batch, with the base's bytes that become the model's.
pub(super) struct BatchTile<'a> {
    pub index: usize,
    pub tile: Tile<'a>,
    pub mask: Option<TileMask>,
    bytes: &'a mut [u8],
    /// It is outside the tile's slot while it has stale quads.
    output: Option<TileOutput>,
}

/// The accumulators of a tile that have left its slot, and the changes that they need.
struct TakenSums<'a> {
    sums: TileSums,
    reservation: Option<Reservation>,
    alternate: Option<Box<ResidentTile>>,
    changes: &'a [Change],
    /// Replaces the tile's mask if that is redrawn.
    rotating_mask: Option<TileMask>,
}

pub(super) struct Pass<'a> {
    engine: &'a Engine,
    pub plan: &'a SetPlan,
    /// The indexes of the chunks that the pass writes.
    chunks: Range<usize>,
    pub updater: Updater<'a>,
    snapshot: Option<Arc<Snapshot>>,
    /// One for each tile of `chunks`.
    tile_plans: Vec<TilePlan>,
    /// The hash of each chunk that the sink already holds.
    reused_hashes: Vec<Option<Hash>>,
    /// Whether all sums that it needs are in memory, so that outputs take no memory from those.
    has_resident_sums: bool,
    /// Whether the model needs masks that the accumulators don't have.
    pub is_redrawn: bool,
}

impl<'a> Pass<'a> {
    /// Returns a pass that reads no accumulators itself.
    pub fn without_origins(engine: &'a Engine, plan: &'a SetPlan, updater: Updater<'a>) -> Self {
        let is_redrawn = plan.masks.as_ref().is_some_and(|masks| !masks.is_rotating());
        let (snapshot, tile_plans, reused_hashes, has_resident_sums) = Default::default();
        let chunks = 0..count_chunks(engine.get_model_size()) as usize;
        Self {
            engine,
            plan,
            chunks,
            updater,
            snapshot,
            tile_plans,
            reused_hashes,
            has_resident_sums,
            is_redrawn,
        }
    }

    pub fn prepare(
        engine: &'a Engine,
        plan: &'a SetPlan,
        mut updater: Updater<'a>,
        chunks: Range<usize>,
        is_accumulating: bool,
        reuse_chunk: Option<&ReuseChunk<'_>>,
    ) -> Result<Self, PassError> {
        let reuse_chunks = |reuse_chunk| engine.reuse_chunks(plan, &mut updater, reuse_chunk);
        let reused_hashes = reuse_chunk.map(reuse_chunks).transpose()?.unwrap_or_default();
        let mut build_quota = 0..engine.count_built_tiles(updater.target.contributions.len());
        let snapshot = engine.get_snapshot();
        let mut pass = Self {
            chunks,
            snapshot,
            reused_hashes,
            ..Self::without_origins(engine, plan, updater)
        };
        let mut missing_size = 0;
        for tile_index in pass.get_tiles() {
            let tile_plan = pass.plan_tile(tile_index, is_accumulating, &mut build_quota)?;
            if let Some(Origin::Snapshot(_) | Origin::Empty) = tile_plan.origin {
                missing_size += engine.get_shape(&engine.create_tile(tile_index)).count_sums()
                    * size_of::<i64>();
            }
            pass.tile_plans.push(tile_plan);
        }
        engine.accumulators.evict_other_tiles(&engine.memory_budget, missing_size);
        Ok(Self { has_resident_sums: missing_size == 0, ..pass })
    }

    /// Opens the deltas that the tile needs, and drops its sums in memory if they are of no use.
    fn plan_tile(
        &mut self,
        tile_index: usize,
        is_accumulating: bool,
        build_quota: &mut Range<usize>,
    ) -> Result<TilePlan, PassError> {
        let (engine, tensors) = (self.engine, self.engine.find_tensors(tile_index));
        let slot = &engine.accumulators.tiles[tile_index];
        engine.select_closest_sums(tile_index, &mut self.updater);
        let resident_set = engine.accumulators.get_summed_set(tile_index);
        let stored_set =
            self.snapshot.as_ref().and_then(|snapshot| snapshot.get_summed_set(tile_index));
        let has_sums = resident_set.is_some() || stored_set.is_some();
        let needs_sums =
            is_accumulating && engine.needs_sums(self.updater.count_members(&tensors), has_sums);
        if self.get_reused_hash(tile_index * engine.tile_size as usize / CHUNK_SIZE).is_some() {
            let mut slot = slot.lock();
            slot.take_if(|_| !needs_sums);
            slot.iter_mut().for_each(|tile| tile.summed_set = self.updater.target.clone());
            return Ok(TilePlan::default());
        }
        let mut origin = None;
        if let Some(summed_set) = resident_set.filter(|_| needs_sums) {
            origin = self.updater.prepare_changes(&summed_set, &tensors, true)?.map(Origin::Memory);
        }
        if origin.is_none() {
            *slot.lock() = None;
        }
        if let Some(summed_set) = stored_set.filter(|_| needs_sums && origin.is_none()) {
            origin =
                self.updater.prepare_changes(summed_set, &tensors, true)?.map(Origin::Snapshot);
        }
        let needs_additions = self.is_redrawn || origin.is_none();
        let additions =
            needs_additions.then(|| self.updater.prepare_additions(&tensors, true)).transpose()?;
        // Past the quota, a later merge builds the sums.
        if origin.is_none() && needs_sums && build_quota.next().is_some() {
            origin = Some(Origin::Empty);
        }
        Ok(TilePlan { origin, additions })
    }

    /// Returns the indexes of the tiles of the pass's chunks.
    fn get_tiles(&self) -> Range<usize> {
        self.engine.find_tiles(&self.chunks)
    }

    fn get_tile_plan(&self, tile_index: usize) -> &TilePlan {
        &self.tile_plans[tile_index - self.get_tiles().start]
    }

    pub fn has_sums(&self) -> bool {
        self.tile_plans.iter().any(|tile_plan| tile_plan.origin.is_some())
    }

    fn get_reused_hash(&self, chunk_index: usize) -> Option<Hash> {
        self.reused_hashes.get(chunk_index).copied().flatten()
    }

    pub fn count_reused_chunks(&self) -> usize {
        self.reused_hashes.iter().flatten().count()
    }

    /// Estimates the bytes of memory traffic of a pass that reads `delta_count` deltas.
    pub fn estimate_traffic(&self, delta_count: usize) -> u64 {
        let plane_count = if self.has_sums() { self.engine.count_planes() } else { 0 };
        let size = ((self.chunks.len() - self.count_reused_chunks()) * CHUNK_SIZE) as u64;
        let size = size.min(self.engine.get_model_size());
        size.saturating_mul((3 + 2 * plane_count + delta_count) as u64)
    }

    /// Returns the hash of each chunk.
    pub fn write_chunks(
        &self,
        base: &dyn PayloadReader,
        sink: &dyn ChunkSink,
    ) -> Result<Vec<Hash>, PassError> {
        let header = self.engine.create_header(&self.plan.set_digest);
        let batch_length = self.updater.compute_batch_length(self.is_restored());
        let ranges = batch_length.split_chunks(self.chunks.clone());
        let merge_range = |scratch: &mut Scratch, position: usize| {
            let chunks = ranges[position].clone();
            self.write_range(
                base,
                &header,
                (chunks, batch_length),
                sink,
                scratch,
                |tiles, scratch| self.merge_batch(tiles, scratch),
            )
        };
        let workers = &self.engine.indexer.workers;
        let thread_count =
            workers.count_threads(self.estimate_traffic(self.updater.count_deltas()));
        Ok(workers.map_items(thread_count, ranges.len(), merge_range)?.concat())
    }

    /// Reads `chunks` of the base, lets `merge_batch` change each batch of tiles, which it gets as
    /// indexes and bytes, and returns the hash of each chunk.
    pub fn write_range(
        &self,
        base: &dyn PayloadReader,
        header: &[u8],
        (chunks, batch_length): (Range<usize>, BatchLength),
        sink: &dyn ChunkSink,
        scratch: &mut Scratch,
        mut merge_batch: impl FnMut(Vec<(usize, &mut [u8])>, &mut Scratch) -> Result<(), PassError>,
    ) -> Result<Vec<Hash>, PassError> {
        if let Some(hashes) = chunks.clone().map(|index| self.get_reused_hash(index)).collect() {
            return Ok(hashes);
        }
        let size = self.engine.get_model_size();
        let [first, last] =
            [chunks.start, chunks.end - 1].map(|it| get_chunk_range(size, it as u32));
        let (range, mut output) = (first.start..last.end, std::mem::take(&mut scratch.output));
        let bytes =
            self.engine.read_base(base, header, range, &mut output, &mut scratch.inputs[0])?;
        let tile_size = self.engine.tile_size as usize;
        let mut tile_indexes = first.start as usize / tile_size..;
        for bytes in bytes.chunks_mut(batch_length.tile_count * tile_size) {
            let tiles = bytes.chunks_mut(tile_size).zip(&mut tile_indexes);
            merge_batch(tiles.map(|(bytes, index)| (index, bytes)).collect(), scratch)?;
        }
        let write_chunk = |(index, bytes): (usize, &[u8])| {
            if let Some(hash) = self.get_reused_hash(index) {
                return Ok(hash);
            }
            let chunk_hash = hash_chunk(size, index as u32, bytes);
            sink.write_chunk(index as u32, bytes, &chunk_hash).map_err(MergeError::Sink)?;
            Ok(chunk_hash)
        };
        let hashes = chunks.zip(bytes.chunks(CHUNK_SIZE)).map(write_chunk).collect();
        scratch.output = output;
        hashes
    }

    fn merge_batch(
        &self,
        tiles: Vec<(usize, &mut [u8])>,
        scratch: &mut Scratch,
    ) -> Result<(), PassError> {
        self.updater.cancellation.ensure_not_cancelled()?;
        let get_additions =
            |index| self.get_tile_plan(index).additions.as_deref().unwrap_or_default();
        let mut batch = self.create_batch(tiles.into_iter().filter(|&(index, _)| {
            self.get_tile_plan(index).origin.is_some() || !get_additions(index).is_empty()
        }));
        // The locks make a snapshot wait, so it sees each tile before or after its update.
        let mut slots: Vec<_> =
            batch.iter().map(|entry| self.engine.accumulators.tiles[entry.index].lock()).collect();
        let transients = self.update_accumulators(&mut batch, &mut slots, scratch)?;
        let inputs =
            (batch.iter().zip(&slots).zip(&transients)).map(|((entry, slot), transient)| {
                let accumulators =
                    slot.as_ref().map(|resident| &resident.sums).or(transient.as_ref());
                (accumulators, get_additions(entry.index))
            });
        let inputs: Vec<_> = inputs.collect();
        self.finalize_batch(&mut batch, &inputs, scratch)?;
        for (entry, slot) in batch.into_iter().zip(&mut slots) {
            if let Some(resident) = slot.as_mut() {
                resident.output = entry.output;
            }
        }
        transients.into_iter().flatten().for_each(|sums| scratch.release_sums(sums));
        Ok(())
    }

    pub fn create_batch<'b>(
        &self,
        tiles: impl IntoIterator<Item = (usize, &'b mut [u8])>,
    ) -> Vec<BatchTile<'b>>
    where
        'a: 'b,
    {
        let create_entry = |(index, bytes)| {
            let (tile, masks) = (self.engine.create_tile(index), self.plan.masks.as_ref());
            let mask = masks.map(|masks| tile.derive_mask(masks, masks.is_rotating()));
            BatchTile { index, tile, mask, bytes, output: None }
        };
        tiles.into_iter().map(create_entry).collect()
    }

    /// Turns the base's bytes into the model's. `inputs` has each tile's accumulators for the target
    /// set, and the additions that replace them if they are absent or the masks are redrawn.
    pub fn finalize_batch(
        &self,
        batch: &mut [BatchTile<'_>],
        inputs: &[(Option<&TileSums>, &[Change])],
        scratch: &mut Scratch,
    ) -> Result<(), PassError> {
        let Self { engine, plan, .. } = self;
        let mut direct_tiles = Vec::new();
        for (entry, &(accumulators, additions)) in batch.iter_mut().zip(inputs) {
            let BatchTile { tile, mask, bytes, output, .. } = entry;
            let shape = Shape { group_count: 1, ..engine.get_shape(tile) };
            let Some(sums) = accumulators.filter(|_| !self.is_redrawn) else {
                direct_tiles.push((entry, additions, scratch.take_sums(shape)));
                continue;
            };
            let rotations = mask.as_ref().map_or(&[][..], |mask| &mask.rotations);
            let sums = SelectedSums { sums, rotations };
            tile.finalize_bytes(sums, plan, bytes, output.as_mut(), &mut scratch.batch);
        }
        let mut updates: Vec<_> = (direct_tiles.iter_mut())
            .map(|(entry, changes, sums)| TileUpdate {
                changes,
                tile: &entry.tile,
                mask: entry.mask.as_ref(),
                sums,
                output: None,
            })
            .collect();
        self.updater.apply_changes(&mut updates, self.updater.cancellation, scratch)?;
        for (BatchTile { tile, bytes, .. }, _, sums) in direct_tiles {
            let selected = SelectedSums { sums: &sums, rotations: &[] };
            tile.finalize_bytes(selected, plan, bytes, None, &mut scratch.batch);
            scratch.release_sums(sums);
        }
        Ok(())
    }

    /// Leaves each tile's accumulators for the target set in its slot, or returns them if the memory
    /// budget has no room. Does neither if a direct merge of the tile is better.
    fn update_accumulators(
        &self,
        batch: &mut [BatchTile<'_>],
        slots: &mut [MutexGuard<'_, Option<Box<ResidentTile>>>],
        scratch: &mut Scratch,
    ) -> Result<Vec<Option<TileSums>>, PassError> {
        // A cancellation must not drop sums that the next merge would only update.
        let has_resident_sums = slots.iter().any(|slot| slot.is_some());
        let cancellation = if has_resident_sums {
            CancellationFlag::get_unset()
        } else {
            self.updater.cancellation
        };
        let mut taken_sums = (batch.iter_mut().zip(&mut *slots))
            .map(|(entry, slot)| self.take_accumulators(entry, slot, scratch))
            .collect::<Result<Vec<_>, _>>()?;
        let mut updates: Vec<_> = (batch.iter_mut().zip(&mut taken_sums))
            .filter_map(|(BatchTile { tile, mask, bytes, output, .. }, taken)| {
                let TakenSums { sums, changes, rotating_mask, .. } = taken.as_mut()?;
                let mask = rotating_mask.as_ref().or(mask.as_ref());
                let (plan, base) = (self.plan, &**bytes);
                let output = output.as_mut().map(|output| OutputUpdate { output, plan, base });
                Some(TileUpdate { changes, tile, mask, sums, output })
            })
            .collect();
        self.updater.apply_changes(&mut updates, cancellation, scratch)?;
        let results = taken_sums.into_iter().zip(slots);
        Ok(results.map(|(taken, slot)| self.store_accumulators(taken?, slot)).collect())
    }

    /// Returns `None` if a direct merge of the tile is better.
    fn take_accumulators(
        &self,
        BatchTile { index, tile, bytes, output, .. }: &mut BatchTile<'_>,
        slot: &mut Option<Box<ResidentTile>>,
        scratch: &mut Scratch,
    ) -> Result<Option<TakenSums<'_>>, PassError> {
        let (engine, shape) = (self.engine, self.engine.get_shape(tile));
        let TilePlan { origin: Some(origin), additions } = self.get_tile_plan(*index) else {
            return Ok(None);
        };
        if let (Origin::Memory(changes), Some(resident)) = (origin, &mut *slot) {
            engine.create_alternate(resident, changes, &self.updater);
        }
        let alternate = slot.as_mut().and_then(|resident| resident.alternate.take());
        let previous_output = slot.as_mut().and_then(|resident| resident.output.take());
        // Emptying the slot first means that an error or a panic leaves no half-updated sums.
        let (mut sums, reservation) = match slot.take().map(|resident| *resident) {
            Some(ResidentTile { sums, reservation, .. }) => (sums, Some(reservation)),
            None => {
                let reservation =
                    engine.memory_budget.reserve_memory(shape.count_sums() * size_of::<i64>());
                let is_restored = matches!(origin, Origin::Snapshot(_)) && !self.is_redrawn;
                if reservation.is_none() && !is_restored {
                    return Ok(None);
                }
                (scratch.take_sums(shape), reservation)
            }
        };
        if self.has_resident_sums || previous_output.is_some() {
            *output = engine.prepare_output(previous_output, tile, bytes.len(), self.plan);
        }
        let changes: &[Change] = match (origin, &self.snapshot) {
            (Origin::Memory(changes), _) => changes,
            (Origin::Snapshot(changes), Some(snapshot)) => {
                snapshot.read_tile(*index, &mut sums).map_err(PassError::Snapshot)?;
                changes
            }
            _ => additions.as_deref().unwrap_or_default(),
        };
        let rotating_mask = self.is_redrawn.then(|| engine.derive_accumulator_mask(tile)).flatten();
        Ok(Some(TakenSums { sums, reservation, alternate, changes, rotating_mask }))
    }

    /// Leaves the updated sums in `slot`, or returns them if the memory budget has no room.
    fn store_accumulators(
        &self,
        TakenSums { mut sums, reservation, alternate, .. }: TakenSums<'_>,
        slot: &mut Option<Box<ResidentTile>>,
    ) -> Option<TileSums> {
        if reservation.is_some() {
            sums.shrink_planes(self.engine.indexer.tuning.simd_level);
        }
        let resize = |mut reservation: Reservation| {
            reservation.try_resize(sums.compute_size()).then_some(reservation)
        };
        let Some(reservation) = reservation.and_then(resize) else { return Some(sums) };
        sums.free_unused_memory();
        *slot = Some(Box::new(ResidentTile {
            summed_set: self.updater.target.clone(),
            sums,
            reservation,
            output: None,
            alternate,
        }));
        None
    }

    pub fn is_restored(&self) -> bool {
        self.tile_plans
            .iter()
            .any(|tile_plan| matches!(tile_plan.origin, Some(Origin::Snapshot(_))))
    }

    /// Returns whether the next pass will read the same deltas again. Call it after this one.
    pub fn is_repeated(&self) -> bool {
        let has_deltas = |TilePlan { origin, additions }: &TilePlan| {
            origin.is_some() || additions.as_ref().is_some_and(|additions| !additions.is_empty())
        };
        let mut tiles =
            self.tile_plans.iter().zip(&self.engine.accumulators.tiles[self.get_tiles()]);
        self.is_redrawn
            || tiles.any(|(tile_plan, slot)| has_deltas(tile_plan) && slot.lock().is_none())
    }
}

impl Engine {
    /// Returns `range` of the model in `output`, with the model's header and the base's data.
    pub(super) fn read_base<'b>(
        &self,
        base: &dyn PayloadReader,
        header: &[u8],
        range: Range<u64>,
        output: &'b mut AlignedBuffer,
        buffer: &mut AlignedBuffer,
    ) -> Result<&'b mut [u8], MergeError> {
        let Engine { model_layout, base_tensors, base_index, recipe, .. } = self;
        // The model has the base's tensors, in the same order.
        let find_elements = |(index, overlap): (usize, Range<u64>)| {
            let (tensor, start) =
                (&base_tensors[index], model_layout.get_tensors()[index].range.start);
            let get_index = |offset| (offset - start) / tensor.element_size as u64;
            ElementRange { tensor, elements: get_index(overlap.start)..get_index(overlap.end) }
        };
        let ranges: Vec<_> = model_layout.find_overlaps(range.clone()).map(find_elements).collect();
        let describe_error = |error| MergeError::for_payload(recipe.get_base_payload_hash(), error);
        let data_start = (header.len() as u64).clamp(range.start, range.end);
        if data_start == range.start {
            return base
                .read_elements(&ranges, &base_index.checksums, output)
                .map_err(describe_error);
        }
        let bytes = output.ensure_length((range.end - range.start) as usize);
        let (header_bytes, data) = bytes.split_at_mut((data_start - range.start) as usize);
        header_bytes.copy_from_slice(&header[range.start as usize..data_start as usize]);
        data.copy_from_slice(
            base.read_elements(&ranges, &base_index.checksums, buffer).map_err(describe_error)?,
        );
        Ok(bytes)
    }
}
