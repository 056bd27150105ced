//! Matrices that the base or the input ties. `docs/checkpoints.md` lists every pairing.

use std::collections::BTreeMap;

use mergemesh_tensor::Tensor;

use super::{Conversion, Update};
use crate::{
    CheckpointError,
    error::{Result, describe_collision},
    module_file::split_tensor_name,
    names::{is_buffer, is_head, is_tieable, is_vocabulary_matrix, may_be_vocabulary_matrix},
    tensors::FloatTensor,
};

pub(super) const UNTYING_HINT: &str = "Train with tied embeddings (in PEFT, \
    ensure_weight_tying=True), or create a pool from a base that has its own lm_head and \
    tie_word_embeddings=false";

impl Conversion<'_> {
    /// Returns the base's matrices of `shape` whose name is selected, with their indexes.
    fn list_matrices(
        &self,
        shape: &[u64],
        is_selected: fn(&str) -> bool,
    ) -> Vec<(usize, FloatTensor)> {
        (self.base.get_layout().get_tensors().iter().enumerate())
            .filter(|(_, tensor)| shape.len() == 2 && tensor.shape == shape)
            .filter(|(_, tensor)| is_selected(&tensor.name))
            .filter_map(|(index, _)| Some((index, FloatTensor::new(self.base, index)?)))
            .collect()
    }

    pub(super) fn list_tieable(&self, shape: &[u64]) -> Vec<(usize, FloatTensor)> {
        self.list_matrices(shape, is_tieable)
    }

    /// Returns whether `extra`, which the base lacks, is a copy of one of the input's `matched`
    /// tensors or, in an adapter, of a frozen matrix.
    pub(super) fn is_tied_copy(
        &self,
        extra: &FloatTensor,
        matched: &[FloatTensor],
    ) -> Result<bool> {
        let tensor = extra.get_tensor();
        // Two untrained vectors can be equal without being tied.
        if tensor.shape.len() != 2
            && !tensor.name.ends_with("decoder.bias")
            && extra.is_constant()?
        {
            return Ok(false);
        }
        let mut frozen = self.list_tieable(&tensor.shape);
        frozen.retain(|(index, _)| self.source.is_adapter() && !self.updates.contains_key(index));
        for candidate in matched.iter().chain(frozen.iter().map(|(_, tensor)| tensor)) {
            if extra.is_copy_of(candidate)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the index of the base's matrix whose update an adapter repeats in the `operands`,
    /// under a `name` that the base lacks. `ensure_weight_tying` saves the head in that way.
    pub(super) fn find_repeated_update(
        &self,
        name: &str,
        operands: &[usize],
    ) -> Result<Option<usize>> {
        if !self.source.is_adapter() || !is_tieable(name) {
            return Ok(None);
        }
        for (&index, update) in &self.updates {
            if !is_vocabulary_matrix(&update.base.get_tensor().name) {
                continue;
            }
            let placements =
                operands.iter().map(|&operand| self.create_mapper().place_operand(operand, index));
            if let Some(placements) = placements.collect::<Option<Vec<_>>>()
                && let Ok(other) = self.create_update(
                    index,
                    placements.iter().flatten().collect(),
                    &mut BTreeMap::new(),
                )
                && update.has_same_result(&other)?
            {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// Returns the tensors of the base whose name says that a model may tie them to `tensor`.
    fn list_tie_candidates(&self, tensor: &Tensor) -> Vec<(usize, FloatTensor)> {
        let Some(module) = tensor.name.strip_suffix(".bias") else {
            return if is_tieable(&tensor.name) {
                self.list_tieable(&tensor.shape)
            } else {
                Vec::new()
            };
        };
        // A masked language model's head shares its bias with its decoder.
        let other =
            module.strip_suffix(".decoder").map_or(format!("{module}.decoder"), str::to_owned);
        let index = self.base.get_layout().find_tensor_index(&format!("{other}.bias"));
        Vec::from_iter(index.and_then(|index| Some((index, FloatTensor::new(self.base, index)?))))
    }

    /// `save_pretrained` saves any shared tensor once, whatever its names are. So if all that a saved
    /// checkpoint lacks are copies in the base, each gets the update of its original. A checkpoint
    /// that lacks anything else, or a large part of the model, omits frozen tensors instead.
    pub(super) fn extend_to_shared_tensors(&mut self, is_input_tied: bool) -> Result<()> {
        let tensors = self.base.get_layout().get_tensors();
        let is_absent =
            |index: &usize| !self.updates.contains_key(index) && !is_buffer(&tensors[*index].name);
        let absent: Vec<_> = (0..tensors.len()).filter(is_absent).collect();
        if 3 * absent.len() > tensors.len() {
            return Ok(());
        }
        let mut shared_updates = BTreeMap::new();
        for index in absent {
            let Some(base) = FloatTensor::new(self.base, index) else { continue };
            if base.is_constant()? {
                continue;
            }
            let mut originals = Vec::new();
            for update in self.updates.values() {
                originals.extend(base.is_copy_of(&update.base)?.then_some(update));
            }
            match &originals[..] {
                [first, others @ ..] if is_input_tied || !is_tieable(&tensors[index].name) => {
                    for other in others {
                        if !first.has_same_result(other)? {
                            return Ok(());
                        }
                    }
                    shared_updates.insert(index, Update { base, ..(*first).clone() });
                }
                _ => return Ok(()),
            }
        }
        self.updates.append(&mut shared_updates);
        Ok(())
    }

    /// A checkpoint saves a tied tensor once, and so does an adapter its trained tokens. Each tensor
    /// of the base that stands for it gets the update: the base's copies of it, and an untied base's
    /// head.
    pub(super) fn extend_to_tied_tensors(&mut self, is_input_tied: Option<bool>) -> Result<()> {
        if is_input_tied == Some(false) {
            return Ok(());
        }
        let has_tied_head =
            is_input_tied == Some(true) && self.is_base_untied && !self.source.is_adapter();
        let mut tied_updates = BTreeMap::new();
        for update in self.updates.values() {
            let tensor = update.base.get_tensor();
            if self.source.is_adapter() && (self.is_base_untied || !update.is_only_token_rows()) {
                continue;
            }
            for (index, base) in self.list_tie_candidates(tensor) {
                let is_tied_head = has_tied_head
                    && is_vocabulary_matrix(&tensor.name)
                    && is_head(&tensor.name) != is_head(&base.get_tensor().name);
                if !self.updates.contains_key(&index)
                    && (is_tied_head || base.is_copy_of(&update.base)?)
                    && let Some(other) =
                        tied_updates.insert(index, Update { base, ..update.clone() })
                    && let (Some(first), Some(second)) = (&other.replacement, &update.replacement)
                    && !first.is_copy_of(second)?
                {
                    return Err(describe_collision(
                        &first.get_tensor().name,
                        &second.get_tensor().name,
                    ));
                }
            }
        }
        self.updates.append(&mut tied_updates);
        Ok(())
    }

    /// Returns whether the base ties the matrix at `index` to one that `update` does not change in
    /// the same way.
    fn is_untied_by(&self, index: usize, update: &Update) -> Result<bool> {
        let mut others =
            self.list_matrices(&update.base.get_tensor().shape, may_be_vocabulary_matrix);
        // The embeddings of two encoders may be equal without being tied.
        let name = &update.base.get_tensor().name;
        let get_file_name = |name: &str| split_tensor_name(name).map(|(file, _)| file.to_owned());
        others.retain(|(_, other)| {
            let tensor = other.get_tensor();
            let has_same_role = is_tieable(&tensor.name) && is_head(&tensor.name) == is_head(name);
            !has_same_role && get_file_name(&tensor.name) == get_file_name(name)
        });
        if others.is_empty() {
            // The base stores the matrix once. A checkpoint that unties it has an unknown tensor.
            let has_head = self.adapter_config.as_ref().is_some_and(|config| config.has_lm_head);
            return Ok(has_head
                && !self.repeated_indexes.contains(&index)
                && !update.is_only_token_rows());
        }
        for (other_index, base) in others {
            let other = self.updates.get(&other_index).cloned();
            if base.is_copy_of(&update.base)?
                && !update.has_same_result(&other.unwrap_or(Update::create_empty(base)))?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails if the input has trained only one use of a matrix that the base ties.
    pub(super) fn check_ties(&self) -> Result<()> {
        for (&index, update) in self.updates.iter().filter(|_| !self.is_base_untied) {
            let name = &update.base.get_tensor().name;
            if is_vocabulary_matrix(name)
                && !update.has_same_result(&Update::create_empty(update.base.clone()))?
                && self.is_untied_by(index, update)?
            {
                return Err(CheckpointError::Mismatch(format!(
                    "the base has tied embeddings, but the input changes {name:?} and not, in the \
                     same way, the matrix that is tied to it, so the merge would not be the trained \
                     model. {UNTYING_HINT}. --force accepts the input"
                )));
            }
        }
        Ok(())
    }
}
