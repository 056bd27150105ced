//! After its start, a node copies the retained blobs that its peers hold and it lacks. Otherwise
//! replacing every node would lose all deleted pools and earlier versions.
//!
//! The records name every blob that was ever removed, so only the peers know which still exist. A
//! copy continues the peer's period. The node is not ready until each copy is durable.
//! An ephemeral node copies nothing, so its list says nothing about the fleet.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_crdt::BlobUse;
use mergemesh_types::{PayloadId, StoredBlob};
use roaring::RoaringBitmap;

use super::{
    Collector, RetentionAge,
    backfill_search::{BackfillSearch, list_candidates},
    hold::{BlobUsers, CollectorView},
    tuning::{PEER_CATCH_UP_TIMEOUT, RETENTION_PAGE_LENGTH, RETENTION_REQUEST_TIMEOUT},
};
use crate::{LinkId, Message, QueryId, context::Context, peers::Links};

pub(super) type Entry = (StoredBlob, RetentionAge);

pub(super) enum Backfill {
    Listing {
        start_time: Option<Duration>,
        /// Whether a peer that has caught up was linked at any time.
        had_peer: bool,
        /// `None` once the peer has sent its last page.
        requests: BTreeMap<LinkId, Option<PageRequest>>,
        entries: BTreeMap<PayloadId, Entry>,
    },
    Fetching {
        /// They all keep their hold until the end, since a deleted pool's manifest may arrive after
        /// the payloads whose period it prolongs.
        selected_ids: BTreeSet<PayloadId>,
        pending_ids: BTreeSet<PayloadId>,
    },
    Complete,
}

#[derive(Default)]
pub(super) struct PageRequest {
    cursor: Option<PayloadId>,
    retry_time: Duration,
}

impl Default for Backfill {
    fn default() -> Self {
        let (requests, entries) = Default::default();
        Self::Listing { start_time: None, had_peer: false, requests, entries }
    }
}

impl Backfill {
    pub fn contains_blob(&self, payload_id: &PayloadId) -> bool {
        matches!(self, Self::Fetching { selected_ids, .. } if selected_ids.contains(payload_id))
    }
}

fn is_restorable(view: &CollectorView<impl BlobUsers>, payload_id: &PayloadId) -> bool {
    matches!(view.pools.get_blob_use(payload_id), BlobUse::Retained { .. })
}

fn is_durable(view: &CollectorView<impl BlobUsers>, payload_id: &PayloadId) -> bool {
    view.blobs.is_held(payload_id) && !view.blobs.is_unsynced(payload_id)
}

impl Collector {
    pub fn is_backfill_complete(&self) -> bool {
        matches!(self.backfill, Backfill::Complete)
    }

    /// Ends the listing without a copy.
    pub fn skip_backfill(&mut self, view: &CollectorView<impl BlobUsers>) {
        self.start_fetching(view, Vec::new());
    }

    /// Repeats the backfill if this node lacks a blob that may still be retained at `unix_ms`.
    pub fn restart_backfill(&mut self, view: &CollectorView<impl BlobUsers>, unix_ms: u64) {
        let is_missing = |id: &PayloadId| !view.blobs.is_held(id);
        if !list_candidates(view.pools, view.records, &self.config, unix_ms, is_missing).is_empty()
        {
            self.reset_backfill();
        }
    }

    fn reset_backfill(&mut self) {
        (self.backfill, self.backfill_search, self.may_save_ages) = Default::default();
    }

    /// For an empty node that adopts a fleet, and so catches up again.
    pub fn undo_catch_up(&mut self) {
        if std::mem::take(&mut self.is_caught_up) {
            self.may_evict = false;
            self.reset_backfill();
        }
    }

