//! A conditional write's side of its [reservation](crate::write::Arbiter).
//!
//! It asks at its start, so that the round trip overlaps phase one. If another write asks for the same key
//! before its replicas are prepared, it yields and asks again once they are, so that no write waits for
//! another one's transfer. If the arbiter does not answer, the next member takes its role. If that is
//! silent too, the fleet is not connected, and the write goes on as in any partition.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_crdt::{Pools, SlotKey};
use mergemesh_types::Hash;

use super::{Phase, Write};
use crate::{
    Identity, LinkId, Message, compute_team_id,
    context::Context,
    peers::{Links, MemberFilter},
    wire::{Guard, ReservationMessage, ReservationStatus, Topic},
    write::{
        WriteView,
        request::{SlotGuard, SlotPush, SlotTarget, WriteRequest},
        tuning::{DIAL_INTERVAL, GRANT_VALIDITY, MAX_UNANSWERED_POLL_COUNT, POLL_INTERVAL},
    },
};

pub(super) struct Reservation {
    keys: BTreeSet<Hash>,
    arbiter: Identity,
    /// The member that is the arbiter once the first is marked down.
    next_arbiter: Option<Identity>,
    /// Whether the write's replicas are prepared.
    is_due: bool,
    /// Whether it must not hold the keys until it is due.
    has_yielded: bool,
    /// The link of the last request, unless that was released.
    link: Option<LinkId>,
    poll_ms: u64,
    next_poll: Duration,
    next_dial: Duration,
    /// Polls without a link count too. Unlike a timeout, it does not advance while this node is stalled.
    unanswered_poll_count: u32,
    /// When the latest request was sent, if its answer was a grant.
    granted_poll: Option<Duration>,
    /// Answers to earlier polls are ignored.
    answered_poll: Duration,
}

fn compute_key(pool_id: Option<Hash>, topic: &Topic) -> Hash {
    Hash::hash_bytes(&postcard::to_stdvec(&(pool_id, topic)).expect("a topic is serializable"))
}

/// One arbiter has all slots of a team, so that a write reserves several in one request.
fn compute_team_key(team_id: u64) -> Hash {
    Hash::hash_bytes(&team_id.to_le_bytes())
}

/// Returns the keys of the guard's slots in `team` or, for an admin without one, in their first team.
/// Under a limit of live slots, that team's count has a key too.
fn compute_slot_keys(guard: &Guard, team: &str) -> Option<(Hash, BTreeSet<Hash>)> {
    let slots = guard.topics.iter().filter_map(|topic| match topic {
        Topic::Slot(slot) if !slot.is_rollback_slot() => Some((&slot.team, topic)),
        Topic::LiveSlots(team) => Some((team, topic)),
        _ => None,
    });
    let (team, _) = slots.clone().min_by_key(|(other, _)| *other != team)?;
    let topics = slots.filter(|(other, _)| *other == team);
    let keys = topics.map(|(_, topic)| compute_key(Some(guard.pool_id), topic));
    Some((compute_team_key(compute_team_id(team)), keys.collect()))
}

/// Returns the hash that selects the arbiter, and the keys of what the request's condition concerns.
fn compute_keys(
    request: &WriteRequest,
    guard: &Guard,
    pools: &Pools,
) -> Option<(Hash, BTreeSet<Hash>)> {
    let has_live_limit = guard.topics.iter().any(|topic| matches!(topic, Topic::LiveSlots(_)));
    let topic = match request {
        WriteRequest::Push { requester, .. }
        | WriteRequest::SlotPush(SlotPush { requester, .. })
            if has_live_limit =>
        {
            return compute_slot_keys(guard, &requester.team);
        }
        WriteRequest::CreatePool { name, .. } => Topic::PoolName(name.clone()),
        WriteRequest::Fork(fork) => Topic::PoolName(fork.definition.name.clone()),
        WriteRequest::RestorePool { pool_id, .. }
        | WriteRequest::SoftDeletePool { pool_id, .. }
        | WriteRequest::PurgePool { pool_id, .. } => {
            Topic::PoolName(pools.get_pool(pool_id)?.get_any_creation()?.1.name.clone())
        }
        WriteRequest::Rollback { .. } => Topic::Slot(SlotKey::for_rollbacks()),
        WriteRequest::Pin { pin, .. } => Topic::VersionName(pin.name.clone()),
        WriteRequest::Unpin { name, .. } => Topic::VersionName(name.clone()),
        WriteRequest::Promote(promotion) => Topic::VersionName(promotion.name.clone()),
        WriteRequest::Annotate(annotation) => Topic::Annotations(annotation.set_digest),
        WriteRequest::SlotPush(SlotPush { target: SlotTarget::Named(_), guard, .. })
            if *guard == SlotGuard::default() =>
        {
            return None;
        }
        WriteRequest::SlotPush(SlotPush {
            target: SlotTarget::Named(_) | SlotTarget::Replaces(_),
            is_staged: false,
            requester,
            ..
        })
        | WriteRequest::Activate { requester, .. }
        | WriteRequest::Deactivate { requester, .. } => {
            return compute_slot_keys(guard, &requester.team);
        }
        _ => return None,
    };
    let pool_id = request.get_pool_id().filter(|_| !matches!(topic, Topic::PoolName(_)));
    let key = compute_key(pool_id, &topic);
    Some((key, [key].into()))
}

