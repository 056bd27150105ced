//! One node that has fetched an encoded payload, and what it does with its peers' bindings.

use std::{sync::Arc, time::Duration};

use mergemesh_crdt::{FleetFact, Record};
use mergemesh_types::{BlobFile, BlobRef, Hash, StoredBlob, StoredForm, UploadKey};

use crate::{
    Binding, BindingRequest, ChunkSet, DecodeFailure, Effect, Event, LinkId, Message,
    ReplicaStatus, RestoredState, StoredBinding, SummaryBytes,
    core::staleness_tests::Fixture,
    test_support::{create_add_record, create_file, create_identity, create_pool_record},
    wire::{Availability, HoldingPurpose, HoldingRequest, LeasedBlob, Offer, OfferState},
};

const PAYLOAD: BlobRef = BlobRef { hash: Hash([7; 32]), size: 1 << 30 };
const BLOB: StoredBlob = StoredBlob {
    hash: Hash([8; 32]),
    size: 100_000,
    form: StoredForm::Encoded { payload: PAYLOAD, base: None },
};
const CORRECT: &[u8] = b"correct";
const WRONG: &[u8] = b"wrong";

fn create_binding(verifiers: &[u64], summary: &[u8]) -> Binding {
    let summary = SummaryBytes(summary.into());
    Binding {
        blob: BLOB,
        summary_hash: summary.compute_hash(),
        verifier_ids: verifiers.iter().map(|index| create_identity(*index).node_id).collect(),
        summary: Some(Arc::new(summary)),
    }
}

fn create_state(is_finalized: bool, has_record: bool) -> RestoredState {
    let base_file = create_file(1, 1);
    let (pool_id, creation) = create_pool_record(base_file.blob.get_payload());
    let mut records = vec![creation];
    records.extend(has_record.then(|| create_add_record(pool_id, PAYLOAD)));
    let finalization = FleetFact::Finalized { wire_version: 6 }.into_operation();
    records.extend(is_finalized.then(|| Record::new(9, &finalization)));
    RestoredState { records, durable_files: vec![base_file], ..RestoredState::default() }
}

fn count_decodings(effects: &[Effect]) -> usize {
    effects.iter().filter(|effect| matches!(effect, Effect::DecodeFile(_))).count()
}

fn find_saved_binding(effects: &[Effect]) -> Option<&StoredBinding> {
    effects.iter().rev().find_map(|effect| match effect {
        Effect::SaveBinding { stored, .. } => Some(stored),
        _ => None,
    })
}

/// Lists the bindings that `effects` send to node 3.
fn list_sent_bindings(effects: &[Effect]) -> Vec<&Binding> {
    let sent = effects.iter().filter_map(|effect| match effect {
        Effect::Send { link: LinkId(3), message: Message::Binding { binding, .. } } => {
            Some(&**binding)
        }
        _ => None,
    });
    sent.collect()
}

impl Fixture {
    fn run_event(&mut self, event: Event) -> Vec<Effect> {
        self.core.handle_event(self.now, event);
        self.run_for(Duration::ZERO)
    }

    fn run_message(&mut self, message: Message) -> Vec<Effect> {
        self.run_event(Event::Message { link: LinkId(1), message })
    }

    fn receive_binding(&mut self, verifiers: &[u64], summary: &[u8]) -> Vec<Effect> {
        let binding = Box::new(create_binding(verifiers, summary));
        self.run_message(Message::Binding { binding, is_flooded: true })
    }

    fn finish_decoding(&mut self, file: BlobFile, summary: &[u8]) -> Vec<Effect> {
        let summary = SummaryBytes(summary.into());
        self.core.handle_event(self.now, Event::SummaryComputed { blob: BLOB, summary });
        self.run_event(Event::FileDecoded { file, result: Ok(()) })
    }

    fn is_held(&self) -> bool {
        self.core.get_file(&PAYLOAD.get_payload_id()).is_some()
    }

