//! Tests of the components with a recording host instead of the driver.

use std::{
    collections::BTreeSet,
    io,
    path::Path,
    path::PathBuf,
    sync::{Arc, Mutex, mpsc},
    time::Duration,
};

use mergemesh_auth::{ClusterKey, Keyring};
use mergemesh_crdt::Record;
use mergemesh_protocol::{
    Cell, DiskUsage, Event, EvictionScope, Identity, LinkId, NotReady, StripeReply, StripeRequest,
    StripeTask,
};
use mergemesh_store::{DataDirectory, EntrySlots, MAX_PACKED_SIZE};
use mergemesh_tensor::chunk::hash_chunk;
use mergemesh_types::{
    BlobFile, BlobName, BlobRef, Contribution, Hash, PayloadId, StoredBlob, Weight,
};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::{
    config::NodeConfig,
    disk::{Disk, open_disk},
    events::EventSink,
    merger::{MergeReport, Merger, MergerHost},
    space::{Demand, Space, SpaceHost},
    storage::{StagedBlob, Storage, StorageHost},
    threads::Tasks,
    transport::{
        self, LinkHandle, OutgoingChunk, ReplyHandler, StripeSession, Transport, TransportHost,
    },
    versions::PublishedVersion,
};

/// Only a failing test waits this long.
pub(crate) const EVENT_TIMEOUT: Duration = Duration::from_secs(30);
const FOREIGN_NODE_ID: Hash = Hash([9; 32]);

#[derive(Clone)]
struct RecordingHost {
    events: mpsc::Sender<Event>,
    evictions: Arc<Mutex<Vec<&'static str>>>,
    evictable_size: Arc<Mutex<u64>>,
    link_handle: Arc<Mutex<Option<LinkHandle>>>,
    chunk_target: Arc<Mutex<Option<BlobFile>>>,
    held_files: Arc<Mutex<Vec<BlobFile>>>,
    is_admitting_files: bool,
}

impl EventSink for RecordingHost {
    fn send_events(&self, events: &mut dyn Iterator<Item = Event>) {
        events.for_each(|event| drop(self.events.send(event)));
    }
}

impl SpaceHost for RecordingHost {
    fn update_reserve_target(&self) {}
    fn update_retention_limit(&self) {}
    fn read_disk_usage(&self) -> Option<DiskUsage> {
        let free_size = self.evictions.lock().unwrap().len() as u64;
        Some(DiskUsage { total_size: 100, free_size, temporary_size: 0 })
    }
    fn compute_headroom(&self) -> u64 {
        *self.evictable_size.lock().unwrap()
    }
    fn lacks_headroom(&self, usage: DiskUsage) -> bool {
        usage.free_size < self.compute_headroom()
    }
    fn get_unready_reason(&self) -> Option<NotReady> {
        None
    }
    fn compute_evictable_size(&self, size: u64, _: bool, _: bool) -> u64 {
        size.min(*self.evictable_size.lock().unwrap())
    }
    fn read_unserved_model_size(&self) -> u64 {
        0
    }
    fn read_snapshot_size(&self) -> u64 {
        0
    }
    fn delete_cached_models(&self) {
        self.evictions.lock().unwrap().push("cached models");
    }
    fn delete_unused_models(&self) {
        self.evictions.lock().unwrap().push("unused models");
    }
    fn delete_downloaded_models(&self, _: u64) {
        self.evictions.lock().unwrap().push("downloaded models");
    }
    fn delete_snapshots(&self) {
        self.evictions.lock().unwrap().push("snapshots");
    }
}

impl StorageHost for RecordingHost {
    fn should_pause_rebase(&self) -> bool {
        false
    }

    fn is_caught_up(&self) -> bool {
        true
    }

    fn find_folded_model(&self, _: mergemesh_types::BlobRef) -> Option<crate::OpenBlob> {
        None
    }

    fn find_model(&self, _: mergemesh_types::BlobRef) -> Option<crate::OpenBlob> {
        None
    }

    fn add_staged_blob(&self, staged: StagedBlob) -> Option<StagedBlob> {
        Some(staged)
    }

    fn get_file(&self, payload_id: &PayloadId) -> Option<BlobFile> {
        let files = self.held_files.lock().unwrap();
        files.iter().copied().find(|file| file.blob.hash == payload_id.0)
    }
    fn create_record_snapshot(&self) -> Option<mergemesh_protocol::RecordSnapshot> {
        None
    }
    fn partition_removals(&self, records: Vec<Record>) -> (Vec<Record>, Vec<Record>) {
        (Vec::new(), records)
    }
    fn admit_file(&self, _: BlobFile) -> Option<EvictionScope> {
        self.is_admitting_files.then_some(EvictionScope::Retained)
    }
    fn wait_for_earlier_writes(&self, _: Duration) {}
}

