//! Asks every node which of some payloads it holds.
//!
//! A search is **complete** if every member that is not marked down has answered, among them 2 other
//! nodes that have caught up. The node dials the holders that a search finds. It also dials the
//! members that have not answered, so that each either answers the next search or is marked down.
//!
//! All nodes miss a lost payload at once. So a background search starts after a random delay, postpones
//! those of the nodes that it reaches, and ends with a report to all of them.

#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, time::Duration};

use mergemesh_types::{Hash, PayloadId};
use rand::{RngExt, seq::IteratorRandom};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::{
    TransferView, Transfers,
    state::Transfer,
    tuning::{
        BACKGROUND_SEARCH_INTERVAL, MAX_DIALED_HOLDERS, MAX_HASHES_PER_MESSAGE,
        PROMPT_SEARCH_DELAY, REQUEST_SEARCH_INTERVAL, SEARCH_CHECK_INTERVAL,
        SEARCH_PROBABILITY_FACTOR,
    },
};
use crate::{QueryId, QueryRow, REPLICA_COUNT, context::Context, peers::MemberFilter};

/// It exceeds the length of every question.
const UNREADABLE_INDEX_OFFSET: u32 = 1 << 31;

/// The result of a backfill's search, by the indexes of its payloads.
#[derive(Default)]
pub(crate) struct BackfillAnswers {
    pub held_indexes: RoaringBitmap,
    /// Those of which a node may have a file that it cannot read now.
    pub unreadable_indexes: RoaringBitmap,
    pub is_complete: bool,
}

#[derive(Serialize, Deserialize)]
enum SearchQuestion {
    /// Asks every node for a [`SearchAnswer`]. Only a background search ends with a report, so only
    /// it may postpone the searches of others.
    ListHolders { payload_ids: Vec<PayloadId>, is_background: bool },
    /// Tells every node that a complete search, which started `age_ms` ago, found no holder.
    ReportAbsence { payload_ids: Vec<PayloadId>, age_ms: u32 },
}

#[derive(Serialize, Deserialize)]
struct SearchAnswer {
    /// The sender's key in the directory. Clones share a node id, but not their files.
    member_key: u64,
    is_caught_up: bool,
    /// The indexes of the question's payloads that the sender holds. For one that it cannot read now, it has
    /// the index plus [`UNREADABLE_INDEX_OFFSET`], which wire version 6 ignores.
    held_indexes: RoaringBitmap,
}

#[derive(Default)]
pub(super) struct HolderSearch {
    running: Vec<RunningSearch>,
    next_check: Duration,
    /// How many consecutive checks have found a background search due, and have not started it.
    deferral_count: u32,
    /// The members that have not answered the last search, and until when they are dialed.
    silent_members: Option<(MemberFilter, Duration)>,
}

struct RunningSearch {
    query_id: QueryId,
    kind: SearchKind,
    start_time: Duration,
    payload_ids: Vec<PayloadId>,
}

/// Each kind is an account of the queries' rate limits, so reads cannot starve publishing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u64)]
enum SearchKind {
    Backfill = u64::MAX - 2,
    Request = u64::MAX - 1,
    Background = u64::MAX,
}

/// What a search needs from the queries and the peers.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum SearchAction {
    StartQuery { query_id: QueryId, account_id: u64, question: Vec<u8> },
    Dial(MemberFilter),
}

fn encode_query(query_id: QueryId, kind: SearchKind, question: &SearchQuestion) -> SearchAction {
    let question = postcard::to_stdvec(question).expect("a question is serializable");
    SearchAction::StartQuery { query_id, account_id: kind as u64, question }
}

impl SearchAction {
    /// Asks for the holders of blobs that have no transfer.
    pub fn for_backfill(query_id: QueryId, payload_ids: Vec<PayloadId>) -> Self {
        let question = SearchQuestion::ListHolders { payload_ids, is_background: false };
        encode_query(query_id, SearchKind::Backfill, &question)
    }
}

fn decode_answers(rows: &[QueryRow]) -> Vec<(Hash, SearchAnswer)> {
    let decode_row = |row: &QueryRow| Some((row.node_id, postcard::from_bytes(&row.value).ok()?));
    rows.iter().filter_map(decode_row).collect()
}

fn is_search_complete(view: TransferView, answers: &[(Hash, SearchAnswer)]) -> bool {
    let own_id = view.peers.get_identity().node_id;
    let peers = answers.iter().filter(|(id, answer)| *id != own_id && answer.is_caught_up);
    let keys: BTreeSet<_> = answers.iter().map(|(id, answer)| (*id, answer.member_key)).collect();
    let mut members = view.peers.get_membership().iter_live_entries();
    BTreeSet::from_iter(peers.map(|(id, _)| id)).len() >= REPLICA_COUNT - 1
        && members.all(|(key, member)| keys.contains(&(member.identity.node_id, key)))
}

