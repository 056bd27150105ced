//! PEFT's `target_parameters`, which adapts parameters such as stacked experts. The saved factors
//! have only the name of the module, so their parameter follows from their shape and their order.

use std::collections::{BTreeMap, BTreeSet};

use super::{Content, Mapper, Mapping, placement::Pair};
use crate::{
    CheckpointError,
    adapter::ProductLayout,
    error::{Result, list_names},
    loading::{LoadingRules, Parameter},
};

/// The order in which `transformers` defines the parameters of experts, and so PEFT wraps them.
const DEFINITION_ORDER: [&str; 7] =
    ["gate_up_proj", "gate_proj", "up_proj", "down_proj", "w1", "v1", "w2"];
/// Bounds the number of assignments that are tried.
const MAX_PARAMETER_COUNT: usize = 6;

/// A parameter of the adapted module that the config selects.
struct SelectedParameter<'a> {
    name: &'a str,
    index: usize,
    target: &'a Parameter,
}

/// Returns whether `target` has the shape of the product in `input`, and of its transpose.
fn list_fits(input: &Parameter, target: &Parameter) -> [bool; 2] {
    match (&input.shape[..], &target.shape[..]) {
        ([rows, columns], [_, a, b]) => [(rows, columns) == (a, b), (columns, rows) == (a, b)],
        ([_, _], [_, _]) => [input.shape == target.shape, false],
        _ => [false; 2],
    }
}

/// Returns each way to give every one of the `inputs` another candidate that it fits.
fn list_assignments(inputs: &[&Parameter], candidates: &[SelectedParameter]) -> Vec<Vec<usize>> {
    inputs.iter().fold(vec![Vec::new()], |assignments, input| {
        let extend_assignment = |assigned: Vec<usize>| {
            let is_free = |index: &usize| {
                !assigned.contains(index)
                    && list_fits(input, candidates[*index].target).contains(&true)
            };
            (0..candidates.len())
                .filter(is_free)
                .map(|index| [&*assigned, &[index]].concat())
                .collect::<Vec<_>>()
        };
        assignments.into_iter().flat_map(extend_assignment).collect()
    })
}