impl TransportHost for RecordingHost {
    fn accept_stripe_session(&self, handler: ReplyHandler) -> Option<Box<dyn StripeSession>> {
        handler(StripeReply::Accepted);
        None
    }

    fn is_fleet_member(&self, peer: &Identity) -> bool {
        peer.node_id != FOREIGN_NODE_ID
    }

    fn open_link(
        &self,
        handle: LinkHandle,
        peer: Identity,
        release: mergemesh_protocol::Release,
        dialed_address: Option<Arc<str>>,
    ) -> Option<LinkId> {
        *self.link_handle.lock().unwrap() = Some(handle);
        self.send_event(Event::LinkOpened { link: LinkId(1), peer, release, dialed_address });
        Some(LinkId(1))
    }
    fn close_link(&self, link: LinkId) {
        self.send_event(Event::LinkClosed { link });
    }
    fn get_chunk_target(&self, _: &BlobName, _: u32) -> Option<BlobFile> {
        *self.chunk_target.lock().unwrap()
    }
    fn is_chunk_early(&self, _: LinkId, _: &BlobName) -> bool {
        false
    }

    fn resolve_file(&self, file: BlobFile) -> BlobFile {
        file
    }
    fn send_chunk_events(&self, events: Vec<Event>) {
        self.send_events(&mut events.into_iter());
    }
}

impl MergerHost for RecordingHost {
    fn finish_merge(&self, _: Hash, _: &mut dyn FnMut() -> Option<MergeReport>) {}
    fn sync_held_blobs(&self) -> bool {
        true
    }
    fn read_last_sequence(&self, _: Hash) -> io::Result<u64> {
        Ok(0)
    }
    fn write_merged_version(
        &self,
        _: Hash,
        _: &PublishedVersion,
        _: EntrySlots,
    ) -> io::Result<BTreeSet<PathBuf>> {
        Ok(BTreeSet::new())
    }
    fn record_rebuild(&self, _: Hash) {}
    fn get_served_version(&self, _: &Hash) -> Option<Arc<PublishedVersion>> {
        None
    }
    fn is_contribution_obsolete(&self, _: &Hash, _: &Hash) -> bool {
        false
    }
    fn find_cell(&self, own: &Identity, model_size: u64) -> Option<Cell> {
        Some(Cell::new(own, std::iter::empty(), model_size))
    }
    fn get_first_base_hash(&self) -> Option<Hash> {
        None
    }
}

pub(crate) struct Fixture {
    runtime: Runtime,
    tasks: Tasks,
    host: RecordingHost,
    events: mpsc::Receiver<Event>,
    disk: Arc<Disk>,
    space: Arc<Space>,
    storage: Arc<Storage>,
    directory: TempDir,
}

impl Fixture {
    pub fn new(is_admitting_files: bool) -> Self {
        let (directory, runtime) = (TempDir::new().unwrap(), Runtime::new().unwrap());
        let disk = Arc::new(open_disk(DataDirectory::open(directory.path()).unwrap()).unwrap().0);
        let (tasks, (sender, events)) = (Tasks::new(runtime.handle().clone()), mpsc::channel());
        let (evictions, link_handle, chunk_target) = Default::default();
        let host = RecordingHost {
            evictable_size: Arc::default(),
            events: sender,
            evictions,
            link_handle,
            chunk_target,
            held_files: Arc::default(),
            is_admitting_files,
        };
        let space = Space::new(disk.reserve.clone(), tasks.clone(), Box::new(host.clone()));
        let storage = Storage::new(
            disk.clone(),
            space.clone(),
            tasks.clone(),
            1,
            mpsc::channel().0,
            Box::new(host.clone()),
        );
        Self { runtime, tasks, host, events, disk, space, storage, directory }
    }

    /// Makes the node hold a payload of one chunk, and returns its hash.
    pub fn store_payload(&self, bytes: &[u8]) -> Hash {
        let mut files = self.host.held_files.lock().unwrap();
        let (file, blobs) = (create_blob_file(bytes, files.len() as u64 + 1), &self.disk.blobs);
        blobs.create_file(file).unwrap();
        blobs.write_chunk(file, 0, bytes, &hash_chunk(bytes.len() as u64, 0, bytes)).unwrap();
        blobs.check_file(file).unwrap();
        files.push(file);
        Hash::hash_bytes(bytes)
    }

