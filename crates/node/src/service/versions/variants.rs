//! Variants: a version with some contributions added or removed, or under another recipe, which is
//! derived on request.

use std::collections::BTreeMap;

use mergemesh_api::{ApiError, ErrorCode, IdList, PoolAddress, VersionParameters, WeightList};
use mergemesh_crdt::{Assignment, OrSet, SlotKey};
use mergemesh_merge::hash_set;
use mergemesh_protocol::{Core, WriteError};
use mergemesh_types::{Contribution, ContributionSet, Hash, VersionSlots, Weight};

use crate::{
    Node, VersionDescription,
    service::{convert_write_error, derive_recipe, upload::convert_disk_error},
    threads::run_and_wait,
};

/// The contributions that a variant adds, by the slot that each takes.
type Additions = BTreeMap<SlotKey, Contribution>;

fn describe_unknown(contribution_id: Hash) -> ApiError {
    convert_write_error(WriteError::NotObserved { contribution_id })
}

/// Returns the slots and the entry that an activation by `team` would give the contribution.
fn find_addition(
    set: &OrSet,
    id: Hash,
    team: &str,
) -> Result<(Vec<SlotKey>, Contribution), ApiError> {
    if set.is_retracted(&id) {
        let message = format!("with names contribution {id}, which was retracted");
        return Err(ApiError::new(ErrorCode::Retracted, message));
    }
    let tag = set.get_tag(&id).ok_or_else(|| describe_unknown(id))?;
    let membership =
        set.select_activated_membership(&id, team).ok_or_else(|| describe_unknown(id))?;
    let weight = set.select_weight(id, |_| None).unwrap_or(membership.weight);
    let payload_hash = tag.payload_hash;
    Ok((
        set.list_activated_slots(&id, &membership),
        Contribution { contribution_id: id, payload_hash, weight },
    ))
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
        let (slots, addition) = find_addition(set, *id, team)?;
        let others = slots.into_iter().filter_map(|slot| additions.insert(slot, addition));
        let other = others.map(|other| other.contribution_id).find(|other_id| other_id != id);
        if without.contains(id) {
            return create_error(format!("with and without both name contribution {id}"));
        } else if let Some(other_id) = other {
            return create_error(format!(
                "with names contributions {other_id} and {id} of one slot, but a version has at most one"
            ));
        }
    }
    Ok(additions)
}

/// Returns whether the contribution has had several slots, of which an addition takes one.
fn needs_origin_slots(set: &OrSet, additions: &Additions, id: &Hash) -> bool {
    let slots = set.list_slots(id);
    slots.len() > 1 && slots.iter().any(|slot| additions.contains_key(slot))
}

/// Returns what remains of `entry` once the additions have taken their slots. If it loses one of its
/// slots in the origin and has another, it gets the weight of that one.
fn apply_additions(
    set: &OrSet,
    additions: &Additions,
    origin_slots: &Assignment,
    entry: Contribution,
) -> Option<Contribution> {
    let id = entry.contribution_id;
    let mut slots = origin_slots.get(&id).cloned().unwrap_or_else(|| set.list_slots(&id));
    let mut successors = slots.iter().filter_map(|slot| additions.get(slot)).peekable();
    if successors.peek().is_none() || successors.any(|other| other.contribution_id == id) {
        return Some(entry);
    }
    slots.retain(|slot| !additions.contains_key(slot));
    slots.first()?;
    // An older version keeps the weight that it had.
    let has_live_weight = set.select_weight(id, |_| None) == Some(entry.weight);
    let weight = set.select_weight(id, |slot| (!slots.contains(slot)).then_some(None));
    let weight = weight.filter(|_| has_live_weight).unwrap_or(entry.weight);
    Some(Contribution { weight, ..entry })
}

/// Returns the weights that `parameters` give to the contributions in `with`.
fn list_requested_weights(
    parameters: &VersionParameters,
) -> Result<BTreeMap<Hash, Weight>, ApiError> {
    let Some(WeightList(weights)) = &parameters.with_weights else { return Ok(BTreeMap::new()) };
    let ids = IdList::get_ids(&parameters.with);
    if weights.len() != ids.len() {
        let message =
            format!("with_weights has {} weights, but with has {} ids", weights.len(), ids.len());
        return Err(ApiError::new(ErrorCode::InvalidParameter, message));
    }
    Ok(ids.iter().copied().zip(weights.iter().copied()).collect())
}

