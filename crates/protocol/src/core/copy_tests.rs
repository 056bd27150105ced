//! The evidence on which one node confirms or deletes its file of a payload.

use std::time::Duration;

use mergemesh_crdt::{Ancestry, BaseOrigin, FleetFact, Operation, PoolDefinition, Record};
use mergemesh_types::{BlobFile, BlobRef, Hash, StoredBlob, StoredForm};

use super::staleness_tests::Fixture;
use crate::{
    ChunkSet, DecodeFailure, Effect, Event, LinkId, MIN_PROTOCOL_VERSION, Message,
    PROTOCOL_VERSION, RebaseCause, ReplicaStatus, RestoredState,
    test_support::{
        self, create_add_record, create_pool_record, create_retraction_record, create_slot_records,
    },
    wire::{Availability, HolderStatus, HoldingPurpose, HoldingReport, ItemSet, LeasedBlob},
};

const BASE: BlobRef = BlobRef { hash: Hash([1; 32]), size: 9000 };
const LINK: BlobRef = BlobRef { hash: Hash([2; 32]), size: 9000 };
const PAYLOAD: BlobRef = BlobRef { hash: Hash([3; 32]), size: 9000 };

const fn create_file(file_id: u8, form: StoredForm) -> BlobFile {
    let blob = StoredBlob { hash: Hash([file_id; 32]), size: 9000, form };
    BlobFile { blob, file_id: file_id as u64 }
}

const BASE_FILE: BlobFile = create_file(1, StoredForm::Canonical);
const LINK_FILE: BlobFile = create_file(2, StoredForm::Canonical);
const CANONICAL_FILE: BlobFile = create_file(3, StoredForm::Canonical);
const CHAINED_FILE: BlobFile =
    create_file(4, StoredForm::Chained { payload: PAYLOAD, base: BASE, reference: LINK });
const REBASED_FILE: BlobFile =
    create_file(5, StoredForm::Encoded { payload: PAYLOAD, base: Some(BASE) });

/// A node whose disk answers at once.
struct Node {
    fixture: Fixture,
    damaged_files: Vec<BlobFile>,
    unreadable_files: Vec<BlobFile>,
    malformed_files: Vec<BlobFile>,
    are_syncs_failing: bool,
    /// All effects since the last [`Self::take_files`].
    effects: Vec<Effect>,
}

fn create_records(payloads: &[BlobRef]) -> Vec<Record> {
    let (pool_id, creation) = create_pool_record(BASE);
    [creation]
        .into_iter()
        .chain(payloads.iter().map(|it| create_add_record(pool_id, *it)))
        .collect()
}

impl Node {
    fn new(restored: RestoredState) -> Self {
        let (damaged_files, unreadable_files, malformed_files, effects) = Default::default();
        let (fixture, are_syncs_failing) = (Fixture::start_node(restored, &[1, 2, 3]), false);
        Self {
            fixture,
            damaged_files,
            unreadable_files,
            malformed_files,
            are_syncs_failing,
            effects,
        }
    }

    /// Returns a node that has verified the base, the link and `file` a while ago.
    fn start_with_file(file: BlobFile, payloads: &[BlobRef]) -> Self {
        let (records, durable_files) = (create_records(payloads), vec![BASE_FILE, LINK_FILE, file]);
        let mut node = Self::new(RestoredState { records, durable_files, ..Default::default() });
        node.run_for(10);
        for file in [BASE_FILE, LINK_FILE, file] {
            node.send_event(node.scan_file(file));
        }
        node.run_for(1);
        node.effects.clear();
        node
    }

    fn scan_file(&self, file: BlobFile) -> Event {
        let has_io_error = self.unreadable_files.contains(&file);
        let is_intact = !has_io_error && !self.damaged_files.contains(&file);
        let valid_chunks = Some(ChunkSet::from_iter(is_intact.then_some(0)));
        Event::FileScanned { file, valid_chunks, has_io_error }
    }

