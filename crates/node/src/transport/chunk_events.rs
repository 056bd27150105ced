//! Delivers the results of received chunks when the bulk threads have no other work. Chunks that
//! arrived together thus share their announcements and the next requests, and a single chunk does
//! not wait.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use mergemesh_protocol::Event;
use parking_lot::Mutex;

use super::Transport;

/// A busy thread delivers a batch of this age before it handles the next chunk.
const MAX_BATCH_AGE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct ChunkEvents(Mutex<Option<Batch>>);

struct Batch {
    start: Instant,
    events: Vec<Event>,
}

/// Must be called on the bulk runtime.
pub(super) fn queue_event(transport: &Arc<Transport>, event: Event) {
    let start_batch = || {
        let transport = transport.clone();
        tokio::spawn(async move {
            // The runtime resumes this task after the tasks that are ready.
            tokio::task::yield_now().await;
            deliver_events(&transport, Duration::ZERO);
        });
        Batch { start: Instant::now(), events: Vec::new() }
    };
    transport.chunk_events.0.lock().get_or_insert_with(start_batch).events.push(event);
}

pub(super) fn deliver_overdue_events(transport: &Arc<Transport>) {
    deliver_events(transport, MAX_BATCH_AGE);
}

fn deliver_events(transport: &Arc<Transport>, min_age: Duration) {
    let batch = transport.chunk_events.0.lock().take_if(|batch| batch.start.elapsed() >= min_age);
    let Some(Batch { events, .. }) = batch else { return };
    transport.host.send_chunk_events(events);
}
