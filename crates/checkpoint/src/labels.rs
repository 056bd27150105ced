//! Compares the labels of two classifiers. A merge keeps the base's config, so each output of the
//! trained head must mean what the base's output at that index means.

use std::collections::BTreeMap;

use mergemesh_tensor::Layout;
use serde_json::Value;

use crate::model_types::is_known_model;

/// A config can name the class of an earlier model, so these tensor names overrule it.
const HEAD_FRAGMENTS: [&str; 4] = ["class", "head", "logit", "score"];

/// Returns whether a model is evidently the bare class of its type, such as `BertModel`, and so has
/// no output that a label describes.
pub(crate) fn is_headless(config: Option<Value>, layout: &Layout) -> bool {
    let config = config.unwrap_or_default();
    let names = config["model_type"].as_str().zip(config["architectures"][0].as_str());
    let is_head = |name: &str| HEAD_FRAGMENTS.iter().any(|fragment| name.contains(fragment));
    names.is_some_and(|(model_type, class)| {
        class.eq_ignore_ascii_case(&format!("{}Model", model_type.replace(['-', '_'], "")))
    }) && is_known_model(&config)
        && !layout.get_tensors().iter().any(|tensor| is_head(&tensor.name))
}

/// Returns the label of each output index, in lower case, from the flattened `values` of a config.
/// The `LABEL_0` that `transformers` generates for index 0 is no label.
fn list_labels(values: &BTreeMap<String, Value>) -> BTreeMap<u64, String> {
    let parse_label2id = |(key, value): (&String, &Value)| {
        let index = value.as_u64().or_else(|| value.as_str()?.parse().ok())?;
        Some((index, key.strip_prefix("label2id.")?.to_lowercase()))
    };
    let parse_id2label = |(key, value): (&String, &Value)| {
        let label = value.as_str().map_or_else(|| value.to_string(), str::to_lowercase);
        Some((key.strip_prefix("id2label.")?.parse().ok()?, label))
    };
    // `id2label` comes last, and so overrides `label2id`.
    (values.iter().filter_map(parse_label2id))
        .chain(values.iter().filter_map(parse_id2label))
        .filter(|(index, label)| *label != format!("label_{index}"))
        .collect()
}

/// Describes the first output to which the configs `base` and `input` give different labels.
pub(crate) fn describe_label_conflict(
    base: &BTreeMap<String, Value>,
    input: &BTreeMap<String, Value>,
) -> Option<String> {
    let base_labels = list_labels(base);
    list_labels(input).into_iter().find_map(|(index, label)| {
        let generated_label = label.starts_with("label_").then(|| format!("label_{index}"));
        let base_label = base_labels.get(&index).cloned().or(generated_label)?;
        (base_label != label).then(|| {
            format!("\"id2label\" has {label:?} at index {index}, but {base_label:?} in the base")
        })
    })
}