    /// Fetches the blob from node 1, and returns its intact file and the effects since its creation.
    fn fetch_file(&mut self) -> (BlobFile, Vec<Effect>) {
        self.receive_message(1, Message::Have(vec![(BLOB, Availability::Complete)]));
        let created =
            self.run_for(Duration::from_millis(100)).into_iter().rev().find_map(|it| match it {
                Effect::CreateFile(file) => Some(file),
                _ => None,
            });
        let file = created.unwrap();
        self.core.handle_event(self.now, Event::FileCreated(file));
        self.core.handle_event(self.now, Event::ChunkStored { link: LinkId(1), file, index: 0 });
        (file, self.run_event(Event::FileChecked { file, is_valid: true }))
    }

    fn receive_offer(&mut self, replica_key: Option<u64>) {
        let offer = Offer {
            key: UploadKey(Hash([9; 32])),
            size: BLOB.size,
            is_growing: false,
            fingerprint: 0,
            team_id: 0,
            region: create_identity(1).region,
            replica_keys: [replica_key, None, None],
            sequence: 0,
            state: OfferState::Sealed(BLOB),
        };
        self.receive_message(1, Message::Offer(offer.into()));
    }

    /// Returns the status with which the node answers, and the count of the decodings that it starts.
    fn request_lease(&mut self) -> (ReplicaStatus, usize) {
        let blobs = vec![LeasedBlob { blob: PAYLOAD, must_reverify: false, is_awaited: true }];
        let effects = self.run_message(Message::Prepare {
            write_id: 1,
            poll_ms: 0,
            blobs,
            guard: Default::default(),
        });
        let status = effects.iter().rev().find_map(|effect| match effect {
            Effect::Send { message: Message::ReplicaStatus { status, .. }, .. } => Some(*status),
            _ => None,
        });
        (status.unwrap(), count_decodings(&effects))
    }

    /// Returns whether the node confirms its copy, and the count of the decodings that it starts.
    fn request_handover(&mut self) -> (bool, usize) {
        let (purpose, payload_ids) =
            (HoldingPurpose::UrgentHandover, vec![PAYLOAD.get_payload_id()]);
        let effects = self.run_message(Message::HoldingRequest(HoldingRequest {
            purpose,
            records: Vec::new(),
            payload_ids,
        }));
        let is_confirmed = effects.iter().any(|effect| {
            matches!(effect, Effect::Send { message: Message::HoldingReport(it), .. } if !it.confirmed.is_empty())
        });
        (is_confirmed, count_decodings(&effects))
    }
}

fn start_with_intact_file() -> (Fixture, BlobFile) {
    let mut fixture = Fixture::new(create_state(true, true), &[1, 2, 3]);
    let (file, effects) = fixture.fetch_file();
    assert_eq!(count_decodings(&effects), 0);
    (fixture, file)
}

fn start_with_bound_file() -> (Fixture, BlobFile) {
    let (mut fixture, file) = start_with_intact_file();
    let mut effects = fixture.receive_binding(&[1, 2], CORRECT);
    let expected = StoredBinding { binding: create_binding(&[1, 2], CORRECT), is_decoded: false };
    assert_eq!(find_saved_binding(&effects), Some(&expected));
    effects.extend(fixture.run_event(Event::SyncAllBlobs));
    effects.extend(fixture.run_event(Event::FileSynced { file, is_durable: true }));
    assert!(fixture.is_held() && count_decodings(&effects) == 0);
    (fixture, file)
}

#[test]
fn one_node_id_confirms_nothing_however_often_it_is_named() {
    let (mut fixture, _) = start_with_intact_file();
    fixture.receive_binding(&[1], CORRECT);
    fixture.receive_binding(&[1, 1], CORRECT);
    assert!(!fixture.is_held());
    assert_eq!(count_decodings(&fixture.run_for(Duration::from_secs(2))), 1);
}

