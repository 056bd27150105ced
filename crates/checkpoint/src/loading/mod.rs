//! What `transformers` does to a file's tensors when it loads a model: it renames them, stacks and
//! fuses experts, and splits fused projections. Adapters and state dicts have the loaded form.
//!
//! The rules are data, which `scripts/export_loading_rules.py` exports from `transformers`.

mod parameter;
mod rule;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
};

use serde::Deserialize;
use serde_json::Value;

pub(crate) use self::parameter::{Parameter, Run};
use self::rule::{Rule, RuleEntry};

/// The rules that apply to every model.
const COMMON_RULE_SET: &str = "legacy";

#[derive(Deserialize)]
#[serde(untagged)]
enum RuleSet {
    Rules(Vec<RuleEntry>),
    Alias(String),
}

#[derive(Deserialize)]
struct RuleTable {
    /// The model types whose experts store (input, output), as far as PEFT knows.
    transposed_experts: BTreeSet<String>,
    /// For every model type, its classes that have rules and the types of its fixed submodels.
    parts: BTreeMap<String, Vec<String>>,
    /// By model type or class.
    rule_sets: BTreeMap<String, RuleSet>,
}

static TABLE: LazyLock<RuleTable> = LazyLock::new(|| {
    serde_json::from_str(include_str!("rules.json")).expect("the exported rules are valid")
});

/// The rules of one model, in the order in which they apply.
pub(crate) struct LoadingRules<'a> {
    rules: Vec<Rule>,
    config: &'a Value,
    /// `None` if the model type is not known.
    pub has_transposed_experts: Option<bool>,
}

