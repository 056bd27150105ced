//! Matrices that the base or the input ties. `docs/reference/checkpoints.md` lists every pairing.

use std::collections::BTreeMap;

use super::{Conversion, Update};
use crate::{
    CheckpointError,
    error::Result,
    names::{is_head, is_tieable, is_vocabulary_matrix, may_be_vocabulary_matrix},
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

    /// Returns whether the base ties the matrix at `index` to one that `update` does not change in
    /// the same way.
    fn is_untied_by(&self, index: usize, update: &Update) -> Result<bool> {
        let mut others =
            self.list_matrices(&update.base.get_tensor().shape, may_be_vocabulary_matrix);
        let (name, role) = (&update.base.get_tensor().name, self.ties.find_role(&update.base));
        others.retain(|(_, other)| {
            self.ties.find_role(other) != role
                && self.ties.is_same_submodel(name, &other.get_tensor().name)
        });
        let mut has_counterpart = false;
        for (other_index, base) in others {
            let other = self.updates.get(&other_index).cloned();
            let is_copy = base.is_copy_of(&update.base)?;
            has_counterpart |= is_copy || self.ties.find_role(&base).is_some();
            if is_copy && !update.has_same_result(&other.unwrap_or(Update::create_empty(base)))? {
                return Ok(true);
            }
        }
        // The base stores the matrix once. A checkpoint that unties it has an unknown tensor.
        Ok(!has_counterpart
            && self.adapter_config.as_ref().is_some_and(|config| config.has_lm_head)
            && !self.ties.is_in_joined_encoder(name)
            && !self.repeated_indexes.contains(&index)
            && !update.is_only_token_rows())
    }

    /// Fails if the input has trained only one use of a matrix that the base ties.
    pub(super) fn check_ties(&self) -> Result<()> {
        let has_head = || self.base.get_layout().get_tensors().iter().any(|t| is_head(&t.name));
        if self.ties.base_flag == Some(false) && (!self.ties.is_forced || has_head()) {
            return Ok(());
        }
        for (&index, update) in &self.updates {
            let name = &update.base.get_tensor().name;
            if self.ties.has_token_rows(&update.base)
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
