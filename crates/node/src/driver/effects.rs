//! Routes each effect to the component that executes it.

use mergemesh_protocol::Effect;

use super::{Components, Driver, State};
use crate::storage::DecodeOwner;
use crate::{
    threads::run_wakeup,
    transport::{self, OutgoingChunk},
    versions::PoolVersions,
};

impl Driver {
    /// It delivers no event: a result that is known at once goes to `state.immediate_events`.
    pub(super) fn dispatch_effect(&self, state: &mut State, effect: Effect) {
        let Components { tasks, transport, storage, merger, archive, .. } = &self.components;
        match effect {
            Effect::Dial { address } => {
                tasks.spawn_task(transport::dial_link(transport.clone(), address))
            }
            Effect::CloseLink { link } => drop(state.links.remove(&link)),
            Effect::Send { link, message } => {
                if let Some(handle) = state.links.get(&link) {
                    handle.send_message(message, &mut state.message_wakers);
                }
            }
            Effect::SendChunk { link, file, index, requested_name, deadline } => {
                if let Some(handle) = state.links.get(&link) {
                    handle.send_chunk(
                        OutgoingChunk { file, index, requested_name, deadline },
                        &mut state.chunk_wakers,
                    );
                }
            }
            Effect::CancelQueuedChunks { file_ids } => {
                state.links.values().for_each(|handle| handle.cancel_chunks(&file_ids))
            }
            Effect::StoreRecords(records) => storage.store_records(records),
            Effect::SaveMembers(members) => storage.save_members(members),
            Effect::SaveRetentionAges(ages) => storage.save_retention_ages(ages),
            Effect::MarkRebasesVerified => storage.mark_rebases_verified(),
            Effect::ReadManifest(manifest_id) => storage.read_manifest(manifest_id),
            Effect::CreateFile(file) => state.immediate_events.extend(storage.create_file(file)),
            Effect::CheckFile(file) => state.immediate_events.extend(storage.check_file(file)),
            Effect::DecodeFile(file) => {
                storage.decode_file(file, DecodeOwner::find(&state.core, file))
            }
            Effect::SaveBinding { file, stored } => storage.save_binding(file, stored),
            Effect::LoadBinding { file, requester } => storage.load_binding(file, requester),
            Effect::ScrubFile(file) => storage.scrub_file(file),
            Effect::ScanFile(file) => storage.scan_file(file),
            Effect::SyncFile(file) => storage.sync_file(file),
            Effect::DeleteFile(file) => storage.delete_file(file),
            Effect::RebaseFile { file, cause, max_loan_size } => {
                storage.rebase_file(file, cause, max_loan_size)
            }
            Effect::Merge(job) => {
                self.update_reserve_target(state);
                let pool = state.pools.entry(job.pool_id).or_default();
                merger.start_merge(job, pool.latest.clone(), pool.unpublished.take());
            }
            Effect::SendCutMessage { address, pool_id, message } => {
                transport.send_cut_message(&address, pool_id, message)
            }
            Effect::CancelMerge { pool_id } => merger.cancel_merge(&pool_id),
            Effect::Publish { pool_id } => {
                let Some(pool) = state.pools.get_mut(&pool_id) else { return };
                if let Some(replaced) = pool.serve_unpublished_version() {
                    merger.drop_version(pool_id, replaced);
                }
                if let Some(version) = pool.get_served() {
                    archive.record_publication(pool_id, version);
                    merger.record_publication(&pool_id);
                    let model_id = version.model.get_blob().get_payload_id();
                    if state.core.has_any_file(&model_id)
                        && state.core.get_file(&model_id).is_none()
                    {
                        storage.start_adoption(version.model.clone());
                    }
                    self.notify_publication();
                }
            }
            Effect::ServeChannel { .. } => self.notify_publication(),
            Effect::Withdraw { pool_id } => {
                state.pools.get_mut(&pool_id).into_iter().for_each(PoolVersions::withdraw_version);
                archive.evict_pool(pool_id);
            }
            Effect::RemovePool { pool_id } => {
                merger.remove_pool(&pool_id, state.pools.remove(&pool_id));
                // The history stays, since a concurrent restore undoes even a purge.
                archive.evict_pool(pool_id);
            }
            Effect::AnswerQuery { query_id, question } => {
                if let Some(start_answer) = self.query_handler.get() {
                    start_answer(query_id, question);
                }
            }
            Effect::QueryFinished { request_id, result } => {
                if let Some(waiter) = state.query_waiters.remove(&request_id) {
                    let _ = waiter.send(result);
                }
            }
            Effect::WriteFinished { request_id, result } => {
                if let Some(waiter) = state.write_waiters.remove(&request_id) {
                    run_wakeup(move || drop(waiter.send(result)));
                }
            }
            Effect::RefreshFinished { request_id } => {
                drop(state.refresh_waiters.remove(&request_id))
            }
        }
    }

    fn notify_publication(&self) {
        let publication = self.publication.clone();
        run_wakeup(move || publication.notify_waiters());
    }

    /// A pool counts once its base is held, so one that is too large for this disk blocks no other.
    pub(super) fn update_reserve_target(&self, state: &State) {
        let Components { disk, merger, .. } = &self.components;
        let pools = state.core.get_pools().iter_existing();
        disk.reserve.set_models(pools.filter_map(|(pool_id, definition, _)| {
            let has_file = state
                .pools
                .get(pool_id)
                .is_some_and(|pool| pool.latest.is_some() || merger.has_model_file(pool_id));
            let is_counted =
                has_file || state.core.get_file(&definition.base.get_payload_id()).is_some();
            is_counted.then_some((definition.base.size, has_file))
        }));
    }
}
