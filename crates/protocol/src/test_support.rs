//! Inputs for the components' unit tests.

use std::time::Duration;

use mergemesh_crdt::{
    Add, Operation, PoolDefinition, Pools, Record, SlotKey, SlotName, Stage, split_batch,
};
use mergemesh_types::{
    BlobFile, BlobRef, CHUNK_SIZE, Hash, StoredBlob, Weight, derive_contribution_id,
};

use crate::{
    Effect, Identity, LinkId, Message, Now, Summary, blobs::Blobs, context::Context, peers::Peers,
    records::Records,
};

/// Nodes from this index on are in another region than node 0.
pub const FIRST_REMOTE_INDEX: u64 = 100;

pub fn create_identity(index: u64) -> Identity {
    let region = if index < FIRST_REMOTE_INDEX { "local" } else { "remote" };
    Identity {
        node_id: Hash::hash_bytes(&index.to_le_bytes()),
        address: index.to_string().into(),
        region: region.into(),
    }
}

pub fn create_context() -> Context {
    Context::new(0, Now::default())
}

pub fn advance_time(context: &mut Context, duration_ms: u64) {
    context.now += Duration::from_millis(duration_ms);
}

/// Returns the peers of node 0. Each of `indexes` has caught up, and has the link of that number.
pub fn create_peers(indexes: &[u64]) -> Peers {
    let (context, now) = (&mut create_context(), Duration::ZERO);
    let mut peers = Peers::new(&create_identity(0), Vec::new(), Vec::new(), Now::default());
    for &index in indexes {
        assert!(peers.open_link(context, LinkId(index), create_identity(index), None));
        peers.record_summary(
            LinkId(index),
            &Summary { is_caught_up: true, ..Summary::default() },
            now,
        );
    }
    peers
}

pub fn create_blobs() -> Blobs {
    Blobs::new(0, Duration::from_secs(3600))
}

pub fn take_effects(context: &mut Context) -> Vec<Effect> {
    std::iter::from_fn(|| context.poll_effect()).collect()
}

/// Drains the effects, and returns the messages among them with their link numbers.
pub fn take_messages(context: &mut Context) -> Vec<(u64, Message)> {
    let get_message = |effect| match effect {
        Effect::Send { link, message } => Some((link.0, message)),
        _ => None,
    };
    take_effects(context).into_iter().filter_map(get_message).collect()
}

/// Returns file `number` of a blob whose hash repeats that byte.
pub fn create_file(number: u8, chunk_count: u64) -> BlobFile {
    let blob = StoredBlob::for_payload(BlobRef {
        hash: Hash([number; 32]),
        size: chunk_count * CHUNK_SIZE as u64,
    });
    BlobFile { blob, file_id: number.into() }
}

pub fn create_payload(number: u8) -> BlobRef {
    create_file(number, 1).blob.get_payload()
}

/// Returns the id of a pool on `base`, and the record that creates it.
pub fn create_pool_record(base: BlobRef) -> (Hash, Record) {
    let definition = PoolDefinition { name: "p".into(), recipe: Vec::new(), base, generation: 0 };
    (definition.compute_pool_id(), Record::new(1, &Operation::CreatePool(definition)))
}

pub fn create_add_record(pool_id: Hash, payload: BlobRef) -> Record {
    let add =
        Add { pool_id, payload, revision: 0, weight: Weight::ONE, team: "t".into(), label: None };
    Record::new(2, &Operation::Add(add))
}

pub fn create_retraction_record(pool_id: Hash, payload: BlobRef) -> Record {
    let retraction =
        Operation::Retract { pool_id, payload_hash: payload.hash, revision: 0, team: "t".into() };
    Record::new(3, &retraction)
}

pub fn create_records(stored: &[Record]) -> Records {
    let mut records = Records::default();
    records.restore_records(stored);
    records
}

/// Drains the effects of `$context`, and asserts that they match the patterns in order.
macro_rules! assert_effects {
    ($context:expr, [$($pattern:pat),* $(,)?] $(if $guard:expr)?) => {{
        let effects = $crate::test_support::take_effects($context);
        assert!(matches!(effects[..], [$($pattern),*] $(if $guard)?), "{effects:?}");
    }};
}

/// Returns the records of one batch, in which each named slot selects its payload.
pub fn create_slot_records(
    pools: &Pools,
    pool_id: Hash,
    selections: &[(&str, BlobRef)],
) -> Vec<Record> {
    let set = &pools.get_pool(&pool_id).unwrap().contributions;
    let (mut operations, mut writes) = (Vec::new(), Vec::new());
    for &(name, payload) in selections {
        let slot = SlotKey { team: "t".into(), name: SlotName::Named(name.into()) };
        let add = Add {
            pool_id,
            payload,
            revision: 0,
            weight: Weight::ONE,
            team: "t".into(),
            label: None,
        };
        operations.push(Operation::Stage(Stage { add, slot: slot.name.clone() }));
        writes.push(set.create_major_write(
            slot,
            derive_contribution_id(&payload.hash, 0),
            Weight::ONE,
        ));
    }
    operations.extend(
        split_batch(pool_id, Hash::default(), writes).into_iter().map(Operation::WriteSlots),
    );
    operations.iter().map(|operation| Record::new(5, operation)).collect()
}
