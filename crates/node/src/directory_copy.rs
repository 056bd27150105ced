//! Keeps a file copy of a data directory out of its original's fleet, unless its settings name that fleet.
//!
//! A node dials the members on its disk, whatever its seeds are. The file `seeds` has the seeds of the
//! directory's last start, one in each line.

use anyhow::{Result, ensure};
use mergemesh_protocol::RestoredState;
use mergemesh_store::{BackupSource, Purpose};

use crate::{NodeConfig, disk::Disk, member_file::is_copy_at_new_address};

const FILE_NAME: &str = "seeds";

fn read_seeds(disk: &Disk) -> Result<Vec<String>> {
    let bytes = disk.directory.read_checked_file(FILE_NAME)?.unwrap_or_default();
    Ok(String::from_utf8_lossy(&bytes).lines().map(Into::into).collect())
}

/// Returns whether the directory was last used with none of the node's keys, as in a test of a copy.
fn has_new_key(config: &NodeConfig) -> Result<bool> {
    let fingerprints = BackupSource(config.data_directory.clone()).read_key_history()?.fingerprints;
    Ok(fingerprints.last().is_some_and(|last| !config.keyring.cluster_fingerprints.contains(last)))
}

/// Fails for a copy at a new `address` that has the fleet's key, and no seed of that fleet.
pub(crate) fn check_directory_copy(
    disk: &Disk,
    config: &NodeConfig,
    restored: &RestoredState,
    address: &str,
) -> Result<()> {
    if config.accepts_directory_copy
        || restored.members.is_empty()
        || !is_copy_at_new_address(&disk.directory, address)?
        || has_new_key(config)?
    {
        return Ok(());
    }
    let earlier_seeds = read_seeds(disk)?;
    let is_seed_of_fleet = |seed: &String| {
        earlier_seeds.contains(seed)
            || restored.members.iter().any(|member| *member.identity.address == **seed)
    };
    ensure!(
        config.seeds.iter().any(is_seed_of_fleet),
        "it is a copy of another node's directory, at a new address and without a --seed of that node's \
         fleet. It would still join that fleet, and its writes would change the fleet for good. To test \
         the copy, give it a new key and --previous-key-fingerprint. If it is meant to join, pass \
         --accept-directory-copy"
    );
    Ok(())
}

/// A failure only makes a later copy need `--accept-directory-copy`.
pub(crate) fn record_seeds(disk: &Disk, seeds: &[String]) -> Result<()> {
    let text = seeds.join("\n");
    let write_file = || disk.directory.write_checked_file(FILE_NAME, text.as_bytes());
    if read_seeds(disk)? != seeds
        && let Err(error) =
            disk.reserve.allocate_space(Purpose::Record, text.len() as u64, write_file)
    {
        tracing::warn!(%error, "cannot save the seeds");
    }
    Ok(())
}
