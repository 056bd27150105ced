//! Routes records to the disk and onward, and what waits for anti-entropy.

use std::collections::BTreeSet;

use mergemesh_crdt::{Operation, Record};
use mergemesh_types::{Contribution, Hash, is_ephemeral_node_id};

use super::Core;
use crate::{
    Effect, LinkId, REPLICA_COUNT, RecordSnapshot, RefreshOutcome, RequestId,
    peers::MemberFilter,
    records::{CatchUpOutput, IsPresent, RefreshPurpose, SessionStatus, Urgency},
};

impl Core {
    pub(super) fn receive_broadcast(&mut self, source: LinkId, records: Vec<Record>) {
        self.new_pools.observe_page(records.len(), self.context.now);
        let records = self.records.forward_broadcast(
            &mut self.context,
            self.peers.get_links(),
            source,
            records,
        );
        self.store_records(records);
    }

    pub(super) fn receive_fetched_records(&mut self, source: LinkId, records: Vec<Record>) {
        self.new_pools.observe_page(records.len(), self.context.now);
        let (links, is_caught_up) = (self.peers.get_links(), self.catch_up.is_complete());
        let records =
            self.records.forward_fetched(&mut self.context, links, source, records, is_caught_up);
        self.store_records(records);
        self.advance_anti_entropy();
    }

    pub(super) fn store_records(&mut self, records: Vec<Record>) {
        self.records.store_records(&mut self.context, records);
    }

    pub(super) fn handle_records_stored(&mut self, records: &[Record]) {
        let is_caught_up = self.catch_up.is_complete();
        if is_caught_up {
            if records.iter().any(|record| self.records.is_from_other_history(record)) {
                self.new_pools.add_union(self.context.now);
            }
            for record in records {
                let changes = self.records.apply_record(record);
                changes.iter().for_each(|change| self.collector.observe_change(change));
                changes.into_iter().for_each(|change| self.route_change(change));
            }
        } else {
            // The publishers start from the state at the catch-up.
            self.records.apply_fetched_records(records);
        }
        self.close_outdated_links();
        self.peers.apply_removals(&mut self.context, self.records.get_fleet_facts(), is_caught_up);
        self.update_pins();
        self.update_removed_links();
        self.collector.schedule_rebase_review();
        let may_need_backlog = !self.records.get_backlog().is_empty()
            && records.iter().any(|record| !record.decode_prerequisites().is_empty());
        if self.records.remove_from_backlog(records) || may_need_backlog {
            self.retry_backlog();
            self.block_pools_with_unstored_removals();
        }
        self.advance_committing_leases();
        self.advance_anti_entropy();
    }

    pub(super) fn handle_records_not_stored(&mut self, records: &[Record], is_disk_full: bool) {
        self.records.add_to_backlog(records, is_disk_full);
        self.advance_committing_leases();
        self.advance_anti_entropy();
    }

