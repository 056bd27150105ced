//! Sends one upload over several connections, since many networks limit the rate of each.

use std::{future::pending, io, pin::pin, time::Duration};

use bytes::Bytes;
use futures::{Stream, StreamExt, future::try_join_all, stream};
use mergemesh_api::{STRIPED_BODY_COUNT, locate_stripe};
use mergemesh_types::Hash;
use reqwest::{Body, Method, RequestBuilder, Response};
use tokio::{sync::mpsc, time::timeout};

use crate::{
    ClientError,
    endpoint::{BodyPiece, Endpoint},
};

/// The pieces that wait for each connection.
const QUEUE_CAPACITY: usize = 2;
/// A node that refuses a push closes its other connections too. The refusal arrives within this time.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);

type PieceSender = mpsc::Sender<io::Result<BodyPiece>>;
type PieceReceiver = mpsc::Receiver<io::Result<BodyPiece>>;

fn stream_pieces(mut receiver: PieceReceiver) -> impl Stream<Item = io::Result<BodyPiece>> {
    stream::poll_fn(move |context| receiver.poll_recv(context))
}

/// Passes each stripe of `body` to its sender. Returns `None` if `body` or a request has failed.
async fn distribute_stripes(
    body: impl Stream<Item = io::Result<BodyPiece>>,
    senders: &[PieceSender],
) -> Option<()> {
    let (mut body, mut offset) = (pin!(body), 0);
    while let Some(result) = body.next().await {
        let BodyPiece { mut bytes, position, estimated_size } = match result {
            Ok(piece) => piece,
            Err(error) => return senders[0].send(Err(error)).await.ok().and(None),
        };
        while !bytes.is_empty() {
            let (index, max_size) = locate_stripe(offset);
            let bytes = bytes.split_to(max_size.min(bytes.len()));
            offset += bytes.len() as u64;
            senders[index].send(Ok(BodyPiece { bytes, position, estimated_size })).await.ok()?;
        }
    }
    // The node looks for the next byte in this body, so its request must exist. The first body's last
    // piece reports the progress.
    let create_end = || BodyPiece { bytes: Bytes::new(), position: offset, estimated_size: offset };
    for index in [locate_stripe(offset).0, 0] {
        senders[index].send(Ok(create_end())).await.ok()?;
    }
    Some(())
}

impl Endpoint {
    /// Sends the body with `index`, if it gets a piece.
    async fn send_other_body(
        &self,
        upload_id: Hash,
        index: usize,
        mut receiver: PieceReceiver,
    ) -> Result<(), ClientError> {
        let Some(first) = receiver.recv().await else { return Ok(()) };
        let pieces = stream::iter([first]).chain(stream_pieces(receiver));
        let body = Body::wrap_stream(pieces.map(|result| result.map(|piece| piece.bytes)));
        let segments = ["uploads", &upload_id.to_string(), &index.to_string()];
        // The push's own request detects a stall, since every body has to advance for it.
        let result = self.build_request(Method::PUT, &segments).body(body).send().await;
        self.check_status(result).await.map(drop)
    }

    /// Like [`Self::send_stream`], for a push. Returns `None` if the node has not accepted one of the
    /// other requests, as behind a load balancer. The push has then had no effect.
    pub async fn send_striped_stream(
        &self,
        request: RequestBuilder,
        body: impl Stream<Item = io::Result<BodyPiece>>,
        payload_size: u64,
    ) -> Result<Option<Response>, ClientError> {
        let upload_id = Hash(rand::random());
        let (senders, mut receivers): (Vec<_>, Vec<_>) =
            (0..STRIPED_BODY_COUNT).map(|_| mpsc::channel(QUEUE_CAPACITY)).unzip();
        let (request, first_body) =
            (request.query(&[("upload_id", upload_id)]), stream_pieces(receivers.remove(0)));
        let mut push = pin!(self.send_stream(request, first_body, payload_size));
        let mut senders = Some(senders);
        // Dropping a sender ends its body, so that follows only the last byte.
        let distribute = async {
            if distribute_stripes(body, senders.as_ref().expect("it was just set")).await.is_some()
            {
                senders = None;
            }
            pending().await
        };
        let send_others = async {
            let send_body = |(index, receiver)| self.send_other_body(upload_id, index, receiver);
            match try_join_all((1..).zip(receivers).map(send_body)).await {
                Ok(_) => pending().await,
                Err(error) => error,
            }
        };
        let error = tokio::select! {
            biased;
            result = &mut push => return result.map(Some),
            error = send_others => error,
            error = distribute => error,
        };
        match error {
            ClientError::Transport { .. } => {
                timeout(REFUSAL_TIMEOUT, push).await.unwrap_or(Err(error)).map(Some)
            }
            _ => Ok(None),
        }
    }
}
