//! Writes to slots in sequence: their order, their retries, and their durability.

use std::time::Duration;

use anyhow::{Result, ensure};
use mergemesh_harness::{
    load::wait_until,
    slots::{GuardedAction, GuardedRequest, PushTarget},
    versions::Selector,
};

use super::{
    Setup,
    channels::{create_promotion, get_selector},
    publishing::separate_payload_from_record,
    replicas::keep_only_survivor,
};
use crate::{
    api::Reply,
    context::{Context, sleep_seconds},
    requests::PROGRESS_TIMEOUT,
};

/// Every kind of write, and evictions that race with activations and rollbacks.
pub fn configure_mixed_load(setup: &mut Setup) {
    let workload = &mut setup.options.workload;
    (workload.slot_count, workload.has_mixed_writes) = (12, true);
    workload.delta_size = workload.delta_size.min(600_000);
    workload.reads_per_minute = 600.0;
    workload.replaced_retention = Duration::from_secs(5);
}

pub fn configure_mixed_load_on_simulated_disks(setup: &mut Setup) {
    configure_mixed_load(setup);
    setup.use_simulated_disks();
}

pub fn configure_random_mix(setup: &mut Setup) {
    configure_mixed_load(setup);
    super::mix::configure_setup(setup);
}

/// The load neither undoes a scenario's writes, nor makes its versions gone.
pub fn configure_reversible_load(setup: &mut Setup) {
    let retention = setup.options.workload.replaced_retention;
    configure_mixed_load(setup);
    let workload = &mut setup.options.workload;
    (workload.rollback_fraction, workload.retraction_fraction) = (0.0, 0.0);
    workload.replaced_retention = retention;
}

pub fn configure_three_nodes(setup: &mut Setup) {
    configure_reversible_load(setup);
    setup.use_three_nodes();
}

/// Each write follows the previous acknowledgement at once, through another node. Then every
/// earlier request arrives again.
pub async fn write_in_sequence(context: &Context) -> Result<()> {
    for round in 0..context.select_by_suite(2, 8) {
        let (nodes, is_named) = (context.shuffle_nodes(), round % 2 == 0);
        let first_target = if is_named { PushTarget::Named } else { PushTarget::Implicit };
        let mut last = context.create_slot(first_target).await?;
        let (first, mut requests) = (last, Vec::new());
        let get_target = |id| if is_named { PushTarget::Named } else { PushTarget::Replaces(id) };
        let target = get_target(first.get_contribution_id());
        let (_, delayed) =
            context.prepare_upload(&first, |d| GuardedAction::Push(d, target)).await?;
        let delayed = context.fix_heads(delayed, nodes[0]).await?;
        for (index, &node) in nodes.iter().enumerate() {
            let target = get_target(last.get_contribution_id());
            let (delta, push) =
                context.prepare_upload(&first, |d| GuardedAction::Push(d, target)).await?;
            if index % 2 == 0 {
                requests.push(context.save_guarded(push, node).await?);
            } else {
                let response = context.complete_guarded(&push, node).await?;
                ensure!(response.is_acknowledged(), "a push without a head got {response:?}");
                requests.push(push);
            }
            last = delta;
        }
        let target = get_target(last.get_contribution_id());
        let (staged, stage) =
            context.prepare_upload(&first, |d| GuardedAction::Stage(d, target)).await?;
        requests.push(context.save_guarded(stage, nodes[0]).await?);
        context.wait_for_payload(&staged, true, &nodes).await?;
        context.wait_for_state(&staged, "inactive", &nodes).await?;
        context.wait_for_state(&last, "live", &nodes).await?;

        let actions = [
            GuardedAction::Activate(staged),
            GuardedAction::Deactivate(staged),
            GuardedAction::Activate(first),
            GuardedAction::Activate(staged),
        ];
        for (action, &node) in actions.into_iter().zip(&nodes[1..]) {
            requests.push(context.save_action(action, node).await?);
        }
        context.wait_for_state(&staged, "live", &nodes).await?;
        let (last, push) = {
            let target = get_target(staged.get_contribution_id());
            context.prepare_upload(&first, |delta| GuardedAction::Push(delta, target)).await?
        };
        context.save_guarded(push, nodes[5]).await?;
        context.wait_for_state(&last, "live", &nodes).await?;
        for request in requests.iter().rev() {
            context.require_duplicate(request, context.shuffle_nodes()[0]).await?;
        }
        context.require_error(&delayed, nodes[6], "conflict").await?;
        context.wait_for_state(&last, "live", &nodes).await?;

        // The retraction empties the slot, and nothing brings the contribution back.
        let version = context.read_served_version(nodes[0]).await?;
        let rollback = context.create_request(GuardedAction::Rollback(version));
        context.save_write(&context.prepare_retraction(&last).await?, nodes[1]).await?;
        context.wait_for_state(&last, "retracted", &nodes).await?;
        context.require_error(&rollback, nodes[2], "retracted").await?;
        let activation = context.create_request(GuardedAction::Activate(last));
        context.require_error(&activation, nodes[3], "retracted").await?;
        context.wait_for_state(&staged, "replaced", &nodes).await?;
    }
    context.wait_until_recovered().await
}

