//! One shared merge, as the node that needs the model sees it.
//!
//! The driver reports replies and applied patches, and then calls [`SharedMerge::poll_requests`].
//! That derives every decision from the current state, so replies may come in any order. A late
//! request is never withdrawn: another member is asked too, and the first results count.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use mergemesh_types::Hash;

use super::{
    Cell, StripeLayout, StripeQuery, StripeReply, StripeRequest, count_max_stragglers,
    stripe::{Candidate, Content, Fetch, Stripe},
    suspects::count_max_suspects,
    tuning::{
        COLD_STRIPE_DIVISOR, FETCH_TIMEOUT, MAX_ASKED_COUNT, MIN_FALLBACK_DELAY, MIN_FETCH_LIMIT,
        MIN_HEDGE_DELAY, MIN_LATE_DELAY, MIN_STRAGGLER_DELAY, OPEN_TIMEOUT, OWNER_COUNT,
        PATCH_SIZE_DIVISOR, STALL_TIMEOUT,
    },
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Session {
    NotOpened,
    Opening(Duration),
    Open,
    Refused,
}

struct Member {
    address: Arc<str>,
    session: Session,
    /// Whether it was late or wrong in recent merges, so that its requests are late at once.
    is_suspect: bool,
    /// Whether the wait for one of its hashes has timed out.
    is_overdue: bool,
    /// When it last sent a hash, or reported that it is busy.
    answer_time: Duration,
    /// When it was among the last few that had not answered, and how long it is waited for.
    straggler_times: Option<(Duration, Duration)>,
    /// Whether it has accepted the session. A later refusal concerns the set, and not the connection.
    has_accepted: bool,
}

/// The sizes are bytes of the model, and add up to its size.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShareOutcome {
    /// This node and a peer computed them.
    pub computed_size: u64,
    /// Two peers computed them.
    pub received_size: u64,
    /// This node computed them because its peers did not answer in time.
    pub fallback_size: u64,
    /// The addresses of the members, this node included, whose hash two others contradicted.
    pub outvoted: BTreeSet<Arc<str>>,
    /// The addresses of the members that were late or unreachable.
    pub late: BTreeSet<Arc<str>>,
    /// The outvoted members, and the late ones that had enough time, for [`Suspects`](super::Suspects).
    pub suspects: BTreeSet<Arc<str>>,
    /// How many late members the cell can replace in advance.
    pub suspect_limit: usize,
}

/// Members are identified by their index in the [`Cell`]. The node sends requests to itself too.
pub struct SharedMerge {
    layout: StripeLayout,
    members: Vec<Member>,
    own_index: usize,
    stripes: Vec<Stripe>,
    start_time: Duration,
    /// From this time on, the node computes the missing stripes itself, even if peers still answer.
    deadline: Duration,
    /// From this time on, the node's requests to itself pass those of its peers.
    priority_time: Duration,
    /// When half of the requests had been answered.
    median_time: Option<Duration>,
    /// How long the other members take to compute the stripes of one without their sums.
    replacement_time: Duration,
    /// When a peer last sent a hash or a patch, or reported that it is busy.
    progress_time: Duration,
    /// When a peer last sent a patch.
    patch_time: Duration,
    /// Of the peers' patches: their total time from request to arrival, their size and their count.
    fetch_time: Duration,
    fetched_size: u64,
    fetched_count: u32,
    /// The bytes of patches that may be in flight or wait for a thread.
    fetch_limit: u64,
    is_refused: bool,
    /// Whether the node asks itself only in a fallback.
    is_abstaining: bool,
}

