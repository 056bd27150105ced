//! Prints the nanoseconds for each element that the engine takes to update a BF16 model with 40
//! encoded contributions, and those of their verification.
//!
//! `cargo run --release --example time_merges -- [NAME=VALUE]...`; see [`DEFAULT_OPTIONS`].

mod options;

use std::{
    error::Error,
    io::{self, Write},
    sync::Arc,
    time::Instant,
};

use mergemesh_codec::{
    Base, Container, Decoder, EncodeOptions, Factors, PayloadSource, Reference, encode_payload,
};
use mergemesh_merge::{
    AlignedBuffer, ElementRange, Engine, EngineOptions, MemoryBudget, PayloadReader, PayloadScan,
    Recipe, RecipeOptions, ScanSummary, TieGroups, Tuning, list_simd_levels,
};
use mergemesh_tensor::{
    ChunkSink, ChunkSource, Dtype, FileSource, IngestError, Layout, TensorSpec,
    chunk::combine_chunk_hashes,
};
use mergemesh_types::{Contribution, ContributionSet, Hash, count_chunks, derive_contribution_id};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// A layer has 13.6 million elements. `level` is an index of [`list_simd_levels`], and `case`
/// selects the cases whose names contain it. `tile` overrides the size of a tile. In `container`
/// 3, a run's second checkpoint is chained to its first.
const DEFAULT_OPTIONS: [(&str, &str); 9] = [
    ("strategy", "ties"),
    ("density", "0.2"),
    ("container", "3"),
    ("layers", "2"),
    ("threads", "1"),
    ("level", "0"),
    ("tile", ""),
    ("rounds", "5"),
    ("case", ""),
];
const HIDDEN_SIZE: u64 = 1024;
const SLOT_COUNT: usize = 40;
const WEIGHTS: [f32; 8] = [1.0, 1.0, 1.0, 0.3, 1.0, 1.0, 1.0, 2.5];
/// The standard deviation of a training step, as a share of the first update's.
const STEP_RATIO: f32 = 0.2;
const STRIPE_CHUNK_COUNT: u32 = 32;

#[derive(Clone, Copy)]
enum Run {
    Checkpoint { deviation: f32 },
    Adapter { rank: usize },
}

/// Slot `n` holds run `n % 6`.
const RUNS: [(&str, Run); 6] = [
    ("checkpoint 1e-5", Run::Checkpoint { deviation: 1e-5 }),
    ("checkpoint 6e-5", Run::Checkpoint { deviation: 6e-5 }),
    ("checkpoint 3e-4", Run::Checkpoint { deviation: 3e-4 }),
    ("adapter 2", Run::Adapter { rank: 2 }),
    ("adapter 16", Run::Adapter { rank: 16 }),
    ("adapter 64", Run::Adapter { rank: 64 }),
];

/// Returns point `step_count` of a random walk. The sum of four uniform values is almost normal.
fn generate_walk(seed: u64, deviation: f32, step_count: u8) -> impl Iterator<Item = f32> {
    let mut rng = SmallRng::seed_from_u64(seed);
    std::iter::repeat_with(move || {
        let mut draw_value = || {
            let bits = rng.random::<u64>();
            let sum =
                (bits & 0xffff) + (bits >> 16 & 0xffff) + (bits >> 32 & 0xffff) + (bits >> 48);
            (sum as f32 / 65535.0 - 2.0) * 3f32.sqrt() * deviation
        };
        let (start, step) = (draw_value(), draw_value());
        start + step * STEP_RATIO * f32::from(step_count)
    })
}

fn create_layout(layer_count: u64, dtype: Dtype) -> Result<Layout> {
    let shapes = [[1, 1], [1, 1], [1, 1], [1, 1], [3, 1], [3, 1], [1, 3]];
    let specs = (0..7 * layer_count as usize).map(|index| TensorSpec {
        name: format!("weight.{index:04}"),
        dtype,
        shape: shapes[index % 7].map(|factor| factor * HIDDEN_SIZE).to_vec(),
    });
    Ok(Layout::new(specs.collect())?)
}

/// A delta's canonical form. An adapter has only its header, and factors for each tensor.
struct Delta {
    layout: Layout,
    bytes: Vec<u8>,
    factors: Vec<Arc<Factors>>,
    rank: Option<usize>,
}

