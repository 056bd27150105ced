//! The snapshot file: each tile's sums, then a manifest, its size and its hash.
//! `docs/internals/disk-format.md` describes the bytes. Nothing in it is used before it is
//! verified, so a torn or damaged file costs only a rebuild.

use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::{
    summed_set::{SummedSet, intern_summed_set},
    sums::{Shape, SumRange, TileSums},
};
use crate::{AlignedBuffer, payload::compute_checksum};

/// Changes whenever the meaning of a tile's bytes does.
const LAYOUT_VERSION: u32 = 6;
const TRAILER_SIZE: u64 = 8 + 32;
/// Writes are synced in pieces, so that a write's fsync never waits behind more than this.
const SYNC_INTERVAL: u64 = 4 << 20;

/// Names the files of snapshots that are not complete.
pub const TEMPORARY_SNAPSHOT_SUFFIX: &str = ".partial";

#[derive(Serialize, Deserialize)]
struct TileEntry {
    offset: u64,
    shape: Shape,
    range: SumRange,
    summed_set_index: usize,
    narrow_checksum: u64,
    wide_checksum: Option<u64>,
}

impl TileEntry {
    fn get_narrow_size(&self) -> usize {
        self.shape.count_sums() * size_of::<i64>()
    }

    fn get_wide_offset(&self) -> u64 {
        self.offset + self.get_narrow_size() as u64
    }
}

#[derive(Serialize, Deserialize)]
struct SnapshotManifest {
    format: Hash,
    /// Merges continue while a snapshot is written, so its tiles may describe different sets.
    summed_sets: Vec<Arc<SummedSet>>,
    /// `None` for a tile that is cheaper to rebuild.
    tiles: Vec<Option<TileEntry>>,
}

/// Identifies everything that determines the position and meaning of a sum.
pub(super) fn identify_format(recipe_hash: &Hash, tile_size: u64) -> Hash {
    Hash::hash_parts(&[&LAYOUT_VERSION.to_le_bytes(), &recipe_hash.0, &tile_size.to_le_bytes()])
}

fn describe_damage(message: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.to_string())
}

pub(super) struct Snapshot {
    file: File,
    manifest: SnapshotManifest,
}

impl Snapshot {
    pub fn open(path: &Path, format: &Hash) -> io::Result<Self> {
        let file = File::open(path)?;
        let bytes = Self::read_manifest(&file)?;
        if !bytes.starts_with(&format.0) {
            let message = "the file has another recipe or layout";
            return Err(io::Error::new(io::ErrorKind::Unsupported, message));
        }
        Ok(Self { file, manifest: postcard::from_bytes(&bytes).map_err(describe_damage)? })
    }

    /// Returns the manifest's verified bytes.
    fn read_manifest(file: &File) -> io::Result<Vec<u8>> {
        let trailer_offset = file.metadata()?.len().saturating_sub(TRAILER_SIZE);
        let mut trailer = [[0; 8]; TRAILER_SIZE as usize / 8];
        file.read_exact_at(trailer.as_flattened_mut(), trailer_offset)?;
        // A damaged size must not cause a large allocation, so it is stored with its complement.
        let [size, complement] =
            [0, 1].map(|index| u32::from_le_bytes(trailer[0].as_chunks().0[index]));
        let offset = (trailer_offset.checked_sub(size.into()).filter(|_| size == !complement))
            .ok_or_else(|| describe_damage("the size of the manifest is corrupt"))?;
        let mut bytes = vec![0; size as usize];
        file.read_exact_at(&mut bytes, offset)?;
        if Hash::hash_bytes(&bytes).0 != trailer[1..].as_flattened() {
            return Err(describe_damage("the manifest does not match its hash"));
        }
        Ok(bytes)
    }

    pub fn verify_file(&self) -> io::Result<()> {
        Self::read_manifest(&self.file)?;
        let mut buffer = AlignedBuffer::default();
        self.manifest.tiles.iter().flatten().try_for_each(|entry| {
            self.read_part(
                buffer.ensure_length(entry.get_narrow_size()),
                entry.offset,
                entry.narrow_checksum,
            )?;
            let Some(checksum) = entry.wide_checksum else { return Ok(()) };
            self.read_part(
                buffer.ensure_length(2 * entry.get_narrow_size()),
                entry.get_wide_offset(),
                checksum,
            )
        })
    }

    pub fn get_summed_sets(&self) -> &[Arc<SummedSet>] {
        &self.manifest.summed_sets
    }

    /// Returns `None` if the file lacks the tile.
    pub fn get_summed_set(&self, tile_index: usize) -> Option<&Arc<SummedSet>> {
        Some(&self.manifest.summed_sets[self.manifest.tiles[tile_index].as_ref()?.summed_set_index])
    }

