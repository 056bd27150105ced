//! Joins the bodies of a striped upload. Each is read only in its turn, so the bytes that wait stay
//! in the sockets' buffers.

use std::{collections::HashMap, sync::Arc};

use axum::{
    BoxError,
    body::{Body, BodyDataStream},
};
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use mergemesh_api::{ApiError, ErrorCode, STRIPED_BODY_COUNT, locate_stripe};
use mergemesh_types::Hash;
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// The team, the upload's id and the index of a body.
type BodyKey = (Arc<str>, Hash, usize);

struct OpenBody {
    pieces: BodyDataStream,
    /// The bytes that have been received, and that belong to later stripes.
    unread: Bytes,
    /// Dropping it ends the body's request.
    _completion: Option<oneshot::Sender<()>>,
}

impl OpenBody {
    fn new(body: Body, completion: Option<oneshot::Sender<()>>) -> Self {
        Self { pieces: body.into_data_stream(), unread: Bytes::new(), _completion: completion }
    }

    /// Returns from 1 to `max_size` bytes, or `None` at the end.
    async fn read_bytes(&mut self, max_size: usize) -> Result<Option<Bytes>, axum::Error> {
        while self.unread.is_empty() {
            let Some(piece) = self.pieces.try_next().await? else { return Ok(None) };
            self.unread = piece;
        }
        Ok(Some(self.unread.split_to(max_size.min(self.unread.len()))))
    }
}

/// The bodies that the pushes in progress expect.
#[derive(Default)]
pub(crate) struct StripedUploads(Mutex<HashMap<BodyKey, oneshot::Sender<OpenBody>>>);

struct StripeReader {
    /// By index. A body is opened at its first stripe.
    bodies: Vec<OpenBody>,
    expected_bodies: std::vec::IntoIter<oneshot::Receiver<OpenBody>>,
    offset: u64,
}

impl StripeReader {
    /// The push's connection outlives the failure of another one, so the client receives the error.
    /// That must be one that it retries, since the payload is not at fault.
    async fn read_body(
        &mut self,
        index: usize,
        max_size: usize,
    ) -> Result<Option<Bytes>, BoxError> {
        match self.bodies[index].read_bytes(max_size).await {
            Err(error) if index > 0 => {
                let offset = self.offset;
                let message =
                    format!("body {index} of the upload failed at offset {offset}: {error}");
                Err(ApiError::new(ErrorCode::RequestTimeout, message).into())
            }
            result => Ok(result?),
        }
    }

    /// The upload ends with the first body that ends in its turn.
    async fn read_bytes(&mut self) -> Result<Option<Bytes>, BoxError> {
        let (index, max_size) = locate_stripe(self.offset);
        if index == self.bodies.len() {
            let receiver = self.expected_bodies.next().expect("there is one for each index");
            self.bodies.push(receiver.await?);
        }
        if let Some(bytes) = self.read_body(index, max_size).await? {
            self.offset += bytes.len() as u64;
            return Ok(Some(bytes));
        }
        for other_index in 0..self.bodies.len() {
            if other_index != index && self.read_body(other_index, 1).await?.is_some() {
                let offset = self.offset;
                let message = format!(
                    "body {index} ends the upload at offset {offset}, but body {other_index} has more bytes"
                );
                return Err(ApiError::new(ErrorCode::InvalidPayload, message).into());
            }
        }
        Ok(None)
    }
}

impl StripedUploads {
    /// Returns the whole upload of the push that has `first_body`.
    pub fn join_bodies(
        &self,
        team: &Arc<str>,
        upload_id: Hash,
        first_body: Body,
    ) -> Result<Body, ApiError> {
        let mut senders = self.0.lock();
        senders.retain(|_, sender| !sender.is_closed());
        let keys = (1..STRIPED_BODY_COUNT).map(|index| (team.clone(), upload_id, index));
        if keys.clone().any(|key| senders.contains_key(&key)) {
            let message = format!("upload_id {upload_id} is in use; each attempt needs a new one");
            return Err(ApiError::new(ErrorCode::InvalidParameter, message));
        }
        let expect_body = |key| {
            let (sender, receiver) = oneshot::channel();
            senders.insert(key, sender);
            receiver
        };
        let expected_bodies = keys.map(expect_body).collect::<Vec<_>>().into_iter();
        let bodies = vec![OpenBody::new(first_body, None)];
        let reader = StripeReader { bodies, expected_bodies, offset: 0 };
        Ok(Body::from_stream(stream::try_unfold(reader, async |mut reader| {
            Ok::<_, BoxError>(reader.read_bytes().await?.map(|bytes| (bytes, reader)))
        })))
    }

