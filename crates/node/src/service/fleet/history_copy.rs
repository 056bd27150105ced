//! Keeps earlier versions known while nodes are replaced.
//!
//! A starting node copies the manifests that it lacks from some peers, and is not ready before that.
//! It repeats that after the adoption of a fleet, and after a union. A peer whose copy has failed, or that cannot read
//! all its files, is asked again while this node serves.
//! Nodes coalesce writes differently, so one may be the only node that published a version. A stopping
//! node therefore lets a peer copy its manifests.

use std::{
    collections::{HashMap, HashSet},
    sync::atomic::{AtomicU64, Ordering},
    time::{Duration, Instant},
};

use anyhow::Result;
use mergemesh_protocol::{Core, MAX_QUERY_TIMEOUT, QueryScope, REPLICA_COUNT};
use mergemesh_quota::Account;
use mergemesh_types::Hash;
use rand::seq::SliceRandom;
use serde::{Deserialize, Deserializer, Serialize, de::DeserializeOwned};

use super::{Question, decode_rows, encode_value};
use crate::{Node, archive::SegmentKey, driver::StateCondition};

/// The control connection carries a page, and records wait behind it.
const MAX_PAGE_SIZE: usize = 1 << 20;
const MAX_LISTED_PREFIX_COUNT: usize = 32_768;
/// A peer at its rate limit refuses a query, and has room again after a few milliseconds.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Silent peers are asked again after this time.
const ROUND_DELAY: Duration = Duration::from_millis(500);
const MAX_ATTEMPT_COUNT: usize = 3;
/// With the 11 s of the requests in progress, it is below `TimeoutStopSec` of the systemd unit.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(15);
/// A linked peer that does not answer delays the readiness for this long, once another has answered.
const SILENT_PEER_TIMEOUT: Duration = Duration::from_secs(15);
/// The first and the longest delay before an incomplete copy is repeated. A bad block can take seconds to fail.
const MIN_REPETITION_DELAY: Duration = Duration::from_secs(1);
const MAX_REPETITION_DELAY: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(crate) struct HistoryCopyState {
    /// The value of [`Core::count_catch_ups`] at the start of the last complete copy.
    catch_up_count: AtomicU64,
    /// The same, for the last copy that has asked its peers once.
    first_pass_count: AtomicU64,
    /// One copy runs at a time, so that no manifest is stored twice.
    lock: tokio::sync::Mutex<()>,
}

impl HistoryCopyState {
    pub fn is_complete(&self, core: &Core) -> bool {
        self.catch_up_count.load(Ordering::Relaxed) == core.count_catch_ups()
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum HistoryQuestion {
    /// Answered with a [`SegmentPage`].
    ListSegments { after: Option<SegmentKey> },
    /// Answered with a part of the export of the entries whose bit is set.
    ExportSegment { key: SegmentKey, selection: Vec<u8>, offset: usize },
    /// Asks the receiver to copy from this peer. It answers whether it has everything now, and does
    /// not answer if it is stopping too, or if a read error has shortened the copy.
    CopyFrom { node_id: Hash },
    /// Answered with whether the receiver has completed its own copy.
    IsCopyComplete,
    /// Answered with whether the receiver has caught up, and has yet to ask its peers once.
    IsInFirstPass,
}

#[derive(Default, Serialize, Deserialize)]
struct SegmentPage {
    segments: Vec<ListedSegment>,
    has_more: bool,
    /// The pages of wire version 6 end before it.
    #[serde(deserialize_with = "deserialize_or_default")]
    unread: UnreadParts,
}

fn deserialize_or_default<'de, D: Deserializer<'de>>(input: D) -> Result<UnreadParts, D::Error> {
    Ok(UnreadParts::deserialize(input).unwrap_or_default())
}

/// What read errors have kept out of a listing or a copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct UnreadParts {
    has_versions: bool,
    /// The unread blocks of the holder's record logs, or `None` if its process has never had one.
    record_block_count: Option<u64>,
}

impl UnreadParts {
    fn is_empty(&self) -> bool {
        !self.has_versions && self.record_block_count.unwrap_or(0) == 0
    }
}

/// What the copies have found out about the peers, by node id.
#[derive(Default)]
struct Sources {
    /// Those whose last copy has failed or was incomplete.
    pending_ids: HashSet<Hash>,
    /// The last [`UnreadParts::record_block_count`] of each.
    record_block_counts: HashMap<Hash, Option<u64>>,
}

impl Sources {
    /// `unread` is `None` after a failure. Returns whether the peer may have read records since this node's copies.
    fn record_copy(&mut self, node_id: Hash, unread: Option<UnreadParts>) -> bool {
        if unread.is_some_and(|it| it.is_empty()) {
            self.pending_ids.remove(&node_id);
        } else {
            self.pending_ids.insert(node_id);
        }
        unread.is_some_and(|UnreadParts { record_block_count: count, .. }| {
            self.record_block_counts.insert(node_id, count).flatten() != count
        })
    }
}

#[derive(Serialize, Deserialize)]
struct ListedSegment {
    key: SegmentKey,
    latest_time_ms: u64,
    rebuild_time_ms: Option<u64>,
    /// The prefixes of its set digests.
    prefixes: Vec<u64>,
}

#[derive(Debug, thiserror::Error)]
#[error("the peer did not answer")]
struct SilentPeer;

/// The peers that a starting node has asked for their histories.
#[derive(Default)]
struct InitialCopy {
    answered_ids: HashSet<Hash>,
    /// A peer that has no history, or is still copying, may be as new as this node, and does not count.
    source_count: usize,
    /// Those that have answered without counting.
    non_source_ids: Vec<Hash>,
    has_silent_peer: bool,
    /// After a union, a single peer may have the other fleet's history.
    asks_every_peer: bool,
}

impl InitialCopy {
    fn has_enough_sources(&self) -> bool {
        !self.asks_every_peer && self.source_count >= REPLICA_COUNT
    }

