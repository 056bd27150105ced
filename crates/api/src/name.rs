//! Validation of users' text. Names are safe in URLs, headers, logs, paths and terminals.

use std::{fmt, str::FromStr};

use mergemesh_types::Hash;

use crate::{ApiError, ErrorCode};

/// The longest pool, team or region name, in bytes.
pub const MAX_NAME_LENGTH: usize = 64;

/// The longest label, in bytes of UTF-8.
pub const MAX_LABEL_LENGTH: usize = 1024;

/// Returns at most 100 characters of `text`, quoted and escaped, for an error message.
pub fn quote_text(text: &str) -> String {
    match text.char_indices().nth(100) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}

fn create_parameter_error(message: String) -> ApiError {
    ApiError::new(ErrorCode::InvalidParameter, message)
}

fn validate_name(kind: &str, name: &str) -> Result<(), ApiError> {
    let is_valid = name.len() <= MAX_NAME_LENGTH
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    if is_valid {
        return Ok(());
    }
    Err(create_parameter_error(format!(
        "{kind} name must be 1 to {MAX_NAME_LENGTH} ASCII letters, digits, '.', '_' or '-' and \
         start with a letter or digit, got {}",
        quote_text(name)
    )))
}

pub fn validate_pool_name(name: &str) -> Result<(), ApiError> {
    validate_name("pool", name)
}

/// Also excludes the texts that select a version otherwise. `main` is `latest` in the Hub protocol.
pub fn validate_pin_name(name: &str) -> Result<(), ApiError> {
    if matches!(name, "latest" | "main") || name.parse::<Hash>().is_ok() {
        let message = format!("pin name must not be latest, main or a set digest, got {name:?}");
        return Err(create_parameter_error(message));
    }
    validate_name("pin", name)
}

pub fn validate_team_name(name: &str) -> Result<(), ApiError> {
    validate_name("team", name)
}

pub fn validate_region_name(name: &str) -> Result<(), ApiError> {
    validate_name("region", name)
}

/// Accepts one line of any text: no control characters, line separators or bidirectional
/// overrides, which would alter the surrounding text in a log or a terminal.
pub fn validate_label(label: &str) -> Result<(), ApiError> {
    if label.len() > MAX_LABEL_LENGTH {
        return Err(create_parameter_error(format!(
            "label must be at most {MAX_LABEL_LENGTH} bytes, got {}",
            label.len()
        )));
    }
    let is_control = |character: &char| {
        character.is_control()
            || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    match label.chars().find(is_control) {
        Some(character) => Err(create_parameter_error(format!(
            "label must not contain control characters, got U+{:04X} in {}",
            u32::from(character),
            quote_text(label)
        ))),
        None => Ok(()),
    }
}

/// Parses the id, digest or hash in the request parameter `parameter_name`.
pub fn parse_hash(parameter_name: &str, text: &str) -> Result<Hash, ApiError> {
    text.parse().map_err(|error| create_parameter_error(format!("{parameter_name}: {error}")))
}

/// `name`, or `name@recipe_hash` to select one of several pools with the same name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PoolAddress {
    pub name: String,
    pub recipe_hash: Option<Hash>,
}

impl FromStr for PoolAddress {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let (name, recipe_hash) = match text.split_once('@') {
            Some((name, suffix)) => (name, Some(parse_hash("recipe_hash after '@'", suffix)?)),
            None => (text, None),
        };
        validate_pool_name(name)?;
        Ok(Self { name: name.to_owned(), recipe_hash })
    }
}

impl fmt::Display for PoolAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.recipe_hash {
            Some(recipe_hash) => write!(formatter, "{}@{recipe_hash}", self.name),
            None => formatter.write_str(&self.name),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_names_that_are_unsafe_in_a_path_or_header() {
        for name in ["a", "Llama-3.1_8B", &"x".repeat(64)] {
            assert_eq!(validate_pool_name(name), Ok(()));
        }
        for name in ["", "..", ".a", "-a", "a/b", "a b", "a\r\nb", "a@b", "é", &"x".repeat(65)] {
            let error = validate_pool_name(name).unwrap_err();
            assert!(!error.message.contains('\n'), "{error}");
        }
    }

    #[test]
    fn accepts_any_single_line_as_a_label() {
        for label in ["", "lr=1e-4 & <b>\"run\" 7</b>", "数学 👩‍🔬", &"x".repeat(1024)] {
            assert_eq!(validate_label(label), Ok(()));
        }
        for label in ["a\nb", "\u{1b}[2J", "\u{9b}2J", "a\u{202e}b", &"x".repeat(1025)] {
            assert!(validate_label(label).is_err(), "{label:?}");
        }
    }

    #[test]
    fn round_trips_pool_addresses() {
        for text in ["chat".to_owned(), format!("chat@{}", Hash::hash_bytes(b"recipe"))] {
            assert_eq!(text.parse::<PoolAddress>().unwrap().to_string(), text);
        }
        assert!("chat@abc".parse::<PoolAddress>().is_err());
    }
}
