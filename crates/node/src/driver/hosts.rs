//! Implements the interface that each component declares for what it needs from the rest of the node.

use std::{
    collections::BTreeSet,
    io,
    path::PathBuf,
    sync::{Arc, Weak},
    time::Duration,
};

use mergemesh_crdt::Record;
use mergemesh_protocol::{
    Cell, Core, DiskUsage, Event, EvictionScope, Identity, LinkId, NotReady, Release,
};
use mergemesh_store::{EntrySlots, get_file_size};
use mergemesh_types::{BlobFile, BlobName, BlobRef, Hash, PayloadId};

use super::{Driver, StateCondition};
use crate::{
    blob::OpenBlob,
    events::EventSink,
    merger::{MergeReport, MergerHost},
    space::SpaceHost,
    storage::{self, DecodeOwner, StagedBlob, StorageHost},
    transport::{LinkHandle, ReplyHandler, StripeSession, TransportHost},
    versions::PublishedVersion,
};

/// The driver owns the components, so their reference to it is weak.
pub(super) struct DriverHandle(pub Weak<Driver>);

impl DriverHandle {
    /// Returns the default once the node is dropped.
    fn call_driver<T: Default>(&self, call: impl FnOnce(&Driver) -> T) -> T {
        self.0.upgrade().map(|driver| call(&driver)).unwrap_or_default()
    }

    fn read_core<T: Default>(&self, read: impl FnOnce(&Core) -> T) -> T {
        self.call_driver(|driver| read(&driver.lock_state().core))
    }
}

impl EventSink for Driver {
    fn send_events(&self, events: &mut dyn Iterator<Item = Event>) {
        self.deliver_events(events);
    }
}

impl EventSink for DriverHandle {
    fn send_events(&self, events: &mut dyn Iterator<Item = Event>) {
        self.call_driver(|driver| driver.send_events(events));
    }
}

impl TransportHost for DriverHandle {
    fn open_link(
        &self,
        handle: LinkHandle,
        peer: Identity,
        release: Release,
        dialed_address: Option<Arc<str>>,
    ) -> Option<LinkId> {
        self.call_driver(|driver| {
            let mut state = driver.lock_state();
            let link = LinkId(state.allocate_id());
            state.links.insert(link, handle);
            state.handle_event(Event::LinkOpened { link, peer, release, dialed_address });
            Some(link)
        })
    }

    fn close_link(&self, link: LinkId) {
        self.call_driver(|driver| {
            let mut state = driver.lock_state();
            state.links.remove(&link);
            state.handle_event(Event::LinkClosed { link });
        });
    }

    fn is_fleet_member(&self, peer: &Identity) -> bool {
        self.read_core(|core| core.is_fleet_member(peer))
    }

    fn get_chunk_target(&self, name: &BlobName, index: u32) -> Option<BlobFile> {
        self.read_core(|core| core.get_chunk_target(name, index))
    }

    fn is_chunk_early(&self, link: LinkId, name: &BlobName) -> bool {
        self.read_core(|core| Some(core.is_chunk_early(link, name))).unwrap_or(false)
    }

    fn resolve_file(&self, file: BlobFile) -> BlobFile {
        self.read_core(|core| Some(core.resolve_file(file))).unwrap_or(file)
    }

    fn accept_stripe_session(&self, handler: ReplyHandler) -> Option<Box<dyn StripeSession>> {
        let driver = self.0.upgrade()?;
        Some(Box::new(driver.components.merger.accept_stripe_session(handler)))
    }

    fn send_chunk_events(&self, events: Vec<Event>) {
        self.call_driver(|driver| {
            let mut state = driver.lock_state();
            for event in &events {
                let Event::ChunkStored { file, index, .. } = *event else { continue };
                let (core, storage) = (&state.core, &driver.components.storage);
                if storage::is_writeback_due(index)
                    && core.is_likely_replica(&file.get_payload_id())
                {
                    storage.start_writeback(file);
                }
                // The file may have been deleted or completed since the chunk was written.
                let target = core.get_chunk_target(&file.blob.get_name(), index);
                if let Some(target) =
                    target.filter(|t| t.file_id == file.file_id && !t.blob.is_canonical())
                {
                    let find_owner = || {
                        core.should_decode_blob(&target.blob)
                            .then(|| DecodeOwner::find(core, target))
                    };
                    storage.record_received_chunk(target, index, find_owner);
                }
            }
            state.handle_events(events);
        });
    }
}