    pub fn delete_payload(&self, hash: Hash) {
        self.host
            .held_files
            .lock()
            .unwrap()
            .retain(|file| file.get_payload_id() != PayloadId(hash));
    }

    pub fn create_merger(&self, forced_sharing: Option<bool>) -> Arc<Merger> {
        let key = ClusterKey::generate();
        Merger::new(
            &NodeConfig { forced_sharing, ..create_config(self.directory.path(), key.clone()) },
            self.disk.clone(),
            self.space.clone(),
            self.storage.clone(),
            self.create_transport(Hash([1; 32]), "node:1", &key),
            self.tasks.clone(),
            Box::new(self.host.clone()),
        )
    }

    fn receive_event(&self) -> Event {
        self.events.recv_timeout(EVENT_TIMEOUT).unwrap()
    }

    fn start_listener(&self, node_id: Hash, cluster_key: &ClusterKey) -> Arc<str> {
        let bind_listener = async { transport::bind_listener("127.0.0.1:0".parse().unwrap()) };
        let listener = self.runtime.block_on(bind_listener).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let transport = self.create_transport(node_id, &address, cluster_key);
        self.tasks.spawn_task(transport::accept_links(transport, listener));
        address.into()
    }

    fn create_transport(
        &self,
        node_id: Hash,
        address: &str,
        cluster_key: &ClusterKey,
    ) -> Arc<Transport> {
        let config = create_config(self.directory.path(), cluster_key.clone());
        let identity = Identity { node_id, address: address.into(), region: "region".into() };
        let (bulk_runtime, host) =
            (transport::create_bulk_runtime(1).unwrap(), Box::new(self.host.clone()));
        Transport::new(
            &config,
            &identity,
            bulk_runtime,
            self.disk.clone(),
            self.tasks.clone(),
            host,
        )
    }
}

fn create_config(data_directory: &Path, cluster_key: ClusterKey) -> NodeConfig {
    NodeConfig {
        data_directory: data_directory.to_owned(),
        keyring: Keyring::new(&[cluster_key], &[], true).into(),
        previous_key_fingerprint: None,
        listen: "127.0.0.1:0".parse().unwrap(),
        advertise: None,
        region: "region".to_owned(),
        seeds: Vec::new(),
        is_ephemeral: false,
        is_whole_fleet_start: true,
        accepts_directory_copy: false,
        merge_threads: 1,
        io_threads: 1,
        merge_memory: 512 << 20,
        forced_sharing: None,
        memory_limit: 1536 << 20,
        download_memory: 128 << 20,
        snapshot_interval: crate::DEFAULT_SNAPSHOT_INTERVAL,
        max_lag: None,
        scrub_interval: crate::DEFAULT_SCRUB_INTERVAL,
        replaced_retention: crate::DEFAULT_REPLACED_RETENTION,
        deleted_pool_retention: crate::DEFAULT_DELETED_POOL_RETENTION,
        retention_percent: crate::DEFAULT_RETENTION_PERCENT,
        max_bandwidth: None,
        version_cache_size: crate::DEFAULT_VERSION_CACHE_SIZE,
    }
}

fn create_blob_file(bytes: &[u8], file_id: u64) -> BlobFile {
    BlobFile {
        blob: StoredBlob::for_payload(BlobRef {
            hash: Hash::hash_bytes(bytes),
            size: bytes.len() as u64,
        }),
        file_id,
    }
}

fn create_unpacked_bytes() -> Vec<u8> {
    vec![7; MAX_PACKED_SIZE as usize + 1]
}

#[test]
fn an_effect_whose_worker_panics_yields_one_failure() {
    let (fixture, file) = (Fixture::new(true), create_blob_file(&[7; 100], 1));
    let held_files = &*fixture.host.held_files;
    // The poisoned mutex makes each call of `get_file` panic.
    let _ = std::panic::catch_unwind(|| {
        let _guard = held_files.lock();
        std::panic::resume_unwind(Box::new(()))
    });
    fixture.storage.rebase_file(file, mergemesh_protocol::RebaseCause::PurgedBase, 0);
    assert!(matches!(fixture.receive_event(), Event::FileRebased { new_file: None, .. }));
    fixture.storage.read_manifest(file.get_payload_id());
    assert!(matches!(fixture.receive_event(), Event::ManifestRead { contribution_ids: None, .. }));
    assert!(fixture.events.try_recv().is_err());
}

