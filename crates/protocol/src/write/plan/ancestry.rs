//! What a fork records of its origin, and the policy that a fold keeps.

use mergemesh_crdt::{Ancestry, BaseOrigin, Operation, Origin, PolicyRegister, Pool, Record};
use mergemesh_types::Hash;

use super::{Planner, pools::limit_record_size};
use crate::write::{
    error::{PoolError, WriteError},
    request::ForkRequest,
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

    /// Returns the ancestry records of the new pool, and those of the pool that its base comes from.
    pub(super) fn create_ancestry(&self, request: &ForkRequest) -> Result<Vec<Record>, WriteError> {
        let Origin { source_id, set_digest, base_origin } = request.get_origin();
        // The base of such a fork is that of a pool without ancestors.
        if !request.has_new_base() && self.pools.iter_origins(&source_id).next().is_none() {
            return Ok(Vec::new());
        } else if !self.records.get_fleet_facts().is_finalized(6) {
            return Err(PoolError::RequiresFinalization { feature: "a pool's ancestry" }.into());
        }
        let source = self.pools.get_pool(&source_id).ok_or(WriteError::PoolNotFound)?;
        let (pool_id, mut records, mut folded) =
            (request.definition.compute_pool_id(), Vec::new(), Vec::new());
        if base_origin == BaseOrigin::Fold {
            for entry in request.ancestry.folded.iter() {
                let contribution_id = entry.contribution_id;
                let tag = source.contributions.get_tag(&contribution_id);
                let revision = tag.ok_or(WriteError::NotObserved { contribution_id })?.revision;
                if source.contributions.is_removed(&entry.payload_hash, revision) {
                    return Err(PoolError::FoldsRetracted { set_digest, contribution_id }.into());
                }
                folded.push((entry.payload_hash, revision));
            }
        }
        let empty_part = folded.is_empty().then_some(&[][..]);
        for part in folded.chunks(Ancestry::MAX_FOLDED_COUNT).chain(empty_part) {
            let folded = part.to_vec();
            let ancestry = Ancestry { pool_id, source_id, set_digest, base_origin, folded };
            records.push(self.create_record(&Operation::SetAncestry(ancestry)));
        }
        if request.has_new_base() {
            records.extend(self.copy_policy(source, pool_id));
        }
        Ok(records)
    }

    /// Returns the ancestry records that a replica of the fork needs to be whole by itself, in at
    /// most the bytes that `records` leave.
    pub(super) fn add_ancestor_records(
        &self,
        request: &ForkRequest,
        is_duplicate: bool,
        records: Vec<Record>,
    ) -> Vec<Record> {
        let pool_id = match request.ancestry.base_origin {
            _ if is_duplicate => request.definition.compute_pool_id(),
            Some(BaseOrigin::Pool(pool_id)) => pool_id,
            Some(BaseOrigin::Upload) => return records,
            Some(BaseOrigin::Fold) | None => request.source_id,
        };
        let (own_count, ancestors) = (records.len(), self.pools.list_ancestry_records(&pool_id));
        let all = records.into_iter().chain(ancestors.into_iter().cloned());
        let mut records = Vec::from_iter(limit_record_size(all));
        records.rotate_left(own_count);
        records
    }
}
