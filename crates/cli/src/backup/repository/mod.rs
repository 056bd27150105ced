//! The objects at a backup's location. All but the manifest are immutable.
//!
//! A manifest is committed only in the place of the one that its run has read, and names only that
//! one's objects and those of its own generation. So an object of a committed generation that its
//! manifest does not name is never needed again, however late a paused run deletes it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File, Permissions},
    io::{self, Write},
    ops::Range,
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt};
use mergemesh_crdt::Record;
use mergemesh_store::BlobReader;
use mergemesh_tensor::chunk::{ChunkSource, combine_chunk_hashes, hash_chunk};
use mergemesh_types::{CHUNK_SIZE, Hash, StoredBlob, count_chunks};
use object_store::{
    ObjectStore, ObjectStoreExt, PutMode, UpdateVersion, buffered::BufWriter,
    local::LocalFileSystem, path::Path,
};
use tokio::io::AsyncWriteExt;

use super::{
    manifest::{BlobObject, Manifest, ObjectName, resembles_manifest},
    s3,
};

const MANIFEST_NAME: &str = "manifest";
const STAGED_MANIFEST_PREFIX: &str = "manifest.staged-";
const OBJECTS: &str = "objects";
const RECORD_COPIES: &str = "record-copies";
const MANIFEST_COPIES: &str = "manifest-copies";
const SEGMENT_RECORD_COUNT: usize = 16_384;
/// Bounds the memory of a request, and what a retry repeats.
const PART_SIZE: u64 = 32 * CHUNK_SIZE as u64;
/// S3 allows 10,000 parts for each object.
const MAX_PART_COUNT: u64 = 9_000;

#[derive(Clone)]
pub struct Repository {
    pub(super) store: Arc<dyn ObjectStore>,
    directory: Option<PathBuf>,
    /// Counts the chunks that were read or written.
    pub(super) chunk_count: Arc<AtomicU64>,
}

/// The size of each object, by name.
pub type Listing = BTreeMap<ObjectName, u64>;

/// The state of a location at one time.
pub struct Snapshot {
    /// `None` if neither `manifest` nor a copy is intact.
    pub manifest: Option<Manifest>,
    /// Whether `manifest` was committed, and is now missing or corrupt.
    pub is_damaged: bool,
    /// The generation of the next manifest.
    pub next_generation: u64,
    pub listing: Listing,
    /// The hash of the bytes of `manifest`, if that exists.
    version: Option<Hash>,
}

/// The records of a manifest.
#[derive(Default)]
pub struct StoredRecords {
    pub records: Vec<Record>,
    /// The segments of which both copies are intact.
    complete_segments: Vec<ObjectName>,
    /// The segments of which no copy is intact.
    pub lost_segments: Vec<ObjectName>,
}

/// A failure to read a node's file, in contrast to one of the location.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct SourceError(#[from] pub io::Error);

fn get_path(prefix: &str, name: &ObjectName) -> Path {
    format!("{prefix}/{name}").into()
}

fn ignore_missing_object<T>(result: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        result => result.map(Some),
    }
}

fn delete_files(directory: &std::path::Path, is_selected: impl Fn(&str) -> bool) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if is_selected(&entry.file_name().to_string_lossy())
            && let Err(error) = fs::remove_file(entry.path())
            && error.kind() != io::ErrorKind::NotFound
        {
            return Err(error);
        }
    }
    Ok(())
}

fn describe_unreadable_object(path: &Path) -> String {
    format!("cannot read {path} of the backup; if it stays unreadable, delete that object")
}

/// Returns whether `location` starts with a URL's scheme. A path library removes one of its slashes.
fn has_scheme(location: &str) -> bool {
    location.split_once(':').is_some_and(|(scheme, rest)| {
        scheme.eq_ignore_ascii_case("s3") || !scheme.contains('/') && rest.starts_with('/')
    }) || location.contains("://")
}

impl Repository {
    pub async fn open(location: &str, should_create: bool) -> Result<Self> {
        if let Some(address) = location.strip_prefix("s3://") {
            return Ok(Self::for_store(s3::open_bucket(address, MANIFEST_NAME).await?, None));
        }
        ensure!(
            !has_scheme(location),
            "{location} is neither a directory nor a URL of the form s3://BUCKET/PREFIX"
        );
        if should_create {
            let result = fs::DirBuilder::new().recursive(true).mode(0o700).create(location);
            result.with_context(|| format!("cannot create the directory {location}"))?;
        }
        let store = LocalFileSystem::new_with_prefix(location)?.with_fsync(true);
        Ok(Self::for_store(Arc::new(store), Some(location.into())))
    }

