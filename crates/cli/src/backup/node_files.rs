//! The payload files of the node that a backup is made from.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    io,
    sync::Arc,
    time::SystemTime,
};

use anyhow::{Context, Result, ensure};
use mergemesh_codec::{Base, CanonicalSource, Container, Decoder, Reference};
use mergemesh_store::{BackupSource, BlobReader, SourceBlob};
use mergemesh_tensor::ChunkSource;
use mergemesh_types::{Hash, StoredBlob, count_chunks};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::object_source::ObjectSources;

/// For the readers of one chain, the location's connections and the runtime.
const RESERVED_DESCRIPTOR_COUNT: u64 = 256;
/// Decoding takes one in this many cores, and leaves the others to the node.
const CORES_PER_DECODING_THREAD: usize = 4;

/// Raises the process's limit on descriptors, and returns how many files may be kept open.
pub fn raise_descriptor_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    limit.saturating_sub(RESERVED_DESCRIPTOR_COUNT) as usize
}

/// One listing of the node's files, and the files of earlier listings that are kept open.
#[derive(Default)]
pub struct NodeFiles {
    /// By payload hash, the preferred file first.
    files: BTreeMap<Hash, Vec<Arc<SourceBlob>>>,
    /// By payload hash, when each incomplete file was last written.
    pub arriving: HashMap<Hash, SystemTime>,
}

/// A blob to copy, and the files that decoding it needs. They stay open as long as it exists.
#[derive(Clone)]
pub struct CopyTask {
    pub blob: StoredBlob,
    /// By payload hash, including the blob's own.
    files: HashMap<Hash, Arc<SourceBlob>>,
}

impl NodeFiles {
    /// Lists the files whose stored hash `is_usable`, and adds those of `tasks`.
    pub fn list_files(
        source: &BackupSource,
        tasks: &[CopyTask],
        is_usable: impl Fn(&Hash) -> bool,
    ) -> Result<Self> {
        let listing = source.list_blobs().with_context(|| {
            format!("cannot list the payloads in --data-dir {}", source.0.display())
        })?;
        let open_files = tasks.iter().flat_map(|task| task.files.values());
        let mut open_files: HashMap<_, _> =
            open_files.map(|file| ((file.blob.hash, file.file_id), file.clone())).collect();
        let mut listed = Vec::from_iter(listing.complete.into_iter().map(|file| {
            open_files.remove(&(file.blob.hash, file.file_id)).unwrap_or_else(|| Arc::new(file))
        }));
        listed.sort_by_key(|file| (file.blob.iter_dependencies().count(), file.blob));
        let mut files = BTreeMap::<_, Vec<_>>::new();
        for file in listed.into_iter().chain(open_files.into_values()) {
            if is_usable(&file.blob.hash) {
                files.entry(file.blob.get_payload().hash).or_default().push(file);
            }
        }
        let arriving = listing.arriving.iter().map(|it| (it.payload_hash, it.modification_time));
        Ok(Self { files, arriving: arriving.collect() })
    }

    pub fn iter_blobs(&self) -> impl Iterator<Item = StoredBlob> {
        self.files.values().flatten().map(|file| file.blob)
    }

    pub fn contains_blob(&self, blob: &StoredBlob) -> bool {
        self.files.get(&blob.get_payload().hash).into_iter().flatten().any(|it| it.blob == *blob)
    }

    pub fn iter_payload_hashes(&self) -> impl Iterator<Item = Hash> {
        self.files.keys().copied()
    }

    /// Returns the bytes of a small canonical blob, unless its file is missing or unreadable.
    pub fn read_bytes(&self, hash: &Hash) -> Option<Vec<u8>> {
        let file = self.files.get(hash)?.iter().find(|file| file.blob.is_canonical())?;
        let (reader, mut bytes, mut buffer) = (file.open_reader().ok()?, Vec::new(), Vec::new());
        for index in 0..count_chunks(file.blob.size) {
            bytes.extend_from_slice(reader.read_chunk(index, &mut buffer).ok()?);
        }
        Some(bytes)
    }

