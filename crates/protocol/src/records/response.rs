//! The responses to a peer's anti-entropy requests. They need no session state.

use mergemesh_crdt::{Record, RecordRoot};
use mergemesh_types::Hash;

use super::{
    Records,
    reconciliation::{answer_query, read_answer},
    tuning::{MAX_RECORD_BYTES_PER_STEP, MAX_RECORDS_PER_STEP},
};
use crate::Message;

pub(crate) struct Response {
    pub(super) step: u64,
    /// The bytes of its records and of its negentropy answer.
    pub(super) size: usize,
    pub(super) message: Message,
}

/// Returns as many of the first `records` as one response may carry.
fn collect_step_records(records: impl Iterator<Item = Record>) -> Vec<Record> {
    let mut byte_count = 0;
    let records = records.take(MAX_RECORDS_PER_STEP).take_while(|record| {
        byte_count += record.as_bytes().len() + 1;
        byte_count <= MAX_RECORD_BYTES_PER_STEP
    });
    records.collect()
}

fn count_record_bytes(records: &[Record]) -> usize {
    records.iter().map(|record| record.as_bytes().len()).sum()
}

impl Records {
    pub fn answer_tail_request(
        &self,
        step: u64,
        newest_key: Option<(u64, Hash)>,
        root: RecordRoot,
    ) -> Response {
        let tail = self.stored.iter_tail(newest_key, root);
        let tail_count = tail.as_ref().map(ExactSizeIterator::len);
        let records = collect_step_records(tail.into_iter().flatten());
        let (size, is_complete) = (count_record_bytes(&records), tail_count == Some(records.len()));
        Response { step, size, message: Message::TailResponse { step, records, is_complete } }
    }

    /// Reads the records that the evaluation of a peer's `answer` needs.
    pub fn read_answer_records(&self, answer: &[u8]) {
        if !answer.is_empty() {
            read_answer(&self.stored, answer);
        }
    }

    /// Returns `None` if `query` is malformed.
    pub fn answer_sync_request(
        &self,
        step: u64,
        query: &[u8],
        record_ids: &[Hash],
    ) -> Option<Response> {
        let answer =
            if query.is_empty() { Some(Vec::new()) } else { answer_query(&self.stored, query) };
        let Some(answer) = answer else {
            tracing::warn!("ignoring a malformed sync query");
            return None;
        };
        let records =
            collect_step_records(record_ids.iter().filter_map(|id| self.stored.get_record(id)));
        let size = answer.len() + count_record_bytes(&records);
        Some(Response { step, size, message: Message::SyncResponse { step, answer, records } })
    }
}
