//! Feeds malformed and arbitrary messages and records to a live fleet of three nodes.
//!
//! Peers are trusted, so such messages may break any promise. But no node may panic or stall:
//! afterwards, each must still publish a new pool and a push to it.

mod generator;

use std::time::Duration;

use arbitrary::Unstructured;
use mergemesh_crdt::{Operation, Record};
use mergemesh_protocol::{ChunkSet, Event, Message};
use mergemesh_types::{BlobRef, CHUNK_SIZE, Hash, Weight};
use rand::RngExt;

use self::generator::{Dictionary, generate_value};
use crate::{
    Check, Scenario, Trace, Violation,
    disk::Name,
    workload::Push,
    world::{START_UNIX_MS, World},
};

const MAX_STEP_COUNT: usize = 200;
const PAYLOAD_SIZE: u64 = 5 * CHUNK_SIZE as u64;
const DISK_CAPACITY: u64 = 1 << 30;
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

/// Interprets `bytes` as a sequence of steps, and returns how many messages were delivered.
pub fn fuzz_messages(bytes: &[u8], trace: Option<Trace>) -> Result<usize, Violation> {
    let scenario = Scenario {
        region_count: 2,
        merge_time: Duration::from_millis(20),
        ..Scenario::create_scale_test(0, 3)
    };
    let mut world = World::new(scenario, trace);
    world.oracle.captured_messages = Some(Vec::new());
    world.catch_panic(|world| world.run_fuzz_steps(&mut Unstructured::new(bytes)))
}

fn mutate_bytes(input: &mut Unstructured, bytes: &mut Vec<u8>) -> arbitrary::Result<()> {
    for _ in 0..input.int_in_range(0..=3)? {
        let offset = input.int_in_range(0..=bytes.len())?;
        let (removed_size, inserted_size) =
            *input.choose(&[(1, 1), (1, 1), (1, 1), (0, 1), (1, 0), (1, 9), (999, 0)])?;
        let removed = offset..bytes.len().min(offset + removed_size);
        bytes.splice(removed, input.bytes(inserted_size)?.iter().copied());
    }
    Ok(())
}

impl World {
    fn run_fuzz_steps(&mut self, input: &mut Unstructured) -> Result<usize, Violation> {
        for node in self.list_nodes() {
            self.hosts[node].disk.capacity = DISK_CAPACITY;
            self.start_process(node);
        }
        self.wait_until(Check::Convergence, RECOVERY_TIMEOUT, Self::check_readiness)?;
        let pool_id = self.create_pool_everywhere("fuzzed")?;
        self.push_payload(0, pool_id);
        self.advance_time(Duration::from_millis(500))?;
        let mut message_count = 0;
        for _ in 0..MAX_STEP_COUNT {
            let Ok([node, link_index, kind, delay]) =
                input.bytes(4).map(|bytes| [0, 1, 2, 3].map(|index| usize::from(bytes[index])))
            else {
                break;
            };
            let node = node % self.hosts.len();
            let message = match kind % 16 {
                0 => {
                    self.push_payload(node, pool_id);
                    None
                }
                1..6 => self.mutate_message(input).ok().flatten(),
                6..9 => generate_record(input, &self.collect_dictionary())
                    .map(|record| Message::Records(vec![record])),
                _ => self.generate_message(input),
            };
            let links = self.get_process(node).map(|process| &process.links);
            let link =
                links.and_then(|links| links.keys().nth(link_index % links.len().max(1)).copied());
            if let Some((link, message)) = link.zip(message) {
                message_count += 1;
                self.deliver_event(node, Event::Message { link, message });
            }
            self.advance_time(Duration::from_micros(
                [0, 0, 0, 300, 300, 5000, 40_000, 700_000][delay % 8],
            ))?;
        }
        self.check_recovery().map(|()| message_count)
    }

    fn push_payload(&mut self, node: usize, pool_id: Hash) -> Hash {
        let payload = BlobRef { hash: Hash(self.rng.random()), size: PAYLOAD_SIZE };
        let push = Push { pool_id, payload, revision: 0, weight: Weight::ONE, team: 0 };
        self.send_request(node, push.create_request(Some(0)), u32::MAX);
        payload.hash
    }

