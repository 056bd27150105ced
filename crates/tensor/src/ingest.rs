//! Validates a safetensors stream and maps it to the canonical form, without I/O and without
//! holding more than the header.

use std::{io, sync::Arc};

use mergemesh_types::Weight;

use crate::{
    FloatDtype, IngestError, Layout, PayloadError, Tensor,
    header::{FileHeader, HeaderBuffer, parse_header_with_limit},
    layout::compute_max_tensor_count,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IngestLimits {
    /// The limit on the canonical form's size, in bytes. The default is 64 GiB.
    pub max_payload_size: u64,
}

impl Default for IngestLimits {
    fn default() -> Self {
        Self { max_payload_size: 64 << 30 }
    }
}

/// The validation state of one upload. A method that fails leaves it failed.
pub struct Ingest {
    limits: IngestLimits,
    delta: Option<(Arc<Layout>, Weight)>,
    header: HeaderBuffer,
    body: Option<Body>,
    has_failed: bool,
}

struct Body {
    layout: Arc<Layout>,
    file_header: FileHeader,
    is_header_written: bool,
    /// The count of input bytes consumed.
    file_offset: u64,
    /// The current index in `file_header.tensors`.
    file_index: usize,
    /// The index in `layout` of each tensor of `file_header`.
    layout_indexes: Vec<usize>,
    validator: Option<ElementValidator>,
}

impl Ingest {
    /// Accepts a base model, whose elements may have any value.
    pub fn for_base(limits: IngestLimits) -> Self {
        Self { limits, delta: None, header: HeaderBuffer::default(), body: None, has_failed: false }
    }

    /// Accepts a delta of `base` that is pushed with `weight`.
    pub fn for_delta(base: Arc<Layout>, weight: Weight, limits: IngestLimits) -> Self {
        Self { delta: Some((base, weight)), ..Self::for_base(limits) }
    }

    /// Returns the canonical layout once the header has been parsed and accepted.
    pub fn get_layout(&self) -> Option<&Arc<Layout>> {
        self.body.as_ref().map(|body| &body.layout)
    }

    /// Consumes only the header bytes at the front of `bytes`, and returns the rest for
    /// [`Self::consume_bytes`]. It emits nothing, so a caller can size its output from
    /// [`Self::get_layout`] first. Calling it is optional.
    pub fn feed_header<'a>(&mut self, mut bytes: &'a [u8]) -> Result<&'a [u8], PayloadError> {
        if self.body.is_none() && !self.has_failed {
            self.has_failed = true;
            if let Some(header) = self.header.consume_bytes(&mut bytes)? {
                self.body = Some(self.accept_header(&header)?);
            }
            self.has_failed = false;
        }
        Ok(bytes)
    }

    /// Consumes the next piece of input, and calls `write(canonical_offset, bytes)`. The calls for
    /// a complete input cover the canonical form exactly once.
    pub fn consume_bytes(
        &mut self,
        bytes: &[u8],
        write: &mut impl FnMut(u64, &[u8]) -> io::Result<()>,
    ) -> Result<(), IngestError> {
        self.check_not_failed()?;
        let bytes = self.feed_header(bytes)?;
        let Some(body) = &mut self.body else { return Ok(()) };
        body.consume_bytes(bytes, write).inspect_err(|_| self.has_failed = true)
    }

    /// Returns whether a delta has had a merged element that is not zero.
    pub fn has_change(&self) -> bool {
        self.body.as_ref().and_then(|body| body.validator.as_ref()).is_some_and(|v| v.has_change)
    }

    /// Returns the sum of the squares of a delta's float elements so far, and 0 for a base.
    pub fn get_square_sum(&self) -> f64 {
        let validator = self.body.as_ref().and_then(|body| body.validator.as_ref());
        validator.map_or(0.0, ElementValidator::get_square_sum)
    }

    /// Ends the input, and fails if it is truncated or a delta that changes nothing.
    pub fn finish(self) -> Result<Arc<Layout>, IngestError> {
        self.check_not_failed()?;
        let body = self.body.ok_or_else(|| self.header.describe_truncation())?;
        body.file_header.check_file_size(body.file_offset)?;
        if body.validator.is_some_and(|validator| !validator.has_change) {
            return Err(PayloadError::ZeroDelta.into());
        }
        Ok(body.layout)
    }

    fn check_not_failed(&self) -> io::Result<()> {
        if self.has_failed {
            return Err(io::Error::other("the ingest was used after it returned an error"));
        }
        Ok(())
    }

    fn accept_header(&self, header: &[u8]) -> Result<Body, PayloadError> {
        let base = self.delta.as_ref().map(|(base, _)| &**base);
        let file_header = parse_header_with_limit(header, compute_max_tensor_count(base))?;
        let specs = file_header.tensors.iter().map(|(spec, _)| spec);
        let layout = Layout::new(specs.clone().cloned().collect())?;
        let (size, limit) = (layout.get_size(), self.limits.max_payload_size);
        if size > limit {
            return Err(PayloadError::TooLarge { size, limit });
        }
        if let Some((base, _)) = &self.delta {
            for tensor in layout.get_tensors() {
                base.match_delta_tensor(tensor)?;
            }
        }
        Ok(Body {
            layout_indexes: specs.filter_map(|spec| layout.find_tensor_index(&spec.name)).collect(),
            layout: Arc::new(layout),
            is_header_written: false,
            file_offset: file_header.data_start,
            file_index: 0,
            file_header,
            validator: self
                .delta
                .as_ref()
                .map(|(base, weight)| ElementValidator::new(base.clone(), *weight)),
        })
    }
}