    fn is_complete(&self, peer_ids: &[Hash], elapsed: Duration) -> bool {
        if self.answered_ids.is_empty() {
            // Only a node that has had no peer at all may continue without an answer.
            return !self.has_silent_peer && peer_ids.is_empty();
        }
        self.has_enough_sources()
            || elapsed >= SILENT_PEER_TIMEOUT
            || peer_ids.iter().all(|node_id| self.answered_ids.contains(node_id))
    }
}

impl Node {
    /// The queries have their own rate limit, since no team has this name.
    fn clone_for_history(&self) -> Self {
        self.clone_for_account(Account { team: "version history".into(), ..Account::default() })
    }

    /// Returns the node ids of the linked persistent peers, in random order.
    fn list_peer_ids(&self) -> Vec<Hash> {
        let node_ids: HashSet<_> = self
            .read_state()
            .core
            .iter_linked_peers()
            .filter(|peer| !peer.is_ephemeral())
            .map(|peer| peer.node_id)
            .collect();
        let mut node_ids = Vec::from_iter(node_ids);
        node_ids.shuffle(&mut rand::rng());
        node_ids
    }

    /// Returns the ids of the pools whose history is kept, in ascending order. A purge keeps it too.
    fn list_history_pool_ids(&self) -> Vec<Hash> {
        let mut pool_ids =
            Vec::from_iter(self.read_state().core.get_pools().iter_all().map(|(id, _)| *id));
        pool_ids.sort_unstable();
        pool_ids
    }