/// A rule set's name, and whether it belongs to the outermost module.
type Selection = Vec<(&'static str, bool)>;

fn select_rule_set(name: &str, is_root: bool, selection: &mut Selection) {
    let name = match TABLE.rule_sets.get_key_value(name) {
        Some((_, RuleSet::Alias(name)) | (name, RuleSet::Rules(_))) => name.as_str(),
        None => return,
    };
    if selection.iter().all(|(selected, _)| *selected != name) {
        selection.push((name, is_root));
    }
}

/// Selects the rules of `model_type` and of its submodels. Of its task classes, only `root_class`
/// applies if that is given.
fn select_model_rules(
    model_type: &str,
    root_class: Option<&str>,
    is_root: bool,
    selection: &mut Selection,
) {
    let parts = TABLE.parts.get(model_type).map_or(&[][..], Vec::as_slice);
    let (task_classes, submodels): (Vec<_>, Vec<_>) =
        parts.iter().partition(|name| name.contains("For"));
    for class in task_classes {
        if !is_root || root_class.is_none_or(|name| name == class) {
            select_rule_set(class, is_root, selection);
        }
    }
    if let Some(class) = root_class {
        select_rule_set(class, true, selection);
    }
    select_rule_set(model_type, is_root, selection);
    for name in submodels {
        select_model_rules(name, None, false, selection);
    }
}

/// Returns the `model_type` of `config`, followed by those of the configs inside it.
pub(crate) fn list_model_types(config: &Value) -> Vec<&str> {
    let children = config.as_object().into_iter().flat_map(|entries| entries.values());
    config["model_type"].as_str().into_iter().chain(children.flat_map(list_model_types)).collect()
}

impl<'a> LoadingRules<'a> {
    fn compile(mut selection: Selection, config: &'a Value) -> Self {
        select_rule_set(COMMON_RULE_SET, true, &mut selection);
        let mut rules = Vec::new();
        for (name, is_root) in selection {
            if let RuleSet::Rules(entries) = &TABLE.rule_sets[name] {
                rules.extend(entries.iter().filter_map(|entry| Rule::compile(entry, is_root)));
            }
        }
        let is_known = config["model_type"].as_str().is_some_and(|t| TABLE.parts.contains_key(t));
        let is_transposed = |name: &&str| TABLE.transposed_experts.contains(*name);
        let has_transposed_experts =
            is_known.then(|| list_model_types(config).iter().any(is_transposed));
        Self { rules, config, has_transposed_experts }
    }

    /// Returns the rules of the model that the content of a `config.json` describes.
    pub fn for_config(config: &'a Value) -> Self {
        let mut selection = Selection::new();
        for (index, model_type) in list_model_types(config).into_iter().enumerate() {
            let root_class = config["architectures"][0].as_str().filter(|_| index == 0);
            select_model_rules(model_type, root_class, index == 0, &mut selection);
        }
        Self::compile(selection, config)
    }

    pub fn is_model_known(&self) -> bool {
        self.has_transposed_experts.is_some()
    }

    /// Returns one model type for each distinct list of rules.
    pub fn list_distinct_types() -> Vec<&'static str> {
        let mut types = BTreeMap::new();
        for model_type in TABLE.parts.keys() {
            let mut selection = Selection::new();
            select_model_rules(model_type, None, true, &mut selection);
            types.entry(selection).or_insert(model_type.as_str());
        }
        types.into_values().collect()
    }

    /// Returns the rules of `model_type`, for a model whose own type is not known.
    pub fn assume_type(model_type: &str, config: &'a Value) -> Self {
        let mut selection = Selection::new();
        select_model_rules(model_type, None, true, &mut selection);
        Self::compile(selection, config)
    }

    /// Returns whether any rule applies to the tensor `name`.
    pub fn is_changing(&self, name: &str) -> bool {
        self.rules.iter().any(|rule| rule.is_matching(name))
    }

    fn rename_tensor(&self, name: &str) -> String {
        let renamings = self.rules.iter().filter(|rule| !rule.is_converter());
        renamings.fold(name.to_owned(), |name, rule| rule.rename(name))
    }

    /// Returns the new name of the tensor `name` and its conversion, unless it has neither.
    pub fn describe_effect(&self, name: &str) -> Option<(String, Option<&'static RuleEntry>)> {
        let renamed = self.rename_tensor(name);
        let converter =
            self.rules.iter().find(|rule| rule.is_converter() && rule.is_matching(&renamed));
        (converter.is_some() || renamed != name)
            .then_some((renamed, converter.map(|rule| rule.entry)))
    }

    /// Returns what the `stored` tensors become. Some operations depend on the shape of their
    /// result, which `find_shape` gives by name if it is known.
    pub fn load_tensors(
        &self,
        stored: &[Parameter],
        find_shape: &dyn Fn(&str) -> Option<Vec<u64>>,
    ) -> Vec<Parameter> {
        let rename_tensor = |tensor: &Parameter| Parameter {
            name: self.rename_tensor(&tensor.name),
            ..tensor.clone()
        };
        let mut pending: Vec<_> = stored.iter().map(rename_tensor).collect();
        let mut loaded = Vec::new();
        for rule in self.rules.iter().filter(|rule| rule.is_converter()) {
            loaded.extend(rule.convert_tensors(&mut pending, self.config, find_shape));
        }
        // Rules that give two tensors one name were not meant for them.
        let mut name_counts = BTreeMap::<String, usize>::new();
        for tensor in &pending {
            *name_counts.entry(tensor.name.clone()).or_default() += 1;
        }
        let original_names: BTreeMap<_, _> =
            stored.iter().map(|t| (t.runs[0].tensor, &t.name)).collect();
        for tensor in pending.iter_mut().filter(|tensor| name_counts[&tensor.name] > 1) {
            tensor.name.clone_from(original_names[&tensor.runs[0].tensor]);
        }
        loaded.append(&mut pending);
        loaded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compiles_every_exported_rule() {
        for rule_set in TABLE.rule_sets.values() {
            let RuleSet::Rules(entries) = rule_set else { continue };
            for entry in entries {
                assert!(Rule::compile(entry, true).is_some());
                Rule::compile(entry, false);
            }
        }
    }
}
