//! Reads ranges of elements, so that memory does not grow with a tensor's size.

use std::{io, ops::Range, sync::Arc};

use mergemesh_merge::AlignedBuffer;
use mergemesh_tensor::{CheckpointReader, FloatDtype, Tensor};

const BLOCK_ELEMENT_COUNT: u64 = 1 << 16;

/// Yields the bytes of the tensor at `index`, in blocks of whole elements.
pub(crate) fn iter_byte_blocks(
    reader: &CheckpointReader,
    index: usize,
) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    let tensor = &reader.get_layout().get_tensors()[index];
    let size = tensor.dtype.get_size() as u64;
    iter_blocks(tensor).map(move |block| {
        let mut bytes = vec![0; ((block.end - block.start) * size) as usize];
        reader.read_tensor_bytes(index, block.start * size, &mut bytes).map(|()| bytes)
    })
}

fn iter_blocks(tensor: &Tensor) -> impl Iterator<Item = Range<u64>> + use<> {
    let count = tensor.count_elements();
    let starts = (0..count).step_by(BLOCK_ELEMENT_COUNT as usize);
    starts.map(move |start| start..count.min(start + BLOCK_ELEMENT_COUNT))
}

/// A float tensor of a checkpoint.
#[derive(Clone, Copy)]
pub(crate) struct FloatTensor<'a> {
    reader: &'a Arc<CheckpointReader>,
    index: usize,
    pub tensor: &'a Tensor,
    pub dtype: FloatDtype,
}

/// A [`FloatTensor`] that keeps its files open.
pub(crate) struct SharedTensor {
    reader: Arc<CheckpointReader>,
    index: usize,
}

impl SharedTensor {
    pub fn get_tensor(&self) -> FloatTensor<'_> {
        FloatTensor::new(&self.reader, self.index).expect("it was made from a float tensor")
    }
}

impl<'a> FloatTensor<'a> {
    /// Returns `None` for an integer or boolean tensor.
    pub fn new(reader: &'a Arc<CheckpointReader>, index: usize) -> Option<Self> {
        let tensor = &reader.get_layout().get_tensors()[index];
        Some(Self { reader, index, tensor, dtype: tensor.dtype.to_float()? })
    }

    pub fn share_tensor(&self) -> SharedTensor {
        SharedTensor { reader: self.reader.clone(), index: self.index }
    }

    /// Returns the little-endian elements in `range`.
    pub fn read_into<'b>(
        &self,
        range: &Range<u64>,
        buffer: &'b mut AlignedBuffer,
    ) -> io::Result<&'b [u8]> {
        let size = self.dtype.get_size() as u64;
        let bytes = buffer.ensure_length(((range.end - range.start) * size) as usize);
        self.reader.read_tensor_bytes(self.index, range.start * size, bytes)?;
        Ok(bytes)
    }

    pub fn read_values(&self, range: Range<u64>) -> io::Result<Vec<f32>> {
        let (count, size) = ((range.end - range.start) as usize, self.dtype.get_size());
        let (mut bytes, mut values) = (vec![0; count * size], Vec::with_capacity(count));
        self.reader.read_tensor_bytes(self.index, range.start * size as u64, &mut bytes)?;
        self.dtype.decode_elements(&bytes, &mut values);
        Ok(values)
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        iter_blocks(self.tensor)
    }

    /// Returns whether this tensor is `original` rounded to this tensor's dtype. It stops at the
    /// first block that differs.
    pub fn is_copy_of(&self, original: &Self) -> io::Result<bool> {
        if self.tensor.shape != original.tensor.shape {
            return Ok(false);
        }
        let round_value = |value: f32| {
            let mut bytes = [0; 4];
            self.dtype.encode_element(value, &mut bytes[..self.dtype.get_size()]);
            self.dtype.decode_element(&bytes)
        };
        let [mut buffer, mut original_buffer] = <[AlignedBuffer; 2]>::default();
        for block in self.iter_blocks() {
            let bytes = self.read_into(&block, &mut buffer)?;
            let original_bytes = original.read_into(&block, &mut original_buffer)?;
            // Comparing bytes vectorizes, and a frozen tensor is compared to its end.
            if self.dtype == original.dtype && bytes == original_bytes {
                continue;
            }
            let [values, originals] =
                [(self.dtype, bytes), (original.dtype, original_bytes)].map(|(dtype, bytes)| {
                    bytes.chunks(dtype.get_size()).map(move |e| dtype.decode_element(e))
                });
            if !values.zip(originals).all(|(value, original)| {
                value == round_value(original) || value.is_nan() && original.is_nan()
            }) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
