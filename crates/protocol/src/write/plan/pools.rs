//! The plans that create, delete, restore and purge a pool, and the records that its writes need.

use std::{cmp::Reverse, collections::BTreeSet};

use mergemesh_crdt::{Operation, OrSet, Pool, Record};
use mergemesh_types::{BlobRef, Hash};

use super::{Plan, Planner};
use crate::{
    wire::LeasedBlob,
    write::{
        error::{BlobOwner, PoolError, WriteError},
        tuning::{MAX_BULK_RECORD_SIZE, MAX_SAME_NAME_DELETIONS},
    },
};

fn check_revision(pool: &Pool, revision: u32) -> Result<(), PoolError> {
    let current_revision = pool.lifecycle.get_revision();
    let error = PoolError::RevisionMismatch { revision, current_revision };
    (revision == current_revision).then_some(()).ok_or(error)
}

/// The revision of an existing pool does not show a creation that has followed the read of `head`.
fn check_existing_head(pool: &Pool, head: Option<Hash>) -> Result<(), PoolError> {
    let is_current = pool.is_deleted() || head.is_none_or(|it| it == pool.lifecycle.compute_head());
    is_current.then_some(()).ok_or(PoolError::HeadMismatch)
}

fn check_purge_count(pool: &Pool, purge_count: u32) -> Result<(), PoolError> {
    let current_count = pool.lifecycle.get_purge_count();
    let error = PoolError::PurgeCountMismatch { purge_count, current_count };
    (purge_count == current_count).then_some(()).ok_or(error)
}

pub(super) fn limit_record_size(
    records: impl Iterator<Item = Record>,
) -> impl Iterator<Item = Record> {
    records.scan(0, |size, record| {
        *size += record.as_bytes().len();
        (*size <= MAX_BULK_RECORD_SIZE).then_some(record)
    })
}

