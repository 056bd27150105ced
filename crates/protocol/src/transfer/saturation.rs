//! Keeps a node advancing while a slot is replaced faster than its link carries the payloads.
//!
//! A requested chunk takes the link even if its transfer is dropped, so requesting every winner builds
//! a queue in which no transfer completes. A **saturated** node therefore fetches one payload of each
//! slot at a time and **defers** the others. It also takes nothing before its record, which names the slot.

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use mergemesh_crdt::Pools;
use mergemesh_types::{PayloadId, count_chunks};

use super::{
    TransferView, Transfers,
    state::{Phase, Transfer},
    tuning::{
        MAX_QUEUEING_TIME, MAX_SILENCE, SATURATION_DELAY, SATURATION_DURATION,
        SKIPPED_TRANSFER_DELAY,
    },
};
use crate::{ChunkSet, peers::Links};

/// The missing payloads of one slot, of which any would advance it.
pub(crate) struct SlotBacklog {
    /// The newest is first.
    pub payload_ids: Vec<PayloadId>,
    /// Whether the oldest has been replaced at least twice.
    pub is_outpaced: bool,
}

/// Returns whether a chunk that a saturated node has awaited since `start_time` is probably not queued.
/// `last_delivery` is the last arrival of any chunk.
pub(super) fn has_stalled(now: Duration, start_time: Duration, last_delivery: Duration) -> bool {
    now > last_delivery.clamp(start_time, start_time + MAX_QUEUEING_TIME) + MAX_SILENCE
}

fn count_missing_chunks(transfer: &Transfer) -> u64 {
    u64::from(count_chunks(transfer.blob.size)).saturating_sub(transfer.present.len())
}

/// Returns the thousandths of the blob that this node or a neighbor in its region has, and those that
/// this node has. The first makes the importers of a region select the same payload.
fn measure_progress(links: &Links, transfer: &Transfer) -> (u64, u64) {
    let all_chunks = transfer.get_all_chunks();
    let local_holders = transfer.holders.iter().filter(|(link, _)| !links.is_remote_region(**link));
    let in_region = local_holders.fold(transfer.present.clone(), |chunks, (_, availability)| {
        chunks | availability.select_chunks(&all_chunks)
    });
    let get_share = |chunks: &ChunkSet| 1000 * chunks.len() / all_chunks.len().max(1);
    (get_share(&in_region), get_share(&transfer.present))
}

/// Returns those of one slot's `transfers` that wait for another. The newest is first.
fn select_deferred(
    links: &Links,
    transfers: &[&Transfer],
    is_stalled: impl Fn(&&Transfer) -> bool,
) -> Vec<PayloadId> {
    let (stalled, others): (Vec<_>, Vec<_>) = transfers.iter().copied().partition(is_stalled);
    let candidates = others.iter().enumerate().filter(|(_, transfer)| {
        transfer.phase == Phase::Verifying
            || transfer.has_holder() && transfer.suspension.refused_at.is_none()
    });
    // After a stall, the announcements that `measure_progress` counts are not trusted.
    let selected = candidates.max_by_key(|(index, transfer)| {
        let progress = stalled.is_empty().then(|| measure_progress(links, transfer));
        (progress, !transfer.is_deferred, Reverse(*index))
    });
    let Some((selected_index, selected)) = selected else { return Vec::new() };
    let deferred = others.iter().enumerate().filter(|(index, transfer)| {
        let is_much_shorter = 2 * count_missing_chunks(transfer) < count_missing_chunks(selected);
        *index > selected_index || *index < selected_index && !is_much_shorter
    });
    // Several writes of a slot may name one payload, which must not wait for itself.
    let deferred_ids = deferred.map(|(_, transfer)| transfer.get_payload_id());
    deferred_ids.filter(|id| *id != selected.get_payload_id()).collect()
}

impl Transfers {
    pub fn is_saturated(&self) -> bool {
        self.saturation_end.is_some()
    }

    pub fn is_deferred(&self, payload_id: &PayloadId) -> bool {
        self.table.get(payload_id).is_some_and(|transfer| transfer.is_deferred)
    }

