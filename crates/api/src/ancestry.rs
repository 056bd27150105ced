//! The pools from which a pool descends.

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A pool whose version a fork has folded or copied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Ancestor {
    pub pool: String,
    #[schema(value_type = String)]
    pub recipe_hash: Hash,
    pub generation: u32,
    pub deleted: bool,
    #[schema(value_type = String)]
    pub base_hash: Hash,
    /// The version that was folded or copied.
    #[schema(value_type = String)]
    pub set_digest: Hash,
    /// The hash of the base that the version became. Null if its contributions were copied.
    #[schema(value_type = Option<String>)]
    pub folded_base_hash: Option<Hash>,
}

impl Ancestor {
    pub fn get_address(&self) -> crate::PoolAddress {
        crate::PoolAddress::with_generation(&self.pool, self.recipe_hash, self.generation)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct BaseParameters {
    /// The `base_hash` of one of the pool's `ancestors`, to download that base instead.
    #[param(value_type = Option<String>)]
    pub ancestor: Option<Hash>,
}
