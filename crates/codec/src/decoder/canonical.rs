//! The canonical bytes of an encoded payload.

use std::{io, sync::Arc};

use mergemesh_tensor::{ChunkSource, chunk::fill_chunk};

use super::Decoder;
use crate::ranges::read_canonical_range;

/// The canonical form that a decoder, or a reference to one, gives.
pub struct CanonicalSource<D = Arc<Decoder>>(pub D);

impl<D: std::ops::Deref<Target = Decoder> + Send + Sync> ChunkSource for CanonicalSource<D> {
    fn get_size(&self) -> u64 {
        self.0.get_layout().get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        fill_chunk(self, index, buffer)
    }

    /// The frames' checksums verify these bytes too.
    fn read_unverified(&self, offset: u64, target: &mut [u8]) -> io::Result<()> {
        read_canonical_range(self.0.get_layout(), offset, target, |tensor_index, start, output| {
            self.0.decode_elements(tensor_index, start, output)
        })
    }
}
