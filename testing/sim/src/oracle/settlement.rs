//! P5, and the state that a fleet must reach once faults and writes have ended.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_protocol::PoolProblem;
use mergemesh_types::{Contribution, Hash, PayloadId};

use super::{
    Ledger, Observation, deletions::RetainedBlobs, state::check_reported_state,
    versions::contains_id,
};
use crate::{
    Check,
    disk::{File, Name},
    driver::Process,
    world::World,
};

const MAX_LINKS_PER_NODE: usize = 128;
/// The part of [`MAX_LINKS_PER_NODE`] that is accepted from other regions.
const MAX_REMOTE_LINKS: usize = 48;
/// A member of a small region accepts this multiple of its share of the other regions' nodes instead.
const REMOTE_SHARE_FACTOR: usize = 4;
/// Once a region has grown, the dialers move those links to its new members within this time.
const LINK_MOVE_TIME: Duration = Duration::from_secs(20);
const MAX_MEAN_IDLE_LINKS: usize = 20;

/// What the surviving records and files allow every node to hold and serve.
struct FinalState {
    sets: BTreeMap<Hash, Vec<Contribution>>,
    blobs: BTreeSet<Hash>,
    /// Blobs whose record has outlived every copy.
    lost_blobs: BTreeSet<Hash>,
    retained: RetainedBlobs,
    pinned_payloads: BTreeSet<Hash>,
}

/// Fails unless the node names exactly the lost blobs that its pools need and that it does not hold,
/// and the pools that require an upgrade.
fn check_alarms(world: &World, process: &Process, state: &FinalState) -> Result<(), String> {
    let (core, ledger) = (&process.core, &process.observation.ledger);
    let is_missing =
        |hash: &Hash| state.lost_blobs.contains(hash) && core.get_file(&PayloadId(*hash)).is_none();
    for (pool_id, base) in ledger.iter_pools() {
        let problems = core.list_pool_problems(&pool_id);
        if problems.contains(&PoolProblem::UpgradeRequired) && ledger.requires_upgrade(&pool_id) {
            continue;
        } else if ledger.requires_upgrade(&pool_id) && !is_missing(&base.hash) {
            return Err(format!(
                "reports {problems:?} for pool {pool_id:?}, which requires an upgrade"
            ));
        }
        let named = problems.iter().map(|problem| problem.get_unavailable_id().map(|id| id.0));
        let pinned = (world.iter_pinned_payloads(ledger, pool_id))
            .filter(|hash| core.get_file(&PayloadId(*hash)).is_none());
        let expected: BTreeSet<_> =
            ledger.iter_blobs(pool_id).filter(is_missing).chain(pinned).map(Some).collect();
        // Only the nodes that had read a manifest before its loss know its payloads.
        let is_optional = |hash: &Hash| {
            let tag = ledger.find_saved(pool_id, *hash);
            !expected.contains(&Some(*hash))
                && tag.is_some_and(|tag| world.is_pinned(ledger, tag))
                && !world.hosts.iter().any(|host| host.disk.has_intact_copy(*hash))
        };
        let named = named.filter(|hash| !hash.as_ref().is_some_and(is_optional));
        if named.collect::<BTreeSet<_>>() != expected {
            return Err(format!(
                "reports {problems:?} for pool {pool_id:?}, but lacks {expected:?}"
            ));
        }
    }
    Ok(())
}

/// A stopped pool keeps the replaced payloads of its last version, and a channel whose new files are
/// lost keeps those of its old version.
fn list_served_blobs(process: &Process) -> BTreeSet<Hash> {
    let Observation { ledger, served_channels, .. } = &process.observation;
    let files = served_channels.values().flat_map(|served| served.version.get_blobs());
    let payloads = ledger.iter_pools().flat_map(|(pool_id, _)| {
        let latest = process.get_latest(&pool_id).map_or(&[][..], |latest| &latest.contributions);
        ledger
            .iter_replaced(pool_id)
            .filter(move |tag| contains_id(latest, &tag.get_contribution_id()))
    });
    files.map(|blob| blob.hash).chain(payloads.map(|tag| tag.payload_hash)).collect()
}

