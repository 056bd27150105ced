use std::collections::BTreeMap;

use mergemesh_types::{Hash, Policy};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{FileEntry, PoolAddress, RecipeParameters};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CreationParameters {
    /// The name's entry in `deletion_counts` of `GET /v1/pools?deleted=true`, or 0 without one, so
    /// that a delayed request cannot create a deleted pool again.
    pub deletion_count: Option<u64>,
    /// The digest of the version of any pool that the base was pulled from. If their tensors are
    /// equal, the base has that version's contributions, as after a fold.
    #[param(value_type = Option<String>)]
    pub base_version: Option<Hash>,
    #[serde(flatten)]
    #[param(ignore, value_type = Object)]
    pub recipe: RecipeParameters,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PoolCreated {
    pub pool: String,
    #[schema(value_type = String)]
    pub recipe_hash: Hash,
    /// How often a pool of this name and recipe was deleted and created again before.
    pub generation: u32,
    /// True if an identical pool existed. The status is then 200 instead of 201.
    pub duplicate: bool,
    /// The nodes on which the write is durable.
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
    /// The distinct regions of `replicas`. It has one entry if no second region could take the write.
    #[serde(default)]
    pub replica_regions: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PoolSummary {
    /// The name, without `@recipe_hash`.
    pub pool: String,
    #[schema(value_type = String)]
    pub recipe_hash: Hash,
    /// How often a pool of this name and recipe was deleted and created again before.
    pub generation: u32,
    /// How often the pool was restored.
    pub revision: u32,
    /// The `head` of the next deletion or restore. Null until the fleet is finalized.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub head: Option<Hash>,
    #[schema(value_type = Object)]
    pub recipe: serde_json::Value,
    /// The size of the base model in bytes.
    pub base_size: u64,
    pub live_count: u64,
    /// The payloads, pinned files and other files of the pool that this node lacks.
    pub pending_count: u64,
    #[serde(default)]
    pub inactive_count: u64,
    #[serde(default)]
    pub replaced_count: u64,
    pub retracted_count: u64,
    /// What stops the pool on this node, and the first few payloads that no node supplies.
    #[serde(default)]
    pub problems: Vec<String>,
    /// Config and tokenizer files that were stored concurrently with the served ones.
    pub conflicting_files: Vec<ConflictingFiles>,
    /// Null unless the pool is deleted.
    pub deletion: Option<DeletionSummary>,
    /// Null if the pool has never had a policy.
    #[schema(value_type = Option<Object>)]
    pub policy: Option<Policy>,
    /// Whether the fleet has ever been finalized, so that a push may use container 3.
    #[serde(default)]
    pub finalized: bool,
    /// The pools whose versions were folded or copied into this one, the nearest first.
    #[serde(default)]
    pub ancestors: Vec<crate::Ancestor>,
    /// The retracted contributions that were folded into the base. They prevent promotions.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub base_retracted: Vec<Hash>,
}

impl PoolSummary {
    pub fn get_address(&self) -> PoolAddress {
        PoolAddress::with_generation(&self.pool, self.recipe_hash, self.generation)
    }

    /// Returns `None` unless a purge has spared a part of the pool.
    pub fn get_purge_count(&self) -> Option<u32> {
        self.deletion.as_ref().map(|deletion| deletion.purge_count).filter(|count| *count > 0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ConflictingFiles {
    /// `GET /v1/payloads/{bundle_hash}` returns the files, as the U8 tensors of a safetensors file.
    #[schema(value_type = String)]
    pub bundle_hash: Hash,
    pub stored_at_ms: u64,
    pub files: Vec<FileEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeletionSummary {
    /// Null if this node knows of the deletion only from a later generation.
    pub deleted_at_ms: Option<u64>,
    /// The writes that the deletion had not observed. Their bytes stay until a purge observes them.
    pub unobserved_count: u64,
    /// The live and the inactive contributions whose payloads this node holds.
    #[serde(default)]
    pub retained_count: u64,
    /// How often the pool was purged. It is then listed only for the writes that those have spared.
    #[serde(default)]
    pub purge_count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PoolListParameters {
    /// List the deleted pools that are not purged, instead of the existing ones.
    pub deleted: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeleteParameters {
    /// Free the space at once, so that no restore is possible. The address must have a generation.
    pub purge: bool,
    /// The pool's `revision`, so that a delayed request cannot undo a restore. Default: the node's.
    pub revision: Option<u32>,
    /// The deleted pool's `purge_count`, to purge the writes that earlier purges have spared.
    /// Default: 0 with a `revision`, and otherwise the node's.
    pub purge_count: Option<u32>,
    /// The pool's `head`, so that no delayed restore undoes the deletion of a deleted pool.
    #[param(value_type = Option<String>)]
    pub head: Option<Hash>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RestoreParameters {
    /// The deleted pool's `revision`, so that a delayed request cannot undo a later deletion.
    pub revision: u32,
    /// Restore the pool even if some bytes are gone. They are pending until they are pushed again.
    #[serde(default)]
    pub allow_missing: bool,
    /// The deleted pool's `purge_count`, so that a delayed request cannot undo a purge. Default 0.
    pub purge_count: Option<u32>,
    /// The pool's `head`, so that no delayed deletion undoes the restore of an existing pool.
    #[param(value_type = Option<String>)]
    pub head: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PoolList {
    pub pools: Vec<PoolSummary>,
    /// With `deleted`: how often the pools of each name were deleted, including purged ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deletion_counts: Option<BTreeMap<String, u64>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PoolDeleted {
    pub pool: String,
    #[schema(value_type = String)]
    pub recipe_hash: Hash,
    pub generation: u32,
    pub purged: bool,
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
    /// The distinct regions of `replicas`. It has one entry if no second region could take the write.
    #[serde(default)]
    pub replica_regions: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PoolRestored {
    pub pool: String,
    #[schema(value_type = String)]
    pub recipe_hash: Hash,
    pub generation: u32,
    /// With `allow_missing`: the contributions, pins and files whose bytes are gone.
    pub missing: Vec<String>,
    /// The nodes on which the restore and the pool's bytes are durable.
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
    /// The distinct regions of `replicas`. It has one entry if no second region could take the write.
    #[serde(default)]
    pub replica_regions: Vec<String>,
}
