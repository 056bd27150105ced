//! The state machine's root: its state, and the dispatch of events to the modules.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use mergemesh_crdt::{Pools, Record, RecordSet, Revocations};
use mergemesh_types::{BlobFile, Hash};
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};

use crate::{
    Effect, Event, Identity, LinkId, Member, Message,
    backlog::Backlog,
    blobs::{Blobs, RetentionConfig},
    catch_up::CatchUp,
    gossip::Gossip,
    links::Links,
    membership::Membership,
    overlay::Overlay,
    publisher::Publisher,
    query::Queries,
    sync::AntiEntropy,
    upgrade::VersionSurvey,
    write::{Lease, Write},
};

/// The timer period while writes, transfers or a catch-up are in progress.
const BUSY_TICK: Duration = Duration::from_millis(50);
const IDLE_TICK: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub struct Config {
    pub identity: Identity,
    pub seeds: Vec<Arc<str>>,
    /// Must differ between starts, since file ids are drawn from it.
    pub random_seed: u64,
    /// The shortest time between two scrubs of one file.
    pub scrub_interval: Duration,
    pub retention: RetentionConfig,
}

/// What the data directory held at the start.
#[derive(Clone, Debug, Default)]
pub struct RestoredState {
    pub records: Vec<Record>,
    pub members: Vec<Arc<Member>>,
    /// Files that were verified and fsynced.
    pub durable_files: Vec<BlobFile>,
    /// Those of `durable_files` whose size or chunk hashes are wrong.
    pub damaged_files: Vec<BlobFile>,
    /// Files of interrupted transfers, with unknown content.
    pub partial_files: Vec<BlobFile>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// Time since the start of the process. It drives every timeout.
    pub elapsed: Duration,
    /// The wall clock, which may be wrong. It only timestamps records and members.
    pub unix_ms: u64,
}

/// Totals since the start, for metrics.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub sync_sessions: u64,
    pub hedged_replicas: u64,
    pub hedged_chunks: u64,
    pub backup_imports: u64,
    pub corrupt_files: u64,
    pub scrubbed_bytes: u64,
    pub evicted_blobs: u64,
    pub discarded_merges: u64,
    pub divergence_alarms: u64,
    pub rebuilds: u64,
    pub published_versions: u64,
    /// From storing a push or a retraction until publishing a version that reflects it.
    pub publish_latency: crate::LatencyHistogram,
}

pub struct Core {
    pub(crate) config: Config,
    pub(crate) now: Duration,
    pub(crate) unix_ms: u64,
    pub(crate) rng: Xoshiro256PlusPlus,
    pub(crate) counters: Counters,
    pub(crate) effects: VecDeque<Effect>,
    /// Messages between this node's own coordinator and replica.
    pub(crate) local_messages: VecDeque<Message>,
    last_tick: Duration,

    pub(crate) records: RecordSet,
    pub(crate) pools: Pools,
    pub(crate) revocations: Revocations,
    pub(crate) membership: Membership,
    pub(crate) overlay: Overlay,
    pub(crate) links: Links,
    pub(crate) gossip: Gossip,
    pub(crate) backlog: Backlog,
    pub(crate) anti_entropy: AntiEntropy,
    pub(crate) catch_up: CatchUp,
    pub(crate) version_survey: VersionSurvey,
    pub(crate) queries: Queries,
    pub(crate) writes: BTreeMap<u64, Write>,
    pub(crate) leases: BTreeMap<(LinkId, u64), Lease>,
    pub(crate) blobs: Blobs,
    pub(crate) publishers: BTreeMap<Hash, Publisher>,
    pub(crate) last_job_number: u64,
}

