//! Finds the records that a plan depends on and has not observed.
//!
//! A prepared replica returns its records on the guard's topics, stored or not. The entry node
//! commits only once it has stored those and its own, and has planned again. It need not know
//! whether a record is older or later than its own: the fold of the records decides that.

use std::collections::BTreeSet;

use mergemesh_crdt::{BatchKey, Misses, Operation, Pool, Pools, Record, SlotWrite};
use mergemesh_types::{Hash, derive_contribution_id};

use crate::{
    records::{Records, decode_removal},
    wire::{Guard, Topic},
};

/// The largest encoding of an entry of `Guard::observed_prefixes`.
const PREFIX_SIZE: usize = 10;

fn iter_lifecycle_records(pool: &Pool) -> impl Iterator<Item = &Record> {
    let creation = pool.get_any_creation().map(|(record, _)| record);
    let repetition = pool.lifecycle.get_repeated_creation().map(|(_, record)| record);
    creation.into_iter().chain(pool.lifecycle.get_deciding_record()).chain(repetition)
}

/// Lists the stored records from which another node derives the state of `topic`. It omits those of
/// `listed_batches`, and adds the others' batches to it, since one batch may decide thousands of topics.
fn list_deciding_records<'a>(
    pools: &'a Pools,
    pool_id: &Hash,
    topic: &Topic,
    listed_batches: &mut BTreeSet<BatchKey>,
) -> Vec<&'a Record> {
    let pool = pools.get_pool(pool_id);
    if let Topic::PoolName(name) = topic {
        let named = pools.iter_created().filter(|(_, definition, _)| definition.name == *name);
        return named.map(|(.., pool)| pool).chain(pool).flat_map(iter_lifecycle_records).collect();
    }
    let Some(pool) = pool else { return Vec::new() };
    let set = &pool.contributions;
    let list_adds = |id: &Hash| {
        let adds = set.get_tag(id).into_iter().flat_map(|tag| tag.decode_adds());
        Vec::from_iter(adds.map(|(record, _)| record))
    };
    match topic {
        Topic::PoolName(_) => Vec::new(),
        Topic::Ancestry => pools.list_ancestry_records(pool_id),
        Topic::AncestorRemovals(payload_hash) => (pools.list_ancestor_ids(pool_id).iter())
            .flat_map(|id| {
                list_deciding_records(pools, id, &Topic::Removals(*payload_hash), listed_batches)
            })
            .collect(),
        Topic::Policy => pool.policy.list_deciding_records(),
        Topic::Annotations(set_digest) => {
            pool.annotations.iter_writes(set_digest).map(|(record, _)| record).collect()
        }
        Topic::Files => Vec::from_iter(pool.get_files().map(|(record, _)| record)),
        Topic::VersionName(name) => {
            let pins = pool.pins.iter_named(name).flat_map(|element| {
                let unpin = element.unpin.iter().map(|(_, record)| record);
                let pin = element.pin.iter().map(|(record, _)| record);
                pin.chain(element.iter_current_repetitions()).chain(unpin)
            });
            let head = pool.channels.get_channel(name).map(|channel| &channel.get_head().0);
            pins.chain(head).collect()
        }
        Topic::Slot(slot) => {
            let head = set.get_head_write(slot).filter(|head| listed_batches.insert(head.batch));
            head.into_iter().flat_map(|head| set.iter_batch_records(head.batch)).collect()
        }
        Topic::Pushes(id) => list_adds(id),
        Topic::Selections(id) => set.list_further_deciding_records(id, listed_batches),
        Topic::LiveSlots(team) => (set.iter_team_live_ids(team))
            .flat_map(|id| {
                [set.list_further_deciding_records(id, listed_batches), list_adds(id)].concat()
            })
            .collect(),
        Topic::Removals(payload_hash) => {
            let revision = set.get_open_revision(payload_hash);
            let mut records = Vec::from_iter(set.iter_restriction_records(payload_hash));
            let Some(removed_revision) = revision.checked_sub(1) else { return records };
            records.extend(list_adds(&derive_contribution_id(payload_hash, revision)));
            records.extend(set.get_restriction(payload_hash, removed_revision));
            records.extend(set.get_retraction(payload_hash, removed_revision));
            records
        }
    }
}

