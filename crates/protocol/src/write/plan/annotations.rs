//! The plan of an annotation.

use std::collections::BTreeSet;

use mergemesh_crdt::{Annotation, AnnotationSet, Operation, Record};

use super::{Plan, Planner, pools::limit_record_size};
use crate::write::{
    error::{AnnotationError, PoolError, WriteError},
    policy::{Action, ActionKind},
    request::{AnnotateRequest, Requester},
    tuning::MAX_KEYS_PER_VERSION,
};

/// Returns the author of `write`, unless `requester` may replace its values.
fn find_foreign_author(
    record: &Record,
    write: &Annotation,
    requester: &Requester,
) -> Option<String> {
    let is_by_admin = record.decode_attribution().flatten().is_some_and(|it| it.author.is_admin);
    let is_foreign = !requester.is_admin && (is_by_admin || write.team != requester.team);
    let role = if is_by_admin { "an admin of " } else { "" };
    is_foreign.then(|| format!("{role}team {:?}", write.team))
}

/// Fails if one of the request's keys has got another value since `observed_sequence` or has another
/// author, or if the version would have too many keys. Writes of other keys are no conflict.
fn check_keys(
    annotations: &AnnotationSet,
    request: &AnnotateRequest,
    observed_sequence: u64,
) -> Result<(), AnnotationError> {
    let mut keys = BTreeSet::new();
    for (record, write) in annotations.iter_writes(&request.set_digest) {
        let foreign_author = find_foreign_author(record, &write, &request.requester);
        for (key, value) in write.values.into_iter().filter(|(key, _)| keys.insert(key.clone())) {
            let is_different = request.values.get(&key).is_some_and(|own| *own != value);
            if is_different && write.sequence > observed_sequence {
                return Err(AnnotationError::KeyChanged { key, value, observed_sequence });
            }
            // An equal value would make the requester the key's author.
            if let Some(author) =
                foreign_author.clone().filter(|_| request.values.contains_key(&key))
            {
                return Err(AnnotationError::ForeignKey { key, value, author });
            }
        }
    }
    // Concurrent writes can exceed the limit together, so only a set of keys that grows is limited.
    let limit = keys.len().max(MAX_KEYS_PER_VERSION);
    keys.extend(request.values.keys().cloned());
    (keys.len() <= limit)
        .then_some(())
        .ok_or(AnnotationError::TooManyKeys { key_count: keys.len() })
}

impl Planner<'_> {
    pub(super) fn plan_annotation(&self, request: &AnnotateRequest) -> Result<Plan, WriteError> {
        let AnnotateRequest { pool_id, set_digest, .. } = *request;
        let (mut plan, _) = self.plan_pool_copy(&pool_id)?;
        if !self.records.get_fleet_facts().is_finalized(6) {
            return Err(PoolError::RequiresFinalization { feature: "an annotation" }.into());
        }
        let pool = self.pools.get_pool(&pool_id).ok_or(WriteError::PoolNotFound)?;
        let annotations = &pool.annotations;
        let current_sequence = annotations.get_sequence(&set_digest);
        let observed_sequence = request.observed_sequence.unwrap_or(current_sequence);
        if observed_sequence > current_sequence {
            let error =
                AnnotationError::SequenceNotObserved { observed_sequence, current_sequence };
            return Err(error.into());
        }
        let annotation = Annotation {
            pool_id,
            set_digest,
            sequence: observed_sequence.saturating_add(1),
            team: request.requester.team.clone(),
            values: request.values.clone(),
        };
        let attempt = annotations.iter_writes(&set_digest).find(|(_, write)| *write == annotation);
        plan.is_duplicate = attempt.is_some();
        // The later writes come along, so that a sole survivor does not go back to this one.
        let later = (annotations.iter_writes(&set_digest))
            .take_while(|(_, write)| write.sequence > observed_sequence && *write != annotation);
        plan.records.extend(limit_record_size(later.map(|(record, _)| record.clone())));
        plan.records.push(match attempt {
            Some((record, _)) => record.clone(),
            None => {
                // The policy's refusal comes first, since no other key would pass it.
                Action::new(ActionKind::Annotation).check_policy(pool, &request.requester)?;
                check_keys(annotations, request, observed_sequence)?;
                self.create_record(&Operation::Annotate(annotation))
            }
        });
        Ok(Plan { subject_id: pool_id, ..plan })
    }
}