    fn for_store(store: Arc<dyn ObjectStore>, directory: Option<PathBuf>) -> Self {
        Self { store, directory, chunk_count: Arc::default() }
    }

    /// Returns the content and the version of an object, unless it is missing.
    pub(super) async fn read_object(
        &self,
        path: &Path,
    ) -> Result<Option<(Vec<u8>, UpdateVersion)>> {
        let read_content = async {
            let result = self.store.get(path).await?;
            let version = UpdateVersion { e_tag: result.meta.e_tag.clone(), version: None };
            Ok((result.bytes().await?.into(), version))
        };
        ignore_missing_object(read_content.await).with_context(|| format!("cannot read {path}"))
    }

    /// Returns `None` if the object is missing or does not match its name.
    async fn read_named_object(&self, prefix: &str, name: &ObjectName) -> Result<Option<Vec<u8>>> {
        let path = get_path(prefix, name);
        let object =
            self.read_object(&path).await.with_context(|| describe_unreadable_object(&path))?;
        Ok(object.map(|(bytes, _)| bytes).filter(|bytes| Hash::hash_bytes(bytes) == name.hash))
    }

    async fn write_named_object(
        &self,
        prefix: &str,
        name: &ObjectName,
        bytes: &[u8],
    ) -> Result<()> {
        let path = get_path(prefix, name);
        self.store.put(&path, bytes.to_vec().into()).await?;
        let is_intact = self.read_named_object(prefix, name).await?.is_some();
        ensure!(is_intact, "{path} does not read back as it was written");
        Ok(())
    }

    async fn list_objects(&self, prefix: &str) -> Result<Listing> {
        let objects: Vec<_> = self.store.list(Some(&prefix.into())).try_collect().await?;
        let entries = objects.iter().filter_map(|object| {
            let name = ObjectName::parse_name(object.location.filename()?)?;
            (object.location == get_path(prefix, &name)).then_some((name, object.size))
        });
        Ok(entries.collect())
    }

    async fn read_manifest_copy(&self, copies: &Listing) -> Result<Option<Manifest>> {
        for name in copies.keys().rev() {
            if let Some(bytes) = self.read_named_object(MANIFEST_COPIES, name).await? {
                return Manifest::decode(&bytes);
            }
        }
        Ok(None)
    }

    pub async fn read_snapshot(&self) -> Result<Snapshot> {
        let bytes = self.read_object(&MANIFEST_NAME.into()).await?.map(|(bytes, _)| bytes);
        let listing = self.list_objects(OBJECTS).await?;
        let max_generation = listing.keys().next_back().map_or(0, |name| name.generation);
        let (manifest, is_damaged, next_generation) =
            if let Some(manifest) = bytes.as_deref().map(Manifest::decode).transpose()?.flatten() {
                let next_generation = manifest.generation + 1;
                (Some(manifest), false, next_generation)
            } else {
                let copies = self.list_objects(MANIFEST_COPIES).await?;
                ensure!(
                    !copies.is_empty() || bytes.as_deref().is_none_or(resembles_manifest),
                    "the location has a file `manifest` that is not a backup's; use a new location"
                );
                let is_damaged = bytes.is_some() || !copies.is_empty();
                // The lost manifest may be one generation later than its last copy.
                let lost_generation = copies.keys().next_back().map_or(0, |it| it.generation + 1);
                let last_generation = max_generation.max(lost_generation);
                // Without damage, the objects are those of an interrupted first backup.
                let next_generation = (last_generation + u64::from(is_damaged)).max(1);
                (self.read_manifest_copy(&copies).await?, is_damaged, next_generation)
            };
        let version = bytes.map(|bytes| Hash::hash_bytes(&bytes));
        Ok(Snapshot { manifest, is_damaged, next_generation, listing, version })
    }

    /// Returns the condition for replacing the manifest, unless that has changed since `snapshot`.
    async fn read_put_mode(&self, snapshot: &Snapshot) -> Result<Option<PutMode>> {
        let current = self.read_object(&MANIFEST_NAME.into()).await?;
        let is_unchanged = current.as_ref().map(|(it, _)| Hash::hash_bytes(it)) == snapshot.version;
        Ok(is_unchanged.then(|| current.map_or(PutMode::Create, |(_, it)| PutMode::Update(it))))
    }

    /// Returns whether another run has committed a manifest since `snapshot`.
    pub async fn is_outdated(&self, snapshot: &Snapshot) -> Result<bool> {
        Ok(self.read_put_mode(snapshot).await?.is_none())
    }

