//! Distinguishes a checkpoint with a merged LoRA adapter from a fine-tune of some tensors.

use std::{collections::BTreeMap, io};

use mergemesh_tensor::{ChunkSource, FloatDtype, Layout, Tensor};

use super::{
    find_narrowest_dtype, get_max_step, read_run,
    regression::{compute_dot_product, find_residual, remove_projection},
    round_value,
};
use crate::names::{has_suffix, is_buffer, is_running_statistic, remove_numbers};

/// The rows of a block. A rank below half of their count is detected.
const MAX_ROW_COUNT: usize = 384;
/// Common LoRA ranks exceed half of a smaller count.
const MIN_ROW_COUNT: usize = 64;
const MAX_COLUMN_COUNT: usize = 2 * MAX_ROW_COUNT;
/// A merge rounds the loaded weight, the product of the factors and their sum.
const ROUNDING_COUNT: f64 = 3.0;
/// The relative square error of a product that was computed or stored in 16 bits is below this.
const MAX_PRODUCT_ERROR: f64 = 2e-5;
/// The square sum of the changes of a block's larger weights, relative to that of its smaller ones.
/// Most real merged adapters had above 0.6, and trainings in BF16 of a seemingly low rank below 0.01.
const MIN_LARGE_WEIGHT_CHANGE: f64 = 0.1;
/// The modules of classifier heads in transformers, torchvision and timm.
const HEAD_NAMES: [&str; 4] = ["classifier", "score", "fc", "head"];

/// A safetensors file and its layout.
type TensorFile<'a> = (&'a dyn ChunkSource, &'a Layout);

/// Returns whether `delta` omits a matrix of `base`, and changes no vector besides biases and
/// running statistics.
fn has_adapter_layout(delta: &Layout, base: &Layout) -> bool {
    let is_adaptable = |it: &Tensor| {
        it.shape.len() > 1 || has_suffix(&it.name, "bias") || is_running_statistic(&it.name)
    };
    let is_frozen_matrix = |it: &Tensor| {
        it.shape.len() > 1
            && it.dtype.to_float().is_some()
            && !is_buffer(&it.name)
            && delta.find_tensor(&it.name).is_none()
    };
    delta.get_tensors().iter().all(is_adaptable) && base.get_tensors().iter().any(is_frozen_matrix)
}

/// Reads the first rows and columns of the float tensor `name`. An expert's matrix has the last two
/// dimensions, and a convolution's has all but the first as columns.
fn read_block((source, layout): TensorFile, name: &str) -> io::Result<Vec<Vec<f32>>> {
    let Some(tensor) = layout.find_tensor(name).filter(|it| it.count_elements() > 0) else {
        return Ok(Vec::new());
    };
    let (row_count, column_count) = match tensor.shape[..] {
        [_, rows, columns] if rows.min(columns) >= MIN_ROW_COUNT as u64 => (rows, columns),
        _ => (tensor.shape[0], tensor.count_elements() / tensor.shape[0]),
    };
    let length = row_count.min(MAX_ROW_COUNT as u64) * column_count;
    let values = read_run(source, layout, tensor, 0, length)?.map_or(Vec::new(), |it| it.values);
    let rows = values.chunks(column_count as usize);
    Ok(rows.map(|row| row[..row.len().min(MAX_COLUMN_COUNT)].to_vec()).collect())
}

fn normalize_row(row: Vec<f64>) -> Vec<f64> {
    let norm = compute_dot_product(&row, &row).sqrt();
    row.into_iter().map(|it| it / norm).collect()
}

/// Returns the mean square that remains of a block outside the span of its base's rows, whose
/// multiples DoRA adds, and of half of its own. `block` has the delta and the base of each row.
fn compute_residual_variance(block: &[(&Vec<f32>, &Vec<f32>)]) -> f64 {
    let widen_row = |row: &[f32]| Vec::from_iter(row.iter().copied().map(f64::from));
    let mut basis = Vec::new();
    for (_, base) in block {
        basis.extend(find_residual(&widen_row(base), &basis).map(normalize_row));
    }
    let mut rows =
        Vec::from_iter(block.iter().map(|it| remove_projection(widen_row(it.0), &basis)));
    let rank = rows.len() / 2;
    let compute_square_norm = |row: &Vec<f64>| compute_dot_product(row, row);
    let freedom_degree_count = (rows.len() - rank) * (rows[0].len() - basis.len() - rank);
    for _ in 0..rank {
        let norms = rows.iter().map(compute_square_norm).enumerate();
        let pivot = norms.max_by(|left, right| left.1.total_cmp(&right.1));
        let Some((index, _)) = pivot.filter(|it| it.1 > 0.0) else { break };
        let basis = [normalize_row(rows.swap_remove(index))];
        rows = rows.into_iter().map(|row| remove_projection(row, &basis)).collect();
    }
    rows.iter().map(compute_square_norm).sum::<f64>() / freedom_degree_count as f64
}

