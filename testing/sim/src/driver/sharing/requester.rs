//! A shared merge job: sends the requests of its [`SharedMerge`], and applies the patches.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use mergemesh_merge::hash_set;
use mergemesh_protocol::{
    Cell, Event, MergeFailure, MergeJob, ShareOutcome, SharedMerge, StripeReply, StripeRequest,
    StripeTask,
};
use mergemesh_types::Hash;

use super::{
    Patch, StripeBytes,
    session::{Frame, Session},
};
use crate::{
    Defect,
    driver::{Version, merger::JobKey},
    world::World,
};

/// The node's is 20 ms, which would make a run slow.
const TICK: Duration = Duration::from_millis(100);
/// Inputs within this time are one batch, for each 64 stripes. A poll visits every stripe.
const BATCH_TIME: Duration = Duration::from_millis(2);

pub(super) struct Requester {
    job_id: u64,
    key: JobKey,
    job: Rc<MergeJob>,
    set_digest: Hash,
    cell: Cell,
    merge: SharedMerge,
    reference: Option<Version>,
    /// By member index.
    sessions: BTreeMap<usize, Rc<Session>>,
    /// The model file, by stripe.
    written: Vec<Option<StripeBytes>>,
    /// Why the node's own session was refused.
    failure: Option<MergeFailure>,
    is_poll_scheduled: bool,
    start_time: Duration,
    /// When a peer last sent the patch of a stripe in which two peers outvote the miscomputing node.
    repair_time: Duration,
}

impl Requester {
    /// Returns whether this node has computed wrong bytes of the stripe, and two peers the right ones.
    fn is_outvoted(&self, stripe_index: u32) -> bool {
        let get_error =
            |session: &Rc<Session>| Some(session.patches.borrow().get(&stripe_index)?.target.error);
        let own_error = self.sessions.get(&self.cell.get_own_index()).and_then(get_error);
        own_error.is_some_and(|error| error != 0)
            && self.sessions.values().filter(|it| get_error(it) == Some(0)).count() >= 2
    }

    /// Lists, for each outvoted stripe whose correct bytes the model file lacks, the nodes that have computed them.
    fn list_repair_suppliers(&self) -> Vec<Vec<usize>> {
        let lacks_repair = |index: &u32| {
            self.is_outvoted(*index) && self.written[*index as usize].is_none_or(|it| it.error != 0)
        };
        let list_suppliers = |index: u32| {
            let suppliers = self.sessions.values().filter(|session| {
                session.patches.borrow().get(&index).is_some_and(|it| it.target.error == 0)
            });
            suppliers.map(|session| session.owner.node).collect()
        };
        (0..self.written.len() as u32).filter(lacks_repair).map(list_suppliers).collect()
    }

    /// Returns since when the job has received no patch of an outvoted stripe.
    pub fn get_wait_start(&self) -> Duration {
        self.start_time.max(self.repair_time)
    }
}

/// Identifies a job's [`Requester`].
#[derive(Clone, Copy)]
struct Handle {
    node: usize,
    pool_id: Hash,
    job_id: u64,
}

impl Session {
    fn get_handle(&self) -> Handle {
        Handle { node: self.requester.node, pool_id: self.job.pool_id, job_id: self.job_id }
    }
}

impl World {
    fn get_requester(&mut self, handle: Handle) -> Option<&mut Requester> {
        let state = self.get_sharing_state(handle.node, &handle.pool_id)?;
        state.requester.as_mut().filter(|requester| requester.job_id == handle.job_id)
    }

    pub(super) fn is_job_running(&mut self, session: &Session) -> bool {
        self.get_requester(session.get_handle()).is_some()
    }

