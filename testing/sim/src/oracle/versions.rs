//! P2, P3 and P4: what a node may publish, and what it must publish in time.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use mergemesh_protocol::{MergeJob, REPLICA_COUNT};
use mergemesh_types::{Contribution, Hash, PayloadId};

use super::{Ledger, Status, ledger::Write};
use crate::{
    Check,
    driver::{Process, Version},
    world::World,
};

/// After this long without a fault, every running node is expected to have every saved record.
const SPREAD_TIME: Duration = Duration::from_secs(20);
/// A starting node gets the records of a peer within this time after their link has opened.
const FIRST_SYNC_TIME: Duration = Duration::from_secs(3);
/// A healthy node publishes a change within this time plus [`STARVATION_MERGE_COUNT`] merges.
const STARVATION_TIMEOUT: Duration = Duration::from_secs(5);
const STARVATION_MERGE_COUNT: u32 = 6;
/// A node changes to an alternate copy once the holders of a damaged form have supplied nothing for this long.
const REPAIR_STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A merge, disk operation or retry that started during a fault may outlast it by this much.
pub(super) const RECOVERY_TIME: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Versions {
    model_hashes: HashMap<Hash, Hash>,
    /// When each contribution id last entered, and last left, any node's served set.
    pub last_addition: HashMap<Hash, Duration>,
    pub last_removal: HashMap<Hash, Duration>,
    /// The nodes that a measurement strikes with a fault, and whose versions these times omit.
    pub faulty_nodes: Vec<usize>,
    /// Like `last_addition`, for the `faulty_nodes`.
    pub last_faulty_addition: HashMap<Hash, Duration>,
    /// Like `last_addition`, without the `slow_nodes`.
    pub last_fast_addition: HashMap<Hash, Duration>,
    pub slow_nodes: Vec<usize>,
}

/// A peer, and its records when a link to it opened.
pub(super) struct Contact {
    node: usize,
    node_id: Hash,
    open_time: Duration,
    ledger: Ledger,
}

/// Iterates over the entries of `set` whose ids `other` lacks. Both are in contribution id order.
fn subtract_sets<'a>(
    set: &'a [Contribution],
    other: &'a [Contribution],
) -> impl Iterator<Item = &'a Contribution> {
    set.iter().filter(|entry| !contains_id(other, &entry.contribution_id))
}

pub(super) fn contains_id(set: &[Contribution], contribution_id: &Hash) -> bool {
    set.binary_search_by_key(contribution_id, |entry| entry.contribution_id).is_ok()
}

impl World {
    pub fn observe_link(&mut self, node: usize, peer: usize) {
        self.observe_region_size(node);
        let is_catching_up =
            self.get_process(node).is_some_and(|process| !process.core.is_caught_up());
        if is_catching_up && !self.oracle.durability.saved_writes.is_empty() {
            let ledger = self.get_process(peer).map(|process| process.observation.ledger.clone());
            let (node_id, open_time) = (self.hosts[peer].disk.node_id, self.now);
            if let Some((process, ledger)) = self.get_process(node).zip(ledger) {
                process.observation.contacts.push(Contact {
                    node: peer,
                    node_id,
                    open_time,
                    ledger,
                });
            }
        }
    }

    pub fn observe_catch_up(&mut self, node: usize) {
        let now = self.now;
        let Some(process) = self.get_process(node) else { return };
        let observation = &mut process.observation;
        // The adoption of a fleet needs another catch-up, which also uses the links that stay open.
        if observation.catch_up_time.take_if(|_| !process.core.is_caught_up()).is_some() {
            let peers = Vec::from_iter(process.links.values().map(|end| end.peer));
            return peers.into_iter().for_each(|peer| self.observe_link(node, peer));
        }
        if observation.catch_up_time.is_some() || !process.core.is_caught_up() {
            return;
        }
        observation.catch_up_time = Some(now);
        for (pool_id, _) in observation.ledger.iter_pools().collect::<Vec<_>>() {
            self.observe_pool_start(node, pool_id);
        }
        self.delete_orphan_snapshots(node);
        if let Some(message) = self.find_dropped_channel_version(node) {
            self.report_violation(Check::ChannelResolves, message);
        }
        if let Some(message) = self.find_missed_write(node) {
            self.report_violation(Check::CatchUpBeforeServing, message);
        }
        self.get_process(node).map(|process| std::mem::take(&mut process.observation.contacts));
    }