    /// A directory has no conditional write, and a paused run would keep a lock. So a run stages its manifest,
    /// deletes the staged ones of all others, and only then compares and renames. Of two runs, one finds the
    /// other's file or its commit.
    fn stage_manifest(directory: &std::path::Path, bytes: &[u8]) -> io::Result<tempfile::TempPath> {
        // An interrupted run may have renamed an object without this fsync.
        File::open(directory.join(OBJECTS))?.sync_all()?;
        let mut builder = tempfile::Builder::new();
        builder
            .prefix(STAGED_MANIFEST_PREFIX)
            .rand_bytes(16)
            .permissions(Permissions::from_mode(0o666));
        let mut file = builder.tempfile_in(directory)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        let own_name = file.path().file_name().unwrap_or_default().to_string_lossy().into_owned();
        delete_files(directory, |name| {
            name.starts_with(STAGED_MANIFEST_PREFIX) && name != own_name
        })?;
        Ok(file.into_temp_path())
    }

    /// Replaces the manifest of `snapshot` atomically. It fails if another run has replaced that, or if
    /// an object is missing.
    pub async fn commit_manifest(&self, snapshot: &Snapshot, manifest: &Manifest) -> Result<()> {
        assert_eq!(manifest.generation, snapshot.next_generation);
        let inherited =
            BTreeSet::from_iter(snapshot.manifest.iter().flat_map(Manifest::iter_names));
        let listing = self.list_objects(OBJECTS).await?;
        for name in manifest.iter_names() {
            assert!(name.generation == manifest.generation || inherited.contains(&name));
            ensure!(listing.contains_key(&name), "{} has disappeared", get_path(OBJECTS, &name));
        }
        let (bytes, conflict) = (manifest.encode()?, "another run has committed first");
        let Some(directory) = &self.directory else {
            let mode = self.read_put_mode(snapshot).await?.context(conflict)?;
            self.store.put_opts(&MANIFEST_NAME.into(), bytes.into(), mode.into()).await?;
            return Ok(());
        };
        let staged_path = Self::stage_manifest(directory, &bytes)?;
        ensure!(!self.is_outdated(snapshot).await?, conflict);
        staged_path.persist(directory.join(MANIFEST_NAME))?;
        Ok(File::open(directory)?.sync_all()?)
    }

    /// Stores a copy of the committed `manifest`, and then deletes the objects that it has replaced.
    pub async fn finish_commit(&self, manifest: &Manifest) -> Result<()> {
        let (bytes, generation) = (manifest.encode()?, manifest.generation);
        let copy_name = ObjectName { generation, hash: Hash::hash_bytes(&bytes), writer_id: 0 };
        self.store.put(&get_path(MANIFEST_COPIES, &copy_name), bytes.into()).await?;
        let used_names = BTreeSet::from_iter(manifest.iter_names().chain([copy_name]));
        for prefix in [MANIFEST_COPIES, RECORD_COPIES, OBJECTS] {
            let mut names = Vec::from_iter(self.list_objects(prefix).await?.into_keys());
            names.retain(|name| manifest.may_delete_object(name) && !used_names.contains(name));
            for name in names {
                ignore_missing_object(self.store.delete(&get_path(prefix, &name)).await)?;
            }
            self.delete_staged_files(prefix, manifest)?;
        }
        Ok(())
    }

    /// An interrupted write to a directory leaves `NAME#N`, which the library neither lists nor deletes.
    fn delete_staged_files(&self, prefix: &str, manifest: &Manifest) -> io::Result<()> {
        let Some(directory) = &self.directory else { return Ok(()) };
        delete_files(&directory.join(prefix), |file_name| {
            let name = file_name.split_once('#').and_then(|(it, _)| ObjectName::parse_name(it));
            name.is_some_and(|name| manifest.may_delete_object(&name))
        })
    }

    pub async fn read_records(&self, manifest: &Manifest) -> Result<StoredRecords> {
        let mut stored = StoredRecords::default();
        for name in &manifest.record_segments {
            let copies = futures::stream::iter([OBJECTS, RECORD_COPIES])
                .then(|prefix| self.read_named_object(prefix, name))
                .collect::<Vec<_>>()
                .await;
            if copies.iter().all(|copy| matches!(copy, Ok(Some(_)))) {
                stored.complete_segments.push(*name);
            }
            if let Some(bytes) = copies.iter().flatten().flatten().next() {
                let encoded_records = postcard::from_bytes::<Vec<&[u8]>>(bytes)?;
                stored.records.extend(encoded_records.into_iter().map(Record::from_bytes));
            } else {
                // A read error is no evidence of a loss.
                copies.into_iter().try_for_each(|copy| copy.map(drop))?;
                stored.lost_segments.push(*name);
            }
        }
        Ok(stored)
    }

