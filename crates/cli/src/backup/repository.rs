//! The objects of a backup. All but the manifest are immutable, and named by their hash.

use std::{collections::HashSet, env, fs, os::unix::fs::DirBuilderExt, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use mergemesh_crdt::Record;
use mergemesh_store::BlobReader;
use mergemesh_tensor::chunk::{ChunkSource, combine_chunk_hashes, hash_chunk};
use mergemesh_types::{CHUNK_SIZE, Hash, StoredBlob, count_chunks, get_chunk_range};
use object_store::{
    ObjectStore, ObjectStoreExt, aws::AmazonS3Builder, buffered::BufWriter, local::LocalFileSystem,
    path::Path, prefix::PrefixStore,
};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;

const HEADER: &[u8] = b"mergemesh backup, format 1\n";
const MANIFEST_NAME: &str = "manifest";
const OBJECT_PREFIX: &str = "objects";
const SEGMENT_RECORD_COUNT: usize = 16_384;
/// Bounds each request, which has a timeout.
const PART_SIZE: u64 = 32 * CHUNK_SIZE as u64;
/// S3 allows 10,000 parts for each object.
const MAX_PART_COUNT: u64 = 9_000;

#[derive(Default, Serialize, Deserialize)]
pub struct Manifest {
    pub created_at: String,
    pub key_fingerprints: Vec<String>,
    pub record_count: usize,
    pub record_segments: Vec<Hash>,
    pub blobs: Vec<StoredBlob>,
}

pub struct Repository {
    store: Arc<dyn ObjectStore>,
    directory: Option<PathBuf>,
}

fn get_object_path(hash: &Hash) -> Path {
    format!("{OBJECT_PREFIX}/{hash}").into()
}

impl Repository {
    pub fn open(location: &str, should_create: bool) -> Result<Self> {
        if let Some(rest) = location.strip_prefix("s3://") {
            // Without them, the library would ask the instance metadata service.
            for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] {
                ensure!(env::var(name).is_ok(), "{location} needs the environment variable {name}");
            }
            let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
            let store = AmazonS3Builder::from_env().with_bucket_name(bucket).build()?;
            return Ok(Self { store: Arc::new(PrefixStore::new(store, prefix)), directory: None });
        }
        ensure!(!location.contains("://"), "{location} is neither a directory nor an s3:// URL");
        if should_create {
            let result = fs::DirBuilder::new().recursive(true).mode(0o700).create(location);
            result.with_context(|| format!("cannot create the directory {location}"))?;
        }
        let store = LocalFileSystem::new_with_prefix(location)?.with_fsync(true);
        Ok(Self { store: Arc::new(store), directory: Some(location.into()) })
    }

    pub async fn read_manifest(&self) -> Result<Option<Manifest>> {
        let bytes = match self.store.get(&MANIFEST_NAME.into()).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            result => result?.bytes().await?,
        };
        let content = bytes.strip_prefix(HEADER).context("`manifest` is not of backup format 1")?;
        let checked =
            content.split_last_chunk().filter(|(it, sum)| Hash::hash_bytes(it).0 == **sum);
        Ok(Some(postcard::from_bytes(checked.context("`manifest` is corrupt")?.0)?))
    }

    /// Replaces the manifest atomically, and then deletes the objects that it does not name.
    pub async fn commit_manifest(&self, manifest: &Manifest) -> Result<()> {
        let body = postcard::to_stdvec(manifest)?;
        let bytes = [HEADER, &body, &Hash::hash_bytes(&body).0].concat();
        self.store.put(&MANIFEST_NAME.into(), bytes.into()).await?;
        let blob_hashes = manifest.blobs.iter().map(|blob| &blob.hash);
        let used_hashes: HashSet<_> = blob_hashes.chain(&manifest.record_segments).collect();
        for hash in self.list_objects().await?.iter().filter(|it| !used_hashes.contains(it)) {
            self.store.delete(&get_object_path(hash)).await?;
        }
        // An interrupted write leaves `HASH#N`, which the library neither lists nor deletes.
        if let Some(directory) = &self.directory {
            for entry in fs::read_dir(directory.join(OBJECT_PREFIX))? {
                let entry = entry?;
                let name = entry.file_name().to_string_lossy().into_owned();
                if name.split_once('#').is_some_and(|(hash, _)| hash.parse::<Hash>().is_ok()) {
                    fs::remove_file(entry.path())?;
                }
            }
        }
        Ok(())
    }

    pub async fn list_objects(&self) -> Result<HashSet<Hash>> {
        let objects: Vec<_> = self.store.list(Some(&OBJECT_PREFIX.into())).try_collect().await?;
        Ok(objects.iter().filter_map(|it| it.location.filename()?.parse().ok()).collect())
    }

    async fn read_segment(&self, hash: &Hash) -> Result<Vec<Record>> {
        let bytes = self.store.get(&get_object_path(hash)).await?.bytes().await?;
        ensure!(Hash::hash_bytes(&bytes) == *hash, "the backup's object {hash} is corrupt");
        Ok(postcard::from_bytes::<Vec<&[u8]>>(&bytes)?
            .into_iter()
            .map(Record::from_bytes)
            .collect())
    }

    pub async fn read_records(&self, manifest: &Manifest) -> Result<Vec<Record>> {
        let mut records = Vec::new();
        for hash in &manifest.record_segments {
            records.extend(self.read_segment(hash).await?);
        }
        Ok(records)
    }

    /// Writes the segments of `records` that `previous` lacks, and returns the hashes of all.
    pub async fn write_records(
        &self,
        records: &[Record],
        previous: &Manifest,
    ) -> Result<Vec<Hash>> {
        let mut hashes = Vec::new();
        for segment in records.chunks(SEGMENT_RECORD_COUNT) {
            let bytes = postcard::to_stdvec(&Vec::from_iter(segment.iter().map(Record::as_bytes)))?;
            let hash = Hash::hash_bytes(&bytes);
            if !previous.record_segments.contains(&hash) {
                self.store.put(&get_object_path(&hash), bytes.into()).await?;
                self.read_segment(&hash).await?;
            }
            hashes.push(hash);
        }
        Ok(hashes)
    }

    /// Gives each chunk and its hash to `visit_chunk`. They are valid only if this succeeds.
    pub async fn read_blob(
        &self,
        StoredBlob { hash, size, .. }: StoredBlob,
        mut visit_chunk: impl FnMut(u32, &[u8], &Hash) -> std::io::Result<()>,
    ) -> Result<()> {
        let (path, mut chunk_hashes) = (get_object_path(&hash), Vec::new());
        for start in (0..size).step_by(PART_SIZE as usize) {
            let part = self.store.get_range(&path, start..size.min(start + PART_SIZE)).await?;
            for chunk in part.chunks(CHUNK_SIZE) {
                let index = chunk_hashes.len() as u32;
                let range = get_chunk_range(size, index);
                let is_complete = chunk.len() as u64 == range.end - range.start;
                ensure!(is_complete, "the backup's object {hash} is truncated");
                let chunk_hash = hash_chunk(size, index, chunk);
                visit_chunk(index, chunk, &chunk_hash)?;
                chunk_hashes.push(chunk_hash);
            }
        }
        let is_intact = combine_chunk_hashes(&chunk_hashes) == hash;
        ensure!(is_intact, "the backup's object {hash} is corrupt");
        Ok(())
    }

    pub async fn verify_blob(&self, blob: StoredBlob) -> Result<()> {
        self.read_blob(blob, |_, _, _| Ok(())).await
    }

    /// Writes the object atomically, and reads it back.
    pub async fn write_blob(&self, reader: &BlobReader) -> Result<()> {
        let (blob, mut buffer) = (reader.get_blob(), Vec::new());
        let part_size = PART_SIZE.max(blob.size.div_ceil(MAX_PART_COUNT)) as usize;
        let path = get_object_path(&blob.hash);
        let mut writer = BufWriter::with_capacity(self.store.clone(), path, part_size);
        for index in 0..count_chunks(blob.size) {
            let write_chunk =
                async { writer.write_all(reader.read_chunk(index, &mut buffer)?).await };
            if let Err(error) = write_chunk.await {
                let _ = writer.abort().await;
                return Err(error.into());
            }
        }
        writer.shutdown().await?;
        self.verify_blob(blob).await
    }
}
