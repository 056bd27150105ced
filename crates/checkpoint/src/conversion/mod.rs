//! Decides which tensors of a checkpoint or an adapter update each tensor of the base.

mod completeness;
mod omitted;
mod rescaling;
mod sharing;
mod sinusoidal;
mod ties;
mod unmatched;
mod update;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, OnceLock},
};

use mergemesh_tensor::{CheckpointReader, Layout, Tensor};
use rayon::prelude::*;
use serde::Serialize;
use serde_json::Value;

pub(crate) use self::update::Update;
use self::{completeness::MissingTensor, sharing::TieEvidence};
use crate::{
    CheckpointError, Delta, FileDifference, ModelFiles, Source,
    adapter::AdapterConfig,
    config::check_architecture,
    content::check_quantization,
    error::Result,
    labels::is_headless,
    mapping::{Content, Mapper, Operand, list_operands},
    names::is_running_statistic,
    rounding::{assign_start_dtypes, has_ambiguous_start},
    sample::check_checkpoint,
    scaled_weights::{check_scaled_weights, is_quantized_config},
    tensors::FloatTensor,
};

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
    /// The base's `config.json`, or else the input's.
    model_config: Value,
    operands: Vec<Operand>,
    ties: TieEvidence,
    /// The indexes of an omitted tensor of the base, and of an updated one that may be tied to it.
    undecided_tie: Option<[usize; 2]>,
    /// The base's matrices whose update an adapter repeats under a tied name.
    repeated_indexes: BTreeSet<usize>,
    file_differences: Vec<FileDifference>,
    /// By index in the base's layout.
    updates: BTreeMap<usize, Update>,
    ignored_tensors: Vec<String>,
    missing_tensors: Vec<MissingTensor>,
    /// The pool's base, if `base` is a merged version of it.
    original_base: Option<Arc<CheckpointReader>>,
    rounds_base: bool,
    /// The indexes of the `updates` whose replacement equals the base's tensor.
    copy_indexes: OnceLock<BTreeSet<usize>>,
}

impl<'a> Conversion<'a> {
    pub fn new(
        base: &'a Arc<CheckpointReader>,
        base_files: &ModelFiles,
        source: &'a Source,
    ) -> Result<Self> {
        let files = source.read_model_files()?;
        let model_config =
            base_files.parse_config().or_else(|| files.parse_config()).unwrap_or_default();
        let adapter_config =
            source.is_adapter().then(|| AdapterConfig::read(source, &model_config)).transpose()?;
        let has_head = !is_headless(base_files.parse_config(), base.get_layout())
            && (source.is_adapter()
                || !is_headless(files.parse_config(), source.reader.get_layout()));
        let mut file_differences =
            files.list_differences(base_files, source.is_adapter(), has_head);
        file_differences.extend(source.sidecar_files.iter().map(|file| FileDifference {
            file: file.clone(),
            description: "its weights are not merged".to_owned(),
            changes_architecture: false,
        }));
        let mut conversion = Self {
            base,
            source,
            operands: list_operands(
                source.reader.get_layout().get_tensors(),
                adapter_config.as_ref(),
            )?,
            adapter_config,
            ties: TieEvidence::new(&model_config, base_files, &files, source.is_adapter()),
            undecided_tie: None,
            model_config,
            repeated_indexes: BTreeSet::new(),
            file_differences,
            updates: BTreeMap::new(),
            ignored_tensors: Vec::new(),
            missing_tensors: Vec::new(),
            original_base: None,
            rounds_base: true,
            copy_indexes: OnceLock::new(),
        };
        conversion.add_updates()?;
        Ok(conversion)
    }

    pub fn get_base_layout(&self) -> &Layout {
        self.base.get_layout()
    }

