//! The values of `--since` and `--until`.

use std::time::UNIX_EPOCH;

use mergemesh_api::get_unix_time_ms;

/// Returns the Unix milliseconds of a UTC time, or of an age before now.
pub fn parse_time_or_age(text: &str) -> Result<u64, &'static str> {
    if let Ok(age) = humantime::parse_duration(text) {
        return Ok(
            get_unix_time_ms().saturating_sub(age.as_millis().try_into().unwrap_or(u64::MAX))
        );
    }
    let time = humantime::parse_rfc3339_weak(text)
        .map_err(|_| "expected a UTC time such as 2026-03-01T09:30:00Z, or an age such as 2h")?;
    Ok(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
}
