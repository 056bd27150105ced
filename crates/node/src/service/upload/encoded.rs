//! Stores a delta that the client has encoded, as it is. It is decoded only to verify it.

use std::{
    io::{self, Write},
    sync::Arc,
};

use mergemesh_codec::{CanonicalSource, Header, compute_max_size};
use mergemesh_store::MAX_PACKED_SIZE;
use mergemesh_tensor::{ChunkSource, IngestError, IngestLimits, PayloadError};
use mergemesh_types::BlobRef;

use super::{
    BatchWriter, CanonicalWriter, DeltaRules, Progress, UploadedFile, growing::GrowingUpload,
};
use crate::space::Demand;

pub(super) struct EncodedWriter {
    rules: DeltaRules,
    body_size: Option<u64>,
    /// Until the header is complete.
    start: Option<(Progress, Vec<u8>)>,
    upload: Option<GrowingUpload>,
    canonical_size: Option<u64>,
}

/// Recovers the refusal that a [`Write`] has wrapped.
fn classify_error(error: io::Error) -> IngestError {
    error.downcast().map_or_else(IngestError::Io, IngestError::Payload)
}

impl EncodedWriter {
    pub fn new(progress: Progress, rules: DeltaRules, body_size: Option<u64>) -> Self {
        Self {
            rules,
            body_size,
            start: Some((progress, Vec::new())),
            upload: None,
            canonical_size: None,
        }
    }

    /// Bounds the stored and the decoded size by the base's layout, before anything is stored.
    fn check_header(&self, header: &Header) -> Result<(), PayloadError> {
        let (size, limit) = (header.layout.get_size(), IngestLimits::default().max_payload_size);
        if size > limit {
            return Err(PayloadError::TooLarge { size, limit });
        }
        header.match_base(&self.rules.base_layout)
    }

    fn write_header(&mut self, batch: &[u8]) -> Result<(), IngestError> {
        let Some((mut progress, mut prefix)) = self.start.take() else { return Ok(()) };
        prefix.extend_from_slice(batch);
        let Some(header) = Header::parse_prefix_with_base(&prefix, Some(&self.rules.base_layout))?
        else {
            self.start = Some((progress, prefix));
            return Ok(());
        };
        self.check_header(&header)?;
        if header.needs_finalized_fleet() {
            let (node, DeltaRules { pool_id, team, .. }) = (&progress.node, &self.rules);
            node.check_reference(*pool_id, team, header.reference).map_err(io::Error::other)?;
            let hold_reference = |reference: BlobRef| {
                node.0.components.storage.hold_payloads([reference.get_payload_id()])
            };
            progress.reference_hold = header.reference.map(hold_reference);
        }
        self.canonical_size = Some(header.layout.get_size());
        let max_size = compute_max_size(&header.layout);
        let size = self.body_size.map(|size| size.min(max_size));
        // An upload that cannot fit is refused before it fills the disk.
        let storage = &progress.node.0.components.storage;
        size.map(|size| storage.admit_size(size, Demand::Upload(size, &progress.loan)))
            .transpose()?;
        let upload = GrowingUpload::create(progress, self.rules.clone(), &header.layout, size)?;
        self.upload.insert(upload).write_all(&prefix).map_err(classify_error)
    }
}

impl BatchWriter for EncodedWriter {
    fn write_batch(&mut self, batch: &[u8], should_spread: bool) -> Result<(), IngestError> {
        match &mut self.upload {
            Some(upload) => upload.write_all(batch).map_err(classify_error)?,
            None => self.write_header(batch)?,
        }
        self.upload.iter_mut().filter(|_| should_spread).for_each(GrowingUpload::report_chunks);
        Ok(())
    }

    fn get_decoded_size(&self) -> Option<u64> {
        self.canonical_size
    }

    fn finish(self) -> Result<UploadedFile, IngestError> {
        let describe_truncation =
            || PayloadError::MalformedEncoding("it ends within its header".to_owned());
        let upload = self.upload.ok_or_else(describe_truncation)?;
        let (uploaded, decoder) = upload.finish()?;
        if uploaded.file.blob.get_payload().size > MAX_PACKED_SIZE {
            return Ok(uploaded);
        }
        // A slot of the pack is smaller than any file, and shares its fsync.
        let mut writer = CanonicalWriter::new(uploaded.progress, self.rules.create_ingest());
        writer.write_batch(
            CanonicalSource(Arc::new(decoder)).read_chunk(0, &mut Vec::new())?,
            false,
        )?;
        writer.finish()
    }
}
