//! Finds the trained parameters that an input should have and lacks, and the factors that an adapter
//! has and should lack.

use std::collections::{BTreeMap, BTreeSet};

use super::Conversion;
use crate::{
    CheckpointError,
    adapter::AdapterConfig,
    config::find_text_setting,
    error::{Result, list_names},
    mapping::{Content, Target},
    names::{is_buffer, remove_numbers, split_layer_index},
};

/// A tensor of the base that the input does not update, although it should.
pub(super) struct MissingTensor {
    pub name: String,
    /// False if it is only reported: the trained model may have lacked it too, as when a model is
    /// loaded without its vision tower.
    is_required: bool,
}

impl Conversion<'_> {
    /// Returns the `targets` that the config of an adapter selects and its weights lack, each with
    /// whether the adapted model evidently had it.
    fn list_absent_targets<'a>(
        &self,
        config: &AdapterConfig,
        targets: &'a [Target],
    ) -> Result<Vec<(&'a Target, bool)>> {
        let find_entry = |target: &Target| {
            config.targets.find_entry(&target.input_name, target.parameter.shape.len())
        };
        let (mut entries, mut lists, mut templates) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for target in targets.iter().filter(|target| target.is_matched) {
            entries.extend(find_entry(target)?);
            lists.extend(split_layer_index(&target.input_name).map(|(list, ..)| list));
            templates.insert(remove_numbers(&target.input_name));
        }
        let layer_count = find_text_setting(&self.model_config, "num_hidden_layers").as_u64();
        let shared_layer_count =
            find_text_setting(&self.model_config, "num_kv_shared_layers").as_u64().unwrap_or(0);
        let matched_modules: BTreeSet<_> = (targets.iter().filter(|target| target.is_matched))
            .filter_map(|target| target.input_name.strip_suffix(".weight"))
            .collect();
        let mut absent_targets = Vec::new();
        for target in targets.iter().filter(|target| !target.is_matched) {
            // This decides for a target that is not in a list of layers which the model had.
            let is_expected = match (find_entry(target)?, target.input_name.strip_suffix(".bias")) {
                (Some(entry), _) => !entries.contains(entry),
                (None, Some(module)) if config.targets.is_bias_trained(module)? => {
                    matched_modules.contains(module)
                }
                _ => continue,
            };
            let is_adapted_elsewhere = templates.contains(&remove_numbers(&target.input_name));
            let is_required = match split_layer_index(&target.input_name) {
                // The loaded model may have fused these experts, which are then no modules.
                Some((.., rest))
                    if rest.contains("experts.")
                        && split_layer_index(rest).is_some()
                        && !is_adapted_elsewhere =>
                {
                    false
                }
                // `transformers` does not load layers beyond the count, which predict further tokens,
                // nor the projections of layers that reuse the keys and values of others.
                Some((list, layer_index, rest)) if lists.contains(list) => {
                    let is_key_or_value = rest.contains("k_proj") || rest.contains("v_proj");
                    let unused_count = if is_key_or_value { shared_layer_count } else { 0 };
                    layer_count.is_none_or(|count| layer_index < count.saturating_sub(unused_count))
                }
                Some((list, ..)) if config.has_decoder && list.contains("decoder") => true,
                _ => is_expected,
            };
            absent_targets.push((target, is_required));
        }
        Ok(absent_targets)
    }

    pub(super) fn list_missing_tensors(&self, targets: &[Target]) -> Result<Vec<MissingTensor>> {
        let absent_targets = match &self.adapter_config {
            Some(config) => self.list_absent_targets(config, targets)?,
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

    /// Returns the modules with LoRA factors that the adapter's config does not select.
    fn list_unselected_modules(&self) -> Result<Vec<&str>> {
        let Some(config) = &self.adapter_config else { return Ok(Vec::new()) };
        let mut modules = Vec::new();
        for operand in &self.operands {
            if matches!(operand.content, Content::Factors { .. })
                && !config.targets.is_loaded(&self.format_module_name(operand))?
            {
                modules.push(operand.get_module());
            }
        }
        Ok(modules)
    }

    /// Fails if an adapter is only a part of what was trained, or has more than PEFT loads.
    pub(super) fn check_completeness(&self) -> Result<()> {
        let required = self.missing_tensors.iter().filter(|tensor| tensor.is_required);
        let required_names: Vec<_> = required.map(|tensor| &tensor.name).collect();
        let unselected_modules = self.list_unselected_modules()?;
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
        } else if !unselected_modules.is_empty() {
            format!(
                "the adapter's weights have LoRA factors for {}, which its config does not select \
                 and PEFT does not load. Load the adapter and save it again",
                list_names(&unselected_modules)
            )
        } else {
            return Ok(());
        };
        Err(CheckpointError::Mismatch(format!("{cause}, or pass --force to accept it as it is")))
    }
}
