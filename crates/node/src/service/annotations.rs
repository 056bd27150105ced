//! Reads and writes a version's annotations, and checks a promotion against them before it merges.

use std::collections::BTreeMap;

use mergemesh_api::{
    AnnotateParameters, AnnotateResponse, AnnotatedVersion, AnnotatedVersionPage,
    AnnotatedVersionParameters, ApiError, DEFAULT_PAGE_LIMIT, PoolAddress, Principal, TimeCursor,
    VersionAnnotations, VersionParameters, VersionSelector, validate_annotations,
};
use mergemesh_protocol::{AnnotateRequest, WriteRequest, check_requirements};
use mergemesh_types::{Hash, Requirement};

use super::{audit::MAX_PAGE_SIZE, convert_write_error, writes::create_requester};
use crate::Node;

impl Node {
    pub(super) fn read_annotations(&self, pool_id: &Hash, set_digest: Hash) -> VersionAnnotations {
        let state = self.read_state();
        let annotations = state.core.get_pools().get_pool(pool_id).map(|pool| &pool.annotations);
        VersionAnnotations {
            set_digest,
            sequence: annotations.map_or(0, |it| it.get_sequence(&set_digest)),
            annotations: annotations.map(|it| it.get_values(&set_digest)).unwrap_or_default(),
        }
    }

    /// Any set digest has annotations, also one whose manifest no node has any longer.
    pub async fn get_annotations(
        &self,
        address: &PoolAddress,
        version: Option<String>,
    ) -> Result<VersionAnnotations, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        let set_digest = match VersionSelector::parse(version.as_deref())? {
            VersionSelector::Digest(set_digest) => set_digest,
            _ => {
                let parameters = VersionParameters { version, ..Default::default() };
                self.describe_version(address, &parameters).await?.set_digest
            }
        };
        Ok(self.read_annotations(&pool_id, set_digest))
    }

    pub async fn list_annotated_versions(
        &self,
        address: &PoolAddress,
        AnnotatedVersionParameters { cursor, limit }: AnnotatedVersionParameters,
    ) -> Result<AnnotatedVersionPage, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        let find_version_before = |TimeCursor(time_ms, set_digest)| {
            let state = self.read_state();
            state
                .core
                .get_pools()
                .get_pool(&pool_id)?
                .annotations
                .find_version_before((time_ms, set_digest))
        };
        let mut position = cursor.unwrap_or(TimeCursor(u64::MAX, Hash::default()));
        let (limit, mut versions, mut size) = (limit.unwrap_or(DEFAULT_PAGE_LIMIT), Vec::new(), 0);
        while let Some((annotated_at_ms, set_digest)) =
            self.run_bulk_read(|| self.read_with_loads(|| find_version_before(position))).await?
        {
            if versions.len() == limit || size > MAX_PAGE_SIZE {
                return Ok(AnnotatedVersionPage { versions, next_cursor: Some(position) });
            }
            let version = self.run_bulk_read(|| self.read_annotations(&pool_id, set_digest)).await;
            size += version
                .annotations
                .iter()
                .map(|(key, value)| key.len() + value.len())
                .sum::<usize>();
            versions.push(AnnotatedVersion { annotated_at_ms, version });
            position = TimeCursor(annotated_at_ms, set_digest);
        }
        Ok(AnnotatedVersionPage { versions, next_cursor: None })
    }

    pub async fn annotate_version(
        &self,
        address: &PoolAddress,
        principal: &Principal,
        AnnotateParameters { version, sequence }: AnnotateParameters,
        values: BTreeMap<String, String>,
    ) -> Result<AnnotateResponse, ApiError> {
        validate_annotations(&values)?;
        let pool_id = self.resolve_pool(address).await?;
        let set_digest = self.get_annotations(address, Some(version)).await?.set_digest;
        // A mistyped digest must not take the results. One with annotations has passed this check.
        if self.read_annotations(&pool_id, set_digest).sequence == 0 {
            self.describe_digest(pool_id, set_digest).await?;
        }
        let (observed_sequence, requester) = (sequence, create_requester(principal));
        let request = AnnotateRequest { pool_id, set_digest, observed_sequence, values, requester };
        let ack = self.write(WriteRequest::Annotate(request)).await?;
        self.wait_for_local_copy(&ack).await?;
        Ok(AnnotateResponse {
            version: self.read_annotations(&pool_id, set_digest),
            duplicate: ack.is_duplicate,
            replicas: ack.replicas.to_vec(),
            replica_regions: ack.replica_regions,
        })
    }

    /// Refuses a promotion to the channel `name` before its model is derived. The write checks again.
    pub(super) fn check_requirements(
        &self,
        pool_id: &Hash,
        name: &str,
        set_digest: Hash,
        requirements: &[Requirement],
        principal: &Principal,
    ) -> Result<(), ApiError> {
        let state = self.read_state();
        let Some(pool) = state.core.get_pools().get_pool(pool_id) else { return Ok(()) };
        check_requirements(pool, name, set_digest, requirements, &create_requester(principal))
            .map_err(convert_write_error)
    }
}