impl SharedMerge {
    pub fn new(
        cell: &Cell,
        layout: StripeLayout,
        suspects: &BTreeSet<Arc<str>>,
        now: Duration,
    ) -> Self {
        let members = cell.get_members().iter().map(|identity| Member {
            address: identity.address.clone(),
            session: Session::NotOpened,
            is_suspect: suspects.contains(&identity.address),
            is_overdue: false,
            answer_time: now,
            straggler_times: None,
            has_accepted: false,
        });
        let patch_size = layout.get_size(0) / PATCH_SIZE_DIVISOR;
        let rankings = cell.rank_members(layout.count_stripes());
        Self {
            layout,
            members: members.collect(),
            own_index: cell.get_own_index(),
            stripes: rankings.into_iter().map(Stripe::new).collect(),
            start_time: now,
            deadline: Duration::MAX,
            priority_time: Duration::MAX,
            median_time: None,
            replacement_time: Duration::ZERO,
            progress_time: now,
            patch_time: now,
            fetch_time: Duration::ZERO,
            fetched_size: 0,
            fetched_count: 0,
            is_refused: false,
            is_abstaining: false,
            fetch_limit: MIN_FETCH_LIMIT.max(patch_size * u64::from(layout.count_stripes())),
        }
    }

    /// Limits the wait for peers to `local_time`, in which the node computes the model without sums.
    /// The `discarded_time` of the jobs since the last version counts against the limit, but leaves half of
    /// `local_time`. Otherwise two cancellations would make a healthy cell compute every stripe on every node.
    pub fn limit_wait(mut self, local_time: Duration, discarded_time: Duration) -> Self {
        let remaining_time = local_time.max(MIN_FALLBACK_DELAY).saturating_sub(discarded_time);
        self.deadline = self.start_time + remaining_time.max(local_time / 2);
        self.priority_time = self.start_time + local_time.max(MIN_FALLBACK_DELAY) * 2;
        let (stripe_count, member_count) = (self.stripes.len(), self.members.len());
        let replaced_count = (OWNER_COUNT * stripe_count).div_ceil(member_count * member_count);
        self.replacement_time = local_time * replaced_count as u32 / stripe_count as u32;
        self
    }

    /// While its [`Abstention`](super::Abstention) is active, the node takes its own stripes from two peers.
    pub fn set_abstention(mut self, is_active: bool) -> Self {
        self.is_abstaining = is_active;
        self.members[self.own_index].is_suspect |= is_active;
        self
    }

    /// Returns whether the node must compute its own stripes before those of its peers. Peers with
    /// many distinct sets would otherwise delay its fallback by one merge each.
    pub fn needs_priority(&self, now: Duration) -> bool {
        now > self.priority_time
    }

    /// Returns true once, when the node must compute so many stripes that the cell's next set would take less
    /// time: no peer is left to ask, or the wait for them has ended. The driver then sends
    /// [`Event::MergeRefused`](crate::Event::MergeRefused).
    pub fn poll_refusal(&mut self, now: Duration) -> bool {
        let has_wait_ended = self.has_wait_ended(now);
        let is_unanswered = |stripe: &Stripe| has_wait_ended && stripe.count_votes().is_none();
        let missing = (self.stripes.iter())
            .filter(|it| (it.is_fallback || is_unanswered(it)) && !it.is_accepted());
        let lacks_sums = |stripe: &&Stripe| {
            !stripe.ranking.iter().take(OWNER_COUNT).any(|it| *it == self.own_index)
        };
        let cold_count = missing.clone().filter(|it| it.is_fallback).filter(lacks_sums).count();
        (2 * missing.count() > self.stripes.len().max(2)
            || cold_count > (self.stripes.len() / COLD_STRIPE_DIVISOR).max(2))
            && !std::mem::replace(&mut self.is_refused, true)
    }