    pub(in crate::driver) fn start_shared_merge(
        &mut self,
        node: usize,
        key: JobKey,
        job: MergeJob,
    ) {
        let opening = self.open_job(node, &job).and_then(|()| self.read_base(node, &job));
        if let Err(failure) = opening {
            let delay = self.draw_access_time(node, 0);
            return self.schedule_work(node, delay, move |world| {
                world.finish_merge(node, key, Err(failure));
            });
        }
        self.evict_expired_stripes(node, &key.pool_id);
        let (job_id, now, layout) = (self.allocate_id(), self.now, self.get_sharing().get_layout());
        let (local_time, discarded_time) = (self.scenario.merge_time, job.discarded_time);
        let model_size = self.get_sharing().model_size;
        let Some(process) = self.get_process(node) else { return };
        let live = process.core.iter_cell_candidates();
        let cell = Cell::new(process.core.get_identity(), live, model_size);
        let Some(pool) = process.pools.get_mut(&key.pool_id) else { return };
        let own_stripes = cell.list_own_stripes(layout.count_stripes());
        pool.sharing.owner.retain_sums(now, cell.get_members().len(), &own_stripes);
        pool.sharing.suspects.record_cell(&cell);
        pool.sharing.requester = Some(Requester {
            job_id,
            key,
            set_digest: hash_set(&job.definition.compute_recipe_hash(), &job.contributions),
            job: Rc::new(job),
            merge: SharedMerge::new(&cell, layout, pool.sharing.suspects.get_addresses(), now)
                .limit_wait(local_time, discarded_time)
                .set_abstention(pool.sharing.abstention.is_active(now)),
            cell,
            reference: pool
                .latest
                .clone()
                .filter(|_| !pool.is_model_corrupt && !pool.sharing.is_reference_suspect),
            sessions: BTreeMap::new(),
            written: vec![None; layout.count_stripes() as usize],
            failure: None,
            is_poll_scheduled: false,
            start_time: now,
            repair_time: Duration::ZERO,
        });
        let handle = Handle { node, pool_id: key.pool_id, job_id };
        self.schedule_work(node, Duration::ZERO, move |world| world.run_tick(handle));
    }

    /// Closes the sessions of the pool's shared merge. Returns whether it had one.
    pub(in crate::driver) fn end_shared_merge(&mut self, node: usize, pool_id: &Hash) -> bool {
        let state = self.get_sharing_state(node, pool_id);
        let Some(requester) = state.and_then(|state| state.requester.take()) else { return false };
        for session in requester.sessions.values() {
            self.send_stripe_frame(session, Frame::Request(StripeRequest::Close));
        }
        true
    }

    pub(super) fn record_own_failure(&mut self, session: &Session, failure: MergeFailure) {
        let is_own = session.owner.node == session.requester.node;
        let requester = self.get_requester(session.get_handle()).filter(|_| is_own);
        requester.map(|requester| requester.failure.get_or_insert(failure));
    }

    fn run_tick(&mut self, handle: Handle) {
        let Some(requester) = self.get_requester(handle) else { return };
        for session in Vec::from_iter(requester.sessions.values().cloned()) {
            if self.is_session_reset(&session) {
                self.handle_stripe_reply(&session, StripeReply::Refused);
            }
        }
        self.poll_merge(handle);
        self.schedule_work(handle.node, TICK, move |world| world.run_tick(handle));
    }

    fn schedule_poll(&mut self, handle: Handle) {
        let Some(requester) = self.get_requester(handle) else { return };
        if !std::mem::replace(&mut requester.is_poll_scheduled, true) {
            let delay = BATCH_TIME * requester.written.len().div_ceil(64) as u32;
            self.schedule_work(handle.node, delay, move |world| world.poll_merge(handle));
        }
    }

