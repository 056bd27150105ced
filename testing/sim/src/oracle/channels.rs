//! A channel moves in one step, and resolves to one version whose files the node holds.

use mergemesh_crdt::{ChannelSet, ChannelVersion, Promotion};
use mergemesh_protocol::{PromoteRequest, WriteAck};
use mergemesh_types::{Hash, PayloadId};

use super::{
    Ledger, Observation, Oracle,
    durability::Subject,
    governance::is_promoter,
    ledger::{ChannelLedger, PINNED_COUNT, hash_name, iter_versions},
};
use crate::{Check, driver::Process, world::World};

impl Oracle {
    /// Checks a new promotion of `request`. `ledger` has the records of its entry node.
    pub(super) fn check_promotion(
        &self,
        ledger: &Ledger,
        request: &PromoteRequest,
        promotion: &Promotion,
    ) -> Result<(), (Check, &'static str)> {
        let PromoteRequest { pool_id, requester, guard, version, .. } = request;
        let channel = ledger.get_channel(pool_id, &hash_name(&request.name));
        let (head_id, head) = channel.map(ChannelLedger::get_head).unzip();
        let head_id = head_id.unwrap_or(ChannelSet::INITIAL_HEAD);
        let get_order = |promotion: &Promotion| (promotion.current.sequence, promotion.minor);
        let owner = head.map_or(&requester.team, |head| &head.owner);
        let previous = head.into_iter().flat_map(iter_versions).filter(|other| other != version);
        let current_digest = head.map(|head| head.current.version.set_digest);
        let is_guarded = guard.head.or(guard.request_id).or(request.expected_digest).is_some();
        let is_repeated = (channel.into_iter().flat_map(ChannelLedger::iter_promotions))
            .any(|(_, earlier)| !is_guarded && earlier.current.version == *version);
        let mut ids = request.contributions.iter().map(|entry| &entry.contribution_id);
        if is_repeated
            || guard.head.is_some_and(|id| id != head_id)
            || request.expected_digest.is_some_and(|digest| Some(digest) != current_digest)
        {
            Err((Check::DelayedRequest, "the channel has moved since the client's read"))
        } else if promotion.observed_head != head_id
            || Some(get_order(promotion)) <= head.map(get_order)
        {
            Err((Check::SlotOrder, "it does not follow its entry node's head"))
        } else if promotion.owner != *owner
            || !requester.is_admin
                && requester.team != *owner
                && !is_promoter(ledger, pool_id, &requester.team)
        {
            Err((Check::TeamRights, "the channel belongs to another team"))
        } else if !ledger.annotations.meets_requirements(request) {
            Err((Check::PolicyIsEnforced, "its version fails a requirement"))
        } else if ids.any(|id| self.is_removed(ledger, *pool_id, id)) {
            Err((Check::RetractionIsFinal, "its version has a retracted contribution"))
        } else if !iter_versions(promotion).skip(1).eq(previous.take(PINNED_COUNT - 1)) {
            Err((Check::CorrectResponse, "it does not pin the two previous versions"))
        } else {
            Ok(())
        }
    }
}

impl Observation {
    /// Returns whether `entry` of `head` precedes a version that this process's readers could get.
    pub(super) fn is_earlier_move(&self, head: &Promotion, entry: &ChannelVersion) -> bool {
        let last_sequence = self.channel_sequences.get(&(head.pool_id, hash_name(&head.name)));
        *entry != head.current && Some(&entry.sequence) < last_sequence
    }

    /// Returns the newest version of `head` whose files are held, and that is no earlier move.
    pub(super) fn find_held_version(
        &self,
        head: &Promotion,
        is_held: impl Fn(Hash) -> bool,
    ) -> Option<ChannelVersion> {
        let mut entries = head.iter_versions().filter(|entry| !self.is_earlier_move(head, entry));
        entries.find(|entry| entry.version.get_blobs().iter().all(|it| is_held(it.hash))).copied()
    }
}

impl World {
    /// Lists the record and the versions that an acknowledged promotion has saved. Returns `None`
    /// unless `ack` names a promotion of the requested version.
    pub(super) fn list_promoted_subjects(
        &self,
        request: &PromoteRequest,
        ack: &WriteAck,
    ) -> Option<Vec<Subject>> {
        let (pool_id, name_hash, id) = (request.pool_id, hash_name(&request.name), ack.subject_id);
        let channel = self.oracle.ledger.get_channel(&pool_id, &name_hash)?;
        let promotion =
            channel.find_promotion(id).filter(|it| it.current.version == request.version)?;
        // A retry of a promotion that a later one has followed confirms the files of that one.
        let has_files = !ack.is_duplicate || channel.get_head().0 == id;
        let versions = iter_versions(promotion).enumerate().filter(|(_, version)| {
            has_files && !request.skipped_blobs.iter().any(|hash| version.has_blob(hash))
        });
        let indexes = versions.map(|(index, _)| Some(index)).chain([None]);
        Some(indexes.map(|index| Subject::Promotion { pool_id, name_hash, id, index }).collect())
    }

