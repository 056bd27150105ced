//! Bounds the cache of all slots, which shares its disk with the trainer's checkpoints.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

const MAX_CACHE_SIZE: u64 = 64 << 30;
const MAX_IDLE_TIME: Duration = Duration::from_secs(7 * 24 * 3600);

struct SlotUsage {
    directory: PathBuf,
    size: u64,
    write_time: SystemTime,
}

/// Returns the size up to which files of `used_size` in `directory` may grow: half of the space that
/// would be free without them.
pub(super) fn compute_size_limit(directory: &Path, used_size: u64) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(directory)?;
    let free_size = disk.f_bavail.saturating_mul(disk.f_frsize);
    Ok(MAX_CACHE_SIZE.min(free_size.saturating_add(used_size) / 2))
}

/// The size includes the temporary files of killed pushes.
fn read_usage(directory: PathBuf) -> io::Result<SlotUsage> {
    let files = fs::read_dir(&directory)?.flatten().filter_map(|entry| entry.metadata().ok());
    let size = files.map(|metadata| metadata.len()).sum();
    Ok(SlotUsage { write_time: fs::metadata(&directory)?.modified()?, directory, size })
}

/// Returns the idle slots, and the least recently written ones that exceed `size_limit`.
fn select_evictions(mut slots: Vec<SlotUsage>, size_limit: u64, now: SystemTime) -> Vec<PathBuf> {
    slots.sort_by_key(|slot| slot.write_time);
    let (mut remaining_size, mut evictions) = (size_limit, Vec::new());
    for slot in slots.into_iter().rev() {
        match remaining_size.checked_sub(slot.size) {
            Some(size) if slot.write_time + MAX_IDLE_TIME > now => remaining_size = size,
            _ => evictions.push(slot.directory),
        }
    }
    evictions
}

pub(super) fn evict_slots(cache_directory: &Path) -> io::Result<()> {
    let entries = fs::read_dir(cache_directory)?.flatten();
    let slots: Vec<_> = entries.filter_map(|entry| read_usage(entry.path()).ok()).collect();
    let size_limit = compute_size_limit(cache_directory, slots.iter().map(|it| it.size).sum())?;
    for directory in select_evictions(slots, size_limit, SystemTime::now()) {
        // It may be another user's. A running push keeps reading the files that it has opened.
        let _ = fs::remove_dir_all(directory);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicts_idle_slots_and_the_oldest_ones_over_the_limit() {
        let now = SystemTime::now();
        let slots = [("old", 40, 3), ("new", 40, 1), ("idle", 1, 200), ("huge", 101, 0)];
        let slots = slots.into_iter().chain([("middle", 40, 2)]).map(|(name, size, hours)| {
            let write_time = now - Duration::from_secs(hours * 3600);
            SlotUsage { directory: name.into(), size, write_time }
        });
        let expected = ["huge", "old", "idle"].map(PathBuf::from);
        assert_eq!(select_evictions(slots.collect(), 100, now), expected);
    }
}
