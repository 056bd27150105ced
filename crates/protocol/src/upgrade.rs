//! Keeps an upgraded node unready while most of its peers speak only an outdated wire version.
//!
//! The two groups cannot link, so they are like the sides of a partition, and the larger one should
//! serve. The links are no fair sample, since the overlay routes around outdated members. Instead,
//! the directory counts the current members, and this node dials the outdated ones to count those
//! that still run. It dials only while they could be the majority.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::seq::SliceRandom;

use crate::{Core, NotReady, write::REPLICA_COUNT};

/// 16 dials a second confirm a majority among 600 members in under 20 s, and cost each outdated
/// node less than 16 rejected links a second.
const SURVEY_INTERVAL: Duration = Duration::from_millis(250);
const DIALS_PER_INTERVAL: usize = 4;
/// A member is dialed again after this time, since it may have stopped.
const MIN_REDIAL_DELAY: Duration = Duration::from_secs(2);
/// Silent members must leave half of the outbound links to the overlay.
const MAX_PENDING_DIALS: usize = 16;

#[derive(Default)]
pub(crate) struct VersionSurvey {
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
}

impl Core {
    /// Records that `address` answered with an outdated version, or else did not answer.
    pub(crate) fn record_survey_result(&mut self, address: &Arc<str>, is_outdated: bool) {
        if is_outdated || self.membership.is_address_outdated(address) {
            let incarnation = self.membership.get_incarnation(address);
            let result = DialResult { is_outdated, time: self.now, incarnation };
            self.version_survey.results.insert(address.clone(), result);
        } else {
            self.version_survey.forget_peer(address);
        }
    }

    fn count_current_peers(&self) -> usize {
        let regions = self.membership.directory.get_regions().values();
        regions.map(|region| region.live_keys.len()).sum::<usize>() - 1
    }

    /// Iterates over the members that were outdated at their last start, and have not been dialed.
    fn iter_unsurveyed_members(&self) -> impl Iterator<Item = &Arc<str>> {
        let addresses = self.membership.iter_outdated_addresses();
        addresses.filter(|address| !self.version_survey.results.contains_key(*address))
    }

    /// Returns whether the outdated peers are the majority, or may be until more have been dialed.
    pub(crate) fn may_be_outnumbered(&self) -> bool {
        let unsurveyed_count = self.iter_unsurveyed_members().count();
        self.version_survey.count_outdated_peers() + unsurveyed_count > self.count_current_peers()
    }

    pub(crate) fn check_peer_versions(&self) -> Result<(), NotReady> {
        let outdated_count = self.version_survey.count_outdated_peers();
        let current_count = self.count_current_peers();
        // In a fleet of 3, the catch-up needs the last node, although it is no majority.
        let lacks_quorum = !self.is_caught_up() && current_count < REPLICA_COUNT - 1;
        if outdated_count > current_count || outdated_count > 0 && lacks_quorum {
            return Err(NotReady::PeersOutdated { outdated_count, current_count });
        }
        Ok(())
    }

    pub(crate) fn tick_version_survey(&mut self) {
        if self.now < self.version_survey.next_round {
            return;
        }
        self.version_survey.next_round = self.now + SURVEY_INTERVAL;
        let membership = &self.membership;
        (self.version_survey.results)
            .retain(|address, result| membership.get_incarnation(address) == result.incarnation);
        // After the catch-up, members that have stopped for good must not be dialed forever.
        let is_caught_up = self.is_caught_up();
        let mut addresses = Vec::new();
        if !is_caught_up && self.may_be_outnumbered() {
            addresses.extend(self.iter_unsurveyed_members().cloned());
            addresses.shuffle(&mut self.rng);
        } else if self.check_peer_versions().is_ok() {
            return;
        }
        let mut expired =
            Vec::from_iter(self.version_survey.results.iter().filter(|(_, result)| {
                self.now >= result.time + MIN_REDIAL_DELAY && (result.is_outdated || !is_caught_up)
            }));
        expired.sort_by_key(|(_, result)| result.time);
        addresses.extend(expired.into_iter().map(|(address, _)| address.clone()));
        let dial_limit = MAX_PENDING_DIALS.min(self.overlay.count_dials() + DIALS_PER_INTERVAL);
        for address in addresses {
            if self.overlay.count_dials() < dial_limit {
                self.dial_address(&address);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_types::Hash;

    use super::*;
    use crate::{Config, Effect, Event, Identity, LinkId, Member, Now, RestoredState};

    fn create_identity(index: usize) -> Identity {
        let address: Arc<str> = index.to_string().into();
        Identity { node_id: Hash::hash_bytes(address.as_bytes()), address, region: "r".into() }
    }

    /// Runs node 0 for `duration`. After it come `current_count` upgraded members, which close each
    /// link, then `running_count` outdated ones, and then outdated ones that have stopped.
    /// Returns it with the number of dials to outdated members.
    fn run_node(current_count: usize, running_count: usize, duration: Duration) -> (Core, usize) {
        const MEMBER_COUNT: usize = 600;
        let create_member = |index| {
            let wire_version = if index <= current_count { 2 } else { 1 };
            Arc::new(Member { wire_version, ..Member::new(create_identity(index), 1) })
        };
        let members = (0..MEMBER_COUNT).map(create_member).collect();
        let (identity, scrub_interval) = (create_identity(0), Duration::MAX);
        let (seeds, retention) = Default::default();
        let config = Config { identity, seeds, random_seed: 0, scrub_interval, retention };
        let mut now = Now::default();
        let mut core = Core::new(config, RestoredState { members, ..Default::default() }, now);
        let mut dial_count = 0;
        while now.elapsed < duration {
            while let Some(effect) = core.poll_effect() {
                let Effect::Dial { address } = effect else { continue };
                let index: usize = address.parse().unwrap();
                if index > current_count {
                    dial_count += 1;
                    core.handle_event(now, Event::DialFailed { address: address.clone() });
                    if index <= current_count + running_count {
                        core.handle_event(now, Event::PeerOutdated { address });
                    }
                } else {
                    let (link, peer) = (LinkId(1), create_identity(index));
                    let opened = Event::LinkOpened { link, peer, dialed_address: Some(address) };
                    core.handle_events(now, [opened, Event::LinkClosed { link }]);
                }
            }
            now.elapsed = core.poll_timeout();
            core.handle_event(now, Event::Timeout);
        }
        (core, dial_count)
    }

    #[test]
    fn waits_while_one_more_peer_is_outdated_than_current() {
        assert!(run_node(299, 300, Duration::ZERO).0.may_be_outnumbered());
        let (core, dial_count) = run_node(299, 300, Duration::from_secs(30));
        let expected = NotReady::PeersOutdated { outdated_count: 300, current_count: 299 };
        assert_eq!(core.check_readiness(), Err(expected));
        assert!(core.may_be_outnumbered() && dial_count <= 17 * 30, "{dial_count}");
    }

    #[test]
    fn does_not_wait_once_the_directory_shows_a_majority() {
        assert!(!run_node(300, 299, Duration::ZERO).0.may_be_outnumbered());
        let (core, dial_count) = run_node(300, 299, Duration::from_secs(10));
        assert_eq!(core.check_readiness(), Err(NotReady::CatchingUp));
        assert!(dial_count < 10, "{dial_count}");
    }

    #[test]
    fn does_not_count_outdated_members_that_have_stopped() {
        let (core, _) = run_node(100, 100, Duration::from_secs(40));
        assert!(!core.may_be_outnumbered());
        assert!(run_node(100, 101, Duration::from_secs(40)).0.may_be_outnumbered());
    }
}
