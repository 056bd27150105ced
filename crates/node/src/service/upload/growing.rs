//! The file of an encoded upload, whose size is known only at its end.

use std::{io, sync::Arc};

use mergemesh_codec::{Container, Decoder};
use mergemesh_quota::Permit;
use mergemesh_store::{TemporaryPath, get_file_size};
use mergemesh_tensor::{
    ChunkSource, IngestError, PayloadError,
    chunk::{combine_chunk_hashes, hash_chunk},
};
use mergemesh_types::{
    BlobFile, BlobRef, CHUNK_SIZE, Hash, StoredBlob, StoredForm, UploadKey, get_chunk_range,
};

use super::{DeltaRules, Progress, UploadedFile, reserve_disk_space};
use crate::Node;

/// An upload of unknown size is charged to its team in steps of 16 MiB, since each reads the free space.
const PERMIT_CHUNK_COUNT: usize = 64;

/// Takes encoded bytes in order. It holds the last chunk back, since the hash of a blob's only chunk
/// differs from that of its first.
pub(super) struct GrowingUpload {
    progress: Progress,
    /// Its hash is a placeholder.
    file: BlobFile,
    path: TemporaryPath,
    /// The size that the request implies. Without one, the upload takes only free space.
    expected_size: Option<u64>,
    space_permits: Vec<Permit>,
    last_chunk: Vec<u8>,
    chunk_hashes: Vec<Hash>,
    reported_count: usize,
}

/// Reads the complete upload before its file has its final layout.
struct UploadSource {
    node: Node,
    file: BlobFile,
    size: u64,
    chunk_hashes: Vec<Hash>,
}

impl ChunkSource for UploadSource {
    fn get_size(&self) -> u64 {
        self.size
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        buffer.clear();
        self.node.0.components.disk.blobs.append_unverified_chunk(self.file, index, buffer)?;
        if self.chunk_hashes.get(index as usize) != Some(&hash_chunk(self.size, index, buffer)) {
            let message = format!("chunk {index} of the upload changed on the disk");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(buffer)
    }
}

impl GrowingUpload {
    /// It blocks.
    pub fn create(
        progress: Progress,
        max_size: u64,
        expected_size: Option<u64>,
    ) -> io::Result<Self> {
        let blob = StoredBlob::for_growing_upload(UploadKey(Hash::default()), max_size);
        let file = BlobFile { blob, file_id: rand::random() };
        let permit = expected_size.map(|size| reserve_disk_space(&progress.node, size));
        let space_permits = Vec::from_iter(permit.transpose().map_err(io::Error::other)?);
        let path = progress
            .node
            .0
            .components
            .storage
            .create_growing_upload(file.file_id, expected_size)?;
        let (last_chunk, chunk_hashes) = Default::default();
        Ok(Self {
            progress,
            file,
            path,
            expected_size,
            space_permits,
            last_chunk,
            chunk_hashes,
            reported_count: 0,
        })
    }

    pub fn get_node(&self) -> &Node {
        &self.progress.node
    }

    fn get_size(&self) -> u64 {
        (self.chunk_hashes.len() * CHUNK_SIZE + self.last_chunk.len()) as u64
    }

    /// `blob_size` tells whether the chunk is the only one.
    fn write_chunk(&mut self, bytes: &[u8], blob_size: u64) -> io::Result<()> {
        let (node, index) = (&self.progress.node, self.chunk_hashes.len());
        if self.expected_size.is_none() && index % PERMIT_CHUNK_COUNT == 2 {
            let remaining_size =
                self.file.blob.size - get_chunk_range(self.file.blob.size, index as u32).start;
            let size = remaining_size.min((PERMIT_CHUNK_COUNT * CHUNK_SIZE) as u64);
            // The share is one of the free space, so the client must repeat the upload with its size.
            let describe_shortage = |error| io::Error::new(io::ErrorKind::StorageFull, error);
            self.space_permits.push(
                reserve_disk_space(node, size).map_err(|error| describe_shortage(error.message))?,
            );
        }
        let (components, hash) = (&node.0.components, hash_chunk(blob_size, index as u32, bytes));
        let write_chunk =
            || components.disk.blobs.write_chunk(self.file, index as u32, bytes, &hash);
        let remaining_size =
            self.expected_size.map(|size| size.saturating_sub((index * CHUNK_SIZE) as u64));
        components.storage.allocate_upload_space(remaining_size, write_chunk)?;
        self.chunk_hashes.push(hash);
        Ok(())
    }

    fn write_last_chunk(&mut self, blob_size: u64) -> io::Result<()> {
        let mut chunk = std::mem::take(&mut self.last_chunk);
        self.write_chunk(&chunk, blob_size)?;
        chunk.clear();
        self.last_chunk = chunk;
        Ok(())
    }

    /// Lets the chunks that have been written spread.
    pub fn report_chunks(&mut self) {
        let chunks = (0..).zip(self.chunk_hashes.iter().copied()).skip(self.reported_count);
        let BlobFile { blob, file_id } = self.file;
        let get_file =
            |key| BlobFile { blob: StoredBlob::for_growing_upload(key, blob.size), file_id };
        self.progress.report_chunks(&chunks.collect::<Vec<_>>(), get_file);
        self.reported_count = self.chunk_hashes.len();
    }

    /// Gives the file its final layout, and returns it with its decoder. Nothing is verified yet.
    pub fn finish(mut self, rules: &DeltaRules) -> Result<(UploadedFile, Decoder), IngestError> {
        let size = self.get_size();
        self.write_last_chunk(size)?;
        // The last chunks spread while this node verifies the upload.
        if self.reported_count > 0 {
            self.report_chunks();
        }
        let Self { progress, file, path, expected_size, chunk_hashes, .. } = self;
        let (node, hash) = (progress.node.clone(), combine_chunk_hashes(&chunk_hashes));
        let container =
            Container::read(&UploadSource { node: node.clone(), file, size, chunk_hashes })?;
        let base = container.get_base_hash().map(|_| rules.base);
        let form = StoredForm::Encoded { payload: container.get_payload(), base };
        let file = BlobFile { blob: StoredBlob { hash, size, form }, ..file };
        let components = &node.0.components;
        // The chunk hashes and the trailer take the last space.
        let remaining_size = expected_size.map(|_| get_file_size(size) - size);
        let reader = components
            .storage
            .allocate_upload_space(remaining_size, || components.disk.blobs.open_reader(file))?;
        let open_base = |base: BlobRef| components.storage.open_base(&base.get_payload_id());
        let base = base.map(open_base).transpose()?.map(|(_, base)| base);
        Ok((
            UploadedFile { file, path, progress, norm: None },
            Decoder::new(Arc::new(reader), container, base)?,
        ))
    }
}

impl io::Write for GrowingUpload {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let max_size = self.file.blob.size;
        if self.get_size() + bytes.len() as u64 > max_size {
            let cause = format!("it has more than the {max_size} bytes that its header allows");
            return Err(io::Error::other(PayloadError::MalformedEncoding(cause)));
        } else if bytes.is_empty() {
            return Ok(0);
        } else if self.last_chunk.len() == CHUNK_SIZE {
            self.write_last_chunk(max_size)?;
        }
        if self.last_chunk.is_empty() && bytes.len() > CHUNK_SIZE {
            return self.write_chunk(&bytes[..CHUNK_SIZE], max_size).map(|()| CHUNK_SIZE);
        }
        let size = bytes.len().min(CHUNK_SIZE - self.last_chunk.len());
        self.last_chunk.extend_from_slice(&bytes[..size]);
        Ok(size)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
