//! The root of the state machine. It owns the components and routes between them: an event goes to
//! the component that it concerns, and what that returns goes to the next. It decides nothing itself.
//!
//! An output is routed completely before the next one, so effects are in causal order.

#[macro_use]
mod views;
mod admission;
mod bindings;
mod blobs;
mod chains;
#[cfg(test)]
mod copy_tests;
mod encodings;
mod old_records;
mod outcomes;
mod peers;
mod publish;
mod records;
mod replication;
mod retention;
mod searches;
#[cfg(test)]
mod staleness_tests;
mod status;
#[cfg(test)]
mod tests;
mod upgrade;
mod writes;

use std::time::Duration;

pub use self::chains::ReferenceProblem;
use crate::{
    Config, Effect, Event, LinkId, Message, Now, RestoredState,
    admission::Admission,
    bindings::Bindings,
    blobs::{Blobs, Collector},
    context::Context,
    peers::Peers,
    publish::{Publishers, ServedChannels},
    query::Queries,
    records::{
        AntiEntropy, CatchUp, NewPools, Records, RefreshPurpose, Refreshes, ReplayedRecords,
    },
    replication::Replication,
    transfer::Transfers,
    upgrade::RefusedPeers,
    write::{Arbiter, Coordinator, Leases, select_intended_replicas},
};

/// The timer period while work is in progress. The shortest timeouts are a few of these.
const BUSY_TICK: Duration = Duration::from_millis(50);
/// The timer period of an idle node, which only sends heartbeats and scrubs.
const IDLE_TICK: Duration = Duration::from_millis(500);
/// The checks that visit every offer or transfer run at this period, and not at each busy tick.
const BLOB_MAINTENANCE_INTERVAL: Duration = Duration::from_millis(400);

pub struct Core {
    context: Context,
    last_tick: Duration,
    next_blob_maintenance: Duration,

    admission: Admission,
    peers: Peers,
    refused_peers: RefusedPeers,
    queries: Queries,
    records: Records,
    anti_entropy: AntiEntropy,
    catch_up: CatchUp,
    new_pools: NewPools,
    refreshes: Refreshes,
    blobs: Blobs,
    collector: Collector,
    bindings: Bindings,
    transfers: Transfers,
    coordinator: Coordinator,
    leases: Leases,
    arbiter: Arbiter,
    replication: Replication,
    publishers: Publishers,
    channels: ServedChannels,
}

impl Core {
    pub fn new(config: Config, restored: RestoredState, now: Now) -> Self {
        Self::with_records(config, ReplayedRecords::default(), restored, now)
    }

    /// The disk held `records`, and then those of `restored`.
    pub fn with_records(
        config: Config,
        records: ReplayedRecords,
        restored: RestoredState,
        now: Now,
    ) -> Self {
        let admission = Admission::new(&config.seeds);
        let peers = Peers::new(&config.identity, config.seeds, restored.members, now);
        let mut core = Self {
            context: Context::new(config.random_seed, now),
            last_tick: now.elapsed,
            next_blob_maintenance: Duration::ZERO,
            refused_peers: RefusedPeers::default(),
            queries: Queries::default(),
            records: records.0,
            anti_entropy: AntiEntropy::default(),
            catch_up: CatchUp::new(&peers),
            new_pools: NewPools::default(),
            refreshes: Refreshes::default(),
            blobs: Blobs::new(peers.get_own_key(), config.scrub_interval),
            collector: Collector::new(config.retention, restored.retention_ages),
            bindings: Bindings::default(),
            transfers: Transfers::default(),
            coordinator: Coordinator::default(),
            leases: Leases::default(),
            arbiter: Arbiter::default(),
            replication: Replication::default(),
            publishers: Publishers::new(restored.last_versions),
            channels: ServedChannels::default(),
            admission,
            peers,
        };
        core.context.has_seen_previous_release = restored.has_seen_previous_release;
        if restored.has_unread_records {
            core.catch_up.has_unread_records = true;
            let files = restored.durable_files.iter().chain(&restored.partial_files);
            core.collector.unexplained_ids = files.map(|file| file.get_payload_id()).collect();
        }
        core.records.restore_records(&restored.records);
        core.admission.is_fleet_withheld = core.get_identity().is_ephemeral()
            && core.peers.get_membership().has_unfinished_adoption
            && core.get_fleet_id().is_some();
        core.peers.apply_removals(&mut core.context, core.records.get_fleet_facts(), false);
        core.peers.supersede_former_processes(&restored.former_addresses, now);
        core.blobs.has_unidentified_files = restored.has_unidentified_files;
        core.mark_undecoded_files(&restored.durable_files, &restored.decoded_file_ids);
        if restored.has_unverified_rebases {
            let files = restored.durable_files.iter().chain(&restored.partial_files);
            core.blobs.add_unverified_rebases(files);
        }
        core.restore_files(restored.durable_files, restored.partial_files);
        restored.damaged_files.into_iter().for_each(|file| core.handle_file_unreadable(file));
        core.handle_event(now, Event::Timeout);
        core
    }

