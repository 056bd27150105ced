//! When a snapshot is written, and how that runs beside merges.

use std::{collections::BTreeSet, fs, io, path::Path, sync::Arc};

use super::{
    CancellationFlag, Engine, OpenPayload,
    snapshot::{Snapshot, SnapshotWriter},
    summed_set::SummedSet,
    sums::TileSums,
    tile::{Tile, TileMask},
    update::{Changes, PassError, TileUpdate, Updater},
    workers::Scratch,
};

/// A snapshot has only the tiles whose deltas are this many times the size of their sums. Otherwise a
/// rebuild is hardly slower than reading them.
const MIN_SET_TO_SNAPSHOT_RATIO: u64 = 4;
/// For sums in memory, a large snapshot only shortens a restart. A disk reads it at about 300 MB/s,
/// while 8 cores merge about 5 GB/s of deltas.
const MIN_SET_TO_LARGE_SNAPSHOT_RATIO: u64 = 16;

/// A tile whose sums are not in memory, so that the snapshot's writer must update them.
struct AbsentTile<'a> {
    tile: Tile<'a>,
    mask: Option<TileMask>,
    changes: Changes,
    sums: TileSums,
}

/// Updates the tiles of `batch`, and moves them to `writer`.
fn write_batch(
    batch: &mut Vec<AbsentTile<'_>>,
    updater: &Updater<'_>,
    writer: &mut SnapshotWriter,
    scratch: &mut Scratch,
) -> Result<(), PassError> {
    let mut updates: Vec<_> = (batch.iter_mut())
        .map(|AbsentTile { tile, mask, changes, sums }| TileUpdate {
            changes,
            tile,
            mask: mask.as_ref(),
            sums,
            output: None,
        })
        .collect();
    updater.apply_changes(&mut updates, CancellationFlag::get_unset(), scratch)?;
    for AbsentTile { sums, .. } in batch.drain(..) {
        writer.add_tile(&updater.target, &sums);
        scratch.release_sums(sums);
        writer.write_pending(true).map_err(PassError::Snapshot)?;
    }
    Ok(())
}

impl Engine {
    pub(super) fn get_snapshot(&self) -> Option<Arc<Snapshot>> {
        self.state.lock().snapshot.clone()
    }

    /// Returns whether there is a snapshot, which may need payloads that have left the set.
    pub fn has_snapshot(&self) -> bool {
        self.get_snapshot().is_some()
    }

    /// Returns the size in bytes of all accumulators, in their smallest layout and without padding.
    pub fn estimate_accumulator_size(&self) -> u64 {
        let tensors = self.model_layout.get_tensors().iter();
        let floats = tensors.filter(|tensor| tensor.dtype.to_float().is_some());
        let element_count: u64 = floats.map(|tensor| tensor.count_elements()).sum();
        element_count * (self.count_planes() * size_of::<i64>()) as u64
    }

    /// Returns each tile's size in a snapshot of `target`, which is 0 if it is left out.
    fn list_stored_sizes(&self, target: &SummedSet) -> Vec<u64> {
        let sizes = self.list_sizes_at_ratio(target, MIN_SET_TO_SNAPSHOT_RATIO);
        if sizes.iter().sum::<u64>() <= self.indexer.tuning.max_small_snapshot_size {
            return sizes;
        }
        self.list_sizes_at_ratio(target, MIN_SET_TO_LARGE_SNAPSHOT_RATIO)
    }

    fn list_sizes_at_ratio(&self, target: &SummedSet, resident_ratio: u64) -> Vec<u64> {
        let is_accumulating = self.state.lock().is_accumulating;
        let (must_accumulate, mut last_count) = (self.indexer.tuning.must_accumulate, (0..0, 0));
        let compute_size = |tile_index| {
            let (tensors, range) = (self.find_tensors(tile_index), self.get_tile_range(tile_index));
            if last_count.0 != tensors {
                last_count = (tensors.clone(), target.count_members(&tensors));
            }
            let element_count = self.create_tile(tile_index).count_elements();
            let size = (element_count * self.count_planes() * size_of::<i64>()) as u64;
            let set_size = (range.end - range.start) * last_count.1 as u64;
            let is_resident = self.accumulators.get_summed_set(tile_index).is_some();
            let ratio = if is_resident { resident_ratio } else { MIN_SET_TO_SNAPSHOT_RATIO };
            let is_stored = is_accumulating
                && self.needs_sums(last_count.1, true)
                && (must_accumulate || set_size >= ratio * size);
            if is_stored { size } else { 0 }
        };
        (0..self.accumulators.tiles.len()).map(compute_size).collect()
    }

