//! Version 1 of the [negentropy protocol](https://github.com/hoytech/negentropy), on a [`RecordSet`].
//!
//! A message divides the sort keys into ranges, each with its fingerprint or its ids. The `negentropy`
//! crate, which the previous release uses, reads every id of a range for its fingerprint, and its storage
//! trait cannot override that. The set has those sums in blocks. A test compares the messages of both.

use std::{collections::BTreeSet, ops::Range};

use mergemesh_crdt::{RecordSet, SortKey};
use mergemesh_types::Hash;

use super::tuning::FRAME_SIZE_LIMIT;

const VERSION: u8 = 0x61;
const SKIP_MODE: u8 = 0;
const FINGERPRINT_MODE: u8 = 1;
const ID_LIST_MODE: u8 = 2;
const FINGERPRINT_SIZE: usize = 16;
/// A range that differs is split into this many, unless each would have fewer than 2 records.
const BUCKET_COUNT: usize = 16;
/// Leaves room for the range that ends a truncated message.
const MAX_RANGES_SIZE: usize = FRAME_SIZE_LIMIT - 200;

/// The exclusive end of a range. A message omits the zeros after `id_size` bytes of the id.
#[derive(Clone, Copy, Default)]
struct RangeEnd {
    key: SortKey,
    id_size: usize,
}

const LAST_END: RangeEnd = RangeEnd { key: (u64::MAX, Hash([0; 32])), id_size: 0 };

impl RangeEnd {
    /// Returns the shortest end above `lower` that is not above `upper`.
    fn between_keys(lower: SortKey, upper: SortKey) -> Self {
        let common_size = lower.1.0.iter().zip(upper.1.0).take_while(|it| *it.0 == it.1).count();
        Self { key: upper, id_size: if lower.0 == upper.0 { common_size + 1 } else { 0 } }
    }
}

/// Appends base-128 digits, the most significant first.
fn write_varint(bytes: &mut Vec<u8>, value: u64) {
    let shifts = (0..=value.max(1).ilog2() / 7).rev().map(|index| 7 * index);
    bytes.extend(shifts.map(|shift| (value >> shift) as u8 & 0x7f | u8::from(shift > 0) << 7));
}

fn compute_fingerprint(set: &RecordSet, positions: Range<usize>) -> [u8; FINGERPRINT_SIZE] {
    let mut input = set.compute_id_sum(positions.clone()).0.to_vec();
    write_varint(&mut input, positions.len() as u64);
    let digest = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, &input);
    *digest.as_ref().first_chunk().expect("SHA-256 has 32 bytes")
}

struct Reader<'a> {
    bytes: &'a [u8],
    timestamp_ms: u64,
}

impl<'a> Reader<'a> {
    fn read_bytes(&mut self, size: usize) -> Option<&'a [u8]> {
        self.bytes.split_off(..size)
    }

    fn read_varint(&mut self) -> Option<u64> {
        let digits = self.read_bytes(self.bytes.iter().position(|byte| *byte < 0x80)? + 1)?;
        Some(digits.iter().fold(0, |value, digit| value << 7 | u64::from(digit & 0x7f)))
    }

    fn read_end(&mut self) -> Option<RangeEnd> {
        self.timestamp_ms = self.timestamp_ms.saturating_add(self.read_varint()?.wrapping_sub(1));
        let (mut id, id_size) = (Hash::default(), self.read_varint()? as usize);
        id.0.get_mut(..id_size)?.copy_from_slice(self.read_bytes(id_size)?);
        Some(RangeEnd { key: (self.timestamp_ms, id), id_size })
    }

    fn read_ids(&mut self) -> Option<impl Iterator<Item = Hash>> {
        let size = (self.read_varint()? as usize).checked_mul(size_of::<Hash>())?;
        Some(self.read_bytes(size)?.as_chunks().0.iter().copied().map(Hash))
    }
}

struct Writer<'a> {
    set: &'a RecordSet,
    bytes: Vec<u8>,
    timestamp_ms: u64,
}

impl<'a> Writer<'a> {
    fn new(set: &'a RecordSet) -> Self {
        Self { set, bytes: vec![VERSION], timestamp_ms: 0 }
    }