impl Body {
    fn consume_bytes(
        &mut self,
        mut bytes: &[u8],
        write: &mut impl FnMut(u64, &[u8]) -> io::Result<()>,
    ) -> Result<(), IngestError> {
        if !std::mem::replace(&mut self.is_header_written, true) {
            write(0, self.layout.get_header())?;
        }
        while !bytes.is_empty() {
            let Some((_, file_range)) = self.file_header.tensors.get(self.file_index) else {
                let expected_size = self.file_header.file_size;
                return Err(PayloadError::TrailingBytes { expected_size }.into());
            };
            let length = (file_range.end - self.file_offset).min(bytes.len() as u64);
            if length == 0 {
                self.file_index += 1;
                continue;
            }
            let (piece, rest) = bytes.split_at(length as usize);
            let tensor = &self.layout.get_tensors()[self.layout_indexes[self.file_index]];
            let offset = self.file_offset - file_range.start;
            if let Some(validator) = &mut self.validator {
                validator.validate_piece(tensor, offset, piece)?;
            }
            write(tensor.range.start + offset, piece)?;
            self.file_offset += length;
            bytes = rest;
        }
        Ok(())
    }
}

/// Refuses a delta's NaNs, infinities, oversized terms and changes of quantized weights.
#[derive(Clone)]
pub struct ElementValidator {
    base: Arc<Layout>,
    /// Whether an element that a merge uses was not zero.
    has_change: bool,
    square_sum: f64,
    weight: Weight,
    /// The largest accepted magnitude bits, indexed by [`FloatDtype`].
    max_bits: [u32; 3],
    /// The bytes so far of an element that continues in the next piece.
    partial_element: [u8; 8],
}

impl ElementValidator {
    pub fn new(base: Arc<Layout>, weight: Weight) -> Self {
        let mut max_bits = [0; 3];
        for dtype in [FloatDtype::F32, FloatDtype::BF16, FloatDtype::F16] {
            max_bits[dtype as usize] = dtype.find_max_accepted_bits(weight);
        }
        Self { base, has_change: false, square_sum: 0.0, weight, max_bits, partial_element: [0; 8] }
    }

    /// Returns whether a merged element was not zero.
    pub fn has_change(&self) -> bool {
        self.has_change
    }

    /// Returns the sum of the squares of the float elements that it has accepted.
    pub fn get_square_sum(&self) -> f64 {
        self.square_sum
    }

    /// Validates `piece`, which starts `offset` bytes into `tensor`: at an element, or where the
    /// previous piece ended. [`Layout::match_delta_tensor`] must have accepted `tensor`.
    pub fn validate_piece(
        &mut self,
        tensor: &Tensor,
        offset: u64,
        mut piece: &[u8],
    ) -> Result<(), PayloadError> {
        let base = self.base.find_tensor(&tensor.name).expect("the header has been matched");
        let size = tensor.dtype.get_size();
        let mut validate_elements = |first_index: u64, bytes: &[u8]| {
            if base.is_quantized() && tensor.dtype.has_nonzero_element(bytes) {
                return Err(PayloadError::Quantized { name: base.name.clone(), dtype: base.dtype });
            }
            let Some(dtype) = tensor.dtype.to_float() else { return Ok(()) };
            self.has_change = self.has_change
                || base.dtype.to_float().is_some() && tensor.dtype.has_nonzero_element(bytes);
            let Some(index) = dtype.find_element_above(bytes, self.max_bits[dtype as usize]) else {
                self.square_sum += dtype.sum_squares(bytes);
                return Ok(());
            };
            let value = dtype.decode_element(&bytes[index * size..]);
            let (index, weight) = (first_index + index as u64, self.weight.to_f32());
            Err(PayloadError::for_refused_element(&tensor.name, index, value, weight))
        };
        let held_size = (offset % size as u64) as usize;
        if held_size > 0 {
            let count = (size - held_size).min(piece.len());
            self.partial_element[held_size..][..count].copy_from_slice(&piece[..count]);
            validate_elements(offset / size as u64, &self.partial_element[..held_size + count])?;
            piece = &piece[count..];
        }
        let (elements, remainder) = piece.split_at(piece.len() - piece.len() % size);
        self.partial_element[..remainder.len()].copy_from_slice(remainder);
        validate_elements(offset.div_ceil(size as u64), elements)
    }
}
