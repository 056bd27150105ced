//! Why a node is not ready, and why it does not publish a pool.

use mergemesh_types::Hash;

use crate::Core;

/// The reason for a failed readiness check.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotReady {
    #[error("this node has not caught up with 2 other nodes since it started")]
    CatchingUp,
    #[error(
        "this node waits for its peers to be upgraded: {outdated_count} answer with an older wire \
         version, and {current_count} speak this node's"
    )]
    PeersOutdated { outdated_count: usize, current_count: usize },
    #[error("this node is fetching or merging the first version of a pool")]
    PublishingFirstVersions,
    #[error("this node is fetching or fsyncing the payloads that it lacked at its start")]
    Recovering,
    #[error(
        "the disk is full, so this node cannot store {record_count} records that it has received"
    )]
    NoSpaceForRecords { record_count: usize },
    #[error(
        "writing the record log fails, so this node cannot store {record_count} records that it has received"
    )]
    RecordLogFailing { record_count: usize },
    #[error("the disk is full, so this node cannot write the next model of a pool")]
    NoSpaceForModel,
}

/// A fault that affects one pool on one node. The node stays ready for its other pools.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PoolProblem {
    #[error("the pool has a recipe or a record from a newer release; upgrade this node")]
    UpgradeRequired,
    #[error("the disk is full, so the base or the next model does not fit")]
    DiskFull,
    #[error("the node cannot store a retraction or a deletion that it has received")]
    RemovalNotStored,
    #[error("merges keep failing; the node's log has the error")]
    MergeFailing,
    #[error("no reachable node supplies the base {0}; repeat `pool create` to upload it again")]
    BaseUnavailable(Hash),
    #[error(
        "no reachable node supplies payload {0}, so versions omit it; push it again or retract it"
    )]
    PayloadUnavailable(Hash),
}

impl Core {
    pub fn check_readiness(&self) -> Result<(), NotReady> {
        self.backlog.check_readiness()?;
        self.check_peer_versions()?;
        if !self.is_caught_up() {
            Err(NotReady::CatchingUp)
        } else if !self.has_published_initial_pools() {
            Err(NotReady::PublishingFirstVersions)
        } else if self
            .publishers
            .keys()
            .any(|id| self.get_stop_cause(id) == Some(PoolProblem::DiskFull))
        {
            Err(NotReady::NoSpaceForModel)
        } else if self.is_recovering() {
            Err(NotReady::Recovering)
        } else {
            Ok(())
        }
    }

    pub fn is_ready(&self) -> bool {
        self.check_readiness().is_ok()
    }

    /// Lists what stops the pool's publication, and then the payloads that its versions omit.
    pub fn list_pool_problems(&self, pool_id: &Hash) -> Vec<PoolProblem> {
        let Some(pool) = self.pools.get_pool(pool_id) else { return Vec::new() };
        let is_in_pool = |hash: &Hash| {
            pool.contributions.get_live(hash).is_some()
                || pool.pins.is_referenced(hash)
                || pool.iter_files().any(|(_, files)| files.bundle.hash == *hash)
        };
        let payloads = self
            .blobs
            .iter_unavailable()
            .filter(|hash| is_in_pool(hash) && !self.lacks_space_for_blob(hash));
        let stop_cause = self.get_stop_cause(pool_id);
        stop_cause.into_iter().chain(payloads.map(PoolProblem::PayloadUnavailable)).collect()
    }
}
