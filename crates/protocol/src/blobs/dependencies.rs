//! Which held files depend on which payloads: their base and, if they are chained, their reference.
//!
//! A reference may be chained too. The payloads below a file are the **links** of its **chain**. Every
//! dependency of a held file is held, so no chain of held files is a cycle.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
};

use mergemesh_types::{BlobFile, Hash, PayloadId, StoredBlob};

use super::{Blobs, HeldBlob, tuning::MAX_HELD_LINK_COUNT};

/// Why a node cannot hold an encoded blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DependencyProblem {
    BaseNotHeld,
    /// The reference is not held, or a chain would exceed [`MAX_HELD_LINK_COUNT`].
    UnusableReference,
    /// A dependency is the blob's own payload, or needs it. So the node holds that payload already.
    Cycle,
}

/// The retracted or purged links, each with whether a payload that will stay depends on it.
pub(crate) type RemovedLinks = BTreeMap<PayloadId, bool>;

/// Each dependency of some files, paired with the payload of each such file.
#[derive(Default)]
pub(crate) struct DependencyIndex {
    bases: BTreeSet<(PayloadId, PayloadId)>,
    references: BTreeSet<(PayloadId, PayloadId)>,
}

fn select_dependents(
    pairs: &BTreeSet<(PayloadId, PayloadId)>,
    dependency_id: PayloadId,
) -> impl Iterator<Item = PayloadId> {
    let later = pairs.range((dependency_id, PayloadId(Hash::default()))..);
    later.take_while(move |pair| pair.0 == dependency_id).map(|pair| pair.1)
}

fn iter_distinct_dependencies(
    pairs: &BTreeSet<(PayloadId, PayloadId)>,
) -> impl Iterator<Item = PayloadId> {
    let find_next = |id: &PayloadId| {
        let mut later = pairs.range((*id, PayloadId(Hash([u8::MAX; 32])))..).map(|pair| pair.0);
        later.find(|other| other != id)
    };
    successors(pairs.first().map(|pair| pair.0), find_next)
}

impl DependencyIndex {
    pub fn insert_blob(&mut self, blob: &StoredBlob) {
        let payload_id = blob.get_payload_id();
        self.bases.extend(blob.get_base_id().map(|id| (id, payload_id)));
        self.references.extend(blob.get_reference_id().map(|id| (id, payload_id)));
    }

    pub fn remove_blob(&mut self, blob: &StoredBlob) {
        let payload_id = blob.get_payload_id();
        blob.get_base_id().inspect(|id| _ = self.bases.remove(&(*id, payload_id)));
        blob.get_reference_id().inspect(|id| _ = self.references.remove(&(*id, payload_id)));
    }

    pub fn iter_dependents(&self, dependency_id: PayloadId) -> impl Iterator<Item = PayloadId> {
        let chained_ids = select_dependents(&self.references, dependency_id);
        select_dependents(&self.bases, dependency_id).chain(chained_ids)
    }

    pub fn iter_link_ids(&self) -> impl Iterator<Item = PayloadId> {
        iter_distinct_dependencies(&self.references)
    }
}

