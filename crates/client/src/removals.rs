//! Asks a node which writes have removed contributions from a reader's version.

use std::{
    collections::{HashMap, HashSet},
    fmt,
};

use futures::{StreamExt, TryStreamExt, stream};
use mergemesh_api::{
    ApiError, ContributionEntry, ContributionState, ErrorCode, IdList, Manifest, NODE_ID_HEADER,
    PoolAddress, RemovalList, RemovalParameters, VersionParameters,
};
use mergemesh_types::Hash;
use reqwest::Method;
use serde::{Serialize, de::DeserializeOwned};

use crate::{Client, ClientError, endpoint::Endpoint, failover::Operation, transfer::parse_header};

const CONCURRENT_REQUEST_COUNT: usize = 4;
/// How often a request is sent to a load balancer that passes it to unsuitable nodes.
pub(crate) const MAX_BALANCED_REQUEST_COUNT: usize = 8;
/// No write follows a retraction.
pub const RETRACTION_SEQUENCE: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RemovalKey {
    pub contribution_id: Hash,
    /// `None` for all of the contribution's slots together.
    pub slot: Option<Hash>,
}

impl From<Hash> for RemovalKey {
    fn from(contribution_id: Hash) -> Self {
        Self { contribution_id, slot: None }
    }
}

impl fmt::Display for RemovalKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.contribution_id)?;
        self.slot.map_or(Ok(()), |slot| write!(formatter, "/{slot}"))
    }
}

/// For each contribution that a write has removed, the sequences of a node that had this write.
pub type Removals = HashMap<RemovalKey, u64>;

/// A node's `latest`. Behind a load balancer, the next request to its URL may reach another node.
#[derive(Clone, Copy, Debug)]
pub struct VersionSource {
    /// `None` if the node's release does not send it.
    pub node_id: Option<Hash>,
    pub set_digest: Hash,
}

impl VersionSource {
    fn is_other_node(&self, node_id: Option<Hash>) -> bool {
        node_id.is_some() && node_id != self.node_id
    }
}

/// Returns whether a write has selected the contribution of `entry` since the removal, if any, whose
/// sequences `get_sequence` returns. With `admits_predecessor`, it suffices that the entry's node has that removal.
pub(crate) fn may_return(
    entry: &ContributionEntry,
    admits_predecessor: bool,
    get_sequence: impl Fn(RemovalKey) -> Option<u64>,
) -> bool {
    let contribution_id = entry.contribution_id;
    let removal_sequence = get_sequence(contribution_id.into());
    // A sum also grows by a write to a slot that does not select the contribution.
    let is_current = |(slot, sequence): (&Hash, &u64)| {
        get_sequence(RemovalKey { contribution_id, slot: Some(*slot) }) <= Some(*sequence)
    };
    let is_selected =
        entry.selection_sequences.is_empty() || entry.selection_sequences.iter().any(is_current);
    match entry.state {
        ContributionState::Live | ContributionState::Pending => {
            entry.slot_sequence >= removal_sequence && is_selected
        }
        ContributionState::Replaced | ContributionState::Inactive if admits_predecessor => {
            entry.slot_sequence >= removal_sequence && entry.slot_sequences.iter().all(is_current)
        }
        ContributionState::Replaced => entry.selection_sequence >= removal_sequence && is_selected,
        ContributionState::Inactive | ContributionState::Retracted => false,
    }
}

impl Client {
    pub async fn get_latest_manifest(
        &self,
        pool: &PoolAddress,
    ) -> Result<(Manifest, VersionSource), ClientError> {
        let (pool, parameters) = (&pool.to_string(), &VersionParameters::default());
        self.run_with_failover(Operation::Read, |it| it.fetch_manifest(pool, parameters)).await
    }

    /// Omits those of `ids` that the version of `source` lacks only because its node lags. Unless
    /// `is_local`, a node that has not observed one of them first asks its peers.
    pub async fn list_removals(
        &self,
        pool: &PoolAddress,
        ids: &HashSet<Hash>,
        is_local: bool,
        source: Option<VersionSource>,
    ) -> Result<Removals, ClientError> {
        let pool = &pool.to_string();
        self.run_with_failover(Operation::Read, |it| it.list_removals(pool, ids, is_local, source))
            .await
    }

