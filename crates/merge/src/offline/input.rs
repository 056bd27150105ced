//! Checkpoints on disk as merge inputs. They are read in place: once to validate, hash and index
//! them, and again, checked against that index, to merge them. So a file that a training job is
//! still rewriting gives an error, not a wrong model.

use std::{
    fmt, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use mergemesh_tensor::{CheckpointLayout, CheckpointReader, IngestError};
use mergemesh_types::Hash;

use crate::{OfflineError, PayloadReader, TieGroups, engine::PayloadIndex};

/// The files of one checkpoint: a safetensors file, or all of its shards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckpointPaths(pub Vec<PathBuf>);

impl From<PathBuf> for CheckpointPaths {
    fn from(path: PathBuf) -> Self {
        Self(vec![path])
    }
}

impl From<&Path> for CheckpointPaths {
    fn from(path: &Path) -> Self {
        path.to_owned().into()
    }
}

impl fmt::Display for CheckpointPaths {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0[..] {
            [] => write!(formatter, "a checkpoint without files"),
            [path] => write!(formatter, "{}", path.display()),
            [path, ..] => write!(formatter, "{} (one of {} shards)", path.display(), self.0.len()),
        }
    }
}

/// A checkpoint that has been validated and hashed. It holds no open file.
pub(super) struct Input {
    pub paths: CheckpointPaths,
    pub payload_hash: Hash,
    layout: Arc<CheckpointLayout>,
}

impl Input {
    /// `scan_payload` must compute the payload's hash.
    pub fn scan(
        paths: &CheckpointPaths,
        scan_payload: impl FnOnce(&CheckpointReader) -> Result<PayloadIndex, IngestError>,
    ) -> Result<(Self, PayloadIndex), OfflineError> {
        let scan_files = || {
            let reader = CheckpointReader::open(&paths.0)?;
            Ok((scan_payload(&reader)?, reader.close()))
        };
        let (index, layout) =
            scan_files().map_err(|cause| OfflineError::Input { paths: paths.clone(), cause })?;
        let payload_hash = index.computed_hash.expect("the scan has `must_hash`");
        Ok((Self { paths: paths.clone(), payload_hash, layout }, index))
    }

    pub fn find_tie_groups(
        &self,
        spec_version: Option<u32>,
    ) -> Result<(TieGroups, u32), OfflineError> {
        let find_groups = || {
            let reader = CheckpointReader::reopen(&self.paths.0, self.layout.clone())?;
            TieGroups::find_for_version(&reader, spec_version)
        };
        find_groups().map_err(|cause| OfflineError::Input { paths: self.paths.clone(), cause })
    }

    pub fn open_source(&self) -> io::Result<Arc<dyn PayloadReader>> {
        Ok(Arc::new(CheckpointReader::reopen(&self.paths.0, self.layout.clone())?))
    }
}