    /// Returns true if `reply` is a patch that the driver must apply to the model file. It then
    /// calls [`Self::handle_applied_patch`].
    pub fn handle_reply(&mut self, now: Duration, member: usize, reply: &StripeReply) -> bool {
        let (stripe_index, hash, patch_size) = match *reply {
            StripeReply::Accepted | StripeReply::Refused => {
                let Member { session, has_accepted, .. } = &mut self.members[member];
                *has_accepted |= *reply == StripeReply::Accepted;
                let is_open = *reply == StripeReply::Accepted && *session != Session::Refused;
                *session = if is_open { Session::Open } else { Session::Refused };
                return false;
            }
            StripeReply::Busy => {
                self.members[member].answer_time = now;
                if member != self.own_index {
                    self.progress_time = now;
                }
                return false;
            }
            StripeReply::Computed { stripe_index, hash } => (stripe_index, hash, None),
            StripeReply::Patch { stripe_index, hash, ref patch } => {
                (stripe_index, hash, Some(patch.compute_size()))
            }
        };
        let Some(stripe) = self.stripes.get_mut(stripe_index as usize) else { return false };
        let Some(index) = stripe.find_candidate(member) else { return false };
        let (is_peer, candidate) = (member != self.own_index, &mut stripe.candidates[index]);
        if is_peer {
            self.progress_time = now;
        }
        self.members[member].answer_time = now;
        candidate.hash.get_or_insert(hash);
        let Fetch::Requested(request_time) = candidate.fetch else { return false };
        let Some(patch_size) = patch_size else {
            candidate.fetch = Fetch::Requested(now);
            return false;
        };
        candidate.fetch = Fetch::NotRequested;
        if is_peer {
            self.patch_time = now;
            self.fetch_time += now - request_time;
            self.fetched_size += patch_size;
            self.fetched_count += 1;
        }
        let is_needed = stripe.content == Content::Missing;
        if is_needed {
            stripe.content = Content::Applying(index);
        }
        is_needed
    }

    /// `hash` is that of the bytes that were written, or `None` if the patch did not apply.
    pub fn handle_applied_patch(&mut self, stripe_index: u32, hash: Option<Hash>) {
        let stripe = &mut self.stripes[stripe_index as usize];
        let Content::Applying(index) = stripe.content else { return };
        let candidate = &mut stripe.candidates[index];
        stripe.content = match hash {
            Some(hash) if candidate.hash == Some(hash) => Content::Written(hash),
            _ => {
                candidate.fetch = Fetch::Invalid;
                Content::Missing
            }
        };
    }

    /// Returns the requests to send now. Before a member's first one, the driver sends `Open`.
    /// Call it after each batch of inputs, and several times a second.
    pub fn poll_requests(&mut self, now: Duration) -> Vec<(usize, StripeRequest)> {
        self.update_median_time(now);
        self.stripes.iter_mut().for_each(|stripe| accept_content(stripe, self.own_index));
        self.mark_overdue_candidates(now);
        self.find_stragglers(now);
        if self.has_wait_ended(now) {
            self.start_fallback();
        }
        let closed_members = self.close_refused_sessions();
        let mut queries = BTreeMap::<usize, BTreeMap<u32, bool>>::new();
        let mut free_count = self.count_free_fetches(now);
        for stripe_index in 0..self.stripes.len() {
            while let Some(member) = self.add_candidate(now, stripe_index) {
                queries.entry(member).or_default().insert(stripe_index as u32, false);
            }
            if let Some(member) = self.start_fetch(now, stripe_index, &mut free_count) {
                queries.entry(member).or_default().insert(stripe_index as u32, true);
            }
        }
        let create_request = |(member, queries): (usize, BTreeMap<u32, bool>)| {
            let create_query =
                |(stripe_index, needs_patch)| StripeQuery { stripe_index, needs_patch };
            let mut queries = Vec::from_iter(queries.into_iter().map(create_query));
            // An owner's link carries its patches while it computes the stripes that it only confirms.
            // The whole cell needs its own stripes, and perhaps only this node those of a replaced owner.
            queries.sort_by_key(|&StripeQuery { stripe_index, .. }| {
                let owners = self.stripes[stripe_index as usize].ranking.iter().take(OWNER_COUNT);
                (
                    self.find_sender(stripe_index) != Some(member),
                    owners.copied().all(|it| it != member),
                )
            });
            (member, StripeRequest::Compute(queries))
        };
        let closings = closed_members.into_iter().map(|member| (member, StripeRequest::Close));
        closings.chain(queries.into_iter().map(create_request)).collect()
    }

