//! A merger whose cell has no other member, and the sessions of peers with it.

use std::sync::{Arc, mpsc};

use mergemesh_crdt::PoolDefinition;
use mergemesh_merge::{Recipe, RecipeOptions};
use mergemesh_protocol::{
    MergeFailure, MergeJob, StripeQuery, StripeReply, StripeRequest, StripeTask,
};
use mergemesh_tensor::{Dtype, Layout, TensorSpec};
use mergemesh_types::{BlobRef, Contribution, ContributionSet, Hash, Weight};

use crate::{
    merger::{Merger, PoolMerger},
    tests::{EVENT_TIMEOUT, Fixture},
    transport::StripeSession,
};

const DELTA_COUNT: u8 = 12;

struct TestOwner {
    merger: Arc<Merger>,
    pool: Arc<PoolMerger>,
    definition: PoolDefinition,
    contributions: Vec<Contribution>,
    fixture: Fixture,
}

fn store_vector(fixture: &Fixture, value: u8) -> BlobRef {
    let tensor = TensorSpec { name: "weight".into(), dtype: Dtype::F32, shape: vec![10_000] };
    let layout = Layout::new(vec![tensor]).unwrap();
    let bytes = [layout.get_header(), &f32::from(value).to_le_bytes().repeat(10_000)].concat();
    BlobRef { hash: fixture.store_payload(&bytes), size: layout.get_size() }
}

impl TestOwner {
    fn new(is_sharing: bool) -> Self {
        let fixture = Fixture::new(true);
        let (merger, base) = (fixture.create_merger(Some(is_sharing)), store_vector(&fixture, 0));
        let options = RecipeOptions { strategy: Some("average".into()), ..Default::default() };
        let recipe = Recipe::new(base.hash, &options, Default::default()).unwrap().to_bytes();
        let definition = PoolDefinition { name: "pool".into(), recipe, base, generation: 0 };
        let pool = PoolMerger::new(definition.compute_pool_id());
        merger.pools.lock().insert(pool.pool_id, pool.clone());
        let contributions = Vec::from_iter((1..=DELTA_COUNT).map(|value| {
            let hash = store_vector(&fixture, value).hash;
            Contribution { contribution_id: hash, payload_hash: hash, weight: Weight::ONE }
        }));
        Self { merger, pool, definition, contributions, fixture }
    }

    fn create_set(&self, size: usize) -> ContributionSet {
        self.contributions[..size].iter().copied().collect()
    }

    fn run_job(&self, set_size: usize) {
        let job = MergeJob {
            pool_id: self.pool.pool_id,
            number: 1,
            definition: self.definition.clone(),
            contributions: self.create_set(set_size),
            slots: Default::default(),
            published_slots: None,
            must_rebuild: false,
            has_removal: false,
            is_partial: false,
            is_deferring: false,
            late_retractions: Vec::new(),
            discarded_time: Default::default(),
        };
        self.merger.run_merge(&job, &self.pool, None).unwrap();
    }

    /// Returns the hash of the only stripe, for which one peer asks.
    fn request_hash(&self, set_size: usize) -> Hash {
        let (pool_id, contributions) = (self.pool.pool_id, self.create_set(set_size));
        let task = StripeTask { pool_id, contributions, reference_digest: None };
        let (sender, replies) = mpsc::channel();
        let mut session =
            self.merger.accept_stripe_session(Box::new(move |it| drop(sender.send(it))));
        session.send_request(StripeRequest::Open(task));
        let query = StripeQuery { stripe_index: 0, needs_patch: false };
        session.send_request(StripeRequest::Compute(vec![query]));
        loop {
            match replies.recv_timeout(EVENT_TIMEOUT).unwrap() {
                StripeReply::Computed { hash, .. } => return hash,
                reply => assert_ne!(reply, StripeReply::Refused),
            }
        }
    }

    fn has_sums(&self, set_size: usize) -> bool {
        let digest = self.pool.get_engine().unwrap().compute_set_digest(&self.create_set(set_size));
        self.pool.stripe_sums.lock().get_digest(0) == Some(&digest)
    }
}

#[test]
fn only_a_local_job_copies_the_sums_for_a_burst() {
    for is_sharing in [false, true] {
        let owner = TestOwner::new(is_sharing);
        owner.run_job(6);
        let size = owner.merger.get_accumulator_size();
        owner.run_job(12);
        assert_eq!(owner.merger.get_accumulator_size() >= 2 * size, !is_sharing);
    }
}

#[test]
fn the_set_of_one_peer_gets_the_same_hash_as_a_job_and_leaves_the_sums_unchanged() {
    let owner = TestOwner::new(true);
    owner.run_job(12);
    let derived_hash = owner.request_hash(9);
    assert!(owner.has_sums(12));
    owner.merger.stripe_cache.evict_pool(&owner.pool.pool_id);
    owner.run_job(9);
    assert!(owner.has_sums(9));
    assert_eq!(owner.request_hash(9), derived_hash);
}

#[test]
fn a_payload_that_is_deleted_during_a_peers_session_refuses_it_without_a_read_error() {
    let owner = TestOwner::new(true);
    owner.run_job(6);
    let (pool_id, contributions) = (owner.pool.pool_id, owner.create_set(9));
    let (sender, replies) = mpsc::channel();
    let mut session = owner.merger.accept_stripe_session(Box::new(move |it| drop(sender.send(it))));
    session.send_request(StripeRequest::Open(StripeTask {
        pool_id,
        contributions,
        reference_digest: None,
    }));
    let mut request_stripe = || {
        let query = StripeQuery { stripe_index: 0, needs_patch: false };
        session.send_request(StripeRequest::Compute(vec![query]));
        let mut replies = std::iter::repeat_with(|| replies.recv_timeout(EVENT_TIMEOUT).unwrap());
        replies
            .find(|it| matches!(it, StripeReply::Computed { .. } | StripeReply::Refused))
            .unwrap()
    };
    assert_ne!(request_stripe(), StripeReply::Refused);
    // The next request stands for another stripe of the same set.
    owner.merger.stripe_cache.evict_pool(&pool_id);
    owner.fixture.delete_payload(owner.contributions[8].payload_hash);
    assert_eq!(request_stripe(), StripeReply::Refused);
    assert_eq!(session.get_failure(), Some(MergeFailure::Other));
}
