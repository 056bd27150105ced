//! Compares a reader's node with its other URLs, since a node that is cut off from its fleet keeps
//! its event streams open.

use std::{
    collections::HashSet,
    sync::{Arc, OnceLock, atomic::Ordering},
    time::Duration,
};

use futures::TryStreamExt;
use mergemesh_api::{
    ContributionEntry, ContributionState, EventParameters, PoolAddress, VersionEvent,
};
use mergemesh_types::Hash;
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Client, RETRACTION_SEQUENCE, VersionSource, failover::Operation, removals::may_return,
};

/// The time between two comparisons, and the timeout of one.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(10);
/// The reader's node has this long to catch up, so that a brief lag moves no reader.
const MAX_LAG: Duration = Duration::from_secs(5);

/// The version of the last event of the reader's node.
#[derive(Default)]
struct OwnVersion {
    node_id: Option<Hash>,
    set_digest: Hash,
    sequence: u64,
    ids: HashSet<Hash>,
    /// Those of all events, which the reader remembers.
    retracted: HashSet<Hash>,
}

/// A write that another node serves.
enum LaterWrite {
    /// A channel's move, or a retraction in its version.
    ChannelEvent(VersionEvent),
    /// The removal of this contribution from `latest`.
    Removal(Hash),
    /// The retraction of this contribution in the pool's base.
    BaseRetraction(Hash),
}

impl OwnVersion {
    fn lacks_write(&self, write: &LaterWrite) -> bool {
        match write {
            // A channel's sequence is the same on every node.
            LaterWrite::ChannelEvent(event) => {
                event.sequence > self.sequence
                    || (event.sequence, event.set_digest) == (self.sequence, self.set_digest)
                        && event.retracted.iter().any(|id| !self.retracted.contains(id))
            }
            LaterWrite::Removal(id) => self.ids.contains(id),
            LaterWrite::BaseRetraction(id) => !self.retracted.contains(id),
        }
    }
}

pub(crate) struct NodeComparison {
    own_version: Arc<Mutex<OwnVersion>>,
    /// Writes that are at least `MAX_LAG` old, each with the index of its URL.
    later_writes: mpsc::Receiver<(usize, LaterWrite)>,
    _task: AbortOnDropHandle<()>,
}

impl NodeComparison {
    pub fn start(client: Client, pool: PoolAddress, parameters: EventParameters) -> Self {
        let (own_version, (sender, later_writes)) = (Arc::default(), mpsc::channel(1));
        let comparer = Comparer {
            client,
            pool,
            parameters,
            own_version: Arc::clone(&own_version),
            has_ancestors: OnceLock::new(),
        };
        let _task = AbortOnDropHandle::new(tokio::spawn(comparer.compare_nodes(sender)));
        Self { own_version, later_writes, _task }
    }

    /// The first event of a stream lists the whole set.
    pub fn record_event(&self, event: &VersionEvent, is_first: bool, node_id: Option<Hash>) {
        let own = &mut *self.own_version.lock();
        if is_first {
            own.ids.clear();
        }
        own.ids.extend(&event.added);
        event.removed.iter().for_each(|id| _ = own.ids.remove(id));
        (own.node_id, own.set_digest, own.sequence) = (node_id, event.set_digest, event.sequence);
        own.retracted.extend(&event.retracted);
    }

    /// Returns the index of a URL that has a write which the last event lacks.
    pub fn find_later_node(&mut self) -> Option<usize> {
        let (index, write) = self.later_writes.try_recv().ok()?;
        self.own_version.lock().lacks_write(&write).then_some(index)
    }

    pub async fn wait_for_later_node(&mut self) -> usize {
        loop {
            let (index, write) = self.later_writes.recv().await.expect("the task never ends");
            if self.own_version.lock().lacks_write(&write) {
                return index;
            }
        }
    }
}

struct Comparer {
    client: Client,
    pool: PoolAddress,
    parameters: EventParameters,
    own_version: Arc<Mutex<OwnVersion>>,
    /// Only the base of a pool with ancestors has contributions.
    has_ancestors: OnceLock<bool>,
}

