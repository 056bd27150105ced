//! A fork: a new pool whose records name the payloads of another pool's version.

use std::collections::BTreeSet;

use mergemesh_crdt::{
    Add, AddDetails, BaseOrigin, BatchPrefix, Operation, OrSet, Origin, PoolFiles, Record, SlotKey,
    SlotName, Stage, derive_rollback_id, split_batch,
};
use mergemesh_types::{Contribution, Hash};

use super::{Plan, Planner, slots::compute_write_id};
use crate::{
    wire::LeasedBlob,
    write::{
        error::{BlobOwner, PoolError, WriteError},
        request::ForkRequest,
        tuning::MAX_BULK_RECORD_SIZE,
    },
};

/// Returns one staging in the pool `pool_id` for the contribution's owner and each team in `slots`. They
/// keep the time of its pushes, and so the order of its owners. `fork_time_ms` makes them differ from
/// those of a concurrent fork, so that a purge of that one has not observed them. `default_parent` is
/// the digest of the source's base, if the fork has another.
fn copy_adds(
    source: &OrSet,
    pool_id: Hash,
    entry: &Contribution,
    slots: &BTreeSet<SlotKey>,
    default_parent: Option<Hash>,
    fork_time_ms: u64,
) -> Vec<Record> {
    let Some(tag) = source.get_tag(&entry.contribution_id) else { return Vec::new() };
    let details = tag.decode_details();
    let details = AddDetails { parent: details.parent.or(default_parent), ..details };
    let (mut records, mut teams, mut min_time_ms) = (Vec::new(), BTreeSet::new(), 0);
    for (record, add) in tag.decode_adds().filter(|(_, add)| teams.insert(add.team.clone())) {
        let slot = slots.iter().find(|slot| slot.team == add.team);
        // A staging would turn this team's first push to the fork into a duplicate without a slot.
        if slot.is_none() && !records.is_empty() {
            continue;
        }
        let slot = slot.map_or(SlotName::Implicit(entry.contribution_id), |slot| slot.name.clone());
        let stage =
            Operation::Stage(Stage { add: Add { pool_id, weight: entry.weight, ..add }, slot });
        let time_ms = record.get_timestamp_ms().max(min_time_ms);
        records.push(Record::with_details(time_ms, &stage, (details, fork_time_ms)));
        min_time_ms = time_ms + 1;
    }
    records
}

