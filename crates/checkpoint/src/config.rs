//! Compares an input's config and tokenizer files with the base's, which every merge keeps.

use std::{borrow::Cow, collections::BTreeMap, fmt, fs, sync::LazyLock};

use mergemesh_api::{DIFFUSERS_FILE_NAME, MODEL_FILE_NAME};
use serde::Serialize;
use serde_json::{Value, json};

use crate::{
    CheckpointError,
    directory::{FilePaths, MODULES_NAME},
    error::{Result, describe_unreadable},
    json::parse_json,
    labels::describe_label_conflict,
    model_types::{self, LoadedConfig},
};

pub const CONFIG_NAME: &str = "config.json";
/// The key of a config that names the file from which `transformers` loads the weights.
pub(crate) const WEIGHTS_KEY: &str = "transformers_weights";
const TYING_KEY: &str = "tie_word_embeddings";
const TEMPLATE_KEY: &str = "chat_template";
const TOKENIZER_CONFIG_NAME: &str = "tokenizer_config.json";
const MAX_LISTED_KEYS: usize = 6;
/// Longer values, such as a chat template or a vocabulary, are not quoted in a message.
const MAX_QUOTED_LENGTH: usize = 40;

/// Keys that record how a model was saved or loaded. So do those that start with `_`.
const METADATA_KEYS: [&str; 9] = [
    "dtype",
    "torch_dtype",
    "use_cache",
    "name_or_path",
    "is_local",
    "local_files_only",
    "gradient_checkpointing",
    "transformers_version",
    WEIGHTS_KEY,
];
/// A key of `config.json` that contains one of these affects only training or generation, or is
/// checked separately. Any other key is taken to define the architecture.
const SETTING_FRAGMENTS: [&str; 30] = [
    "architectures",
    "auto_map",
    "ctc_",
    "do_sample",
    "drop",
    "early_stopping",
    "finetuning_task",
    "initializer",
    "label",
    "loss",
    "mask_feature",
    "mask_time",
    "max_length",
    "min_length",
    "ngram_size",
    "num_beams",
    "output_attentions",
    "output_hidden_states",
    "output_router_logits",
    "penalty",
    "pretraining_tp",
    "problem_type",
    "quantization_config",
    "spec_augment",
    "suppress_tokens",
    "task_specific_params",
    "tie_word_embeddings",
    "token_id",
    "version",
    "vocab_size",
];
/// These keys contain such a fragment, and yet change the forward pass.
const ARCHITECTURE_KEYS: [&str; 4] = [
    "drop_vision_last_layer",
    "model_version",
    "normalize_router_prob_before_dropping",
    "token_dropout",
];

/// The values of keys that some releases of `transformers` and `tokenizers` save, and others omit.
static DEFAULT_VALUES: LazyLock<Value> = LazyLock::new(|| {
    json!({
        "add_cross_attention": false,
        "add_prefix_space": false,
        "attention_bias": false,
        "backend": "tokenizers",
        "bos_token": "<|endoftext|>",
        "byte_fallback": false,
        "eos_token": "<|endoftext|>",
        "errors": "replace",
        "ignore_merges": false,
        "is_decoder": false,
        "mlp_bias": false,
        "reorder_and_upcast_attn": false,
        "scale_attn_by_inverse_layer_idx": false,
        "scale_attn_weights": true,
        "tie_word_embeddings": true,
        "tokenizer_class": "GPT2Tokenizer",
        "type": "BPE",
        "unk_token": "<|endoftext|>",
        "use_regex": true,
    })
});

/// The contents of a model's config and tokenizer files, by name.
#[derive(Default)]
pub struct ModelFiles(BTreeMap<String, Vec<u8>>);

/// A file of the input that differs from the base's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FileDifference {
    pub file: String,
    pub description: String,
    /// True if the weights were trained for another forward pass than the base's config defines.
    pub changes_architecture: bool,
}

impl fmt::Display for FileDifference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.file, self.description)
    }
}

