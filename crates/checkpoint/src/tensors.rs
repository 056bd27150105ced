//! Reads ranges of elements, so that memory does not grow with a tensor's size.

use std::{io, ops::Range, sync::Arc};

use half::{bf16, f16, prelude::*};
use mergemesh_merge::AlignedBuffer;
use mergemesh_tensor::{CheckpointReader, FloatDtype, Tensor};

const BLOCK_ELEMENT_COUNT: u64 = 1 << 16;
/// Nearly every trained tensor differs from the base within this many elements.
const PROBE_ELEMENT_COUNT: u64 = 1 << 11;

/// Yields the bytes of the tensor at `index`, in blocks of whole elements.
pub(crate) fn iter_byte_blocks(
    reader: &CheckpointReader,
    index: usize,
) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    let tensor = &reader.get_layout().get_tensors()[index];
    let size = tensor.dtype.get_size() as u64;
    iter_blocks(0..tensor.count_elements()).map(move |block| {
        let mut bytes = vec![0; ((block.end - block.start) * size) as usize];
        reader.read_tensor_bytes(index, block.start * size, &mut bytes).map(|()| bytes)
    })
}

pub(crate) fn iter_blocks(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let starts = range.clone().step_by(BLOCK_ELEMENT_COUNT as usize);
    starts.map(move |start| start..range.end.min(start + BLOCK_ELEMENT_COUNT))
}

pub(crate) fn round_value(value: f32, dtype: FloatDtype) -> f32 {
    let mut bytes = [0; 4];
    dtype.encode_element(value, &mut bytes[..dtype.get_size()]);
    dtype.decode_element(&bytes)
}

/// Applies [`round_value`] to each of `values`, with a loop for each dtype so that it vectorizes.
pub(crate) fn round_values(values: &mut [f32], dtype: FloatDtype) {
    match dtype {
        FloatDtype::F32 => {}
        FloatDtype::BF16 => values.iter_mut().for_each(|it| *it = bf16::from_f32(*it).to_f32()),
        FloatDtype::F16 => Vec::<f16>::from_f32_slice(values).convert_to_f32_slice(values),
    }
}

/// A range of a tensor's elements, which come from consecutive elements of `source`.
#[derive(Clone)]
pub(crate) struct Part<T> {
    pub range: Range<u64>,
    pub source: T,
    /// The index in `source` of the first element.
    pub offset: u64,
}

/// Yields the ordered, disjoint `parts` that overlap `range`. Each comes with its source's range,
/// and with the positions of those elements within `range`.
pub(crate) fn find_overlaps<T>(
    parts: &[Part<T>],
    range: Range<u64>,
) -> impl Iterator<Item = (&T, Range<u64>, Range<usize>)> {
    let first = parts.partition_point(|part| part.range.end <= range.start);
    parts[first..].iter().take_while(move |part| part.range.start < range.end).map(move |part| {
        let (start, end) = (part.range.start.max(range.start), part.range.end.min(range.end));
        let offset = part.offset + start - part.range.start;
        let positions = (start - range.start) as usize..(end - range.start) as usize;
        (&part.source, offset..offset + end - start, positions)
    })
}

#[derive(Clone)]
enum Storage {
    Stored,
    /// The stored tensor with its last two dimensions swapped.
    Transposed,
    /// `parts` cover the tensor. The input's have at least the precision of `input_dtype`.
    Assembled {
        parts: Arc<[Part<FloatTensor>]>,
        input_dtype: FloatDtype,
    },
}

/// A float tensor of a checkpoint, or a view of several. It keeps its files open.
#[derive(Clone)]
pub(crate) struct FloatTensor {
    /// With `index`, the stored tensor that gives this one its name and its shape.
    reader: Arc<CheckpointReader>,
    index: usize,
    storage: Storage,
    pub dtype: FloatDtype,
}

impl FloatTensor {
    /// Returns `None` for an integer or boolean tensor.
    pub fn new(reader: &Arc<CheckpointReader>, index: usize) -> Option<Self> {
        let dtype = reader.get_layout().get_tensors()[index].dtype.to_float()?;
        Some(Self { reader: reader.clone(), index, storage: Storage::Stored, dtype })
    }

    pub fn get_tensor(&self) -> &Tensor {
        &self.reader.get_layout().get_tensors()[self.index]
    }

    /// Returns the elements of this stored tensor in the order of its transpose.
    pub fn transpose(self) -> Self {
        Self { storage: Storage::Transposed, ..self }
    }

    /// Returns this tensor with the ordered, disjoint `parts` replaced.
    pub fn replace_parts(&self, parts: Vec<Part<Self>>) -> Self {
        let Tensor { shape, .. } = self.get_tensor();
        let count = self.get_tensor().count_elements();
        let input_dtype = match &parts[..] {
            [Part { range, source: source @ Self { storage: Storage::Stored, .. }, .. }]
                if *range == (0..count) && source.get_tensor().shape == *shape =>
            {
                return source.clone();
            }
            [first, ..] if parts.iter().all(|p| p.source.dtype == first.source.dtype) => {
                first.source.dtype
            }
            _ => FloatDtype::F32,
        };
        let create_gap =
            |range: Range<u64>| Part { offset: range.start, range, source: self.clone() };
        let (mut covering, mut end) = (Vec::new(), 0);
        for part in parts {
            let gap = create_gap(end..part.range.start);
            end = part.range.end;
            covering.extend([gap, part]);
        }
        covering.push(create_gap(end..count));
        covering.retain(|part| !part.range.is_empty());
        let is_uniform = covering.iter().all(|part| part.source.dtype == input_dtype);
        let dtype = if is_uniform { input_dtype } else { FloatDtype::F32 };
        let storage = Storage::Assembled { parts: covering.into(), input_dtype };
        Self { storage, dtype, ..self.clone() }
    }

