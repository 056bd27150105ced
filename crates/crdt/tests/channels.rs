//! A channel has one head whatever the delivery order, and a write follows all that it observed.

use std::collections::BTreeSet;

use mergemesh_crdt::{
    BlobUse, Channel, Operation, PinnedVersion, Pool, PoolDefinition, Pools, Promotion, Record,
};
use mergemesh_types::{BlobRef, Hash};
use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

const NAME: &str = "production";
const REPLICA_COUNT: usize = 3;

fn create_definition() -> PoolDefinition {
    let base = BlobRef { hash: Hash([255; 32]), size: 8 };
    PoolDefinition { name: "pool".to_owned(), recipe: vec![1], base, generation: 0 }
}

fn create_version(digest: u8) -> PinnedVersion {
    let create_blob = |byte| BlobRef { hash: Hash([byte; 32]), size: 8 };
    let (model, manifest) = (create_blob(100 + digest), create_blob(200 + digest));
    PinnedVersion { set_digest: Hash([digest; 32]), model, manifest }
}

#[derive(Clone)]
struct Replica {
    records: Vec<Record>,
    pools: Pools,
}

impl Replica {
    fn new() -> Self {
        let mut replica = Self { records: Vec::new(), pools: Pools::default() };
        replica.receive(&[Record::new(0, &Operation::CreatePool(create_definition()))]);
        replica
    }

    fn receive(&mut self, records: &[Record]) {
        for record in records {
            self.pools.apply(record);
            if !self.records.contains(record) {
                self.records.push(record.clone());
            }
        }
    }

    fn get_pool(&self) -> &Pool {
        self.pools.get_pool(&create_definition().compute_pool_id()).unwrap()
    }

    fn get_channel(&self) -> &Channel {
        self.get_pool().channels.get_channel(NAME).unwrap()
    }

    fn promote(&mut self, team: &str, digest: u8, timestamp_ms: u64) -> Promotion {
        let pool_id = create_definition().compute_pool_id();
        let write_id = Hash::hash_parts(&[team.as_bytes(), &self.records.len().to_le_bytes()]);
        let channels = &self.get_pool().channels;
        let promotion =
            channels.create_promotion(pool_id, NAME, team, write_id, create_version(digest));
        self.receive(&[Record::new(timestamp_ms, &Operation::Promote(promotion.clone()))]);
        promotion
    }

    fn list_pinned_digests(&self) -> Vec<u8> {
        self.get_pool().iter_pinned().map(|(.., version)| version.set_digest.0[0]).collect()
    }

    fn get_model_use(&self, digest: u8) -> BlobUse {
        self.pools.get_blob_use(&create_version(digest).model.hash)
    }
}

#[derive(Clone, Debug)]
enum Step {
    Promote {
        replica: usize,
        digest: u8,
        timestamp_ms: u64,
    },
    /// Delivers the records that `mask` selects, so that a replica may lack earlier promotions.
    Deliver {
        source: usize,
        target: usize,
        mask: u32,
    },
}

fn generate_steps() -> impl Strategy<Value = Vec<Step>> {
    let promote =
        (0..REPLICA_COUNT, 0..6u8, 0..4u64).prop_map(|(replica, digest, timestamp_ms)| {
            Step::Promote { replica, digest, timestamp_ms }
        });
    let deliver = (0..REPLICA_COUNT, 0..REPLICA_COUNT, any::<u32>())
        .prop_map(|(source, target, mask)| Step::Deliver { source, target, mask });
    vec(prop_oneof![promote, deliver], 0..30)
}