/// Gives one form to `1`, `1.0` and the `{"__float__": ...}` of `transformers` 5.
pub(crate) fn normalize_numbers(value: &Value) -> Value {
    let tagged_float = value["__float__"].as_str().and_then(|text| text.parse::<f64>().ok());
    match (value, value.as_f64().or(tagged_float)) {
        (_, Some(number)) if number == f64::from(number as i32) => json!(number as i32),
        (_, Some(number)) if !number.is_finite() => json!(number.to_string()),
        (_, Some(number)) => json!(number),
        (Value::Array(items), _) => items.iter().map(normalize_numbers).collect(),
        _ => value.clone(),
    }
}

/// Gives one name to the keys of rotary embeddings, which `transformers` 5 has moved.
pub(crate) fn normalize_key(key: &str) -> String {
    key.replace("rope_scaling.", "rope_parameters.")
        .replace("rope_parameters.full_attention.", "rope_parameters.")
        .replace("rope_parameters.type", "rope_parameters.rope_type")
        .replace("rope_parameters.rope_theta", "rope_theta")
        .replace("rope_parameters.partial_rotary_factor", "partial_rotary_factor")
}

pub(crate) fn is_metadata_key(name: &str) -> bool {
    name.starts_with('_') || METADATA_KEYS.contains(&name)
}

/// Adds the values in `value` by dotted key, down to `depth` levels.
pub(crate) fn flatten_value(
    key: String,
    value: &Value,
    depth: u8,
    values: &mut BTreeMap<String, Value>,
) {
    match normalize_numbers(value) {
        Value::Object(entries) if depth > 0 => {
            for (name, value) in &entries {
                if !is_metadata_key(name) {
                    let key = if key.is_empty() { name.clone() } else { format!("{key}.{name}") };
                    flatten_value(key, value, depth - 1, values);
                }
            }
        }
        value => drop(values.insert(normalize_key(&key), value)),
    }
}

/// Gives one form to the components of a `tokenizer.json`, whichever release has saved it.
fn normalize_tokenizer(tokenizer: &mut Value) {
    let components = tokenizer.as_object_mut().into_iter().flat_map(|entries| entries.values_mut());
    for component in components.filter_map(Value::as_object_mut) {
        component.retain(|key, value| !value.is_null() && DEFAULT_VALUES[key] != *value);
        for merge in component.get_mut("merges").and_then(Value::as_array_mut).into_iter().flatten()
        {
            if let Some((left, right)) = merge[0].as_str().zip(merge[1].as_str()) {
                *merge = json!(format!("{left} {right}"));
            }
        }
    }
}

/// Returns the value that `transformers` assumes if `values` lacks `key`.
fn find_default(values: &BTreeMap<String, Value>, key: &str) -> Option<Value> {
    let get_number = |key| values.get(key)?.as_u64();
    match key {
        "head_dim" => {
            Some(json!(get_number("hidden_size")?.checked_div(get_number("num_attention_heads")?)?))
        }
        _ => DEFAULT_VALUES.get(key).cloned(),
    }
}

pub(crate) fn is_config(name: &str) -> bool {
    name.rsplit('/').next() == Some(CONFIG_NAME)
}

fn defines_architecture(name: &str) -> bool {
    is_config(name) || name == MODULES_NAME
}

fn is_setting(key: &str) -> bool {
    SETTING_FRAGMENTS.iter().any(|fragment| key.contains(fragment))
        && !ARCHITECTURE_KEYS.iter().any(|suffix| key.ends_with(suffix))
}

fn load_file(name: &str, content: &[u8]) -> Option<LoadedConfig> {
    let mut value = parse_json(content).filter(|_| name.ends_with(".json"))?;
    if is_config(name) {
        return Some(LoadedConfig::new(&value));
    } else if name == MODULES_NAME {
        // The classes have moved between packages.
        let get_class = |module: &Value| Some(json!(module["type"].as_str()?.rsplit('.').next()));
        value = json!({"modules": value.as_array()?.iter().map(get_class).collect::<Vec<_>>()});
    } else if name.ends_with("tokenizer.json") {
        normalize_tokenizer(&mut value);
    }
    // Nested keys are mostly the tokens of a vocabulary.
    let mut values = BTreeMap::new();
    flatten_value(String::new(), &value, 1, &mut values);
    values.retain(|_, value| !value.is_null());
    Some(LoadedConfig { values, assignments: Vec::new() })
}

