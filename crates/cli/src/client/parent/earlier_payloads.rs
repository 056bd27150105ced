//! The payloads that a late checkpoint has in the pool's ancestors.
//!
//! The delta of a running statistic is relative to the base of the pool that receives it, so one
//! checkpoint has another payload in each round.

use std::sync::Arc;

use anyhow::Result;
use mergemesh_api::{IdList, PoolAddress};
use mergemesh_checkpoint::Conversion;
use mergemesh_client::{Client, Upload};

use super::{Parent, PoolBases, is_unavailable_version};

/// Lists the payload hashes of `conversion` in the rounds since that of `parent`. It changes the
/// original base of `conversion`.
pub async fn list_earlier_payloads(
    client: &Client,
    (pool, bases): (&PoolAddress, &PoolBases),
    parent: &Parent,
    conversion: &mut Conversion<'_>,
) -> Result<Option<IdList>> {
    let mut hashes = Vec::new();
    let base_digests = bases.list_later_bases(client, pool, parent.set_digest).await?;
    for base_digest in base_digests.into_iter().take(IdList::MAX_LENGTH / 2) {
        let base = if bases.find_base_hash(base_digest) == bases.find_base_hash(parent.set_digest) {
            parent.model.clone()
        } else {
            match bases.download_version(client, pool, base_digest).await {
                Err(error) if is_unavailable_version(&error) => continue,
                result => result?.model,
            }
        };
        conversion.set_original_base(base);
        let deltas = [Some(conversion.create_delta()?.0), conversion.create_alternative_delta()?];
        for delta in deltas.into_iter().flatten() {
            hashes.push(Upload::new(Arc::new(delta), Default::default()).compute_hash().await?);
        }
    }
    Ok(IdList::new(hashes)?)
}
