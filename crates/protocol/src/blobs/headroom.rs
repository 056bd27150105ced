//! The headroom is the free disk space that retained blobs leave to the next burst of payloads and
//! to other programs.
//!
//! A node restores it after each saved write, and at no other time. So a read, a refused push or a
//! neighbor's temporary file costs an idle node nothing that it retains.

use mergemesh_types::PayloadId;

use super::{
    Collector,
    hold::{BlobUsers, CollectorView},
    tuning::{HEADROOM_DISK_DIVISOR, HEADROOM_PER_KEPT_BYTE},
};

/// A measurement of the data directory's file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskUsage {
    pub total_size: u64,
    pub free_size: u64,
    /// The bytes of unsaved uploads, and of the models and patches that are not served. They count as free, so they evict nothing.
    pub temporary_size: u64,
}

#[derive(Default)]
pub(super) struct Headroom {
    /// The latest measurement, and the size of the held blobs at that time.
    measurement: Option<(DiskUsage, u64)>,
    /// Whether a saved write has taken space since the headroom was last free.
    pub is_restoration_due: bool,
}

impl Collector {
    /// Returns the size of the held blobs that no record needs and that are not retained.
    fn compute_unsaved_size(&self, view: &CollectorView<impl BlobUsers>) -> u64 {
        let is_unsaved =
            |id: &PayloadId| !view.pools.is_referenced(id) && self.retention.get_blob(id).is_none();
        let files = self.iter_candidates().filter(is_unsaved);
        files.filter_map(|id| view.blobs.get_file(&id)).map(|file| file.blob.size).sum()
    }

    /// Returns the headroom on the measured file system, or 0 before the first measurement.
    pub fn compute_headroom(&self, view: &CollectorView<impl BlobUsers>) -> u64 {
        let Some((usage, _)) = self.headroom.measurement else { return 0 };
        let removable_size = self.retention.get_unpinned_size() + self.compute_unsaved_size(view);
        let kept_size = view.blobs.get_held_size().saturating_sub(removable_size);
        (kept_size.saturating_mul(HEADROOM_PER_KEPT_BYTE))
            .min(usage.total_size / HEADROOM_DISK_DIVISOR)
    }

    /// Returns how many bytes the node should evict at `usage`.
    pub fn compute_headroom_shortfall(
        &self,
        view: &CollectorView<impl BlobUsers>,
        usage: DiskUsage,
    ) -> u64 {
        if !self.is_caught_up || !self.headroom.is_restoration_due {
            return 0;
        }
        let temporary_size = usage.temporary_size + self.compute_unsaved_size(view);
        self.compute_headroom(view).saturating_sub(usage.free_size.saturating_add(temporary_size))
    }

    /// Stores `usage`, and returns its shortfall.
    pub(super) fn record_disk_usage(
        &mut self,
        view: &CollectorView<impl BlobUsers>,
        usage: DiskUsage,
    ) -> u64 {
        self.headroom.measurement = Some((usage, view.blobs.get_held_size()));
        if self.headroom.is_restoration_due && usage.free_size >= self.compute_headroom(view) {
            self.headroom.is_restoration_due = false;
        }
        self.compute_headroom_shortfall(view, usage)
    }

    /// Returns how many more bytes of blobs fit beside the headroom.
    pub(super) fn compute_spare_size(&self, view: &CollectorView<impl BlobUsers>) -> u64 {
        self.compute_free_size(view, 0).saturating_sub(self.compute_headroom(view))
    }

    /// Estimates the free space after an eviction of `evicted_size` bytes, from the last measurement.
    pub(super) fn compute_free_size(
        &self,
        view: &CollectorView<impl BlobUsers>,
        evicted_size: u64,
    ) -> u64 {
        let Some((usage, held_size)) = self.headroom.measurement else { return u64::MAX };
        usage
            .free_size
            .saturating_add(held_size + evicted_size)
            .saturating_sub(view.blobs.get_held_size())
    }
}