#[test]
fn storage_returns_the_results_for_a_packed_blob_without_sending_them() {
    let (fixture, bytes) = (Fixture::new(true), [7; 100]);
    // The first file allocates the pack's segment, which needs I/O.
    assert!(fixture.storage.create_file(create_blob_file(&[1; 100], 1)).is_none());
    assert!(matches!(fixture.receive_event(), Event::FileCreated(_)));
    let file = create_blob_file(&bytes, 2);
    assert!(matches!(fixture.storage.create_file(file), Some(Event::FileCreated(_))));
    fixture.disk.blobs.write_chunk(file, 0, &bytes, &hash_chunk(100, 0, &bytes)).unwrap();
    assert!(matches!(
        fixture.storage.check_file(file),
        Some(Event::FileChecked { is_valid: true, .. })
    ));
    fixture.storage.sync_file(file);
    assert!(matches!(fixture.receive_event(), Event::FileSynced { is_durable: true, .. }));
}

#[test]
fn storage_reports_no_space_for_a_file_that_is_not_admitted() {
    let (fixture, file) = (Fixture::new(false), create_blob_file(&create_unpacked_bytes(), 1));
    assert!(fixture.storage.create_file(file).is_none());
    assert!(matches!(fixture.receive_event(), Event::NoSpaceForFile(reported) if reported == file));
}

#[test]
fn space_evicts_only_on_a_full_disk() {
    let fixture = Fixture::new(true);
    let allocate = || io::Result::<()>::Err(io::ErrorKind::Other.into());
    assert!(
        fixture.space.allocate_with_eviction(Demand::Write(1), Duration::ZERO, allocate).is_err()
    );
    assert!(fixture.host.evictions.lock().unwrap().is_empty());
}

#[test]
fn space_evicts_in_order_and_stops_once_the_write_fits() {
    let order = ["unused models", "downloaded models", "snapshots"];
    for step_count in 1..=order.len() {
        let fixture = Fixture::new(true);
        *fixture.host.evictable_size.lock().unwrap() = u64::MAX;
        let allocate = || match fixture.host.evictions.lock().unwrap().len() {
            count if count < step_count => Err(io::ErrorKind::StorageFull.into()),
            _ => Ok(()),
        };
        let demand = Demand::Write(1 << 60);
        fixture.space.allocate_with_eviction(demand, Duration::ZERO, allocate).unwrap();
        assert_eq!(*fixture.host.evictions.lock().unwrap(), order[..step_count]);
        assert!(fixture.events.try_recv().is_err());
    }
}

#[test]
fn space_restores_the_headroom_in_order_and_reports_the_last_measurement() {
    // Each deletion of the host frees one byte.
    let order = ["cached models", "snapshots"];
    for (headroom, step_count) in [(0, 0), (1, 1), (2, 2), (50, 2)] {
        let fixture = Fixture::new(true);
        *fixture.host.evictable_size.lock().unwrap() = headroom;
        fixture.space.restore_headroom();
        assert_eq!(*fixture.host.evictions.lock().unwrap(), order[..step_count]);
        let Event::DiskMeasured(usage) = fixture.receive_event() else { panic!("no measurement") };
        assert_eq!(usage.free_size, step_count as u64);
    }
}

#[test]
fn space_evicts_nothing_for_a_write_that_cannot_fit_and_no_payload_for_a_read_or_an_upload() {
    let fixture = Fixture::new(true);
    let loan = fixture.storage.create_loan();
    let request_space = |demand| {
        let allocate = || io::Result::<()>::Err(io::ErrorKind::StorageFull.into());
        assert!(fixture.space.allocate_with_eviction(demand, Duration::ZERO, allocate).is_err());
        Vec::from_iter(fixture.events.try_iter())
    };
    assert!(matches!(request_space(Demand::Write(1 << 60))[..], [Event::SpaceRefused { .. }]));
    assert!(fixture.host.evictions.lock().unwrap().is_empty());

    *fixture.host.evictable_size.lock().unwrap() = u64::MAX;
    let write = request_space(Demand::Write(1 << 60));
    assert!(matches!(write[0], Event::SpaceNeeded { is_for_manifest: false, .. }));
    assert!(request_space(Demand::Read(1 << 60)).is_empty());
    let upload = request_space(Demand::Upload(1 << 60, &loan));
    assert!(matches!(upload[..], [Event::SpaceRefused { .. }]));
}

