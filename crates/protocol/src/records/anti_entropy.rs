//! Anti-entropy. Heartbeats carry the root of the sender's records. A node that sees a root that it
//! has never had itself pulls the records that it lacks. Usually those are the newest, so it first asks
//! for the tail after its own newest record. If older records differ too, negentropy finds them.
//!
//! The responder keeps no session state, and the initiator has one request in flight per session, which
//! bounds memory on both sides. Sessions usually run one at a time, so a record is fetched once.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use mergemesh_crdt::{Record, RecordRoot};
use mergemesh_types::Hash;

use super::{
    Records,
    reconciliation::{create_first_query, read_answer},
    response::Response,
    tuning::{
        BULK_RESPONSE_SIZE, BULK_SLOT_TIMEOUT, COMPARISON_DELAY, MAX_BULK_READERS,
        MAX_RECORDS_PER_STEP, MAX_SESSIONS, REMOTE_SESSION_PENALTY, SESSION_HEDGE_DELAY,
        STEP_TIMEOUT,
    },
};
use crate::{LinkId, Message, REPLICA_COUNT, Summary, context::Context, peers::Links};

#[derive(Default)]
pub(crate) struct AntiEntropy {
    peers: BTreeMap<LinkId, PeerState>,
    last_step: u64,
    /// Until when a peer that rejected a request counts as having records to fetch.
    rejection_end: Duration,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum SessionStatus {
    Running,
    Ended,
    /// Each record of the peer is stored, in the backlog or at a disk that hangs. The session is retried later.
    BlockedByBacklog,
}

#[derive(Default)]
struct PeerState {
    /// The peer's latest state, while this node is not known to contain it.
    target: Option<Target>,
    session: Option<Session>,
    coverage: Coverage,
    /// Until when the peer holds a slot for bulk responses.
    bulk_slot_end: Duration,
}

/// This node has stored every record that the peer had when it answered `probe_number`.
#[derive(Clone, Copy, Default)]
pub(super) struct Coverage {
    pub probe_number: u64,
    pub was_caught_up: bool,
    /// When the last summary arrived of which that holds.
    summary_time: Duration,
}

#[derive(Clone, Copy)]
struct Target {
    root: RecordRoot,
    coverage: Coverage,
    due: Duration,
}

struct Session {
    coverage: Coverage,
    /// The request in flight, and when it was sent.
    step: Option<(u64, Duration)>,
    search: Search,
    /// The next negentropy query; empty once all differences are known.
    query: Vec<u8>,
    missing_ids: VecDeque<Hash>,
    /// The records of the last response, which must be stored before the next request.
    received_ids: Vec<Hash>,
}

#[derive(Clone, Copy)]
enum Search {
    /// The last tail request carried `previous_root`. Repeating it would give the same answer.
    Tail { previous_root: Option<RecordRoot> },
    /// `Session::query` and `Session::missing_ids` describe the remaining work.
    Query,
}

impl Coverage {
    fn merge_with(&mut self, other: Self) {
        self.probe_number = self.probe_number.max(other.probe_number);
        self.was_caught_up |= other.was_caught_up;
        self.summary_time = self.summary_time.max(other.summary_time);
    }
}

impl AntiEntropy {
    pub fn remove_link(&mut self, link: LinkId) {
        self.peers.remove(&link);
    }

    pub(super) fn get_coverage(&self, link: LinkId) -> Coverage {
        self.peers.get(&link).map(|peer| peer.coverage).unwrap_or_default()
    }

    /// Returns whether a session is fetching records from a peer that answers.
    pub(super) fn is_fetching(&self, now: Duration) -> bool {
        self.iter_sessions()
            .any(|session| session.step.is_none_or(|step| now < step.1 + SESSION_HEDGE_DELAY))
    }

    /// Like [`Self::is_fetching`], but also true while waiting for a peer's bulk slot.
    pub fn expects_records(&self, now: Duration) -> bool {
        self.is_fetching(now) || now < self.rejection_end
    }

    /// Returns whether a responsive peer has reported a state that this node is not known to contain.
    pub(super) fn is_behind_peer(&self, links: &Links, now: Duration) -> bool {
        let responsive = links.iter().filter(|(_, state)| !state.is_quiet(now));
        let mut peers = responsive.filter_map(|(link, _)| self.peers.get(link));
        peers.any(|peer| peer.target.is_some() || peer.session.is_some())
    }

    /// Returns the latest time at which no responsive peer had a record that this node lacks now.
    /// `None` unless 2 such peers have caught up, since fewer say nothing about the fleet.
    pub fn get_sync_time(&self, links: &Links, now: Duration) -> Option<Duration> {
        let peers = || links.iter().filter(|(_, it)| it.is_peer_caught_up() && !it.is_quiet(now));
        let node_ids = BTreeSet::from_iter(peers().map(|(_, it)| it.get_peer().node_id));
        let sync_time = peers().map(|(link, _)| self.get_coverage(*link).summary_time).min();
        sync_time.filter(|_| node_ids.len() >= REPLICA_COUNT - 1)
    }

