//! Reads ranges of elements, so that memory does not grow with a tensor's size.

use std::{io, ops::Range, sync::Arc};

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

    pub fn read_bytes(&self, range: &Range<u64>) -> io::Result<Vec<u8>> {
        let size = self.dtype.get_size() as u64;
        let mut bytes = vec![0; ((range.end - range.start) * size) as usize];
        self.reader.read_tensor_bytes(self.index, range.start * size, &mut bytes).map(|()| bytes)
    }

    pub fn read_values(&self, range: Range<u64>) -> io::Result<Vec<f32>> {
        let mut values = Vec::with_capacity((range.end - range.start) as usize);
        self.dtype.decode_elements(&self.read_bytes(&range)?, &mut values);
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
        for block in self.iter_blocks() {
            // Comparing bytes vectorizes, and a frozen tensor is compared to its end.
            if self.dtype == original.dtype
                && self.read_bytes(&block)? == original.read_bytes(&block)?
            {
                continue;
            }
            let values = self.read_values(block.clone())?;
            let mut pairs = values.into_iter().zip(original.read_values(block)?);
            if !pairs.all(|(value, original)| {
                value == round_value(original) || value.is_nan() && original.is_nan()
            }) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
