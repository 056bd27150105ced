//! The connection of one job to one owner. Like TCP, it keeps the order and retransmits.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, VecDeque},
    rc::Rc,
    time::Duration,
};

use mergemesh_protocol::{MergeJob, StripeReply, StripeRequest};
use mergemesh_types::Hash;

use super::Patch;
use crate::{driver::transport::RETRANSMISSION_TIMEOUT, world::World};

/// The size of every frame but a patch.
pub(super) const FRAME_SIZE: u64 = 100;
/// The share of the lost packets that end their connection.
const RESET_SHARE: f64 = 0.02;
/// The kernel abandons the unsent data of a closed socket after a few retransmissions.
const ORPHAN_TIMEOUT: Duration = Duration::from_secs(10);

/// Both ends of a session.
pub(super) struct Session {
    pub requester: Endpoint,
    pub owner: Endpoint,
    /// The owner's index in the requester's cell.
    pub member: usize,
    /// Identifies the job in the whole run.
    pub job_id: u64,
    pub job: Rc<MergeJob>,
    pub set_digest: Hash,
    pub reference_digest: Option<Hash>,
    pub open_time: Duration,
    /// Whether the owner has accepted the session, and has not closed or refused it since.
    pub is_open: Cell<bool>,
    /// Whether it is the owner's own, and its requests pass those of other sessions.
    pub has_priority: Cell<bool>,
    /// The patches of the stripes that the owner has reported.
    pub patches: RefCell<BTreeMap<u32, Patch>>,
}

pub(super) struct Endpoint {
    pub node: usize,
    start_count: u32,
    /// The first frame is in transmission.
    unsent_frames: RefCell<VecDeque<Frame>>,
}

pub(super) enum Frame {
    Request(StripeRequest),
    Reply(StripeReply),
}

impl Session {
    /// Returns the sender and the receiver.
    fn get_endpoints(&self, is_request: bool) -> (&Endpoint, &Endpoint) {
        if is_request { (&self.requester, &self.owner) } else { (&self.owner, &self.requester) }
    }

    fn get_frame_size(&self, frame: &Frame) -> u64 {
        match frame {
            Frame::Reply(StripeReply::Patch { stripe_index, .. }) => {
                FRAME_SIZE + self.patches.borrow()[stripe_index].size
            }
            _ => FRAME_SIZE,
        }
    }
}

impl World {
    pub(super) fn create_endpoint(&self, node: usize) -> Endpoint {
        let start_count = self.hosts[node].start_count;
        Endpoint { node, start_count, unsent_frames: RefCell::default() }
    }

    pub(super) fn is_endpoint_running(&self, endpoint: &Endpoint) -> bool {
        let host = &self.hosts[endpoint.node];
        host.process.is_some() && host.start_count == endpoint.start_count
    }

    /// Returns whether the owner's kernel has reset the connection. Without power it stays silent.
    pub(super) fn is_session_reset(&self, session: &Session) -> bool {
        let (requester, owner) = (session.requester.node, session.owner.node);
        !self.is_endpoint_running(&session.owner)
            && self.hosts[owner].is_powered
            && !self.network.is_blocked_either_way(requester, owner)
    }

    pub(super) fn send_stripe_frame(&mut self, session: &Rc<Session>, frame: Frame) {
        let is_request = matches!(frame, Frame::Request(_));
        let (sender, receiver) = session.get_endpoints(is_request);
        if sender.node == receiver.node {
            return self.deliver_stripe_frame(session, frame, Duration::ZERO);
        }
        sender.unsent_frames.borrow_mut().push_back(frame);
        if sender.unsent_frames.borrow().len() == 1 {
            self.transmit_stripe_frame(session.clone(), is_request, 0, RETRANSMISSION_TIMEOUT);
        }
    }

    /// Sends the next segment of the first unsent frame, of which `sent_size` bytes have been sent.
    fn transmit_stripe_frame(
        &mut self,
        session: Rc<Session>,
        is_request: bool,
        sent_size: u64,
        timeout: Duration,
    ) {
        let (sender, receiver) = session.get_endpoints(is_request);
        let (from, to) = (sender.node, receiver.node);
        let frame_size = sender.unsent_frames.borrow().front().map(|it| session.get_frame_size(it));
        let Some(frame_size) = frame_size.filter(|_| self.is_endpoint_running(receiver)) else {
            return;
        };
        let is_lost = self.draw_bool(self.faults.loss_probability);
        if is_lost && self.draw_bool(RESET_SHARE) {
            session.is_open.set(false);
            return self.deliver_stripe_frame(
                &session,
                Frame::Reply(StripeReply::Refused),
                timeout,
            );
        } else if timeout > ORPHAN_TIMEOUT && !self.is_job_running(&session) {
            return session.is_open.set(false);
        } else if is_lost || self.network.is_blocked_either_way(from, to) {
            return self.schedule_work(from, timeout, move |world| {
                world.transmit_stripe_frame(session, is_request, sent_size, timeout * 2);
            });
        }
        let size = (frame_size - sent_size).min(self.scenario.segment_size);
        let latency = self.network.get_round_trip(from, to) / 2;
        let delay = match frame_size {
            FRAME_SIZE => self.network.transmit_message(self.now, from, to, size) - latency,
            _ => self.network.transmit_segment(self.now, from, to, size),
        };
        self.schedule_work(from, delay, move |world| {
            let mut sent_size = sent_size + size;
            if sent_size == frame_size {
                let (sender, _) = session.get_endpoints(is_request);
                let frame = sender.unsent_frames.borrow_mut().pop_front();
                world.deliver_stripe_frame(&session, frame.expect("it was sent"), latency);
                sent_size = 0;
            }
            world.transmit_stripe_frame(session, is_request, sent_size, RETRANSMISSION_TIMEOUT);
        });
    }

    fn deliver_stripe_frame(&mut self, session: &Rc<Session>, frame: Frame, delay: Duration) {
        let (_, receiver) = session.get_endpoints(matches!(frame, Frame::Request(_)));
        if !self.is_endpoint_running(receiver) {
            return;
        }
        let (node, session) = (receiver.node, session.clone());
        self.schedule_work(node, delay, move |world| match frame {
            Frame::Request(request) => world.handle_stripe_request(session, request),
            Frame::Reply(reply) => world.handle_stripe_reply(&session, reply),
        });
    }
}
