//! What an input holds for one tensor of the base.

use std::{collections::BTreeMap, sync::Arc};

use mergemesh_tensor::FloatDtype;

use super::Conversion;
use crate::{
    CheckpointError,
    adapter::{LowRankUpdate, Product},
    error::{Result, describe_collision},
    mapping::{Content, Operand, Placement},
    tensors::{FloatTensor, Part},
};

#[derive(Clone)]
pub(crate) struct Update {
    pub base: FloatTensor,
    /// The fine-tuned values.
    pub replacement: Option<FloatTensor>,
    /// The LoRA updates that are added to them, ordered and disjoint.
    pub products: Vec<Part<Product>>,
    /// Whether `trainable_token_indices` has replaced rows, which PEFT does in tied layers too.
    pub(super) has_token_rows: bool,
    /// The dtype that `base` was rounded to before the training.
    pub start_dtype: Option<FloatDtype>,
}

impl Update {
    pub fn create_empty(base: FloatTensor) -> Self {
        Self {
            base,
            replacement: None,
            products: Vec::new(),
            has_token_rows: false,
            start_dtype: None,
        }
    }

    pub fn is_only_token_rows(&self) -> bool {
        self.has_token_rows && self.products.is_empty()
    }

    /// Returns whether `other` changes a copy of this base tensor to the same values.
    pub fn has_same_result(&self, other: &Self) -> Result<bool> {
        let [values, other_values] =
            [self, other].map(|u| u.replacement.as_ref().unwrap_or(&u.base));
        let load_part = |Part { range, source, offset }: &Part<Product>| -> Result<_> {
            let LowRankUpdate { magnitude, layout, .. } = &*source.update;
            let norms = magnitude.as_ref().map(FloatTensor::read_all).transpose()?;
            Ok((
                range.clone(),
                *offset,
                source.load_factors()?,
                norms.map(|n| (n, layout.is_transposed)),
            ))
        };
        let load_products =
            |update: &Self| update.products.iter().map(load_part).collect::<Result<Vec<_>>>();
        Ok(load_products(self)? == load_products(other)?
            && (values.is_copy_of(other_values)? || other_values.is_copy_of(values)?))
    }
}

/// The low-rank updates by operand. Several tensors of the base may share one.
pub(super) type LowRankUpdates = BTreeMap<usize, Arc<LowRankUpdate>>;

impl Conversion<'_> {
    fn open_input(&self, index: usize) -> FloatTensor {
        FloatTensor::new(&self.source.reader, index).expect("only float tensors are placed")
    }

    /// Returns the name that an adapter's config has for the module of `operand`. It has the prefix
    /// of a DDP wrapper that is inside the PEFT model.
    pub(super) fn format_module_name(&self, operand: &Operand) -> String {
        let name = &self.get_input(operand.list_tensors()[0]).name;
        let prefix = if name.contains("base_model.model.module.") { "module." } else { "" };
        format!("{prefix}{}", operand.get_module())
    }

    fn create_low_rank(&self, placement: &Placement) -> Result<LowRankUpdate> {
        let operand = &self.operands[placement.operand];
        let (Content::Factors { a, b, magnitude, .. }, Some(config)) =
            (operand.content, &self.adapter_config)
        else {
            unreachable!("the operand has an adapter's factors")
        };
        let factors = [a, b].map(|index| self.open_input(index));
        let module = self.format_module_name(operand);
        let segments = [Some(&*module), placement.parameter_name.as_deref()];
        let name = segments.into_iter().flatten().collect::<Vec<_>>().join(".");
        let scale = config.compute_scale(
            &name,
            factors[0].get_tensor().shape[0],
            placement.layout.matrix_count,
        )?;
        Ok(LowRankUpdate::new(
            factors,
            magnitude.map(|index| self.open_input(index)),
            scale,
            placement.layout,
        ))
    }

    /// Splits `placement` into the parts that lie in one matrix each.
    fn list_products(
        &self,
        placement: &Placement,
        update: &Arc<LowRankUpdate>,
    ) -> Result<Vec<Part<Product>>> {
        let ([row_count, column_count], Placement { range, offset, .. }) =
            (update.get_matrix_shape(), placement);
        let (matrix_size, end) = (row_count * column_count, offset + range.end - range.start);
        let output_span = if update.layout.is_transposed { matrix_size } else { column_count };
        if update.magnitude.is_some()
            && (offset % output_span != 0
                || end % output_span != 0
                || update.layout.matrix_count > 1)
        {
            return Err(CheckpointError::UnsupportedAdapter(format!(
                "the base splits the weights that DoRA normalizes in {:?}. Call \
                 merge_and_unload() and push the merged model with --checkpoint",
                self.operands[placement.operand].get_module()
            )));
        }
        let create_part = |matrix_index: u64| {
            let origin = matrix_index * matrix_size;
            let (start, end) = (origin.max(*offset), end.min(origin + matrix_size));
            let source = Product { update: update.clone(), matrix_index };
            Part {
                range: range.start + start - offset..range.start + end - offset,
                source,
                offset: start - origin,
            }
        };
        Ok((offset / matrix_size..end.div_ceil(matrix_size)).map(create_part).collect())
    }

    /// Returns the update that `placements` make to the base's tensor at `index`.
    pub(super) fn create_update(
        &self,
        index: usize,
        mut placements: Vec<&Placement>,
        low_rank_updates: &mut LowRankUpdates,
    ) -> Result<Update> {
        let base = FloatTensor::new(self.base, index).expect("only float tensors are updated");
        let (mut values, mut token_rows, mut products) = (Vec::new(), Vec::new(), Vec::new());
        placements.sort_by_key(|placement| placement.range.start);
        // The last placement of the values, of the token rows and of the products.
        let mut previous: [Option<&Placement>; 3] = [None; 3];
        for placement in placements {
            let Placement { range, operand, offset, layout, .. } = placement;
            let create_part = |index| {
                let source = self.open_input(index);
                Part {
                    range: range.clone(),
                    source: if layout.is_transposed { source.transpose() } else { source },
                    offset: *offset,
                }
            };
            let kind_index = match self.operands[*operand].content {
                Content::Values(index) => {
                    values.push(create_part(index));
                    0
                }
                Content::TokenRows(index) => {
                    token_rows.push(create_part(index));
                    1
                }
                Content::Factors { .. } => {
                    if !low_rank_updates.contains_key(operand) {
                        low_rank_updates
                            .insert(*operand, Arc::new(self.create_low_rank(placement)?));
                    }
                    products.extend(self.list_products(placement, &low_rank_updates[operand])?);
                    2
                }
            };
            if let Some(other) = previous[kind_index].replace(placement)
                && other.range.end > range.start
            {
                let [first, second] =
                    [other.operand, *operand].map(|index| self.get_input_name(index));
                return Err(describe_collision(first, second));
            }
        }
        let has_token_rows = !token_rows.is_empty();
        let replace_parts = |tensor: Option<FloatTensor>, parts: Vec<_>| match parts.is_empty() {
            true => tensor,
            false => Some(tensor.as_ref().unwrap_or(&base).replace_parts(parts)),
        };
        let replacement = [values, token_rows].into_iter().fold(None, replace_parts);
        Ok(Update { base, replacement, products, has_token_rows, start_dtype: None })
    }
}
