//! Checks the descriptions of versions against the records, and gets their data from the archive.

use std::{io, time::Duration};

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_crdt::OrSet;
use mergemesh_merge::{Recipe, hash_set};
use mergemesh_protocol::{Core, Event, GONE_TIMEOUT};
use mergemesh_store::VersionLog;
use mergemesh_types::{Contribution, ContributionSet, Hash, PayloadId};
use tokio::time::Instant;

use crate::{Node, OpenBlob, VersionDescription, driver::StateCondition, events::EventSink};

/// How long a derivation waits for payloads that this node is still fetching.
const PAYLOAD_TIMEOUT: Duration = Duration::from_secs(5);
/// The state machine's clock advances with its ticks, which are at most 500 ms apart.
pub(crate) const GONE_TIMEOUT_MARGIN: Duration = Duration::from_secs(1);

impl Node {
    /// Returns `None` unless `contributions` are the set of `set_digest`.
    pub(crate) fn verify_description(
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
        let shared_sets = &self.0.shared_sets;
        let is_valid =
            shared_sets.find_set(pool_id, set_digest).is_some_and(|it| it == contributions)
                || hash_set(&recipe.compute_hash(), &contributions) == set_digest;
        is_valid.then(|| VersionDescription {
            pool_id,
            set_digest,
            model_hash,
            recipe,
            has_other_recipe: false,
            contributions: shared_sets.share_set(pool_id, set_digest, contributions),
            retracted: Vec::new(),
        })
    }

    /// Collects the results of `look_up` for `items`, without holding the lock or a thread for long.
    pub(crate) async fn map_in_batches<I, T>(
        &self,
        pool_id: Hash,
        items: &[I],
        look_up: impl Fn(&Core, &OrSet, &I) -> Option<T>,
    ) -> Vec<T> {
        let mut results = Vec::new();
        let read_batch = |batch: &[I]| {
            let core = &self.read_state().core;
            let set = &core.get_pools().get_pool(&pool_id)?.contributions;
            results.extend(batch.iter().filter_map(|item| look_up(core, set, item)));
            Some(())
        };
        self.0.limits.bulk_reads.read_in_batches(self.get_account(), items, read_batch).await;
        results
    }

    /// Runs a `read` that holds the lock or a thread for long, in this account's turn.
    pub async fn run_bulk_read<T>(&self, read: impl FnOnce() -> T) -> T {
        self.0.limits.bulk_reads.read_at_once(self.get_account(), read).await
    }

    pub(crate) async fn list_retracted(&self, description: &VersionDescription) -> Vec<Hash> {
        let overdue_ids = self.list_overdue_retracted_ids(description.pool_id);
        let VersionDescription { pool_id, contributions, .. } = description;
        let (mut retracted_ids, mut cursor) = (Vec::new(), 0);
        // The items have no size, so a request that waits for its turn holds no copy of the set.
        let items = vec![(); contributions.len()];
        let read_batch = |batch: &[()]| {
            let core = &self.read_state().core;
            let set = &core.get_pools().get_pool(pool_id)?.contributions;
            let ids =
                contributions.iter().skip(cursor).take(batch.len()).map(|it| it.contribution_id);
            retracted_ids.extend(ids.filter(|id| set.is_retracted(id) || overdue_ids.contains(id)));
            cursor += batch.len();
            Some(())
        };
        self.0.limits.bulk_reads.read_in_batches(self.get_account(), &items, read_batch).await;
        retracted_ids
    }

    /// Returns once this node holds the payloads that are not retracted. It fetches replaced ones.
    pub(crate) async fn wait_for_payloads(
        &self,
        pool_id: Hash,
        contributions: Vec<Contribution>,
    ) -> Result<(), ApiError> {
        // A retracted payload will not arrive, and fails the merge.
        let find_missing = |core: &Core, set: &OrSet, entry: &Contribution| {
            let hash =
                core.get_file(&entry.get_payload_id()).is_none().then_some(&entry.payload_hash)?;
            Some((*entry, set.get_saved(hash)?.get_payload(), !set.is_required(hash)))
        };
        let (start_time, mut missing) = (Instant::now(), contributions);
        loop {
            let found = self.map_in_batches(pool_id, &missing, find_missing).await;
            let replaced: Vec<_> = found.iter().filter(|(.., is_replaced)| *is_replaced).collect();
            let Some((first, ..)) = replaced.first().copied().or(found.first()) else {
                return Ok(());
            };
            let mut deadline = start_time + PAYLOAD_TIMEOUT;
            if !replaced.is_empty() {
                let blobs = replaced.iter().map(|(_, payload, _)| *payload).collect();
                self.0.driver.send_event(Event::RetainedBlobsNeeded(blobs));
                deadline = start_time + GONE_TIMEOUT + GONE_TIMEOUT_MARGIN;
            }
            let Contribution { contribution_id: id, payload_hash, .. } = *first;
            let condition = StateCondition::PayloadHeldOrRetracted { pool_id, payload_hash };
            if self.0.driver.wait_with_deadline(condition, deadline).await {
                missing = found.into_iter().map(|(entry, ..)| entry).collect();
            } else if self.read_state().core.lacks_space_for_blob(&PayloadId(payload_hash)) {
                let message = format!("this node has no room for the payload of contribution {id}");
                return Err(ApiError::new(ErrorCode::DiskFull, message));
            } else if !replaced.is_empty()
                && self.read_state().core.is_blob_gone(&PayloadId(payload_hash))
            {
                let message = format!(
                    "contribution {id} was replaced, and no reachable node retains its payload"
                );
                return Err(ApiError::new(ErrorCode::VersionGone, message));
            } else {
                let message = format!("this node is still fetching contribution {id}");
                return Err(ApiError::new(ErrorCode::CatchingUp, message));
            }
        }
    }

    pub(crate) async fn derive_model(
        &self,
        description: &VersionDescription,
        expected_hash: Option<Hash>,
    ) -> Result<OpenBlob, ApiError> {
        let (node, awaited) = (self.clone(), description.clone());
        let wait_for_payloads = async move {
            node.wait_for_payloads(awaited.pool_id, awaited.contributions.to_vec()).await
        };
        let base_size = (self.read_state().core.get_pools().get_pool(&description.pool_id))
            .and_then(|pool| Some(pool.get_definition()?.base.size))
            .unwrap_or_default();
        let (archive, account) = (&self.0.components.archive, self.get_account());
        archive
            .derive_model(account, description, base_size, expected_hash, wait_for_payloads)
            .await
    }

    /// Searches the published versions and the variants.
    pub(crate) async fn search_history<T: Send + 'static>(
        &self,
        pool_id: Hash,
        find: impl Fn(&mut VersionLog) -> io::Result<Option<T>> + Send + 'static,
    ) -> Option<T> {
        self.0.components.archive.search_history(self.get_account(), pool_id, find).await
    }

    pub(crate) async fn read_history<T: Send + 'static>(
        &self,
        pool_id: Hash,
        read: impl FnOnce(&mut VersionLog) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ApiError> {
        self.0.components.archive.read_history(self.get_account(), pool_id, read).await
    }
}
