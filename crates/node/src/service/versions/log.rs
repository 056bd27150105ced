//! The history of this node's versions, and the difference between two versions.

use std::collections::HashMap;

use mergemesh_api::{
    ApiError, ContributionEntry, DEFAULT_PAGE_LIMIT, DiffParameters, ErrorCode, LogParameters,
    PoolAddress, VersionAvailability, VersionDetails, VersionDiff, VersionEntry, VersionPage,
    VersionParameters,
};
use mergemesh_crdt::OrSet;
use mergemesh_protocol::Core;
use mergemesh_store::{LogEntry, Publication};
use mergemesh_types::{Contribution, ContributionSet, Hash, SetDifference};

use crate::{Node, service::contributions::listing::create_entry};

const MAX_DETAILED_PAGE_LIMIT: usize = 100;

/// Omits the model hash of an entry until `rebuild_time_ms`, since it may be wrong.
fn convert_entry(entry: LogEntry, rebuild_time_ms: Option<u64>) -> VersionEntry {
    let LogEntry { publication, contribution_count, added_count, removed_count } = entry;
    let Publication { sequence, unix_ms: published_at_ms, set_digest, model_hash } = publication;
    VersionEntry {
        sequence,
        published_at_ms,
        set_digest,
        model_hash: (Some(published_at_ms) > rebuild_time_ms).then_some(model_hash),
        contribution_count,
        added_count,
        removed_count,
        annotations: Default::default(),
        details: None,
    }
}

/// Returns the id of a contribution that keeps this node from deriving a version, with the effect.
fn find_obstacle(
    core: &Core,
    set: &OrSet,
    contribution: &Contribution,
) -> Option<(Hash, VersionAvailability)> {
    let id = contribution.contribution_id;
    if set.is_retracted(&id) {
        return Some((id, VersionAvailability::Gone));
    }
    let is_missing = core.get_file(&contribution.get_payload_id()).is_none();
    is_missing.then_some((id, VersionAvailability::PayloadsMissing))
}

/// Returns the added and the removed ids, or none if `previous` is not the set before `version`.
fn list_changed_ids(
    version: &VersionEntry,
    previous: &ContributionSet,
    current: &ContributionSet,
) -> [Vec<Hash>; 2] {
    let SetDifference { added, removed } = previous.compute_difference(current);
    if [added.len() as u64, removed.len() as u64] != [version.added_count, version.removed_count] {
        return Default::default();
    }
    [added, removed].map(|list| list.iter().map(|entry| entry.contribution_id).collect())
}

impl Node {
    pub async fn list_versions(
        &self,
        address: &PoolAddress,
        parameters: LogParameters,
    ) -> Result<VersionPage, ApiError> {
        let has_details = parameters.details == Some(true);
        let max_limit = if has_details { MAX_DETAILED_PAGE_LIMIT } else { usize::MAX };
        let limit = parameters.limit.unwrap_or(DEFAULT_PAGE_LIMIT).min(max_limit);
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
        // The rebuild of an outvoted pool may be minutes away.
        let is_outvoted = self.read_state().core.list_withdrawn_pools().contains(&pool_id);
        let rebuild_time_ms = if is_outvoted {
            Some(u64::MAX)
        } else {
            self.0.components.archive.read_rebuild_time_ms(pool_id).await
        };
        let mut versions: Vec<_> =
            entries.into_iter().map(|entry| convert_entry(entry, rebuild_time_ms)).collect();
        for version in &mut versions {
            version.annotations = self.read_annotations(&pool_id, version.set_digest).annotations;
        }
        if has_details {
            self.add_details(pool_id, &mut versions).await?;
        }
        Ok(VersionPage { versions, next_cursor })
    }

    /// `obstacle` is the greatest result of [`find_obstacle`] for the version's contributions.
    fn select_availability(
        &self,
        pool_id: Hash,
        set_digest: Hash,
        obstacle: Option<VersionAvailability>,
    ) -> VersionAvailability {
        if self.find_pin(pool_id, set_digest).is_some() {
            return VersionAvailability::Pinned;
        }
        let is_served = self.find_served(pool_id, set_digest).is_some();
        obstacle.filter(|_| !is_served).unwrap_or(VersionAvailability::Available)
    }

    /// Returns `None` if no reachable node has the version's manifest.
    pub async fn find_availability(
        &self,
        address: &PoolAddress,
        set_digest: Hash,
    ) -> Result<Option<VersionAvailability>, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        let contributions = match self.describe_digest(pool_id, set_digest).await {
            Err(error) if error.code == ErrorCode::VersionNotFound => return Ok(None),
            result => result?.contributions.to_vec(),
        };
        let obstacles = self.map_in_batches(pool_id, &contributions, find_obstacle).await;
        let obstacle = obstacles.into_iter().map(|(_, obstacle)| obstacle).max();
        Ok(Some(self.select_availability(pool_id, set_digest, obstacle)))
    }

    /// Looks up one whole set, and then only the difference from each version to the next.
    async fn add_details(
        &self,
        pool_id: Hash,
        versions: &mut [VersionEntry],
    ) -> Result<(), ApiError> {
        let sequences =
            versions.iter().flat_map(|version| [version.sequence - 1, version.sequence]).collect();
        let sets = self.read_history(pool_id, move |log| log.read_sets(&sequences)).await?;
        let empty_set = ContributionSet::default();
        let (mut checked_set, mut obstacles) = (&empty_set, HashMap::new());
        for version in versions {
            let Some(set) = sets.get(&version.sequence) else { continue };
            let SetDifference { added, removed } = checked_set.compute_difference(set);
            removed.iter().for_each(|entry| _ = obstacles.remove(&entry.contribution_id));
            obstacles.extend(self.map_in_batches(pool_id, &added, find_obstacle).await);
            checked_set = set;
            let obstacle = obstacles.values().copied().max();
            let availability = self.select_availability(pool_id, version.set_digest, obstacle);
            let previous_set = sets.get(&(version.sequence - 1)).unwrap_or(&empty_set);
            let [added, removed] = list_changed_ids(version, previous_set, set);
            version.details = Some(VersionDetails { availability, added, removed });
        }
        Ok(())
    }

    /// Finds both versions, which may wait for the fleet. Only the returned future needs much memory.
    pub async fn diff_versions(
        &self,
        address: &PoolAddress,
        parameters: DiffParameters,
    ) -> Result<impl Future<Output = VersionDiff>, ApiError> {
        let [from, to] = [Some(parameters.from), parameters.to]
            .map(|version| VersionParameters { version, ..Default::default() });
        let (from, to) = tokio::try_join!(
            self.describe_version(address, &from),
            self.describe_version(address, &to)
        )?;
        Ok(async move {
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
            VersionDiff {
                from: from.set_digest,
                to: to.set_digest,
                added: describe_entries(added).await,
                removed: describe_entries(removed).await,
            }
        })
    }
}
