//! Takes a blob's unchanged chunks from the file that it overwrites, or from an earlier blob.

use std::io;

use mergemesh_tensor::ChunkSink;
use mergemesh_types::Hash;

use super::{BlobReader, BlobWriter, Content, append_chunk, read_chunk_hash};

impl BlobWriter {
    /// Makes chunk `index` the one with `chunk_hash`, or fails if neither this file nor `source`
    /// has it. The bytes are not verified here, since every read verifies them.
    pub fn reuse_chunk(
        &self,
        source: &BlobReader,
        index: u32,
        chunk_hash: &Hash,
    ) -> io::Result<()> {
        if read_chunk_hash(&self.file, self.blob_size, index).is_ok_and(|hash| hash == *chunk_hash)
        {
            return Ok(());
        }
        let has_chunk = source.load_chunk_hashes()?.get(index as usize) == Some(chunk_hash);
        let (Content::File(file), true) = (&source.content, has_chunk) else {
            return Err(io::ErrorKind::NotFound.into());
        };
        // `copy_file_range` would share the blocks on a file system with reflinks. Overwriting this
        // file then needs free space, and a full disk overwrites it to serve a retraction.
        let mut bytes = Vec::new();
        append_chunk(file, self.blob_size, index, &mut bytes)?;
        self.write_chunk(index, &bytes, chunk_hash)
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_tensor::chunk::hash_chunk;
    use mergemesh_types::CHUNK_SIZE;

    use super::*;

    #[test]
    fn copies_a_chunk_only_if_the_source_has_its_hash_and_the_file_does_not() {
        let directory = tempfile::tempdir().unwrap();
        let bytes: Vec<u8> = (0..CHUNK_SIZE + 1000).map(|offset| (offset % 251) as u8).collect();
        let (size, blob_hash) = (bytes.len() as u64, Hash::hash_bytes(&bytes));
        let create_writer =
            |name| BlobWriter::create(&directory.path().join(name), size).unwrap().0;
        let (source, writer, mut hashes) = (create_writer("old"), create_writer("new"), Vec::new());
        for (index, chunk) in (0..).zip(bytes.chunks(CHUNK_SIZE)) {
            hashes.push(hash_chunk(size, index, chunk));
            source.write_chunk(index, chunk, &hashes[index as usize]).unwrap();
        }
        let source_file = source.file.try_clone().unwrap();
        let source = source.into_reader(blob_hash).unwrap();
        assert!(writer.reuse_chunk(&source, 0, &hashes[1]).is_err());
        for _ in 0..2 {
            (0..)
                .zip(&hashes)
                .for_each(|(index, hash)| writer.reuse_chunk(&source, index, hash).unwrap());
            source_file.set_len(0).unwrap();
        }
        writer.into_reader(blob_hash).unwrap().verify().unwrap();
    }
}
