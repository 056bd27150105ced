//! Merges a set from copies of the accumulators, beside the merges that update them.
//!
//! Each tile is copied with the set that it describes at that moment, so a concurrent merge waits
//! at most for the copy of one tile, and only changes which differences are applied.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use mergemesh_tensor::{ChunkSink, chunk::combine_chunk_hashes};
use mergemesh_types::{BlobRef, ContributionSet, Hash, count_chunks};

use super::{
    CancellationFlag, Engine, MergedModel, OpenPayload,
    pass::{BatchTile, Pass},
    snapshot::Snapshot,
    summed_set::SummedSet,
    sums::TileSums,
    update::{Changes, PassError, TileUpdate, Updater},
    workers::{Scratch, ScratchGuard},
};
use crate::{MergeError, PayloadReader, plan::SetPlan};

/// Each thread keeps its own deltas open, and the cores are for merges.
const MAX_THREAD_COUNT: usize = 4;

struct Derivation<'a> {
    engine: &'a Engine,
    plan: &'a SetPlan,
    contributions: &'a ContributionSet,
    open_payload: &'a OpenPayload<'a>,
    lost_payloads: &'a BTreeSet<Hash>,
    snapshot: Option<Arc<Snapshot>>,
    is_restored: AtomicBool,
    chunks: Range<usize>,
    wait_for_turn: &'a (dyn Fn() -> bool + Sync),
}

/// Where a tile's sums come from.
enum Source<'a> {
    Memory,
    Snapshot(&'a Snapshot),
    Empty,
}

/// How long each chunk waits for a running merge. Back-to-back merges cannot starve a derivation.
const MAX_WAIT_STEP_COUNT: usize = 10;
const WAIT_STEP: Duration = Duration::from_millis(2);

impl Engine {
    /// On a busy machine, a thread that is preempted while it copies a tile would delay the merge.
    fn wait_for_merge(&self) {
        let steps =
            (0..MAX_WAIT_STEP_COUNT).take_while(|_| self.accumulators.merge_lock.is_locked());
        steps.for_each(|_| std::thread::sleep(WAIT_STEP));
    }

    /// Like [`Engine::advance_to_set`], but leaves the accumulators and the snapshot unchanged, and may
    /// run during a merge. It reads only the deltas by which the set differs from theirs, unless a
    /// direct merge reads fewer or the set's masks are redrawn.
    pub fn derive_set(
        &self,
        contributions: &ContributionSet,
        open_payload: &OpenPayload<'_>,
        sink: &dyn ChunkSink,
    ) -> Result<MergedModel, MergeError> {
        let chunks = 0..count_chunks(self.get_model_size());
        let wait_for_turn = || {
            self.wait_for_merge();
            true
        };
        let (merged, _) =
            self.run_derivation(contributions, chunks, open_payload, sink, &wait_for_turn)?;
        self.trim_caches();
        Ok(merged)
    }

    /// Like [`Self::derive_set`] for the model's `chunks` alone, and returns their hashes. Each thread
    /// calls `wait_for_turn` before its next chunks, with no lock held. False cancels the derivation.
    pub fn derive_chunks(
        &self,
        contributions: &ContributionSet,
        chunks: Range<u32>,
        open_payload: &OpenPayload<'_>,
        sink: &dyn ChunkSink,
        wait_for_turn: &(dyn Fn() -> bool + Sync),
    ) -> Result<Vec<Hash>, MergeError> {
        Ok(self.run_derivation(contributions, chunks, open_payload, sink, wait_for_turn)?.1)
    }

    /// Returns the hashes of `chunks`. The model's hash is valid only if those are all chunks.
    fn run_derivation(
        &self,
        contributions: &ContributionSet,
        chunks: Range<u32>,
        open_payload: &OpenPayload<'_>,
        sink: &dyn ChunkSink,
        wait_for_turn: &(dyn Fn() -> bool + Sync),
    ) -> Result<(MergedModel, Vec<Hash>), MergeError> {
        let plan = SetPlan::new(&self.recipe, contributions)?;
        let base = self.open_base(open_payload)?;
        let (mut lost_payloads, mut is_snapshot_usable) = (BTreeSet::new(), true);
        loop {
            let derivation = Derivation {
                engine: self,
                plan: &plan,
                contributions,
                open_payload,
                lost_payloads: &lost_payloads,
                snapshot: self.get_snapshot().filter(|_| is_snapshot_usable),
                is_restored: AtomicBool::new(false),
                chunks: chunks.start as usize..chunks.end as usize,
                wait_for_turn,
            };
            match derivation.write_model(&*base, sink) {
                Ok(result) => return Ok(result),
                Err(PassError::Merge(error)) => return Err(error),
                Err(PassError::Snapshot(_)) => is_snapshot_usable = false,
                Err(PassError::LostPayload(payload_hash, _)) => {
                    _ = lost_payloads.insert(payload_hash)
                }
            }
        }
    }
}

