//! Keeps a follower of `latest` from going back past a removal that its output has had.
//!
//! One node supplies the next version and the entries of the contributions in which that differs from
//! the output. It has every write that the version reflects, which no other node need have.
//!
//! Other processes may write the same output. Each adds its removals to the log under the output's lock.

use std::{
    collections::{HashMap, HashSet},
    mem,
};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use mergemesh_api::{
    ApiError, ContributionEntry, ContributionState, ErrorCode, Manifest, PoolAddress,
    VersionParameters,
};
use mergemesh_client::{Client, ClientError};
use mergemesh_types::Hash;

use super::{Pull, progress_log::ProgressLog};
use crate::output::print_warning;

const CONCURRENT_REQUEST_COUNT: usize = 8;
/// No write follows a retraction.
const RETRACTION_SEQUENCE: u64 = u64::MAX;

/// The log has, for each contribution that a write has removed from the output, the `slot_sequence` of
/// a node that had this write.
#[derive(Default)]
pub struct Removals {
    output_digest: Option<Hash>,
    /// The ids of the output's last version whose manifest is known.
    output_ids: HashSet<Hash>,
    /// Whether `output_ids` are those of `output_digest`.
    is_output_known: bool,
}

/// A version that the output may change to.
pub struct NextVersion {
    pub manifest: Manifest,
    /// The node that has published it.
    node: Client,
    /// The sequences of the contributions that it removes from the output.
    removals: HashMap<Hash, u64>,
}

