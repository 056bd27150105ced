//! Decides which tensors of a checkpoint or an adapter update each tensor of the base.

mod completeness;
mod ties;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use mergemesh_tensor::{CheckpointReader, PayloadError, Tensor};
use serde::Serialize;

use self::{completeness::MissingTensor, ties::UNTYING_HINT};
use crate::{
    CheckpointError, Delta, FileDifference, ModelFiles, Source,
    adapter::{LowRankUpdate, parse_factor_name},
    adapter_config::AdapterConfig,
    config::check_architecture,
    content::check_quantization,
    error::{Result, list_names},
    names::{is_buffer, is_head, is_tieable, match_names, normalize_names},
    sample::check_checkpoint,
    tensors::FloatTensor,
};

/// What the input holds for one tensor of the base.
#[derive(Clone, Copy)]
pub(crate) struct Update<'a> {
    pub base: FloatTensor<'a>,
    /// The fine-tuned values.
    pub replacement: Option<FloatTensor<'a>>,
    pub low_rank: Option<LowRankUpdate<FloatTensor<'a>>>,
}

impl<'a> Update<'a> {
    fn create_empty(base: FloatTensor<'a>) -> Self {
        Self { base, replacement: None, low_rank: None }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ConversionReport {
    pub changed_count: usize,
    /// Tensors of the input that equal the base's.
    pub unchanged_count: usize,
    /// Parameters of the base that a checkpoint lacks, or that an adapter's config selects and its
    /// weights lack. They get a zero delta.
    pub missing_tensors: Vec<String>,
    /// Tensors of the input that are not merged: buffers, integers and copies of tied weights.
    pub ignored_tensors: Vec<String>,
    /// Config and tokenizer files of the input that a merge does not adopt.
    pub file_differences: Vec<FileDifference>,
}

/// A checkpoint or an adapter whose tensors have been mapped to a base's.
pub struct Conversion<'a> {
    base: &'a Arc<CheckpointReader>,
    source: &'a Source,
    adapter_config: Option<AdapterConfig>,
    /// Whether the base's config says that its embeddings and its head are separate.
    is_base_untied: bool,
    /// The base's matrices whose update an adapter repeats under a tied name.
    repeated_indexes: BTreeSet<usize>,
    file_differences: Vec<FileDifference>,
    /// By index in the base's layout.
    updates: BTreeMap<usize, Update<'a>>,
    ignored_tensors: Vec<String>,
    missing_tensors: Vec<MissingTensor>,
}

/// The indexes of the input's tensors that have one target name.
#[derive(Default)]
struct Entry {
    replacement: Option<usize>,
    factors: [Option<usize>; 2],
}

fn group_by_target(tensors: &[Tensor]) -> Result<BTreeMap<String, Entry>> {
    let mut entries = BTreeMap::<String, Entry>::new();
    let names = normalize_names(tensors.iter().map(|tensor| &*tensor.name));
    let name_set: BTreeSet<&String> = names.iter().collect();
    for (index, name) in names.iter().enumerate() {
        // With `bias="all"`, PEFT saves a saved module's bias twice more: frozen, and trained.
        let is_redundant =
            |segment| name.contains(segment) && name_set.contains(&name.replace(segment, "."));
        if [".original_module.", ".modules_to_save."].into_iter().any(is_redundant) {
            continue;
        }
        let slot = match parse_factor_name(name) {
            Some((module, factor)) => {
                &mut entries.entry(format!("{module}.weight")).or_default().factors[factor as usize]
            }
            None => &mut entries.entry(name.clone()).or_default().replacement,
        };
        if let Some(other_index) = slot.replace(index) {
            return Err(describe_collision(&tensors[other_index].name, &tensors[index].name));
        }
    }
    Ok(entries)
}

fn describe_collision(first: &str, second: &str) -> CheckpointError {
    CheckpointError::Mismatch(format!("tensors {first:?} and {second:?} name the same base tensor"))
}

impl<'a> Conversion<'a> {
    pub fn new(
        base: &'a Arc<CheckpointReader>,
        base_files: &ModelFiles,
        source: &'a Source,
    ) -> Result<Self> {
        let files = source.read_model_files()?;
        let adapter_config =
            source.adapter_config_path.as_deref().map(AdapterConfig::read).transpose()?;
        let entries = group_by_target(source.reader.get_layout().get_tensors())?;
        let names: Vec<&str> = entries.keys().map(String::as_str).collect();
        let (base_indexes, input_names) = match_names(base.get_layout(), &names)?;

        let mut conversion = Self {
            base,
            source,
            adapter_config,
            is_base_untied: base_files.get_tying() == Some(false),
            repeated_indexes: BTreeSet::new(),
            file_differences: files.list_differences(base_files),
            updates: BTreeMap::new(),
            ignored_tensors: Vec::new(),
            missing_tensors: Vec::new(),
        };
        let (mut matched_names, mut unmatched) = (BTreeMap::new(), Vec::new());
        for ((name, entry), base_index) in entries.iter().zip(base_indexes) {
            if let Some(index) = entry.replacement {
                check_quantization(&source.reader, index, base, base_index)?;
            }
            let Some(base_index) = base_index else {
                unmatched.push((&**name, entry));
                continue;
            };
            if let Some(other_name) = matched_names.insert(base_index, name) {
                return Err(describe_collision(other_name, name));
            }
            conversion.add_update(base_index, name, entry)?;
        }
        conversion.resolve_unmatched(&unmatched)?;
        conversion.extend_to_tied_tensors(files.get_tying())?;
        conversion.missing_tensors =
            conversion.list_missing_tensors(&input_names, base_files.get_layer_count())?;
        let describe_sidecar = |file: &String| FileDifference {
            file: file.clone(),
            description: "its weights are not merged".to_owned(),
            changes_architecture: false,
        };
        conversion.file_differences.extend(source.sidecar_files.iter().map(describe_sidecar));
        Ok(conversion)
    }