    /// Declares that every node of the fleet is starting now, so none can have caught up earlier.
    pub fn declare_whole_fleet_start(&mut self) {
        self.catch_up.declare_whole_fleet_start();
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.context.poll_effect()
    }

    /// Returns the value of [`Now::elapsed`] at which [`Event::Timeout`] is due. Any event can
    /// change it.
    pub fn poll_timeout(&self) -> Duration {
        let is_busy = self.coordinator.count_writes() > 0
            || !self.catch_up.is_complete()
            || self.refreshes.is_busy()
            || self.records.get_slow_stores().is_busy()
            || self.queries.is_busy()
            || self.transfers.is_busy()
            || self.publishers.is_busy(self.context.now)
            || self.is_recovering()
            || self.is_stopping()
            || self.peers.get_membership().has_updates();
        self.last_tick + if is_busy { BUSY_TICK } else { IDLE_TICK }
    }

    pub fn handle_event(&mut self, now: Now, event: Event) {
        self.handle_events(now, [event]);
    }

    /// Handles `events` in order, and schedules transfers and merges once, after the last.
    pub fn handle_events(&mut self, now: Now, events: impl IntoIterator<Item = Event>) {
        self.context.set_time(now);
        for event in events {
            self.route_event(event);
            while let Some(message) = self.context.poll_local_message() {
                self.route_message(LinkId::LOCAL, message);
            }
        }
        self.advance_searches();
        // Scheduling only here lets a batch of records or chunks share requests and merges.
        self.schedule_transfers();
        self.schedule_merges();
        self.peers.retain_links(&mut self.context);
    }

