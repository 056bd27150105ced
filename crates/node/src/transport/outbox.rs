//! The queue from the state machine to one connection. Unlike a channel, it lets the sender wake
//! the connection's task later, after the state machine is unlocked.

use std::{
    collections::VecDeque,
    io,
    task::{Context, Poll, Waker, ready},
};

use parking_lot::Mutex;

use super::tls::TlsStream;

/// An empty queue keeps the memory of this many items.
const IDLE_CAPACITY: usize = 8;

pub(super) struct Outbox<T> {
    capacity: usize,
    queue: Mutex<Queue<T>>,
}

struct Queue<T> {
    items: VecDeque<T>,
    is_closed: bool,
    waker: Option<Waker>,
}

pub(super) enum Activity<T> {
    /// The connection can send this item. It may also have received bytes.
    Item(T),
    Received,
    /// The outbox is closed, and all its items are sent.
    Closed,
}

impl<T> Outbox<T> {
    pub fn new(capacity: usize) -> Self {
        let queue = Queue { items: VecDeque::new(), is_closed: false, waker: None };
        Self { capacity, queue: Mutex::new(queue) }
    }

    /// Returns false if the outbox is full. The caller must wake the tasks in `wakers`.
    pub fn push_item(&self, item: T, wakers: &mut Vec<Waker>) -> bool {
        self.insert_item(item, |items| Some(items.len()), wakers)
    }

    /// Does what [`Self::push_item`] does, at the index that `find_index` returns, if any.
    pub fn insert_item(
        &self,
        item: T,
        find_index: impl FnOnce(&VecDeque<T>) -> Option<usize>,
        wakers: &mut Vec<Waker>,
    ) -> bool {
        let mut queue = self.queue.lock();
        let has_room = queue.items.len() < self.capacity;
        if has_room && let Some(index) = find_index(&queue.items) {
            queue.items.insert(index, item);
            wakers.extend(queue.waker.take());
        }
        has_room
    }

    pub fn retain_items(&self, is_kept: impl FnMut(&T) -> bool) {
        self.queue.lock().items.retain(is_kept);
    }

    pub fn pop_item(&self) -> Option<T> {
        self.queue.lock().items.pop_front()
    }

    pub fn close(&self) {
        let mut queue = self.queue.lock();
        queue.is_closed = true;
        queue.waker.take().into_iter().for_each(Waker::wake);
    }

    fn poll_item(&self, context: &Context<'_>) -> Poll<Activity<T>> {
        let mut queue = self.queue.lock();
        match queue.items.pop_front() {
            Some(item) => Poll::Ready(Activity::Item(item)),
            None if queue.is_closed => Poll::Ready(Activity::Closed),
            None => {
                queue.items.shrink_to(IDLE_CAPACITY);
                queue.waker.get_or_insert_with(|| context.waker().clone());
                Poll::Pending
            }
        }
    }

    /// Reads and flushes `stream`. Only one task may call this. It takes an item only when the
    /// previous one is in the socket, which bounds the stream's memory.
    pub fn poll_activity(
        &self,
        context: &mut Context<'_>,
        stream: &mut TlsStream,
        expected_size: usize,
    ) -> Poll<io::Result<Activity<T>>> {
        // A long queue must not keep the runtime's thread from other connections.
        let budget = ready!(tokio::task::coop::poll_proceed(context));
        // A throttle that is not polled would keep its turn from every other connection.
        let is_below_limit = stream.send_throttle.poll_ready(context).is_ready();
        let is_flushed = stream.poll_flush(context)?.is_ready() && is_below_limit;
        let receive = stream.poll_receive(context, expected_size)?;
        let activity = match is_flushed.then(|| self.poll_item(context)) {
            Some(Poll::Ready(activity)) => activity,
            _ => ready!(receive.map(|()| Activity::Received)),
        };
        budget.made_progress();
        Poll::Ready(Ok(activity))
    }
}
