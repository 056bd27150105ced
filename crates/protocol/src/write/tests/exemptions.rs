//! Unpins and deactivations whose replicas are slow or full.

use mergemesh_crdt::{Operation, Pin, Record};

use super::*;
use crate::write::SlotGuard;

const WAITING_STATUSES: [ReplicaStatus; 2] =
    [ReplicaStatus::Preparing { progress: 1 }, ReplicaStatus::DiskFull];

fn create_deactivation(node: &mut Node) -> WriteRequest {
    let (pool_id, payload) = (node.pool_id, create_payload(2));
    _ = node.records.apply_record(&create_add_record(pool_id, payload));
    let set = &node.records.get_pools().get_pool(&pool_id).unwrap().contributions;
    let contribution_id =
        set.get_live(&payload.get_payload_id()).unwrap().contribution.contribution_id;
    let head = Some(set.get_contribution_head(&contribution_id));
    WriteRequest::Deactivate {
        pool_id,
        contribution_id,
        requester: Requester { team: "admin".into(), is_admin: true },
        guard: SlotGuard { head, request_id: None },
    }
}

fn create_unpin(node: &mut Node) -> WriteRequest {
    let (pool_id, name, set_digest) = (node.pool_id, "paper".to_owned(), Hash([5; 32]));
    let (model, manifest) = (create_payload(3), create_payload(4));
    let pin = Pin {
        pool_id,
        name: name.clone(),
        revision: 0,
        set_digest,
        model,
        manifest,
        team: "t".into(),
    };
    _ = node.records.apply_record(&Record::new(1, &Operation::Pin(pin)));
    WriteRequest::Unpin {
        pool_id,
        name,
        set_digest: Some(set_digest),
        revision: Some(0),
        head: None,
    }
}

/// Starts a write, to which node 0 answers `local_status` and nodes 1 to 3 `peer_status` for
/// 2.25 s. Returns the links that have then been sent a lease without an awaited blob.
fn run_write(
    context: &mut Context,
    create_request: fn(&mut Node) -> WriteRequest,
    local_status: ReplicaStatus,
    peer_status: ReplicaStatus,
) -> (Node, Coordinator, BTreeSet<u64>) {
    let (mut node, mut coordinator) = (Node::new(&[1, 2, 3]), Coordinator::default());
    let request = create_request(&mut node);
    drop(coordinator.start_write(context, node.get_view(), WRITE_ID, request, Duration::ZERO));
    coordinator.advance_write(context, node.get_view(), WRITE_ID);
    for _ in 0..9 {
        advance_time(context, 250);
        for link in [1, 2, 3].map(LinkId) {
            let poll_ms = context.now.as_millis() as u64;
            coordinator.record_status(context.now, link, WRITE_ID, poll_ms, peer_status);
        }
        assert!(node.advance_write(&mut coordinator, context, &[0], local_status).is_none());
    }
    let exempt_links = take_messages(context).into_iter().filter_map(|(link, message)| {
        let Message::Prepare { blobs, .. } = message else { return None };
        blobs.iter().all(|leased| !leased.is_awaited).then_some(link)
    });
    (node, coordinator, exempt_links.collect())
}

#[test]
fn an_unpin_exempts_slow_and_full_replicas_and_needs_the_commit_of_the_holder() {
    for status in WAITING_STATUSES {
        let context = &mut create_context();
        let (node, mut coordinator, exempt_links) =
            run_write(context, create_unpin, ReplicaStatus::Prepared, status);
        assert_eq!(exempt_links, [1, 2, 3].into(), "{status:?}");
        let mut advance_write =
            |links: &[u64], status| node.advance_write(&mut coordinator, context, links, status);
        // This answer to the earlier lease was already in flight.
        assert!(advance_write(&[1], ReplicaStatus::DiskFull).is_none());
        assert!(advance_write(&[1, 2, 3], ReplicaStatus::Prepared).is_none());
        assert!(advance_write(&[1, 2, 3], ReplicaStatus::Committed).is_none());
        let ack = advance_write(&[0], ReplicaStatus::Committed).unwrap().result.unwrap();
        assert!(ack.replicas.contains(&create_identity(0).node_id));
    }
}

#[test]
fn an_unpin_exempts_no_replica_without_a_holder() {
    for status in WAITING_STATUSES {
        let (.., exempt_links) =
            run_write(&mut create_context(), create_unpin, WAITING_STATUSES[0], status);
        assert_eq!(exempt_links, BTreeSet::new(), "{status:?}");
    }
}

#[test]
fn a_deactivation_exempts_no_replica_from_its_payload() {
    let (context, status) = (&mut create_context(), WAITING_STATUSES[0]);
    let (.., exempt_links) =
        run_write(context, create_deactivation, ReplicaStatus::Prepared, status);
    assert_eq!(exempt_links, BTreeSet::new());

    let (mut node, mut coordinator) = (Node::new(&[1, 2]), Coordinator::default());
    let request = create_deactivation(&mut node);
    drop(coordinator.start_write(context, node.get_view(), WRITE_ID, request, Duration::ZERO));
    coordinator.advance_write(context, node.get_view(), WRITE_ID);
    assert!(node.advance_write(&mut coordinator, context, &[0], ReplicaStatus::Prepared).is_none());
    let finished = node.advance_write(&mut coordinator, context, &[1, 2], ReplicaStatus::DiskFull);
    assert_eq!(finished.unwrap().result.unwrap_err(), WriteError::DiskFull { full_count: 2 });
}
