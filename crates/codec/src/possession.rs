//! Proves that a reader has every byte of a model. Its public hash proves nothing.

use std::io;

use mergemesh_merge::map_in_parallel;
use mergemesh_tensor::{ChunkSource, chunk::read_whole_chunk};
use mergemesh_types::{Hash, count_chunks};

use crate::parallel::resolve_thread_count;

pub fn prove_chunk(nonce: &Hash, chunk: &[u8]) -> Hash {
    blake3::keyed_hash(&nonce.0, chunk).into()
}

pub fn combine_chunk_proofs(proofs: &[Hash]) -> Hash {
    Hash::hash_bytes(&Vec::from_iter(proofs.iter().flat_map(|proof| proof.0)))
}

/// A `thread_count` of 0 is one for each core.
pub fn prove_possession(
    model: &dyn ChunkSource,
    nonce: &Hash,
    thread_count: usize,
) -> io::Result<Hash> {
    let prove_next = |buffer: &mut Vec<u8>, index| {
        read_whole_chunk(model, index as u32, buffer).map(|chunk| prove_chunk(nonce, chunk))
    };
    let (thread_count, chunk_count) =
        (resolve_thread_count(thread_count), count_chunks(model.get_size()) as usize);
    Ok(combine_chunk_proofs(&map_in_parallel(thread_count, chunk_count, Vec::new, prove_next)?))
}
