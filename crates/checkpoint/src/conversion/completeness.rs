//! Finds the trained parameters that an input should have, and lacks.

use std::collections::BTreeSet;

use super::Conversion;
use crate::{
    CheckpointError,
    adapter_targets::AdapterTargets,
    error::{Result, list_names},
    names::is_buffer,
};

/// A tensor of the base that the input does not update, although it should.
pub(super) struct MissingTensor {
    pub name: String,
    /// False if the trained model may have lacked it too, as when a model is loaded without its
    /// pooler or its vision tower.
    is_required: bool,
}

/// Splits `name` at its first numbered segment, into the name of the list and that number.
fn split_layer_index(name: &str) -> Option<(&str, u64)> {
    name.match_indices('.').find_map(|(position, _)| {
        Some((&name[..position], name[position + 1..].split('.').next()?.parse().ok()?))
    })
}

impl Conversion<'_> {
    /// `input_names` has the name that the input would give to each tensor of the base, and
    /// `layer_count` is the base's number of layers.
    pub(super) fn list_missing_tensors(
        &self,
        input_names: &[String],
        layer_count: Option<u64>,
    ) -> Result<Vec<MissingTensor>> {
        let tensors = self.base.get_layout().get_tensors();
        let absent_indexes = (0..tensors.len()).filter(|index| {
            !self.updates.contains_key(index)
                && tensors[*index].dtype.to_float().is_some()
                && !is_buffer(&tensors[*index].name)
        });
        let create_entry = |index: usize, is_required| MissingTensor {
            name: tensors[index].name.clone(),
            is_required,
        };
        let Some(config) = &self.adapter_config else {
            return Ok(absent_indexes.map(|index| create_entry(index, false)).collect());
        };
        let find_entry = |index: usize| {
            find_config_entry(&config.targets, &input_names[index], tensors[index].shape.len())
        };
        let (mut present_entries, mut present_lists) = (BTreeSet::new(), BTreeSet::new());
        for &index in self.updates.keys() {
            present_entries.extend(find_entry(index)?);
            present_lists.extend(split_layer_index(&input_names[index]).map(|(list, _)| list));
        }
        let mut missing_tensors = Vec::new();
        for index in absent_indexes {
            let Some(entry) = find_entry(index)? else { continue };
            let is_required = match split_layer_index(&input_names[index]) {
                // `transformers` does not load layers beyond the count, which predict further tokens.
                Some((list, layer_index)) if present_lists.contains(list) => {
                    layer_count.is_none_or(|count| layer_index < count)
                }
                _ => !present_entries.contains(entry),
            };
            missing_tensors.push(create_entry(index, is_required));
        }
        Ok(missing_tensors)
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
                "target_modules or modules_to_save in the adapter's config selects {}, but its \
                 weights have no update for them. Save the whole adapter again",
                list_names(&required_names)
            )
        } else {
            return Ok(());
        };
        Err(CheckpointError::Mismatch(format!("{cause}, or pass --force to accept it as it is")))
    }
}

/// Returns the entry of the adapter's config that selects the tensor `name`.
fn find_config_entry<'a>(
    targets: &'a AdapterTargets,
    name: &str,
    dimension_count: usize,
) -> Result<Option<&'a str>> {
    match (targets.find_saved_entry(name), name.strip_suffix(".weight")) {
        (None, Some(module)) if dimension_count > 1 => targets.find_target_entry(module),
        (entry, _) => Ok(entry),
    }
}
