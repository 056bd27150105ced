//! A pool's policy: a register for each rule, so that concurrent changes of different rules all
//! hold. Concurrent changes of one rule give its stricter value.
//!
//! A write has the whole policy, and for each rule its **origin**: the write that last changed it.
//! A write supersedes every other origin that it has observed.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_types::{Hash, Policy};

use crate::{ExtendedRules, Operation, PolicyDetails, PolicyWrite, Record, record::OMITTED_ORIGIN};

/// Keeps the largest policy within one record. An origin that is left out only stays in effect.
const MAX_OBSERVED_COUNT: usize = 512;
/// The origin of a rule that no write has changed.
const INITIAL_ORIGIN: u64 = 0;

#[derive(Clone, Debug, Default, PartialEq)]
struct Origins {
    /// Each origin that is not superseded, with the id of a write that has its value.
    current: BTreeMap<u64, Hash>,
    superseded: BTreeSet<u64>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct PolicyRegister {
    /// The record of each write, by its id. Of several attempts, the highest-ordered one prevails.
    writes: BTreeMap<Hash, (Record, PolicyWrite)>,
    /// The sequence and the id of the highest-ordered write.
    head: (u64, Hash),
    rules: [Origins; Policy::RULE_COUNT],
    /// Every write is its own origin here, so the current ones are those that no write has observed.
    tips: Origins,
    /// The id prefixes of the writes without details, and the order of the highest one.
    whole_prefixes: BTreeSet<u64>,
    whole_head: Option<(u64, Hash)>,
    policy: Option<Policy>,
}

impl Origins {
    fn apply_write(&mut self, origin: u64, id: Hash, observed_prefixes: &BTreeSet<u64>) {
        self.superseded.extend(observed_prefixes.iter().filter(|prefix| **prefix != origin));
        let current_id = self.current.entry(origin).or_insert(id);
        *current_id = id.max(*current_id);
        self.current.retain(|origin, _| !self.superseded.contains(origin));
    }
}

impl PolicyRegister {
    pub(crate) fn apply_write(&mut self, record: &Record, write: PolicyWrite) {
        let details = record.decode_policy_details();
        let id = write.compute_id(details.as_ref().and_then(|details| details.request_id));
        let order = (write.sequence, record.get_sort_key());
        let observed_head = write.observed_head;
        self.head = self.head.max((write.sequence, id));
        let attempt = self.writes.get(&id);
        if attempt.is_none_or(|(other, it)| order > (it.sequence, other.get_sort_key())) {
            self.writes.insert(id, (record.clone(), write));
        }
        let prefix = id.get_prefix();
        let details = details.unwrap_or_else(|| {
            self.whole_prefixes.insert(prefix);
            self.whole_head = self.whole_head.max(Some((order.0, id)));
            let observed_prefixes = [INITIAL_ORIGIN, observed_head.get_prefix()].into();
            PolicyDetails {
                origins: [prefix; Policy::BASIC_RULE_COUNT],
                observed_prefixes,
                request_id: None,
            }
        });
        let extended = record.decode_extended_rules().map_or([OMITTED_ORIGIN; _], |it| it.origins);
        let origins = details.origins.into_iter().chain(extended).chain([prefix]);
        for (register, origin) in self.rules.iter_mut().chain([&mut self.tips]).zip(origins) {
            if origin != OMITTED_ORIGIN {
                register.apply_write(origin, id, &details.observed_prefixes);
            }
        }
        let values = self.rules.iter().enumerate().flat_map(|(index, rule)| {
            let writes =
                self.list_current_origins(rule).into_iter().map(|(_, id)| &self.writes[&id]);
            writes.map(move |(_, write)| (index, &write.policy))
        });
        self.policy = Some(Policy::from_concurrent_rules(values));
    }

    /// Lists the origins in effect, with a write of each. Only defective records supersede them all.
    fn list_current_origins(&self, origins: &Origins) -> Vec<(u64, Hash)> {
        let whole_head = self.whole_head.map(|(_, id)| id.get_prefix());
        let current: Vec<_> = (origins.current.iter().map(|(origin, id)| (*origin, *id)))
            .filter(|(it, _)| !self.whole_prefixes.contains(it) || Some(*it) == whole_head)
            .collect();
        if current.is_empty() { vec![(self.head.1.get_prefix(), self.head.1)] } else { current }
    }

