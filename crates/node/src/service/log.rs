//! The history of this node's versions, and the difference between two versions.

use mergemesh_api::{
    ApiError, ContributionEntry, DEFAULT_PAGE_LIMIT, DiffParameters, LogParameters, PoolAddress,
    VersionDiff, VersionEntry, VersionPage, VersionParameters,
};
use mergemesh_store::{LogEntry, Publication};
use mergemesh_types::{Contribution, SetDifference};

use super::listing::create_entry;
use crate::Node;

fn convert_entry(entry: LogEntry) -> VersionEntry {
    let LogEntry { publication, contribution_count, added_count, removed_count } = entry;
    let Publication { sequence, unix_ms: published_at_ms, set_digest, model_hash } = publication;
    VersionEntry {
        sequence,
        published_at_ms,
        set_digest,
        model_hash,
        contribution_count,
        added_count,
        removed_count,
    }
}

impl Node {
    pub async fn list_versions(
        &self,
        address: &PoolAddress,
        parameters: LogParameters,
    ) -> Result<VersionPage, ApiError> {
        let limit = parameters.limit.unwrap_or(DEFAULT_PAGE_LIMIT);
        let end_sequence = parameters.cursor.unwrap_or(u64::MAX);
        let prefix = parameters.prefix.unwrap_or_default().to_ascii_lowercase();
        let filter = move |publication: &Publication| {
            publication.set_digest.to_string().starts_with(&prefix)
        };
        let pool_id = self.resolve_pool(address).await?;
        let mut entries = self
            .read_history(pool_id, move |log| log.list_entries(end_sequence, limit + 1, filter))
            .await?;
        let has_more = entries.len() > limit;
        entries.truncate(limit);
        let next_cursor = entries.last().filter(|_| has_more).map(|last| last.publication.sequence);
        Ok(VersionPage { versions: entries.into_iter().map(convert_entry).collect(), next_cursor })
    }

    pub async fn diff_versions(
        &self,
        address: &PoolAddress,
        parameters: DiffParameters,
    ) -> Result<VersionDiff, ApiError> {
        let [from, to] = [Some(parameters.from), parameters.to]
            .map(|version| VersionParameters { version, ..Default::default() });
        let (from, to) = tokio::try_join!(
            self.describe_version(address, &from),
            self.describe_version(address, &to)
        )?;
        let SetDifference { added, removed } =
            from.contributions.compute_difference(&to.contributions);
        let describe_entries = async |contributions: Vec<Contribution>| {
            self.map_in_batches(to.pool_id, &contributions, |core, set, contribution| {
                let id = &contribution.contribution_id;
                let entry = create_entry(core, set, id, set.get_tag(id)?)?;
                Some(ContributionEntry { weight: contribution.weight, ..entry })
            })
            .await
        };
        Ok(VersionDiff {
            from: from.set_digest,
            to: to.set_digest,
            added: describe_entries(added).await,
            removed: describe_entries(removed).await,
        })
    }
}
