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
    Cell, StripeLayout, StripeReply, StripeRequest,
    stripe::{Candidate, Content, Fetch, Stripe, StripeResult},
    tuning::{
        FETCH_TIMEOUT, MAX_ASKED_COUNT, MAX_FETCH_SIZE, MAX_MEMBER_FETCH_SIZE, MAX_SUSPECT_COUNT,
        MIN_FALLBACK_DELAY, MIN_HEDGE_DELAY, MIN_LATE_DELAY, OPEN_TIMEOUT, OWNER_COUNT,
        STALL_TIMEOUT,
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
    /// Whether it was late or wrong in the previous merge, so that its requests are late at once.
    is_suspect: bool,
    /// When it last sent a hash, or reported that it is busy.
    answer_time: Duration,
    /// The bytes of the patches that it owes.
    fetch_size: u64,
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
    /// The outvoted members, and the late ones that had enough time, for the next merge.
    pub suspects: BTreeSet<Arc<str>>,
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
    /// When a peer last sent a hash or a patch, or reported that it is busy.
    progress_time: Duration,
    /// When a peer last sent a patch.
    patch_time: Duration,
    /// The total time from request to arrival of the peers' patches, and their count.
    fetch_times: (Duration, u32),
}

impl SharedMerge {
    /// `suspects` are those of the previous merge's outcome.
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
            answer_time: now,
            fetch_size: 0,
        });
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
            progress_time: now,
            patch_time: now,
            fetch_times: Default::default(),
        }
    }

    /// Limits the wait for peers to `local_time`, in which the node computes the model without sums.
    /// The `discarded_time` of the jobs since the last version counts against the limit.
    pub fn limit_wait(mut self, local_time: Duration, discarded_time: Duration) -> Self {
        self.deadline =
            self.start_time + local_time.max(MIN_FALLBACK_DELAY).saturating_sub(discarded_time);
        self.priority_time = self.start_time + local_time.max(MIN_FALLBACK_DELAY) * 2;
        self
    }

    /// Returns whether the node must compute its own stripes before those of its peers. Peers with
    /// many distinct sets would otherwise delay its fallback by one merge each.
    pub fn needs_priority(&self, now: Duration) -> bool {
        now > self.priority_time
    }

    /// Returns true if `reply` is a patch that the driver must apply to the model file. It then
    /// calls [`Self::handle_applied_patch`].
    pub fn handle_reply(&mut self, now: Duration, member: usize, reply: &StripeReply) -> bool {
        let (stripe_index, result) = match *reply {
            StripeReply::Accepted | StripeReply::Refused => {
                let session = &mut self.members[member].session;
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
            StripeReply::Computed { stripe_index, hash, patch_size } => {
                (stripe_index, Some(StripeResult { hash, patch_size, fetch: Fetch::NotRequested }))
            }
            StripeReply::Patch { stripe_index, .. } => (stripe_index, None),
        };
        let Some(stripe) = self.stripes.get_mut(stripe_index as usize) else { return false };
        let Some(index) = stripe.find_candidate(member) else { return false };
        let is_peer = member != self.own_index;
        if is_peer {
            self.progress_time = now;
        }
        let known = &mut stripe.candidates[index].result;
        if result.is_some() {
            *known = known.or(result);
            self.members[member].answer_time = now;
            return false;
        }
        let Some(StripeResult { fetch, .. }) = known else { return false };
        let Fetch::Requested(request_time) = *fetch else { return false };
        *fetch = Fetch::NotRequested;
        if is_peer {
            let (total_time, count) = self.fetch_times;
            (self.patch_time, self.fetch_times) =
                (now, (total_time + now - request_time, count + 1));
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
        let result = stripe.candidates[index].result.as_mut().expect("a patch follows its hash");
        stripe.content = if hash == Some(result.hash) {
            Content::Written(result.hash)
        } else {
            result.fetch = Fetch::Invalid;
            Content::Missing
        };
    }

    /// Returns the requests to send now. Before a member's first one, the driver sends `Open`.
    /// Call it after each batch of inputs, and several times a second.
    pub fn poll_requests(&mut self, now: Duration) -> Vec<(usize, StripeRequest)> {
        self.update_median_time(now);
        self.stripes.iter_mut().for_each(|stripe| accept_content(stripe, self.own_index));
        if now > self.deadline.min(self.progress_time + STALL_TIMEOUT) {
            self.start_fallback();
        }
        let mut requests = Vec::new();
        let mut stripes_by_member = BTreeMap::<usize, Vec<u32>>::new();
        let mut fetch_size = self.count_fetch_sizes(now);
        for stripe_index in 0..self.stripes.len() as u32 {
            if let Some((member, size)) = self.start_fetch(now, stripe_index as usize, fetch_size) {
                fetch_size += size;
                requests.push((member, StripeRequest::Fetch { stripe_index }));
            }
            while let Some(member) = self.add_candidate(now, stripe_index as usize) {
                stripes_by_member.entry(member).or_default().push(stripe_index);
            }
        }
        for (member, stripe_indexes) in stripes_by_member {
            requests.push((member, StripeRequest::Compute { stripe_indexes }));
        }
        requests
    }

    /// Returns whether a stripe is missing that neither a peer nor this node can still supply.
    pub fn has_failed(&self, now: Duration) -> bool {
        let has_failed = |stripe: &Stripe| {
            let own = stripe.find_candidate(self.own_index).map(|index| &stripe.candidates[index]);
            let trusted_hash = stripe.find_trusted_hash(self.own_index);
            let is_useless = |result: StripeResult| {
                result.fetch == Fetch::Invalid || Some(result.hash) != trusted_hash
            };
            stripe.is_fallback
                && self.needs_patch(now, stripe, FETCH_TIMEOUT)
                && self.iter_sources(now, stripe).next().is_none()
                && own.and_then(|own| own.result).is_some_and(is_useless)
        };
        self.members[self.own_index].session == Session::Refused
            || self.stripes.iter().any(has_failed)
    }

    /// Returns the outcome once every stripe is in the model file.
    pub fn get_outcome(&self, now: Duration) -> Option<ShareOutcome> {
        let mut outcome = ShareOutcome::default();
        for (stripe_index, stripe) in (0..).zip(&self.stripes) {
            let Content::Accepted(hash) = stripe.content else { return None };
            *match stripe.get_hash(self.own_index) == Some(hash) {
                true if stripe.is_fallback => &mut outcome.fallback_size,
                true => &mut outcome.computed_size,
                false => &mut outcome.received_size,
            } += self.layout.get_size(stripe_index);
            let is_confirmed = stripe.count_votes().is_some_and(|(_, count)| count >= OWNER_COUNT);
            for candidate in &stripe.candidates {
                let is_outvoted =
                    is_confirmed && candidate.result.is_some_and(|result| result.hash != hash);
                let address = || self.members[candidate.member].address.clone();
                outcome.outvoted.extend(is_outvoted.then(address));
                let is_late_by = |deadline| {
                    candidate.result.is_none() && (now > deadline || self.is_late(now, candidate))
                };
                outcome.late.extend(is_late_by(self.deadline).then(address));
                // Discarded jobs can leave a deadline that is too short for a healthy member.
                let is_slow = is_late_by(self.deadline.max(self.start_time + MIN_FALLBACK_DELAY));
                outcome.suspects.extend((is_outvoted || is_slow).then(address));
            }
        }
        // If more are late, the cause is the cell's load, which replacements would only add to.
        if outcome.suspects.len() > MAX_SUSPECT_COUNT {
            outcome.suspects.clone_from(&outcome.outvoted);
        }
        Some(outcome)
    }

    fn is_unreachable(&self, now: Duration, member: usize) -> bool {
        match self.members[member].session {
            Session::Opening(time) => now > time + OPEN_TIMEOUT,
            session => session == Session::Refused,
        }
    }

    /// Returns whether the candidate's hash, if it is missing, should no longer be waited for.
    fn is_late(&self, now: Duration, candidate: &Candidate) -> bool {
        let is_overdue = |median_time: Duration| {
            let delay = MIN_LATE_DELAY.max(median_time - self.start_time);
            let answer_time = self.members[candidate.member].answer_time;
            now > median_time.max(candidate.request_time).max(answer_time) + delay
        };
        self.members[candidate.member].is_suspect
            || self.is_unreachable(now, candidate.member)
            || self.median_time.is_some_and(is_overdue)
    }

    /// Returns whether the candidate's patch was requested and should still be waited for. While
    /// any patches arrive, this node's own link may be what delays it.
    fn is_fetching(&self, now: Duration, candidate: &Candidate, timeout: Duration) -> bool {
        let Some(StripeResult { fetch: Fetch::Requested(time), .. }) = candidate.result else {
            return false;
        };
        !self.is_unreachable(now, candidate.member) && now <= time.max(self.patch_time) + timeout
    }

    fn update_median_time(&mut self, now: Duration) {
        let candidates = self.stripes.iter().flat_map(|stripe| &stripe.candidates);
        let reachable = candidates.filter(|candidate| !self.is_unreachable(now, candidate.member));
        let answered_count = reachable.clone().filter(|other| other.result.is_some()).count();
        if answered_count > 0 && 2 * answered_count >= reachable.count() {
            self.median_time.get_or_insert(now);
        }
    }

    /// Takes over one stripe at a time, so that the peers' requests to this node are served between.
    fn start_fallback(&mut self) {
        let own_index = self.own_index;
        let is_computing = |stripe: &Stripe| {
            stripe.is_fallback && !stripe.is_accepted() && stripe.get_hash(own_index).is_none()
        };
        while !self.stripes.iter().any(is_computing) {
            let mut waiting = self.stripes.iter_mut().filter(|stripe| !stripe.is_accepted());
            let Some(stripe) = waiting.find(|stripe| !stripe.is_fallback) else { return };
            stripe.is_fallback = true;
            accept_content(stripe, own_index);
        }
    }

    /// Updates each member's `fetch_size`. Returns the bytes of all patches that will take memory.
    fn count_fetch_sizes(&mut self, now: Duration) -> u64 {
        let (mut sizes, mut applying_size) = (vec![0; self.members.len()], 0);
        for stripe in &self.stripes {
            for (index, candidate) in stripe.candidates.iter().enumerate() {
                let size = candidate.result.map_or(0, |result| result.patch_size);
                if self.is_fetching(now, candidate, FETCH_TIMEOUT) {
                    sizes[candidate.member] += size;
                } else if stripe.content == Content::Applying(index) {
                    applying_size += size;
                }
            }
        }
        self.members.iter_mut().zip(&sizes).for_each(|(member, size)| member.fetch_size = *size);
        applying_size + sizes.iter().sum::<u64>()
    }

    /// Returns the indexes of the candidates that can be asked for a patch with the right hash.
    fn iter_sources(&self, now: Duration, stripe: &Stripe) -> impl Iterator<Item = usize> {
        let trusted_hash = stripe.find_trusted_hash(self.own_index);
        (0..stripe.candidates.len()).filter(move |&index| {
            let Candidate { member, result, .. } = stripe.candidates[index];
            let is_source = |result: StripeResult| {
                result.fetch == Fetch::NotRequested
                    && trusted_hash.is_none_or(|hash| hash == result.hash)
            };
            result.is_some_and(is_source) && !self.is_unreachable(now, member)
        })
    }

    fn needs_patch(&self, now: Duration, stripe: &Stripe, timeout: Duration) -> bool {
        // A peer's patch is not waited for once this node has computed the stripe in its stead.
        let has_own_patch = stripe.is_fallback
            && (self.iter_sources(now, stripe))
                .any(|index| stripe.candidates[index].member == self.own_index);
        stripe.content == Content::Missing
            && (has_own_patch
                || !stripe.candidates.iter().any(|it| self.is_fetching(now, it, timeout)))
    }

    /// Fetches as soon as one member has a hash, since the second nearly always confirms it.
    /// Returns the member and the size of its patch.
    fn start_fetch(
        &mut self,
        now: Duration,
        stripe_index: usize,
        fetch_size: u64,
    ) -> Option<(usize, u64)> {
        let stripe = &self.stripes[stripe_index];
        let mean_time = self.fetch_times.0.checked_div(self.fetch_times.1).unwrap_or(FETCH_TIMEOUT);
        if !self.needs_patch(now, stripe, mean_time.clamp(MIN_HEDGE_DELAY, FETCH_TIMEOUT)) {
            return None;
        }
        let get_cost = |&index: &usize| {
            let Candidate { member, result, .. } = stripe.candidates[index];
            let size = result.map_or(0, |result| result.patch_size);
            (member != self.own_index, self.members[member].fetch_size.saturating_add(size))
        };
        let index = self.iter_sources(now, stripe).min_by_key(get_cost)?;
        let Candidate { member, result, .. } = &mut self.stripes[stripe_index].candidates[index];
        let member_size = &mut self.members[*member].fetch_size;
        let has_room = fetch_size < MAX_FETCH_SIZE && *member_size < MAX_MEMBER_FETCH_SIZE;
        let result = result.as_mut().filter(|_| has_room)?;
        result.fetch = Fetch::Requested(now);
        *member_size += result.patch_size;
        Some((*member, result.patch_size))
    }

    /// Asks one more member to compute the stripe, if those that may still answer are too few.
    fn add_candidate(&mut self, now: Duration, stripe_index: usize) -> Option<usize> {
        let stripe = &self.stripes[stripe_index];
        if stripe.is_accepted() {
            return None;
        }
        let is_pending =
            |candidate: &&Candidate| candidate.result.is_none() && !self.is_late(now, candidate);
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
        let next = (stripe.ranking.iter().copied().filter(is_new))
            .find(|&member| !is_exhausted && !self.is_unreachable(now, member));
        let member = next.or(Some(self.own_index).filter(is_new));

        let stripe = &mut self.stripes[stripe_index];
        stripe.is_fallback |= next.is_none();
        accept_content(stripe, self.own_index);
        let member = member?;
        stripe.candidates.push(Candidate { member, request_time: now, result: None });
        let session = &mut self.members[member].session;
        if *session == Session::NotOpened {
            *session = Session::Opening(now);
        }
        Some(member)
    }
}

/// Accepts written bytes that have the trusted hash, and discards those that have another.
fn accept_content(stripe: &mut Stripe, own_index: usize) {
    if let Content::Written(hash) = stripe.content
        && let Some(trusted_hash) = stripe.find_trusted_hash(own_index)
    {
        stripe.content =
            if hash == trusted_hash { Content::Accepted(hash) } else { Content::Missing };
    }
}
