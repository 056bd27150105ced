//! A pool's policy: a register whose **head** is its highest-ordered write.

use std::collections::BTreeMap;

use mergemesh_types::{Hash, Policy};
use serde::{Deserialize, Serialize};

use crate::Record;

/// The whole policy after one write, so a replica needs no earlier record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyWrite {
    pub pool_id: Hash,
    pub observed_head: Hash,
    /// Exceeds the sequence of `observed_head`, and the count of writes that its node had.
    pub sequence: u64,
    /// The team of the admin's token.
    pub team: String,
    pub policy: Policy,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct PolicyRegister {
    /// The record of each write, by its id. Of several attempts, the highest-ordered one prevails.
    writes: BTreeMap<Hash, (Record, PolicyWrite)>,
    /// The sequence and the id of the head.
    head: (u64, Hash),
}

impl PolicyWrite {
    /// Every attempt of a request has the same id, which clients name as the head.
    pub fn compute_id(&self) -> Hash {
        let bytes = postcard::to_stdvec(&self.policy).expect("a policy is serializable");
        Hash::hash_parts(&[b"mergemesh policy v1\0", &self.observed_head.0, &bytes])
    }
}

impl PolicyRegister {
    pub(crate) fn apply_write(&mut self, record: &Record, write: PolicyWrite) {
        let (id, order) = (write.compute_id(), (write.sequence, record.get_sort_key()));
        self.head = self.head.max((write.sequence, id));
        let attempt = self.writes.get(&id);
        if attempt.is_none_or(|(other, it)| order > (it.sequence, other.get_sort_key())) {
            self.writes.insert(id, (record.clone(), write));
        }
    }

    /// Returns the head that the next write names. It is all zeros before the first write.
    pub fn get_head_id(&self) -> Hash {
        self.head.1
    }

    pub fn get_write(&self, id: &Hash) -> Option<&(Record, PolicyWrite)> {
        self.writes.get(id)
    }

    pub fn get_head(&self) -> Option<&(Record, PolicyWrite)> {
        self.get_write(&self.head.1)
    }

    pub fn get_policy(&self) -> Option<&Policy> {
        self.get_head().map(|(_, write)| &write.policy)
    }

    /// Returns whether there are more writes than the head can have observed, so that it has
    /// overridden a concurrent one.
    pub fn has_conflict(&self) -> bool {
        self.writes.len() as u64 > self.head.0
    }

    /// Returns the write that follows `observed_head` if that is the head.
    pub fn create_write(
        &self,
        pool_id: Hash,
        observed_head: Hash,
        team: &str,
        policy: Policy,
    ) -> PolicyWrite {
        let sequence = self.head.0.max(self.writes.len() as u64).saturating_add(1);
        PolicyWrite { pool_id, observed_head, sequence, team: team.to_owned(), policy }
    }
}
