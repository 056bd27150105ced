//! Refuses a push before its upload, if its team pushes too fast.

use mergemesh_api::{ApiError, Principal};
use mergemesh_protocol::Overload;

use mergemesh_types::Hash;

use crate::{Node, service::writes::create_requester};

impl Node {
    pub(super) fn check_push_rate(
        &self,
        pool_id: &Hash,
        principal: &Principal,
    ) -> Result<(), ApiError> {
        let unix_ms = mergemesh_api::get_unix_time_ms();
        let team = &principal.team;
        let core = &self.read_state().core;
        let pool =
            core.get_pools().get_pool(pool_id).filter(|_| !create_requester(principal).is_admin);
        if let Some((max_rate, retry_after)) =
            pool.and_then(|pool| pool.compute_rate_delay(team, unix_ms))
        {
            let message = format!(
                "team {team:?} has exceeded the pool's max-rate of {max_rate} bytes per second; retry in {retry_after:.1?}"
            );
            return Err(ApiError::for_throttled_push(message, retry_after));
        }
        core.check_backlog(self.compute_team_id()).map_err(|Overload { backlog, retry_after }| {
            let message = format!(
                "team {team:?} pushes faster than the fleet transfers, with a backlog of {backlog:.1?}; retry in {retry_after:.1?}"
            );
            ApiError::for_throttled_push(message, retry_after)
        })
    }
}