    fn get_session(&mut self, link: LinkId) -> Option<&mut Session> {
        self.peers.get_mut(&link)?.session.as_mut()
    }

    /// Returns the session, if it is waiting for the response to `step`.
    fn finish_step(&mut self, link: LinkId, step: u64, records: &[Record]) -> Option<&mut Session> {
        let session = self.get_session(link)?;
        session.step.take_if(|expected| expected.0 == step)?;
        session.received_ids = records.iter().map(|record| *record.get_id()).collect();
        Some(session)
    }

    fn iter_sessions(&self) -> impl Iterator<Item = &Session> {
        self.peers.values().filter_map(|peer| peer.session.as_ref())
    }
    pub fn compare_record_roots(
        &mut self,
        context: &Context,
        records: &Records,
        link: LinkId,
        summary: &Summary,
    ) {
        let peer = self.peers.entry(link).or_default();
        let coverage = Coverage {
            probe_number: summary.probe_number,
            was_caught_up: summary.is_caught_up,
            summary_time: context.now,
        };
        let delay = if summary.probe_number == 0 { COMPARISON_DELAY } else { Duration::ZERO };
        let target = Target { root: summary.record_root, coverage, due: context.now + delay };
        let is_contained = records.has_had_root(target.root);
        if is_contained || target.root == RecordRoot::default() {
            peer.coverage.merge_with(coverage);
        } else if let Some(pending) = &mut peer.target {
            pending.due = pending.due.min(target.due);
            pending.coverage.merge_with(coverage);
            if pending.root != target.root {
                pending.root = UNKNOWN_ROOT;
            }
        } else {
            peer.target = Some(target);
        }
    }

    pub fn abort_late_sessions(&mut self, now: Duration) {
        for link in self.list_session_links() {
            let step = self.get_session(link).and_then(|session| session.step);
            if step.is_some_and(|(_, sent_at)| now > sent_at + STEP_TIMEOUT) {
                self.abort_session(link, now);
            }
        }
    }

    pub fn list_session_links(&self) -> Vec<LinkId> {
        let active = self.peers.iter().filter(|(_, peer)| peer.session.is_some());
        active.map(|(link, _)| *link).collect()
    }

    /// Drops the targets that broadcasts have reached since their summaries arrived.
    fn drop_reached_targets(&mut self, records: &Records) {
        for peer in self.peers.values_mut() {
            if let Some(target) = peer.target.take_if(|target| records.has_had_root(target.root)) {
                peer.coverage.merge_with(target.coverage);
            }
        }
    }

    /// Returns the link of the new session, if one is due. With `is_urgent`, sessions run in parallel:
    /// a refresh needs several peers before its deadline, which justifies duplicate fetches.
    pub fn start_next_session(
        &mut self,
        context: &mut Context,
        links: &Links,
        records: &Records,
        is_urgent: bool,
    ) -> Option<LinkId> {
        self.drop_reached_targets(records);
        if self.is_fetching(context.now) && !is_urgent
            || self.iter_sessions().count() >= MAX_SESSIONS
        {
            return None;
        }
        let idle_peers = self.peers.iter().filter(|(_, peer)| peer.session.is_none());
        let due = idle_peers.filter_map(|(link, peer)| Some((peer.target?.due, *link)));
        let get_priority = |(due, link): &(Duration, LinkId)| {
            *due + REMOTE_SESSION_PENALTY * u32::from(links.is_remote_region(*link))
        };
        let next = due.filter(|(due, _)| *due <= context.now).min_by_key(get_priority);
        let (_, link) = next?;
        let peer = self.peers.entry(link).or_default();
        let target = peer.target.take()?;
        peer.session = Some(Session {
            coverage: target.coverage,
            step: None,
            search: Search::Tail { previous_root: None },
            query: Vec::new(),
            missing_ids: VecDeque::new(),
            received_ids: Vec::new(),
        });
        context.counters.sync_sessions += 1;
        Some(link)
    }

    /// Ends a session without its coverage, which passes to a retry.
    fn abort_session(&mut self, link: LinkId, now: Duration) {
        let Some(peer) = self.peers.get_mut(&link) else { return };
        let Some(Session { mut coverage, .. }) = peer.session.take() else { return };
        coverage.merge_with(peer.target.map(|target| target.coverage).unwrap_or_default());
        peer.target = Some(Target { root: UNKNOWN_ROOT, coverage, due: now + SESSION_HEDGE_DELAY });
    }

