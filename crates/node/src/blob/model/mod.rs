//! Where the bytes of a model are. Each chunk is a block in memory, or else in the model's file.
//!
//! The next version shares the unchanged blocks of the served one. While memory is short, its other
//! blocks are patches against the served ones, which are expanded once it is published. So a version
//! is readable as a whole at any time, and a merge that fails has changed nothing.

mod block;
mod buffers;
mod memory;
#[cfg(test)]
mod tests;
mod writer;

use std::{io, sync::Arc};

use mergemesh_merge::map_in_parallel;
use mergemesh_store::{BlobReader, verify_chunk};
use mergemesh_tensor::{ChunkSource, Layout, chunk::fill_chunk};
use mergemesh_types::{BlobRef, Hash, count_chunks};
use parking_lot::Mutex;

use self::block::{Block, Expansion};
pub(crate) use self::{
    memory::{MemoryClaim, ModelMemory},
    writer::{ModelTarget, ModelWriter},
};

/// A complete model. [`ChunkSource::read_chunk`] verifies each chunk against the model's hash.
pub(crate) struct Model {
    blob: BlobRef,
    chunk_hashes: Vec<Hash>,
    /// `None` for a chunk that is in `file`, or that was released.
    blocks: Vec<Mutex<Option<Arc<Block>>>>,
    file: Mutex<Option<Arc<BlobReader>>>,
    /// `None` if no block was written as a patch.
    patch_layout: Option<Layout>,
}

impl Model {
    pub fn for_file(file: BlobReader) -> io::Result<Self> {
        Ok(Self {
            blob: file.get_blob().get_payload(),
            chunk_hashes: file.load_chunk_hashes()?.to_vec(),
            blocks: Vec::new(),
            file: Mutex::new(Some(Arc::new(file))),
            patch_layout: None,
        })
    }

    pub fn get_blob(&self) -> BlobRef {
        self.blob
    }

    pub fn get_chunk_hashes(&self) -> &[Hash] {
        &self.chunk_hashes
    }

    fn get_block(&self, index: u32) -> Option<Arc<Block>> {
        self.blocks.get(index as usize)?.lock().clone()
    }

    pub fn has_blocks(&self) -> bool {
        self.blocks.iter().any(|block| block.lock().is_some())
    }

    /// The file lacks the chunks that are blocks.
    pub fn get_file(&self) -> io::Result<Arc<BlobReader>> {
        let describe_absence = || io::Error::other(format!("model {} has no file", self.blob.hash));
        self.file.lock().clone().ok_or_else(describe_absence)
    }

    pub fn has_file(&self) -> bool {
        self.file.lock().is_some()
    }

    /// Reads from now on use `file`, which has every chunk.
    pub fn move_to_file(&self, file: BlobReader) {
        let _old_file = self.file.lock().replace(Arc::new(file));
        self.release_blocks();
    }

    /// Reads of their chunks then fail, unless the file has them.
    pub fn release_blocks(&self) {
        for block in &self.blocks {
            let _block = block.lock().take();
        }
    }

    /// Calls `visit` with the unverified bytes of chunk `index`. Those of the file are read into `buffer`.
    pub fn visit_unverified_chunk<T>(
        &self,
        index: u32,
        buffer: &mut Vec<u8>,
        visit: impl FnOnce(&[u8]) -> io::Result<T>,
    ) -> io::Result<T> {
        match self.get_block(index) {
            Some(block) => block.visit_bytes(visit),
            None => visit(fill_chunk(&*self.get_file()?, index, buffer)?),
        }
    }

    /// Reads every chunk, those of the file from the disk, and fails at the first that is corrupt.
    pub fn verify_chunks(&self) -> io::Result<()> {
        if let Ok(file) = self.get_file() {
            file.evict_cached_pages();
        }
        let mut buffer = Vec::new();
        (0..count_chunks(self.blob.size))
            .try_for_each(|index| self.read_chunk(index, &mut buffer).map(drop))
    }

    /// Returns false if `memory` had no room for some block. It must be the newest published version
    /// of its pool, and the caller must hold [`MemoryClaim::expansion_lock`].
    pub fn expand_patches(&self, memory: &ModelMemory, thread_count: usize) -> io::Result<bool> {
        let Some(layout) = &self.patch_layout else { return Ok(true) };
        let (patches, max_excess_count) = (Default::default(), 2 * thread_count as isize + 2);
        let expansion = Expansion { pool: &memory.buffers, layout, patches, max_excess_count };
        let expand_block = |(): &mut (), index: usize| {
            let block = self.get_block(index as u32);
            block.map_or(Ok(true), |block| block.expand_patch(index as u32, &expansion))
        };
        let results = map_in_parallel(thread_count, self.blocks.len(), || (), expand_block)?;
        Ok(results.into_iter().all(|is_expanded| is_expanded))
    }
}

impl ChunkSource for Model {
    fn get_size(&self) -> u64 {
        self.blob.size
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        match self.get_block(index) {
            Some(block) => {
                block.visit_bytes(|bytes| {
                    bytes.clone_into(buffer);
                    Ok(())
                })?;
                verify_chunk(self.blob, index, buffer, &self.chunk_hashes[index as usize])?;
            }
            None => _ = self.get_file()?.read_chunk(index, buffer)?,
        }
        Ok(buffer)
    }
}
