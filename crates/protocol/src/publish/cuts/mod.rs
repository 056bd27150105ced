//! Lets the members of a cell agree on a pool's next set, so that owners compute few sets.
//!
//! Each member that shares its merges is a [`Follower`]: it reports its ready and pending writes to one
//! member, whose [`Proposer`] answers with **cuts**. A cut only selects among a member's own ready
//! groups of writes, so no cut, and no lost or late message, can make a version invalid.

mod follower;
mod proposer;
#[cfg(test)]
mod tests;

use std::{cmp::Reverse, collections::BTreeMap, iter::repeat, sync::Arc, time::Duration};

use mergemesh_types::Hash;

pub(super) use self::follower::{Follower, MemberState};
use self::proposer::Proposer;
use super::tuning::PROPOSER_CANDIDATE_COUNT;
use crate::{
    Cell, CutMessage, Effect, Identity,
    context::Context,
    peers::{Peers, mix_bits},
    wire::hash_address,
};

/// This node's cells. Selecting one visits every member, so they are kept until those change.
#[derive(Default)]
pub(super) struct CellCache {
    view_number: u64,
    /// By [`Cell::get_min_size`].
    cells: BTreeMap<usize, Cell>,
}

pub(super) struct CellView<'a> {
    pub peers: &'a Peers,
    pub cache: &'a mut CellCache,
}

impl CellView<'_> {
    fn get_members(&mut self, model_size: u64) -> &[Identity] {
        let membership = self.peers.get_membership();
        let view_number = membership.get_view_number();
        if std::mem::replace(&mut self.cache.view_number, view_number) != view_number {
            self.cache.cells.clear();
        }
        let cell = self.cache.cells.entry(Cell::get_min_size(model_size)).or_insert_with(|| {
            Cell::new(self.peers.get_identity(), membership.iter_cell_candidates(), model_size)
        });
        cell.get_members()
    }
}

/// Returns the addresses of the pool's proposer and its substitutes. Members of the cell's largest
/// region come first, since most reports then cross no border.
pub(super) fn rank_proposers(members: &[Identity], pool_id: &Hash) -> Vec<Arc<str>> {
    let pool_key = u64::from_le_bytes(pool_id.0.as_chunks().0[0]);
    // The members are sorted by region.
    let regions = members.chunk_by(|first, second| first.region == second.region);
    let mut ranking = Vec::from_iter(regions.flat_map(|it| it.iter().zip(repeat(it.len()))));
    ranking.sort_by_cached_key(|(member, region_size)| {
        (Reverse(*region_size), mix_bits(hash_address(&member.address) ^ pool_key))
    });
    ranking.iter().take(PROPOSER_CANDIDATE_COUNT).map(|(it, _)| it.address.clone()).collect()
}

/// Both roles of this node in one pool.
#[derive(Default)]
pub(super) struct Cuts {
    pub follower: Follower,
    proposer: Proposer,
}

impl Cuts {
    /// Returns whether a timeout is running.
    pub fn is_busy(&self) -> bool {
        self.follower.is_reporting() || self.proposer.has_reports()
    }

    /// Returns the answer to `message`.
    pub fn handle_message(
        &mut self,
        now: Duration,
        sender: &Arc<str>,
        message: CutMessage,
    ) -> Option<CutMessage> {
        match message {
            CutMessage::Report(report) => {
                self.proposer.handle_report(now, sender, report).map(CutMessage::Cut)
            }
            CutMessage::Cut(keys) => {
                self.follower.handle_cut(now, sender, &keys);
                None
            }
        }
    }

    /// Sends the report and the cut that are due.
    pub fn send_messages(
        &mut self,
        context: &mut Context,
        pool_id: Hash,
        cell: &mut CellView,
        state: MemberState<impl FnOnce() -> bool>,
    ) {
        let (now, own_address) = (context.now, &cell.peers.get_identity().address);
        let mut send_message = |cuts: &mut Self, address: Arc<str>, message| {
            if address != *own_address {
                context.emit_effect(Effect::SendCutMessage { address, pool_id, message });
            } else if let Some(answer) = cuts.handle_message(now, own_address, message) {
                cuts.handle_message(now, own_address, answer);
            }
        };
        if let Some(report) = self.follower.poll_report(now, state) {
            let ranking = rank_proposers(cell.get_members(self.follower.model_size), &pool_id);
            for address in self.follower.select_recipients(now, ranking) {
                send_message(self, address, CutMessage::Report(report.clone()));
            }
        }
        if self.proposer.is_poll_due(now)
            && let members = cell.get_members(self.proposer.get_model_size())
            && let Some(keys) = self.proposer.poll_cut(now, members.len())
        {
            for member in members {
                send_message(self, member.address.clone(), CutMessage::Cut(keys.clone()));
            }
        }
    }
}
