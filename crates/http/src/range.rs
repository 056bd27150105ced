//! Conditional and range requests (RFC 9110, sections 13 and 14).

use std::ops::Range;

use axum::http::{
    HeaderMap,
    header::{IF_MATCH, IF_RANGE, RANGE},
};
use headers::{ETag, HeaderMapExt, IfMatch, IfNoneMatch, IfRange};
use http_range_header::{ParsedRanges, RangeUnsatisfiableError, parse_range_header};
use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_types::Hash;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Selection {
    PreconditionFailed,
    NotModified,
    Complete,
    Partial(Range<u64>),
    Unsatisfiable,
}

pub(crate) fn create_etag(hash: Hash) -> ETag {
    format!("\"{hash}\"").parse().expect("hex is a valid entity tag")
}

fn parse_ranges(headers: &HeaderMap) -> Option<ParsedRanges> {
    parse_range_header(headers.get(RANGE)?.to_str().ok()?).ok()
}

/// Selects the part of a representation of `size` bytes that the request's `headers` ask for. A
/// malformed `Range`, or one with several ranges, is ignored, as the RFC allows.
pub(crate) fn select_range(headers: &HeaderMap, etag: &ETag, size: u64) -> Selection {
    let is_match = |tags: IfMatch| tags.precondition_passes(etag);
    if headers.contains_key(IF_MATCH) && !headers.typed_get().is_some_and(is_match) {
        return Selection::PreconditionFailed;
    }
    if headers.typed_get::<IfNoneMatch>().is_some_and(|tags| !tags.precondition_passes(etag)) {
        return Selection::NotModified;
    }
    // A malformed `If-Range` must not pass, or a client could splice two versions.
    let is_unmodified = |condition: IfRange| !condition.is_modified(Some(etag), None);
    if headers.contains_key(IF_RANGE) && !headers.typed_get().is_some_and(is_unmodified) {
        return Selection::Complete;
    }
    match parse_ranges(headers).map(|ranges| ranges.validate(size)).as_ref() {
        Some(Ok(ranges)) if ranges.len() == 1 => {
            Selection::Partial(*ranges[0].start()..ranges[0].end() + 1)
        }
        Some(Err(RangeUnsatisfiableError::Unsatisfiable)) => Selection::Unsatisfiable,
        _ => Selection::Complete,
    }
}

/// Returns whether `headers` request a range that starts after byte 0, and name no `ETag`. The client
/// joins it with the bytes of other responses, so only a URL whose content never changes may serve it.
pub(crate) fn is_unconditional_continuation(headers: &HeaderMap) -> bool {
    let has_etag = headers.contains_key(IF_RANGE)
        || headers.typed_get::<IfMatch>().is_some_and(|tags| !tags.is_any());
    // No file is as large, so a suffix starts after byte 0.
    let ranges = parse_ranges(headers).and_then(|ranges| ranges.validate(u64::MAX).ok());
    !has_etag && matches!(ranges.as_deref(), Some([range]) if *range.start() > 0)
}

/// Returns the refusal of an unconditional continuation. `selector` names the URL's current content.
pub(crate) fn describe_unversioned_range(selector: &str) -> ApiError {
    let message = format!(
        "this URL may have selected another version for the earlier bytes, so a Range after byte 0 \
         needs If-Range or If-Match; discard those bytes, and download the file with {selector}"
    );
    ApiError::new(ErrorCode::PreconditionFailed, message)
}

#[cfg(test)]
mod tests {
    use super::{Selection::*, *};

    #[test]
    fn follows_the_range_and_its_preconditions() {
        let cases: [(&[(&str, &str)], _); 22] = [
            (&[], Complete),
            (&[("range", "bytes=0-0")], Partial(0..1)),
            (&[("range", "bytes=90-")], Partial(90..100)),
            (&[("range", "bytes=90-18446744073709551615")], Partial(90..100)),
            (&[("range", "bytes=-10")], Partial(90..100)),
            (&[("range", "bytes=-200")], Partial(0..100)),
            (&[("range", "bytes=100-")], Unsatisfiable),
            (&[("range", "bytes=0-1,50-51")], Complete),
            (&[("range", "lines=1-2")], Complete),
            (&[("range", "bytes=1-2"), ("if-range", "\"new\"")], Partial(1..3)),
            (&[("range", "bytes=1-2"), ("if-range", "\"old\"")], Complete),
            (&[("range", "bytes=1-2"), ("if-range", "old")], Complete),
            (&[("range", "bytes=1-2"), ("if-none-match", "\"old\", W/\"new\"")], NotModified),
            (&[("if-match", "*")], Complete),
            (&[("range", "bytes=1-2"), ("if-match", "\"old\", \"new\"")], Partial(1..3)),
            (&[("range", "bytes=1-2"), ("if-match", "\"old\"")], PreconditionFailed),
            (&[("if-match", "W/\"new\"")], PreconditionFailed),
            (&[("if-match", "new")], PreconditionFailed),
            (&[("if-match", "\"old\""), ("if-none-match", "\"new\"")], PreconditionFailed),
            (&[("if-match", "\"new\""), ("if-none-match", "\"new\"")], NotModified),
            (&[("if-none-match", "*")], NotModified),
            (&[("if-none-match", "\"old\"")], Complete),
        ];
        for (pairs, expected) in cases {
            let headers = pairs
                .iter()
                .map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()))
                .collect();
            assert_eq!(
                select_range(&headers, &"\"new\"".parse().unwrap(), 100),
                expected,
                "{pairs:?}"
            );
        }
    }
}
