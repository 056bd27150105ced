//! The set digest that `pull` adds to a `transformers` config. `save_pretrained` copies it to every
//! checkpoint, so it shows the version that the training process loaded.

use std::{fs, path::Path};

use mergemesh_checkpoint::CONFIG_NAME;
use mergemesh_types::Hash;
use serde_json::Value;

/// The comparison of configs ignores a key that starts with `_`.
pub const VERSION_KEY: &str = "_mergemesh_version";

fn parse_config(config: &[u8]) -> Option<Value> {
    // Python writes these two, which JSON lacks.
    let text = str::from_utf8(config).ok()?.replace("Infinity", "0").replace("NaN", "0");
    serde_json::from_str(text.trim_start_matches('\u{feff}')).ok()
}

fn format_mark(set_digest: Hash) -> String {
    format!(",\n  \"{VERSION_KEY}\": \"{set_digest}\"")
}

pub fn find_mark(config: &[u8]) -> Option<Hash> {
    parse_config(config)?[VERSION_KEY].as_str()?.parse().ok()
}

/// Returns the mark of the model directory `path`, or of the directory whose weights `path` is.
pub fn read_mark(path: &Path) -> Option<Hash> {
    let is_weights =
        ["model.safetensors", "model.safetensors.index.json", "adapter_model.safetensors"]
            .iter()
            .any(|name| path.ends_with(name));
    let config_path =
        if is_weights { path.with_file_name(CONFIG_NAME) } else { path.join(CONFIG_NAME) };
    find_mark(&fs::read(config_path).ok()?)
}

/// Returns `None` unless `config` is one of `transformers`. The key comes last, so that it overrides
/// the mark of a base that was itself pulled.
pub fn add_mark(config: &[u8], set_digest: Hash) -> Option<Vec<u8>> {
    parse_config(config)?.get("model_type")?;
    let text = str::from_utf8(config).ok()?;
    let (entries, end) = text.split_at(text[..text.rfind('}')?].trim_end().len());
    Some(format!("{entries}{}{end}", format_mark(set_digest)).into_bytes())
}

/// Undoes [`add_mark`].
pub fn remove_mark(config: &[u8]) -> Option<Vec<u8>> {
    let (entries, end) =
        str::from_utf8(config).ok()?.rsplit_once(&format_mark(find_mark(config)?))?;
    Some(format!("{entries}{end}").into_bytes())
}

/// Returns `None` if `config` has no mark.
pub fn replace_mark(config: &[u8], set_digest: Hash) -> Option<Vec<u8>> {
    let (start, end) = str::from_utf8(config).ok()?.rsplit_once(&find_mark(config)?.to_string())?;
    Some(format!("{start}{set_digest}{end}").into_bytes())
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
}
