//! The keys and values that annotate a version, and conditions on them.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

/// In bytes of UTF-8.
pub const MAX_ANNOTATION_KEY_LENGTH: usize = 128;
/// They end the key of `KEY=VALUE` and of a [`Requirement`], and separate requirements.
const KEY_DELIMITERS: [char; 5] = ['=', '<', '>', '!', Requirement::SEPARATOR];

#[derive(Clone, Debug, thiserror::Error, PartialEq, Eq)]
pub enum AnnotationSyntaxError {
    #[error(
        "a key must be 1 to {MAX_ANNOTATION_KEY_LENGTH} bytes, without control characters, surrounding spaces or any of {KEY_DELIMITERS:?}, got {0:?}"
    )]
    Key(String),
    #[error(
        "a requirement must be KEY, or KEY followed by one of >=, <=, >, < and = and a finite number, got {0:?}"
    )]
    Requirement(String),
}

/// Returns whether `character` would alter the surrounding text in a log or a terminal.
pub fn is_control_character(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Keeps an error message short.
fn truncate_text(text: &str) -> String {
    text.chars().take(2 * MAX_ANNOTATION_KEY_LENGTH).collect()
}

pub fn validate_annotation_key(key: &str) -> Result<(), AnnotationSyntaxError> {
    let is_valid = (1..=MAX_ANNOTATION_KEY_LENGTH).contains(&key.len())
        && key.trim() == key
        && !key.contains(KEY_DELIMITERS)
        && !key.contains(is_control_character);
    is_valid.then_some(()).ok_or_else(|| AnnotationSyntaxError::Key(truncate_text(key)))
}

/// Returns the value of an annotation as a number, if it is a finite one.
pub fn parse_score(value: &str) -> Option<f64> {
    value.trim().parse().ok().filter(|number: &f64| number.is_finite())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display, strum::EnumString)]
enum Comparison {
    #[strum(to_string = ">=")]
    AtLeast,
    #[strum(to_string = "<=")]
    AtMost,
    #[strum(to_string = ">")]
    Above,
    #[strum(to_string = "<")]
    Below,
    #[strum(to_string = "=", serialize = "==")]
    Equal,
}

/// A condition on a version's annotations: `KEY>=NUMBER`, or `KEY` for any value.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Requirement {
    key: String,
    /// The text is a finite number.
    bound: Option<(Comparison, String)>,
}

impl Requirement {
    /// Separates the requirements of one HTTP parameter.
    pub const SEPARATOR: char = ';';
    /// For one promotion, and for one write of a policy.
    pub const MAX_COUNT: usize = 64;
    const MAX_NUMBER_LENGTH: usize = 32;

    pub fn get_key(&self) -> &str {
        &self.key
    }

    /// `value` is that of the key. One that is not a finite number meets no bound.
    pub fn is_met_by(&self, value: Option<&str>) -> bool {
        let Some((comparison, bound)) = &self.bound else { return value.is_some() };
        value.and_then(parse_score).zip(parse_score(bound)).is_some_and(|(score, bound)| {
            match comparison {
                Comparison::AtLeast => score >= bound,
                Comparison::AtMost => score <= bound,
                Comparison::Above => score > bound,
                Comparison::Below => score < bound,
                Comparison::Equal => score == bound,
            }
        })
    }
}

impl FromStr for Requirement {
    type Err = AnnotationSyntaxError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (key, rest) = text.split_at(text.find(KEY_DELIMITERS).unwrap_or(text.len()));
        let key = key.trim().to_owned();
        validate_annotation_key(&key)?;
        if rest.is_empty() {
            return Ok(Self { key, bound: None });
        }
        let number = rest.trim_start_matches(KEY_DELIMITERS);
        let (comparison, number) = (rest[..rest.len() - number.len()].parse(), number.trim());
        match comparison {
            Ok(comparison)
                if parse_score(number).is_some() && number.len() <= Self::MAX_NUMBER_LENGTH =>
            {
                Ok(Self { key, bound: Some((comparison, number.to_owned())) })
            }
            _ => Err(AnnotationSyntaxError::Requirement(truncate_text(text))),
        }
    }
}

impl fmt::Display for Requirement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.key)?;
        self.bound
            .iter()
            .try_for_each(|(comparison, bound)| write!(formatter, "{comparison}{bound}"))
    }
}

impl TryFrom<String> for Requirement {
    type Error = AnnotationSyntaxError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Requirement> for String {
    fn from(requirement: Requirement) -> Self {
        requirement.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compares_finite_numbers_only() {
        for (text, value, expected) in [
            ("mmlu/acc,none >= 0.5", Some("0.50"), true),
            ("acc>0.5", Some("5e-1"), false),
            ("acc>=9", Some("10"), true),
            ("loss<=-1", Some("-1"), true),
            ("loss<3", Some("3"), false),
            ("errors==0", Some("0.0"), true),
            ("acc>=0", Some("inf"), false),
            ("loss<=3", Some("nan"), false),
            ("loss<=3", None, false),
            ("review", Some("done"), true),
            ("review", None, false),
        ] {
            let requirement: Requirement = text.parse().unwrap();
            assert_eq!(requirement.is_met_by(value), expected, "{text} for {value:?}");
            assert_eq!(requirement.to_string().parse(), Ok(requirement));
        }
    }

    #[test]
    fn refuses_a_malformed_requirement() {
        for text in ["", ">=1", "a>=", "a=>1", "a!=1", "a>=0,5", "a>=nan", "a;b", "a\u{1b}>=1"] {
            assert!(text.parse::<Requirement>().is_err(), "{text:?}");
        }
    }
}
