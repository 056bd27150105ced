//! The order in which an owner computes the stripes of several sets.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use mergemesh_types::Hash;

use super::tuning::MAX_QUEUE_DELAY;

/// A session with unanswered queries, whose payloads the owner holds.
#[derive(Clone, Copy)]
pub struct WaitingSession {
    pub set_digest: Hash,
    /// Since its oldest unanswered request.
    pub wait_time: Duration,
    /// Whether the owner is its requester.
    pub is_own: bool,
    /// See [`SharedMerge::needs_priority`](super::SharedMerge::needs_priority).
    pub has_priority: bool,
}

/// Returns the index of the session whose next stripe is computed. `sessions` has the oldest first.
///
/// The set with the most requesters comes first, so a member that lags delays no version of the others.
/// The owner's own set wins a tie, since the cell's requests for it are on their way.
pub fn choose_session(sessions: &[WaitingSession]) -> Option<usize> {
    let mut demands = BTreeMap::<Hash, (usize, bool)>::new();
    for session in sessions {
        let (count, is_own) = demands.entry(session.set_digest).or_default();
        (*count, *is_own) = (*count + 1, *is_own || session.is_own);
    }
    (0..sessions.len()).min_by_key(|&index| {
        let WaitingSession { set_digest, wait_time, has_priority, .. } = sessions[index];
        let demand = (wait_time <= MAX_QUEUE_DELAY).then(|| Reverse(demands[&set_digest]));
        (!has_priority, demand)
    })
}
