//! Makes the payloads of a burst complete one after another, in the order of their deadlines.
//!
//! An import or a seeded chunk is requested before its sender can tell how urgent it is, and then shares
//! the links equally with every other. So a node has one **lookahead**: the chunks that its link carries in
//! [`LOOKAHEAD_DURATION`]. Each offered transfer and each upload **claims** a part of it, and the next may be only the rest
//! ahead of its received chunks. A claim decays to match its transfer's rate, so a slow one blocks no other.

use std::time::Duration;

use mergemesh_types::count_chunks;

use super::{
    state::Transfer,
    tuning::{CLAIM_PER_CHUNK, LOOKAHEAD_DURATION, MIN_LOOKAHEAD, MIN_REFILL_COUNT},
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
    /// What this node's own uploads have claimed.
    upload_count: u64,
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
        Self { total_count, free_count: total_count, upload_count: 0 }
    }

    /// Returns the index below which the chunks of a blob with `present_count` received ones may be sent.
    /// The most urgent transfer has no limit, so one late stripe does not stop the others.
    pub fn get_index_limit(&self, present_count: u64) -> u32 {
        if self.free_count == self.total_count {
            return u32::MAX;
        }
        u32::try_from(present_count + self.free_count).unwrap_or(u32::MAX)
    }

    /// Returns the part of a `window` of chunks that this node's more urgent uploads leave. Each busy
    /// connection gets an equal share of a link, so an upload is fast only beside few others.
    pub fn scale_window(&self, window: u64) -> u64 {
        let scaled = window * (self.total_count - self.upload_count) / self.total_count;
        window.min(scaled.max(MIN_REFILL_COUNT))
    }

    fn get_claim_size(&self, claim: &Claim) -> u64 {
        self.total_count.saturating_sub(claim.deficit as u64)
    }

    /// Returns whether the transfer is far slower than the link, although its chunks exist and it has had its turn.
    pub fn is_starved(&self, transfer: &Transfer) -> bool {
        4 * self.get_claim_size(&transfer.claim) < self.total_count
            && transfer.claim.announced_count > 0
    }

    /// Updates `claim` with the chunks that have arrived, and returns how much of the rest it takes.
    fn update_claim(&self, claim: &mut Claim, present_count: u64, now: Duration) -> u64 {
        let elapsed = now - std::mem::replace(&mut claim.updated_at, now);
        let new_count = present_count
            .saturating_sub(std::mem::replace(&mut claim.present_count, present_count));
        // A transfer that waits for its turn or for its upload shows no rate.
        if 2 * self.free_count >= self.total_count && claim.announced_count > 0 {
            let share = elapsed.min(LOOKAHEAD_DURATION / 4).div_duration_f64(LOOKAHEAD_DURATION);
            claim.deficit += self.get_claim_size(claim) as f64 * share;
        }
        claim.deficit = (claim.deficit - new_count as f64 * CLAIM_PER_CHUNK)
            .clamp(0.0, self.total_count as f64);
        claim.announced_count.min(self.get_claim_size(claim)).min(self.free_count)
    }

    /// Leaves to the less urgent transfers what `transfer` does not claim.
    pub fn subtract_transfer(&mut self, transfer: &mut Transfer, now: Duration) {
        let present_count = transfer.present.len();
        let missing_count =
            u64::from(count_chunks(transfer.blob.size)).saturating_sub(present_count);
        let size = self.update_claim(&mut transfer.claim, present_count, now).min(missing_count);
        if transfer.route.is_offered && !transfer.claim.is_widely_held {
            self.free_count -= size;
        }
    }

    /// Does the same for an upload of this node, of which neighbors have `confirmed_count` chunks.
    pub fn subtract_upload(&mut self, claim: &mut Claim, confirmed_count: u64, now: Duration) {
        let size = self.update_claim(claim, confirmed_count, now);
        self.free_count -= size;
        self.upload_count += size;
    }
}