    /// Notes what the node must have in the pool's first version, and may serve for its channels.
    pub(super) fn observe_pool_start(&mut self, node: usize, pool_id: Hash) {
        let now = self.now;
        let Some(Process { core, observation, .. }) = self.get_process(node) else { return };
        observation.pool_start_times.insert(pool_id, now);
        let (ledger, is_held) =
            (&observation.ledger, |hash: Hash| core.get_file(&PayloadId(hash)).is_some());
        for head in ledger.get_slots(&pool_id).into_iter().flat_map(|slots| slots.iter_heads()) {
            observation.slot_arrivals.remove(&head.id);
        }
        for (name_hash, channel) in ledger.iter_channels(&pool_id) {
            let (_, head) = channel.get_head();
            let held = observation.find_held_version(head, is_held);
            observation.served_channels.extend(held.map(|entry| ((pool_id, name_hash), entry)));
        }
        let live: Vec<_> = ledger.iter_live(pool_id).map(|(tag, _)| tag).collect();
        let missing: Vec<_> =
            live.iter().copied().filter(|tag| !is_held(tag.payload_hash)).collect();
        observation.initial_tags.retain(|tag| tag.pool_id != pool_id);
        observation.initial_tags.extend(live);
        missing.into_iter().for_each(|tag| self.record_initial_loss(node, tag));
    }

    /// The disk may be a backup, so a channel starts only with a version that it still pins.
    fn find_dropped_channel_version(&self, node: usize) -> Option<String> {
        let Process { core, observation, .. } = self.hosts[node].process.as_deref()?;
        observation.ledger.iter_pools().find_map(|(pool_id, _)| {
            observation.ledger.iter_channels(&pool_id).find_map(|(_, channel)| {
                let head = channel.get_head().1;
                let served = core.get_served_channel(&pool_id, &head.name)?;
                let is_dropped = head.iter_versions().all(|pinned| *pinned != served);
                is_dropped
                    .then(|| format!("node{node} starts {} at the dropped {served:?}", head.name))
            })
        })
    }

    /// A node that has caught up may lack a write from before its start only if the nodes that
    /// it could reach were equally stale.
    fn find_missed_write(&self, node: usize) -> Option<String> {
        let process = self.hosts[node].process.as_ref()?;
        let observation = &process.observation;
        self.oracle.durability.saved_writes.iter().find_map(|write| {
            let subject = write.subject;
            let is_known = |ledger| subject.list_blobs(ledger).is_ok();
            if write.time >= process.start_time || is_known(&observation.ledger) {
                return None;
            }
            let stale_contacts = observation
                .contacts
                .iter()
                .filter(|contact| !is_known(&contact.ledger) && !self.is_ephemeral(contact.node));
            let stale_count =
                stale_contacts.map(|contact| contact.node_id).collect::<BTreeSet<_>>().len();
            // A peer that was linked throughout and answered promptly must have been asked.
            let mut informed_peers = observation.contacts.iter().filter(|contact| {
                is_known(&contact.ledger)
                    && self.is_node_healthy(contact.node)
                    && !self.are_in_separate_fleets(node, contact.node)
                    && process.links.values().any(|end| end.peer == contact.node)
            });
            let informed_peer = informed_peers.clone().next();
            // The faults of other nodes do not keep it from asking that peer.
            let has_working_link = informed_peers.any(|contact| {
                self.now >= contact.open_time + FIRST_SYNC_TIME
                    && [node, contact.node].into_iter().all(|end| {
                        self.is_reachable_since(node, end, contact.open_time)
                            && !self.has_link_fault_since(end, contact.open_time)
                    })
            });
            let is_undisturbed = self.is_network_healthy()
                && self.oracle.last_disturbance <= Some(process.start_time);
            let has_spread = self.oracle.last_disturbance.max(Some(write.time))
                <= process.start_time.checked_sub(SPREAD_TIME);
            let is_excused = stale_count >= REPLICA_COUNT - 1
                && !has_working_link
                && !(is_undisturbed && (informed_peer.is_some() || has_spread));
            (!is_excused).then(|| {
                let informed_peer = informed_peer.map(|contact| contact.node);
                format!(
                    "node{node} caught up without the records of {subject:?}; \
                     stale_count: {stale_count}, informed_peer: {informed_peer:?}"
                )
            })
        })
    }

