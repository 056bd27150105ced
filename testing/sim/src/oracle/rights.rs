//! What a request may destroy or take over, by what its entry node had stored.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_crdt::{Operation, Stage};
use mergemesh_protocol::{SlotPush, SlotTarget, WriteRequest};
use mergemesh_types::Hash;

use super::{Ledger, ledger::Tag};
use crate::Check;

#[derive(Default)]
pub(super) struct Rights {
    /// The teams that pushed each tag through a node that knew of no earlier push.
    owners: BTreeMap<Tag, BTreeSet<String>>,
}

impl Rights {
    pub fn is_owner(&self, tag: Tag, team: &str) -> bool {
        self.owners.get(&tag).is_some_and(|teams| teams.contains(team))
    }

    /// A fork's contribution has the owners that it has in the source.
    pub fn copy_owners(&mut self, source: Tag, pool_id: Hash) {
        let teams = self.owners.get(&source).cloned().unwrap_or_default();
        self.owners.entry(Tag { pool_id, ..source }).or_default().extend(teams);
    }

    /// Checks a new record of `request`. `ledger` has the records of its entry node.
    pub fn check_operation(
        &mut self,
        ledger: &Ledger,
        request: &WriteRequest,
        operation: &Operation,
    ) -> Result<(), (Check, &'static str)> {
        match (request, operation) {
            (WriteRequest::Push { requester, .. }, Operation::Add(add))
            | (
                WriteRequest::SlotPush(SlotPush { requester, .. }),
                Operation::Stage(Stage { add, .. }),
            ) => {
                let (pool_id, payload_hash) = (add.pool_id, add.payload.hash);
                let tag = Tag { pool_id, payload_hash, revision: add.revision };
                if ledger.is_saved(&tag) {
                    return Ok(());
                }
                self.owners.entry(tag).or_default().insert(add.team.clone());
                let previous = add.revision.checked_sub(1).map(|revision| Tag { revision, ..tag });
                let Some(previous) = previous else { return Ok(()) };
                // A push that names a slot belongs to the team of that slot.
                let has_slot = matches!(request, WriteRequest::SlotPush(push) if push.target != SlotTarget::Implicit);
                if !requester.is_admin && ledger.is_retracted_by_admin(&previous) {
                    return Err((Check::TeamRights, "an admin has retracted these bytes"));
                } else if requester.is_admin
                    && !has_slot
                    && ledger.has_add(&previous)
                    && !self.is_owner(previous, &add.team)
                {
                    return Err((Check::TeamRights, "it takes the entry from its team"));
                }
            }
            (
                WriteRequest::Retract { requester, .. },
                &Operation::Retract { pool_id, payload_hash, revision, .. },
            ) => {
                let tag = Tag { pool_id, payload_hash, revision };
                // A repeated retraction discards only the spared pushes of its team.
                if !requester.is_admin
                    && !self.is_owner(tag, &requester.team)
                    && !ledger.is_retracted(&tag)
                {
                    return Err((Check::TeamRights, "another team pushed these bytes first"));
                }
            }
            (WriteRequest::Retract { requester, .. }, _) if !requester.is_admin => {
                return Err((Check::TeamRights, "only an admin restricts resubmissions"));
            }
            (
                WriteRequest::SoftDeletePool { pool_id, revision, .. }
                | WriteRequest::PurgePool { pool_id, revision: Some(revision), .. },
                _,
            ) if ledger.get_lifecycle(pool_id).get_revision() != *revision => {
                return Err((Check::DelayedRequest, "the pool has been restored since"));
            }
            (
                WriteRequest::PurgePool { pool_id, purge_count: Some(purge_count), .. }
                | WriteRequest::RestorePool { pool_id, purge_count, .. },
                _,
            ) if ledger.get_lifecycle(pool_id).get_purge_count() != *purge_count => {
                return Err((Check::DelayedRequest, "the pool has been purged since"));
            }
            (WriteRequest::CreatePool { name, deletion_count: Some(count), .. }, _)
                if ledger.count_deletions(name) != *count =>
            {
                return Err((Check::DelayedRequest, "a pool of the name has been deleted since"));
            }
            _ => {}
        }
        Ok(())
    }
}
