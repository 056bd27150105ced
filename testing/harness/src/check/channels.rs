//! Checks of pulls by channel.

use std::collections::BTreeSet;

use super::{
    Check, Checker,
    pins::{SPREAD_MARGIN, describe_pull},
    registers::Register,
};
use crate::{
    clock::Micros,
    history::Timed,
    record::{Response, ShortHash},
    slots::{GuardedAction, GuardedWrite},
    versions::{Pull, Selector},
};

/// A channel pins its current version and the two previous ones.
const PINNED_VERSION_COUNT: usize = 3;

fn get_pulled_digest(pull: &Pull) -> Option<ShortHash> {
    Some(pull.result.as_ref().ok()?.download.set_digest.into())
}

impl Checker<'_> {
    fn build_channel_registers(&self) -> Vec<(&String, Register<'_>)> {
        let names = self.history.guarded_writes.iter().filter_map(|write| match &write.action {
            GuardedAction::Promote { channel, .. } => Some(channel),
            _ => None,
        });
        let build_register = |name| {
            let register = self.build_register(|action| match action {
                GuardedAction::Promote { channel, version, .. } if channel == name => {
                    Some(Some(version.set_digest.into()))
                }
                _ => None,
            });
            (name, register)
        };
        names.collect::<BTreeSet<_>>().into_iter().map(build_register).collect()
    }

    pub(super) fn check_channels(&self) {
        for (name, register) in self.build_channel_registers() {
            let (selector, mut final_digests) = (Selector::Channel(name.clone()), BTreeSet::new());
            let winners = self.list_possible_winners(&register);
            for node in 0..self.history.nodes.len() {
                let pulls: Vec<_> = (self.history.pulls.iter())
                    .filter(|pull| pull.node == node && pull.selector == selector)
                    .collect();
                self.check_channel_pulls(&register, &pulls);
                if !self.faults.is_survivor(node) {
                    continue;
                }
                let is_final = |pull: &&&Timed<Pull>| pull.time >= self.history.get_quiet_start();
                let digest = pulls.last().filter(is_final).and_then(|pull| get_pulled_digest(pull));
                let is_kept = match digest {
                    None => self.may_be_unwritten(&register),
                    _ => winners.iter().any(|&index| register.writes[index].value == digest),
                };
                self.require(Check::NoLostWrite, is_kept, || {
                    format!("node {node} ends with {digest:?} in {name}, which is not its last promotion")
                });
                final_digests.insert(digest);
            }
            self.require(Check::Convergence, final_digests.len() <= 1, || {
                format!("the nodes end with {final_digests:?} in {name}")
            });
        }
    }

    /// Returns true if a promotion of `set_digest` may have pinned it by `time`.
    pub(super) fn may_be_promoted(&self, set_digest: ShortHash, time: Micros) -> bool {
        self.history.guarded_writes.iter().any(|write| {
            write.time <= time + self.tolerance
                && write.response.may_take_effect()
                && matches!(&write.action, GuardedAction::Promote { version, .. } if set_digest == version.set_digest.into())
        })
    }

    /// Returns true if a channel may still pin `set_digest` on the node of `pull`.
    pub(super) fn may_be_in_channel(&self, set_digest: ShortHash, pull: &Timed<Pull>) -> bool {
        let end = pull.time + pull.duration + self.tolerance;
        self.build_channel_registers().iter().any(|(name, register)| {
            let count = register
                .writes
                .partition_point(|write| write.get_first().get_command_start() <= end);
            (0..count).any(|index| {
                register.writes[index].value == Some(set_digest)
                    && !self.is_released(name, register, index, count, pull)
            })
        })
    }

    /// Returns true if the node of `pull` must know of three other versions to which the channel has
    /// moved since write `index`, and has served one of them. Only the first `count` writes matter.
    fn is_released(
        &self,
        name: &str,
        register: &Register,
        index: usize,
        count: usize,
        pull: &Timed<Pull>,
    ) -> bool {
        let (writes, end) = (&register.writes, pull.time + pull.duration);
        // A promotion that loses against a concurrent one moves nothing.
        let is_uncontested = |later: usize| {
            (0..count).all(|other| {
                other == later || register.precedes(other.min(later), other.max(later))
            })
        };
        // The entry node must have known the write, which may have lost, in order to unpin it.
        let is_known_move = |attempt: &&Timed<GuardedWrite>| {
            matches!(attempt.response, Response::Acknowledged { is_duplicate: false, .. })
                && self
                    .must_observe(&writes[index], (attempt.node, attempt.time, attempt.get_end()))
                && self.can_reach_replica(
                    (&attempt.response, attempt.get_end() + SPREAD_MARGIN),
                    (pull.node, pull.time, end),
                )
        };
        let moves = (index + 1..count).filter(|&later| {
            writes[later].value != writes[index].value
                && is_uncontested(later)
                && writes[later].attempts.iter().any(is_known_move)
        });
        let later_digests: BTreeSet<_> = moves.map(|later| writes[later].value).collect();
        // A node serves the old version until it holds a newer one.
        let has_moved = |other: &Timed<Pull>| {
            let digest = get_pulled_digest(other);
            other.node == pull.node
                && matches!(&other.selector, Selector::Channel(channel) if channel == name)
                && other.time + other.duration <= pull.time
                && later_digests.contains(&digest)
                && writes[..index].iter().all(|earlier| earlier.value != digest)
                && !self.faults.has_lost_disk(pull.node, other.time, end)
                && !self.faults.has_disk_errors(pull.node, other.time, end)
        };
        later_digests.len() >= PINNED_VERSION_COUNT && self.history.pulls.iter().any(has_moved)
    }

    /// `pulls` are those of one channel from one node.
    fn check_channel_pulls(&self, register: &Register, pulls: &[&Timed<Pull>]) {
        // Each successful pull, with the promotions that explain it.
        let mut served: Vec<(&Timed<Pull>, Vec<usize>)> = Vec::new();
        for &pull in pulls {
            let (node, end, describe) =
                (pull.node, pull.time + pull.duration, || describe_pull(pull));
            let previous =
                served.iter().rfind(|(other, _)| other.time + other.duration <= pull.time);
            let previous = previous.filter(|(other, _)| {
                !self.faults.has_lost_disk(node, other.time, end)
                    && !self.faults.has_disk_errors(node, other.time, end)
            });
            if let Err(Response::Error { code, .. }) = &pull.result {
                let is_allowed = match code.as_str() {
                    "overloaded" => true,
                    "catching_up" => previous.is_none_or(|(other, _)| {
                        self.faults.is_down(node, other.time, end)
                            || self.faults.get_degradations(node, other.time, end).next().is_some()
                    }),
                    "version_not_found" | "pool_not_found" => {
                        let must_know = |write| self.must_observe(write, (node, pull.time, end));
                        previous.is_none() && !register.writes.iter().any(must_know)
                    }
                    _ => false,
                };
                self.require(Check::ChannelResolves, is_allowed, describe);
            }
            let Some(digest) = get_pulled_digest(pull) else { continue };
            let explains = |&index: &usize| {
                let write = &register.writes[index];
                write.value == Some(digest) && write.get_first().time <= end + self.tolerance
            };
            let mut candidates: Vec<_> = (0..register.writes.len()).filter(explains).collect();
            self.require(Check::ChannelResolves, !candidates.is_empty(), describe);
            if !candidates.is_empty() {
                let current = previous.map(|(_, writes)| writes.as_slice());
                candidates.retain(|&index| register.may_follow(index, current));
                self.require(Check::WriteOrder, !candidates.is_empty(), describe);
            }
            if !candidates.is_empty() {
                served.push((pull, candidates));
            }
        }
    }
}
