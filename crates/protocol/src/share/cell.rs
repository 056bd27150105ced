//! Which nodes divide a merge, and which of them own each stripe.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use mergemesh_types::{CHUNK_SIZE, count_chunks};

use super::tuning::{
    LARGE_CELL_SIZE, MAX_OWNED_SIZE, MAX_STRIPE_CHUNK_COUNT, MIN_CELL_SIZE, MIN_STRIPE_COUNT,
    OWNER_COUNT, STRAGGLER_DIVISOR,
};
use crate::{Identity, peers::mix_bits, wire::hash_address};

/// Divides a model file into stripes of consecutive chunks.
#[derive(Clone, Copy, Debug)]
pub struct StripeLayout {
    model_size: u64,
    stripe_chunk_count: u32,
}

impl StripeLayout {
    pub fn new(model_size: u64) -> Self {
        let chunk_count = count_chunks(model_size).div_ceil(MIN_STRIPE_COUNT);
        Self { model_size, stripe_chunk_count: chunk_count.clamp(1, MAX_STRIPE_CHUNK_COUNT) }
    }

    pub fn count_stripes(self) -> u32 {
        count_chunks(self.model_size).div_ceil(self.stripe_chunk_count)
    }

    /// Returns the stripe's chunk indexes. `stripe_index` is below [`Self::count_stripes`].
    pub fn get_chunks(self, stripe_index: u32) -> Range<u32> {
        let start = stripe_index * self.stripe_chunk_count;
        start..count_chunks(self.model_size).min(start + self.stripe_chunk_count)
    }

    /// Returns the stripe's size in bytes.
    pub fn get_size(self, stripe_index: u32) -> u64 {
        let get_offset = |index: u32| self.model_size.min(u64::from(index) * CHUNK_SIZE as u64);
        let chunks = self.get_chunks(stripe_index);
        get_offset(chunks.end) - get_offset(chunks.start)
    }
}

/// Returns for how many of its last members a cell does not wait: 2 of 16, and at least 1 in every cell
/// that is large enough to share its merges.
pub(crate) fn count_max_stragglers(member_count: usize) -> usize {
    (member_count / STRAGGLER_DIVISOR).max((member_count > 2 * OWNER_COUNT).into())
}

/// The nodes that divide a merge with this one. They have distinct node ids.
#[derive(Clone, Debug)]
pub struct Cell {
    members: Vec<Identity>,
    own_index: usize,
}

impl Cell {
    /// Returns the size of the smallest cell into which a region is divided for a model of `model_size` bytes.
    pub(crate) fn get_min_size(model_size: u64) -> usize {
        let member_count = OWNER_COUNT as u64 * model_size / MAX_OWNED_SIZE;
        member_count.clamp(MIN_CELL_SIZE as u64, LARGE_CELL_SIZE as u64) as usize
    }

