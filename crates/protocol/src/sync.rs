//! Anti-entropy. Heartbeats carry the root of the sender's records. A node that sees a root that it
//! has never had itself finds the differences with negentropy, and pulls the records that it lacks.
//!
//! The responder is stateless, and the initiator has one request in flight per session, which
//! bounds memory on both sides. Sessions run one at a time, so a record is fetched once.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use mergemesh_crdt::{Record, RecordRoot};
use mergemesh_types::Hash;
use negentropy::{Bound, Id, Item, Negentropy, NegentropyStorageBase};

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

#[derive(Default)]
pub(crate) struct AntiEntropy {
    /// Prefixes of this node's latest roots. A peer with one of them has nothing to offer.
    recent_roots: VecDeque<u64>,
    peers: BTreeMap<LinkId, PeerState>,
    last_step: u64,
}

#[derive(Default)]
struct PeerState {
    /// The peer's latest state, while this node is not known to contain it.
    target: Option<Target>,
    session: Option<Session>,
    coverage: Coverage,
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
    /// The next negentropy query; empty once all differences are known.
    query: Vec<u8>,
    missing_ids: VecDeque<Hash>,
    /// The records of the last response, which must be stored before the next request.
    received_ids: Vec<Hash>,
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
        if anti_entropy.is_fetching(self.now)
            || anti_entropy.iter_sessions().count() >= MAX_SESSIONS
        {
            return;
        }
        let idle_peers = anti_entropy.peers.iter().filter(|(_, peer)| peer.session.is_none());
        let due = idle_peers.filter_map(|(link, peer)| Some((peer.target?.due, *link)));
        let Some((_, link)) = due.filter(|(due, _)| *due <= self.now).min() else { return };
        let storage = SortKeys(self.records.get_sort_keys());
        let query =
            Negentropy::borrowed(&storage, FRAME_SIZE_LIMIT).and_then(|mut state| state.initiate());
        let peer = self.anti_entropy.peers.entry(link).or_default();
        let (Some(target), Ok(query)) = (peer.target.take(), query) else { return };
        peer.session = Some(Session {
            coverage: target.coverage,
            step: None,
            query,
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
        // A deferred record waits for a merge, which must not hold up sessions and refreshes.
        let is_unstored =
            |id: &Hash| self.records.get_record(id).is_none() && !self.gossip.is_deferred(id);
        session.received_ids.retain(is_unstored);
        if session.received_ids.iter().any(|id| !self.gossip.is_storing(id)) {
            return self.abort_session(link);
        } else if !session.received_ids.is_empty() {
            return;
        }
        session.missing_ids.retain(is_unstored);
        if session.query.is_empty() && session.missing_ids.is_empty() {
            peer.coverage.merge(session.coverage);
            peer.session = None;
            return;
        }
        let record_ids: Vec<_> =
            session.missing_ids.iter().take(MAX_RECORDS_PER_STEP).copied().collect();
        let has_backlog = session.missing_ids.len() > record_ids.len();
        let query = if has_backlog { Vec::new() } else { std::mem::take(&mut session.query) };
        self.anti_entropy.last_step += 1;
        let step = self.anti_entropy.last_step;
        session.step = Some((step, self.now));
        self.links.retain_link(link, self.now);
        self.send(link, Message::SyncRequest { step, query, record_ids });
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
        let mut byte_count = 0;
        let requested = record_ids.iter().filter_map(|id| self.records.get_record(id));
        let records = requested.take_while(|record| {
            byte_count += record.as_bytes().len() + 1;
            byte_count <= MAX_RECORD_BYTES_PER_STEP
        });
        let message = Message::SyncResponse { step, answer, records: records.cloned().collect() };
        self.links.retain_link(link, self.now);
        self.send(link, message);
    }

    pub(crate) fn handle_sync_response(
        &mut self,
        link: LinkId,
        step: u64,
        answer: &[u8],
        records: Vec<Record>,
    ) {
        let session = self.anti_entropy.peers.get_mut(&link).and_then(|peer| peer.session.as_mut());
        let Some(session) = session else { return };
        if session.step.take_if(|expected| expected.0 == step).is_none() {
            return;
        }
        session.received_ids = records.iter().map(|record| *record.get_id()).collect();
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

struct SortKeys<'a>(&'a [(u64, Hash)]);

fn convert_key((timestamp, id): &(u64, Hash)) -> Item {
    Item::with_timestamp_and_id(*timestamp, Id::from_byte_array(id.0))
}

impl NegentropyStorageBase for SortKeys<'_> {
    fn size(&self) -> Result<usize, negentropy::Error> {
        Ok(self.0.len())
    }

    fn get_item(&self, index: usize) -> Result<Option<Item>, negentropy::Error> {
        Ok(self.0.get(index).map(convert_key))
    }

    fn iterate(
        &self,
        begin: usize,
        end: usize,
        visit: &mut dyn FnMut(Item, usize) -> Result<bool, negentropy::Error>,
    ) -> Result<(), negentropy::Error> {
        for (key, index) in
            self.0.get(begin..end).ok_or(negentropy::Error::BadRange)?.iter().zip(begin..)
        {
            if !visit(convert_key(key), index)? {
                break;
            }
        }
        Ok(())
    }

    fn find_lower_bound(&self, first: usize, last: usize, bound: &Bound) -> usize {
        first + self.0[first..last].partition_point(|key| convert_key(key) < bound.item)
    }
}
