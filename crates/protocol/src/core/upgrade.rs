//! Routes what concerns the releases of this node and its peers.

use mergemesh_crdt::FleetFact;

use super::Core;
use crate::{FinalizationError, PROTOCOL_VERSION, Release, ReleaseReport, upgrade};

impl Core {
    /// Returns whether this node may write what the previous release cannot open.
    pub fn is_finalized(&self) -> bool {
        self.records.get_fleet_facts().is_finalized(PROTOCOL_VERSION)
    }

    pub fn create_release_report(&self) -> ReleaseReport {
        ReleaseReport { identity: self.get_identity().clone(), release: Release::get_current() }
    }

    /// Returns the facts that end an upgrade, and that remove the members whose node ids start with
    /// `removed_prefixes`. `reports` are the answers to a query that has just ended.
    pub fn plan_finalization(
        &self,
        reports: &[ReleaseReport],
        removed_prefixes: &[String],
    ) -> Result<Vec<FleetFact>, FinalizationError> {
        upgrade::plan_finalization(&self.peers, &self.records, reports, removed_prefixes)
    }
}