    fn execute_effect(&self, effect: &Effect) -> Option<Event> {
        Some(match *effect {
            Effect::ScanFile(file) | Effect::ScrubFile(file) => self.scan_file(file),
            Effect::SyncFile(file) => {
                Event::FileSynced { file, is_durable: !self.are_syncs_failing }
            }
            Effect::CreateFile(file) => Event::FileCreated(file),
            Effect::CheckFile(file) => Event::FileChecked { file, is_valid: true },
            Effect::DecodeFile(file) => {
                let is_malformed = self.malformed_files.iter().any(|it| it.blob == file.blob);
                let result = if is_malformed { Err(DecodeFailure::Malformed) } else { Ok(()) };
                Event::FileDecoded { file, result }
            }
            _ => return None,
        })
    }

    fn send_event(&mut self, event: Event) {
        self.fixture.core.handle_event(self.fixture.now, event);
    }

    fn run_step(&mut self) {
        for effect in self.fixture.run_for(Duration::from_millis(50)) {
            self.execute_effect(&effect).into_iter().for_each(|event| self.send_event(event));
            self.effects.push(effect);
        }
    }

    fn run_for(&mut self, seconds: u64) {
        (0..seconds * 20).for_each(|_| self.run_step());
    }

    fn upload_file(&mut self, file: BlobFile) {
        self.send_event(Event::FileUploaded { file, is_durable: true, upload_key: None });
    }

    fn get_held_file(&self) -> Option<BlobFile> {
        self.fixture.core.get_file(&PAYLOAD.get_payload_id())
    }

    fn take_files(&mut self, select_file: fn(Effect) -> Option<BlobFile>) -> Vec<BlobFile> {
        self.effects.drain(..).filter_map(select_file).collect()
    }

    fn take_deleted_files(&mut self) -> Vec<BlobFile> {
        self.take_files(|it| if let Effect::DeleteFile(file) = it { Some(file) } else { None })
    }

    /// Returns whether the node confirms its copy for a push of the payload.
    fn is_push_confirmed(&mut self) -> bool {
        let blobs = vec![LeasedBlob { blob: PAYLOAD, must_reverify: true, is_awaited: true }];
        let prepare =
            Message::Prepare { write_id: 1, poll_ms: 0, blobs, guard: Default::default() };
        self.fixture.receive_message(1, prepare);
        self.run_for(1);
        self.effects.iter().any(|effect| {
            matches!(effect, Effect::Send { message: Message::ReplicaStatus { status, .. }, .. } if *status == ReplicaStatus::Prepared)
        })
    }
}

#[test]
fn an_upload_never_replaces_an_intact_file() {
    for upload in [CHAINED_FILE, BlobFile { file_id: 9, ..CANONICAL_FILE }] {
        let mut node = Node::start_with_file(CANONICAL_FILE, &[LINK, PAYLOAD]);
        node.damaged_files.push(LINK_FILE);
        node.upload_file(upload);
        node.run_for(20);
        assert_eq!(node.get_held_file(), Some(CANONICAL_FILE));
        assert_eq!(node.take_deleted_files(), [upload]);
    }
}

#[test]
fn a_stream_of_repeated_uploads_accumulates_no_files() {
    let mut node = Node::start_with_file(REBASED_FILE, &[LINK, PAYLOAD]);
    for file_id in 100..200 {
        node.upload_file(BlobFile { file_id, ..CANONICAL_FILE });
        node.run_step();
    }
    assert!(node.take_deleted_files().len() >= 80);
}

#[test]
fn an_upload_replaces_a_file_that_fails_its_read_back_or_its_decoding() {
    for is_malformed in [false, true] {
        let mut node = Node::start_with_file(REBASED_FILE, &[LINK, PAYLOAD]);
        let files = if is_malformed { &mut node.malformed_files } else { &mut node.damaged_files };
        files.push(REBASED_FILE);
        node.upload_file(CANONICAL_FILE);
        node.run_for(20);
        assert_eq!(node.get_held_file(), Some(CANONICAL_FILE));
        assert_eq!(node.take_deleted_files(), [REBASED_FILE]);
    }
}

