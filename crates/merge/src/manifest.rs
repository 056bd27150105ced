use mergemesh_types::{Contribution, Hash};
use serde::{Deserialize, Serialize};

use crate::Recipe;

/// Describes one version completely. Saved as JSON, it is the lockfile.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub set_digest: Hash,
    pub model_hash: Hash,
    pub recipe: Recipe,
    /// Sorted by contribution id.
    pub contributions: Vec<Contribution>,
}

/// Returns the digest of a set. `contributions` have distinct ids and may be in any order; sorted
/// input takes linear time.
pub fn compute_set_digest(recipe_hash: &Hash, contributions: &[Contribution]) -> Hash {
    let mut entries: Vec<[u8; 36]> = contributions
        .iter()
        .map(|contribution| {
            let mut entry = [0; 36];
            entry[..32].copy_from_slice(&contribution.contribution_id.0);
            entry[32..].copy_from_slice(&contribution.weight.to_f32().to_le_bytes());
            entry
        })
        .collect();
    entries.sort_unstable();
    Hash::hash_parts(&[b"mergemesh set v1\0", &recipe_hash.0, entries.as_flattened()])
}
