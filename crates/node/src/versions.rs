//! The version that a pool serves, and the stream of its changes.

use std::sync::Arc;

use mergemesh_api::VersionEvent;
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

    pub(crate) fn create_event(&self, previous: &ContributionSet) -> VersionEvent {
        let hashes = (self.set_digest, self.get_model_hash());
        create_event(hashes, self.sequence, previous, &self.contributions)
    }
}

pub(crate) fn create_event(
    (set_digest, model_hash): (Hash, Hash),
    sequence: u64,
    previous: &ContributionSet,
    current: &ContributionSet,
) -> VersionEvent {
    let SetDifference { added, removed } = previous.compute_difference(current);
    let list_ids = |entries: &[Contribution], others: &ContributionSet| {
        let ids = entries.iter().map(|entry| entry.contribution_id);
        // An event does not list a changed weight.
        ids.filter(|id| !others.contains_id(id)).collect()
    };
    let (added, removed) = (list_ids(&added, previous), list_ids(&removed, current));
    VersionEvent { set_digest, model_hash, sequence, added, removed, retracted: Vec::new() }
}

/// The served version, then each later one.
pub struct Subscription {
    first: Option<Arc<VersionEvent>>,
    later: broadcast::Receiver<Arc<VersionEvent>>,
}

impl Subscription {
    pub(crate) fn new(
        version: &PublishedVersion,
        later: broadcast::Receiver<Arc<VersionEvent>>,
    ) -> Self {
        Self { first: Some(Arc::new(version.create_event(&ContributionSet::default()))), later }
    }

    /// Returns `None` if the subscriber fell behind or the pool is no longer served. Cancel safe.
    pub async fn receive_event(&mut self) -> Option<Arc<VersionEvent>> {
        match self.first.take() {
            None => self.later.recv().await.ok(),
            first => first,
        }
    }
}

/// A merge result that waits for the state machine's decision.
pub(crate) struct UnpublishedVersion {
    pub version: Arc<PublishedVersion>,
    /// `None` if it only replaces the file of the served version.
    pub event: Option<VersionEvent>,
    pub output: MergeOutput,
}

pub(crate) struct PoolVersions {
    pub unpublished: Option<UnpublishedVersion>,
    /// The last published version. It is served unless the pool is withdrawn.
    pub latest: Option<Arc<PublishedVersion>>,
    pub is_withdrawn: bool,
    pub events: broadcast::Sender<Arc<VersionEvent>>,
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