impl World {
    /// Notes how many further links the size of the node's region permits, by the members that the node knows.
    /// Its region counts as at least the nodes that it has been able to reach for [`LINK_MOVE_TIME`].
    pub(super) fn observe_region_size(&mut self, node: usize) {
        let now = self.now;
        let Some(Process { core, observation, links, .. }) = self.get_process(node) else { return };
        observation.extra_link_limits.retain(|_, time| now <= *time + LINK_MOVE_TIME);
        if links.len() < MAX_REMOTE_LINKS {
            return;
        }
        let (own, mut counts) = (core.get_identity(), [1, 0]);
        let peers = core.iter_members().filter(|(it, is_live)| *is_live && *it != own);
        peers.for_each(|(it, _)| counts[usize::from(it.region != own.region)] += 1);
        let [local_count, remote_count] = counts;
        let reachable = self.list_nodes().filter(|other| {
            self.hosts[*other].region == self.hosts[node].region
                && self.is_reachable_since(node, *other, now.saturating_sub(LINK_MOVE_TIME))
        });
        let remote_limit = REMOTE_SHARE_FACTOR * remote_count / local_count.max(reachable.count());
        let extra_limit = remote_limit.saturating_sub(MAX_REMOTE_LINKS);
        self.get_process(node).map(|it| it.observation.extra_link_limits.insert(extra_limit, now));
    }

    /// Only the links that a node has accepted from other regions may exceed the fixed limit.
    pub(super) fn check_link_count(&mut self, node: usize) {
        self.observe_region_size(node);
        let host = &self.hosts[node];
        let Some(Process { observation, links, .. }) = host.process.as_deref() else { return };
        let extra_limit = observation.extra_link_limits.keys().next_back().copied().unwrap_or(0);
        let remote =
            links.values().filter(|it| it.is_accepted && self.hosts[it.peer].region != host.region);
        let extra_count = remote.count().saturating_sub(MAX_REMOTE_LINKS);
        let link_count = links.len();
        self.report.max_link_count = self.report.max_link_count.max(link_count);
        if link_count > MAX_LINKS_PER_NODE + extra_count.min(extra_limit) {
            self.report_violation(
                Check::BoundedLinks,
                format!("node{node} has {link_count} links"),
            );
        }
    }

    fn compute_final_state(&self, ledger: &Ledger) -> FinalState {
        let (mut blobs, mut lost_blobs) = (BTreeSet::new(), BTreeSet::new());
        let mut is_available = |hash: Hash| {
            let is_available = self.hosts.iter().any(|host| host.disk.has_intact_copy(hash));
            if is_available { &mut blobs } else { &mut lost_blobs }.insert(hash);
            // Until some node reads the damage, all may serve the sums from before it.
            is_available
                || self
                    .iter_processes()
                    .all(|(_, process)| process.core.get_file(&PayloadId(hash)).is_some())
        };
        let mut sets = BTreeMap::new();
        for (pool_id, base) in ledger.iter_pools() {
            // A node fetches no predecessor for a pool that it cannot interpret.
            let set = match ledger.requires_upgrade(&pool_id) {
                true => Vec::new(),
                false => self.compute_final_set(ledger, pool_id, &mut is_available),
            };
            for hash in ledger.iter_blobs(pool_id) {
                is_available(hash);
            }
            if is_available(base.hash) && !ledger.requires_upgrade(&pool_id) {
                sets.insert(pool_id, set);
            }
        }
        let (retained, pinned_payloads) =
            (self.list_retained_blobs(ledger), self.list_pinned_payloads(ledger));
        FinalState { sets, blobs, lost_blobs, retained, pinned_payloads }
    }

    /// Returns the final state if all running nodes have the same records.
    fn find_final_state(&self) -> Result<(&Ledger, FinalState), String> {
        let (first_node, first) = self.iter_processes().next().ok_or("no node runs")?;
        let ledger = &first.observation.ledger;
        match self
            .iter_processes()
            .find(|(_, process)| !process.observation.ledger.has_same_records(ledger))
        {
            Some((node, _)) => {
                Err(format!("node{node} and node{first_node} have different records"))
            }
            None => Ok((ledger, self.compute_final_state(ledger))),
        }
    }