    /// Returns the head that the next write names. It is all zeros before the first write, and
    /// changes with each concurrent write, so that no write supersedes one that its client missed.
    pub fn get_head_id(&self) -> Hash {
        match &self.list_current_origins(&self.tips)[..] {
            [(_, id)] => *id,
            tips => Hash::hash_parts(&Vec::from_iter(tips.iter().map(|(_, id)| &id.0[..]))),
        }
    }

    /// Lists the records that decide the policy: those of the writes that no other has observed, and
    /// of the block list if one of them omits it.
    pub fn list_deciding_records(&self) -> Vec<&Record> {
        let mut records = self.list_origin_records(&self.tips);
        let mut details = records.iter().filter_map(|record| record.decode_policy_details());
        if details.any(|it| it.origins[Policy::BLOCK_INDEX] == OMITTED_ORIGIN) {
            let mut block_records = self.list_block_records();
            block_records.retain(|record| !records.contains(record));
            records.extend(block_records);
        }
        records
    }

    /// Lists the records of the writes that have the current block list between them.
    pub fn list_block_records(&self) -> Vec<&Record> {
        self.list_origin_records(&self.rules[Policy::BLOCK_INDEX])
    }

    fn list_origin_records(&self, origins: &Origins) -> Vec<&Record> {
        let ids = self.list_current_origins(origins).into_iter();
        ids.filter_map(|(_, id)| Some(&self.get_write(&id)?.0)).collect()
    }

    pub fn get_write(&self, id: &Hash) -> Option<&(Record, PolicyWrite)> {
        self.writes.get(id)
    }

    pub fn get_head(&self) -> Option<&(Record, PolicyWrite)> {
        self.get_write(&self.head.1)
    }

    pub fn get_policy(&self) -> Option<&Policy> {
        self.policy.as_ref()
    }

    /// Returns whether there are writes that the highest-ordered one has not observed.
    pub fn has_conflict(&self) -> bool {
        self.writes.len() as u64 > self.head.0 || self.list_current_origins(&self.tips).len() > 1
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

    /// Returns the origin of each rule after `write`.
    fn list_new_origins(
        &self,
        write: &PolicyWrite,
        request_id: Option<Hash>,
    ) -> [u64; Policy::RULE_COUNT] {
        let previous_rules = self.policy.clone().unwrap_or_default().split_rules();
        let (rules, prefix) =
            (write.policy.split_rules(), write.compute_id(request_id).get_prefix());
        std::array::from_fn(|index| match self.list_current_origins(&self.rules[index])[..] {
            [(origin, _)] if rules[index] == previous_rules[index] => origin,
            _ => prefix,
        })
    }

    /// Returns a `SetPolicy`, which every release reads, unless the pool has or has had an extended rule.
    pub fn create_operation(&self, write: PolicyWrite, request_id: Option<Hash>) -> Operation {
        if !write.policy.has_extended_rule()
            && self.rules[Policy::BASIC_RULE_COUNT].current.is_empty()
        {
            return Operation::SetPolicy(write);
        }
        let origins = self.list_new_origins(&write, request_id);
        let origins = *origins.last_chunk().expect("the extended rules are the last");
        let (max_rate, require) = (write.policy.max_rate, write.policy.require.clone());
        Operation::SetExtendedPolicy(write, ExtendedRules { max_rate, require, origins })
    }

    /// Returns the details of a result of [`Self::create_write`].
    pub fn create_details(&self, write: &PolicyWrite, request_id: Option<Hash>) -> PolicyDetails {
        let origins = self.list_new_origins(write, request_id);
        let origins = *origins.first_chunk().expect("the basic rules are the first");
        // The earlier writes are for a node that lacks one of the records between them and this one.
        let mut earlier: Vec<_> =
            self.writes.iter().map(|(id, (_, write))| (write.sequence, id.get_prefix())).collect();
        earlier.sort_unstable();
        let registers = [&self.tips].into_iter().chain(&self.rules);
        let current = registers.flat_map(|it| self.list_current_origins(it)).map(|it| it.0);
        let observed = current.chain(earlier.into_iter().rev().map(|(_, prefix)| prefix));
        let observed_prefixes = observed.take(MAX_OBSERVED_COUNT).chain([INITIAL_ORIGIN]).collect();
        PolicyDetails { origins, observed_prefixes, request_id }
    }
}
