//! Keeps a follower of `latest` from going back past a removal that its output has had.

use std::collections::HashSet;

use futures::{StreamExt, TryStreamExt, stream};
use mergemesh_api::{ApiError, ContributionState, ErrorCode, Manifest, PoolAddress};
use mergemesh_client::{Client, ClientError};
use mergemesh_types::Hash;

use super::progress_log::ProgressLog;

const CONCURRENT_REQUEST_COUNT: usize = 8;

/// The log has, for each contribution that a write has removed from the output, the `slot_sequence` of
/// a node that had this write. No node reaches that of a retraction.
#[derive(Default)]
pub struct Removals {
    output_ids: HashSet<Hash>,
}

fn list_ids(manifest: &Manifest) -> HashSet<Hash> {
    manifest.contributions.iter().map(|entry| entry.contribution_id).collect()
}

impl Removals {
    pub fn set_output(&mut self, manifest: &Manifest) {
        self.output_ids = list_ids(manifest);
    }

    /// Fails with `catching_up` if the version has a removed contribution, because the node lacks that
    /// removal or has not published it. A later activation or rollback may bring one back.
    pub async fn check_version(
        &self,
        client: &Client,
        pool: &PoolAddress,
        manifest: &Manifest,
        log: &ProgressLog,
    ) -> Result<(), ClientError> {
        for id in list_ids(manifest).difference(&self.output_ids) {
            let Some(min_sequence) = log.get_sequence(&id.to_string()) else { continue };
            let entry = client.get_contribution(pool, id).await?;
            let is_selected = match entry.state {
                ContributionState::Live | ContributionState::Pending => true,
                // A slot keeps its predecessor for good if the winner is unavailable.
                ContributionState::Replaced => !client.get_pool(pool).await?.problems.is_empty(),
                ContributionState::Inactive | ContributionState::Retracted => false,
            };
            if !is_selected || entry.slot_sequence < Some(min_sequence) {
                let message = format!(
                    "version {} has contribution {id}, which {:?} lists as removed from the output, so its node lags",
                    manifest.set_digest, log.path
                );
                return Err(ClientError::Api(ApiError::new(ErrorCode::CatchingUp, message)));
            }
        }
        Ok(())
    }

    /// Notes the contributions of the output that a write has removed from the version.
    pub async fn add_removals(
        &self,
        client: &Client,
        pool: &PoolAddress,
        manifest: &Manifest,
        log: &mut ProgressLog,
    ) -> anyhow::Result<()> {
        let fetch_sequence = async |id: Hash| {
            let entry = match client.get_contribution(pool, &id).await {
                // A node that lags has not removed it.
                Err(error) if error.get_code() == Some(ErrorCode::NotObserved) => return Ok(None),
                result => result?,
            };
            Ok::<_, ClientError>(match entry.state {
                ContributionState::Live | ContributionState::Pending => None,
                ContributionState::Retracted => Some((id, u64::MAX)),
                _ => Some((id, entry.slot_sequence.unwrap_or(0))),
            })
        };
        let requests = stream::iter(&self.output_ids - &list_ids(manifest)).map(fetch_sequence);
        let sequences: Vec<_> =
            requests.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_collect().await?;
        let entries = sequences.into_iter().flatten();
        log.raise_sequences(entries.map(|(id, sequence)| (id.to_string(), sequence)).collect())
    }
}
