//! Anti-entropy. Heartbeats carry the root of the sender's records. A node that sees a root that it
//! has never had itself pulls the records that it lacks. Usually those are the newest, so it first asks
//! for the tail after its own newest record. If older records differ too, negentropy finds them.
//!
//! The responder keeps no session state, and the initiator has one request in flight per session, which
//! bounds memory on both sides. Sessions usually run one at a time, so a record is fetched once.

mod sort_keys;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use mergemesh_crdt::{Record, RecordRoot};
use mergemesh_types::Hash;
use negentropy::Negentropy;

use self::sort_keys::SortKeys;
use crate::{Core, LinkId, Message, Summary};

const FRAME_SIZE_LIMIT: u64 = 64 * 1024;
const MAX_RECORDS_PER_STEP: usize = 1024;
const MAX_RECORD_BYTES_PER_STEP: usize = 1 << 20;
const RECENT_ROOT_COUNT: usize = 256;
/// A heartbeat's root is compared this much later, when broadcasts in flight have arrived.
const COMPARISON_DELAY: Duration = Duration::from_millis(300);
/// A session that has waited this long for its peer no longer keeps others from starting.
const HEDGE_DELAY: Duration = Duration::from_millis(700);
const STEP_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_SESSIONS: usize = 3;
/// A response of more bytes than this needs one of the [`MAX_BULK_READERS`] slots.
const BULK_RESPONSE_SIZE: usize = 32 * 1024;
/// The most peers from this node's region, and again from all others, that get bulk responses at a
/// time. Others are rejected and try elsewhere, so that a mass join does not load only the seed.
const MAX_BULK_READERS: usize = 3;
/// How long a slot stays reserved after a bulk response.
const BULK_SLOT_TIMEOUT: Duration = Duration::from_secs(1);
/// A session takes one round trip per step, so a peer in this region is preferred by this much.
const REMOTE_SESSION_PENALTY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct AntiEntropy {
    /// Prefixes of this node's latest roots. A peer with one of them has nothing to offer.
    recent_roots: VecDeque<u64>,
    peers: BTreeMap<LinkId, PeerState>,
    last_step: u64,
    /// Until when a peer that rejected a request counts as having records to fetch.
    rejection_end: Duration,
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
pub(crate) struct Coverage {
    pub probe_number: u64,
    pub was_caught_up: bool,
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

/// Returns as many of the first `records` as one response may carry.
fn collect_step_records<'a>(records: impl Iterator<Item = &'a Record>) -> Vec<Record> {
    let mut byte_count = 0;
    let records = records.take(MAX_RECORDS_PER_STEP).take_while(|record| {
        byte_count += record.as_bytes().len() + 1;
        byte_count <= MAX_RECORD_BYTES_PER_STEP
    });
    records.cloned().collect()
}

fn count_record_bytes(records: &[Record]) -> usize {
    records.iter().map(|record| record.as_bytes().len()).sum()
}

impl Coverage {
    fn merge(&mut self, other: Self) {
        self.probe_number = self.probe_number.max(other.probe_number);
        self.was_caught_up |= other.was_caught_up;
    }
}

impl AntiEntropy {
    pub fn record_own_root(&mut self, root: RecordRoot) {
        if self.recent_roots.len() == RECENT_ROOT_COUNT {
            self.recent_roots.pop_back();
        }
        self.recent_roots.push_front(root.get_prefix());
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.peers.remove(&link);
    }

    pub fn get_coverage(&self, link: LinkId) -> Coverage {
        self.peers.get(&link).map(|peer| peer.coverage).unwrap_or_default()
    }

    /// Returns whether a session is fetching records from a peer that answers.
    pub fn is_fetching(&self, now: Duration) -> bool {
        self.iter_sessions()
            .any(|session| session.step.is_none_or(|step| now < step.1 + HEDGE_DELAY))
    }

    /// Like [`Self::is_fetching`], but also true while waiting for a peer's bulk slot.
    pub fn expects_records(&self, now: Duration) -> bool {
        self.is_fetching(now) || now < self.rejection_end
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
}

impl Core {
    pub(crate) fn compare_record_roots(&mut self, link: LinkId, summary: &Summary) {
        let peer = self.anti_entropy.peers.entry(link).or_default();
        let coverage =
            Coverage { probe_number: summary.probe_number, was_caught_up: summary.is_caught_up };
        let delay = if summary.probe_number == 0 { COMPARISON_DELAY } else { Duration::ZERO };
        let target = Target { root: summary.record_root, coverage, due: self.now + delay };
        let is_contained = self.anti_entropy.recent_roots.contains(&target.root.get_prefix());
        if is_contained || target.root == RecordRoot::default() {
            peer.coverage.merge(coverage);
        } else if let Some(pending) = &mut peer.target {
            pending.due = pending.due.min(target.due);
            pending.coverage.merge(coverage);
            if pending.root != target.root {
                pending.root = UNKNOWN_ROOT;
            }
        } else {
            peer.target = Some(target);
        }
        self.advance_sync();
    }

    pub(crate) fn tick_sync(&mut self) {
        for link in self.links.get_ids() {
            let session = self.anti_entropy.peers.get(&link).and_then(|peer| peer.session.as_ref());
            if session
                .and_then(|session| session.step)
                .is_some_and(|step| self.now > step.1 + STEP_TIMEOUT)
            {
                self.abort_session(link);
            }
        }
        self.advance_sync();
    }

    pub(crate) fn advance_sync(&mut self) {
        let peers = self.anti_entropy.peers.iter();
        let active = peers.filter(|(_, peer)| peer.session.is_some()).map(|(link, _)| *link);
        for link in active.collect::<Vec<_>>() {
            self.advance_session(link);
        }
        let AntiEntropy { recent_roots, peers, .. } = &mut self.anti_entropy;
        for peer in peers.values_mut() {
            if let Some(target) =
                peer.target.take_if(|target| recent_roots.contains(&target.root.get_prefix()))
            {
                peer.coverage.merge(target.coverage);
            }
        }
        self.start_next_session();
        self.advance_refreshes();
    }

    fn start_next_session(&mut self) {
        let anti_entropy = &self.anti_entropy;
        // A refresh needs several peers before its deadline, which justifies duplicate fetches.
        let is_urgent = self.is_caught_up() && self.catch_up.is_busy();
        if anti_entropy.is_fetching(self.now) && !is_urgent
            || anti_entropy.iter_sessions().count() >= MAX_SESSIONS
        {
            return;
        }
        let idle_peers = anti_entropy.peers.iter().filter(|(_, peer)| peer.session.is_none());
        let due = idle_peers.filter_map(|(link, peer)| Some((peer.target?.due, *link)));
        let get_priority = |(due, link): &(Duration, LinkId)| {
            *due + REMOTE_SESSION_PENALTY * u32::from(self.links.is_remote_region(*link))
        };
        let next = due.filter(|(due, _)| *due <= self.now).min_by_key(get_priority);
        let Some((_, link)) = next else { return };
        let peer = self.anti_entropy.peers.entry(link).or_default();
        let Some(target) = peer.target.take() else { return };
        peer.session = Some(Session {
            coverage: target.coverage,
            step: None,
            search: Search::Tail { previous_root: None },
            query: Vec::new(),
            missing_ids: VecDeque::new(),
            received_ids: Vec::new(),
        });
        self.counters.sync_sessions += 1;
        self.advance_session(link);
    }

    /// Ends a session without its coverage, which passes to a retry.
    fn abort_session(&mut self, link: LinkId) {
        let Some(peer) = self.anti_entropy.peers.get_mut(&link) else { return };
        let Some(Session { mut coverage, .. }) = peer.session.take() else { return };
        coverage.merge(peer.target.map(|target| target.coverage).unwrap_or_default());
        peer.target = Some(Target { root: UNKNOWN_ROOT, coverage, due: self.now + HEDGE_DELAY });
    }

    fn advance_session(&mut self, link: LinkId) {
        let Some(peer) = self.anti_entropy.peers.get_mut(&link) else { return };
        let Some(session) = peer.session.as_mut().filter(|session| session.step.is_none()) else {
            return;
        };
        // A deferred record waits for a merge, which must not hold up sessions and refreshes. Nor
        // may the backlog keep a session from the retractions that would free the disk.
        let is_unstored = |id: &Hash| {
            self.records.get_record(id).is_none()
                && !self.gossip.is_deferred(id)
                && !self.backlog.contains(id)
        };
        session.received_ids.retain(is_unstored);
        if session.received_ids.iter().any(|id| !self.gossip.is_storing(id)) {
            return self.abort_session(link);
        } else if !session.received_ids.is_empty() {
            return;
        }
        session.missing_ids.retain(is_unstored);
        if let Search::Tail { previous_root } = session.search {
            let (root, keys) = (self.records.get_root(), self.records.get_sort_keys());
            if previous_root != Some(root) {
                let newest_key = keys.last().copied();
                session.search = Search::Tail { previous_root: Some(root) };
                return self.send_step(link, |step| Message::TailRequest {
                    step,
                    newest_key,
                    root,
                });
            }
            let query = Negentropy::borrowed(&SortKeys(keys), FRAME_SIZE_LIMIT)
                .and_then(|mut state| state.initiate());
            let Ok(query) = query else { return self.abort_session(link) };
            (session.search, session.query) = (Search::Query, query);
        }
        if session.query.is_empty() && session.missing_ids.is_empty() {
            if !self.backlog.is_empty() {
                self.delete_retracted_blobs_before_catch_up();
                return self.abort_session(link);
            }
            peer.coverage.merge(session.coverage);
            peer.session = None;
            return;
        }
        let record_ids: Vec<_> =
            session.missing_ids.iter().take(MAX_RECORDS_PER_STEP).copied().collect();
        let has_backlog = session.missing_ids.len() > record_ids.len();
        let query = if has_backlog { Vec::new() } else { std::mem::take(&mut session.query) };
        self.send_step(link, |step| Message::SyncRequest { step, query, record_ids });
    }

    fn send_step(&mut self, link: LinkId, create_request: impl FnOnce(u64) -> Message) {
        self.anti_entropy.last_step += 1;
        let step = self.anti_entropy.last_step;
        if let Some(session) = self.anti_entropy.get_session(link) {
            session.step = Some((step, self.now));
        }
        self.links.retain_link(link, self.now);
        self.send(link, create_request(step));
    }

    pub(crate) fn handle_tail_request(
        &mut self,
        link: LinkId,
        step: u64,
        newest_key: Option<(u64, Hash)>,
        root: RecordRoot,
    ) {
        let tail = self.records.iter_tail(newest_key, root);
        let tail_count = tail.as_ref().map(ExactSizeIterator::len);
        let records = collect_step_records(tail.into_iter().flatten());
        let is_complete = tail_count == Some(records.len());
        if self.admit_response(link, step, count_record_bytes(&records)) {
            self.send(link, Message::TailResponse { step, records, is_complete });
        }
    }

    /// Returns whether `link` may get a response of `size` bytes. If not, rejects `step`.
    fn admit_response(&mut self, link: LinkId, step: u64, size: usize) -> bool {
        self.links.retain_link(link, self.now);
        if size <= BULK_RESPONSE_SIZE {
            return true;
        }
        let is_remote_region = self.links.is_remote_region(link);
        let readers = self.anti_entropy.peers.iter().filter(|(other, peer)| {
            **other != link
                && self.now < peer.bulk_slot_end
                && self.links.is_remote_region(**other) == is_remote_region
        });
        if readers.count() >= MAX_BULK_READERS {
            self.send(link, Message::SyncRejected { step });
            return false;
        }
        let peer = self.anti_entropy.peers.entry(link).or_default();
        peer.bulk_slot_end = self.now + BULK_SLOT_TIMEOUT;
        true
    }

    pub(crate) fn handle_sync_rejection(&mut self, link: LinkId, step: u64) {
        if self.anti_entropy.finish_step(link, step, &[]).is_some() {
            self.anti_entropy.rejection_end = self.now + HEDGE_DELAY + BULK_SLOT_TIMEOUT;
            self.abort_session(link);
            self.advance_sync();
        }
    }

    pub(crate) fn handle_tail_response(
        &mut self,
        link: LinkId,
        step: u64,
        records: Vec<Record>,
        is_complete: bool,
    ) {
        let root = self.records.get_root();
        let Some(session) = self.anti_entropy.finish_step(link, step, &records) else { return };
        if is_complete {
            session.search = Search::Query;
        } else if records.is_empty() {
            // Broadcasts may change the root during every round trip, so the tail is not tried again.
            session.search = Search::Tail { previous_root: Some(root) };
        }
        self.receive_synced_records(link, records);
        self.advance_sync();
    }

    pub(crate) fn handle_sync_request(
        &mut self,
        link: LinkId,
        step: u64,
        query: &[u8],
        record_ids: &[Hash],
    ) {
        let mut answer = Vec::new();
        if !query.is_empty() {
            let storage = SortKeys(self.records.get_sort_keys());
            match Negentropy::borrowed(&storage, FRAME_SIZE_LIMIT)
                .and_then(|mut state| state.reconcile(query))
            {
                Ok(bytes) => answer = bytes,
                Err(error) => return tracing::warn!(%error, "ignoring a malformed sync query"),
            }
        }
        let requested = record_ids.iter().filter_map(|id| self.records.get_record(id));
        let records = collect_step_records(requested);
        if self.admit_response(link, step, answer.len() + count_record_bytes(&records)) {
            self.send(link, Message::SyncResponse { step, answer, records });
        }
    }

    pub(crate) fn handle_sync_response(
        &mut self,
        link: LinkId,
        step: u64,
        answer: &[u8],
        records: Vec<Record>,
    ) {
        let Some(session) = self.anti_entropy.finish_step(link, step, &records) else { return };
        if !answer.is_empty() {
            let storage = SortKeys(self.records.get_sort_keys());
            let mut needed_ids = Vec::new();
            let query = Negentropy::borrowed(&storage, FRAME_SIZE_LIMIT).and_then(|mut state| {
                state.set_initiator();
                state.reconcile_with_ids(answer, &mut Vec::new(), &mut needed_ids)
            });
            let Ok(query) = query else { return self.abort_session(link) };
            session.query = query.unwrap_or_default();
            // The library returns them in the order of a hash set.
            needed_ids.sort_unstable();
            session.missing_ids.extend(needed_ids.into_iter().map(|id| Hash(id.to_bytes())));
        } else if records.is_empty() {
            return self.abort_session(link);
        }
        self.receive_synced_records(link, records);
        self.advance_sync();
    }
}

/// Stands for a peer's state that only a session can show to be contained.
const UNKNOWN_ROOT: RecordRoot = Hash([0xff; 32]);