fn describe_change(key: &str, values: [Option<&Value>; 2]) -> String {
    let [base_text, text] = values.map(|value| value.map_or("unset".into(), Value::to_string));
    match base_text.len().max(text.len()) <= MAX_QUOTED_LENGTH {
        true => format!("{key:?} is {text}, but {base_text} in the base"),
        false => format!("{key:?} differs"),
    }
}

/// Returns whether `key` selects a scaling of positions, in a submodel that both `configs` describe.
fn is_rope_scaling(key: &str, configs: [&BTreeMap<String, Value>; 2]) -> bool {
    key.strip_suffix("rope_parameters.rope_type").is_some_and(|prefix| {
        configs.iter().all(|values| values.keys().any(|other| other.starts_with(prefix)))
    })
}

fn compare_file(
    name: &str,
    base_content: &[u8],
    content: &[u8],
    is_adapter: bool,
    has_head: bool,
) -> Option<(String, bool)> {
    let (Some(base), Some(input)) = (load_file(name, base_content), load_file(name, content))
    else {
        return Some(match defines_architecture(name) {
            true => ("it differs, and it or the base's is invalid".into(), true),
            false => ("the content differs".into(), false),
        });
    };
    // An adapter may be of a submodel, such as the text model of a multimodal base.
    let submodels = if is_adapter { base.list_submodels(&input) } else { Vec::new() };
    let candidates = if submodels.is_empty() { vec![base.values] } else { submodels };
    let differences = candidates.iter().map(|base| compare_values(name, base, &input, has_head));
    differences
        .min_by_key(|it| it.as_ref().map(|(_, changes_architecture)| *changes_architecture))?
}

fn compare_values(
    name: &str,
    base: &BTreeMap<String, Value>,
    LoadedConfig { values: input, assignments }: &LoadedConfig,
    has_head: bool,
) -> Option<(String, bool)> {
    let mut changes = Vec::new();
    let label_conflict = describe_label_conflict(base, input).filter(|_| has_head);
    changes.extend(label_conflict.map(|text| (false, false, text)));
    for key in input.keys().chain(base.keys().filter(|key| !input.contains_key(*key))) {
        let values = [base.get(key), input.get(key)];
        let resolve_value =
            |file: &BTreeMap<_, Value>| file.get(key).cloned().or_else(|| find_default(file, key));
        let is_assigned = |(name, value): &(String, Value)| name == key && values[1] == Some(value);
        if resolve_value(base) != resolve_value(input) && !assignments.iter().any(is_assigned) {
            // The default of such a key is not known, except that positions are not scaled.
            let is_set_in_both = !values.contains(&None);
            let is_architecture = defines_architecture(name)
                && !is_setting(key)
                && (is_set_in_both || is_rope_scaling(key, [base, input]));
            changes.push((!is_architecture, !is_set_in_both, describe_change(key, values)));
        }
    }
    changes.sort();
    let changes_architecture = !changes.first()?.0;
    let mut texts: Vec<_> = changes.iter().take(MAX_LISTED_KEYS).map(|c| c.2.clone()).collect();
    if changes.len() > MAX_LISTED_KEYS {
        texts.push(format!("and {} more keys", changes.len() - MAX_LISTED_KEYS));
    }
    Some((texts.join("; "), changes_architecture))
}

/// Returns the value of `key` in a model's `config` or in its `text_config`, or else null.
pub(crate) fn find_text_setting<'a>(config: &'a Value, key: &str) -> &'a Value {
    if config[key].is_null() { &config["text_config"][key] } else { &config[key] }
}

/// Returns whether the model joins an encoder and a decoder, and leaves the tying to its decoder.
pub(crate) fn is_joined_config(config: &Value) -> bool {
    config["model_type"].as_str().is_some_and(|name| name.ends_with("encoder-decoder"))
}

