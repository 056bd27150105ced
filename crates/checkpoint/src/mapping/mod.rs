//! Decides which elements of the base each tensor of an input updates, from names and shapes alone.
//!
//! The base and the input are each in the form of a model's files or in the form that
//! `transformers` loads. The combination that leaves the fewest tensors without a match applies.

mod name_matches;
mod operand;
mod parameter_targets;
mod placement;

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_tensor::{Layout, Tensor};
use rayon::prelude::*;
use serde_json::Value;

use self::name_matches::{NameIndex, match_names};
pub(crate) use self::{
    operand::{Content, Operand, list_operands},
    placement::Placement,
};
use crate::{
    CheckpointError,
    adapter::AdapterConfig,
    error::{Result, list_names},
    loading::{LoadingRules, Parameter},
    names::{is_buffer, is_tieable, normalize_names, remove_numbers},
};

/// A parameter of the base, as the input sees it.
pub(crate) struct Target {
    /// The name that the input would give to it.
    pub input_name: String,
    pub parameter: Parameter,
    pub is_matched: bool,
}

#[derive(Default)]
pub(crate) struct Mapping {
    pub placements: Vec<Placement>,
    pub targets: Vec<Target>,
    /// For an operand with the name of a stored tensor, that tensor's index in the base.
    pub counterparts: BTreeMap<usize, usize>,
    /// The operands whose name the base lacks.
    pub unmatched: BTreeSet<usize>,
    /// The operands that match something that is not merged.
    pub ignored: BTreeSet<usize>,
    /// Why operands that match by name don't fit.
    pub errors: BTreeMap<usize, CheckpointError>,
}

impl Mapping {
    fn count_failures(&self) -> usize {
        self.unmatched.len() + self.errors.len()
    }

    /// Returns what decides the delta, in an order that does not depend on the matching.
    fn list_locations(&self) -> BTreeSet<impl Ord + use<>> {
        let locate_elements =
            |Placement { tensor, range, operand, offset, layout, .. }: &Placement| {
                (*tensor, range.start, range.end, *operand, *offset, layout.is_transposed)
            };
        self.placements.iter().map(locate_elements).collect()
    }

    /// Returns the base's tensors that each operand updates.
    fn list_pairs(&self) -> BTreeSet<(usize, usize)> {
        self.placements.iter().map(|placement| (placement.operand, placement.tensor)).collect()
    }
}

pub(crate) struct Mapper<'a> {
    pub base: &'a Layout,
    pub tensors: &'a [Tensor],
    pub operands: &'a [Operand],
    pub adapter_config: Option<&'a AdapterConfig>,
    /// The base's `config.json`, or else the input's.
    pub model_config: &'a Value,
}

/// The tensors of the base, and the operands of the input, as they are stored.
struct StoredForms {
    base: Vec<Parameter>,
    input: Vec<Parameter>,
}

/// Returns a function that gives the shape of the parameter in `parameters` that has a name.
fn index_shapes(parameters: &[Parameter]) -> impl Fn(&str) -> Option<Vec<u64>> {
    let index = NameIndex::new(parameters.iter().map(|parameter| parameter.name.as_str()));
    move |name| Some(parameters[*index.list_equivalents(name).first()?].shape.clone())
}

