//! The control connection: each frame is a 4-byte length and one [`Message`].

use std::{io, sync::Arc, time::Duration};

use mergemesh_protocol::{Event, LinkId, MAX_MESSAGE_SIZE, Message};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::mpsc::Receiver,
    time::timeout,
};

use super::connection::Stream;
use crate::driver::Driver;

/// Queued messages share one write up to this size.
const BATCH_SIZE: usize = 64 * 1024;
const WRITE_TIMEOUT: Duration = Duration::from_secs(15);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) async fn run_lane(
    driver: &Arc<Driver>,
    link: LinkId,
    stream: Stream,
    queue: Receiver<Message>,
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(stream);
    tokio::select! {
        result = receive_messages(driver, link, reader) => result,
        result = send_messages(writer, queue) => result,
    }
}

async fn receive_messages(
    driver: &Arc<Driver>,
    link: LinkId,
    mut reader: impl AsyncRead + Unpin,
) -> io::Result<()> {
    loop {
        let size = reader.read_u32_le().await? as usize;
        if size > MAX_MESSAGE_SIZE {
            return Err(io::Error::other(format!("a message of {size} bytes exceeds the limit")));
        }
        let mut frame = vec![0; size];
        reader.read_exact(&mut frame).await?;
        let message = Message::decode(&frame).map_err(io::Error::other)?;
        driver.handle_event(Event::Message { link, message });
    }
}

async fn send_messages(
    mut writer: impl AsyncWrite + Unpin,
    mut queue: Receiver<Message>,
) -> io::Result<()> {
    while let Some(first) = queue.recv().await {
        let mut batch = Vec::with_capacity(256);
        let mut next = Some(first);
        while let Some(message) = next {
            let start = batch.len();
            batch.extend([0; 4]);
            message.encode(&mut batch);
            let size = (batch.len() - start - 4) as u32;
            batch[start..start + 4].copy_from_slice(&size.to_le_bytes());
            next = if batch.len() < BATCH_SIZE { queue.try_recv().ok() } else { None };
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
