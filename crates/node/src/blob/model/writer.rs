//! Collects the chunks of the next version, in the cheapest form that has room.

use std::{
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

use mergemesh_codec::{MIN_PATCH_SIZE, compute_patch_checksum};
use mergemesh_store::BlobWriter;
use mergemesh_tensor::{
    ChunkSink, Layout,
    chunk::{combine_chunk_hashes, hash_chunk},
};
use mergemesh_types::{BlobRef, CHUNK_SIZE, Hash, count_chunks, get_chunk_range};
use parking_lot::Mutex;

use super::{
    MemoryClaim, Model,
    block::{Block, Scratch, use_scratch},
    buffers::{Extent, PatchAllocator},
};
use crate::blob::ModelFile;

type CreateFile<'a> = dyn Fn() -> io::Result<(BlobWriter, ModelFile)> + Sync + 'a;

pub(crate) enum ModelTarget<'a> {
    /// It creates a file only for the chunks that find no room.
    Memory(&'a MemoryClaim, &'a CreateFile<'a>),
    File(BlobWriter, ModelFile),
}

/// Takes chunks in any order, from any thread, and more than once. It changes no other model.
pub(crate) struct ModelWriter<'a> {
    layout: &'a Layout,
    /// The served model, which stays the newest published one while this exists.
    reference: Option<&'a Model>,
    memory: Option<(&'a MemoryClaim, &'a CreateFile<'a>)>,
    file: OnceLock<io::Result<(BlobWriter, ModelFile)>>,
    /// The hash of each chunk, and its block unless it is in the file.
    chunks: Vec<Mutex<(Hash, Option<Arc<Block>>)>>,
    patches: PatchAllocator,
    has_patches: AtomicBool,
}

impl<'a> ModelWriter<'a> {
    pub fn new(layout: &'a Layout, reference: Option<&'a Model>, target: ModelTarget<'a>) -> Self {
        let (memory, file) = match target {
            ModelTarget::Memory(claim, create_file) => {
                (Some((claim, create_file)), OnceLock::new())
            }
            ModelTarget::File(writer, file) => (None, Ok((writer, file)).into()),
        };
        let chunks = (0..count_chunks(layout.get_size())).map(|_| Mutex::default()).collect();
        let (patches, has_patches) = Default::default();
        Self { layout, reference, memory, file, chunks, patches, has_patches }
    }

    fn open_file(&self) -> io::Result<&BlobWriter> {
        let create_file = || self.memory.expect("a writer has memory or a file").1();
        match self.file.get_or_init(create_file) {
            Ok((writer, _)) => Ok(writer),
            Err(error) => Err(io::Error::new(error.kind(), error.to_string())),
        }
    }

    fn set_chunk(&self, index: u32, hash: &Hash, block: Option<Arc<Block>>) {
        let _old = std::mem::replace(&mut *self.chunks[index as usize].lock(), (*hash, block));
    }

    fn get_reference_block(&self, index: u32) -> Option<Arc<Block>> {
        self.memory.and(self.reference)?.get_block(index)
    }

    /// Returns the reference if its chunk `index` has `hash`.
    fn find_equal_reference(&self, index: u32, hash: &Hash) -> Option<&Model> {
        self.reference.filter(|model| model.chunk_hashes.get(index as usize) == Some(hash))
    }

    fn find_equal_block(&self, index: u32, hash: &Hash) -> Option<Arc<Block>> {
        self.find_equal_reference(index, hash).and(self.get_reference_block(index))
    }

    /// Returns a buffer unless it would take the room for patches, which a download of the served
    /// version could then keep.
    fn allocate_spare_buffer(&self, size: usize) -> Option<Extent> {
        let (MemoryClaim { memory, expansion_lock, .. }, _) = self.memory?;
        drop(expansion_lock.lock());
        memory.buffers.allocate_buffer(size, memory.get_patch_count() as isize)
    }

    /// Returns `None` if memory has no room. `patch` leads from the reference to `bytes`.
    fn create_small_block(
        &self,
        index: u32,
        bytes: &[u8],
        patch: Option<&[u8]>,
    ) -> Option<Arc<Block>> {
        let pool = &self.memory?.0.memory.buffers;
        let create_patch_block = |reference: Arc<Block>| {
            let encode_patch = |Scratch { encoder, buffers: [patch, _], .. }: &mut Scratch| {
                let offset = get_chunk_range(self.layout.get_size(), index).start;
                patch.clear();
                let result = reference.visit_bytes(|old| {
                    encoder.write_patch(self.layout, offset, old, bytes, patch);
                    Ok(())
                });
                self.patches.store_patch(pool, result.map(|()| patch).ok()?, 0)
            };
            let patch = match patch {
                Some(patch) => self.patches.store_patch(pool, patch, 0)?,
                None if pool.get_free_count() == 0 => return None,
                None => use_scratch(encode_patch)?,
            };
            self.has_patches.store(true, Ordering::Relaxed);
            Some(Block::new(patch, Some(reference)))
        };
        let reference = self.get_reference_block(index).filter(|block| block.can_be_reference());
        (reference.and_then(create_patch_block))
            .or_else(|| Some(create_plain_block(pool.allocate_buffer(bytes.len(), 0)?, bytes)))
    }

    /// Without `block`, `bytes` go to the file.
    fn store_chunk(
        &self,
        (index, hash): (u32, &Hash),
        bytes: &[u8],
        block: Option<Arc<Block>>,
    ) -> io::Result<()> {
        if block.is_none() {
            self.open_file()?.write_chunk(index, bytes, hash)?;
        }
        self.set_chunk(index, hash, block);
        Ok(())
    }

    /// Makes chunk `index` the result of `patch` on the reference, which is taken to have `hash`, and
    /// returns its checksum. The inner error means that `patch` does not apply, and changes nothing.
    pub fn apply_patch(
        &self,
        (index, hash): (u32, &Hash),
        patch: &[u8],
    ) -> io::Result<io::Result<u64>> {
        let Some(reference) = self.reference else {
            return Ok(Err(io::Error::other("the patch needs a model that this node lacks")));
        };
        let result = use_scratch(|Scratch { decoder, buffers: [old_buffer, bytes], .. }| {
            reference.visit_unverified_chunk(index, old_buffer, |old| {
                if patch.len() == MIN_PATCH_SIZE
                    && let Some(block) = self.find_equal_block(index, hash)
                    && let checksum = compute_patch_checksum(old)
                    && patch == checksum.to_le_bytes()
                {
                    return Ok((checksum, self.store_chunk((index, hash), old, Some(block))));
                } else if let Some(mut buffer) = self.allocate_spare_buffer(old.len()) {
                    let checksum = decoder.write_target(patch, old, &mut buffer)?;
                    self.set_chunk(index, hash, Some(Block::new(buffer, None)));
                    return Ok((checksum, Ok(())));
                }
                bytes.resize(old.len(), 0);
                let checksum = decoder.write_target(patch, old, bytes)?;
                let block = self.create_small_block(index, bytes, Some(patch));
                Ok((checksum, self.store_chunk((index, hash), bytes, block)))
            })
        });
        match result {
            Ok((checksum, write_result)) => write_result.map(|()| Ok(checksum)),
            Err(mismatch) => Ok(Err(mismatch)),
        }
    }

    /// Takes chunk `index` from the reference, or fails if it has another hash than `hash`. The bytes
    /// are not verified here, since every read verifies them.
    pub fn reuse_chunk(&self, index: u32, hash: &Hash) -> io::Result<()> {
        if self.memory.is_none() && self.open_file()?.has_chunk(index, hash) {
            self.set_chunk(index, hash, None);
            return Ok(());
        }
        let reference = self.find_equal_reference(index, hash).ok_or(io::ErrorKind::NotFound)?;
        // `copy_file_range` would share the blocks on a file system with reflinks. Overwriting this
        // file then needs free space, and a full disk overwrites it to serve a retraction.
        let write_bytes = |bytes: &[u8]| self.write_chunk(index, bytes, hash);
        reference.visit_unverified_chunk(index, &mut Vec::new(), write_bytes)
    }

    /// Applies `edit` to the complete model, and returns its new hash. The chunk hashes are rewritten
    /// too, so that the node's own verification passes; see [`mergemesh_types::defects`].
    pub fn inject_wrong_bytes(&self, edit: impl FnOnce(&mut [u8])) -> io::Result<Hash> {
        let mut bytes = Vec::new();
        for (index, chunk) in (0..).zip(&self.chunks) {
            match &chunk.lock().1 {
                Some(block) => {
                    block.visit_bytes(|chunk| io::Write::write_all(&mut bytes, chunk))?
                }
                None => self.open_file()?.append_unverified_chunk(index, &mut bytes)?,
            }
        }
        edit(&mut bytes);
        for (index, chunk) in (0..).zip(bytes.chunks(CHUNK_SIZE)) {
            self.write_chunk(index, chunk, &hash_chunk(self.layout.get_size(), index, chunk))?;
        }
        Ok(Hash::hash_bytes(&bytes))
    }

    /// Fails unless the hashes of the written chunks combine into `model_hash`.
    pub fn finish_model(self, model_hash: Hash) -> io::Result<(Model, ModelFile)> {
        let split_chunk = |(hash, block)| (hash, Mutex::new(block));
        let (chunk_hashes, blocks): (Vec<_>, _) =
            self.chunks.into_iter().map(Mutex::into_inner).map(split_chunk).unzip();
        if combine_chunk_hashes(&chunk_hashes) != model_hash {
            return Err(io::Error::other(format!("the written chunks are not model {model_hash}")));
        }
        let (writer, model_file) = self.file.into_inner().transpose()?.unzip();
        let file = writer.map(|it| it.into_partial_reader(model_hash, chunk_hashes.clone()));
        let model = Model {
            blob: BlobRef { hash: model_hash, size: self.layout.get_size() },
            chunk_hashes,
            blocks,
            file: Mutex::new(file.map(Arc::new)),
            patch_layout: self.has_patches.into_inner().then(|| self.layout.clone()),
        };
        Ok((model, model_file.unwrap_or_default()))
    }
}

fn create_plain_block(mut buffer: Extent, bytes: &[u8]) -> Arc<Block> {
    buffer.copy_from_slice(bytes);
    Block::new(buffer, None)
}

impl ChunkSink for ModelWriter<'_> {
    fn write_chunk(&self, index: u32, bytes: &[u8], hash: &Hash) -> io::Result<()> {
        let block = (self.find_equal_block(index, hash))
            .or_else(|| Some(create_plain_block(self.allocate_spare_buffer(bytes.len())?, bytes)))
            .or_else(|| self.create_small_block(index, bytes, None));
        self.store_chunk((index, hash), bytes, block)
    }
}