    /// Returns whether the version of `source` may have the contribution again, after the removal whose
    /// sequences `get_sequence` returns.
    pub async fn check_return(
        &self,
        pool: &PoolAddress,
        contribution_id: Hash,
        source: VersionSource,
        removes_retracted: bool,
        get_sequence: impl Fn(RemovalKey) -> Option<u64>,
    ) -> Result<bool, ClientError> {
        let segments = ["pools", &pool.to_string(), "contributions", &contribution_id.to_string()];
        let (entry, node_id) = self
            .run_with_failover(Operation::Read, |it| it.fetch_with_node_id(&segments, &()))
            .await?;
        // A retraction waits for no transfer, so it is applied even if a slot shows its predecessor.
        // That may have been deactivated after its replacement.
        let admits_predecessor = removes_retracted && !source.is_other_node(node_id);
        Ok(may_return(&entry, admits_predecessor, get_sequence))
    }
}

impl Endpoint {
    pub(crate) async fn fetch_with_node_id<T: DeserializeOwned>(
        &self,
        segments: &[&str],
        query: &(impl Serialize + Sync),
    ) -> Result<(T, Option<Hash>), ClientError> {
        let response =
            self.send_request(self.build_request(Method::GET, segments).query(query)).await?;
        let node_id = parse_header(&response, NODE_ID_HEADER);
        Ok((self.read_json(response).await?, node_id))
    }

    pub(crate) async fn fetch_manifest(
        &self,
        pool: &str,
        parameters: &VersionParameters,
    ) -> Result<(Manifest, VersionSource), ClientError> {
        let (manifest, node_id): (Manifest, _) =
            self.fetch_with_node_id(&["pools", pool, "manifest"], parameters).await?;
        let source = VersionSource { node_id, set_digest: manifest.set_digest };
        Ok((manifest, source))
    }

    pub(crate) async fn list_removals(
        &self,
        pool: &str,
        ids: &HashSet<Hash>,
        is_local: bool,
        source: Option<VersionSource>,
    ) -> Result<Removals, ClientError> {
        let ids = Vec::from_iter(ids.iter().copied());
        let fetch_list = |ids| self.fetch_removal_list(pool, ids, is_local, source);
        let requests = Vec::from_iter(ids.chunks(IdList::MAX_LENGTH).map(fetch_list));
        let mut lists = stream::iter(requests).buffer_unordered(CONCURRENT_REQUEST_COUNT);
        let mut removals = Removals::new();
        while let Some(list) = lists.try_next().await? {
            let retracted = list.retracted.into_iter().map(|id| (id, RETRACTION_SEQUENCE));
            let totals = list.deselected.into_iter().chain(retracted);
            removals.extend(totals.map(|(id, sequence)| (id.into(), sequence)));
            for (contribution_id, sequences) in list.slot_sequences {
                let create_key = |slot| RemovalKey { contribution_id, slot: Some(slot) };
                removals.extend(sequences.into_iter().map(|(slot, it)| (create_key(slot), it)));
            }
        }
        Ok(removals)
    }

    /// A list that omits an id counts only if its node has every write of the version of `source`.
    async fn fetch_removal_list(
        &self,
        pool: &str,
        ids: &[Hash],
        is_local: bool,
        source: Option<VersionSource>,
    ) -> Result<RemovalList, ClientError> {
        let parameters = RemovalParameters { ids: IdList::new(ids.to_vec())?, local: is_local };
        for _ in 0..MAX_BALANCED_REQUEST_COUNT {
            let (list, node_id): (RemovalList, _) =
                self.fetch_with_node_id(&["pools", pool, "removals"], &parameters).await?;
            if list.retracted.len() + list.deselected.len() == ids.len()
                || source.is_none_or(|source| {
                    !source.is_other_node(node_id) || list.set_digest == Some(source.set_digest)
                })
            {
                return Ok(list);
            }
        }
        let message = format!(
            "{} leads to nodes with different versions, and none has confirmed the removals of the next one",
            self.url
        );
        Err(ApiError::new(ErrorCode::CatchingUp, message).into())
    }
}
