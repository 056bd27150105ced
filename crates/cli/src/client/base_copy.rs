//! A local copy of a pool's base, whose hash is checked while a push already uses it.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use anyhow::Result;
use mergemesh_checkpoint::{CheckpointError, Source};
use mergemesh_codec::{Base, compute_payload_hash};
use mergemesh_tensor::CheckpointReader;
use mergemesh_types::Hash;

pub struct BaseCopy {
    path: PathBuf,
    pub reader: Arc<CheckpointReader>,
    expected_hash: Hash,
    /// An error says why the copy is not the base.
    check: OnceLock<Result<(), String>>,
}

impl BaseCopy {
    /// Starts to hash the copy on other threads, unless it `is_verified` already.
    pub fn open(path: &Path, expected_hash: Hash, is_verified: bool) -> Result<Arc<Self>> {
        let reader = Source::open_base(path)?.get_reader().clone();
        let check = if is_verified { OnceLock::from(Ok(())) } else { OnceLock::new() };
        let copy = Arc::new(Self { path: path.into(), reader, expected_hash, check });
        let checked_copy = copy.clone();
        std::thread::spawn(move || checked_copy.wait_for_check().is_ok());
        Ok(copy)
    }

    /// Blocks until the hash is known, and fails unless it is that of the pool's base.
    pub fn wait_for_check(&self) -> Result<(), CheckpointError> {
        let check_hash = || match compute_payload_hash(&*self.reader, 0) {
            Ok(hash) if hash == self.expected_hash => Ok(()),
            Ok(hash) => Err(format!(
                "its hash is {hash}, and that of the pool's base is {}",
                self.expected_hash
            )),
            Err(error) => Err(error.to_string()),
        };
        let result = self.check.get_or_init(check_hash).clone();
        result.map_err(|cause| CheckpointError::InvalidFile { path: self.path.clone(), cause })
    }

    pub fn create_base(&self) -> Arc<Base> {
        let layout = Arc::new(self.reader.get_layout().clone());
        Base::new(self.expected_hash, layout, self.reader.clone())
    }

    /// Returns the precondition of an upload that depends on this copy.
    pub fn create_precondition(self: &Arc<Self>) -> impl Fn() -> io::Result<()> + use<> {
        let copy = self.clone();
        move || copy.wait_for_check().map_err(io::Error::other)
    }
}
