//! Learns from peers which of this node's records and blobs they hold durably.
//!
//! [`Handover`] delays a stopping node until 3 others have each item, and [`RegionGaps`] lists the items
//! that no other region is known to have. Nothing is saved: after a start, every item is unconfirmed.
//! An ephemeral node owes nothing, and is never asked.

mod first_copies;
mod handover;
mod regions;
mod tuning;

use std::{collections::BTreeSet, time::Duration};

use mergemesh_crdt::{BlobUse, RecordRoot};
use mergemesh_types::{PayloadId, StoredBlob};
use rand::RngExt;

pub use self::regions::SingleRegionCounts;
use self::{
    handover::Handover,
    regions::RegionGaps,
    tuning::{MAX_PAGE_LENGTH, REGION_CHECK_INTERVAL, RETRY_PAGE_LENGTH},
};
use crate::{
    ChunkSet, Identity, LinkId, Message,
    blobs::{Blobs, Collector},
    context::Context,
    peers::{Links, MemberFilter, Peers},
    records::Records,
    transfer::{TransferView, Transfers},
    wire::{Availability, HolderStatus, HoldingPurpose, HoldingReport, HoldingRequest, ItemSet},
    write::Leases,
};

#[derive(Default)]
pub(crate) struct Replication {
    /// Present once the node is stopping.
    handover: Option<Handover>,
    /// Present while another region has a member, up or down.
    region_gaps: Option<RegionGaps>,
    next_region_check: Duration,
}

/// What this component reads.
#[derive(Clone, Copy)]
pub(crate) struct ReplicationView<'a> {
    pub peers: &'a Peers,
    pub records: &'a Records,
    pub blobs: &'a Blobs,
    pub collector: &'a Collector,
    pub transfers: &'a Transfers,
    pub leases: &'a Leases,
    pub is_caught_up: bool,
}

impl<'a> ReplicationView<'a> {
    fn get_transfer_view(self) -> TransferView<'a> {
        let Self { peers, blobs, is_caught_up, .. } = self;
        TransferView { peers, links: peers.get_links(), blobs, is_caught_up }
    }

    /// Returns whether every node must keep the blob, or an unread manifest may show that.
    fn is_needed(&self, payload_id: &PayloadId) -> bool {
        let pools = self.records.get_pools();
        pools.get_blob_use(payload_id) >= BlobUse::Kept
            || self.collector.may_be_pinned(pools, payload_id)
    }

    /// Returns whether the previous release needs the blob, without which it confirms none in a handover.
    fn is_needed_by_previous_release(&self, payload_id: &PayloadId) -> bool {
        let pools = self.records.get_pools();
        pools.get_blob_use(payload_id) >= BlobUse::Kept
            || self.collector.is_pinned_by_manifest(pools, payload_id)
    }

    fn count_records(&self) -> u32 {
        self.records.get_stored().get_count() as u32
    }
}

/// Asks about `polled_ids` and one page of `items`. It starts at a random offset, so that every item gets a turn.
fn send_request(
    context: &mut Context,
    view: ReplicationView,
    link: LinkId,
    purpose: HoldingPurpose,
    items: &ItemSet,
    polled_ids: Vec<PayloadId>,
    is_retry: bool,
) {
    fn select_page<T>(
        items: impl ExactSizeIterator<Item = T> + Clone,
        offset: u32,
        length: usize,
    ) -> impl Iterator<Item = T> {
        let item_count = items.len();
        items.cycle().skip(offset as usize % item_count.max(1)).take(length.min(item_count))
    }
    let (offset, length) =
        (context.rng.random(), if is_retry { RETRY_PAGE_LENGTH } else { MAX_PAGE_LENGTH });
    let records = select_page(items.record_indexes.iter(), offset, length)
        .filter_map(|index| Some((index, view.records.get_id_by_index(index)?)));
    let page = select_page(items.payload_ids.iter().copied(), offset, length);
    let payload_ids = Vec::from_iter(BTreeSet::from_iter(page.chain(polled_ids)));
    let request = HoldingRequest { purpose, records: records.collect(), payload_ids };
    view.peers.get_links().send_message(context, link, Message::HoldingRequest(request));
}