impl SpaceHost for DriverHandle {
    fn update_reserve_target(&self) {
        self.call_driver(|driver| driver.update_reserve_target(&driver.lock_state()));
    }

    fn update_retention_limit(&self) {
        self.call_driver(|driver| {
            driver.retention_limit.update_max_size(&driver.components.disk, driver)
        });
    }

    fn read_disk_usage(&self) -> Option<DiskUsage> {
        // A model that is created or deleted meanwhile must not count as neither free nor temporary.
        let earlier_size = self.read_unserved_model_size();
        let (free_size, total_size) =
            self.call_driver(|driver| driver.components.disk.get_space().ok())?;
        let temporary_size = earlier_size.max(self.read_unserved_model_size());
        Some(DiskUsage { total_size, free_size, temporary_size })
    }

    fn compute_headroom(&self) -> u64 {
        self.read_core(|core| core.compute_headroom())
    }

    fn lacks_headroom(&self, usage: DiskUsage) -> bool {
        self.read_core(|core| core.lacks_headroom(usage))
    }

    fn get_unready_reason(&self) -> Option<NotReady> {
        self.read_core(|core| core.check_readiness().err())
    }

    fn compute_evictable_size(
        &self,
        size: u64,
        is_for_manifest: bool,
        is_after_snapshots: bool,
    ) -> u64 {
        self.read_core(|core| {
            core.compute_evictable_size(size, is_for_manifest, is_after_snapshots)
        })
    }

    fn read_unserved_model_size(&self) -> u64 {
        self.call_driver(|driver| {
            let served_size: u64 = (driver.lock_state().pools.values())
                .filter_map(|pool| pool.latest.as_ref())
                .filter(|version| !version.model.is_in_memory())
                .map(|version| get_file_size(version.model.get_blob().size))
                .sum();
            driver.components.disk.read_directory_size("models").saturating_sub(served_size)
        })
    }

    fn read_snapshot_size(&self) -> u64 {
        self.call_driver(|driver| driver.components.disk.read_directory_size("pools"))
    }

    fn delete_cached_models(&self) {
        self.call_driver(|driver| driver.components.archive.delete_cached_models());
    }

    fn delete_unused_models(&self) {
        self.call_driver(|driver| {
            driver.components.archive.clear_cache();
            driver.components.merger.delete_spare_models();
        });
    }

    fn delete_downloaded_models(&self, size: u64) {
        self.call_driver(|driver| driver.components.merger.delete_downloaded_models(size));
    }

    fn delete_snapshots(&self) {
        self.call_driver(|driver| driver.components.merger.delete_snapshots());
    }
}

impl StorageHost for DriverHandle {
    fn get_file(&self, payload_id: &PayloadId) -> Option<BlobFile> {
        self.read_core(|core| core.get_file(payload_id))
    }

    fn find_model(&self, blob: BlobRef) -> Option<OpenBlob> {
        self.call_driver(|driver| {
            let served = (driver.lock_state().pools.values())
                .filter_map(|pool| Some(&pool.latest.as_ref()?.model))
                .find(|model| model.get_blob() == blob)
                .cloned();
            served.or_else(|| driver.components.merger.find_unserved_model(blob))
        })
        .filter(|model| !model.is_corrupt())
    }

    fn find_folded_model(&self, blob: BlobRef) -> Option<OpenBlob> {
        self.call_driver(|driver| {
            let state = driver.lock_state();
            // Until the records arrive, the offer names the version instead of a team.
            let prefix = (state.core.get_pools().find_folded_digest(&blob.hash)).map_or_else(
                || state.core.find_team_id(&blob.get_payload_id()),
                |it| it.get_prefix(),
            );
            let mut versions = state.pools.values().filter_map(|pool| pool.get_served());
            Some(versions.find(|it| it.set_digest.get_prefix() == prefix)?.model.clone())
        })
    }

