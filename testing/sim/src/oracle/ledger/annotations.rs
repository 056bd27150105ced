//! Every annotation. Those of the workload have one key.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_crdt::Annotation;
use mergemesh_protocol::{AnnotateRequest, PromoteRequest};
use mergemesh_types::Hash;

#[derive(Clone, Default)]
pub(crate) struct AnnotationLedger {
    /// The results of [`hash_annotation`].
    pub hashes: BTreeSet<Hash>,
    /// The greatest sequence and value of each pool id, set digest and key.
    latest: BTreeMap<(Hash, Hash, String), (u64, String)>,
}

pub(crate) fn hash_annotation(annotation: &Annotation) -> Hash {
    Hash::hash_bytes(&postcard::to_stdvec(annotation).expect("an annotation is serializable"))
}

/// Returns what every attempt of `request` must write. The workload's requests name a sequence.
pub(crate) fn derive_annotation(request: &AnnotateRequest) -> Annotation {
    let AnnotateRequest { pool_id, set_digest, observed_sequence, values, requester } =
        request.clone();
    let sequence = observed_sequence.unwrap_or(0).saturating_add(1);
    Annotation { pool_id, set_digest, sequence, team: requester.team, values }
}

impl AnnotationLedger {
    pub(super) fn apply_annotation(&mut self, annotation: Annotation) {
        self.hashes.insert(hash_annotation(&annotation.unqualify_keys()));
        for (key, value) in annotation.values {
            let latest =
                self.latest.entry((annotation.pool_id, annotation.set_digest, key)).or_default();
            *latest = latest.clone().max((annotation.sequence, value));
        }
    }

    pub fn meets_requirements(&self, request: &PromoteRequest) -> bool {
        request.requirements.iter().all(|requirement| {
            let key =
                (request.pool_id, request.version.set_digest, requirement.get_key().to_owned());
            requirement.is_met_by(self.latest.get(&key).map(|(_, value)| value.as_str()))
        })
    }

    /// Returns whether a write that `annotation` has not observed has set one of its keys otherwise.
    pub fn has_conflict(&self, annotation: &Annotation) -> bool {
        annotation.values.iter().any(|(key, value)| {
            let latest = self.latest.get(&(annotation.pool_id, annotation.set_digest, key.clone()));
            latest
                .is_some_and(|(sequence, other)| *sequence >= annotation.sequence && other != value)
        })
    }
}
