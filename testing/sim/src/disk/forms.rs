//! Encoded files, which may need a base and a reference, and growing files, whose size is not known yet.

use std::collections::BTreeSet;

use mergemesh_types::{BlobFile, CHUNK_SIZE, Hash, StoredBlob, StoredForm};

use super::{Disk, File, Name};

/// Returns the space that the creation of a file for `blob` needs.
pub(crate) fn get_initial_size(blob: &StoredBlob) -> u64 {
    if blob.is_growing() { CHUNK_SIZE as u64 } else { blob.size }
}

impl File {
    /// Returns the blob that the file's trailer or final name describes, given the hash in it.
    pub fn describe_blob(&self, hash: Hash) -> StoredBlob {
        StoredBlob { hash, size: self.size, form: self.form.unwrap_or(StoredForm::Canonical) }
    }

    /// Returns the payload that the file holds or is to hold, unless it is an unfinished upload.
    pub fn get_payload_hash(&self) -> Option<Hash> {
        self.content_hash.or(match self.name {
            Name::Partial(hash) | Name::Final(hash) => {
                Some(self.describe_blob(hash).get_payload().hash)
            }
            _ => None,
        })
    }

    pub fn is_growing(&self) -> bool {
        self.form == Some(StoredForm::Growing)
    }

    fn get_blob(&self) -> StoredBlob {
        // A file without a valid chunk has only its trailer.
        self.content.unwrap_or(self.describe_blob(self.initial_hash))
    }

    pub fn get_base_hash(&self) -> Option<Hash> {
        Some(self.get_blob().get_base()?.hash)
    }

    pub fn get_reference_hash(&self) -> Option<Hash> {
        Some(self.get_blob().get_reference()?.hash)
    }

    /// Iterates over the payloads without which the file's content cannot be decoded.
    pub fn iter_dependency_hashes(&self) -> impl Iterator<Item = Hash> + use<> {
        self.get_blob().iter_dependencies().map(|dependency| dependency.hash)
    }
}

impl Disk {
    /// Returns whether a node may count `file` as its payload, given that it is intact.
    pub fn is_verified(&self, file: &File) -> bool {
        self.is_decoded(file)
            || file.content.is_some_and(|blob| self.bound_hashes.contains(&blob.hash))
    }

    /// Returns whether a replica may count `file` as its payload, given that it is intact.
    pub fn is_decoded(&self, file: &File) -> bool {
        file.content
            .is_some_and(|blob| blob.is_canonical() || self.decoded_hashes.contains(&blob.hash))
    }

    /// Returns whether `predicate` holds for a file of the payload, and for one of each base and link
    /// that it needs.
    pub fn has_copy(&self, hash: Hash, predicate: &dyn Fn(&File) -> bool) -> bool {
        self.has_acyclic_copy(hash, predicate, &mut Vec::new())
    }

    /// `dependent_hashes` are the payloads that need `hash`, and so cannot be its links.
    fn has_acyclic_copy(
        &self,
        hash: Hash,
        predicate: &dyn Fn(&File) -> bool,
        dependent_hashes: &mut Vec<Hash>,
    ) -> bool {
        let is_cycle = dependent_hashes.contains(&hash);
        dependent_hashes.push(hash);
        let has_copy = !is_cycle
            && self.iter_copies(hash).any(|file| {
                predicate(file)
                    && (file.iter_dependency_hashes())
                        .all(|other| self.has_acyclic_copy(other, predicate, dependent_hashes))
            });
        dependent_hashes.pop();
        has_copy
    }

    /// Returns `hash`, and each payload that one of its files may need.
    pub fn list_needed_hashes(&self, hash: Hash) -> BTreeSet<Hash> {
        let (mut hashes, mut unvisited) = (BTreeSet::from([hash]), vec![hash]);
        while let Some(hash) = unvisited.pop() {
            let dependencies = self.iter_copies(hash).flat_map(File::iter_dependency_hashes);
            unvisited.extend(dependencies.filter(|hash| hashes.insert(*hash)));
        }
        hashes
    }

    /// Iterates over the files that cannot be decoded without the payload `hash`.
    pub fn iter_dependents(&self, hash: Hash) -> impl Iterator<Item = &File> {
        self.files.values().filter(move |file| file.iter_dependency_hashes().any(|it| it == hash))
    }

    /// Gives a growing file at least `size` bytes. Returns false if the disk is full.
    pub(super) fn extend_growing_file(&mut self, file_id: u64, size: u64) -> bool {
        let growing = self.files.get(&file_id).filter(|file| file.is_growing() && file.size < size);
        let Some(missing_size) = growing.map(|file| size - file.size) else { return true };
        let has_room = self.has_room(missing_size);
        self.files
            .entry(file_id)
            .and_modify(|file| file.size += u64::from(has_room) * missing_size);
        has_room
    }

    /// The first operation that names a growing file by its final blob allocates the rest of it, and
    /// writes its trailer. Returns false if the disk is full.
    pub fn seal_file(&mut self, BlobFile { blob, file_id }: BlobFile) -> bool {
        if !matches!(blob.form, StoredForm::Encoded { .. } | StoredForm::Chained { .. }) {
            return true;
        }
        let has_room = self.extend_growing_file(file_id, blob.size);
        if let Some(file) =
            self.files.get_mut(&file_id).filter(|file| has_room && file.is_growing())
        {
            (file.size, file.form, file.name) =
                (blob.size, Some(blob.form), Name::Partial(blob.hash));
        }
        has_room
    }
}
