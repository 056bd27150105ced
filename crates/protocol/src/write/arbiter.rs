//! Lets the conditional writes of one key commit one after another.
//!
//! Two entry nodes need share no replica, so neither would see the other's write. They do share the key's
//! arbiter. It grants the key to one write at a time, gets that write's records with the release, and gives
//! them to the next one, which is then planned again.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_types::Hash;

use super::{
    LeaseKey, WriteView,
    tuning::{MAX_BULK_RECORD_SIZE, MAX_LEASES, RESERVATION_TIMEOUT},
};
use crate::{
    Message,
    context::Context,
    wire::{Guard, ReservationMessage, ReservationStatus},
};

#[derive(Default)]
pub(crate) struct Arbiter {
    /// In the order of their arrival. One has its keys if no earlier one has any of them.
    requests: Vec<Request>,
}

struct Request {
    writer: LeaseKey,
    keys: BTreeSet<Hash>,
    poll_ms: u64,
    guard: Guard,
    /// A closed link does not end it, since the write may be in phase two, and its records on their way.
    expiry: Duration,
}

impl Request {
    fn send_status(
        &self,
        context: &mut Context,
        view: WriteView,
        is_granted: bool,
        is_contended: bool,
    ) {
        let (link, write_id) = self.writer;
        let records = is_granted.then(|| self.guard.list_unobserved_records(view.records));
        let mut size = 0;
        let unobserved_records = Vec::from_iter(records.into_iter().flatten().take_while(|it| {
            size += it.as_bytes().len();
            size <= MAX_BULK_RECORD_SIZE
        }));
        let status = ReservationStatus { poll_ms: self.poll_ms, is_granted, is_contended };
        let status = ReservationMessage::Status { write_id, status, unobserved_records };
        view.links.send_message(context, link, Message::Reservation(status.into()));
    }
}

impl Arbiter {
    /// Iterates in ascending order over the indexes of the requests that have one of `keys`.
    fn iter_indexes<'a>(&'a self, keys: &'a BTreeSet<Hash>) -> impl Iterator<Item = usize> + 'a {
        (0..self.requests.len()).filter(|index| !self.requests[*index].keys.is_disjoint(keys))
    }

    fn send_status(&self, context: &mut Context, view: WriteView, index: usize) {
        let request = &self.requests[index];
        let other_index = self.iter_indexes(&request.keys).find(|other| *other != index);
        let is_granted = other_index.is_none_or(|other| index < other);
        request.send_status(context, view, is_granted, other_index.is_some());
    }

    /// Sends its status to the first request of each of `keys`.
    fn notify_first_requests(&self, context: &mut Context, view: WriteView, keys: &BTreeSet<Hash>) {
        let mut remaining_keys = keys.clone();
        for index in self.iter_indexes(keys) {
            let key_count = remaining_keys.len();
            remaining_keys.retain(|key| !self.requests[index].keys.contains(key));
            if remaining_keys.len() < key_count {
                self.send_status(context, view, index);
            }
        }
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        view: WriteView,
        writer: LeaseKey,
        (keys, poll_ms, guard): (BTreeSet<Hash>, u64, Guard),
    ) {
        context.retain_link(writer.0);
        let request =
            Request { writer, keys, poll_ms, guard, expiry: context.now + RESERVATION_TIMEOUT };
        match self.requests.iter().position(|other| other.writer == writer) {
            Some(index) if poll_ms < self.requests[index].poll_ms => return,
            Some(index) if request.keys == self.requests[index].keys => {
                self.requests[index] = request;
                return self.send_status(context, view, index);
            }
            Some(_) => self.release_request(context, view, writer, poll_ms),
            None if self.requests.len() >= MAX_LEASES => {
                return request.send_status(context, view, false, true);
            }
            None => {}
        }
        let keys = request.keys.clone();
        self.requests.push(request);
        let index = self.requests.len() - 1;
        // A holder that is not prepared yet yields, once it learns of this request.
        if self.iter_indexes(&keys).next() != Some(index) {
            self.send_status(context, view, index);
        }
        self.notify_first_requests(context, view, &keys);
    }

    /// This node must have received the records of the write.
    pub fn release_request(
        &mut self,
        context: &mut Context,
        view: WriteView,
        writer: LeaseKey,
        poll_ms: u64,
    ) {
        let is_released = |it: &Request| it.writer == writer && it.poll_ms <= poll_ms;
        if let Some(index) = self.requests.iter().position(is_released) {
            let keys = self.requests.remove(index).keys;
            self.notify_first_requests(context, view, &keys);
        }
    }

    /// The next request of a key gets its grant at its next poll.
    pub fn remove_expired_requests(&mut self, now: Duration) {
        self.requests.retain(|request| now <= request.expiry);
    }
}
