//! A pool's config and tokenizer files. They are set once, because clients cache them under a set
//! digest, which does not cover them.

use mergemesh_crdt::{Operation, PoolFiles};

use super::{Plan, Planner};
use crate::write::error::WriteError;

impl Planner<'_> {
    pub(super) fn plan_files(&self, files: &PoolFiles) -> Result<Plan, WriteError> {
        let (mut plan, _) = self.plan_pool_copy(&files.pool_id)?;
        let existing = self.pools.get_pool(&files.pool_id).and_then(|pool| pool.get_files());
        plan.records.push(match existing {
            Some((record, existing_files)) if existing_files == files => record.clone(),
            Some(_) => return Err(WriteError::FilesConflict),
            None => self.create_record(&Operation::SetFiles(files.clone())),
        });
        Ok(Plan { subject_id: files.pool_id, is_duplicate: existing.is_some(), ..plan })
    }
}
