//! The contribution ids of an output's version. They are in a file beside the output, since the next
//! pull's node may never have had that version.

use std::{
    collections::{HashMap, HashSet},
    fs,
    path::PathBuf,
};

use anyhow::{Context, Result};
use mergemesh_api::VersionParameters;
use mergemesh_client::StagedFile;
use mergemesh_types::Hash;

use super::{Pull, progress_log::ProgressLog, update::get_sidecar_path};

impl Pull<'_> {
    fn get_ids_path(&self) -> PathBuf {
        get_sidecar_path(&self.target.model_path, "ids")
    }

    fn read_stored_ids(&self, set_digest: Hash) -> Option<HashSet<Hash>> {
        let bytes = fs::read(self.get_ids_path()).ok()?;
        serde_json::from_slice::<HashMap<Hash, _>>(&bytes).ok()?.remove(&set_digest)
    }

    /// Returns the ids that the output may have.
    pub(super) async fn read_output_ids(&self) -> Result<HashSet<Hash>> {
        let Some(set_digest) = self.target.read_set_digest() else { return Ok(HashSet::new()) };
        if let Some(ids) = self.read_stored_ids(set_digest) {
            return Ok(ids);
        }
        // The output is a copy, or an earlier release has written it.
        let node = self.client.restrict_to_preferred_node();
        if let Ok(manifest) =
            node.get_manifest(&self.pool, &VersionParameters::for_digest(set_digest)).await
        {
            return Ok(manifest.list_ids());
        }
        let log = ProgressLog::read_file(&self.target.model_path)?;
        let entries =
            self.client.list_contributions(&self.pool, Default::default()).await?.into_iter();
        let ids = entries.map(|entry| entry.contribution_id);
        Ok(ids.filter(|id| log.get_sequence(&id.to_string()).is_none()).collect())
    }

    /// Stores the ids of the version `new_digest` before it replaces the output, under the output's
    /// lock. The file keeps `old_ids` too, since a crash may leave either version.
    pub(super) fn write_output_ids(
        &self,
        old_ids: &HashSet<Hash>,
        new_digest: Hash,
        new_ids: &HashSet<Hash>,
    ) -> Result<()> {
        let old_entry = self.target.read_set_digest().map(|set_digest| (set_digest, old_ids));
        let entries: HashMap<_, _> = old_entry.into_iter().chain([(new_digest, new_ids)]).collect();
        let path = self.get_ids_path();
        StagedFile::write(&path, &serde_json::to_vec(&entries)?)
            .and_then(|file| file.persist(&path))
            .with_context(|| format!("cannot write {path:?}"))
    }
}
