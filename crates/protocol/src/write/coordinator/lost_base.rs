//! An unpin or a deactivation leases the pool's base like a push, so that one survivor can serve the
//! pool. Unlike a push, it must also get through when that base is lost.

use mergemesh_types::PayloadId;

use super::{Phase, Write, phases::send_prepare};
use crate::{
    Message,
    context::Context,
    wire::ReplicaStatus,
    write::{WriteView, tuning::GONE_TIMEOUT},
};

impl Write {
    /// Returns the leased base, if the write can do without it.
    pub(super) fn get_optional_base_id(&self) -> Option<PayloadId> {
        let base = self.plan.base.filter(|_| self.request.allows_lost_base());
        base.map(|base| base.get_payload_id())
    }

    /// Stops waiting for a base for which a search of the fleet has found no holder.
    pub(super) fn omit_lost_base(&mut self, context: &mut Context, view: WriteView) {
        let is_lost = |base_id| {
            view.transfers.is_absent(&base_id)
                || view.transfers.is_gone(view.blobs, context.now, &base_id, GONE_TIMEOUT)
        };
        if self.phase != Phase::Preparing || !self.get_optional_base_id().is_some_and(is_lost) {
            return;
        }
        self.plan.omit_base();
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
