//! One parallel pass over the chunks of a canonical form.

use std::io;

use mergemesh_merge::AlignedBuffer;
use mergemesh_tensor::{ChunkSource, chunk::hash_chunk};
use mergemesh_types::{Hash, count_chunks, get_chunk_range};

use crate::parallel::map_in_order;

/// The consecutive chunks that one thread takes. Only the frame at the start of such a run is
/// decoded twice, which is under 2% of it.
const RUN_LENGTH: u32 = 16;

/// Returns the hash of each chunk, and passes its index and bytes to `visit` while they are cached.
pub(crate) fn hash_chunks<E: From<io::Error> + Send>(
    source: &dyn ChunkSource,
    thread_count: usize,
    visit: impl Fn(u32, &[u8]) -> Result<(), E> + Sync,
) -> Result<Vec<Hash>, E> {
    let (size, mut hashes) = (source.get_size(), Vec::new());
    let chunk_count = count_chunks(size);
    let hash_run = |buffer: &mut AlignedBuffer, run_index: usize| {
        let start = run_index as u32 * RUN_LENGTH;
        let hash_one_chunk = |index| {
            let range = get_chunk_range(size, index);
            let bytes = buffer.ensure_length((range.end - range.start) as usize);
            source.read_unverified(range.start, bytes)?;
            visit(index, bytes).map(|()| hash_chunk(size, index, bytes))
        };
        (start..chunk_count.min(start + RUN_LENGTH))
            .map(hash_one_chunk)
            .collect::<Result<Vec<_>, E>>()
    };
    map_in_order(thread_count, chunk_count.div_ceil(RUN_LENGTH) as usize, hash_run, |run| {
        hashes.extend(run);
        Ok(())
    })?;
    Ok(hashes)
}