    fn poll_merge(&mut self, handle: Handle) {
        let is_clock_frozen = self.scenario.defect == Some(Defect::FreezeSharedMergeClock);
        let now = self.now;
        let Some(requester) = self.get_requester(handle) else { return };
        let now = if is_clock_frozen { requester.start_time } else { now };
        requester.is_poll_scheduled = false;
        if let Some(own) = requester.sessions.get(&requester.cell.get_own_index()) {
            own.has_priority.set(requester.merge.needs_priority(now));
        }
        let requests = requester.merge.poll_requests(now);
        let (key, outcome) = (requester.key, requester.merge.get_outcome(now));
        let (has_failed, failure) = (requester.merge.has_failed(now), requester.failure);
        if requester.merge.poll_refusal(now) {
            self.schedule_work(handle.node, Duration::ZERO, move |world| {
                if world.get_requester(handle).is_some() {
                    world.deliver_event(
                        handle.node,
                        Event::MergeRefused { pool_id: handle.pool_id },
                    );
                }
            });
        }
        for (member, request) in requests {
            if let Some(session) = self.open_session(handle, member) {
                self.send_stripe_frame(&session, Frame::Request(request));
            }
        }
        if let Some(version) = outcome.and_then(|outcome| self.record_outcome(handle, outcome)) {
            self.finish_merge(handle.node, key, Ok(version));
        } else if has_failed {
            self.report.sharing.failure_count += 1;
            if let Some(requester) = self.get_requester(handle).filter(|_| failure.is_none()) {
                let (suppliers, Handle { node, pool_id, .. }) =
                    (requester.list_repair_suppliers(), handle);
                let (job_start, wait_start) = (requester.start_time, requester.get_wait_start());
                self.observe_failed_repair(node, pool_id, &suppliers, job_start, wait_start);
            }
            if let Some(state) = self.get_sharing_state(handle.node, &handle.pool_id) {
                state.is_reference_suspect |= failure.is_none();
            }
            self.finish_merge(handle.node, key, Err(failure.unwrap_or(MergeFailure::Other)));
        }
    }

    /// Returns the session with `member`, and opens it if this is its first request.
    fn open_session(&mut self, handle: Handle, member: usize) -> Option<Rc<Session>> {
        let requester = self.get_requester(handle)?;
        if let Some(session) = requester.sessions.get(&member) {
            return Some(session.clone());
        }
        let address = requester.cell.get_members()[member].address.clone();
        let (job, set_digest) = (requester.job.clone(), requester.set_digest);
        let reference_digest = requester.reference.as_ref().map(|it| it.output.set_digest);
        let contributions = job.contributions.clone();
        let task = StripeTask { pool_id: job.pool_id, contributions, reference_digest };
        let session = Rc::new(Session {
            requester: self.create_endpoint(handle.node),
            owner: self.create_endpoint(self.find_node(&address)?),
            member,
            job_id: handle.job_id,
            job,
            set_digest,
            reference_digest,
            open_time: self.now,
            is_open: false.into(),
            has_priority: false.into(),
            patches: Default::default(),
        });
        self.get_requester(handle)?.sessions.insert(member, session.clone());
        self.send_stripe_frame(&session, Frame::Request(StripeRequest::Open(task)));
        Some(session)
    }

    pub(super) fn handle_stripe_reply(&mut self, session: &Session, mut reply: StripeReply) {
        let (handle, now, sharing) = (session.get_handle(), self.now, self.get_sharing());
        if let (
            Some(Defect::ConfirmAnyStripeHash),
            StripeReply::Computed { hash, .. } | StripeReply::Patch { hash, .. },
        ) = (self.scenario.defect, &mut reply)
        {
            *hash = Hash::default();
        }
        let Some(requester) = self.get_requester(handle) else { return };
        let is_needed = requester.merge.handle_reply(now, session.member, &reply);
        if let (StripeReply::Patch { stripe_index, .. }, true) = (reply, is_needed) {
            let mut patch = session.patches.borrow()[&stripe_index];
            if patch.target.error == 0 && requester.is_outvoted(stripe_index) {
                let wait_start = requester.get_wait_start();
                requester.repair_time = now;
                self.observe_repair_wait(handle.node, handle.pool_id, wait_start);
            }
            if session.owner.node == handle.node {
                // The node copies its own stripe, which needs no reference.
                patch.reference = None;
            } else {
                self.report.sharing.patch_count += 1;
                self.report.sharing.base_patch_count += u64::from(patch.reference.is_none());
            }
            let duration = sharing.apply_time.mul_f64(sharing.get_stripe_share(stripe_index));
            self.run_on_processor(handle.node, handle.pool_id, duration, move |world| {
                world.apply_patch(handle, stripe_index, patch);
            });
        }
        self.schedule_poll(handle);
    }