#[test]
fn an_unreadable_file_outlasts_an_upload_whose_link_or_base_is_damaged() {
    for damaged_file in [LINK_FILE, BASE_FILE] {
        let mut node = Node::start_with_file(CANONICAL_FILE, &[LINK, PAYLOAD]);
        node.unreadable_files.push(CANONICAL_FILE);
        node.send_event(Event::FileUnreadable(CANONICAL_FILE));
        node.run_for(2);
        node.damaged_files.push(damaged_file);
        node.upload_file(CHAINED_FILE);
        node.unreadable_files.clear();
        node.run_for(20);
        assert_eq!(node.get_held_file(), Some(CANONICAL_FILE));
        assert_eq!(node.take_deleted_files(), [CHAINED_FILE]);
    }
}

#[test]
fn a_rebase_deletes_the_old_file_only_after_a_read_back_of_the_base() {
    for is_base_damaged in [false, true] {
        let mut node = Node::start_with_file(CHAINED_FILE, &[LINK, PAYLOAD]);
        node.damaged_files.extend(is_base_damaged.then_some(BASE_FILE));
        let (payload_id, cause) = (PAYLOAD.get_payload_id(), RebaseCause::LongChain);
        node.send_event(Event::FileRebased { payload_id, cause, new_file: Some(REBASED_FILE) });
        node.run_for(20);
        let expected = Vec::from_iter((!is_base_damaged).then_some(CHAINED_FILE));
        assert_eq!(node.take_deleted_files(), expected);
    }
}

#[test]
fn a_failed_fsync_deletes_no_file_that_may_have_been_durable() {
    // The node returns to an alternate copy, since the held form loses its link.
    let (records, durable_files) = (create_records(&[LINK, PAYLOAD]), vec![BASE_FILE, LINK_FILE]);
    let mut returning = Node::start_with_file(CANONICAL_FILE, &[LINK, PAYLOAD]);
    returning.send_event(Event::FileUnreadable(CANONICAL_FILE));
    returning.upload_file(CHAINED_FILE);
    returning.damaged_files.push(LINK_FILE);
    returning.send_event(Event::FileUnreadable(LINK_FILE));
    // A kill has interrupted the repair of the file.
    let partial_files = vec![CANONICAL_FILE];
    let restarted =
        Node::new(RestoredState { records, durable_files, partial_files, ..Default::default() });
    for mut node in [returning, restarted] {
        node.are_syncs_failing = true;
        node.run_for(40);
        let is_sync = |it: &Effect| matches!(it, Effect::SyncFile(CANONICAL_FILE));
        assert!(node.effects.iter().any(is_sync));
        node.are_syncs_failing = false;
        node.run_for(40);
        assert!(!node.take_deleted_files().contains(&CANONICAL_FILE));
        assert_eq!(node.get_held_file(), Some(CANONICAL_FILE));
    }
}

#[test]
fn a_replica_reads_back_the_links_of_a_push_and_the_base_of_a_duplicate() {
    let cases = [
        (None, &[LINK, PAYLOAD][..], true),
        (Some(LINK_FILE), &[LINK, PAYLOAD], false),
        (Some(BASE_FILE), &[LINK, PAYLOAD], false),
        (Some(LINK_FILE), &[LINK], false),
    ];
    for (damaged_file, payloads, expected) in cases {
        let mut node = Node::start_with_file(CHAINED_FILE, payloads);
        node.damaged_files.extend(damaged_file);
        assert_eq!(node.is_push_confirmed(), expected, "{damaged_file:?}, {payloads:?}");
    }

    let mut node = Node::start_with_file(CHAINED_FILE, &[LINK]);
    assert!(node.is_push_confirmed());
    let scrubbed_files =
        node.take_files(|it| if let Effect::ScrubFile(file) = it { Some(file) } else { None });
    assert_eq!(scrubbed_files, [CHAINED_FILE, LINK_FILE]);
}

