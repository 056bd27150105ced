//! Checkpoints on disk as merge inputs. They are read in place: once to validate and hash them,
//! and again, verified against those hashes, to merge them.

use std::{
    fmt, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use mergemesh_tensor::{
    CheckpointReader, ChunkSource, Ingest, IngestError, Layout,
    chunk::{combine_chunk_hashes, hash_chunk},
};
use mergemesh_types::{Hash, count_chunks};

use crate::OfflineError;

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
    chunk_hashes: Arc<[Hash]>,
}

impl Input {
    pub fn scan(
        paths: &CheckpointPaths,
        mut ingest: Ingest,
    ) -> Result<(Self, Arc<Layout>), OfflineError> {
        let scan_chunks = || -> Result<_, IngestError> {
            let reader = CheckpointReader::open(&paths.0)?;
            let (mut buffer, mut chunk_hashes) = (Vec::new(), Vec::new());
            for index in 0..count_chunks(reader.get_size()) {
                let chunk = reader.read_chunk(index, &mut buffer)?;
                ingest.feed(chunk, &mut |_, _| Ok(()))?;
                chunk_hashes.push(hash_chunk(reader.get_size(), index, chunk));
            }
            Ok((chunk_hashes, ingest.finish()?))
        };
        let (chunk_hashes, layout) =
            scan_chunks().map_err(|cause| OfflineError::Input { paths: paths.clone(), cause })?;
        let payload_hash = combine_chunk_hashes(&chunk_hashes);
        Ok((Self { paths: paths.clone(), payload_hash, chunk_hashes: chunk_hashes.into() }, layout))
    }

    pub fn open_source(&self) -> io::Result<Arc<dyn ChunkSource>> {
        let reader = CheckpointReader::open(&self.paths.0).map_err(io::Error::other)?;
        Ok(Arc::new(VerifiedReader { reader, chunk_hashes: Arc::clone(&self.chunk_hashes) }))
    }
}

/// Detects a file that is rewritten during the merge, as by a training job that is still running.
struct VerifiedReader {
    reader: CheckpointReader,
    chunk_hashes: Arc<[Hash]>,
}

impl ChunkSource for VerifiedReader {
    fn get_size(&self) -> u64 {
        self.reader.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        let chunk = self.reader.read_chunk(index, buffer)?;
        if chunk.is_empty()
            || self.chunk_hashes.get(index as usize)
                != Some(&hash_chunk(self.get_size(), index, chunk))
        {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "the file changed during the merge",
            ));
        }
        Ok(chunk)
    }
}