#[test]
fn transport_stores_a_valid_chunk_and_reports_a_corrupt_one() {
    let (sender, receiver, key) = (Fixture::new(true), Fixture::new(true), ClusterKey::generate());
    let address = receiver.start_listener(Hash([2; 32]), &key);
    sender.tasks.spawn_task(transport::dial_link(
        sender.create_transport(Hash([1; 32]), "node:1", &key),
        address,
    ));
    for (fixture, peer_id) in [(&sender, Hash([2; 32])), (&receiver, Hash([1; 32]))] {
        assert!(
            matches!(fixture.receive_event(), Event::LinkOpened { peer, .. } if peer.node_id == peer_id)
        );
    }

    let bytes = create_unpacked_bytes();
    let file = create_blob_file(&bytes, 1);
    sender.disk.blobs.create_file(file).unwrap();
    receiver.disk.blobs.create_file(file).unwrap();
    *receiver.host.chunk_target.lock().unwrap() = Some(file);
    let send_chunk = |chunk_hash: Hash| {
        sender.disk.blobs.write_chunk(file, 0, &bytes, &chunk_hash).unwrap();
        let (chunk, mut wakers) = (
            OutgoingChunk {
                file,
                index: 0,
                requested_name: file.blob.get_name(),
                deadline: Duration::ZERO,
            },
            Vec::new(),
        );
        sender.host.link_handle.lock().unwrap().as_ref().unwrap().send_chunk(chunk, &mut wakers);
        wakers.into_iter().for_each(std::task::Waker::wake);
        receiver.receive_event()
    };
    assert!(matches!(send_chunk(Hash([9; 32])), Event::ChunkCorrupt { .. }));
    assert!(matches!(send_chunk(hash_chunk(file.blob.size, 0, &bytes)), Event::ChunkStored { .. }));
    assert!(receiver.disk.blobs.check_file(file).is_ok());
    *receiver.host.chunk_target.lock().unwrap() = None;
    assert!(matches!(send_chunk(Hash([9; 32])), Event::ChunkDiscarded { index: 0, .. }));

    sender.host.link_handle.lock().unwrap().take();
    assert!(matches!(receiver.receive_event(), Event::LinkClosed { .. }));
}

#[test]
fn transport_opens_a_stripe_session_only_between_members_of_one_fleet() {
    let (member_id, key) = (Hash([1; 32]), ClusterKey::generate());
    for (requester_id, owner_id, expected) in [
        (member_id, member_id, StripeReply::Accepted),
        (FOREIGN_NODE_ID, member_id, StripeReply::Refused),
        (member_id, FOREIGN_NODE_ID, StripeReply::Refused),
    ] {
        let (requester, owner) = (Fixture::new(true), Fixture::new(true));
        let (address, (sender, replies)) = (owner.start_listener(owner_id, &key), mpsc::channel());
        let transport = requester.create_transport(requester_id, "node:1", &key);
        let mut session = transport
            .open_stripe_session(&address, Box::new(move |reply| drop(sender.send(reply))));
        let (pool_id, contributions, reference_digest) = Default::default();
        session.send_request(StripeRequest::Open(StripeTask {
            pool_id,
            contributions,
            reference_digest,
        }));
        assert_eq!(replies.recv_timeout(EVENT_TIMEOUT), Ok(expected));
    }
}

#[test]
fn the_stripe_session_of_a_peer_holds_the_payloads_of_its_set_until_it_ends() {
    let (fixture, hash) = (Fixture::new(true), Hash([1; 32]));
    let merger = fixture.create_merger(None);
    let entry = Contribution { contribution_id: hash, payload_hash: hash, weight: Weight::ONE };
    let contributions = [entry].into_iter().collect();
    let mut session = merger.accept_stripe_session(Box::new(drop));
    let task = StripeTask { pool_id: hash, contributions, reference_digest: None };
    session.send_request(StripeRequest::Open(task));
    let events = Vec::from_iter(fixture.events.try_iter());
    let [Event::OperationStarted { request_id: started_id, payload_ids }] = &events[..] else {
        panic!("the session holds no payload: {events:?}");
    };
    assert_eq!(Vec::from_iter(payload_ids), [&PayloadId(hash)]);
    drop(session);
    let event = fixture.receive_event();
    assert!(matches!(event, Event::OperationFinished { request_id } if request_id == *started_id));
}