impl Mapper<'_> {
    pub fn find_mapping(&self) -> Result<Mapping> {
        let stored = self.describe_stored_forms()?;
        let rules = LoadingRules::for_config(self.model_config);
        let mapping = self.select_forms(&stored, &rules)?;
        if rules.is_model_known() || self.is_complete(&mapping) {
            return Ok(mapping);
        }
        Ok(self.search_rules(&stored, &mapping)?.unwrap_or(mapping))
    }

    fn describe_stored_forms(&self) -> Result<StoredForms> {
        let tensors = self.base.get_tensors();
        let names = normalize_names(tensors.iter().map(|tensor| &*tensor.name));
        let mut distinct_names = BTreeSet::new();
        let repeated: Vec<_> = names.iter().filter(|name| !distinct_names.insert(*name)).collect();
        if !repeated.is_empty() {
            let message = format!("the base has several variants of {}", list_names(&repeated));
            return Err(CheckpointError::Mismatch(message));
        }
        let describe_tensor = |((index, tensor), name): ((usize, &Tensor), String)| {
            Parameter::from_stored(
                index,
                name,
                tensor.shape.clone(),
                tensor.dtype.to_float().is_some(),
            )
        };
        let operands = self.operands.iter().enumerate();
        Ok(StoredForms {
            base: tensors.iter().enumerate().zip(names).map(describe_tensor).collect(),
            input: operands
                .map(|(index, operand)| operand.describe_parameter(index, self.tensors))
                .collect(),
        })
    }

    /// Returns whether only those operands lack a match that a base commonly omits.
    fn is_complete(&self, mapping: &Mapping) -> bool {
        let is_optional = |index: &usize| {
            let Operand { name, content } = &self.operands[*index];
            let is_integer = match *content {
                Content::Values(index) => self.tensors[index].dtype.to_float().is_none(),
                _ => false,
            };
            is_buffer(name) || is_tieable(name) || is_integer
        };
        mapping.errors.is_empty() && mapping.unmatched.iter().all(is_optional)
    }

    /// Tries the base and the input in both forms.
    fn select_forms(&self, stored: &StoredForms, rules: &LoadingRules) -> Result<Mapping> {
        let match_forms =
            |base: &[Parameter], input: &[Parameter]| self.match_forms(stored, base, input, rules);
        let as_stored = match_forms(&stored.base, &stored.input);
        let is_changed = |parameter: &Parameter| rules.is_changing(&parameter.name);
        let is_exact = as_stored.as_ref().is_ok_and(|mapping| mapping.count_failures() == 0);
        if is_exact && self.adapter_config.is_none()
            || !stored.base.iter().chain(&stored.input).any(is_changed)
        {
            return as_stored;
        }
        let get_content = |operand: &Parameter| self.operands[operand.runs[0].tensor].content;
        let has_all_rows =
            |operand: &&Parameter| !matches!(get_content(operand), Content::TokenRows(_));
        let whole_operands: Vec<_> = stored.input.iter().filter(has_all_rows).cloned().collect();
        let base = rules.load_tensors(&stored.base, &index_shapes(&whole_operands));
        let mut candidates = vec![as_stored, match_forms(&base, &stored.input)];
        if let [Ok(first), Ok(second)] = &candidates[..]
            && is_exact
            && second.count_failures() == 0
        {
            return match first.list_pairs().symmetric_difference(&second.list_pairs()).next() {
                // Only the loaded form tells which modules the adapter's config selects.
                None => candidates.remove(1),
                Some(&(operand, _)) => Err(self.describe_ambiguity(operand, &[first, second])),
            };
        }
        // A module's values and its factors are converted separately.
        let (factors, values): (Vec<_>, Vec<_>) = stored
            .input
            .iter()
            .cloned()
            .partition(|operand| matches!(get_content(operand), Content::Factors { .. }));
        let find_shape = index_shapes(&stored.base);
        let input =
            [factors, values].map(|operands| rules.load_tensors(&operands, &find_shape)).concat();
        candidates.extend([match_forms(&base, &input), match_forms(&stored.base, &input)]);
        let get_rank = |result: &Result<Mapping>| match result {
            Ok(mapping) => (!self.is_complete(mapping), mapping.count_failures()),
            // An ambiguous name is reported unless another combination matches most operands.
            Err(_) => (true, self.operands.len() / 2),
        };
        candidates.into_iter().min_by_key(get_rank).expect("there are four candidates")
    }

    fn describe_ambiguity(&self, operand: usize, mappings: &[&Mapping]) -> CheckpointError {
        let placements = mappings.iter().flat_map(|mapping| &mapping.placements);
        let tensors = placements.filter(|placement| placement.operand == operand);
        let names: BTreeSet<_> = tensors.map(|p| &self.base.get_tensors()[p.tensor].name).collect();
        CheckpointError::Mismatch(format!(
            "{:?} is ambiguous: transformers renames tensors at loading, so it may update {} in \
             the base. Push the merged model with --checkpoint",
            self.operands[operand].name,
            list_names(&Vec::from_iter(names))
        ))
    }

    /// Without a known model type, any type's rules apply that match everything and agree.
    fn search_rules(&self, stored: &StoredForms, failed: &Mapping) -> Result<Option<Mapping>> {
        let failures = failed.unmatched.iter().chain(failed.errors.keys());
        let unused = failed.targets.iter().filter(|target| !target.is_matched);
        let names = failures
            .map(|&index| &*self.operands[index].name)
            .chain(unused.map(|t| &*t.parameter.name));
        // The layers of a model repeat their names, so one of each selects the rules to try.
        let samples: BTreeMap<_, _> = names.map(|name| (remove_numbers(name), name)).collect();
        let describe_type = |model_type: &'static str| {
            let rules = LoadingRules::assume_type(model_type, self.model_config);
            let effects: Vec<_> =
                samples.values().map(|name| rules.describe_effect(name)).collect();
            (effects, model_type)
        };
        // Many types have the same effect on these names, and a trial costs time for every tensor.
        let types: BTreeMap<_, _> =
            LoadingRules::list_distinct_types().into_par_iter().map(describe_type).collect();
        let try_type = |(effects, model_type): (Vec<Option<_>>, &'static str)| {
            effects.iter().flatten().next()?;
            let rules = LoadingRules::assume_type(model_type, self.model_config);
            let mapping = self.select_forms(stored, &rules).ok()?;
            self.is_complete(&mapping).then_some((model_type, mapping))
        };
        let mut found: Vec<_> = types.into_iter().filter_map(try_type).collect();
        let best_count = found.iter().map(|(_, mapping)| mapping.count_failures()).min();
        found.retain(|(_, mapping)| Some(mapping.count_failures()) == best_count);
        found.dedup_by(|(_, left), (_, right)| left.list_locations() == right.list_locations());
        if found.len() > 1 {
            let types: Vec<_> = found.iter().map(|(model_type, _)| model_type).collect();
            return Err(CheckpointError::Mismatch(format!(
                "the input's tensors match the base's in different ways for the model types {}. \
                 Create the pool from a directory whose config.json has the model_type",
                list_names(&types)
            )));
        }
        Ok(found.pop().map(|(_, mapping)| mapping))
    }

    /// Matches the parameters of the `input` with those of the `base`.
    fn match_forms(
        &self,
        stored: &StoredForms,
        base: &[Parameter],
        input: &[Parameter],
        rules: &LoadingRules,
    ) -> Result<Mapping> {
        // The rules of a submodule may have renamed tensors outside it, so their names count too.
        let loaded_names: BTreeSet<_> = base.iter().map(|parameter| &parameter.name).collect();
        let renamed = stored.base.iter().filter(|tensor| !loaded_names.contains(&tensor.name));
        let candidates: Vec<_> = base.iter().chain(renamed).collect();
        let base_names: Vec<_> = candidates.iter().map(|parameter| &*parameter.name).collect();

        let parameter_names = self.list_parameter_names(input);
        let names = input.iter().map(|parameter| &parameter.name).chain(&parameter_names);
        let matches = match_names(&base_names, base.len(), names.map(String::as_str).collect())?;
        let find_target =
            |name: &str| matches.find_index(name).map(|index| (index, candidates[index]));

        let mut mapping = Mapping::default();
        let mut pairs = self.assign_parameters(input, &find_target, rules, &mut mapping);
        let mut is_matched = vec![false; candidates.len()];
        let assigned: BTreeSet<_> = pairs.iter().map(|pair| pair.input.runs[0].tensor).collect();
        for parameter in input {
            let first_operand = parameter.runs[0].tensor;
            if assigned.contains(&first_operand) || mapping.errors.contains_key(&first_operand) {
                continue;
            }
            match find_target(&parameter.name) {
                Some((index, target)) => pairs.push(placement::Pair::new(parameter, index, target)),
                None => mapping.unmatched.extend(parameter.runs.iter().map(|run| run.tensor)),
            }
        }
        let mut matched_tensors = BTreeSet::new();
        for pair in pairs {
            is_matched[pair.target_index] = true;
            if pair.target_index >= base.len() {
                matched_tensors.extend(pair.target.get_stored_index());
            }
            self.place_pair(&pair, &mut mapping);
        }
        // A conversion drops the parts of a tensor whose position the other side does not reveal.
        let used: BTreeSet<_> = input.iter().flat_map(|p| &p.runs).map(|run| run.tensor).collect();
        mapping.unmatched.extend((0..self.operands.len()).filter(|index| !used.contains(index)));
        let create_target = |(index, parameter): (usize, &Parameter)| Target {
            input_name: matches.format_input_name(&parameter.name),
            is_matched: is_matched[index]
                || parameter.runs.iter().any(|run| matched_tensors.contains(&run.tensor)),
            parameter: parameter.clone(),
        };
        mapping.targets = base.iter().enumerate().map(create_target).collect();
        Ok(mapping)
    }
}
