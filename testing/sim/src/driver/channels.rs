//! How a node answers a read of a channel, and the deliberate defects that concern channels.

use mergemesh_crdt::{ChannelVersion, Promotion};
use mergemesh_protocol::WriteRequest;

use crate::{Defect, world::World};

impl World {
    /// `head` is the highest-ordered promotion that the node has stored for the channel.
    pub fn resolve_channel(&self, node: usize, head: &Promotion) -> Option<ChannelVersion> {
        let core = &self.hosts[node].process.as_ref()?.core;
        let served = core.get_served_channel(&head.pool_id, &head.name);
        match self.scenario.defect {
            Some(Defect::ServeChannelEarly) => Some(head.current),
            Some(Defect::UnpinChannelFirst) => served.filter(|served| *served == head.current),
            _ => served,
        }
    }

    pub fn corrupt_promotion(&self, request: &mut WriteRequest) {
        let WriteRequest::Promote(promotion) = request else { return };
        match self.scenario.defect {
            Some(Defect::DropChannelHead) => promotion.guard.head = None,
            Some(Defect::SkipChannelFiles) if !promotion.is_uploaded => {
                promotion.skipped_blobs.extend(promotion.version.get_blobs().map(|blob| blob.hash))
            }
            Some(Defect::PromoteRetracted) => promotion.contributions = Default::default(),
            _ => {}
        }
    }
}