/// What other components may read.
impl Replication {
    pub fn is_stopping(&self) -> bool {
        self.handover.is_some()
    }

    /// A stopping or ephemeral node takes part only in the writes that its own clients have in progress.
    pub fn declines_lease(&self, own: &Identity, coordinator_link: LinkId) -> bool {
        (self.is_stopping() || own.is_ephemeral()) && coordinator_link != LinkId::LOCAL
    }

    /// Returns whether the node is stopping, and waiting would give no item another copy that it needs.
    pub fn is_handover_finished(&self) -> bool {
        self.handover.as_ref().is_some_and(Handover::is_finished)
    }

    pub fn is_peer_stopping(&self, node_id: &mergemesh_types::Hash) -> bool {
        self.handover.as_ref().is_some_and(|handover| handover.is_peer_stopping(node_id))
    }

    pub fn count_single_region_items(
        &self,
        now: Duration,
        view: ReplicationView,
    ) -> SingleRegionCounts {
        self.region_gaps.as_ref().map(|gaps| gaps.count_items(now, view)).unwrap_or_default()
    }

    pub fn log_owed_items(&self) {
        self.handover.iter().for_each(Handover::log_owed_items);
    }

    pub fn answer_request(
        &self,
        context: &mut Context,
        view: ReplicationView,
        link: LinkId,
        request: &HoldingRequest,
    ) {
        let (HoldingRequest { purpose, records, payload_ids }, links) =
            (request, view.peers.get_links());
        let is_handover = *purpose != HoldingPurpose::SecondRegion;
        let stored = records.iter().filter(|(_, id)| view.records.get_stored().has_record(id));
        // A blob whose record has not arrived may still be deleted.
        let is_kept = |id: &PayloadId| {
            let is_replica = || view.is_needed(id) && view.blobs.get_undecoded_file(id).is_none();
            view.blobs.is_durable(id) && (!is_handover || is_replica())
        };
        let mut confirmed = ItemSet {
            record_indexes: stored.map(|(index, _)| index).collect(),
            payload_ids: payload_ids.iter().copied().filter(is_kept).collect(),
        };
        if !is_handover && !links.is_remote_region(link) {
            let Some(gaps) = &self.region_gaps else { return };
            gaps.remove_unconfirmed(view, records, &mut confirmed);
        }
        let status = if self.is_stopping() {
            HolderStatus::Stopping
        } else if !view.records.get_backlog().is_empty()
            || payload_ids.iter().any(|id| view.transfers.is_disk_the_cause(id))
        {
            HolderStatus::Refusing
        } else {
            HolderStatus::Accepting
        };
        let unconfirmed_ids =
            payload_ids.iter().filter(|id| is_handover && !confirmed.payload_ids.contains(id));
        let missing_chunks = unconfirmed_ids
            .filter_map(|id| {
                let held = view.blobs.get_file(id).map(|file| (file.blob, ChunkSet::new()));
                let (blob, mut chunks) = held.or_else(|| view.transfers.list_missing_chunks(id))?;
                chunks.optimize();
                Some((blob.get_name(), chunks))
            })
            .collect();
        let report = HoldingReport { purpose: *purpose, status, confirmed, missing_chunks };
        links.send_message(context, link, Message::HoldingReport(report));
    }
}

impl Replication {
    pub fn start_handover(&mut self, context: &mut Context) {
        self.handover.get_or_insert_with(|| Handover::new(context));
    }