impl Delta {
    fn generate(layout: Layout, base: &[half::bf16], run_index: usize, step_count: u8) -> Self {
        let (bytes, seed) = (layout.get_header().to_vec(), 1000 * run_index as u64 + 1);
        let mut delta = Self { layout, bytes, factors: Vec::new(), rank: None };
        match RUNS[run_index].1 {
            Run::Checkpoint { deviation } => {
                for (base, update) in base.iter().zip(generate_walk(seed, deviation, step_count)) {
                    let value = half::bf16::from_f32(base.to_f32() + update).to_f32();
                    delta.bytes.extend((value - base.to_f32()).to_le_bytes());
                }
            }
            Run::Adapter { rank } => {
                let mut walks = [(seed, 0.003), (seed + 1, 0.02)]
                    .map(|(seed, deviation)| generate_walk(seed, deviation, step_count));
                delta.rank = Some(rank);
                for tensor in delta.layout.get_tensors() {
                    let [left, right] = [0, 1].map(|axis| {
                        Vec::from_iter(
                            walks[axis].by_ref().take(tensor.shape[axis] as usize * rank),
                        )
                    });
                    delta.factors.push(Arc::new(Factors::new(left, &right, rank, 2.0)));
                }
            }
        }
        delta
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

    fn get_rank(&self, _tensor_index: usize) -> Option<usize> {
        self.rank
    }

    fn load_factors(&self, tensor_index: usize) -> io::Result<Arc<Factors>> {
        Ok(self.factors[tensor_index].clone())
    }
}

/// A payload with the summary of its verification, which a node has before the merge starts.
struct VerifiedReader(Arc<Decoder>, ScanSummary);

impl PayloadReader for VerifiedReader {
    fn start_scan<'a>(
        &'a self,
        buffer: &'a mut Vec<u8>,
    ) -> std::result::Result<Box<dyn PayloadScan + 'a>, IngestError> {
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

    fn get_reference_hash(&self) -> Option<Hash> {
        self.0.get_reference_hash()
    }

    fn load_summary(&self) -> Option<ScanSummary> {
        Some(self.1.clone())
    }
}

struct DiscardingSink;

impl ChunkSink for DiscardingSink {
    fn write_chunk(&self, _index: u32, _bytes: &[u8], _chunk_hash: &Hash) -> io::Result<()> {
        Ok(())
    }
}

fn store_bytes(bytes: &[u8]) -> Result<Arc<FileSource>> {
    let mut file = tempfile::tempfile()?;
    file.write_all(bytes)?;
    Ok(Arc::new(FileSource { file, size: bytes.len() as u64 }))
}

/// The payload hash names the run and the step count. The slot makes it a payload of its own.
fn create_contribution(slot: usize, step_count: u8) -> Contribution {
    let mut payload_hash = Hash([1; 32]);
    payload_hash.0[..3].copy_from_slice(&[(slot % RUNS.len()) as u8, step_count, slot as u8]);
    let (contribution_id, weight) = (derive_contribution_id(&payload_hash, 0), WEIGHTS[slot % 8]);
    Contribution { contribution_id, payload_hash, weight: weight.try_into().unwrap() }
}

