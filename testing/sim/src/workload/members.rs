//! Removals of members.

use mergemesh_protocol::{MemberSelection, WriteRequest};

use super::RETRY_COUNT;
use crate::world::World;

impl World {
    /// Acts as an admin who removes every member that `node` considers down, even if it is only cut off.
    pub fn remove_down_members(&mut self, node: usize) {
        let Some(process) = self.get_process(node).filter(|it| it.core.is_finalized(6)) else {
            return;
        };
        let members = process.core.select_removable_members(&MemberSelection::default(), &[]);
        let facts = process.core.plan_removal(&members.expect("an empty selection is valid"));
        if !facts.is_empty() {
            self.send_request(node, WriteRequest::AddFleetFacts(facts), RETRY_COUNT);
        }
    }
}