    fn apply_patch(&mut self, handle: Handle, stripe_index: u32, patch: Patch) {
        let hides_hash = self.scenario.defect == Some(Defect::ConfirmAnyStripeHash);
        let pool = self.get_pool(handle.node, &handle.pool_id);
        let is_model_corrupt = pool.is_some_and(|pool| pool.is_model_corrupt);
        let Some(requester) = self.get_requester(handle) else { return };
        let reference = requester.reference.as_ref().map(|version| StripeBytes {
            set_digest: version.output.set_digest,
            error: version.get_error(stripe_index),
        });
        if patch.reference.is_some() && is_model_corrupt {
            let key = requester.key;
            return self.finish_merge(handle.node, key, Err(MergeFailure::Other));
        }
        let does_apply = patch.reference.is_none() || patch.reference == reference;
        let bytes = does_apply.then_some(patch.target);
        requester.written[stripe_index as usize] = bytes;
        let hash = bytes.map(|it| if hides_hash { Hash::default() } else { it.compute_hash() });
        requester.merge.handle_applied_patch(stripe_index, hash);
        self.report.sharing.invalid_patch_count += u64::from(!does_apply);
        self.schedule_poll(handle);
    }

    fn record_outcome(&mut self, handle: Handle, outcome: ShareOutcome) -> Option<Version> {
        let (Handle { node, pool_id, .. }, sharing) = (handle, self.get_sharing());
        self.write_trace(Some(node), format_args!("shared merge of {pool_id:?}: {outcome:?}"));
        let requester = self.get_requester(handle)?;
        let (job, layout) = (requester.job.clone(), sharing.get_layout());
        let own_stripes = requester.cell.list_own_stripes(layout.count_stripes());
        let job_start = (requester.set_digest, requester.start_time);
        let errors = requester.written.iter().map(|it| it.expect("it was accepted").error);
        let mut version = Version::new(&job, errors.collect(), outcome.received_size > 0);
        version.output.local_time = Some(self.scenario.merge_time);
        version.output.shared_model_size = sharing.has_cuts.then_some(sharing.model_size);
        let version = self.check_shared_version(node, version, &outcome);

        let report = &mut self.report.sharing;
        report.merge_count += 1;
        report.fallback_count += u64::from(outcome.fallback_size > 0);
        report.late_owner_count += u64::from(!outcome.late.is_empty());
        report.outvoted_count += outcome.outvoted.len() as u64;
        let (now, address) = (self.now, self.hosts[node].get_identity().address);
        let abstention = &mut self.get_sharing_state(node, &pool_id)?.abstention;
        abstention.record_outcome(now, &outcome, &address);
        if !abstention.is_active(now) {
            self.start_warm_up(node, job, job_start, own_stripes);
        }
        let process = self.get_process(node)?;
        let state = &mut process.pools.get_mut(&pool_id)?.sharing;
        if outcome.outvoted.contains(&process.core.get_identity().address) {
            state.owner.discard_engine();
            process.has_corrupt_cache = false;
        }
        state.suspects.record_outcome(now, &outcome);
        state.is_reference_suspect = false;
        Some(version)
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_protocol::StripeQuery;

    use super::*;
    use crate::{Check, Scenario, Sharing};

    /// Queues 1,000 requests for other sets at `node` as soon as it has started a shared merge.
    fn queue_other_sets(world: &mut World, node: usize, requests_per_set: u32) {
        let mut pools = world.hosts[node].process.iter().flat_map(|it| it.pools.values());
        let Some(requester) = pools.find_map(|pool| pool.sharing.requester.as_ref()) else {
            return world.schedule_task(BATCH_TIME, move |world| {
                queue_other_sets(world, node, requests_per_set)
            });
        };
        let (job, stripe_count) = (requester.job.clone(), requester.written.len() as u32);
        for index in 0..1000u32 {
            let session = Session {
                requester: world.create_endpoint(node),
                owner: world.create_endpoint(node),
                member: 0,
                job_id: u64::MAX,
                job: job.clone(),
                set_digest: Hash::hash_bytes(&(index / requests_per_set).to_le_bytes()),
                reference_digest: None,
                open_time: world.now - Duration::from_secs(10),
                is_open: true.into(),
                has_priority: false.into(),
                patches: Default::default(),
            };
            let request = StripeRequest::Compute(vec![StripeQuery {
                stripe_index: index % stripe_count,
                needs_patch: false,
            }]);
            world.handle_stripe_request(session.into(), request);
        }
    }

    /// Every peer refuses the next shared merge of `node`, as if it had deleted a payload of that set.
    fn refuse_next_merge(world: &mut World, node: usize) {
        let mut pools = world.hosts[node].process.iter().flat_map(|it| it.pools.values());
        let requester = pools.find_map(|pool| pool.sharing.requester.as_ref());
        let sessions =
            Vec::from_iter(requester.iter().flat_map(|it| it.sessions.values()).cloned());
        if sessions.is_empty() {
            return world.schedule_task(BATCH_TIME, move |world| refuse_next_merge(world, node));
        }
        for session in sessions.iter().filter(|session| session.owner.node != node) {
            session.is_open.set(false);
            world.handle_stripe_reply(session, StripeReply::Refused);
        }
    }

    #[test]
    fn a_node_abandons_a_refused_merge_for_the_newest_set_of_its_cell() {
        let merge_time = Duration::from_secs(20);
        let sharing = Sharing {
            model_size: 64 * 262_144,
            warm_time: Duration::from_secs(2),
            apply_time: Duration::from_millis(100),
            verification_time: Duration::ZERO,
            local_probability: 0.0,
            ..Sharing::generate_from_seed(0, merge_time)
        };
        let sharing = Some(sharing);
        let scenario = Scenario { merge_time, sharing, ..Scenario::create_scale_test(0, 16) };
        let mut world = World::new(scenario, None);
        world.report.has_long_merges = true;
        world.start_joined_fleet().unwrap();
        let pool_id = world.create_pool_everywhere("pool").unwrap();
        let push_payload = |world: &mut World| {
            world.push_through_node(0, pool_id, 1000);
            world.wait_for_ack();
        };
        (0..20).for_each(|_| push_payload(&mut world));
        world.run_for(merge_time * 6).unwrap();
        world.check_convergence().unwrap();

        refuse_next_merge(&mut world, 5);
        push_payload(&mut world);
        world.run_for(Duration::from_secs(2)).unwrap();
        assert!(world.check_convergence().is_err(), "node 5 must still compute its stripes");
        push_payload(&mut world);
        world.run_for(merge_time / 3).unwrap();
        world.check_convergence().unwrap();
    }

    /// Returns a fleet of 5 nodes that share their merges, and the id of its pool.
    fn start_sharing_fleet() -> (World, Hash) {
        let merge_time = Duration::from_millis(30);
        let sharing = Some(Sharing {
            model_size: 20 * 262_144,
            patch_size: 1000,
            local_probability: 0.0,
            ..Sharing::generate_from_seed(0, merge_time)
        });
        let scenario = Scenario {
            merge_time,
            sharing,
            disk_stall_probability: 0.0,
            ..Scenario::create_scale_test(0, 5)
        };
        let mut world = World::new(scenario, None);
        world.start_joined_fleet().unwrap();
        let pool_id = world.create_pool_everywhere("pool").unwrap();
        world.run_for(Duration::from_secs(30)).unwrap();
        (world, pool_id)
    }

    #[test]
    fn a_member_that_has_lost_the_base_sends_no_reports_of_its_ready_write() {
        let (mut world, pool_id) = start_sharing_fleet();
        world.push_through_node(0, pool_id, 1000);
        world.wait_for_ack();
        world.run_for(Duration::from_secs(5)).unwrap();
        let base_hash =
            world.get_process(4).unwrap().observation.ledger.get_base(&pool_id).unwrap().hash;
        world.observe_disturbance();
        world.faults.withheld_blob = Some(base_hash);
        world.damage_disk(4, |world| {
            let files = world.hosts[4].disk.files.values_mut();
            for file in files.filter(|file| file.content_hash == Some(base_hash)) {
                file.corrupt_chunks.insert(0);
                file.was_damaged = true;
            }
        });
        world.push_through_node(0, pool_id, 1000);
        world.run_for(Duration::from_secs(10)).unwrap();
        let message_count = world.report.sharing.cut_message_count;
        world.run_for(Duration::from_secs(10)).unwrap();
        assert!(world.check_convergence().is_err());
        assert_eq!(world.report.sharing.cut_message_count, message_count);
        world.faults.withheld_blob = None;
        world.run_for(Duration::from_secs(30)).unwrap();
        world.check_convergence().unwrap();
    }

    /// The job of the miscomputing node 4 hangs. After each `interval`, `report_wait` may discount it.
    fn find_failed_check(
        interval: Duration,
        report_wait: impl Fn(&mut World, Hash, Duration),
    ) -> Option<Check> {
        let (mut world, pool_id) = start_sharing_fleet();
        (world.faults.wrong_node, world.faults.is_wrong_forever) = (Some(4), true);
        world.push_through_node(0, pool_id, 1000);
        while !world.end_shared_merge(4, &pool_id) {
            world.advance_time(BATCH_TIME).unwrap();
        }
        (0..10).find_map(|_| {
            let wait_start = world.now;
            let result = world.run_for(interval);
            report_wait(&mut world, pool_id, wait_start);
            result.err().map(|violation| violation.check)
        })
    }

    #[test]
    fn only_a_stripe_without_a_reachable_supplier_excuses_the_failed_repair_of_a_miscomputing_node()
    {
        let starvation = Some(Check::NoStarvation);
        let cases =
            [(&[0, 1][..], None), (&[1, 2], None), (&[1], starvation), (&[0, 2], starvation)];
        for (isolated_nodes, expected) in cases {
            let check = find_failed_check(Duration::from_secs(1), |world, pool_id, wait_start| {
                let sides =
                    world.list_nodes().map(|it| Some(usize::from(isolated_nodes.contains(&it))));
                world.partition_nodes(sides.collect(), false, Duration::from_secs(1));
                world.observe_network_faults();
                world.observe_failed_repair(
                    4,
                    pool_id,
                    &[vec![0, 1], vec![1, 2]],
                    wait_start,
                    wait_start,
                );
            });
            assert_eq!(check, expected, "{isolated_nodes:?}");
        }
    }

    #[test]
    fn a_partition_before_the_start_of_a_job_excuses_no_failed_repair() {
        let check = find_failed_check(Duration::from_secs(1), |world, pool_id, wait_start| {
            world.observe_failed_repair(4, pool_id, &[vec![0, 1]], world.now, wait_start);
            let sides = world.list_nodes().map(|it| Some(usize::from(it < 2)));
            world.partition_nodes(sides.collect(), false, Duration::from_millis(100));
            world.observe_network_faults();
        });
        assert_eq!(check, Some(Check::NoStarvation));
    }

    #[test]
    fn a_patch_excuses_only_a_bounded_wait() {
        for (interval_ms, expected) in [(3500, None), (4500, Some(Check::NoStarvation))] {
            let check = find_failed_check(
                Duration::from_millis(interval_ms),
                |world, pool_id, wait_start| {
                    world.observe_repair_wait(4, pool_id, wait_start);
                },
            );
            assert_eq!(check, expected, "{interval_ms}");
        }
    }

    /// Creates a pool while every owner has requests for other sets, and returns the count of fallbacks.
    fn merge_beside_other_sets(requests_per_set: u32) -> u64 {
        let merge_time = Duration::from_secs(2);
        let sharing = Sharing::generate_from_seed(0, merge_time);
        let sharing = Some(Sharing { model_size: 262_144, local_probability: 0.0, ..sharing });
        let scenario = Scenario { merge_time, sharing, ..Scenario::create_scale_test(0, 5) };
        let mut world = World::new(scenario, None);
        world.list_nodes().for_each(|node| world.start_process(node));
        world.run_for(Duration::from_secs(30)).unwrap();
        world.list_nodes().for_each(|node| queue_other_sets(&mut world, node, requests_per_set));
        let start_time = world.now;
        world.create_pool_everywhere("pool").unwrap();
        assert!(world.now < start_time + merge_time * 4, "{:?}", world.now - start_time);
        world.report.sharing.fallback_count
    }

    #[test]
    fn the_requests_of_peers_do_not_starve_the_fallback_of_an_owner() {
        // Each other set has more requesters than the cell's own.
        assert!(merge_beside_other_sets(6) > 0);
    }

    #[test]
    fn old_requests_for_other_sets_make_no_member_fall_back() {
        assert_eq!(merge_beside_other_sets(1), 0);
    }
}
