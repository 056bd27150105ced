//! Links and their control connections.
//!
//! A connection behaves like TCP: it keeps the order, and retransmits after a partition. While a
//! packet fault is active, messages are also lost, duplicated and reordered.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use mergemesh_protocol::{Event, Identity, LinkId, MAX_MESSAGE_SIZE, Message, Release};

use super::bulk::BulkLane;
use crate::{Check, Defect, world::World};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// The bytes of two TLS handshakes and greetings, in each direction.
const HANDSHAKE_SIZE: u64 = 1200;
/// The length prefix and the TLS record around a message.
const FRAMING_SIZE: u64 = 26;
/// How long `mergemesh-node` keeps the socket of a link that it has closed.
const LINGER_TIME: Duration = Duration::from_millis(500);
pub(super) const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// One end of a link. Both ends have the same [`LinkId`].
pub(crate) struct LinkEnd {
    pub peer: usize,
    /// Whether the peer has dialed.
    pub is_accepted: bool,
    has_previous_wire: bool,
    /// When the last frame that was sent in order arrives.
    last_arrival: Duration,
    /// Frames from the peer that wait for a retransmission.
    stalled_frames: VecDeque<Frame>,
    pub(super) bulk: BulkLane,
}

enum Frame {
    Message(Message),
    Close,
}

impl World {
    pub(super) fn get_link(&mut self, node: usize, link: LinkId) -> Option<&mut LinkEnd> {
        self.get_process(node)?.links.get_mut(&link)
    }

    fn get_running_identity(&self, node: usize) -> Option<Identity> {
        let process = self.hosts[node].process.as_ref();
        let running = process.filter(|process| process.paused_tasks.is_none());
        running.map(|process| process.core.get_identity().clone())
    }

    pub(super) fn dial_address(&mut self, node: usize, address: Arc<str>) {
        self.report.dial_count += 1;
        let Some(peer) = self.find_node(&address) else {
            return self.fail_dial(node, address, Duration::from_millis(1));
        };
        let round_trip = self.network.get_round_trip(node, peer);
        let handshake_time = round_trip * 5 / 2 + self.meter_dial(node, peer);
        if handshake_time >= HANDSHAKE_TIMEOUT {
            return self.fail_dial(node, address, HANDSHAKE_TIMEOUT);
        }
        self.schedule_work(node, handshake_time, move |world| {
            let is_reachable =
                world.hosts[peer].is_powered && !world.network.is_blocked_either_way(node, peer);
            let identities = world.get_running_identity(node).zip(world.get_running_identity(peer));
            let Some((dialer, acceptor)) = identities.filter(|_| is_reachable) else {
                let is_refused = is_reachable && world.hosts[peer].process.is_none();
                let delay =
                    if is_refused { Duration::ZERO } else { HANDSHAKE_TIMEOUT - handshake_time };
                return world.fail_dial(node, address, delay);
            };
            let link = LinkId(world.allocate_id());
            world.network.transmit_message(world.now, node, peer, HANDSHAKE_SIZE);
            world.network.transmit_message(world.now, peer, node, HANDSHAKE_SIZE);
            let release = world.get_link_release([node, peer]);
            let (dialer, acceptor) = ((dialer, release.clone()), (acceptor, release));
            // The dialer opens its end before the acceptor's first message can arrive.
            world.schedule_work(node, round_trip / 2, move |world| {
                world.open_link(node, link, peer, acceptor, Some(address));
            });
            world.open_link(peer, link, node, dialer, None);
        });
    }

    fn fail_dial(&mut self, node: usize, address: Arc<str>, delay: Duration) {
        self.meter.count_failed_dial(node);
        self.schedule_work(node, delay, move |world| {
            world.deliver_event(node, Event::DialFailed { address });
        });
    }

    fn open_link(
        &mut self,
        node: usize,
        link: LinkId,
        peer: usize,
        (identity, release): (Identity, Release),
        dialed_address: Option<Arc<str>>,
    ) {
        let end = LinkEnd {
            peer,
            is_accepted: dialed_address.is_none(),
            has_previous_wire: release == Release::get_previous(),
            last_arrival: self.now,
            stalled_frames: VecDeque::new(),
            bulk: BulkLane::default(),
        };
        self.get_process(node).map(|process| process.links.insert(link, end));
        self.observe_link(node, peer);
        self.deliver_event(
            node,
            Event::LinkOpened { link, peer: identity, release, dialed_address },
        );
    }

    pub(super) fn close_link_gracefully(&mut self, node: usize, link: LinkId) {
        self.close_link(node, link);
        self.get_process(node).map(|process| process.lingering_links.insert(link));
        self.schedule_work(node, LINGER_TIME, move |world| {
            world.get_process(node).map(|process| process.lingering_links.remove(&link));
        });
    }

    fn close_link(&mut self, node: usize, link: LinkId) {
        if let Some(end) = self.get_process(node).and_then(|process| process.links.remove(&link)) {
            self.send_close(node, link, &end);
        }
    }

    /// Ends a link as a socket error does.
    pub fn reset_link(&mut self, node: usize, link: LinkId) {
        if self.get_link(node, link).is_some() {
            self.close_link(node, link);
            self.deliver_event(node, Event::LinkClosed { link });
        }
    }

