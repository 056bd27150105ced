//! Measures whether this node receives payloads more slowly than its neighbors. Comparing progress on
//! the same payload needs no probes, and covers a slow link, processor or disk alike.

use std::time::Duration;

use mergemesh_types::count_chunks;

use super::{
    state::Transfer,
    tuning::{
        FAR_BEHIND_FACTOR, LAGGING_SCORE, LATE_FACTOR, MAX_LAG_SCORE, MIN_COMPARED_CHUNK_COUNT,
        MIN_LATENESS, MIN_REGION_LATENESS, SLOWNESS_DURATION,
    },
};
use crate::{
    peers::{Links, Slowness},
    wire::Availability,
};

#[derive(Default)]
pub(super) struct Pace {
    /// Grows with each payload on which this node was far behind, and shrinks when it kept up.
    lag_score: u32,
    /// Until when a late payload makes this node slow, and until when its region.
    slowness_ends: [Duration; 2],
}

fn is_complete(holder: &Availability) -> bool {
    *holder == Availability::Complete
}

/// Returns whether `predicate` holds for most neighbors in this region, or with `is_remote_region` in others.
fn has_most_neighbors(
    links: &Links,
    transfer: &Transfer,
    is_remote_region: bool,
    predicate: impl Fn(&Availability) -> bool,
) -> bool {
    let neighbors = links.iter().filter(|(_, link)| {
        link.is_remote_region() == is_remote_region && link.is_peer_caught_up()
    });
    let matching =
        neighbors.clone().filter(|(id, _)| transfer.holders.get(id).is_some_and(&predicate));
    // One of them may be the entry node.
    matching.count() > (neighbors.count() / 2).max(1)
}

/// Returns whether most neighbors in this region have a multiple of this node's chunks. That shows long
/// before they complete, which they may not do without this node's imports.
fn is_far_behind(links: &Links, transfer: &Transfer) -> bool {
    let all_chunks = transfer.get_all_chunks();
    let min_count = (transfer.present.len() * FAR_BEHIND_FACTOR)
        .max(all_chunks.len() / FAR_BEHIND_FACTOR)
        .max(MIN_COMPARED_CHUNK_COUNT);
    let neighbors =
        links.iter().filter(|(_, link)| !link.is_remote_region() && link.is_peer_caught_up());
    let holders = neighbors.clone().filter_map(|(id, _)| transfer.holders.get(id));
    let ahead = holders.filter(|holder| holder.select_chunks(&all_chunks).len() >= min_count);
    // One is enough in a region of two, unless it may be the entry node.
    ahead.count() > (neighbors.count() / 2).max(transfer.route.source_region.is_none().into())
}

/// Returns whether most neighbors in this region, or most of those in others, have the whole payload.
pub(super) fn is_widely_held(links: &Links, transfer: &Transfer) -> bool {
    [false, true]
        .into_iter()
        .any(|is_remote| has_most_neighbors(links, transfer, is_remote, is_complete))
}

impl Pace {
    pub fn get_slowness(&self, now: Duration) -> Option<Slowness> {
        let [is_late, is_region_late] = self.slowness_ends.map(|end| now < end);
        if is_late || self.lag_score >= LAGGING_SCORE {
            return Some(Slowness::Node);
        }
        is_region_late.then_some(Slowness::Region)
    }

    /// Notes whether the transfer takes a multiple of its neighbors' time. Unlike [`Self::compare_progress`],
    /// that also judges small payloads and whole regions.
    pub fn check_lateness(&mut self, now: Duration, links: &Links, transfer: &mut Transfer) {
        // A deferred transfer shows that the link is too slow for its slot.
        let is_comparable = transfer.route.is_offered || transfer.is_deferred;
        if !is_comparable || transfer.has_all_chunks() {
            return;
        }
        let is_far_behind = transfer.route.is_offered && is_far_behind(links, transfer);
        transfer.far_behind_time = is_far_behind.then(|| transfer.far_behind_time.unwrap_or(now));
        if transfer.far_behind_time.is_some_and(|time| now > time + MIN_LATENESS) {
            self.slowness_ends[0] = now + SLOWNESS_DURATION;
        }
        // The neighbors may in turn be waiting for this node's imports.
        let missing = transfer.get_all_chunks() - &transfer.present;
        let is_ahead =
            |holder: &Availability| 2 * holder.select_chunks(&missing).len() >= missing.len();
        for (index, min_lateness) in [MIN_LATENESS, MIN_REGION_LATENESS].into_iter().enumerate() {
            let is_behind = match index {
                0 => has_most_neighbors(links, transfer, false, is_ahead),
                _ => has_most_neighbors(links, transfer, true, is_complete),
            };
            if !is_behind {
                transfer.neighbor_end_times[index] = None;
                continue;
            }
            let end_time = *transfer.neighbor_end_times[index].get_or_insert(now);
            let duration = end_time - transfer.selected_at;
            if now > end_time + min_lateness.max(duration * (LATE_FACTOR - 1)) {
                self.slowness_ends[index] = now + SLOWNESS_DURATION;
            }
        }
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
        let neighbor_count = neighbors.count();
        if missing_count > 0 && complete_count <= (neighbor_count / 2).max(1) {
            return;
        }
        transfer.is_compared = true;
        let lag_score = match missing_count * 8 / chunk_count {
            0 => self.lag_score.saturating_sub(1),
            1 => self.lag_score,
            2..5 => self.lag_score + 1,
            _ => self.lag_score + LAGGING_SCORE,
        };
        if missing_count == 0 && complete_count < neighbor_count {
            self.slowness_ends[0] = Duration::ZERO;
        }
        self.lag_score = lag_score.min(MAX_LAG_SCORE);
    }
}
