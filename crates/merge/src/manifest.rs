use mergemesh_types::{Contribution, ContributionSet, Hash};
use serde::{Deserialize, Serialize};

use crate::Recipe;

/// BLAKE3 fills its SIMD lanes only with aligned inputs of at least 16 KiB.
const HASH_BLOCK_SIZE: usize = 32 << 10;
/// An id and a weight.
const ENTRY_SIZE: usize = 36;

/// Describes one version completely. Saved as JSON, it is the lockfile.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub set_digest: Hash,
    pub model_hash: Hash,
    pub recipe: Recipe,
    /// Sorted by contribution id.
    pub contributions: Vec<Contribution>,
}

/// Returns the digest of `contributions`, which have distinct ids and may be in any order.
pub fn compute_set_digest(recipe_hash: &Hash, contributions: &[Contribution]) -> Hash {
    hash_set(recipe_hash, &contributions.iter().copied().collect())
}

/// Returns the set digest.
pub fn hash_set(recipe_hash: &Hash, contributions: &ContributionSet) -> Hash {
    let prefix = [b"mergemesh set v1\0", &recipe_hash.0[..]].concat();
    let (mut hasher, mut length) = (blake3::Hasher::new(), prefix.len());
    let mut buffer = [0; HASH_BLOCK_SIZE + ENTRY_SIZE];
    buffer[..length].copy_from_slice(&prefix);
    contributions.iter().for_each(|contribution| {
        let entry = &mut buffer[length..][..ENTRY_SIZE];
        entry.as_chunks_mut().0[0] = contribution.contribution_id.0;
        entry[size_of::<Hash>()..].as_chunks_mut().0[0] =
            contribution.weight.to_f32().to_le_bytes();
        length += ENTRY_SIZE;
        if length >= HASH_BLOCK_SIZE {
            hasher.update(&buffer[..HASH_BLOCK_SIZE]);
            buffer.copy_within(HASH_BLOCK_SIZE.., 0);
            length -= HASH_BLOCK_SIZE;
        }
    });
    hasher.update(&buffer[..length]).finalize().into()
}

#[cfg(test)]
mod tests {
    use mergemesh_types::Weight;

    use super::*;

    #[test]
    fn hashing_in_blocks_gives_the_hash_of_the_whole_list() {
        let create_contribution = |index: u32| {
            let id = Hash::hash_bytes(&index.to_le_bytes());
            Contribution { contribution_id: id, payload_hash: id, weight: Weight::MIN }
        };
        for count in [0, 908, 909, 910, 5000] {
            let set: ContributionSet = (0..count).map(create_contribution).collect();
            let mut bytes = [&b"mergemesh set v1\0"[..], &[7; 32]].concat();
            for entry in set.iter() {
                bytes.extend(entry.contribution_id.0);
                bytes.extend(entry.weight.to_f32().to_le_bytes());
            }
            assert_eq!(hash_set(&Hash([7; 32]), &set), Hash::hash_bytes(&bytes), "count {count}");
        }
    }
}
