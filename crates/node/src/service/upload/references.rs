//! Checks the payload that an upload is chained to.

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_protocol::ReferenceProblem;
use mergemesh_types::{BlobRef, Hash};

use crate::Node;

pub(crate) fn convert_reference_problem(
    reference: Option<BlobRef>,
    problem: ReferenceProblem,
) -> ApiError {
    let encoding = match reference {
        Some(BlobRef { hash, .. }) => format!("an encoding against payload {hash}"),
        None => "an encoding of container version 3".to_owned(),
    };
    let message = format!(
        "this node cannot store {encoding}: {problem}; nothing was changed, so send the encoding against the base, in container version 2"
    );
    ApiError::new(ErrorCode::ReferenceUnavailable, message)
}

impl Node {
    /// Fails unless `team` may upload container 3 with `reference` to the pool.
    pub(crate) fn check_reference(
        &self,
        pool_id: Hash,
        team: &str,
        reference: Option<BlobRef>,
    ) -> Result<(), ApiError> {
        let result = self.read_state().core.check_reference(&pool_id, team, reference);
        result.map_err(|problem| convert_reference_problem(reference, problem))
    }
}
