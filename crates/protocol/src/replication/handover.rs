//! A stopping node waits until 3 persistent nodes that stay have each of its records and needed blobs durably.
//!
//! It owes what it had when it began to stop, and the writes that it has confirmed as a replica since.
//! A peer that confirms an item and stops later owes that item itself. Once [`FirstCopies`] has sent
//! each chunk, peers fetch as they always do. The wait ends once no peer is left that could take a copy.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_types::{Hash, PayloadId};
use roaring::RoaringBitmap;

use super::{
    ReplicationView,
    first_copies::FirstCopies,
    send_request,
    tuning::{
        HANDOVER_DIAL_INTERVAL, HANDOVER_DIAL_TIMEOUT, HANDOVER_POLL_INTERVAL,
        HANDOVER_REQUEST_TIMEOUT, HANDOVER_SEARCH_TIMEOUT,
    },
};
use crate::{
    Identity, LinkId, Member, REPLICA_COUNT,
    context::Context,
    peers::MemberFilter,
    wire::{HolderStatus, HoldingPurpose, HoldingReport, ItemSet},
};

/// Keeps the log line short.
const MAX_LOGGED_PAYLOADS: usize = 20;

#[derive(Default)]
pub(super) struct Handover {
    /// The items that fewer than 3 peers have confirmed.
    owed: ItemSet,
    /// Whether `owed` may lack items.
    is_outdated: bool,
    /// By node id, so that clones count once.
    holders: BTreeMap<Hash, Holder>,
    first_copies: FirstCopies,
    /// Since when fewer than 3 linked peers accept copies.
    search_start: Option<Duration>,
    /// The members that were linked, down or being dialed at the first tick, or have left a dial unanswered.
    suspected_ids: Option<BTreeSet<Hash>>,
    /// When each dial in progress was first observed.
    dial_starts: BTreeMap<Hash, Duration>,
    next_dial: Duration,
    is_waiting: bool,
}

#[derive(Default)]
struct Holder {
    status: HolderStatus,
    has_reported: bool,
    confirmed: ItemSet,
    next_request: Duration,
    /// Whether the last request has confirmed nothing so far.
    is_stalled: bool,
}

impl Holder {
    fn list_missing_items(&self, owed: &ItemSet) -> ItemSet {
        ItemSet {
            record_indexes: &owed.record_indexes - &self.confirmed.record_indexes,
            payload_ids: &owed.payload_ids - &self.confirmed.payload_ids,
        }
    }
}

fn iter_staying_sets(holders: &BTreeMap<Hash, Holder>) -> impl Iterator<Item = &ItemSet> {
    let staying = holders.values().filter(|holder| holder.status != HolderStatus::Stopping);
    staying.map(|holder| &holder.confirmed)
}

/// Removes the items that at least `copy_count` staying holders have confirmed.
fn remove_copied_items(items: &mut ItemSet, holders: &BTreeMap<Hash, Holder>, copy_count: usize) {
    // Entry `i` has the records with at least `i` copies.
    let mut records_by_count = vec![RoaringBitmap::new(); copy_count + 1];
    records_by_count[0] = items.record_indexes.clone();
    for confirmed in iter_staying_sets(holders) {
        for count in (0..copy_count).rev() {
            let promoted = &records_by_count[count] & &confirmed.record_indexes;
            records_by_count[count + 1] |= promoted;
        }
    }
    items.record_indexes -= &records_by_count[copy_count];
    items.payload_ids.retain(|id| {
        iter_staying_sets(holders).filter(|confirmed| confirmed.payload_ids.contains(id)).count()
            < copy_count
    });
}

impl Handover {
    pub fn new(context: &mut Context) -> Self {
        Self { is_outdated: true, first_copies: FirstCopies::new(context), ..Self::default() }
    }

    pub fn is_finished(&self) -> bool {
        !self.is_outdated && !self.is_waiting
    }

    pub fn is_peer_stopping(&self, node_id: &Hash) -> bool {
        self.holders.get(node_id).is_some_and(|holder| holder.status == HolderStatus::Stopping)
    }

    pub fn observe_commit(&mut self) {
        self.is_outdated = true;
    }

    pub fn refuse_request(&mut self, link: LinkId, payload_id: PayloadId) -> bool {
        self.owed.payload_ids.contains(&payload_id)
            && self.first_copies.refuse_request(link, payload_id)
    }