    /// Returns whether the disk has all of the blob, or had until a fault that a start cannot see.
    pub(super) fn is_blob_present(&self, node: usize, hash: Hash) -> bool {
        let disk = &self.hosts[node].disk;
        disk.has_copy(hash, &|file| {
            file.is_intact() && disk.is_verified(file) || file.was_damaged && !file.is_truncated
        })
    }

    pub fn observe_merge(&mut self, node: usize, job: &MergeJob) {
        self.observe_catch_up(node);
        self.observe_job_start(node, job.pool_id);
        let check_merge = |world: &Self| {
            let histories =
                world.check_job(node, job).and_then(|()| world.check_slots(node, job))?;
            Ok((world.check_omissions(node, job)?, histories))
        };
        let mut result: Result<_, (Check, String)> = check_merge(self);
        if result.is_err()
            && let Some(process) = self.get_process(node)
            && let Some(ledger) = process.observation.apply_late_retractions(job)
        {
            let stored_ledger = std::mem::replace(&mut process.observation.ledger, ledger);
            result = check_merge(self);
            self.get_process(node).expect("a check stops no process").observation.ledger =
                stored_ledger;
        }
        match result {
            Ok((hashes, histories)) => {
                let Some(Process { observation, .. }) = self.get_process(node) else { return };
                observation.omitted_payloads.insert(job.pool_id, hashes);
                observation.merged_slots.insert(job.pool_id, histories);
            }
            Err((check, message)) => {
                let message = format!("node{node} merges pool {:?} {message}", job.pool_id);
                self.report_violation(check, message);
            }
        }
    }

    fn check_job(&self, node: usize, job: &MergeJob) -> Result<(), (Check, String)> {
        let Some(process) = &self.hosts[node].process else { return Ok(()) };
        if process.observation.catch_up_time.is_none() {
            return Err((Check::CatchUpBeforeServing, "before its catch-up".to_owned()));
        }
        if process.observation.waits.must_wait_for_batch(job.pool_id, self.now) {
            return Err((Check::AtomicRollback, "without a batch that a record names".to_owned()));
        }
        let latest = process.pools.get(&job.pool_id).and_then(|pool| pool.latest.as_ref());
        let job_set = job.contributions.to_vec();
        let mut added = subtract_sets(&job_set, latest.map_or(&[], |latest| &latest.contributions));
        if let Some(entry) = added.find(|entry| !self.is_blob_present(node, entry.payload_hash)) {
            return Err((Check::PublishedWithPayload, format!("without the payload of {entry:?}")));
        }
        Ok(())
    }

