//! Stores a safetensors delta in an encoded form if a sample of it shrinks, and otherwise as it is.

use std::{io, sync::Arc};

use mergemesh_codec::{Base, EncodeOptions, FRAME_LENGTH, StreamEncoder};
use mergemesh_store::is_disk_full;
use mergemesh_tensor::{Ingest, IngestError, Layout};

use super::{
    BatchWriter, CanonicalWriter, DeltaRules, Progress, UploadedFile, growing::GrowingUpload,
};

/// Every node must decode the payload once and then for each merge. That costs more than it saves
/// for dense F32 values, which shrink to about 0.85; a checkpoint's difference is below 0.3.
const MAX_SIZE_RATIO: f64 = 0.6;

pub(super) struct PlainWriter {
    rules: DeltaRules,
    /// Until the first batch has selected one of the writers.
    progress: Option<Progress>,
    /// Beside `encoding`, it validates an upload that may not fit.
    canonical: Option<CanonicalWriter>,
    encoding: Option<EncodingWriter>,
}

struct EncodingWriter {
    ingest: Ingest,
    encoder: StreamEncoder<GrowingUpload>,
}

impl PlainWriter {
    pub fn new(progress: Progress, rules: DeltaRules) -> Self {
        Self { rules, progress: Some(progress), canonical: None, encoding: None }
    }

    fn create_options(&self, progress: &Progress) -> io::Result<EncodeOptions> {
        let (storage, base) = (&progress.node.0.components.storage, self.rules.base);
        let source = storage.open_base_source(&base.get_payload_id())?.1;
        let base = Base::new(base.hash, self.rules.base_layout.clone(), source);
        Ok(EncodeOptions {
            base: Some(base.with_verified_reads()),
            trim_density: self.rules.trim_density,
            ..EncodeOptions::default()
        })
    }

    /// Returns the layout and the options if the data of `first_batch` shrinks enough. The canonical
    /// writer reports an invalid upload, and needs no base.
    fn sample_upload(
        &self,
        progress: &Progress,
        first_batch: &[u8],
    ) -> Option<(Arc<Layout>, EncodeOptions)> {
        let mut ingest = self.rules.create_ingest();
        let data = ingest.feed_header(first_batch).ok()?;
        let (layout, options) = (ingest.get_layout()?.clone(), self.create_options(progress).ok()?);
        let mut encoder = StreamEncoder::new(layout.clone(), &options, Vec::new()).ok()?;
        let header_size = encoder.get_output().len();
        ingest.consume_bytes(data, &mut |offset, bytes| encoder.write_at(offset, bytes)).ok()?;
        // The encoder still holds the last frame, which is incomplete.
        let size = data.len().saturating_sub(FRAME_LENGTH as usize * size_of::<f32>());
        let encoded_size = encoder.get_output().len() - header_size;
        ((encoded_size as f64) < MAX_SIZE_RATIO * size as f64).then_some((layout, options))
    }

    fn select_writer(&mut self, progress: Progress, first_batch: &[u8]) -> io::Result<()> {
        let ingest = self.rules.create_ingest();
        let Some((layout, options)) = self.sample_upload(&progress, first_batch) else {
            self.canonical = Some(CanonicalWriter::new(progress, ingest));
            return Ok(());
        };
        // This client cannot know the encoded size, so the canonical one stands in for it.
        let (node, size) = (progress.node.clone(), layout.get_size());
        if node.0.components.disk.reserve.read_shortfall(size) > 0
            && node.0.components.storage.can_fit_write(size)
        {
            let writer = CanonicalWriter::new(Progress::new(&node), self.rules.create_ingest());
            self.canonical.insert(writer).is_discarding = true;
        }
        let upload = GrowingUpload::create(progress, self.rules.clone(), &layout, Some(size))?;
        let encoder = StreamEncoder::new(layout, &options, upload)?;
        self.encoding = Some(EncodingWriter { ingest, encoder });
        Ok(())
    }

    fn encode_batch(&mut self, batch: &[u8]) -> Result<(), IngestError> {
        if let Some(progress) = self.progress.take() {
            self.select_writer(progress, batch)?;
        }
        if let Some(EncodingWriter { ingest, encoder }) = &mut self.encoding {
            let result =
                ingest.consume_bytes(batch, &mut |offset, bytes| encoder.write_at(offset, bytes));
            let upload = encoder.get_output();
            result.inspect_err(|error| upload.report_dependency_error(error))?;
            upload.report_chunks();
        }
        Ok(())
    }
}

impl EncodingWriter {
    fn finish(self) -> Result<UploadedFile, IngestError> {
        self.ingest.finish()?;
        self.encoder.finish(None)?.finish().map(|(uploaded, _)| uploaded)
    }
}

fn lacks_space(error: &IngestError) -> bool {
    matches!(error, IngestError::Io(error) if is_disk_full(error))
}

impl BatchWriter for PlainWriter {
    fn write_batch(&mut self, batch: &[u8], should_spread: bool) -> Result<(), IngestError> {
        match self.encode_batch(batch) {
            Err(error) if lacks_space(&error) && self.canonical.is_some() => self.encoding = None,
            result => result?,
        }
        self.canonical.iter_mut().try_for_each(|writer| writer.write_batch(batch, should_spread))
    }

    fn get_decoded_size(&self) -> Option<u64> {
        Some(self.encoding.as_ref()?.ingest.get_layout()?.get_size())
    }

    fn finish(self) -> Result<UploadedFile, IngestError> {
        match self.encoding.map(EncodingWriter::finish) {
            Some(Err(error)) if lacks_space(&error) && self.canonical.is_some() => {}
            Some(result) => return result,
            None => {}
        }
        self.canonical.expect("the first batch has selected a writer").finish()
    }
}