    pub fn poll_link_resets(&mut self, now: Duration) -> Vec<LinkId> {
        self.first_copies.poll_link_resets(now)
    }

    /// Ignores a peer that has not reported yet, since it may be stopping too.
    pub fn confirm_items(&mut self, node_id: Hash, items: ItemSet) {
        if let Some(holder) = self.holders.get_mut(&node_id).filter(|holder| holder.has_reported) {
            holder.confirmed.record_indexes |= items.record_indexes;
            holder.confirmed.payload_ids.extend(items.payload_ids);
        }
    }

    pub fn handle_report(
        &mut self,
        now: Duration,
        view: ReplicationView,
        link: LinkId,
        node_id: Hash,
        report: HoldingReport,
    ) {
        let holder = self.holders.entry(node_id).or_default();
        (holder.status, holder.is_stalled) = (report.status, report.confirmed.is_empty());
        holder.has_reported = true;
        let has_progress = !holder.is_stalled && holder.status == HolderStatus::Accepting;
        holder.next_request = now + HANDOVER_POLL_INTERVAL * u32::from(!has_progress);
        if report.status == HolderStatus::Accepting {
            self.first_copies.record_missing_chunks(view, link, report.missing_chunks);
        }
        self.confirm_items(node_id, report.confirmed);
    }

    /// Returns the members of which one must be dialed.
    pub fn handle_tick(
        &mut self,
        context: &mut Context,
        view: ReplicationView,
    ) -> Option<MemberFilter> {
        self.update_suspects(context.now, view);
        if view.peers.get_identity().is_ephemeral() {
            self.is_outdated = false;
        } else if self.is_outdated {
            self.is_outdated = view.leases.iter_commits().next().is_some();
            self.owed.record_indexes.insert_range(..view.count_records());
            self.owed.payload_ids = view.blobs.iter_payload_ids().collect();
        }
        remove_copied_items(&mut self.owed, &self.holders, REPLICA_COUNT);
        // A file that is being scanned or repaired still has chunks to give.
        self.owed
            .payload_ids
            .retain(|id| view.transfers.has_any_file(view.blobs, id) && view.is_needed(id));
        self.is_waiting = false;
        self.send_first_copies(context, view);
        if self.owed.is_empty() {
            return None;
        }
        if self.ask_peers(context, view) >= REPLICA_COUNT {
            self.search_start = None;
            return None;
        }
        self.search_members(context.now, view)
    }

    fn send_first_copies(&mut self, context: &mut Context, view: ReplicationView) {
        let links = view.peers.get_links().iter().filter(|(_, state)| {
            let holder = self.holders.get(&state.get_peer().node_id);
            holder.is_some_and(|holder| holder.status == HolderStatus::Accepting)
        });
        let links = links.map(|(link, _)| *link).collect();
        let stopping = self.holders.iter().filter(|(_, it)| it.status == HolderStatus::Stopping);
        let stopping_ids = Vec::from_iter(stopping.map(|(node_id, _)| node_id));
        self.first_copies.set_rank(&view.peers.get_identity().node_id, &stopping_ids);
        let uncopied_ids = self.list_uncopied_items().payload_ids;
        self.first_copies.handle_tick(context, view, &self.owed.payload_ids, &uncopied_ids, &links);
    }

    /// Asks each linked peer about the items that it lacks, and returns how many accept copies.
    fn ask_peers(&mut self, context: &mut Context, view: ReplicationView) -> usize {
        let (own_id, mut accepting_ids) = (view.peers.get_identity().node_id, BTreeSet::new());
        for (&link, state) in view
            .peers
            .get_links()
            .iter_persistent()
            .filter(|(_, it)| it.get_peer().node_id != own_id)
        {
            let holder = self.holders.entry(state.get_peer().node_id).or_default();
            let missing = holder.list_missing_items(&self.owed);
            if context.now >= holder.next_request {
                let is_retry = std::mem::replace(&mut holder.is_stalled, true);
                let is_urgent = is_retry && holder.status == HolderStatus::Accepting;
                let purpose = if is_urgent {
                    HoldingPurpose::UrgentHandover
                } else {
                    HoldingPurpose::Handover
                };
                holder.next_request = context.now + HANDOVER_REQUEST_TIMEOUT;
                let polled_ids = match holder.status {
                    HolderStatus::Accepting => self.first_copies.list_polled_payloads(link),
                    _ => Vec::new(),
                };
                send_request(context, view, link, purpose, &missing, polled_ids, is_retry);
            }
            // A node fetches no blob before its catch-up, which may never end in a fleet that is starting.
            if holder.status == HolderStatus::Accepting
                && (view.is_caught_up || state.is_peer_caught_up())
            {
                accepting_ids.insert(state.get_peer().node_id);
                context.retain_link(link);
                self.is_waiting |= !missing.is_empty();
            }
        }
        accepting_ids.len()
    }