fn format_entries(removals: HashMap<Hash, u64>) -> Vec<(String, u64)> {
    removals.into_iter().map(|(id, sequence)| (id.to_string(), sequence)).collect()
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

/// Returns the retractions that `node` has, except those of `new_ids`. They stand in for the removals
/// from an output whose version is unknown.
async fn fetch_retractions(
    node: &Client,
    pool: &PoolAddress,
    new_ids: &HashSet<Hash>,
) -> Result<HashMap<Hash, u64>, ClientError> {
    let entries = node.list_contributions(pool).await?.into_iter();
    let retracted = entries.filter(|entry| entry.state == ContributionState::Retracted);
    let ids = retracted.map(|entry| entry.contribution_id).filter(|id| !new_ids.contains(id));
    Ok(ids.map(|id| (id, RETRACTION_SEQUENCE)).collect())
}

/// Logs the removals of a plain pull or a channel's follower that is about to write the version
/// `set_digest`, for a follower of `latest`. It checks none, since those may select any version.
pub(super) async fn record_pull(pull: &Pull<'_>, set_digest: Hash) {
    // A refusal would keep the removed contributions in the output.
    if let Err(error) = log_removals(pull, set_digest).await {
        print_warning(&format!(
            "cannot record the removed contributions for `pull --follow`: {error:#}"
        ));
    }
}

async fn log_removals(pull: &Pull<'_>, set_digest: Hash) -> Result<()> {
    let Some(old_digest) = pull.target.read_set_digest().filter(|it| *it != set_digest) else {
        return Ok(());
    };
    let (node, pool) = (&pull.client.restrict_to_preferred_node(), &pull.pool);
    let Some(new_ids) = &fetch_ids(node, pool, set_digest).await? else { return Ok(()) };
    let removals = match &fetch_ids(node, pool, old_digest).await? {
        Some(old_ids) => SetChange { old_ids, new_ids }.fetch_removals(node, pool).await?,
        None => fetch_retractions(node, pool, new_ids).await?,
    };
    if removals.is_empty() {
        return Ok(());
    }
    ProgressLog::open(&pull.target.model_path, true, pool.to_string())?
        .raise_sequences(format_entries(removals))
}

/// Returns `None` for an unknown version, such as that of another pool or recipe.
async fn fetch_ids(
    client: &Client,
    pool: &PoolAddress,
    set_digest: Hash,
) -> Result<Option<HashSet<Hash>>, ClientError> {
    match client.get_manifest(pool, &VersionParameters::for_digest(set_digest)).await {
        Err(error) if error.get_code() == Some(ErrorCode::VersionNotFound) => Ok(None),
        result => Ok(Some(list_ids(&result?))),
    }
}

impl Removals {
    pub fn set_output(&mut self, manifest: &Manifest) {
        let (output_digest, output_ids) = (Some(manifest.set_digest), list_ids(manifest));
        *self = Self { output_digest, output_ids, is_output_known: true };
    }

    /// Reads what other processes have left in the output and in `log`, and returns whether either
    /// has changed.
    async fn reload_output(&mut self, pull: &Pull<'_>, log: &mut ProgressLog) -> Result<bool> {
        let set_digest = pull.target.read_set_digest();
        let is_replaced = set_digest != self.output_digest;
        if is_replaced {
            let ids = match set_digest {
                Some(set_digest) => fetch_ids(pull.client, &pull.pool, set_digest).await?,
                None => None,
            };
            (self.output_digest, self.is_output_known) = (set_digest, ids.is_some());
            self.output_ids = ids.unwrap_or_else(|| mem::take(&mut self.output_ids));
        }
        Ok(log.reload_entries()? || is_replaced)
    }

    /// Returns `latest` of the node that answered last. It fails with `catching_up` if that version
    /// has a removed contribution which no later write has brought back. After a node's error, the
    /// client prefers another one.
    pub(super) async fn select_next_version(
        &mut self,
        pull: &Pull<'_>,
        log: &mut ProgressLog,
    ) -> Result<NextVersion> {
        self.reload_output(pull, log).await?;
        let node = pull.client.restrict_to_preferred_node();
        let result = node.get_manifest(&pull.pool, &VersionParameters::default()).await;
        let manifest = result.inspect_err(|_| pull.client.prefer_next_node())?;
        let removals = self.check_version(pull, &node, &manifest, log).await?;
        Ok(NextVersion { manifest, node, removals })
    }

    /// Logs the removals of `version`, under the output's lock. If another process has written since
    /// its selection, it is checked again.
    pub(super) async fn record_version(
        &mut self,
        pull: &Pull<'_>,
        version: &NextVersion,
        log: &mut ProgressLog,
    ) -> Result<()> {
        let removals = match self.reload_output(pull, log).await? {
            true => self.check_version(pull, &version.node, &version.manifest, log).await?,
            false => version.removals.clone(),
        };
        log.raise_sequences(format_entries(removals))
    }

    async fn check_version(
        &self,
        pull: &Pull<'_>,
        node: &Client,
        manifest: &Manifest,
        log: &ProgressLog,
    ) -> Result<HashMap<Hash, u64>, ClientError> {
        let get_sequence = |id: &Hash| log.get_sequence(&id.to_string());
        let (mut old_ids, new_ids) = (self.output_ids.clone(), &list_ids(manifest));
        if !self.is_output_known {
            // Each of `new_ids` may then be a return, and a logged retraction has left the output.
            old_ids.retain(|id| {
                !new_ids.contains(id) && get_sequence(id) != Some(RETRACTION_SEQUENCE)
            });
        }
        let (change, source) =
            (SetChange { old_ids: &old_ids, new_ids }, format!("{:?}", log.path));
        let check_change = async {
            let mut removals =
                change.check_removals(node, &pull.pool, get_sequence, &source).await?;
            if self.output_digest.is_some() && !self.is_output_known {
                removals.extend(fetch_retractions(node, &pull.pool, new_ids).await?);
            }
            Ok(removals)
        };
        check_change.await.inspect_err(|_| pull.client.prefer_next_node())
    }
}

/// A reader's step from one version to the next.
pub struct SetChange<'a> {
    pub old_ids: &'a HashSet<Hash>,
    pub new_ids: &'a HashSet<Hash>,
}

impl SetChange<'_> {
    async fn fetch_removals(
        &self,
        node: &Client,
        pool: &PoolAddress,
    ) -> Result<HashMap<Hash, u64>, ClientError> {
        let fetch_removal = async |id: Hash| {
            let sequence = fetch_removal_sequence(node, pool, id).await?;
            Ok::<_, ClientError>(sequence.map(|sequence| (id, sequence)))
        };
        let requests = stream::iter(self.old_ids - self.new_ids).map(fetch_removal);
        let removals: Vec<_> =
            requests.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_collect().await?;
        Ok(removals.into_iter().flatten().collect())
    }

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
        let removals = self.fetch_removals(node, pool).await?;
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
