//! Lets a second node compute a model before it becomes a pin or a channel.
//!
//! Every node copies a pinned model instead of merging it, so nothing would contradict a wrong one.

use std::time::Duration;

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
                archive.find_computed_hash(self.get_account(), pool_id, set_digest).await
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
            ModelQuestion::HasComputed { pool_id, set_digest, model_hash } => {
                (self.find_computed_hash(pool_id, set_digest).await? == model_hash).then(Vec::new)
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
        let question = Question::Model(ModelQuestion::Compute { pool_id, set_digest });
        let (mut peer_ids, mut answer_time) = (self.list_confirming_peers(set_digest), start_time);
        let (mut other_hashes, mut failure_codes) = (Vec::new(), Vec::new());
        while let Some(&peer_id) = peer_ids.first()
            && answer_time.elapsed() < SILENCE_TIMEOUT
        {
            if start_time.elapsed() > CONFIRMATION_TIMEOUT {
                let message =
                    format!("a peer is still merging version {set_digest} to confirm its model");
                return Err(ApiError::new(ErrorCode::CatchingUp, message));
            }
            let scope = QueryScope::Route(vec![peer_id]);
            let result = self.query_fleet(scope, &question, MAX_QUERY_TIMEOUT).await;
            let answer = decode_rows::<Computation>(&result).next().map(|(_, answer)| answer);
            answer_time = if answer.is_some() { Instant::now() } else { answer_time };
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