#[test]
fn a_file_that_was_unreadable_at_the_start_is_held_once_it_can_be_read() {
    let create_node = |partial_files| {
        let (records, durable_files) = (create_records(&[PAYLOAD]), vec![BASE_FILE]);
        Node::new(RestoredState { records, durable_files, partial_files, ..Default::default() })
    };
    for is_listed in [true, false] {
        let mut node = create_node(Vec::from_iter(is_listed.then_some(CANONICAL_FILE)));
        node.unreadable_files.push(CANONICAL_FILE);
        node.run_for(30);
        node.unreadable_files.clear();
        if !is_listed {
            node.send_event(Event::FileFound(CANONICAL_FILE));
        }
        node.run_for(40);
        assert_eq!(
            (node.get_held_file(), node.take_deleted_files()),
            (Some(CANONICAL_FILE), vec![])
        );
    }
}

#[test]
fn an_unreadable_file_of_a_deleted_pool_is_kept_and_listed() {
    let mut records = create_records(&[PAYLOAD]);
    let (pool_id, known) = (create_pool_record(BASE).0, test_support::create_records(&records));
    let deletions = known.get_pools().get_pool(&pool_id).unwrap().create_deletions(pool_id);
    records.extend(deletions.into_iter().map(|it| Record::new(0, &Operation::SoftDeletePool(it))));
    // A restart has interrupted the repair of a partial file.
    for is_partial in [false, true] {
        let mut restored = RestoredState { records: records.clone(), ..Default::default() };
        restored.durable_files.push(BASE_FILE);
        let files =
            if is_partial { &mut restored.partial_files } else { &mut restored.durable_files };
        files.push(CANONICAL_FILE);
        let mut node = Node::new(restored);
        node.unreadable_files.push(CANONICAL_FILE);
        node.send_event(Event::FileUnreadable(CANONICAL_FILE));
        node.run_for(90);
        assert_eq!((node.get_held_file(), node.take_deleted_files()), (None, vec![]));
        node.fixture.receive_message(1, Message::RetentionRequest { cursor: None });
        node.run_step();
        let is_listed = |effect: &Effect| {
            matches!(effect, Effect::Send { message: Message::RetentionPage { entries, .. }, .. }
                if entries.iter().any(|(blob, _)| *blob == CANONICAL_FILE.blob))
        };
        assert!(node.effects.iter().any(is_listed), "is_partial: {is_partial}");
        node.unreadable_files.clear();
        node.run_for(40);
        assert_eq!(node.get_held_file(), Some(CANONICAL_FILE));
    }
}

#[test]
fn the_first_scrub_after_an_upgrade_decodes_each_file_that_may_be_a_wrong_rebase() {
    for (is_upgrade, is_malformed, is_finalized) in
        [(false, true, true), (true, true, true), (true, false, false), (true, false, true)]
    {
        let mut records = create_records(&[PAYLOAD]);
        let finalization = FleetFact::Finalized { wire_version: 7 }.into_operation();
        records.extend(is_finalized.then(|| Record::new(0, &finalization)));
        let durable_files = vec![BASE_FILE, REBASED_FILE];
        let restored = RestoredState { records, durable_files, ..Default::default() };
        let mut node = Node::new(RestoredState { has_unverified_rebases: is_upgrade, ..restored });
        node.malformed_files.extend(is_malformed.then_some(REBASED_FILE));
        node.run_for(10);
        node.send_event(Event::FileUnreadable(BASE_FILE));
        node.run_for(20);
        assert_eq!(node.get_held_file().is_none(), is_upgrade && is_malformed);
        let save_count = node.effects.iter().filter(|it| matches!(it, Effect::MarkRebasesVerified));
        assert_eq!(save_count.count(), usize::from(is_upgrade && !is_malformed && is_finalized));
    }
}

