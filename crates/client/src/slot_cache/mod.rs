//! Keeps a slot's last payload, against which the slot's next push is encoded.
//!
//! A slot's directory has the containers that were sent, each named by its payload hash. The newest
//! file is the last payload, and its header names the previous link. Nothing is locked or fsynced:
//! a missing link means no reference, and a node refuses the frames that a damaged one gives, since
//! their checksums come from the input.

mod eviction;

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
    sync::Arc,
    thread::{self, JoinHandle},
    time::SystemTime,
};

use mergemesh_api::PoolAddress;
use mergemesh_codec::{
    Base, Container, Decoder, EncodeOptions, PayloadSource, Reference, encode_payload,
};
use mergemesh_tensor::FileSource;
use mergemesh_types::{CHUNK_SIZE, Hash};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tempfile::{NamedTempFile, TempPath};

use self::eviction::{compute_size_limit, evict_slots};

/// Each push decodes every container of the chain, and a rebase costs about as much as decoding 3.
const MAX_CHAIN_LENGTH: usize = 3;

/// The cache of one slot, for one push.
pub struct SlotCache {
    directory: PathBuf,
    /// The payload hashes of the last payload and of its links, newest first.
    chain: Vec<Hash>,
    reference: Option<Arc<Reference>>,
    /// An encoding of the payload that is being pushed.
    pending: Mutex<Option<PendingFile>>,
}

/// A container whose payload hash is not known yet. Dropping it deletes its file.
struct PendingFile {
    path: TempPath,
    is_chained: bool,
    /// The thread that writes the file, unless it is complete.
    encoder: Option<JoinHandle<io::Result<()>>>,
}

/// Writes a file up to a size limit.
struct LimitedWriter {
    file: File,
    remaining_size: u64,
}

impl Write for LimitedWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let remaining_size = self.remaining_size.checked_sub(bytes.len() as u64);
        self.remaining_size = remaining_size.ok_or(io::ErrorKind::StorageFull)?;
        self.file.write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Passes a container to `output`, and copies it to the cache. An error of the copy only ends the copy.
struct RecordingWriter<'a> {
    output: &'a mut dyn Write,
    copy: Option<(BufWriter<LimitedWriter>, TempPath)>,
}

impl Write for RecordingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.output.write_all(bytes)?;
        self.copy.take_if(|(writer, _)| writer.write_all(bytes).is_err());
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()?;
        self.copy.take_if(|(writer, _)| writer.flush().is_err());
        Ok(())
    }
}

fn find_last_payload(directory: &Path) -> Option<Hash> {
    let payloads = fs::read_dir(directory).ok()?.flatten().filter_map(|entry| {
        let payload_hash: Hash = entry.file_name().to_str()?.parse().ok()?;
        Some((entry.metadata().ok()?.modified().ok()?, payload_hash))
    });
    payloads.max().map(|(_, payload_hash)| payload_hash)
}

/// Opens the payload with `payload_hash`, and appends it and its links to `chain`.
fn open_chain(
    directory: &Path,
    base: &Arc<Base>,
    payload_hash: Hash,
    chain: &mut Vec<Hash>,
) -> Option<Arc<Reference>> {
    chain.push(payload_hash);
    let file = File::open(directory.join(payload_hash.to_string())).ok()?;
    let source = Arc::new(FileSource { size: file.metadata().ok()?.len(), file });
    let container = Container::read(&*source).ok()?;
    let link = match container.get_reference() {
        Some(_) if chain.len() == MAX_CHAIN_LENGTH => return None,
        Some(link) => Some(open_chain(directory, base, link.hash, chain)?),
        None => None,
    };
    let decoder = Decoder::with_reference(source, container, Some(base.clone()), link).ok()?;
    Some(Reference::from_decoder(payload_hash, Arc::new(decoder)))
}

impl SlotCache {
    /// Returns the subdirectory of `cache_directory` for a team's slot.
    pub fn get_directory(
        cache_directory: &Path,
        pool: &PoolAddress,
        team: &str,
        slot: &str,
    ) -> PathBuf {
        let key = serde_json::json!([pool.to_string(), team, slot]).to_string();
        cache_directory.join(Hash::hash_bytes(key.as_bytes()).to_string())
    }

    pub fn has_payload(directory: &Path) -> bool {
        find_last_payload(directory).is_some()
    }

    /// `directory` is from [`Self::get_directory`]. A reference needs the elements of the pool's `base`.
    pub fn open(directory: PathBuf, base: &Arc<Base>) -> Self {
        let mut chain = Vec::new();
        let reference = find_last_payload(&directory)
            .filter(|_| base.has_elements())
            .and_then(|payload_hash| open_chain(&directory, base, payload_hash, &mut chain));
        if reference.is_none() {
            chain.clear();
        }
        Self { directory, chain, reference, pending: Mutex::default() }
    }