impl Mapper<'_> {
    /// Returns the adapted modules among `input`, each with its factors from the innermost on.
    fn group_factors<'a>(&self, input: &'a [Parameter]) -> BTreeMap<&'a str, Vec<&'a Parameter>> {
        let mut entries = Vec::new();
        for parameter in input {
            if let Some(index) = parameter.get_stored_index()
                && let Content::Factors { depth, .. } = self.operands[index].content
                && let Some(module) = parameter.name.strip_suffix(".weight")
            {
                entries.push((depth, module, parameter));
            }
        }
        entries.sort_by_key(|(depth, ..)| std::cmp::Reverse(*depth));
        let mut modules = BTreeMap::<_, Vec<_>>::new();
        for (_, module, parameter) in entries {
            modules.entry(module).or_default().push(parameter);
        }
        modules
    }

    fn list_selected_names(&self, module: &str) -> BTreeSet<&str> {
        self.adapter_config.map(|config| config.targets.list_parameters(module)).unwrap_or_default()
    }

    /// Returns the full names of the parameters that the factors in `input` may belong to.
    pub(super) fn list_parameter_names(&self, input: &[Parameter]) -> Vec<String> {
        let format_names = |module| {
            self.list_selected_names(module).into_iter().map(move |name| format!("{module}.{name}"))
        };
        self.group_factors(input).into_keys().flat_map(format_names).collect()
    }

    /// Pairs the factors of parameters with their targets, and records failures in `mapping`.
    pub(super) fn assign_parameters<'a>(
        &'a self,
        input: &'a [Parameter],
        find_target: &dyn Fn(&str) -> Option<(usize, &'a Parameter)>,
        rules: &LoadingRules,
        mapping: &mut Mapping,
    ) -> Vec<Pair<'a>> {
        let mut pairs = Vec::new();
        for (module, inputs) in self.group_factors(input) {
            let find_candidate = |name: &'a str| {
                let (index, target) = find_target(&format!("{module}.{name}"))?;
                Some(SelectedParameter { name, index, target })
            };
            let candidates: Vec<_> =
                self.list_selected_names(module).into_iter().filter_map(find_candidate).collect();
            if candidates.is_empty() {
                continue;
            }
            match self.assign_module(module, &inputs, &candidates, rules) {
                Ok(module_pairs) => pairs.extend(module_pairs),
                Err(cause) => {
                    let create_error = |input: &&Parameter| {
                        (input.runs[0].tensor, CheckpointError::Mismatch(cause.to_string()))
                    };
                    mapping.errors.extend(inputs.iter().map(create_error));
                }
            }
        }
        pairs
    }

    fn assign_module<'a>(
        &self,
        module: &str,
        inputs: &[&'a Parameter],
        candidates: &[SelectedParameter<'a>],
        rules: &LoadingRules,
    ) -> Result<Vec<Pair<'a>>> {
        let describe_failure = |cause: &str| {
            let names: Vec<_> = candidates.iter().map(|candidate| candidate.name).collect();
            CheckpointError::Mismatch(format!(
                "the LoRA factors of {module:?} {cause} its parameters {}. Call \
                 merge_and_unload() and push the merged model with --checkpoint",
                list_names(&names)
            ))
        };
        let mut assignments = match candidates.len() <= MAX_PARAMETER_COUNT {
            true => list_assignments(inputs, candidates),
            false => return Err(describe_failure("cannot be assigned to so many of")),
        };
        if assignments.is_empty() {
            return Err(describe_failure("do not have the shapes of"));
        } else if assignments.len() > 1 {
            let get_position = |index: &usize| {
                DEFINITION_ORDER.iter().position(|name| *name == candidates[*index].name)
            };
            assignments.retain(|indexes| {
                indexes
                    .iter()
                    .map(get_position)
                    .collect::<Option<Vec<_>>>()
                    .is_some_and(|positions| positions.is_sorted())
            });
        }
        let [assignment] = &assignments[..] else {
            return Err(describe_failure("fit several of"));
        };
        let assigned =
            || inputs.iter().zip(assignment).map(|(&input, &index)| (input, &candidates[index]));
        // PEFT orients all stacks of a module alike, so one that is not square decides.
        let find_orientation =
            |(input, candidate): (&Parameter, &SelectedParameter)| match list_fits(
                input,
                candidate.target,
            ) {
                [fits, fits_transposed]
                    if fits != fits_transposed
                        && candidate.target.shape.len() == 3
                        && !candidate.target.is_transposed =>
                {
                    Some(fits_transposed)
                }
                _ => None,
            };
        let create_pair = |(input, &SelectedParameter { name, index, target }): (
            &'a Parameter,
            &SelectedParameter<'a>,
        )| {
            let is_transposed = match list_fits(input, target) {
                [true, true] => (assigned().find_map(find_orientation))
                    .or_else(|| self.infer_stack_orientation(target, rules))
                    .ok_or_else(|| {
                        describe_failure(
                            "are square, and without a known model_type fit both orientations of",
                        )
                    })?,
                [_, fits_transposed] => fits_transposed,
            };
            let matrix_count = if target.shape.len() == 3 { target.shape[0] } else { 1 };
            let selection = Some((name.to_owned(), ProductLayout { matrix_count, is_transposed }));
            Ok(Pair { input, target, target_index: index, selection })
        };
        assigned().map(create_pair).collect()
    }

    /// Returns whether PEFT stores the transpose of `B A` in the stack `target`.
    fn infer_stack_orientation(&self, target: &Parameter, rules: &LoadingRules) -> Option<bool> {
        // Experts that the files store separately are linear layers.
        let is_separate = target.runs.iter().any(|run| run.tensor != target.runs[0].tensor);
        let has_transposed_experts = rules.has_transposed_experts.or(is_separate.then_some(false));
        match self.adapter_config?.peft_version {
            [0, ..19, _] => Some(true),
            [0, 19, 0] => has_transposed_experts.map(|is_transposed| !is_transposed),
            _ => has_transposed_experts,
        }
    }
}
