//! The values that a library has after loading a `config.json`. Two files describe one architecture
//! if these are equal, whichever release has saved each and whichever defaults it omits.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::{ModelType, find_model_type, find_type_by_name};
use crate::config::{flatten_value, is_metadata_key, normalize_key, normalize_numbers};

const ROPE_PREFIX: &str = "rope_parameters.";
/// A suffix of a key, a name that earlier releases have saved in it, and the current name.
const RENAMED_VALUES: [(&str, &str, &str); 9] = [
    ("rope_type", "mrope", "default"),
    ("rope_type", "su", "longrope"),
    ("layer_types", "attention", "full_attention"),
    ("layer_types", "mamba", "linear_attention"),
    ("layer_types", "deepseek_sparse_attention", "indexed_attention"),
    ("layer_types", "qwen_sparse_attention", "indexed_attention"),
    ("layer_types", "minimax_m3_sparse", "indexed_attention"),
    ("layers_block_type", "attention", "full_attention"),
    ("layers_block_type", "mamba", "linear_attention"),
];
/// The flags that sentence-transformers has replaced with `pooling_mode`, in the order of the output.
const POOLING_FLAGS: [(&str, &str); 6] = [
    ("pooling_mode_cls_token", "cls"),
    ("pooling_mode_max_tokens", "max"),
    ("pooling_mode_mean_tokens", "mean"),
    ("pooling_mode_mean_sqrt_len_tokens", "mean_sqrt_len_tokens"),
    ("pooling_mode_weightedmean_tokens", "weightedmean"),
    ("pooling_mode_lasttoken", "lasttoken"),
];

#[derive(Default)]
pub(crate) struct LoadedConfig {
    /// By dotted key. A key is absent if its value is not known.
    pub values: BTreeMap<String, Value>,
    /// The values that a model class may write to the config, whatever the file has.
    pub assignments: Vec<(String, Value)>,
}

fn rename_value(key: &str, value: &mut Value) {
    if let Value::Array(items) = value {
        items.iter_mut().for_each(|item| rename_value(key, item));
    } else if let Some((.., name)) =
        RENAMED_VALUES.iter().find(|(suffix, old, _)| key.ends_with(suffix) && *value == *old)
    {
        *value = json!(name);
    }
}

impl LoadedConfig {
    pub fn new(config: &Value) -> Self {
        let mut loaded = Self::default();
        flatten_value(String::new(), config, u8::MAX, &mut loaded.values);
        let mut null_values = loaded.values.clone();
        null_values.retain(|_, value| value.is_null());
        loaded.values.retain(|_, value| !value.is_null());
        loaded.apply_type("", find_model_type(config), &null_values, &[]);
        loaded.convert_pooling();

        let values = &mut loaded.values;
        values.iter_mut().for_each(|(key, value)| rename_value(key, value));
        values.retain(|key, value| !(key.contains("rope") && *value == "default"));
        // A switch such as `use_sliding_window` disables the key of its name.
        let find_disabled_key = |(key, value): (&String, &Value)| {
            let (prefix, name) = key.rsplit_once("use_").filter(|_| *value == false)?;
            (prefix.is_empty() || prefix.ends_with('.')).then(|| format!("{prefix}{name}"))
        };
        for key in Vec::from_iter(values.iter().filter_map(find_disabled_key)) {
            values.remove(&key);
        }
        loaded
    }

    /// Returns the values of each nested config that has the `model_type` of `other`, unless this
    /// config has that type itself.
    pub fn list_submodels(&self, other: &Self) -> Vec<BTreeMap<String, Value>> {
        let model_type = other.values.get("model_type");
        if self.values.get("model_type") == model_type {
            return Vec::new();
        }
        let select_values = |prefix: &str| {
            let strip_prefix = |(key, value): (&String, &Value)| {
                Some((key.strip_prefix(prefix)?.strip_prefix('.')?.to_owned(), value.clone()))
            };
            self.values.iter().filter_map(strip_prefix).collect()
        };
        let entries = self.values.iter().filter(|(_, value)| Some(*value) == model_type);
        entries.filter_map(|(key, _)| key.strip_suffix(".model_type")).map(select_values).collect()
    }

    fn list_keys(&self, prefix: &str) -> Vec<String> {
        self.values.keys().filter(|key| key.starts_with(prefix)).cloned().collect()
    }

