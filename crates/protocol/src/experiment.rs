//! Environment switches for comparing distribution designs; see `journal/payload-distribution.md`.

use std::{collections::BTreeMap, sync::LazyLock};

static VALUES: LazyLock<BTreeMap<String, u64>> = LazyLock::new(|| {
    let parse = |(name, value): (String, String)| {
        Some((name.strip_prefix("MERGEMESH_EXPERIMENT_")?.to_owned(), value.parse().ok()?))
    };
    std::env::vars().filter_map(parse).collect()
});

pub(crate) fn get(name: &str, default: u64) -> u64 {
    VALUES.get(name).copied().unwrap_or(default)
}
