//! A connection on which each frame is a 4-byte length and one value in postcard.

use std::{future::poll_fn, io, iter, time::Duration};

use serde::{Serialize, de::DeserializeOwned};
use tokio::time::timeout;

use super::{
    outbox::{Activity, Outbox},
    tls::TlsStream,
};

/// Queued frames share one write up to this size, and so do received ones a read.
const BATCH_SIZE: usize = 64 * 1024;
/// An idle connection keeps a buffer of this size.
const IDLE_BUFFER_SIZE: usize = 512;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// Sends the items of `outbox` until it is closed, and passes each read's frames to `deliver`.
pub(super) async fn exchange_frames<Sent: Serialize, Received: DeserializeOwned>(
    mut stream: Box<TlsStream>,
    outbox: &Outbox<Sent>,
    max_frame_size: usize,
    mut deliver: impl FnMut(Vec<Received>),
) -> io::Result<()> {
    let mut handle_received =
        |stream: &mut TlsStream| handle_frames(stream.get_received(), max_frame_size, &mut deliver);
    loop {
        handle_received(&mut stream)?;
        let activity = poll_fn(|context| outbox.poll_activity(context, &mut stream, BATCH_SIZE));
        match activity.await? {
            Activity::Item(first) => {
                let result = stream.send(&encode_batch(first, outbox));
                // A peer that has closed the connection fails the write, but its last frames count.
                handle_received(&mut stream).and(result)?;
            }
            Activity::Received => {}
            Activity::Closed => return timeout(CLOSE_TIMEOUT, stream.close()).await?,
        }
    }
}

/// Removes the first frame from `unread`, unless it is incomplete.
fn take_frame<T: DeserializeOwned>(unread: &mut &[u8], max_size: usize) -> io::Result<Option<T>> {
    let Some((size, rest)) = unread.split_first_chunk() else { return Ok(None) };
    let size = u32::from_le_bytes(*size) as usize;
    if size > max_size {
        return Err(io::Error::other(format!("a message of {size} bytes exceeds the limit")));
    }
    let Some((frame, rest)) = rest.split_at_checked(size) else { return Ok(None) };
    *unread = rest;
    postcard::from_bytes(frame).map(Some).map_err(io::Error::other)
}

/// Delivers the complete frames of `received` in one call, and removes them.
fn handle_frames<T: DeserializeOwned>(
    received: &mut Vec<u8>,
    max_size: usize,
    deliver: impl FnOnce(Vec<T>),
) -> io::Result<()> {
    let (mut unread, mut frames) = (&received[..], Vec::new());
    let result = iter::from_fn(|| take_frame(&mut unread, max_size).transpose())
        .try_for_each(|frame| frame.map(|frame| frames.push(frame)));
    if !frames.is_empty() {
        deliver(frames);
    }
    let handled_size = received.len() - unread.len();
    if handled_size > 0 {
        received.drain(..handled_size);
        received.shrink_to(IDLE_BUFFER_SIZE);
    }
    result
}

fn encode_batch<T: Serialize>(first: T, outbox: &Outbox<T>) -> Vec<u8> {
    let mut batch = Vec::with_capacity(256);
    let mut next = Some(first);
    while let Some(item) = next {
        let start = batch.len();
        batch.extend([0; 4]);
        postcard::to_io(&item, &mut batch).expect("writing to a Vec cannot fail");
        let size = (batch.len() - start - 4) as u32;
        batch[start..start + 4].copy_from_slice(&size.to_le_bytes());
        next = if batch.len() < BATCH_SIZE { outbox.pop_item() } else { None };
    }
    batch
}
