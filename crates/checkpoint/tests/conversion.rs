//! The mapping of names, the arithmetic and the refusals, on small files. The Python tests compare
//! the same code with `transformers` and PEFT on a real model.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

use mergemesh_checkpoint::{
    CheckpointError, Conversion, ConversionReport, Source, check_delta, sample_base,
};
use mergemesh_tensor::{Dtype, FloatDtype, Layout, TensorSpec};
use serde_json::{Value, json};
use tempfile::TempDir;

type Tensors<'a> = &'a [(&'a str, &'a [u64], &'a [f32])];
type Delta = BTreeMap<String, Vec<f32>>;

const ONE: &[u64] = &[1];
const SQUARE: &[u64] = &[2, 2];

fn write_tensors(path: &Path, dtype: FloatDtype, tensors: Tensors) {
    let specs = tensors.iter().map(|(name, shape, _)| TensorSpec {
        name: (*name).to_owned(),
        dtype: Dtype::from(dtype),
        shape: shape.to_vec(),
    });
    let layout = Layout::new(specs.collect()).unwrap();
    let mut bytes = layout.get_header().to_vec();
    bytes.resize(layout.get_size() as usize, 0);
    for (name, _, values) in tensors {
        let start = layout.find_tensor(name).unwrap().range.start as usize;
        for (element, &value) in bytes[start..].chunks_mut(dtype.get_size()).zip(*values) {
            dtype.encode_element(value, element);
        }
    }
    fs::write(path, bytes).unwrap();
}

fn create_model(file_name: &str, dtype: FloatDtype, tensors: Tensors) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    write_tensors(&directory.path().join(file_name), dtype, tensors);
    directory
}

fn create_f32_model(tensors: Tensors) -> TempDir {
    create_model("model.safetensors", FloatDtype::F32, tensors)
}

fn convert_directory(base: Tensors, input: &TempDir) -> Result<(Delta, ConversionReport), String> {
    let base_directory = create_f32_model(base);
    let base = Source::open_base(base_directory.path()).unwrap();
    let path = base_directory.path().join("delta.safetensors");
    let write_delta = || {
        let source = Source::open(input.path())?;
        let conversion = Conversion::new(base.get_reader(), &base.read_model_files()?, &source)?;
        conversion.check_compatibility()?;
        conversion.check_plausibility()?;
        let (delta, report) = conversion.create_delta()?;
        delta.write_file(&File::create(&path).unwrap()).map(|()| report)
    };
    let report = write_delta().map_err(|error| error.to_string())?;
    let bytes = fs::read(path).unwrap();
    let mut delta = Delta::new();
    for tensor in Layout::read(&bytes).expect("the delta is canonical").get_tensors() {
        let data = &bytes[tensor.range.start as usize..tensor.range.end as usize];
        FloatDtype::F32.decode_elements(data, delta.entry(tensor.name.clone()).or_default());
    }
    Ok((delta, report))
}

fn convert_checkpoint(base: Tensors, checkpoint: Tensors) -> Result<Delta, String> {
    Ok(convert_directory(base, &create_f32_model(checkpoint))?.0)
}

/// `options` override a config of rank 1 and alpha 2.
fn convert_adapter(base: Tensors, adapter: Tensors, options: Value) -> Result<Delta, String> {
    let directory = create_model("adapter_model.safetensors", FloatDtype::F32, adapter);
    let mut config = json!({"peft_type": "LORA", "r": 1, "lora_alpha": 2, "use_dora": false});
    config.as_object_mut().unwrap().extend(options.as_object().unwrap().clone());
    fs::write(directory.path().join("adapter_config.json"), format!("\u{feff}{config}")).unwrap();
    Ok(convert_directory(base, &directory)?.0)
}

fn create_delta(entries: &[(&str, &[f32])]) -> Result<Delta, String> {
    Ok(entries.iter().map(|(name, values)| ((*name).to_owned(), values.to_vec())).collect())
}

#[track_caller]
fn assert_refusal<T: std::fmt::Debug>(result: Result<T, impl ToString>, expected_text: &str) {
    let message = result.map_err(|error| error.to_string()).unwrap_err();
    assert!(message.contains(expected_text), "{message}");
}

#[test]
fn maps_the_usual_prefixes() {
    for (base_name, name) in [
        ("transformer.h.0.w", "h.0.w"),
        ("h.0.w", "transformer.h.0.w"),
        ("transformer.h.0.w", "module._orig_mod.h.0._checkpoint_wrapped_module.w"),
        ("bert.LayerNorm.gamma", "LayerNorm.weight"),
    ] {
        let delta = convert_checkpoint(&[(base_name, ONE, &[1.0])], &[(name, ONE, &[1.5])]);
        assert_eq!(delta, create_delta(&[(base_name, &[0.5])]), "{name}");
    }
}

#[test]
fn names_the_tensors_that_it_cannot_map() {
    let base: Tensors = &[("encoder.w", ONE, &[1.0]), ("decoder.w", ONE, &[1.0])];
    let cases: [(Tensors, &str); 6] = [
        (&[("w", ONE, &[2.0])], r#"prefixes "decoder.", "encoder.""#),
        (&[("encoder.w", ONE, &[2.0]), ("head.v", ONE, &[2.0])], r#"no tensors for "head.v""#),
        (&[("encoder.w", &[2], &[2.0; 2])], r#""encoder.w" has shape [2], but [1]"#),
        (&[("encoder.w", ONE, &[f32::NAN])], r#""encoder.w" holds NaN"#),
        (&[("encoder.w", ONE, &[2.0]), ("_orig_mod.encoder.w", ONE, &[3.0])], "the same base"),
        (base, "the delta is empty"),
    ];
    for (checkpoint, expected_text) in cases {
        assert_refusal(convert_checkpoint(base, checkpoint), expected_text);
    }
}

#[test]
fn reports_buffers_and_missing_tensors() {
    let base: Tensors = &[
        ("a", &[2], &[1.0, f32::NEG_INFINITY]),
        ("b", ONE, &[1.0]),
        ("c", ONE, &[1.0]),
        ("attn.bias", SQUARE, &[1.0; 4]),
    ];
    let checkpoint = create_f32_model(&[
        ("a", &[2], &[3.0, f32::NEG_INFINITY]),
        ("b", ONE, &[1.0]),
        ("rotary.inv_freq", ONE, &[1.0]),
    ]);
    let (delta, report) = convert_directory(base, &checkpoint).unwrap();
    assert_eq!(Ok(delta), create_delta(&[("a", &[2.0, 0.0])]));
    let expected = ConversionReport {
        changed_count: 1,
        unchanged_count: 1,
        missing_tensors: vec!["c".into()],
        ignored_tensors: vec!["rotary.inv_freq".into()],
        file_differences: Vec::new(),
    };
    assert_eq!(report, expected);
}

#[test]
fn resolves_tied_weights() {
    let create_pair = |value: &'static [f32; 4]| -> [(&str, &[u64], &[f32]); 2] {
        [("wte.weight", SQUARE, value), ("lm_head.weight", SQUARE, value)]
    };
    let (base, tuned) = (create_pair(&[1.0; 4]), create_pair(&[3.0; 4]));
    let expected = create_delta(&[("wte.weight", &[2.0; 4])]);
    assert_eq!(convert_checkpoint(&base[..1], &tuned), expected);
    assert_eq!(convert_checkpoint(&base[..1], &tuned[1..]), expected);
    let both = create_delta(&[("wte.weight", &[2.0; 4]), ("lm_head.weight", &[2.0; 4])]);
    assert_eq!(convert_checkpoint(&base, &tuned[..1]), both);

    let untied = [tuned[0], base[1]];
    assert_refusal(convert_checkpoint(&base[..1], &untied), "separately trained lm_head");
    assert_eq!(convert_checkpoint(&[base[0], tuned[1]], &tuned[..1]), expected);
}

#[test]
fn trains_equal_embeddings_of_two_encoders_separately() {
    let [query, document] = ["query.word_embeddings.weight", "document.word_embeddings.weight"];
    let base: Tensors = &[(query, SQUARE, &[1.0; 4]), (document, SQUARE, &[1.0; 4])];
    let delta = convert_checkpoint(base, &[(query, SQUARE, &[2.0; 4]), base[1]]);
    assert_eq!(delta, create_delta(&[(query, &[1.0; 4])]));
}

#[test]
fn omits_a_frozen_bf16_tensor_and_subtracts_the_others_in_f32() {
    let base: Tensors = &[("frozen", ONE, &[0.1]), ("tuned", ONE, &[0.1])];
    let tensors: Tensors = &[("frozen", ONE, &[0.1]), ("tuned", ONE, &[0.125])];
    let checkpoint = create_model("model.safetensors", FloatDtype::BF16, tensors);
    let delta = convert_directory(base, &checkpoint).unwrap().0;
    assert_eq!(Ok(delta), create_delta(&[("tuned", &[0.125 - 0.1])]));
}

#[test]
fn tells_a_checkpoint_from_a_delta() {
    let create_values = |scale: f32, frequency: f32| -> Vec<f32> {
        (0..256).map(|index| scale * (frequency * index as f32).sin()).collect()
    };
    let (values, delta) = (create_values(1.0, 1.0), create_values(0.1, 2.3));
    let tuned: Vec<f32> = values.iter().zip(&delta).map(|(a, b)| a + b).collect();
    let base: Tensors = &[("w", &[256], &values)];
    assert!(convert_checkpoint(base, &[("w", &[256], &tuned)]).is_ok());
    assert_refusal(convert_checkpoint(base, &[("w", &[256], &delta)]), "Omit --checkpoint");

    let open_values =
        |values: &[f32]| Source::open(create_f32_model(&[("w", &[256], values)]).path()).unwrap();
    let base = open_values(&values);
    let sample = sample_base(&**base.get_reader(), base.get_reader().get_layout()).unwrap();
    assert!(check_delta(&open_values(&delta), &sample).is_ok());
    assert_refusal(check_delta(&open_values(&tuned), &sample), "Pass --checkpoint");
}

const FACTORS: Tensors = &[
    ("base_model.model.h.proj.lora_A.weight", &[1, 2], &[1.0, 2.0]),
    ("base_model.model.h.proj.lora_B.weight", &[2, 1], &[3.0, 5.0]),
];
const LINEAR_BASE: Tensors = &[("h.proj.weight", SQUARE, &[9.0; 4])];

#[test]
fn scales_and_orients_a_lora_update() {
    let (plain, transposed) = ([6.0, 12.0, 10.0, 20.0], [6.0, 10.0, 12.0, 20.0]);
    let conv1d_base =
        [LINEAR_BASE[0], ("h.attn.weight", &[2, 3], &[9.0; 6]), ("h.attn.bias", &[3], &[9.0; 3])];
    for (base, options, expected) in [
        (LINEAR_BASE, json!({}), plain),
        (LINEAR_BASE, json!({"fan_in_fan_out": true}), transposed),
        (&conv1d_base, json!({"fan_in_fan_out": false}), transposed),
        (LINEAR_BASE, json!({"alpha_pattern": {"oj": 7, "pro.": 4}}), plain.map(|v| 2.0 * v)),
        (LINEAR_BASE, json!({"r": 8, "rank_pattern": {"^h.proj": 1}}), plain),
    ] {
        let delta = convert_adapter(base, FACTORS, options.clone());
        assert_eq!(delta, create_delta(&[("h.proj.weight", &expected)]), "{options}");
    }
}

#[test]
fn sums_each_element_in_rank_order_across_blocks() {
    let (row_count, column_count, rank) = (301, 487, 3);
    let create_values = |count: usize| -> Vec<f32> {
        (0..count).map(|index| ((index * 7919 % 1009) as f32 - 500.0) / 3.0).collect()
    };
    let (a, b) = (create_values(rank * column_count), create_values(row_count * rank));
    let compute_element = |index: usize| {
        let (row, column) = (index / column_count, index % column_count);
        let multiply = |k| f64::from(b[row * rank + k]) * f64::from(a[k * column_count + column]);
        ((multiply(0) + multiply(1) + multiply(2)) * (2.0 / 3f64.sqrt())) as f32
    };
    let expected: Vec<f32> = (0..row_count * column_count).map(compute_element).collect();
    let delta = convert_adapter(
        &[("m.weight", &[301, 487], &expected)],
        &[("m.lora_A.weight", &[3, 487], &a), ("m.lora_B.weight", &[301, 3], &b)],
        json!({"r": 3, "use_rslora": true}),
    );
    assert!(delta == create_delta(&[("m.weight", &expected)]));
}

#[test]
fn refuses_other_adapter_kinds_by_name() {
    for (options, expected_text) in [
        (json!({"use_dora": true}), "DoRA"),
        (json!({"peft_type": "IA3"}), "IA3"),
        (json!({"init_lora_weights": "pissa_niter_4"}), "pissa"),
        (json!({"layer_replication": [[0, 1]]}), "layer_replication"),
        (json!({"use_future_variant": true}), "use_future_variant"),
        (json!({"r": 2}), "has rank 1, but 2"),
        (json!({"lora_alpha": "2"}), "expected f64"),
    ] {
        assert_refusal(convert_adapter(LINEAR_BASE, FACTORS, options), expected_text);
    }
    assert_refusal(convert_adapter(LINEAR_BASE, &FACTORS[..1], json!({})), "both LoRA factors");
    assert_refusal(convert_checkpoint(LINEAR_BASE, FACTORS), "adapter_config.json\" is missing");
}

#[test]
fn reads_shards_only_through_a_consistent_index() {
    let names = ["model-00001-of-00002.safetensors", "model-00002-of-00002.safetensors"];
    let directory = create_model(names[0], FloatDtype::F32, &[("b", ONE, &[3.0])]);
    write_tensors(&directory.path().join(names[1]), FloatDtype::F16, &[("a", ONE, &[2.0])]);
    let base: Tensors = &[("a", ONE, &[1.0]), ("b", ONE, &[1.0])];
    let convert_with_index = |weight_map: Value| {
        let index = json!({"weight_map": weight_map}).to_string();
        fs::write(directory.path().join("model.safetensors.index.json"), index).unwrap();
        convert_directory(base, &directory).map(|(delta, _)| delta)
    };
    assert_refusal(Source::open(directory.path()), "has shards, but no");
    assert_refusal(Source::open(&directory.path().join(names[0])), "one shard of a model");
    for (weight_map, expected_text) in [
        (json!({"b": names[0], "c": names[1]}), r#"listed tensors "c""#),
        (json!({"b": names[0], "a": "absent.safetensors"}), "absent.safetensors"),
        (json!({"b": "../model.safetensors"}), "not a plain file name"),
    ] {
        assert_refusal(convert_with_index(weight_map), expected_text);
    }
    let delta = convert_with_index(json!({"b": names[0], "a": names[1]}));
    assert_eq!(delta, create_delta(&[("a", &[1.0]), ("b", &[2.0])]));

    write_tensors(&directory.path().join("model.safetensors"), FloatDtype::F32, base);
    assert_refusal(Source::open(directory.path()), "several models");
}

fn create_shards(numbers: &[u32], listed_count: usize) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let mut weight_map = BTreeMap::new();
    for number in numbers {
        let (name, file_name) = (format!("w{number}"), format_shard_name(*number));
        write_tensors(&directory.path().join(&file_name), FloatDtype::F32, &[(&name, ONE, &[1.0])]);
        if weight_map.len() < listed_count {
            weight_map.insert(name, file_name);
        }
    }
    let index = json!({"weight_map": weight_map}).to_string();
    fs::write(directory.path().join("model.safetensors.index.json"), index).unwrap();
    directory
}

fn format_shard_name(number: u32) -> String {
    format!("model-{number:05}-of-00002.safetensors")
}

#[test]
fn refuses_an_index_that_omits_shards() {
    let open_shards =
        |numbers, listed_count| Source::open(create_shards(numbers, listed_count).path());
    assert_refusal(open_shards(&[1, 2], 1), r#"omits the shards "model-00002"#);
    assert_refusal(open_shards(&[1], 1), "only 1 of the 2 shards");
    assert_refusal(open_shards(&[0, 1, 2], 2), r#"omits the shards "model-00002"#);
    assert!(open_shards(&[0, 1, 2], 3).is_ok());
}

#[test]
fn tells_a_partly_overwritten_checkpoint_from_a_copy() {
    // The modification times, in milliseconds, of the config, the two shards and the index.
    for (times, is_mixed) in [
        ([0, 10, 20, 30], false),
        ([60_000, 10, 20, 30], false),
        ([60_000, 60_010, 20, 30], true),
        ([0, 10, 60_000, 30], true),
        ([60_000, 60_010, 60_020, 30], false),
        ([20, 60_000, 0, 10], false),
        ([0, 60_000, 90_000, 10], false),
    ] {
        let directory = create_shards(&[1, 2], 2);
        fs::write(directory.path().join("config.json"), "{}").unwrap();
        let [first, second] = [1, 2].map(format_shard_name);
        let names = ["config.json", &first, &second, "model.safetensors.index.json"];
        for (name, time) in names.into_iter().zip(times) {
            let file = File::open(directory.path().join(name)).unwrap();
            file.set_modified(UNIX_EPOCH + Duration::from_millis(time)).unwrap();
        }
        match Source::open(directory.path()) {
            result if is_mixed => assert_refusal(result, "a save may be overwriting"),
            result => assert!(result.is_ok(), "{times:?}"),
        }
    }
}

#[test]
fn names_a_file_that_changes_while_it_is_read() {
    for is_truncated in [false, true] {
        let directory = create_f32_model(&[("w", ONE, &[1.0])]);
        let path = directory.path().join("model.safetensors");
        File::open(&path).unwrap().set_modified(UNIX_EPOCH).unwrap();
        let source = Source::open(&path).unwrap();
        match is_truncated {
            true => fs::write(&path, "").unwrap(),
            false => write_tensors(&path, FloatDtype::F32, &[("w", ONE, &[2.0])]),
        }
        assert_refusal(source.write_canonical(&mut Vec::new()), "model.safetensors\" changed");
    }
}

#[test]
fn matches_the_patterns_of_a_wrapped_model() {
    for pattern in ["_orig_mod.h.proj", r"^_orig_mod\.h\.proj", "(?!other)h.proj"] {
        let delta = convert_adapter(LINEAR_BASE, FACTORS, json!({"alpha_pattern": {pattern: 1}}));
        assert_eq!(delta, create_delta(&[("h.proj.weight", &[3.0, 6.0, 5.0, 10.0])]), "{pattern}");
    }
}

#[test]
fn refuses_an_adapter_that_lacks_a_selected_module() {
    let base = ["m.h.0.q.weight", "m.h.0.v.weight", "m.h.1.q.weight", "m.tower.0.q.weight"];
    let base = base.map(|name| (name, SQUARE, &[9.0; 4][..]));
    let factors: Tensors = &[
        ("m.h.0.q.lora_A.weight", &[1, 2], &[1.0, 2.0]),
        ("m.h.0.q.lora_B.weight", &[2, 1], &[3.0, 5.0]),
    ];
    for (options, missing_name) in [
        (json!({"target_modules": ["q"]}), Some("m.h.1.q.weight")),
        (json!({"target_modules": ["q", "v"]}), Some("m.h.0.v.weight")),
        (json!({"target_modules": ["0.q", "1.q"]}), Some("m.h.1.q.weight")),
        (json!({"target_modules": r".*\.0\.[qv]"}), Some("m.h.0.v.weight")),
        (json!({"target_modules": ["0.q"], "modules_to_save": ["tower"]}), Some("tower.0.q")),
        (json!({"target_modules": ["q", "absent"], "layers_to_transform": 0}), None),
        (json!({"target_modules": ["q"], "layers_to_transform": [0], "layers_pattern": "h"}), None),
        (json!({"target_modules": ["q", "v"], "exclude_modules": ["1.q", "v"]}), None),
        (json!({"target_modules": r"(?!.*\.1\.).*q", "modules_to_save": ["score"]}), None),
    ] {
        match (convert_adapter(&base, factors, options.clone()), missing_name) {
            (result, Some(name)) => assert_refusal(result, name),
            (result, None) => assert!(result.is_ok(), "{options}: {result:?}"),
        }
    }
}

/// Converts the state dict `input` of a model of `model_type`.
fn convert_loaded(model_type: &str, base: Tensors, input: Tensors) -> Result<Delta, String> {
    let directory = create_f32_model(input);
    let config = json!({"model_type": model_type}).to_string();
    fs::write(directory.path().join("config.json"), config).unwrap();
    Ok(convert_directory(base, &directory)?.0)
}

#[test]
fn restores_transposed_and_interleaved_layouts_across_chunks() {
    let (matrix_count, row_count, column_count) = (3, 302, 487);
    let count = matrix_count * row_count * column_count;
    let values: Vec<f32> = (0..count).map(|index| index as f32).collect();
    let (zeros, shape) = (vec![0.0; count], [3, 302, 487]);
    let list_expected = |locate: &dyn Fn(usize, usize) -> usize| -> Vec<f32> {
        let get_value = |index: usize| {
            let (origin, row) =
                (index - index % (row_count * column_count), index / column_count % row_count);
            (origin + locate(row, index % column_count)) as f32
        };
        (0..count).map(get_value).collect()
    };
    let name = "layers.0.mlp.experts.down_proj";
    let delta = convert_loaded(
        "qwen3_vl_moe",
        &[(name, &shape, &zeros)],
        &[(name, &[3, 487, 302], &values)],
    );
    assert!(
        delta == create_delta(&[(name, &list_expected(&|row, column| column * row_count + row))])
    );

    let (name, loaded_name) =
        ("layers.0.mlp.experts.w13_weight", "layers.0.mlp.experts.gate_up_proj");
    let delta = convert_loaded(
        "inkling2_text",
        &[(name, &shape, &zeros)],
        &[(loaded_name, &shape, &values)],
    );
    let locate = |row: usize, column| (row % 2 * row_count / 2 + row / 2) * column_count + column;
    assert!(delta == create_delta(&[(name, &list_expected(&locate))]));
}

#[test]
fn names_the_candidates_of_an_ambiguous_match() {
    let towers: Tensors = &[("text_model.h.w", ONE, &[1.0]), ("vision_model.h.w", ONE, &[1.0])];
    let result = convert_checkpoint(towers, &[("model.h.w", ONE, &[2.0])]);
    assert_refusal(result, r#"each of "text_model.h.w", "vision_model.h.w""#);
    let delta = convert_checkpoint(towers, &[("h.text_model.w", ONE, &[2.0])]);
    assert_eq!(delta, create_delta(&[("text_model.h.w", &[1.0])]));
    assert_refusal(
        convert_checkpoint(&towers[1..], &[("text_model.h.w", ONE, &[2.0])]),
        "no tensors",
    );

    let base: Tensors =
        &[("h.e.first", &[2, 1, 2], &[1.0; 4]), ("h.e.second", &[2, 2, 1], &[1.0; 4])];
    let factors: Tensors =
        &[("h.e.lora_A.weight", SQUARE, &[1.0; 4]), ("h.e.lora_B.weight", &[1, 2], &[1.0; 2])];
    let result = convert_adapter(base, factors, json!({"target_parameters": ["first", "second"]}));
    assert_refusal(result, r#"fit several of its parameters "first", "second""#);
}

fn create_configured_model(tensors: Tensors, config: &str) -> TempDir {
    let directory = create_f32_model(tensors);
    fs::write(directory.path().join("config.json"), config).unwrap();
    directory
}

fn check_input(base: &TempDir, path: &Path) -> Result<(), CheckpointError> {
    let (base, source) = (Source::open_base(base.path())?, Source::open(path)?);
    Conversion::new(base.get_reader(), &base.read_model_files()?, &source)?.check_compatibility()
}

#[test]
fn reads_a_config_as_python_does_or_refuses_it() {
    let config = r#"{"limit": [-Infinity, NaN], "name": "\"NaN", "rope_theta": 1}"#;
    let base = create_configured_model(&[("w", ONE, &[1.0])], config);
    for (config, expected_text) in [
        (format!("\u{feff}{config}\r\n"), None),
        (config.replace("-Infinity", r#"{"__float__": "-Infinity"}"#), None),
        (config.replace("-Infinity", "Infinity"), Some("another architecture")),
        (config.replace("NaN\"", "-0.0\""), Some("another architecture")),
        (config.replace("1}", "2,}"), Some("trailing comma")),
        (String::new(), Some("EOF")),
        ("[]".to_owned(), Some("expected a map")),
    ] {
        let input = create_configured_model(&[("w", ONE, &[1.5])], &config);
        for path in [input.path(), &input.path().join("model.safetensors")] {
            match expected_text {
                Some(text) => assert_refusal(check_input(&base, path), text),
                None => check_input(&base, path).unwrap(),
            }
        }
    }
}

#[test]
fn refuses_an_update_of_quantized_weights_that_are_stored_as_floats() {
    let quantized_config = r#"{"quantization_config": {"quant_method": "fp8"}}"#;
    for scale_name in ["a.weight_scale_inv", "a.weight_scale", "a.scale_weight", "a.SCB"] {
        let create_base = |config| {
            let tensors: Tensors =
                &[("a.weight", SQUARE, &[1.0; 4]), (scale_name, ONE, &[0.5]), ("b", ONE, &[1.0])];
            create_configured_model(tensors, config)
        };
        let [changed, unchanged] = [2.0, 1.0].map(|value| {
            create_f32_model(&[("a.weight", SQUARE, &[value; 4]), ("b", ONE, &[2.0])])
        });
        let base = create_base(quantized_config);
        assert_refusal(Source::open_base(base.path()).unwrap().list_pool_files(), scale_name);
        assert_refusal(check_input(&base, changed.path()), scale_name);
        check_input(&base, unchanged.path()).unwrap();
        check_input(&create_base("{}"), changed.path()).unwrap();
    }
}
