//! Bounds the work of a version that a retraction waits for, in a pool without cuts.
//!
//! Such a version has the retraction's group and the oldest eighth of the other groups, at least one.
//! Each further one has twice that share, so the fourth has all and no push starves.

use super::{
    lag::UnpublishedWrites,
    tuning::MAX_DEFERRAL_COUNT,
    write_groups::{DeferredWrites, WriteGroup},
};

/// `deferral_count` is the number of versions that have deferred writes since one had them all.
pub(super) fn select_deferred_writes(
    mut groups: Vec<WriteGroup>,
    unpublished: &UnpublishedWrites,
    deferral_count: u32,
) -> DeferredWrites {
    if groups.iter().any(|group| group.is_mandatory && group.has_rollback()) {
        return DeferredWrites::default();
    }
    groups.retain(|group| !group.is_mandatory);
    groups.sort_by_cached_key(|group| {
        let times = group.published_entries.keys().filter_map(|id| unpublished.get_write_time(id));
        (group.has_rollback(), times.min())
    });
    let included_count = groups.len() >> MAX_DEFERRAL_COUNT.saturating_sub(deferral_count);
    DeferredWrites::new(groups.iter().skip(included_count.max(1)))
}
