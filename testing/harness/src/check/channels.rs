//! Checks of pulls by channel.

use std::collections::BTreeSet;

use super::{Check, Checker, pins::describe_pull, registers::Register};
use crate::{
    clock::Micros,
    history::Timed,
    record::{Response, ShortHash},
    slots::GuardedAction,
    versions::{Pull, Selector},
};

fn get_pulled_digest(pull: &Pull) -> Option<ShortHash> {
    Some(pull.result.as_ref().ok()?.download.set_digest.into())
}

impl Checker<'_> {
    pub(super) fn check_channels(&self) {
        let names = self.history.guarded_writes.iter().filter_map(|write| match &write.action {
            GuardedAction::Promote { channel, .. } => Some(channel),
            _ => None,
        });
        for name in names.collect::<BTreeSet<_>>() {
            let register = self.build_register(|action| match action {
                GuardedAction::Promote { channel, version, .. } if channel == name => {
                    Some(Some(version.set_digest.into()))
                }
                _ => None,
            });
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