/// The fleet has the record of a replacement, and the only two nodes with its payload are unreachable.
pub async fn withhold_replacement(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let reachable = &nodes[2..];
    let (old, other) = (
        context.create_slot(PushTarget::Named).await?,
        context.create_slot(PushTarget::Named).await?,
    );
    let (new, push) = context.prepare_slot_push(&old).await?;
    let save = async || context.save_guarded(push, nodes[0]).await.map(drop);
    let firewall = separate_payload_from_record(context, &nodes, save).await?;
    // The first of them has lost every payload, and may publish nothing for a while.
    let intact = &reachable[1..];
    context.wait_for_state(&new, "pending", intact).await?;
    context.replace_in_slot(&other, intact).await?;
    for &node in intact {
        let version = context.read_served_version(node).await?;
        context.require(version.members.contains(&old.get_contribution_id().into()), || {
            format!("node {node} dropped the slot's old contribution before it held the new one")
        });
    }
    sleep_seconds(context.select_by_suite(0.0, 5.0)).await;
    firewall.heal_network()?;
    context.wait_for_state(&new, "live", &nodes).await?;
    context.wait_until_recovered().await
}

/// The payload of a replacement stays unreachable, as after the loss of its entry node's region.
/// The slot keeps its old contribution. An activation makes that live, and a repeated push replaces it.
pub async fn repair_lost_replacement(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let intact = &nodes[3..];
    let old = context.create_slot(PushTarget::Named).await?;
    let (new, push) = context.prepare_slot_push(&old).await?;
    let (_, body) = context.get_client().prepare_slot_delta(new.slot, new.index).await?;
    let repeated_push = GuardedRequest::new(push.action.clone(), body);
    let save = async || context.save_guarded(push, nodes[0]).await.map(drop);
    let firewall = separate_payload_from_record(context, &nodes, save).await?;
    context.wait_for_state(&new, "pending", intact).await?;
    let pool_path = context.get_client().fleet.format_pool_path("");
    let has_alarm =
        |reply: &Reply| reply.body["problems"].as_array().is_some_and(|it| !it.is_empty());
    context.wait_for_replies(intact, &pool_path, has_alarm).await?;
    // Each node then publishes a version that it has selected after the alarm.
    context.publish_push(intact).await?;
    for &node in &nodes[2..] {
        let version = wait_until(PROGRESS_TIMEOUT, || context.read_served_version(node)).await?;
        context.require(version.members.contains(&old.get_contribution_id().into()), || {
            format!("node {node} lacks the predecessor of an unavailable contribution")
        });
    }

    context.save_action(GuardedAction::Activate(old), intact[0]).await?;
    context.wait_for_state(&old, "live", intact).await?;
    context.save_guarded(repeated_push, intact[1]).await?;
    context.wait_for_state(&new, "live", intact).await?;
    firewall.heal_network()?;
    context.wait_for_state(&new, "live", &nodes).await?;
    context.wait_until_recovered().await
}

