//! The set digest that `pull` adds to a config of `transformers` or diffusers. `save_pretrained`
//! copies it to every checkpoint, so it shows the version that the training process loaded.

use std::{collections::BTreeMap, fs, path::Path};

use mergemesh_api::DIFFUSERS_FILE_NAME;
use mergemesh_checkpoint::{CONFIG_NAME, select_weights_name};
use mergemesh_types::Hash;
use serde_json::{Value, value::RawValue};

/// The comparison of configs ignores a key that starts with `_`.
pub const VERSION_KEY: &str = "_mergemesh_version";

/// Replaces what Python writes and JSON lacks, and keeps every offset.
fn normalize_json(config: &[u8]) -> Option<String> {
    let text = str::from_utf8(config).ok()?.replace("Infinity", "0       ").replace("NaN", "0  ");
    Some(text.replace('\u{feff}', "   "))
}

fn parse_config(config: &[u8]) -> Option<Value> {
    serde_json::from_str(&normalize_json(config)?).ok()
}

/// Returns the offset of the closing brace of `text_config`, if that has entries.
fn find_text_config_end(config: &[u8]) -> Option<usize> {
    let text = normalize_json(config)?;
    let entries: BTreeMap<String, &RawValue> = serde_json::from_str(&text).ok()?;
    let nested = entries.get("text_config")?.get();
    let has_entries = nested.starts_with('{') && nested.contains('"');
    has_entries.then(|| nested.as_ptr().addr() - text.as_ptr().addr() + nested.len() - 1)
}

fn format_mark(set_digest: Hash) -> String {
    format!(",\n  \"{VERSION_KEY}\": \"{set_digest}\"")
}

pub fn find_mark(config: &[u8]) -> Option<Hash> {
    parse_config(config)?[VERSION_KEY].as_str()?.parse().ok()
}

/// Returns whether two configs are of one class of `transformers` or diffusers.
pub fn has_same_model_type(config: &[u8], other: &[u8]) -> bool {
    let find_type = |config| {
        let values = parse_config(config)?;
        values.get("model_type").or(values.get("_class_name")).cloned()
    };
    find_type(config).is_some_and(|it| Some(it) == find_type(other))
}

pub fn read_mark(path: &Path) -> Option<Hash> {
    find_mark(&read_config(path)?)
}

/// Returns the config of the model directory `path`, or of the directory whose weights `path` is.
pub fn read_config(path: &Path) -> Option<Vec<u8>> {
    let is_weights = ["model.safetensors", DIFFUSERS_FILE_NAME, "adapter_model.safetensors"]
        .iter()
        .any(|name| path.ends_with(name) || path.ends_with(format!("{name}.index.json")));
    let config_path =
        if is_weights { path.with_file_name(CONFIG_NAME) } else { path.join(CONFIG_NAME) };
    fs::read(config_path).ok()
}

/// Returns `None` unless `config` is one of `transformers` or diffusers. The key comes last, so that
/// it overrides the mark of a base that was itself pulled. `text_config` gets it too, since a text
/// model loads only that.
pub fn add_mark(config: &[u8], set_digest: Hash) -> Option<Vec<u8>> {
    let values = parse_config(config)?;
    values.get("model_type").or(values.get("_diffusers_version"))?;
    let mut text = str::from_utf8(config).ok()?.to_owned();
    for end in [text.rfind('}'), find_text_config_end(config)].into_iter().flatten() {
        text.insert_str(text[..end].trim_end().len(), &format_mark(set_digest));
    }
    Some(text.into_bytes())
}

/// Undoes [`add_mark`].
pub fn remove_mark(config: &[u8]) -> Option<Vec<u8>> {
    let (text, mark) = (str::from_utf8(config).ok()?, format_mark(find_mark(config)?));
    text.contains(&mark).then(|| text.replace(&mark, "").into_bytes())
}

/// Returns `None` if `config` has no mark.
fn replace_mark(config: &[u8], set_digest: Hash) -> Option<Vec<u8>> {
    let [old_entry, new_entry] =
        [find_mark(config)?, set_digest].map(|digest| format!("\"{digest}\""));
    Some(str::from_utf8(config).ok()?.replace(&old_entry, &new_entry).into_bytes())
}

/// Returns the config beside the weights at `model_path` with the mark of `set_digest`, or `None`
/// unless that config has a mark and a loader reads those weights with it.
pub fn create_updated_config(model_path: &Path, set_digest: Hash) -> Option<Vec<u8>> {
    let config = fs::read(model_path.with_file_name(CONFIG_NAME)).ok()?;
    replace_mark(&config, set_digest).filter(|_| model_path.ends_with(select_weights_name(&config)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_overrides_an_earlier_one_and_can_be_removed() {
        let [first, second] = [b"1", b"2"].map(|bytes| Hash::hash_bytes(bytes));
        let config = b"{\"model_type\": \"mamba2\", \"limit\": [0, Infinity], \"text\": {}\n}\n";
        let marked = add_mark(config, first).unwrap();
        let marked_twice = add_mark(&marked, second).unwrap();
        assert_eq!([&marked, &marked_twice].map(|it| find_mark(it)), [Some(first), Some(second)]);
        assert_eq!(remove_mark(&marked_twice).as_ref(), Some(&marked));
        assert_eq!(remove_mark(&marked).unwrap(), config);
        assert_eq!(replace_mark(&marked, second), add_mark(config, second));
        assert_eq!(add_mark(b"{}", first), None);
    }

    #[test]
    fn marks_a_text_config_and_a_diffusers_config() {
        let [first, second] = [b"1", b"2"].map(|bytes| Hash::hash_bytes(bytes));
        let config = br#"{"limit": NaN, "text_config": {"a": {"b": "}"}}, "model_type": "x"}"#;
        let marked = add_mark(config, first).unwrap();
        assert_eq!(parse_config(&marked).unwrap()["text_config"][VERSION_KEY], first.to_string());
        assert_eq!(remove_mark(&marked).unwrap(), config);
        assert_eq!(replace_mark(&marked, second), add_mark(config, second));
        for config in
            [r#"{"_diffusers_version": "1"}"#, r#"{"model_type": "x", "text_config": {}}"#]
        {
            assert_eq!(find_mark(&add_mark(config.as_bytes(), first).unwrap()), Some(first));
        }
    }
}