    pub fn check_version(
        &mut self,
        node: usize,
        pool_id: Hash,
        version: &Version,
        previous: Option<&Version>,
    ) {
        self.report.version_count += 1;
        let set = &version.contributions[..];
        let previous_set = previous.map_or(&[][..], |previous| &previous.contributions);
        if let Err((check, message)) = self.check_set(node, pool_id, set, previous_set) {
            self.report_violation(
                check,
                format!("node{node} publishes pool {pool_id:?} {message}"),
            );
        }
        self.observe_publication(node, pool_id);
        if let Some(Process { observation, .. }) = self.get_process(node) {
            let histories = observation.merged_slots.remove(&pool_id).unwrap_or_default();
            observation.published_slots.entry(pool_id).or_default().extend(histories);
        }
        let (versions, now) = (&mut self.oracle.versions, self.now);
        if !versions.slow_nodes.contains(&node) {
            let added = subtract_sets(set, previous_set);
            versions.last_fast_addition.extend(added.map(|entry| (entry.contribution_id, now)));
        }
        let add_time = |entry: &Contribution| (entry.contribution_id, now);
        if versions.faulty_nodes.contains(&node) {
            versions.last_faulty_addition.extend(subtract_sets(set, previous_set).map(add_time));
        } else {
            versions.last_addition.extend(subtract_sets(set, previous_set).map(add_time));
            versions.last_removal.extend(subtract_sets(previous_set, set).map(add_time));
        }
        let output = version.output;
        if !version.is_faulty
            && *versions.model_hashes.entry(output.set_digest).or_insert(output.model_hash)
                != output.model_hash
        {
            self.report_violation(
                Check::OneModelPerDigest,
                format!("node{node} publishes {output:?}"),
            );
        }
    }

    fn check_set(
        &self,
        node: usize,
        pool_id: Hash,
        set: &[Contribution],
        previous_set: &[Contribution],
    ) -> Result<(), (Check, String)> {
        let Some(process) = &self.hosts[node].process else { return Ok(()) };
        let ledger = &process.observation.ledger;
        let get_tag = |entry: &Contribution| self.oracle.get_tag(pool_id, &entry.contribution_id);
        if !set.is_sorted_by(|left, right| left.contribution_id < right.contribution_id) {
            return Err((Check::OneModelPerDigest, "out of contribution id order".to_owned()));
        }
        if !ledger.get_base(&pool_id).is_some_and(|base| self.is_blob_present(node, base.hash)) {
            return Err((Check::PublishedWithPayload, "without its record or base".to_owned()));
        }
        if ledger.requires_upgrade(&pool_id) {
            return Err((
                Check::RetractionIsFinal,
                "with a record that it cannot interpret".to_owned(),
            ));
        }
        let mut queued_ids = process.observation.iter_queued_retractions(pool_id);
        if let Some(id) = queued_ids.find(|id| contains_id(set, id)) {
            let message = format!("with {id:?}, whose retraction it has received");
            return Err((Check::RetractionIsFinal, message));
        }
        for entry in set {
            if !get_tag(entry).is_some_and(|tag| ledger.is_saved(&tag)) {
                return Err((
                    Check::RetractionIsFinal,
                    format!("with {entry:?}, which is retracted or unknown"),
                ));
            } else if !self.is_blob_present(node, entry.payload_hash) {
                return Err((
                    Check::PublishedWithPayload,
                    format!("without the payload of {entry:?}"),
                ));
            }
        }
        let mut removed = subtract_sets(previous_set, set);
        let is_retracted = |entry: &Contribution| {
            get_tag(entry).is_some_and(|tag| ledger.is_removed(&tag))
                || process.observation.has_late_retraction(pool_id, entry)
        };
        let omitted = process.observation.omitted_payloads.get(&pool_id);
        let is_unavailable = |entry: &Contribution| {
            omitted.is_some_and(|hashes| hashes.contains(&entry.payload_hash))
        };
        // The job's checks have covered the contributions whose slots have writes.
        let is_in_slot = |entry: &Contribution| {
            let slots = ledger.get_slots(&pool_id);
            slots.is_some_and(|slots| slots.iter_own_heads(entry.contribution_id).next().is_some())
        };
        // An admin's deactivation of another revision cancels a concurrent push without a write to its slot.
        let is_cancelled = |entry: &Contribution| {
            ledger.get_activation_sequence(&pool_id, &entry.payload_hash) > 0
                && (ledger.get_slots(&pool_id))
                    .is_some_and(|slots| slots.get_weight(entry.contribution_id).is_none())
        };
        match removed.find(|it| {
            !is_retracted(it) && !is_unavailable(it) && !is_in_slot(it) && !is_cancelled(it)
        }) {
            Some(entry) => Err((Check::RemovalNeedsRetraction, format!("without {entry:?}"))),
            None => Ok(()),
        }
    }