impl Blobs {
    /// Iterates over the held payloads whose files have `dependency_id` as their base or reference.
    pub fn iter_dependents(
        &self,
        dependency_id: &PayloadId,
    ) -> impl Iterator<Item = PayloadId> + use<'_> {
        self.dependencies.iter_dependents(*dependency_id)
    }

    /// Iterates over the references of held files.
    pub fn iter_link_ids(&self) -> impl Iterator<Item = PayloadId> {
        self.dependencies.iter_link_ids()
    }

    pub(super) fn iter_base_ids(&self) -> impl Iterator<Item = PayloadId> {
        iter_distinct_dependencies(&self.dependencies.bases)
    }

    pub(super) fn iter_chained_files(&self) -> impl Iterator<Item = BlobFile> {
        self.dependencies.references.iter().filter_map(|(_, id)| self.get_file(id))
    }

    /// Iterates over the base and the reference of the payload's held file.
    pub(super) fn iter_dependency_ids(
        &self,
        payload_id: &PayloadId,
    ) -> impl Iterator<Item = PayloadId> + use<> {
        self.get_file(payload_id).into_iter().flat_map(|file| file.blob.iter_dependency_ids())
    }

    /// Lists the held payload and every payload that a read of it may need.
    pub fn list_needed_ids(&self, payload_id: &PayloadId) -> BTreeSet<PayloadId> {
        collect_reachable_ids(*payload_id, |id| self.iter_dependency_ids(&id))
    }

    /// Iterates over the held links of the chain of `blob`, its reference first.
    pub(super) fn iter_links(&self, blob: &StoredBlob) -> impl Iterator<Item = StoredBlob> {
        let get_reference =
            |blob: &StoredBlob| Some(self.get_file(&blob.get_reference_id()?)?.blob);
        successors(get_reference(blob), get_reference)
    }

    /// Returns the most held files that are chained to the payload, one after another.
    fn count_successors(&self, payload_id: PayloadId) -> usize {
        let dependents = select_dependents(&self.dependencies.references, payload_id);
        dependents.map(|id| 1 + self.count_successors(id)).max().unwrap_or(0)
    }

    pub fn check_dependencies(&self, blob: &StoredBlob) -> Result<(), DependencyProblem> {
        let payload_id = blob.get_payload_id();
        let is_missing = |id: Option<PayloadId>| id.is_some_and(|id| !self.is_held(&id));
        if is_missing(blob.get_base_id()) {
            Err(DependencyProblem::BaseNotHeld)
        } else if is_missing(blob.get_reference_id()) {
            Err(DependencyProblem::UnusableReference)
        } else if blob
            .iter_dependency_ids()
            .any(|id| self.list_needed_ids(&id).contains(&payload_id))
        {
            Err(DependencyProblem::Cycle)
        } else if self.iter_links(blob).count() + self.count_successors(payload_id)
            > MAX_HELD_LINK_COUNT
        {
            Err(DependencyProblem::UnusableReference)
        } else {
            Ok(())
        }
    }

    pub fn is_removed_link(&self, payload_id: &PayloadId) -> bool {
        self.removed_links.contains_key(payload_id)
    }

    /// Returns whether the payload is a removed link without a needed dependent, so that this node neither
    /// sends nor requests it.
    pub fn is_withheld(&self, payload_id: &PayloadId) -> bool {
        self.removed_links.get(payload_id) == Some(&false)
    }

    pub fn iter_removed_link_ids(&self) -> impl Iterator<Item = PayloadId> {
        self.removed_links.keys().copied()
    }

    /// Returns the links that are no longer withheld.
    pub fn replace_removed_links(&mut self, links: RemovedLinks) -> Vec<PayloadId> {
        let previous = std::mem::replace(&mut self.removed_links, links).into_iter();
        previous
            .filter(|(id, is_needed)| !is_needed && !self.is_withheld(id))
            .map(|it| it.0)
            .collect()
    }

    /// Returns the file that it replaces.
    pub(super) fn insert_held(&mut self, held: HeldBlob) -> Option<BlobFile> {
        let payload_id = held.file.get_payload_id();
        let replaced = self.remove_held(&payload_id);
        self.dependencies.insert_blob(&held.file.blob);
        self.held_size += held.file.blob.size;
        self.held.insert(payload_id, held);
        replaced
    }

    pub(super) fn remove_held(&mut self, payload_id: &PayloadId) -> Option<BlobFile> {
        let file = self.held.remove(payload_id)?.file;
        self.held_size -= file.blob.size;
        self.dependencies.remove_blob(&file.blob);
        Some(file)
    }
}

/// Returns `start_id` and all that `list_neighbors` leads to from there, also in a cycle.
pub(crate) fn collect_reachable_ids<I: Iterator<Item = PayloadId>>(
    start_id: PayloadId,
    list_neighbors: impl Fn(PayloadId) -> I,
) -> BTreeSet<PayloadId> {
    let (mut reached_ids, mut pending_ids) = (BTreeSet::new(), vec![start_id]);
    while let Some(id) = pending_ids.pop() {
        if reached_ids.insert(id) {
            pending_ids.extend(list_neighbors(id));
        }
    }
    reached_ids
}