impl Planner<'_> {
    /// Returns the pool, deleted or not.
    fn get_writable_pool(&self, pool_id: &Hash) -> Result<&Pool, WriteError> {
        let pool = self.pools.get_pool(pool_id).ok_or(WriteError::PoolNotFound)?;
        if pool.requires_upgrade() { Err(WriteError::RequiresUpgrade) } else { Ok(pool) }
    }

    /// Returns the records without which another pool of `name` would exist.
    fn list_same_name_deletions(&self, name: &str, own_id: &Hash) -> Vec<Record> {
        let same_name_pools = self.pools.iter_created().filter(|(pool_id, definition, pool)| {
            definition.name == name && *pool_id != own_id && pool.is_deleted()
        });
        let mut records: Vec<_> = same_name_pools
            .filter_map(|(.., pool)| pool.lifecycle.get_deciding_record().cloned())
            .collect();
        records.sort_by_key(|record| Reverse(record.get_sort_key()));
        records.truncate(MAX_SAME_NAME_DELETIONS);
        records
    }

    /// Every replica also stores the base and the records that make the pool exist under its name,
    /// so that one survivor can merge and serve it alone.
    pub(super) fn plan_pool_copy(&self, pool_id: &Hash) -> Result<(Plan, &OrSet), WriteError> {
        let pool = self.get_writable_pool(pool_id)?;
        let (creation, definition) = pool.get_creation().ok_or(WriteError::PoolNotFound)?;
        let mut records = self.list_same_name_deletions(&definition.name, pool_id);
        records.extend(pool.lifecycle.get_deciding_record().into_iter().chain([creation]).cloned());
        // Every merge verifies the base.
        let blobs =
            vec![LeasedBlob { blob: definition.base, must_reverify: false, is_awaited: true }];
        Ok((
            Plan { blobs, base: Some(definition.base), records, ..Plan::default() },
            &pool.contributions,
        ))
    }

    pub(super) fn plan_creation(
        &self,
        name: &str,
        recipe: &[u8],
        base: BlobRef,
    ) -> Result<Plan, WriteError> {
        let definition =
            self.pools.select_definition(name, recipe, base).ok_or(WriteError::PoolNotFound)?;
        let subject_id = definition.compute_pool_id();
        if self.pools.get_pool(&subject_id).and_then(Pool::get_definition).is_some() {
            let records = self.plan_pool_copy(&subject_id)?.0.records;
            return Ok(Plan { records, subject_id, is_duplicate: true, ..Plan::default() });
        } else if let Some((_, other, _)) =
            self.pools.iter_existing().find(|(_, it, _)| it.name == name)
        {
            return Err(WriteError::RecipeConflict { recipe_hash: other.compute_recipe_hash() });
        }
        let mut records = self.list_same_name_deletions(name, &subject_id);
        records.push(self.create_record(&Operation::CreatePool(definition)));
        Ok(Plan { records, subject_id, ..Plan::default() })
    }

    /// A delayed attempt of a creation must not create a deleted pool again. Any other creation of an
    /// existing pool advances its head, so that a delayed deletion fails.
    pub(super) fn apply_deletion_count(
        &self,
        mut plan: Plan,
        name: &str,
        deletion_count: Option<u64>,
    ) -> Result<Plan, PoolError> {
        let current_count = self.pools.count_deletions().get(name).copied().unwrap_or(0);
        let pool = self.pools.get_pool(&plan.subject_id).filter(|_| plan.is_duplicate);
        match (deletion_count.filter(|count| *count != current_count), pool) {
            (Some(deletion_count), None) => {
                let name = name.to_owned();
                return Err(PoolError::DeletionCountMismatch {
                    name,
                    deletion_count,
                    current_count,
                });
            }
            (None, Some(pool)) if self.records.get_fleet_facts().is_finalized(7) => {
                let last = pool.lifecycle.get_repeated_creation();
                let sequence = last.map_or(0, |(sequence, _)| sequence.saturating_add(1));
                let operation = Operation::RepeatCreation { pool_id: plan.subject_id, sequence };
                plan.records.push(self.create_record(&operation));
            }
            _ => {}
        }
        Ok(plan)
    }

    pub(super) fn plan_deletion(
        &self,
        pool_id: Hash,
        revision: u32,
        head: Option<Hash>,
    ) -> Result<Plan, WriteError> {
        let pool = self.get_writable_pool(&pool_id)?;
        if pool.lifecycle.is_purged() {
            return self.plan_purge(pool_id, Some(revision), None, head);
        }
        let (creation, _) = pool.get_any_creation().ok_or(WriteError::PoolNotFound)?;
        check_revision(pool, revision)?;
        check_existing_head(pool, head)?;
        // A retry must not observe the writes that have arrived since the deletion.
        let (existing, mut new_records) = (pool.lifecycle.get_deletions(), Vec::new());
        if existing.is_empty() || head == Some(pool.lifecycle.compute_head()) {
            let count = if pool.is_deleted() { 1 } else { usize::MAX };
            let operations = pool.create_deletions(pool_id).into_iter().take(count);
            // The head changes only with the latest timestamp.
            let min_time_ms = pool.lifecycle.get_deletion_time_ms().map(|it| it.saturating_add(1));
            let unix_ms = self.unix_ms.max(min_time_ms.unwrap_or(0));
            new_records.extend(
                operations.map(|part| Record::new(unix_ms, &Operation::SoftDeletePool(part))),
            );
        }
        // The writes of a record that is left out are kept until the purge.
        let deletions = new_records.into_iter().chain(existing.iter().cloned());
        let records = limit_record_size(deletions).chain([creation.clone()]).collect();
        Ok(Plan {
            records,
            subject_id: pool_id,
            is_duplicate: pool.is_deleted(),
            ..Plan::default()
        })
    }

    pub(super) fn plan_purge(
        &self,
        pool_id: Hash,
        revision: Option<u32>,
        purge_count: Option<u32>,
        head: Option<Hash>,
    ) -> Result<Plan, WriteError> {
        let pool = self.get_writable_pool(&pool_id)?;
        let lifecycle = &pool.lifecycle;
        // A later revision shows that a concurrent restore has undone the purge that this node has.
        let is_undone =
            lifecycle.get_purge_count() > 0 && revision > Some(lifecycle.get_revision());
        if let Some(revision) = revision.filter(|_| !lifecycle.is_purged() || is_undone) {
            check_revision(pool, revision)?;
        }
        check_existing_head(pool, head)?;
        // A retry must not observe the writes that an earlier attempt has spared.
        let is_duplicate = lifecycle.is_purged()
            || purge_count.is_some_and(|count| count < lifecycle.get_purge_count());
        let purges = if is_duplicate {
            lifecycle.get_purges().to_vec()
        } else {
            purge_count.map_or(Ok(()), |count| check_purge_count(pool, count))?;
            let parts = pool.create_purges(pool_id).into_iter();
            let create_operation = |part| match self.records.get_fleet_facts().is_finalized(7) {
                true => Operation::PurgeObservedCreations(part, pool.list_unpurged_creations()),
                false => Operation::PurgeObserved(part),
            };
            parts.map(|part| self.create_record(&create_operation(part))).collect()
        };
        // The writes of a record that is left out are spared.
        let creation = pool.get_any_creation().map(|(record, _)| record.clone());
        let records = limit_record_size(purges.into_iter()).chain(creation).collect();
        Ok(Plan { records, subject_id: pool_id, is_duplicate, ..Plan::default() })
    }

    pub(super) fn plan_restore(
        &self,
        pool_id: Hash,
        revision: u32,
        purge_count: u32,
        head: Option<Hash>,
        skipped_blobs: &BTreeSet<Hash>,
        pinned_ids: &BTreeSet<Hash>,
    ) -> Result<Plan, WriteError> {
        let pool = self.get_writable_pool(&pool_id)?;
        if pool.lifecycle.is_purged() {
            return Err(PoolError::Purged.into());
        }
        let (creation, definition) = pool.get_any_creation().ok_or(WriteError::PoolNotFound)?;
        let mut records = self.list_same_name_deletions(&definition.name, &pool_id);
        if pool.is_deleted() {
            check_revision(pool, revision)?;
            check_purge_count(pool, purge_count)?;
            if head.is_some_and(|head| head != pool.lifecycle.compute_head()) {
                return Err(PoolError::HeadMismatch.into());
            }
            let mut existing = self.pools.iter_existing().map(|(_, other, _)| other);
            if let Some(other) = existing.find(|other| other.name == definition.name) {
                let (name, recipe_hash) = (other.name.clone(), other.compute_recipe_hash());
                let generation = other.generation;
                return Err(PoolError::NameConflict { name, recipe_hash, generation }.into());
            }
            records.push(self.create_record(&Operation::RestorePool { pool_id, revision }));
        } else if revision >= pool.lifecycle.get_revision() {
            return Err(PoolError::NotDeleted.into());
        } else if head == Some(pool.lifecycle.compute_head()) {
            // A delayed deletion or purge may name the current revision.
            let revision = pool.lifecycle.get_revision();
            records.push(self.create_record(&Operation::RestorePool { pool_id, revision }));
        } else {
            records.extend(pool.lifecycle.get_deciding_record().cloned());
        }
        records.push(creation.clone());
        // A replica keeps a leased blob only if it has the record that names it. The heads of the
        // slots are first, so that it takes no other contribution for live.
        let (set, mut record_ids) = (&pool.contributions, BTreeSet::new());
        let heads =
            set.list_head_batches().into_iter().flat_map(|batch| set.iter_batch_records(batch));
        let replaced = (pinned_ids.iter().filter_map(|id| set.get_saved_by_id(id)))
            .filter(|saved| !set.is_required(&saved.contribution.payload_hash));
        let needed = heads
            .chain(pool.iter_blob_records())
            .chain(replaced.clone().flat_map(|saved| set.iter_own_records(saved)))
            .filter(|record| record_ids.insert(*record.get_id()));
        records.extend(limit_record_size(needed.cloned()));
        let is_duplicate = !pool.is_deleted();
        let mut plan = Plan { records, subject_id: pool_id, is_duplicate, ..Plan::default() };
        let bundles = pool.iter_files().map(|(_, files)| (files.bundle, BlobOwner::Files));
        let pinned_blobs = (pool.iter_pinned())
            .flat_map(|(_, owner, version)| version.get_blobs().map(|blob| (blob, owner.into())));
        let payloads = set.iter_required().chain(replaced).map(|saved| {
            (saved.get_payload(), BlobOwner::Contribution(saved.contribution.contribution_id))
        });
        let blobs = [(definition.base, BlobOwner::Base)].into_iter().chain(bundles);
        let blobs = blobs.chain(pinned_blobs).chain(payloads);
        plan.lease_retained_blobs(blobs.filter(|(blob, _)| !skipped_blobs.contains(&blob.hash)))?;
        Ok(plan)
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_types::derive_contribution_id;

    use super::*;
    use crate::test_support::{
        create_payload, create_pool_record, create_records, create_slot_records,
    };

    #[test]
    fn a_restore_leases_the_replaced_payloads_of_pinned_versions() {
        let [base, pinned, unpinned, live] = [100, 1, 2, 3].map(create_payload);
        let (pool_id, creation) = create_pool_record(base);
        let mut records = create_records(&[creation]);
        for payload in [pinned, unpinned, live] {
            for record in create_slot_records(records.get_pools(), pool_id, &[("run", payload)]) {
                records.apply_record(&record);
            }
        }
        for record in Planner::new(&records, 0).plan_deletion(pool_id, 0, None).unwrap().records {
            records.apply_record(&record);
        }
        let pinned_ids = [pinned, live].map(|it| derive_contribution_id(&it.hash, 0)).into();
        let list_leased = |skipped_blobs| {
            let plan = Planner::new(&records, 0).plan_restore(
                pool_id,
                0,
                0,
                None,
                &skipped_blobs,
                &pinned_ids,
            );
            Vec::from_iter(plan.unwrap().blobs.iter().map(|leased| leased.blob))
        };
        assert_eq!(list_leased([].into()), [base, live, pinned]);
        assert_eq!(list_leased([pinned.hash].into()), [base, live]);
    }
}
