//! What a node knows about the decoding of one blob.

use std::time::Duration;

use mergemesh_types::{BlobFile, Hash};

use super::{
    StoredBinding, Verdict,
    tuning::{MAX_CLAIMS_PER_BLOB, VERIFIER_COUNT},
};
use crate::wire::Binding;

#[derive(Default)]
pub(super) struct Entry {
    /// One for each distinct summary, so several contradict each other.
    pub claims: Vec<Claim>,
    /// Whether this node's decoding did not match the payload's hash.
    pub is_refuted: bool,
    /// The entry is kept until then, also if no file needs it.
    pub expiry: Duration,
    /// The file id, the summary hash, the verifier count and `is_decoded` of the last save.
    saved: Option<(u64, Hash, usize, bool)>,
}

pub(super) struct Claim {
    /// It has at most [`VERIFIER_COUNT`] ids, which are distinct.
    pub binding: Binding,
    /// Whether this node has decoded the blob, and uses this summary.
    pub is_own: bool,
    /// What this node has flooded of it.
    flooded_id_count: usize,
    is_summary_flooded: bool,
}

impl Claim {
    pub fn is_confirmed(&self) -> bool {
        self.binding.verifier_ids.len() >= VERIFIER_COUNT && self.binding.summary.is_some()
    }

    pub fn get_summary_size(&self) -> usize {
        self.binding.summary.as_ref().map_or(0, |summary| summary.0.len())
    }

    /// Adds the ids and the summary of `other`, which has the same blob and summary hash.
    pub fn merge_binding(&mut self, other: Binding) {
        let Binding { verifier_ids, summary, .. } = &mut self.binding;
        for node_id in other.verifier_ids {
            if verifier_ids.len() < VERIFIER_COUNT && !verifier_ids.contains(&node_id) {
                verifier_ids.push(node_id);
            }
        }
        if summary.is_none() {
            *summary = other.summary.filter(|it| it.compute_hash() == other.summary_hash);
        }
    }

    /// Returns the binding if it has anything that this node has not flooded. It has the summary once.
    pub fn poll_flood(&mut self) -> Option<Binding> {
        let mut binding = self.binding.clone();
        binding.summary.take_if(|_| self.is_summary_flooded);
        let is_new =
            binding.summary.is_some() || binding.verifier_ids.len() > self.flooded_id_count;
        self.is_summary_flooded |= binding.summary.is_some();
        self.flooded_id_count = binding.verifier_ids.len();
        is_new.then_some(binding)
    }
}

impl Entry {
    /// Returns the claim with the summary hash of `binding`, and whether it is new.
    pub fn find_or_add_claim(
        &mut self,
        binding: &Binding,
        is_own: bool,
    ) -> Option<(&mut Claim, bool)> {
        let index =
            self.claims.iter().position(|it| it.binding.summary_hash == binding.summary_hash);
        if let Some(index) = index {
            return Some((&mut self.claims[index], false));
        } else if self.claims.len() >= MAX_CLAIMS_PER_BLOB + usize::from(is_own) {
            return None;
        }
        let binding = Binding { verifier_ids: Vec::new(), summary: None, ..*binding };
        self.claims.push(Claim { binding, is_own, flooded_id_count: 0, is_summary_flooded: false });
        Some((self.claims.last_mut()?, true))
    }

    pub fn get_verdict(&self) -> Verdict {
        match &self.claims[..] {
            _ if self.is_refuted => Verdict::Contradicted,
            claims if claims.iter().any(|claim| claim.is_own) => Verdict::Decoded,
            [_, _, ..] => Verdict::Contradicted,
            [claim] if claim.is_confirmed() => Verdict::Confirmed,
            _ => Verdict::Unknown,
        }
    }

    /// Returns the claim whose summary merges should use. Two other nodes outvote this one alone.
    fn select_claim(&self) -> Option<&Claim> {
        let usable = self.claims.iter().filter(|claim| claim.is_own || claim.is_confirmed());
        let best = usable.max_by_key(|claim| (claim.is_confirmed(), claim.is_own));
        best.filter(|_| self.get_verdict() != Verdict::Contradicted)
    }

    /// Returns the binding that should be stored beside `file`, unless it has been.
    pub fn poll_save(&mut self, file: BlobFile, is_decoded: bool) -> Option<StoredBinding> {
        let binding = self.select_claim()?.binding.clone();
        let state = (file.file_id, binding.summary_hash, binding.verifier_ids.len(), is_decoded);
        (self.saved.replace(state) != Some(state)).then_some(StoredBinding { binding, is_decoded })
    }
}
