//! Lists the writes of a pool, or of the fleet, from their records.

mod entries;

use mergemesh_api::{
    ApiError, AuditEntry, AuditPage, AuditParameters, DEFAULT_PAGE_LIMIT, ErrorCode, PoolAddress,
    TimeCursor, parse_time, quote_text,
};
use mergemesh_crdt::{OrSet, Record, SlotWrite};
use mergemesh_types::{Hash, WriteAction, derive_contribution_id};

use self::entries::create_entry;
use super::{check_caught_up, pools::lifecycle::find_pool_or_deleted};
use crate::Node;

/// The records that are read under one lock.
const BATCH_LENGTH: usize = 256;
/// Bounds the time of a request whose filters match few records.
const MAX_BATCH_COUNT: usize = 64;
/// Bounds the search for the contribution of an entry that names a payload.
const MAX_REVISION_COUNT: usize = 16;
/// A page ends once its entries come from this many bytes.
pub(super) const MAX_PAGE_SIZE: usize = 2 << 20;

fn check_prefix(name: &str, prefix: &Option<String>) -> Result<(), ApiError> {
    let is_invalid =
        |text: &&String| text.len() > 64 || !text.bytes().all(|it| it.is_ascii_hexdigit());
    prefix.as_ref().filter(is_invalid).map_or(Ok(()), |text| {
        let message = format!("{name} must be up to 64 hex digits, got {}", quote_text(text));
        Err(ApiError::new(ErrorCode::InvalidParameter, message))
    })
}

fn matches_filters(entry: &AuditEntry, filters: &AuditParameters) -> bool {
    let is_equal = |filter: &Option<String>, value| filter.is_none() || filter == value;
    let has_prefix = |filter: &Option<String>, hashes: &[Hash]| {
        let prefix = filter.as_deref().map(str::to_ascii_lowercase);
        prefix.is_none_or(|prefix| hashes.iter().any(|hash| hash.to_string().starts_with(&prefix)))
    };
    filters.action.is_none_or(|action| action == entry.action)
        && (filters.channel.is_none() || entry.action == WriteAction::Promote)
        && is_equal(&filters.channel, &entry.target.name)
        && is_equal(&filters.team, &entry.team)
        && is_equal(&filters.subject, &entry.subject)
        && has_prefix(&filters.contribution, &entry.target.contribution_ids)
        && has_prefix(&filters.version, entry.target.set_digest.as_slice())
}

impl Node {
    /// Returns up to [`BATCH_LENGTH`] records of `pool_id` in `range`, the latest first.
    fn read_record_batch(
        &self,
        pool_id: &Hash,
        range: std::ops::Range<(u64, Hash)>,
    ) -> Vec<Record> {
        let core = &self.read_state().core;
        // Without attribution, a creation and a revocation do not start with a pool id.
        let mut records =
            match core.get_pools().get_pool(pool_id).and_then(|it| it.get_any_creation()) {
                Some((creation, _)) => vec![creation.clone()],
                None => Vec::from_iter(
                    core.get_revocations().iter().map(|(_, record, _)| record.clone()),
                ),
            };
        records
            .retain(|it| it.decode_attribution().is_none() && range.contains(&it.get_sort_key()));
        records
            .extend(core.get_records().iter_pool_records(pool_id, range).rev().take(BATCH_LENGTH));
        records.sort_by_key(|record| std::cmp::Reverse(record.get_sort_key()));
        records.truncate(BATCH_LENGTH);
        records
    }

    /// A write that has only advanced heads matters only beside a concurrent one, which it may have beaten.
    fn is_unlisted_duplicate(&self, record: &Record) -> bool {
        let has_concurrent_write = || {
            let pool_id = record.decode_operation()?.get_pool_id()?;
            Some(
                self.read_state().core.get_pools().get_pool(&pool_id)?.has_concurrent_write(record),
            )
        };
        record.is_attributed_duplicate() && has_concurrent_write() != Some(true)
    }