    fn route_event(&mut self, event: Event) {
        let (context, links) = (&mut self.context, self.peers.get_links());
        let view = transfer_view!(self);
        match event {
            Event::Timeout => self.handle_tick(),

            Event::LinkOpened { link, peer, release, dialed_address } => {
                self.open_link(link, peer, release, dialed_address)
            }
            Event::DialFailed { address } => self.handle_dial_failed(&address),
            Event::PeerOutdated { address } => {
                self.refused_peers.add_peer(&address, context.now);
                self.catch_up.handle_peer_outdated(&address);
            }
            Event::HandoverStarted => self.start_handover(),
            Event::ShutdownStarted => {
                self.replication.log_owed_items();
                self.peers.announce_shutdown(context);
            }
            Event::ShutdownFinished => self.peers.finish_shutdown(context),
            Event::LinkClosed { link } => self.remove_link(link),
            Event::Message { link, message } => {
                let is_awaited_hello =
                    matches!(message, Message::FleetHello(_) | Message::MajorityMissing)
                        && self.admission.is_pending(link);
                if is_awaited_hello || self.peers.record_activity(link, context.now) {
                    self.route_message(link, message);
                }
            }

            Event::AllRecordsRead => {
                self.catch_up.has_unread_records = false;
                self.collector.unexplained_ids.clear();
            }
            Event::RecordsStored(records) => self.handle_records_stored(&records),
            Event::RecordsNotStored(records) => self.handle_records_not_stored(&records, false),
            Event::NoSpaceForRecords(records) => self.handle_records_not_stored(&records, true),
            Event::MembersSaved { is_durable } => self.peers.handle_save_result(is_durable),
            Event::Refresh { request_id } => self.start_refresh(request_id, RefreshPurpose::Read),

            Event::ChunkStored { link, file, index } => {
                self.transfers.handle_chunk_stored(context, view, link, file, index)
            }
            Event::ChunkDiscarded { link, name, index } => {
                self.transfers.handle_chunk_discarded(context, view, link, name, index)
            }
            Event::ChunkCorrupt { link, file, index } => {
                self.transfers.handle_chunk_corrupt(context, view, link, file, index)
            }
            Event::FileCreated(file) => {
                self.transfers.handle_file_created(context, file);
                // The answer arrives with the chunks.
                self.request_binding(file.blob, 1);
            }
            Event::NoSpaceForFile(file) => self.handle_no_space_for_file(file),
            Event::FileUnwritable(file) => {
                let output = self.transfers.handle_file_unwritable(context, file);
                self.route_transfer_output(output);
            }
            Event::FileUnreadable(file) => self.handle_read_failure(file),
            Event::FileChecked { file, is_valid } => {
                let output = self.transfers.handle_file_checked(context, file, is_valid);
                self.route_transfer_output(output);
            }
            Event::SummaryComputed { blob, summary } => self.handle_summary_computed(blob, summary),
            Event::BindingLoaded { stored, requester } => {
                self.handle_binding_loaded(stored, requester)
            }
            Event::FileDecoded { file, result } => self.handle_file_decoded(file, result),
            Event::FileScanned { file, valid_chunks, has_io_error } => {
                self.handle_file_scanned(file, valid_chunks, has_io_error)
            }
            Event::AllFilesIdentified => self.blobs.has_unidentified_files = false,
            Event::FileFound(file) => self.restore_file(file, false),
            Event::FileSynced { file, is_durable } => self.handle_file_synced(file, is_durable),
            Event::SpaceRefused { size } => {
                self.collector.handle_space_refusal(collector_view!(self), size)
            }
            Event::FileRebased { payload_id, cause, new_file } => {
                self.handle_file_rebased(payload_id, cause, new_file)
            }
            Event::SpaceNeeded { size, is_for_manifest } => {
                self.evict_retained_blobs(size, is_for_manifest)
            }
            Event::DiskMeasured(usage) => self.restore_headroom(usage),
            Event::ProcessorMeasured { busy_time, steal_time } => {
                self.transfers.record_steal_time(context.now, links, busy_time, steal_time)
            }
            Event::RetentionLimitChanged { max_size } => self.collector.set_max_size(max_size),
            Event::OperationStarted { request_id, payload_ids } => {
                self.collector.start_operation(request_id, payload_ids)
            }
            Event::OperationFinished { request_id } => self.collector.end_operation(request_id),
            Event::RetainedBlobsNeeded(blobs) => self.fetch_retained_blobs(blobs),
            Event::ManifestRead { manifest_id, contribution_ids } => self
                .collector
                .handle_manifest_read(collector_view!(self), manifest_id, contribution_ids),
            Event::SyncAllBlobs => {
                self.blobs.end_sync_delays();
                self.start_background_syncs();
            }

            Event::UploadStarted { file, fingerprint, team_id } => {
                let loads = self.transfers.count_peer_verifications(links);
                let select_replicas =
                    |context: &mut Context| select_intended_replicas(context, links, &loads);
                self.transfers.handle_upload_started(
                    context,
                    view,
                    file,
                    fingerprint,
                    team_id,
                    select_replicas,
                );
            }
            Event::UploadProgress { upload_key, indexes } => {
                self.transfers.handle_upload_progress(context, view, upload_key, &indexes)
            }
            Event::ReferenceOpened { reference_id } => {
                self.blobs.read_back_chain(context, &reference_id)
            }
            Event::UploadAborted { upload_key } => {
                self.finish_own_offers(upload_key.get_provisional_id(), true)
            }
            Event::FileUploaded { file, is_durable, upload_key } => {
                self.handle_file_uploaded(file, is_durable, upload_key)
            }
            Event::Write { request_id, request, upload_time, token } => {
                let output = self.coordinator.start_write(
                    context,
                    write_view!(self),
                    request_id,
                    request,
                    upload_time,
                );
                self.coordinator.set_token(request_id, token.map(|token| *token));
                self.route_write_output(request_id, Some(output));
            }

            Event::MergeFinished { pool_id, result } => self.handle_merge_finished(pool_id, result),
            Event::CutMessage { sender, pool_id, message } => {
                self.publishers.handle_cut_message(context, sender, &pool_id, message)
            }
            Event::SnapshotUpdated { pool_id, job_number } => {
                self.publishers.handle_snapshot_updated(&pool_id, job_number)
            }
            Event::MergeRefused { pool_id } => self.publishers.handle_merge_refused(&pool_id),
            Event::ModelCorrupt { pool_id } => {
                self.publishers.handle_model_corrupt(context, &pool_id)
            }

            Event::Query { request_id, request } => {
                self.queries.start_query(context, links, request_id, request)
            }
            Event::QueryAnswered { query_id, value } => {
                let node_id = self.peers.get_identity().node_id;
                self.queries.handle_own_answer(context, links, node_id, query_id, value);
            }
        }
    }

