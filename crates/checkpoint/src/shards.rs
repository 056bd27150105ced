//! Opens a sharded model, and checks that its shards are all the shards of one save.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use mergemesh_tensor::CheckpointReader;
use serde::Deserialize;

use crate::{
    config::CONFIG_NAME,
    directory::list_file_names,
    error::{Result, describe_invalid, describe_unreadable, list_names},
    read_json_file,
};

/// A copy or a download writes its files without a longer pause than this.
const MAX_WRITE_PAUSE: Duration = Duration::from_secs(1);
/// In bytes per second. It bounds how long before its modification time a shard's write began.
const MIN_WRITE_RATE: u64 = 5_000_000;

#[derive(Deserialize)]
struct ShardIndex {
    /// The shard's file name by tensor name.
    weight_map: BTreeMap<String, String>,
}

/// Returns the stem and the shard count of a name such as `model-00001-of-00003.safetensors`.
fn parse_shard_name(name: &str) -> Option<(&str, usize)> {
    let (head, count) = name.strip_suffix(".safetensors")?.rsplit_once("-of-")?;
    let stem = head.trim_end_matches(|last: char| last.is_ascii_digit());
    let shard_count = count.parse().ok().filter(|&shard_count| shard_count > 1)?;
    (stem != head && count.len() >= 5).then_some((stem, shard_count))
}

pub(crate) fn is_numbered_shard(name: &str) -> bool {
    parse_shard_name(name).is_some()
}

pub(crate) fn open_shards(path: &Path, shard_paths: &[PathBuf]) -> Result<CheckpointReader> {
    CheckpointReader::open(shard_paths).map_err(|cause| {
        let is_damaged = |shard: &&PathBuf| CheckpointReader::open(&[shard]).is_err();
        describe_unreadable(shard_paths.iter().find(is_damaged).map_or(path, |shard| shard), cause)
    })
}

/// Fails if the index at `path` lists only some shards of a numbered series.
fn check_shard_count(path: &Path, listed_names: &BTreeSet<&str>) -> Result<()> {
    let directory = path.parent().filter(|parent| parent != &Path::new(""));
    let file_names = list_file_names(directory.unwrap_or(Path::new(".")))?;
    let all_series: BTreeSet<_> =
        listed_names.iter().copied().filter_map(parse_shard_name).collect();
    for series @ (stem, shard_count) in all_series {
        let is_in_series = |name: &&str| parse_shard_name(name) == Some(series);
        let mut unlisted_names: Vec<_> =
            file_names.iter().map(String::as_str).filter(is_in_series).collect();
        unlisted_names.retain(|name| !listed_names.contains(name));
        let listed_count = listed_names.iter().copied().filter(is_in_series).count();
        // A series that is numbered from 0 may have one shard more than its names say.
        let cause = if !unlisted_names.is_empty() {
            format!("the index omits the shards {}", list_names(&unlisted_names))
        } else if listed_count < shard_count {
            format!("the index lists only {listed_count} of the {shard_count} shards \"{stem}*\"")
        } else {
            continue;
        };
        return Err(describe_invalid(path, format!("{cause}; save or download the model again")));
    }
    Ok(())
}

/// Fails if a save has overwritten only some of the shards.
///
/// A trainer writes the config, then the shards, and the index last. So a shard that is newer than
/// the index belongs to a later save than one that is not, unless the directory is a copy, whose
/// files have any order. Only a later save begins after a pause.
fn check_single_save(path: &Path, shard_paths: &[PathBuf]) -> Result<()> {
    let read_times = |path: &Path| -> std::io::Result<(SystemTime, SystemTime)> {
        let metadata = fs::metadata(path)?;
        let (end, duration) = (metadata.modified()?, metadata.len() / MIN_WRITE_RATE);
        Ok((end.checked_sub(Duration::from_secs(duration)).unwrap_or(end), end))
    };
    let (_, index_time) = read_times(path).map_err(|cause| describe_unreadable(path, cause))?;
    let (mut newer_shards, mut older_names) = (Vec::new(), Vec::new());
    for shard_path in shard_paths {
        let name = shard_path.file_name().unwrap_or_default().to_string_lossy();
        match read_times(shard_path).map_err(|cause| describe_unreadable(shard_path, cause))? {
            (start, end) if end > index_time => newer_shards.push((end, start, name)),
            _ => older_names.push(name),
        }
    }
    let Some(&(first_end, first_start, _)) = newer_shards.iter().min() else { return Ok(()) };
    let config_time = read_times(&path.with_file_name(CONFIG_NAME)).ok().map(|(_, end)| end);
    let save_start =
        config_time.filter(|time| index_time < *time && *time <= first_end).unwrap_or(first_start);
    let pause = save_start.duration_since(index_time).unwrap_or_default();
    if older_names.is_empty() || pause <= MAX_WRITE_PAUSE {
        return Ok(());
    }
    let newer_names: Vec<_> = newer_shards.into_iter().map(|(_, _, name)| name).collect();
    let cause = format!(
        "the shards {} were written at least {} s after this index and the shards {}, so a save \
         may be overwriting the checkpoint. Wait until it ends or, if all shards are of one save, \
         run `touch` on the index",
        list_names(&newer_names),
        pause.as_secs(),
        list_names(&older_names)
    );
    Err(describe_invalid(path, cause))
}

/// Opens the shards that the index at `path` lists, and returns their paths too.
pub(crate) fn open_index(path: &Path) -> Result<(CheckpointReader, Vec<PathBuf>)> {
    let ShardIndex { weight_map } = read_json_file(path)?;
    let shard_names: BTreeSet<&str> = weight_map.values().map(String::as_str).collect();
    let is_file_name = |name: &str| Path::new(name).file_name().is_some_and(|last| last == name);
    if let Some(name) = shard_names.iter().find(|name| !is_file_name(name)) {
        return Err(describe_invalid(path, format!("shard {name:?} is not a plain file name")));
    }
    let shard_paths: Vec<_> = shard_names.iter().map(|name| path.with_file_name(name)).collect();
    let reader = open_shards(path, &shard_paths)?;
    let absent_names: Vec<_> =
        weight_map.keys().filter(|name| reader.get_layout().find_tensor(name).is_none()).collect();
    if !absent_names.is_empty() {
        let names = list_names(&absent_names);
        return Err(describe_invalid(path, format!("no shard has the listed tensors {names}")));
    }
    check_shard_count(path, &shard_names)?;
    check_single_save(path, &shard_paths)?;
    // A save that completes between the two steps above replaces files that are already open.
    reader.check_paths().map_err(|cause| describe_unreadable(path, cause))?;
    Ok((reader, shard_paths))
}