    fn get_input(&self, index: usize) -> &'a Tensor {
        &self.source.reader.get_layout().get_tensors()[index]
    }

    fn add_update(&mut self, base_index: usize, name: &str, entry: &Entry) -> Result<()> {
        let (layout, reader) = (self.base.get_layout(), &self.source.reader);
        let target = &layout.get_tensors()[base_index];
        let base = FloatTensor::new(self.base, base_index);
        let mut replacement = None;
        if let Some(index) = entry.replacement {
            let Tensor { name, dtype, shape, .. } = self.get_input(index).clone();
            replacement = FloatTensor::new(reader, index).filter(|_| shape == target.shape);
            if base.is_none() || replacement.is_none() && is_buffer(&name) && shape.len() != 1 {
                self.ignored_tensors.push(name);
            } else if shape != target.shape {
                let base_shape = target.shape.clone();
                return Err(PayloadError::WrongShape { name, shape, base_shape }.into());
            } else if replacement.is_none() {
                let base_dtype = target.dtype;
                return Err(PayloadError::IntegerDelta { name, dtype, base_dtype }.into());
            }
        }
        let module = name.strip_suffix(".weight").unwrap_or(name);
        let factors = entry.factors.map(|index| FloatTensor::new(reader, index?));
        let low_rank = match (factors, &self.adapter_config, base) {
            _ if entry.factors == [None; 2] => None,
            ([Some(a), Some(b)], Some(config), Some(_)) => {
                Some(LowRankUpdate::new(config, module, [a, b], layout, target)?)
            }
            _ => {
                return Err(CheckpointError::Mismatch(format!(
                    "module {module:?} needs both LoRA factors and a base weight in F32, F16 or BF16"
                )));
            }
        };
        if let Some(base) = base {
            self.updates.insert(base_index, Update { base, replacement, low_rank });
        }
        Ok(())
    }