    /// Overwrites `sums`, which has no i128 parts. After an error its content is undefined.
    pub fn read_tile(&self, tile_index: usize, sums: &mut TileSums) -> io::Result<()> {
        let entry = self.manifest.tiles[tile_index].as_ref().ok_or(io::ErrorKind::NotFound)?;
        (sums.shape, sums.range) = (entry.shape, entry.range);
        let narrow = bytemuck::cast_slice_mut(sums.get_narrow_mut());
        self.read_part(narrow, entry.offset, entry.narrow_checksum)?;
        let Some(checksum) = entry.wide_checksum else { return Ok(()) };
        self.read_part(
            bytemuck::cast_slice_mut(sums.widen_sums()),
            entry.get_wide_offset(),
            checksum,
        )
    }

    fn read_part(&self, bytes: &mut [u8], offset: u64, checksum: u64) -> io::Result<()> {
        self.file.read_exact_at(bytes, offset)?;
        if compute_checksum(bytes) == checksum {
            return Ok(());
        }
        Err(describe_damage(format!("the sums at offset {offset} don't match their checksum")))
    }
}

/// Dropping it removes the incomplete file.
pub(super) struct SnapshotWriter {
    file: NamedTempFile,
    manifest: SnapshotManifest,
    /// The bytes of tiles that are added but not yet written.
    pending: Vec<u8>,
    written_size: u64,
    synced_size: u64,
}

impl SnapshotWriter {
    pub fn create(path: &Path, format: Hash) -> io::Result<Self> {
        let directory = path.parent().unwrap_or(Path::new("."));
        let file =
            tempfile::Builder::new().suffix(TEMPORARY_SNAPSHOT_SUFFIX).tempfile_in(directory)?;
        let manifest = SnapshotManifest { format, summed_sets: Vec::new(), tiles: Vec::new() };
        Ok(Self { file, manifest, pending: Vec::new(), written_size: 0, synced_size: 0 })
    }

    /// Copies the next tile. It does no I/O, since the caller may hold the tile's lock.
    pub fn add_tile(&mut self, summed_set: &Arc<SummedSet>, sums: &TileSums) {
        let offset = self.written_size + self.pending.len() as u64;
        let mut add_part = |bytes: &[u8]| {
            self.pending.extend_from_slice(bytes);
            compute_checksum(bytes)
        };
        let narrow_checksum = add_part(bytemuck::cast_slice(sums.get_narrow()));
        let wide_checksum =
            (!sums.get_wide().is_empty()).then(|| add_part(bytemuck::cast_slice(sums.get_wide())));
        let summed_set_index = intern_summed_set(&mut self.manifest.summed_sets, summed_set);
        self.manifest.tiles.push(Some(TileEntry {
            offset,
            shape: sums.shape,
            range: sums.range,
            summed_set_index,
            narrow_checksum,
            wide_checksum,
        }));
    }

    pub fn skip_tile(&mut self) {
        self.manifest.tiles.push(None);
    }

    /// Unless `is_cached`, evicts what it syncs from the page cache, where payloads are more useful.
    pub fn write_pending(&mut self, is_cached: bool) -> io::Result<()> {
        self.file.write_all(&self.pending)?;
        self.written_size += self.pending.len() as u64;
        self.pending.clear();
        if self.written_size - self.synced_size >= SYNC_INTERVAL {
            self.file.as_file().sync_data()?;
            #[cfg(target_os = "linux")]
            if !is_cached {
                let advice = rustix::fs::Advice::DontNeed;
                let _ = rustix::fs::fadvise(self.file.as_file(), self.synced_size, None, advice);
            }
            self.synced_size = self.written_size;
        }
        Ok(())
    }

    /// Appends the manifest and syncs the file.
    pub fn write_manifest(&mut self) -> io::Result<()> {
        let bytes = postcard::to_stdvec(&self.manifest).map_err(io::Error::other)?;
        let size = u32::try_from(bytes.len()).map_err(io::Error::other)?;
        let hash = Hash::hash_bytes(&bytes);
        self.file.write_all(
            &[&bytes, &size.to_le_bytes()[..], &(!size).to_le_bytes(), &hash.0].concat(),
        )?;
        self.file.as_file().sync_data()
    }

    /// Replaces the file at `path`. If a crash undoes that, the earlier snapshot is still right.
    pub fn persist_snapshot(self, path: &Path) -> io::Result<Snapshot> {
        Ok(Snapshot { file: self.file.persist(path)?, manifest: self.manifest })
    }
}
