//! After its start, a node copies the retained blobs that its peers hold and it lacks. Otherwise
//! replacing every node would lose all deleted pools and earlier versions.
//!
//! The records name every blob that was ever removed, so only the peers know which still exist. A
//! copy continues the peer's period. The node is not ready until each copy is durable or deferred.
//! An ephemeral node copies nothing, so its list says nothing about the fleet.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_types::{Hash, PayloadId, StoredBlob};

use super::{
    Collector, RetentionAge,
    backfill_search::{BackfillSearch, list_candidates},
    hold::{BlobUsers, CollectorView},
    tuning::{PEER_CATCH_UP_TIMEOUT, RETENTION_PAGE_LENGTH, RETENTION_REQUEST_TIMEOUT},
};
use crate::{LinkId, Message, QueryId, context::Context, peers::Links, transfer::BackfillAnswers};

pub(super) type Entry = (StoredBlob, RetentionAge);

pub(super) enum Backfill {
    Listing {
        start_time: Option<Duration>,
        /// Whether a peer that has caught up was linked at any time.
        had_peer: bool,
        /// Whether a peer's page may lack a file that the peer has.
        has_incomplete_page: bool,
        /// `None` once the peer has sent its last page.
        requests: BTreeMap<LinkId, Option<PageRequest>>,
        entries: BTreeMap<PayloadId, Entry>,
    },
    Fetching,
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
        Self::Listing {
            start_time: None,
            had_peer: false,
            has_incomplete_page: false,
            requests,
            entries,
        }
    }
}

/// The other persistent members that a listing may have missed.
#[derive(Default)]
pub(crate) struct UnlinkedMembers {
    pub has_live_members: bool,
    pub down_ids: BTreeSet<Hash>,
}

pub(super) fn is_durable(view: &CollectorView<impl BlobUsers>, payload_id: &PayloadId) -> bool {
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
        self.copies.is_search_due = true;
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
            let held_ids = self.iter_candidates().filter(|id| view.get_saved_blob(id).is_some());
            Vec::from_iter(held_ids).into_iter().for_each(|id| _ = self.update_retention(view, id));
        }
        // A file under repair may only be unreadable.
        let entries = (self.retention.iter_ages(view.now, cursor))
            .filter_map(|age| Some((view.get_saved_blob(&age.payload_id)?, age)));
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

    /// Makes the listing end with a search for the blobs that no page has.
    pub fn handle_unidentified_files(&mut self) {
        if let Backfill::Listing { has_incomplete_page, .. } = &mut self.backfill {
            *has_incomplete_page = true;
        }
    }

    pub fn observe_links(&mut self, links: &Links) {
        if let Backfill::Listing { had_peer, .. } = &mut self.backfill {
            *had_peer |= links.iter().any(|(_, state)| state.can_peer_be_replica());
        }
    }

    /// Asks the peers what they retain, and selects what to fetch once they have all answered. The
    /// node must hold the blobs that its records need, including the manifests. Returns a search for
    /// holders that must start, because some member has listed nothing or a copy is deferred.
    pub fn advance_listing(
        &mut self,
        context: &mut Context,
        view: &CollectorView<impl BlobUsers>,
        links: &Links,
        unlinked: &UnlinkedMembers,
    ) -> Option<(QueryId, Vec<PayloadId>)> {
        let Backfill::Listing { start_time, had_peer, has_incomplete_page, requests, entries } =
            &mut self.backfill
        else {
            self.restart_search(context.now, &unlinked.down_ids);
            return self.backfill_search.poll_query(context);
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
            let has_unasked_members = unlinked.has_live_members
                || *has_incomplete_page
                || links
                    .iter_persistent()
                    .any(|(link, _)| !matches!(requests.get(link), Some(None)));
            let is_unlisted = |id: &PayloadId| {
                (has_unasked_members || !unlinked.down_ids.is_empty())
                    && !entries.contains_key(id)
                    && !view.blobs.is_held(id)
            };
            let mut candidates = list_candidates(
                view.pools,
                view.records,
                &self.config,
                context.unix_ms,
                is_unlisted,
            );
            if !has_unasked_members {
                self.copies.defer_unlisted(now, std::mem::take(&mut candidates));
                self.copies.unanswered_ids.extend(&unlinked.down_ids);
            }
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

    /// Lists or copies the blobs for which the backfill's query has found a holder. The others stay
    /// deferred while a member is down or cannot read its file. A complete search lacks only `down_ids`.
    pub fn finish_backfill_query(
        &mut self,
        view: &CollectorView<impl BlobUsers>,
        answers: &BackfillAnswers,
        down_ids: &BTreeSet<Hash>,
    ) {
        let [held, unreadable, absent] = self.backfill_search.finish_query(view.now, answers);
        self.copies.defer_unreadable(view.now, unreadable);
        if down_ids.is_empty() {
            absent.iter().for_each(|(_, age)| self.copies.remove_deferred(&age.payload_id));
        } else if !absent.is_empty() {
            self.copies.defer_unlisted(view.now, absent);
            self.copies.unanswered_ids.extend(down_ids);
        }
        if let Backfill::Listing { entries, .. } = &mut self.backfill {
            held.into_iter().for_each(|it| _ = entries.entry(it.1.payload_id).or_insert(it));
        } else {
            self.start_copies(view, held);
        }
    }

    fn start_fetching(&mut self, view: &CollectorView<impl BlobUsers>, entries: Vec<Entry>) {
        self.start_copies(view, entries);
        self.backfill = Backfill::Fetching;
        self.prune_backfill(view, |_| None);
    }
}
