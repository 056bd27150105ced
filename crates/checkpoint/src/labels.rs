//! Compares the labels of two classifiers. A merge keeps the base's config, so each output of the
//! trained head must mean what the base's output at that index means.

use std::collections::BTreeMap;

use serde_json::Value;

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
