//! Encoded files, which may need a base, and growing files, whose size is not known yet.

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

    /// Returns the payload without which the file's content cannot be decoded.
    pub fn get_base_hash(&self) -> Option<Hash> {
        // A file without a valid chunk has only its trailer.
        Some(self.content.unwrap_or(self.describe_blob(self.initial_hash)).get_base()?.hash)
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

    /// Returns whether `predicate` holds for a file of the payload, and for one of each base that it needs.
    pub fn has_copy(&self, hash: Hash, predicate: &dyn Fn(&File) -> bool) -> bool {
        self.iter_copies(hash).any(|file| {
            predicate(file)
                && file.get_base_hash().is_none_or(|base| self.has_copy(base, predicate))
        })
    }

    /// Iterates over the files that cannot be decoded without the payload `base_hash`.
    pub fn iter_dependents(&self, base_hash: Hash) -> impl Iterator<Item = &File> {
        self.files.values().filter(move |file| file.get_base_hash() == Some(base_hash))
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
        if !matches!(blob.form, StoredForm::Encoded { .. }) {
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