    fn route_message(&mut self, link: LinkId, message: Message) {
        let (context, links) = (&mut self.context, self.peers.get_links());
        let view = transfer_view!(self);
        match message {
            Message::FleetHello(hello) => self.handle_hello(link, &hello),
            Message::MajorityMissing => self.admission.record_missing_majority(link),
            Message::Summary(summary) => self.handle_summary(link, &summary),
            Message::Probe { number } => self.send_summary(link, number),
            Message::Members(members) => self.peers.merge_members(context, link, members),
            Message::StoppedMembers(members) => {
                let members = members.into_iter().map(|(mut member, count)| {
                    std::sync::Arc::make_mut(&mut member).remembered_count = Some(count);
                    member
                });
                self.route_message(link, Message::Members(members.collect()));
            }
            Message::SupersededMembers(members) => {
                self.peers.merge_superseded_members(context, link, members)
            }
            Message::MemberBuckets(hashes) => {
                self.peers.handle_member_buckets(context, link, &hashes)
            }

            Message::Records(records) => self.receive_broadcast(link, records),
            Message::TailRequest { step, newest_key, root } => {
                let response = self.records.answer_tail_request(step, newest_key, root);
                self.anti_entropy.send_response(context, links, link, response);
            }
            Message::TailResponse { step, records, is_complete } => {
                if self.anti_entropy.handle_tail_response(
                    &self.records,
                    link,
                    step,
                    &records,
                    is_complete,
                ) {
                    self.receive_fetched_records(link, records);
                }
            }
            Message::SyncRequest { step, query, record_ids } => {
                if let Some(response) = self.records.answer_sync_request(step, &query, &record_ids)
                {
                    self.anti_entropy.send_response(context, links, link, response);
                }
            }
            Message::SyncResponse { step, answer, records } => {
                if self.anti_entropy.handle_sync_response(
                    context,
                    &self.records,
                    link,
                    step,
                    &answer,
                    &records,
                ) {
                    self.receive_fetched_records(link, records);
                }
            }
            Message::SyncRejected { step } => {
                if self.anti_entropy.handle_rejection(link, step, context.now) {
                    self.advance_anti_entropy();
                }
            }

            Message::Want(payload_ids) => {
                self.transfers.handle_want(context, view, link, &payload_ids)
            }
            Message::Have(entries) => self.transfers.handle_have(context, view, link, entries),
            Message::HaveChunks { blob, indexes, is_seed } => {
                self.transfers.handle_have_chunks(context, view, link, blob, &indexes, is_seed)
            }
            Message::RequestChunks { blob, indexes, may_wait } => {
                if !self.replication.refuse_chunk_request(context, links, link, blob) {
                    self.transfers
                        .handle_chunk_request(context, view, link, blob, &indexes, may_wait)
                }
            }
            Message::CancelStripe { payload_id, stripe_index } => {
                self.transfers.handle_cancel_stripe(link, payload_id, stripe_index)
            }
            Message::Subscribe { stripes } => self.transfers.handle_subscription(link, stripes),
            Message::Queued(entries) => self.transfers.handle_queue_report(context.now, &entries),
            Message::CorruptChunk { payload_id } => {
                self.blobs.scan_blob(context, &payload_id);
                self.transfers.scan_transfer(context, &payload_id);
            }
            Message::Offer(offer) => {
                let released = self.transfers.handle_offer(context, view, link, *offer);
                self.release_blobs(released);
            }

            Message::Binding { binding, is_flooded } => {
                self.handle_binding(link, *binding, is_flooded)
            }
            Message::BindingRequest(request) => self.handle_binding_request(link, *request),

            Message::RetentionRequest { cursor } => self.handle_retention_request(link, cursor),
            Message::RetractionPause { pool_id, duration_ms } => {
                let duration = Duration::from_millis(duration_ms.into());
                self.coordinator
                    .retraction_pauses
                    .extend_pause(context, links, link, pool_id, duration)
            }
            Message::UnidentifiedFiles => self.collector.handle_unidentified_files(),
            Message::RetentionPage { cursor, entries } => {
                self.collector.handle_retention_page(collector_view!(self), link, cursor, entries);
                self.advance_backfill();
            }

            Message::LagRequest { pool_ids } => self.handle_lag_request(link, &pool_ids),
            Message::LagReport(report) => {
                self.publishers.peer_lags.record_report(context.now, link, report)
            }

            Message::HoldingRequest(request) => self.handle_holding_request(link, &request),
            Message::HoldingReport(report) => {
                self.replication.handle_report(context, replication_view!(self), link, report)
            }

            Message::Prepare { write_id, poll_ms, blobs, guard } => {
                self.handle_prepare((link, write_id), poll_ms, &blobs, guard)
            }
            Message::Commit { write_id, poll_ms, records } => {
                self.handle_commit((link, write_id), poll_ms, records)
            }
            Message::Reservation(message) => self.handle_reservation_message(link, *message),
            Message::Release { write_id } => self.remove_lease((link, write_id)),
            Message::ReplicaStatus { write_id, poll_ms, status, unobserved_records } => {
                self.receive_unobserved_records(link, write_id, unobserved_records);
                self.handle_replica_status(link, write_id, poll_ms, status)
            }

            Message::Query { query_id, request, hop_count } => {
                self.queries.handle_query(context, links, link, query_id, request, hop_count)
            }
            Message::QueryAnswer { query_id, result, is_final } => {
                self.queries.handle_query_answer(context, links, link, query_id, result, is_final)
            }
        }
    }

    fn handle_tick(&mut self) {
        let tick_delay = (self.context.now - self.last_tick).saturating_sub(IDLE_TICK);
        self.last_tick = self.context.now;
        self.transfers.discount_stall(tick_delay, self.context.now);
        self.tick_admission(tick_delay);
        self.tick_peers(tick_delay);
        self.tick_anti_entropy();
        self.queries.handle_tick(&mut self.context, self.peers.get_links());
        self.tick_writes();
        self.tick_blobs();
        self.tick_backlog();
        self.tick_replication();
        let sync_time = self.anti_entropy.get_sync_time(self.peers.get_links(), self.context.now);
        self.publishers.handle_tick(&mut self.context, publish_view!(self), sync_time);
        self.request_retraction_pauses();
    }
}