    /// Sends the session's next request, once the records of its last response are stored.
    pub fn advance_session(
        &mut self,
        context: &mut Context,
        links: &Links,
        records: &Records,
        link: LinkId,
    ) -> SessionStatus {
        let Some(peer) = self.peers.get_mut(&link) else { return SessionStatus::Ended };
        let Some(session) = &mut peer.session else { return SessionStatus::Ended };
        if session.step.is_some() {
            return SessionStatus::Running;
        }
        // The backlog must not keep a session from the retractions that would free the disk, nor a
        // disk that hangs from those that must stop a pool.
        let is_stalled = records.slow_stores.is_stalled();
        let is_at_stalled_disk = |id: &Hash| is_stalled && records.gossip.is_storing(id);
        let is_unstored = |id: &Hash| {
            !records.stored.has_record(id)
                && !records.backlog.contains(id)
                && !is_at_stalled_disk(id)
        };
        session.received_ids.retain(is_unstored);
        if session.received_ids.iter().any(|id| !records.gossip.is_storing(id)) {
            self.abort_session(link, context.now);
            return SessionStatus::Ended;
        } else if !session.received_ids.is_empty() {
            return SessionStatus::Running;
        }
        session.missing_ids.retain(is_unstored);
        if let Search::Tail { previous_root } = session.search {
            let root = records.stored.get_root();
            if previous_root != Some(root) {
                let newest_key = records.stored.get_max_sort_key();
                session.search = Search::Tail { previous_root: Some(root) };
                self.send_step(context, links, link, |step| Message::TailRequest {
                    step,
                    newest_key,
                    root,
                });
                return SessionStatus::Running;
            }
            (session.search, session.query) = (Search::Query, create_first_query(&records.stored));
        }
        if session.query.is_empty() && session.missing_ids.is_empty() {
            if !records.backlog.is_empty() || is_stalled {
                self.abort_session(link, context.now);
                return SessionStatus::BlockedByBacklog;
            }
            peer.coverage.merge_with(session.coverage);
            peer.session = None;
            return SessionStatus::Ended;
        }
        let record_ids: Vec<_> =
            session.missing_ids.iter().take(MAX_RECORDS_PER_STEP).copied().collect();
        let has_backlog = session.missing_ids.len() > record_ids.len();
        let query = if has_backlog { Vec::new() } else { std::mem::take(&mut session.query) };
        self.send_step(context, links, link, |step| Message::SyncRequest {
            step,
            query,
            record_ids,
        });
        SessionStatus::Running
    }

    fn send_step(
        &mut self,
        context: &mut Context,
        links: &Links,
        link: LinkId,
        create_request: impl FnOnce(u64) -> Message,
    ) {
        self.last_step += 1;
        let step = self.last_step;
        if let Some(session) = self.get_session(link) {
            session.step = Some((step, context.now));
        }
        context.retain_link(link);
        links.send_message(context, link, create_request(step));
    }

    /// Sends `response`, or a rejection if it is large and other peers hold the bulk slots.
    pub fn send_response(
        &mut self,
        context: &mut Context,
        links: &Links,
        link: LinkId,
        response: Response,
    ) {
        let Response { step, size, message } = response;
        context.retain_link(link);
        if size <= BULK_RESPONSE_SIZE {
            return links.send_message(context, link, message);
        }
        let is_remote_region = links.is_remote_region(link);
        let readers = self.peers.iter().filter(|(other, peer)| {
            **other != link
                && context.now < peer.bulk_slot_end
                && links.is_remote_region(**other) == is_remote_region
        });
        if readers.count() >= MAX_BULK_READERS {
            return links.send_message(context, link, Message::SyncRejected { step });
        }
        let peer = self.peers.entry(link).or_default();
        peer.bulk_slot_end = context.now + BULK_SLOT_TIMEOUT;
        links.send_message(context, link, message);
    }

    /// Returns whether `step` was in flight, so that another session may start.
    pub fn handle_rejection(&mut self, link: LinkId, step: u64, now: Duration) -> bool {
        let was_in_flight = self.finish_step(link, step, &[]).is_some();
        if was_in_flight {
            self.rejection_end = now + SESSION_HEDGE_DELAY + BULK_SLOT_TIMEOUT;
            self.abort_session(link, now);
        }
        was_in_flight
    }

    /// Returns whether the response is the expected one, so that `received` should be stored.
    pub fn handle_tail_response(
        &mut self,
        records: &Records,
        link: LinkId,
        step: u64,
        received: &[Record],
        is_complete: bool,
    ) -> bool {
        let root = records.stored.get_root();
        let Some(session) = self.finish_step(link, step, received) else { return false };
        if is_complete {
            session.search = Search::Query;
        } else if received.is_empty() {
            // Broadcasts may change the root during every round trip, so the tail is not tried again.
            session.search = Search::Tail { previous_root: Some(root) };
        }
        true
    }

    /// Returns whether the response is the expected one, so that `received` should be stored.
    pub fn handle_sync_response(
        &mut self,
        context: &Context,
        records: &Records,
        link: LinkId,
        step: u64,
        answer: &[u8],
        received: &[Record],
    ) -> bool {
        let Some(session) = self.finish_step(link, step, received) else { return false };
        if !answer.is_empty() {
            let Some((query, missing_ids)) = read_answer(&records.stored, answer) else {
                self.abort_session(link, context.now);
                return false;
            };
            session.query = query;
            session.missing_ids.extend(missing_ids);
        } else if received.is_empty() {
            self.abort_session(link, context.now);
            return false;
        }
        true
    }
}

/// Stands for a peer's state that only a session can show to be contained.
const UNKNOWN_ROOT: RecordRoot = Hash([0xff; 32]);
