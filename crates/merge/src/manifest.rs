use mergemesh_types::{Contribution, ContributionSet, Hash};
use serde::{Deserialize, Serialize};

use crate::Recipe;

/// BLAKE3 fills its SIMD lanes only with aligned inputs of at least 16 KiB.
const HASH_BLOCK_SIZE: usize = 32 << 10;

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
    let (mut hasher, mut buffer) =
        (blake3::Hasher::new(), Vec::with_capacity(HASH_BLOCK_SIZE + 36));
    buffer.extend_from_slice(b"mergemesh set v1\0");
    buffer.extend_from_slice(&recipe_hash.0);
    contributions.iter().for_each(|contribution| {
        buffer.extend_from_slice(&contribution.contribution_id.0);
        buffer.extend_from_slice(&contribution.weight.to_f32().to_le_bytes());
        if buffer.len() >= HASH_BLOCK_SIZE {
            hasher.update(&buffer[..HASH_BLOCK_SIZE]);
            buffer.drain(..HASH_BLOCK_SIZE);
        }
    });
    hasher.update(&buffer).finalize().into()
}
