//! Asks a node which writes have removed contributions from a reader's version.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use mergemesh_api::{IdList, PoolAddress, RemovalList, RemovalParameters};
use mergemesh_types::Hash;
use reqwest::Method;

use crate::{Client, ClientError, endpoint::Endpoint, failover::Operation};

const CONCURRENT_REQUEST_COUNT: usize = 4;
/// No write follows a retraction.
pub const RETRACTION_SEQUENCE: u64 = u64::MAX;

/// For each contribution that a write has removed, the `slot_sequence` of a node that had this write.
pub type Removals = HashMap<Hash, u64>;

impl Client {
    /// Omits those of `ids` that the node's version lacks only because the node lags. Unless
    /// `is_local`, a node that has not observed one of them first asks its peers.
    pub async fn list_removals(
        &self,
        pool: &PoolAddress,
        ids: &HashSet<Hash>,
        is_local: bool,
    ) -> Result<Removals, ClientError> {
        let pool = &pool.to_string();
        self.run_with_failover(Operation::Read, |it| it.list_removals(pool, ids, is_local)).await
    }
}

impl Endpoint {
    pub(crate) async fn list_removals(
        &self,
        pool: &str,
        ids: &HashSet<Hash>,
        is_local: bool,
    ) -> Result<Removals, ClientError> {
        let ids = Vec::from_iter(ids.iter().copied());
        let requests =
            ids.chunks(IdList::MAX_LENGTH).map(|it| self.fetch_removal_list(pool, it, is_local));
        let mut lists =
            stream::iter(Vec::from_iter(requests)).buffer_unordered(CONCURRENT_REQUEST_COUNT);
        let mut removals = Removals::new();
        while let Some(RemovalList { retracted, deselected }) = lists.try_next().await? {
            removals.extend(deselected);
            removals.extend(retracted.into_iter().map(|id| (id, RETRACTION_SEQUENCE)));
        }
        Ok(removals)
    }

    async fn fetch_removal_list(
        &self,
        pool: &str,
        ids: &[Hash],
        is_local: bool,
    ) -> Result<RemovalList, ClientError> {
        let parameters = RemovalParameters { ids: IdList::new(ids.to_vec())?, local: is_local };
        let request = self.build_request(Method::GET, &["pools", pool, "removals"]);
        self.read_json(self.send_request(request.query(&parameters)).await?).await
    }
}