    fn apply_aliases(&mut self, prefix: &str, model: &ModelType, derived_keys: &[String]) {
        let format_key = |name: &str| normalize_key(&format!("{prefix}{name}"));
        for (name, targets) in &model.aliases {
            let Some(value) = self.values.remove(&format_key(name)) else { continue };
            for target in targets {
                if format_key(target) == format_key(name)
                    || !derived_keys.contains(&format_key(target))
                {
                    self.values.entry(format_key(target)).or_insert_with(|| value.clone());
                }
            }
        }
        // A type that moves `rope_theta` to its text config moves the scaling too.
        if model.aliases.get("rope_theta").is_some_and(|keys| keys[0].starts_with("text_config.")) {
            for key in self.list_keys(&format_key(ROPE_PREFIX)) {
                let value = self.values.remove(&key).expect("the key was listed");
                let target = format_key(&format!("text_config.{}", &key[prefix.len()..]));
                self.values.entry(target).or_insert(value);
            }
        }
    }

    /// `null_values` has the keys that the file sets to null, which may differ from their default.
    /// The parent config overrides the defaults of the `derived_keys`.
    fn apply_defaults(
        &mut self,
        prefix: &str,
        model: &ModelType,
        null_values: &BTreeMap<String, Value>,
        derived_keys: &[String],
    ) {
        let format_key = |name: &str| normalize_key(&format!("{prefix}{name}"));
        let has_rope_scaling = !self.list_keys(&format_key(ROPE_PREFIX)).is_empty();
        for (name, default) in &model.defaults {
            let key = format_key(name);
            let is_replaced = match name.strip_suffix(".model_type") {
                Some(child) => self.list_keys(&format!("{prefix}{child}.")).is_empty(),
                None => has_rope_scaling && key[prefix.len()..].starts_with(ROPE_PREFIX),
            };
            if !is_replaced && !derived_keys.contains(&key) && !is_metadata_key(name) {
                let value = normalize_numbers(null_values.get(&key).unwrap_or(default));
                self.values.entry(key).or_insert(value);
            }
        }
    }

    /// Loads the config whose keys start with `prefix`, and then the configs inside it.
    fn apply_type(
        &mut self,
        prefix: &str,
        model: Option<&ModelType>,
        null_values: &BTreeMap<String, Value>,
        derived_keys: &[String],
    ) {
        let unknown_model = ModelType::default();
        let model = model.unwrap_or(&unknown_model);
        let format_key = |name: &str| normalize_key(&format!("{prefix}{name}"));
        self.apply_aliases(prefix, model, derived_keys);
        self.apply_defaults(prefix, model, null_values, derived_keys);
        self.apply_aliases(prefix, model, derived_keys);
        for (name, saved_value, loaded_value) in &model.rewrites {
            if let Some(value) =
                self.values.get_mut(&format_key(name)).filter(|v| *v == saved_value)
            {
                *value = normalize_numbers(loaded_value);
            }
        }
        let assignments = model.assignments.iter();
        self.assignments.extend(assignments.map(|(name, value)| (format_key(name), value.clone())));

        let derived_keys: Vec<_> = model.derived.iter().map(|name| format_key(name)).collect();
        let find_child = |key: String| Some(key[prefix.len()..].split_once('.')?.0.to_owned());
        let mut children: Vec<_> =
            self.list_keys(prefix).into_iter().filter_map(find_child).collect();
        children.dedup();
        for child in children {
            let type_key = format!("{prefix}{child}.model_type");
            if let Some(name) = model.sub_types.get(&child) {
                self.values.insert(type_key.clone(), json!(name));
            }
            let child_model =
                self.values.get(&type_key).and_then(|name| find_type_by_name(name.as_str()?));
            self.apply_type(&format!("{prefix}{child}."), child_model, null_values, &derived_keys);
        }
    }

    /// Gives the config of a sentence-transformers `Pooling` module its current keys.
    fn convert_pooling(&mut self) {
        let values = &mut self.values;
        if !values.keys().any(|key| key.starts_with("pooling_mode")) {
            return;
        }
        let find_mode =
            |&(flag, mode): &(&str, &'static str)| (values.remove(flag)? == true).then_some(mode);
        let flagged_modes: Vec<_> = POOLING_FLAGS.iter().filter_map(find_mode).collect();
        let mode = values.entry("pooling_mode".into()).or_insert(json!(flagged_modes));
        match mode.as_array().map(Vec::as_slice) {
            Some([]) => *mode = json!("mean"),
            Some([only_mode]) => *mode = only_mode.clone(),
            _ => {}
        }
        values.entry("include_prompt".into()).or_insert(json!(true));
        if let Some(dimension) = values.remove("word_embedding_dimension") {
            values.insert("embedding_dimension".into(), dimension);
        }
    }
}
