//! Lets a second node compute a model before it becomes a pin or a channel.
//!
//! Every node copies a pinned model instead of merging it, so nothing would contradict a wrong one.

use std::time::Duration;

use futures::future::join_all;
use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_protocol::{MAX_QUERY_TIMEOUT, QueryScope};
use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::{Question, decode_rows, encode_value};
use crate::{Node, VersionDescription};

const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);
/// No further peer is asked after this long without any answer, so that a refusal is prompt.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// Below the timeouts of clients. The peer continues its merge, and the retry finds its result.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Serialize, Deserialize)]
pub(super) enum ModelQuestion {
    /// Answered by a node that has computed this hash for the set.
    HasComputed { pool_id: Hash, set_digest: Hash, model_hash: Hash },
    /// Answered with a [`Computation`].
    Compute { pool_id: Hash, set_digest: Hash },
    /// Answered with the hash that a node has computed, if that is `model_hash` or from after its
    /// last rebuild.
    CheckHash { pool_id: Hash, set_digest: Hash, model_hash: Hash },
    /// Answered by every node, since a query's result does not distinguish a denial from silence.
    Ping,
}

#[derive(Serialize, Deserialize)]
enum Computation {
    Finished { model_hash: Hash },
    Running,
    Failed(ErrorCode),
}

impl Node {
    async fn find_computed_hash(&self, pool_id: Hash, set_digest: Hash) -> Option<Hash> {
        match self.find_served(pool_id, set_digest) {
            Some(version) => Some(version.description.model_hash),
            None => {
                let archive = &self.0.components.archive;
                let entry = archive.find_computed_entry(self.get_account(), pool_id, set_digest);
                Some(entry.await?.model_hash)
            }
        }
    }

    async fn compute_model_hash(&self, pool_id: Hash, set_digest: Hash) -> Result<Hash, ApiError> {
        if let Some(model_hash) = self.find_computed_hash(pool_id, set_digest).await {
            return Ok(model_hash);
        }
        let description = self.describe_digest(pool_id, set_digest).await?;
        Ok(self.derive_unpublished(description).await?.model_hash)
    }

    pub(super) async fn answer_model_question(&self, question: ModelQuestion) -> Option<Vec<u8>> {
        match question {
            ModelQuestion::Ping => Some(Vec::new()),
            ModelQuestion::HasComputed { pool_id, set_digest, model_hash } => {
                (self.find_computed_hash(pool_id, set_digest).await? == model_hash).then(Vec::new)
            }
            ModelQuestion::CheckHash { pool_id, set_digest, model_hash } => {
                let archive = &self.0.components.archive;
                let entry =
                    archive.find_computed_entry(self.get_account(), pool_id, set_digest).await?;
                let is_valid = entry.model_hash == model_hash
                    || Some(entry.unix_ms) > archive.read_rebuild_time_ms(pool_id).await;
                is_valid.then(|| encode_value(&entry.model_hash))
            }
            ModelQuestion::Compute { pool_id, set_digest } => {
                let computation = self.compute_model_hash(pool_id, set_digest);
                Some(encode_value(&match timeout(MAX_QUERY_TIMEOUT / 2, computation).await {
                    Ok(Ok(model_hash)) => Computation::Finished { model_hash },
                    Ok(Err(error)) => Computation::Failed(error.code),
                    Err(_) => Computation::Running,
                }))
            }
        }
    }

    /// Returns `description`, which is from a history entry of `unix_ms`. If that precedes a rebuild,
    /// the model hash comes from a peer or from a new merge. Returns `None` if neither is available now.
    pub(crate) async fn correct_model_hash(
        &self,
        description: VersionDescription,
        unix_ms: u64,
    ) -> Option<VersionDescription> {
        let VersionDescription { pool_id, set_digest, model_hash, .. } = description;
        let archive = &self.0.components.archive;
        if Some(unix_ms) > archive.read_rebuild_time_ms(pool_id).await {
            return Some(description);
        }
        let question =
            Question::Model(ModelQuestion::CheckHash { pool_id, set_digest, model_hash });
        let result = self.query_fleet(QueryScope::AnyPeer, &question, SEARCH_TIMEOUT).await;
        if let Some((_, model_hash)) = decode_rows(&result).next() {
            let description = VersionDescription { model_hash, ..description };
            archive.cache_version(&description, None);
            return Some(description);
        }
        match self.derive_unpublished(description.clone()).await {
            // No node can merge the set again, and its manifest still lists the contributions.
            Err(error) if error.code == ErrorCode::VersionGone => Some(description),
            result => result.ok(),
        }
    }

