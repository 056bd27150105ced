//! The plan of an annotation.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_crdt::{Annotation, AnnotationEntry, AnnotationSet, Operation, Record};

use super::{Plan, Planner, pools::limit_record_size};
use crate::write::{
    error::{AnnotationError, PoolError, WriteError},
    policy::{Action, ActionKind},
    request::AnnotateRequest,
    tuning::MAX_KEYS_PER_VERSION,
};

/// Returns the values that the request stores. A key of another team keeps its value, and the requester's
/// gets a qualified key.
///
/// Fails if one of the request's keys has got another value since `observed_sequence` or is an admin's, or
/// if the version would have too many keys. Writes of other keys are no conflict.
fn qualify_values(
    annotations: &AnnotationSet,
    request: &AnnotateRequest,
    observed_sequence: u64,
) -> Result<BTreeMap<String, String>, AnnotationError> {
    let (requester, mut values) = (&request.requester, request.values.clone());
    let entries = annotations.get_entries(&request.set_digest);
    let mut keys = BTreeSet::from_iter(entries.keys().cloned());
    for (key, AnnotationEntry { value, sequence, team, is_admin }) in entries {
        let request_key = Annotation::unqualify_key(&key);
        let Some(own_value) = request.values.get(request_key) else { continue };
        let is_qualified = request_key != key;
        if is_qualified && team != requester.team && !requester.is_admin {
            continue;
        } else if *own_value != value && sequence > observed_sequence {
            return Err(AnnotationError::KeyChanged { key, value, observed_sequence });
        } else if is_qualified || requester.is_admin {
            continue;
        } else if is_admin {
            return Err(AnnotationError::AdminKey { key, value, team });
        } else if team != requester.team {
            values.remove(&key);
            values.insert(Annotation::qualify_stored_key(&key), own_value.clone());
        }
    }
    // Concurrent writes can exceed the limit together, so only a set of keys that grows is limited.
    // Qualified keys don't count, or a team could fill the version to keep another's score out.
    keys.retain(|key| Annotation::unqualify_key(key) == key);
    let limit = keys.len().max(MAX_KEYS_PER_VERSION);
    keys.extend(request.values.keys().cloned());
    (keys.len() <= limit)
        .then_some(values)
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
        // An admin's token may have the name of a team, whose equal write sets other registers.
        let is_attempt = |(record, write): &(&Record, Annotation)| {
            write.unqualify_keys() == annotation
                && (record.decode_attribution().flatten())
                    .is_none_or(|it| it.author.is_admin == request.requester.is_admin)
        };
        let attempt = annotations.iter_writes(&set_digest).find(is_attempt);
        plan.is_duplicate = attempt.is_some();
        // The later writes come along, so that a sole survivor does not go back to this one.
        let later = (annotations.iter_writes(&set_digest))
            .take_while(|it| it.1.sequence > observed_sequence && !is_attempt(it));
        plan.records.extend(limit_record_size(later.map(|(record, _)| record.clone())));
        plan.records.push(match attempt {
            Some((record, _)) => record.clone(),
            None => {
                // The policy's refusal comes first, since no other key would pass it.
                Action::new(ActionKind::Annotation).check_policy(pool, &request.requester)?;
                let values = qualify_values(annotations, request, observed_sequence)?;
                if values != request.values && !self.records.get_fleet_facts().is_finalized(7) {
                    let feature = "a second team's value of a key";
                    return Err(PoolError::RequiresFinalization { feature }.into());
                }
                self.create_record(&Operation::Annotate(Annotation { values, ..annotation }))
            }
        });
        Ok(Plan { subject_id: pool_id, ..plan })
    }
}
