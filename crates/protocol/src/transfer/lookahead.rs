//! Makes the payloads of a burst complete one after another, in the order of their deadlines.
//!
//! An import or a seeded chunk is requested before its sender can tell how urgent it is, and then shares
//! the links equally with every other. So a node has one **lookahead**: the chunks that its link carries in
//! [`LOOKAHEAD_DURATION`]. Each offered transfer **claims** a part of it, and the next may be only the rest
//! ahead of its received chunks. A claim decays to match its transfer's rate, so a slow one blocks no other.

use std::time::Duration;

use mergemesh_types::count_chunks;

use super::{
    state::Transfer,
    tuning::{CLAIM_PER_CHUNK, LOOKAHEAD_DURATION, MIN_LOOKAHEAD},
};

/// The state of one transfer, in chunks.
#[derive(Clone, Copy, Default)]
pub(super) struct Claim {
    /// By how much the transfer's recent rate falls short of the whole lookahead.
    deficit: f64,
    /// The missing chunks that a peer has announced.
    pub announced_count: u64,
    /// Whether only this node or its region is behind, so that the peers must not wait for it.
    pub is_widely_held: bool,
    present_count: u64,
    updated_at: Duration,
}

/// What the more urgent transfers of a scheduling pass have left, in chunks.
#[derive(Clone, Copy)]
pub(super) struct Lookahead {
    total_count: u64,
    free_count: u64,
}

impl Default for Lookahead {
    fn default() -> Self {
        Self::new(0.0)
    }
}

impl Lookahead {
    /// `peak_rate` is in chunks per second.
    pub fn new(peak_rate: f64) -> Self {
        let total_count = MIN_LOOKAHEAD.max((peak_rate * LOOKAHEAD_DURATION.as_secs_f64()) as u64);
        Self { total_count, free_count: total_count }
    }

    /// Returns the index below which the chunks of a blob with `present_count` received ones may be sent.
    /// The most urgent transfer has no limit, so one late stripe does not stop the others.
    pub fn get_index_limit(&self, present_count: u64) -> u32 {
        if self.free_count == self.total_count {
            return u32::MAX;
        }
        u32::try_from(present_count + self.free_count).unwrap_or(u32::MAX)
    }

    fn get_claim_size(&self, transfer: &Transfer) -> u64 {
        self.total_count.saturating_sub(transfer.claim.deficit as u64)
    }

    /// Returns whether the transfer is far slower than the link, although its chunks exist and it has had its turn.
    pub fn is_starved(&self, transfer: &Transfer) -> bool {
        4 * self.get_claim_size(transfer) < self.total_count && transfer.claim.announced_count > 0
    }

    /// Updates the transfer's claim, and leaves the rest to the less urgent ones.
    pub fn subtract_claim(&mut self, transfer: &mut Transfer, now: Duration) {
        let (total_count, size) = (self.total_count as f64, self.get_claim_size(transfer) as f64);
        let present_count = transfer.present.len();
        let claim = &mut transfer.claim;
        let elapsed = now - std::mem::replace(&mut claim.updated_at, now);
        let new_count = present_count.saturating_sub(claim.present_count);
        // A transfer that waits for its turn or for its upload shows no rate.
        if 2 * self.free_count >= self.total_count && claim.announced_count > 0 {
            let share = elapsed.min(LOOKAHEAD_DURATION / 4).div_duration_f64(LOOKAHEAD_DURATION);
            claim.deficit += size * share;
        }
        claim.deficit =
            (claim.deficit - new_count as f64 * CLAIM_PER_CHUNK).clamp(0.0, total_count);
        claim.present_count = present_count;
        let missing_count =
            u64::from(count_chunks(transfer.blob.size)).saturating_sub(present_count);
        let size = claim.announced_count.min(missing_count).min(self.get_claim_size(transfer));
        if transfer.route.is_offered && !transfer.claim.is_widely_held {
            self.free_count = self.free_count.saturating_sub(size);
        }
    }
}
