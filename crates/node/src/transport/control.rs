//! The control connection: each frame is a 4-byte length and one [`Message`].

use std::{
    io,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use mergemesh_protocol::{Event, LinkId, MAX_MESSAGE_SIZE, Message};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::mpsc::Receiver,
    time::{Instant, timeout, timeout_at},
};

use super::connection::Stream;
use crate::driver::Driver;

/// Queued messages share one write up to this size.
const BATCH_SIZE: usize = 64 * 1024;
const WRITE_TIMEOUT: Duration = Duration::from_secs(15);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// Announcements of chunks share one write in this interval, unless another message follows them.
/// A write for each chunk and neighbor costs half as much CPU time as the chunks themselves.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(5);
/// A peer that seeds an upload waits for announcements, so they are not delayed for this long.
const SEEDING_TIMEOUT: Duration = Duration::from_secs(1);

/// When the peer last assigned chunks of its upload to this node.
#[derive(Default)]
struct SeedTime(Mutex<Option<Instant>>);

impl SeedTime {
    fn record_message(&self, message: &Message) {
        if let Message::HaveChunks { is_seed: true, .. } = message {
            *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Some(Instant::now());
        }
    }

    fn may_delay(&self, message: &Message) -> bool {
        let get_time = || *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        matches!(message, Message::HaveChunks { is_seed: false, .. })
            && get_time().is_none_or(|time| time.elapsed() > SEEDING_TIMEOUT)
    }
}

pub(super) async fn run_lane(
    driver: &Arc<Driver>,
    link: LinkId,
    stream: Stream,
    queue: Receiver<Message>,
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(stream);
    let seed_time = SeedTime::default();
    tokio::select! {
        result = receive_messages(driver, link, reader, &seed_time) => result,
        result = send_messages(writer, queue, &seed_time) => result,
    }
}

async fn receive_messages(
    driver: &Arc<Driver>,
    link: LinkId,
    mut reader: impl AsyncRead + Unpin,
    seed_time: &SeedTime,
) -> io::Result<()> {
    loop {
        let size = reader.read_u32_le().await? as usize;
        if size > MAX_MESSAGE_SIZE {
            return Err(io::Error::other(format!("a message of {size} bytes exceeds the limit")));
        }
        let mut frame = vec![0; size];
        reader.read_exact(&mut frame).await?;
        let message = Message::decode(&frame).map_err(io::Error::other)?;
        seed_time.record_message(&message);
        driver.handle_event(Event::Message { link, message });
    }
}

async fn send_messages(
    mut writer: impl AsyncWrite + Unpin,
    mut queue: Receiver<Message>,
    seed_time: &SeedTime,
) -> io::Result<()> {
    let mut next_announcement = Instant::now();
    while let Some(first) = queue.recv().await {
        let mut batch = Vec::with_capacity(256);
        let (mut next, mut may_delay) = (Some(first), true);
        while let Some(message) = next {
            let start = batch.len();
            batch.extend([0; 4]);
            message.encode(&mut batch);
            let size = (batch.len() - start - 4) as u32;
            batch[start..start + 4].copy_from_slice(&size.to_le_bytes());
            may_delay &= seed_time.may_delay(&message);
            next = if batch.len() >= BATCH_SIZE {
                None
            } else if may_delay && Instant::now() < next_announcement {
                timeout_at(next_announcement, queue.recv()).await.ok().flatten()
            } else {
                queue.try_recv().ok()
            };
        }
        if may_delay {
            next_announcement = Instant::now() + ANNOUNCEMENT_INTERVAL;
        }
        let write = async {
            writer.write_all(&batch).await?;
            writer.flush().await
        };
        timeout(WRITE_TIMEOUT, write).await??;
    }
    timeout(CLOSE_TIMEOUT, writer.shutdown()).await??;
    // Closing a socket with unread input resets it, which could discard the last messages.
    tokio::time::sleep(CLOSE_TIMEOUT).await;
    Ok(())
}
