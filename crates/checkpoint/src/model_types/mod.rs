//! What `transformers` and `diffusers` declare for each model type: the defaults of its config, its
//! tied weights and its `Conv1D` layers. `scripts/export_model_types.py` exports the data.

mod declared_ties;
mod loaded_config;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{LazyLock, OnceLock},
};

use serde::Deserialize;
use serde_json::{Value, value::RawValue};

pub(crate) use self::{
    declared_ties::{DeclaredTies, MatrixRole, TieKey},
    loaded_config::LoadedConfig,
};
use crate::loading::list_model_types;

#[derive(Default, Deserialize)]
#[serde(default)]
struct ModelType {
    /// The value of each key that a file omits, unless it depends on other keys.
    defaults: BTreeMap<String, Value>,
    /// The keys that take their value from another key. That key is dropped unless it lists itself.
    aliases: BTreeMap<String, Vec<String>>,
    /// A key, a value in a file, and the value that loading replaces it with.
    rewrites: Vec<(String, Value, Value)>,
    /// The values that a model class may write to its config, whatever the file has.
    assignments: Vec<(String, Value)>,
    /// The types of the nested configs that cannot name their own.
    sub_types: BTreeMap<String, String>,
    /// The keys of nested configs that don't have the default of their own type.
    derived: BTreeSet<String>,
    /// The patterns of `_tied_weights_keys`, as (target, source).
    ties: Vec<(String, String)>,
    /// Whether a constructor adds further ties.
    has_dynamic_ties: bool,
    conv1d_modules: Vec<String>,
}

/// Parsing every type would delay the first byte of each push.
#[derive(Deserialize)]
#[serde(transparent)]
struct LazyModelType {
    json: Box<RawValue>,
    #[serde(skip)]
    parsed: OnceLock<ModelType>,
}

#[derive(Deserialize)]
struct TypeTable {
    /// The classes with an output projection that can be tied.
    head_classes: BTreeSet<String>,
    /// By `model_type`, or by the `_class_name` of diffusers.
    types: BTreeMap<String, LazyModelType>,
}

static TABLE: LazyLock<TypeTable> = LazyLock::new(|| {
    serde_json::from_str(include_str!("model_types.json")).expect("the exported types are valid")
});

fn find_type_by_name(name: &str) -> Option<&'static ModelType> {
    let LazyModelType { json, parsed } = TABLE.types.get(name)?;
    Some(parsed.get_or_init(|| serde_json::from_str(json.get()).expect("a test parses every type")))
}

fn find_model_type(config: &Value) -> Option<&'static ModelType> {
    find_type_by_name(config["model_type"].as_str().or(config["_class_name"].as_str())?)
}

/// Returns the known types of a model and of its submodels.
fn list_known_types(config: &Value) -> Vec<&'static ModelType> {
    list_model_types(config).into_iter().filter_map(find_type_by_name).collect()
}

pub(crate) fn is_known_model(config: &Value) -> bool {
    find_model_type(config).is_some()
}

/// Returns the default of `key` for the model that `config` describes.
pub(crate) fn find_default(config: &Value, key: &str) -> Option<&'static Value> {
    find_model_type(config)?.defaults.get(key)
}

/// Returns whether `transformers` 5 loads and saves `tie_word_embeddings` as true, whatever the file
/// has. Release 4 obeys the file.
pub(crate) fn is_tying_forced(config: &Value) -> bool {
    let is_forcing =
        |(key, _, value): &(String, Value, Value)| key == "tie_word_embeddings" && *value == true;
    find_model_type(config).is_some_and(|model| model.rewrites.iter().any(is_forcing))
}

/// Returns whether the model class `name` has a language modeling head.
pub(crate) fn has_head(name: &str) -> bool {
    const CLASS_FRAGMENTS: [&str; 3] = ["LM", "Generation", "PreTraining"];
    let task = name.rsplit("For").next().unwrap_or(name);
    // Classes with remote code are not in the table. `XLMRobertaModel` has a fragment, but no head.
    TABLE.head_classes.contains(name)
        || match name.ends_with("Model") {
            true => name.contains("Head"),
            false => CLASS_FRAGMENTS.iter().any(|fragment| task.contains(fragment)),
        }
}

/// Returns whether the layer whose weight is `name` is a `Conv1D`, if the model's type is known.
pub(crate) fn is_conv1d_weight(config: &Value, name: &str) -> Option<bool> {
    let module = name.rsplit('.').nth(1)?;
    let has_module = |model: &&ModelType| model.conv1d_modules.iter().any(|entry| entry == module);
    is_known_model(config).then(|| list_known_types(config).iter().any(has_module))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn compiles_the_ties_of_every_type() {
        for name in TABLE.types.keys() {
            DeclaredTies::for_config(&json!({"model_type": name}));
        }
    }

    #[test]
    fn lists_the_types_whose_tying_is_forced() {
        let is_forced = |name: &&String| is_tying_forced(&json!({"model_type": name}));
        let names: Vec<_> = TABLE.types.keys().filter(is_forced).collect();
        assert_eq!(names, ["longt5", "mt5", "pop2piano", "t5", "udop", "umt5", "vilt"]);
    }
}