impl Reservation {
    /// Selects the arbiter by rendezvous hashing. Returns `None` if the request has no condition.
    pub fn for_request(request: &WriteRequest, guard: &Guard, view: WriteView) -> Option<Self> {
        let (key, keys) = compute_keys(request, guard, view.records.get_pools())?;
        let members = view.peers.get_membership().iter_live_entries().map(|(_, member)| member);
        let candidates =
            members.filter(|it| it.is_up() && it.wire_version >= 7 && !it.identity.is_ephemeral());
        let (mut first, mut second) = (None, None);
        for identity in candidates.map(|member| &member.identity) {
            let candidate = Some((Hash::hash_parts(&[&key.0, &identity.node_id.0]), identity));
            let get_rank = |it: Option<(Hash, &Identity)>| it.map(|(rank, _)| rank);
            if get_rank(candidate) > get_rank(first) {
                second = std::mem::replace(&mut first, candidate);
            } else if get_rank(candidate) < get_rank(first)
                && get_rank(candidate) > get_rank(second)
            {
                second = candidate;
            }
        }
        Some(Self {
            keys,
            arbiter: first?.1.clone(),
            next_arbiter: second.map(|(_, identity)| identity.clone()),
            is_due: false,
            has_yielded: false,
            link: None,
            poll_ms: 0,
            next_poll: Duration::ZERO,
            next_dial: Duration::ZERO,
            unanswered_poll_count: 0,
            granted_poll: None,
            answered_poll: Duration::ZERO,
        })
    }

    fn find_link(&self, view: WriteView) -> Option<LinkId> {
        if view.peers.get_identity().node_id == self.arbiter.node_id {
            return Some(LinkId::LOCAL);
        }
        let links =
            view.links.iter().filter(|(_, link)| link.get_peer().node_id == self.arbiter.node_id);
        // The arbiter knows a request by its link.
        links.map(|(id, _)| *id).max_by_key(|id| Some(*id) == self.link)
    }

    fn is_arbiter_silent(&self) -> bool {
        self.unanswered_poll_count > MAX_UNANSWERED_POLL_COUNT
    }

    /// Returns whether the write may be validated. An answer to a poll before `min_poll_time` does not count.
    pub fn check_grant(&mut self, now: Duration, view: WriteView, min_poll_time: Duration) -> bool {
        self.is_due = true;
        self.granted_poll >= Some(min_poll_time.max(now.saturating_sub(GRANT_VALIDITY)))
            || self.is_arbiter_silent() && self.next_arbiter.is_none()
            || self.arbiter.region != view.peers.get_identity().region
                && view.peers.is_region_isolated(now)
    }

    /// Polls have a resolution of 1 ms, so the next one also waits for that long.
    fn ignore_earlier_polls(&mut self, now: Duration) {
        self.answered_poll = Duration::from_millis(now.as_millis() as u64 + 1);
        self.granted_poll = None;
    }

