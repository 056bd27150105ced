//! The payload against which a chained payload is encoded. Only its canonical values have meaning, so
//! each node may store it in any form.

use std::{io, ops::Range, sync::Arc};

use mergemesh_tensor::{ChunkSource, Dtype, IngestError, Layout, Tensor};
use mergemesh_types::{BlobRef, Hash};

use crate::{Decoder, base::read_verified, error::describe_reference_error};

/// The most reference payloads below a decoder. It bounds the stack; nodes keep chains much shorter.
pub const MAX_LINK_COUNT: usize = 64;

enum Form {
    Canonical(Arc<dyn ChunkSource>),
    Encoded(Arc<Decoder>),
}

pub struct Reference {
    payload: BlobRef,
    layout: Arc<Layout>,
    form: Form,
}

impl Reference {
    fn new(payload_hash: Hash, layout: Arc<Layout>, form: Form) -> Arc<Self> {
        let payload = BlobRef { hash: payload_hash, size: layout.get_size() };
        Arc::new(Self { payload, layout, form })
    }

    /// `source` has the canonical bytes of the payload with `payload_hash`.
    pub fn from_canonical(
        payload_hash: Hash,
        source: Arc<dyn ChunkSource>,
    ) -> Result<Arc<Self>, IngestError> {
        Ok(Self::new(payload_hash, Arc::new(Layout::read(&*source)?), Form::Canonical(source)))
    }

    /// `decoder` has any encoding of the payload with `payload_hash`, also a chained one.
    pub fn from_decoder(payload_hash: Hash, decoder: Arc<Decoder>) -> Arc<Self> {
        let layout = decoder.get_container().get_layout().clone();
        Self::new(payload_hash, layout, Form::Encoded(decoder))
    }

    pub fn get_payload(&self) -> BlobRef {
        self.payload
    }

    /// Returns the count of reference payloads below this one.
    pub(crate) fn count_links(&self) -> usize {
        if let Form::Encoded(decoder) = &self.form { decoder.count_links() } else { 0 }
    }

    /// Returns the tensor against which `tensor` can be encoded.
    pub(crate) fn find_tensor(&self, tensor: &Tensor) -> Option<ReferenceTensor<'_>> {
        let tensor_index = self.layout.find_tensor_index(&tensor.name)?;
        let Tensor { dtype, shape, range, .. } = &self.layout.get_tensors()[tensor_index];
        let source = match &self.form {
            _ if *dtype != Dtype::F32 || *shape != tensor.shape => return None,
            Form::Canonical(source) => TensorSource::Canonical(&**source, range.start),
            Form::Encoded(decoder) => TensorSource::Encoded(decoder, tensor_index),
        };
        Some(ReferenceTensor { hash: &self.payload.hash, source, is_verified: false })
    }
}

#[derive(Clone, Copy)]
pub(crate) enum TensorSource<'a> {
    /// With the tensor's offset.
    Canonical(&'a dyn ChunkSource, u64),
    /// With the tensor's index.
    Encoded(&'a Decoder, usize),
}

/// An F32 tensor of a reference payload.
#[derive(Clone, Copy)]
pub(crate) struct ReferenceTensor<'a> {
    hash: &'a Hash,
    pub source: TensorSource<'a>,
    /// Whether each payload of the chain is verified by itself, so that an error names the damaged one.
    pub is_verified: bool,
}

impl ReferenceTensor<'_> {
    pub fn with_verified_reads(self) -> Self {
        Self { is_verified: true, ..self }
    }

    pub fn describe_error(&self, cause: io::Error) -> io::Error {
        describe_reference_error(*self.hash, cause)
    }

    /// Fills `deltas` with `elements` of the canonical form in `source`, whose tensor is at `offset`.
    pub fn read_canonical(
        &self,
        (source, offset): (&dyn ChunkSource, u64),
        elements: &Range<u64>,
        deltas: &mut [u8],
    ) -> io::Result<()> {
        let offset = offset + elements.start * size_of::<f32>() as u64;
        match self.is_verified {
            true => read_verified(source, offset, deltas),
            false => source.read_unverified(offset, deltas),
        }
    }
}
