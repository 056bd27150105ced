//! The node's status and metrics.

pub(super) mod monitoring;
pub(super) mod node_status;
