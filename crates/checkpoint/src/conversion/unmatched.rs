//! Tensors of an input that the base lacks. They are accepted only if no trained value is lost.

use std::collections::BTreeMap;

use super::{Conversion, Update, sinusoidal::is_computed_position_table, ties::UNTYING_HINT};
use crate::{
    CheckpointError,
    error::{Result, list_names},
    mapping::{Content, Mapping, Operand},
    names::{has_suffix, is_buffer, is_head, is_tieable, is_training_parameter},
    tensors::FloatTensor,
};

/// The search for a copy ends after this many unknown tensors, since the conversion fails anyway.
const MAX_UNKNOWN_COUNT: usize = 64;
const TIED_HEAD_CAUSE: &str =
    "a base with tied embeddings cannot hold a separately trained lm_head";
const OTHER_BASE_HINT: &str = "Check that the input belongs to this base, and that it does not \
    adapt several uses of a weight that the base stores once";
const NEW_TENSOR_HINT: &str = "A pool holds only the tensors of its base. For a new head, load the \
    base with that head, save it before training, and create a pool from that directory; every \
    team then trains from there";

impl Conversion<'_> {
    /// Returns whether a merge without the input's tensor at `index` is still the trained model.
    fn is_dispensable(&self, index: usize) -> Result<bool> {
        let name = &self.get_input(index).name;
        let Some(tensor) = FloatTensor::new(&self.source.reader, index) else {
            // `check_quantization` has refused integer matrices. A counter or a seed is not trained,
            // but an `alpha` scales the factors of its module.
            return Ok(!name.ends_with("weight") && !has_suffix(name, "alpha"));
        };
        // `transformers` fills a bias that the files omit with zeros.
        let is_zero_bias =
            name.ends_with("bias") && tensor.read_all()?.iter().all(|&value| value == 0.0);
        Ok(is_buffer(name)
            || is_training_parameter(name)
            || is_zero_bias
            || is_computed_position_table(&tensor)?)
    }

    /// Returns whether the operand at `index` needs no tensor of its name in the base.
    fn resolve_operand(&mut self, index: usize, matched: &[FloatTensor]) -> Result<bool> {
        let Content::Values(tensor_index) = self.operands[index].content else { return Ok(false) };
        let (tensor, extra) =
            (self.get_input(tensor_index), FloatTensor::new(&self.source.reader, tensor_index));
        if self.is_dispensable(tensor_index)?
            || extra.as_ref().map_or(Ok(false), |e| self.is_tied_copy(e, matched))?
        {
            self.ignored_tensors.push(tensor.name.clone());
            return Ok(true);
        }
        // Of two tied tensors, the checkpoint may have kept the one that the base dropped.
        let mut absent = self.list_tieable(&tensor.shape);
        absent.retain(|(index, base)| {
            let has_same_role = is_head(&base.get_tensor().name) == is_head(&tensor.name);
            !self.updates.contains_key(index) && (has_same_role || !self.ties.is_tying_disabled())
        });
        match &absent[..] {
            [(base_index, base)]
                if extra.is_some() && is_tieable(&tensor.name) && !self.source.is_adapter() =>
            {
                let update = Update { replacement: extra, ..Update::create_empty(base.clone()) };
                self.updates.insert(*base_index, update);
                Ok(true)
            }
            _ => Ok(false),
        }
    }

    pub(super) fn resolve_unmatched(&mut self, mapping: &Mapping) -> Result<()> {
        let open_matched = |(index, operand): (usize, &Operand)| match operand.content {
            Content::Values(tensor) if !mapping.unmatched.contains(&index) => {
                FloatTensor::new(&self.source.reader, tensor)
            }
            _ => None,
        };
        let matched: Vec<_> = self.operands.iter().enumerate().filter_map(open_matched).collect();
        let mut groups = BTreeMap::<String, Vec<usize>>::new();
        for &index in &mapping.unmatched {
            groups.entry(self.operands[index].name.clone()).or_default().push(index);
        }
        let (mut unknown_names, mut has_head, mut has_factors) = (Vec::new(), false, false);
        for (name, indexes) in groups {
            let repeated_index = self.find_repeated_update(&name, &indexes)?;
            self.repeated_indexes.extend(repeated_index);
            for index in indexes {
                let tensors = self.operands[index].list_tensors().into_iter();
                let names: Vec<_> =
                    tensors.map(|index| self.get_input(index).name.clone()).collect();
                let matched =
                    if unknown_names.len() < MAX_UNKNOWN_COUNT { &matched[..] } else { &[] };
                if repeated_index.is_some() {
                    self.ignored_tensors.extend(names);
                } else if !self.resolve_operand(index, matched)? {
                    unknown_names.extend(names);
                    has_head |= is_head(&name);
                    has_factors |= matches!(self.operands[index].content, Content::Factors { .. });
                }
            }
        }
        if unknown_names.is_empty() {
            return Ok(());
        }
        let hint = if has_head {
            format!("; {TIED_HEAD_CAUSE}. {UNTYING_HINT}")
        } else if has_factors || self.updates.is_empty() {
            format!(". {OTHER_BASE_HINT}")
        } else {
            format!(". {NEW_TENSOR_HINT}")
        };
        let names = list_names(&unknown_names);
        Err(CheckpointError::Mismatch(format!("the base model has no tensors for {names}{hint}")))
    }
}
