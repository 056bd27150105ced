//! Builds payloads and sets in memory.

use std::{collections::BTreeMap, io, sync::Arc};

use mergemesh_merge::{
    Engine, EngineOptions, MergeError, MergedModel, PayloadReader, Recipe, RecipeOptions,
    TieGroups, Tuning, compute_model_size, reference,
};
use mergemesh_tensor::{ChunkSource, Dtype, Layout, MemorySink, TensorSpec};
use mergemesh_types::{Contribution, Hash, derive_contribution_id};
use safetensors::SafeTensors;

/// A one-dimensional tensor: name, dtype and values.
pub type TestTensor<'a> = (&'a str, Dtype, Vec<f32>);

/// Returns the canonical payload of `tensors`. Integer tensors repeat the bytes of `values`.
pub fn build_payload(tensors: &[TestTensor<'_>]) -> Vec<u8> {
    let specs = tensors.iter().map(|(name, dtype, values)| TensorSpec {
        name: (*name).to_owned(),
        dtype: *dtype,
        shape: vec![values.len() as u64],
    });
    let layout = Layout::new(specs.collect()).unwrap();
    let mut payload = layout.get_header().to_vec();
    payload.resize(layout.get_size() as usize, 0);
    for (name, dtype, values) in tensors {
        let data = &mut payload[layout.find_tensor(name).unwrap().range.start as usize..];
        for (element, &value) in data.chunks_mut(dtype.get_size()).zip(values) {
            match dtype.to_float() {
                Some(dtype) => dtype.encode_element(value, element),
                None => element.fill(value.to_le_bytes()[2]),
            }
        }
    }
    payload
}

/// Returns a payload with one F32 tensor, `w`.
pub fn build_vector(values: &[f32]) -> Vec<u8> {
    build_payload(&[("w", Dtype::F32, values.to_vec())])
}

pub fn read_vector(model: &[u8]) -> Vec<f32> {
    read_tensor(model, "w")
}

/// Decodes tensor `name` of `model`, which the `safetensors` library must accept.
pub fn read_tensor(model: &[u8], name: &str) -> Vec<f32> {
    let tensor = SafeTensors::deserialize(model).unwrap().tensor(name).unwrap();
    let dtype = Dtype::from_name(&tensor.dtype().to_string()).unwrap().to_float().unwrap();
    let mut values = Vec::new();
    dtype.decode_elements(tensor.data(), &mut values);
    values
}

/// Parses text such as `ties density=0.5 lambda=2`.
pub fn parse_options(text: &str) -> RecipeOptions {
    let find_value = |key: &str| {
        text.split(' ')
            .find_map(|word| word.strip_prefix(key)?.strip_prefix('='))
            .map(str::to_owned)
    };
    RecipeOptions {
        strategy: text.split(' ').next().map(str::to_owned),
        density: find_value("density"),
        lambda: find_value("lambda"),
        normalize: find_value("normalize"),
        mask: find_value("mask"),
        rounding: find_value("rounding"),
        spec_version: find_value("spec_version").map(|text| text.parse().unwrap()),
    }
}

pub struct TestSet {
    pub recipe: Recipe,
    pub base: Vec<u8>,
    pub contributions: Vec<Contribution>,
    pub payloads: BTreeMap<Hash, Arc<Vec<u8>>>,
}

impl TestSet {
    pub fn new(options: &str, base: Vec<u8>) -> Self {
        let tie_groups = TieGroups::find_in_base(&base).unwrap();
        let recipe =
            Recipe::new(Hash::hash_bytes(&base), &parse_options(options), tie_groups).unwrap();
        let payloads = BTreeMap::from([(recipe.get_base_payload_hash(), Arc::new(base.clone()))]);
        Self { recipe, base, contributions: Vec::new(), payloads }
    }

    /// Adds `payload` under its first unused revision, so that a repeated payload counts again.
    pub fn add_delta(&mut self, payload: Vec<u8>, weight: f32) -> Hash {
        let payload_hash = Hash::hash_bytes(&payload);
        let copies = self.contributions.iter().filter(|entry| entry.payload_hash == payload_hash);
        let contribution_id = derive_contribution_id(&payload_hash, copies.count() as u32);
        let weight = weight.try_into().unwrap();
        self.contributions.push(Contribution { contribution_id, payload_hash, weight });
        self.payloads.insert(payload_hash, Arc::new(payload));
        payload_hash
    }

    pub fn open_payload(&self, payload_hash: &Hash) -> io::Result<Arc<dyn PayloadReader>> {
        Ok(self.get_payload(payload_hash)?)
    }

    pub fn get_payload(&self, payload_hash: &Hash) -> io::Result<Arc<Vec<u8>>> {
        self.payloads.get(payload_hash).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    pub fn run_reference(&self) -> Result<Vec<u8>, MergeError> {
        let open_payload = |hash: &Hash| Ok(self.get_payload(hash)? as Arc<dyn ChunkSource>);
        reference::fold_set(&self.recipe, &self.base, &self.contributions, &open_payload)
    }

    pub fn open_engine(&self, options: EngineOptions) -> Result<Engine, MergeError> {
        Engine::open(&self.recipe, &|hash| self.open_payload(hash), options)
    }

    /// Merges directly, with all of `thread_count` threads however small the input is.
    pub fn run_merge(&self, thread_count: usize) -> Result<Vec<u8>, MergeError> {
        let tuning = Tuning { bytes_per_thread: 1, ..Tuning::default() };
        let options = EngineOptions { thread_count, tuning, ..EngineOptions::default() };
        Ok(self.run_engine(&self.open_engine(options)?)?.0)
    }

    /// Returns the model file, after checking what `merge_set` reports about it.
    pub fn run_engine(&self, engine: &Engine) -> Result<(Vec<u8>, MergedModel), MergeError> {
        let sink = MemorySink::default();
        let merged =
            engine.merge_set(&self.contributions, &|hash| self.open_payload(hash), &sink)?;
        let model = sink.into_bytes();
        assert_eq!(merged.model.hash, Hash::hash_bytes(&model));
        assert_eq!(merged.model.size, model.len() as u64);
        assert_eq!(compute_model_size(&Layout::read(&self.base).unwrap()), Ok(merged.model.size));
        let header = SafeTensors::read_metadata(&model).unwrap().1;
        let metadata = header.metadata().as_ref().unwrap();
        assert_eq!(metadata["set_digest"], merged.set_digest.to_string());
        assert_eq!(metadata["format"], "pt");
        Ok((model, merged))
    }

    /// Returns the model file, after checking that `merge_set` and the reference fold agree.
    pub fn merge_checked(&self, thread_count: usize) -> Vec<u8> {
        let model = self.run_merge(thread_count).unwrap();
        let expected = self.run_reference().unwrap();
        assert!(model == expected, "{:?} differs on {thread_count} threads", self.recipe);
        model
    }
}

/// Merges F32 `deltas`, given with their weights, into the F32 `base`.
pub fn merge_vectors(options: &str, base: &[f32], deltas: &[(&[f32], f32)]) -> Vec<f32> {
    let mut set = TestSet::new(options, build_vector(base));
    for (values, weight) in deltas {
        set.add_delta(build_vector(values), *weight);
    }
    read_vector(&set.merge_checked(2))
}
