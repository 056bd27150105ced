//! Groups the tensors of an input by what they do to a parameter.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_tensor::Tensor;

use crate::{
    CheckpointError,
    adapter::{AdapterConfig, Role, parse_adapter_name},
    error::{Result, describe_collision},
    loading::Parameter,
    names::normalize_names,
};

/// Indexes in the input's layout.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Content {
    /// The trained values.
    Values(usize),
    /// The trained values of the rows that `trainable_token_indices` lists.
    TokenRows(usize),
    Factors {
        a: usize,
        b: usize,
        magnitude: Option<usize>,
        /// PEFT wraps a module once for each adapted parameter, and the outermost wrapper has 0.
        depth: usize,
    },
}

pub(crate) struct Operand {
    /// The parameter's name without wrappers. For an adapted module, that of its `weight`.
    pub name: String,
    pub content: Content,
}

impl Operand {
    pub fn get_module(&self) -> &str {
        self.name.strip_suffix(".weight").unwrap_or(&self.name)
    }

    pub fn list_tensors(&self) -> Vec<usize> {
        match self.content {
            Content::Values(index) | Content::TokenRows(index) => vec![index],
            Content::Factors { a, b, magnitude, .. } => {
                [a, b].into_iter().chain(magnitude).collect()
            }
        }
    }

    /// Returns the operand at `index` as a stored tensor. Factors have the shape of `B A`.
    pub fn describe_parameter(&self, index: usize, tensors: &[Tensor]) -> Parameter {
        let (shape, is_float) = match self.content {
            Content::Values(index) => {
                (tensors[index].shape.clone(), tensors[index].dtype.to_float().is_some())
            }
            Content::TokenRows(index) => (tensors[index].shape.clone(), false),
            Content::Factors { a, b, .. } => {
                ([&tensors[b].shape[..1], &tensors[a].shape[1..]].concat(), true)
            }
        };
        Parameter::from_stored(index, self.name.clone(), shape, is_float)
    }
}

fn create_factors(
    module: &str,
    depth: usize,
    [a, b, magnitude]: [Option<usize>; 3],
    tensors: &[Tensor],
    config: Option<&AdapterConfig>,
) -> Result<Content> {
    let refuse_module =
        |cause: String| Err(CheckpointError::Mismatch(format!("module {module:?} {cause}")));
    let is_float = |index: &usize| tensors[*index].dtype.to_float().is_some();
    let (Some(a), Some(b), Some(config)) = (a.filter(is_float), b.filter(is_float), config) else {
        return refuse_module("needs both LoRA factors, in F32, F16 or BF16".to_owned());
    };
    // A convolution's A has the kernel's dimensions, and its B a kernel of size 1.
    let (a_shape, b_shape) = (&tensors[a].shape, &tensors[b].shape);
    let is_product = matches!((&a_shape[..], &b_shape[..]), ([rank, _, ..], [_, b_rank, kernel @ ..])
        if rank == b_rank && kernel.iter().all(|&length| length == 1));
    if !is_product || a_shape.contains(&0) || b_shape.contains(&0) {
        return refuse_module(format!(
            "has LoRA factors of the shapes {a_shape:?} and {b_shape:?}, which have no product"
        ));
    }
    let is_magnitude =
        |index: &usize| is_float(index) && tensors[*index].count_elements() == b_shape[0];
    let uses_dora = config.uses_dora.unwrap_or(magnitude.is_some());
    if uses_dora && !magnitude.as_ref().is_some_and(is_magnitude) {
        return refuse_module(format!(
            "needs a lora_magnitude_vector of {} floats for DoRA",
            b_shape[0]
        ));
    } else if !uses_dora && magnitude.is_some() {
        return refuse_module("has a lora_magnitude_vector, but use_dora is false".to_owned());
    }
    Ok(Content::Factors { a, b, magnitude, depth })
}

/// Returns the operands of an input that has `tensors`, ordered by name.
pub(crate) fn list_operands(
    tensors: &[Tensor],
    config: Option<&AdapterConfig>,
) -> Result<Vec<Operand>> {
    let component = config.map_or("", |config| &config.component);
    let names = normalize_names(tensors.iter().map(|tensor| &tensor.name[component.len()..]));
    let name_set: BTreeSet<&String> = names.iter().collect();
    let mut indexes_by_name = BTreeMap::new();
    let (mut operands, mut modules) = (Vec::new(), BTreeMap::<_, [Option<usize>; 3]>::new());
    for (index, name) in names.iter().enumerate() {
        // With `bias="all"`, PEFT saves a saved module's bias twice more: frozen, and trained.
        let is_redundant =
            |segment| name.contains(segment) && name_set.contains(&name.replace(segment, "."));
        if [".original_module.", ".modules_to_save."].into_iter().any(is_redundant) {
            continue;
        }
        let other_index = match parse_adapter_name(name) {
            None => {
                operands.push(Operand { name: name.clone(), content: Content::Values(index) });
                indexes_by_name.insert(name, index)
            }
            Some((module, Role::TokenRows)) => {
                operands.push(Operand {
                    name: format!("{module}.weight"),
                    content: Content::TokenRows(index),
                });
                indexes_by_name.insert(name, index)
            }
            Some((module, role)) => {
                let depth = tensors[index].name.matches(".base_layer").count();
                modules.entry((module, depth)).or_default()[role as usize].replace(index)
            }
        };
        if let Some(other_index) = other_index {
            return Err(describe_collision(&tensors[other_index].name, &tensors[index].name));
        }
    }
    for ((module, depth), indexes) in modules {
        let content = create_factors(module, depth, indexes, tensors, config)?;
        operands.push(Operand { name: format!("{module}.weight"), content });
    }
    operands.sort_by(|left, right| left.name.cmp(&right.name));
    Ok(operands)
}
