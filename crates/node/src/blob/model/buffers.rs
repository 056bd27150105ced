//! The memory of all models: buffers of one chunk, from mapped memory files that are reused.

use std::{
    fs::File,
    io,
    ops::{Deref, DerefMut, Range},
    sync::Arc,
};

use memmap2::{MmapRaw, UncheckedAdvice};
use mergemesh_types::CHUNK_SIZE;
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, memfd_create};

/// One mapping for each buffer would exceed `vm.max_map_count` at 16 GiB.
const SLAB_BUFFER_COUNT: usize = 64;

/// A private mapping would count toward `RLIMIT_DATA`, of which the stacks of threads already take a part
/// that they never touch.
fn create_slab() -> io::Result<MmapRaw> {
    let file = File::from(memfd_create("model", MemfdFlags::CLOEXEC)?);
    file.set_len((SLAB_BUFFER_COUNT * CHUNK_SIZE) as u64)?;
    MmapRaw::map_raw(&file)
}

struct Slot {
    slab: Arc<MmapRaw>,
    offset: usize,
}

#[derive(Default)]
struct PoolState {
    max_count: usize,
    max_idle_count: usize,
    used_count: usize,
    /// Slots whose pages are resident. The last is reused first, since it may be in the CPU's cache.
    idle_slots: Vec<Slot>,
    unbacked_slots: Vec<Slot>,
}

impl PoolState {
    fn release_excess_slots(&mut self) {
        let kept_count = self.max_idle_count.min(self.max_count.saturating_sub(self.used_count));
        while self.idle_slots.len() > kept_count
            && let Some(slot) = self.idle_slots.pop()
        {
            // SAFETY: no extent refers to an idle slot.
            let _ = unsafe {
                slot.slab.unchecked_advise_range(UncheckedAdvice::Remove, slot.offset, CHUNK_SIZE)
            };
            self.unbacked_slots.push(slot);
        }
    }

    fn map_slab(&mut self) -> Option<Slot> {
        let slab = create_slab()
            .inspect_err(|error| tracing::warn!(%error, "cannot map memory for a model"));
        let slab = Arc::new(slab.ok()?);
        let create_slot = |index| Slot { slab: slab.clone(), offset: index * CHUNK_SIZE };
        self.unbacked_slots.extend((0..SLAB_BUFFER_COUNT).rev().map(create_slot));
        self.unbacked_slots.pop()
    }
}

/// Its counts are of buffers.
#[derive(Default)]
pub(crate) struct BufferPool(Mutex<PoolState>);

impl BufferPool {
    /// At most `max_idle_count` unused buffers keep their pages.
    pub fn set_limits(&self, max_count: usize, max_idle_count: usize) {
        let mut state = self.0.lock();
        (state.max_count, state.max_idle_count) = (max_count, max_idle_count);
        state.release_excess_slots();
    }

    pub fn get_used_count(&self) -> usize {
        self.0.lock().used_count
    }

    pub fn get_free_count(&self) -> usize {
        let state = self.0.lock();
        state.max_count.saturating_sub(state.used_count)
    }

    /// Returns `size` bytes of unspecified content, if `min_free_count` buffers then remain. A negative
    /// count allows exceeding the limit.
    pub fn allocate_buffer(self: &Arc<Self>, size: usize, min_free_count: isize) -> Option<Extent> {
        assert!(size <= CHUNK_SIZE);
        let mut state = self.0.lock();
        if (state.used_count + 1) as isize + min_free_count > state.max_count as isize {
            return None;
        }
        let slot = state.idle_slots.pop().or_else(|| state.unbacked_slots.pop());
        let slot = slot.or_else(|| state.map_slab())?;
        state.used_count += 1;
        Some(Extent { buffer: Arc::new(Buffer { slot, pool: self.clone() }), range: 0..size })
    }
}

struct Buffer {
    slot: Slot,
    pool: Arc<BufferPool>,
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let mut state = self.pool.0.lock();
        state.used_count -= 1;
        state.idle_slots.push(Slot { slab: self.slot.slab.clone(), offset: self.slot.offset });
        state.release_excess_slots();
    }
}

/// Owns a range of a buffer, which no other extent overlaps.
pub(crate) struct Extent {
    buffer: Arc<Buffer>,
    range: Range<usize>,
}

impl Extent {
    fn get_pointer(&self) -> *mut u8 {
        let Slot { slab, offset } = &self.buffer.slot;
        slab.as_mut_ptr().wrapping_add(offset + self.range.start)
    }

    fn split_prefix(&mut self, size: usize) -> Option<Self> {
        let range = self.range.start..self.range.start + size;
        (range.end <= self.range.end).then(|| {
            self.range.start = range.end;
            Self { buffer: self.buffer.clone(), range }
        })
    }
}

impl Deref for Extent {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the range lies in the slab, which `self` keeps mapped, and only `self` refers to it.
        unsafe { std::slice::from_raw_parts(self.get_pointer(), self.range.len()) }
    }
}

impl DerefMut for Extent {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`.
        unsafe { std::slice::from_raw_parts_mut(self.get_pointer(), self.range.len()) }
    }
}

/// Packs the patches of one version into buffers. They are freed at about the same time.
#[derive(Default)]
pub(super) struct PatchAllocator(Mutex<Option<Extent>>);

impl PatchAllocator {
    /// Returns a copy of `patch`, unless it would save no memory or `pool` has no buffer for it.
    pub fn store_patch(
        &self,
        pool: &Arc<BufferPool>,
        patch: &[u8],
        min_free_count: isize,
    ) -> Option<Extent> {
        if patch.len() > CHUNK_SIZE / 2 {
            return None;
        }
        let mut remainder = self.0.lock();
        let mut extent = match remainder.as_mut().and_then(|it| it.split_prefix(patch.len())) {
            Some(extent) => extent,
            None => (remainder.insert(pool.allocate_buffer(CHUNK_SIZE, min_free_count)?))
                .split_prefix(patch.len())?,
        };
        extent.copy_from_slice(patch);
        Some(extent)
    }
}