#[test]
fn a_summary_that_does_not_match_its_hash_confirms_nothing() {
    let (mut fixture, _) = start_with_intact_file();
    let summary = create_binding(&[], WRONG).summary;
    let binding = Box::new(Binding { summary, ..create_binding(&[1, 2], CORRECT) });
    fixture.run_message(Message::Binding { binding, is_flooded: true });
    assert!(!fixture.is_held());
}

#[test]
fn a_node_forwards_one_summary_and_two_verifiers_and_never_adds_its_id_to_a_copy() {
    let (mut fixture, _) = start_with_intact_file();
    let effects = Vec::from_iter(
        [1, 1, 2, 4, 5].into_iter().flat_map(|index| fixture.receive_binding(&[index], CORRECT)),
    );
    let second = Binding { summary: None, ..create_binding(&[1, 2], CORRECT) };
    assert_eq!(list_sent_bindings(&effects), [&create_binding(&[1], CORRECT), &second]);
    assert!(fixture.is_held() && fixture.core.get_counters().bound_payloads == 1);
}

#[test]
fn a_contradiction_makes_a_node_decode_before_or_after_it_holds_the_file() {
    let (mut fixture, file) = start_with_intact_file();
    fixture.receive_binding(&[1], WRONG);
    assert_eq!(count_decodings(&fixture.receive_binding(&[2, 3], CORRECT)), 1);
    assert!(!fixture.is_held() && fixture.core.get_counters().binding_conflicts == 1);
    let expected = StoredBinding { binding: create_binding(&[2, 3], CORRECT), is_decoded: true };
    assert_eq!(find_saved_binding(&fixture.finish_decoding(file, CORRECT)), Some(&expected));
    assert!(fixture.is_held());

    let (mut fixture, _) = start_with_bound_file();
    assert_eq!(count_decodings(&fixture.receive_binding(&[3], WRONG)), 1);
}

#[test]
fn two_nodes_outvote_the_summary_of_this_one() {
    let (mut fixture, file) = start_with_intact_file();
    fixture.run_for(Duration::from_secs(2));
    fixture.finish_decoding(file, WRONG);
    assert_eq!(find_saved_binding(&fixture.receive_binding(&[1], CORRECT)), None);
    let effects = fixture.receive_binding(&[2], CORRECT);
    assert_eq!(find_saved_binding(&effects).unwrap().binding, create_binding(&[1, 2], CORRECT));
}

#[test]
fn a_node_waits_while_the_write_runs_unless_it_is_an_intended_replica() {
    for is_replica in [false, true] {
        let mut fixture = Fixture::new(create_state(true, false), &[1, 2, 3]);
        fixture.receive_offer(is_replica.then(|| fixture.core.peers.get_own_key()));
        assert_eq!(fixture.core.should_decode_blob(&BLOB), is_replica);
        let (_, mut effects) = fixture.fetch_file();
        effects.extend(fixture.run_for(Duration::from_secs(10)));
        assert_eq!(count_decodings(&effects), usize::from(is_replica));
        assert_eq!(fixture.request_lease(), (ReplicaStatus::Decoding, usize::from(!is_replica)));
        // It serves the payload while its decoding runs.
        fixture.receive_binding(&[1, 2], CORRECT);
        assert!(fixture.is_held());
        assert_eq!(fixture.request_lease(), (ReplicaStatus::Decoding, 0));
    }
}

#[test]
fn an_unfinalized_fleet_decodes_at_once_and_sends_no_binding() {
    let mut fixture = Fixture::new(create_state(false, true), &[1, 2, 3]);
    let (file, effects) = fixture.fetch_file();
    assert_eq!(count_decodings(&effects), 1);
    let effects = fixture.finish_decoding(file, CORRECT);
    assert!(fixture.is_held() && list_sent_bindings(&effects).is_empty());
    assert_eq!(find_saved_binding(&effects), None);
}

