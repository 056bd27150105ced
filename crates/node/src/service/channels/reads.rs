//! Lists, reads and follows channels.

use std::{collections::HashMap, pin::pin, sync::Arc, time::Duration};

use mergemesh_api::{
    ApiError, ChannelEntry, ChannelList, ChannelWarning, ErrorCode, PinState, PoolAddress,
    VersionParameters, VersionSelector, validate_channel_name,
};
use mergemesh_crdt::{Channel, ChannelVersion};
use mergemesh_protocol::Core;
use mergemesh_types::{ContributionSet, Hash};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Node, StreamEvent,
    driver::StateCondition,
    service::{
        channels::{pins::find_named_digest, rollback_states::RollbackStates},
        list_pool_addresses,
    },
};

/// How long a read waits for a channel's new version before it gets the old one. It covers the
/// transfer of a typical model, so that a client usually reads its own promotion.
const MOVE_TIMEOUT: Duration = Duration::from_secs(2);
/// A pool's deletion publishes nothing, which would wake a subscriber.
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A set digest, and the pool's counts of stored and of overdue retractions.
type RetractionKey = (Hash, usize, usize);

/// Each channel's retracted contributions by its pool id and name, so that a scrape of the metrics
/// reads no manifest.
pub(crate) type RetractionCache = Mutex<HashMap<(Hash, String), (RetractionKey, Vec<Hash>)>>;

/// The version that this node serves for a channel, then each later one, and each retraction in it.
pub struct ChannelSubscription {
    node: Node,
    pool_id: Hash,
    name: String,
    last: Option<(ChannelVersion, ContributionSet)>,
    /// As in the last event.
    retracted: Arc<Vec<Hash>>,
}

pub(crate) fn find_channel<'a>(
    core: &'a Core,
    pool_id: Hash,
    name: &str,
) -> Result<&'a Channel, ApiError> {
    let pool = core.get_pools().get_pool(&pool_id).filter(|pool| !pool.is_deleted());
    pool.and_then(|pool| pool.channels.get_channel(name)).ok_or_else(|| {
        ApiError::new(ErrorCode::VersionNotFound, format!("the pool has no channel named {name}"))
    })
}

/// Returns the channel's current version, and the earlier ones that this node may still serve, oldest first.
fn list_readable_versions(
    core: &Core,
    pool_id: Hash,
    name: &str,
) -> Option<(ChannelVersion, Vec<ChannelVersion>)> {
    let (_, head) = find_channel(core, pool_id, name).ok()?.get_head();
    let mut earlier_versions = Vec::new();
    if let Some(served) = core.get_served_channel(&pool_id, name).filter(|it| *it != head.current) {
        earlier_versions
            .extend(head.iter_versions().skip(1).filter(|it| it.sequence > served.sequence));
        earlier_versions.push(served);
        earlier_versions.reverse();
    }
    Some((head.current, earlier_versions))
}

fn create_entry(
    core: &Core,
    pool_id: Hash,
    name: &str,
    channel: &Channel,
    states: &RollbackStates,
) -> ChannelEntry {
    let (record, head) = channel.get_head();
    let is_served = core.get_served_channel(&pool_id, name) == Some(head.current);
    let conflicts = channel.iter_conflicts().map(|(_, loser)| loser.current.version.set_digest);
    ChannelEntry {
        name: name.to_owned(),
        owner: head.owner.clone(),
        team: head.team.clone(),
        head: channel.get_head_id(),
        sequence: head.current.sequence,
        set_digest: head.current.version.set_digest,
        model_hash: head.current.version.model.hash,
        promoted_at_ms: record.get_timestamp_ms(),
        state: if is_served { PinState::Live } else { PinState::Pending },
        previous: head.iter_versions().skip(1).map(|pinned| pinned.version.set_digest).collect(),
        reversed: head.is_reversal(),
        conflicts: conflicts.collect(),
        retracted: Vec::new(),
        rollback: states.get_state(&head.current.version),
    }
}

