//! Sends the steps of a schedule with slots.

use anyhow::{Result, ensure};
use bytes::Bytes;
use tokio_util::sync::CancellationToken;

use super::{
    GuardedAction, GuardedRequest, PushTarget, SlotDelta,
    schedule::{SlotCommand, SlotStep, format_channel_name, is_implicit_slot},
};
use crate::{
    client::{Client, Delivery},
    clock::{get_time, sleep_until},
    record::Response,
    versions::Selector,
};

impl Client {
    /// Saves the first delta of a slot, which sets the slot's weight.
    pub(crate) async fn preload_slot(
        &self,
        (delta, body): (SlotDelta, Bytes),
        delivery: Delivery,
    ) -> Result<()> {
        let slot = delta.slot;
        let is_implicit = is_implicit_slot(&self.workload, slot);
        let target = if is_implicit { PushTarget::Implicit } else { PushTarget::Named };
        let request = GuardedRequest::new(GuardedAction::Push(delta, target), body);
        let response = self.send_guarded(&request, delivery).await;
        ensure!(response.is_acknowledged(), "the preload of slot {slot} failed: {response:?}");
        Ok(())
    }

    pub(crate) async fn prepare_step(&self, step: SlotStep) -> Result<Option<(SlotDelta, Bytes)>> {
        match step.command {
            SlotCommand::Push { slot, index, .. }
            | SlotCommand::Activate { slot, index }
            | SlotCommand::Deactivate { slot, index } => {
                self.prepare_slot_delta(slot, index).await.map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Names the contribution that `node` serves in `slot`, or else the slot's first one.
    async fn find_replaced_target(&self, slot: u32, node: usize) -> Result<PushTarget> {
        let served = self.fleet.get_manifest(node).await.map(|manifest| manifest.contributions);
        let mut ids = served.into_iter().flatten().map(|entry| entry.contribution_id);
        Ok(PushTarget::Replaces(
            match ids.find(|id| self.slot_by_id.lock().get(id) == Some(&slot)) {
                Some(id) => id,
                None => self.prepare_slot_delta(slot, 0).await?.0.get_contribution_id(),
            },
        ))
    }

    /// Sends a pull, or returns the action of a write. A node that cannot name a version gets neither.
    async fn resolve_command(
        &self,
        command: SlotCommand,
        delta: Option<SlotDelta>,
        node: usize,
    ) -> Result<Option<GuardedAction>> {
        let read_version = |depth| async move { self.read_earlier_version(node, depth).await.ok() };
        Ok(match command {
            SlotCommand::Push { slot, is_staged, uses_replaces, .. } => {
                let target = match uses_replaces {
                    true => self.find_replaced_target(slot, node).await?,
                    false => PushTarget::Named,
                };
                let create = if is_staged { GuardedAction::Stage } else { GuardedAction::Push };
                delta.map(|delta| create(delta, target))
            }
            SlotCommand::Activate { .. } => delta.map(GuardedAction::Activate),
            SlotCommand::Deactivate { .. } => delta.map(GuardedAction::Deactivate),
            SlotCommand::Rollback { depth } => {
                read_version(depth).await.map(GuardedAction::Rollback)
            }
            SlotCommand::Promote { channel } => read_version(0).await.map(|version| {
                let channel = format_channel_name(channel);
                GuardedAction::Promote { channel, version, is_previous: false }
            }),
            SlotCommand::PullChannel { channel } => {
                let _ =
                    self.pull_version(node, Selector::Channel(format_channel_name(channel))).await;
                None
            }
            SlotCommand::PullEarlierVersion { depth } => {
                if let Some(version) = read_version(depth).await {
                    let _ = self.pull_version(node, Selector::Digest(version.set_digest)).await;
                }
                None
            }
        })
    }

    /// Sends `step` with the result of [`Self::prepare_step`]. `stop` cancels its delayed requests.
    pub(crate) async fn send_step(
        &self,
        step: SlotStep,
        prepared: Option<(SlotDelta, Bytes)>,
        mut delivery: Delivery,
        stop: &CancellationToken,
    ) -> Result<()> {
        let (delta, body) = prepared.unzip();
        let Some(action) = self.resolve_command(step.command, delta, delivery.node).await? else {
            return Ok(());
        };
        let mut request = GuardedRequest::new(action, body.unwrap_or_default());
        for attempt_count in (1..=delivery.max_attempts).filter(|_| step.has_head) {
            match self.read_heads(&mut request, delivery.node).await {
                Ok(()) => break,
                Err(Response::Malformed(text)) => anyhow::bail!("a head is malformed: {text}"),
                Err(response)
                    if response.is_retriable() && attempt_count < delivery.max_attempts =>
                {
                    delivery.node = self.choose_other_node(delivery.node, delivery.node_limit);
                }
                Err(_) => return Ok(()),
            }
        }
        let (request, start) = (&request, get_time() + step.delay);
        let send_later = |(delay, node)| async move {
            if stop.run_until_cancelled(sleep_until(start + delay)).await.is_some() {
                self.send_guarded(request, Delivery { node, ..delivery }).await;
            }
        };
        futures::future::join_all(
            [(0, delivery.node)].into_iter().chain(step.repeat).map(send_later),
        )
        .await;
        Ok(())
    }
}
