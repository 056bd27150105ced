//! What a plan stores, and what it refuses, on nodes that have different records.

use std::collections::BTreeSet;

use mergemesh_crdt::{Channel, ChannelSet, Operation, PinnedVersion, Record};
use mergemesh_types::{BlobRef, Contribution, Hash, Weight};

use super::{Plan, Planner};
use crate::{
    records::Records,
    test_support::create_records,
    write::{
        error::{ChannelError, WriteError},
        request::{PromoteRequest, Requester, SlotGuard, WriteRequest},
    },
};

mod annotations;
mod attribution;
mod concurrency;
mod governance;
mod named_versions;
mod overlap;
mod repetitions;
mod size_limits;

const BLOB: BlobRef = BlobRef { hash: Hash([1; 32]), size: 8 };

struct Node {
    records: Records,
    unix_ms: u64,
}

impl Node {
    fn plan_write(&self, request: &WriteRequest) -> Result<Plan, WriteError> {
        Planner::new(&self.records, self.unix_ms).plan_write(request)
    }
}

fn create_requester(team: &str) -> Requester {
    Requester { team: team.to_owned(), is_admin: team == "admin" }
}

fn create_push(pool_id: Hash, revision: u32, team: &str) -> WriteRequest {
    let (revision, requester) = (Some(revision), create_requester(team));
    WriteRequest::Push {
        pool_id,
        payload: BLOB,
        revision,
        weight: None,
        label: None,
        details: Default::default(),
        requester,
    }
}

fn create_retraction(pool_id: Hash, contribution_id: Hash, team: &str) -> WriteRequest {
    WriteRequest::Retract {
        pool_id,
        contribution_id,
        requester: create_requester(team),
        conflict_id: None,
    }
}

/// Applies the request's records, and returns its subject id and those records.
fn commit_write(node: &mut Node, request: WriteRequest) -> (Hash, Vec<Record>) {
    let plan = node.plan_write(&request).unwrap();
    node.records.restore_records(&plan.records);
    (plan.subject_id, plan.records)
}

/// Returns a node of a finalized fleet, and the id of its pool.
fn create_finalized_node() -> (Node, Hash) {
    let fact = mergemesh_crdt::FleetFact::Finalized { wire_version: 6 };
    let mut node = create_node(&[&[Record::new(1, &fact.into_operation())]]);
    let (pool_id, _) = create_pool(&mut node, 0);
    (node, pool_id)
}

fn create_pool(node: &mut Node, recipe: u8) -> (Hash, Vec<Record>) {
    commit_write(
        node,
        WriteRequest::CreatePool {
            name: "p".into(),
            recipe: vec![recipe],
            base: BLOB,
            deletion_count: None,
            base_versions: Vec::new(),
        },
    )
}

fn create_node(records: &[&[Record]]) -> Node {
    Node { records: create_records(&records.concat()), unix_ms: 0 }
}

fn list_existing(node: &Node) -> Vec<Hash> {
    node.records.get_pools().iter_existing().map(|(pool_id, ..)| *pool_id).collect()
}

#[test]
fn a_replica_of_a_push_learns_that_the_earlier_pool_of_the_name_was_deleted() {
    for (recipe, is_purge) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut node = create_node(&[]);
        let (pool_id, stale_records) = create_pool(&mut node, 0);
        let deletion = WriteRequest::SoftDeletePool { pool_id, revision: 0, head: None };
        let purge =
            WriteRequest::PurgePool { pool_id, revision: None, purge_count: None, head: None };
        commit_write(&mut node, if is_purge { purge } else { deletion });
        let (new_id, _) = create_pool(&mut node, recipe);
        let (_, records) = commit_write(&mut node, create_push(new_id, 0, "vision"));
        let survivor = create_node(&[&stale_records, &records]);
        assert_eq!(list_existing(&survivor), [new_id]);
        assert_eq!(
            survivor.records.get_pools().get_pool(&pool_id).unwrap().lifecycle.is_purged(),
            is_purge
        );
    }
}

#[test]
fn a_replica_of_a_retraction_learns_of_the_restore_and_of_the_owner() {
    let mut node = create_node(&[]);
    let (pool_id, _) = create_pool(&mut node, 0);
    let (_, stale_records) =
        commit_write(&mut node, WriteRequest::SoftDeletePool { pool_id, revision: 0, head: None });
    let skipped_blobs = BTreeSet::new();
    commit_write(
        &mut node,
        WriteRequest::RestorePool {
            pool_id,
            revision: 0,
            purge_count: 0,
            skipped_blobs,
            pinned_ids: Default::default(),
            manifest_hashes: Default::default(),
            head: None,
        },
    );
    let (id, _) = commit_write(&mut node, create_push(pool_id, 0, "vision"));
    let (_, records) = commit_write(&mut node, create_retraction(pool_id, id, "admin"));

    let mut survivor = create_node(&[&stale_records, &records]);
    let result = survivor.plan_write(&create_push(pool_id, 1, "vision"));
    assert_eq!(result.err(), Some(WriteError::ResubmissionForbidden { contribution_id: id }));
    let (id, _) = commit_write(&mut survivor, create_push(pool_id, 1, "admin"));
    commit_write(&mut survivor, create_retraction(pool_id, id, "vision"));
}

