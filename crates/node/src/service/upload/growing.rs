//! The file of an encoded upload, whose size is known only at its end.

use std::{io, sync::Arc};

use mergemesh_codec::{Container, Decoder, VerifiedPayload, compute_max_size};
use mergemesh_quota::Permit;
use mergemesh_store::{TemporaryPath, get_file_size};
use mergemesh_tensor::{
    ChunkSource, FileSource, IngestError, Layout, PayloadError,
    chunk::{combine_chunk_hashes, hash_chunk},
};
use mergemesh_types::{
    BlobFile, CHUNK_SIZE, Hash, Norm, StoredBlob, StoredForm, UploadKey, get_chunk_range,
};

use super::{DeltaRules, Progress, UploadedFile, reserve_disk_space};
use crate::{
    blob::{find_damaged_link, is_caused_by_base},
    driver::Components,
    storage::Arrival,
};

/// An upload of unknown size is charged to its team in steps of 16 MiB, since each reads the free space.
const PERMIT_CHUNK_COUNT: usize = 64;

/// Takes encoded bytes in order. It holds the last chunk back, since the hash of a blob's only chunk
/// differs from that of its first.
pub(super) struct GrowingUpload {
    progress: Progress,
    rules: DeltaRules,
    arrival: Option<Arrival>,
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
    bytes: FileSource,
    chunk_hashes: Vec<Hash>,
}

impl ChunkSource for UploadSource {
    fn get_size(&self) -> u64 {
        self.bytes.size
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        let bytes = self.bytes.read_chunk(index, buffer)?;
        if self.chunk_hashes.get(index as usize) != Some(&hash_chunk(self.get_size(), index, bytes))
        {
            let message = format!("chunk {index} of the upload changed on the disk");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(bytes)
    }

    fn read_unverified(&self, offset: u64, target: &mut [u8]) -> io::Result<()> {
        self.bytes.read_unverified(offset, target)
    }
}

impl GrowingUpload {
    /// It blocks.
    pub fn create(
        progress: Progress,
        rules: DeltaRules,
        layout: &Layout,
        expected_size: Option<u64>,
    ) -> io::Result<Self> {
        let blob =
            StoredBlob::for_growing_upload(UploadKey(Hash::default()), compute_max_size(layout));
        let file = BlobFile { blob, file_id: rand::random() };
        let permit = expected_size.map(|size| reserve_disk_space(&progress.node, size));
        let space_permits = Vec::from_iter(permit.transpose().map_err(io::Error::other)?);
        let storage = &progress.node.0.components.storage;
        let path = storage.create_growing_upload(file.file_id, expected_size, &progress.loan)?;
        let owner = progress.node.create_decode_owner();
        let arrival = Some(storage.start_arrival(file.file_id, owner, Some(rules.get_limits())));
        let (last_chunk, chunk_hashes) = Default::default();
        Ok(Self {
            progress,
            rules,
            arrival,
            file,
            path,
            expected_size,
            space_permits,
            last_chunk,
            chunk_hashes,
            reported_count: 0,
        })
    }

    /// Starts the repair of the base or the link that is the cause of `error`, if any.
    pub fn report_dependency_error(&self, error: &IngestError) {
        let IngestError::Io(error) = error else { return };
        let base_id = is_caused_by_base(error).then(|| self.rules.base.get_payload_id());
        if let Some(payload_id) = find_damaged_link(error).or(base_id) {
            self.progress.node.0.components.storage.report_unreadable_blob(&payload_id);
        }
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
        components.storage.allocate_upload_space(
            remaining_size,
            &self.progress.loan,
            write_chunk,
        )?;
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

    /// Lets the chunks that have been written spread, and be verified.
    pub fn report_chunks(&mut self) {
        let chunks = (0..).zip(self.chunk_hashes.iter().copied()).skip(self.reported_count);
        let BlobFile { blob, file_id } = self.file;
        let get_file =
            |key| BlobFile { blob: StoredBlob::for_growing_upload(key, blob.size), file_id };
        self.progress.report_chunks(&chunks.collect::<Vec<_>>(), get_file);
        self.reported_count = self.chunk_hashes.len();
        self.arrival.iter().for_each(|arrival| arrival.set_chunk_count(self.reported_count as u32));
    }

    /// Verifies what the arrival has not, of the file with `size` bytes.
    fn verify_file(&mut self, size: u64) -> Result<(VerifiedPayload, Decoder), IngestError> {
        let Components { disk, storage, .. } = &self.progress.node.0.components;
        let bytes = FileSource { file: disk.blobs.open_partial_file(self.file.file_id)?, size };
        let source = UploadSource { bytes, chunk_hashes: self.chunk_hashes.clone() };
        let container = Container::read(&source)?;
        let base = container.get_base_hash().map(|_| self.rules.base);
        let (decoder, _) = storage.open_decoder(Arc::new(source), Arc::new(container), base)?;
        let limits = Some(self.rules.get_limits());
        Ok((storage.verify_payload(&decoder, limits, self.arrival.take())?, decoder))
    }

    /// Verifies the upload, gives its file the final layout, and returns it with its decoder. It must
    /// run in the decode queue.
    pub fn finish(mut self) -> Result<(UploadedFile, Decoder), IngestError> {
        let size = self.get_size();
        self.write_last_chunk(size)?;
        // The last chunks spread while this node verifies the upload.
        if self.reported_count > 0 {
            self.report_chunks();
        }
        let (VerifiedPayload { payload, summary, square_sum }, decoder) =
            self.verify_file(size).inspect_err(|error| self.report_dependency_error(error))?;
        let Self { mut progress, rules, file, path, expected_size, chunk_hashes, .. } = self;
        let base = decoder.get_container().get_base_hash().map(|_| rules.base);
        let form = StoredForm::for_encoding(payload, base, decoder.get_container().get_reference());
        let hash = combine_chunk_hashes(&chunk_hashes);
        let file = BlobFile { blob: StoredBlob { hash, size, form }, ..file };
        let Components { disk, storage, .. } = &progress.node.0.components;
        // The chunk hashes and the trailer take the last space.
        let remaining_size = expected_size.map(|_| get_file_size(size) - size);
        storage.allocate_upload_space(remaining_size, &progress.loan, || {
            disk.blobs.open_reader(file)
        })?;
        progress.summary_path = disk.write_summary(file, &summary);
        storage.report_summary(file.blob, &summary);
        let norm = Some(Norm::from_square_sum(square_sum));
        Ok((UploadedFile { file, path: Some(path), sample: None, progress, norm }, decoder))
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
