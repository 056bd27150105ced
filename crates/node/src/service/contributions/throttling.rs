//! Refuses a push before its upload, if its team pushes too fast.

use mergemesh_api::{ApiError, Principal};
use mergemesh_protocol::Overload;

use crate::Node;

impl Node {
    pub(super) fn check_push_rate(&self, principal: &Principal) -> Result<(), ApiError> {
        let team = &principal.team;
        let result = self.read_state().core.check_backlog(self.compute_team_id());
        result.map_err(|Overload { backlog, retry_after }| {
            let message = format!(
                "team {team:?} pushes faster than the fleet transfers, and its earlier payloads need another {backlog:.1?}; retry in {retry_after:.1?}"
            );
            ApiError::for_throttled_push(message, retry_after)
        })
    }
}
