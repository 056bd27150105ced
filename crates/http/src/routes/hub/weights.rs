//! The files as which Hub clients get a model's weights. Each is a view of the one model file.

use mergemesh_api::{ApiError, FileEntry, PoolAddress};
use mergemesh_node::{OpenBlob, WeightFiles};

use crate::{download::derive_module_tag, state::RequestState};

pub(super) async fn list_weight_files(
    state: &RequestState,
    pool: &PoolAddress,
) -> Result<WeightFiles, ApiError> {
    state.node.list_weight_files(pool, state.limits.max_hub_file_size).await
}

/// Returns the entries of the `weights` in `model`. An entry's hash is the file's `ETag`.
pub(super) fn list_entries(weights: &WeightFiles, model: &OpenBlob) -> Vec<FileEntry> {
    let blob = model.get_blob();
    let whole = weights.whole_name.map(|name| FileEntry {
        name: name.to_owned(),
        size: blob.size,
        hash: blob.hash,
    });
    let views = weights.views.iter().map(|view| FileEntry {
        name: view.name.clone(),
        size: view.size,
        hash: derive_module_tag(view, blob.hash),
    });
    whole.into_iter().chain(views).collect()
}
