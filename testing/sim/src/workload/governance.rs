//! Requests that govern a pool: policies, team-wide writes and forks.

use std::collections::BTreeSet;

use mergemesh_crdt::{Membership, Pools};
use mergemesh_protocol::{ForkRequest, TeamRequest, WriteRequest};
use mergemesh_types::{Hash, Norm, Policy, Weight};
use rand::RngExt;

use super::{ADMIN_TEAM, Push, create_requester};
use crate::world::World;

impl World {
    pub(super) fn draw_governance_request(&mut self, pool_id: Hash) {
        // Most slots are in the first pool.
        let pool_id = if self.draw_bool(0.5) { self.workload.pool_ids[0] } else { pool_id };
        match self.rng.random_range(0..10) {
            0..4 => {
                let policy = self.draw_policy();
                self.send_policy(pool_id, policy);
                // A policy that stayed would refuse much of the remaining workload.
                let delay = self.draw_duration(1.0..30.0);
                self.schedule_task(delay, move |world| {
                    world.send_policy(pool_id, Policy::default())
                });
            }
            4..8 => self.draw_team_write(pool_id),
            _ => self.draw_fork(pool_id),
        }
    }

    fn get_node_pools(&self, node: usize) -> Option<&Pools> {
        Some(self.hosts[node].process.as_ref()?.core.get_pools())
    }

    fn draw_policy(&mut self) -> Policy {
        let draw_teams = |world: &mut Self| {
            let teams = BTreeSet::from([create_requester(world.draw_team()).team]);
            world.draw_bool(0.2).then_some(teams)
        };
        Policy {
            writers: draw_teams(self),
            promoters: draw_teams(self),
            block: draw_teams(self).unwrap_or_default(),
            max_weight: self.draw_bool(0.4).then_some(Weight::ONE),
            max_live: self.draw_bool(0.4).then(|| self.rng.random_range(0..4)),
            max_norm: self.draw_bool(0.4).then(|| Norm::from_square_sum(4.0)),
            require_stage: self.draw_bool(0.15),
            freeze: self.draw_bool(0.1),
            max_rate: None,
            require: Default::default(),
        }
    }

    fn send_policy(&mut self, pool_id: Hash, policy: Policy) {
        let node = self.draw_node();
        let Some(pool) = self.get_node_pools(node).and_then(|pools| pools.get_pool(&pool_id))
        else {
            return;
        };
        let (head, team) = (pool.policy.get_head_id(), create_requester(ADMIN_TEAM).team);
        let request_id = Some(Hash::hash_bytes(&node.to_le_bytes()));
        self.send_guarded_request(WriteRequest::SetPolicy {
            pool_id,
            head,
            request_id,
            team,
            policy,
        });
    }

    /// Lists all that a random node has of a team. The entry node must leave the shared ones to their other owners.
    fn draw_team_write(&mut self, pool_id: Hash) {
        let (node, team) = (self.draw_node(), create_requester(self.draw_team()).team);
        let requester =
            create_requester(if self.draw_bool(0.5) { ADMIN_TEAM } else { self.draw_team() });
        let Some(set) = self.get_contributions(node, &pool_id) else { return };
        let tags = set
            .iter_tags(None)
            .filter(|(_, tag)| tag.decode_adds().any(|(_, add)| add.team == team));
        let contribution_ids: BTreeSet<_> = tags.map(|(id, _)| *id).collect();
        let memberships = contribution_ids.iter().flat_map(|id| set.list_memberships(id));
        let heads = memberships
            .filter(Membership::is_live)
            .map(|own| set.get_slot_head(&own.slot))
            .chain([set.get_rollback_head()])
            .collect();
        let request = TeamRequest { pool_id, team, contribution_ids, heads, requester };
        let is_retraction = self.draw_bool(0.4);
        self.send_guarded_request(match is_retraction {
            true => WriteRequest::RetractTeam(request),
            false => WriteRequest::DeactivateTeam(request),
        });
    }

    /// Forks a recent version. Later, the client may delete or purge either pool.
    fn draw_fork(&mut self, source_id: Hash) {
        self.record_served_version(source_id);
        let Some(version) = self.draw_recent_version(source_id) else { return };
        let (node, name) = (self.draw_node(), format!("fork{}", self.rng.random_range(0..2)));
        let Some(definition) = self.get_node_pools(node).and_then(|pools| {
            let source = pools.get_pool(&source_id)?.get_definition()?;
            pools.select_definition(&name, &source.recipe, source.base)
        }) else {
            return;
        };
        let (pool_id, contributions) =
            (definition.compute_pool_id(), version.contributions.iter().copied().collect());
        let is_forked = |push: &&Push| {
            push.pool_id == source_id
                && version
                    .contributions
                    .iter()
                    .any(|entry| entry.contribution_id == push.get_contribution_id())
        };
        let pushes: Vec<_> = self
            .workload
            .pushes
            .iter()
            .filter(is_forked)
            .map(|push| Push { pool_id, ..*push })
            .collect();
        self.workload.pushes.splice(0..0, pushes);
        self.send_guarded_request(WriteRequest::Fork(ForkRequest {
            source_id,
            definition,
            contributions,
            slots: version.slots,
            ancestry: Default::default(),
        }));
        if self.draw_bool(0.4) {
            let (delay, deleted_id) = (
                self.draw_duration(0.1..20.0),
                if self.rng.random() { source_id } else { pool_id },
            );
            self.schedule_task(delay, move |world| world.delete_pool(deleted_id));
        }
    }
}
