//! What a requester knows of one stripe: whom it has asked, their hashes, and its own copy.

use std::time::Duration;

use mergemesh_types::{Hash, defects::Defect};

use super::tuning::OWNER_COUNT;

/// A member that was asked to compute the stripe.
pub(super) struct Candidate {
    pub member: usize,
    pub request_time: Duration,
    pub hash: Option<Hash>,
    /// Whether the wait for its hash has timed out. That stays so if the hash arrives.
    pub is_overdue: bool,
    pub fetch: Fetch,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fetch {
    NotRequested,
    /// With the time of the request, or of the hash if that came later and without the patch.
    Requested(Duration),
    /// The patch gave other bytes than those of the member's hash.
    Invalid,
}

/// The stripe's range of the requester's model file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Content {
    Missing,
    /// A thread applies the patch of the candidate with this index.
    Applying(usize),
    Written(Hash),
    Accepted(Hash),
}

pub(super) struct Stripe {
    /// The indexes of all members, in the order in which they are asked.
    pub ranking: Vec<usize>,
    pub candidates: Vec<Candidate>,
    pub content: Content,
    /// Whether the peers have failed, so that this node's own hash is enough, as in a local merge.
    pub is_fallback: bool,
}

impl Stripe {
    pub fn new(ranking: Vec<usize>) -> Self {
        Self { ranking, candidates: Vec::new(), content: Content::Missing, is_fallback: false }
    }

    pub fn is_accepted(&self) -> bool {
        matches!(self.content, Content::Accepted(_))
    }

    pub fn find_candidate(&self, member: usize) -> Option<usize> {
        self.candidates.iter().position(|candidate| candidate.member == member)
    }

    pub fn get_hash(&self, member: usize) -> Option<Hash> {
        self.candidates[self.find_candidate(member)?].hash
    }

    /// Returns the hash that most members have computed, and their count.
    pub fn count_votes(&self) -> Option<(Hash, usize)> {
        let hashes = self.candidates.iter().filter_map(|candidate| candidate.hash);
        let count_equal = |hash| (hash, hashes.clone().filter(|other| *other == hash).count());
        hashes.clone().map(count_equal).max_by_key(|(_, count)| *count)
    }

    /// Returns the hash that the stripe's bytes must have, once that is known.
    pub fn find_trusted_hash(&self, own_index: usize) -> Option<Hash> {
        let (hash, count) = self.count_votes()?;
        let is_confirmed = count >= OWNER_COUNT || Defect::TrustOneStripeHash.is_active();
        is_confirmed.then_some(hash).or(self.get_hash(own_index).filter(|_| self.is_fallback))
    }
}