impl<'a> Derivation<'a> {
    fn create_pass(&self, target: &Arc<SummedSet>) -> Pass<'a> {
        let updater =
            Updater::new(self.engine, target.clone(), self.open_payload, self.lost_payloads);
        Pass::without_origins(self.engine, self.plan, updater)
    }

    fn write_model(
        &self,
        base: &dyn PayloadReader,
        sink: &dyn ChunkSink,
    ) -> Result<(MergedModel, Vec<Hash>), PassError> {
        let (engine, workers) = (self.engine, &self.engine.indexer.workers);
        let (size, set_digest) = (engine.get_model_size(), self.plan.set_digest);
        let wait_for_turn = || (self.wait_for_turn)().then_some(()).ok_or(MergeError::Cancelled);
        wait_for_turn()?;
        // This scans the deltas once and keeps their indexes cached, so that no thread scans again.
        let updater = Updater::for_contributions(
            engine,
            self.contributions,
            self.open_payload,
            self.lost_payloads,
            CancellationFlag::get_unset(),
        )?;
        let mut first_pass = Pass::without_origins(engine, self.plan, updater);
        let mut has_sums = false;
        for tile_index in engine.find_tiles(&self.chunks) {
            let resident_set = engine.accumulators.get_summed_set(tile_index);
            let (source, _) =
                self.choose_source(&mut first_pass, tile_index, resident_set, true)?;
            has_sums |= !matches!(source, Source::Empty);
        }
        let batch_length = first_pass.updater.compute_batch_length(has_sums);
        let ranges = batch_length.split_chunks(self.chunks.clone());

        let header = engine.create_header(&set_digest);
        let delta_count = AtomicUsize::new(first_pass.updater.count_deltas());
        let traffic_size = first_pass.estimate_traffic(first_pass.updater.count_deltas());
        let derive_range = |(pass, scratch): &mut (Pass<'a>, ScratchGuard<'_>), index: usize| {
            wait_for_turn()?;
            let (range, scratch) = ((ranges[index].clone(), batch_length), &mut scratch.0);
            let hashes =
                first_pass.write_range(base, &header, range, sink, scratch, |tiles, scratch| {
                    self.derive_batch(pass, tiles, scratch)
                });
            delta_count.fetch_max(pass.updater.count_deltas(), Ordering::Relaxed);
            hashes
        };
        let chunk_hashes = workers.map_with_state(
            workers.count_threads(traffic_size).min(MAX_THREAD_COUNT),
            ranges.len(),
            || (self.create_pass(&first_pass.updater.target), workers.take_scratch()),
            derive_range,
        )?;
        let chunk_hashes = chunk_hashes.concat();
        let merged = MergedModel {
            set_digest,
            model: BlobRef { hash: combine_chunk_hashes(&chunk_hashes), size },
            delta_count: delta_count.into_inner(),
            is_restored: self.is_restored.load(Ordering::Relaxed),
            reused_chunk_count: 0,
            is_repeated: true,
            has_lost_payload: !self.lost_payloads.is_empty(),
        };
        Ok((merged, chunk_hashes))
    }

    /// Returns the best source of the tile's sums, and prepares the changes that they need.
    fn choose_source(
        &self,
        pass: &mut Pass<'a>,
        tile_index: usize,
        resident_set: Option<Arc<SummedSet>>,
        is_parallel: bool,
    ) -> Result<(Source<'_>, Changes), PassError> {
        let tensors = self.engine.find_tensors(tile_index);
        let resident = resident_set.as_ref().map(|summed_set| (Source::Memory, summed_set));
        let stored = (self.snapshot.as_deref()).and_then(|snapshot| {
            Some((Source::Snapshot(snapshot), snapshot.get_summed_set(tile_index)?))
        });
        for (source, summed_set) in resident.into_iter().chain(stored).filter(|_| !pass.is_redrawn)
        {
            if let Some(changes) =
                pass.updater.prepare_changes(summed_set, &tensors, is_parallel)?
            {
                return Ok((source, changes));
            }
        }
        Ok((Source::Empty, pass.updater.prepare_additions(&tensors, is_parallel)?))
    }

    fn derive_batch(
        &self,
        pass: &mut Pass<'a>,
        tiles: Vec<(usize, &mut [u8])>,
        scratch: &mut Scratch,
    ) -> Result<(), PassError> {
        let mut batch = pass.create_batch(tiles);
        let mut copies = (batch.iter())
            .map(|entry| self.copy_sums(pass, entry, scratch))
            .collect::<Result<Vec<_>, _>>()?;
        let mut updates: Vec<_> = (batch.iter().zip(&mut copies))
            .filter_map(|(BatchTile { tile, mask, .. }, (sums, changes))| {
                Some(TileUpdate {
                    changes,
                    tile,
                    mask: mask.as_ref(),
                    sums: sums.as_mut()?,
                    output: None,
                })
            })
            .collect();
        pass.updater.apply_changes(&mut updates, CancellationFlag::get_unset(), scratch)?;
        let inputs: Vec<_> =
            copies.iter().map(|(sums, changes)| (sums.as_ref(), &**changes)).collect();
        pass.finalize_batch(&mut batch, &inputs, scratch)?;
        copies.into_iter().filter_map(|(sums, _)| sums).for_each(|sums| scratch.release_sums(sums));
        Ok(())
    }

    /// Returns a copy of the tile's sums, unless it is merged directly, and the changes that it needs.
    fn copy_sums(
        &self,
        pass: &mut Pass<'a>,
        entry: &BatchTile<'_>,
        scratch: &mut Scratch,
    ) -> Result<(Option<TileSums>, Changes), PassError> {
        let (tile_index, shape) = (entry.index, self.engine.get_shape(&entry.tile));
        // The pages are touched before the lock is taken.
        let mut sums = scratch.take_sums(shape);
        let slot = &self.engine.accumulators.tiles[tile_index];
        let resident_set = slot.lock().as_ref().filter(|_| !pass.is_redrawn).map(|resident| {
            sums.copy_from(&resident.sums);
            resident.summed_set.clone()
        });
        let (source, changes) = self.choose_source(pass, tile_index, resident_set, false)?;
        match source {
            Source::Memory => {}
            Source::Snapshot(snapshot) => {
                sums = TileSums::new(shape, sums.into_buffers());
                snapshot.read_tile(tile_index, &mut sums).map_err(PassError::Snapshot)?;
                self.is_restored.store(true, Ordering::Relaxed);
            }
            Source::Empty => {
                scratch.release_sums(sums);
                return Ok((None, changes));
            }
        }
        Ok((Some(sums), changes))
    }
}
