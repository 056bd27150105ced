//! Stores a safetensors upload in its canonical form, whose size its header gives.

use std::io;

use mergemesh_quota::Permit;
use mergemesh_store::Upload;
use mergemesh_tensor::{Ingest, IngestError, PayloadWriter, TemporarySpill};
use mergemesh_types::{Norm, StoredBlob};

use super::{BATCH_SIZE, BatchWriter, Progress, UploadedFile, reserve_disk_space};

pub(super) struct CanonicalWriter {
    space_permit: Option<Permit>,
    progress: Progress,
    writer: PayloadWriter<Upload, TemporarySpill>,
}

impl CanonicalWriter {
    pub fn new(progress: Progress, ingest: Ingest) -> Self {
        let writer = PayloadWriter::new(ingest, progress.create_spill());
        Self { space_permit: None, progress, writer }
    }
}

impl BatchWriter for CanonicalWriter {
    fn write_batch(&mut self, batch: &[u8], should_spread: bool) -> Result<(), IngestError> {
        let node = &self.progress.node;
        self.writer.consume_bytes(batch, |layout| {
            let size = layout.get_size();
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
