//! What a new pool records of its origin, and the policy that a fold keeps.

use std::collections::BTreeSet;

use mergemesh_crdt::{
    Ancestry, BaseOrigin, FoldedContribution, Operation, Origin, PolicyRegister, Pool, Record,
};
use mergemesh_types::{Contribution, Hash, Weight};

use super::{Plan, Planner, pools::limit_record_size};
use crate::write::{
    error::{PoolError, WriteError},
    request::{BaseVersion, ForkRequest},
};

impl Planner<'_> {
    fn copy_policy(&self, source: &Pool, pool_id: Hash) -> Option<Record> {
        let (policy, (_, head)) = (source.policy.get_policy()?, source.policy.get_head()?);
        let register = PolicyRegister::default();
        let write =
            register.create_write(pool_id, register.get_head_id(), &head.team, policy.clone());
        let details = register.create_details(&write, None);
        Some(Record::with_details(self.unix_ms, &register.create_operation(write, None), details))
    }

    fn check_ancestry_support(&self) -> Result<(), PoolError> {
        let error = PoolError::RequiresFinalization { feature: "a pool's ancestry" };
        self.records.get_fleet_facts().is_finalized(6).then_some(()).ok_or(error)
    }

    /// Returns the records which state that the base of `pool_id` is the model of `version`.
    fn create_fold_records(
        &self,
        pool_id: Hash,
        version: &BaseVersion,
    ) -> Result<Vec<Record>, WriteError> {
        self.check_ancestry_support()?;
        let BaseVersion { pool_id: source_id, set_digest, ref contributions } = *version;
        let source = self.pools.get_pool(&source_id).ok_or(WriteError::PoolNotFound)?;
        let get_folded = |&Contribution { contribution_id, payload_hash, weight }| {
            let tag = source.contributions.get_tag(&contribution_id);
            Ok((
                (payload_hash, tag.ok_or(WriteError::NotObserved { contribution_id })?.revision),
                weight,
            ))
        };
        let folded: Vec<_> =
            contributions.iter().map(get_folded).collect::<Result<_, WriteError>>()?;
        // A contribution that an ancestor has retracted already was moved to the source, or kept there.
        let ancestor_ids = self.pools.list_ancestor_ids(&source_id);
        let ancestors =
            Vec::from_iter(ancestor_ids.iter().filter_map(|id| self.pools.get_pool(id)));
        let is_transitive = |((payload_hash, revision), _): &(FoldedContribution, Weight)| {
            self.records.get_fleet_facts().is_finalized(7)
                && !ancestors.iter().any(|it| it.contributions.is_removed(payload_hash, *revision))
        };
        let (transitive, direct): (Vec<_>, Vec<_>) = folded.into_iter().partition(is_transitive);
        let create_part = |part: &[(FoldedContribution, Weight)]| {
            let (base_origin, folded) =
                (BaseOrigin::Fold, part.iter().map(|(it, _)| *it).collect());
            Ancestry { pool_id, source_id, set_digest, base_origin, folded }
        };
        let empty_part = contributions.is_empty().then_some(&[][..]);
        let direct = direct.chunks(Ancestry::MAX_FOLDED_COUNT).chain(empty_part).map(create_part);
        let direct = direct.map(|part| self.create_record(&Operation::SetAncestry(part)));
        let transitive = transitive.chunks(Ancestry::MAX_WEIGHTED_COUNT).map(|part| {
            let weights = Vec::from_iter(part.iter().map(|(_, weight)| *weight));
            Record::with_details(
                self.unix_ms,
                &Operation::SetTransitiveAncestry(create_part(part)),
                weights,
            )
        });
        Ok(direct.chain(transitive).collect())
    }

    /// Returns the fork's own ancestry records, and the policy of a fork onto another base.
    pub(super) fn create_ancestry(&self, request: &ForkRequest) -> Result<Vec<Record>, WriteError> {
        let Origin { source_id, set_digest, base_origin } = request.get_origin();
        match self.check_ancestry_support() {
            Err(_) if !request.has_new_base() => return Ok(Vec::new()),
            result => result?,
        }
        let source = self.pools.get_pool(&source_id).ok_or(WriteError::PoolNotFound)?;
        let (pool_id, set) = (request.definition.compute_pool_id(), &source.contributions);
        let mut records = if base_origin == BaseOrigin::Fold {
            let contributions = request.ancestry.folded.clone();
            let is_retracted = |id: &Hash| {
                set.get_tag(id).is_some_and(|tag| set.is_removed(&tag.payload_hash, tag.revision))
            };
            let mut ids = request.ancestry.folded.iter().map(|entry| entry.contribution_id);
            if let Some(contribution_id) = ids.find(is_retracted) {
                return Err(PoolError::FoldsRetracted { set_digest, contribution_id }.into());
            }
            let version = BaseVersion { pool_id: source_id, set_digest, contributions };
            self.create_fold_records(pool_id, &version)?
        } else {
            let ancestry =
                Ancestry { pool_id, source_id, set_digest, base_origin, folded: Vec::new() };
            vec![self.create_record(&Operation::SetAncestry(ancestry))]
        };
        for version in &request.ancestry.base_versions {
            records.extend(self.create_fold_records(pool_id, version)?);
        }
        if request.has_new_base() {
            records.extend(self.copy_policy(source, pool_id));
        }
        Ok(records)
    }

    /// Adds to the plan of a creation what its base contains.
    pub(super) fn add_base_ancestry(
        &self,
        mut plan: Plan,
        base_versions: &[BaseVersion],
    ) -> Result<Plan, WriteError> {
        let mut records = Vec::new();
        for version in base_versions.iter().filter(|_| !plan.is_duplicate) {
            records.extend(self.create_fold_records(plan.subject_id, version)?);
        }
        // The creation is last, so that the pool has its ancestry when it starts to exist.
        plan.records.splice(..0, records);
        Ok(self.add_ancestor_records(plan))
    }

    /// Prepends the ancestry records that a replica of the plan's new pool needs to be whole by
    /// itself, in at most the bytes that the plan's records leave.
    pub(super) fn add_ancestor_records(&self, mut plan: Plan) -> Plan {
        let operations = plan.records.iter().filter_map(Record::decode_operation);
        let parent_ids = operations.filter_map(|it| Some(it.get_ancestry()?.get_origin()));
        let pool_ids = parent_ids.flat_map(|origin| origin.iter_parent_ids());
        let pool_ids = BTreeSet::from_iter(pool_ids.chain([plan.subject_id]));
        let mut record_ids = BTreeSet::new();
        let ancestors = (pool_ids.iter().flat_map(|id| self.pools.list_ancestry_records(id)))
            .filter(|record| record_ids.insert(*record.get_id()));
        let all = plan.records.iter().chain(ancestors).cloned();
        let ancestors = Vec::from_iter(limit_record_size(all).skip(plan.records.len()));
        plan.records.splice(..0, ancestors);
        plan
    }
}