    /// Returns whether a request for chunks of `blob` must yield to first copies, and if so tells the peer.
    pub fn refuse_chunk_request(
        &mut self,
        context: &mut Context,
        links: &Links,
        link: LinkId,
        blob: StoredBlob,
    ) -> bool {
        let is_refused =
            self.handover.as_mut().is_some_and(|it| it.refuse_request(link, blob.get_payload_id()));
        if is_refused {
            let entry = (blob, Availability::Partial(ChunkSet::new()));
            links.send_message(context, link, Message::Have(vec![entry]));
        }
        is_refused
    }

    /// Returns the links that must be closed after this tick.
    pub fn poll_link_resets(&mut self, now: Duration) -> Vec<LinkId> {
        self.handover.as_mut().map(|it| it.poll_link_resets(now)).unwrap_or_default()
    }

    /// Notes that this node is a replica of a write that has reached phase two.
    pub fn observe_commit(&mut self) {
        self.handover.iter_mut().for_each(Handover::observe_commit);
    }

    pub fn observe_new_file(&mut self, now: Duration, payload_id: PayloadId) {
        self.region_gaps.iter_mut().for_each(|gaps| gaps.add_blob(now, payload_id));
    }

    /// A peer that has one of this node's recent roots has every record up to it, so no id is sent.
    pub fn observe_record_root(
        &mut self,
        now: Duration,
        view: ReplicationView,
        link: LinkId,
        root: RecordRoot,
    ) {
        let state = view.peers.get_links().get_link(link);
        let Some(state) = state.filter(|state| state.is_peer_persistent()) else { return };
        let gaps = self.region_gaps.as_mut().filter(|_| state.is_remote_region());
        if (gaps.is_some() || self.handover.is_some())
            && let Some(record_count) = view.records.find_count_at_root(root)
        {
            let mut confirmed = ItemSet::default();
            confirmed.record_indexes.insert_range(..record_count as u32);
            gaps.into_iter().for_each(|gaps| gaps.confirm_items(now, view, &confirmed));
            if let Some(handover) = &mut self.handover {
                handover.confirm_items(state.get_peer().node_id, confirmed);
            }
        }
    }

    pub fn handle_report(
        &mut self,
        context: &Context,
        view: ReplicationView,
        link: LinkId,
        mut report: HoldingReport,
    ) {
        let now = context.now;
        if report.purpose == HoldingPurpose::SecondRegion {
            self.region_gaps
                .iter_mut()
                .for_each(|gaps| gaps.handle_report(now, view, &report.confirmed));
        } else if let Some((handover, state)) =
            self.handover.as_mut().zip(view.peers.get_links().get_link(link))
        {
            // That release reports its complete file of a folded payload only as missing no chunk.
            if context.previous_wire_links.contains_link(link) {
                let complete_ids = (report.missing_chunks.iter())
                    .filter_map(|(name, chunks)| chunks.is_empty().then_some(name.payload_id));
                let copied_ids = complete_ids.filter(|id| !view.is_needed_by_previous_release(id));
                report.confirmed.payload_ids.extend(copied_ids);
            }
            handover.handle_report(now, view, link, state.get_peer().node_id, report);
        }
    }

    /// Returns the members of which one must be dialed.
    pub fn handle_tick(
        &mut self,
        context: &mut Context,
        view: ReplicationView,
    ) -> Option<MemberFilter> {
        if context.now >= self.next_region_check && !view.peers.get_identity().is_ephemeral() {
            self.next_region_check = context.now + REGION_CHECK_INTERVAL;
            let remote_ids: BTreeSet<_> = (view.peers.get_membership().iter_persistent_entries())
                .filter(|member| member.identity.region != view.peers.get_identity().region)
                .map(|member| member.identity.node_id)
                .collect();
            self.region_gaps.take_if(|gaps| gaps.is_outdated(&remote_ids));
            if !remote_ids.is_empty() {
                let create_gaps = || RegionGaps::new(context.now, view, remote_ids);
                self.region_gaps.get_or_insert_with(create_gaps).ask_peer(context, view);
            }
        }
        self.handover.as_mut()?.handle_tick(context, view)
    }
}
