//! Finds the trained parameters that an input should have, and lacks.

use std::collections::{BTreeMap, BTreeSet};

use super::Conversion;
use crate::{
    CheckpointError,
    adapter::AdapterTargets,
    config::find_text_setting,
    error::{Result, list_names},
    mapping::Target,
    names::{is_buffer, remove_numbers, split_layer_index},
};

/// A tensor of the base that the input does not update, although it should.
pub(super) struct MissingTensor {
    pub name: String,
    /// False if it is only reported: the trained model may have lacked it too, as when a model is
    /// loaded without its vision tower, or the adapter updates the same module in other layers.
    is_required: bool,
}

impl Conversion<'_> {
    /// Returns the `targets` that the config of an adapter selects and its weights lack, each with
    /// whether the config names a module that the weights have in no layer.
    fn list_absent_targets<'a>(
        &self,
        selection: &AdapterTargets,
        targets: &'a [Target],
    ) -> Result<Vec<(&'a Target, bool)>> {
        let find_entry = |target: &Target| {
            selection.find_entry(&target.input_name, target.parameter.shape.len())
        };
        let (mut entries, mut lists, mut templates) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for target in targets.iter().filter(|target| target.is_matched) {
            entries.extend(find_entry(target)?);
            lists.extend(split_layer_index(&target.input_name).map(|(list, ..)| list));
            templates.insert(remove_numbers(&target.input_name));
        }
        let layer_count = find_text_setting(&self.model_config, "num_hidden_layers").as_u64();
        let mut absent_targets = Vec::new();
        for target in targets.iter().filter(|target| !target.is_matched) {
            let Some(entry) = find_entry(target)? else { continue };
            let is_required = match split_layer_index(&target.input_name) {
                // The loaded model may have fused these experts, which are then no modules.
                Some((.., rest))
                    if rest.contains("experts.") && split_layer_index(rest).is_some() =>
                {
                    false
                }
                // `transformers` does not load layers beyond the count, which predict further tokens.
                // PEFT loads an adapter that lacks some layers with a warning, and leaves those unchanged.
                Some((list, layer_index, _)) if lists.contains(list) => {
                    let template = remove_numbers(&target.input_name);
                    layer_count.is_none_or(|count| layer_index < count)
                        && !(entries.contains(entry) && templates.contains(&template))
                }
                _ => !entries.contains(entry),
            };
            absent_targets.push((target, is_required));
        }
        Ok(absent_targets)
    }

    pub(super) fn list_missing_tensors(&self, targets: &[Target]) -> Result<Vec<MissingTensor>> {
        let absent_targets = match &self.adapter_config {
            Some(config) => self.list_absent_targets(&config.targets, targets)?,
            None => {
                targets.iter().filter(|t| !t.is_matched).map(|target| (target, false)).collect()
            }
        };
        let mut requirements = BTreeMap::<usize, bool>::new();
        for (target, is_required) in absent_targets {
            for run in &target.parameter.runs {
                *requirements.entry(run.tensor).or_default() |= is_required;
            }
        }
        let create_entry = |(index, is_required): (usize, bool)| {
            let tensor = &self.base.get_layout().get_tensors()[index];
            let is_parameter = tensor.dtype.to_float().is_some() && !is_buffer(&tensor.name);
            is_parameter.then(|| MissingTensor { name: tensor.name.clone(), is_required })
        };
        Ok(requirements.into_iter().filter_map(create_entry).collect())
    }

    /// Fails if an adapter is only a part of what was trained.
    pub(super) fn check_completeness(&self) -> Result<()> {
        let required = self.missing_tensors.iter().filter(|tensor| tensor.is_required);
        let required_names: Vec<_> = required.map(|tensor| &tensor.name).collect();
        let cause = if !self.source.sidecar_files.is_empty() {
            format!(
                "the adapter's directory has other weights in {}, which would be lost. Push the \
                 trained model with --checkpoint",
                list_names(&self.source.sidecar_files)
            )
        } else if !required_names.is_empty() {
            format!(
                "the adapter's config selects {}, but its \
                 weights have no update for them. Save the whole adapter again",
                list_names(&required_names)
            )
        } else {
            return Ok(());
        };
        Err(CheckpointError::Mismatch(format!("{cause}, or pass --force to accept it as it is")))
    }
}
