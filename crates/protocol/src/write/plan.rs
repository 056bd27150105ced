//! Checks a request against this node's records, and derives what the replicas must store.

use mergemesh_crdt::{Add, Operation, OrSet, PoolDefinition, Record};
use mergemesh_types::{BlobRef, Hash, derive_contribution_id};

use super::{PinError, Requester, WriteError, WriteRequest};
use crate::{Core, message::LeasedBlob};

#[derive(Clone, Default)]
pub(super) struct Plan {
    pub blobs: Vec<LeasedBlob>,
    /// An existing record is reused, so retries do not grow the record set.
    pub records: Vec<Record>,
    pub subject_id: Hash,
    pub revision: u32,
    pub is_duplicate: bool,
}

impl WriteError {
    /// Returns whether records that this node has not received yet could make the request valid.
    pub(super) fn may_be_stale(&self) -> bool {
        matches!(
            self,
            Self::PoolNotFound
                | Self::RecipeConflict { .. }
                | Self::RevisionNotObserved { .. }
                | Self::NotObserved { .. }
                | Self::Forbidden { .. }
                | Self::Pin(PinError::NotObserved { .. } | PinError::NameConflict { .. })
        )
    }
}

impl WriteRequest {
    pub(super) fn list_uploaded_blobs(&self) -> Vec<BlobRef> {
        match self {
            Self::CreatePool { base: blob, .. } | Self::Push { payload: blob, .. } => vec![*blob],
            Self::Pin { pin, .. } => pin.get_blobs().to_vec(),
            Self::SetFiles(files) => vec![files.bundle],
            Self::Revoke(_)
            | Self::DeletePool { .. }
            | Self::Retract { .. }
            | Self::Unpin { .. } => Vec::new(),
        }
    }

    /// Returns whether a stale view would give a valid but unintended plan.
    pub(super) fn needs_refresh(&self) -> bool {
        matches!(
            self,
            Self::CreatePool { .. }
                | Self::Push { revision: None, .. }
                | Self::Pin { .. }
                | Self::Unpin { revision: None, .. }
                | Self::SetFiles(_)
        )
    }
}

impl Core {
    pub(super) fn plan_write(&self, request: &WriteRequest) -> Result<Plan, WriteError> {
        let mut plan = match request {
            WriteRequest::CreatePool { name, recipe, base } => {
                self.plan_creation(name, recipe, *base)?
            }
            WriteRequest::SetFiles(files) => self.plan_files(files)?,
            WriteRequest::Revoke(revocation) => {
                let existing = self.revocations.get_record(&revocation.tokens);
                let create_record = || self.create_record(&Operation::Revoke(revocation.clone()));
                let records = vec![existing.cloned().unwrap_or_else(create_record)];
                Plan { records, is_duplicate: existing.is_some(), ..Plan::default() }
            }
            WriteRequest::DeletePool { pool_id } => {
                let pool = self.pools.get_pool(pool_id).ok_or(WriteError::PoolNotFound)?;
                Plan {
                    records: vec![self.create_record(&Operation::DeletePool { pool_id: *pool_id })],
                    subject_id: *pool_id,
                    is_duplicate: pool.is_deleted(),
                    ..Plan::default()
                }
            }
            WriteRequest::Push { pool_id, payload, revision, weight, label, requester } => {
                let (plan, set) = self.plan_pool_copy(pool_id)?;
                let open_revision = (set.get_open_revision(&payload.hash))
                    .max(self.gossip.get_deferred_open_revision(pool_id, &payload.hash));
                let add = Add {
                    pool_id: *pool_id,
                    payload: *payload,
                    revision: revision.unwrap_or(open_revision),
                    weight: *weight,
                    team: requester.team.clone(),
                    label: label.clone(),
                };
                self.plan_push(plan, set, add, open_revision)?
            }
            WriteRequest::Pin { pin, is_digest_explicit } => {
                self.plan_pin(pin, *is_digest_explicit)?
            }
            WriteRequest::Unpin { pool_id, name, set_digest, revision } => {
                self.plan_unpin(*pool_id, name, *set_digest, *revision)?
            }
            WriteRequest::Retract { pool_id, contribution_id, requester } => {
                self.plan_retraction(*pool_id, *contribution_id, requester)?
            }
        };
        plan.blobs.extend(
            request
                .list_uploaded_blobs()
                .into_iter()
                .map(|blob| LeasedBlob { blob, must_reverify: true }),
        );
        Ok(plan)
    }

