//! `replace`: the engine alone, on the encoded adapters and checkpoints of a Llama-shaped BF16 model.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Result, ensure};
use clap::Args;
use mergemesh_codec::{
    Base, CanonicalSource, Container, Decoder, EncodeOptions, Factors, PayloadSource,
    encode_payload,
};
use mergemesh_merge::{
    AlignedBuffer, Density, ElementRange, Engine, EngineOptions, MemoryBudget, PayloadReader,
    PayloadScan, Recipe, RecipeOptions, ScanSummary, TieGroups,
};
use mergemesh_store::{BlobReader, BlobWriter};
use mergemesh_tensor::{
    ChunkSink, ChunkSource, Dtype, IngestError, Layout, TensorSpec, chunk::hash_chunk,
};
use mergemesh_types::{
    CHUNK_SIZE, Contribution, Hash, Weight, count_chunks, derive_contribution_id,
};
use rand::{RngExt, rngs::SmallRng};
use rayon::prelude::*;
use tempfile::TempDir;

use super::{measure_seconds, rates::MergeRates};
use crate::local::{Samples, parse_size};

const RANK: usize = 16;
const KIND_NAMES: [&str; 2] = ["adapter", "checkpoint"];

#[derive(Args)]
pub struct ReplaceArguments {
    #[arg(long, default_value_t = 1280)]
    hidden_size: u64,
    /// The default gives 1 GB
    #[arg(long, default_value_t = 22)]
    layer_count: usize,
    /// Of every 5, 3 are adapters and 2 are checkpoints
    #[arg(long, default_value_t = 40)]
    live_count: usize,
    /// Each replaces one adapter and one checkpoint, and retracts one of each
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    #[arg(long, default_value_t = 8)]
    threads: usize,
    #[arg(long, default_value = "11GB", value_parser = parse_size)]
    merge_memory: u64,
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    scratch_directory: PathBuf,
}

/// Returns the wall time and the CPU time of `work`, in seconds.
fn measure_times<T>(work: impl FnOnce() -> Result<T>) -> Result<([f64; 2], T)> {
    let read_cpu_time = || -> Result<f64> {
        let stat = procfs::process::Process::myself()?.stat()?;
        Ok((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64)
    };
    let (start, (seconds, result)) = (read_cpu_time()?, measure_seconds(work)?);
    Ok(([seconds, read_cpu_time()? - start], result))
}

/// The sum of four uniform values is close to a normal distribution.
fn sample_normal(rng: &mut SmallRng, deviation: f32) -> f32 {
    let sum: f32 = rng.random::<[u16; 4]>().into_iter().map(f32::from).sum();
    (sum / 65535.0 - 2.0) * 3f32.sqrt() * deviation
}

fn round_to_bf16(value: f32) -> u16 {
    ((value.to_bits() + 0x8000) >> 16) as u16
}

fn create_layout(arguments: &ReplaceArguments, dtype: Dtype, is_adapter: bool) -> Result<Layout> {
    let size = arguments.hidden_size;
    let mut shapes = vec![("embed_tokens".to_owned(), vec![16 * size, size])];
    for index in 0..arguments.layer_count {
        let projections = [
            ("q", 1, 1),
            ("k", 1, 1),
            ("v", 1, 1),
            ("o", 1, 1),
            ("gate", 3, 1),
            ("up", 3, 1),
            ("down", 1, 3),
        ];
        for (name, rows, columns) in projections {
            shapes.push((format!("layers.{index}.{name}_proj"), vec![rows * size, columns * size]));
        }
        shapes.push((format!("layers.{index}.norm"), vec![size]));
    }
    shapes.retain(|(name, _)| !is_adapter || name.ends_with("_proj"));
    Ok(Layout::new(
        shapes.into_iter().map(|(name, shape)| TensorSpec { name, dtype, shape }).collect(),
    )?)
}

/// A delta's canonical form. An adapter has only its header, and factors for each tensor.
struct Delta {
    layout: Layout,
    bytes: Vec<u8>,
    factors: Vec<Arc<Factors>>,
}

impl Delta {
    fn generate_adapter(layout: Layout) -> Self {
        let rng = &mut rand::make_rng();
        let mut generate_factor = |length: u64, deviation: f32| -> Vec<f32> {
            (0..length as usize * RANK).map(|_| sample_normal(rng, deviation)).collect()
        };
        let factors = layout.get_tensors().iter().map(|tensor| {
            let (left, right) =
                (generate_factor(tensor.shape[0], 0.003), generate_factor(tensor.shape[1], 0.02));
            Arc::new(Factors::new(left, &right, RANK, 2.0))
        });
        Self { factors: factors.collect(), bytes: layout.get_header().to_vec(), layout }
    }

    fn generate_checkpoint(layout: Layout, base_data: &[u8]) -> Self {
        let mut bytes = layout.get_header().to_vec();
        bytes.resize(layout.get_size() as usize, 0);
        let elements = bytes[layout.get_header().len()..].as_chunks_mut::<4>().0.par_iter_mut();
        let decode_bits = |bits: u16| f32::from_bits(u32::from(bits) << 16);
        elements.zip(base_data.as_chunks::<2>().0).for_each_init(
            rand::make_rng,
            |rng, (element, base)| {
                let base = decode_bits(u16::from_le_bytes(*base));
                *element = (decode_bits(round_to_bf16(base + sample_normal(rng, 2e-4))) - base)
                    .to_le_bytes();
            },
        );
        Self { layout, bytes, factors: Vec::new() }
    }
}

impl ChunkSource for Delta {
    fn get_size(&self) -> u64 {
        self.layout.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        self.bytes.read_chunk(index, buffer)
    }
}

impl PayloadSource for Delta {
    fn get_layout(&self) -> &Layout {
        &self.layout
    }

    fn get_rank(&self, tensor_index: usize) -> Option<usize> {
        self.factors.get(tensor_index).map(|_| RANK)
    }

    fn load_factors(&self, tensor_index: usize) -> io::Result<Arc<Factors>> {
        Ok(self.factors[tensor_index].clone())
    }
}

/// A payload with the summary of its verification, which a node has before the merge starts.
struct VerifiedReader(Decoder, ScanSummary);

impl PayloadReader for VerifiedReader {
    fn start_scan<'a>(
        &'a self,
        buffer: &'a mut Vec<u8>,
    ) -> Result<Box<dyn PayloadScan + 'a>, IngestError> {
        self.0.start_scan(buffer)
    }

    fn read_elements<'a>(
        &self,
        ranges: &[ElementRange<'_>],
        checksums: &[u64],
        buffer: &'a mut AlignedBuffer,
    ) -> io::Result<&'a mut [u8]> {
        self.0.read_elements(ranges, checksums, buffer)
    }

    fn load_summary(&self) -> Option<ScanSummary> {
        Some(self.1.clone())
    }
}

