//! The low-rank update of one LoRA layer, or of each expert in a stack.

use std::{
    io,
    ops::Range,
    sync::{Arc, OnceLock},
};

use mergemesh_codec::Factors;
use mergemesh_tensor::{Layout, Tensor};

use crate::{names::split_layer_index, tensors::FloatTensor};

/// How the factors of a module give the elements of its parameter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ProductLayout {
    /// The number of experts, each of which has its own product.
    pub matrix_count: u64,
    /// Whether a matrix is the transpose of `B A`.
    pub is_transposed: bool,
}

/// `scale * B A`, or its transpose, for each matrix.
pub(crate) struct LowRankUpdate {
    a: FloatTensor,
    b: FloatTensor,
    /// DoRA's norms, one for each row of `B`.
    pub magnitude: Option<FloatTensor>,
    scale: f64,
    pub layout: ProductLayout,
    /// The columns of `B` alternate between the experts, so each of them needs all of it.
    stacked_b: OnceLock<Vec<f32>>,
}

/// One matrix of an update.
#[derive(Clone)]
pub(crate) struct Product {
    pub update: Arc<LowRankUpdate>,
    pub matrix_index: u64,
}

/// Returns whether the layer with `weight` stores (input, output), as GPT-2's `Conv1D` does. The
/// length of a non-square layer's bias reveals that.
fn find_transposition(base: &Layout, weight: &Tensor) -> Option<bool> {
    let bias = base.find_tensor(&format!("{}.bias", weight.name.strip_suffix(".weight")?))?;
    match (&weight.shape[..], &bias.shape[..]) {
        ([rows, columns], [length]) if rows != columns => Some(length == columns),
        _ => None,
    }
}

/// Returns whether a numbered layer of `base` evidently has a `Linear` module.
pub(crate) fn has_linear_layer(base: &Layout) -> bool {
    let mut tensors = base.get_tensors().iter().filter(|t| split_layer_index(&t.name).is_some());
    tensors.any(|tensor| find_transposition(base, tensor) == Some(false))
}

/// Returns whether the layers beside `target` store (input, output), if they agree.
pub(crate) fn infer_transposition(base: &Layout, target: &Tensor) -> Option<bool> {
    let get_parent = |name: &str| name.rsplitn(3, '.').nth(2).map(str::len);
    let parent = &target.name[..get_parent(&target.name)? + 1];
    let is_sibling = |tensor: &&Tensor| {
        tensor.name.starts_with(parent)
            && get_parent(&tensor.name).is_some_and(|length| length + 1 == parent.len())
    };
    let siblings = base.get_tensors().iter().filter(is_sibling);
    let mut findings = siblings.filter_map(|tensor| find_transposition(base, tensor));
    let first = findings.next()?;
    findings.all(|finding| finding == first).then_some(first)
}

impl LowRankUpdate {
    /// The shapes of the factors must agree with each other and with `layout`.
    pub fn new(
        [a, b]: [FloatTensor; 2],
        magnitude: Option<FloatTensor>,
        scale: f64,
        layout: ProductLayout,
    ) -> Self {
        Self { a, b, magnitude, scale, layout, stacked_b: OnceLock::new() }
    }

    pub fn get_rank(&self) -> usize {
        (self.a.get_tensor().shape[0] / self.layout.matrix_count) as usize
    }

    /// Returns the row count and the column count of each matrix.
    pub fn get_matrix_shape(&self) -> [u64; 2] {
        let a = self.a.get_tensor();
        let (output_size, input_size) =
            (self.b.get_tensor().shape[0], a.count_elements() / a.shape[0]);
        if self.layout.is_transposed {
            [input_size, output_size]
        } else {
            [output_size, input_size]
        }
    }

    fn read_b(&self, matrix_index: u64) -> io::Result<Vec<f32>> {
        if self.layout.matrix_count == 1 {
            return self.b.read_all();
        }
        let values = match self.stacked_b.get() {
            Some(values) => values,
            None => self.b.read_all().map(|values| self.stacked_b.get_or_init(|| values))?,
        };
        let values = values.iter().skip(matrix_index as usize);
        Ok(values.step_by(self.layout.matrix_count as usize).copied().collect())
    }
}

impl Product {
    /// Returns factors whose product is `rows` of this matrix.
    pub fn load_rows(&self, rows: Range<u64>) -> io::Result<Factors> {
        let LowRankUpdate { a, scale, layout, .. } = &*self.update;
        let (rank, size) =
            (self.update.get_rank(), a.get_tensor().count_elements() / layout.matrix_count);
        let a = a.read_values(self.matrix_index * size..(self.matrix_index + 1) * size)?;
        let b = self.update.read_b(self.matrix_index)?;
        let (mut left, right) = match layout.is_transposed {
            true => (transpose_matrix(&a, a.len() / rank), transpose_matrix(&b, rank)),
            false => (b, a),
        };
        left.truncate(rows.end as usize * rank);
        left.drain(..rows.start as usize * rank);
        Ok(Factors::new(left, &right, rank, *scale))
    }

    pub fn load_factors(&self) -> io::Result<Factors> {
        self.load_rows(0..self.update.get_matrix_shape()[0])
    }
}

fn transpose_matrix(values: &[f32], column_count: usize) -> Vec<f32> {
    let iter_column = |column| values.iter().skip(column).step_by(column_count).copied();
    (0..column_count).flat_map(iter_column).collect()
}