fn create_holder_filter(view: TransferView, holder_id: Hash) -> MemberFilter {
    let node_ids = view.peers.get_membership().iter_members().map(|(_, it, _)| it.node_id);
    MemberFilter::LiveExceptNodeIds(node_ids.filter(|id| *id != holder_id).collect())
}

impl Transfers {
    /// Starts the searches that are due. `recalled_ids` are the blobs that this node's writes bring back.
    /// Their other replicas get them from this node, so one write causes one search at a time.
    pub fn start_due_searches<'a>(
        &mut self,
        context: &mut Context,
        view: TransferView,
        recalled_ids: impl Iterator<Item = &'a PayloadId>,
    ) -> Vec<SearchAction> {
        let now = context.now;
        recalled_ids.for_each(|payload_id| self.record_request(payload_id, now));
        self.retain_holder_links(context);
        let silent_members = &mut self.holder_search.silent_members;
        silent_members.take_if(|(_, end_time)| now > *end_time);
        let dial = silent_members.clone().map(|(filter, _)| SearchAction::Dial(filter));

        // Every search needs this much idle time, which no transfer of a backlog with holders has.
        let is_idle = |it: &&Transfer| {
            self.is_idle(view.blobs, now, &it.get_payload_id(), PROMPT_SEARCH_DELAY)
        };
        let (requested, others): (Vec<_>, Vec<_>) = (self.table.iter_monitored().filter(is_idle))
            .partition(|transfer| self.is_request_search_due(view, now, transfer));
        let background =
            others.into_iter().filter(|it| self.is_background_search_due(view, now, it));
        let (requested, background) = (select_batch(requested), select_batch(background.collect()));
        let mut actions = Vec::from_iter(dial);
        actions.extend(self.start_search(context, SearchKind::Request, requested));
        if background.is_empty() {
            self.holder_search.deferral_count = 0;
        } else if self.holder_search.draw_background_start(context, view) {
            actions.extend(self.start_search(context, SearchKind::Background, background));
        }
        actions
    }

    /// Returns whether [`Self::start_due_searches`] is due, and if so schedules the next call.
    pub fn poll_search_check(&mut self, now: Duration) -> bool {
        let is_due = now >= self.holder_search.next_check;
        if is_due {
            self.holder_search.next_check = now + SEARCH_CHECK_INTERVAL;
        }
        is_due
    }

    fn retain_holder_links(&self, context: &mut Context) {
        for transfer in self.table.iter_monitored() {
            if transfer.supply.search.has_found_holder && self.queue.contains(transfer) {
                transfer.holders.keys().for_each(|link| context.retain_link(*link));
            }
        }
    }

    /// At most one search of each kind runs.
    fn start_search(
        &mut self,
        context: &mut Context,
        kind: SearchKind,
        payload_ids: Vec<PayloadId>,
    ) -> Option<SearchAction> {
        let running = &mut self.holder_search.running;
        if payload_ids.is_empty() || running.iter().any(|search| search.kind == kind) {
            return None;
        }
        let query_id = context.rng.random();
        let is_background = kind == SearchKind::Background;
        let question =
            SearchQuestion::ListHolders { payload_ids: payload_ids.clone(), is_background };
        let action = encode_query(query_id, kind, &question);
        running.push(RunningSearch { query_id, kind, start_time: context.now, payload_ids });
        Some(action)
    }

    /// Returns this node's row, if `question` asks for one.
    pub fn answer_search(
        &mut self,
        now: Duration,
        view: TransferView,
        question: &[u8],
    ) -> Option<Vec<u8>> {
        match postcard::from_bytes(question).ok()? {
            SearchQuestion::ListHolders { payload_ids, is_background } => {
                for payload_id in payload_ids.iter().filter(|_| is_background) {
                    if let Some(transfer) = self.table.get_mut(payload_id) {
                        transfer.supply.search.next_background_search =
                            now + BACKGROUND_SEARCH_INTERVAL;
                    }
                }
                let held = (0..).zip(&payload_ids).filter_map(|(index, id)| {
                    let is_unknown = self.may_have_unreadable_file(view.blobs, id);
                    let unreadable = is_unknown.then(|| index + UNREADABLE_INDEX_OFFSET);
                    self.is_holder(view.blobs, now, id).then_some(index).or(unreadable)
                });
                let answer = SearchAnswer {
                    member_key: view.peers.get_own_key(),
                    is_caught_up: view.is_caught_up,
                    held_indexes: held.collect(),
                };
                postcard::to_stdvec(&answer).ok()
            }
            SearchQuestion::ReportAbsence { payload_ids, age_ms } => {
                let start_time = now.checked_sub(Duration::from_millis(age_ms.into()))?;
                payload_ids.iter().for_each(|id| self.record_absence(id, start_time));
                None
            }
        }
    }

    fn record_absence(&mut self, payload_id: &PayloadId, search_start: Duration) {
        let transfer = self.table.get_mut(payload_id);
        if let Some(transfer) = transfer.filter(|it| search_start >= it.supply.last_progress) {
            transfer.supply.search.record_absence(search_start);
        }
    }

    /// Schedules dials of the members without an answer, and returns whether the search is complete.
    fn record_silent_members(
        &mut self,
        now: Duration,
        view: TransferView,
        answers: &[(Hash, SearchAnswer)],
    ) -> bool {
        let is_complete = is_search_complete(view, answers);
        self.holder_search.silent_members = (!is_complete).then(|| {
            let node_ids = answers.iter().map(|(node_id, _)| *node_id).collect();
            (MemberFilter::LiveExceptNodeIds(node_ids), now + BACKGROUND_SEARCH_INTERVAL)
        });
        is_complete
    }

    pub fn finish_backfill_search(
        &mut self,
        now: Duration,
        view: TransferView,
        rows: &[QueryRow],
    ) -> BackfillAnswers {
        let answers = decode_answers(rows);
        let indexes = answers.iter().flat_map(|(_, answer)| &answer.held_indexes);
        BackfillAnswers {
            held_indexes: indexes.clone().filter(|it| *it < UNREADABLE_INDEX_OFFSET).collect(),
            unreadable_indexes: (indexes.filter_map(|it| it.checked_sub(UNREADABLE_INDEX_OFFSET)))
                .collect(),
            is_complete: self.record_silent_members(now, view, &answers),
        }
    }

    pub fn finish_search(
        &mut self,
        context: &mut Context,
        view: TransferView,
        query_id: QueryId,
        rows: &[QueryRow],
    ) -> Vec<SearchAction> {
        let (now, running) = (context.now, &mut self.holder_search.running);
        let Some(search) = running.extract_if(.., |it| it.query_id == query_id).next() else {
            return Vec::new();
        };
        let answers = decode_answers(rows);
        let is_complete = self.record_silent_members(now, view, &answers);

        let (mut dialed_ids, mut absent_ids) = (BTreeSet::new(), Vec::new());
        for (index, payload_id) in (0..).zip(search.payload_ids) {
            let holders = answers.iter().filter(|(_, answer)| answer.held_indexes.contains(index));
            let mut holder_ids: BTreeSet<_> = holders.map(|(node_id, _)| *node_id).collect();
            if let Some(transfer) = self.table.get(&payload_id) {
                holder_ids.retain(|node_id| !transfer.malformed_forms.has_holder(node_id));
            }
            if holder_ids.is_empty() && is_complete {
                self.record_absence(&payload_id, search.start_time);
                absent_ids.push(payload_id);
            }
            let Some(transfer) = self.table.get_mut(&payload_id) else { continue };
            let state = &mut transfer.supply.search;
            state.next_request_search = now + REQUEST_SEARCH_INTERVAL;
            state.next_background_search = now + BACKGROUND_SEARCH_INTERVAL;
            if !holder_ids.is_empty() {
                state.clear_absence();
                state.has_found_holder = true;
                // A holder that is linked already has not been asked since it got the blob.
                self.announcer.queue_want(payload_id);
                if dialed_ids.len() < MAX_DIALED_HOLDERS && dialed_ids.is_disjoint(&holder_ids) {
                    dialed_ids.extend(holder_ids.into_iter().choose(&mut context.rng));
                }
            }
        }
        let filters = dialed_ids.into_iter().map(|node_id| create_holder_filter(view, node_id));
        let mut actions = Vec::from_iter(filters.map(SearchAction::Dial));
        if search.kind == SearchKind::Background && !absent_ids.is_empty() {
            let age_ms = (now - search.start_time).as_millis() as u32;
            let report = SearchQuestion::ReportAbsence { payload_ids: absent_ids, age_ms };
            actions.push(encode_query(context.rng.random(), search.kind, &report));
        }
        actions
    }
}

#[cfg(test)]
impl Transfers {
    /// Applies the report of a complete search that has just found no holder of the blob.
    pub fn report_absence(&mut self, now: Duration, payload_id: &PayloadId) {
        self.record_absence(payload_id, now);
    }
}

/// Selects the blobs whose last search is the oldest, so that all get a turn.
fn select_batch(mut transfers: Vec<&Transfer>) -> Vec<PayloadId> {
    transfers.sort_by_key(|transfer| transfer.supply.search.next_request_search);
    transfers.into_iter().take(MAX_HASHES_PER_MESSAGE).map(Transfer::get_payload_id).collect()
}

impl HolderSearch {
    /// Returns whether this node starts the background search that is due, or leaves it to others.
    fn draw_background_start(&mut self, context: &mut Context, view: TransferView) -> bool {
        let member_count = view.peers.get_membership().count_members() as u32;
        let numerator = SEARCH_PROBABILITY_FACTOR.saturating_pow(self.deferral_count);
        let is_start = context.rng.random_range(0..member_count.max(1)) < numerator;
        self.deferral_count = if is_start { 0 } else { self.deferral_count + 1 };
        is_start
    }
}
