//! A pool's ancestors, and the retracted contributions in its base.

use std::time::Duration;

use mergemesh_api::{Ancestor, ApiError, ErrorCode, PoolAddress};
use mergemesh_crdt::{BaseOrigin, BaseRetraction, BlobUse, Pools};
use mergemesh_protocol::{Event, GONE_TIMEOUT, Requester, check_equivalent_payload};
use mergemesh_types::{BlobRef, Hash};
use tokio::time::{Instant, timeout};

use crate::{
    Node, OpenBlob, StreamEvent, Subscription, VersionDescription,
    driver::StateCondition,
    events::EventSink,
    service::{
        convert_write_error, list_pool_addresses, versions::descriptions::GONE_TIMEOUT_MARGIN,
    },
};

/// A retraction in an ancestor publishes nothing in this pool, which would wake a subscriber.
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Lists the pool's ancestors, the nearest first, and then those that only its base comes from.
pub(crate) fn list_ancestors(pools: &Pools, pool_id: &Hash) -> Vec<Ancestor> {
    let mut forks = pools.list_ancestors(pool_id);
    let mut folds = pools.list_folds(pool_id);
    folds.retain(|fold| !forks.contains(fold));
    forks.append(&mut folds);
    let get_definition = |pool_id: &Hash| Some(pools.get_pool(pool_id)?.get_any_creation()?.1);
    let ancestors = forks.into_iter().filter_map(|(fork_id, origin)| {
        let (source, fork) = (get_definition(&origin.source_id)?, get_definition(&fork_id)?);
        Some(Ancestor {
            pool: source.name.clone(),
            recipe_hash: source.compute_recipe_hash(),
            generation: source.generation,
            deleted: pools.get_pool(&origin.source_id)?.is_deleted(),
            base_hash: source.base.hash,
            set_digest: origin.set_digest,
            folded_base_hash: (origin.base_origin == BaseOrigin::Fold).then_some(fork.base.hash),
        })
    });
    ancestors.collect()
}

pub(crate) fn list_base_retracted_ids(pools: &Pools, pool_id: &Hash) -> Vec<Hash> {
    pools.list_base_retractions(pool_id).iter().map(BaseRetraction::get_contribution_id).collect()
}

/// The versions of a pool, each with the retractions in its base. A new one repeats the last event.
pub struct ReaderSubscription {
    node: Node,
    pool_id: Hash,
    versions: Subscription,
    /// The last event, without its added and removed ids.
    last: Option<StreamEvent>,
}

impl ReaderSubscription {
    pub async fn receive_event(&mut self) -> Option<StreamEvent> {
        loop {
            let received = timeout(RECHECK_INTERVAL, self.versions.receive_event()).await;
            let retracted = self.node.list_base_retracted_ids(&self.pool_id);
            let event = match (received, &self.last) {
                (Ok(event), _) => event?,
                (Err(_), Some(last)) if *last.retracted != retracted => last.clone(),
                (Err(_), _) => continue,
            };
            let event =
                StreamEvent { retracted: self.node.0.shared_sets.share_ids(retracted), ..event };
            let (added, removed) = Default::default();
            self.last = Some(StreamEvent { added, removed, ..event.clone() });
            return Some(event);
        }
    }
}

impl Node {
    pub(crate) fn list_base_retracted_ids(&self, pool_id: &Hash) -> Vec<Hash> {
        list_base_retracted_ids(self.read_state().core.get_pools(), pool_id)
    }

    /// Returns `version` as a reader gets it. Unlike the set's own retractions, those in the base
    /// do not make a version gone.
    pub fn add_base_retractions(&self, version: &VersionDescription) -> VersionDescription {
        let mut version = version.clone();
        version.retracted.extend(self.list_base_retracted_ids(&version.pool_id));
        version
    }

    pub async fn subscribe_reader(
        &self,
        address: &PoolAddress,
    ) -> Result<ReaderSubscription, ApiError> {
        let (pool_id, versions) =
            (self.resolve_pool(address).await?, self.subscribe(address).await?);
        Ok(ReaderSubscription { node: self.clone(), pool_id, versions, last: None })
    }

