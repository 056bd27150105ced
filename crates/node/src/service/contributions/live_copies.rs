//! Finds the other rounds to which a checkpoint with running statistics may have been pushed too.
//!
//! Those statistics are relative to each pool's base, so the payloads differ, and no record links them.

use std::collections::BTreeSet;

use mergemesh_api::PoolAddress;
use mergemesh_crdt::OrSet;
use mergemesh_protocol::Core;
use mergemesh_tensor::Layout;
use mergemesh_types::Hash;

use crate::{
    Node,
    service::{list_pool_addresses, pools::statistics::iter_statistics},
};

/// What the pushes of one checkpoint to several rounds have in common.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct RunKey {
    team: String,
    /// The model from which it was trained.
    start: Option<Hash>,
    payload_size: u64,
}

fn lacks_statistics(layout: &Layout) -> bool {
    iter_statistics(layout).next().is_none()
}

impl Node {
    /// Lists the addresses and the ids of the pool's ancestors and descendants that have another
    /// base, unless its base is known to have no running statistic.
    fn list_other_rounds(&self, pool_id: &Hash) -> Vec<(String, Hash)> {
        let state = self.read_state();
        let layout = state.pools.get(pool_id).and_then(|pool| pool.base_layout.as_ref());
        if layout.is_some_and(|it| lacks_statistics(it)) {
            return Vec::new();
        }
        let pools = state.core.get_pools();
        let (base_hash, ancestor_ids) =
            (pools.find_start(pool_id, None), pools.list_ancestor_ids(pool_id));
        let mut rounds = list_pool_addresses(&state.core);
        rounds.retain(|(_, id)| {
            pools.find_start(id, None) != base_hash
                && (ancestor_ids.contains(id) || pools.list_ancestor_ids(id).contains(pool_id))
        });
        rounds
    }

    async fn list_run_keys(&self, pool_id: Hash, contribution_ids: &[Hash]) -> BTreeSet<RunKey> {
        let list_keys = |core: &Core, set: &OrSet, id: &Hash| {
            let tag = set.get_tag(id)?;
            let start = core.get_pools().find_start(&pool_id, tag.decode_details().parent);
            let adds = tag.decode_adds().map(|(_, add)| add);
            Some(Vec::from_iter(adds.map(|it| RunKey {
                team: it.team,
                start,
                payload_size: it.payload.size,
            })))
        };
        let keys = self.map_in_batches(pool_id, contribution_ids, list_keys).await;
        keys.into_iter().flatten().collect()
    }

    /// Lists the other pools in which one of `contribution_ids` is live, or may be with other statistics.
    pub(super) async fn list_live_copies(
        &self,
        address: &PoolAddress,
        pool_id: Hash,
        contribution_ids: &[Hash],
    ) -> Vec<String> {
        let mut addresses = self.list_pools_with_payloads(&pool_id, contribution_ids);
        let mut rounds = self.list_other_rounds(&pool_id);
        rounds.retain(|(it, _)| !addresses.contains(it));
        if rounds.is_empty() {
            return addresses;
        }
        let keys = self.list_run_keys(pool_id, contribution_ids).await;
        let teams = BTreeSet::from_iter(keys.iter().map(|it| &it.team));
        let mut matches = Vec::new();
        for (round, round_id) in rounds {
            let list_live_ids = |set: &OrSet| {
                Vec::from_iter(teams.iter().flat_map(|it| set.iter_team_live_ids(it)).copied())
            };
            let ids = self.read_set(address, &round_id, list_live_ids).unwrap_or_default();
            if !self.list_run_keys(round_id, &ids).await.is_disjoint(&keys) {
                matches.push(round);
            }
        }
        // Only a match is worth a read of the base's header.
        if !matches.is_empty()
            && !self.load_base_layout(address, pool_id).await.is_ok_and(|it| lacks_statistics(&it))
        {
            addresses.append(&mut matches);
        }
        addresses.sort();
        addresses
    }
}
