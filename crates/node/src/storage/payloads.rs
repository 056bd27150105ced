//! Opens stored payloads, and verifies encoded ones.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, Weak},
};

use mergemesh_codec::{Base, Container, Decoder, Reference, VerifiedPayload, compute_sample_hash};
use mergemesh_protocol::{DecodeFailure, Event};
use mergemesh_store::{BlobReader, BlobStore};
use mergemesh_tensor::{ChunkSource, IngestError, Layout, PayloadError};
use mergemesh_types::{BlobFile, BlobRef, Hash, MemoryShare, PayloadId};
use parking_lot::Mutex;

use super::{Arrival, DecodeOwner, Decoding, Storage};
use crate::{
    blob::{
        OpenPayload, PayloadContent, UnreadableBase, UnreadableLink, find_damaged_link,
        find_damaged_payload, is_caused_by_base,
    },
    events::run_effect,
};

const _: () = assert!(mergemesh_protocol::MAX_HELD_LINK_COUNT <= mergemesh_codec::MAX_LINK_COUNT);

/// Opens a blob's file, with or without a check of its chunk hashes.
pub(crate) type OpenFile = fn(&BlobStore, BlobFile) -> io::Result<BlobReader>;

/// What has been parsed of stored files, by file id. It holds no descriptor, and so no disk space.
/// A merge of many deltas opens each for every tile.
#[derive(Default)]
pub(super) struct MetadataCache(Mutex<Metadata>);

#[derive(Default)]
struct Metadata {
    containers: HashMap<u64, Arc<Container>>,
    container_size: u64,
    sample_hashes: HashMap<u64, Hash>,
    bases: HashMap<u64, (Arc<Layout>, Weak<Base>)>,
}

/// A layout takes about three times its header, and the index has 8 bytes for each 64 KiB.
fn estimate_memory_size(container: &Container) -> u64 {
    let layout = container.get_layout();
    3 * layout.get_header().len() as u64 + layout.get_size() / 8192
}

impl Metadata {
    fn remove_container(&mut self, file_id: u64) {
        self.container_size -=
            self.containers.remove(&file_id).map_or(0, |old| estimate_memory_size(&old));
    }
}

impl MetadataCache {
    fn insert_container(&self, file_id: u64, container: Arc<Container>) {
        let mut metadata = self.0.lock();
        metadata.remove_container(file_id);
        // Merges read in cycles, for which an arbitrary victim is better than the oldest.
        while metadata.container_size > MemoryShare::CONTAINERS.get_size() as u64
            && let Some(&victim) = metadata.containers.keys().next()
        {
            metadata.remove_container(victim);
        }
        metadata.container_size += estimate_memory_size(&container);
        metadata.containers.insert(file_id, container);
    }

    pub fn remove_file(&self, file_id: u64) {
        let mut metadata = self.0.lock();
        metadata.remove_container(file_id);
        metadata.bases.remove(&file_id);
        metadata.sample_hashes.remove(&file_id);
    }
}

fn convert_to_io_error(error: IngestError) -> io::Error {
    match error {
        IngestError::Io(error) => error,
        IngestError::Payload(error) => io::Error::new(io::ErrorKind::InvalidData, error),
    }
}

impl Storage {
    /// Opens a held payload, and follows a repair or a rebase that replaces its file meanwhile.
    pub fn open_held_payload(
        &self,
        payload_id: &PayloadId,
        open: OpenFile,
    ) -> Option<io::Result<OpenPayload>> {
        loop {
            let file = self.host.get_file(payload_id)?;
            let payload = self.open_payload(file, open).map_err(convert_to_io_error);
            if payload.is_ok() || self.host.get_file(payload_id) == Some(file) {
                return Some(payload);
            }
        }
    }

