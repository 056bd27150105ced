//! Measures whether this node receives payloads more slowly than its neighbors. Comparing progress on
//! the same payload needs no probes, and covers a slow link, processor or disk alike.

use mergemesh_types::count_chunks;

use super::{
    state::Transfer,
    tuning::{LAGGING_SCORE, MAX_LAG_SCORE, MIN_COMPARED_CHUNK_COUNT},
};
use crate::{peers::Links, wire::Availability};

#[derive(Default)]
pub(super) struct Pace {
    /// Grows with each payload on which this node was far behind, and shrinks when it kept up.
    lag_score: u32,
}

impl Pace {
    pub fn is_lagging(&self) -> bool {
        self.lag_score >= LAGGING_SCORE
    }

    /// Takes the transfer's one sample, once this node or most of its neighbors have every chunk.
    pub fn compare_progress(&mut self, links: &Links, transfer: &mut Transfer) {
        let chunk_count = u64::from(count_chunks(transfer.blob.size));
        // Without an offer, each node fetches in its own order.
        if transfer.is_compared
            || !transfer.route.is_offered
            || chunk_count < MIN_COMPARED_CHUNK_COUNT
        {
            return;
        }
        // The entry node is always first.
        let neighbors = links.iter().filter(|(id, link)| {
            !link.is_remote_region() && link.is_peer_caught_up() && transfer.seed_link != Some(**id)
        });
        let is_complete = |id| transfer.holders.get(id) == Some(&Availability::Complete);
        let complete_count = neighbors.clone().filter(|(id, _)| is_complete(*id)).count();
        let missing_count = chunk_count - transfer.present.len();
        if missing_count > 0 && complete_count <= (neighbors.count() / 2).max(1) {
            return;
        }
        transfer.is_compared = true;
        let lag_score = match missing_count * 8 / chunk_count {
            0 => self.lag_score.saturating_sub(1),
            1 => self.lag_score,
            2..5 => self.lag_score + 1,
            _ => self.lag_score + LAGGING_SCORE,
        };
        self.lag_score = lag_score.min(MAX_LAG_SCORE);
    }
}
