//! The results and notes that are attached to a version.

use std::collections::BTreeMap;

use mergemesh_types::{Hash, Requirement, validate_annotation_key};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{ApiError, ErrorCode, TimeCursor, name::validate_line, quote_text};

/// In bytes of UTF-8.
const MAX_VALUE_LENGTH: usize = 1024;
/// The keys and the values of one write. With their lengths, they fit in one record.
const MAX_WRITE_SIZE: usize = 48 * 1024;

fn create_parameter_error(message: impl ToString) -> ApiError {
    ApiError::new(ErrorCode::InvalidParameter, message)
}

pub fn validate_annotations(values: &BTreeMap<String, String>) -> Result<(), ApiError> {
    for (key, value) in values {
        validate_annotation_key(key).map_err(create_parameter_error)?;
        let subject = format!("the value of key {}", quote_text(key));
        // It is probably the unset variable of an evaluation that has failed.
        if value.trim().is_empty() {
            return Err(create_parameter_error(format!("{subject} is empty")));
        }
        validate_line(&subject, value, MAX_VALUE_LENGTH)?;
    }
    match values.iter().map(|(key, value)| key.len() + value.len()).sum() {
        1..=MAX_WRITE_SIZE => Ok(()),
        size => Err(create_parameter_error(format!(
            "the keys and values of one write must have 1 to {MAX_WRITE_SIZE} bytes, got {size}"
        ))),
    }
}

pub(crate) fn check_requirement_count(count: usize) -> Result<(), ApiError> {
    let limit = Requirement::MAX_COUNT;
    let message = || format!("require takes at most {limit} requirements, got {count}");
    (count <= limit).then_some(()).ok_or_else(|| create_parameter_error(message()))
}

/// Parses the parameter `require`.
pub fn parse_requirements(text: Option<&str>) -> Result<Vec<Requirement>, ApiError> {
    let texts = Vec::from_iter(text.into_iter().flat_map(|it| it.split(Requirement::SEPARATOR)));
    check_requirement_count(texts.len())?;
    texts.into_iter().map(|text| text.parse().map_err(create_parameter_error)).collect()
}

/// Returns the parameter `require`.
pub fn format_requirements(requirements: &[Requirement]) -> Option<String> {
    let texts = Vec::from_iter(requirements.iter().map(Requirement::to_string));
    (!texts.is_empty()).then(|| texts.join(&Requirement::SEPARATOR.to_string()))
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AnnotationParameters {
    /// `latest` (default), a set digest, or the name of a pin or a channel.
    pub version: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AnnotateParameters {
    /// The set digest that was evaluated, `latest`, or the name of a pin or a channel.
    pub version: String,
    /// From `GET annotations`, so that a retry undoes no later write. The write gets `conflict` if one
    /// of its keys has got another value since.
    pub sequence: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionAnnotations {
    #[schema(value_type = String)]
    pub set_digest: Hash,
    /// What the next write names. It is 0 without annotations.
    pub sequence: u64,
    /// The latest value of each key, as it was written.
    pub annotations: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AnnotateResponse {
    /// All annotations of the version after the write.
    #[serde(flatten)]
    pub version: VersionAnnotations,
    /// True if the request changed nothing.
    pub duplicate: bool,
    /// The nodes on which the write is durable.
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
    /// The distinct regions of `replicas`. It has one entry if no second region could take the write.
    pub replica_regions: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AnnotatedVersionParameters {
    /// The `next_cursor` of the previous page, from any node.
    #[param(value_type = Option<String>)]
    pub cursor: Option<TimeCursor>,
    /// From 1 to 10,000. Default 1,000.
    pub limit: Option<usize>,
}

/// The versions that have annotations, whichever nodes have published them, latest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AnnotatedVersionPage {
    pub versions: Vec<AnnotatedVersion>,
    /// Null on the last page.
    #[schema(value_type = Option<String>)]
    pub next_cursor: Option<TimeCursor>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AnnotatedVersion {
    /// The Unix time of its first annotation.
    pub annotated_at_ms: u64,
    #[serde(flatten)]
    pub version: VersionAnnotations,
}

/// Returns `KEY=VALUE` for each annotation, separated by spaces.
pub fn format_annotations(annotations: &BTreeMap<String, String>) -> String {
    Vec::from_iter(annotations.iter().map(|(key, value)| format!("{key}={value}"))).join(" ")
}
