//! Matches the `_tied_weights_keys` of a model type against the names in a model's files.

use std::collections::BTreeSet;

use fancy_regex::Regex;
use serde_json::Value;

use super::{is_known_model, list_known_types};
use crate::names::{is_head, is_tieable};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum MatrixRole {
    Embedding,
    Head,
}

/// Two tensors are declared as tied if they have a common key. It consists of the submodel's prefix,
/// the declaration's source, and the tensor's name within the tied module.
pub(crate) type TieKey = (String, &'static str, String);

/// The target or the source of a declaration.
struct TiedPattern {
    regex: Regex,
    source: &'static str,
    /// `None` unless the declaration ties matrices with one row for each token.
    role: Option<MatrixRole>,
}

pub(crate) struct DeclaredTies {
    patterns: Vec<TiedPattern>,
    /// Whether the model ties no other tensors.
    pub is_exhaustive: bool,
}

/// Classes and releases differ in the `model` segments of their names.
fn remove_containers(name: &str) -> String {
    name.split('.').filter(|segment| *segment != "model").collect::<Vec<_>>().join(".")
}

fn compile_pattern(pattern: &str) -> Regex {
    let pattern = remove_containers(pattern.trim_start_matches('^'));
    // The files of a class without a head lack the first segment, such as `transformer`.
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "._".contains(c);
    let suffix = (pattern.split_once('.').map(|(_, suffix)| suffix))
        .filter(|suffix| suffix.contains('.') && pattern.chars().all(is_plain));
    let alternative = suffix.map_or(String::new(), |suffix| format!("|^{suffix}"));
    Regex::new(&format!(r"(?<![^.:])(?:{pattern}){alternative}"))
        .expect("a test compiles every exported tie")
}

/// Returns the roles of the `target` and the `source` of a declaration.
fn assign_roles(target: &str, source: &str) -> [Option<MatrixRole>; 2] {
    let [target, source] = [target, source].map(|pattern| pattern.trim_end_matches('$'));
    let has_tokens = |name: &str| is_tieable(name) || name.ends_with("embedding.weight");
    if !has_tokens(target) && !has_tokens(source) {
        return [None; 2];
    }
    let is_target_head = is_head(target) || !is_tieable(target) && !is_head(source);
    [is_target_head, is_head(source)]
        .map(|is_head| Some(if is_head { MatrixRole::Head } else { MatrixRole::Embedding }))
}

impl DeclaredTies {
    pub fn for_config(config: &Value) -> Self {
        let types = list_known_types(config);
        let declarations: BTreeSet<_> = types.iter().flat_map(|model| &model.ties).collect();
        let mut patterns = Vec::new();
        for (target, source) in declarations {
            for (pattern, role) in [target, source].into_iter().zip(assign_roles(target, source)) {
                patterns.push(TiedPattern { regex: compile_pattern(pattern), source, role });
            }
        }
        let is_exhaustive =
            is_known_model(config) && !types.iter().any(|model| model.has_dynamic_ties);
        Self { patterns, is_exhaustive }
    }

    pub fn list_keys(&self, name: &str) -> BTreeSet<TieKey> {
        let name = remove_containers(name);
        let find_key = |pattern: &TiedPattern| {
            let found = pattern.regex.find(&*name).ok()??;
            Some((name[..found.start()].to_owned(), pattern.source, name[found.end()..].to_owned()))
        };
        self.patterns.iter().filter_map(find_key).collect()
    }

    /// Returns the role of the matrix `name`, if it is a token embedding or an output projection.
    pub fn find_role(&self, name: &str) -> Option<MatrixRole> {
        if is_tieable(name) {
            return Some(if is_head(name) { MatrixRole::Head } else { MatrixRole::Embedding });
        }
        let name = remove_containers(name);
        let is_matching = |pattern: &&TiedPattern| {
            pattern.role.is_some() && pattern.regex.is_match(&*name).unwrap_or(false)
        };
        self.patterns.iter().find(is_matching)?.role
    }
}
