//! Checks the descriptions of versions against the records, and gets their data from the archive.

use std::{io, time::Duration};

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_crdt::OrSet;
use mergemesh_merge::{Recipe, hash_set};
use mergemesh_protocol::Core;
use mergemesh_store::VersionLog;
use mergemesh_types::{ContributionSet, Hash};
use tokio::time::Instant;

use crate::{Node, OpenBlob, VersionDescription, driver::StateCondition};

/// How many contributions a request looks up before it lets the publisher take the lock.
const LOOKUP_BATCH_SIZE: usize = 256;
/// How long a derivation waits for payloads that this node is still fetching.
const PAYLOAD_TIMEOUT: Duration = Duration::from_secs(5);

impl Node {
    /// Returns `None` unless `contributions` are the set of `set_digest`.
    pub(super) fn verify_description(
        &self,
        pool_id: Hash,
        set_digest: Hash,
        model_hash: Hash,
        contributions: ContributionSet,
    ) -> Option<VersionDescription> {
        let recipe = {
            let state = self.read_state();
            let definition = state.core.get_pools().get_pool(&pool_id)?.get_definition()?;
            Recipe::from_bytes(&definition.recipe).ok()?
        };
        let is_valid = hash_set(&recipe.compute_hash(), &contributions) == set_digest;
        let retracted = Vec::new();
        is_valid.then_some(VersionDescription {
            pool_id,
            set_digest,
            model_hash,
            recipe,
            contributions,
            retracted,
        })
    }

    /// Collects the results of `look_up` for `items`, without holding the lock or a thread for long.
    pub(super) async fn map_in_batches<I, T>(
        &self,
        pool_id: Hash,
        items: &[I],
        look_up: impl Fn(&Core, &OrSet, &I) -> Option<T>,
    ) -> Vec<T> {
        let mut results = Vec::new();
        for (index, batch) in items.chunks(LOOKUP_BATCH_SIZE).enumerate() {
            if index > 0 {
                tokio::task::yield_now().await;
            }
            let core = &self.read_state().core;
            let Some(pool) = core.get_pools().get_pool(&pool_id) else { break };
            results
                .extend(batch.iter().filter_map(|item| look_up(core, &pool.contributions, item)));
        }
        results
    }

    pub(super) async fn list_retracted(&self, description: &VersionDescription) -> Vec<Hash> {
        self.map_in_batches(
            description.pool_id,
            &description.contributions.to_vec(),
            |_, set, entry| {
                let tag = set.get_tag(&entry.contribution_id)?;
                set.is_removed(&tag.payload_hash, tag.revision).then_some(entry.contribution_id)
            },
        )
        .await
    }

    async fn wait_for_payloads(&self, description: &VersionDescription) -> Result<(), ApiError> {
        let deadline = Instant::now() + PAYLOAD_TIMEOUT;
        let mut missing = description.contributions.to_vec();
        loop {
            // A retracted payload will not arrive, and fails the merge.
            missing = self
                .map_in_batches(description.pool_id, &missing, |core, set, entry| {
                    let hash = &entry.payload_hash;
                    (core.get_file(hash).is_none() && set.get_live(hash).is_some())
                        .then_some(*entry)
                })
                .await;
            let Some(first) = missing.first() else { return Ok(()) };
            let condition = StateCondition::PayloadHeldOrRetracted {
                pool_id: description.pool_id,
                payload_hash: first.payload_hash,
            };
            if !self.0.driver.wait_with_deadline(condition, deadline).await {
                let id = first.contribution_id;
                let message =
                    format!("this node is still fetching contribution {id} of the version");
                return Err(ApiError::new(ErrorCode::CatchingUp, message));
            }
        }
    }

    pub(super) async fn derive_model(
        &self,
        description: &VersionDescription,
        expected_hash: Option<Hash>,
    ) -> Result<OpenBlob, ApiError> {
        let (node, awaited) = (self.clone(), description.clone());
        let wait_for_payloads = async move { node.wait_for_payloads(&awaited).await };
        self.0
            .components
            .archive
            .derive_model(self.get_account(), description, expected_hash, wait_for_payloads)
            .await
    }

    pub(super) async fn read_history<T: Send + 'static>(
        &self,
        pool_id: Hash,
        read: impl FnOnce(&mut VersionLog) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ApiError> {
        self.0.components.archive.read_history(self.get_account(), pool_id, read).await
    }
}