    /// Returns `None` if this node lacks the pool.
    fn read_contributions<T>(&self, pool_id: &Hash, read: impl FnOnce(&OrSet) -> T) -> Option<T> {
        Some(read(&self.read_state().core.get_pools().get_pool(pool_id)?.contributions))
    }

    /// Returns the id of the payload's last revision that was pushed until `time_ms`.
    fn find_payload_id(&self, pool_id: &Hash, payload_hash: &Hash, time_ms: u64) -> Option<Hash> {
        self.read_contributions(pool_id, |set| {
            let revisions = (0..=set.get_open_revision(payload_hash)).rev();
            let ids = revisions.map(|revision| derive_contribution_id(payload_hash, revision));
            let tags = ids.take(MAX_REVISION_COUNT).filter_map(|id| Some((id, set.get_tag(&id)?)));
            let mut payload_id = None;
            // If clock skew puts every push after `time_ms`, the result is the first revision.
            for (id, tag) in tags {
                payload_id = Some(id);
                if tag.decode_adds().any(|(record, _)| record.get_timestamp_ms() <= time_ms) {
                    break;
                }
            }
            payload_id
        })?
    }

    /// Omits the retracted contributions from the slot writes of a team's retraction, since each has an
    /// entry of its own.
    fn retain_shared_writes(&self, pool_id: &Hash, writes: &mut Vec<SlotWrite>) {
        self.read_contributions(pool_id, |set| {
            let is_shared = |it: &SlotWrite| !set.is_sole_owner(&it.contribution_id, &it.slot.team);
            if writes.iter().any(is_shared) {
                writes.retain(is_shared);
            }
        });
    }

    /// Without `address`, it lists the writes that concern no pool.
    pub async fn list_writes(
        &self,
        address: Option<&PoolAddress>,
        parameters: AuditParameters,
    ) -> Result<AuditPage, ApiError> {
        check_prefix("contribution", &parameters.contribution)?;
        check_prefix("version", &parameters.version)?;
        let parse_bound = |name, text: &Option<String>, default_ms| {
            let time_ms = text.as_deref().map_or(Ok(default_ms), |text| parse_time(name, text))?;
            Ok::<_, ApiError>((time_ms, Hash::default()))
        };
        let start = parse_bound("since", &parameters.since, 0)?;
        let until = parse_bound("until", &parameters.until, u64::MAX)?;
        let mut end =
            parameters.cursor.map_or(until, |TimeCursor(time_ms, id)| until.min((time_ms, id)));
        let pool_id = match address {
            Some(address) => {
                self.look_up_with_refresh(|core| find_pool_or_deleted(core, address)).await?
            }
            None => check_caught_up(&self.read_state().core).map(|()| Hash::default())?,
        };
        let (limit, mut writes, mut size) =
            (parameters.limit.unwrap_or(DEFAULT_PAGE_LIMIT), Vec::new(), 0);
        let mut read_batch = || {
            let records = self.read_record_batch(&pool_id, start..end.max(start));
            for record in &records {
                let entry = create_entry(self, &pool_id, record);
                if let Some(entry) = entry.filter(|entry| matches_filters(entry, &parameters))
                    && !self.is_unlisted_duplicate(record)
                {
                    if writes.len() == limit || size > MAX_PAGE_SIZE {
                        return BatchResult::PageFull;
                    }
                    size += record.as_bytes().len();
                    writes.push(entry);
                }
                end = record.get_sort_key();
            }
            if records.len() < BATCH_LENGTH {
                BatchResult::LastRecord
            } else {
                BatchResult::MoreRecords
            }
        };
        let mut result = BatchResult::MoreRecords;
        for _ in 0..MAX_BATCH_COUNT {
            result = self.run_bulk_read(|| self.read_with_loads(&mut read_batch)).await?;
            if result != BatchResult::MoreRecords {
                break;
            }
        }
        let next_cursor = (result != BatchResult::LastRecord).then_some(TimeCursor(end.0, end.1));
        Ok(AuditPage { writes, next_cursor })
    }
}

#[derive(PartialEq)]
enum BatchResult {
    MoreRecords,
    PageFull,
    LastRecord,
}
