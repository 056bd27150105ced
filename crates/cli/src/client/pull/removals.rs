//! Keeps a follower of `latest` from going back past a removal that its output has had.
//!
//! No command replaces an output before it has logged the removals of that change. It gets them before
//! the download, from the node that has supplied the manifest. That node has every write which the
//! version reflects, and no other node need have.

use std::collections::HashSet;

use anyhow::Result;
use mergemesh_api::{ApiError, ErrorCode, PoolAddress, VersionParameters};
use mergemesh_client::{
    Client, ClientError, DownloadedModel, RETRACTION_SEQUENCE, RemovalKey, Removals,
    SelectedVersion, VersionSource,
};
use mergemesh_types::{BlobRef, Hash};

use super::{Pull, progress_log::ProgressLog};

impl Pull<'_> {
    /// Pulls the version of `parameters`, which may have removed contributions. `check` runs under the
    /// output's lock, and its error leaves the output as it is.
    pub(super) async fn pull_version(
        &self,
        parameters: &VersionParameters,
        known_file: Option<BlobRef>,
        check: impl FnOnce(&DownloadedModel) -> Result<()>,
    ) -> Result<DownloadedModel> {
        let requested_ids = &self.read_output_ids().await?;
        let log_change = async |model: &DownloadedModel, version: Option<&SelectedVersion>| {
            check(model)?;
            let old_ids = &self.read_output_ids().await?;
            let new_ids = &version.map_or_else(|| old_ids.clone(), |it| it.manifest.list_ids());
            // Another process may have added these during the download.
            let other_ids = &(old_ids - requested_ids) - new_ids;
            let node = self.client.restrict_to_preferred_node();
            let mut removals = node.list_removals(&self.pool, &other_ids, true, None).await?;
            removals.extend(version.iter().flat_map(|version| &version.removals));
            self.log_change(model.set_digest, SetChange { old_ids, new_ids }, removals)
        };
        // A model of another recipe is no version of the pool, and its manifest costs a second merge.
        let old_ids = Some(requested_ids).filter(|_| !parameters.has_recipe());
        self.update_output(parameters, known_file, old_ids, log_change).await
    }

    /// Fails with `catching_up` if `latest` undoes a removal in `log`.
    pub(super) async fn pull_latest_file(
        &self,
        known_file: Option<BlobRef>,
        log: &mut ProgressLog,
    ) -> Result<DownloadedModel> {
        let checked_ids = &self.read_output_ids().await?;
        log.reload_entries()?;
        let latest = LatestVersion::fetch(self.client, &self.pool).await?;
        let (new_ids, removals) = (&latest.ids, latest.check_removals(checked_ids, log).await?);
        let log_change = async |model: &DownloadedModel, _: Option<&SelectedVersion>| {
            let old_ids = &self.read_output_ids().await?;
            // Another process may have written since the check.
            let removals = match log.reload_entries()? || old_ids != checked_ids {
                true => latest.check_removals(old_ids, log).await?,
                false => removals,
            };
            self.log_change(model.set_digest, SetChange { old_ids, new_ids }, removals)
        };
        let parameters = VersionParameters::for_digest(latest.source.set_digest);
        self.update_output(&parameters, known_file, None, log_change).await
    }

    fn log_change(&self, new_digest: Hash, change: SetChange, removals: Removals) -> Result<()> {
        // An output that stays as it is may be in a read-only directory.
        if self.target.read_set_digest() == Some(new_digest) {
            return Ok(());
        }
        if !removals.is_empty() {
            ProgressLog::open(&self.target.model_path, true, self.pool.to_string())?
                .add_removals(removals)?;
        }
        self.write_output_ids(change.old_ids, new_digest, change.new_ids)
    }
}

/// `latest` of the node that answered last. After that node's error, the client prefers another one.
pub(super) struct LatestVersion<'a> {
    client: &'a Client,
    node: Client,
    pool: &'a PoolAddress,
    pub source: VersionSource,
    pub ids: HashSet<Hash>,
}

impl<'a> LatestVersion<'a> {
    pub async fn fetch(client: &'a Client, pool: &'a PoolAddress) -> Result<Self, ClientError> {
        let node = client.restrict_to_preferred_node();
        let result = node.get_latest_manifest(pool).await;
        let (manifest, source) = result.inspect_err(|_| client.prefer_next_node())?;
        Ok(Self { client, node, pool, source, ids: manifest.list_ids() })
    }

    /// Returns the removals from `old_ids`. Fails with `catching_up` if the version undoes one in `log`.
    pub async fn check_removals(
        &self,
        old_ids: &HashSet<Hash>,
        log: &ProgressLog,
    ) -> Result<Removals, ClientError> {
        let (change, log_name) = (SetChange { old_ids, new_ids: &self.ids }, log.describe_source());
        let get_sequence = |key: RemovalKey| log.get_sequence(&key.to_string());
        let result = change
            .check_removals(&self.node, self.pool, self.source, get_sequence, &log_name)
            .await;
        result.inspect_err(|_| self.client.prefer_next_node())
    }
}

/// A reader's step from one version to the next.
pub struct SetChange<'a> {
    pub old_ids: &'a HashSet<Hash>,
    pub new_ids: &'a HashSet<Hash>,
}

impl SetChange<'_> {
    /// Returns the sequence of each removal in this change. It fails with `catching_up` if the change
    /// undoes an earlier removal, whose sequence `get_sequence` reads from `log_name`. `node` has
    /// the URL of `source`, which has published the new version.
    pub async fn check_removals(
        &self,
        node: &Client,
        pool: &PoolAddress,
        source: VersionSource,
        get_sequence: impl Fn(RemovalKey) -> Option<u64>,
        log_name: &str,
    ) -> Result<Removals, ClientError> {
        let removals =
            node.list_removals(pool, &(self.old_ids - self.new_ids), false, Some(source)).await?;
        let removes_retracted = removals.values().any(|it| *it == RETRACTION_SEQUENCE);
        for id in self.new_ids.difference(self.old_ids) {
            if get_sequence((*id).into()).is_some()
                && !node.check_return(pool, *id, source, removes_retracted, &get_sequence).await?
            {
                let message = format!(
                    "the next version has contribution {id}, which {log_name} lists as removed, so its node lags"
                );
                return Err(ApiError::new(ErrorCode::CatchingUp, message).into());
            }
        }
        Ok(removals)
    }
}