pub(crate) fn is_diffusers_config(config: &Value) -> bool {
    config["_diffusers_version"].is_string()
}

/// Returns the name under which loaders look for the weights beside a `config.json` with `content`.
pub fn select_weights_name(content: &[u8]) -> &'static str {
    let is_diffusers = parse_json(content).as_ref().is_some_and(is_diffusers_config);
    if is_diffusers { DIFFUSERS_FILE_NAME } else { MODEL_FILE_NAME }
}

/// Fails if the file `name` with `content` tells `transformers` to load weights that no pool serves.
pub fn check_weights_key(name: &str, content: &[u8]) -> Result<()> {
    let config = if is_config(name) { parse_json(content) } else { None }.unwrap_or_default();
    match config[WEIGHTS_KEY].as_str() {
        None | Some(MODEL_FILE_NAME) => Ok(()),
        Some(other) => Err(CheckpointError::Mismatch(format!(
            "{WEIGHTS_KEY:?} in {name} is {other:?}, but a pool serves its weights as \
             {MODEL_FILE_NAME}. Load the model and call save_pretrained, which removes that key"
        ))),
    }
}

impl ModelFiles {
    pub fn read(paths: &FilePaths) -> Result<Self> {
        let read_file = |(name, path): (&String, &std::path::PathBuf)| {
            Ok((name.clone(), fs::read(path).map_err(|cause| describe_unreadable(path, cause))?))
        };
        paths.iter().map(read_file).collect::<Result<_>>().map(Self)
    }

    pub(crate) fn parse_config(&self) -> Option<Value> {
        parse_json(self.0.get(CONFIG_NAME)?)
    }

    /// Returns whether `config.json`, if there is one, ties the embeddings and the head.
    pub(crate) fn get_tying(&self) -> Option<bool> {
        let config = self.parse_config()?;
        let config = if is_joined_config(&config) { &config["decoder"] } else { &config };
        let find_default = |config| model_types::find_default(config, TYING_KEY)?.as_bool();
        let defaults = [config, &config["text_config"]].map(find_default);
        // `transformers` 4 omits the key if it is true and the type has no other default.
        let default = defaults.into_iter().flatten().reduce(|left, right| left || right);
        Some(find_text_setting(config, TYING_KEY).as_bool().or(default).unwrap_or(true))
    }

    /// Returns the files with each chat template of a tokenizer's config in a file of its own, as
    /// `transformers` 5 saves it. An existing file overrides the config, as in a load.
    fn split_templates(&self) -> BTreeMap<String, Cow<'_, [u8]>> {
        let mut files =
            BTreeMap::from_iter(self.0.iter().map(|(name, it)| (name.clone(), Cow::from(it))));
        for (name, content) in &self.0 {
            let Some(prefix) = name.strip_suffix(TOKENIZER_CONFIG_NAME) else { continue };
            let Some(Value::Object(mut config)) = parse_json(content) else { continue };
            let entries = match config.remove(TEMPLATE_KEY) {
                Some(Value::Array(entries)) => entries,
                Some(text @ Value::String(_)) => vec![json!({"name": "default", "template": text})],
                _ => continue,
            };
            files.insert(name.clone(), Value::Object(config).to_string().into_bytes().into());
            for entry in entries {
                let file_name = match entry["name"].as_str().unwrap_or_default() {
                    "default" => format!("{prefix}{TEMPLATE_KEY}.jinja"),
                    other => format!("{prefix}additional_chat_templates/{other}.jinja"),
                };
                let text = entry["template"].as_str().unwrap_or_default();
                files.entry(file_name).or_insert_with(|| text.as_bytes().to_vec().into());
            }
        }
        files
    }

    /// Lists the files that differ from `base`'s. A base without files gives nothing to compare.
    /// `has_head` is false if either model has no head, whose labels could conflict.
    pub(crate) fn list_differences(
        &self,
        base: &Self,
        is_adapter: bool,
        has_head: bool,
    ) -> Vec<FileDifference> {
        let base_files = base.split_templates();
        let find_difference = |(name, content): (&String, &Cow<'_, [u8]>)| {
            let (description, changes_architecture) = match base_files.get(name) {
                None if base.0.is_empty() => return None,
                None => ("the base has no such file".into(), false),
                Some(base_content) if base_content == content => return None,
                Some(base_content) => {
                    compare_file(name, base_content, content, is_adapter, has_head)?
                }
            };
            Some(FileDifference { file: name.clone(), description, changes_architecture })
        };
        self.split_templates().iter().filter_map(find_difference).collect()
    }
}