    /// `blob` must be listed. The task fails if the node lacks one of its dependencies.
    pub fn create_task(&self, blob: StoredBlob) -> CopyTask {
        let payload_hash = blob.get_payload().hash;
        let own_file = self.files[&payload_hash].iter().find(|file| file.blob == blob);
        let mut files = HashMap::from([(payload_hash, own_file.expect("it is listed").clone())]);
        let mut pending = Vec::from_iter(blob.iter_dependencies());
        while let Some(dependency) = pending.pop() {
            if let Some(file) = self.files.get(&dependency.hash).and_then(|files| files.first())
                && !files.contains_key(&dependency.hash)
            {
                files.insert(dependency.hash, file.clone());
                pending.extend(file.blob.iter_dependencies());
            }
        }
        CopyTask { blob, files }
    }
}

/// Opens up to `max_count` files of `tasks`, so that the node's evictions and rebases don't affect them.
pub fn keep_files_open(tasks: &[CopyTask], max_count: usize) -> io::Result<()> {
    let mut opened = HashSet::new();
    let files = tasks.iter().flat_map(|task| task.files.values());
    let files = files.filter(|file| opened.insert(Arc::as_ptr(file))).take(max_count);
    files.into_iter().try_for_each(|file| file.keep_open())
}

/// A payload that is open for reading.
enum Content {
    Canonical(Arc<dyn ChunkSource>),
    Encoded(Arc<Decoder>),
}

impl CopyTask {
    /// Opens the payload's object among `objects`, or else the node's file.
    fn open_source(
        &self,
        hash: Hash,
        objects: &ObjectSources,
    ) -> Result<(Arc<dyn ChunkSource>, StoredBlob)> {
        let file = self.files.get(&hash);
        if let Some(object) = objects.get(&hash).filter(|_| hash != self.blob.get_payload().hash) {
            let blob = object.get_blob();
            let reader = file.filter(|it| it.blob == blob).and_then(|it| it.open_reader().ok());
            return Ok((Arc::new(object.with_local_copy(reader)), blob));
        }
        let file = file.with_context(|| format!("the node has no usable file of {hash}"))?;
        Ok((Arc::new(file.open_reader()?), file.blob))
    }

    /// `dependents` has the payloads that are being opened, which ends a cycle.
    fn open_payload(
        &self,
        hash: Hash,
        dependents: &[Hash],
        objects: &ObjectSources,
        bases: &mut HashMap<Hash, Arc<Base>>,
    ) -> Result<Content> {
        ensure!(!dependents.contains(&hash), "the file of {hash} depends on itself");
        let (reader, blob) = self.open_source(hash, objects)?;
        if blob.is_canonical() {
            return Ok(Content::Canonical(reader));
        }
        let (container, dependents) = (Container::read(&*reader)?, &[dependents, &[hash]].concat());
        ensure!(container.get_reference() == blob.get_reference(), "it names another reference");
        let base_hash = blob.get_base().map(|base| base.hash);
        if let Some(base_hash) = base_hash.filter(|hash| !bases.contains_key(hash)) {
            let source: Arc<dyn ChunkSource> =
                match self.open_payload(base_hash, dependents, objects, bases)? {
                    Content::Canonical(reader) => reader,
                    Content::Encoded(decoder) => Arc::new(CanonicalSource(decoder)),
                };
            bases.insert(base_hash, Base::open(base_hash, source)?);
        }
        let reference = match blob.get_reference() {
            Some(link) => Some(match self.open_payload(link.hash, dependents, objects, bases)? {
                Content::Canonical(reader) => Reference::from_canonical(link.hash, reader)?,
                Content::Encoded(decoder) => Reference::from_decoder(link.hash, decoder),
            }),
            None => None,
        };
        let base = base_hash.map(|hash| bases[&hash].clone());
        Ok(Content::Encoded(Arc::new(Decoder::with_reference(reader, container, base, reference)?)))
    }

    /// Opens the blob, after checking that an encoded one decodes to its payload. Its stored hash does
    /// not prove that, if the node has encoded it against a damaged file. It takes its base and its links from
    /// `objects`, as far as that has them. It blocks.
    pub fn open_verified_reader(&self, objects: &ObjectSources) -> Result<BlobReader> {
        let payload = self.blob.get_payload();
        if let Content::Encoded(decoder) =
            self.open_payload(payload.hash, &[], objects, &mut HashMap::new())?
        {
            let core_count = std::thread::available_parallelism().map_or(1, usize::from);
            let thread_count = core_count.div_ceil(CORES_PER_DECODING_THREAD);
            let decoded = decoder.verify_payload(None, thread_count)?.payload;
            ensure!(decoded == payload, "it decodes to the payload {}", decoded.hash);
        }
        Ok(self.files[&payload.hash].open_reader()?)
    }
}
