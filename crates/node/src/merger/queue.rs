//! Bounds the count of concurrent merges. A job waits only for jobs of its own size class.

use std::collections::VecDeque;

/// The most bytes that a job of each class but the last reads and writes. The first is about 0.1 s
/// of one core, and each is 16 times the one before.
const MAX_TRAFFIC_SIZES: [u64; 3] = [256 << 20, 4 << 30, 64 << 30];
pub(crate) const SIZE_CLASS_COUNT: usize = MAX_TRAFFIC_SIZES.len() + 1;
/// A large merge uses every core, so more would only overlap waits for the disk.
const SHARED_SLOT_COUNT: usize = 3;

pub(crate) fn find_size_class(traffic_size: u64) -> usize {
    MAX_TRAFFIC_SIZES.partition_point(|&size| size < traffic_size)
}

/// The right to run one job. Each size class has shared slots, and one that is reserved for retractions.
#[derive(Debug)]
#[must_use]
pub(super) struct Slot {
    class_index: usize,
    is_reserved: bool,
}

struct SizeClass<J> {
    free_shared_count: usize,
    is_reserved_free: bool,
    /// The oldest first, each with whether it has a retraction.
    waiting: VecDeque<(J, bool)>,
}

/// It holds at most one job for each pool.
pub(super) struct MergeQueue<J>([SizeClass<J>; SIZE_CLASS_COUNT]);

impl<J> Default for MergeQueue<J> {
    fn default() -> Self {
        Self(std::array::from_fn(|_| SizeClass {
            free_shared_count: SHARED_SLOT_COUNT,
            is_reserved_free: true,
            waiting: VecDeque::new(),
        }))
    }
}

impl<J> MergeQueue<J> {
    /// Returns `job` if it may start now, and otherwise queues it.
    pub fn submit_job(
        &mut self,
        job: J,
        traffic_size: u64,
        has_removal: bool,
    ) -> Option<(J, Slot)> {
        let class_index = find_size_class(traffic_size);
        let class = &mut self.0[class_index];
        let is_reserved = class.free_shared_count == 0;
        if !is_reserved {
            class.free_shared_count -= 1;
        } else if !(has_removal && std::mem::take(&mut class.is_reserved_free)) {
            class.waiting.push_back((job, has_removal));
            return None;
        }
        Some((job, Slot { class_index, is_reserved }))
    }

    /// Returns the job that takes over `slot`.
    pub fn release_slot(&mut self, slot: Slot) -> Option<(J, Slot)> {
        let class = &mut self.0[slot.class_index];
        let index =
            class.waiting.iter().position(|(_, has_removal)| *has_removal || !slot.is_reserved);
        match index.and_then(|index| class.waiting.remove(index)) {
            Some((job, _)) => return Some((job, slot)),
            None if slot.is_reserved => class.is_reserved_free = true,
            None => class.free_shared_count += 1,
        }
        None
    }

    /// Removes the waiting job that satisfies `is_match`.
    pub fn remove_job(&mut self, is_match: impl Fn(&J) -> bool) -> Option<J> {
        self.0.iter_mut().find_map(|class| {
            let index = class.waiting.iter().position(|(job, _)| is_match(job))?;
            Some(class.waiting.remove(index)?.0)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE_SIZE: u64 = 1 << 40;

    /// Submits jobs 0 to 99 without retractions, and returns the slots of those that started.
    fn fill_queue(queue: &mut MergeQueue<u32>) -> Vec<Slot> {
        (0..100).filter_map(|job| Some(queue.submit_job(job, LARGE_SIZE, false)?.1)).collect()
    }

    #[test]
    fn runs_a_bounded_count_of_jobs_in_their_order() {
        let mut queue = MergeQueue::default();
        let mut slots = fill_queue(&mut queue);
        assert_eq!(slots.len(), SHARED_SLOT_COUNT);
        assert_eq!(queue.remove_job(|&job| job == 50), Some(50));
        let mut started_jobs = Vec::new();
        while let Some(slot) = slots.pop() {
            if let Some((job, slot)) = queue.release_slot(slot) {
                started_jobs.push(job);
                slots.push(slot);
            }
        }
        assert!(started_jobs.into_iter().eq((3..100).filter(|&job| job != 50)));
        assert_eq!(fill_queue(&mut queue).len(), SHARED_SLOT_COUNT);
    }

    #[test]
    fn a_small_job_does_not_wait_for_large_ones() {
        let mut queue = MergeQueue::default();
        let _slots = (fill_queue(&mut queue), queue.submit_job(100, LARGE_SIZE, true));
        assert!(queue.submit_job(101, 1 << 20, true).is_some());
        assert!(queue.submit_job(102, 1 << 30, false).is_some());
    }

    #[test]
    fn retractions_pass_other_jobs_without_starving_them() {
        let mut queue = MergeQueue::default();
        let shared_slot = fill_queue(&mut queue).remove(0);
        let (_, reserved_slot) = queue.submit_job(100, LARGE_SIZE, true).unwrap();
        assert!(queue.submit_job(101, LARGE_SIZE, true).is_none());
        assert_eq!(queue.release_slot(shared_slot).unwrap().0, 3);
        let (job, reserved_slot) = queue.release_slot(reserved_slot).unwrap();
        assert_eq!(job, 101);
        assert!(queue.release_slot(reserved_slot).is_none());
        assert!(queue.submit_job(102, LARGE_SIZE, true).is_some());
    }
}