/// Returns whether the block `delta` is a product of low rank, apart from the rounding of its sum
/// with `base`. Returns `None` if it has too few columns or changed rows.
fn is_low_rank(delta: &[Vec<f32>], base: &[Vec<f32>]) -> Option<bool> {
    let changed_rows = delta.iter().zip(base).filter(|it| it.0.iter().any(|&it| it != 0.0));
    let rows = Vec::from_iter(changed_rows.take(delta.first()?.len() / 2));
    if rows.len() < MIN_ROW_COUNT {
        return None;
    }
    let pairs = || rows.iter().flat_map(|(delta, base)| delta.iter().zip(*base));
    let dtype = find_narrowest_dtype(&Vec::from_iter(pairs().map(|(delta, base)| base + delta)));
    let variances = pairs().map(|(&delta, &base)| {
        let magnitude = base.abs().max((base + delta).abs());
        // The exponent's bits alone give the next lower power of two.
        let power = f32::from_bits(magnitude.to_bits() & f32::INFINITY.to_bits());
        let (step, delta) = (f64::from(get_max_step(dtype) * power), f64::from(delta));
        ROUNDING_COUNT * step * step / 12.0 + MAX_PRODUCT_ERROR * delta * delta
    });
    let max_variance = variances.sum::<f64>() / pairs().count() as f64;
    Some(compute_residual_variance(&rows) <= max_variance)
}

/// Returns the block `base` in the narrower dtype in which the training has loaded it, if `delta` is
/// relative to that rounded base.
fn find_rounded_base(delta: &[Vec<f32>], base: &[Vec<f32>]) -> Option<Vec<Vec<f32>>> {
    let changes = || delta.iter().flatten().zip(base.iter().flatten()).filter(|it| *it.0 != 0.0);
    let dtype = [FloatDtype::BF16, FloatDtype::F16].into_iter().find(|&dtype| {
        let exact_changes = changes().filter(|&(&delta, &base)| {
            let rounded = round_value(dtype, base);
            rounded != base && round_value(dtype, rounded + delta) == rounded + delta
        });
        2 * exact_changes.count() > changes().count()
    })?;
    Some(base.iter().map(|row| row.iter().map(|&it| round_value(dtype, it)).collect()).collect())
}

/// Returns whether the block `delta` changes the larger half of `base` too. A merge rounds once, but
/// an optimizer in 16 bits rounds at each step, which discards small updates of large weights.
fn changes_large_weights(delta: &[Vec<f32>], base: &[Vec<f32>]) -> bool {
    let mut pairs = Vec::from_iter(delta.iter().flatten().zip(base.iter().flatten()));
    pairs.sort_by(|left, right| left.1.abs().total_cmp(&right.1.abs()));
    let [small_sum, large_sum] = <[_; 2]>::from(pairs.split_at(pairs.len() / 2))
        .map(|half| half.iter().map(|it| f64::from(*it.0) * f64::from(*it.0)).sum::<f64>());
    large_sum >= MIN_LARGE_WEIGHT_CHANGE * small_sum
}

/// Selects among `matrices` the one that an adapter most likely targets: a module of many layers.
/// A module that it saves whole, such as a pooler, has the full rank.
fn select_layer_matrix<'a>(matrices: &[&'a Tensor]) -> &'a Tensor {
    let mut modules = BTreeMap::<_, Vec<_>>::new();
    for &matrix in matrices {
        modules.entry(remove_numbers(&matrix.name)).or_default().push(matrix);
    }
    let candidates = modules.iter().flat_map(|(module, layers)| {
        layers.iter().map(move |&it| ((layers.len(), it.name != *module, &it.name), it))
    });
    candidates.max_by_key(|it| it.0).expect("`matrices` is not empty").1
}

/// Returns whether a checkpoint's `delta` from `base` may be a merged LoRA adapter: it has an adapter's
/// tensors, and besides classifier heads either a matrix of low rank or only ones too small to tell.
pub fn may_be_merged_adapter(delta: TensorFile, base: TensorFile) -> io::Result<bool> {
    if !has_adapter_layout(delta.1, base.1) {
        return Ok(false);
    }
    let mut matrices_by_shape = BTreeMap::<_, Vec<_>>::new();
    for matrix in delta.1.get_tensors().iter().filter(|it| it.shape.len() > 1) {
        matrices_by_shape.entry(&matrix.shape).or_default().push(matrix);
    }
    let (mut has_full_rank, mut has_unknown_rank) = (false, false);
    for matrices in matrices_by_shape.into_values() {
        let name = &select_layer_matrix(&matrices).name;
        let (delta, base) = (read_block(delta, name)?, read_block(base, name)?);
        let has_low_rank = match find_rounded_base(&delta, &base) {
            Some(base) => {
                is_low_rank(&delta, &base).map(|it| it && changes_large_weights(&delta, &base))
            }
            None => is_low_rank(&delta, &base),
        };
        // No layer repeats a head's shape. A head's update has a low rank if the data has few labels.
        let is_head = matrices.len() == 1
            && (delta.len() < MIN_ROW_COUNT || name.split('.').any(|it| HEAD_NAMES.contains(&it)));
        match has_low_rank {
            Some(true) | None if is_head => {}
            Some(true) => return Ok(true),
            Some(false) => has_full_rank = true,
            None => has_unknown_rank = true,
        }
    }
    Ok(has_unknown_rank && !has_full_rank)
}