    /// Selects one of a slot's complete files that lack links, since newer payloads would displace those
    /// forever, and returns it with its oldest missing link. Each link then advances the slot, even if the
    /// peers evict the chain before its end.
    fn select_chain<'a>(
        &'a self,
        transfers: impl Iterator<Item = &'a Transfer>,
        is_stalled: impl Fn(&&Transfer) -> bool,
    ) -> Option<[PayloadId; 2]> {
        let chains = transfers.filter(|it| it.phase == Phase::Waiting).filter_map(|transfer| {
            let links = self.table.iter_chain(&transfer.get_payload_id());
            let link = links.filter(|it| it.phase != Phase::Waiting).last()?;
            let is_usable = !is_stalled(&link) && (link.has_holder() || !transfer.is_deferred);
            is_usable.then_some([transfer, link])
        });
        let selected = chains
            .min_by_key(|[transfer, link]| (transfer.is_deferred, Reverse(link.present.len())));
        Some(selected?.map(Transfer::get_payload_id))
    }

    /// Must be called at each tick. A blob that `is_leased` is never deferred, since a write waits for it.
    pub fn update_saturation(
        &mut self,
        now: Duration,
        view: TransferView,
        pools: &Pools,
        backlogs: &[SlotBacklog],
        is_leased: impl Fn(&PayloadId) -> bool,
    ) {
        let was_saturated = self.is_saturated();
        let is_outpaced = backlogs.iter().filter(|backlog| backlog.is_outpaced).any(|backlog| {
            let oldest = backlog.payload_ids.last().filter(|id| self.has_holder(id));
            let oldest = oldest.and_then(|id| self.table.get(id));
            oldest.is_some_and(|it| now > it.selected_at + SATURATION_DELAY)
        });
        if is_outpaced {
            self.saturation_end = Some(now + SATURATION_DURATION);
        }
        self.saturation_end.take_if(|end_time| now > *end_time);
        if !was_saturated && !self.is_saturated() {
            return;
        }
        let (mut deferred_ids, last_delivery) =
            (BTreeSet::new(), self.requests.get_last_delivery());
        let is_stalled = |transfer: &&Transfer| {
            let start_time = transfer.supply.last_progress.max(transfer.resumed_at);
            !transfer.is_deferred && has_stalled(now, start_time, last_delivery)
        };
        let mut fetched_ids = BTreeSet::new();
        for backlog in backlogs.iter().filter(|_| self.is_saturated()) {
            let transfers = backlog.payload_ids.iter().filter_map(|id| self.table.get(id));
            if let Some(ids) = self.select_chain(transfers.clone(), is_stalled) {
                let chains = backlog.payload_ids.iter().flat_map(|id| self.table.iter_chain(id));
                deferred_ids.extend(chains.map(Transfer::get_payload_id));
                fetched_ids.extend(ids);
                continue;
            }
            let ids = select_deferred(view.links, &Vec::from_iter(transfers), is_stalled);
            fetched_ids.extend(backlog.payload_ids.iter().filter(|id| !ids.contains(id)));
            deferred_ids.extend(ids);
        }
        let is_saturated = self.is_saturated();
        let backlog_ids = BTreeSet::from_iter(backlogs.iter().flat_map(|it| &it.payload_ids));
        deferred_ids.iter().for_each(|payload_id| self.table.start_monitoring(payload_id));
        for transfer in self.table.iter_monitored_mut() {
            let payload_id = transfer.get_payload_id();
            if backlog_ids.contains(&payload_id) {
                transfer.backlog_time = Some(now);
            }
            // One that has left its backlog was probably skipped, and must request nothing before its deletion.
            let is_skipped = transfer.is_deferred
                && !pools.is_referenced(&payload_id)
                && transfer
                    .backlog_time
                    .is_some_and(|time| time < now && now < time + SKIPPED_TRANSFER_DELAY);
            // Two slots with the same payloads could otherwise each defer the other's selection.
            let is_deferred = (deferred_ids.contains(&payload_id) || is_skipped && is_saturated)
                && !is_leased(&payload_id)
                && !fetched_ids.contains(&payload_id);
            if is_deferred && transfer.has_holder() {
                transfer.supply.last_queued = now;
            }
            if std::mem::replace(&mut transfer.is_deferred, is_deferred) && !is_deferred {
                transfer.resumed_at = now;
                self.queue.insert(transfer);
            }
        }
    }
}