impl Node {
    /// Returns the slots that a rollback to `origin` would give its contributions. The result is empty
    /// if the additions take no slot of a contribution that has had several.
    async fn assign_origin_slots(
        &self,
        origin: &VersionDescription,
        additions: &Additions,
        origin_selector: Option<&str>,
    ) -> Result<Assignment, ApiError> {
        let entries = if additions.is_empty() { Vec::new() } else { origin.contributions.to_vec() };
        let select_affected = |_: &_, set: &OrSet, entry: &Contribution| {
            Some(entry.contribution_id).filter(|id| needs_origin_slots(set, additions, id))
        };
        let affected_ids = self.map_in_batches(origin.pool_id, &entries, select_affected).await;
        if affected_ids.is_empty() {
            return Ok(Assignment::new());
        }
        let manifest_hash = self.find_named_manifest(origin, origin_selector);
        let slots = self.find_version_slots(origin, manifest_hash).await?;
        let assign_slots = || {
            let core = &self.read_state().core;
            let pool =
                core.get_pools().get_pool(&origin.pool_id).ok_or(WriteError::PoolNotFound)?;
            let set = &pool.contributions;
            let mut assignment = set.assign_slots(&origin.contributions, &slots)?;
            // A rollback assigns no slot to a retracted contribution, which a pin may still have.
            for id in affected_ids.iter().filter(|id| set.is_retracted(id)) {
                let (prefixes, mut own_slots) = (slots.list_slots(id), set.list_slots(id));
                own_slots.retain(|slot| prefixes.contains(&slot.compute_prefix()));
                if !prefixes.is_empty() && own_slots.len() == prefixes.len() {
                    assignment.insert(*id, own_slots);
                }
            }
            Ok(assignment)
        };
        self.run_bulk_read(assign_slots).await.map_err(convert_write_error)
    }

    async fn select_variant(
        &self,
        origin: &VersionDescription,
        parameters: &VersionParameters,
    ) -> Result<(ContributionSet, Additions), ApiError> {
        let [with, without] = [&parameters.with, &parameters.without].map(IdList::get_ids);
        let weights = list_requested_weights(parameters)?;
        // An id that only gets a weight takes no slot, and so displaces nothing.
        let is_reweighted = |id: &Hash| {
            weights.contains_key(id)
                && origin.contributions.contains_id(id)
                && !without.contains(id)
        };
        let with = &Vec::from_iter(with.iter().copied().filter(|id| !is_reweighted(id)));
        let look_up = |core: &Core| {
            let pool = core.get_pools().get_pool(&origin.pool_id);
            let pool = pool.ok_or_else(|| convert_write_error(WriteError::PoolNotFound))?;
            list_additions(&pool.contributions, &self.get_account().team, with, without)
        };
        let additions = self.look_up_with_refresh(look_up).await?;
        let origin_selector = parameters.version.as_deref();
        let origin_slots = self.assign_origin_slots(origin, &additions, origin_selector).await?;
        let remaining = self
            .map_in_batches(origin.pool_id, &origin.contributions.to_vec(), |_, set, entry| {
                match without.contains(&entry.contribution_id) {
                    true => None,
                    false if is_reweighted(&entry.contribution_id) => {
                        Some(Contribution { weight: weights[&entry.contribution_id], ..*entry })
                    }
                    false if additions.is_empty() => Some(*entry),
                    false => apply_additions(set, &additions, &origin_slots, *entry),
                }
            })
            .await;
        let is_new =
            |entry: &Contribution| !origin.contributions.contains_id(&entry.contribution_id);
        let added = additions.values().copied().filter(is_new).map(|entry| Contribution {
            weight: weights.get(&entry.contribution_id).copied().unwrap_or(entry.weight),
            ..entry
        });
        Ok((remaining.into_iter().chain(added).collect(), additions))
    }

    /// Records the slots of a new variant, so that a rollback or a fork to it can restore them.
    async fn record_variant_slots(
        &self,
        origin: &VersionDescription,
        variant: &VersionDescription,
        additions: Additions,
        origin_selector: Option<&str>,
    ) -> Result<(), ApiError> {
        let manifest_hash = self.find_named_manifest(origin, origin_selector);
        // A read must not fail for them. A rollback then derives the missing ones, or refuses.
        let origin_slots = self.find_version_slots(origin, manifest_hash).await.unwrap_or_default();
        let (archive, variant) = (self.0.components.archive.clone(), variant.clone());
        run_and_wait(move || {
            let mut slots = VersionSlots::default();
            let added: BTreeMap<_, _> = additions
                .iter()
                .map(|(key, it)| (key.compute_prefix(), it.contribution_id))
                .collect();
            for id in variant.contributions.iter().map(|entry| &entry.contribution_id) {
                let kept =
                    origin_slots.list_slots(id).into_iter().filter(|it| !added.contains_key(it));
                let taken = added.iter().filter(|(_, other)| *other == id).map(|(slot, _)| *slot);
                slots.set_slots(id, kept.chain(taken));
            }
            archive.record_variant(&variant, slots).map_err(convert_disk_error)
        })
        .await
    }