fn main() -> Result<()> {
    let options = options::parse_options(&DEFAULT_OPTIONS)?;
    let (layer_count, thread_count) = (options["layers"].parse()?, options["threads"].parse()?);
    let simd_level = list_simd_levels()[options["level"].parse::<usize>()?];
    let tile_size =
        Some(&options["tile"]).filter(|it| !it.is_empty()).map(|it| it.parse()).transpose()?;
    let layout = create_layout(layer_count, Dtype::BF16)?;
    let element_count = layout.get_tensors().iter().map(|it| it.count_elements() as usize).sum();
    let elements =
        Vec::from_iter(generate_walk(0, 0.03, 0).take(element_count).map(half::bf16::from_f32));
    let base_bytes = [layout.get_header(), bytemuck::cast_slice(&elements)].concat();
    let (base_hash, base_file) = (Hash::hash_bytes(&base_bytes), store_bytes(&base_bytes)?);
    let base = Base::open(base_hash, base_file.clone())?;
    let recipe_options = RecipeOptions {
        strategy: Some(options["strategy"].clone()),
        density: Some(options["density"].clone()),
        ..RecipeOptions::default()
    };
    let recipe = Recipe::new(base_hash, &recipe_options, TieGroups::default())?;
    let time_case = |name: &str, run_case: &mut dyn FnMut(usize) -> Result<()>| -> Result<()> {
        let mut times = Vec::new();
        // Each odd round returns to the first set, and is not timed.
        for round in
            (0..2 * options["rounds"].parse::<usize>()?).filter(|_| name.contains(&options["case"]))
        {
            let start = Instant::now();
            run_case(round)?;
            let time = start.elapsed().as_secs_f64() * 1e9 / element_count as f64;
            times.extend((round % 2 == 0).then_some(time));
        }
        times.sort_by(f64::total_cmp);
        times
            .get(times.len() / 2)
            .inspect(|median| println!("{name}: {median:.2} ({:.2})", times[0]));
        Ok(())
    };

    println!("{element_count} elements; median (fastest) ns for each");
    let (mut readers, is_fleet_finalized) =
        (Vec::<Arc<VerifiedReader>>::new(), options["container"] == "3");
    for (run_index, step_count) in (0..RUNS.len()).flat_map(|index| [(index, 0), (index, 1)]) {
        let layout = create_layout(layer_count, Dtype::F32)?;
        let delta = Delta::generate(layout, &elements, run_index, step_count);
        let is_chained = is_fleet_finalized && step_count == 1 && delta.rank.is_none();
        let reference = (readers.last().filter(|_| is_chained)).map(|reader| {
            Reference::from_decoder(
                create_contribution(run_index, 0).payload_hash,
                reader.0.clone(),
            )
        });
        let (base, trim_density, mut encoded) =
            (Some(base.clone()), recipe.get_trim_density(), Vec::new());
        let encode_options = EncodeOptions {
            base,
            trim_density,
            reference,
            is_fleet_finalized,
            ..Default::default()
        };
        encode_payload(&delta, Hash::default(), &encode_options, &mut encoded)?;
        let (file, EncodeOptions { base, reference, .. }) =
            (store_bytes(&encoded)?, encode_options);
        let container = Container::read(&*file)?;
        let decoder =
            Decoder::with_reference(file, container, base, reference)?.with_simd_level(simd_level);
        let summary = decoder.verify_payload(None, 0)?.summary;
        if step_count == 0 {
            let verify = &mut |_| Ok(decoder.verify_payload(None, thread_count).map(drop)?);
            time_case(&format!("verify {}", RUNS[run_index].0), verify)?;
        }
        readers.push(Arc::new(VerifiedReader(Arc::new(decoder), summary)));
    }
    let open_payload = |hash: &Hash| -> io::Result<Arc<dyn PayloadReader>> {
        if *hash == base_hash {
            return Ok(base_file.clone());
        }
        Ok(readers[usize::from(2 * hash.0[0] + hash.0[1])].clone())
    };
    let open_engine = |memory_budget| {
        let tuning = Tuning { simd_level, tile_size, ..Tuning::default() };
        let options = EngineOptions { thread_count, memory_budget, tuning, snapshot_path: None };
        Engine::open(&recipe, &open_payload, options)
    };
    // Each of `slots` has its next step, or is retracted.
    let merge_stripes = |engine: &Engine, slots: &[usize], is_retraction: bool| -> Result<Hash> {
        let set: ContributionSet = (0..SLOT_COUNT)
            .filter(|slot| !(is_retraction && slots.contains(slot)))
            .map(|slot| create_contribution(slot, slots.contains(&slot).into()))
            .collect();
        let (chunk_count, mut hashes) = (count_chunks(engine.get_model_size()), Vec::new());
        for start in (0..chunk_count).step_by(STRIPE_CHUNK_COUNT as usize) {
            let chunks = start..chunk_count.min(start + STRIPE_CHUNK_COUNT);
            let merged = engine.merge_chunks(&set, chunks, &open_payload, &DiscardingSink)?;
            hashes.extend(merged.chunk_hashes);
        }
        Ok(combine_chunk_hashes(&hashes))
    };
    let (memory_budget, start) = (MemoryBudget::new(usize::MAX), Instant::now());
    let engine = open_engine(memory_budget.clone())?;
    let first_hash = merge_stripes(&engine, &[], false)?;
    let time = start.elapsed().as_secs_f64() * 1e9 / element_count as f64;
    let size = memory_budget.get_used_size() as f64 / element_count as f64;
    println!("first merge: {time:.1}, {size:.1} bytes for each element, model {first_hash}");
    let mut cases: Vec<_> = (RUNS.iter().enumerate())
        .map(|(slot, (name, _))| (format!("replace {name}"), vec![slot], false))
        .collect();
    cases.extend([1, 4].map(|slot| (format!("retract {}", RUNS[slot].0), vec![slot], true)));
    cases.push(("replace 3 checkpoints and adapter 16".into(), vec![0, 1, 2, 4], false));
    for (name, slots, is_retraction) in cases {
        time_case(&name, &mut |round| {
            let slots = if round % 2 == 0 { &slots[..] } else { &[] };
            let is_first_model = merge_stripes(&engine, slots, is_retraction)? == first_hash;
            assert_eq!(is_first_model, slots.is_empty());
            Ok(())
        })?;
    }
    Ok(())
}