    pub(super) fn open_payload(
        &self,
        file: BlobFile,
        open: OpenFile,
    ) -> Result<OpenPayload, IngestError> {
        let reader = Arc::new(open(&self.disk.blobs, file)?);
        if file.blob.is_canonical() {
            let content = PayloadContent::Canonical(reader);
            return Ok(OpenPayload { file, dependency_files: Vec::new(), content });
        }
        let cached = self.metadata.0.lock().containers.get(&file.file_id).cloned();
        let container = match cached {
            Some(container) => container,
            None => {
                let container = Arc::new(Container::read(&*reader)?);
                self.metadata.insert_container(file.file_id, container.clone());
                container
            }
        };
        // A file that names another reference than its form would escape the hold of that link.
        if container.get_reference() != file.blob.get_reference() {
            let cause = format!("its reference is not that of its form {:?}", file.blob.form);
            return Err(PayloadError::MalformedEncoding(cause).into());
        }
        let (decoder, dependency_files) =
            self.open_decoder(reader, container, file.blob.get_base())?;
        Ok(OpenPayload {
            file,
            dependency_files,
            content: PayloadContent::Encoded(Arc::new(decoder)),
        })
    }

    /// Opens an encoding with the held `base` and its chain, and returns their files too.
    pub fn open_decoder(
        &self,
        source: Arc<dyn ChunkSource>,
        container: Arc<Container>,
        base: Option<BlobRef>,
    ) -> Result<(Decoder, Vec<BlobFile>), IngestError> {
        let (base_file, base) =
            base.map(|base| self.open_base(&base.get_payload_id())).transpose()?.unzip();
        let (link_files, reference) =
            container.get_reference().map(|it| self.open_reference(it)).transpose()?.unzip();
        let files = base_file.into_iter().chain(link_files.into_iter().flatten()).collect();
        Ok((Decoder::with_reference(source, container, base, reference)?, files))
    }

    /// Opens a held payload as the reference of an encoding, and returns every file that it reads. An
    /// error names the link or the base that has caused it.
    pub fn open_reference(
        &self,
        reference: BlobRef,
    ) -> io::Result<(Vec<BlobFile>, Arc<Reference>)> {
        let reference_id = reference.get_payload_id();
        let open_reference = || {
            let held = self.open_held_payload(&reference_id, BlobStore::open_lazy_reader);
            let OpenPayload { file, mut dependency_files, content } =
                held.ok_or(io::ErrorKind::NotFound)??;
            dependency_files.push(file);
            let reference = match content {
                PayloadContent::Canonical(reader) => {
                    Reference::from_canonical(reference.hash, reader)
                        .map_err(convert_to_io_error)?
                }
                PayloadContent::Encoded(decoder) => {
                    Reference::from_decoder(reference.hash, decoder)
                }
            };
            Ok((dependency_files, reference))
        };
        open_reference().map_err(|error: io::Error| {
            match is_caused_by_base(&error) || find_damaged_link(&error).is_some() {
                true => error,
                false => io::Error::new(error.kind(), UnreadableLink(reference_id, error)),
            }
        })
    }

    /// Returns the result of [`compute_sample_hash`], unless the file is unreadable. It blocks.
    pub fn load_sample_hash(&self, file: BlobFile) -> Option<Hash> {
        if let Some(&hash) = self.metadata.0.lock().sample_hashes.get(&file.file_id) {
            return Some(hash);
        }
        let payload = self.open_payload(file, BlobStore::open_lazy_reader).ok()?;
        let hash = compute_sample_hash(&*payload.content.into_source()).ok()?;
        self.metadata.0.lock().sample_hashes.insert(file.file_id, hash);
        Some(hash)
    }

    /// Returns the canonical bytes of a held payload.
    pub fn open_base_source(
        &self,
        base_id: &PayloadId,
    ) -> io::Result<(BlobFile, Arc<dyn ChunkSource>)> {
        let payload = self.open_held_payload(base_id, BlobStore::open_lazy_reader);
        let OpenPayload { file, content, .. } = payload.ok_or(io::ErrorKind::NotFound)??;
        Ok((file, content.into_source()))
    }

