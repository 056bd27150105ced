use std::{io, sync::Arc};

use mergemesh_types::{BlobRef, Hash};

use crate::{ChunkAssembler, ChunkSink, Ingest, IngestError, Layout, MemorySink, SpillStore};

/// Stores an upload: validates it, and writes its canonical form to a sink as hashed chunks.
///
/// ```
/// # use mergemesh_tensor::*;
/// # let json = br#"{"w":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}}"#;
/// # let upload = [&(json.len() as u64).to_le_bytes()[..], json, &[0; 4]].concat();
/// let ingest = Ingest::for_base(IngestLimits::default());
/// let mut writer = PayloadWriter::new(ingest, TemporarySpill::new(std::env::temp_dir()));
/// for piece in upload.chunks(10) {
///     writer.consume_bytes(piece, |_layout| Ok(MemorySink::default()))?;
/// }
/// let stored = writer.finish()?;
/// assert_eq!(stored.sink.into_bytes().len() as u64, stored.blob.size);
/// # Ok::<(), IngestError>(())
/// ```
pub struct PayloadWriter<K, S> {
    ingest: Ingest,
    unused_spill: Option<S>,
    output: Option<(K, ChunkAssembler<S>)>,
}

/// A payload whose chunks have all been written to `sink`.
#[derive(Debug)]
pub struct StoredPayload<K> {
    pub blob: BlobRef,
    pub chunk_hashes: Vec<Hash>,
    pub layout: Arc<Layout>,
    pub sink: K,
    /// See [`Ingest::get_square_sum`].
    pub square_sum: f64,
}

impl<K: ChunkSink, S: SpillStore> PayloadWriter<K, S> {
    pub fn new(ingest: Ingest, spill: S) -> Self {
        Self { ingest, unused_spill: Some(spill), output: None }
    }

    /// Consumes the next piece of the upload. `create_sink` runs in the one call that completes an
    /// acceptable header, before any chunk is written. After an error, drop the writer.
    pub fn consume_bytes(
        &mut self,
        bytes: &[u8],
        create_sink: impl FnOnce(&Layout) -> io::Result<K>,
    ) -> Result<(), IngestError> {
        let bytes = self.ingest.feed_header(bytes)?;
        if let Some(layout) = self.ingest.get_layout()
            && let Some(spill) = self.unused_spill.take()
        {
            self.output =
                Some((create_sink(layout)?, ChunkAssembler::new(layout.get_size(), spill)));
        }
        self.ingest.consume_bytes(bytes, &mut |offset, piece| {
            let (sink, assembler) = self.output.as_mut().ok_or_else(describe_missing_sink)?;
            assembler.write_at(offset, piece, sink)
        })
    }

    pub fn get_layout(&self) -> Option<&Arc<Layout>> {
        self.ingest.get_layout()
    }

    pub fn get_sink(&self) -> Option<&K> {
        self.output.as_ref().map(|(sink, _)| sink)
    }

    /// Ends the upload, and fails if it is truncated.
    pub fn finish(self) -> Result<StoredPayload<K>, IngestError> {
        let square_sum = self.ingest.get_square_sum();
        let layout = self.ingest.finish()?;
        let (sink, assembler) = self.output.ok_or_else(describe_missing_sink)?;
        let (blob, chunk_hashes) = assembler.finish()?;
        Ok(StoredPayload { blob, chunk_hashes, layout, sink, square_sum })
    }
}

fn describe_missing_sink() -> io::Error {
    io::Error::other("the payload writer was used after create_sink failed")
}

/// Returns the canonical form of the in-memory safetensors file `bytes`.
pub fn canonicalize(ingest: Ingest, bytes: &[u8]) -> Result<Vec<u8>, IngestError> {
    let mut writer = PayloadWriter::new(ingest, Vec::new());
    writer.consume_bytes(bytes, |_| Ok(MemorySink::default()))?;
    Ok(writer.finish()?.sink.into_bytes())
}
