//! The questions that a node asks the fleet, and its answers to them.

mod digest_search;
mod finalization;
mod history_copy;
mod keys;
mod manifest;
mod member_removal;
mod members;
mod model_confirmation;
mod report;
mod settled;
mod slot_search;
mod status;
mod union;
mod wait;
mod wait_target;

use std::{ops::RangeInclusive, time::Duration};

pub(crate) use history_copy::HistoryCopyState;
pub(crate) use mergemesh_protocol::Condition;
use mergemesh_protocol::{
    Event, MAX_QUERY_TIMEOUT, QueryId, QueryRequest, QueryResult, QueryScope, WaitDetail,
};
use mergemesh_types::Hash;
pub use report::{FleetAnswers, NodeReport, PoolReport, ServedReport};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
pub(crate) use union::convert_foreign_fleets;

use crate::{Node, events::EventSink};

/// The encoding is positional: append variants.
#[derive(Serialize, Deserialize)]
enum Question {
    /// Lists the pools whose id prefixes are in the range.
    Report(RangeInclusive<u64>),
    /// Answered as soon as the condition holds, or else after `timeout`.
    Serves {
        pool_id: Hash,
        condition: Condition,
        /// The asking node's [`Condition::compute_state_hash`].
        state_hash: Hash,
        timeout: Duration,
    },
    HasManifest {
        pool_id: Hash,
        set_digest: Hash,
    },
    ManifestPage {
        pool_id: Hash,
        set_digest: Hash,
        first_index: usize,
    },
    FindDigest {
        pool_id: Hash,
        prefix: u64,
    },
    /// Whether the node's records don't contradict the condition.
    MayServe {
        pool_id: Hash,
        condition: Condition,
    },
    History(history_copy::HistoryQuestion),
    Model(model_confirmation::ModelQuestion),
    Slots(slot_search::SlotQuestion),
    Release,
    ForeignFleets,
    Keys,
    /// `Serves` with [`Condition::channels`].
    ServesWithChannels {
        pool_id: Hash,
        condition: Condition,
        state_hash: Hash,
        timeout: Duration,
    },
    ForeignContacts,
    /// `Serves` with the fields that the encoding of `condition` omits.
    ServesWithDetail {
        pool_id: Hash,
        condition: Condition,
        detail: WaitDetail,
        channels: bool,
        state_hash: Hash,
        timeout: Duration,
    },
    /// `MayServe` with the detail of `condition`.
    MayServeWithDetail {
        pool_id: Hash,
        condition: Condition,
        detail: WaitDetail,
    },
    /// The read error that may hide the digest with `prefix` in the node's history.
    HistoryReadError {
        pool_id: Hash,
        prefix: u64,
    },
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("questions and answers are serializable")
}

fn decode_rows<T: DeserializeOwned>(result: &QueryResult) -> impl Iterator<Item = (Hash, T)> {
    result.rows.iter().filter_map(|row| Some((row.node_id, postcard::from_bytes(&row.value).ok()?)))
}

impl Node {
    pub(super) fn start_answer(&self, query_id: QueryId, question: Vec<u8>) {
        let node = self.clone();
        self.0.components.tasks.spawn_task(async move {
            let answer = tokio::time::timeout(MAX_QUERY_TIMEOUT, node.answer_question(&question));
            let value = answer.await.ok().flatten();
            node.0.driver.send_event(Event::QueryAnswered { query_id, value });
        });
    }

    async fn query_fleet(
        &self,
        scope: QueryScope,
        question: &Question,
        timeout: Duration,
    ) -> QueryResult {
        let request = QueryRequest {
            scope,
            question: encode_value(question),
            timeout,
            account_id: self.get_account().compute_id(),
        };
        self.0.driver.run_query(request).await
    }

    async fn answer_question(&self, question: &[u8]) -> Option<Vec<u8>> {
        Some(match postcard::from_bytes(question).ok()? {
            Question::Report(prefixes) => encode_value(&self.create_report(prefixes)),
            Question::Serves { pool_id, condition, state_hash, timeout } => {
                encode_value(&self.answer_serves(pool_id, condition, state_hash, timeout).await)
            }
            Question::ServesWithChannels { pool_id, condition, state_hash, timeout } => {
                let condition = Condition { channels: true, ..condition };
                encode_value(&self.answer_serves(pool_id, condition, state_hash, timeout).await)
            }
            Question::MayServe { pool_id, condition } => {
                encode_value(&self.answer_may_serve(pool_id, condition))
            }
            Question::ServesWithDetail {
                pool_id,
                mut condition,
                detail,
                channels,
                state_hash,
                timeout,
            } => {
                (condition.write.detail, condition.channels) = (Some(detail), channels);
                encode_value(&self.answer_serves(pool_id, condition, state_hash, timeout).await)
            }
            Question::MayServeWithDetail { pool_id, mut condition, detail } => {
                condition.write.detail = Some(detail);
                encode_value(&self.answer_may_serve(pool_id, condition))
            }
            Question::Release => encode_value(&self.read_state().core.create_release_report()),
            Question::Keys => encode_value(&self.create_key_report()),
            Question::ForeignFleets => {
                let fleets = self.read_state().core.list_foreign_fleets();
                (!fleets.is_empty()).then(|| encode_value(&fleets))?
            }
            Question::ForeignContacts => {
                let contacts = self.read_state().core.list_foreign_contacts();
                (!contacts.is_empty()).then(|| encode_value(&contacts))?
            }
            Question::Model(question) => self.answer_model_question(question).await?,
            Question::Slots(question) => self.answer_slot_question(question).await?,
            Question::History(question) => self.answer_history_question(question).await?,
            Question::HasManifest { pool_id, set_digest } => {
                self.has_manifest(pool_id, set_digest).await.then(Vec::new)?
            }
            Question::FindDigest { pool_id, prefix } => {
                encode_value(&self.find_local_digest(pool_id, prefix).await?)
            }
            Question::HistoryReadError { pool_id, prefix } => {
                encode_value(&self.find_history_read_error(pool_id, prefix).await?)
            }
            Question::ManifestPage { pool_id, set_digest, first_index } => {
                encode_value(&self.read_manifest_page(pool_id, set_digest, first_index).await?)
            }
        })
    }
}