fn store_blob(directory: &Path, bytes: &[u8]) -> Result<Arc<BlobReader>> {
    let size = bytes.len() as u64;
    let (writer, _path) = BlobWriter::create(&directory.join("payload"), size)?;
    for (index, chunk) in (0..).zip(bytes.chunks(CHUNK_SIZE)) {
        writer.write_chunk(index, chunk, &hash_chunk(size, index, chunk))?;
    }
    Ok(Arc::new(writer.into_reader(Hash::hash_bytes(bytes))?))
}

/// Returns the CPU seconds to decode all of `decoder` once, into a buffer that stays in the cache.
fn measure_decoding(decoder: &Decoder) -> Result<f64> {
    let (source, mut buffer) = (CanonicalSource(decoder), Vec::new());
    let mut indexes = 0..count_chunks(source.get_size());
    let decode_chunks =
        || Ok(indexes.try_for_each(|index| source.read_chunk(index, &mut buffer).map(drop))?);
    Ok(measure_times(decode_chunks)?.0[1])
}

pub fn run_benchmark(arguments: &ReplaceArguments) -> Result<()> {
    rayon::ThreadPoolBuilder::new().num_threads(arguments.threads).build_global()?;
    let directory = TempDir::with_prefix_in("mergemesh-bench-", &arguments.scratch_directory)?;
    let layout = create_layout(arguments, Dtype::BF16, false)?;
    let (header_size, mut bytes) = (layout.get_header().len(), layout.get_header().to_vec());
    bytes.resize(layout.get_size() as usize, 0);
    let elements = bytes[header_size..].as_chunks_mut::<2>().0.par_iter_mut();
    elements.for_each_init(rand::make_rng, |rng, element| {
        *element = round_to_bf16(sample_normal(rng, 0.03)).to_le_bytes();
    });
    let (base_hash, base_reader) =
        (Hash::hash_bytes(&bytes), store_blob(directory.path(), &bytes)?);
    let base = Base::open(base_hash, base_reader.clone())?;
    let encode_delta = |delta: Delta| -> Result<_> {
        let (base, thread_count, mut encoded) = (Some(base.clone()), arguments.threads, Vec::new());
        let trim_density = Density::from_percent(20);
        let options =
            EncodeOptions { base, trim_density, thread_count, ..EncodeOptions::default() };
        encode_payload(&delta, Hash::default(), &options, &mut encoded)?;
        let reader = store_blob(directory.path(), &encoded)?;
        Ok((Arc::new(Container::read(&*reader)?), reader))
    };
    let files = [
        encode_delta(Delta::generate_adapter(create_layout(arguments, Dtype::F32, true)?))?,
        encode_delta(Delta::generate_checkpoint(
            create_layout(arguments, Dtype::F32, false)?,
            &bytes[header_size..],
        ))?,
    ];
    drop(bytes);
    let open_decoder = |kind: usize| {
        let (container, reader) = files[kind].clone();
        Decoder::new(reader, container, Some(base.clone())).map_err(io::Error::other)
    };
    // Each contribution names one of the two files by a hash of its own, so the engine takes each as new.
    let create_contribution = |kind: usize| {
        let mut payload_hash = Hash(rand::random());
        payload_hash.0[0] = kind as u8;
        let contribution_id = derive_contribution_id(&payload_hash, 0);
        Contribution { contribution_id, payload_hash, weight: Weight::ONE }
    };
    let verify_file =
        |kind| anyhow::Ok(open_decoder(kind)?.verify_payload(None, arguments.threads)?.summary);
    let summaries = [verify_file(0)?, verify_file(1)?];
    let open_payload = |hash: &Hash| -> io::Result<Arc<dyn PayloadReader>> {
        if *hash == base_hash {
            return Ok(base_reader.clone());
        }
        let kind = usize::from(hash.0[0]);
        Ok(Arc::new(VerifiedReader(open_decoder(kind)?, summaries[kind].clone())))
    };
    let options = RecipeOptions {
        strategy: Some("ties".into()),
        density: Some("0.2".into()),
        ..RecipeOptions::default()
    };
    let recipe = Recipe::new(base_hash, &options, TieGroups::default())?;
    let open_engine = |memory_budget| {
        let options = EngineOptions {
            thread_count: arguments.threads,
            memory_budget,
            ..EngineOptions::default()
        };
        Engine::open(&recipe, &open_payload, options)
    };
    let merge_set = |engine: &Engine, live: &[Contribution]| {
        measure_times(|| {
            let (writer, path) =
                BlobWriter::create(&directory.path().join("model"), engine.get_model_size())?;
            writer.allocate()?;
            Ok((engine.merge_set(live, &open_payload, &writer)?.model, writer, path))
        })
        .map(|(times, (model, ..))| (times, model))
    };

    let memory_budget = MemoryBudget::new(arguments.merge_memory as usize);
    let engine = open_engine(memory_budget.clone())?;
    let mut live: Vec<_> = (0..arguments.live_count)
        .map(|index| create_contribution(usize::from(index % 5 >= 3)))
        .collect();
    let ([seconds, cpu_seconds], mut model) = merge_set(&engine, &live)?;
    let size = memory_budget.get_used_size() as f64 / 1e9;
    println!("first merge: {seconds:.1} s, {cpu_seconds:.1} CPU s, {size:.2} GB of accumulators");
    let mut samples = BTreeMap::<_, [Samples; 2]>::new();
    let mut decodings = [f64::MAX; 2];
    for kind in [0, 1].repeat(arguments.rounds) {
        decodings[kind] = decodings[kind].min(measure_decoding(&open_decoder(kind)?)?);
        for (action, is_removal, is_addition) in
            [("replace", true, true), ("retract", true, false), ("add", false, true)]
        {
            let position =
                live.iter().position(|entry| usize::from(entry.payload_hash.0[0]) == kind);
            position.filter(|_| is_removal).map(|position| live.remove(position));
            live.extend(is_addition.then(|| create_contribution(kind)));
            let times;
            (times, model) = merge_set(&engine, &live)?;
            let delta_count = usize::from(is_removal) + usize::from(is_addition);
            let samples = samples.entry((kind, action, delta_count)).or_default();
            samples.iter_mut().zip(times).for_each(|(samples, time)| samples.add(time));
        }
    }
    let rates = MergeRates::measure(directory.path())?;
    println!(
        "{rates}; CPU s to decode {decodings:.2?}; seconds | CPU seconds; floor in CPU seconds"
    );
    for ((kind, action, delta_count), [seconds, cpu_seconds]) in samples {
        let floor = delta_count as f64 * decodings[kind]
            + rates.compute_model_time(model.size as usize, 8.0);
        println!("{action} {}: {seconds:.2} | {cpu_seconds:.2}; {floor:.2}", KIND_NAMES[kind]);
    }
    drop(engine);
    ensure!(
        merge_set(&open_engine(Arc::default())?, &live)?.1 == model,
        "a direct merge gives another model"
    );
    Ok(())
}