impl Planner<'_> {
    /// Returns the records of the fork's files and contributions, and adds their blobs to `plan`.
    fn copy_content(
        &self,
        request: &ForkRequest,
        write_id: Hash,
        plan: &mut Plan,
    ) -> Result<Vec<Record>, WriteError> {
        let (pool_id, mut records) = (plan.subject_id, Vec::new());
        let source_plan = self.plan_slots(request.source_id, |mut planner| {
            for Contribution { contribution_id, .. } in request.contributions.iter() {
                let saved = planner.get_saved(*contribution_id)?;
                planner.recall_payloads(&[saved])?;
            }
            Ok(planner.plan)
        })?;
        (plan.base, plan.blobs, plan.recalled) =
            (source_plan.base, source_plan.blobs, source_plan.recalled);
        let source = self.pools.get_pool(&request.source_id).ok_or(WriteError::PoolNotFound)?;
        let base = request.definition.base;
        if request.has_new_base() {
            // The payloads may be encoded against the source's base, which a fold does not need.
            if request.contributions.is_empty() {
                plan.omit_base();
            }
            plan.base = None;
            if !request.ancestry.is_uploaded {
                plan.lease_retained_blobs([(base, BlobOwner::Base)].into_iter())?;
            }
        }
        records.extend(self.create_ancestry(request)?);
        if let Some((_, files)) = source.get_files().filter(|_| !request.ancestry.omits_files) {
            plan.lease_retained_blobs([(files.bundle, BlobOwner::Files)].into_iter())?;
            records.push(
                self.create_record(&Operation::SetFiles(PoolFiles { pool_id, ..files.clone() })),
            );
        }
        let (mut slots, mut writes) = (
            source.contributions.assign_slots(&request.contributions, &request.slots)?,
            Vec::new(),
        );
        let definition = source.get_definition().filter(|it| it.base != base);
        let parent = definition.map(|it| it.compute_base_digest());
        for entry in request.contributions.iter() {
            let Contribution { contribution_id, weight, .. } = *entry;
            let slots = slots.remove(&contribution_id).unwrap_or_default();
            records.extend(copy_adds(
                &source.contributions,
                pool_id,
                entry,
                &slots,
                parent,
                self.unix_ms,
            ));
            writes.extend(
                slots
                    .into_iter()
                    .map(|slot| OrSet::default().create_major_write(slot, contribution_id, weight)),
            );
        }
        plan.slots.changed_count = writes.len();
        let parts = split_batch(pool_id, write_id, writes).into_iter();
        records.extend(parts.map(|part| self.create_record(&Operation::WriteSlots(part))));
        Ok(records)
    }

    /// Like [`Self::copy_content`], for a fork that an earlier attempt has created.
    fn confirm_content(
        &self,
        request: &ForkRequest,
        write_id: Hash,
        plan: &mut Plan,
    ) -> Result<Vec<Record>, WriteError> {
        let pool = self.pools.get_pool(&plan.subject_id).ok_or(WriteError::PoolNotFound)?;
        let (set, batch) = (&pool.contributions, pool.contributions.find_batch(write_id));
        let has_origin =
            self.pools.iter_origins(&plan.subject_id).any(|it| *it == request.get_origin());
        // A fork onto an uploaded version has that version's fold as its second origin.
        let is_fold = |origin: &Origin| origin.base_origin == BaseOrigin::Fold;
        let has_same_kind = !is_fold(&request.get_origin())
            || self.pools.iter_origins(&plan.subject_id).all(is_fold);
        let is_same_fork = match request.has_new_base() {
            true => has_origin && has_same_kind,
            false => batch.is_some() || request.contributions.is_empty() && set.count_tags() == 0,
        };
        if !is_same_fork {
            return Err(PoolError::ForkConflict { name: request.definition.name.clone() }.into());
        }
        plan.has_earlier_attempt = true;
        plan.blobs.push(LeasedBlob {
            blob: request.definition.base,
            must_reverify: false,
            is_awaited: true,
        });
        plan.lease_retained_blobs(
            pool.get_files().map(|(_, files)| (files.bundle, BlobOwner::Files)).into_iter(),
        )?;
        let mut records = Vec::from_iter(pool.get_files().map(|(record, _)| record.clone()));
        if request.has_new_base() {
            records.extend(pool.policy.list_deciding_records().into_iter().cloned());
        }
        for &Contribution { contribution_id, payload_hash, .. } in request.contributions.iter() {
            let tag =
                set.get_tag(&contribution_id).ok_or(WriteError::NotObserved { contribution_id })?;
            records.extend(set.get_retraction(&payload_hash, tag.revision).cloned());
            records.extend(tag.decode_adds().map(|(record, _)| record.clone()));
            let saved =
                set.get_saved_by_id(&contribution_id).filter(|_| set.is_required(&payload_hash));
            let owner = BlobOwner::Contribution(contribution_id);
            plan.lease_retained_blobs(saved.map(|saved| (saved.get_payload(), owner)).into_iter())?;
        }
        records.extend(batch.into_iter().flat_map(|batch| set.iter_batch_records(batch)).cloned());
        Ok(records)
    }

    pub(super) fn plan_fork(&self, request: &ForkRequest) -> Result<Plan, WriteError> {
        let ForkRequest { definition, contributions, .. } = request;
        let mut plan = self.plan_creation(&definition.name, &definition.recipe, definition.base)?;
        if plan.subject_id != definition.compute_pool_id() {
            let (name, generation) = (definition.name.clone(), definition.generation);
            return Err(PoolError::GenerationMismatch { name, generation }.into());
        }
        plan =
            self.apply_deletion_count(plan, &definition.name, request.ancestry.deletion_count)?;
        // Like a rollback's, the slots of a fork appear in one version.
        let write_id = derive_rollback_id(compute_write_id(&("fork", contributions)));
        plan.slots.write_id = (!contributions.is_empty()).then_some(write_id);
        let mut records = match plan.is_duplicate {
            true => self.confirm_content(request, write_id, &mut plan)?,
            false => self.copy_content(request, write_id, &mut plan)?,
        };
        // Anti-entropy delivers records in any order, so the creation names the batch.
        if plan.slots.changed_count > 0
            && let Some(creation) = plan.records.last_mut()
            && let Some(operation @ Operation::CreatePool(_)) = creation.decode_operation()
        {
            let prerequisites = vec![BatchPrefix::from_write_id(&write_id)];
            *creation = Record::with_details(self.unix_ms, &operation, prerequisites);
        }
        // The creation is last, so that the pool has its content when it starts to exist.
        records.append(&mut plan.records);
        if records.iter().map(|record| record.as_bytes().len()).sum::<usize>()
            > MAX_BULK_RECORD_SIZE
        {
            let (contribution_count, limit) =
                (contributions.len() + request.ancestry.folded.len(), MAX_BULK_RECORD_SIZE);
            return Err(PoolError::TooManyRecords { contribution_count, limit }.into());
        }
        Ok(self.add_ancestor_records(Plan { records, ..plan }))
    }
}