    /// Lists (pool id, contribution id, bits of the served weight) wherever the served set differs from the set that the node's
    /// records and files allow. A pool that lacks a blob of its served version cannot advance, and
    /// a slot waits only for the payloads of its head's batch.
    fn list_differences(&self, node: usize) -> Vec<(Hash, Hash, Option<u32>)> {
        let (host, mut differences) = (&self.hosts[node], Vec::new());
        let Some(process) = &host.process else { return differences };
        let ledger = &process.observation.ledger;
        for (pool_id, base) in ledger.iter_pools() {
            let served = process.pools.get(&pool_id).and_then(|pool| {
                // An outpaced node must publish as well, once the retractions leave a gap.
                let is_outpaced = self.is_outpaced(process, pool_id)
                    && !pool.has_computed_wrong_model
                    && !ledger.requires_upgrade(&pool_id);
                pool.get_served().or(pool.latest.as_ref().filter(|_| is_outpaced))
            });
            let Some(served) = served.map(|version| &version.contributions) else { continue };
            let Some(slots) = ledger.get_slots(&pool_id) else { continue };
            let (mut ready, mut is_blocked) = (Vec::new(), !host.disk.has_intact_copy(base.hash));
            is_blocked |= self.may_wait_for_batch(node, pool_id);
            let mut waiting_ids = BTreeSet::new();
            let is_waiting = |head: &Write| self.is_batch_waiting(node, pool_id, head);
            for (_, entry, status) in ledger.iter_saved(pool_id) {
                let (id, hash) = (entry.contribution_id, entry.payload_hash);
                let heads: Vec<_> = slots.iter_own_heads(id).collect();
                if !host.disk.has_intact_copy(hash) || self.may_repair_other_form(node, hash) {
                    is_blocked |= contains_id(served, &id)
                        || !heads.is_empty()
                            && process.observation.unreadable_blobs.contains(&hash);
                } else if status == Status::Live {
                    ready.push(entry);
                }
                if heads.into_iter().any(is_waiting) {
                    waiting_ids.insert(id);
                }
            }
            ready.sort_unstable_by_key(|entry| entry.contribution_id);
            let is_unserved = |entry: &&Contribution| {
                let index =
                    served.binary_search_by_key(&entry.contribution_id, |it| it.contribution_id);
                !index.is_ok_and(|index| served[index] == **entry)
            };
            let changes = ready.iter().filter(is_unserved).chain(subtract_sets(served, &ready));
            let ids = changes.map(|entry| entry.contribution_id);
            let due_ids = ids.filter(|id| !is_blocked && !waiting_ids.contains(id));
            let find_weight = |id| {
                let index = served.binary_search_by_key(&id, |it| it.contribution_id).ok()?;
                Some(served[index].weight.to_f32().to_bits())
            };
            differences.extend(due_ids.map(|id| (pool_id, id, find_weight(id))));
        }
        differences
    }

    /// Returns whether the node may still fetch the chunks of a payload's damaged file, before it changes
    /// to an intact file in another form.
    fn may_repair_other_form(&self, node: usize, hash: Hash) -> bool {
        let host = &self.hosts[node];
        let Some(process) = &host.process else { return false };
        let loss = process.observation.losses.get(&hash);
        loss.is_some_and(|loss| self.now < loss.time + REPAIR_STALL_TIMEOUT)
            && process.get_file(hash).is_none()
            && host.disk.iter_copies(hash).any(|file| !file.is_intact())
    }

