//! Reads safetensors files on disk as one canonical payload, without copying them.

use std::{
    fs::{self, File, Metadata},
    io::{self, BufRead, BufReader},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use crate::{
    ChunkSource, IngestError, Layout,
    chunk::fill_chunk,
    header::{FileHeader, HeaderBuffer, parse_header},
};

/// The canonical form of a checkpoint: one safetensors file, or its shards in any order. Headers
/// and file sizes are validated; to validate elements, pass the chunks to an [`crate::Ingest`].
///
/// A read fails if its file has changed since its header was parsed, so that the bytes of two saves
/// are never mixed.
#[derive(Debug)]
pub struct CheckpointReader {
    shards: Vec<File>,
    layout: Arc<CheckpointLayout>,
}

/// The parsed headers of a checkpoint's files.
#[derive(Debug)]
pub struct CheckpointLayout {
    canonical: Layout,
    /// The shard index and file offset of each tensor of `canonical`.
    locations: Vec<(usize, u64)>,
    /// The path of each shard, and its version when its header was parsed.
    versions: Vec<(PathBuf, FileVersion)>,
}

/// A file's size and modification time. A write updates that time before it changes any byte.
type FileVersion = (u64, i64, i64);

fn get_version(metadata: &Metadata) -> FileVersion {
    (metadata.len(), metadata.mtime(), metadata.mtime_nsec())
}

fn check_version((path, version): &(PathBuf, FileVersion), current: &Metadata) -> io::Result<()> {
    if get_version(current) == *version {
        return Ok(());
    }
    let message = format!("{path:?} changed while it was read; try again once it is fully written");
    Err(io::Error::other(message))
}

impl CheckpointReader {
    pub fn open(shard_paths: &[impl AsRef<Path>]) -> Result<Self, IngestError> {
        Self::open_with_prefixes(&Vec::from_iter(shard_paths.iter().map(|path| (path, ""))))
    }

    /// Prepends a prefix to the tensor names of each file. A file with a prefix supersedes the
    /// tensors that have this prefix in a file without one.
    pub fn open_with_prefixes(
        files: &[(impl AsRef<Path>, impl AsRef<str>)],
    ) -> Result<Self, IngestError> {
        let shards =
            files.iter().map(|(path, _)| File::open(path)).collect::<io::Result<Vec<_>>>()?;
        let versions = (files.iter().zip(&shards))
            .map(|((path, _), file)| Ok((path.as_ref().to_owned(), get_version(&file.metadata()?))))
            .collect::<io::Result<_>>()?;
        let mut headers = shards.iter().map(read_file_header).collect::<Result<Vec<_>, _>>()?;
        let iter_prefixes = || files.iter().map(|(_, prefix)| prefix.as_ref());
        let prefixes: Vec<_> = iter_prefixes().filter(|prefix| !prefix.is_empty()).collect();
        for (header, prefix) in headers.iter_mut().zip(iter_prefixes()) {
            header.tensors.retain_mut(|(spec, _)| {
                spec.name.insert_str(0, prefix);
                !prefix.is_empty() || !prefixes.iter().any(|other| spec.name.starts_with(other))
            });
        }
        let tensors = headers.iter().flat_map(|header| &header.tensors);
        let layout = Layout::new(tensors.map(|(spec, _)| spec.clone()).collect())?;
        let mut locations = vec![(0, 0); layout.get_tensors().len()];
        for (shard_index, header) in headers.iter().enumerate() {
            for (spec, range) in &header.tensors {
                let index =
                    layout.find_tensor_index(&spec.name).expect("the layout has every spec");
                locations[index] = (shard_index, range.start);
            }
        }
        let layout = CheckpointLayout { canonical: layout, locations, versions };
        Ok(Self { shards, layout: Arc::new(layout) })
    }

    /// Returns a reader without files. Reading a tensor fails with [`io::ErrorKind::Unsupported`].
    pub fn for_layout(canonical: Layout) -> Self {
        let locations = vec![(0, 0); canonical.get_tensors().len()];
        let layout = CheckpointLayout { canonical, locations, versions: Vec::new() };
        Self { shards: Vec::new(), layout: Arc::new(layout) }
    }

    fn read_shard(&self, index: usize, offset: u64, target: &mut [u8]) -> io::Result<()> {
        let Some(file) = self.shards.get(index) else {
            let message = "only the layout of this checkpoint is loaded";
            return Err(io::Error::new(io::ErrorKind::Unsupported, message));
        };
        let result = file.read_exact_at(target, offset);
        check_version(&self.layout.versions[index], &file.metadata()?).and(result)
    }

    /// Fails if a path no longer has the file that was opened, because a writer has replaced it.
    pub fn check_paths(&self) -> io::Result<()> {
        let mut versions = self.layout.versions.iter();
        versions.try_for_each(|version| check_version(version, &fs::metadata(&version.0)?))
    }

    /// Closes the files, and returns what [`Self::reopen`] needs.
    pub fn close(self) -> Arc<CheckpointLayout> {
        self.layout
    }

    /// Opens the same `shard_paths` again without parsing them.
    pub fn reopen(
        shard_paths: &[impl AsRef<Path>],
        layout: Arc<CheckpointLayout>,
    ) -> io::Result<Self> {
        Ok(Self { shards: shard_paths.iter().map(File::open).collect::<io::Result<_>>()?, layout })
    }

    pub fn get_layout(&self) -> &Layout {
        &self.layout.canonical
    }

    /// Fills `target` from byte `offset` of the tensor at `tensor_index` in the layout.
    pub fn read_tensor_bytes(
        &self,
        tensor_index: usize,
        offset: u64,
        target: &mut [u8],
    ) -> io::Result<()> {
        let (shard_index, file_offset) = self.layout.locations[tensor_index];
        self.read_shard(shard_index, file_offset + offset, target)
    }
}

fn read_file_header(file: &File) -> Result<FileHeader, IngestError> {
    let metadata = file.metadata()?;
    if !metadata.is_file() {
        return Err(io::Error::new(io::ErrorKind::InvalidInput, "not a regular file").into());
    }
    let (mut reader, mut buffer) = (BufReader::new(file), HeaderBuffer::for_model());
    loop {
        let mut piece = reader.fill_buf()?;
        let piece_size = piece.len();
        if piece_size == 0 {
            return Err(buffer.describe_truncation().into());
        }
        if let Some(bytes) = buffer.consume_bytes(&mut piece)? {
            let header = parse_header(&bytes)?;
            header.check_file_size(metadata.len())?;
            return Ok(header);
        }
        reader.consume(piece_size);
    }
}

impl ChunkSource for CheckpointReader {
    fn get_size(&self) -> u64 {
        self.get_layout().get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        fill_chunk(self, index, buffer)
    }

    fn read_unverified(&self, offset: u64, target: &mut [u8]) -> io::Result<()> {
        let CheckpointLayout { canonical, locations, .. } = &*self.layout;
        canonical.copy_header(offset, target);
        let overlaps = canonical.find_overlaps(offset..offset + target.len() as u64);
        let pieces: Vec<_> = overlaps
            .map(|(tensor_index, overlap)| {
                let (shard_index, file_offset) = locations[tensor_index];
                let skipped_size =
                    overlap.start - canonical.get_tensors()[tensor_index].range.start;
                let range = (overlap.start - offset) as usize..(overlap.end - offset) as usize;
                (shard_index, file_offset + skipped_size, range)
            })
            .collect();
        // Tensors that are adjacent in their file are read with one call.
        let runs = pieces
            .chunk_by(|left, right| left.0 == right.0 && left.1 + left.2.len() as u64 == right.1);
        for run in runs {
            let (shard_index, file_offset, first_range) = &run[0];
            let range = first_range.start..run[run.len() - 1].2.end;
            self.read_shard(*shard_index, *file_offset, &mut target[range])?;
        }
        Ok(())
    }
}