#[test]
fn a_retraction_needs_no_payload_and_no_base() {
    let mut node = create_node(&[]);
    let (pool_id, _) = create_pool(&mut node, 0);
    let (id, _) = commit_write(&mut node, create_push(pool_id, 0, "vision"));
    assert_eq!(node.plan_write(&create_retraction(pool_id, id, "vision")).unwrap().blobs, []);
}

#[test]
fn a_duplicate_through_a_node_with_an_earlier_clock_does_not_take_the_contribution() {
    let mut node = create_node(&[]);
    node.unix_ms = 5000;
    let (pool_id, _) = create_pool(&mut node, 0);
    commit_write(&mut node, create_push(pool_id, 0, "vision"));
    node.unix_ms = 1000;
    let (contribution_id, records) = commit_write(&mut node, create_push(pool_id, 0, "speech"));
    for node in [node, create_node(&[&records])] {
        let result = node.plan_write(&create_retraction(pool_id, contribution_id, "speech"));
        assert_eq!(
            result.err(),
            Some(WriteError::Forbidden { contribution_id, owner: "vision".into() })
        );
    }
}

#[test]
fn a_retraction_by_another_team_without_a_restriction_counts_as_an_admins() {
    for (team, is_allowed) in [("vision", true), ("operations", false)] {
        let mut node = create_node(&[]);
        let (pool_id, _) = create_pool(&mut node, 0);
        commit_write(&mut node, create_push(pool_id, 0, "vision"));
        let (payload_hash, team) = (BLOB.hash, team.to_owned());
        let retraction = Operation::Retract { pool_id, payload_hash, revision: 0, team };
        node.records.restore_records(&[Record::new(1, &retraction)]);
        assert_eq!(node.plan_write(&create_push(pool_id, 1, "vision")).is_ok(), is_allowed);
    }
}

#[test]
fn a_repeated_deletion_does_not_observe_a_write_that_arrived_since() {
    let mut node = create_node(&[]);
    let (pool_id, creation) = create_pool(&mut node, 0);
    let (_, push) = commit_write(&mut create_node(&[&creation]), create_push(pool_id, 0, "vision"));
    let deletion = WriteRequest::SoftDeletePool { pool_id, revision: 0, head: None };
    commit_write(&mut node, deletion.clone());
    node.records.restore_records(&push);
    commit_write(&mut node, deletion);
    assert_eq!(node.records.get_pools().get_pool(&pool_id).unwrap().count_unobserved_writes(), 1);
}

#[test]
fn a_purge_spares_the_base_for_a_creation_that_it_has_not_observed() {
    for (wire_version, is_spared) in [(6, false), (7, true)] {
        let fact = mergemesh_crdt::FleetFact::Finalized { wire_version };
        let mut node = create_node(&[&[Record::new(1, &fact.into_operation())]]);
        let (pool_id, creation) = create_pool(&mut node, 0);
        let purge =
            WriteRequest::PurgePool { pool_id, revision: None, purge_count: None, head: None };
        commit_write(&mut node, purge.clone());
        assert!(node.records.get_pools().is_purged(&pool_id));
        let operations = creation.iter().filter_map(Record::decode_operation);
        node.records.restore_records(&Vec::from_iter(operations.map(|it| Record::new(77, &it))));
        let pools = node.records.get_pools();
        let base = pools.get_pool(&pool_id).unwrap().get_any_creation().unwrap().1.base;
        assert_eq!(pools.is_purged(&pool_id), !is_spared);
        assert_eq!(pools.get_blob_use(&base.hash) == mergemesh_crdt::BlobUse::Kept, is_spared);
        commit_write(&mut node, purge);
        assert!(node.records.get_pools().is_purged(&pool_id));
    }
}

#[test]
fn every_write_to_a_pool_with_an_unknown_record_is_refused() {
    let mut node = create_node(&[]);
    let (pool_id, _) = create_pool(&mut node, 0);
    let (id, _) = commit_write(&mut node, create_push(pool_id, 0, "vision"));
    node.records.restore_records(&[Record::from_bytes(&[&[5, 99], &pool_id.0[..]].concat())]);
    for request in [
        create_push(pool_id, 0, "vision"),
        create_retraction(pool_id, id, "admin"),
        WriteRequest::SoftDeletePool { pool_id, revision: 0, head: None },
        WriteRequest::PurgePool { pool_id, revision: None, purge_count: None, head: None },
    ] {
        assert_eq!(node.plan_write(&request).err(), Some(WriteError::RequiresUpgrade));
    }
    let other = WriteRequest::CreatePool {
        name: "q".into(),
        recipe: vec![0],
        base: BLOB,
        deletion_count: None,
        base_versions: Vec::new(),
    };
    assert!(node.plan_write(&other).is_ok());
}