impl Node {
    /// Returns the version that readers get: the one that this node holds, unless the channel has moved
    /// away from one of its retracted contributions. Then it is the oldest later version without one,
    /// so that no arrival of a model takes readers back.
    ///
    /// Returns `None` unless `name` is a channel, and fails if an earlier version's set is unknown.
    async fn select_version(
        &self,
        pool_id: Hash,
        name: &str,
    ) -> Result<Option<ChannelVersion>, ApiError> {
        let versions = list_readable_versions(&self.read_state().core, pool_id, name);
        let Some((current, earlier_versions)) = versions else { return Ok(None) };
        for earlier in earlier_versions {
            let set_digest = earlier.version.set_digest;
            let retracted_ids = match self.list_channel_retractions(pool_id, name, set_digest).await
            {
                Some(ids) => ids,
                None => self.describe_digest(pool_id, set_digest).await?.retracted,
            };
            if retracted_ids.is_empty()
                || (self.describe_digest(pool_id, current.version.set_digest).await)
                    .is_ok_and(|it| retracted_ids.iter().all(|id| it.contributions.contains_id(id)))
            {
                return Ok(Some(earlier));
            }
        }
        Ok(Some(current))
    }

    /// Returns `None` unless `name` is a channel.
    pub(crate) async fn resolve_channel(
        &self,
        pool_id: Hash,
        name: &str,
    ) -> Result<Option<Hash>, ApiError> {
        let current =
            find_channel(&self.read_state().core, pool_id, name).map(|it| it.get_head().1.current);
        let Ok(current) = current else { return Ok(None) };
        let deadline = Instant::now() + MOVE_TIMEOUT;
        for blob in current.version.get_blobs() {
            let condition = StateCondition::BlobHeldOrStalled(blob.get_payload_id());
            self.0.driver.wait_with_deadline(condition, deadline).await;
        }
        Ok(self.select_version(pool_id, name).await?.map(|selected| selected.version.set_digest))
    }

    /// Selects `version` for a write. A channel stands for its current version, since a pin, a
    /// promotion or a rollback would make the older one that this node serves permanent.
    pub(crate) async fn select_written_version(
        &self,
        address: &PoolAddress,
        version: Option<String>,
    ) -> Result<VersionParameters, ApiError> {
        let selector = VersionSelector::parse(version.as_deref())?;
        if selector == VersionSelector::Latest {
            self.refresh_heads().await?;
            self.wait_for_stored_writes(address).await?;
        } else if let VersionSelector::Name(name) = selector {
            let pool_id = self.resolve_pool(address).await?;
            self.refresh_heads().await?;
            let core = &self.read_state().core;
            if find_channel(core, pool_id, name).is_ok() {
                return find_named_digest(core, pool_id, name).map(VersionParameters::for_digest);
            }
        }
        Ok(VersionParameters { version, ..Default::default() })
    }

    async fn add_retractions(&self, pool_id: Hash, entry: ChannelEntry) -> ChannelEntry {
        let retracted = self.list_channel_retractions(pool_id, &entry.name, entry.set_digest).await;
        ChannelEntry { retracted: retracted.unwrap_or_default(), ..entry }
    }

    /// Returns `None` while this node lacks the manifest of `set_digest`.
    async fn list_channel_retractions(
        &self,
        pool_id: Hash,
        name: &str,
        set_digest: Hash,
    ) -> Option<Vec<Hash>> {
        let retraction_count = (self.read_state().core.get_pools().get_pool(&pool_id))
            .map_or(0, |pool| pool.contributions.get_counts().retracted);
        let overdue_count = self.list_overdue_retracted_ids(pool_id).len();
        let (cache, name) = (&self.0.channel_retractions, (pool_id, name.to_owned()));
        let key = (set_digest, retraction_count, overdue_count);
        if let Some((_, ids)) = cache.lock().get(&name).filter(|cached| cached.0 == key) {
            return Some(ids.clone());
        }
        let description = self.find_local_description(pool_id, set_digest).await?;
        let retracted = self.list_retracted(&description).await;
        cache.lock().insert(name, (key, retracted.clone()));
        Some(retracted)
    }

