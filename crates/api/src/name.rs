//! Validation of users' text. Names are safe in URLs, headers, logs, paths and terminals.

use std::{fmt, str::FromStr};

use mergemesh_types::{Hash, is_control_character};

use crate::{ApiError, ErrorCode};

/// The longest pool, team or region name, in bytes.
pub const MAX_NAME_LENGTH: usize = 64;

/// The longest label, in bytes of UTF-8.
pub const MAX_LABEL_LENGTH: usize = 1024;

/// The longest message of a write, in bytes of UTF-8.
pub const MAX_WRITE_MESSAGE_LENGTH: usize = 1024;

/// The longest subject of a token, in bytes of UTF-8. Any e-mail address fits.
pub const MAX_SUBJECT_LENGTH: usize = 256;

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
fn validate_version_name(kind: &str, name: &str) -> Result<(), ApiError> {
    if matches!(name, "latest" | "main") || name.parse::<Hash>().is_ok() {
        let message = format!("{kind} name must not be latest, main or a set digest, got {name:?}");
        return Err(create_parameter_error(message));
    }
    validate_name(kind, name)
}

pub fn validate_pin_name(name: &str) -> Result<(), ApiError> {
    validate_version_name("pin", name)
}

pub fn validate_channel_name(name: &str) -> Result<(), ApiError> {
    validate_version_name("channel", name)
}

pub fn validate_slot_name(name: &str) -> Result<(), ApiError> {
    validate_name("slot", name)
}

pub fn validate_team_name(name: &str) -> Result<(), ApiError> {
    validate_name("team", name)
}

pub fn validate_region_name(name: &str) -> Result<(), ApiError> {
    validate_name("region", name)
}

/// Accepts one line of any text: no control characters, line separators or bidirectional
/// overrides, which would alter the surrounding text in a log or a terminal.
pub(crate) fn validate_line(kind: &str, text: &str, max_length: usize) -> Result<(), ApiError> {
    if text.len() > max_length {
        return Err(create_parameter_error(format!(
            "{kind} must be at most {max_length} bytes, got {}",
            text.len()
        )));
    }
    match text.chars().find(|character| is_control_character(*character)) {
        Some(character) => Err(create_parameter_error(format!(
            "{kind} must not contain control characters, got U+{:04X} in {}",
            u32::from(character),
            quote_text(text)
        ))),
        None => Ok(()),
    }
}

pub fn validate_label(label: &str) -> Result<(), ApiError> {
    validate_line("label", label, MAX_LABEL_LENGTH)
}

pub fn validate_write_message(message: &str) -> Result<(), ApiError> {
    validate_line("message", message, MAX_WRITE_MESSAGE_LENGTH)
}

pub fn validate_subject(subject: &str) -> Result<(), ApiError> {
    if subject.is_empty() {
        return Err(create_parameter_error("subject is empty; give it a value, or omit it".into()));
    }
    validate_line("subject", subject, MAX_SUBJECT_LENGTH)
}

/// Parses the id, digest or hash in the request parameter `parameter_name`.
pub fn parse_hash(parameter_name: &str, text: &str) -> Result<Hash, ApiError> {
    text.parse().map_err(|error| create_parameter_error(format!("{parameter_name}: {error}")))
}

/// `name`, `name@recipe_hash` or `name@recipe_hash.generation`. The last never names a pool that is
/// created later, so a delayed request cannot affect one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PoolAddress {
    pub name: String,
    pub recipe_hash: Option<Hash>,
    /// Only with `recipe_hash`.
    pub generation: Option<u32>,
}

impl PoolAddress {
    pub fn with_generation(name: &str, recipe_hash: Hash, generation: u32) -> Self {
        Self { name: name.to_owned(), recipe_hash: Some(recipe_hash), generation: Some(generation) }
    }

    /// Splits `text` into the name, the text of the recipe hash and the generation.
    pub fn split_text(text: &str) -> Result<(&str, Option<&str>, Option<u32>), ApiError> {
        let Some((name, suffix)) = text.split_once('@') else { return Ok((text, None, None)) };
        let Some((recipe_hash, generation)) = suffix.split_once('.') else {
            return Ok((name, Some(suffix), None));
        };
        let generation = generation.parse().map_err(|_| {
            let text = quote_text(generation);
            create_parameter_error(format!("generation after '.' must be an integer, got {text}"))
        })?;
        Ok((name, Some(recipe_hash), Some(generation)))
    }

    /// Returns whether this address selects the pool with the complete address `other`.
    pub fn matches_pool(&self, other: &Self) -> bool {
        self.name == other.name
            && (self.recipe_hash.is_none() || self.recipe_hash == other.recipe_hash)
            && (self.generation.is_none() || self.generation == other.generation)
    }
}

impl FromStr for PoolAddress {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let (name, recipe_hash, generation) = Self::split_text(text)?;
        let recipe_hash =
            recipe_hash.map(|text| parse_hash("recipe_hash after '@'", text)).transpose()?;
        validate_pool_name(name)?;
        Ok(Self { name: name.to_owned(), recipe_hash, generation })
    }
}

impl fmt::Display for PoolAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)?;
        self.recipe_hash.iter().try_for_each(|hash| write!(formatter, "@{hash}"))?;
        self.generation.iter().try_for_each(|generation| write!(formatter, ".{generation}"))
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
        let hash = Hash::hash_bytes(b"recipe");
        for text in ["chat".to_owned(), format!("chat@{hash}"), format!("chat.v1@{hash}.12")] {
            assert_eq!(text.parse::<PoolAddress>().unwrap().to_string(), text);
        }
        for text in ["chat@abc".to_owned(), format!("chat@{hash}."), format!("chat@{hash}.-1")] {
            assert!(text.parse::<PoolAddress>().is_err(), "{text}");
        }
    }
}