/// Rolls 3 slots back while a node is paused or killed, to a version with an emptied slot's
/// contribution, and without a later slot's. The load is stopped, so that the digest must return.
pub async fn roll_back(context: &Context) -> Result<()> {
    let mut slots = Vec::new();
    for _ in 0..3 {
        slots.push(context.create_slot(PushTarget::Named).await?);
    }
    sleep_seconds(context.select_by_suite(1.0, 5.0)).await;
    context.stop_load().await?;
    for round in 0..context.select_by_suite(2, 8) {
        context.run.wait_until_converged(PROGRESS_TIMEOUT).await?;
        let nodes = context.shuffle_nodes();
        let (victim, others) = (nodes[0], &nodes[1..]);
        let version = context.read_served_version(victim).await?;
        let expected = context.run.get_served_version(victim);
        for slot in &slots[..2] {
            context.replace_in_slot(slot, &nodes).await?;
        }
        context.save_action(GuardedAction::Deactivate(slots[2]), nodes[1]).await?;
        let added = context.create_slot(PushTarget::Implicit).await?;
        context.wait_for_state(&slots[2], "inactive", &nodes).await?;
        let selector = Selector::Digest(version.set_digest);
        context.wait_for_pulls(&selector, version.set_digest, &nodes).await?;

        let cluster = context.get_cluster();
        if round % 2 == 0 {
            cluster.pause_node(victim)?
        } else {
            context.kill_nodes(&[victim])?
        }
        let rollback = context.save_action(GuardedAction::Rollback(version), others[0]).await?;
        context.wait_for_state(&added, "inactive", others).await?;
        if round % 2 == 0 {
            cluster.resume_node(victim)?
        } else {
            context.start_nodes(&[victim])?
        }
        context.run.wait_until_converged(PROGRESS_TIMEOUT).await?;
        let served = context.run.get_served_version(victim);
        ensure!(served == expected, "the rollback gave {served:?}, expected {expected:?}");

        slots[0] = context.replace_in_slot(&slots[0], &nodes).await?;
        context.require_duplicate(&rollback, others[1]).await?;
        context.wait_for_state(&slots[0], "live", &nodes).await?;
    }
    Ok(())
}

/// All 3 nodes lose power at the acknowledgement of each kind of write, and 2 return empty. The
/// quick form does so only after the last write.
pub async fn restore_slots_from_one_survivor(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let mut slots = Vec::new();
    for _ in 0..4 {
        slots.push(context.create_slot(PushTarget::Named).await?);
    }
    let version = context.read_served_version(nodes[0]).await?;
    context.replace_in_slot(&slots[0], &nodes).await?;
    let (pushed, push) = context.prepare_slot_push(&slots[1]).await?;
    let (staged, stage) = context.prepare_stage(&slots[2]).await?;
    let (activated, second_stage) = context.prepare_stage(&slots[2]).await?;
    let create = |action| context.create_request(action);
    let writes = [
        (create(GuardedAction::Rollback(version.clone())), Some((slots[0], "live"))),
        (create(create_promotion(&version)), None),
        (stage, Some((staged, "inactive"))),
        (second_stage, None),
        (create(GuardedAction::Activate(activated)), Some((activated, "live"))),
        (create(GuardedAction::Deactivate(slots[3])), Some((slots[3], "inactive"))),
        (push, Some((pushed, "live"))),
    ];
    for (index, (request, _)) in writes.iter().enumerate() {
        context.save_guarded(request.clone(), nodes[index % 3]).await?;
        if context.setup.is_quick && index + 1 < writes.len() {
            continue;
        }
        keep_only_survivor(context, nodes[1]).await?;
        for (delta, state) in writes[..=index].iter().filter_map(|(_, expected)| *expected) {
            context.wait_for_state(&delta, state, &nodes).await?;
            context.wait_for_payload(&delta, true, &nodes).await?;
        }
        if index > 0 {
            context.wait_for_pulls(&get_selector(), version.set_digest, &nodes).await?;
        }
    }
    Ok(())
}
