//! A version's annotations.

use std::collections::BTreeMap;

use mergemesh_api::{
    AnnotateParameters, AnnotateResponse, AnnotatedVersion, AnnotatedVersionPage,
    AnnotatedVersionParameters, AnnotationParameters, MAX_PAGE_LIMIT, PoolAddress,
    VersionAnnotations, validate_annotations,
};
use mergemesh_types::Hash;
use reqwest::Method;

use crate::{Client, ClientError, failover::Operation};

impl Client {
    pub async fn get_annotations(
        &self,
        pool: &PoolAddress,
        set_digest: Hash,
    ) -> Result<VersionAnnotations, ClientError> {
        let query = AnnotationParameters { version: Some(set_digest.to_string()) };
        let segments = ["pools", &pool.to_string(), "annotations"];
        self.call_json(Operation::Read, Method::GET, &segments, &query, None).await
    }

    /// Returns the latest `limit` versions that have annotations, in as many requests as that takes.
    pub async fn list_annotated_versions(
        &self,
        pool: &PoolAddress,
        limit: usize,
    ) -> Result<Vec<AnnotatedVersion>, ClientError> {
        let segments = ["pools", &pool.to_string(), "annotated-versions"];
        let (mut versions, mut query) = (Vec::new(), AnnotatedVersionParameters::default());
        loop {
            query.limit = Some((limit - versions.len()).min(MAX_PAGE_LIMIT));
            let page: AnnotatedVersionPage =
                self.call_json(Operation::Read, Method::GET, &segments, &query, None).await?;
            versions.extend(page.versions);
            query.cursor = page.next_cursor;
            if query.cursor.is_none() || versions.len() >= limit {
                return Ok(versions);
            }
        }
    }

    /// Sets the keys of `values`. No attempt, however late it arrives, undoes a later write.
    pub async fn annotate_version(
        &self,
        pool: &PoolAddress,
        set_digest: Hash,
        values: &BTreeMap<String, String>,
    ) -> Result<AnnotateResponse, ClientError> {
        validate_annotations(values)?;
        let sequence = Some(self.get_annotations(pool, set_digest).await?.sequence);
        let query = AnnotateParameters { version: set_digest.to_string(), sequence };
        let segments = ["pools", &pool.to_string(), "annotations"];
        self.send_json(Operation::IdempotentWrite, Method::POST, &segments, &query, values).await
    }
}