    pub(crate) fn get_reference(&self) -> Option<Arc<Reference>> {
        self.reference.clone()
    }

    fn get_cache_directory(&self) -> &Path {
        self.directory.parent().expect("a slot's directory is in the cache directory")
    }

    fn create_file(&self) -> io::Result<(BufWriter<LimitedWriter>, TempPath)> {
        fs::create_dir_all(&self.directory)?;
        // A write past `ulimit -f` would kill the process.
        let max_file_size = getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX);
        let remaining_size = compute_size_limit(&self.directory, 0)?.min(max_file_size);
        let (file, path) = NamedTempFile::new_in(&self.directory)?.into_parts();
        Ok((BufWriter::with_capacity(CHUNK_SIZE, LimitedWriter { file, remaining_size }), path))
    }

    /// Starts to encode `source` against the base alone.
    fn start_rebase(
        &self,
        source: &Arc<dyn PayloadSource>,
        options: &EncodeOptions,
    ) -> io::Result<PendingFile> {
        let ((output, path), source) = (self.create_file()?, source.clone());
        let options =
            EncodeOptions { reference: None, is_fleet_finalized: true, ..options.clone() };
        let encoder = thread::spawn(move || encode_payload(&*source, None, &options, output));
        Ok(PendingFile { path, is_chained: false, encoder: Some(encoder) })
    }

    /// Lets `encode` write the container of `source` and `options` to `output`, and keeps an encoding
    /// for [`Self::commit_payload`]. A rebase starts after the last byte, while the node replicates.
    pub(crate) fn record_container(
        &self,
        source: &Arc<dyn PayloadSource>,
        options: &EncodeOptions,
        output: &mut dyn Write,
        encode: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<()> {
        let is_chained = options.reference.is_some();
        let needs_rebase = is_chained && self.chain.len() == MAX_CHAIN_LENGTH;
        let copy = if needs_rebase { None } else { self.create_file().ok() };
        let mut writer = RecordingWriter { output, copy };
        encode(&mut writer)?;
        let copy = writer.copy.map(|(_, path)| PendingFile { path, is_chained, encoder: None });
        let mut pending = self.pending.lock();
        if !needs_rebase {
            *pending = copy;
        } else if pending.is_none() {
            *pending = self.start_rebase(source, options).ok();
        }
        Ok(())
    }

    /// Makes `source`, which the fleet has saved with `payload_hash`, the slot's last payload.
    pub(crate) fn commit_payload(
        &self,
        source: &Arc<dyn PayloadSource>,
        options: &EncodeOptions,
        payload_hash: Hash,
    ) -> io::Result<()> {
        let result = self.store_payload(source, options, payload_hash);
        let result = result.and_then(|chain| self.remove_other_files(&chain));
        evict_slots(self.get_cache_directory()).and(result)
    }

    fn remove_other_files(&self, chain: &[Hash]) -> io::Result<()> {
        for entry in fs::read_dir(&self.directory)?.flatten() {
            let hash = entry.file_name().to_str().and_then(|name| name.parse().ok());
            if hash.is_none_or(|hash| !chain.contains(&hash)) {
                // A concurrent push may have deleted it.
                let _ = fs::remove_file(entry.path());
            }
        }
        Ok(())
    }

    /// Returns the chain of the payload.
    fn store_payload(
        &self,
        source: &Arc<dyn PayloadSource>,
        options: &EncodeOptions,
        payload_hash: Hash,
    ) -> io::Result<Vec<Hash>> {
        let (path, pending) =
            (self.directory.join(payload_hash.to_string()), self.pending.lock().take());
        // A container that refers to a later link of its own chain would close a cycle.
        if let Some(index) = self.chain.iter().position(|hash| *hash == payload_hash)
            && pending.as_ref().is_none_or(|file| file.is_chained)
        {
            File::open(path)?.set_modified(SystemTime::now())?;
            return Ok(self.chain[index..].to_vec());
        }
        // A duplicate has no upload.
        let file = pending.map_or_else(|| self.start_rebase(source, options), Ok)?;
        if let Some(encoder) = file.encoder {
            encoder.join().map_err(|_| io::Error::other("the encoder panicked"))??;
        }
        File::open(&file.path)?.set_modified(SystemTime::now())?;
        file.path.persist(path)?;
        let links = if file.is_chained { &self.chain[..] } else { &[] };
        Ok([&[payload_hash], links].concat())
    }
}
