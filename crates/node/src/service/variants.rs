//! Variants: a version with some contributions added or removed, which is derived on request.

use std::collections::BTreeMap;

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_crdt::{OrSet, SlotKey};
use mergemesh_merge::hash_set;
use mergemesh_protocol::{Core, WriteError};
use mergemesh_types::{Contribution, ContributionSet, Hash};

use super::convert_write_error;
use crate::{Node, VersionDescription};

/// The contributions that a variant adds, by the slot that each takes.
type Additions = BTreeMap<SlotKey, Contribution>;

fn describe_unknown(contribution_id: Hash) -> ApiError {
    convert_write_error(WriteError::NotObserved { contribution_id })
}

/// Returns the slot and the entry that an activation by `team` would give the contribution.
fn find_addition(set: &OrSet, id: Hash, team: &str) -> Result<(SlotKey, Contribution), ApiError> {
    let tag = set.get_tag(&id).ok_or_else(|| describe_unknown(id))?;
    if set.is_removed(&tag.payload_hash, tag.revision) {
        let message = format!("with names contribution {id}, which was retracted");
        return Err(ApiError::new(ErrorCode::Retracted, message));
    }
    let membership =
        set.select_activated_membership(&id, team).ok_or_else(|| describe_unknown(id))?;
    let weight = set.select_weight(id, |_| None).unwrap_or(membership.weight);
    let payload_hash = tag.payload_hash;
    Ok((membership.slot, Contribution { contribution_id: id, payload_hash, weight }))
}

fn list_additions(
    set: &OrSet,
    team: &str,
    with: &[Hash],
    without: &[Hash],
) -> Result<Additions, ApiError> {
    let create_error = |message| Err(ApiError::new(ErrorCode::InvalidParameter, message));
    if let Some(id) = without.iter().find(|id| set.get_tag(id).is_none()) {
        return Err(describe_unknown(*id));
    }
    let mut additions = Additions::new();
    for id in with {
        let (slot, addition) = find_addition(set, *id, team)?;
        let other = additions.insert(slot, addition).map(|other| other.contribution_id);
        if without.contains(id) {
            return create_error(format!("with and without both name contribution {id}"));
        } else if let Some(other_id) = other.filter(|other_id| other_id != id) {
            return create_error(format!(
                "with names contributions {other_id} and {id} of one slot, but a version has at most one"
            ));
        }
    }
    Ok(additions)
}

/// Returns whether an addition takes the contribution's slot, and no other slot selects it.
fn is_displaced(set: &OrSet, additions: &Additions, id: &Hash) -> bool {
    let (taken, others): (Vec<_>, Vec<_>) = (set.list_memberships(id).into_iter())
        .partition(|membership| additions.contains_key(&membership.slot));
    !taken.is_empty()
        && taken.iter().all(|membership| additions[&membership.slot].contribution_id != *id)
        && !others.iter().any(|membership| membership.is_live())
}

impl Node {
    async fn select_variant(
        &self,
        origin: &VersionDescription,
        with: &[Hash],
        without: &[Hash],
    ) -> Result<ContributionSet, ApiError> {
        let look_up = |core: &Core| {
            let pool = core.get_pools().get_pool(&origin.pool_id);
            let pool = pool.ok_or_else(|| convert_write_error(WriteError::PoolNotFound))?;
            list_additions(&pool.contributions, &self.get_account().team, with, without)
        };
        let additions = self.look_up_with_refresh(look_up).await?;
        let remaining = self
            .map_in_batches(origin.pool_id, &origin.contributions.to_vec(), |_, set, entry| {
                let id = &entry.contribution_id;
                let is_removed = without.contains(id)
                    || !additions.is_empty() && is_displaced(set, &additions, id);
                (!is_removed).then_some(*entry)
            })
            .await;
        let is_new =
            |entry: &Contribution| !origin.contributions.contains_id(&entry.contribution_id);
        Ok(remaining.into_iter().chain(additions.into_values().filter(is_new)).collect())
    }

    /// Returns the set digest of a variant of `origin`, which this node then serves by that digest.
    pub(super) async fn derive_variant(
        &self,
        origin: VersionDescription,
        with: &[Hash],
        without: &[Hash],
    ) -> Result<Hash, ApiError> {
        let contributions = self.select_variant(&origin, with, without).await?;
        let set_digest = hash_set(&origin.recipe.compute_hash(), &contributions);
        if self.find_local_description(origin.pool_id, set_digest).await.is_none() {
            let variant = VersionDescription { set_digest, contributions, ..origin };
            self.derive_unpublished(variant).await?;
        }
        Ok(set_digest)
    }
}
