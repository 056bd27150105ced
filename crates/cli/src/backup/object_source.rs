//! Gives a decoder the chunks of a backup's object.

use std::{collections::HashMap, io};

use mergemesh_store::BlobReader;
use mergemesh_tensor::ChunkSource;
use mergemesh_types::{Hash, StoredBlob, get_chunk_range};
use tokio::runtime::Handle;

use super::{manifest::BlobObject, repository::Repository};

/// By payload hash.
pub type ObjectSources = HashMap<Hash, ObjectSource>;

/// It does not verify the object's chunks, so its reader must check the hash of what it decodes. Its reads
/// block, and must not run on a thread of the runtime.
pub struct ObjectSource {
    repository: Repository,
    object: BlobObject,
    runtime: Handle,
    /// The node's file of the same blob, whose intact chunks need no request.
    local_copy: Option<BlobReader>,
}

impl ObjectSource {
    pub fn new(repository: &Repository, object: BlobObject) -> Self {
        Self {
            repository: repository.clone(),
            object,
            runtime: Handle::current(),
            local_copy: None,
        }
    }

    pub fn get_blob(&self) -> StoredBlob {
        self.object.blob
    }

    pub fn with_local_copy(&self, local_copy: Option<BlobReader>) -> Self {
        let (repository, runtime) = (self.repository.clone(), self.runtime.clone());
        Self { repository, object: self.object, runtime, local_copy }
    }
}

impl ChunkSource for ObjectSource {
    fn get_size(&self) -> u64 {
        self.object.blob.size
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        let read_local_chunk =
            |reader: &BlobReader| Some(reader.read_chunk(index, buffer).ok()?.to_vec());
        *buffer = match self.local_copy.as_ref().and_then(read_local_chunk) {
            Some(chunk) => chunk,
            None => {
                let range = get_chunk_range(self.get_size(), index);
                let result = self.runtime.block_on(self.repository.read_range(self.object, range));
                result.map_err(|error| io::Error::other(format!("{error:#}")))?
            }
        };
        Ok(buffer)
    }
}
