//! Reads JSON as Python writes it, with `NaN` and `Infinity`.

use std::{
    fs::File,
    io::{self, Read},
    path::Path,
    sync::LazyLock,
};

use fancy_regex::Regex;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::error::{Result, describe_invalid, describe_unreadable};

const MAX_JSON_SIZE: u64 = 256 << 20;

/// Matching strings too keeps the search for numbers out of them.
static TOKEN_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#""(?:[^"\\]|\\.)*"|NaN|-?Infinity"#).expect("the pattern is valid")
});

/// A number that is not finite gets the form of `transformers` 5, as in `{"__float__": "NaN"}`.
fn parse_text<T: DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    let text = text.trim_start_matches('\u{feff}');
    serde_json::from_str(text).or_else(|_| {
        let (mut tagged_text, mut offset) = (String::new(), 0);
        let tokens = TOKEN_PATTERN.find_iter(text).flatten();
        for number in tokens.filter(|token| !token.as_str().starts_with('"')) {
            tagged_text += &text[offset..number.start()];
            tagged_text += &format!(r#"{{"__float__":"{}"}}"#, number.as_str());
            offset = number.end();
        }
        serde_json::from_str(&(tagged_text + &text[offset..]))
    })
}

pub(crate) fn parse_json(content: &[u8]) -> Option<Value> {
    parse_text(str::from_utf8(content).ok()?).ok()
}

/// Parses a UTF-8 JSON file, with or without a byte order mark.
pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = File::open(path)
        .and_then(|file| io::read_to_string(file.take(MAX_JSON_SIZE + 1)))
        .map_err(|cause| describe_unreadable(path, cause))?;
    if text.len() as u64 > MAX_JSON_SIZE {
        return Err(describe_invalid(path, format!("the limit is {MAX_JSON_SIZE} bytes")));
    }
    parse_text(&text).map_err(|cause| describe_invalid(path, cause))
}

/// Returns the JSON object in the config at `path`, or null if there is no such file.
pub(crate) fn read_optional_config(path: &Path) -> Result<Value> {
    if path.exists() { read_json_file(path).map(Value::Object) } else { Ok(Value::Null) }
}
