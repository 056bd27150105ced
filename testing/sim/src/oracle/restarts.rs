//! What a node still has after a restart, and what it reports as missing.

use mergemesh_protocol::PoolProblem;
use mergemesh_types::{Hash, PayloadId};

use crate::{Check, disk::Disk, driver::Process, world::World};

/// Returns the blobs that a start finds under their own hash, and that pass a scan.
fn list_restored_blobs(mut disk: Disk) -> Vec<Hash> {
    let state = disk.open_directory();
    let files = state.durable_files.into_iter().chain(state.partial_files);
    let intact = files.filter(|file| {
        disk.files.get_mut(&file.file_id).is_some_and(|state| state.check_hashes(file.blob.hash))
    });
    intact.map(|file| file.blob.get_payload().hash).collect()
}

impl World {
    /// Lists the payloads of the served versions that are not retracted, and that no fault has touched.
    pub fn list_published_payloads(&self, node: usize) -> Vec<Hash> {
        let host = &self.hosts[node];
        let Some(process) = &host.process else { return Vec::new() };
        let mut hashes = Vec::new();
        for (pool_id, pool) in &process.pools {
            let entries = pool.latest.iter().flat_map(|latest| latest.contributions.iter());
            let tags =
                entries.filter_map(|entry| self.oracle.get_tag(*pool_id, &entry.contribution_id));
            let saved = tags.filter(|tag| process.observation.ledger.is_saved(tag));
            hashes.extend(saved.map(|tag| tag.payload_hash));
        }
        hashes.retain(|hash| !process.observation.unreadable_blobs.contains(hash));
        hashes.retain(|hash| !self.has_damaged_chain(node, *hash));
        hashes
    }

    pub fn check_kill(&mut self, node: usize, published_payloads: &[Hash]) {
        let restored = list_restored_blobs(self.hosts[node].disk.clone());
        if let Some(hash) = published_payloads.iter().find(|hash| !restored.contains(hash)) {
            let message = format!("a kill takes the published payload {hash:?} from node{node}");
            self.report_violation(Check::KillLosesNothing, message);
        }
    }

    /// An operator replaces the next disk once no node reports a pending file.
    pub(super) fn check_pending_count(&mut self, node: usize) {
        let Some(Process { core, observation, .. }) = self.hosts[node].process.as_deref() else {
            return;
        };
        let ledger = &observation.ledger;
        let absent = ledger.iter_pools().find_map(|(pool_id, _)| {
            let count = core.count_missing_payloads(&pool_id) + core.count_missing_files(&pool_id);
            let mut hashes =
                ledger.iter_blobs(pool_id).filter(|_| core.is_caught_up() && count == 0);
            // The status names a lost file of a channel's previous version, in place of counting it.
            let is_named = |hash: Hash| {
                let problem = PoolProblem::PreviousFileUnavailable(PayloadId(hash));
                ledger.is_only_previous_file(pool_id, hash)
                    && core.list_pool_problems(&pool_id).contains(&problem)
            };
            hashes.find(|hash| !self.is_blob_present(node, *hash) && !is_named(*hash))
        });
        if let Some(hash) = absent {
            let message = format!("node{node} reports nothing pending, but lacks blob {hash:?}");
            self.report_violation(Check::PendingCount, message);
        }
    }
}
