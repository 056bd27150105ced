//! How fleet-wide answers name a process, and how it says that it will give no more.

use std::sync::Arc;

use mergemesh_api::NodeIdentity;
use mergemesh_protocol::{Event, Identity};
use mergemesh_types::Hash;

use crate::{Node, events::EventSink};

/// Identifies a running node. The node id alone does not, since copies of a data directory share it.
pub(super) type ProcessKey = (Hash, Arc<str>);

pub(super) fn get_process_key(identity: &Identity) -> ProcessKey {
    (identity.node_id, identity.address.clone())
}

pub(super) fn get_listed_process_key(identity: &NodeIdentity) -> ProcessKey {
    (identity.node_id, identity.address.as_str().into())
}

impl Node {
    /// Must be called only after the node has stopped answering clients.
    pub(crate) async fn announce_shutdown(&self) {
        self.0.driver.send_event(Event::ShutdownStarted);
        // A peer answers the refresh's probe after it has read the announcement.
        self.0.driver.refresh_records().await;
    }
}