    pub fn get_starvation_timeout(&self) -> Duration {
        STARVATION_TIMEOUT + self.scenario.merge_time * STARVATION_MERGE_COUNT
    }

    /// Takes the time since `job_start` out of the pool's starvation times. Only a job that a retraction has
    /// invalidated, or that has waited for the patch of an outvoted stripe, may be discounted.
    pub fn discount_job(&mut self, node: usize, pool_id: Hash, job_start: Duration) {
        let now = self.now;
        let Some(Process { observation, .. }) = self.get_process(node) else { return };
        let recovery_end = observation.last_impairment + RECOVERY_TIME;
        for (_, start) in observation.differences.iter_mut().filter(|(key, _)| key.0 == pool_id) {
            *start = recovery_end.max(*start);
            *start += now.saturating_sub(job_start.max(*start));
        }
    }

    /// Ends the starvation time of each change that a stored write has undone. The periodic check would
    /// miss that if another write repeats the change before it.
    pub(super) fn remove_undone_differences(&mut self, node: usize, pool_id: Hash) {
        let Some(Process { observation, .. }) = self.get_process(node) else { return };
        let find_live_weight = |id| {
            let mut saved = observation.ledger.iter_saved(pool_id);
            let (_, entry, _) = saved
                .find(|(_, it, status)| it.contribution_id == id && *status == Status::Live)?;
            Some(entry.weight.to_f32().to_bits())
        };
        observation.differences.retain(|&(other_id, id, served_weight), _| {
            other_id != pool_id || find_live_weight(id) != served_weight
        });
    }