    fn list_uncopied_items(&self) -> ItemSet {
        let mut uncopied = self.owed.clone();
        remove_copied_items(&mut uncopied, &self.holders, 1);
        uncopied
    }

    /// Lost announcements of a whole fleet's stop must not delay it, so a member that refuses its first
    /// dial after the signal is no suspect.
    fn update_suspects(&mut self, now: Duration, view: ReplicationView) {
        let (peers, is_first_tick) = (view.peers, self.suspected_ids.is_none());
        let suspected_ids = self.suspected_ids.get_or_insert_with(|| {
            peers.get_links().iter().map(|(_, state)| state.get_peer().node_id).collect()
        });
        let previous_starts = std::mem::take(&mut self.dial_starts);
        for member in peers.get_membership().iter_entries() {
            let Identity { node_id, address, .. } = &member.identity;
            let is_suspected = if peers.is_dialing(address) {
                let start = previous_starts.get(node_id).copied().unwrap_or(now);
                self.dial_starts.insert(*node_id, start);
                is_first_tick || now >= start + HANDOVER_DIAL_TIMEOUT
            } else {
                is_first_tick && (!member.is_up() || peers.has_dial_failure(address))
            };
            suspected_ids.extend(is_suspected.then_some(*node_id));
        }
    }

    /// A member that has reported stays a suspect, since a partition may start during the handover.
    fn may_be_cut_off(&self, member: &Member) -> bool {
        let node_id = &member.identity.node_id;
        !member.has_stopped && self.suspected_ids.as_ref().is_some_and(|ids| ids.contains(node_id))
    }

    /// Looks for further holders among the members that are up and have no link. While an item has no
    /// copy, it also dials those that may be cut off, without a timeout, since the partition may heal.
    fn search_members(&mut self, now: Duration, view: ReplicationView) -> Option<MemberFilter> {
        let linked = view.peers.get_links().iter().map(|(_, state)| state.get_peer());
        let linked_ids =
            BTreeSet::from_iter(linked.chain([view.peers.get_identity()]).map(|it| it.node_id));
        let is_candidate = |node_id: &Hash| {
            !linked_ids.contains(node_id)
                && self
                    .holders
                    .get(node_id)
                    .is_none_or(|holder| holder.status == HolderStatus::Accepting)
        };
        // The timeout starts once no peer is copying, so a lost link to the only one is dialed again.
        self.search_start.take_if(|_| self.is_waiting);
        let is_searching = now < *self.search_start.get_or_insert(now) + HANDOVER_SEARCH_TIMEOUT;
        let awaits_heal = view.is_caught_up && !self.list_uncopied_items().is_empty();
        let members = (view.peers.get_membership().iter_persistent_entries())
            .filter(|it| is_searching && it.is_up() || awaits_heal && self.may_be_cut_off(it));
        let candidate_ids =
            BTreeSet::from_iter(members.map(|member| member.identity.node_id).filter(is_candidate));
        if candidate_ids.is_empty() {
            return None;
        }
        self.is_waiting = true;
        (now >= self.next_dial).then(|| {
            self.next_dial = now + HANDOVER_DIAL_INTERVAL;
            MemberFilter::NodeIds(candidate_ids)
        })
    }

    pub fn log_owed_items(&self) {
        let uncopied = self.list_uncopied_items();
        if !self.owed.is_empty() {
            let payload_ids = uncopied
                .payload_ids
                .iter()
                .chain(self.owed.payload_ids.difference(&uncopied.payload_ids));
            let payload_hashes =
                Vec::from_iter(payload_ids.take(MAX_LOGGED_PAYLOADS).map(ToString::to_string));
            tracing::warn!(
                record_count = self.owed.record_indexes.len(),
                payload_count = self.owed.payload_ids.len(),
                records_without_copy = uncopied.record_indexes.len(),
                payloads_without_copy = uncopied.payload_ids.len(),
                payload_hashes = payload_hashes.join(","),
                "fewer than {REPLICA_COUNT} running nodes have confirmed a copy of some data; keep the data directory"
            );
        }
    }
}