/// Version `digest` has one file, whose hash has that byte, and no contribution.
fn create_promotion(node: &Node, pool_id: Hash, digest: u8, team: &str) -> PromoteRequest {
    let blob = BlobRef { hash: Hash([digest; 32]), size: 8 };
    let channel = node.records.get_pools().get_pool(&pool_id).unwrap().channels.get_channel("c");
    let head = Some(channel.map_or(ChannelSet::INITIAL_HEAD, Channel::get_head_id));
    PromoteRequest {
        pool_id,
        name: "c".to_owned(),
        version: PinnedVersion { set_digest: blob.hash, model: blob, manifest: blob },
        is_uploaded: true,
        contributions: Default::default(),
        current_set: None,
        expected_digest: None,
        requirements: Vec::new(),
        skipped_blobs: BTreeSet::new(),
        requester: create_requester(team),
        guard: SlotGuard { head, request_id: Some(blob.hash) },
    }
}

fn commit_promotion(node: &mut Node, pool_id: Hash, digest: u8) -> (WriteRequest, Vec<Record>) {
    let request = WriteRequest::Promote(create_promotion(node, pool_id, digest, "serving").into());
    (request.clone(), commit_write(node, request).1)
}

fn list_pinned_digests(node: &Node, pool_id: Hash) -> Vec<u8> {
    let pinned = node.records.get_pools().get_pool(&pool_id).unwrap().iter_pinned();
    pinned.map(|(.., version)| version.set_digest.0[0]).collect()
}

#[test]
fn a_delayed_promotion_undoes_no_later_one_whatever_its_node_has_seen() {
    let mut node = create_node(&[]);
    let (pool_id, _) = create_pool(&mut node, 0);
    let (_, stale_records) = commit_promotion(&mut node, pool_id, 2);
    let (delayed, _) = commit_promotion(&mut node, pool_id, 3);
    let (_, later_records) = commit_promotion(&mut node, pool_id, 4);
    assert!(node.plan_write(&delayed).unwrap().is_duplicate);

    let mut stale_node = Node { unix_ms: u64::MAX, ..create_node(&[&stale_records]) };
    node.records.restore_records(&commit_write(&mut stale_node, delayed.clone()).1);
    assert_eq!(list_pinned_digests(&node, pool_id), [4, 3, 2]);
    let result = create_node(&[&later_records]).plan_write(&delayed);
    assert!(matches!(result, Err(WriteError::Channel(ChannelError::StaleHead { .. }))));
}

#[test]
fn a_replica_of_a_promotion_gets_every_version_that_the_channel_pins() {
    let mut node = create_node(&[]);
    let (pool_id, _) = create_pool(&mut node, 0);
    (2..5).for_each(|digest| drop(commit_promotion(&mut node, pool_id, digest)));
    let plan_promotion = |skipped_blobs| {
        let request =
            PromoteRequest { skipped_blobs, ..create_promotion(&node, pool_id, 5, "admin") };
        node.plan_write(&WriteRequest::Promote(request.into())).unwrap()
    };
    let list_leased =
        |plan: &Plan| BTreeSet::from_iter(plan.blobs.iter().map(|leased| leased.blob.hash.0[0]));
    let plan = plan_promotion(BTreeSet::new());
    assert_eq!(list_leased(&plan), [1, 3, 4, 5].into());
    assert_eq!(list_pinned_digests(&create_node(&[&plan.records]), pool_id), [5, 4, 3]);
    assert_eq!(list_leased(&plan_promotion([Hash([4; 32])].into())), [1, 3, 5].into());
}

#[test]
fn refuses_a_promotion_once_a_contribution_of_its_version_is_retracted() {
    let mut node = create_node(&[]);
    let (pool_id, _) = create_pool(&mut node, 0);
    let (contribution_id, _) = commit_write(&mut node, create_push(pool_id, 0, "vision"));
    let entry = Contribution { contribution_id, payload_hash: BLOB.hash, weight: Weight::ONE };
    let contributions = [entry].into_iter().collect();
    let request =
        PromoteRequest { contributions, ..create_promotion(&node, pool_id, 2, "serving") };
    let request = WriteRequest::Promote(request.into());
    assert!(node.plan_write(&request).is_ok());
    commit_write(&mut node, create_retraction(pool_id, contribution_id, "vision"));
    let expected = ChannelError::Retracted { set_digest: Hash([2; 32]), contribution_id };
    assert_eq!(node.plan_write(&request).err(), Some(expected.into()));
}