    /// Lists the pools whose bases contain one of the `contribution_ids` of the pool `source_id`.
    pub(crate) fn list_folding_pools(
        &self,
        source_id: &Hash,
        contribution_ids: &[Hash],
    ) -> Vec<String> {
        let core = &self.read_state().core;
        let pools = core.get_pools();
        let get_tag = |id| pools.get_pool(source_id)?.contributions.get_tag(id);
        let tags = contribution_ids.iter().filter_map(get_tag);
        let folded = Vec::from_iter(tags.map(|tag| (tag.payload_hash, tag.revision)));
        let mut addresses = list_pool_addresses(core);
        addresses.retain(|(_, id)| folded.iter().any(|it| pools.is_folded(id, source_id, it)));
        addresses.into_iter().map(|(address, _)| address).collect()
    }

    /// Fails if the pool refuses one of `equivalent_hashes`, which `payload_hash` has in its ancestors.
    /// The retry of a saved push passes.
    pub(crate) fn check_equivalent_payloads(
        &self,
        pool_id: &Hash,
        payload_hash: &Hash,
        equivalent_hashes: &[Hash],
        requester: &Requester,
    ) -> Result<(), ApiError> {
        equivalent_hashes.iter().try_for_each(|hash| {
            let state = self.read_state();
            let pools = state.core.get_pools();
            match pools.get_pool(pool_id).and_then(|it| it.contributions.get_live(payload_hash)) {
                Some(_) => Ok(()),
                None => check_equivalent_payload(pools, pool_id, *hash, requester)
                    .map_err(convert_write_error),
            }
        })
    }

    /// Requests `blob` unless this node holds it, and waits until it arrives or would count as gone.
    pub(crate) async fn fetch_retained_blob(&self, blob: BlobRef) {
        let (driver, payload_id) = (&self.0.driver, blob.get_payload_id());
        if self.read_state().core.get_file(&payload_id).is_none() {
            driver.send_event(Event::RetainedBlobsNeeded(vec![blob]));
            let deadline = Instant::now() + GONE_TIMEOUT + GONE_TIMEOUT_MARGIN;
            driver.wait_with_deadline(StateCondition::BlobHeld(payload_id), deadline).await;
        }
    }

    /// Opens the base of an ancestor, which a deleted one has for as long as some node retains it.
    pub async fn open_ancestor_base(
        &self,
        address: &PoolAddress,
        base_hash: Hash,
    ) -> Result<OpenBlob, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        let (name, base, base_use) = self
            .look_up_with_refresh(|core| {
                let pools = core.get_pools();
                let forks = [pools.list_ancestors(&pool_id), pools.list_folds(&pool_id)].concat();
                let ids = forks.iter().flat_map(|(fork_id, origin)| [fork_id, &origin.source_id]);
                let mut creations = ids.filter_map(|id| pools.get_pool(id)?.get_any_creation());
                let (_, it) =
                    creations.find(|it| it.1.base.hash == base_hash).ok_or_else(|| {
                        let message = format!("no ancestor of pool {address} has base {base_hash}");
                        ApiError::new(ErrorCode::VersionNotFound, message)
                    })?;
                Ok((it.name.clone(), it.base, pools.get_blob_use(&base_hash)))
            })
            .await?;
        let describe_gone = || {
            let message = format!(
                "pool {name} was deleted, and no reachable node retains its base {base_hash}; give --parent the path of a pulled copy of it"
            );
            ApiError::new(ErrorCode::VersionGone, message)
        };
        // The file of a purged base may stay while other files are encoded against it.
        if base_use == BlobUse::Unused {
            return Err(describe_gone());
        }
        let base_id = base.get_payload_id();
        self.fetch_retained_blob(base).await;
        self.open_payload(base_hash).await.map_err(|_| {
            if base_use != BlobUse::Required && self.read_state().core.is_blob_gone(&base_id) {
                return describe_gone();
            }
            let message = format!("this node does not hold the base of pool {name} yet");
            ApiError::new(ErrorCode::CatchingUp, message)
        })
    }
}