    pub(super) fn create_record(&self, operation: &Operation) -> Record {
        Record::new(self.unix_ms, operation)
    }

    fn plan_creation(&self, name: &str, recipe: &[u8], base: BlobRef) -> Result<Plan, WriteError> {
        let mut definition =
            PoolDefinition { name: name.to_owned(), recipe: recipe.to_vec(), base, generation: 0 };
        while self
            .pools
            .get_pool(&definition.compute_pool_id())
            .is_some_and(|pool| pool.is_deleted())
        {
            definition.generation += 1;
        }
        let subject_id = definition.compute_pool_id();
        let existing = self.pools.get_pool(&subject_id).and_then(|pool| pool.get_creation());
        let namesake = self.pools.iter_existing().find(|(_, other, _)| other.name == name);
        let record = match (existing, namesake) {
            (Some((record, _)), _) => record.clone(),
            (None, Some((_, other, _))) => {
                return Err(WriteError::RecipeConflict {
                    recipe_hash: other.compute_recipe_hash(),
                });
            }
            (None, None) => self.create_record(&Operation::CreatePool(definition)),
        };
        Ok(Plan {
            records: vec![record],
            subject_id,
            is_duplicate: existing.is_some(),
            ..Plan::default()
        })
    }

    /// Every replica also stores the pool's record and base, so that one survivor can merge alone.
    pub(super) fn plan_pool_copy(&self, pool_id: &Hash) -> Result<(Plan, &OrSet), WriteError> {
        let pool = self.pools.get_pool(pool_id).ok_or(WriteError::PoolNotFound)?;
        let (record, definition) = pool.get_creation().ok_or(WriteError::PoolNotFound)?;
        // Every merge verifies the base.
        let blobs = vec![LeasedBlob { blob: definition.base, must_reverify: false }];
        Ok((Plan { blobs, records: vec![record.clone()], ..Plan::default() }, &pool.contributions))
    }

    fn plan_push(
        &self,
        mut plan: Plan,
        set: &OrSet,
        add: Add,
        open_revision: u32,
    ) -> Result<Plan, WriteError> {
        let Add { payload, revision, weight, .. } = add;
        let contribution_id = derive_contribution_id(&payload.hash, revision);
        if revision < open_revision || set.is_removed(&payload.hash, revision) {
            return Err(WriteError::Retracted { contribution_id, open_revision });
        } else if revision > open_revision {
            return Err(WriteError::RevisionNotObserved { revision, open_revision });
        }
        let adds: Vec<_> =
            set.get_tag(&contribution_id).into_iter().flat_map(|tag| tag.decode_adds()).collect();
        if let Some((_, prevailing)) = adds.first().filter(|(_, first)| first.weight != weight) {
            return Err(WriteError::WeightConflict { contribution_id, weight: prevailing.weight });
        }
        let own_add =
            adds.iter().find(|(_, other)| other.team == add.team && other.weight == weight);
        plan.records.push(
            own_add.map_or_else(|| self.create_record(&Operation::Add(add)), |own| own.0.clone()),
        );
        Ok(Plan { subject_id: contribution_id, revision, is_duplicate: !adds.is_empty(), ..plan })
    }

    fn plan_retraction(
        &self,
        pool_id: Hash,
        contribution_id: Hash,
        requester: &Requester,
    ) -> Result<Plan, WriteError> {
        let (mut plan, set) = self.plan_pool_copy(&pool_id)?;
        let tag =
            set.get_tag(&contribution_id).ok_or(WriteError::NotObserved { contribution_id })?;
        let is_allowed =
            requester.is_admin || tag.decode_adds().any(|(_, add)| add.team == requester.team);
        if let Some((_, add)) = tag.decode_adds().next().filter(|_| !is_allowed) {
            return Err(WriteError::Forbidden { contribution_id, owner: add.team });
        }
        let (payload_hash, revision) = (tag.payload_hash, tag.revision);
        let existing = set.get_retraction(&payload_hash, revision);
        plan.records.push(existing.cloned().unwrap_or_else(|| {
            let team = requester.team.clone();
            self.create_record(&Operation::Retract { pool_id, payload_hash, revision, team })
        }));
        Ok(Plan { subject_id: contribution_id, is_duplicate: existing.is_some(), ..plan })
    }
}
