//! Fits an operand to the parameter that has its name, and locates its elements in the base.

use std::ops::Range;

use mergemesh_tensor::{PayloadError, Tensor};

use super::{Content, Mapper, Mapping};
use crate::{
    CheckpointError,
    adapter::{ProductLayout, has_linear_layer, infer_transposition},
    error::Result,
    loading::{Parameter, Run},
    model_types::is_conv1d_weight,
    names::{has_vocabulary_rows, is_buffer},
};

/// A model pads its vocabulary to a multiple of at most this. Removing more rows renumbers tokens.
const MAX_PADDING_ROW_COUNT: u64 = 4096;

/// Consecutive elements of an operand, and the elements of the base that they update.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Placement {
    /// The index of the base's tensor.
    pub tensor: usize,
    pub range: Range<u64>,
    pub operand: usize,
    /// The index of the first element in the operand, after the transposition in `layout`.
    pub offset: u64,
    pub layout: ProductLayout,
    /// The parameter that `target_parameters` has selected in the operand's module.
    pub parameter_name: Option<String>,
}

/// A parameter of the input, and the one of the base that it updates.
pub(super) struct Pair<'a> {
    pub input: &'a Parameter,
    pub target: &'a Parameter,
    pub target_index: usize,
    /// The name and the layout of a parameter that `target_parameters` has selected.
    pub selection: Option<(String, ProductLayout)>,
}

impl<'a> Pair<'a> {
    pub fn new(input: &'a Parameter, target_index: usize, target: &'a Parameter) -> Self {
        Self { input, target, target_index, selection: None }
    }
}

/// Returns whether `shape` is that of `target`, or of a vocabulary without its padding rows.
fn fits_shape(shape: &[u64], target: &Parameter) -> bool {
    match (shape, &target.shape[..]) {
        ([rows, rest @ ..], [base_rows, base_rest @ ..])
            if rows < base_rows && rest == base_rest =>
        {
            has_vocabulary_rows(&target.name)
                && !target.is_transposed
                && base_rows - rows <= MAX_PADDING_ROW_COUNT.min(*rows)
        }
        (_, base_shape) => shape == base_shape,
    }
}

