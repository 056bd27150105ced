//! Which members a fleet-wide answer must cover.

use std::{collections::HashSet, sync::Arc};

use mergemesh_protocol::{Event, Identity};
use mergemesh_types::Hash;

use crate::{Node, events::EventSink};

/// Identifies a running node. The node id alone does not, since copies of a data directory share it.
pub(super) type ProcessKey = (Hash, Arc<str>);

pub(super) fn get_process_key(identity: &Identity) -> ProcessKey {
    (identity.node_id, identity.address.clone())
}

impl Node {
    /// Returns the known members at other addresses than `answered`, with whether each is up. It omits
    /// the earlier address of a node that has stopped there, and answers from another one.
    pub(super) fn list_other_members<'a>(
        &self,
        answered: impl Iterator<Item = &'a Identity>,
    ) -> Vec<(Identity, bool)> {
        let (node_ids, addresses): (HashSet<_>, HashSet<_>) =
            answered.map(|identity| (identity.node_id, &identity.address)).unzip();
        let state = self.read_state();
        let has_moved = |member: &Identity| {
            node_ids.contains(&member.node_id) && state.core.has_member_stopped(&member.address)
        };
        let others = (state.core.iter_members())
            .filter(|(member, _)| !addresses.contains(&member.address) && !has_moved(member));
        others.map(|(identity, is_live)| (identity.clone(), is_live)).collect()
    }

    /// Must be called only after the node has stopped answering clients.
    pub(crate) async fn announce_shutdown(&self) {
        self.0.driver.send_event(Event::ShutdownStarted);
        // A peer answers the refresh's probe after it has read the announcement.
        self.0.driver.refresh_records().await;
    }
}
