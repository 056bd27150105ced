//! Encodes a chained payload again, against the base alone.

use std::{
    io::{self, Write},
    sync::Arc,
};

use mergemesh_tensor::Layout;
use mergemesh_types::Hash;

use super::{CanonicalSource, Decoder, with_scratch};
use crate::{
    EncodeOptions, Factors, PayloadSource, container::Content, encode_payload, frame::Frame,
};

impl<D: std::ops::Deref<Target = Decoder> + Send + Sync> PayloadSource for CanonicalSource<D> {
    fn get_layout(&self) -> &Layout {
        self.0.get_layout()
    }

    fn get_rank(&self, tensor_index: usize) -> Option<usize> {
        match self.0.container.get_section(tensor_index)?.content {
            Content::Factors { rank, .. } => Some(rank as usize),
            Content::Elements { .. } => None,
        }
    }

    fn load_factors(&self, tensor_index: usize) -> io::Result<Arc<Factors>> {
        let section = self.0.container.get_section(tensor_index);
        let Some((section, Content::Factors { rank, scale })) = section.map(|s| (s, s.content))
        else {
            return Err(io::Error::other(format!("tensor {tensor_index} has no factors")));
        };
        let tensor = &self.0.get_layout().get_tensors()[tensor_index];
        let mut values = vec![0f32; section.grid.element_count as usize];
        for frame_index in 0..section.grid.count_frames() {
            let elements = section.grid.get_elements(frame_index);
            let output = &mut values[elements.start as usize..elements.end as usize];
            let frame = Frame { tensor_index, dtype: tensor.dtype, elements, base: None };
            let (range, output) =
                (section.get_frame_range(frame_index), bytemuck::cast_slice_mut(output));
            with_scratch(|scratch, _| self.0.decode_frame(&frame, range, scratch, output))?;
        }
        let right = values.split_off(tensor.shape[0] as usize * rank as usize);
        Ok(Arc::new(Factors::new(values, &right, rank as usize, scale)))
    }
}

impl Decoder {
    /// Writes container 3 of this payload, whose hash is `payload_hash`, without a reference payload.
    /// The bytes depend on neither the chain, the CPU nor `thread_count`, which is 0 for all cores.
    pub fn rebase_payload(
        &self,
        payload_hash: Hash,
        thread_count: usize,
        output: impl Write,
    ) -> io::Result<()> {
        let options = EncodeOptions {
            base: self.base.as_ref().map(|base| base.with_verified_reads()),
            is_fleet_finalized: true,
            trim_density: self.container.get_header().trim_density,
            thread_count,
            simd_level: self.level,
            ..EncodeOptions::default()
        };
        encode_payload(&CanonicalSource(self), payload_hash, &options, output)
    }
}
