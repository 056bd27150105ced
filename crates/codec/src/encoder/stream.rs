//! Encodes a payload while it arrives, on the caller's thread.

use std::{
    io::{self, Write},
    sync::Arc,
};

use mergemesh_tensor::Layout;
use mergemesh_types::Hash;

use super::{Batch, EncodeOptions, Planner};
use crate::{container::ContainerWriter, frame::FrameEncoder};

/// Takes the writes of [`mergemesh_tensor::Ingest::consume_bytes`]: tensors in any order, each from its first
/// byte to its last. It holds at most one frame.
pub struct StreamEncoder<W> {
    planner: Planner,
    writer: ContainerWriter<W>,
    encoder: FrameEncoder,
    /// The bytes so far of an incomplete frame.
    pending: Vec<u8>,
    /// The offset at which an incomplete tensor continues.
    next_offset: Option<u64>,
    remaining_size: u64,
}

impl<W: Write> StreamEncoder<W> {
    /// Writes the header of a payload with `layout`.
    pub fn new(layout: Arc<Layout>, options: &EncodeOptions, output: W) -> io::Result<Self> {
        let remaining_size = layout.get_size() - layout.get_header().len() as u64;
        let planner = Planner::new(layout, options);
        Ok(Self {
            writer: ContainerWriter::new(&planner.header, output)?,
            planner,
            encoder: FrameEncoder::new(options.simd_level, options.codec),
            pending: Vec::new(),
            next_offset: None,
            remaining_size,
        })
    }

    pub fn get_output(&mut self) -> &mut W {
        self.writer.get_output()
    }

    /// Encodes `bytes`, which are those of the canonical form from `offset` on.
    pub fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let layout = self.planner.header.layout.clone();
        for (tensor_index, overlap) in layout.find_overlaps(offset..offset + bytes.len() as u64) {
            let range = &layout.get_tensors()[tensor_index].range;
            let expected_offset = self.next_offset.unwrap_or(range.start);
            if overlap.start != expected_offset {
                let message = format!("a write at offset {offset} skips offset {expected_offset}");
                return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
            }
            let piece = &bytes[(overlap.start - offset) as usize..(overlap.end - offset) as usize];
            self.write_piece(tensor_index, overlap.start - range.start, piece)?;
            self.next_offset = (overlap.end < range.end).then_some(overlap.end);
            self.remaining_size = self.remaining_size.wrapping_sub(piece.len() as u64);
        }
        Ok(())
    }

    /// `piece` starts `offset` bytes into the tensor.
    fn write_piece(
        &mut self,
        tensor_index: usize,
        offset: u64,
        mut piece: &[u8],
    ) -> io::Result<()> {
        let grid = self.planner.create_grid(tensor_index);
        let element_size = self.planner.get_tensor(tensor_index).dtype.get_size() as u64;
        let mut batch = Batch::for_elements(tensor_index, grid);
        let context = self.planner.create_context(tensor_index);
        let mut frame_index = grid.find_frame(offset / element_size);
        while !piece.is_empty() {
            let frame = self.planner.create_frame(tensor_index, grid.get_elements(frame_index));
            let Some(mut bytes) = piece.split_off(..frame.get_size() - self.pending.len()) else {
                self.pending.extend_from_slice(piece);
                break;
            };
            if !self.pending.is_empty() {
                self.pending.extend_from_slice(bytes);
                bytes = &self.pending;
            }
            batch.add_frame((&mut self.encoder, context), &frame, bytes)?;
            self.pending.clear();
            frame_index += 1;
        }
        batch.write_to(&mut self.writer)
    }

    /// Writes the index and the trailer, and returns the output.
    pub fn finish(self, claimed_hash: impl Into<Option<Hash>>) -> io::Result<W> {
        if self.remaining_size != 0 {
            let message = "the writes did not cover each tensor of the payload once";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        self.writer.finish(claimed_hash.into())
    }
}
