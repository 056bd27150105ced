//! Asks again about blobs without a useful holder, with traffic that does not grow with their number.
//!
//! A blob returns without a search: a node asks each new peer about all its blobs, and one that
//! gets a blob announces it. Searching only repairs a lost message, or finds a holder whose
//! neighbors cannot store the blob. So blobs that have long been missing take turns.

use std::{ops::Bound, time::Duration};

use mergemesh_types::PayloadId;
use rand::RngExt;

use super::{
    Transfers,
    state::{Phase, Transfer},
    tuning::{MAX_RETRY_DELAY, MAX_SEARCHED_BLOBS, STALL_TIMEOUT},
};
use crate::{context::Context, peers::MemberFilter};

#[derive(Default)]
pub(super) struct Search {
    next_round: Duration,
    /// The last blob of the previous round.
    cursor: Option<PayloadId>,
}

impl Transfers {
    fn lacks_useful_holder(&self, transfer: &Transfer) -> bool {
        transfer.phase != Phase::Uploading
            && (transfer.has_failed() || !self.scheduler.is_queued(transfer))
    }

    /// Returns whom to dial if the neighbors lack a blob.
    pub fn retry_idle_transfers(&mut self, context: &mut Context) -> Option<MemberFilter> {
        let (now, scheduler) = (context.now, &mut self.scheduler);
        let mut rescans = Vec::new();
        let mut needs_new_peer = false;
        for transfer in
            self.transfers.values_mut().filter(|transfer| transfer.phase != Phase::Uploading)
        {
            if transfer.has_failed() && now >= transfer.suspended_until {
                scheduler.enqueue_transfer(transfer);
            }
            if now >= transfer.next_retry
                && (transfer.has_failed() || !scheduler.is_queued(transfer))
            {
                transfer.retry_delay = (transfer.retry_delay * 2).min(MAX_RETRY_DELAY);
                transfer.next_retry = now + transfer.retry_delay;
                if !transfer.is_dormant(now) {
                    scheduler.new_wants.push(transfer.blob.get_payload_id());
                    needs_new_peer |=
                        now > transfer.last_progress + STALL_TIMEOUT && transfer.holders.is_empty();
                }
                // The read error that ended its verification may have been transient.
                if transfer.was_held {
                    rescans.push(transfer.blob.get_payload_id());
                }
            }
        }
        rescans.into_iter().for_each(|payload_id| self.scan_transfer(context, &payload_id));
        (self.search_dormant_blobs(context) || needs_new_peer).then_some(MemberFilter::Live)
    }

    /// Starts a round if one is due, and returns whether it includes a new peer.
    fn search_dormant_blobs(&mut self, context: &mut Context) -> bool {
        let now = context.now;
        if now < self.search.next_round {
            return false;
        }
        let start = self.search.cursor.map_or(Bound::Unbounded, Bound::Excluded);
        let rotated = self.transfers.range((start, Bound::Unbounded)).chain(&self.transfers);
        let dormant: Vec<_> = (rotated.take(self.transfers.len()))
            .filter(|(_, transfer)| transfer.is_dormant(now) && self.lacks_useful_holder(transfer))
            .collect();
        let selected = &dormant[..dormant.len().min(MAX_SEARCHED_BLOBS)];
        let Some((last_id, _)) = selected.last() else { return false };
        self.search = Search { next_round: now + MAX_RETRY_DELAY, cursor: Some(**last_id) };
        self.scheduler.new_wants.extend(selected.iter().map(|(payload_id, _)| **payload_id));
        // A new link costs a `Want` of every blob, so on average one opens in each full rotation.
        dormant.iter().any(|(_, transfer)| !transfer.are_missing_chunks_announced())
            && context.rng.random_range(0..dormant.len()) < selected.len()
    }
}