#[test]
fn a_replica_decodes_an_unverified_rebase_before_it_confirms_that_file_or_its_dependent() {
    let rebased_link = create_file(6, StoredForm::Encoded { payload: LINK, base: Some(BASE) });
    for files in [[LINK_FILE, REBASED_FILE], [CHAINED_FILE, rebased_link]] {
        for is_malformed in [false, true] {
            let mut node = Node::start_with_file(files[0], &[LINK, PAYLOAD]);
            if files[0] == CHAINED_FILE {
                let (payload_id, cause) = (LINK.get_payload_id(), RebaseCause::LongChain);
                node.send_event(Event::FileRebased { payload_id, cause, new_file: Some(files[1]) });
            } else {
                node.upload_file(files[1]);
            }
            node.run_for(20);
            // The scrub's pass has ended, so only the lease can start the decoding.
            node.fixture.core.blobs.add_unverified_rebases(files.iter());
            node.malformed_files.extend(is_malformed.then_some(files[1]));
            assert_eq!(node.is_push_confirmed(), !is_malformed, "{:?}", files[1]);
        }
    }
}

#[test]
fn a_node_with_an_unidentified_file_answers_no_search_with_an_absence() {
    let (records, durable_files) = (create_records(&[PAYLOAD]), vec![BASE_FILE]);
    let restored = RestoredState { records, durable_files, ..Default::default() };
    let mut node = Node::new(RestoredState { has_unidentified_files: true, ..restored });
    let is_absent = |node: &Node, blob: BlobRef| {
        let core = &node.fixture.core;
        !core.transfers.may_have_unreadable_file(&core.blobs, &blob.get_payload_id())
    };
    node.run_for(10);
    node.fixture.receive_message(1, Message::RetentionRequest { cursor: None });
    node.run_step();
    let is_notice =
        |it: &Effect| matches!(it, Effect::Send { message: Message::UnidentifiedFiles, .. });
    assert!(node.effects.iter().any(is_notice));
    assert!(!is_absent(&node, PAYLOAD) && !is_absent(&node, LINK));
    node.send_event(Event::FileFound(LINK_FILE));
    node.send_event(Event::AllFilesIdentified);
    // The scan of `LINK_FILE` has not ended.
    assert!(is_absent(&node, PAYLOAD) && !is_absent(&node, LINK));
}

#[test]
fn a_second_file_of_a_start_outlasts_a_read_error_and_replaces_the_damaged_first() {
    let second_file = BlobFile { file_id: 9, ..CANONICAL_FILE };
    let durable_files = vec![BASE_FILE, CANONICAL_FILE, second_file];
    let records = create_records(&[PAYLOAD]);
    let mut node = Node::new(RestoredState { records, durable_files, ..Default::default() });
    (node.damaged_files, node.unreadable_files) = (vec![CANONICAL_FILE], vec![second_file]);
    node.run_for(20);
    node.unreadable_files.clear();
    node.run_for(40);
    assert_eq!(node.get_held_file(), Some(second_file));
    assert_eq!(node.take_deleted_files(), [CANONICAL_FILE]);
}

#[test]
fn a_restored_file_without_a_valid_chunk_is_deleted_if_its_link_is_retracted() {
    for has_io_error in [false, true] {
        let mut records = create_records(&[LINK, PAYLOAD]);
        records.push(create_retraction_record(create_pool_record(BASE).0, LINK));
        let (durable_files, partial_files) = (vec![BASE_FILE, LINK_FILE], vec![CHAINED_FILE]);
        let mut node = Node::new(RestoredState {
            records,
            durable_files,
            partial_files,
            ..Default::default()
        });
        let files = if has_io_error { &mut node.unreadable_files } else { &mut node.damaged_files };
        files.push(CHAINED_FILE);
        node.run_for(80);
        assert_eq!(node.take_deleted_files().contains(&CHAINED_FILE), !has_io_error);
    }
}

