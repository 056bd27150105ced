//! Hashes of a canonical form.

use std::{io, ops::Range};

use mergemesh_merge::{AlignedBuffer, map_in_parallel};
use mergemesh_tensor::{
    ChunkSource,
    chunk::{combine_chunk_hashes, hash_chunk},
};
use mergemesh_types::{Hash, count_chunks, get_chunk_range};

use crate::parallel::resolve_thread_count;

/// The bounds of the consecutive chunks that one thread takes. The frame at the start of a run is
/// decoded twice, and threads that start one tensor together wait for its sample.
const RUN_LENGTHS: [usize; 2] = [8, 64];
/// Starting a thread and filling its buffers takes as long as hashing a few chunks.
const MIN_CHUNKS_PER_THREAD: usize = 16;

/// Returns the hash of each of `chunks`, and passes its index and bytes to `visit` while they are
/// cached. Each thread has its own state.
pub(crate) fn hash_chunks<S: Default, E: From<io::Error> + Send>(
    source: &dyn ChunkSource,
    chunks: Range<u32>,
    thread_count: usize,
    visit: impl Fn(&mut S, u32, &[u8]) -> Result<(), E> + Sync,
) -> Result<Vec<Hash>, E> {
    let (size, count) = (source.get_size(), chunks.len());
    let thread_count = resolve_thread_count(thread_count).min(count / MIN_CHUNKS_PER_THREAD).max(1);
    let run_length = (count / (4 * thread_count)).clamp(RUN_LENGTHS[0], RUN_LENGTHS[1]);
    let hash_run = |(buffer, state): &mut (AlignedBuffer, S), run_index: usize| {
        let hash_one_chunk = |index| {
            let range = get_chunk_range(size, index);
            let bytes = buffer.ensure_length((range.end - range.start) as usize);
            source.read_unverified(range.start, bytes)?;
            visit(state, index, bytes).map(|()| hash_chunk(size, index, bytes))
        };
        let indexes = chunks.clone().skip(run_index * run_length).take(run_length);
        indexes.map(hash_one_chunk).collect::<Result<Vec<_>, E>>()
    };
    let run_count = count.div_ceil(run_length);
    Ok(map_in_parallel(thread_count, run_count, Default::default, hash_run)?.concat())
}

/// Returns the hash of each chunk of `source`, computed on `thread_count` threads, or one for each core.
pub fn compute_chunk_hashes(
    source: &dyn ChunkSource,
    thread_count: usize,
) -> io::Result<Vec<Hash>> {
    hash_chunks(source, 0..count_chunks(source.get_size()), thread_count, |(), _, _| Ok(()))
}

/// Returns the BLAKE3 hash of `source`, computed on `thread_count` threads, or one for each core.
pub fn compute_payload_hash(source: &dyn ChunkSource, thread_count: usize) -> io::Result<Hash> {
    Ok(combine_chunk_hashes(&compute_chunk_hashes(source, thread_count)?))
}

/// Returns the hash of the first, the middle and the last chunk. Payloads that differ rarely share it.
pub fn compute_sample_hash(source: &dyn ChunkSource) -> io::Result<Hash> {
    let (count, mut buffer, mut sample) = (count_chunks(source.get_size()), Vec::new(), Vec::new());
    for index in [0, count / 2, count - 1] {
        sample.extend_from_slice(source.read_chunk(index, &mut buffer)?);
    }
    Ok(Hash::hash_bytes(&sample))
}
