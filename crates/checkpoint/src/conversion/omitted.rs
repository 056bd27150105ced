//! Gives an update to the tensors that an input omits because it stores a shared tensor once.

use std::collections::BTreeMap;

use super::{
    Conversion, Update,
    sharing::{Sharing, TieCandidate},
};
use crate::{
    CheckpointError,
    error::{Result, describe_collision},
    names::{is_buffer, may_be_vocabulary_matrix},
    tensors::FloatTensor,
};

/// This many values of each tensor are kept in memory, to exclude most pairs without a read.
const PREFIX_LENGTH: u64 = 16;

/// A tensor of the base, by its index, that an omitted one may have been shared with.
type Original = (usize, Sharing);

struct ComparedTensor {
    candidate: TieCandidate,
    prefix: Vec<f32>,
}

impl ComparedTensor {
    fn is_copy_of(&self, other: &Self) -> Result<bool> {
        // A copy may have been rounded to 16 bits.
        let is_distant = |(a, b): (&f32, &f32)| (a - b).abs() > a.abs() / 64.0 + 1e-7;
        Ok(!self.prefix.iter().zip(&other.prefix).any(is_distant)
            && self.candidate.tensor.is_copy_of(&other.candidate.tensor)?)
    }
}

impl Conversion<'_> {
    /// Returns whether the tensors that are tied to that of `update` change with it. An adapter's
    /// other updates replace one module, and `check_ties` refuses those.
    fn is_shareable(&self, update: &Update) -> bool {
        !self.source.is_adapter() || update.is_only_token_rows()
    }

    /// Returns the tensors that have a shareable update or lack one, if both kinds have their shape.
    fn list_compared_tensors(&self) -> Result<BTreeMap<usize, ComparedTensor>> {
        let mut groups = BTreeMap::<_, [Vec<_>; 2]>::new();
        for (index, tensor) in self.base.get_layout().get_tensors().iter().enumerate() {
            if let Some(values) = FloatTensor::new(self.base, index)
                && !is_buffer(&tensor.name)
            {
                let is_original = self.updates.get(&index).is_some_and(|u| self.is_shareable(u));
                groups.entry(&tensor.shape).or_default()[usize::from(is_original)]
                    .push((index, values));
            }
        }
        groups.retain(|_, kinds| kinds.iter().all(|tensors| !tensors.is_empty()));
        let create_entry = |(index, tensor): (usize, FloatTensor)| {
            let length = tensor.get_tensor().count_elements().min(PREFIX_LENGTH);
            let prefix = tensor.read_values(0..length)?;
            Ok((index, ComparedTensor { candidate: self.ties.create_candidate(tensor), prefix }))
        };
        groups.into_values().flatten().flatten().map(create_entry).collect()
    }

    /// Returns the updated tensors that equal `omitted` in the base or, if there are none, the
    /// embeddings or heads that a model may have tied it to.
    fn list_originals(
        &self,
        omitted: &ComparedTensor,
        tensors: &BTreeMap<usize, ComparedTensor>,
    ) -> Result<Vec<Original>> {
        let candidate = &omitted.candidate;
        let is_constant = candidate.tensor.is_constant()?;
        let (mut copies, mut others) = (Vec::new(), Vec::new());
        for (&index, update) in self.updates.iter().filter(|(_, u)| self.is_shareable(u)) {
            if update.base.get_tensor().shape != candidate.tensor.get_tensor().shape {
                continue;
            }
            let (updated, other) = (&tensors[&index], &tensors[&index].candidate);
            // Two untrained vectors are equal without being tied.
            let is_comparable =
                !is_constant || candidate.has_opposite_role(other) || candidate.is_linked_to(other);
            if is_comparable && omitted.is_copy_of(updated)? {
                copies.push((index, self.ties.decide_sharing(candidate, other, true)));
            } else if candidate.has_opposite_role(other)
                && [candidate, other].iter().all(|c| may_be_vocabulary_matrix(c.get_name()))
                && self.ties.is_same_submodel(candidate.get_name(), other.get_name())
            {
                others.push((index, self.ties.decide_sharing(candidate, other, false)));
            }
        }
        Ok(if copies.is_empty() { others } else { copies })
    }

    /// Returns the update of the tensor at `index`, if all of its `originals` have the same one.
    fn copy_update(&self, index: usize, originals: &[usize]) -> Result<Option<Update>> {
        let first = &self.updates[&originals[0]];
        for other in &originals[1..] {
            if !first.has_same_result(&self.updates[other])? {
                return Ok(None);
            }
        }
        Ok(FloatTensor::new(self.base, index).map(|base| Update { base, ..first.clone() }))
    }

    /// `save_pretrained` saves any shared tensor once, whatever its names are. So if all that a saved
    /// checkpoint lacks are copies in the base, each gets the update of its original. A checkpoint
    /// that lacks anything else, or a large part of the model, omits frozen tensors instead.
    fn extend_saved_checkpoint(&mut self, pending: &BTreeMap<usize, Vec<Original>>) -> Result<()> {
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
            for &(original, sharing) in pending.get(&index).into_iter().flatten() {
                if sharing != Sharing::Separate && base.is_copy_of(&self.updates[&original].base)? {
                    originals.push(original);
                }
            }
            if originals.is_empty() {
                return Ok(());
            }
            let Some(update) = self.copy_update(index, &originals)? else { return Ok(()) };
            shared_updates.insert(index, update);
        }
        self.updates.append(&mut shared_updates);
        Ok(())
    }

    /// Copies updates to the tensors that were evidently shared, and returns the originals of the rest.
    fn extend_shared_tensors(&mut self) -> Result<BTreeMap<usize, Vec<Original>>> {
        let tensors = self.list_compared_tensors()?;
        let get_name = |index: usize| tensors[&index].candidate.get_name();
        // A tie can be declared through a third tensor, which an earlier pass updates.
        loop {
            let (mut pending, mut shared_updates) = (BTreeMap::new(), BTreeMap::new());
            for (&index, omitted) in &tensors {
                if self.updates.get(&index).is_some_and(|update| self.is_shareable(update)) {
                    continue;
                }
                let originals = self.list_originals(omitted, &tensors)?;
                let shared = originals.iter().filter(|(_, sharing)| *sharing == Sharing::Shared);
                let shared: Vec<_> = shared.map(|(index, _)| *index).collect();
                if shared.is_empty() {
                    pending.insert(index, originals);
                } else if !self.updates.contains_key(&index) {
                    let create_error =
                        || describe_collision(get_name(shared[0]), get_name(shared[1]));
                    let update = self.copy_update(index, &shared)?.ok_or_else(create_error)?;
                    shared_updates.insert(index, update);
                }
            }
            if shared_updates.is_empty() {
                return Ok(pending);
            }
            self.updates.append(&mut shared_updates);
        }
    }

    pub(super) fn extend_to_tied_tensors(&mut self) -> Result<()> {
        let pending = self.extend_shared_tensors()?;
        if self.ties.input_flag.is_some() && !self.source.is_adapter() {
            self.extend_saved_checkpoint(&pending)?;
        }
        for (index, originals) in pending {
            if self.updates.get(&index).is_some_and(|update| self.is_shareable(update)) {
                continue;
            }
            let base = FloatTensor::new(self.base, index).expect("only float tensors are compared");
            let omitted = Update::create_empty(base);
            for (original, sharing) in originals {
                if sharing == Sharing::Undecided
                    && !self.updates[&original].has_same_result(&omitted)?
                {
                    self.undecided_tie = Some([index, original]);
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Fails if the merge would be wrong in case the trained model had a tie that is not evident.
    pub(super) fn check_undecided_tie(&self) -> Result<()> {
        let Some(indexes) = self.undecided_tie else { return Ok(()) };
        let [omitted, updated] = indexes.map(|i| &self.base.get_layout().get_tensors()[i].name);
        let advice = match self.source.is_adapter() {
            true => "Call merge_and_unload() and push the model's state dict with --checkpoint",
            false => "Push a state dict that has both tensors",
        };
        Err(CheckpointError::Mismatch(format!(
            "the input updates {updated:?} and not {omitted:?}, and the configs do not show \
             whether the trained model tied the two. {advice}, or pass --force if it did not"
        )))
    }
}