pub(crate) fn check_architecture(differences: &[FileDifference]) -> Result<()> {
    let Some(difference) = differences.iter().find(|entry| entry.changes_architecture) else {
        return Ok(());
    };
    Err(CheckpointError::Mismatch(format!(
        "the input has another architecture than the base ({difference}). A merge keeps the \
         base's config: create a pool from a base with this config, or pass --force"
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tells_an_architecture_from_a_setting_and_from_a_format() {
        let base = r#"{"rope_theta": 10000, "limit": [0, Infinity], "eos_token_id": 2}"#;
        let resaved = r#"{"rope_parameters": {"rope_theta": 1e4, "rope_type": "default"},
            "limit": [0.0, {"__float__": "Infinity"}], "eos_token_id": 2, "dtype": "float16"}"#;
        for (config, expected) in [
            (resaved.to_owned(), None),
            (resaved.replace("1e4", "1e6"), Some(true)),
            (resaved.replace("default", "yarn"), Some(true)),
            (base.replace('}', r#", "rope_scaling": {"type": "linear"}}"#), Some(true)),
            (base.replace(": 2", ": [2, 9]"), Some(false)),
            (base.replace('}', r#", "mlp_bias": false}"#), None),
            (base.replace('}', r#", "mlp_bias": true}"#), Some(false)),
            (base.replace('}', r#", "sliding_window": 64}"#), Some(false)),
        ] {
            let difference =
                compare_file(CONFIG_NAME, base.as_bytes(), config.as_bytes(), false, true);
            assert_eq!(
                difference.map(|(_, is_architecture)| is_architecture),
                expected,
                "{config}"
            );
        }
    }

    #[test]
    fn compares_chat_templates_in_whichever_file_they_are() {
        let create_files = |entries: &[(&str, &str)]| {
            ModelFiles(entries.iter().map(|&(name, text)| (name.into(), text.into())).collect())
        };
        let named = r#"{"chat_template": [{"name": "default", "template": "a"}]}"#;
        for config in [r#"{"chat_template": "a"}"#, named] {
            let embedded = create_files(&[(TOKENIZER_CONFIG_NAME, config)]);
            for (template, expected) in [("a", vec![]), ("b", vec!["chat_template.jinja"])] {
                let separate = create_files(&[
                    (TOKENIZER_CONFIG_NAME, "{}"),
                    ("chat_template.jinja", template),
                ]);
                for (input, base) in [(&separate, &embedded), (&embedded, &separate)] {
                    let differences = input.list_differences(base, false, true);
                    assert_eq!(Vec::from_iter(differences.iter().map(|it| &it.file)), expected);
                }
            }
        }
    }

    #[test]
    fn reports_no_default_that_a_newer_release_adds_to_a_tokenizer() {
        let base = r#"{"decoder": {"type": "ByteLevel"}, "model": {"merges": ["a b"]}}"#;
        let resaved = r#"{"decoder": {"type": "ByteLevel", "use_regex": true},
            "model": {"type": "BPE", "byte_fallback": false, "merges": [["a", "b"]]}}"#;
        let differs = |text: &str| {
            compare_file("tokenizer.json", base.as_bytes(), text.as_bytes(), false, true).is_some()
        };
        assert!(!differs(resaved));
        assert!(differs(&resaved.replace("true", "false")));
        assert!(differs(&resaved.replace(r#""b""#, r#""c""#)));
    }
}