/// Returns every record, after checking that each promotion follows all that its replica had.
fn run_steps(steps: &[Step]) -> Vec<Record> {
    let mut replicas = [(); REPLICA_COUNT].map(|()| Replica::new());
    replicas[0].promote("0", 0, 0);
    for step in steps {
        match *step {
            Step::Promote { replica: index, digest, timestamp_ms } => {
                let replica = &mut replicas[index];
                let promotion = replica.promote(&index.to_string(), digest, timestamp_ms);
                assert_eq!(replica.get_channel().get_head().1, promotion);
                assert_eq!(replica.get_channel().iter_conflicts().count(), 0);
            }
            Step::Deliver { source, target, mask } => {
                let records = replicas[source].records.iter().enumerate();
                let selected = records.filter(|(index, _)| mask >> index & 1 == 1);
                let records: Vec<_> = selected.map(|(_, record)| record.clone()).collect();
                replicas[target].receive(&records);
            }
        }
    }
    replicas.into_iter().flat_map(|replica| replica.records).collect()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(512) })]

    #[test]
    fn any_order_with_duplicates_gives_one_state(
        (records, shuffled) in generate_steps().prop_flat_map(|steps| {
            let records = run_steps(&steps);
            (Just(records.clone()), Just(records).prop_shuffle())
        })
    ) {
        let (mut left, mut right) = (Replica::new(), Replica::new());
        left.receive(&records);
        right.receive(&shuffled);
        prop_assert_eq!(left.pools, right.pools);
    }

    #[test]
    fn every_promotion_is_pinned_or_was_observed(steps in generate_steps()) {
        let mut replica = Replica::new();
        replica.receive(&run_steps(&steps));
        let promotions = Vec::from_iter(replica.get_pool().channels.iter_promotions().map(|entry| &entry.1));
        let observed: BTreeSet<_> = (promotions.iter())
            .flat_map(|promotion| promotion.resolved_heads.iter().chain([&promotion.observed_head]))
            .collect();
        prop_assert!(!observed.contains(&replica.get_channel().get_head_id()));
        for promotion in promotions {
            let model_use = replica.pools.get_blob_use(&promotion.current.version.model.hash);
            prop_assert!(model_use == BlobUse::Required || observed.contains(&promotion.compute_order().id));
        }
    }

    #[test]
    fn timestamps_decide_nothing(steps in generate_steps()) {
        let records = run_steps(&steps);
        let reverse_time = |record: &Record| Record::new(9 - record.get_timestamp_ms(), &record.decode_operation().unwrap());
        let (mut left, mut right) = (Replica::new(), Replica::new());
        left.receive(&records);
        right.receive(&Vec::from_iter(records.iter().map(reverse_time)));
        prop_assert_eq!(left.get_channel().get_head_id(), right.get_channel().get_head_id());
        prop_assert_eq!(left.list_pinned_digests(), right.list_pinned_digests());
    }
}

#[test]
fn pins_the_current_and_two_previous_versions() {
    let mut replica = Replica::new();
    for (digest, expected) in [
        (1, &[1][..]),
        (2, &[2, 1]),
        (3, &[3, 2, 1]),
        (4, &[4, 3, 2]),
        (4, &[4, 3, 2]),
        (3, &[3, 4, 2]),
    ] {
        replica.promote(&digest.to_string(), digest, 0);
        assert_eq!(replica.list_pinned_digests(), expected);
    }
    assert_eq!(
        [1, 2].map(|digest| replica.get_model_use(digest)),
        [BlobUse::Unused, BlobUse::Required]
    );
    let (_, head) = replica.get_channel().get_head();
    assert_eq!((head.owner.as_str(), head.team.as_str(), head.current.sequence), ("1", "3", 5));

    let mut survivor = Replica::new();
    survivor.receive(&replica.records[replica.records.len() - 1..]);
    assert_eq!(survivor.list_pinned_digests(), [3, 4, 2]);
}

#[test]
fn keeps_the_loser_of_concurrent_moves_until_the_next_promotion() {
    let mut left = Replica::new();
    left.promote("a", 1, 0);
    let mut right = left.clone();
    left.promote("a", 2, 0);
    left.promote("a", 3, 0);
    right.promote("b", 4, 9);
    left.receive(&right.records);
    assert_eq!(left.list_pinned_digests(), [3, 2, 1, 4]);
    left.promote("a", 3, 0);
    assert_eq!(left.list_pinned_digests(), [3, 2, 1]);
}

#[test]
fn a_deleted_pool_keeps_only_the_versions_that_its_deletion_did_not_observe() {
    let mut replica = Replica::new();
    replica.promote("a", 1, 0);
    let mut other = replica.clone();
    for deletion in replica.get_pool().create_deletions(create_definition().compute_pool_id()) {
        replica.receive(&[Record::new(5, &Operation::SoftDeletePool(deletion))]);
    }
    let retained = BlobUse::Retained {
        is_pinned: true,
        is_base: false,
        removal_id: 5,
        is_replaced: false,
        is_deleted: true,
    };
    assert_eq!(replica.get_model_use(1), retained);
    other.promote("a", 2, 0);
    replica.receive(&other.records);
    assert_eq!(replica.get_model_use(2), BlobUse::Kept);
    assert_eq!(replica.get_pool().count_unobserved_writes(), 1);
}