    /// Returns whether a stripe is missing that neither a peer nor this node can still supply.
    pub fn has_failed(&self, now: Duration) -> bool {
        let has_failed = |stripe: &Stripe| {
            let own = stripe.find_candidate(self.own_index).map(|index| &stripe.candidates[index]);
            let trusted_hash = stripe.find_trusted_hash(self.own_index);
            let is_useless = |own: &Candidate| {
                own.fetch == Fetch::Invalid || own.hash.is_some() && own.hash != trusted_hash
            };
            stripe.is_fallback
                && self.needs_patch(now, stripe, FETCH_TIMEOUT)
                && self.iter_sources(now, stripe).next().is_none()
                && own.is_some_and(is_useless)
        };
        self.members[self.own_index].session == Session::Refused
            || self.stripes.iter().any(has_failed)
    }

    /// Returns the outcome once every stripe is in the model file.
    pub fn get_outcome(&self, now: Duration) -> Option<ShareOutcome> {
        let suspect_limit = count_max_suspects(self.members.len());
        let mut outcome = ShareOutcome { suspect_limit, ..ShareOutcome::default() };
        for (stripe_index, stripe) in (0..).zip(&self.stripes) {
            let Content::Accepted(hash) = stripe.content else { return None };
            *match stripe.get_hash(self.own_index) == Some(hash) {
                true if stripe.is_fallback => &mut outcome.fallback_size,
                true => &mut outcome.computed_size,
                false => &mut outcome.received_size,
            } += self.layout.get_size(stripe_index);
            let is_confirmed = stripe.count_votes().is_some_and(|(_, count)| count >= OWNER_COUNT);
            for (index, candidate) in stripe.candidates.iter().enumerate() {
                let is_outvoted = is_confirmed && candidate.hash.is_some_and(|other| other != hash);
                let address = || self.members[candidate.member].address.clone();
                outcome.outvoted.extend(is_outvoted.then(address));
                let is_late_by = |deadline| {
                    candidate.is_overdue
                        || candidate.hash.is_none()
                            && (now > deadline || self.is_late(now, candidate))
                };
                outcome.late.extend(is_late_by(self.deadline).then(address));
                // The deadline is too short for a healthy member after discarded jobs, or for a replacement.
                let is_slow =
                    is_late_by(self.deadline.max(candidate.request_time + MIN_FALLBACK_DELAY));
                // A replacement lacks the stripe's sums, so a healthy one can be a straggler.
                let lacks_sums = index >= OWNER_COUNT
                    && self.members[candidate.member].straggler_times.is_some();
                outcome.suspects.extend((is_outvoted || is_slow && !lacks_sums).then(address));
            }
        }
        // If more are late, the cause is the cell's load, which replacements would only add to.
        let known = self.members.iter().filter(|member| member.is_suspect).map(|it| &it.address);
        let known = BTreeSet::from_iter(known.chain(&outcome.outvoted).cloned());
        if outcome.suspects.difference(&known).count() > suspect_limit {
            outcome.suspects.retain(|address| known.contains(address));
        }
        Some(outcome)
    }

    fn has_wait_ended(&self, now: Duration) -> bool {
        now > self.deadline.min(self.progress_time + STALL_TIMEOUT)
    }

