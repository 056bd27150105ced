//! Encodes versions as server-sent events. An event can list a whole pool, so a stream encodes only one
//! small piece at a time, once the connection has written the last.

use std::{convert::Infallible, io::Write, iter, sync::Arc, time::Duration};

use axum::{
    body::Body,
    http::header::{CACHE_CONTROL, CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream, stream::BoxStream};
use mergemesh_node::{IdList, StreamEvent};
use tokio::{sync::Semaphore, time::timeout};

use crate::download::attach_permit;

pub(crate) const EVENT_STREAM_TYPE: &str = "text/event-stream";
/// Below the idle timeouts of clients and proxies.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(10);
const KEEP_ALIVE_COMMENT: &[u8] = b":\n\n";
/// 64 digits, their quotes and a comma.
const ENCODED_ID_SIZE: usize = 67;
/// About 8 KiB of text.
const MAX_PIECE_ID_COUNT: usize = 120;

/// Returns the pieces of the event, whose data is the JSON of a [`mergemesh_api::VersionEvent`].
fn encode_event(event: StreamEvent) -> impl Iterator<Item = Vec<u8>> + Send {
    let StreamEvent { set_digest, model_hash, sequence, added, removed, retracted } = event;
    let start = format!(
        r#"data: {{"set_digest":"{set_digest}","model_hash":"{model_hash}","sequence":{sequence},"added":["#
    );
    // Each list has the text that follows it.
    let lists = [
        (added, r#"],"removed":["#),
        (removed, r#"],"retracted":["#),
        (IdList::Listed(retracted), "]}\n\n"),
    ];
    let (mut start, mut list_index, mut cursor) = (start.into_bytes(), 0, 0);
    iter::from_fn(move || {
        let (mut piece, mut free_count) = (std::mem::take(&mut start), MAX_PIECE_ID_COUNT);
        while let Some((list, suffix)) = lists.get(list_index).filter(|_| free_count > 0) {
            let mut separator = if cursor == 0 { "" } else { "," };
            let ids = list.read_ids(&mut cursor, free_count);
            free_count -= ids.len();
            piece.reserve_exact(ids.len() * ENCODED_ID_SIZE + suffix.len());
            for id in ids {
                write!(piece, "{separator}\"{id}\"").expect("a vector accepts every write");
                separator = ",";
            }
            if free_count > 0 {
                piece.extend_from_slice(suffix.as_bytes());
                (list_index, cursor) = (list_index + 1, 0);
            }
        }
        Some(piece).filter(|piece| !piece.is_empty())
    })
}

pub(crate) fn create_event_response(events: BoxStream<'static, StreamEvent>) -> Response {
    let pieces = events.flat_map(|event| stream::iter(encode_event(event)));
    let state = (pieces, Arc::new(Semaphore::new(1)));
    let body = stream::unfold(state, |(mut pieces, permits)| async move {
        let permit = permits.clone().acquire_owned().await.ok()?;
        // The pieces of one event are ready at once, so no comment falls between them.
        let piece = timeout(KEEP_ALIVE_INTERVAL, pieces.next()).await;
        let piece = piece.unwrap_or_else(|_| Some(KEEP_ALIVE_COMMENT.to_vec()))?;
        Some((Ok::<_, Infallible>(attach_permit(piece.into(), permit)), (pieces, permits)))
    });
    let headers = [(CONTENT_TYPE, EVENT_STREAM_TYPE), (CACHE_CONTROL, "no-cache")];
    // By default nginx buffers a response, and a follower behind it would miss retractions.
    (headers, [("x-accel-buffering", "no")], Body::from_stream(body)).into_response()
}

#[cfg(test)]
mod tests {
    use futures::poll;
    use mergemesh_api::VersionEvent;
    use mergemesh_types::{Contribution, ContributionSet, Hash, Weight};

    use super::*;

    fn create_ids(range: std::ops::Range<usize>) -> Vec<Hash> {
        let mut ids = Vec::from_iter(range.map(|index| Hash::hash_bytes(&index.to_le_bytes())));
        ids.sort();
        ids
    }

    /// Returns an event that adds and removes `count` ids, and the same as the API defines it.
    fn create_events(count: usize) -> (StreamEvent, VersionEvent) {
        let create_entry =
            |id| Contribution { contribution_id: id, payload_hash: id, weight: Weight::ONE };
        let [previous, current] = [0..2 * count, count..3 * count].map(|range| {
            ContributionSet::from_iter(create_ids(range).into_iter().map(create_entry))
        });
        let (set_digest, model_hash, sequence) = (Hash([1; 32]), Hash([2; 32]), 3);
        let [added, removed, retracted] =
            [2 * count..3 * count, 0..count, 0..count].map(create_ids);
        let event = StreamEvent::new((set_digest, model_hash), sequence, &previous, &current);
        (
            StreamEvent { retracted: Arc::new(retracted.clone()), ..event },
            VersionEvent { set_digest, model_hash, sequence, added, removed, retracted },
        )
    }

    #[test]
    fn the_pieces_of_an_event_are_small_and_form_its_json() {
        for count in [0, 1, 40, 60, 119, 120, 121, 240, 5000] {
            let (event, expected) = create_events(count);
            let pieces = Vec::from_iter(encode_event(event));
            assert!(pieces.iter().all(|piece| piece.capacity() < 9000));
            let expected = format!("data: {}\n\n", serde_json::to_string(&expected).unwrap());
            assert_eq!(String::from_utf8(pieces.concat()).unwrap(), expected);
        }
    }

    #[tokio::test]
    async fn a_stream_has_one_unsent_piece() {
        let response = create_event_response(stream::iter([create_events(1000).0]).boxed());
        let mut pieces = response.into_body().into_data_stream();
        let unsent_piece = pieces.next().await.unwrap().unwrap();
        assert!(poll!(pieces.next()).is_pending());
        drop(unsent_piece);
        assert!(pieces.next().await.is_some());
    }
}