    fn check_channel(
        &self,
        node: usize,
        process: &Process,
        (head, resolved): (&Promotion, Option<ChannelVersion>),
        previous: Option<&ChannelVersion>,
    ) -> Result<(), &'static str> {
        let list_hashes = |entry: &ChannelVersion| entry.version.get_blobs().map(|blob| blob.hash);
        let is_held = |hash: &Hash| process.get_file(*hash).is_some();
        let was_lost = |hash: &Hash| process.observation.unreadable_blobs.contains(hash);
        match resolved {
            _ if list_hashes(&head.current).iter().all(is_held)
                && resolved != Some(head.current) =>
            {
                Err("it holds the current version")
            }
            None if previous.is_some_and(|it| !list_hashes(it).iter().any(was_lost)) => {
                Err("it has served a version")
            }
            Some(entry)
                if previous.is_some_and(|it| it.sequence > entry.sequence)
                    || process.observation.is_earlier_move(head, &entry) =>
            {
                Err("it has served a later version")
            }
            Some(entry)
                if !list_hashes(&entry).iter().all(|it| self.is_blob_present(node, *it)) =>
            {
                Err("it lacks a file of that version")
            }
            _ => Ok(()),
        }
    }

    /// `check_channels` misses a move if the same event deletes the pool.
    pub fn observe_channel_move(&mut self, node: usize, pool_id: Hash, name: &str, sequence: u64) {
        if let Some(process) = self.get_process(node) {
            let last = process
                .observation
                .channel_sequences
                .entry((pool_id, hash_name(name)))
                .or_default();
            *last = sequence.max(*last);
        }
    }

    /// Until a pool's deletion, the readers of a channel without a served version get the current one.
    /// `check_channels` misses that move if the deletion follows before its next call.
    pub(super) fn observe_last_channel_moves(&mut self, node: usize, pool_id: Hash) {
        let Some(Process { core, observation, .. }) = self.get_process(node) else { return };
        let is_held = |hash| core.get_file(&PayloadId(hash)).is_some();
        let heads = observation.ledger.iter_channels(&pool_id).map(|(_, it)| it.get_head().1);
        let unserved = heads.filter(|head| {
            core.get_served_channel(&pool_id, &head.name).is_none()
                && observation.find_held_version(head, is_held).is_none()
        });
        let moves = Vec::from_iter(unserved.map(|it| (it.name.clone(), it.current.sequence)));
        for (name, sequence) in moves {
            self.observe_channel_move(node, pool_id, &name, sequence);
        }
    }

    /// Resolves each channel through the node, as a reader does.
    pub fn check_channels(&mut self, node: usize) {
        let process = self.hosts[node].process.as_deref();
        let Some(process) = process.filter(|process| process.core.is_caught_up()) else { return };
        let (ledger, mut served) = (&process.observation.ledger, Vec::new());
        for (pool_id, _) in ledger.iter_pools().collect::<Vec<_>>() {
            for (name_hash, channel) in ledger.iter_channels(&pool_id).collect::<Vec<_>>() {
                let (key, (_, head)) = ((pool_id, name_hash), channel.get_head());
                let resolved = self.resolve_channel(node, head);
                let previous = process.observation.served_channels.get(&key);
                if let Err(reason) = self.check_channel(node, process, (head, resolved), previous) {
                    let message = format!(
                        "node{node} resolves {} of pool {pool_id:?} to {resolved:?}, although {reason}",
                        head.name
                    );
                    return self.report_violation(Check::ChannelResolves, message);
                }
                // Without a served version, readers get the current one.
                served.push((key, resolved, resolved.unwrap_or(head.current).sequence));
            }
        }
        if let Some(process) = self.get_process(node) {
            for (key, resolved, sequence) in served {
                process.observation.served_channels.extend(resolved.map(|version| (key, version)));
                process.observation.channel_sequences.insert(key, sequence);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use mergemesh_crdt::{Deletion, Operation, PinnedVersion, Record};
    use mergemesh_protocol::{Event, WriteRequest};
    use mergemesh_types::BlobRef;

    use super::*;
    use crate::oracle::errors::tests::create_fleet;

    /// Node 4 stores `move_count` moves of a channel and its pool's deletion in one event. It then gets the files
    /// of the first move. Returns whether the oracle requires it to serve that move after a restore.
    fn must_serve_first_move(move_count: u64) -> bool {
        let (mut world, _) = create_fleet();
        let (pool_id, _) = world.oracle.ledger.iter_pools().next().unwrap();
        let base = BlobRef { hash: Hash([1; 32]), size: 1000 };
        let create_entry = |sequence: u64| {
            let blob = BlobRef { hash: Hash([sequence as u8; 32]), ..base };
            let version = PinnedVersion { set_digest: blob.hash, model: blob, manifest: blob };
            ChannelVersion { sequence, version }
        };
        let promotion = Promotion {
            pool_id,
            name: "production".to_owned(),
            write_id: Hash([9; 32]),
            observed_head: ChannelSet::INITIAL_HEAD,
            resolved_heads: Vec::new(),
            minor: 0,
            owner: "team0".to_owned(),
            team: "team0".to_owned(),
            current: create_entry(move_count),
            previous: (1..move_count).rev().map(create_entry).collect(),
        };
        let deletion = Deletion { pool_id, revision: 0, observed_prefixes: Vec::new() };
        let records = vec![
            Record::new(1, &Operation::Promote(promotion)),
            Record::new(2, &Operation::SoftDeletePool(deletion)),
        ];
        world.observe_event(4, &Event::RecordsStored(records));
        let (name, recipe) = ("other".to_owned(), base.hash.0.to_vec());
        let (deletion_count, base_versions) = (None, Vec::new());
        let request =
            WriteRequest::CreatePool { name, recipe, base, deletion_count, base_versions };
        world.send_request(4, request, 0);
        world.advance_time(Duration::from_secs(5)).unwrap();
        world.observe_pool_start(4, pool_id);
        !world.get_process(4).unwrap().observation.served_channels.is_empty()
    }

    #[test]
    fn a_restored_channel_must_serve_its_held_version_unless_it_had_moved_on() {
        assert_eq!([1, 2].map(must_serve_first_move), [true, false]);
    }
}