    fn write_header(&mut self, RangeEnd { key: (timestamp_ms, id), id_size }: RangeEnd, mode: u8) {
        let offset = timestamp_ms.saturating_sub(self.timestamp_ms);
        write_varint(&mut self.bytes, if timestamp_ms == u64::MAX { 0 } else { offset + 1 });
        self.timestamp_ms = timestamp_ms;
        write_varint(&mut self.bytes, id_size as u64);
        self.bytes.extend(&id.0[..id_size]);
        self.bytes.push(mode);
    }

    fn write_fingerprint(&mut self, positions: Range<usize>, end: RangeEnd) {
        self.write_header(end, FINGERPRINT_MODE);
        self.bytes.extend(compute_fingerprint(self.set, positions));
    }

    fn write_ids(&mut self, positions: Range<usize>, end: RangeEnd) {
        self.write_header(end, ID_LIST_MODE);
        write_varint(&mut self.bytes, positions.len() as u64);
        self.bytes.extend(self.set.iter_sort_keys(positions).flat_map(|(_, id)| id.0));
    }

    fn read_key(&self, position: usize) -> SortKey {
        self.set.iter_sort_keys(position..position + 1).next().expect("the range has one position")
    }

    fn write_split_range(&mut self, positions: Range<usize>, end: RangeEnd) {
        let count = positions.len();
        if count < 2 * BUCKET_COUNT {
            return self.write_ids(positions, end);
        }
        let get_start = |index: usize| {
            positions.start + index * (count / BUCKET_COUNT) + index.min(count % BUCKET_COUNT)
        };
        for index in 1..BUCKET_COUNT {
            let next = get_start(index);
            let end = RangeEnd::between_keys(self.read_key(next - 1), self.read_key(next));
            self.write_fingerprint(get_start(index - 1)..next, end);
        }
        self.write_fingerprint(get_start(BUCKET_COUNT - 1)..positions.end, end);
    }
}

/// Returns the next message, or `None` if `message` is malformed. Only the initiator has `missing_ids`.
fn reconcile_ranges(
    set: &RecordSet,
    message: &[u8],
    mut missing_ids: Option<&mut BTreeSet<Hash>>,
) -> Option<Vec<u8>> {
    let mut reader = Reader { bytes: message.strip_prefix(&[VERSION])?, timestamp_ms: 0 };
    let mut writer = Writer::new(set);
    // The output covers the positions before `written_count`. Ranges that agree are merged into one.
    let (mut start, mut written_count, mut skipped_end) = (0, 0, None);
    while !reader.bytes.is_empty() {
        let (end, mode) = (reader.read_end()?, reader.read_bytes(1)?[0]);
        let mut positions = start..set.find_position(&end.key).max(start);
        start = positions.end;
        let needs_answer = match (mode, &mut missing_ids) {
            (SKIP_MODE, _) => false,
            (FINGERPRINT_MODE, _) => {
                reader.read_bytes(FINGERPRINT_SIZE)? != compute_fingerprint(set, positions.clone())
            }
            (ID_LIST_MODE, Some(missing_ids)) => {
                missing_ids.extend(reader.read_ids()?.filter(|id| !set.has_record(id)));
                false
            }
            (ID_LIST_MODE, None) => reader.read_ids().map(|_| true)?,
            _ => return None,
        };
        if !needs_answer {
            skipped_end = Some(end);
            continue;
        }
        let previous_size = writer.bytes.len();
        skipped_end.take().into_iter().for_each(|end| writer.write_header(end, SKIP_MODE));
        if mode == ID_LIST_MODE {
            let max_count = (MAX_RANGES_SIZE - previous_size) / size_of::<Hash>() + 1;
            let mut end = end;
            if positions.len() > max_count {
                positions.end = positions.start + max_count;
                end = RangeEnd { key: writer.read_key(positions.end), id_size: size_of::<Hash>() };
            }
            written_count = positions.end;
            writer.write_ids(positions, end);
        } else {
            writer.write_split_range(positions, end);
        }
        if writer.bytes.len() > MAX_RANGES_SIZE {
            if mode != ID_LIST_MODE {
                writer.bytes.truncate(previous_size);
            }
            writer.write_fingerprint(written_count..set.get_count(), LAST_END);
            break;
        }
        written_count = start;
    }
    Some(writer.bytes)
}

