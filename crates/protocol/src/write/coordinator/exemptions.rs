//! An unpin is urgent, and its record needs no file. Once one replica holds the pool's base, the slow and the
//! full replicas therefore store only that record. No replica is exempt from a payload of the write.

use super::{Replica, Write, phases::send_prepare};
use crate::{
    Message,
    context::Context,
    wire::ReplicaStatus,
    write::{WriteView, tuning::EXEMPTION_TIMEOUT},
};

impl Replica {
    pub(super) fn holds_blobs(&self) -> bool {
        !self.is_exempt && matches!(self.status, ReplicaStatus::Prepared | ReplicaStatus::Committed)
    }
}

impl Write {
    pub(super) fn allows_exemptions(&self) -> bool {
        let base_id = self.get_optional_base_id();
        let mut awaited = self.plan.blobs.iter().filter(|leased| leased.is_awaited);
        self.request.allows_lost_base()
            && awaited.all(|it| Some(it.blob.get_payload_id()) == base_id)
    }

    pub(super) fn exempt_waiting_replicas(&mut self, context: &mut Context, view: WriteView) {
        let now = context.now;
        let is_overdue = |local: &Replica| now > local.selected_at + EXEMPTION_TIMEOUT;
        let is_holder =
            |it: &Replica| it.holds_blobs() && self.is_replica_on_schedule(context, view, it);
        if !self.allows_exemptions()
            || !self.replicas.first().is_some_and(is_overdue)
            || !self.iter_counted_replicas().any(is_holder)
        {
            return;
        }
        for replica in &mut self.replicas {
            let is_waiting = match replica.status {
                ReplicaStatus::Prepared | ReplicaStatus::Committed => false,
                // An exempt replica can still report a full disk for its earlier lease.
                ReplicaStatus::Failed => self.full_node_ids.remove(&replica.node_id),
                _ => !replica.is_exempt,
            };
            if is_waiting {
                (replica.is_exempt, replica.has_commit) = (true, false);
                (replica.status, replica.last_poll) =
                    (ReplicaStatus::Preparing { progress: 0 }, now);
                // A renewal does not change the blobs of a lease.
                let release = Message::Release { write_id: self.id };
                view.links.send_message(context, replica.link, release);
                send_prepare(context, view, self.id, &self.plan, replica);
            }
        }
    }
}
