//! Bounds the cost of a periodic check of a large map: each call visits the next page of its entries.

use std::{collections::BTreeMap, ops::Bound};

/// With a check every 400 ms, a backlog of 50,000 takes 10 s, which is half of the timeout of a blob.
pub(crate) const MONITORED_PAGE_LENGTH: usize = 2048;

/// Iterates over each entry once, starting after `cursor`.
pub(crate) fn iter_after<K: Ord, V>(
    map: &BTreeMap<K, V>,
    cursor: Option<K>,
) -> impl Iterator<Item = (&K, &V)> {
    let start = cursor.map_or(Bound::Unbounded, Bound::Excluded);
    map.range((start, Bound::Unbounded)).chain(map).take(map.len())
}

/// Returns the page of entries after `cursor`, and moves `cursor` to its end.
pub(crate) fn list_next_page<'a, K: Ord + Clone, V>(
    map: &'a BTreeMap<K, V>,
    cursor: &mut Option<K>,
) -> Vec<(&'a K, &'a V)> {
    let page = Vec::from_iter(iter_after(map, cursor.take()).take(MONITORED_PAGE_LENGTH));
    *cursor = page.last().map(|(key, _)| K::clone(key));
    page
}
