//! Patches from a version that a retraction has removed.
//!
//! Such a patch and its target give that version. So it is in no chain, is sent only to a reader that
//! proves to have the version, and is deleted when the running downloads of that version end.

use std::{sync::Arc, time::Duration};

use mergemesh_codec::prove_possession;
use mergemesh_types::Hash;
use parking_lot::Mutex;
use tokio::{sync::OnceCell, time::Instant};

use super::{Archive, PatchChain, PatchFile, PatchOffer};
use crate::{
    blob::{OpenBlob, WeakBlob},
    threads::run_and_wait,
};

/// A version may have been gone for a second when the node notices it.
pub(super) const GRACE_PERIOD: Duration = Duration::from_secs(59);
/// Of one gone model. A request for a further target gets the whole model.
const MAX_PATCH_COUNT: usize = 4;

pub(super) struct GoneModel {
    model: WeakBlob,
    deadline: Instant,
    /// All readers get the same one, so that the node hashes the model once.
    nonce: Hash,
    proof: OnceCell<Option<Hash>>,
    files: Mutex<Vec<Arc<PatchFile>>>,
}

impl GoneModel {
    pub fn new(model: &OpenBlob) -> Self {
        Self {
            model: model.downgrade(),
            deadline: Instant::now() + GRACE_PERIOD,
            nonce: Hash(rand::random()),
            proof: OnceCell::new(),
            files: Mutex::default(),
        }
    }

    pub fn has_expired(&self) -> bool {
        Instant::now() >= self.deadline
    }

    async fn compute_proof(&self, thread_count: usize) -> Option<Hash> {
        let (model, nonce) = (self.model.clone(), self.nonce);
        let compute =
            move || prove_possession(model.upgrade()?.get_reader(), &nonce, thread_count).ok();
        *self.proof.get_or_init(|| run_and_wait(compute)).await
    }
}

impl Drop for GoneModel {
    fn drop(&mut self) {
        self.files.get_mut().iter().for_each(|file| file.discard());
    }
}

impl Archive {
    /// Returns the nonce if the reader has sent no `proof`, and the direct patch if that is right.
    pub async fn offer_gone_patch(
        self: &Arc<Self>,
        pool_id: Hash,
        reference_hash: Hash,
        proof: Option<Hash>,
        target: &OpenBlob,
    ) -> Option<PatchOffer> {
        let gone =
            self.patches.pools.lock().get(&pool_id)?.gone_models.get(&reference_hash)?.clone();
        let thread_count = self.patches.thread_count;
        if gone.has_expired() || !gone.model.is_open() && gone.files.lock().is_empty() {
            return None;
        }
        let Some(proof) = proof else {
            // The node hashes while the reader does.
            let nonce = gone.nonce;
            self.tasks.spawn_task(async move { _ = gone.compute_proof(thread_count).await });
            return Some(PatchOffer::Challenge { nonce });
        };
        // A comparison of hashes reveals no prefix of the expected proof by its duration.
        let expected = gone.compute_proof(thread_count).await?;
        if Hash::hash_bytes(&proof.0) != Hash::hash_bytes(&expected.0) || gone.has_expired() {
            return None;
        }
        let (mut files, target_hash) = (gone.files.lock(), target.get_blob().hash);
        files.retain(|file| !file.is_discarded());
        let file = match files.iter().find(|file| file.target_hash == target_hash) {
            Some(file) => file.clone(),
            None if files.len() >= MAX_PATCH_COUNT => return None,
            None => {
                let file = self.start_encoding(gone.model.upgrade()?, target, Vec::new)?;
                files.push(file.clone());
                file
            }
        };
        Some(PatchOffer::Chain(PatchChain::new(vec![file])))
    }
}
