//! The messages by which a cell agrees on its next set. A fault loses them, where TCP would often only
//! delay them.

use mergemesh_protocol::{CutMessage, Event};
use mergemesh_types::Hash;

use super::session::FRAME_SIZE;
use crate::world::World;

impl World {
    pub(in crate::driver) fn send_cut_message(
        &mut self,
        node: usize,
        address: &str,
        pool_id: Hash,
        message: CutMessage,
    ) {
        self.report.sharing.cut_message_count += 1;
        let Some(peer) = self.find_node(address) else { return };
        if matches!(message, CutMessage::Report(_)) {
            self.meter.last_proposer = Some(peer);
        }
        if self.network.is_blocked_either_way(node, peer)
            || self.draw_bool(self.faults.loss_probability)
        {
            return;
        }
        let mut delay = self.network.transmit_message(self.now, node, peer, FRAME_SIZE);
        if self.draw_bool(self.faults.reordering_probability) {
            delay += self.draw_duration(0.001..2.0);
        }
        let sender = self.hosts[node].get_identity().address;
        self.schedule_work(peer, delay, move |world| {
            world.deliver_event(peer, Event::CutMessage { sender, pool_id, message });
        });
    }
}