    /// Once most peers have refused the set, this node asks no other, and returns those with a session.
    /// These few would compute every stripe twice, without sums and for this node alone.
    fn close_refused_sessions(&mut self) -> Vec<usize> {
        let has_refused = |it: &&Member| it.has_accepted && it.session == Session::Refused;
        if 2 * self.members.iter().filter(has_refused).count() <= self.members.len() {
            return Vec::new();
        }
        let peers = self.members.iter_mut().enumerate().filter(|it| it.0 != self.own_index);
        let close_session = |(index, member): (usize, &mut Member)| {
            let session = std::mem::replace(&mut member.session, Session::Refused);
            matches!(session, Session::Opening(_) | Session::Open).then_some(index)
        };
        peers.filter_map(close_session).collect()
    }

    fn is_unreachable(&self, now: Duration, member: usize) -> bool {
        match self.members[member].session {
            Session::Opening(time) => now > time + OPEN_TIMEOUT,
            session => session == Session::Refused,
        }
    }

    /// Returns whether the candidate's hash, if it is missing, should no longer be waited for.
    fn is_late(&self, now: Duration, candidate: &Candidate) -> bool {
        candidate.is_overdue
            || self.members[candidate.member].is_suspect
            || self.is_unreachable(now, candidate.member)
    }

    /// Returns whether the candidate's member is silent, or a straggler. That may be answering, or busy,
    /// but at a fraction of the others' rate.
    fn is_overdue(&self, now: Duration, candidate: &Candidate) -> bool {
        let Member { answer_time, straggler_times, .. } = self.members[candidate.member];
        let has_passed = |(time, delay)| now > candidate.request_time.max(time) + delay;
        // While any patches arrive, this node's own link may be what delays the answer.
        let silence_times = self.median_time.map(|time| {
            (time.max(answer_time).max(self.patch_time), MIN_LATE_DELAY.max(time - self.start_time))
        });
        silence_times.is_some_and(has_passed) || straggler_times.is_some_and(has_passed)
    }

    /// Returns the owner that the whole cell asks for the stripe's patch.
    fn find_sender(&self, stripe_index: u32) -> Option<usize> {
        let mut ranking = self.stripes[stripe_index as usize].ranking.iter().copied();
        ranking.find(|&member| !self.members[member].is_suspect)
    }

    /// Returns whether the candidate's patch was requested and should still be waited for. While
    /// any patches arrive, this node's own link may be what delays it.
    fn is_fetching(&self, now: Duration, candidate: &Candidate, timeout: Duration) -> bool {
        let Fetch::Requested(time) = candidate.fetch else { return false };
        if candidate.hash.is_none() {
            return !self.is_late(now, candidate);
        }
        !self.is_unreachable(now, candidate.member) && now <= time.max(self.patch_time) + timeout
    }

    fn update_median_time(&mut self, now: Duration) {
        let candidates = self.stripes.iter().flat_map(|stripe| &stripe.candidates);
        let reachable = candidates.filter(|candidate| !self.is_unreachable(now, candidate.member));
        let answered_count = reachable.clone().filter(|other| other.hash.is_some()).count();
        if answered_count > 0 && 2 * answered_count >= reachable.count() {
            self.median_time.get_or_insert(now);
        }
    }

    fn mark_overdue_candidates(&mut self, now: Duration) {
        for stripe_index in 0..self.stripes.len() {
            for index in 0..self.stripes[stripe_index].candidates.len() {
                let stripe = &self.stripes[stripe_index];
                let candidate = &stripe.candidates[index];
                if candidate.hash.is_none()
                    && !stripe.is_accepted()
                    && self.is_overdue(now, candidate)
                {
                    self.members[candidate.member].is_overdue = true;
                    self.stripes[stripe_index].candidates[index].is_overdue = true;
                }
            }
        }
    }

    fn find_stragglers(&mut self, now: Duration) {
        let waiting = self.stripes.iter().filter(|stripe| !stripe.is_accepted());
        let candidates = waiting.flat_map(|stripe| &stripe.candidates);
        let pending = candidates.filter(|it| it.hash.is_none() && !self.is_late(now, it));
        let members = BTreeSet::from_iter(pending.map(|candidate| candidate.member));
        let max_count = count_max_stragglers(self.members.len());
        if members.len() <= max_count {
            let delay = ((now - self.start_time) / 2).max(self.replacement_time);
            for member in members {
                let times = &mut self.members[member].straggler_times;
                times.get_or_insert((now, delay.max(MIN_STRAGGLER_DELAY)));
            }
        }
    }

