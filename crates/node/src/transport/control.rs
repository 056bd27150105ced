//! The control connection: each frame is a 4-byte length and one [`Message`].

use std::{future::poll_fn, io, iter, sync::Arc, time::Duration};

use mergemesh_protocol::{Event, LinkId, MAX_MESSAGE_SIZE, Message};
use tokio::time::{timeout, timeout_at};

use super::{
    Transport,
    outbox::{Activity, Outbox},
    tls::TlsStream,
};

/// Queued messages share one write up to this size, and so do received ones a read.
const BATCH_SIZE: usize = 64 * 1024;
/// An idle connection keeps a buffer of this size.
const IDLE_BUFFER_SIZE: usize = 512;
const WRITE_TIMEOUT: Duration = Duration::from_secs(15);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) async fn run_lane(
    transport: &Arc<Transport>,
    link: LinkId,
    mut stream: Box<TlsStream>,
    outbox: &Outbox<Message>,
) -> io::Result<()> {
    loop {
        handle_messages(transport, link, stream.get_received())?;
        let blocked_since = stream.get_blocked_since();
        let wait = poll_fn(|context| outbox.poll_activity(context, &mut stream, BATCH_SIZE));
        let activity = match blocked_since {
            Some(start) => timeout_at(start + WRITE_TIMEOUT, wait).await??,
            None => wait.await?,
        };
        match activity {
            Activity::Item(first) => {
                let result = stream.send(&encode_batch(first, outbox));
                // A peer that has closed the link fails the write, but its last messages count.
                handle_messages(transport, link, stream.get_received()).and(result)?;
            }
            Activity::Received => {}
            Activity::Closed => return timeout(CLOSE_TIMEOUT, stream.close()).await?,
        }
    }
}

/// Removes the first frame from `unread`, unless it is incomplete.
fn take_message(unread: &mut &[u8]) -> io::Result<Option<Message>> {
    let Some((size, rest)) = unread.split_first_chunk() else { return Ok(None) };
    let size = u32::from_le_bytes(*size) as usize;
    if size > MAX_MESSAGE_SIZE {
        return Err(io::Error::other(format!("a message of {size} bytes exceeds the limit")));
    }
    let Some((frame, rest)) = rest.split_at_checked(size) else { return Ok(None) };
    *unread = rest;
    Message::decode(frame).map(Some).map_err(io::Error::other)
}

/// Delivers the complete frames of `received` under one lock, and removes them.
fn handle_messages(
    transport: &Arc<Transport>,
    link: LinkId,
    received: &mut Vec<u8>,
) -> io::Result<()> {
    let (mut unread, mut events) = (&received[..], Vec::new());
    let result = iter::from_fn(|| take_message(&mut unread).transpose()).try_for_each(|message| {
        message.map(|message| events.push(Event::Message { link, message }))
    });
    if !events.is_empty() {
        transport.host.send_events(&mut events.into_iter());
    }
    let handled_size = received.len() - unread.len();
    if handled_size > 0 {
        received.drain(..handled_size);
        received.shrink_to(IDLE_BUFFER_SIZE);
    }
    result
}

fn encode_batch(first: Message, outbox: &Outbox<Message>) -> Vec<u8> {
    let mut batch = Vec::with_capacity(256);
    let mut next = Some(first);
    while let Some(message) = next {
        let start = batch.len();
        batch.extend([0; 4]);
        message.encode(&mut batch);
        let size = (batch.len() - start - 4) as u32;
        batch[start..start + 4].copy_from_slice(&size.to_le_bytes());
        next = if batch.len() < BATCH_SIZE { outbox.pop_item() } else { None };
    }
    batch
}