    fn read_transposed(&self, range: Range<u64>, target: &mut [u8]) -> io::Result<()> {
        let &[.., row_count, column_count] = &self.get_tensor().shape[..] else {
            unreachable!("only matrices are transposed")
        };
        let (size, matrix_size) = (self.dtype.get_size(), row_count * column_count);
        let mut strip = Vec::new();
        for matrix in range.start / matrix_size..range.end.div_ceil(matrix_size) {
            let origin = matrix * matrix_size;
            let (start, end) = (range.start.max(origin), range.end.min(origin + matrix_size));
            let columns = (start - origin) / row_count..(end - origin).div_ceil(row_count);
            strip.resize((columns.end - columns.start) as usize * size, 0);
            for row in 0..row_count {
                let offset = (origin + row * column_count + columns.start) * size as u64;
                self.reader.read_tensor_bytes(self.index, offset, &mut strip)?;
                for (column, element) in columns.clone().zip(strip.chunks(size)) {
                    let index = origin + column * row_count + row;
                    if range.contains(&index) {
                        target[(index - range.start) as usize * size..][..size]
                            .copy_from_slice(element);
                    }
                }
            }
        }
        Ok(())
    }

    /// Fills `target` with the little-endian elements in `range`.
    fn read_bytes(&self, range: Range<u64>, target: &mut [u8]) -> io::Result<()> {
        let size = self.dtype.get_size();
        let parts = match &self.storage {
            Storage::Stored => {
                return self.reader.read_tensor_bytes(
                    self.index,
                    range.start * size as u64,
                    target,
                );
            }
            Storage::Transposed => return self.read_transposed(range, target),
            Storage::Assembled { parts, .. } => parts,
        };
        for (source, source_range, positions) in find_overlaps(parts, range) {
            let target = &mut target[positions.start * size..positions.end * size];
            if source.dtype == self.dtype {
                source.read_bytes(source_range, target)?;
            } else {
                let values = source.read_values(source_range)?.into_iter();
                for (element, value) in target.chunks_mut(size).zip(values) {
                    self.dtype.encode_element(value, element);
                }
            }
        }
        Ok(())
    }

    /// Returns the little-endian elements in `range`.
    pub fn read_into<'b>(
        &self,
        range: &Range<u64>,
        buffer: &'b mut AlignedBuffer,
    ) -> io::Result<&'b [u8]> {
        let bytes =
            buffer.ensure_length((range.end - range.start) as usize * self.dtype.get_size());
        self.read_bytes(range.clone(), bytes)?;
        Ok(bytes)
    }

    pub fn read_values(&self, range: Range<u64>) -> io::Result<Vec<f32>> {
        let (count, size) = ((range.end - range.start) as usize, self.dtype.get_size());
        let (mut bytes, mut values) = (vec![0; count * size], Vec::with_capacity(count));
        self.read_bytes(range, &mut bytes)?;
        self.dtype.decode_elements(&bytes, &mut values);
        Ok(values)
    }

    pub fn read_all(&self) -> io::Result<Vec<f32>> {
        self.read_values(0..self.get_tensor().count_elements())
    }

    /// Returns whether the first elements are all equal, as in an untrained norm or bias.
    pub fn is_constant(&self) -> io::Result<bool> {
        let values =
            self.read_values(0..self.get_tensor().count_elements().min(BLOCK_ELEMENT_COUNT))?;
        Ok(values.iter().all(|value| *value == values[0]))
    }

    /// Returns the dtype that the input has rounded its values to.
    pub fn get_saved_dtype(&self) -> FloatDtype {
        match self.storage {
            Storage::Assembled { input_dtype, .. } => input_dtype,
            _ => self.dtype,
        }
    }

    /// Returns whether this tensor is `original`, rounded to the dtype in which it was saved. It
    /// stops at the first block that differs.
    pub fn is_copy_of(&self, original: &Self) -> io::Result<bool> {
        if self.get_tensor().shape != original.get_tensor().shape {
            return Ok(false);
        }
        let (saved_dtype, count) = (self.get_saved_dtype(), self.get_tensor().count_elements());
        let [mut buffer, mut original_buffer] = <[AlignedBuffer; 2]>::default();
        let [mut values, mut originals, mut rounded] = <[Vec<f32>; 3]>::default();
        let probe_end = count.min(PROBE_ELEMENT_COUNT);
        for block in iter_blocks(0..probe_end).chain(iter_blocks(probe_end..count)) {
            let bytes = self.read_into(&block, &mut buffer)?;
            let original_bytes = original.read_into(&block, &mut original_buffer)?;
            if self.dtype == original.dtype && bytes == original_bytes {
                continue;
            }
            values.clear();
            originals.clear();
            self.dtype.decode_elements(bytes, &mut values);
            original.dtype.decode_elements(original_bytes, &mut originals);
            rounded.clone_from(&originals);
            round_values(&mut rounded, saved_dtype);
            // Without a branch this vectorizes, and a frozen tensor is compared to its end.
            let elements = values.iter().zip(&originals).zip(&rounded);
            if !elements.fold(true, |is_copy, ((value, original), rounded)| {
                let are_nan = value.is_nan() & original.is_nan();
                is_copy & ((value == original) | (value == rounded) | are_nan)
            }) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
