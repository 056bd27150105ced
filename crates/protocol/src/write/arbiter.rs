//! Lets the conditional writes of one key commit one after another.
//!
//! Two entry nodes need share no replica, so neither would see the other's write. They do share the key's
//! arbiter. It grants the key to one write at a time, gets that write's records with the release, and gives
//! them to the next one, which is then planned again.

use std::time::Duration;

use mergemesh_types::Hash;

use super::{
    LeaseKey, WriteView,
    tuning::{MAX_BULK_RECORD_SIZE, MAX_LEASES, RESERVATION_TIMEOUT},
};
use crate::{
    Message,
    context::Context,
    wire::{Guard, ReservationMessage},
};

#[derive(Default)]
pub(crate) struct Arbiter {
    /// In the order of their arrival. The first of each key has it.
    requests: Vec<Request>,
}

struct Request {
    writer: LeaseKey,
    key: Hash,
    poll_ms: u64,
    guard: Guard,
    /// A closed link does not end it, since the write may be in phase two, and its records on their way.
    expiry: Duration,
}

impl Request {
    fn send_status(&self, context: &mut Context, view: WriteView, is_granted: bool) {
        let (link, write_id) = self.writer;
        let records = is_granted.then(|| self.guard.list_unobserved_records(view.records));
        let mut size = 0;
        let unobserved_records = Vec::from_iter(records.into_iter().flatten().take_while(|it| {
            size += it.as_bytes().len();
            size <= MAX_BULK_RECORD_SIZE
        }));
        let poll_ms = self.poll_ms;
        let status =
            ReservationMessage::Status { write_id, poll_ms, is_granted, unobserved_records };
        view.links.send_message(context, link, Message::Reservation(status.into()));
    }
}

impl Arbiter {
    fn find_holder(&self, key: &Hash) -> Option<&Request> {
        self.requests.iter().find(|request| request.key == *key)
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        view: WriteView,
        writer: LeaseKey,
        (key, poll_ms, guard): (Hash, u64, Guard),
    ) {
        context.retain_link(writer.0);
        let request =
            Request { writer, key, poll_ms, guard, expiry: context.now + RESERVATION_TIMEOUT };
        let index = self.requests.iter().position(|other| other.writer == writer);
        let is_queued = index.is_some() || self.requests.len() < MAX_LEASES;
        let is_first = self.find_holder(&key).is_none_or(|holder| holder.writer == writer);
        request.send_status(context, view, is_queued && is_first);
        match index {
            Some(index) => self.requests[index] = request,
            None => self.requests.extend(is_queued.then_some(request)),
        }
    }

    /// This node must have received the records of the write.
    pub fn release_request(&mut self, context: &mut Context, view: WriteView, writer: LeaseKey) {
        let Some(index) = self.requests.iter().position(|it| it.writer == writer) else { return };
        let key = self.requests[index].key;
        let was_holder = self.find_holder(&key).is_some_and(|holder| holder.writer == writer);
        self.requests.remove(index);
        if let Some(next) = self.find_holder(&key).filter(|_| was_holder) {
            next.send_status(context, view, true);
        }
    }

    /// The next request of a key gets its grant at its next poll.
    pub fn remove_expired_requests(&mut self, now: Duration) {
        self.requests.retain(|request| now <= request.expiry);
    }
}