    /// Writes two copies of each segment of `records` that `previous` lacks, and returns the names of all.
    pub async fn write_records(
        &self,
        records: &[Record],
        previous: &StoredRecords,
        create_name: impl Fn(Hash) -> ObjectName,
    ) -> Result<Vec<ObjectName>> {
        let mut names = Vec::new();
        for segment in records.chunks(SEGMENT_RECORD_COUNT) {
            let bytes = postcard::to_stdvec(&Vec::from_iter(segment.iter().map(Record::as_bytes)))?;
            let hash = Hash::hash_bytes(&bytes);
            if let Some(name) = previous.complete_segments.iter().find(|name| name.hash == hash) {
                names.push(*name);
                continue;
            }
            for prefix in [OBJECTS, RECORD_COPIES] {
                self.write_named_object(prefix, &create_name(hash), &bytes).await?;
            }
            names.push(create_name(hash));
        }
        Ok(names)
    }

    /// Gives each chunk and its hash to `visit_chunk`, and returns whether they are valid. They are not
    /// if the object is missing or corrupt. An error is no evidence of either.
    pub async fn read_blob(
        &self,
        BlobObject { blob: StoredBlob { hash, size, .. }, name }: BlobObject,
        mut visit_chunk: impl FnMut(u32, &[u8], &Hash) -> io::Result<()>,
    ) -> Result<bool> {
        let (path, mut chunk_hashes) = (get_path(OBJECTS, &name), Vec::new());
        for start in (0..size).step_by(PART_SIZE as usize) {
            let end = size.min(start + PART_SIZE);
            let part = match ignore_missing_object(self.store.get_range(&path, start..end).await) {
                Ok(Some(part)) if part.len() as u64 == end - start => part,
                Ok(_) => return Ok(false),
                // A range after the end of a truncated object is an error.
                Err(_) if self.store.head(&path).await.is_ok_and(|it| it.size < size) => {
                    return Ok(false);
                }
                Err(error) => return Err(error).context(describe_unreadable_object(&path)),
            };
            for chunk in part.chunks(CHUNK_SIZE) {
                let index = chunk_hashes.len() as u32;
                let chunk_hash = hash_chunk(size, index, chunk);
                visit_chunk(index, chunk, &chunk_hash)?;
                chunk_hashes.push(chunk_hash);
                self.chunk_count.fetch_add(1, Relaxed);
            }
        }
        Ok(combine_chunk_hashes(&chunk_hashes) == hash)
    }

    /// Returns bytes of the object without verifying them.
    pub async fn read_range(&self, object: BlobObject, range: Range<u64>) -> Result<Vec<u8>> {
        let (path, size) = (get_path(OBJECTS, &object.name), range.end - range.start);
        let bytes = self.store.get_range(&path, range).await?;
        ensure!(bytes.len() as u64 == size, "{path} of the backup is truncated");
        self.chunk_count.fetch_add(1, Relaxed);
        Ok(bytes.into())
    }

    /// Returns whether the object is intact.
    pub async fn verify_blob(&self, object: BlobObject) -> Result<bool> {
        self.read_blob(object, |_, _, _| Ok(())).await
    }

    /// Returns `None` if the object is missing or corrupt.
    pub async fn read_small_blob(&self, object: BlobObject) -> Result<Option<Vec<u8>>> {
        self.read_named_object(OBJECTS, &object.name).await
    }

    /// Writes the object atomically, and reads it back. A failure of `reader` is a [`SourceError`].
    pub async fn write_blob(&self, reader: &BlobReader, name: ObjectName) -> Result<BlobObject> {
        let (blob, mut buffer) = (reader.get_blob(), Vec::new());
        let part_size = PART_SIZE.max(blob.size.div_ceil(MAX_PART_COUNT)) as usize;
        let path = get_path(OBJECTS, &name);
        let mut writer = BufWriter::with_capacity(self.store.clone(), path.clone(), part_size);
        for index in 0..count_chunks(blob.size) {
            let write_chunk = async {
                let chunk = reader.read_chunk(index, &mut buffer).map_err(SourceError)?;
                anyhow::Ok(writer.write_all(chunk).await?)
            };
            if let Err(error) = write_chunk.await {
                let _ = writer.abort().await;
                return Err(error);
            }
            self.chunk_count.fetch_add(1, Relaxed);
        }
        writer.shutdown().await?;
        let object = BlobObject { blob, name };
        ensure!(self.verify_blob(object).await?, "{path} does not read back as it was written");
        Ok(object)
    }
}

#[cfg(test)]
mod tests;