    fn check_recovery(&mut self) -> Result<(), Violation> {
        self.hosts
            .iter_mut()
            .for_each(|host| host.disk.capacity = host.disk.get_used_size() + DISK_CAPACITY);
        let pool_id = self.create_pool_everywhere("final")?;
        self.push_payload(1, pool_id);
        self.wait_until(Check::NoStall, RECOVERY_TIMEOUT, |world| {
            world.check_pool_served(pool_id, 1)
        })
        .map(drop)
    }

    /// Returns a message that a node has sent, with a few bytes changed, if it still decodes.
    fn mutate_message(&self, input: &mut Unstructured) -> arbitrary::Result<Option<Message>> {
        let captured = self.oracle.captured_messages.as_deref().unwrap_or_default();
        // Recent messages concern the writes and transfers in progress.
        let start = if input.arbitrary()? { 0 } else { captured.len().saturating_sub(32) };
        let mut bytes = Vec::new();
        input.choose(&captured[start..])?.encode(&mut bytes);
        mutate_bytes(input, &mut bytes)?;
        Ok(Message::decode(&bytes).ok())
    }

    fn generate_message(&self, input: &mut Unstructured) -> Option<Message> {
        let mut dictionary = self.collect_dictionary();
        let record = generate_record(input, &dictionary);
        dictionary.byte_strings.extend(record.map(|record| record.as_bytes().to_vec()));
        let mut chunks: ChunkSet =
            input.arbitrary::<[u8; 3]>().ok()?.map(|index| u32::from(index % 8)).into();
        if input.ratio(1, 4).ok()? {
            let start = input.arbitrary::<u32>().ok()? >> input.int_in_range(0..=31).ok()?;
            chunks.insert_range(start..=start.saturating_add(1 << 20));
        }
        let mut encoded_chunks = Vec::new();
        chunks.serialize_into(&mut encoded_chunks).ok()?;
        dictionary.byte_strings.extend([encoded_chunks.clone(), encoded_chunks]);
        let mut mutated = input.choose(&dictionary.byte_strings).ok()?.clone();
        mutate_bytes(input, &mut mutated).ok()?;
        dictionary.byte_strings.push(mutated);
        generate_value(input, &dictionary)
    }

    fn collect_dictionary(&self) -> Dictionary {
        let host = &self.hosts[0];
        let mut dictionary = Dictionary {
            hashes: vec![Hash::default(), Hash([1; 32]), Hash([0xff; 32]), host.disk.node_id],
            numbers: vec![PAYLOAD_SIZE, PAYLOAD_SIZE, 1000, START_UNIX_MS],
            strings: [
                "", "node0", "node1", "node2", "node9", "region0", "region1", "fuzzed", "team0",
            ]
            .map(String::from)
            .into(),
            byte_strings: vec![Vec::new()],
        };
        let pools = host.disk.log.ledger.iter_pools().take(4);
        dictionary.hashes.extend(pools.flat_map(|(pool_id, _)| [pool_id; 3]));
        dictionary.hashes.extend(host.disk.files.values().take(8).filter_map(
            |file| match file.name {
                Name::Partial(hash) | Name::Final(hash) => Some(hash),
                Name::Upload => file.content_hash,
            },
        ));
        for message in self.oracle.captured_messages.iter().flatten().rev().take(48) {
            match message {
                Message::Offer(offer) => dictionary.hashes.push(offer.key.0),
                Message::Prepare { write_id: number, .. }
                | Message::Probe { number }
                | Message::Query { query_id: number, .. } => dictionary.numbers.push(*number),
                Message::SyncRequest { step, query: bytes, .. }
                | Message::SyncResponse { step, answer: bytes, .. } => {
                    dictionary.numbers.push(*step);
                    dictionary.byte_strings.push(bytes.clone());
                }
                _ => {}
            }
        }
        dictionary
    }
}

fn generate_record(input: &mut Unstructured, dictionary: &Dictionary) -> Option<Record> {
    let (timestamp_ms, operation) = generate_value::<(u64, Operation)>(input, dictionary)?;
    Some(Record::new(timestamp_ms, &operation))
}