    pub(super) fn send_close(&mut self, node: usize, link: LinkId, end: &LinkEnd) {
        let latency = self.network.get_round_trip(node, end.peer) / 2;
        let delay = end.last_arrival.saturating_sub(self.now).max(latency);
        self.send_frame(node, end.peer, link, Frame::Close, delay);
    }

    pub(super) fn send_message(&mut self, node: usize, link: LinkId, mut message: Message) {
        let Some(peer) = self.get_link(node, link).map(|end| end.peer) else { return };
        if self.get_link(node, link).is_some_and(|end| end.has_previous_wire) {
            self.convert_to_previous_wire(node, &mut message);
        }
        if self.scenario.defect == Some(Defect::DropRetractionPause)
            && matches!(message, Message::RetractionPause { .. })
        {
            return;
        }
        self.observe_message(node, &message);
        self.observe_replica_answer(node, peer, link, &message);
        if self.faults.uninformed_node == Some(peer)
            && matches!(
                message,
                Message::Records(_) | Message::SyncResponse { .. } | Message::TailResponse { .. }
            )
        {
            return;
        }
        if self.scenario.has_unpaused_retractions
            && peer == 0
            && matches!(message, Message::RetractionPause { .. })
        {
            return;
        }
        let size = if self.scenario.is_decoding {
            let mut bytes = Vec::with_capacity(128);
            message.encode(&mut bytes);
            match Message::decode(&bytes) {
                Ok(decoded) if decoded == message => message = decoded,
                decoded => {
                    let description = format!("{message:?} was decoded as {decoded:?}");
                    return self.report_violation(Check::ValidMessage, description);
                }
            }
            bytes.len()
        } else {
            let counter = postcard::ser_flavors::Size::default();
            postcard::serialize_with_flavor(&message, counter).expect("counting cannot fail")
        };
        if size > MAX_MESSAGE_SIZE {
            let description = format!("node{node} sent a message of {size} bytes");
            return self.report_violation(Check::ValidMessage, description);
        }
        self.meter.count_message(node, &message, size as u64 + FRAMING_SIZE);
        let now = self.now;
        let mut delay = self.network.transmit_message(now, node, peer, size as u64 + FRAMING_SIZE);
        if let Some(end) = self.get_link(node, link) {
            end.last_arrival = end.last_arrival.max(now + delay);
            delay = end.last_arrival - now;
        }
        if self.draw_bool(self.faults.duplication_probability) {
            let duplicate_delay = delay + self.draw_duration(0.001..5.0);
            self.send_frame(node, peer, link, Frame::Message(message.clone()), duplicate_delay);
        }
        if self.draw_bool(self.faults.reordering_probability) {
            delay += self.draw_duration(0.001..2.0);
        }
        if !self.draw_bool(self.faults.loss_probability) {
            self.send_frame(node, peer, link, Frame::Message(message), delay);
        }
    }

    fn send_frame(&mut self, from: usize, to: usize, link: LinkId, frame: Frame, delay: Duration) {
        self.schedule_task(delay, move |world| world.receive_frame(from, to, link, frame));
    }

    fn receive_frame(&mut self, from: usize, node: usize, link: LinkId, frame: Frame) {
        if let Some(tasks) =
            self.get_process(node).and_then(|process| process.paused_tasks.as_mut())
        {
            return tasks.push(Box::new(move |world| world.receive_frame(from, node, link, frame)));
        }
        if self.get_process(node).is_some_and(|process| process.lingering_links.contains(&link)) {
            return;
        }
        let is_blocked = self.network.is_blocked(from, node);
        let Some(end) = self.get_link(node, link) else {
            // The kernel answers data for a closed socket with a reset.
            if self.hosts[node].is_powered && !is_blocked && matches!(frame, Frame::Message(_)) {
                let latency = self.network.get_round_trip(node, from) / 2;
                self.send_frame(node, from, link, Frame::Close, latency);
            }
            return;
        };
        if is_blocked || !end.stalled_frames.is_empty() {
            end.stalled_frames.push_back(frame);
            if end.stalled_frames.len() == 1 {
                self.schedule_retransmission(node, link, RETRANSMISSION_TIMEOUT);
            }
        } else {
            self.deliver_frame(node, link, frame);
        }
    }

    fn schedule_retransmission(&mut self, node: usize, link: LinkId, timeout: Duration) {
        self.schedule_work(node, timeout, move |world| {
            let Some(peer) = world.get_link(node, link).map(|end| end.peer) else { return };
            if world.network.is_blocked(peer, node) {
                return world.schedule_retransmission(node, link, timeout * 2);
            }
            // Until now the link was still partitioned, as far as its nodes can tell.
            world.observe_retransmission(peer, node);
            while let Some(end) = world.get_link(node, link)
                && let Some(frame) = end.stalled_frames.pop_front()
            {
                world.deliver_frame(node, link, frame);
            }
        });
    }

    fn deliver_frame(&mut self, node: usize, link: LinkId, frame: Frame) {
        match frame {
            Frame::Message(message) => self.deliver_event(node, Event::Message { link, message }),
            Frame::Close => {
                self.get_process(node).map(|process| process.links.remove(&link));
                self.deliver_event(node, Event::LinkClosed { link });
            }
        }
    }
}