#[test]
fn a_malformed_form_is_fetched_only_twice() {
    let (records, durable_files) = (create_records(&[PAYLOAD]), vec![BASE_FILE]);
    let mut node = Node::new(RestoredState { records, durable_files, ..Default::default() });
    node.malformed_files.push(REBASED_FILE);
    node.run_for(10);
    let mut fetch_count = 0;
    for _ in 0..30 {
        let have = Message::Have(vec![(REBASED_FILE.blob, Availability::Complete)]);
        node.fixture.receive_message(1, have);
        node.run_for(1);
        for file in
            node.take_files(|it| if let Effect::CreateFile(file) = it { Some(file) } else { None })
        {
            node.send_event(Event::ChunkStored { link: LinkId(1), file, index: 0 });
            fetch_count += 1;
        }
    }
    assert_eq!(fetch_count, 2);
    let idle_time = node.fixture.core.get_transfer_idle_time(&PAYLOAD.get_payload_id());
    assert!(idle_time > Some(Duration::from_secs(20)), "{idle_time:?}");
}

#[test]
fn a_complete_file_of_the_previous_release_is_a_copy_only_of_a_folded_payload() {
    let (source_id, mut records) = (create_pool_record(BASE).0, create_records(&[]));
    for payload in [PAYLOAD, LINK] {
        let known = test_support::create_records(&records);
        records.extend(create_slot_records(known.get_pools(), source_id, &[("run", payload)]));
    }
    let definition =
        PoolDefinition { name: "round-2".into(), recipe: Vec::new(), base: BASE, generation: 0 };
    let ancestry = Ancestry {
        pool_id: definition.compute_pool_id(),
        source_id,
        set_digest: Hash([9; 32]),
        base_origin: BaseOrigin::Fold,
        folded: vec![(PAYLOAD.hash, 0)],
    };
    let fold = [Operation::SetAncestry(ancestry), Operation::CreatePool(definition)];
    records.extend(fold.map(|operation| Record::new(0, &operation)));

    let durable_files = vec![BASE_FILE, LINK_FILE, CANONICAL_FILE];
    for (wire_version, unconfirmed_file, missing_chunk, expected) in [
        (MIN_PROTOCOL_VERSION, CANONICAL_FILE, None, true),
        (MIN_PROTOCOL_VERSION, CANONICAL_FILE, Some(0), false),
        (MIN_PROTOCOL_VERSION, LINK_FILE, None, false),
        (PROTOCOL_VERSION, CANONICAL_FILE, None, false),
    ] {
        let (records, durable_files) = (records.clone(), durable_files.clone());
        let confirmed_files = durable_files.iter().filter(|file| **file != unconfirmed_file);
        let report = HoldingReport {
            purpose: HoldingPurpose::Handover,
            status: HolderStatus::Accepting,
            confirmed: ItemSet {
                record_indexes: (0..records.len() as u32).collect(),
                payload_ids: confirmed_files.map(|file| file.blob.get_payload_id()).collect(),
            },
            missing_chunks: vec![(
                unconfirmed_file.blob.get_name(),
                ChunkSet::from_iter(missing_chunk),
            )],
        };
        let mut node = Node::new(RestoredState { records, durable_files, ..Default::default() });
        node.run_for(10);
        node.send_event(Event::HandoverStarted);
        for index in 1..=3 {
            node.fixture.core.context.previous_wire_links.add_link(LinkId(index), wire_version);
            node.fixture.receive_message(index, Message::HoldingReport(report.clone()));
        }
        node.run_for(1);
        let is_finished = node.fixture.core.is_handover_finished();
        assert_eq!(is_finished, expected, "wire_version: {wire_version}, {report:?}");
    }
}
