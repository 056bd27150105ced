//! The responses to a peer's anti-entropy requests. They need no session state.

use mergemesh_crdt::{Record, RecordRoot};
use mergemesh_types::Hash;
use negentropy::Negentropy;

use super::{
    Records,
    sort_keys::SortKeys,
    tuning::{FRAME_SIZE_LIMIT, MAX_RECORD_BYTES_PER_STEP, MAX_RECORDS_PER_STEP},
};
use crate::Message;

pub(crate) struct Response {
    pub(super) step: u64,
    /// The bytes of its records and of its negentropy answer.
    pub(super) size: usize,
    pub(super) message: Message,
}

/// Returns as many of the first `records` as one response may carry.
fn collect_step_records<'a>(records: impl Iterator<Item = &'a Record>) -> Vec<Record> {
    let mut byte_count = 0;
    let records = records.take(MAX_RECORDS_PER_STEP).take_while(|record| {
        byte_count += record.as_bytes().len() + 1;
        byte_count <= MAX_RECORD_BYTES_PER_STEP
    });
    records.cloned().collect()
}

fn count_record_bytes(records: &[Record]) -> usize {
    records.iter().map(|record| record.as_bytes().len()).sum()
}

impl Records {
    pub fn answer_tail_request(
        &mut self,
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

    /// Returns `None` if `query` is malformed.
    pub fn answer_sync_request(
        &mut self,
        step: u64,
        query: &[u8],
        record_ids: &[Hash],
    ) -> Option<Response> {
        let mut answer = Vec::new();
        if !query.is_empty() {
            let storage = SortKeys(self.stored.get_sort_keys());
            answer = Negentropy::borrowed(&storage, FRAME_SIZE_LIMIT)
                .and_then(|mut state| state.reconcile(query))
                .inspect_err(|error| tracing::warn!(%error, "ignoring a malformed sync query"))
                .ok()?;
        }
        let records =
            collect_step_records(record_ids.iter().filter_map(|id| self.stored.get_record(id)));
        let size = answer.len() + count_record_bytes(&records);
        Some(Response { step, size, message: Message::SyncResponse { step, answer, records } })
    }
}
