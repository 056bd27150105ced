//! A conditional write's side of its [reservation](crate::write::Arbiter).
//!
//! It asks once its replicas are prepared, so that it holds the key for about one round trip. If the arbiter
//! does not answer, the fleet is not connected, and the write goes on as in any partition.

use std::{sync::Arc, time::Duration};

use mergemesh_crdt::{Pools, SlotKey};
use mergemesh_types::Hash;

use super::{Phase, Write};
use crate::{
    LinkId, Message,
    context::Context,
    peers::{Links, MemberFilter},
    wire::{ReservationMessage, Topic},
    write::{
        WriteView,
        request::{SlotPush, SlotTarget, WriteRequest},
        tuning::{DIAL_INTERVAL, GRANT_VALIDITY, MAX_UNANSWERED_POLL_COUNT, POLL_INTERVAL},
    },
};

pub(super) struct Reservation {
    key: Hash,
    arbiter_id: Hash,
    arbiter_region: Arc<str>,
    is_due: bool,
    /// The link of the last request.
    link: Option<LinkId>,
    next_poll: Duration,
    next_dial: Duration,
    /// Polls without a link count too. Unlike a timeout, it does not advance while this node is stalled.
    unanswered_poll_count: u32,
    /// When the latest request was sent, if its answer was a grant.
    granted_poll: Option<Duration>,
    answered_poll: Duration,
}

/// Returns what the request's condition concerns. A push to a slot by its name has none, since it must not
/// wait for a distant node: two that are simultaneous are concurrent, and the loser is listed.
fn compute_key(request: &WriteRequest, pools: &Pools) -> Option<Hash> {
    let topic = match request {
        WriteRequest::CreatePool { name, .. } => Topic::PoolName(name.clone()),
        WriteRequest::Fork(fork) => Topic::PoolName(fork.definition.name.clone()),
        WriteRequest::RestorePool { pool_id, .. } => {
            Topic::PoolName(pools.get_pool(pool_id)?.get_any_creation()?.1.name.clone())
        }
        WriteRequest::Rollback { .. } => Topic::Slot(SlotKey::for_rollbacks()),
        WriteRequest::Pin { pin, .. } => Topic::VersionName(pin.name.clone()),
        WriteRequest::Promote(promotion) => Topic::VersionName(promotion.name.clone()),
        WriteRequest::Annotate(annotation) => Topic::Annotations(annotation.set_digest),
        WriteRequest::SlotPush(SlotPush {
            target: SlotTarget::Replaces(id),
            is_staged: false,
            ..
        }) => Topic::Selections(*id),
        _ => return None,
    };
    let pool_id = request.get_pool_id().filter(|_| !matches!(topic, Topic::PoolName(_)));
    let bytes = postcard::to_stdvec(&(pool_id, topic)).expect("a topic is serializable");
    Some(Hash::hash_bytes(&bytes))
}

impl Reservation {
    /// Selects the arbiter by rendezvous hashing. Returns `None` if the request has no condition.
    pub fn for_request(request: &WriteRequest, view: WriteView) -> Option<Self> {
        let key = compute_key(request, view.records.get_pools())?;
        let members = view.peers.get_membership().iter_live_entries().map(|(_, member)| member);
        let candidates =
            members.filter(|it| it.is_up() && it.wire_version >= 7 && !it.identity.is_ephemeral());
        let arbiter = (candidates.map(|member| &member.identity))
            .max_by_key(|it| Hash::hash_parts(&[&key.0, &it.node_id.0]))?;
        Some(Self {
            key,
            arbiter_id: arbiter.node_id,
            arbiter_region: arbiter.region.clone(),
            is_due: false,
            link: None,
            next_poll: Duration::ZERO,
            next_dial: Duration::ZERO,
            unanswered_poll_count: 0,
            granted_poll: None,
            answered_poll: Duration::ZERO,
        })
    }

    fn find_link(&self, view: WriteView) -> Option<LinkId> {
        if view.peers.get_identity().node_id == self.arbiter_id {
            return Some(LinkId::LOCAL);
        }
        let links =
            view.links.iter().filter(|(_, link)| link.get_peer().node_id == self.arbiter_id);
        // The arbiter knows a request by its link.
        links.map(|(id, _)| *id).max_by_key(|id| Some(*id) == self.link)
    }

    /// Returns whether the write may be validated. An answer to a poll before `min_poll_time` does not count.
    pub fn check_grant(&mut self, now: Duration, view: WriteView, min_poll_time: Duration) -> bool {
        self.is_due = true;
        self.granted_poll >= Some(min_poll_time.max(now.saturating_sub(GRANT_VALIDITY)))
            || self.unanswered_poll_count > MAX_UNANSWERED_POLL_COUNT
            || self.arbiter_region != view.peers.get_identity().region
                && view.peers.is_region_isolated(now)
    }

    pub fn record_status(&mut self, link: LinkId, poll_ms: u64, is_granted: bool) {
        let poll_time = Duration::from_millis(poll_ms);
        if self.link == Some(link) && poll_time >= self.answered_poll {
            (self.answered_poll, self.unanswered_poll_count) = (poll_time, 0);
            // A grant follows a refusal of the same poll, unless the two are reordered.
            self.granted_poll =
                is_granted.then_some(poll_time).or(self.granted_poll.filter(|it| *it == poll_time));
        }
    }

    /// It dials from the write's start, so that the link opens while the replicas prepare.
    pub fn poll_dial(&mut self, now: Duration, view: WriteView) -> Option<MemberFilter> {
        (now >= self.next_dial && self.find_link(view).is_none()).then(|| {
            self.next_dial = now + DIAL_INTERVAL;
            MemberFilter::NodeIds([self.arbiter_id].into())
        })
    }
}

impl Write {
    /// Must follow the poll of the replicas, so that the arbiter is not the first to get the records.
    pub(super) fn poll_arbiter(&mut self, context: &mut Context, view: WriteView) {
        if self.phase == Phase::Committing {
            return self.release_reservation(context, view.links);
        }
        let Some(reservation) = &mut self.reservation else { return };
        let link = reservation.find_link(view);
        link.into_iter().for_each(|link| context.retain_link(link));
        let is_new_link = link.is_some() && link != reservation.link;
        if !reservation.is_due || context.now < reservation.next_poll && !is_new_link {
            return;
        }
        reservation.next_poll = context.now + POLL_INTERVAL;
        reservation.unanswered_poll_count += 1;
        let Some(link) = link else { return };
        reservation.link = Some(link);
        let (write_id, key, guard) = (self.id, reservation.key, self.plan.guard.clone());
        let poll_ms = context.now.as_millis() as u64;
        let request = ReservationMessage::Request { write_id, key, poll_ms, guard };
        view.links.send_message(context, link, Message::Reservation(request.into()));
    }

    pub(super) fn release_reservation(&mut self, context: &mut Context, links: &Links) {
        if let Some(link) = self.reservation.take().and_then(|reservation| reservation.link) {
            let records = if self.phase == Phase::Committing {
                self.plan.records.clone()
            } else {
                Vec::new()
            };
            let release = ReservationMessage::Release { write_id: self.id, records };
            links.send_message(context, link, Message::Reservation(release.into()));
        }
    }
}
