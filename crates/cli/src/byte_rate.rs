//! Parses the rates of `--max-rate` and `--max-bandwidth`.

use std::num::NonZeroU64;

use anyhow::{Context, Result, ensure};

/// Accepts a size with an optional `/s`, such as `20MB` or `1.5GiB/s`.
pub fn parse_byte_rate(text: &str) -> Result<NonZeroU64> {
    let size = text.strip_suffix("/s").unwrap_or(text);
    let message =
        || format!("expected a positive number of bytes per second, such as 20MB, got {text:?}");
    // The parser ignores case, and would read megabits as megabytes.
    ensure!(!size.ends_with('b'), message());
    parse_size::parse_size(size).ok().and_then(NonZeroU64::new).with_context(message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_bytes_and_refuses_bits_and_zero() {
        let rates = ["20MB", "1.5KiB/s", "7", "0", "100Mb/s", "100Mbit", "-1"]
            .map(|text| parse_byte_rate(text).ok().map(u64::from));
        assert_eq!(rates, [Some(20_000_000), Some(1536), Some(7), None, None, None, None]);
    }
}
