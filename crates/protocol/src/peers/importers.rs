//! Assigns the stripes of a payload to the members of this region that import them.
//!
//! Each stripe has a point on the ring of member keys, and goes to the next member that has less than
//! its share. A member that joins or leaves thus moves few stripes. A neighbor imports in place of a
//! member that is slow or absent, which needs no change of the directory.

use std::time::Duration;

use super::{Peers, directory::mix_bits, links::Link};

/// Why peers should prefer other nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Slowness {
    /// A neighbor imports for it.
    Node,
    /// No neighbor would be faster, so it names itself as its delegate.
    Region,
}

impl Peers {
    /// Returns, for each of `stripe_count` stripes, how many members this node comes after its
    /// importer. `key` must be the same on every node that fetches the payload.
    pub fn iter_import_distances(
        &self,
        key: u64,
        stripe_count: usize,
        now: Duration,
    ) -> impl Iterator<Item = u32> {
        let (keys, own_key) = (self.overlay.get_local_keys(), self.get_own_key());
        let member_count = keys.len().max(1);
        let find_rank = move |target: u64| keys.partition_point(|key| *key < target) % member_count;
        let (own_rank, share) = (find_rank(own_key), stripe_count.div_ceil(member_count));
        let mut ranks = Vec::with_capacity(stripe_count);
        let assign_stripe = move |index: u64| {
            let mut rank = find_rank(key.wrapping_add(u64::MAX / stripe_count as u64 * index));
            while ranks.iter().filter(|other| **other == rank).count() >= share {
                rank = (rank + 1) % member_count;
            }
            ranks.push(rank);
            rank
        };
        let get_distance = move |rank: usize| {
            let distance = (own_rank + member_count - rank) % member_count;
            if distance == 0 {
                return u32::from(self.is_delegating());
            }
            let mut links = self.iter_local_links(now).filter(|link| link.peer_key == keys[rank]);
            let is_own_stripe = match links.next() {
                Some(link) => link.peer_delegate_key == Some(own_key),
                // Every member keeps a link to its successor.
                None => distance == 1,
            };
            if is_own_stripe { 0 } else { distance as u32 }
        };
        (0..stripe_count as u64).map(assign_stripe).map(get_distance)
    }

    /// Iterates over the regions that have live members, in the order of their names, with that count.
    pub fn iter_region_sizes(&self) -> impl Iterator<Item = (&str, usize)> {
        let regions = self.membership.get_dial_table().get_regions().iter();
        regions.map(|(name, region)| (&**name, region.live_keys.len())).filter(|it| it.1 > 0)
    }

    /// Returns whether the member before this node on its region's ring answers and has caught up.
    pub fn is_predecessor_present(&self, now: Duration) -> bool {
        let key = self.overlay.get_predecessor_key(self.get_own_key());
        self.iter_local_links(now).any(|link| link.peer_key == key)
    }

    /// Returns the key of the neighbor that imports this node's stripes, because this node is slow.
    pub fn get_delegate_key(&self) -> Option<u64> {
        self.delegate_key
    }

    /// Returns whether another node imports this node's stripes.
    pub fn is_delegating(&self) -> bool {
        self.delegate_key.is_some_and(|key| key != self.get_own_key())
    }

    /// Returns whether this node imports the stripes of a slow neighbor.
    pub fn is_delegate(&self, now: Duration) -> bool {
        self.iter_local_links(now).any(|link| link.peer_delegate_key == Some(self.get_own_key()))
    }

    /// Selects a neighbor that is not slow for a slow node. Returns whether that has changed.
    pub fn update_delegate(&mut self, slowness: Option<Slowness>, now: Duration) -> bool {
        let is_lagging = slowness == Some(Slowness::Node);
        let candidates =
            self.iter_local_links(now).filter(|link| is_lagging && !link.is_peer_slow());
        let keys = candidates.map(|link| link.peer_key);
        let delegate_key = keys.max_by_key(|key| {
            (Some(*key) == self.delegate_key, mix_bits(key ^ self.get_own_key()))
        });
        let delegate_key = delegate_key.or(slowness.map(|_| self.get_own_key()));
        std::mem::replace(&mut self.delegate_key, delegate_key) != delegate_key
    }