pub(super) fn create_first_query(set: &RecordSet) -> Vec<u8> {
    let mut writer = Writer::new(set);
    writer.write_split_range(0..set.get_count(), LAST_END);
    writer.bytes
}

/// Returns `None` if `query` is malformed.
pub(super) fn answer_query(set: &RecordSet, query: &[u8]) -> Option<Vec<u8>> {
    reconcile_ranges(set, query, None)
}

/// Returns the next query, which is empty once all differences are known, and the ids that `set`
/// lacks. Returns `None` if `answer` is malformed.
pub(super) fn read_answer(set: &RecordSet, answer: &[u8]) -> Option<(Vec<u8>, BTreeSet<Hash>)> {
    let mut missing_ids = BTreeSet::new();
    let query = reconcile_ranges(set, answer, Some(&mut missing_ids))?;
    Some((if query == [VERSION] { Vec::new() } else { query }, missing_ids))
}

#[cfg(test)]
mod tests {
    use mergemesh_crdt::{Operation, Record};
    use negentropy::{Id, Negentropy, NegentropyStorageVector};
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    fn create_reference(set: &RecordSet) -> Negentropy<'static, NegentropyStorageVector> {
        let mut storage = NegentropyStorageVector::new();
        for (timestamp_ms, id) in set.iter_sort_keys(0..set.get_count()) {
            storage.insert(timestamp_ms, Id::from_byte_array(id.0)).unwrap();
        }
        storage.seal().unwrap();
        Negentropy::owned(storage, FRAME_SIZE_LIMIT as u64).unwrap()
    }

    /// Each set has each record with its probability.
    fn create_sets(seed: u64, record_count: u32, probabilities: [f64; 2]) -> [RecordSet; 2] {
        let (mut rng, mut sets) = (StdRng::seed_from_u64(seed), <[RecordSet; 2]>::default());
        for _ in 0..record_count {
            let operation = Operation::PurgePool { pool_id: Hash(rng.random()) };
            let record = Record::new(rng.random_range(0..3000) << (seed % 2 * 30), &operation);
            for (set, probability) in sets.iter_mut().zip(probabilities) {
                rng.random_bool(probability).then(|| set.insert(&record));
            }
        }
        sets
    }

    #[test]
    fn writes_the_messages_of_the_negentropy_crate() {
        let probabilities =
            [[1.0, 1.0], [0.0, 1.0], [1.0, 0.0], [0.999, 0.999], [0.8, 0.8], [0.01, 1.0]];
        let cases =
            [0, 31, 33, 700, 20_000].into_iter().flat_map(|it| probabilities.map(|p| (it, p)));
        for (seed, (record_count, probabilities)) in (0..).zip(cases) {
            let [own, other] = create_sets(seed, record_count, probabilities);
            let (mut initiator, mut responder) = (create_reference(&own), create_reference(&other));
            let (mut query, mut found_ids) = (create_first_query(&own), BTreeSet::new());
            assert_eq!(query, initiator.initiate().unwrap());
            while !query.is_empty() {
                let answer = answer_query(&other, &query).unwrap();
                assert!(answer == responder.reconcile(&query).unwrap(), "seed {seed}");
                let expected =
                    initiator.reconcile_with_ids(&answer, &mut Vec::new(), &mut Vec::new());
                let (next_query, missing_ids) = read_answer(&own, &answer).unwrap();
                assert!(next_query == expected.unwrap().unwrap_or_default(), "seed {seed}");
                found_ids.extend(missing_ids);
                query = next_query;
            }
            let other_ids = other.iter().map(|record| *record.get_id());
            assert_eq!(found_ids, other_ids.filter(|id| !own.has_record(id)).collect());
        }
    }

    #[test]
    fn a_damaged_message_causes_no_panic() {
        let [own, other] = create_sets(1, 300, [0.9, 0.9]);
        let query = create_first_query(&own);
        assert_eq!(answer_query(&other, &query[..query.len() - 1]), None);
        for message in [answer_query(&other, &query).unwrap(), query] {
            for (index, byte) in (0..300).flat_map(|index| [0, 2, 0xff].map(|byte| (index, byte))) {
                let mut damaged = message.clone();
                damaged[index] = byte;
                assert_eq!(
                    answer_query(&other, &damaged).is_some(),
                    read_answer(&own, &damaged).is_some()
                );
            }
        }
    }
}
