//! A payload of two pools may be stored as its difference from the base of one. After that pool's purge
//! the node stores its canonical form instead, which lets the base be deleted.

use std::{io, sync::Arc, time::Duration};

use mergemesh_store::BlobStore;
use mergemesh_types::BlobFile;

use super::{Storage, report_result};
use crate::{space::Demand, threads::run_and_wait};

const CHECK_INTERVAL: Duration = Duration::from_secs(5);

impl Storage {
    pub async fn release_purged_bases(self: Arc<Self>) {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            for file in self.host.list_files_with_purged_base() {
                let storage = self.clone();
                let result = run_and_wait(move || storage.store_canonical_form(file)).await;
                if !report_result("store a payload without its purged base", result) {
                    break;
                }
            }
        }
    }

    /// It blocks.
    fn store_canonical_form(self: &Arc<Self>, file: BlobFile) -> io::Result<()> {
        let (payload, payload_id) = (file.blob.get_payload(), file.get_payload_id());
        let held = self.open_held_payload(&payload_id, BlobStore::open_reader);
        let source = held.ok_or(io::ErrorKind::NotFound)??.content.into_source();
        let staged = self.stage_copy(payload, &*source, Demand::Write(payload.size))?;
        let staged = self.sync_staged_blob(staged)?;
        // The new file replaces a replica's copy, so it must match the payload's hash.
        self.disk.blobs.open_reader(staged.file)?.verify()?;
        drop(self.host.add_staged_blob(staged));
        Ok(())
    }
}