    /// Accepts the tensors that the base lacks only if no trained value is lost.
    fn resolve_unmatched(&mut self, entries: &[(&str, &Entry)]) -> Result<()> {
        let mut unknown_names = Vec::new();
        for (target_name, entry) in entries {
            if let Some(base_index) = self.find_repeated_update(target_name, entry)? {
                self.repeated_indexes.insert(base_index);
                let indexes = entry.factors.iter().chain([&entry.replacement]).flatten();
                let names: Vec<_> =
                    indexes.map(|&index| self.get_input(index).name.clone()).collect();
                self.ignored_tensors.extend(names);
                continue;
            }
            let factors = entry.factors.iter().flatten();
            unknown_names.extend(factors.map(|&index| &*self.get_input(index).name));
            let Some(index) = entry.replacement else { continue };
            let Tensor { name, shape, .. } = self.get_input(index);
            let extra = FloatTensor::new(&self.source.reader, index);
            // The search for a copy is skipped once the conversion is certain to fail.
            let may_be_copy = extra.filter(|_| unknown_names.len() < 64);
            // `check_quantization` has refused integer matrices; a counter or a seed is not trained.
            let is_state = is_buffer(name) || extra.is_none() && !name.ends_with("weight");
            if is_state || may_be_copy.map_or(Ok(false), |e| self.is_tied_copy(&e))? {
                self.ignored_tensors.push(name.clone());
                continue;
            }
            // Of two tied tensors, the checkpoint may have kept the one that the base dropped.
            let mut absent = self.list_tieable(shape);
            absent.retain(|(index, _)| !self.updates.contains_key(index));
            match absent[..] {
                [(base_index, base)]
                    if extra.is_some() && is_tieable(name) && !self.source.is_adapter() =>
                {
                    let update = Update { base, replacement: extra, low_rank: None };
                    self.updates.insert(base_index, update);
                }
                _ => unknown_names.push(name),
            }
        }
        if unknown_names.is_empty() {
            return Ok(());
        }
        let is_unknown = |index: &usize| unknown_names.contains(&&*self.get_input(*index).name);
        let has_head = entries.iter().any(|(name, entry)| {
            is_head(name)
                && entry.factors.iter().chain([&entry.replacement]).flatten().any(is_unknown)
        });
        let hint = match has_head {
            true => format!(
                "; a base with tied embeddings cannot hold a separately trained lm_head. {UNTYING_HINT}"
            ),
            false => String::new(),
        };
        let names = list_names(&unknown_names);
        Err(CheckpointError::Mismatch(format!("the base model has no tensors for {names}{hint}")))
    }

    /// Fails if the base plus the delta would not be the trained model, because of the base's config,
    /// its ties, or weights that the input lacks.
    pub fn check_compatibility(&self) -> Result<()> {
        check_architecture(&self.file_differences)?;
        self.check_ties()?;
        self.check_completeness()
    }

    /// Fails if the input looks like a delta, or like a checkpoint of another base.
    pub fn check_plausibility(&self) -> Result<()> {
        // An adapter's saved modules may be trained from a new initialization.
        if self.source.is_adapter() {
            return Ok(());
        }
        check_checkpoint(self.updates.values().filter_map(|u| Some((u.base, u.replacement?))))
    }

    /// Finds the tensors that differ from the base's. No element of the delta is computed yet.
    pub fn create_delta(&self) -> Result<(Delta, ConversionReport)> {
        let mut changes = Vec::new();
        for mut update in self.updates.values().copied() {
            if let Some(replacement) = update.replacement
                && replacement.is_copy_of(&update.base)?
            {
                update.replacement = None;
            }
            if update.replacement.is_some() || update.low_rank.is_some() {
                changes.push(update);
            }
        }
        if changes.is_empty() {
            let message = "no tensor of the input differs from the base's, so the delta is empty";
            return Err(CheckpointError::Mismatch(message.to_owned()));
        }
        let report = ConversionReport {
            changed_count: changes.len(),
            unchanged_count: self.updates.len() - changes.len(),
            missing_tensors: self.missing_tensors.iter().map(|t| t.name.clone()).collect(),
            ignored_tensors: self.ignored_tensors.clone(),
            file_differences: self.file_differences.clone(),
        };
        Ok((Delta::new(changes)?, report))
    }
}