    /// Returns whether a fault has destroyed the blob, or the base or a link of a copy that is otherwise intact.
    /// That may be the base of another pool with the same payload.
    fn is_destroyed(&self, hash: Hash) -> bool {
        let destroyed_blobs = &self.oracle.durability.destroyed_blobs;
        let disks = self.hosts.iter().map(|host| &host.disk);
        let disks = disks.filter(|disk| disk.iter_copies(hash).any(File::is_intact));
        let mut hashes = disks.flat_map(|disk| disk.list_needed_hashes(hash)).chain([hash]);
        hashes.any(|hash| destroyed_blobs.contains(&hash))
    }

    /// Fails unless every node serves every saved write, with one model per pool.
    pub fn check_convergence(&self) -> Result<(), String> {
        if let Some(request_id) = self.oracle.writes.pending.keys().next() {
            return Err(format!("write {request_id} is not answered"));
        }
        let (ledger, state) = self.find_final_state()?;
        for write in &self.oracle.durability.saved_writes {
            let subject = write.subject;
            let blobs =
                subject.list_blobs(ledger).map_err(|part| format!("{subject:?} lost {part}"))?;
            let is_lost =
                |hash: &&Hash| state.lost_blobs.contains(hash) && !self.is_destroyed(**hash);
            if let Some(hash) = blobs.iter().flatten().find(is_lost).filter(|_| !write.is_excused) {
                return Err(format!("{subject:?} lost blob {hash:?}"));
            }
        }
        for (node, process) in self.iter_processes() {
            self.check_served_sets(node, process, &state)
                .and_then(|()| check_reported_state(process))
                .map_err(|reason| format!("node{node} {reason}"))?;
        }
        Ok(())
    }

    fn check_served_sets(
        &self,
        node: usize,
        process: &Process,
        state: &FinalState,
    ) -> Result<(), String> {
        let is_wrong_forever = self.faults.is_wrong_forever && self.faults.wrong_node == Some(node);
        if !process.core.is_caught_up() || !process.core.is_ready() && !is_wrong_forever {
            return Err(format!("is not ready: {:?}", process.core.check_readiness()));
        }
        for (pool_id, set) in &state.sets {
            let pool = process.pools.get(pool_id);
            match pool.and_then(|pool| pool.get_served()) {
                None if is_wrong_forever && pool.is_some_and(|pool| pool.is_withdrawn) => {}
                None => return Err(format!("does not serve pool {pool_id:?}")),
                Some(version) if version.is_faulty => {
                    return Err(format!("serves a wrong model of pool {pool_id:?}"));
                }
                Some(version) if *version.contributions != set[..] => {
                    let served = &version.contributions;
                    let missing = set.iter().find(|entry| !served.contains(entry));
                    let extra = served.iter().find(|entry| !set.contains(entry));
                    return Err(format!(
                        "serves pool {pool_id:?} without {missing:?}, with {extra:?}"
                    ));
                }
                Some(_) => {}
            }
        }
        let ledger = &process.observation.ledger;
        let mut served = process.pools.iter().filter(|(_, pool)| pool.get_served().is_some());
        if let Some((pool_id, _)) = served.find(|(pool_id, _)| ledger.requires_upgrade(pool_id)) {
            return Err(format!("serves pool {pool_id:?}, which requires an upgrade"));
        }
        let mut pool_ids = process.pools.keys();
        match pool_ids.find(|pool_id| ledger.is_pool_deleted(pool_id)) {
            Some(pool_id) => Err(format!("serves the deleted pool {pool_id:?}")),
            None => Ok(()),
        }
    }

    /// Fails unless every node has caught up and knows which nodes run.
    pub fn check_readiness(&self) -> Result<(), String> {
        let running_count = self.iter_processes().count();
        for (node, Process { core, .. }) in self.iter_processes() {
            let live_count = core.iter_members().filter(|(_, is_live)| *is_live).count();
            if !core.is_caught_up() || live_count != running_count {
                return Err(format!(
                    "node{node} has not caught up, or counts {live_count} of {running_count} nodes"
                ));
            }
        }
        Ok(())
    }