    /// Takes over one stripe at a time, so that the peers' requests to this node are served between.
    /// While patches wait for a thread, the node's own processor is the limit, and not its peers.
    fn start_fallback(&mut self) {
        let own_index = self.own_index;
        let is_computing = |stripe: &Stripe| {
            stripe.is_fallback && !stripe.is_accepted() && stripe.get_hash(own_index).is_none()
                || matches!(stripe.content, Content::Applying(index) if stripe.candidates[index].member != own_index)
        };
        while !self.stripes.iter().any(is_computing) {
            let mut waiting = self.stripes.iter_mut().filter(|stripe| !stripe.is_accepted());
            let Some(stripe) = waiting.find(|stripe| !stripe.is_fallback) else { return };
            stripe.is_fallback = true;
            accept_content(stripe, own_index);
        }
    }

    /// Returns how many more of the peers' patches fit in memory, beside those in flight or being applied.
    fn count_free_fetches(&self, now: Duration) -> u64 {
        let mean_size = self.fetched_size.checked_div(self.fetched_count.into());
        let size = mean_size.unwrap_or(self.layout.get_size(0) / PATCH_SIZE_DIVISOR);
        let count_patches = |stripe: &Stripe| {
            let has_patch = |&(index, candidate): &(usize, &Candidate)| {
                let is_applying = stripe.content == Content::Applying(index);
                candidate.member != self.own_index
                    && (is_applying || self.is_fetching(now, candidate, FETCH_TIMEOUT))
            };
            stripe.candidates.iter().enumerate().filter(has_patch).count() as u64
        };
        let max_count = self.fetch_limit.div_ceil(size.max(1));
        max_count.saturating_sub(self.stripes.iter().map(count_patches).sum())
    }

    /// Returns the indexes of the candidates whose patch may have the right hash.
    fn iter_sources(&self, now: Duration, stripe: &Stripe) -> impl Iterator<Item = usize> {
        let trusted_hash = stripe.find_trusted_hash(self.own_index);
        (0..stripe.candidates.len()).filter(move |&index| {
            let candidate = &stripe.candidates[index];
            let may_be_right = match candidate.hash {
                Some(hash) => trusted_hash.is_none_or(|trusted_hash| trusted_hash == hash),
                None => !self.is_late(now, candidate),
            };
            may_be_right
                && candidate.fetch == Fetch::NotRequested
                && !self.is_unreachable(now, candidate.member)
        })
    }

    fn needs_patch(&self, now: Duration, stripe: &Stripe, timeout: Duration) -> bool {
        // A peer's patch is not waited for once this node has computed the stripe in its stead.
        let has_own_patch = stripe.is_fallback
            && (self.iter_sources(now, stripe))
                .any(|index| stripe.candidates[index].member == self.own_index);
        // Nor is that of a peer without a hash, if others have computed the stripe by then.
        let is_computed = stripe.is_fallback && stripe.find_trusted_hash(self.own_index).is_some();
        let is_awaited = |it: &Candidate| {
            (!is_computed || it.hash.is_some() || it.member == self.own_index)
                && self.is_fetching(now, it, timeout)
        };
        stripe.content == Content::Missing
            && (has_own_patch || !stripe.candidates.iter().any(is_awaited))
    }