#[test]
fn a_replica_and_a_handover_target_decode_a_bound_file_first() {
    let (mut fixture, file) = start_with_bound_file();
    assert_eq!(fixture.request_lease(), (ReplicaStatus::Decoding, 1));
    assert_eq!(fixture.request_lease(), (ReplicaStatus::Decoding, 0));
    assert!(list_sent_bindings(&fixture.finish_decoding(file, CORRECT)).is_empty());
    assert_eq!(fixture.request_lease(), (ReplicaStatus::Prepared, 0));

    let (mut fixture, file) = start_with_bound_file();
    assert_eq!([fixture.request_handover(), fixture.request_handover()], [(false, 1), (false, 0)]);
    fixture.finish_decoding(file, CORRECT);
    assert_eq!(fixture.request_handover(), (true, 0));
}

#[test]
fn a_bound_file_that_does_not_decode_to_its_payload_is_no_longer_held() {
    let (mut fixture, file) = start_with_bound_file();
    fixture.request_lease();
    fixture.run_event(Event::FileDecoded { file, result: Err(DecodeFailure::Malformed) });
    assert!(!fixture.is_held() && fixture.core.get_counters().binding_conflicts == 1);
    assert!(fixture.core.should_decode_blob(&BLOB));
}

#[test]
fn a_restart_repeats_no_decoding_and_forgets_no_missing_one() {
    let file = BlobFile { blob: BLOB, file_id: 5 };
    for is_decoded in [false, true] {
        let mut state = create_state(true, true);
        state.durable_files.push(file);
        state.decoded_file_ids.extend(is_decoded.then_some(file.file_id));
        let mut fixture = Fixture::new(state, &[1, 2, 3]);
        assert_eq!(fixture.request_handover(), (is_decoded, usize::from(!is_decoded)));
    }

    let mut fixture = Fixture::new(
        RestoredState { partial_files: vec![file], ..create_state(true, true) },
        &[1, 2, 3],
    );
    let mut effects = fixture.run_event(Event::FileScanned {
        file,
        valid_chunks: Some(ChunkSet::from([0])),
        has_io_error: false,
    });
    assert!(effects.iter().any(|it| matches!(it, Effect::LoadBinding { requester: None, .. })));
    let stored = StoredBinding { binding: create_binding(&[1, 2], CORRECT), is_decoded: false };
    effects.extend(fixture.run_event(Event::BindingLoaded { stored, requester: None }));
    assert!(fixture.is_held() && count_decodings(&effects) == 0);
}

#[test]
fn a_start_without_the_finalization_takes_files_for_decoded_only_if_the_fleet_lacks_it_too() {
    for is_finalized in [true, false] {
        let mut state = create_state(false, true);
        state.durable_files.push(BlobFile { blob: BLOB, file_id: 5 });
        let mut fixture = Fixture::start_node(state, &[1, 2, 3]);
        fixture.run_event(Event::RecordsStored(create_state(is_finalized, true).records));
        fixture.run_for(Duration::from_secs(10));
        assert!(fixture.core.is_caught_up() && fixture.core.is_finalized(6) == is_finalized);
        assert_eq!(fixture.request_handover(), (!is_finalized, usize::from(is_finalized)));
    }
}

#[test]
fn a_node_that_missed_the_flood_asks_a_holder_which_answers_from_its_disk() {
    let request = BindingRequest { blob: BLOB, known_hash: None };
    let (_, effects) = Fixture::new(create_state(true, true), &[1, 2, 3]).fetch_file();
    assert!(effects.iter().any(|effect| {
        matches!(effect, Effect::Send { link: LinkId(1), message } if *message == Message::BindingRequest(request.into()))
    }));

    let (mut fixture, _) = start_with_bound_file();
    fixture.run_for(Duration::from_secs(61));
    fixture.receive_message(3, Message::BindingRequest(request.into()));
    let effects = fixture.run_for(Duration::ZERO);
    let [Effect::LoadBinding { requester, .. }] = effects[..] else { panic!("{effects:?}") };
    let stored = StoredBinding { binding: create_binding(&[1, 2], CORRECT), is_decoded: false };
    let effects = fixture.run_event(Event::BindingLoaded { stored: stored.clone(), requester });
    assert_eq!(list_sent_bindings(&effects), [&stored.binding]);
}
