//! The values of `--since` and `--until`.

use mergemesh_api::{get_unix_time_ms, parse_time};

/// Returns the Unix milliseconds of a time, or of an age before now. A time without an offset is UTC.
pub fn parse_time_or_age(text: &str) -> Result<u64, &'static str> {
    if let Ok(age) = humantime::parse_duration(text) {
        return Ok(
            get_unix_time_ms().saturating_sub(age.as_millis().try_into().unwrap_or(u64::MAX))
        );
    }
    (parse_time("time", text).or_else(|_| parse_time("time", &format!("{text}Z"))))
        .map_err(|_| "expected a time such as 2026-03-01T09:30:00Z, or an age such as 2h")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn applies_the_offset_of_a_time() {
        for text in [
            "1970-01-02T00:00:00Z",
            "1970-01-02 00:00:00",
            "1970-01-02T02:00:00+02:00",
            "1970-01-02T02:00:00.000456+02:00",
            "1970-01-01T18:30:00.000-05:30",
        ] {
            assert_eq!(parse_time_or_age(text), Ok(86_400_000), "{text}");
        }
        assert!(parse_time_or_age("1970-01-02T02:00:00.000456 CET").is_err());
    }
}