    /// Fails unless every node serves the pool with `contribution_count` contributions.
    pub fn check_pool_served(
        &self,
        pool_id: Hash,
        contribution_count: usize,
    ) -> Result<(), String> {
        let is_served = |process: &Process| {
            let served = process.pools.get(&pool_id).and_then(|pool| pool.latest.as_ref());
            served.is_some_and(|version| version.contributions.len() == contribution_count)
        };
        match self.iter_processes().find(|(_, process)| !is_served(process)) {
            Some((node, _)) => Err(format!(
                "node{node} has not published pool {pool_id:?} with {contribution_count} contributions"
            )),
            None => Ok(()),
        }
    }

    /// Fails unless each node has one durable file per needed blob, and nothing left over.
    pub fn check_cleanup(&self) -> Result<(), String> {
        let (_, state) = self.find_final_state()?;
        self.check_readiness()?;
        self.check_members()?;
        let mut total_link_count = 0;
        for (node, process) in self.iter_processes() {
            self.check_files(node, process, &state)
                .and_then(|()| self.check_final_chains(node, process))
                .and_then(|()| self.check_resources(node, process, &state))
                .and_then(|()| check_alarms(self, process, &state))
                .map_err(|reason| format!("node{node} {reason}"))?;
            total_link_count += process.links.len();
        }
        if total_link_count > MAX_MEAN_IDLE_LINKS * self.iter_processes().count() {
            return Err(format!("the nodes have {total_link_count} links"));
        }
        Ok(())
    }

    fn check_files(
        &self,
        node: usize,
        process: &Process,
        state: &FinalState,
    ) -> Result<(), String> {
        let (disk, served_blobs) = (&self.hosts[node].disk, list_served_blobs(process));
        // Corruption that nothing reads stays until the next scrub.
        let is_scrubbed = self.scenario.scrub_interval.as_secs() <= 60;
        let is_lost = |hash: &Hash| !self.hosts.iter().any(|host| host.disk.has_intact_copy(*hash));
        let mut evictable_size = 0;
        for (file_id, file) in &disk.files {
            // The transfer of a lost payload never reaches the operation that renames its file.
            let sealed_hash = self.oracle.sealed_uploads.get(&file.initial_hash).copied();
            let lost_hash = sealed_hash.filter(is_lost);
            let named_hash = file.get_payload_hash().filter(|_| file.name != Name::Upload);
            let Some(hash) = lost_hash.or(named_hash) else {
                return Err(format!("keeps the upload {file_id}"));
            };
            let is_needed = state.blobs.contains(&hash);
            let is_kept = is_needed
                || served_blobs.contains(&hash)
                || disk.iter_dependents(hash).next().is_some()
                || state.lost_blobs.contains(&hash)
                || state.retained.kept.contains(&hash);
            // The copies of a lost blob stay if a peer may complete any one of them, or if each may have been
            // a replica's, and so may have the only valid copy of a chunk.
            let may_be_replica = |file: &File| file.was_damaged || file.is_durable();
            let is_duplicate = |other: &File| {
                !is_lost(&hash)
                    || other.content == file.content
                        && !(may_be_replica(other) && may_be_replica(file))
            };
            let is_unclassified = || {
                (state.retained.unclassified.iter())
                    .any(|(payload, manifest)| *payload == hash && !disk.has_intact_copy(*manifest))
            };
            evictable_size += if is_kept { 0 } else { file.size };
            if evictable_size > self.scenario.retention.max_size {
                return Err(format!(
                    "retains at least {evictable_size} bytes, which exceeds its limit"
                ));
            } else if !is_kept && !state.retained.evictable.contains(&hash) && !is_unclassified()
                || disk.iter_copies(hash).any(|it| !std::ptr::eq(it, file) && is_duplicate(it))
            {
                return Err(format!("keeps the unneeded file {file_id} of blob {hash:?}"));
            } else if is_needed && (!file.is_durable() || is_scrubbed && !file.is_intact()) {
                return Err(format!(
                    "has file {file_id} of blob {hash:?}, which is corrupt or not durable"
                ));
            }
        }
        match state
            .blobs
            .iter()
            .chain(&state.pinned_payloads)
            .find(|hash| disk.iter_copies(**hash).next().is_none())
        {
            Some(hash) => Err(format!("lacks blob {hash:?}")),
            None => Ok(()),
        }
    }

