//! Every annotation. Those of the workload have one key, and no author with the role `admin`.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_crdt::Annotation;
use mergemesh_protocol::{AnnotateRequest, PromoteRequest};
use mergemesh_types::Hash;

#[derive(Clone, Default)]
pub(crate) struct AnnotationLedger {
    /// The results of [`hash_annotation`].
    pub hashes: BTreeSet<Hash>,
    /// The writes of each pool id, set digest and client's key.
    writes: BTreeMap<(Hash, Hash, String), BTreeSet<KeyWrite>>,
}

/// The greatest one prevails.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct KeyWrite {
    sequence: u64,
    is_qualified: bool,
    value: String,
    team: String,
}

/// Removes only the suffix `!`, which stands for the record's team. A key with another matches no request.
fn strip_team_suffix(key: &str) -> &str {
    key.strip_suffix('!').unwrap_or(key)
}

/// Returns `annotation` with the keys that its client has sent.
pub(crate) fn strip_team_suffixes(annotation: &Annotation) -> Annotation {
    let values = (annotation.values.iter())
        .map(|(key, value)| (strip_team_suffix(key).to_owned(), value.clone()));
    Annotation { values: values.collect(), ..annotation.clone() }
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
        self.hashes.insert(hash_annotation(&strip_team_suffixes(&annotation)));
        let Annotation { pool_id, set_digest, sequence, team, values } = annotation;
        for (stored_key, value) in values {
            let key = strip_team_suffix(&stored_key);
            let is_qualified = key != stored_key;
            let write = KeyWrite { sequence, is_qualified, value, team: team.clone() };
            self.writes.entry((pool_id, set_digest, key.to_owned())).or_default().insert(write);
        }
    }

    /// Returns the team that has the unqualified `key`, and the latest write of each team.
    fn get_team_writes(
        &self,
        pool_id: Hash,
        set_digest: Hash,
        key: &str,
    ) -> (Option<&str>, BTreeMap<&str, &KeyWrite>) {
        let writes = self.writes.get(&(pool_id, set_digest, key.to_owned())).into_iter().flatten();
        let owner = writes.clone().rfind(|write| !write.is_qualified).map(|it| it.team.as_str());
        (owner, writes.map(|write| (write.team.as_str(), write)).collect())
    }

    pub fn meets_requirements(&self, request: &PromoteRequest) -> bool {
        request.requirements.iter().all(|requirement| {
            let (pool_id, set_digest) = (request.pool_id, request.version.set_digest);
            let (_, writes) = self.get_team_writes(pool_id, set_digest, requirement.get_key());
            !writes.is_empty()
                && writes.values().all(|write| requirement.is_met_by(Some(&write.value)))
        })
    }

    /// Returns whether a write that `request` has not observed has set one of its keys otherwise. Another
    /// team's qualified key counts only for an admin.
    pub fn has_conflict(&self, request: &AnnotateRequest) -> bool {
        let (requester, sequence) = (&request.requester, derive_annotation(request).sequence);
        request.values.iter().any(|(key, value)| {
            let (owner, writes) = self.get_team_writes(request.pool_id, request.set_digest, key);
            writes.into_iter().any(|(team, write)| {
                (requester.is_admin || team == requester.team || owner == Some(team))
                    && write.sequence >= sequence
                    && write.value != *value
            })
        })
    }

    /// Returns whether `annotation` qualifies exactly the keys of a team's `request` that another team has.
    pub fn has_expected_keys(&self, request: &AnnotateRequest, annotation: &Annotation) -> bool {
        request.values.keys().all(|key| {
            let (owner, _) = self.get_team_writes(request.pool_id, request.set_digest, key);
            let has_other_owner = owner.is_some_and(|team| team != request.requester.team);
            annotation.values.contains_key(key) == (request.requester.is_admin || !has_other_owner)
        })
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_protocol::Requester;

    use super::*;

    fn create_request(team: &str, observed_sequence: u64, key: &str) -> AnnotateRequest {
        AnnotateRequest {
            pool_id: Hash([1; 32]),
            set_digest: Hash([2; 32]),
            observed_sequence: Some(observed_sequence),
            values: [(key.to_owned(), format!("{team}{observed_sequence}"))].into(),
            requester: Requester { team: team.to_owned(), is_admin: false },
        }
    }

    #[test]
    fn detects_a_wrong_suffix_an_overwrite_and_an_ignored_change() {
        let create_annotation =
            |team, sequence, key| derive_annotation(&create_request(team, sequence, key));
        let mut ledger = AnnotationLedger::default();
        ledger.apply_annotation(create_annotation("a", 0, "score"));
        let request = create_request("b", 1, "score");
        for (key, is_origin, is_expected) in
            [("score!", true, true), ("score!a", false, true), ("score", true, false)]
        {
            let annotation = create_annotation("b", 1, key);
            assert_eq!(strip_team_suffixes(&annotation) == derive_annotation(&request), is_origin);
            assert_eq!(ledger.has_expected_keys(&request, &annotation), is_expected);
        }
        ledger.apply_annotation(create_annotation("b", 2, "score!"));
        let conflicts = [("c", 0), ("c", 1), ("b", 1), ("b", 3)]
            .map(|(team, sequence)| ledger.has_conflict(&create_request(team, sequence, "score")));
        assert_eq!(conflicts, [true, false, true, false]);
    }
}
