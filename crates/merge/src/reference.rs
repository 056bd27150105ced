//! The spec as a plain scalar fold in contribution id order. It is the test oracle: single-threaded,
//! with every sum in an i128, a total order for each trim, and 64 bytes of memory per model element.

use std::{cmp::Reverse, io, sync::Arc};

use mergemesh_tensor::{
    ChunkSource, FloatDtype, IngestError, Layout, PayloadError, TERM_LIMIT, chunk::visit_ranges,
};
use mergemesh_types::{Contribution, Hash};

use crate::{
    MergeError, Recipe, Strategy,
    arithmetic::{Finalizer, compute_term},
    dither::round_stochastically,
    mask::BLOCK_LENGTH,
    plan::{
        SetPlan, TensorRule, count_kept, create_model_layout, create_set, get_magnitude,
        list_tensor_rules,
    },
};

/// Opens a payload's canonical bytes, so that the oracle shares no reader with the engine.
pub type OpenCanonical<'a> = dyn Fn(&Hash) -> io::Result<Arc<dyn ChunkSource>> + 'a;

#[derive(Clone, Copy, Default)]
struct ElementSums {
    positive_terms: i128,
    positive_weight: i128,
    negative_terms: i128,
    negative_weight: i128,
}

/// Returns the model file that [`crate::Engine::merge_set`] must write.
pub fn fold_set(
    recipe: &Recipe,
    base: &dyn ChunkSource,
    contributions: &[Contribution],
    open_payload: &OpenCanonical<'_>,
) -> Result<Vec<u8>, MergeError> {
    let contributions = create_set(contributions)?;
    let plan = SetPlan::new(recipe, &contributions)?;
    let base_hash = recipe.get_base_payload_hash();
    let base_layout =
        Layout::read(base).map_err(|error| MergeError::for_payload(base_hash, error))?;
    let model_layout = create_model_layout(&base_layout, &plan.set_digest)
        .map_err(|error| MergeError::for_payload(base_hash, error))?;
    let (tensors, rules) = (model_layout.get_tensors(), list_tensor_rules(recipe, &base_layout));
    let mut sums: Vec<Vec<ElementSums>> = (tensors.iter())
        .map(|tensor| vec![ElementSums::default(); tensor.count_elements() as usize])
        .collect();
    for contribution in contributions.iter() {
        add_contribution(
            recipe,
            &plan,
            &base_layout,
            &rules,
            contribution,
            open_payload,
            &mut sums,
        )
        .map_err(|error| MergeError::for_payload(contribution.payload_hash, error))?;
    }

    let base_bytes =
        read_payload(base).map_err(|error| MergeError::for_payload(base_hash, error))?;
    let base_data = &base_bytes[base_layout.get_header().len()..];
    let mut model = [model_layout.get_header(), base_data].concat();
    for ((tensor, rule), sums) in tensors.iter().zip(rules).zip(sums) {
        let Some(dtype) = tensor.dtype.to_float() else { continue };
        let data = &mut model[tensor.range.start as usize..tensor.range.end as usize];
        let dither = plan.dither.as_ref().filter(|_| dtype != FloatDtype::F32);
        let mut prf = None;
        for ((index, element), sums) in (0..).zip(data.chunks_mut(dtype.get_size())).zip(sums) {
            let (block_index, counter) = (index / BLOCK_LENGTH, (index % BLOCK_LENGTH) as u32);
            if counter == 0 {
                let key_name = &tensors[rule.key_index].name;
                prf = dither.map(|dither| dither.derive_block(key_name, block_index));
            }
            let base = dtype.decode_element(element);
            match (finalize_element(recipe, &plan, rule, dtype, base, sums), prf) {
                (None, _) => {}
                (Some(value), None) => dtype.encode_element(value, element),
                (Some(value), Some(prf)) => {
                    let dither = (prf.evaluate(counter) >> 16) as u16;
                    element
                        .copy_from_slice(&round_stochastically(dtype, value, dither).to_le_bytes());
                }
            }
        }
    }
    Ok(model)
}

