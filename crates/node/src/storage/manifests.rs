//! Reads the manifests of pinned versions. A manifest is its version's contributions and then
//! its slots, in postcard. One of an earlier release has no slots.

use std::{io, sync::Arc};

use mergemesh_protocol::Event;
use mergemesh_store::BlobStore;
use mergemesh_tensor::ChunkSource;
use mergemesh_types::{Contribution, Hash, PayloadId, VersionSlots, count_chunks};

use super::Storage;

fn read_bytes(manifest: &dyn ChunkSource) -> io::Result<Vec<u8>> {
    let (mut bytes, mut buffer) = (Vec::new(), Vec::new());
    for index in 0..count_chunks(manifest.get_size()) {
        bytes.extend_from_slice(manifest.read_chunk(index, &mut buffer)?);
    }
    Ok(bytes)
}

pub(crate) fn read_slots(manifest: &dyn ChunkSource) -> io::Result<VersionSlots> {
    let decoded = postcard::from_bytes::<(Vec<Contribution>, _)>(&read_bytes(manifest)?);
    Ok(decoded.map(|(_, slots)| slots).unwrap_or_default())
}

/// The outer error is that of the file, and the inner one that of its content.
pub(crate) fn read_contributions(
    manifest: &dyn ChunkSource,
) -> io::Result<postcard::Result<Vec<Contribution>>> {
    Ok(postcard::from_bytes(&read_bytes(manifest)?))
}

impl Storage {
    pub fn read_manifest(self: &Arc<Self>, manifest_id: PayloadId) {
        let failure = Event::ManifestRead { manifest_id, contribution_ids: None };
        self.spawn_operation(&self.metadata_queue, failure, move |storage| {
            let result = storage.read_contribution_ids(&manifest_id);
            let report_error = |_: &io::Error| storage.report_unreadable_blob(&manifest_id);
            let contribution_ids = result.inspect_err(report_error).ok();
            Event::ManifestRead { manifest_id, contribution_ids }
        });
    }

    fn read_contribution_ids(&self, manifest_id: &PayloadId) -> io::Result<Vec<Hash>> {
        let payload = self.open_held_payload(manifest_id, BlobStore::open_lazy_reader);
        let source = payload.ok_or(io::ErrorKind::NotFound)??.content.into_source();
        let contributions = read_contributions(&*source)?.unwrap_or_default();
        Ok(contributions.iter().map(|entry| entry.contribution_id).collect())
    }
}
