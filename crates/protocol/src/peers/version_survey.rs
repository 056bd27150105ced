//! Keeps an upgraded node unready while most of its peers speak only an outdated wire version.
//!
//! The two groups cannot link, so they are like the sides of a partition, and the larger one should
//! serve. The links are no fair sample, since the overlay routes around outdated members. Instead,
//! the directory counts the current members, and this node dials the outdated ones to count those
//! that still run. It dials only while they could be the majority.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::seq::SliceRandom;

use super::{
    membership::Membership,
    tuning::{MIN_REDIAL_DELAY, SURVEY_INTERVAL},
};
use crate::{NotReady, REPLICA_COUNT, context::Context};

#[derive(Default)]
pub(super) struct VersionSurvey {
    results: BTreeMap<Arc<str>, DialResult>,
    next_round: Duration,
}

#[derive(Clone, Copy)]
struct DialResult {
    /// Whether the peer answered, with an outdated version.
    is_outdated: bool,
    time: Duration,
    /// A later incarnation is another process, which may have been upgraded.
    incarnation: Option<u64>,
}

impl VersionSurvey {
    pub fn forget_peer(&mut self, address: &str) {
        self.results.remove(address);
    }

    fn count_outdated_peers(&self) -> usize {
        self.results.values().filter(|result| result.is_outdated).count()
    }
    /// Records that `address` answered with an outdated version, or else did not answer.
    pub fn record_result(
        &mut self,
        context: &Context,
        membership: &Membership,
        address: &Arc<str>,
        is_outdated: bool,
    ) {
        if is_outdated || membership.is_address_outdated(address) {
            let incarnation = membership.get_incarnation(address);
            let result = DialResult { is_outdated, time: context.now, incarnation };
            self.results.insert(address.clone(), result);
        } else {
            self.forget_peer(address);
        }
    }

    fn count_current_peers(&self, membership: &Membership) -> usize {
        let regions = membership.directory.get_regions().values();
        regions.map(|region| region.live_keys.len()).sum::<usize>() - 1
    }

    /// Iterates over the members that were outdated at their last start, and have not been dialed.
    fn iter_unsurveyed_members<'a>(
        &self,
        membership: &'a Membership,
    ) -> impl Iterator<Item = &'a Arc<str>> {
        let addresses = membership.iter_outdated_addresses();
        addresses.filter(|address| !self.results.contains_key(*address))
    }

    /// Returns whether the outdated peers are the majority, or may be until more have been dialed.
    pub fn may_be_outnumbered(&self, membership: &Membership) -> bool {
        let unsurveyed_count = self.iter_unsurveyed_members(membership).count();
        self.count_outdated_peers() + unsurveyed_count > self.count_current_peers(membership)
    }

    pub fn check_peer_versions(
        &self,
        membership: &Membership,
        is_caught_up: bool,
    ) -> Result<(), NotReady> {
        let outdated_count = self.count_outdated_peers();
        let current_count = self.count_current_peers(membership);
        // An upgrade script stops the next node at this error, so a starting node must be sure of it.
        let max_current_count = match is_caught_up {
            true => current_count,
            false => current_count + self.iter_unsurveyed_members(membership).count(),
        };
        // In a fleet of 3, the catch-up needs the last node, although it is no majority.
        let lacks_quorum = !is_caught_up && max_current_count < REPLICA_COUNT - 1;
        if outdated_count > max_current_count || outdated_count > 0 && lacks_quorum {
            return Err(NotReady::PeersOutdated { outdated_count, current_count });
        }
        Ok(())
    }

    /// Returns the counts of both groups, if any peer is outdated.
    pub fn describe_outdated_peers(&self, membership: &Membership) -> Option<NotReady> {
        let outdated_count = self.count_outdated_peers();
        let current_count = self.count_current_peers(membership);
        (outdated_count > 0).then_some(NotReady::PeersOutdated { outdated_count, current_count })
    }

    /// Returns the members to dial now, most urgent first.
    pub fn start_round(
        &mut self,
        context: &mut Context,
        membership: &Membership,
        is_caught_up: bool,
    ) -> Vec<Arc<str>> {
        if context.now < self.next_round {
            return Vec::new();
        }
        self.next_round = context.now + SURVEY_INTERVAL;
        self.results
            .retain(|address, result| membership.get_incarnation(address) == result.incarnation);
        // After the catch-up, members that have stopped for good must not be dialed forever.
        let mut addresses = Vec::new();
        if !is_caught_up && self.may_be_outnumbered(membership) {
            addresses.extend(self.iter_unsurveyed_members(membership).cloned());
            addresses.shuffle(&mut context.rng);
        } else if self.check_peer_versions(membership, is_caught_up).is_ok() {
            return Vec::new();
        }
        let mut expired = Vec::from_iter(self.results.iter().filter(|(_, result)| {
            context.now >= result.time + MIN_REDIAL_DELAY && (result.is_outdated || !is_caught_up)
        }));
        expired.sort_by_key(|(_, result)| result.time);
        addresses.extend(expired.into_iter().map(|(address, _)| address.clone()));
        addresses
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        MIN_PROTOCOL_VERSION, Member, Now,
        test_support::{create_context, create_identity},
    };

    #[test]
    fn a_starting_node_reports_outdated_peers_only_once_they_are_a_certain_majority() {
        let members = (0..4).map(|index| {
            let wire_version = MIN_PROTOCOL_VERSION - 1;
            Arc::new(Member { wire_version, ..Member::new(create_identity(index), 0) })
        });
        let membership = Membership::new(&create_identity(0), members.collect(), Now::default());
        let mut survey = VersionSurvey::default();
        let results = [1, 2].map(|index| {
            let address = create_identity(index).address;
            survey.record_result(&create_context(), &membership, &address, true);
            survey.check_peer_versions(&membership, false)
        });
        let error = NotReady::PeersOutdated { outdated_count: 2, current_count: 0 };
        assert_eq!(results, [Ok(()), Err(error)]);
    }
}