    /// Gives `body` to the push that expects it, and waits until that has stopped reading.
    pub async fn add_body(&self, key: BodyKey, body: Body) -> Result<(), ApiError> {
        let (completion, completed) = oneshot::channel();
        let sender = self.0.lock().remove(&key);
        if sender.is_none_or(|sender| sender.send(OpenBody::new(body, Some(completion))).is_err()) {
            let (_, upload_id, index) = key;
            let message = format!(
                "no push of your team to this node expects body {index} of upload {upload_id}"
            );
            return Err(ApiError::new(ErrorCode::NotFound, message));
        }
        let _ = completed.await;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use futures::future::join_all;

    use super::*;
    use crate::{limits::Limits, upload::stream_upload};

    const UPLOAD_ID: Hash = Hash([1; 32]);
    const MIB: usize = 1 << 20;

    /// Returns an upload of `size` bytes, and its bodies as the API's documentation defines them.
    fn create_bodies(size: usize) -> (Vec<u8>, [Vec<u8>; 4]) {
        let upload: Vec<u8> = (0..size).map(|offset| (offset % 251) as u8).collect();
        let (prefix, rest) = upload.split_at(size.min(4 * MIB));
        let mut bodies = [prefix.to_vec(), Vec::new(), Vec::new(), Vec::new()];
        for (index, stripe) in [1, 2, 3, 0].into_iter().cycle().zip(rest.chunks(MIB / 4)) {
            bodies[index].extend(stripe);
        }
        (upload, bodies)
    }

    async fn join_bodies([first, others @ ..]: [Vec<u8>; 4]) -> Result<Bytes, axum::Error> {
        let (uploads, team) = (StripedUploads::default(), Arc::from("team"));
        let joined = uploads.join_bodies(&team, UPLOAD_ID, first.into()).unwrap();
        let add_body = |(index, body): (_, Vec<u8>)| {
            uploads.add_body((team.clone(), UPLOAD_ID, index), body.into())
        };
        let requests = join_all((1..).zip(others).map(add_body));
        tokio::join!(axum::body::to_bytes(joined, usize::MAX), requests).0
    }

    #[tokio::test]
    async fn joins_an_upload_that_ends_at_or_within_any_stripe() {
        for size in (15..=22).flat_map(|count| [count * MIB / 4, count * MIB / 4 + 7]) {
            let (upload, bodies) = create_bodies(size);
            assert!(join_bodies(bodies).await.unwrap() == upload, "size {size}");
        }
    }

    #[tokio::test]
    async fn refuses_a_body_that_ends_before_the_others() {
        let (_, mut bodies) = create_bodies(7 * MIB);
        bodies[2].truncate(MIB / 2);
        let message = join_bodies(bodies).await.unwrap_err().to_string();
        assert!(message.contains("body 2 ends the upload at offset 6553600"), "{message}");
    }

    #[tokio::test]
    async fn a_lost_connection_of_another_body_gives_an_error_that_clients_retry() {
        let (uploads, team) = (StripedUploads::default(), Arc::from("team"));
        let joined = uploads.join_bodies(&team, UPLOAD_ID, vec![0; 5 * MIB].into()).unwrap();
        let pieces = [Ok(vec![0; 1000]), Err(io::Error::from(io::ErrorKind::ConnectionReset))];
        let request =
            uploads.add_body((team, UPLOAD_ID, 1), Body::from_stream(stream::iter(pieces)));
        let upload = stream_upload(joined, Limits::default()).try_collect::<Vec<_>>();
        let error = tokio::join!(upload, request).0.unwrap_err();
        assert_eq!(error.code, ErrorCode::RequestTimeout, "{}", error.message);
    }

    #[tokio::test]
    async fn accepts_a_body_only_from_the_team_of_a_push_in_progress() {
        let (uploads, team) = (StripedUploads::default(), Arc::from("team"));
        let add_body = async |team: &str, index| {
            let result = uploads.add_body((team.into(), UPLOAD_ID, index), Body::empty()).await;
            result.unwrap_err().code
        };
        let joined = uploads.join_bodies(&team, UPLOAD_ID, Body::empty()).unwrap();
        assert!(uploads.join_bodies(&team, UPLOAD_ID, Body::empty()).is_err());
        for (team, index) in [("other", 1), ("team", 0), ("team", STRIPED_BODY_COUNT)] {
            assert_eq!(add_body(team, index).await, ErrorCode::NotFound);
        }
        drop(joined);
        assert_eq!(add_body("team", 1).await, ErrorCode::NotFound);
    }
}
