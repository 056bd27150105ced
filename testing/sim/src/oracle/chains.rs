//! Chains: a held payload has all its links, a retracted link is sent only for an unretracted dependent
//! and is not kept, and no chain stays long. `durability` checks that a replica's whole chain is durable at all times.

use std::{iter::successors, time::Duration};

use mergemesh_types::{BlobFile, Hash, PayloadId};

use super::{Ledger, ledger::Tag};
use crate::{
    Check,
    disk::{Disk, File},
    driver::Process,
    world::{Host, World},
};

/// A node notices the end of a write that would have brought a link back within this time.
const REVIEW_TIME: Duration = Duration::from_secs(1);
/// The most links of a payload that a pool needs, once the fleet is idle.
const MAX_FINAL_LINK_COUNT: usize = 7;

/// Returns whether a pool has retracted the payload, and no pool has any other use for it.
fn is_retracted_everywhere(ledger: &Ledger, payload_hash: Hash) -> bool {
    is_removed_everywhere(ledger, payload_hash, |_| false)
}

fn has_unretracted_dependent(disk: &Disk, ledger: &Ledger, link_hash: &Hash) -> bool {
    disk.files.values().filter_map(File::get_payload_hash).any(|hash| {
        !is_retracted_everywhere(ledger, hash) && disk.list_needed_hashes(hash).contains(link_hash)
    })
}

/// Like [`is_retracted_everywhere`], where a pool that `is_purged` has removed all its payloads.
fn is_removed_everywhere(
    ledger: &Ledger,
    payload_hash: Hash,
    is_purged: impl Fn(Hash) -> bool,
) -> bool {
    let pool_ids = || ledger.iter_definitions().map(|(pool_id, _)| pool_id);
    pool_ids().any(|pool_id| {
        let tag = Tag { pool_id, payload_hash, revision: 0 };
        ledger.has_add(&tag) && (ledger.is_retracted(&tag) || is_purged(pool_id))
    }) && pool_ids().filter(|pool_id| !is_purged(*pool_id)).all(|pool_id| {
        let mut hashes = ledger.iter_blobs(pool_id).chain(ledger.iter_spared_payloads(&pool_id));
        ledger.find_saved(pool_id, payload_hash).is_none() && !hashes.any(|it| it == payload_hash)
    })
}

impl World {
    /// Returns whether retractions and purges have ended every use of the payload in the final `ledger`.
    pub(super) fn is_finally_removed(&self, ledger: &Ledger, payload_hash: Hash) -> bool {
        is_removed_everywhere(ledger, payload_hash, |pool_id| {
            self.has_purged_all_records(ledger, pool_id) && !ledger.requires_upgrade(&pool_id)
        })
    }

    /// Returns whether a fault has touched a file of the payload, or of a link of its chain.
    pub(super) fn has_damaged_chain(&self, node: usize, hash: Hash) -> bool {
        let disk = &self.hosts[node].disk;
        let hashes = disk.list_needed_hashes(hash);
        let files = || hashes.iter().flat_map(|hash| disk.iter_copies(*hash));
        let link_hashes = files().filter_map(File::get_reference_hash).chain([hash]);
        link_hashes.flat_map(|hash| disk.iter_copies(hash)).any(|file| file.was_damaged)
    }

    pub fn check_chains(&mut self, node: usize) {
        let now = self.now;
        let Host { process, disk, .. } = &mut self.hosts[node];
        let Some(Process { core, observation, .. }) = process.as_deref_mut() else { return };
        let link_ids = core.iter_held_files().filter_map(|file| file.blob.get_reference_id());
        let link_hashes = Vec::from_iter(link_ids.map(|id| id.0));
        let is_writing = core.count_writes() + core.count_leases() > 0;
        let is_retracted = |hash: Hash| is_retracted_everywhere(&observation.ledger, hash);
        let retracted = (link_hashes.iter()).filter(|hash| {
            !is_writing
                && is_retracted(**hash)
                && !has_unretracted_dependent(disk, &observation.ledger, hash)
        });
        observation.retracted_links = retracted
            .map(|hash| (*hash, *observation.retracted_links.get(hash).unwrap_or(&now)))
            .collect();
        if let Some(hash) = link_hashes.iter().find(|it| core.get_file(&PayloadId(**it)).is_none())
        {
            let message = format!("node{node} holds a payload without its link {hash:?}");
            self.report_violation(Check::WholeChain, message);
        }
    }

    /// The offer of a repeated upload may bring a retracted payload back.
    pub fn check_sent_chunk(&mut self, node: usize, file: BlobFile) {
        let Some(Process { core, observation, .. }) = self.hosts[node].process.as_deref() else {
            return;
        };
        let hash = file.get_payload_id().0;
        if observation.retracted_links.get(&hash).is_some_and(|time| self.now > *time + REVIEW_TIME)
            && is_retracted_everywhere(&observation.ledger, hash)
            && !has_unretracted_dependent(&self.hosts[node].disk, &observation.ledger, &hash)
            && core.count_writes() + core.count_leases() == 0
            && !self.oracle.reuploaded_payloads.contains(&hash)
        {
            let message =
                format!("node{node} sends the retracted link {hash:?}, which nothing needs");
            self.report_violation(Check::RetractedLinkWithheld, message);
        }
    }

    /// Fails if the idle node keeps a retracted or purged link, or a long chain. An unremoved payload without an intact
    /// copy on the node cannot be rebased, so its links stay, also a removed one below another.
    pub fn check_final_chains(&self, node: usize, process: &Process) -> Result<(), String> {
        let (disk, ledger) = (&self.hosts[node].disk, &process.observation.ledger);
        for file in process.core.iter_held_files() {
            let hash = file.get_payload_id().0;
            let get_reference = |id: &PayloadId| process.core.get_file(id)?.blob.get_reference_id();
            let links = Vec::from_iter(successors(file.blob.get_reference_id(), get_reference));
            let is_needed =
                || ledger.iter_pools().any(|(id, _)| ledger.iter_blobs(id).any(|it| it == hash));
            let is_link_of_damaged_file = || {
                let damaged = disk.files.values().filter(|it| it.was_damaged && !it.is_intact());
                let mut hashes = damaged.filter_map(File::get_payload_hash);
                self.is_finally_removed(ledger, hash)
                    && hashes.any(|it| {
                        !self.is_finally_removed(ledger, it)
                            && !disk.has_intact_copy(it)
                            && disk.list_needed_hashes(it).contains(&hash)
                    })
            };
            if links.is_empty() || !disk.has_intact_copy(hash) || is_link_of_damaged_file() {
                continue;
            } else if let Some(id) = links.iter().find(|id| self.is_finally_removed(ledger, id.0)) {
                return Err(format!("keeps the removed link {id:?} of blob {hash:?}"));
            } else if links.len() > MAX_FINAL_LINK_COUNT && is_needed() {
                return Err(format!("keeps {} links of blob {hash:?}", links.len()));
            }
        }
        Ok(())
    }
}