/// Lists the topics of the operation's own pool whose state it may change.
fn list_changed_topics(record: &Record, operation: Operation) -> Vec<Topic> {
    let list_slot_topics = |write: SlotWrite| {
        let ids = [write.contribution_id].into_iter().chain(write.previous_id);
        let team = Topic::LiveSlots(write.slot.team.clone());
        ids.map(Topic::Selections).chain([team, Topic::Slot(write.slot)])
    };
    match operation {
        Operation::SetPolicy(_) => vec![Topic::Policy],
        Operation::Annotate(annotation) => vec![Topic::Annotations(annotation.set_digest)],
        Operation::SetFiles(_) => vec![Topic::Files],
        Operation::Pin(pin) => vec![Topic::VersionName(pin.name)],
        Operation::Unpin { name, .. } => vec![Topic::VersionName(name)],
        Operation::Promote(promotion) => vec![Topic::VersionName(promotion.name)],
        Operation::WriteSlots(part) => part.writes.into_iter().flat_map(list_slot_topics).collect(),
        Operation::Keep(keep) => vec![Topic::Selections(keep.contribution_id)],
        Operation::RestrictResubmission { payload_hash, .. }
        | Operation::RestrictActivation { payload_hash, .. } => vec![Topic::Removals(payload_hash)],
        operation => {
            let add_topics = operation.into_add().into_iter().flat_map(|add| {
                let id = derive_contribution_id(&add.payload.hash, add.revision);
                [Topic::Pushes(id), Topic::LiveSlots(add.team)]
            });
            let removal = decode_removal(record).map(|(_, hash, _)| Topic::Removals(hash));
            add_topics.chain(removal).collect()
        }
    }
}

impl Guard {
    /// Returns the guard of as many of `topics` as fit in `max_size` bytes.
    pub(super) fn new(
        pools: &Pools,
        pool_id: Hash,
        topics: BTreeSet<Topic>,
        max_size: usize,
    ) -> Self {
        let (mut guard, mut topic_size) = (Self { pool_id, ..Self::default() }, 0);
        let mut listed_batches = BTreeSet::new();
        for topic in topics {
            let records = list_deciding_records(pools, &pool_id, &topic, &mut listed_batches);
            topic_size += postcard::to_stdvec(&topic).expect("a topic is serializable").len();
            let prefix_count = guard.observed_prefixes.len() + records.len();
            if topic_size + prefix_count * PREFIX_SIZE > max_size {
                break;
            }
            guard.observed_prefixes.extend(records.iter().map(|it| it.get_id().get_prefix()));
            guard.topics.insert(topic);
        }
        guard
    }

    /// Returns whether `record` may change the state of one of the topics.
    pub(super) fn is_affected_by(&self, pools: &Pools, record: &Record) -> bool {
        let Some(operation) = record.decode_operation() else { return false };
        let Some(pool_id) = operation.get_pool_id() else { return false };
        let definition = match &operation {
            Operation::CreatePool(definition) => Some(definition),
            Operation::SoftDeletePool(_)
            | Operation::RestorePool { .. }
            | Operation::RepeatCreation { .. }
            | Operation::PurgeObserved(_)
            | Operation::PurgePool { .. } => {
                pools.get_pool(&pool_id).and_then(Pool::get_any_creation).map(|(_, it)| it)
            }
            Operation::SetAncestry(_) | Operation::SetTransitiveAncestry(_) => {
                return self.topics.contains(&Topic::Ancestry);
            }
            Operation::Retract { payload_hash, revision, .. }
                if self.topics.contains(&Topic::Ancestry)
                    && pools.is_folded(&self.pool_id, &pool_id, &(*payload_hash, *revision)) =>
            {
                return true;
            }
            _ if pool_id != self.pool_id => {
                let is_guarded = |topic: &Topic| {
                    matches!(topic, Topic::Removals(hash)
                        if self.topics.contains(&Topic::AncestorRemovals(*hash)))
                };
                return list_changed_topics(record, operation).iter().any(is_guarded)
                    && pools.list_ancestor_ids(&self.pool_id).contains(&pool_id);
            }
            _ => {
                let topics = list_changed_topics(record, operation);
                return topics.iter().any(|topic| self.topics.contains(topic));
            }
        };
        pool_id == self.pool_id
            || definition.is_some_and(|it| self.topics.contains(&Topic::PoolName(it.name.clone())))
    }

    /// Adds to `misses` the next unloaded records that [`Self::list_unobserved_records`] needs.
    pub(crate) fn find_misses(&self, pools: &Pools, misses: &mut Misses) {
        let mut listed_batches = BTreeSet::new();
        for topic in &self.topics {
            misses.run_read(|| {
                list_deciding_records(pools, &self.pool_id, topic, &mut listed_batches)
            });
        }
    }

    /// Lists the node's stored and unstored records on the topics that the guard has not observed.
    pub(super) fn list_unobserved_records(&self, records: &Records) -> Vec<Record> {
        if self.topics.is_empty() {
            return Vec::new();
        }
        let (pools, mut listed_batches) = (records.get_pools(), BTreeSet::new());
        let stored = self.topics.iter().flat_map(|topic| {
            list_deciding_records(pools, &self.pool_id, topic, &mut listed_batches)
        });
        let unstored = records.iter_unstored().filter(|record| self.is_affected_by(pools, record));
        let mut unobserved: Vec<_> = (stored.chain(unstored))
            .filter(|record| !self.observed_prefixes.contains(&record.get_id().get_prefix()))
            .cloned()
            .collect();
        unobserved.sort_by_key(Record::get_sort_key);
        unobserved.dedup();
        unobserved
    }
}