    pub(super) fn check_publisher(&mut self, node: usize) {
        let differences =
            if self.is_node_healthy(node) { self.list_differences(node) } else { Vec::new() };
        let timeout = self.get_starvation_timeout();
        let now = self.now;
        let Some(process) = self.get_process(node) else { return };
        let observation = &mut process.observation;
        let get_start = |key| (key, observation.differences.get(&key).copied().unwrap_or(now));
        observation.differences =
            differences.into_iter().map(get_start).collect::<BTreeMap<_, _>>();
        let recovery_end = observation.last_impairment + RECOVERY_TIME;
        let starved = observation
            .differences
            .iter()
            .find(|(_, start)| now > recovery_end.max(**start) + timeout);
        if let Some(((pool_id, contribution_id, _), start)) = starved {
            let message = format!(
                "node{node} has not published the change of {contribution_id:?} in pool {pool_id:?} since {start:?}"
            );
            self.report_violation(Check::NoStarvation, message);
        }
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_protocol::{Requester, WriteRequest};
    use mergemesh_types::{BlobRef, Weight};

    use super::*;
    use crate::{
        oracle::errors::tests::{create_fleet, isolate_node},
        workload::Push,
    };

    #[test]
    fn a_deactivation_between_two_checks_ends_the_starvation_time_of_only_its_contribution() {
        let (mut world, _) = create_fleet();
        let (pool_id, _) = world.oracle.ledger.iter_pools().next().unwrap();
        let requester = Requester { team: "team0".into(), is_admin: false };
        let list_starved = |world: &mut World| {
            Vec::from_iter(world.get_process(0).unwrap().observation.differences.clone())
        };
        world.scenario.merge_time = Duration::from_secs(40);
        for byte in [1, 2] {
            let payload = BlobRef { hash: Hash([byte; 32]), size: 1000 };
            let push = Push { pool_id, payload, revision: 0, weight: Weight::ONE, team: 0 };
            world.send_request(0, push.create_request(Some(0)), 0);
        }
        world.run_for(Duration::from_secs(5)).unwrap();
        let [((_, contribution_id, _), _), other] = list_starved(&mut world)[..] else { panic!() };
        let guard = Default::default();
        world.send_request(
            0,
            WriteRequest::Deactivate { pool_id, contribution_id, requester, guard },
            0,
        );
        world.advance_time(Duration::from_secs(5)).unwrap();
        assert_eq!(list_starved(&mut world), [other]);
    }

    #[test]
    fn only_a_fault_between_a_node_and_its_informed_peer_excuses_a_missed_write() {
        let (mut world, _) = create_fleet();
        world.run_for(Duration::from_secs(1)).unwrap();
        let open_time = world.now;
        world.run_for(FIRST_SYNC_TIME).unwrap();
        let node_ids = Vec::from_iter(world.hosts.iter().map(|host| host.disk.node_id));
        // Node 0 has caught up without any record, and of its contacts only node 3 had them.
        let process = world.get_process(0).unwrap();
        process.start_time = open_time;
        let informed = std::mem::take(&mut process.observation.ledger);
        let ledgers = [(1, Ledger::default()), (2, Ledger::default()), (3, informed)];
        let create_contact = |(node, ledger): (usize, Ledger)| Contact {
            node,
            node_id: node_ids[node],
            open_time,
            ledger,
        };
        process.observation.contacts = ledgers.map(create_contact).into();
        world.destroy_host(4);
        assert!(world.find_missed_write(0).is_some());
        isolate_node(&mut world, 3, Duration::from_secs(10));
        assert_eq!(world.find_missed_write(0), None);
    }

    #[test]
    fn a_repeated_catch_up_has_only_the_open_links_as_contacts() {
        let (mut world, _) = create_fleet();
        world.run_for(Duration::from_secs(1)).unwrap();
        world.stop_process(0, false);
        world.start_process(0);
        while world.get_process(0).unwrap().links.is_empty() {
            world.advance_time(Duration::from_micros(10)).unwrap();
        }
        // As at an adoption, the node had caught up when its links opened, and no longer has.
        let process = world.get_process(0).unwrap();
        process.observation.contacts.clear();
        process.observation.catch_up_time = Some(Duration::ZERO);
        let peers = Vec::from_iter(process.links.values().map(|end| end.peer));
        world.observe_catch_up(0);
        let contacts = &world.get_process(0).unwrap().observation.contacts;
        assert_eq!(Vec::from_iter(contacts.iter().map(|contact| contact.node)), peers);
    }

    #[test]
    fn an_intact_copy_in_another_form_ends_the_wait_for_a_lost_payload_only_after_a_timeout() {
        let (mut world, _) = create_fleet();
        let (pool_id, _) = world.oracle.ledger.iter_pools().next().unwrap();
        world.scenario.encoded_upload_share = 0.0;
        let payload =
            BlobRef { hash: world.push_through_node(0, pool_id, 2_000_000), size: 2_000_000 };
        world.run_for(Duration::from_secs(30)).unwrap();
        world.observe_disturbance();
        for node in world.list_nodes() {
            world.damage_disk(node, |world| {
                let files = world.hosts[node].disk.files.values_mut();
                for file in files.filter(|file| file.content_hash == Some(payload.hash)) {
                    file.corrupt_chunks.insert(0);
                    file.was_damaged = true;
                }
            });
        }
        world.scenario.encoded_upload_share = 1.0;
        let push = Push { pool_id, payload, revision: 0, weight: Weight::ONE, team: 0 };
        world.send_request(0, push.create_request(Some(0)), 0);
        world.run_for(Duration::from_secs(1)).unwrap();
        world.push_through_node(0, pool_id, 1000);
        world.run_for(Duration::from_secs(2)).unwrap();
        assert!(world.hosts[0].disk.has_intact_copy(payload.hash));
        assert_eq!(world.list_differences(0), []);

        let losses = &mut world.get_process(0).unwrap().observation.losses;
        losses.get_mut(&payload.hash).unwrap().time -= REPAIR_STALL_TIMEOUT;
        assert_eq!(world.list_differences(0).len(), 1);
        world.run_for(Duration::from_secs(4)).unwrap();
        assert_eq!(world.list_differences(0), []);
    }
}
