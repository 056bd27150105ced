//! A scenario's own writes to slots and channels, which are part of the checked history.

use anyhow::{Context as _, Result, anyhow, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use mergemesh_harness::{
    client::{Delivery, PreparedWrite},
    load::wait_until,
    record::Response,
    slots::{GuardedAction, GuardedRequest, PushTarget, SlotDelta, TargetVersion},
    versions::{PulledModel, Selector},
};
use mergemesh_types::Hash;

use crate::{context::Context, requests::PROGRESS_TIMEOUT};

/// How often a scenario repeats a rollback that gives `conflict`, each time with new heads.
const MAX_ROLLBACK_RETRY_COUNT: usize = 3;

impl Context {
    /// Returns a request without a body or a head.
    pub fn create_request(&self, action: GuardedAction) -> GuardedRequest {
        GuardedRequest::new(action, Bytes::new())
    }

    /// Returns a new delta for the slot of `first`, and its upload without a head.
    pub async fn prepare_upload(
        &self,
        first: &SlotDelta,
        create_action: impl FnOnce(SlotDelta) -> GuardedAction,
    ) -> Result<(SlotDelta, GuardedRequest)> {
        let index = self.allocate_index();
        let (delta, body) = self.get_client().prepare_slot_delta(first.slot, index).await?;
        Ok((delta, GuardedRequest::new(create_action(delta), body)))
    }

    pub async fn prepare_slot_push(
        &self,
        first: &SlotDelta,
    ) -> Result<(SlotDelta, GuardedRequest)> {
        self.prepare_upload(first, |delta| GuardedAction::Push(delta, PushTarget::Named)).await
    }

    pub async fn prepare_stage(&self, first: &SlotDelta) -> Result<(SlotDelta, GuardedRequest)> {
        self.prepare_upload(first, |delta| GuardedAction::Stage(delta, PushTarget::Named)).await
    }

    pub async fn prepare_retraction(&self, delta: &SlotDelta) -> Result<PreparedWrite> {
        Ok(self.get_client().prepare_push(delta.get_key()).await?.to_retraction())
    }

    /// Publishes the first delta of a slot that the load does not write, on all nodes.
    pub async fn create_slot(&self, target: PushTarget) -> Result<SlotDelta> {
        let (delta, body) = self.get_client().prepare_slot_delta(self.allocate_index(), 0).await?;
        let nodes = self.shuffle_nodes();
        self.save_guarded(GuardedRequest::new(GuardedAction::Push(delta, target), body), nodes[0])
            .await?;
        self.wait_for_state(&delta, "live", &nodes).await.map(|()| delta)
    }

    /// Saves a push to the slot of `first` through `nodes[0]`, and waits until `nodes` serve it.
    pub async fn replace_in_slot(&self, first: &SlotDelta, nodes: &[usize]) -> Result<SlotDelta> {
        let (delta, push) = self.prepare_slot_push(first).await?;
        self.save_guarded(push, nodes[0]).await?;
        self.wait_for_state(&delta, "live", nodes).await.map(|()| delta)
    }

    /// Returns `request` with the heads that `node` has now.
    pub async fn fix_heads(&self, request: GuardedRequest, node: usize) -> Result<GuardedRequest> {
        wait_until(PROGRESS_TIMEOUT, || async {
            let mut request = request.clone();
            let result = self.get_client().read_heads(&mut request, node).await;
            result.map_err(|response| {
                anyhow!("node {node} answered a head's read with {response:?}")
            })?;
            Ok(request)
        })
        .await
    }

    /// Repeats `request` through `node` while its error is transient, and returns the last response.
    pub async fn complete_guarded(
        &self,
        request: &GuardedRequest,
        node: usize,
    ) -> Result<Response> {
        let response = wait_until(PROGRESS_TIMEOUT, || async {
            let delivery = self.get_client().build_delivery(node);
            let delivery = Delivery { max_attempts: 1, should_probe: false, ..delivery };
            let response = self.get_client().send_guarded(request, delivery).await;
            ensure!(
                !response.is_retriable(),
                "node {node} gave {response:?} for {:?}",
                request.action
            );
            Ok(response)
        });
        let response = response.await?;
        self.log_step(format!("node {node}: {:?}: {response:?}", request.action));
        Ok(response)
    }

    /// Fixes the heads of `request` and saves it, both through `node`. Returns it for a retry.
    pub async fn save_guarded(
        &self,
        request: GuardedRequest,
        node: usize,
    ) -> Result<GuardedRequest> {
        let mut request = self.fix_heads(request, node).await?;
        let mut response = self.complete_guarded(&request, node).await?;
        // A duplicate of the load may follow the read of a rollback's heads. The checker verifies that cause.
        for _ in 0..MAX_ROLLBACK_RETRY_COUNT {
            let is_rollback = matches!(request.action, GuardedAction::Rollback(_));
            if !is_rollback || response.get_error_code() != Some("conflict") {
                break;
            }
            request = self.fix_heads(self.create_request(request.action), node).await?;
            response = self.complete_guarded(&request, node).await?;
        }
        ensure!(
            response.is_acknowledged(),
            "node {node} gave {response:?} for {:?}",
            request.action
        );
        Ok(request)
    }

    pub async fn save_action(&self, action: GuardedAction, node: usize) -> Result<GuardedRequest> {
        self.save_guarded(self.create_request(action), node).await
    }

    /// Requires `node` to answer `request` with the error `code`.
    pub async fn require_error(
        &self,
        request: &GuardedRequest,
        node: usize,
        code: &str,
    ) -> Result<()> {
        let response = self.complete_guarded(request, node).await?;
        self.require(response.get_error_code() == Some(code), || {
            format!("node {node} gave {response:?} for {:?}, expected {code}", request.action)
        });
        Ok(())
    }

    /// Requires `node` to answer a retry of `request` as a duplicate.
    pub async fn require_duplicate(&self, request: &GuardedRequest, node: usize) -> Result<()> {
        let response = self.complete_guarded(request, node).await?;
        self.require(matches!(response, Response::Acknowledged { is_duplicate: true, .. }), || {
            format!("node {node} gave {response:?} for a retry of {:?}", request.action)
        });
        Ok(())
    }

    /// Waits until each of `nodes` lists `delta` with `state`, and serves it only if that is `live`.
    pub async fn wait_for_state(
        &self,
        delta: &SlotDelta,
        state: &str,
        nodes: &[usize],
    ) -> Result<()> {
        let (fleet, id) = (&self.get_client().fleet, delta.get_contribution_id());
        let path = fleet.format_pool_path(&format!("/contributions/{id}"));
        let replies = self.wait_for_replies(nodes, &path, |reply| reply.body["state"] == state);
        replies.await.with_context(|| format!("expected the state {state}"))?;
        let wait_for_node = |&node: &usize| {
            wait_until(PROGRESS_TIMEOUT, move || async move {
                let entries = fleet.get_manifest(node).await?.contributions;
                let is_served = entries.iter().any(|entry| entry.contribution_id == id);
                ensure!(
                    is_served == (state == "live"),
                    "node {node} has not published {id:.16} as {state}"
                );
                Ok(())
            })
        };
        try_join_all(nodes.iter().map(wait_for_node)).await.map(drop)
    }

    /// Waits until each of `nodes` holds the payload of `delta`, or until none does.
    pub async fn wait_for_payload(
        &self,
        delta: &SlotDelta,
        is_held: bool,
        nodes: &[usize],
    ) -> Result<()> {
        let check_node = |&node: &usize| async move {
            let actual = self.get_client().fleet.has_payload(node, delta.payload_hash).await?;
            ensure!(actual == is_held, "node {node} holds the payload of {delta:?}: {actual}");
            Ok(())
        };
        // All must agree at once, since a read fetches an evicted payload again from any holder.
        wait_until(PROGRESS_TIMEOUT, || try_join_all(nodes.iter().map(check_node))).await.map(drop)
    }

    pub async fn read_served_version(&self, node: usize) -> Result<TargetVersion> {
        let manifest = self.get_client().fleet.get_manifest(node).await?;
        Ok(TargetVersion::from(&manifest))
    }

    /// Pulls from each of `nodes` until it gives the version `set_digest`.
    pub async fn wait_for_pulls(
        &self,
        selector: &Selector,
        set_digest: Hash,
        nodes: &[usize],
    ) -> Result<Vec<PulledModel>> {
        let wait_for_node = |&node: &usize| {
            wait_until(PROGRESS_TIMEOUT, move || async move {
                match self.get_client().pull_version(node, selector.clone()).await {
                    Ok(model) if model.download.set_digest == set_digest => Ok(model),
                    result => Err(anyhow!("node {node} gave {result:?} for {selector:?}")),
                }
            })
        };
        try_join_all(nodes.iter().map(wait_for_node)).await
    }
}
