//! The policy that a pool's records give, by comparing every pair of them.

use std::{collections::BTreeSet, sync::Arc};

use mergemesh_crdt::{PolicyDetails, PolicyWrite};
use mergemesh_types::{Hash, Policy};

/// The index of `promoters` in [`Policy::split_rules`].
const PROMOTERS_INDEX: usize = 1;

#[derive(Clone, Default)]
pub struct PolicyLedger {
    attempts: Vec<Arc<(Hash, PolicyWrite, PolicyDetails)>>,
    policy: Option<Arc<Policy>>,
}

impl PolicyLedger {
    pub(super) fn apply_write(&mut self, write: PolicyWrite, details: PolicyDetails) {
        self.attempts.push(Arc::new((write.compute_id(details.request_id), write, details)));
        let mut values = Vec::new();
        for (_, write, details) in self.attempts.iter().map(Arc::as_ref) {
            for (index, origin) in details.origins.into_iter().enumerate() {
                let is_superseded = self.attempts.iter().map(|it| &it.2).any(|other| {
                    other.observed_prefixes.contains(&origin) && other.origins[index] != origin
                });
                if !is_superseded {
                    values.push((index, &write.policy));
                }
            }
        }
        let rules = values.iter().map(|(index, policy)| policy.split_rules()[*index].clone());
        let mut policy = rules.fold(Policy::default(), Policy::combine_rules);
        // If one write unsets `promoters` and a concurrent one changes it, only admins promote.
        if values.iter().any(|(index, it)| *index == PROMOTERS_INDEX && it.promoters.is_none()) {
            policy.promoters = policy.promoters.map(|_| BTreeSet::new());
        }
        self.policy = Some(policy.into());
    }

    pub fn get_policy(&self) -> Option<&Policy> {
        self.policy.as_deref()
    }

    pub fn has_write(&self, id: &Hash) -> bool {
        self.attempts.iter().any(|attempt| attempt.0 == *id)
    }

    /// Returns whether the details of a new `write` name exactly these records, and its changed rules.
    pub fn has_details(&self, write: &PolicyWrite, details: &PolicyDetails) -> bool {
        let known =
            self.attempts.iter().flat_map(|it| it.2.origins.into_iter().chain([it.0.get_prefix()]));
        let known: BTreeSet<_> = known.chain([0]).collect();
        let previous = self.get_policy().cloned().unwrap_or_default().split_rules();
        let mut rules = write.policy.split_rules().into_iter().zip(previous).zip(details.origins);
        details.observed_prefixes.is_subset(&known)
            && self.attempts.iter().all(|it| details.observed_prefixes.contains(&it.0.get_prefix()))
            && rules.all(|((new, old), origin)| {
                new == old || origin == write.compute_id(details.request_id).get_prefix()
            })
    }

    pub fn get_sequence(&self) -> u64 {
        self.attempts.iter().map(|attempt| attempt.1.sequence).max().unwrap_or(0)
    }

    /// Returns the head that a write must name if it has observed all of these records.
    pub fn compute_head_id(&self) -> Hash {
        let is_observed =
            |prefix| self.attempts.iter().any(|it| it.2.observed_prefixes.contains(&prefix));
        let ids = self.attempts.iter().map(|attempt| (attempt.0.get_prefix(), attempt.0));
        let tips: BTreeSet<_> = ids.filter(|(prefix, _)| !is_observed(*prefix)).collect();
        match Vec::from_iter(tips.iter().map(|(_, id)| &id.0[..]))[..] {
            [] | [_] => tips.first().map(|(_, id)| *id).unwrap_or_default(),
            ref ids => Hash::hash_parts(ids),
        }
    }
}
