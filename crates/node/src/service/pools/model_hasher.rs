//! Computes the model hash that a version would have if its tensors were those of a base.

use std::io;

use mergemesh_codec::compute_chunk_hashes;
use mergemesh_merge::create_model_layout;
use mergemesh_tensor::{
    ChunkSource, Layout,
    chunk::{SuffixHashes, hash_chunk},
};
use mergemesh_types::{CHUNK_SIZE, Hash};

use crate::blob::FoldedModel;

/// Such models differ only by the set digest in their header, so one pass over the base serves all.
pub(super) struct ModelHasher {
    model_size: u64,
    /// The first chunks, which have the digest.
    prefix: Vec<u8>,
    digest_offset: usize,
    suffix: SuffixHashes,
}

impl ModelHasher {
    /// It blocks.
    pub fn new(base: &dyn ChunkSource, base_layout: &Layout) -> io::Result<Self> {
        let create_layout = |byte| create_model_layout(base_layout, &Hash([byte; 32]));
        let layout = create_layout(0).map_err(io::Error::other)?;
        let other = create_layout(u8::MAX).map_err(io::Error::other)?;
        let mut pairs = layout.get_header().iter().zip(other.get_header());
        let digest_offset =
            pairs.position(|(left, right)| left != right).expect("the header has the digest");
        let digest_end = digest_offset + Hash::default().to_string().len();
        let model = FoldedModel::with_layout(base, layout);
        let suffix =
            SuffixHashes::new(&compute_chunk_hashes(&model, 0)?, digest_end.div_ceil(CHUNK_SIZE));
        let (mut prefix, mut buffer) = (Vec::new(), Vec::new());
        for index in 0..suffix.get_prefix_length() as u32 {
            prefix.extend_from_slice(model.read_chunk(index, &mut buffer)?);
        }
        Ok(Self { model_size: model.get_size(), prefix, digest_offset, suffix })
    }

    pub fn compute_model_hash(&mut self, set_digest: &Hash) -> Hash {
        let text = set_digest.to_string();
        self.prefix[self.digest_offset..][..text.len()].copy_from_slice(text.as_bytes());
        let chunks = self.prefix.chunks(CHUNK_SIZE).zip(0..);
        let hashes = chunks.map(|(bytes, index)| hash_chunk(self.model_size, index, bytes));
        self.suffix.combine_with_prefix(&Vec::from_iter(hashes))
    }
}