    /// Answers a peer's `RetentionRequest`, unless this node does not know yet what it retains.
    pub fn create_retention_page(
        &mut self,
        view: &CollectorView<impl BlobUsers>,
        cursor: Option<PayloadId>,
    ) -> Option<Message> {
        if !self.is_caught_up {
            return None;
        } else if cursor.is_none() {
            // The blobs of the latest removals are not in the index yet.
            let held_ids = self.iter_candidates().filter(|id| view.blobs.is_held(id));
            Vec::from_iter(held_ids).into_iter().for_each(|id| _ = self.update_retention(view, id));
        }
        let entries = (self.retention.iter_ages(view.now, cursor))
            .filter_map(|age| Some((view.blobs.get_file(&age.payload_id)?.blob, age)));
        let entries = entries.take(RETENTION_PAGE_LENGTH).collect();
        Some(Message::RetentionPage { cursor, entries })
    }

    pub fn handle_retention_page(
        &mut self,
        view: &CollectorView<impl BlobUsers>,
        link: LinkId,
        cursor: Option<PayloadId>,
        page: Vec<Entry>,
    ) {
        let Backfill::Listing { requests, entries, .. } = &mut self.backfill else { return };
        let Some(request) = requests.get_mut(&link) else { return };
        if request.as_ref().is_none_or(|request| request.cursor != cursor) {
            return;
        }
        let last = page.last().filter(|_| page.len() == RETENTION_PAGE_LENGTH);
        *request =
            last.map(|(_, age)| PageRequest { cursor: Some(age.payload_id), ..Default::default() });
        for (blob, age) in page {
            let id = blob.get_payload_id();
            if id == age.payload_id && !is_durable(view, &id) {
                let entry = entries.entry(id).or_insert((blob, age));
                *entry = std::cmp::min_by_key(*entry, (blob, age), |(_, age)| age.age);
            }
        }
    }

    pub fn observe_links(&mut self, links: &Links) {
        if let Backfill::Listing { had_peer, .. } = &mut self.backfill {
            *had_peer |= links.iter().any(|(_, state)| state.can_peer_be_replica());
        }
    }

    /// Asks the peers what they retain, and selects what to fetch once they have all answered. The
    /// node must hold the blobs that its records need, including the manifests. Returns a search for
    /// holders that must start, if some member has listed nothing.
    pub fn advance_listing(
        &mut self,
        context: &mut Context,
        view: &CollectorView<impl BlobUsers>,
        links: &Links,
        has_unlinked_members: bool,
    ) -> Option<(QueryId, Vec<PayloadId>)> {
        let Backfill::Listing { start_time, had_peer, requests, entries } = &mut self.backfill
        else {
            return None;
        };
        let now = context.now;
        let awaits_catch_ups = now < *start_time.get_or_insert(now) + PEER_CATCH_UP_TIMEOUT;
        let mut is_waiting = self.pins.has_any_readable_manifest(view.blobs);
        for (&link, state) in links.iter_persistent().filter(|(_, state)| !state.is_quiet(now)) {
            if !state.is_peer_caught_up() {
                is_waiting |= awaits_catch_ups;
            } else if let Some(request) = requests.entry(link).or_insert(Some(Default::default())) {
                is_waiting = true;
                if now >= request.retry_time {
                    request.retry_time = now + RETENTION_REQUEST_TIMEOUT;
                    let message = Message::RetentionRequest { cursor: request.cursor };
                    links.send_message(context, link, message);
                }
            }
        }
        // A partition must not end the listing before any peer has answered.
        is_waiting |= *had_peer && requests.values().all(Option::is_some);
        if is_waiting {
            return None;
        } else if matches!(self.backfill_search, BackfillSearch::NotStarted) {
            // A peer that is silent or still catching up may be the only survivor of its fleet.
            let has_unasked_members = has_unlinked_members
                || links
                    .iter_persistent()
                    .any(|(link, _)| !matches!(requests.get(link), Some(None)));
            let is_unlisted = |id: &PayloadId| {
                has_unasked_members && !entries.contains_key(id) && !view.blobs.is_held(id)
            };
            let candidates = list_candidates(
                view.pools,
                view.records,
                &self.config,
                context.unix_ms,
                is_unlisted,
            );
            self.backfill_search =
                BackfillSearch::Running { candidates, query_id: None, retry_time: now };
        }
        let query = self.backfill_search.poll_query(context);
        if matches!(self.backfill_search, BackfillSearch::Complete) {
            let entries = std::mem::take(entries).into_values().collect();
            self.start_fetching(view, entries);
        }
        query
    }