impl Mapper<'_> {
    /// Returns the placements of the operand at `index` if it updated the base's tensor at `tensor`.
    pub fn place_operand(&self, index: usize, tensor: usize) -> Option<Vec<Placement>> {
        let base = &self.base.get_tensors()[tensor];
        let target = Parameter::from_stored(tensor, base.name.clone(), base.shape.clone(), true);
        let input = self.operands[index].describe_parameter(index, self.tensors);
        self.list_placements(&Pair::new(&input, tensor, &target)).ok()
    }

    pub(super) fn place_pair(&self, pair: &Pair, mapping: &mut Mapping) {
        let (operand, stored_index) = (pair.input.runs[0].tensor, pair.target.get_stored_index());
        let is_float_target = stored_index
            .is_none_or(|index| self.base.get_tensors()[index].dtype.to_float().is_some());
        if let (Content::Values(index), Some(_)) =
            (self.operands[operand].content, pair.input.get_stored_index())
        {
            mapping.counterparts.extend(stored_index.map(|base_index| (operand, base_index)));
            let tensor = &self.tensors[index];
            let is_usable = tensor.shape == pair.target.shape && tensor.dtype.to_float().is_some();
            if !is_float_target || !is_usable && is_buffer(&tensor.name) && tensor.shape.len() != 1
            {
                mapping.ignored.insert(operand);
                return;
            }
        }
        let result = match is_float_target {
            true => self.list_placements(pair),
            false => Err(CheckpointError::Mismatch(format!(
                "module {:?} needs a base weight in F32, F16 or BF16",
                self.operands[operand].get_module()
            ))),
        };
        match result {
            Ok(placements) => mapping.placements.extend(placements),
            Err(error) => drop(mapping.errors.insert(operand, error)),
        }
    }

    fn describe_misfit(&self, pair: &Pair) -> CheckpointError {
        let Parameter { name, shape: base_shape, .. } = pair.target;
        let (operand, shape) = (&self.operands[pair.input.runs[0].tensor], &pair.input.shape);
        let subject = match operand.content {
            Content::Factors { .. } => {
                format!("the product of the LoRA factors of {:?}", operand.get_module())
            }
            Content::Values(index) | Content::TokenRows(index) => {
                format!("tensor {:?}", self.tensors[index].name)
            }
        };
        let hint = match has_vocabulary_rows(name) {
            true => {
                ". For another vocabulary, call resize_token_embeddings on the base, save it, \
                     and create a pool from that directory"
            }
            false => {
                ". For another head, save the model before training, and create a pool from \
                      that directory"
            }
        };
        CheckpointError::Mismatch(format!(
            "{subject} has shape {shape:?}, but {base_shape:?} in the base model{hint}"
        ))
    }

    /// Returns whether the square `weight` belongs to a `Conv1D` layer, and not to a `Linear` one.
    fn is_conv1d_layer(&self, weight: &Tensor) -> Result<bool> {
        let finding = infer_transposition(self.base, weight)
            .or_else(|| is_conv1d_weight(self.model_config, &weight.name));
        // PEFT overwrites `fan_in_fan_out` for each layer, so the file has the last layer's.
        let is_configured = self.adapter_config.is_some_and(|config| config.fan_in_fan_out);
        if finding.is_none() && is_configured && has_linear_layer(self.base) {
            return Err(CheckpointError::Mismatch(format!(
                "{:?} is square, and in a model with Linear and Conv1D layers its LoRA factors fit \
                 both orientations. Create the pool from a directory whose config.json has a \
                 known model_type, or push the merged model with --checkpoint",
                weight.name
            )));
        }
        Ok(finding.unwrap_or(is_configured))
    }

    /// Returns whether the parameter is the transpose of the product of the factor `a` and its `B`.
    fn infer_orientation(&self, a: usize, pair: &Pair) -> Result<bool> {
        let shape = &pair.input.shape;
        let fits_transposed =
            matches!(shape[..], [rows, columns] if fits_shape(&[columns, rows], pair.target));
        match (fits_shape(shape, pair.target), fits_transposed) {
            (false, false) => Err(self.describe_misfit(pair)),
            (true, true) if self.tensors[a].name.ends_with("lora_embedding_A") => Ok(true),
            (true, true) => (pair.target.get_stored_index())
                .map_or(Ok(false), |index| self.is_conv1d_layer(&self.base.get_tensors()[index])),
            _ => Ok(fits_transposed),
        }
    }

    /// Returns a run for each of the rows in the tensor at `index`, which belongs to `operand`.
    fn list_token_runs(&self, operand: usize, index: usize, pair: &Pair) -> Result<Vec<Run>> {
        let (module, tensor) = (self.operands[operand].get_module(), &self.tensors[index]);
        let rows = self.adapter_config.map_or(&[][..], |config| config.find_token_indexes(module));
        let is_valid = |row_count: u64, column_count: u64| {
            tensor.dtype.to_float().is_some()
                && tensor.shape == [rows.len() as u64, column_count]
                && !pair.target.is_transposed
                && rows.iter().all(|&row| row < row_count)
        };
        match pair.target.shape[..] {
            [row_count, length] if is_valid(row_count, length) => {
                let create_run = |(position, row): (u64, &u64)| Run {
                    start: row * length,
                    length,
                    tensor: operand,
                    offset: position * length,
                };
                Ok((0..).zip(rows).map(create_run).collect())
            }
            _ => Err(CheckpointError::Mismatch(format!(
                "tensor {:?} has shape {:?}, which does not fit the {} rows that \
                 trainable_token_indices lists and the shape {:?} in the base model. For added \
                 tokens, call resize_token_embeddings on the base, and create a pool from it",
                tensor.name,
                tensor.shape,
                rows.len(),
                pair.target.shape
            ))),
        }
    }

    fn list_placements(&self, pair: &Pair) -> Result<Vec<Placement>> {
        let Pair { input, target, selection, .. } = pair;
        let (mut runs, operand) = (input.runs.clone(), input.runs[0].tensor);
        let mut layout = ProductLayout { matrix_count: 1, is_transposed: input.is_transposed };
        match (input.get_stored_index().map(|_| self.operands[operand].content), selection) {
            (_, Some((_, selected_layout))) => {
                layout = *selected_layout;
                runs[0].length *= layout.matrix_count;
            }
            (Some(Content::Factors { a, .. }), _) => {
                layout.is_transposed = self.infer_orientation(a, pair)?
            }
            (Some(Content::TokenRows(index)), _) => {
                runs = self.list_token_runs(operand, index, pair)?
            }
            _ if !fits_shape(&input.shape, target) => return Err(self.describe_misfit(pair)),
            (Some(Content::Values(index)), _) if self.tensors[index].dtype.to_float().is_none() => {
                let (tensor, base) =
                    (&self.tensors[index], &self.base.get_tensors()[target.runs[0].tensor]);
                let (name, dtype, base_dtype) = (tensor.name.clone(), tensor.dtype, base.dtype);
                return Err(PayloadError::IntegerDelta { name, dtype, base_dtype }.into());
            }
            _ => {}
        }
        // A transposition applies to a whole tensor, so the other side must be one too.
        let is_entire_tensor = |parameter: &Parameter| {
            parameter.is_transposed || parameter.get_stored_index().is_some()
        };
        if (input.is_transposed || target.is_transposed)
            && !(is_entire_tensor(input) && is_entire_tensor(target))
        {
            return Err(self.describe_misfit(pair));
        }
        layout.is_transposed ^= target.is_transposed;
        let place_run = |run: Run| {
            target.clip_runs(run.start..run.start + run.length).map(move |part| Placement {
                tensor: part.tensor,
                range: part.offset..part.offset + part.length,
                operand: run.tensor,
                offset: run.offset + part.start - run.start,
                layout,
                parameter_name: selection.as_ref().map(|(name, _)| name.clone()),
            })
        };
        Ok(runs.into_iter().flat_map(place_run).collect())
    }
}
