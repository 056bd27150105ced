//! The result of a payload's scan, which later reads of it need.

use std::sync::Arc;

use mergemesh_tensor::{FloatDtype, Layout};
use mergemesh_types::Hash;

use super::{CancellationFlag, TensorReader, trim::Trim};
use crate::{PayloadReader, PayloadTensor};

pub(super) struct DeltaTensor {
    pub base_index: usize,
    pub dtype: FloatDtype,
}

/// The non-empty float tensors of a delta. It is shared between deltas that have the same header.
#[derive(Default)]
pub(super) struct TensorTable {
    /// In data order.
    pub tensors: Vec<DeltaTensor>,
    /// One for each of `tensors`.
    pub payload_tensors: Vec<PayloadTensor>,
    /// Indexes of `tensors`, sorted by `base_index`.
    pub indexes_by_base: Vec<usize>,
}

impl TensorTable {
    pub fn open_tensor<'a>(
        &'a self,
        index: usize,
        reader: &'a dyn PayloadReader,
        cancellation: &'a CancellationFlag,
    ) -> TensorReader<'a> {
        let (tensor, dtype) = (&self.payload_tensors[index], self.tensors[index].dtype);
        TensorReader { reader, tensor, dtype, cancellation }
    }

    /// Returns the index in `tensors` of the base's tensor `base_index`.
    pub fn find_tensor(&self, base_index: usize) -> Option<usize> {
        let Self { tensors, indexes_by_base, .. } = self;
        // Most deltas have exactly the base's tensors.
        if tensors.get(base_index).is_some_and(|tensor| tensor.base_index == base_index) {
            return Some(base_index);
        }
        let get_key = |&index: &usize| tensors[index].base_index;
        Some(indexes_by_base[indexes_by_base.binary_search_by_key(&base_index, get_key).ok()?])
    }
}

/// What a merge needs to know about a payload. It does not depend on the set or the weight.
#[derive(Default)]
pub(crate) struct PayloadIndex {
    /// For [`PayloadReader::read_elements`].
    pub(super) checksums: Vec<u64>,
    pub(super) table: Arc<TensorTable>,
    /// One for each tensor, or empty if the recipe does not trim.
    pub(super) trims: Vec<Trim>,
    pub(super) max_magnitude: f32,
    /// The payload hash, if the scan was asked for it.
    pub computed_hash: Option<Hash>,
}

impl PayloadIndex {
    /// Returns the rank at which the delta's widest tensor has a right factor of `max_factor_size`.
    pub(super) fn estimate_rank(&self, base: &Layout, max_factor_size: u64) -> u64 {
        if max_factor_size == 0 {
            return 0;
        }
        let shapes = self.table.tensors.iter().map(|it| &base.get_tensors()[it.base_index].shape);
        let column_count = shapes.map(|shape| shape.iter().skip(1).product()).fold(1, u64::max);
        max_factor_size / size_of::<f32>() as u64 / column_count
    }

    pub(super) fn compute_memory_size(&self) -> usize {
        let TensorTable { tensors, payload_tensors, .. } = &*self.table;
        let table_size = size_of_val(&**tensors) + size_of_val(&**payload_tensors);
        let own_size =
            size_of::<Self>() + size_of_val(&*self.checksums) + size_of_val(&*self.trims);
        own_size + table_size / Arc::strong_count(&self.table)
    }
}