    pub fn is_backfill_query(&self, query_id: QueryId) -> bool {
        self.backfill_search.is_running_query(query_id)
    }

    /// Lists the blobs for which the backfill's query has found a holder.
    pub fn finish_backfill_query(
        &mut self,
        now: Duration,
        held_indexes: &RoaringBitmap,
        is_complete: bool,
    ) {
        let Backfill::Listing { entries, .. } = &mut self.backfill else { return };
        for entry in self.backfill_search.finish_query(now, held_indexes, is_complete) {
            entries.entry(entry.1.payload_id).or_insert(entry);
        }
    }

    /// Selects the entries that would be evicted last, as far as they fit within the size limit and
    /// beside the headroom.
    fn start_fetching(&mut self, view: &CollectorView<impl BlobUsers>, mut entries: Vec<Entry>) {
        entries.sort_by_cached_key(|(_, age)| match view.pools.get_blob_use(&age.payload_id) {
            BlobUse::Retained { is_pinned, is_base, .. } => {
                (Reverse((is_pinned, is_base)), age.age)
            }
            _ => Default::default(),
        });
        let pinned_size = (entries.iter())
            .filter(|(_, age)| self.is_pinned(view.pools, &age.payload_id))
            .map(|(blob, _)| blob.size)
            .sum();
        let mut free_size = (self.config.max_size)
            .saturating_sub(self.retention.get_unpinned_size())
            .min(self.compute_spare_size(view).saturating_sub(pinned_size));
        let mut selected_ids = BTreeSet::new();
        for (blob, age) in entries {
            let id = age.payload_id;
            let is_counted = !self.is_pinned(view.pools, &id) && !view.blobs.is_held(&id);
            let size = if is_counted { blob.size } else { 0 };
            if is_restorable(view, &id) && size <= free_size {
                free_size -= size;
                selected_ids.insert(id);
                self.prefetch.add_payload(blob.get_payload());
                if self.retention.get_blob(&id).is_none() {
                    self.retention.restore_age(view.now, age);
                }
            }
        }
        self.backfill = Backfill::Fetching { pending_ids: selected_ids.clone(), selected_ids };
        self.prune_backfill(view, |_| false);
    }

    /// Stops waiting for the blobs that are durable, expired or no longer retained, or whose transfer `has_failed`.
    pub fn prune_backfill(
        &mut self,
        view: &CollectorView<impl BlobUsers>,
        has_failed: impl Fn(&PayloadId) -> bool,
    ) {
        let Backfill::Fetching { pending_ids, .. } = &self.backfill else { return };
        // The peers delete such a blob, so its transfer would only end in a timeout.
        let expired_ids = BTreeSet::from_iter(pending_ids.iter().copied().filter(|id| {
            self.describe_removal(view, id)
                .is_some_and(|blob| self.retention.has_restored_age_expired(view.now, id, blob))
        }));
        let Backfill::Fetching { selected_ids, pending_ids } = &mut self.backfill else { return };
        pending_ids.retain(|id| {
            let is_transferred = view.users.get_transferred_blob(id).is_some();
            if is_transferred && has_failed(id) || expired_ids.contains(id) {
                selected_ids.remove(id);
                return false;
            }
            self.prefetch.is_queued(id) && !view.blobs.is_held(id)
                || (is_transferred || view.blobs.is_unsynced(id))
                    && view.pools.get_blob_use(id) != BlobUse::Unused
        });
        if pending_ids.is_empty() {
            let selected_ids = std::mem::take(selected_ids);
            selected_ids.into_iter().for_each(|id| _ = self.update_retention(view, id));
            self.retention.clear_restored_ages();
            (self.backfill, self.may_save_ages) = (Backfill::Complete, true);
        }
    }
}