    /// The node's own region comes first, since a partition is least likely to cut it off. Every
    /// attempt for one set has the same order, so that it finds the merge which an earlier one started.
    fn list_confirming_peers(&self, set_digest: Hash) -> Vec<Hash> {
        let (core, own) = (&self.read_state().core, &self.0.identity);
        let mut peers: Vec<_> =
            core.iter_linked_peers().filter(|peer| peer.node_id != own.node_id).collect();
        peers.sort_by_cached_key(|peer| {
            (peer.region != own.region, Hash::hash_parts(&[&set_digest.0, &peer.node_id.0]))
        });
        peers.dedup_by_key(|peer| peer.node_id);
        peers.into_iter().map(|peer| peer.node_id).collect()
    }

    /// Moves the peers that don't answer a ping to the end, since a silent one would use up
    /// [`SILENCE_TIMEOUT`] although others are reachable. Returns whether any has answered.
    async fn defer_silent_peers(&self, peer_ids: &mut Vec<Hash>) -> bool {
        let question = &Question::Model(ModelQuestion::Ping);
        let probe_peer = |peer_id| async move {
            let scope = QueryScope::Route(vec![peer_id]);
            (self.query_fleet(scope, question, SEARCH_TIMEOUT).await.rows.is_empty(), peer_id)
        };
        let mut peers = join_all(peer_ids.drain(..).map(probe_peer)).await;
        peers.sort_by_key(|&(is_silent, _)| is_silent);
        peer_ids.extend(peers.iter().map(|&(_, peer_id)| peer_id));
        peers.iter().any(|&(is_silent, _)| !is_silent)
    }

    /// Fails unless another node has computed the model hash of `description` from its set.
    pub(crate) async fn confirm_model(
        &self,
        description: &VersionDescription,
    ) -> Result<(), ApiError> {
        let VersionDescription { pool_id, set_digest, model_hash, .. } = *description;
        if self.find_pin(pool_id, set_digest).is_some_and(|pin| pin.model.hash == model_hash) {
            return Ok(());
        }
        let start_time = Instant::now();
        let question =
            Question::Model(ModelQuestion::HasComputed { pool_id, set_digest, model_hash });
        if !self.query_fleet(QueryScope::AnyPeer, &question, SEARCH_TIMEOUT).await.rows.is_empty() {
            return Ok(());
        }
        let mut peer_ids = self.list_confirming_peers(set_digest);
        let question = Question::Model(ModelQuestion::Compute { pool_id, set_digest });
        let (mut answer_time, mut needs_ping) = (start_time, true);
        let (mut other_hashes, mut failure_codes) = (Vec::new(), Vec::new());
        while !peer_ids.is_empty() && answer_time.elapsed() < SILENCE_TIMEOUT {
            if start_time.elapsed() > CONFIRMATION_TIMEOUT {
                let message =
                    format!("a peer is still merging version {set_digest} to confirm its model");
                return Err(ApiError::new(ErrorCode::CatchingUp, message));
            }
            let ping_time = Instant::now();
            if needs_ping && self.defer_silent_peers(&mut peer_ids).await {
                answer_time = ping_time;
            }
            let scope = QueryScope::Route(vec![peer_ids[0]]);
            let result = self.query_fleet(scope, &question, MAX_QUERY_TIMEOUT).await;
            let answer = decode_rows::<Computation>(&result).next().map(|(_, answer)| answer);
            answer_time = if answer.is_some() { Instant::now() } else { answer_time };
            // The fault that has silenced this peer may have silenced others too.
            needs_ping = answer.is_none();
            match answer {
                Some(Computation::Running) => continue,
                Some(Computation::Finished { model_hash: hash }) if hash == model_hash => {
                    return Ok(());
                }
                Some(Computation::Finished { model_hash: hash })
                    if other_hashes.contains(&hash) =>
                {
                    tracing::error!(%set_digest, %model_hash, "two peers contradict this node's model");
                    let message = format!(
                        "this node has model hash {model_hash} for version {set_digest}, but two peers \
                         computed {hash}; its hardware may be faulty"
                    );
                    return Err(ApiError::new(ErrorCode::Refused, message));
                }
                Some(Computation::Finished { model_hash: hash }) => other_hashes.push(hash),
                Some(Computation::Failed(code)) => failure_codes.push(code),
                None => {}
            }
            peer_ids.remove(0);
        }
        let code = [ErrorCode::VersionGone, ErrorCode::DiskFull].into_iter().find(|code| {
            !failure_codes.is_empty() && failure_codes.iter().all(|other| other == code)
        });
        let causes: Vec<&str> = failure_codes.iter().map(|code| <&str>::from(*code)).collect();
        let message = format!(
            "no peer has computed model hash {model_hash} for version {set_digest}, so it cannot be \
             pinned; {} computed another, and the errors of the others are {causes:?}",
            other_hashes.len()
        );
        Err(ApiError::new(code.unwrap_or(ErrorCode::Refused), message))
    }
}