    /// Returns `None` if the peer gives no answer.
    async fn ask_peer<T: DeserializeOwned>(
        &self,
        node_id: Hash,
        question: HistoryQuestion,
    ) -> Result<Option<T>, SilentPeer> {
        let question = Question::History(question);
        for _ in 0..MAX_ATTEMPT_COUNT {
            let scope = QueryScope::Route(vec![node_id]);
            let result = self.query_fleet(scope, &question, MAX_QUERY_TIMEOUT).await;
            if !result.rows.is_empty() || !result.is_partial {
                return Ok(decode_rows(&result).next().map(|(_, value)| value));
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
        Err(SilentPeer)
    }

    pub(super) async fn answer_history_question(
        &self,
        question: HistoryQuestion,
    ) -> Option<Vec<u8>> {
        let node = self.clone_for_history();
        Some(match question {
            HistoryQuestion::ListSegments { after } => {
                encode_value(&node.read_segment_page(after).await.ok()?)
            }
            HistoryQuestion::ExportSegment { key, selection, offset } => {
                let is_selected = move |index: usize| {
                    selection.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
                };
                let archive = &node.0.components.archive;
                let bytes =
                    archive.export_versions(node.get_account(), key, is_selected).await.ok()?;
                let rest = bytes.get(offset..)?;
                encode_value(&&rest[..rest.len().min(MAX_PAGE_SIZE)])
            }
            HistoryQuestion::CopyFrom { node_id } => {
                let is_stopping = node.read_state().core.is_stopping();
                if is_stopping || !node.read_state().core.is_caught_up() {
                    return None;
                }
                // A copy that is cut short keeps its progress, and the peer asks again.
                let copy = tokio::time::timeout(MAX_QUERY_TIMEOUT / 2, node.copy_history(node_id));
                match copy.await {
                    Ok(result) => result.ok()?.1.is_empty().then(|| encode_value(&true))?,
                    Err(_) => encode_value(&false),
                }
            }
            HistoryQuestion::IsCopyComplete => {
                let core = &node.read_state().core;
                encode_value(&(core.is_caught_up() && node.0.history_copy.is_complete(core)))
            }
            HistoryQuestion::IsInFirstPass => {
                let core = &node.read_state().core;
                let pass_count = node.0.history_copy.first_pass_count.load(Ordering::Relaxed);
                encode_value(&(core.is_caught_up() && pass_count != core.count_catch_ups()))
            }
        })
    }

    async fn read_segment_page(&self, after: Option<SegmentKey>) -> Result<SegmentPage> {
        let (archive, account) = (&self.0.components.archive, self.get_account());
        let (mut page, mut prefix_count) = (SegmentPage::default(), 0);
        page.unread.record_block_count = *self.0.components.storage.unread_block_count.lock();
        let pool_ids = self.list_history_pool_ids().into_iter();
        for pool_id in pool_ids.filter(|id| after.is_none_or(|key| *id >= key.pool_id)) {
            let rebuild_time_ms = archive.read_rebuild_time_ms(pool_id).await;
            for key in archive.list_segments(account, pool_id).await? {
                if prefix_count >= MAX_LISTED_PREFIX_COUNT {
                    return Ok(SegmentPage { has_more: true, ..page });
                } else if Some(key) > after {
                    let (prefixes, is_unread) = archive.list_digest_prefixes(account, key).await?;
                    page.unread.has_versions |= is_unread;
                    prefix_count += prefixes.len();
                    let latest_time_ms = archive.read_latest_time_ms(account, key).await?;
                    page.segments.push(ListedSegment {
                        key,
                        latest_time_ms,
                        rebuild_time_ms,
                        prefixes,
                    });
                }
            }
        }
        Ok(page)
    }

    /// Stores the manifests that only the peer has, and returns whether it has any history, and what it
    /// could not read.
    async fn copy_history(&self, node_id: Hash) -> Result<(bool, UnreadParts)> {
        let _guard = self.0.history_copy.lock.lock().await;
        let (pool_ids, mut after) = (self.list_history_pool_ids(), None);
        let (mut pending, mut has_unread_versions) = (Vec::new(), false);
        loop {
            let page = self.ask_peer(node_id, HistoryQuestion::ListSegments { after }).await?;
            let SegmentPage { segments, has_more, unread } = page.ok_or(SilentPeer)?;
            has_unread_versions |= unread.has_versions;
            after = segments.last().map(|segment| segment.key).or(after);
            pending.extend(segments);
            // The next page may have further segments of the last pool.
            let open_pool_id = after.filter(|_| has_more).map(|key| key.pool_id);
            let segments = Vec::from_iter(
                pending.extract_if(.., |segment| Some(segment.key.pool_id) != open_pool_id),
            );
            for segments in segments.chunk_by(|left, right| left.key.pool_id == right.key.pool_id) {
                if pool_ids.binary_search(&segments[0].key.pool_id).is_ok() {
                    has_unread_versions |= !self.copy_segments(node_id, segments).await?;
                }
            }
            if !has_more {
                return Ok((
                    after.is_some(),
                    UnreadParts { has_versions: has_unread_versions, ..unread },
                ));
            }
        }
    }

    /// `segments` belong to one pool. Returns whether the peer has exported each requested version.
    async fn copy_segments(&self, node_id: Hash, segments: &[ListedSegment]) -> Result<bool> {
        let mut is_complete = true;
        let (archive, account) = (&self.0.components.archive, self.get_account());
        let (pool_id, mut known_prefixes) = (segments[0].key.pool_id, HashSet::new());
        for key in archive.list_segments(account, pool_id).await? {
            known_prefixes.extend(archive.list_digest_prefixes(account, key).await?.0);
        }
        // A digest is copied once, and its latest entry has the slots that a rollback restores.
        let logs = segments.chunk_by(|left, right| left.key.kind == right.key.kind);
        let segments = Vec::from_iter(logs.flat_map(|log| log.iter().rev()));
        for ListedSegment { key, latest_time_ms, rebuild_time_ms, prefixes } in segments {
            if *latest_time_ms < archive.read_min_import_time_ms(account, pool_id).await? {
                continue;
            }
            let last_indexes: HashMap<_, usize> = prefixes.iter().zip(0..).collect();
            let mut selection = vec![0u8; prefixes.len().div_ceil(8)];
            for (prefix, index) in last_indexes {
                selection[index / 8] |= u8::from(!known_prefixes.contains(prefix)) << (index % 8);
            }
            let selected_count: usize = selection.iter().map(|it| it.count_ones() as usize).sum();
            if selected_count > 0 {
                let bytes = self.download_export(node_id, *key, selection).await?;
                let exported_count;
                (exported_count, known_prefixes) = archive
                    .import_versions(pool_id, bytes, *rebuild_time_ms, known_prefixes)
                    .await?;
                is_complete &= exported_count == selected_count;
            }
        }
        Ok(is_complete)
    }

    async fn download_export(
        &self,
        node_id: Hash,
        key: SegmentKey,
        selection: Vec<u8>,
    ) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        loop {
            let (selection, offset) = (selection.clone(), bytes.len());
            let question = HistoryQuestion::ExportSegment { key, selection, offset };
            let page = self.ask_peer::<Vec<u8>>(node_id, question).await?.ok_or(SilentPeer)?;
            bytes.extend(&page);
            if page.len() < MAX_PAGE_SIZE {
                return Ok(bytes);
            }
        }
    }

    /// Copies the peer's history, and returns whether it counts as a source.
    async fn copy_from_source(&self, node_id: Hash, sources: &mut Sources) -> Result<bool> {
        let copy_history = async {
            // A node with wire version 6 gives no answer.
            let is_complete = self.ask_peer(node_id, HistoryQuestion::IsCopyComplete).await?;
            let (has_history, unread) = self.copy_history(node_id).await?;
            anyhow::Ok((has_history && unread.is_empty() && is_complete.unwrap_or(true), unread))
        };
        let result = copy_history.await;
        match &result {
            Err(error) => tracing::warn!(%error, %node_id, "cannot copy a peer's version history"),
            Ok((_, unread)) if !unread.is_empty() => {
                tracing::warn!(%node_id, ?unread, "a peer cannot read a part of its history; the copy will be repeated")
            }
            Ok(_) => {}
        }
        if sources.record_copy(node_id, result.as_ref().ok().map(|(_, unread)| *unread)) {
            self.0.driver.refresh_records().await;
            self.0.driver.repeat_copies();
        }
        result.map(|(is_source, _)| is_source)
    }

    async fn copy_from_peers(&self, copy: &mut InitialCopy, sources: &mut Sources) {
        for node_id in self.list_peer_ids() {
            if copy.has_enough_sources() || copy.answered_ids.contains(&node_id) {
                continue;
            }
            let result = self.copy_from_source(node_id, sources).await;
            // An error of this node, such as a full disk, must not keep it from serving.
            if result.as_ref().is_err_and(|error| error.is::<SilentPeer>()) {
                copy.has_silent_peer = true;
            } else {
                copy.answered_ids.insert(node_id);
                match result {
                    Ok(true) => copy.source_count += 1,
                    Ok(false) => copy.non_source_ids.push(node_id),
                    Err(_) => {}
                }
            }
        }
    }

    /// Copies what the peers have got in their own first pass, since the only history may be on a node
    /// to which this one has no link. A first pass waits for no other copy, so the waits form no cycle.
    async fn run_second_pass(
        &self,
        mut copy: InitialCopy,
        sources: &mut Sources,
        deadline: Instant,
    ) {
        for node_id in std::mem::take(&mut copy.non_source_ids) {
            if copy.has_enough_sources() || Instant::now() >= deadline {
                return;
            }
            let ask_peer = || self.ask_peer(node_id, HistoryQuestion::IsInFirstPass);
            while Instant::now() < deadline && matches!(ask_peer().await, Ok(Some(true))) {
                tokio::time::sleep(RETRY_DELAY).await;
            }
            let result = self.copy_from_source(node_id, sources).await;
            copy.source_count += usize::from(result.unwrap_or(false));
        }
    }

    async fn run_first_pass(&self, copy: &mut InitialCopy, sources: &mut Sources) {
        if self.list_history_pool_ids().is_empty() {
            // A peer's unread records may have pools.
            return sources.pending_ids.extend(self.list_peer_ids());
        }
        let start_time = Instant::now();
        while !copy.is_complete(&self.list_peer_ids(), start_time.elapsed()) {
            if copy.has_silent_peer {
                tokio::time::sleep(ROUND_DELAY).await;
            }
            self.copy_from_peers(copy, sources).await;
        }
    }

    /// Repeats the pending copies from linked peers. Returns false at the shutdown, and true once
    /// [`Core::count_catch_ups`] exceeds `catch_up_count`.
    async fn repeat_copies_until_catch_up(
        &self,
        catch_up_count: u64,
        sources: &mut Sources,
    ) -> bool {
        let mut delay = MIN_REPETITION_DELAY;
        loop {
            tokio::select! {
                is_running = self.0.driver.wait_until(StateCondition::CaughtUpAfter(catch_up_count)) => return is_running,
                () = tokio::time::sleep(delay), if !sources.pending_ids.is_empty() => {}
            }
            delay = MAX_REPETITION_DELAY.min(delay * 5 / 4);
            for node_id in self.list_peer_ids() {
                if sources.pending_ids.contains(&node_id) {
                    // After a failure the peer stays pending.
                    let _ = self.copy_from_source(node_id, sources).await;
                }
            }
        }
    }

    pub(crate) async fn copy_history_after_catch_ups(self) {
        let (node, mut catch_up_count) = (self.clone_for_history(), 0);
        let mut sources = Sources::default();
        while node.repeat_copies_until_catch_up(catch_up_count, &mut sources).await {
            catch_up_count = node.read_state().core.count_catch_ups();
            let asks_every_peer = catch_up_count > 1;
            let mut copy = InitialCopy { asks_every_peer, ..InitialCopy::default() };
            let deadline = Instant::now() + SILENT_PEER_TIMEOUT;
            node.run_first_pass(&mut copy, &mut sources).await;
            node.0.history_copy.first_pass_count.store(catch_up_count, Ordering::Relaxed);
            node.run_second_pass(copy, &mut sources, deadline).await;
            node.0.history_copy.catch_up_count.store(catch_up_count, Ordering::Relaxed);
        }
    }

    /// Returns once a peer has every manifest of this node, or none can take them.
    pub(crate) async fn hand_over_history(&self) {
        let node = self.clone_for_history();
        let ask_peers = async {
            for peer_id in node.list_peer_ids().into_iter().take(MAX_ATTEMPT_COUNT) {
                let create_question =
                    || HistoryQuestion::CopyFrom { node_id: node.0.identity.node_id };
                while let Ok(Some(is_complete)) = node.ask_peer(peer_id, create_question()).await {
                    if is_complete {
                        return true;
                    }
                }
            }
            false
        };
        if !node.list_history_pool_ids().is_empty()
            && tokio::time::timeout(HANDOVER_TIMEOUT, ask_peers).await != Ok(true)
        {
            tracing::warn!(
                "no peer has copied the version history; it is only in the data directory"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_initial_copy_needs_an_answer_unless_there_was_no_peer() {
        let (peer_ids, mut copy) = ([Hash([1; 32]), Hash([2; 32])], InitialCopy::default());
        assert!(copy.is_complete(&[], Duration::ZERO));
        copy.has_silent_peer = true;
        assert!(!copy.is_complete(&[], Duration::MAX));
        assert!(!copy.is_complete(&peer_ids, Duration::MAX));
        copy.answered_ids.insert(peer_ids[0]);
        assert!(!copy.is_complete(&peer_ids, Duration::ZERO));
        assert!(copy.is_complete(&peer_ids, SILENT_PEER_TIMEOUT));
        assert!(copy.is_complete(&peer_ids[..1], Duration::ZERO));
    }

    #[test]
    fn a_peer_stays_pending_until_a_copy_is_complete() {
        let (node_id, mut sources) = (Hash([1; 32]), Sources::default());
        let create_parts = |has_versions, record_block_count| {
            Some(UnreadParts { has_versions, record_block_count })
        };
        for (unread, expected) in [
            (None, (false, true)),
            (create_parts(true, None), (false, true)),
            (create_parts(false, Some(2)), (true, true)),
            (None, (false, true)),
            (create_parts(false, Some(2)), (false, true)),
            (create_parts(false, Some(1)), (true, true)),
            (create_parts(false, None), (true, false)),
            (create_parts(false, None), (false, false)),
        ] {
            let has_read_records = sources.record_copy(node_id, unread);
            assert_eq!((has_read_records, sources.pending_ids.contains(&node_id)), expected);
        }
    }

    #[test]
    fn both_releases_decode_the_pages_of_the_other() {
        let unread = UnreadParts { has_versions: true, record_block_count: Some(3) };
        let bytes = encode_value(&SegmentPage { has_more: true, unread, ..SegmentPage::default() });
        assert_eq!(postcard::from_bytes::<SegmentPage>(&bytes).unwrap().unread, unread);
        let previous: (Vec<ListedSegment>, bool) = postcard::from_bytes(&bytes).unwrap();
        let page: SegmentPage = postcard::from_bytes(&encode_value(&previous)).unwrap();
        assert!(page.has_more && page.unread.is_empty());
    }
}