    async fn list_channel_entries(&self, pool_id: Hash) -> Vec<ChannelEntry> {
        let entries: Vec<_> = {
            let core = &self.read_state().core;
            let pools = core.get_pools().get_pool(&pool_id).into_iter();
            let channels = pools.flat_map(|pool| pool.channels.iter_channels());
            let states = RollbackStates::new(core, &pool_id);
            channels
                .map(|(name, channel)| create_entry(core, pool_id, name, channel, &states))
                .collect()
        };
        let mut channels = Vec::new();
        for entry in entries {
            channels.push(self.add_retractions(pool_id, entry).await);
        }
        channels
    }

    pub async fn list_channels(&self, address: &PoolAddress) -> Result<ChannelList, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        self.wait_for_manifests(pool_id).await;
        let mut channels = self.list_channel_entries(pool_id).await;
        let base_ids = self.list_base_retracted_ids(&pool_id);
        channels.iter_mut().for_each(|entry| entry.retracted.extend(&base_ids));
        Ok(ChannelList { channels })
    }

    /// Asks the peers first, since the client's next promotion names this head.
    pub async fn get_channel(
        &self,
        address: &PoolAddress,
        name: &str,
    ) -> Result<ChannelEntry, ApiError> {
        validate_channel_name(name)?;
        let pool_id = self.resolve_pool(address).await?;
        self.refresh_heads().await?;
        self.wait_for_manifests(pool_id).await;
        let entry = {
            let core = &self.read_state().core;
            let states = RollbackStates::new(core, &pool_id);
            create_entry(core, pool_id, name, find_channel(core, pool_id, name)?, &states)
        };
        let mut entry = self.add_retractions(pool_id, entry).await;
        entry.retracted.extend(self.list_base_retracted_ids(&pool_id));
        Ok(entry)
    }

    pub async fn list_channel_warnings(&self) -> Vec<ChannelWarning> {
        let addresses = list_pool_addresses(&self.read_state().core);
        let mut warnings = Vec::new();
        for (pool, pool_id) in addresses {
            for entry in self.list_channel_entries(pool_id).await {
                warnings.extend(entry.retracted.first().map(|&retracted_id| ChannelWarning {
                    pool: pool.clone(),
                    channel: entry.name,
                    set_digest: entry.set_digest,
                    retracted_id,
                    retracted_count: entry.retracted.len() as u64,
                }));
            }
        }
        warnings
    }

    pub async fn subscribe_channel(
        &self,
        address: &PoolAddress,
        name: String,
    ) -> Result<ChannelSubscription, ApiError> {
        validate_channel_name(&name)?;
        let pool_id = self.resolve_pool(address).await?;
        self.look_up_with_refresh(|core| find_channel(core, pool_id, &name).map(drop)).await?;
        Ok(ChannelSubscription {
            node: self.clone(),
            pool_id,
            name,
            last: None,
            retracted: Arc::default(),
        })
    }
}

impl ChannelSubscription {
    /// Returns `None` once the pool is deleted. Moves that follow each other quickly give one event.
    pub async fn receive_event(&mut self) -> Option<StreamEvent> {
        let Self { node, pool_id, name, last, retracted } = self;
        loop {
            let publication = pin!(node.0.driver.wait_for_publication());
            let Ok(selected) = node.select_version(*pool_id, name).await else {
                sleep(RECHECK_INTERVAL).await;
                continue;
            };
            let selected = selected?;
            let set_digest = selected.version.set_digest;
            let mut ids =
                node.list_channel_retractions(*pool_id, name, set_digest).await.unwrap_or_default();
            ids.extend(node.list_base_retracted_ids(pool_id));
            let ids = node.0.shared_sets.share_ids(ids);
            if (last.as_ref().is_none_or(|(reported, _)| *reported != selected)
                || ids != *retracted)
                && let Some(version) = node.find_local_description(*pool_id, set_digest).await
            {
                let previous = last.replace((selected, version.contributions.clone()));
                let previous = previous.map(|(_, contributions)| contributions).unwrap_or_default();
                let hashes = (set_digest, selected.version.model.hash);
                let event =
                    StreamEvent::new(hashes, selected.sequence, &previous, &version.contributions);
                retracted.clone_from(&ids);
                return Some(StreamEvent { retracted: ids, ..event });
            }
            let _ = timeout(RECHECK_INTERVAL, publication).await;
        }
    }
}
