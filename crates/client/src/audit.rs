//! The writes of a pool or of the fleet.

use mergemesh_api::{AuditPage, AuditParameters, MAX_PAGE_LIMIT, PoolAddress};
use reqwest::Method;

use crate::{Client, ClientError, failover::Operation};

impl Client {
    /// Returns the latest `limit` writes that match, in as many requests as that takes. Without `pool`,
    /// they are those that concern no pool.
    pub async fn list_writes(
        &self,
        pool: Option<&PoolAddress>,
        mut parameters: AuditParameters,
        limit: usize,
    ) -> Result<AuditPage, ClientError> {
        let pool = pool.map(PoolAddress::to_string);
        let segments = pool.as_deref().map_or(vec!["audit"], |pool| vec!["pools", pool, "audit"]);
        let mut writes = Vec::new();
        loop {
            parameters.limit = Some((limit - writes.len()).min(MAX_PAGE_LIMIT));
            let page: AuditPage =
                self.call_json(Operation::Read, Method::GET, &segments, &parameters, None).await?;
            writes.extend(page.writes);
            parameters.cursor = page.next_cursor;
            if page.next_cursor.is_none() || writes.len() >= limit {
                return Ok(AuditPage { writes, next_cursor: page.next_cursor });
            }
        }
    }
}