    /// It dials from the write's start, so that the link opens while the replicas prepare.
    pub fn poll_dial(&mut self, now: Duration, view: WriteView) -> Option<MemberFilter> {
        (now >= self.next_dial && self.find_link(view).is_none()).then(|| {
            self.next_dial = now + DIAL_INTERVAL;
            MemberFilter::NodeIds([self.arbiter.node_id].into())
        })
    }
}

impl Write {
    pub(super) fn record_reservation_status(
        &mut self,
        now: Duration,
        link: LinkId,
        status: ReservationStatus,
    ) {
        let Some(reservation) = &mut self.reservation else { return };
        let poll_time = Duration::from_millis(status.poll_ms);
        // An arbiter that answers too late for any grant counts as silent.
        if reservation.link != Some(link)
            || poll_time < reservation.answered_poll.max(now.saturating_sub(GRANT_VALIDITY))
        {
            return;
        }
        (reservation.answered_poll, reservation.unanswered_poll_count) = (poll_time, 0);
        // A grant follows a refusal of the same poll, unless the two are reordered.
        let previous_grant = reservation.granted_poll.filter(|it| *it == poll_time);
        reservation.granted_poll = status.is_granted.then_some(poll_time).or(previous_grant);
        reservation.has_yielded |= status.is_contended;
        // The writes before it have timeouts of their own.
        if reservation.is_due && !status.is_granted {
            self.last_progress = now;
        }
    }

    /// Reserves the slots of a guard that has changed.
    pub(super) fn update_reservation(&mut self, context: &mut Context, view: WriteView) {
        let new = Reservation::for_request(&self.request, &self.plan.guard, view);
        if new.as_ref().map(|it| &it.keys) != self.reservation.as_ref().map(|it| &it.keys) {
            self.release_reservation(context, view.links);
            self.reservation = new.map(|it| Reservation { is_due: true, ..it });
            self.reservation.iter_mut().for_each(|it| it.ignore_earlier_polls(context.now));
        }
    }

    fn replace_silent_arbiter(&mut self, context: &mut Context, links: &Links) {
        let silent = self.reservation.as_mut().filter(|it| it.is_arbiter_silent());
        let Some(arbiter) = silent.and_then(|it| it.next_arbiter.take()) else { return };
        self.release_reservation(context, links);
        if let Some(reservation) = &mut self.reservation {
            (reservation.arbiter, reservation.unanswered_poll_count) = (arbiter, 0);
            reservation.next_dial = Duration::ZERO;
        }
    }

    /// Must follow the poll of the replicas, so that the arbiter is not the first to get the records.
    pub(super) fn poll_arbiter(&mut self, context: &mut Context, view: WriteView) {
        if self.phase == Phase::Committing {
            self.release_reservation(context, view.links);
            self.reservation = None;
        }
        self.replace_silent_arbiter(context, view.links);
        let Some(reservation) = &mut self.reservation else { return };
        let link = reservation.find_link(view);
        link.into_iter().for_each(|link| context.retain_link(link));
        if reservation.has_yielded && !reservation.is_due {
            return self.release_reservation(context, view.links);
        }
        let is_new_link = link.is_some() && link != reservation.link;
        if context.now < reservation.next_poll && !is_new_link
            || context.now < reservation.answered_poll
        {
            return;
        }
        reservation.next_poll = context.now + POLL_INTERVAL;
        reservation.unanswered_poll_count += 1;
        let Some(link) = link else { return };
        let poll_ms = context.now.as_millis() as u64;
        (reservation.link, reservation.poll_ms) = (Some(link), poll_ms);
        let (write_id, keys, guard) = (self.id, reservation.keys.clone(), self.plan.guard.clone());
        let request = ReservationMessage::Request { write_id, keys, poll_ms, guard };
        view.links.send_message(context, link, Message::Reservation(request.into()));
    }

    pub(super) fn release_reservation(&mut self, context: &mut Context, links: &Links) {
        let Some(reservation) = &mut self.reservation else { return };
        let Some(link) = reservation.link.take() else { return };
        reservation.ignore_earlier_polls(context.now);
        let records =
            if self.phase == Phase::Committing { self.plan.records.clone() } else { Vec::new() };
        let (write_id, poll_ms) = (self.id, reservation.poll_ms);
        let release = ReservationMessage::Release { write_id, poll_ms, records };
        links.send_message(context, link, Message::Reservation(release.into()));
    }
}
