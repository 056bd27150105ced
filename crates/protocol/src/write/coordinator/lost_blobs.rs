//! An unpin or a deactivation leases the pool's base like a push, so that one survivor can serve the
//! pool. Unlike a push, it must also get through when that base is lost. A team's deactivation must
//! also get through when some of its payloads are.

use std::time::Duration;

use mergemesh_types::PayloadId;

use super::{Phase, Write, phases::send_prepare};
use crate::{
    Message,
    context::Context,
    wire::ReplicaStatus,
    write::{WriteView, error::GoneBlobs, request::WriteRequest, tuning::GONE_TIMEOUT},
};

impl Write {
    /// Returns the leased base, if the write can do without it.
    pub(super) fn get_optional_base_id(&self) -> Option<PayloadId> {
        let base = self.plan.base.filter(|_| self.request.allows_lost_base());
        base.map(|base| base.get_payload_id())
    }

    pub(super) fn find_gone_blobs(&self, now: Duration, view: WriteView) -> Option<GoneBlobs> {
        // A failed replica holds no lease, and so fetches nothing.
        let local = self.replicas.first().filter(|local| {
            self.phase == Phase::Preparing
                && matches!(local.status, ReplicaStatus::Preparing { .. })
        })?;
        self.plan.recalled.find_gone_blobs(view, now, local.selected_at)
    }

    /// Stops waiting for the optional blobs for which a search of the fleet has found no holder.
    pub(super) fn omit_lost_blobs(&mut self, context: &mut Context, view: WriteView) {
        let is_lost = |base_id| {
            view.transfers.is_absent(&base_id)
                || view.transfers.is_gone(view.blobs, context.now, &base_id, GONE_TIMEOUT)
        };
        let blob_count = self.plan.blobs.len();
        if self.phase == Phase::Preparing && self.get_optional_base_id().is_some_and(is_lost) {
            self.plan.omit_base();
        }
        // Only a finalized fleet has a record kind for a deactivation without a lease.
        if matches!(self.request, WriteRequest::DeactivateTeam(_))
            && view.records.get_fleet_facts().is_finalized(6)
            && let Some(gone) = self.find_gone_blobs(context.now, view)
        {
            self.plan.omit_lost_payloads(gone);
        }
        if self.plan.blobs.len() == blob_count {
            return;
        }
        // A renewal does not change the blobs of a lease, so each waiting replica needs a new one.
        for replica in &self.replicas {
            if !matches!(replica.status, ReplicaStatus::Prepared | ReplicaStatus::Failed) {
                let release = Message::Release { write_id: self.id };
                view.links.send_message(context, replica.link, release);
                send_prepare(context, view, self.id, &self.plan, replica);
            }
        }
    }
}
