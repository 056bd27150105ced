//! Refuses a fork that would add the deltas of running statistics to other statistics than their own.
//!
//! Such a delta is a checkpoint's value minus that of the pool's base, so another base can make a
//! variance negative.

use std::{collections::BTreeSet, io, sync::Arc};

use mergemesh_api::{ApiError, ErrorCode, PoolAddress};
use mergemesh_merge::{STATISTIC_SUFFIXES, compute_set_digest};
use mergemesh_tensor::{ChunkSource, Layout, Tensor, chunk::visit_ranges};

use super::base_versions::OpenBase;
use crate::{
    Node, VersionDescription, service::upload::convert_ingest_error, threads::run_and_wait,
};

pub(crate) fn iter_statistics(layout: &Layout) -> impl Iterator<Item = &Tensor> {
    let tensors = layout.get_tensors().iter();
    tensors.filter(|tensor| STATISTIC_SUFFIXES.iter().any(|suffix| tensor.name.ends_with(suffix)))
}

/// Lists the running statistics whose bytes differ in two bases with `layout`. It blocks.
fn list_changed_statistics(
    layout: &Layout,
    bases: [&dyn ChunkSource; 2],
) -> io::Result<BTreeSet<String>> {
    let read_statistics = |base: &dyn ChunkSource| {
        let mut values = vec![Vec::new(); iter_statistics(layout).count()];
        let ranges = iter_statistics(layout).map(|tensor| tensor.range.clone()).enumerate();
        visit_ranges(base, ranges, &mut Vec::new(), |index, _, piece| {
            values[*index].extend_from_slice(piece);
            io::Result::Ok(())
        })?;
        io::Result::Ok(values)
    };
    let pairs = read_statistics(bases[0])?.into_iter().zip(read_statistics(bases[1])?);
    let changed = iter_statistics(layout).zip(pairs).filter(|(_, (old, new))| old != new);
    Ok(changed.map(|(tensor, _)| tensor.name.clone()).collect())
}

impl Node {
    /// Fails if a contribution of `version` changes a running statistic that differs in `new_base`,
    /// which must have the layout of the pool's base.
    pub(super) async fn check_carried_statistics(
        &self,
        address: &PoolAddress,
        version: &VersionDescription,
        new_base: &Arc<OpenBase>,
    ) -> Result<(), ApiError> {
        if version.contributions.is_empty() || iter_statistics(&new_base.layout).next().is_none() {
            return Ok(());
        }
        let (old_base, new_base) =
            (self.open_pool_base(address, version.pool_id).await?, new_base.clone());
        let compare_bases = move || {
            Ok(list_changed_statistics(&new_base.layout, [&*old_base.reader, &*new_base.reader])?)
        };
        let names = run_and_wait(compare_bases).await.map_err(convert_ingest_error)?;
        if names.is_empty() {
            return Ok(());
        }
        // A fork of a version with a retraction is refused for that.
        let mut entries = version.contributions.to_vec();
        entries.retain(|entry| !version.retracted.contains(&entry.contribution_id));
        self.wait_for_payloads(version.pool_id, entries.clone()).await?;
        for entry in entries {
            let payload = self.open_payload(entry.payload_hash).await?;
            let layout = run_and_wait(move || Layout::read(payload.get_reader()));
            let layout = layout.await.map_err(convert_ingest_error)?;
            let Some(name) = names.iter().find(|name| layout.find_tensor(name).is_some()) else {
                continue;
            };
            let (id, empty_digest) =
                (entry.contribution_id, compute_set_digest(&version.recipe.compute_hash(), &[]));
            let message = format!(
                "contribution {id} changes the running statistic {name:?}, which differs in the new base, so a variance could become negative; fork the version without contributions, with --version {empty_digest}, and push their checkpoints to the fork with --parent"
            );
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        Ok(())
    }
}