    /// Asks for a patch before any hash is known, since the second hash nearly always confirms it.
    fn start_fetch(
        &mut self,
        now: Duration,
        stripe_index: usize,
        free_count: &mut u64,
    ) -> Option<usize> {
        let stripe = &self.stripes[stripe_index];
        let mean_time = self.fetch_time.checked_div(self.fetched_count).unwrap_or(FETCH_TIMEOUT);
        if !self.needs_patch(now, stripe, mean_time.clamp(MIN_HEDGE_DELAY, FETCH_TIMEOUT)) {
            return None;
        }
        let is_confirmed = stripe.find_trusted_hash(self.own_index).is_some();
        let get_cost = |&index: &usize| {
            let Candidate { member, hash, is_overdue, .. } = stripe.candidates[index];
            let (is_needless, is_peer) = (is_confirmed && hash.is_none(), member != self.own_index);
            (
                is_needless && (is_peer || !stripe.is_fallback),
                is_peer,
                self.members[member].is_suspect || is_overdue,
            )
        };
        let index = self.iter_sources(now, stripe).min_by_key(get_cost)?;
        let candidate = &mut self.stripes[stripe_index].candidates[index];
        *free_count = free_count.checked_sub((candidate.member != self.own_index).into())?;
        candidate.fetch = Fetch::Requested(now);
        Some(candidate.member)
    }

    /// Asks one more member to compute the stripe, if those that may still answer are too few.
    fn add_candidate(&mut self, now: Duration, stripe_index: usize) -> Option<usize> {
        let stripe = &self.stripes[stripe_index];
        if stripe.is_accepted() {
            return None;
        }
        let is_pending =
            |candidate: &&Candidate| candidate.hash.is_none() && !self.is_late(now, candidate);
        let pending_count = stripe.candidates.iter().filter(is_pending).count();
        let vote_count = stripe.count_votes().map_or(0, |(_, count)| count);
        let lacks_source = pending_count == 0
            && self.needs_patch(now, stripe, FETCH_TIMEOUT)
            && self.iter_sources(now, stripe).next().is_none();
        if !stripe.is_fallback && vote_count + pending_count >= OWNER_COUNT && !lacks_source {
            return None;
        }
        let is_new = |member: &usize| stripe.find_candidate(*member).is_none();
        // An unreachable member computes nothing, so it does not count toward the limit.
        let asked =
            stripe.candidates.iter().filter(|other| !self.is_unreachable(now, other.member));
        let is_exhausted = stripe.is_fallback || asked.count() >= MAX_ASKED_COUNT;
        let reachable = (stripe.ranking.iter().copied().enumerate())
            .filter(|(_, it)| !is_exhausted && is_new(it) && !self.is_unreachable(now, *it))
            .filter(|(_, it)| !self.is_abstaining || *it != self.own_index);
        // A slow member is asked for its own stripes, but is the last choice of a replacement.
        let is_preferred = |&(rank, member): &(usize, usize)| {
            let Member { is_suspect, is_overdue, .. } = self.members[member];
            rank < OWNER_COUNT || !is_suspect && !is_overdue
        };
        let next = reachable.clone().find(is_preferred).or(reachable.clone().next());
        let next = next.map(|(_, member)| member);
        let member = next.or(Some(self.own_index).filter(is_new));

        let stripe = &mut self.stripes[stripe_index];
        stripe.is_fallback |= next.is_none();
        accept_content(stripe, self.own_index);
        let member = member?;
        stripe.candidates.push(Candidate {
            member,
            request_time: now,
            hash: None,
            is_overdue: false,
            fetch: Fetch::NotRequested,
        });
        let session = &mut self.members[member].session;
        if *session == Session::NotOpened {
            *session = Session::Opening(now);
        }
        Some(member)
    }
}

/// Accepts written bytes that have the trusted hash, and discards those that have another. Two peers
/// can still outvote the bytes that a fallback has accepted.
fn accept_content(stripe: &mut Stripe, own_index: usize) {
    if let Content::Written(hash) | Content::Accepted(hash) = stripe.content
        && let Some(trusted_hash) = stripe.find_trusted_hash(own_index)
    {
        stripe.content =
            if hash == trusted_hash { Content::Accepted(hash) } else { Content::Missing };
    }
}
