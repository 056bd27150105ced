//! The version that a pool serves, and the stream of its changes.

use std::sync::Arc;

use mergemesh_merge::Recipe;
use mergemesh_protocol::MergeOutput;
use mergemesh_tensor::Layout;
use mergemesh_types::{Contribution, ContributionSet, Hash, SetDifference};
use tokio::sync::broadcast;

use crate::blob::OpenBlob;

/// A subscriber that falls this many versions behind is disconnected.
const EVENT_BACKLOG: usize = 256;

/// A complete version. Holding it keeps its model file.
pub struct PublishedVersion {
    pub set_digest: Hash,
    pub sequence: u64,
    pub recipe: Recipe,
    pub contributions: ContributionSet,
    pub model: OpenBlob,
}

impl PublishedVersion {
    pub fn get_model_hash(&self) -> Hash {
        self.model.get_blob().hash
    }

    /// Every stream sends this event, so its lists are computed once.
    pub(crate) fn create_event(&self, previous: &ContributionSet) -> StreamEvent {
        let SetDifference { added, removed } = previous.compute_difference(&self.contributions);
        let list_ids = |entries: &[Contribution], others: &ContributionSet| {
            let ids = entries.iter().map(|entry| entry.contribution_id);
            // An event does not list a changed weight.
            IdList::Listed(Arc::new(ids.filter(|id| !others.contains_id(id)).collect()))
        };
        let (added, removed) =
            (list_ids(&added, previous), list_ids(&removed, &self.contributions));
        StreamEvent { added, removed, ..self.create_first_event() }
    }

    fn create_first_event(&self) -> StreamEvent {
        let hashes = (self.set_digest, self.get_model_hash());
        StreamEvent::new(hashes, self.sequence, &ContributionSet::default(), &self.contributions)
    }
}

/// Contribution ids, in memory that all streams share.
#[derive(Clone)]
pub enum IdList {
    Listed(Arc<Vec<Hash>>),
    /// Those of the first set that the second lacks.
    Difference(ContributionSet, ContributionSet),
}

impl Default for IdList {
    fn default() -> Self {
        Self::Listed(Arc::default())
    }
}

impl IdList {
    /// Returns up to `max_count` ids, and advances `cursor`, which starts at 0, past them.
    pub fn read_ids(&self, cursor: &mut usize, max_count: usize) -> Vec<Hash> {
        let start = *cursor;
        match self {
            Self::Listed(ids) => {
                ids[start..].iter().copied().take(max_count).inspect(|_| *cursor += 1).collect()
            }
            Self::Difference(set, other) => {
                let ids = set.iter().skip(start).map(|entry| entry.contribution_id);
                let ids = ids.inspect(|_| *cursor += 1).filter(|id| !other.contains_id(id));
                ids.take(max_count).collect()
            }
        }
    }
}

/// A [`mergemesh_api::VersionEvent`] that takes no memory of its own in proportion to the pool.
#[derive(Clone)]
pub struct StreamEvent {
    pub set_digest: Hash,
    pub model_hash: Hash,
    pub sequence: u64,
    pub added: IdList,
    pub removed: IdList,
    pub retracted: Arc<Vec<Hash>>,
}

impl StreamEvent {
    pub fn new(
        (set_digest, model_hash): (Hash, Hash),
        sequence: u64,
        previous: &ContributionSet,
        current: &ContributionSet,
    ) -> Self {
        let added = IdList::Difference(current.clone(), previous.clone());
        let removed = IdList::Difference(previous.clone(), current.clone());
        Self { set_digest, model_hash, sequence, added, removed, retracted: Arc::default() }
    }
}

/// The served version, then each later one.
pub struct Subscription {
    first: Option<StreamEvent>,
    later: broadcast::Receiver<Arc<StreamEvent>>,
}

impl Subscription {
    pub(crate) fn new(
        version: &PublishedVersion,
        later: broadcast::Receiver<Arc<StreamEvent>>,
    ) -> Self {
        Self { first: Some(version.create_first_event()), later }
    }

    /// Returns `None` if the subscriber fell behind or the pool is no longer served. Cancel safe.
    pub async fn receive_event(&mut self) -> Option<StreamEvent> {
        match self.first.take() {
            None => self.later.recv().await.ok().map(Arc::unwrap_or_clone),
            first => first,
        }
    }
}

/// A merge result that waits for the state machine's decision.
pub(crate) struct UnpublishedVersion {
    pub version: Arc<PublishedVersion>,
    /// `None` if it only replaces the file of the served version.
    pub event: Option<StreamEvent>,
    pub output: MergeOutput,
}

pub(crate) struct PoolVersions {
    pub unpublished: Option<UnpublishedVersion>,
    /// The last published version. It is served unless the pool is withdrawn.
    pub latest: Option<Arc<PublishedVersion>>,
    pub is_withdrawn: bool,
    pub events: broadcast::Sender<Arc<StreamEvent>>,
    pub base_layout: Option<Arc<Layout>>,
}

impl Default for PoolVersions {
    fn default() -> Self {
        let events = broadcast::Sender::new(EVENT_BACKLOG);
        Self { unpublished: None, latest: None, is_withdrawn: false, events, base_layout: None }
    }
}

impl PoolVersions {
    pub fn get_served(&self) -> Option<&Arc<PublishedVersion>> {
        self.latest.as_ref().filter(|_| !self.is_withdrawn)
    }

    /// Returns the version that it replaces.
    pub fn serve_unpublished_version(&mut self) -> Option<Arc<PublishedVersion>> {
        let UnpublishedVersion { version, event, .. } = self.unpublished.take()?;
        self.is_withdrawn = false;
        if let Some(event) = event {
            let _ = self.events.send(Arc::new(event));
        }
        self.latest.replace(version)
    }

    /// Also ends every subscription.
    pub fn withdraw_version(&mut self) {
        self.is_withdrawn = true;
        self.events = broadcast::Sender::new(EVENT_BACKLOG);
    }
}
