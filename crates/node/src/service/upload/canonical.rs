//! Stores a safetensors upload in its canonical form, whose size its header gives.

use std::{io, sync::Arc};

use mergemesh_quota::Permit;
use mergemesh_store::{Upload, is_disk_full};
use mergemesh_tensor::{ChunkSink, Ingest, IngestError, PayloadWriter, TemporarySpill};
use mergemesh_types::{BlobFile, Hash, Norm, StoredBlob};

use super::{BATCH_SIZE, BatchWriter, Progress, SampledUpload, UploadedFile, reserve_disk_space};
use crate::space::Demand;

pub(super) struct CanonicalWriter {
    /// Whether the disk must also have room for two models of the upload's size.
    pub is_new_base: bool,
    /// Whether it only validates and hashes the upload, however much space is free.
    pub is_discarding: bool,
    space_permit: Option<Permit>,
    progress: Progress,
    writer: PayloadWriter<Sink, TemporarySpill>,
}

enum Sink {
    File(Upload),
    /// The upload is only validated.
    Sample(SampledUpload),
}

impl ChunkSink for Sink {
    fn write_chunk(&self, index: u32, bytes: &[u8], chunk_hash: &Hash) -> io::Result<()> {
        match self {
            Self::File(upload) => return upload.write_chunk(index, bytes, chunk_hash),
            Self::Sample(sample) => sample.add_chunk(index, bytes),
        }
        Ok(())
    }
}

impl CanonicalWriter {
    pub fn new(progress: Progress, ingest: Ingest) -> Self {
        let writer = PayloadWriter::new(ingest, progress.create_spill());
        Self { is_new_base: false, is_discarding: false, space_permit: None, progress, writer }
    }
}

impl BatchWriter for CanonicalWriter {
    fn write_batch(&mut self, batch: &[u8], should_spread: bool) -> Result<(), IngestError> {
        let node = &self.progress.node;
        let storage = &node.0.components.storage;
        self.writer.consume_bytes(batch, |layout| {
            let size = layout.get_size();
            if self.is_new_base {
                storage.check_pool_space(3 * size)?;
            }
            if self.is_discarding {
                return SampledUpload::new(layout).map(Sink::Sample);
            } else if size > BATCH_SIZE as u64 {
                self.space_permit = Some(reserve_disk_space(node, size).map_err(io::Error::other)?);
            }
            match storage.create_upload(size, Demand::Upload(size, &self.progress.loan)) {
                Err(error) if is_disk_full(&error) && storage.can_fit_write(size) => {
                    SampledUpload::new(layout).map(Sink::Sample)
                }
                result => result.map(Sink::File),
            }
        })?;
        if let Some(Sink::File(upload)) = self.writer.get_sink().filter(|_| should_spread) {
            self.progress.report_chunks(&upload.take_written_chunks(), |key| upload.get_file(key));
        }
        Ok(())
    }

    fn get_decoded_size(&self) -> Option<u64> {
        None
    }

    fn finish(self) -> Result<UploadedFile, IngestError> {
        let stored = self.writer.finish()?;
        let blob = StoredBlob::for_payload(stored.blob);
        let (file, path, sample) = match stored.sink {
            Sink::File(upload) => {
                upload.finish(blob).map(|(file, path)| (file, Some(path), None))?
            }
            Sink::Sample(sample) => (BlobFile { blob, file_id: 0 }, None, Some(Arc::new(sample))),
        };
        Ok(UploadedFile {
            file,
            path,
            sample,
            progress: self.progress,
            norm: Some(Norm::from_square_sum(stored.square_sum)),
        })
    }
}