    /// Opens a held payload as the base of encodings. An error has the cause [`UnreadableBase`].
    pub fn open_base(&self, base_id: &PayloadId) -> io::Result<(BlobFile, Arc<Base>)> {
        let find_cached = |file: BlobFile| self.metadata.0.lock().bases.get(&file.file_id).cloned();
        let open_base = || {
            let file = self.host.get_file(base_id).ok_or(io::ErrorKind::NotFound)?;
            if let Some(base) = find_cached(file).and_then(|(_, base)| base.upgrade()) {
                return Ok((file, base));
            }
            let (file, source) = self.open_base_source(base_id)?;
            let layout = match find_cached(file) {
                Some((layout, _)) => layout,
                None => Arc::new(Layout::read(&*source).map_err(convert_to_io_error)?),
            };
            let base = Base::new(base_id.0, layout.clone(), source);
            self.metadata.0.lock().bases.insert(file.file_id, (layout, Arc::downgrade(&base)));
            Ok((file, base))
        };
        open_base().map_err(|error: io::Error| io::Error::new(error.kind(), UnreadableBase(error)))
    }

    /// Returns the payload whose file explains `error`, from opening or reading `payload_id`.
    pub fn find_damaged_payload(&self, payload_id: PayloadId, error: &io::Error) -> PayloadId {
        self.host.get_file(&payload_id).map_or(payload_id, |file| find_damaged_payload(file, error))
    }

    /// Starts the repair of the held file that explains `error`, from opening or reading `payload_id`.
    pub fn report_read_error(&self, payload_id: PayloadId, error: &io::Error) {
        self.report_unreadable_blob(&self.find_damaged_payload(payload_id, error));
    }

    /// Starts the repair of the blob, if it is held.
    pub fn report_unreadable_blob(&self, payload_id: &PayloadId) {
        if let Some(file) = self.host.get_file(payload_id) {
            self.host.send_event(Event::FileUnreadable(file));
        }
    }

    /// Returns whether the payload's held file and its links match their stored hashes, and repairs the
    /// first that does not. It blocks.
    pub fn verify_held_file(&self, payload_id: &PayloadId) -> bool {
        let Some(file) = self.host.get_file(payload_id) else { return false };
        let result = self.disk.blobs.open_reader(file).and_then(|reader| reader.verify());
        result.inspect_err(|_| self.host.send_event(Event::FileUnreadable(file))).is_ok()
            && file.blob.get_reference_id().is_none_or(|id| self.verify_held_file(&id))
    }

    pub fn decode_file(self: &Arc<Self>, file: BlobFile, owner: DecodeOwner) {
        let (storage, arrival) = (self.clone(), self.received_files.take_arrival(file));
        self.tasks.spawn_task(async move {
            let (verifier, payload_size) = (storage.clone(), file.blob.get_payload().size);
            let failure = Err(io::Error::other("its thread has panicked").into());
            let verify = move || run_effect(failure, || verifier.verify_encoding(file, arrival));
            let decoding = Decoding { owner, payload_size, is_complete: true };
            let result = storage.decode_queue.run_decoding(decoding, verify).await;
            let result = result.map_err(|error| {
                tracing::warn!(%error, payload_hash = %file.get_payload_id(), "cannot decode a payload file");
                match error {
                    IngestError::Io(error) => {
                        DecodeFailure::UnreadableBlob(find_damaged_payload(file, &error))
                    }
                    IngestError::Payload(_) => DecodeFailure::Malformed,
                }
            });
            storage.host.send_event(Event::FileDecoded { file, result });
        });
    }

    fn verify_encoding(&self, file: BlobFile, arrival: Option<Arrival>) -> Result<(), IngestError> {
        let PayloadContent::Encoded(decoder) =
            self.open_payload(file, BlobStore::open_reader)?.content
        else {
            return Ok(());
        };
        self.accept_verified_payload(file, self.verify_payload(&decoder, None, arrival)?)
    }

    /// Fails unless `file` has decoded to its payload. It saves the summary, so that no merge scans the file.
    pub(super) fn accept_verified_payload(
        &self,
        file: BlobFile,
        VerifiedPayload { payload, summary, .. }: VerifiedPayload,
    ) -> Result<(), IngestError> {
        if payload != file.blob.get_payload() {
            let cause = format!("it has payload {}, not {}", payload.hash, file.get_payload_id());
            return Err(PayloadError::MalformedEncoding(cause).into());
        }
        self.disk.save_first_summary(file, &summary);
        self.report_summary(file.blob, &summary);
        // The team's next push then finds it cached.
        self.load_sample_hash(file);
        Ok(())
    }
}