    /// Makes the snapshot independent of every payload that left the set before the last merge:
    /// writes a new one, keeps the old one if it lacks only a few additions, or deletes it if the
    /// set is too small to need one. Returns whether it wrote one. After an error there is none.
    ///
    /// `admit_size` may refuse the disk space. `before_commit` runs when every tile is copied, and
    /// before the new file replaces the old. Merges can run meanwhile, and wait only while one
    /// tile is copied. Only one call may run at a time.
    pub fn update_snapshot(
        &self,
        open_payload: &OpenPayload<'_>,
        admit_size: impl FnOnce(u64) -> io::Result<()>,
        before_commit: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<bool> {
        let (path, latest) = {
            let state = self.state.lock();
            (state.snapshot_path.clone(), state.latest.clone())
        };
        let (Some(path), Some(latest)) = (path, latest) else { return Ok(false) };
        let sizes = self.list_stored_sizes(&latest.summed_set);
        let size = sizes.iter().sum();
        if size == 0 {
            self.delete_snapshot();
            return Ok(false);
        }
        let lost_payloads = BTreeSet::new();
        let mut updater =
            Updater::new(self, latest.summed_set.clone(), open_payload, &lost_payloads);
        let max_addition_count =
            if self.indexer.tuning.must_accumulate { 0 } else { self.count_equivalent_deltas() };
        let is_recent = |old: Arc<Snapshot>| {
            sizes.iter().enumerate().all(|(tile_index, &size)| {
                let Some(summed_set) = old.get_summed_set(tile_index) else { return size == 0 };
                let changes = updater.list_changes(summed_set, &self.find_tensors(tile_index));
                changes.len() <= max_addition_count
                    && !changes.iter().any(|change| change.is_removal)
            })
        };
        if self.get_snapshot().is_some_and(is_recent) {
            return Ok(false);
        }
        let result = admit_size(size).and_then(|()| {
            self.write_snapshot(&path, &sizes, updater, before_commit).map_err(
                |error| match error {
                    PassError::Snapshot(error) => error,
                    PassError::LostPayload(_, error) => io::Error::other(error),
                    PassError::Merge(error) => io::Error::other(error),
                },
            )
        });
        result.inspect_err(|_| self.delete_snapshot()).map(|()| true)
    }

    fn write_snapshot(
        &self,
        path: &Path,
        sizes: &[u64],
        mut updater: Updater<'_>,
        before_commit: impl FnOnce() -> io::Result<()>,
    ) -> Result<(), PassError> {
        let describe = PassError::Snapshot;
        let mut writer = SnapshotWriter::create(path, self.format).map_err(describe)?;
        let previous = self.get_snapshot();
        let mut guard = self.indexer.workers.take_scratch();
        let scratch = &mut guard.0;
        let mut batch = Vec::new();
        for (tile_index, slot) in self.accumulators.tiles.iter().enumerate() {
            if self.state.lock().snapshot_path.is_none() {
                return Err(describe(io::ErrorKind::Interrupted.into()));
            }
            // The file has the tiles in order, so a tile that needs no update ends the batch.
            if sizes[tile_index] == 0 || slot.lock().is_some() {
                write_batch(&mut batch, &updater, &mut writer, scratch)?;
            }
            if sizes[tile_index] == 0 {
                writer.skip_tile();
                continue;
            }
            let is_resident = batch.is_empty()
                && (slot.lock().as_ref())
                    .map(|tile| writer.add_tile(&tile.summed_set, &tile.sums))
                    .is_some();
            if is_resident {
                writer.write_pending(false).map_err(describe)?;
                continue;
            }
            let tile = self.create_tile(tile_index);
            let mut sums = scratch.take_sums(self.get_shape(&tile));
            let (tensors, mut changes) = (self.find_tensors(tile_index), None);
            if let Some(previous) = &previous
                && let Some(summed_set) = previous.get_summed_set(tile_index)
            {
                changes = updater.prepare_changes(summed_set, &tensors, false)?;
                if changes.is_some() {
                    previous.read_tile(tile_index, &mut sums).map_err(describe)?;
                }
            }
            let changes = changes.map_or_else(|| updater.prepare_additions(&tensors, false), Ok)?;
            let mask = self.derive_accumulator_mask(&tile);
            batch.push(AbsentTile { tile, mask, changes, sums });
            if batch.len() >= updater.compute_batch_length(true).tile_count {
                write_batch(&mut batch, &updater, &mut writer, scratch)?;
            }
        }
        write_batch(&mut batch, &updater, &mut writer, scratch)?;
        writer.write_manifest().map_err(describe)?;
        before_commit().map_err(describe)?;
        // This lock keeps a closed engine from replacing its successor's file.
        let _file_guard = self.snapshot_file_lock.lock();
        if self.state.lock().snapshot_path.is_some() {
            let snapshot = writer.persist_snapshot(path).map_err(describe)?;
            self.state.lock().snapshot = Some(Arc::new(snapshot));
        }
        Ok(())
    }

    /// Reads the whole snapshot, if there is one. Deletes it and returns false if it is damaged.
    pub fn verify_snapshot(&self) -> bool {
        let result = self.get_snapshot().map_or(Ok(()), |snapshot| snapshot.verify_file());
        result.inspect_err(|error| self.discard_damaged_snapshot(error)).is_ok()
    }

    pub fn delete_snapshot(&self) {
        self.remove_snapshot(false);
    }

    /// Deletes the snapshot, and prevents this engine from writing another.
    pub fn close_snapshot(&self) {
        self.remove_snapshot(true);
    }

    fn remove_snapshot(&self, is_closing: bool) {
        let _file_guard = self.snapshot_file_lock.lock();
        let (_snapshot, path) = {
            let mut state = self.state.lock();
            let path = state.snapshot_path.clone();
            state.snapshot_path.take_if(|_| is_closing);
            (state.snapshot.take(), path)
        };
        if let Some(Err(error)) = path.map(fs::remove_file)
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(%error, "cannot delete a snapshot");
        }
    }
}
