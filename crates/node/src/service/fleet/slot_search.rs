//! Fetches a version's slots from a node that has recorded them.

use std::time::Duration;

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_protocol::QueryScope;
use mergemesh_types::{Hash, SlotAssignment, VersionSlots};
use serde::{Deserialize, Serialize};

use super::{Question, decode_rows, encode_value};
use crate::Node;

/// 16 bytes each. The control connection carries a page, and records wait behind it.
const PAGE_ENTRY_COUNT: usize = 16_384;
const PAGE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub(super) struct SlotQuestion {
    pool_id: Hash,
    set_digest: Hash,
    /// `None` asks only whether the node has the slots.
    first_index: Option<usize>,
}

impl Node {
    /// A node that is uncertain of a contribution's slots leaves the answer to the others.
    pub(super) async fn answer_slot_question(&self, question: SlotQuestion) -> Option<Vec<u8>> {
        let SlotQuestion { pool_id, set_digest, first_index } = question;
        let slots = self.find_local_slots(pool_id, set_digest).await?;
        let Some(first_index) = first_index else {
            let entry = self.search_history(pool_id, move |log| log.read_version(&set_digest));
            let contributions = entry.await.map(|(_, set)| set).unwrap_or_default();
            let candidates = self.list_candidate_slots(pool_id, &contributions, &slots).await;
            return candidates.iter().all(|(_, slots)| slots.len() <= 1).then(Vec::new);
        };
        Some(encode_value(&Vec::from_iter(slots.iter().skip(first_index).take(PAGE_ENTRY_COUNT))))
    }

    /// Returns `None` if no reachable node has recorded the slots.
    pub(crate) async fn fetch_version_slots(
        &self,
        pool_id: Hash,
        set_digest: Hash,
    ) -> Result<Option<VersionSlots>, ApiError> {
        let create_question =
            |first_index| Question::Slots(SlotQuestion { pool_id, set_digest, first_index });
        let download_slots = async |route: Vec<Hash>| {
            let mut assignments = Vec::<SlotAssignment>::new();
            loop {
                let question = create_question(Some(assignments.len()));
                let scope = QueryScope::Route(route.clone());
                let result = self.query_fleet(scope, &question, PAGE_TIMEOUT).await;
                let Some((_, page)) = decode_rows::<Vec<SlotAssignment>>(&result).next() else {
                    return Ok(None);
                };
                assignments.extend(&page);
                if page.len() < PAGE_ENTRY_COUNT {
                    return Ok(Some(VersionSlots::from_iter(assignments)));
                }
            }
        };
        let (question, version) = (create_question(None), set_digest.to_string());
        match self.search_histories(&question, &version, |it| download_slots(it.route)).await {
            Err(error) if error.code == ErrorCode::VersionNotFound => Ok(None),
            result => result.map(Some),
        }
    }
}
