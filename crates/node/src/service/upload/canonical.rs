//! Stores a safetensors upload in its canonical form, whose size its header gives.

use std::io;

use mergemesh_quota::Permit;
use mergemesh_store::Upload;
use mergemesh_tensor::{Ingest, IngestError, PayloadWriter, TemporarySpill};
use mergemesh_types::{Norm, StoredBlob};

use super::{BATCH_SIZE, BatchWriter, Progress, UploadedFile, reserve_disk_space};

pub(super) struct CanonicalWriter {
    /// Whether the disk must also have room for two models of the upload's size.
    pub is_new_base: bool,
    space_permit: Option<Permit>,
    progress: Progress,
    writer: PayloadWriter<Upload, TemporarySpill>,
}

impl CanonicalWriter {
    pub fn new(progress: Progress, ingest: Ingest) -> Self {
        let writer = PayloadWriter::new(ingest, progress.create_spill());
        Self { is_new_base: false, space_permit: None, progress, writer }
    }
}

impl BatchWriter for CanonicalWriter {
    fn write_batch(&mut self, batch: &[u8], should_spread: bool) -> Result<(), IngestError> {
        let node = &self.progress.node;
        self.writer.consume_bytes(batch, |layout| {
            let size = layout.get_size();
            // One request for all three, so that a pool that cannot fit evicts nothing.
            if self.is_new_base {
                node.0.components.storage.admit_size(3 * size).map_err(|error| {
                    io::Error::new(
                        error.kind(),
                        format!("a pool needs room for two models, and {error}"),
                    )
                })?;
            }
            if size > BATCH_SIZE as u64 {
                self.space_permit = Some(reserve_disk_space(node, size).map_err(io::Error::other)?);
            }
            node.0.components.storage.create_upload(size)
        })?;
        if let Some(upload) = self.writer.get_sink().filter(|_| should_spread) {
            self.progress.report_chunks(&upload.take_written_chunks(), |key| upload.get_file(key));
        }
        Ok(())
    }

    fn has_layout(&self) -> bool {
        self.writer.get_layout().is_some()
    }

    fn get_decoded_size(&self) -> Option<u64> {
        None
    }

    fn finish(self) -> Result<UploadedFile, IngestError> {
        let stored = self.writer.finish()?;
        let (file, path) = stored.sink.finish(StoredBlob::for_payload(stored.blob))?;
        Ok(UploadedFile {
            file,
            path,
            progress: self.progress,
            norm: Some(Norm::from_square_sum(stored.square_sum)),
        })
    }
}