    pub(super) fn get_urgency(&self) -> Urgency<'_, impl IsPresent> {
        let is_present = |pool_id: &Hash, contribution: &Contribution| {
            self.has_any_file(&contribution.get_payload_id())
                || self.publishers.is_published(pool_id, &contribution.contribution_id)
        };
        Urgency { pools: self.records.get_pools(), is_present }
    }

    fn retry_backlog(&mut self) {
        self.records.schedule_backlog_retry(self.context.now);
        let records = self.records.get_backlog().list_retry_records(&self.get_urgency());
        self.store_records(records);
    }

    pub(super) fn block_pools_with_unstored_removals(&mut self) {
        let (urgency, overdue) = (self.get_urgency(), self.records.get_slow_stores().get_overdue());
        let mut removals = self.records.get_backlog().list_blocking_records(&urgency);
        let is_present = |pool_id: &Hash, contribution: &Contribution| {
            (urgency.is_present)(pool_id, contribution)
                && !self.publishers.has_late_retraction(pool_id, &contribution.contribution_id)
        };
        removals
            .extend(overdue.list_blocking_records(&Urgency { pools: urgency.pools, is_present }));
        drop(urgency);
        self.publishers.set_unstored_removals(&mut self.context, &removals);
    }

    /// Lists the removals in a pool that the disk has refused, or has not stored in time.
    pub fn list_overdue_removals(&self, pool_id: &Hash) -> Vec<Operation> {
        let backlogs = [self.records.get_backlog(), self.records.get_slow_stores().get_overdue()];
        let records = backlogs.into_iter().flat_map(|backlog| backlog.iter_removal_records());
        let operations = records.filter_map(Record::decode_operation);
        operations.filter(|operation| operation.get_pool_id() == Some(*pool_id)).collect()
    }

    pub(super) fn tick_backlog(&mut self) {
        self.records.check_slow_stores(self.context.now);
        // A retraction behind an overdue record would discard each job until it is overdue too.
        if !self.records.get_slow_stores().get_overdue().is_empty() {
            let records = self.records.get_gossip().list_retraction_records().into_iter();
            self.publishers.apply_late_retractions(self.context.now, publish_view!(self), records);
        }
        if self.records.get_backlog().is_retry_due(self.context.now) {
            self.retry_backlog();
        }
        self.block_pools_with_unstored_removals();
    }

    pub(super) fn advance_anti_entropy(&mut self) {
        for link in self.anti_entropy.list_session_links() {
            self.advance_session(link);
        }
        let is_urgent = self.catch_up.is_complete() && self.refreshes.is_busy();
        let links = self.peers.get_links();
        if let Some(link) =
            self.anti_entropy.start_next_session(&mut self.context, links, &self.records, is_urgent)
        {
            self.advance_session(link);
        }
        self.start_new_pools();
        self.start_union_copies();
        self.advance_refreshes();
    }

    fn advance_session(&mut self, link: LinkId) {
        let (context, records) = (&mut self.context, &self.records);
        let status =
            self.anti_entropy.advance_session(context, self.peers.get_links(), records, link);
        let backlog = records.get_backlog();
        if status == SessionStatus::BlockedByBacklog
            && backlog.lacks_space()
            && !self.catch_up.is_complete()
        {
            let (named_ids, view) = (backlog.list_named_blobs(), collector_view!(self));
            let garbage =
                self.collector.handle_blocked_catch_up(&mut self.context, view, &named_ids);
            self.delete_blobs(garbage);
        }
    }

    pub(super) fn start_refresh(&mut self, request_id: RequestId, purpose: RefreshPurpose) {
        self.context.counters.refreshes += 1;
        self.refreshes.start_refresh(self.context.now, self.peers.get_links(), request_id, purpose);
        self.peers.probe_links(&mut self.context);
        self.advance_refreshes();
    }

    /// It copies little. The next stored record copies what the snapshot still shares then.
    pub fn create_record_snapshot(&mut self) -> RecordSnapshot {
        self.records.create_snapshot()
    }

    /// Evicts what reads have derived from old records, if that exceeds the cache. Each tick does too.
    pub fn limit_history_cache(&mut self) {
        self.records.limit_cache();
    }

    /// Returns the number that the probes of every later refresh exceed.
    pub fn get_last_probe_number(&self) -> u64 {
        self.peers.get_links().get_last_probe_number()
    }

    /// Returns the outcome of the refreshes that started after `previous_probe_number`.
    pub fn get_refresh_outcome(&self, previous_probe_number: u64) -> RefreshOutcome {
        let answered_ids = self.anti_entropy.list_answered_ids(&self.peers, previous_probe_number);
        let has_enough_answers = answered_ids.len() + self.get_identity().count_own_replicas()
            >= REPLICA_COUNT
            || self.covers_every_write(&answered_ids);
        RefreshOutcome {
            answer_count: answered_ids.len(),
            is_conclusive: has_enough_answers
                && self.catch_up.is_complete()
                && !self
                    .anti_entropy
                    .is_behind_answer(self.peers.get_links(), previous_probe_number),
            lacks_space: self.records.get_backlog().lacks_space(),
        }
    }

    /// Returns whether each acknowledged write has a replica among this node and `answered_ids`.
    /// That needs a persistent peer, since a node that is cut off does not learn of new members.
    pub fn covers_every_write(&self, answered_ids: &BTreeSet<Hash>) -> bool {
        answered_ids.iter().any(|node_id| {
            *node_id != self.peers.get_identity().node_id && !is_ephemeral_node_id(node_id)
        }) && self.peers.get_membership().count_silent_nodes(answered_ids) < REPLICA_COUNT
    }

    fn advance_refreshes(&mut self) {
        for refresh in
            self.refreshes.take_finished(self.context.now, &self.peers, &self.anti_entropy)
        {
            let request_id = refresh.request_id;
            match refresh.purpose {
                RefreshPurpose::Read => {
                    self.context.emit_effect(Effect::RefreshFinished { request_id })
                }
                RefreshPurpose::Write => self.resume_write(request_id, refresh.available_count),
            }
        }
    }

    pub(super) fn tick_anti_entropy(&mut self) {
        let now = self.context.now;
        self.records.limit_cache();
        self.anti_entropy.abort_late_sessions(now);
        self.advance_anti_entropy();
        for _ in 0..self.refreshes.take_dial_count(now, &self.peers, &self.anti_entropy) {
            self.peers.dial_random_member(&mut self.context, &MemberFilter::Persistent);
        }
        if self.admission.is_adoption_deferred(&self.records, now) {
            return;
        }
        let record_count = self.records.get_stored().get_count();
        match self.catch_up.handle_tick(now, &self.peers, &self.anti_entropy, record_count) {
            Some(CatchUpOutput::Dial(filter)) => {
                self.peers.dial_random_member(&mut self.context, &filter)
            }
            Some(CatchUpOutput::DialSeeds) => self.peers.dial_awaited_seeds(&mut self.context),
            Some(CatchUpOutput::Completed) => {
                if !self.is_finalized(6) {
                    self.blobs.mark_all_decoded();
                }
                self.admission.is_fleet_withheld = false;
                self.peers.start_saving_members();
                self.broadcast_summary();
                self.start_existing_pools();
                self.start_recovery();
            }
            None => {}
        }
    }
}
