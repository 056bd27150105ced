//! Pins and pulls by digest. Node i is in region i mod 4.

use anyhow::{Context as _, Result, anyhow, ensure};
use futures::future::try_join_all;
use mergemesh_harness::{
    client::PreparedWrite,
    load::wait_until,
    record::Response,
    versions::{PulledModel, Selector},
};
use mergemesh_types::Hash;

use crate::{
    context::{Context, sleep_seconds},
    requests::{PROGRESS_TIMEOUT, has_error_code, is_acknowledged},
};

/// The history checker requires a write to be known everywhere only after 2 s.
const SPREAD_SECONDS: f64 = 2.5;

struct PinnedVersion {
    set_digest: Hash,
    model_hash: Hash,
    /// A contribution of the version.
    push: PreparedWrite,
}

/// Publishes a push on `nodes`, and pins a version with it through the first of them.
async fn pin_new_version(context: &Context, name: &str, nodes: &[usize]) -> Result<PinnedVersion> {
    let (client, push) = (context.get_client(), context.publish_push(nodes).await?);
    // The load may retract a contribution of the served version before the pin arrives.
    let served = wait_until(PROGRESS_TIMEOUT, || async {
        let served = client.fleet.get_version(nodes[0]).await?;
        let response = wait_until(PROGRESS_TIMEOUT, || async {
            let response = client.pin_version(nodes[0], name, served.set_digest).await;
            let is_final = is_acknowledged(&response) || has_error_code(&response, "version_gone");
            ensure!(is_final, "the last response was {response:?}");
            Ok(response)
        });
        ensure!(is_acknowledged(&response.await?), "every served version was gone");
        Ok(served)
    });
    let served = served.await.with_context(|| format!("node {} did not pin {name}", nodes[0]))?;
    context
        .log_step(format!("pinned {:.16} as {name} through node {}", served.set_digest, nodes[0]));
    Ok(PinnedVersion { set_digest: served.set_digest, model_hash: served.model_hash, push })
}

/// Repeats a pull while its error is transient.
async fn pull_version(
    context: &Context,
    node: usize,
    selector: &Selector,
) -> Result<Result<PulledModel, Response>> {
    wait_until(PROGRESS_TIMEOUT, || async {
        match context.get_client().pull_version(node, selector.clone()).await {
            Err(response)
                if !matches!(response, Response::Error { status: 404 | 409 | 410, .. }) =>
            {
                Err(anyhow!("node {node} answered the pull of {selector:?} with {response:?}"))
            }
            result => Ok(result),
        }
    })
    .await
}

/// Requires every node to serve the pinned bytes, and to report the retraction of its push.
async fn pull_retracted_pin(
    context: &Context,
    pinned: &PinnedVersion,
    selector: Selector,
) -> Result<()> {
    let nodes = context.list_nodes();
    let results =
        try_join_all(nodes.iter().map(|&node| pull_version(context, node, &selector))).await?;
    for (node, result) in results.iter().enumerate() {
        let is_correct = result.as_ref().is_ok_and(|model| {
            model.download.computed_hash == pinned.model_hash && model.retracted_count > 0
        });
        context.require(is_correct, || format!("node {node} gave {result:?} for {selector:?}"));
    }
    Ok(())
}

async fn require_pull_error(context: &Context, selector: Selector, code: &str) -> Result<()> {
    for node in context.list_nodes() {
        let result = pull_version(context, node, &selector).await?;
        let is_expected = result.as_ref().is_err_and(|response| has_error_code(response, code));
        context.require(is_expected, || {
            format!("node {node} gave {result:?} for {selector:?}, expected {code}")
        });
    }
    Ok(())
}

async fn unpin_version(context: &Context, name: &str, set_digest: Hash) -> Result<()> {
    let node = context.shuffle_nodes()[0];
    wait_until(PROGRESS_TIMEOUT, || async {
        let response = context.get_client().unpin_version(node, name, set_digest).await;
        ensure!(is_acknowledged(&response), "the last response to the unpin was {response:?}");
        Ok(())
    })
    .await?;
    sleep_seconds(SPREAD_SECONDS).await;
    Ok(())
}

/// Pulls one node's version from every node, at once and after a push. The checker judges each pull.
async fn pull_earlier_version(context: &Context) -> Result<usize> {
    let nodes = context.shuffle_nodes();
    let selector =
        Selector::Digest(context.get_client().fleet.get_version(nodes[0]).await?.set_digest);
    let pull_everywhere =
        || try_join_all(nodes.iter().map(|&node| pull_version(context, node, &selector)));
    let mut results = pull_everywhere().await?;
    context.publish_push(&nodes).await?;
    results.extend(pull_everywhere().await?);
    Ok(results.iter().flatten().count())
}

/// A version that is pinned on one node is pulled from every node, after retractions and after all
/// nodes were killed and started again.
pub async fn pull_pin_after_restart(context: &Context) -> Result<()> {
    let mut served_count = 0;
    for round in 0..context.select_by_suite(1, 3) {
        let (name, nodes) = (format!("paper-{round}"), context.shuffle_nodes());
        let pinned = pin_new_version(context, &name, &nodes).await?;
        context.publish_write(&pinned.push.to_retraction(), &nodes).await?;
        for _ in 0..context.select_by_suite(3, 8) {
            served_count += pull_earlier_version(context).await?;
            context.sleep_randomly(0.5..1.5).await;
        }
        context.kill_nodes(&nodes)?;
        context.start_nodes(&context.shuffle_nodes())?;
        context.wait_until_recovered().await?;
        pull_retracted_pin(context, &pinned, Selector::Pin(name.clone())).await?;
        pull_retracted_pin(context, &pinned, Selector::Digest(pinned.set_digest)).await?;

        unpin_version(context, &name, pinned.set_digest).await?;
        let retry = context.get_client().pin_version(nodes[1], &name, pinned.set_digest).await;
        context.require(!is_acknowledged(&retry), || "a retry undid the unpin".into());
        require_pull_error(context, Selector::Pin(name), "version_not_found").await?;
        require_pull_error(context, Selector::Digest(pinned.set_digest), "version_gone").await?;
    }
    ensure!(served_count > 0, "precondition: every earlier version was gone");
    Ok(())
}

/// Both sides of a partition pin one name, and retract a contribution of their version.
pub async fn pin_across_partition(context: &Context) -> Result<()> {
    let sides: [&[usize]; 2] = [&[0, 4, 1, 5], &[2, 6, 3, 7]];
    let firewall = context.partition_nodes(&sides)?;
    let mut versions = Vec::new();
    for side in sides {
        let pinned = pin_new_version(context, "stable", side).await?;
        context.publish_write(&pinned.push.to_retraction(), side).await?;
        versions.push(pinned);
    }
    firewall.heal_network()?;
    context.wait_until_recovered().await?;
    sleep_seconds(SPREAD_SECONDS).await;
    require_pull_error(context, Selector::Pin("stable".into()), "conflict").await?;
    for pinned in &versions {
        pull_retracted_pin(context, pinned, Selector::Digest(pinned.set_digest)).await?;
    }
    unpin_version(context, "stable", versions[0].set_digest).await?;
    pull_retracted_pin(context, &versions[1], Selector::Pin("stable".into())).await
}
