//! Keeps a follower of `latest` from going back past a removal that its output has had.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use mergemesh_api::{ApiError, ContributionState, ErrorCode, Manifest, PoolAddress};
use mergemesh_client::{Client, ClientError};
use mergemesh_types::Hash;

const CONCURRENT_REQUEST_COUNT: usize = 8;

#[derive(Default)]
pub struct Removals {
    output_ids: HashSet<Hash>,
    /// For each contribution that a write has removed from the output, the `slot_sequence` of a node
    /// that had this write. No node reaches that of a retraction.
    min_sequences: HashMap<Hash, u64>,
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
    ) -> Result<(), ClientError> {
        for id in list_ids(manifest).difference(&self.output_ids) {
            let Some(&min_sequence) = self.min_sequences.get(id) else { continue };
            let entry = client.get_contribution(pool, id).await?;
            let is_selected = match entry.state {
                ContributionState::Live | ContributionState::Pending => true,
                // A slot keeps its predecessor for good if the winner is unavailable.
                ContributionState::Replaced => !client.get_pool(pool).await?.problems.is_empty(),
                ContributionState::Inactive | ContributionState::Retracted => false,
            };
            if !is_selected || entry.slot_sequence < Some(min_sequence) {
                let message = format!(
                    "version {} has contribution {id}, which was removed from the output, so its node lags",
                    manifest.set_digest
                );
                return Err(ClientError::Api(ApiError::new(ErrorCode::CatchingUp, message)));
            }
        }
        Ok(())
    }

    /// Notes the contributions of the output that a write has removed from the version.
    pub async fn add_removals(
        &mut self,
        client: &Client,
        pool: &PoolAddress,
        manifest: &Manifest,
    ) -> Result<(), ClientError> {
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
        for (id, sequence) in sequences.into_iter().flatten() {
            let min_sequence = self.min_sequences.entry(id).or_default();
            *min_sequence = sequence.max(*min_sequence);
        }
        Ok(())
    }
}