    fn create_mapper(&self) -> Mapper<'_> {
        Mapper {
            base: self.base.get_layout(),
            tensors: self.source.reader.get_layout().get_tensors(),
            operands: &self.operands,
            adapter_config: self.adapter_config.as_ref(),
            model_config: &self.model_config,
        }
    }

    fn get_input(&self, index: usize) -> &'a Tensor {
        &self.source.reader.get_layout().get_tensors()[index]
    }

    /// Returns the name of the first tensor of the operand at `index`.
    fn get_input_name(&self, index: usize) -> &'a str {
        &self.get_input(self.operands[index].list_tensors()[0]).name
    }

    fn add_updates(&mut self) -> Result<()> {
        let mut mapping = self.create_mapper().find_mapping()?;
        for (index, operand) in self.operands.iter().enumerate() {
            if let Content::Values(tensor_index) = operand.content {
                let base_index = mapping.counterparts.get(&index).copied();
                check_quantization(&self.source.reader, tensor_index, self.base, base_index)?;
            }
        }
        if let Some((_, error)) = mapping.errors.pop_first() {
            return Err(error);
        }
        self.ignored_tensors =
            mapping.ignored.iter().map(|&index| self.get_input_name(index).to_owned()).collect();
        let (mut placements, mut low_rank_updates) =
            (BTreeMap::<usize, Vec<_>>::new(), BTreeMap::new());
        for placement in &mapping.placements {
            placements.entry(placement.tensor).or_default().push(placement);
        }
        for (index, placements) in placements {
            let update = self.create_update(index, placements, &mut low_rank_updates)?;
            self.updates.insert(index, update);
        }
        let placed_indexes: BTreeSet<_> = self.updates.keys().copied().collect();
        self.resolve_unmatched(&mapping)?;
        self.extend_to_tied_tensors()?;
        for target in &mut mapping.targets {
            let index = target.parameter.runs[0].tensor;
            target.is_matched |=
                self.updates.contains_key(&index) && !placed_indexes.contains(&index);
        }
        self.missing_tensors = self.list_missing_tensors(&mapping.targets)?;
        Ok(())
    }

    /// Fails if the base plus the delta would not be the trained model, because of the base's config,
    /// its ties, or weights that the input lacks or has rescaled.
    pub fn check_compatibility(&self) -> Result<()> {
        check_architecture(&self.file_differences)?;
        self.adapter_config.as_ref().map_or(Ok(()), AdapterConfig::check_unknown_options)?;
        let config = &self.model_config;
        if is_quantized_config(config) || config.is_null() && self.source.is_adapter() {
            let changes = self.list_changes()?;
            let tensors = changes.iter().map(|update| update.base.get_tensor());
            check_scaled_weights(self.get_base_layout(), config, tensors)?;
        }
        self.check_undecided_tie()?;
        self.check_ties()?;
        self.check_scales()?;
        self.check_completeness()
    }

    /// Fails if the input looks like a delta, or like a checkpoint of another base.
    pub fn check_plausibility(&self) -> Result<()> {
        // An adapter's saved modules may be trained from a new initialization.
        if self.source.is_adapter() {
            return Ok(());
        }
        check_checkpoint(
            self.updates.values().filter_map(|u| Some((&u.base, u.replacement.as_ref()?))),
        )
    }

    /// Returns whether the input has running statistics, which need [`Self::set_original_base`]
    /// if the conversion's base is a merged version.
    pub fn has_running_statistics(&self) -> bool {
        self.updates.values().any(|update| is_running_statistic(&update.base.get_tensor().name))
    }

    /// Makes running statistics relative to the pool's base. A merge adds their average to that
    /// base, so a difference from a merged version could make a variance negative. It is also
    /// required if the delta of a merged version is encoded against the base.
    pub fn set_original_base(&mut self, original_base: Arc<CheckpointReader>) {
        self.original_base = Some(original_base);
    }

    /// Subtracts the base unrounded from any checkpoint, as earlier releases did. Returns whether
    /// that changes the delta.
    pub fn disable_base_rounding(&mut self) -> Result<bool> {
        self.rounds_base = false;
        Ok(assign_start_dtypes(&mut self.list_changes()?)?)
    }

    /// Returns the difference from the stored base, if [`Self::create_delta`] subtracts the rounded
    /// one and the input does not show from which of them its training started.
    pub fn create_alternative_delta(&self) -> Result<Option<Delta>> {
        let changes = self.list_changes()?;
        has_ambiguous_start(changes.clone())?
            .then(|| Delta::new(changes, self.original_base.is_some()))
            .transpose()
    }

    /// Returns the original base's tensor, if that is subtracted instead of `tensor`.
    fn find_original_tensor(&self, tensor: &Tensor) -> Result<Option<FloatTensor>> {
        let Some(reader) =
            self.original_base.as_ref().filter(|_| is_running_statistic(&tensor.name))
        else {
            return Ok(None);
        };
        let index = reader.get_layout().find_tensor_index(&tensor.name);
        match index.and_then(|index| FloatTensor::new(reader, index)) {
            Some(original) if original.get_tensor().shape == tensor.shape => Ok(Some(original)),
            _ => Err(CheckpointError::Mismatch(format!(
                "the parent is not a version of this base, which lacks its tensor {:?}",
                tensor.name
            ))),
        }
    }

    /// A frozen tensor is read to its end, so this is done once, and on all cores.
    fn find_copy_indexes(&self) -> Result<&BTreeSet<usize>> {
        if let Some(indexes) = self.copy_indexes.get() {
            return Ok(indexes);
        }
        let compare_update = |(&index, update): (&usize, &Update)| {
            let is_copy = update.replacement.as_ref()?.is_copy_of(&update.base);
            is_copy.map(|is_copy| is_copy.then_some(index)).transpose()
        };
        let indexes = self.updates.par_iter().filter_map(compare_update);
        let indexes = indexes.collect::<io::Result<_>>()?;
        Ok(self.copy_indexes.get_or_init(|| indexes))
    }

    /// Returns the updates of the tensors that differ from the base's.
    fn list_changes(&self) -> Result<Vec<Update>> {
        let (mut changes, copy_indexes) = (Vec::new(), self.find_copy_indexes()?);
        for (index, mut update) in self.updates.clone() {
            if copy_indexes.contains(&index) {
                update.replacement = None;
            }
            if update.replacement.is_some() || !update.products.is_empty() {
                let original = self.find_original_tensor(update.base.get_tensor())?;
                changes.push(Update { base: original.unwrap_or(update.base), ..update });
            }
        }
        Ok(changes)
    }

    /// No element of the delta is computed yet.
    pub fn create_delta(&self) -> Result<(Delta, ConversionReport)> {
        let mut changes = self.list_changes()?;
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
        if self.rounds_base {
            assign_start_dtypes(&mut changes)?;
        }
        Ok((Delta::new(changes, self.original_base.is_some())?, report))
    }
}
