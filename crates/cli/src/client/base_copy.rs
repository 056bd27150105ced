//! A local copy of a pool's base, which is verified while a push already uses it.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use anyhow::Result;
use mergemesh_checkpoint::{CheckpointError, Source};
use mergemesh_codec::{Base, compute_payload_hash};
use mergemesh_tensor::CheckpointReader;
use mergemesh_types::Hash;

use super::base_checksum::ChecksumReader;
use crate::prepare::find_cache_directory;

const CHECKSUM_DIRECTORY: &str = "checksums";

pub struct BaseCopy {
    path: PathBuf,
    pub reader: Arc<CheckpointReader>,
    checksum_reader: Arc<ChecksumReader>,
    expected_hash: Hash,
    /// That of an earlier copy which had `expected_hash`.
    expected_checksum: Option<Hash>,
    /// An error says why the copy is not the base.
    hash_check: OnceLock<Result<(), String>>,
}

fn find_checksum_path(base_hash: Hash) -> Option<PathBuf> {
    Some(find_cache_directory()?.join(CHECKSUM_DIRECTORY).join(base_hash.to_string()))
}

fn read_checksum(base_hash: Hash) -> Option<Hash> {
    fs::read_to_string(find_checksum_path(base_hash)?).ok()?.parse().ok()
}

/// A missing or torn file only makes the next command hash its copy.
fn write_checksum(base_hash: Hash, checksum: Hash) -> Option<()> {
    let path = find_checksum_path(base_hash)?;
    fs::create_dir_all(path.parent()?).and_then(|()| fs::write(path, checksum.to_string())).ok()
}

impl BaseCopy {
    /// Starts to hash the copy on other threads, unless it `is_verified` already or the base's
    /// checksum is known.
    pub fn open(path: &Path, expected_hash: Hash, is_verified: bool) -> Result<Arc<Self>> {
        let reader = Source::open_base(path)?.get_reader().clone();
        let copy = Arc::new(Self {
            path: path.into(),
            checksum_reader: Arc::new(ChecksumReader::new(reader.clone())),
            reader,
            expected_hash,
            expected_checksum: read_checksum(expected_hash),
            hash_check: if is_verified { OnceLock::from(Ok(())) } else { OnceLock::new() },
        });
        if copy.expected_checksum.is_none() {
            let checked_copy = copy.clone();
            std::thread::spawn(move || checked_copy.check_hash().is_ok());
        }
        Ok(copy)
    }

    fn check_hash(&self) -> Result<(), String> {
        let compare_hash = || match compute_payload_hash(&*self.reader, 0) {
            Ok(hash) if hash == self.expected_hash => Ok(()),
            Ok(hash) => Err(format!(
                "its hash is {hash}, and that of the pool's base is {}",
                self.expected_hash
            )),
            Err(error) => Err(error.to_string()),
        };
        self.hash_check.get_or_init(compare_hash).clone()
    }

    /// Blocks until the copy is verified, and fails unless it is the pool's base.
    pub fn wait_for_check(&self) -> Result<(), CheckpointError> {
        let describe_error =
            |cause| CheckpointError::InvalidFile { path: self.path.clone(), cause };
        let checksum = self.checksum_reader.compute_checksum();
        let checksum = checksum.map_err(|error| describe_error(error.to_string()))?;
        if Some(checksum) != self.expected_checksum {
            self.check_hash().map_err(describe_error)?;
            write_checksum(self.expected_hash, checksum);
        }
        Ok(())
    }

    pub fn create_base(&self) -> Arc<Base> {
        let layout = Arc::new(self.reader.get_layout().clone());
        Base::new(self.expected_hash, layout, self.checksum_reader.clone())
    }

    /// Returns the precondition of an upload that depends on this copy.
    pub fn create_precondition(self: &Arc<Self>) -> impl Fn() -> io::Result<()> + use<> {
        let copy = self.clone();
        move || copy.wait_for_check().map_err(io::Error::other)
    }
}
