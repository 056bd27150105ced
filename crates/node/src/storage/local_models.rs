//! Turns a model that this node has merged into the stored file of a pin, a channel or a fold's base,
//! so that the node does not fetch it.

use std::{io, sync::Arc};

use mergemesh_codec::compute_payload_hash;
use mergemesh_merge::map_in_parallel;
use mergemesh_store::{MAX_PACKED_SIZE, TemporaryPath, is_disk_full};
use mergemesh_tensor::{ChunkSink, ChunkSource, chunk::hash_chunk};
use mergemesh_types::{BlobFile, BlobRef, StoredBlob, count_chunks};

use super::{Storage, is_writeback_due, report_result};
use crate::{
    blob::{FoldedModel, OpenBlob},
    space::{Demand, lacks_space},
};

/// Writes to one file take its lock in turn, so more threads would only wait for it.
const MAX_COPY_THREAD_COUNT: usize = 3;

/// A verified file in the blob store that the state machine does not know yet.
pub(crate) struct StagedBlob {
    pub file: BlobFile,
    pub path: TemporaryPath,
    pub is_durable: bool,
}

impl Storage {
    /// Copies `source` into the blob store. It blocks.
    pub fn stage_copy(
        self: &Arc<Self>,
        blob: BlobRef,
        source: &dyn ChunkSource,
        demand: Demand,
    ) -> io::Result<StagedBlob> {
        let upload = self.create_upload(blob.size, demand)?;
        let file = BlobFile { blob: StoredBlob::for_payload(blob), file_id: upload.get_file_id() };
        let copy_chunk = |buffer: &mut Vec<u8>, index: usize| {
            if is_writeback_due(index as u32) {
                self.start_writeback(file);
            }
            let (index, chunk) = (index as u32, source.read_chunk(index as u32, buffer)?);
            upload.write_chunk(index, chunk, &hash_chunk(blob.size, index, chunk))
        };
        let thread_count = self.thread_count.min(MAX_COPY_THREAD_COUNT);
        map_in_parallel(thread_count, count_chunks(blob.size) as usize, Vec::new, copy_chunk)?;
        let (file, path) = upload.finish(file.blob)?;
        Ok(StagedBlob { file, path, is_durable: false })
    }

    /// Gives the file of `model` a second name in the blob store, or else copies it. It blocks.
    pub fn stage_model(
        self: &Arc<Self>,
        model: &OpenBlob,
        demand: Demand,
    ) -> io::Result<StagedBlob> {
        let (blob, _guard) = (model.get_blob(), model.forbid_eviction());
        let mut result = Err(io::ErrorKind::Unsupported.into());
        if blob.size > MAX_PACKED_SIZE {
            // The link needs no space now, but it keeps the next merge from freeing this model's.
            result = self
                .admit_size(blob.size, demand)
                .and_then(|()| model.link_model(&self.disk.blobs));
        }
        let result = match result {
            Ok((file, path)) => {
                self.start_writeback(file);
                self.verify_model(model).map(|()| StagedBlob { file, path, is_durable: false })
            }
            Err(error) if is_disk_full(&error) => Err(error),
            Err(_) => self.copy_model(model, demand),
        };
        result.inspect_err(|error| {
            if error.kind() == io::ErrorKind::InvalidData {
                model.report_read_error(&*self.host, error);
            }
        })
    }

    fn copy_model(self: &Arc<Self>, model: &OpenBlob, demand: Demand) -> io::Result<StagedBlob> {
        let Some(source) = model.get_model() else {
            return self.stage_copy(model.get_blob(), model.get_reader(), demand);
        };
        let upload = self.create_upload(source.get_size(), demand)?;
        upload.copy_blob(source, source.get_chunk_hashes())?;
        let (file, path) = upload.finish(StoredBlob::for_payload(source.get_blob()))?;
        Ok(StagedBlob { file, path, is_durable: false })
    }

    fn verify_model(&self, model: &OpenBlob) -> io::Result<()> {
        let (expected, actual) =
            (model.get_blob().hash, compute_payload_hash(model.get_reader(), self.thread_count)?);
        let message = format!("the file of model {expected} has hash {actual}");
        (actual == expected)
            .then_some(())
            .ok_or(io::Error::new(io::ErrorKind::InvalidData, message))
    }

    /// It blocks.
    pub fn sync_staged_blob(
        &self,
        StagedBlob { file, path, .. }: StagedBlob,
    ) -> io::Result<StagedBlob> {
        Ok(StagedBlob { file, path: self.disk.blobs.sync_upload(file, path)?, is_durable: true })
    }

    /// Ends the transfer of the blob that equals `model`, and returns whether it could. It blocks.
    pub(super) fn adopt_model(self: &Arc<Self>, model: &OpenBlob, demand: Demand) -> bool {
        let result =
            self.stage_model(model, demand).map(|staged| drop(self.host.add_staged_blob(staged)));
        !lacks_space(&result) && report_result("store a merged model for its pin", result)
    }

    /// Stores `blob` if it equals a local model or its fold, and returns whether it could. It blocks.
    pub(super) fn create_from_model(self: &Arc<Self>, blob: BlobRef, demand: Demand) -> bool {
        if let Some(model) = self.host.find_model(blob) {
            return self.adopt_model(&model, demand);
        }
        let Some(model) = self.host.find_folded_model(blob) else { return false };
        let _guard = model.forbid_eviction();
        let result = FoldedModel::new(&model).and_then(|base| {
            let actual = base.compute_blob(self.thread_count)?;
            if actual != blob {
                let message = format!("the model gives base {}, not {}", actual.hash, blob.hash);
                return Err(io::Error::other(message));
            }
            self.stage_copy(blob, &base, demand).map(|it| drop(self.host.add_staged_blob(it)))
        });
        !lacks_space(&result) && report_result("store a merged model as a base", result)
    }

    /// For a model that a pin named before this node had merged it.
    pub fn start_adoption(self: &Arc<Self>, model: OpenBlob) {
        let demand = Demand::Read(model.get_blob().size);
        self.tasks.run_blocking(self, move |storage| _ = storage.adopt_model(&model, demand));
    }
}