    /// Returns the cell of `own` among the `live` members. A region of [`MIN_CELL_SIZE`] members has
    /// cells of its own, and smaller regions are combined.
    pub fn new<'a>(
        own: &'a Identity,
        live: impl Iterator<Item = &'a Identity>,
        model_size: u64,
    ) -> Self {
        let mut regions = BTreeMap::<&str, Vec<&Identity>>::new();
        for member in live.filter(|member| member.address != own.address).chain([own]) {
            regions.entry(&member.region).or_default().push(member);
        }
        let mut regions: Vec<_> = regions.into_values().collect();
        regions.sort_by_key(Vec::len);
        let (mut groups, mut combined) = (Vec::new(), Vec::new());
        for region in regions {
            let is_combined_small = (1..MIN_CELL_SIZE).contains(&combined.len());
            if region.len() < MIN_CELL_SIZE || is_combined_small {
                combined.extend(region);
            } else {
                groups.push(region);
            }
        }
        let mut group = groups.into_iter().find(|group| group.contains(&own)).unwrap_or(combined);
        group.sort_by_cached_key(|member| (&member.region, hash_address(&member.address)));

        // With a power of two, few changes of the membership change the count of cells.
        let cell_count = 1 << (group.len() / Self::get_min_size(model_size)).max(1).ilog2();
        let get_cell_index = |rank: usize| rank * cell_count / group.len();
        let own_rank = group.iter().position(|member| *member == own).expect("it was added");
        // An old address of a node, or a clone of its directory, must not give it a second vote.
        let mut node_ids = BTreeSet::from([own.node_id]);
        let members: Vec<Identity> = (group.iter().enumerate())
            .filter(|(rank, _)| get_cell_index(*rank) == get_cell_index(own_rank))
            .filter(|(rank, member)| *rank == own_rank || node_ids.insert(member.node_id))
            .map(|(_, member)| (*member).clone())
            .collect();
        let own_index = members.iter().position(|member| member == own).expect("it was kept");
        Self { members, own_index }
    }

    /// They are sorted by region.
    pub fn get_members(&self) -> &[Identity] {
        &self.members
    }

    pub fn get_own_index(&self) -> usize {
        self.own_index
    }

    /// Returns the stripes that this node computes while every member answers.
    pub fn list_own_stripes(&self, stripe_count: u32) -> Vec<u32> {
        let is_owner = |ranking: &[usize]| {
            ranking.iter().take(OWNER_COUNT).any(|&member| member == self.own_index)
        };
        let rankings = (0..).zip(self.rank_members(stripe_count));
        rankings.filter(|(_, ranking)| is_owner(ranking)).map(|(index, _)| index).collect()
    }

    /// Returns, for each stripe, the indexes of all members in the order in which they are asked.
    ///
    /// It is rendezvous hashing with a limit on each member's stripes, so shares are even and a
    /// change of the members moves few stripes. A moved stripe's sums must be rebuilt.
    /// The first owner sends the patch.
    pub(super) fn rank_members(&self, stripe_count: u32) -> Vec<Vec<usize>> {
        let (stripe_count, member_count) = (stripe_count as usize, self.members.len());
        let mut pairs = Vec::with_capacity(stripe_count * member_count);
        for (member, identity) in self.members.iter().enumerate() {
            let key = hash_address(&identity.address);
            let score = |stripe: usize| Reverse(mix_bits(key ^ mix_bits(stripe as u64)));
            pairs.extend((0..stripe_count).map(|stripe| (score(stripe), stripe, member)));
        }
        pairs.sort_unstable();
        let max_load = (OWNER_COUNT * stripe_count).div_ceil(member_count);
        let (mut rankings, mut loads) = (vec![Vec::new(); stripe_count], vec![0; member_count]);
        for &(_, stripe, member) in &pairs {
            if rankings[stripe].len() < OWNER_COUNT && loads[member] < max_load {
                rankings[stripe].push(member);
                loads[member] += 1;
            }
        }
        // If only its first owner has room, a stripe gets the other one by an exchange.
        for stripe in 0..stripe_count {
            let [member] = rankings[stripe][..] else { continue };
            let has_others =
                |it: &&mut Vec<usize>| it.len() == OWNER_COUNT && !it.contains(&member);
            let other = rankings.iter_mut().find(has_others).filter(|_| loads[member] < max_load);
            let replaced = other.map(|other| std::mem::replace(&mut other[1], member));
            loads[member] += usize::from(replaced.is_some());
            rankings[stripe].extend(replaced);
        }
        for (_, stripe, member) in pairs {
            // Each pair occurs once, so only an owner can be there already.
            if !rankings[stripe].iter().take(OWNER_COUNT).any(|&owner| owner == member) {
                rankings[stripe].push(member);
            }
        }
        if member_count > OWNER_COUNT {
            balance_senders(&mut rankings, member_count);
            spread_replacements(&mut rankings, member_count);
        }
        rankings
    }
}

/// Orders the two owners of each stripe so that every member is the first of half of its stripes.
///
/// Stripes are the edges of a graph of members. A walk leaves a member as often as it enters it, except
/// at its ends, and those that start at an odd count of edges end at one.
fn balance_senders(rankings: &mut [Vec<usize>], member_count: usize) {
    let mut edges = vec![BTreeSet::new(); member_count];
    for (stripe, ranking) in rankings.iter().enumerate() {
        ranking[..OWNER_COUNT].iter().for_each(|&owner| _ = edges[owner].insert(stripe));
    }
    let find_start = |edges: &[BTreeSet<usize>]| {
        let odd = edges.iter().position(|stripes| stripes.len() % 2 == 1);
        odd.or_else(|| edges.iter().position(|stripes| !stripes.is_empty()))
    };
    while let Some(mut member) = find_start(&edges) {
        while let Some(stripe) = edges[member].pop_first() {
            if rankings[stripe][0] != member {
                rankings[stripe].swap(0, 1);
            }
            member = rankings[stripe][1];
            edges[member].remove(&stripe);
        }
    }
}

/// Chooses each stripe's third member so that different members replace an owner in its stripes.
fn spread_replacements(rankings: &mut [Vec<usize>], member_count: usize) {
    let mut counts = vec![vec![0; member_count]; member_count];
    for ranking in rankings {
        let (owners, others) = ranking.split_at_mut(OWNER_COUNT);
        let get_load = |member: usize| owners.iter().map(|&it| counts[it][member]).max();
        let index = (0..others.len()).min_by_key(|&index| get_load(others[index]));
        others[..=index.expect("the cell has a third member")].rotate_right(1);
        owners.iter().for_each(|&owner| counts[owner][others[0]] += 1);
    }
}