/// Returns the model's element before it is rounded to `dtype`, or `None` to keep the base's bits.
fn finalize_element(
    recipe: &Recipe,
    plan: &SetPlan,
    rule: TensorRule,
    dtype: FloatDtype,
    base: f32,
    sums: ElementSums,
) -> Option<f32> {
    let total = sums.positive_terms + sums.negative_terms;
    if rule.is_statistic {
        return Finalizer::for_statistics().compute_value(dtype, base, total, plan.total_weight);
    }
    let (sum, agreeing_weight) = if !recipe.get_strategy().has_sign_election() {
        (total, 0)
    } else if total >= 0 {
        (sums.positive_terms, sums.positive_weight)
    } else {
        (sums.negative_terms, sums.negative_weight)
    };
    plan.finalizer.compute_value(dtype, base, sum, agreeing_weight)
}

fn add_contribution(
    recipe: &Recipe,
    plan: &SetPlan,
    base_layout: &Layout,
    rules: &[TensorRule],
    contribution: &Contribution,
    open_payload: &OpenCanonical<'_>,
    sums: &mut [Vec<ElementSums>],
) -> Result<(), IngestError> {
    let payload = read_payload(&*open_payload(&contribution.payload_hash)?)?;
    let weight = contribution.weight;
    for tensor in Layout::read(&payload)?.get_tensors() {
        let base_index = base_layout.match_delta_tensor(tensor)?;
        let base_dtype = base_layout.get_tensors()[base_index].dtype;
        let (Some(dtype), Some(_)) = (tensor.dtype.to_float(), base_dtype.to_float()) else {
            continue;
        };
        let data = &payload[tensor.range.start as usize..tensor.range.end as usize];
        let values: Vec<f32> =
            data.chunks(dtype.get_size()).map(|element| dtype.decode_element(element)).collect();
        let TensorRule { key_index, is_statistic } = rules[base_index];
        let key_name = &base_layout.get_tensors()[key_index].name;
        let is_kept = select_elements(recipe, plan, contribution, key_name, &values);
        for (index, &value) in values.iter().enumerate() {
            if value.is_nan() || f64::from(value.abs()) * f64::from(weight.to_f32()) >= TERM_LIMIT {
                let (index, weight) = (index as u64, weight.to_f32());
                return Err(
                    PayloadError::for_refused_element(&tensor.name, index, value, weight).into()
                );
            }
            let term = if is_statistic || is_kept[index] { compute_term(weight, value) } else { 0 };
            let sums = &mut sums[base_index][index];
            if term > 0 {
                sums.positive_terms += term;
                sums.positive_weight += i128::from(weight.to_integer());
            } else if term < 0 {
                sums.negative_terms += term;
                sums.negative_weight += i128::from(weight.to_integer());
            }
        }
    }
    Ok(())
}

/// Returns whether each of `values` is kept.
fn select_elements(
    recipe: &Recipe,
    plan: &SetPlan,
    contribution: &Contribution,
    key_name: &str,
    values: &[f32],
) -> Vec<bool> {
    let mut is_kept = vec![true; values.len()];
    if recipe.get_strategy() == Strategy::Ties {
        let mut indexes: Vec<usize> = (0..values.len()).collect();
        let kept_count = count_kept(recipe.get_density(), values.len() as u64) as usize;
        if kept_count < indexes.len() {
            let get_rank = |&index: &usize| (Reverse(get_magnitude(values[index])), index);
            indexes.select_nth_unstable_by_key(kept_count, get_rank);
        }
        for &index in indexes.iter().skip(kept_count) {
            is_kept[index] = false;
        }
    } else if let Some(masks) = &plan.masks {
        for (block_index, is_kept) in (0..).zip(is_kept.chunks_mut(BLOCK_LENGTH as usize)) {
            let block = masks.derive_block(key_name, block_index);
            let prf = block.derive_position_prf(&contribution.contribution_id);
            for (counter, is_kept) in (0..).zip(is_kept) {
                *is_kept = block.is_kept(prf.evaluate(counter), block.compute_offset(counter));
            }
        }
    }
    is_kept
}

fn read_payload(source: &dyn ChunkSource) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    visit_ranges(source, [((), 0..source.get_size())], &mut Vec::new(), |_, _, piece| {
        bytes.extend_from_slice(piece);
        io::Result::Ok(())
    })?;
    Ok(bytes)
}