    fn check_resources(
        &self,
        node: usize,
        process: &Process,
        state: &FinalState,
    ) -> Result<(), String> {
        let (core, peers) = (&process.core, process.links.values().map(|end| end.peer));
        let is_open_at_peer = |link, peer: usize| {
            self.hosts[peer]
                .process
                .as_ref()
                .is_some_and(|process| process.links.contains_key(link))
        };
        let served_blobs = list_served_blobs(process);
        let retained = state.retained.kept.union(&state.retained.evictable).chain(&served_blobs);
        // A node also seeks the base and the reference of each encoded file that it keeps.
        let files = self.hosts[node].disk.files.values();
        let dependency_hashes: Vec<_> = files.flat_map(File::iter_dependency_hashes).collect();
        let damaged = retained.chain(&dependency_hashes).filter(|hash| {
            core.get_transfer_idle_time(&PayloadId(**hash)).is_some()
                && !self.hosts.iter().any(|host| host.disk.has_intact_copy(**hash))
        });
        let lost_count = damaged.chain(&state.lost_blobs).collect::<BTreeSet<_>>().len();
        let counts = [
            ("writes", core.count_writes()),
            (
                "busy stripe queues",
                process.pools.values().filter(|it| it.sharing.is_busy()).count(),
            ),
            ("leases", core.count_leases()),
            ("unanswered refreshes or queries", process.observation.requests.len()),
            ("transfers", core.count_blobs().1.saturating_sub(lost_count)),
            (
                "links that only the driver or the core knows",
                core.count_links().abs_diff(process.links.len()),
            ),
            ("duplicate links", process.links.len() - peers.collect::<BTreeSet<_>>().len()),
            (
                "half-open links",
                process
                    .links
                    .iter()
                    .filter(|(link, end)| !is_open_at_peer(*link, end.peer))
                    .count(),
            ),
        ];
        // The search for a lost blob opens temporary links forever.
        let checked_count = if lost_count == 0 { counts.len() } else { 6 };
        match counts[..checked_count].iter().find(|(_, count)| *count > 0) {
            Some((name, count)) => Err(format!("has {count} {name}")),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;

    /// Node 0 knows 30 members of other regions and none of its own, and has 140 links to one of them.
    fn find_failed_check(is_accepted: bool, has_reachable_region: bool) -> Option<Check> {
        let mut world = World::new(Scenario::create_scale_test(0, 40), None);
        let (local_nodes, remote_nodes): (Vec<_>, Vec<_>) =
            (1..40).partition(|node| world.hosts[*node].region == world.hosts[0].region);
        remote_nodes.iter().chain(&[0]).for_each(|node| world.start_process(*node));
        world.run_for(LINK_MOVE_TIME * 2).unwrap();
        for node in local_nodes.into_iter().filter(|_| has_reachable_region) {
            world.start_process(node);
            world.get_process(node).unwrap().observation.last_impairment = Duration::ZERO;
        }
        let mut links = BTreeMap::new();
        for node in &remote_nodes {
            links.append(&mut world.get_process(*node).unwrap().links);
        }
        links
            .values_mut()
            .for_each(|end| (end.peer, end.is_accepted) = (remote_nodes[0], is_accepted));
        let process = world.get_process(0).unwrap();
        process.links = links.into_iter().take(140).collect();
        assert_eq!(process.links.len(), 140);
        process.observation.extra_link_limits.clear();
        world.check_link_count(0);
        world.violation.map(|violation| violation.check)
    }

    #[test]
    fn only_the_accepted_links_of_a_region_that_is_really_small_exceed_the_limit() {
        assert_eq!(find_failed_check(true, false), None);
        assert_eq!(find_failed_check(false, false), Some(Check::BoundedLinks));
        assert_eq!(find_failed_check(true, true), Some(Check::BoundedLinks));
    }
}
