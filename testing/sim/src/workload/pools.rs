//! Requests that create, delete, restore and purge pools.

use std::collections::BTreeSet;

use mergemesh_crdt::PoolDefinition;
use mergemesh_protocol::WriteRequest;
use mergemesh_types::Hash;
use rand::RngExt;

use crate::world::World;

/// Ends the recipes that only a newer release can merge.
const NEWER_RECIPE_SUFFIX: &[u8] = b"newer release";

pub(crate) fn is_recipe_supported(definition: &PoolDefinition) -> bool {
    !definition.recipe.ends_with(NEWER_RECIPE_SUFFIX)
}

impl World {
    /// Creates a pool, or several at once whose names and recipes may collide.
    pub(super) fn create_pools(&mut self) {
        for _ in 0..self.rng.random_range(1..=2) {
            let name = format!("pool{}", self.rng.random_range(0..3));
            let base = self.workload.bases[self.rng.random_range(0..2)];
            let mut recipe = base.hash.0.to_vec();
            if self.draw_bool(0.05) {
                recipe.extend(NEWER_RECIPE_SUFFIX);
            }
            let definition = PoolDefinition { name, recipe, base, generation: 0 };
            // A client may use a pool whose creation had an unknown outcome.
            if self.draw_bool(0.1) {
                self.workload.add_pool(definition.compute_pool_id());
            }
            self.send_creation(definition);
        }
    }

    /// Reads the count of deletions from a random node. Some HTTP clients send none.
    fn send_creation(&mut self, PoolDefinition { name, recipe, base, .. }: PoolDefinition) {
        let (node, is_guarded) = (self.draw_node(), self.draw_bool(0.7));
        let ledger = &self.hosts[node].disk.log.ledger;
        let deletion_count = is_guarded.then(|| ledger.count_deletions(&name));
        self.send_with_duplicates(WriteRequest::CreatePool {
            name,
            recipe,
            base,
            deletion_count,
            base_versions: Vec::new(),
        });
    }

    /// Deletes the pool at the revision that a random node reports. Later, the client may restore
    /// it, purge it, or create a pool of that name, while duplicates of the deletion still arrive.
    pub(super) fn delete_pool(&mut self, pool_id: Hash) {
        let node = self.draw_node();
        let ledger = &self.hosts[node].disk.log.ledger;
        let Some(mut definition) = ledger.get_definition(&pool_id).cloned() else { return };
        let revision = ledger.get_lifecycle(&pool_id).get_revision();
        let purge_count = ledger.get_lifecycle(&pool_id).get_purge_count();
        let create_purge = |purge_count| WriteRequest::PurgePool {
            pool_id,
            revision: Some(revision),
            purge_count: Some(purge_count),
            head: None,
        };
        if self.draw_bool(0.2) {
            self.send_with_duplicates(create_purge(purge_count));
        } else {
            self.send_with_duplicates(WriteRequest::SoftDeletePool {
                pool_id,
                revision,
                head: None,
            });
        }
        for _ in 0..self.rng.random_range(0..=2) {
            let delay = self.draw_duration(0.2..40.0);
            let request = match self.rng.random_range(0..10) {
                0 => create_purge(purge_count + u32::from(self.draw_bool(0.3))),
                kind @ 1..4 => {
                    if kind == 1 {
                        definition.base = self.workload.bases[self.rng.random_range(0..2)];
                        definition.recipe = definition.base.hash.0.to_vec();
                    }
                    let definition = definition.clone();
                    self.schedule_task(delay, move |world| world.send_creation(definition));
                    continue;
                }
                _ => {
                    // A duplicate of the deletion often arrives after the restore.
                    if self.draw_bool(0.3) {
                        let duplicate_delay = delay + self.draw_duration(0.1..10.0);
                        self.send_later(
                            duplicate_delay,
                            WriteRequest::SoftDeletePool { pool_id, revision, head: None },
                            0,
                        );
                    }
                    let purge_count = purge_count + u32::from(self.draw_bool(0.1));
                    let skipped_blobs = BTreeSet::new();
                    WriteRequest::RestorePool {
                        pool_id,
                        revision,
                        purge_count,
                        skipped_blobs,
                        pinned_ids: BTreeSet::new(),
                        manifest_hashes: BTreeSet::new(),
                        head: None,
                    }
                }
            };
            self.schedule_task(delay, move |world| world.send_with_duplicates(request));
        }
    }
}
