//! PEFT's `adapter_config.json`.

use std::{collections::BTreeMap, path::Path};

use fancy_regex::Regex;
use indexmap::IndexMap;
use serde::Deserialize;
use serde_json::Value;

use crate::{
    CheckpointError,
    adapter_targets::{AdapterTargets, compile_pattern, match_pattern},
    error::Result,
    read_json_file,
};

/// Options that do not affect the saved adapter's update. Any other option must be off, so that a
/// LoRA variant from a later PEFT release is refused and not misread.
const IGNORED_OPTIONS: [&str; 21] = [
    "auto_mapping",
    "base_model_name_or_path",
    "bias",
    "enable_lora",
    "ensure_weight_tying",
    "eva_config",
    "exclude_modules",
    "inference_mode",
    "layers_pattern",
    "layers_to_transform",
    "lora_dropout",
    "megatron_core",
    "merge_weights",
    "modules_to_save",
    "modules_to_tie",
    "peft_version",
    "qalora_group_size",
    "revision",
    "target_modules",
    "target_modules_to_tie",
    "task_type",
];
/// The other initializations, such as PiSSA, OLoRA and LoftQ, also modify the base's weights.
const PLAIN_INITIALIZATIONS: [&str; 3] = ["gaussian", "eva", "orthogonal"];

#[derive(Deserialize)]
struct AdapterType {
    peft_type: String,
}

#[derive(Deserialize)]
struct LoraOptions {
    r: u64,
    lora_alpha: f64,
    #[serde(default)]
    use_rslora: bool,
    #[serde(default)]
    fan_in_fan_out: bool,
    #[serde(default)]
    init_lora_weights: Value,
    rank_pattern: Option<IndexMap<String, u64>>,
    alpha_pattern: Option<IndexMap<String, f64>>,
    #[serde(flatten)]
    other_options: BTreeMap<String, Value>,
}

/// A value with overrides for some modules. The first pattern that matches applies.
struct ModuleSetting<T> {
    default: T,
    overrides: Vec<(Regex, T)>,
}

impl<T: Copy> ModuleSetting<T> {
    fn new(default: T, patterns: Option<IndexMap<String, T>>) -> Result<Self> {
        let compile_override =
            |(pattern, value): (String, T)| Ok((compile_pattern(r"(.*\.)?", &pattern)?, value));
        let overrides = patterns.into_iter().flatten().map(compile_override);
        Ok(Self { default, overrides: overrides.collect::<Result<_>>()? })
    }

    fn get_value(&self, module: &str) -> Result<T> {
        for (regex, value) in &self.overrides {
            if match_pattern(regex, module)? {
                return Ok(*value);
            }
        }
        Ok(self.default)
    }
}

pub(crate) struct AdapterConfig {
    rank: ModuleSetting<u64>,
    alpha: ModuleSetting<f64>,
    uses_rslora: bool,
    pub targets: AdapterTargets,
    pub fan_in_fan_out: bool,
    /// False if the adapted model is known to have no language modeling head.
    pub has_lm_head: bool,
}

fn is_enabled(value: &Value) -> bool {
    match value {
        Value::Null | Value::Bool(false) => false,
        Value::Array(items) => !items.is_empty(),
        Value::Object(entries) => !entries.is_empty(),
        _ => true,
    }
}

/// PEFT saves the task or, without one, the adapted model's class.
fn has_lm_head(options: &BTreeMap<String, Value>) -> bool {
    const CLASS_FRAGMENTS: [&str; 3] = ["LM", "Generation", "PreTraining"];
    let task = options.get("task_type").and_then(Value::as_str);
    let class = options.get("auto_mapping").and_then(|value| value["base_model_class"].as_str());
    match (task, class) {
        (Some(task), _) => task.ends_with("_LM"),
        // Names such as `XLMRobertaModel` have a fragment, but no head.
        (_, Some(class)) if class.ends_with("Model") => class.contains("Head"),
        (_, Some(class)) => {
            let task = class.rsplit("For").next().unwrap_or(class);
            CLASS_FRAGMENTS.iter().any(|fragment| task.contains(fragment))
        }
        (None, None) => true,
    }
}

impl AdapterConfig {
    pub fn read(path: &Path) -> Result<Self> {
        let refuse_adapter = |cause: String| {
            Err(CheckpointError::UnsupportedAdapter(format!(
                "{cause}. Call merge_and_unload() and push the merged model with --checkpoint"
            )))
        };
        if !path.exists() {
            return refuse_adapter(format!("the input is a PEFT adapter, but {path:?} is missing"));
        }
        let AdapterType { peft_type } = read_json_file(path)?;
        if peft_type != "LORA" {
            return refuse_adapter(format!("peft_type is {peft_type:?}, expected \"LORA\""));
        }
        let options: LoraOptions = read_json_file(path)?;
        for (name, value) in &options.other_options {
            if name != "peft_type" && !IGNORED_OPTIONS.contains(&&**name) && is_enabled(value) {
                let effect =
                    if name == "use_dora" { "selects DoRA" } else { "may change the update" };
                return refuse_adapter(format!("option {name:?} is {value}, which {effect}"));
            }
        }
        if let Value::String(method) = &options.init_lora_weights
            && !PLAIN_INITIALIZATIONS.contains(&&*method.to_lowercase())
        {
            return refuse_adapter(format!("init_lora_weights {method:?} modifies the base"));
        }
        Ok(Self {
            has_lm_head: has_lm_head(&options.other_options),
            rank: ModuleSetting::new(options.r, options.rank_pattern)?,
            alpha: ModuleSetting::new(options.lora_alpha, options.alpha_pattern)?,
            targets: AdapterTargets::new(read_json_file(path)?)?,
            uses_rslora: options.use_rslora,
            fan_in_fan_out: options.fan_in_fan_out,
        })
    }

    /// Returns the multiplier of `B A` in `module`, whose factors have `rank`.
    pub fn compute_scale(&self, module: &str, rank: u64) -> Result<f64> {
        let expected_rank = self.rank.get_value(module)?;
        if rank != expected_rank || rank == 0 {
            return Err(CheckpointError::Mismatch(format!(
                "module {module:?} has rank {rank}, but {expected_rank} in adapter_config.json"
            )));
        }
        // IEEE 754 rounds a square root correctly, so it is the same on every machine.
        let divisor = if self.uses_rslora { (rank as f64).sqrt() } else { rank as f64 };
        Ok(self.alpha.get_value(module)? / divisor)
    }
}