impl Core {
    pub fn new(config: Config, restored: RestoredState, now: Now) -> Self {
        let mut core = Self {
            now: now.elapsed,
            unix_ms: now.unix_ms,
            rng: Xoshiro256PlusPlus::seed_from_u64(config.random_seed),
            counters: Counters::default(),
            effects: VecDeque::new(),
            local_messages: VecDeque::new(),
            last_tick: now.elapsed,
            records: RecordSet::default(),
            pools: Pools::default(),
            revocations: Revocations::default(),
            membership: Membership::new(&config.identity, restored.members, now),
            overlay: Overlay::default(),
            links: Links::default(),
            gossip: Gossip::default(),
            backlog: Backlog::default(),
            anti_entropy: AntiEntropy::default(),
            catch_up: CatchUp::default(),
            version_survey: VersionSurvey::default(),
            queries: Queries::default(),
            writes: BTreeMap::new(),
            leases: BTreeMap::new(),
            blobs: Blobs::default(),
            publishers: BTreeMap::new(),
            last_job_number: 0,
            config,
        };
        core.restore_records(&restored.records);
        core.restore_files(restored.durable_files, restored.partial_files);
        restored.damaged_files.into_iter().for_each(|file| core.handle_file_unreadable(file));
        core.handle_event(now, Event::Timeout);
        core
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    /// Returns the value of [`Now::elapsed`] at which [`Event::Timeout`] is due. Any event can
    /// change it.
    pub fn poll_timeout(&self) -> Duration {
        let is_busy = !self.writes.is_empty()
            || self.catch_up.is_busy()
            || self.queries.is_busy()
            || self.blobs.is_busy()
            || self.is_recovering()
            || self.membership.has_updates();
        self.last_tick + if is_busy { BUSY_TICK } else { IDLE_TICK }
    }

    pub fn handle_event(&mut self, now: Now, event: Event) {
        self.handle_events(now, [event]);
    }

    /// Handles `events` in order, and schedules transfers and merges once, after the last.
    pub fn handle_events(&mut self, now: Now, events: impl IntoIterator<Item = Event>) {
        self.now = now.elapsed.max(self.now);
        self.unix_ms = now.unix_ms;
        let mut may_end_deferral = false;
        for event in events {
            may_end_deferral |= matches!(event, Event::MergeFinished { .. } | Event::Timeout);
            self.dispatch_event(event);
            while let Some(message) = self.local_messages.pop_front() {
                self.handle_message(LinkId::LOCAL, message);
            }
        }
        // Scheduling only here lets a batch of records or chunks share requests and merges.
        self.schedule_transfers();
        self.schedule_merges();
        if may_end_deferral {
            self.store_deferred_records();
        }
    }

    fn dispatch_event(&mut self, event: Event) {
        match event {
            Event::Timeout => self.handle_tick(),
            Event::LinkOpened { link, peer, dialed_address } => {
                self.handle_link_opened(link, peer, dialed_address);
            }
            Event::DialFailed { address } => self.handle_dial_failed(&address),
            Event::PeerOutdated { address } => self.record_survey_result(&address, true),
            Event::LinkClosed { link } => self.remove_link(link),
            Event::Message { link, message } => {
                if self.links.record_activity(link, self.now) {
                    self.handle_message(link, message);
                }
            }
            Event::ChunkStored { link, file, index } => self.handle_chunk_stored(link, file, index),
            Event::ChunkCorrupt { link, file, index } => {
                self.handle_chunk_corrupt(link, file, index);
            }
            Event::RecordsStored(records) => self.handle_records_stored(&records),
            Event::RecordsNotStored(records) => self.handle_records_not_stored(&records, false),
            Event::NoSpaceForRecords(records) => self.handle_records_not_stored(&records, true),
            Event::NoSpaceForFile(file) => self.handle_no_space_for_file(file),
            Event::FileCreated(file) => self.handle_file_created(file),
            Event::FileUnwritable(file) => self.handle_file_unwritable(file),
            Event::FileUnreadable(file) => self.handle_file_unreadable(file),
            Event::FileChecked { file, is_valid } => self.handle_file_checked(file, is_valid),
            Event::FileScanned { file, valid_chunks } => {
                self.handle_file_scanned(file, valid_chunks)
            }
            Event::FileSynced { file, is_durable } => self.handle_file_synced(file, is_durable),
            Event::UploadStarted { file, fingerprint } => {
                self.handle_upload_started(file, fingerprint)
            }
            Event::UploadProgress { upload_key, indexes } => {
                self.handle_upload_progress(upload_key, &indexes)
            }
            Event::UploadAborted { upload_key } => self.finish_own_offers(upload_key, true),
            Event::FileUploaded { file, is_durable, upload_key } => {
                self.handle_file_uploaded(file, is_durable, upload_key)
            }
            Event::MergeFinished { pool_id, result } => self.handle_merge_finished(pool_id, result),
            Event::SnapshotUpdated { pool_id, job_number } => {
                self.handle_snapshot_updated(pool_id, job_number);
            }
            Event::SpaceNeeded { size } => self.evict_retained_blobs(size),
            Event::SyncAllBlobs => self.sync_all_blobs(),
            Event::ModelCorrupt { pool_id } => self.handle_model_corrupt(pool_id),
            Event::Query { request_id, request } => self.start_query(request_id, request),
            Event::QueryAnswered { query_id, value } => self.handle_own_answer(query_id, value),
            Event::Write { request_id, request, upload_time } => {
                self.start_write(request_id, request, upload_time);
            }
            Event::Refresh { request_id } => self.start_client_refresh(request_id),
        }
    }

    fn handle_message(&mut self, link: LinkId, message: Message) {
        match message {
            Message::Summary(summary) => self.handle_summary(link, summary),
            Message::Probe { number } => self.send_summary(link, number),
            Message::Members(members) => self.handle_members(link, members),
            Message::MemberBuckets(hashes) => self.handle_member_buckets(link, &hashes),
            Message::Records(records) => self.receive_records(link, records),
            Message::SyncRequest { step, query, record_ids } => {
                self.handle_sync_request(link, step, &query, &record_ids);
            }
            Message::SyncResponse { step, answer, records } => {
                self.handle_sync_response(link, step, &answer, records);
            }
            Message::SyncRejected { step } => self.handle_sync_rejection(link, step),
            Message::Query { query_id, request, hop_count } => {
                self.handle_query(link, query_id, request, hop_count);
            }
            Message::QueryAnswer { query_id, result, is_final } => {
                self.handle_query_answer(link, query_id, result, is_final);
            }
            Message::TailRequest { step, newest_key, root } => {
                self.handle_tail_request(link, step, newest_key, root);
            }
            Message::TailResponse { step, records, is_complete } => {
                self.handle_tail_response(link, step, records, is_complete);
            }
            Message::Prepare { write_id, poll_ms, blobs } => {
                self.handle_prepare(link, write_id, poll_ms, blobs);
            }
            Message::Commit { write_id, poll_ms, records } => {
                self.handle_commit(link, write_id, poll_ms, records);
            }
            Message::Release { write_id } => self.release_lease((link, write_id)),
            Message::ReplicaStatus { write_id, poll_ms, status } => {
                self.handle_replica_status(link, write_id, poll_ms, status);
            }
            Message::Want(hashes) => self.handle_want(link, &hashes),
            Message::Have(entries) => self.handle_have(link, entries),
            Message::HaveChunks { blob_hash, indexes, is_seed } => {
                self.handle_have_chunks(link, blob_hash, &indexes, is_seed)
            }
            Message::Offer(offer) => self.handle_offer(link, offer),
            Message::RequestChunks { blob_hash, indexes, may_wait } => {
                self.handle_chunk_request(link, blob_hash, &indexes, may_wait)
            }
            Message::CorruptChunk { blob_hash } => self.scan_blob(blob_hash),
            Message::CancelStripe { blob_hash, stripe_index } => {
                self.handle_cancel_stripe(link, blob_hash, stripe_index)
            }
        }
    }

    fn handle_tick(&mut self) {
        let tick_gap = self.now - self.last_tick;
        self.last_tick = self.now;
        self.tick_links(tick_gap.saturating_sub(IDLE_TICK));
        self.tick_membership();
        self.tick_overlay();
        self.tick_version_survey();
        self.tick_sync();
        self.tick_catch_up();
        self.tick_queries();
        self.tick_writes();
        self.tick_leases();
        self.tick_blobs();
        self.tick_backlog();
        self.tick_publishers();
        self.tick_divergence();
    }

    pub(crate) fn emit(&mut self, effect: Effect) {
        self.effects.push_back(effect);
    }

    pub fn get_identity(&self) -> &Identity {
        &self.config.identity
    }

    /// Returns the stored records.
    pub fn get_records(&self) -> &RecordSet {
        &self.records
    }

    pub fn get_pools(&self) -> &Pools {
        &self.pools
    }

    pub fn get_revocations(&self) -> &Revocations {
        &self.revocations
    }

    pub fn get_counters(&self) -> Counters {
        self.counters
    }
}
