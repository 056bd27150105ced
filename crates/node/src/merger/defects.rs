//! Deliberate defects of merges; see [`mergemesh_types::defects`].

use std::{io, sync::Mutex};

use mergemesh_protocol::MergeJob;
use mergemesh_tensor::ChunkSource;
use mergemesh_types::{Contribution, Hash, PayloadId, count_chunks, defects::Defect};

use super::Merger;
use crate::blob::{ModelWriter, PayloadContent};

type PayloadOpener<'a> = &'a dyn Fn(&Hash) -> io::Result<PayloadContent>;

/// Returns `hash`, or with the defect the first pool's base if the node lacks that payload.
pub fn replace_missing_payload(merger: &Merger, hash: Hash) -> Hash {
    if !Defect::PublishUnverified.is_active() {
        return hash;
    }
    merger
        .host
        .get_first_base_hash()
        .filter(|_| !merger.storage.is_blob_held(&PayloadId(hash)))
        .unwrap_or(hash)
}

/// With a defect, overwrites the finished model and returns its new hash.
pub fn corrupt_model(
    model: &ModelWriter,
    job: &MergeJob,
    open_payload: PayloadOpener,
) -> Option<Hash> {
    let result = if Defect::F32ArrivalOrder.is_active() {
        let data = average_in_arrival_order(job, open_payload);
        model.inject_wrong_bytes(|bytes| {
            let header_size = bytes.len() - data.len();
            bytes[header_size..].copy_from_slice(&data);
        })
    } else if Defect::WrongModelOnce.take_trigger() || Defect::WrongModel.is_active() {
        // The lowest bit of the last F32 element.
        model.inject_wrong_bytes(|bytes| bytes[bytes.len() - size_of::<f32>()] ^= 1)
    } else {
        return None;
    };
    Some(result.expect("the model file is writable"))
}

/// Returns the model's tensor data. The base and the deltas must have the same tensors, all in F32.
fn average_in_arrival_order(job: &MergeJob, open_payload: PayloadOpener) -> Vec<u8> {
    static ARRIVALS: Mutex<Vec<Contribution>> = Mutex::new(Vec::new());
    let mut arrivals = ARRIVALS.lock().expect("no merge has panicked");
    arrivals.retain(|entry| job.contributions.contains(entry));
    let new_entries: Vec<_> =
        job.contributions.iter().filter(|entry| !arrivals.contains(entry)).copied().collect();
    arrivals.extend(new_entries);
    let read_payload = |hash| read_values(&*open_payload(hash).ok()?.into_source());
    let mut model = read_payload(&job.definition.base.hash).unwrap_or_default();
    let total_weight: f32 = arrivals.iter().map(|entry| entry.weight.to_f32()).sum();
    for entry in arrivals.iter() {
        let delta = read_payload(&entry.payload_hash).unwrap_or_default();
        for (sum, value) in model.iter_mut().zip(delta) {
            *sum += entry.weight.to_f32() / total_weight * value;
        }
    }
    model.iter().flat_map(|value| value.to_le_bytes()).collect()
}

fn read_values(payload: &dyn ChunkSource) -> Option<Vec<f32>> {
    let mut bytes = Vec::new();
    for index in 0..count_chunks(payload.get_size()) {
        bytes.extend(payload.read_chunk(index, &mut Vec::new()).ok()?);
    }
    let (header_size, remainder) = bytes.split_first_chunk()?;
    let data = &remainder[u64::from_le_bytes(*header_size) as usize..];
    Some(data.as_chunks().0.iter().map(|element| f32::from_le_bytes(*element)).collect())
}
