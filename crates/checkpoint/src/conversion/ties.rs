//! Matrices that the base or the input ties. `docs/checkpoints.md` lists every pairing.

use std::collections::BTreeMap;

use super::{Conversion, Entry, Update, describe_collision};
use crate::{
    CheckpointError,
    adapter::LowRankUpdate,
    error::Result,
    module_file::split_tensor_name,
    names::{is_head, is_tieable, is_vocabulary_matrix, may_be_vocabulary_matrix},
    tensors::FloatTensor,
};

pub(super) const UNTYING_HINT: &str = "Train with tied embeddings (in PEFT, \
    ensure_weight_tying=True), or create a pool from a base that has its own lm_head and \
    tie_word_embeddings=false";

impl Update<'_> {
    /// Returns whether `other` changes a copy of this base tensor to the same values.
    fn has_same_result(&self, other: &Self) -> Result<bool> {
        let [values, other_values] = [self, other].map(|u| u.replacement.unwrap_or(u.base));
        let load_factors = |u: &Self| u.low_rank.map(|update| update.load_factors()).transpose();
        Ok(load_factors(self)? == load_factors(other)?
            && (values.is_copy_of(&other_values)? || other_values.is_copy_of(&values)?))
    }
}

impl<'a> Conversion<'a> {
    /// Returns the base's matrices of `shape` whose name is selected, with their indexes.
    fn list_matrices(
        &self,
        shape: &[u64],
        is_selected: fn(&str) -> bool,
    ) -> Vec<(usize, FloatTensor<'a>)> {
        (self.base.get_layout().get_tensors().iter().enumerate())
            .filter(|(_, tensor)| shape.len() == 2 && tensor.shape == shape)
            .filter(|(_, tensor)| is_selected(&tensor.name))
            .filter_map(|(index, _)| Some((index, FloatTensor::new(self.base, index)?)))
            .collect()
    }

    pub(super) fn list_tieable(&self, shape: &[u64]) -> Vec<(usize, FloatTensor<'a>)> {
        self.list_matrices(shape, is_tieable)
    }

    /// Returns whether `extra`, which the base lacks, is a copy of a tensor that the base has.
    pub(super) fn is_tied_copy(&self, extra: &FloatTensor) -> Result<bool> {
        let mut candidates: Vec<_> = self.updates.values().filter_map(|u| u.replacement).collect();
        if self.source.is_adapter() {
            let tieable = self.list_tieable(&extra.tensor.shape).into_iter();
            let frozen = tieable.filter(|(index, _)| !self.updates.contains_key(index));
            candidates.extend(frozen.map(|(_, tensor)| tensor));
        }
        for candidate in candidates {
            // Two small vectors can be equal by chance, as untrained biases are.
            let is_distinctive =
                extra.tensor.shape.len() == 2 || extra.tensor.name.ends_with("decoder.bias");
            if is_distinctive && extra.is_copy_of(&candidate)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the index of the base's matrix whose update an adapter repeats in `entry`, under a
    /// `name` that the base lacks. `ensure_weight_tying` saves the head in that way.
    pub(super) fn find_repeated_update(&self, name: &str, entry: &Entry) -> Result<Option<usize>> {
        let Some(config) = self.adapter_config.as_ref().filter(|_| is_tieable(name)) else {
            return Ok(None);
        };
        let get_tensor = |index: Option<usize>| FloatTensor::new(&self.source.reader, index?);
        let (layout, module) = (self.base.get_layout(), name.trim_end_matches(".weight"));
        for (&index, update) in &self.updates {
            let target = update.base.tensor;
            if !is_vocabulary_matrix(&target.name) {
                continue;
            }
            let low_rank = match entry.factors.map(get_tensor) {
                [None, None] => None,
                [Some(a), Some(b)] => {
                    match LowRankUpdate::new(config, module, [a, b], layout, target) {
                        Ok(low_rank) => Some(low_rank),
                        Err(_) => continue,
                    }
                }
                _ => continue,
            };
            let replacement = get_tensor(entry.replacement);
            if update.has_same_result(&Update { base: update.base, replacement, low_rank })? {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// A checkpoint saves a tied matrix once. Each matrix of the base that stands for it gets the
    /// update: the base's copies of it, and an untied base's head.
    pub(super) fn extend_to_tied_tensors(&mut self, is_input_tied: Option<bool>) -> Result<()> {
        if self.source.is_adapter() || is_input_tied == Some(false) {
            return Ok(());
        }
        let has_tied_head = is_input_tied == Some(true) && self.is_base_untied;
        let mut updates: Vec<_> = self.updates.values().copied().collect();
        updates.retain(|update| is_tieable(&update.base.tensor.name));
        let mut tied_updates = BTreeMap::new();
        for update in updates {
            let name = &update.base.tensor.name;
            for (index, base) in self.list_tieable(&update.base.tensor.shape) {
                let is_tied_head = has_tied_head
                    && is_vocabulary_matrix(name)
                    && is_head(name) != is_head(&base.tensor.name);
                if !self.updates.contains_key(&index)
                    && (is_tied_head || base.is_copy_of(&update.base)?)
                    && let Some(other) = tied_updates.insert(index, Update { base, ..update })
                    && let (Some(first), Some(second)) = (other.replacement, update.replacement)
                    && !first.is_copy_of(&second)?
                {
                    return Err(describe_collision(&first.tensor.name, &second.tensor.name));
                }
            }
        }
        self.updates.append(&mut tied_updates);
        Ok(())
    }

    /// Returns whether the base ties the matrix at `index` to one that `update` does not change in
    /// the same way.
    fn is_untied_by(&self, index: usize, update: &Update) -> Result<bool> {
        let mut others = self.list_matrices(&update.base.tensor.shape, may_be_vocabulary_matrix);
        // The embeddings of two encoders may be equal without being tied.
        let name = &update.base.tensor.name;
        let get_file_name = |name| split_tensor_name(name).map(|(file_name, _)| file_name);
        others.retain(|(_, FloatTensor { tensor, .. })| {
            let has_same_role = is_tieable(&tensor.name) && is_head(&tensor.name) == is_head(name);
            !has_same_role && get_file_name(&tensor.name) == get_file_name(name)
        });
        if others.is_empty() {
            // The base stores the matrix once. A checkpoint that unties it has an unknown tensor.
            let has_head = self.adapter_config.as_ref().is_some_and(|config| config.has_lm_head);
            return Ok(has_head && !self.repeated_indexes.contains(&index));
        }
        for (other_index, base) in others {
            let other = self.updates.get(&other_index).copied();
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
            let name = &update.base.tensor.name;
            if is_vocabulary_matrix(name)
                && !update.has_same_result(&Update::create_empty(update.base))?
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
