//! A page of a pool's contributions. Its cost depends on its length, and not on the pool's history.

use std::ops::Bound;

use mergemesh_api::{
    ApiError, ContributionPage, ContributionState, DEFAULT_PAGE_LIMIT, ErrorCode, ListingScope,
    PageParameters, PoolAddress,
};
use mergemesh_crdt::{OrSet, Record, Tag};
use mergemesh_protocol::Core;
use mergemesh_types::{Hash, derive_contribution_id};

use super::listing::create_entry;
use crate::{
    Node,
    service::{describe_missing_pool, pools::listing::get_pool},
};

/// A page ends after this many candidates, however few have matched its filter.
const MAX_CANDIDATE_COUNT: usize = 50_000;
const FIRST_BATCH_SIZE: usize = 16;

/// The cursor after a candidate, and its contribution id if it has one.
type Candidate = (Hash, Option<Hash>);

/// Returns the id of the contribution whose first push is `record`.
fn find_pushed_id(set: &OrSet, record: &Record) -> Option<Hash> {
    let add = record.decode_operation()?.into_add()?;
    let id = derive_contribution_id(&add.payload.hash, add.revision);
    (set.get_tag(&id)?.decode_adds().next()?.0 == record).then_some(id)
}

/// Lists the first `count` candidates after `cursor`.
fn list_candidates(
    core: &Core,
    address: &PoolAddress,
    parameters: &PageParameters,
    cursor: Option<Hash>,
    count: usize,
) -> Result<Vec<Candidate>, ApiError> {
    use ContributionState::{Inactive, Live, Pending};

    let (pool_id, pool) = get_pool(core, address)?;
    let (set, records) = (&pool.contributions, core.get_records());
    let select_ids = |tags: &mut dyn Iterator<Item = (&Hash, &Tag)>| {
        tags.filter(|(_, tag)| tag.has_add()).map(|(id, _)| *id).take(count).collect()
    };
    let ids: Vec<_> = match (parameters.scope, parameters.state, &parameters.team) {
        // The cursor is a record's id.
        (Some(ListingScope::Recent), ..) => {
            let end = cursor.map_or(Ok(Bound::Unbounded), |id| {
                let describe_error = || {
                    ApiError::new(
                        ErrorCode::NotObserved,
                        format!("this node has no record for cursor {id}"),
                    )
                };
                records
                    .get_record(&id)
                    .map(|it| Bound::Excluded(it.get_sort_key()))
                    .ok_or_else(describe_error)
            })?;
            let start = Bound::Included((parameters.since_ms.unwrap_or(0), Hash::default()));
            let latest = records.iter_pool_records(&pool_id, (start, end)).rev().take(count);
            return Ok(latest
                .map(|record| (*record.get_id(), find_pushed_id(set, &record)))
                .collect());
        }
        (Some(ListingScope::Current), ..) | (_, Some(Pending | Live | Inactive), _) => {
            set.list_current_ids(cursor, count)
        }
        (.., Some(team)) => select_ids(&mut set.iter_team_tags(team, cursor)),
        _ => select_ids(&mut set.iter_tags(cursor)),
    };
    Ok(ids.into_iter().map(|id| (id, Some(id))).collect())
}

impl Node {
    pub async fn list_contributions(
        &self,
        address: &PoolAddress,
        parameters: PageParameters,
    ) -> Result<ContributionPage, ApiError> {
        let limit = parameters.limit.unwrap_or(DEFAULT_PAGE_LIMIT);
        let find_pool_id = |core: &Core| {
            list_candidates(core, address, &parameters, parameters.cursor, 0)?;
            Ok(get_pool(core, address)?.0)
        };
        let pool_id = self.look_up_with_refresh(find_pool_id).await?;
        let mut page =
            ContributionPage { contributions: Vec::new(), next_cursor: parameters.cursor };
        // Returns whether the page needs more.
        let mut read_batch = |core: &Core, count: usize| {
            let (_, pool) = get_pool(core, address)
                .ok()
                .filter(|(id, _)| *id == pool_id)
                .ok_or_else(|| describe_missing_pool(address))?;
            let mut candidates =
                list_candidates(core, address, &parameters, page.next_cursor, count + 1)?
                    .into_iter();
            for (cursor, id) in candidates.by_ref().take(count) {
                let set = &pool.contributions;
                let entry = id.and_then(|id| create_entry(core, set, &id, set.get_tag(&id)?));
                page.contributions.extend(entry.filter(|entry| parameters.matches_entry(entry)));
                page.next_cursor = Some(cursor);
                if page.contributions.len() == limit {
                    break;
                }
            }
            page.next_cursor.take_if(|_| candidates.len() == 0);
            Ok(page.next_cursor.is_some() && page.contributions.len() < limit)
        };
        let is_sparse = parameters.has_filter() || parameters.scope == Some(ListingScope::Recent);
        let max_count = if is_sparse { MAX_CANDIDATE_COUNT } else { limit };
        self.scan_in_batches(max_count, &mut read_batch).await?;
        Ok(page)
    }

    /// Calls `read_batch` with the count of entries that it may read under the lock, until it returns
    /// false or those add up to `max_count`. After an unloaded record it is called again, and must resume.
    pub(crate) async fn scan_in_batches(
        &self,
        max_count: usize,
        mut read_batch: impl FnMut(&Core, usize) -> Result<bool, ApiError>,
    ) -> Result<(), ApiError> {
        let mut read_entries =
            |count| self.read_with_loads(|| read_batch(&self.read_state().core, count)).flatten();
        // A short listing ends here. In the queue, a burst of them would use up their team's permits.
        let first_count = max_count.min(FIRST_BATCH_SIZE);
        if !read_entries(first_count)? {
            return Ok(());
        }
        let (max_count, mut result) = (max_count - first_count, Ok(true));
        let read_batch = |batch: &[()]| {
            result = read_entries(batch.len());
            matches!(result, Ok(true)).then_some(())
        };
        let bulk_reads = &self.0.limits.bulk_reads;
        bulk_reads.read_in_batches(self.get_account(), &vec![(); max_count], read_batch).await;
        result.map(drop)
    }
}
