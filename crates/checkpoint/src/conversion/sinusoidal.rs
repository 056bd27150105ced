//! Recognizes the position embeddings that Marian computes when it is loaded. Its state dict has
//! them, and its saved files do not.

use std::io;

use mergemesh_tensor::FloatDtype;

use crate::{
    names::has_suffix,
    tensors::{FloatTensor, round_value},
};

const MAX_WAVELENGTH: f64 = 10_000.0;
/// Covers the differences between implementations of `sin`.
const TOLERANCE: f32 = 1e-6;

/// Returns whether `tensor` has the computed values, possibly after a conversion to 16 bits.
#[expect(clippy::disallowed_methods, reason = "it affects no model's bytes, and has a tolerance")]
pub(super) fn is_computed_position_table(tensor: &FloatTensor) -> io::Result<bool> {
    let (name, shape) = (&tensor.get_tensor().name, &tensor.get_tensor().shape);
    let (true, &[_, column_count]) = (has_suffix(name, "embed_positions.weight"), &shape[..])
    else {
        return Ok(false);
    };
    // Each row has its sines first, and then its cosines.
    let sine_count = column_count.div_ceil(2);
    let is_computed = |(index, value): (u64, f32)| {
        let (position, column) = (index / column_count, index % column_count);
        let exponent = (2 * (column % sine_count)) as f64 / column_count as f64;
        let angle = position as f64 / MAX_WAVELENGTH.powf(exponent);
        let expected = if column < sine_count { angle.sin() } else { angle.cos() } as f32;
        [FloatDtype::F32, FloatDtype::BF16, FloatDtype::F16].into_iter().any(|dtype| {
            let [min, max] = [-TOLERANCE, TOLERANCE].map(|it| round_value(expected + it, dtype));
            (min..=max).contains(&value) && round_value(value, dtype) == value
        })
    };
    Ok((0..).zip(tensor.read_all()?).all(is_computed))
}
