//! A purge has observed a write if its entry node had the record, whatever later records make of it.

use mergemesh_crdt::{ChannelSet, PinnedVersion, Promotion, RetractionDetails};

use super::*;

const POOL_ID: Hash = Hash([1; 32]);
const BLOB: BlobRef = BlobRef { hash: Hash([2; 32]), size: 100 };

fn create_ledger(records: &[&Record]) -> Ledger {
    let mut ledger = Ledger::default();
    records.iter().for_each(|record| _ = ledger.apply_record(record));
    ledger
}

#[test]
fn a_purge_observes_a_spared_push_only_by_its_own_add() {
    let [first, second] = ["a", "b"].map(|team| {
        let (weight, team) = (Weight::ONE, team.to_owned());
        let add = Add { pool_id: POOL_ID, payload: BLOB, revision: 0, weight, team, label: None };
        Record::new(0, &Operation::Add(add))
    });
    let (payload_hash, team) = (BLOB.hash, "a".to_owned());
    let operation = Operation::Retract { pool_id: POOL_ID, payload_hash, revision: 0, team };
    let details = RetractionDetails::from_adds([&first].into_iter());
    let ledger = create_ledger(&[&first, &second, &Record::with_details(1, &operation, details)]);
    assert!(ledger.are_spared_pushes_in(&[create_ledger(&[&second])], POOL_ID, payload_hash));
    assert!(!ledger.are_spared_pushes_in(&[create_ledger(&[&first])], POOL_ID, payload_hash));
}

#[test]
fn a_purge_observes_a_spared_pin_only_by_its_own_record() {
    let (name, set_digest) = ("pin", BLOB.hash);
    let [first, second] = ["a", "b"].map(|team| {
        let (name, team, model, manifest) = (name.to_owned(), team.to_owned(), BLOB, BLOB);
        let pin = Pin { pool_id: POOL_ID, name, set_digest, revision: 0, model, manifest, team };
        Record::new(0, &Operation::Pin(pin))
    });
    let unpin = Operation::Unpin { pool_id: POOL_ID, name: name.into(), set_digest, revision: 0 };
    let ledger = create_ledger(&[&first, &second, &Record::with_details(1, &unpin, vec!["a"])]);
    let spared = PinTag::new(POOL_ID, name, set_digest, 1);
    assert!(ledger.pins.is_live_in(&create_ledger(&[&second]).pins, spared));
    assert!(!ledger.pins.is_live_in(&create_ledger(&[&first]).pins, spared));
}

#[test]
fn a_later_attempt_of_a_promotion_unpins_the_loser_that_it_resolves() {
    let [loser, winner] = [(1, 3), (2, 4)].map(|(sequence, byte)| {
        let version = PinnedVersion { set_digest: Hash([byte; 32]), model: BLOB, manifest: BLOB };
        let mut promotion =
            ChannelSet::default().create_promotion(POOL_ID, "c", "t", BLOB.hash, version);
        promotion.current.sequence = sequence;
        promotion
    });
    let attempt = Promotion { resolved_heads: vec![loser.compute_order().id], ..winner.clone() };
    let mut channel = channels::ChannelLedger::default();
    for (time_ms, promotion, pinned_count) in [(0, loser, 1), (1, winner, 2), (2, attempt, 1)] {
        channel.apply_promotion((time_ms, Hash::default()), promotion);
        assert_eq!(channel.iter_pinned().count(), pinned_count);
    }
}
