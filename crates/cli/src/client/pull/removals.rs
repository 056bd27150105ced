//! Keeps a follower of `latest` from going back past a removal that its output has had.
//!
//! One node supplies the next version and the entries of the contributions in which that differs from
//! the output. It has every write that the version reflects, which no other node need have.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use mergemesh_api::{
    ApiError, ContributionEntry, ContributionState, ErrorCode, Manifest, PoolAddress,
    VersionParameters,
};
use mergemesh_client::{Client, ClientError};
use mergemesh_types::Hash;

use super::progress_log::ProgressLog;

const CONCURRENT_REQUEST_COUNT: usize = 8;
/// No write follows a retraction.
const RETRACTION_SEQUENCE: u64 = u64::MAX;

/// The log has, for each contribution that a write has removed from the output, the `slot_sequence` of
/// a node that had this write.
#[derive(Default)]
pub struct Removals {
    output_ids: HashSet<Hash>,
}

/// A version that the output may change to.
pub struct NextVersion {
    pub manifest: Manifest,
    /// The log's entries for the contributions that it removes from the output.
    pub log_entries: Vec<(String, u64)>,
}

fn list_ids(manifest: &Manifest) -> HashSet<Hash> {
    manifest.contributions.iter().map(|entry| entry.contribution_id).collect()
}

/// Returns the `slot_sequence` of the write that has removed a contribution, or `None` if the
/// version lacks it only because the node lags.
async fn fetch_removal_sequence(
    node: &Client,
    pool: &PoolAddress,
    id: Hash,
) -> Result<Option<u64>, ClientError> {
    let entry = match node.get_contribution(pool, &id).await {
        Err(error) if error.get_code() == Some(ErrorCode::NotObserved) => return Ok(None),
        Err(error) if error.get_code() == Some(ErrorCode::Retracted) => {
            return Ok(Some(RETRACTION_SEQUENCE));
        }
        result => result?,
    };
    Ok(match entry.state {
        ContributionState::Live | ContributionState::Pending => None,
        ContributionState::Retracted => Some(RETRACTION_SEQUENCE),
        ContributionState::Inactive | ContributionState::Replaced => {
            Some(entry.slot_sequence.unwrap_or(0))
        }
    })
}

/// Returns the `slot_sequence` of the last write that puts the contribution into a version.
fn get_return_sequence(entry: &ContributionEntry, removes_retracted: bool) -> Option<u64> {
    match entry.state {
        ContributionState::Live | ContributionState::Pending => entry.slot_sequence,
        // A retraction waits for no transfer, so it is applied even if a slot shows its predecessor.
        // That may have been deactivated after its replacement.
        ContributionState::Replaced | ContributionState::Inactive if removes_retracted => {
            entry.slot_sequence
        }
        ContributionState::Replaced => entry.selection_sequence,
        ContributionState::Inactive | ContributionState::Retracted => None,
    }
}

impl Removals {
    pub fn set_output(&mut self, manifest: &Manifest) {
        self.output_ids = list_ids(manifest);
    }

    /// Returns `latest` of the node that answered last. It fails with `catching_up` if that version
    /// has a removed contribution which no later write has brought back. After any error, `client`
    /// prefers another node.
    pub async fn select_next_version(
        &self,
        client: &Client,
        pool: &PoolAddress,
        log: &ProgressLog,
    ) -> Result<NextVersion, ClientError> {
        let result = self.check_latest(&client.restrict_to_preferred_node(), pool, log).await;
        result.inspect_err(|_| client.prefer_next_node())
    }

    async fn check_latest(
        &self,
        node: &Client,
        pool: &PoolAddress,
        log: &ProgressLog,
    ) -> Result<NextVersion, ClientError> {
        let manifest = node.get_manifest(pool, &VersionParameters::default()).await?;
        let get_sequence = |id: &Hash| log.get_sequence(&id.to_string());
        let source = format!("{:?}", log.path);
        let change = SetChange { old_ids: &self.output_ids, new_ids: &list_ids(&manifest) };
        let removals = change.check_removals(node, pool, get_sequence, &source).await?;
        let log_entries = removals.into_iter().map(|(id, sequence)| (id.to_string(), sequence));
        Ok(NextVersion { manifest, log_entries: log_entries.collect() })
    }
}

/// A reader's step from one version to the next.
pub struct SetChange<'a> {
    pub old_ids: &'a HashSet<Hash>,
    pub new_ids: &'a HashSet<Hash>,
}

impl SetChange<'_> {
    /// Returns the sequence of each removal in this change. It fails with `catching_up` if the change
    /// undoes an earlier removal, whose sequence `get_sequence` reads from `source`. `node` must have
    /// published the new version.
    pub async fn check_removals(
        &self,
        node: &Client,
        pool: &PoolAddress,
        get_sequence: impl Fn(&Hash) -> Option<u64>,
        source: &str,
    ) -> Result<HashMap<Hash, u64>, ClientError> {
        let fetch_removal = async |id: Hash| {
            let sequence = fetch_removal_sequence(node, pool, id).await?;
            Ok::<_, ClientError>(sequence.map(|sequence| (id, sequence)))
        };
        let requests = stream::iter(self.old_ids - self.new_ids).map(fetch_removal);
        let removals: Vec<_> =
            requests.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_collect().await?;
        let removals: HashMap<_, _> = removals.into_iter().flatten().collect();
        let removes_retracted = removals.values().any(|it| *it == RETRACTION_SEQUENCE);
        for id in self.new_ids.difference(self.old_ids) {
            let Some(removal_sequence) = get_sequence(id) else { continue };
            let entry = node.get_contribution(pool, id).await?;
            if get_return_sequence(&entry, removes_retracted) < Some(removal_sequence) {
                let message = format!(
                    "the next version has contribution {id}, which {source} lists as removed, so its node lags"
                );
                return Err(ApiError::new(ErrorCode::CatchingUp, message).into());
            }
        }
        Ok(removals)
    }
}