    fn add_staged_blob(&self, staged: StagedBlob) -> Option<StagedBlob> {
        self.call_driver(|driver| {
            driver.prepare_write(None, Default::default()).add_staged_blob(staged)
        })
    }

    fn should_pause_rebase(&self) -> bool {
        self.read_core(|core| core.should_pause_rebase())
    }

    fn is_caught_up(&self) -> bool {
        self.call_driver(|driver| Some(driver.read_state().core.is_caught_up())).unwrap_or(true)
    }

    fn create_record_snapshot(&self) -> Option<mergemesh_protocol::RecordSnapshot> {
        self.call_driver(|driver| Some(driver.lock_state().core.create_record_snapshot()))
    }

    fn partition_removals(&self, records: Vec<Record>) -> (Vec<Record>, Vec<Record>) {
        self.read_core(|core| core.partition_removals(records))
    }

    fn admit_file(&self, file: BlobFile) -> Option<EvictionScope> {
        self.call_driver(|driver| {
            let state = driver.lock_state();
            driver.update_reserve_target(&state);
            (!state.core.must_yield_space(file)).then(|| state.core.get_eviction_scope(file))
        })
    }

    fn wait_for_earlier_writes(&self, timeout: Duration) {
        self.call_driver(|driver| driver.block_until(StateCondition::NoWriteLacksSpace, timeout));
    }
}

impl MergerHost for DriverHandle {
    fn finish_merge(&self, pool_id: Hash, take_report: &mut dyn FnMut() -> Option<MergeReport>) {
        self.call_driver(|driver| {
            let mut state = driver.lock_state();
            let Some(MergeReport { result, snapshot_job_number }) = take_report() else { return };
            let result = result.map(|unpublished| {
                state.pools.entry(pool_id).or_default().unpublished.insert(unpublished).output
            });
            state.handle_event(Event::MergeFinished { pool_id, result });
            if let Some(job_number) = snapshot_job_number {
                state.handle_event(Event::SnapshotUpdated { pool_id, job_number });
            }
        });
    }

    fn sync_held_blobs(&self) -> bool {
        self.call_driver(|driver| {
            let mut hashes = driver.lock_state().core.list_unsynced_blobs();
            driver.send_event(Event::SyncAllBlobs);
            // One condition at a time, since each is evaluated after every batch of events.
            while let Some(hash) = hashes.pop() {
                if !driver.block_until(StateCondition::BlobSynced(hash), Duration::MAX) {
                    return false;
                }
                let state = driver.lock_state();
                hashes.retain(|hash| state.core.is_blob_unsynced(hash));
            }
            true
        })
    }

    fn read_last_sequence(&self, pool_id: Hash) -> io::Result<u64> {
        let driver = self.0.upgrade().ok_or(io::ErrorKind::Interrupted)?;
        driver.components.archive.read_last_sequence(pool_id)
    }

    fn write_merged_version(
        &self,
        pool_id: Hash,
        version: &PublishedVersion,
        slots: EntrySlots,
    ) -> io::Result<BTreeSet<PathBuf>> {
        let driver = self.0.upgrade().ok_or(io::ErrorKind::Interrupted)?;
        driver.components.archive.write_merged_version(pool_id, version, slots)
    }

    fn record_rebuild(&self, pool_id: Hash) {
        self.call_driver(|driver| driver.components.archive.record_rebuild(pool_id));
    }

    fn get_served_version(&self, pool_id: &Hash) -> Option<Arc<PublishedVersion>> {
        self.call_driver(|driver| driver.lock_state().pools.get(pool_id)?.get_served().cloned())
    }

    fn is_contribution_obsolete(&self, pool_id: &Hash, contribution_id: &Hash) -> bool {
        self.read_core(|core| core.is_contribution_obsolete(pool_id, contribution_id))
    }

    fn find_cell(&self, own: &Identity, model_size: u64) -> Option<Cell> {
        let live: Vec<Identity> =
            self.read_core(|core| Some(core.iter_cell_candidates().cloned().collect()))?;
        Some(Cell::new(own, live.iter(), model_size))
    }

    fn get_first_base_hash(&self) -> Option<Hash> {
        self.read_core(|core| core.get_pools().iter_existing().map(|pool| pool.1.base.hash).next())
    }
}