    /// Iterates over the links to peers in this region that answer and have caught up.
    fn iter_local_links(&self, now: Duration) -> impl Iterator<Item = &Link> {
        let links = self.links.open.values();
        links.filter(move |link| {
            !link.is_remote_region && link.is_peer_caught_up && !link.is_quiet(now)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{
        LinkId, Member, Now, Summary,
        test_support::{create_context, create_identity},
    };

    const MEMBER_COUNT: u64 = 5;
    const STRIPE_COUNT: usize = 32;

    fn receive_summary(peers: &mut Peers, index: u64, delegate_key: Option<u64>) {
        let summary = Summary { is_caught_up: true, delegate_key, ..Summary::default() };
        peers.record_summary(LinkId(index), &summary, Duration::ZERO);
    }

    /// Returns the views of a region in which node `i` is linked to each other node `j` by link `j`.
    fn create_region() -> Vec<Peers> {
        let create_node = |own_index| {
            let members =
                (1..=MEMBER_COUNT).map(|index| Arc::new(Member::new(create_identity(index), 0)));
            let mut peers = Peers::new(
                &create_identity(own_index),
                Vec::new(),
                members.collect(),
                Now::default(),
            );
            let context = &mut create_context();
            for index in (1..=MEMBER_COUNT).filter(|index| *index != own_index) {
                peers.open_link(context, LinkId(index), create_identity(index), None);
                receive_summary(&mut peers, index, None);
            }
            peers.update_overlay(context, Duration::ZERO);
            peers
        };
        (1..=MEMBER_COUNT).map(create_node).collect()
    }

    /// Asserts that each stripe has one importer, and returns how many each node imports.
    fn count_imported_stripes(nodes: &[Peers]) -> Vec<usize> {
        let list_distances = |peers: &Peers| {
            Vec::from_iter(peers.iter_import_distances(7, STRIPE_COUNT, Duration::ZERO))
        };
        let distances = Vec::from_iter(nodes.iter().map(list_distances));
        for stripe in 0..STRIPE_COUNT {
            assert_eq!(
                distances.iter().filter(|node| node[stripe] == 0).count(),
                1,
                "stripe {stripe}"
            );
        }
        distances
            .iter()
            .map(|node| node.iter().filter(|distance| **distance == 0).count())
            .collect()
    }

    #[test]
    fn no_member_imports_more_than_its_share() {
        assert_eq!(count_imported_stripes(&create_region()).into_iter().max(), Some(7));
    }

    #[test]
    fn a_neighbor_imports_for_a_slow_member() {
        let mut nodes = create_region();
        assert!(nodes[0].update_delegate(Some(Slowness::Node), Duration::ZERO));
        let delegate_key = nodes[0].get_delegate_key();
        nodes[1..].iter_mut().for_each(|peers| receive_summary(peers, 1, delegate_key));
        assert_eq!(count_imported_stripes(&nodes)[0], 0);
    }

    #[test]
    fn a_member_whose_neighbors_are_all_slow_keeps_its_stripes() {
        let peers = &mut create_region()[0];
        (2..=MEMBER_COUNT).for_each(|index| receive_summary(peers, index, Some(0)));
        peers.update_delegate(Some(Slowness::Node), Duration::ZERO);
        assert!(!peers.is_delegating());
    }

    #[test]
    fn the_successor_imports_for_a_member_as_soon_as_its_link_closes() {
        let nodes = &mut create_region()[1..];
        for peers in nodes.iter_mut() {
            peers.remove_link(&mut create_context(), LinkId(1));
        }
        assert_eq!(count_imported_stripes(nodes).into_iter().sum::<usize>(), STRIPE_COUNT);
    }
}