impl Comparer {
    /// Asks the other URLs in turn. A single URL is asked again, since it may be a load balancer's.
    async fn compare_nodes(self, sender: mpsc::Sender<(usize, LaterWrite)>) {
        let node_count = self.client.count_nodes();
        let mut unpooled_client = None;
        for offset in (1..node_count.max(2)).cycle() {
            sleep(COMPARISON_INTERVAL).await;
            let own_index = self.client.preferred_index.load(Ordering::Relaxed);
            let index = (own_index + offset) % node_count;
            if node_count == 1 && unpooled_client.is_none() {
                unpooled_client = self.client.create_unpooled(index).ok();
            }
            let client = unpooled_client.as_ref().unwrap_or(&self.client);
            let [own_node, node] = [own_index, index].map(|it| client.restrict_to_node(it));
            let search = timeout(COMPARISON_INTERVAL, self.find_later_write(&own_node, &node));
            if let Ok(Some(write)) = search.await {
                sleep(MAX_LAG).await;
                // This fails only while the reader has not read the previous write.
                let _ = sender.try_send((index, write));
            }
        }
    }

    /// Returns a write of `node` that the reader's version lacks. A failed request gives `None`.
    async fn find_later_write(&self, own_node: &Client, node: &Client) -> Option<LaterWrite> {
        let (pool, is_channel) = (&self.pool, self.parameters.channel.is_some());
        // This saves the whole set, which an event has.
        if !is_channel
            && node.get_version(pool).await.ok()?.set_digest == self.get_own_digest()
            && !self.has_later_base_retraction(node).await?
        {
            return None;
        }
        let own_node_id = self.own_version.lock().node_id;
        // A channel's comparison starts with this request, so a load balancer varies its node.
        let avoided_node_id = own_node_id.filter(|_| !is_channel);
        let (mut events, node_id) =
            node.open_event_stream(pool, &self.parameters, avoided_node_id).await.ok()?;
        let event = events.try_next().await.ok()??;
        drop(events);
        if is_channel {
            let write = LaterWrite::ChannelEvent(event);
            return self.own_version.lock().lacks_write(&write).then_some(write);
        }
        if let Some(write) = self.find_base_retraction(&event.retracted) {
            return Some(write);
        }
        let missing_ids = &self.own_version.lock().ids - &HashSet::from_iter(event.added);
        let source = VersionSource { node_id, set_digest: event.set_digest };
        let removals = node.list_removals(pool, &missing_ids, true, Some(source)).await.ok()?;
        if let Some((key, _)) = removals.iter().find(|(_, it)| **it == RETRACTION_SEQUENCE) {
            return Some(LaterWrite::Removal(key.contribution_id));
        }
        for key in removals.keys().filter(|key| key.slot.is_none()) {
            // The reader's node may have the removal and wait for a payload, or have a later activation.
            let segments =
                ["pools", &pool.to_string(), "contributions", &key.contribution_id.to_string()];
            let (entry, node_id): (ContributionEntry, _) = own_node
                .run_with_failover(Operation::Read, |it| it.fetch_with_node_id(&segments, &()))
                .await
                .ok()?;
            // Behind a load balancer, another node's entry does not show that.
            let is_selected =
                matches!(entry.state, ContributionState::Live | ContributionState::Pending);
            if (is_selected || node_id != own_node_id)
                && !may_return(&entry, false, |key| removals.get(&key).copied())
            {
                return Some(LaterWrite::Removal(key.contribution_id));
            }
        }
        None
    }

    fn find_base_retraction(&self, retracted: &[Hash]) -> Option<LaterWrite> {
        let own = self.own_version.lock();
        retracted.iter().copied().map(LaterWrite::BaseRetraction).find(|it| own.lacks_write(it))
    }

    /// Such a retraction changes no set digest. A failed request gives `None`.
    async fn has_later_base_retraction(&self, node: &Client) -> Option<bool> {
        if self.has_ancestors.get() == Some(&false) {
            return Some(false);
        }
        let summary = node.get_pool(&self.pool).await.ok()?;
        self.has_ancestors.get_or_init(|| !summary.ancestors.is_empty());
        Some(self.find_base_retraction(&summary.base_retracted).is_some())
    }

    fn get_own_digest(&self) -> Hash {
        self.own_version.lock().set_digest
    }
}