    /// Returns the variant of `origin` that `parameters` select, and derives it unless it is known.
    /// With the pool's own recipe, this node then serves it by its digest.
    pub(crate) async fn derive_variant(
        &self,
        address: &PoolAddress,
        origin: VersionDescription,
        parameters: &VersionParameters,
    ) -> Result<VersionDescription, ApiError> {
        // The request has a copy of the origin's entries, and its own set.
        let size = 2 * origin.contributions.len() * size_of::<Contribution>();
        let _permit = self.0.limits.variant_memory.acquire_amount(self.get_account(), size)?;
        let (contributions, additions) = self.select_variant(&origin, parameters).await?;
        let mut recipe = origin.recipe.clone();
        if parameters.has_recipe() {
            recipe = derive_recipe(&recipe, parameters.recipe.clone())?;
        }
        let (pool_id, has_other_recipe) = (origin.pool_id, recipe != origin.recipe);
        let set_digest = hash_set(&recipe.compute_hash(), &contributions);
        let known = match has_other_recipe {
            true => self
                .0
                .components
                .archive
                .cache
                .get_entry(pool_id, set_digest)
                .map(|entry| entry.description),
            false => self.find_local_description(pool_id, set_digest).await,
        };
        let Some(variant) = known else {
            for (id, weight) in list_requested_weights(parameters)? {
                self.validate_activation(address, pool_id, id, Some(weight), false).await?;
            }
            let retracted = Vec::new();
            let variant = VersionDescription {
                set_digest,
                recipe,
                has_other_recipe,
                contributions,
                retracted,
                ..origin
            };
            let variant = self.derive_unpublished(variant).await?;
            if !has_other_recipe {
                let origin_selector = parameters.version.as_deref();
                self.record_variant_slots(&origin, &variant, additions, origin_selector).await?;
            }
            return Ok(variant);
        };
        Ok(VersionDescription { retracted: self.list_retracted(&variant).await, ..variant })
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_crdt::{Add, Operation, Pools, Record, SlotName, Stage, split_batch};
    use mergemesh_types::{BlobRef, Weight, derive_contribution_id};

    use super::*;

    const POOL_ID: Hash = Hash([1; 32]);

    fn get_set(pools: &Pools) -> &OrSet {
        &pools.get_pool(&POOL_ID).unwrap().contributions
    }

    /// Stores a push without the entry node's checks, as gossip from a partition's other side does.
    fn store_push(pools: &mut Pools, payload: u8, slot_name: &str, weight: f32) -> Hash {
        let payload = BlobRef { hash: Hash([payload; 32]), size: 8 };
        let (id, weight) =
            (derive_contribution_id(&payload.hash, 0), Weight::try_from(weight).unwrap());
        let slot = SlotKey { team: "a".into(), name: SlotName::Named(slot_name.into()) };
        let add =
            Add { pool_id: POOL_ID, payload, revision: 0, weight, team: "a".into(), label: None };
        pools.apply(&Record::new(0, &Operation::Stage(Stage { add, slot: slot.name.clone() })));
        let write = get_set(pools).create_major_write(slot, id, weight);
        let part = split_batch(POOL_ID, id, vec![write]).remove(0);
        pools.apply(&Record::new(0, &Operation::WriteSlots(part)));
        id
    }

    #[test]
    fn a_displaced_contribution_gets_the_weight_of_its_other_slot() {
        let mut pools = Pools::default();
        let replaced_id = store_push(&mut pools, 1, "math", 1.0);
        store_push(&mut pools, 2, "math", 2.0);
        store_push(&mut pools, 2, "code", 3.0);
        let get_shared =
            |pools: &Pools| get_set(pools).get_live(&Hash([2; 32])).unwrap().contribution;
        let shared = get_shared(&pools);
        let additions = list_additions(get_set(&pools), "a", &[replaced_id], &[]).unwrap();
        let derived = apply_additions(get_set(&pools), &additions, &Assignment::new(), shared);

        store_push(&mut pools, 1, "math", 1.0);
        assert_ne!(get_shared(&pools), shared);
        assert_eq!(derived, Some(get_shared(&pools)));
    }
}
