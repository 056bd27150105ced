//! Prints the size of a BF16 checkpoint's encodings, and the nanoseconds for each element that it
//! takes to encode, decode, verify and rebase them. The files are in the page cache.
//!
//! `cargo run --release --example time_chains -- [NAME=VALUE]...`; see [`DEFAULT_OPTIONS`].

mod options;

use std::{
    error::Error,
    io::{self, Write},
    ops::Range,
    sync::Arc,
    time::Instant,
};

use half::bf16;
use mergemesh_codec::{
    Base, Container, Decoder, EncodeOptions, PayloadSource, Reference, compute_payload_hash,
    encode_payload, read_canonical_range, subtract_elements,
};
use mergemesh_merge::{
    AlignedBuffer, Density, ElementRange, PayloadReader, PayloadTensor, list_simd_levels,
};
use mergemesh_tensor::{
    ChunkSource, Dtype, FileSource, FloatDtype, Layout, TensorSpec, chunk::fill_chunk,
};
use mergemesh_types::{Hash, Weight};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// `step` is the standard deviation of a training step, `level` an index of [`list_simd_levels`], and
/// `case` selects the cases whose names contain it. `links` is the longest chain.
const DEFAULT_OPTIONS: [(&str, &str); 7] = [
    ("step", "1e-5"),
    ("links", "8"),
    ("tensors", "4"),
    ("threads", "1"),
    ("level", "0"),
    ("rounds", "21"),
    ("case", ""),
];
const TENSOR_LENGTH: usize = 1 << 21;
/// The standard deviation of the first update, in steps.
const START_RATIO: f32 = 5.0;
const TILE_LENGTH: u64 = 1 << 16;

fn create_layout(tensor_count: usize, dtype: Dtype) -> Result<Layout> {
    let shape = vec![TENSOR_LENGTH as u64];
    let create_spec = |index| TensorSpec { name: format!("w{index}"), dtype, shape: shape.clone() };
    Ok(Layout::new((0..tensor_count).map(create_spec).collect())?)
}

/// Adds almost normal values to `weights`, and returns them as BF16.
fn train_weights(rng: &mut SmallRng, weights: &mut [f32], deviation: f32) -> Vec<u8> {
    let train_weight = |weight: &mut f32| {
        let bits = rng.random::<u64>();
        let sum = (bits & 0xffff) + (bits >> 16 & 0xffff) + (bits >> 32 & 0xffff) + (bits >> 48);
        *weight += (sum as i32 - 2 * 0xffff) as f32 * (3f32.sqrt() / 65535.0 * deviation);
        bf16::from_f32(*weight).to_le_bytes()
    };
    weights.iter_mut().flat_map(train_weight).collect()
}

fn store_file(parts: &[&[u8]]) -> Result<Arc<FileSource>> {
    let mut file = tempfile::tempfile()?;
    parts.iter().try_for_each(|part| file.write_all(part))?;
    Ok(Arc::new(FileSource { size: file.metadata()?.len(), file }))
}

/// A checkpoint's delta, as a client computes it from the elements of two files.
struct Delta {
    layout: Layout,
    files: [Arc<FileSource>; 2],
}

impl Delta {
    fn read_elements(
        &self,
        file_index: usize,
        start: [u64; 2],
        bytes: &mut [u8],
    ) -> io::Result<()> {
        self.files[file_index]
            .read_unverified(2 * (start[0] * TENSOR_LENGTH as u64 + start[1]), bytes)
    }
}

impl ChunkSource for Delta {
    fn get_size(&self) -> u64 {
        self.layout.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        fill_chunk(self, index, buffer)
    }

    fn read_unverified(&self, offset: u64, target: &mut [u8]) -> io::Result<()> {
        read_canonical_range(&self.layout, offset, target, |tensor_index, start, deltas| {
            let [mut values, mut base] = [(); 2].map(|()| vec![0; deltas.len() / 2]);
            self.read_elements(0, [tensor_index as u64, start], &mut values)?;
            self.read_elements(1, [tensor_index as u64, start], &mut base)?;
            subtract_elements((FloatDtype::BF16, &values), (FloatDtype::BF16, &base), deltas);
            Ok(())
        })
    }
}

impl PayloadSource for Delta {
    fn get_layout(&self) -> &Layout {
        &self.layout
    }

    fn read_checkpoint(
        &self,
        tensor_index: usize,
        elements: &Range<u64>,
        buffer: &mut AlignedBuffer,
    ) -> io::Result<Option<FloatDtype>> {
        let bytes = buffer.ensure_length(2 * (elements.end - elements.start) as usize);
        self.read_elements(0, [tensor_index as u64, elements.start], bytes)?;
        Ok(Some(FloatDtype::BF16))
    }
}

/// Reads each tile of each of `decoders` in turn, as a merge does.
fn read_tiles(decoders: &[Arc<Decoder>], phase: u64) -> io::Result<()> {
    let (layout, mut buffer) = (decoders[0].get_container().get_layout(), AlignedBuffer::default());
    for (index, tensor) in layout.get_tensors().iter().enumerate() {
        let tensor = &PayloadTensor::new(index, tensor);
        for end in
            (TILE_LENGTH..tensor.element_count + phase + TILE_LENGTH).step_by(TILE_LENGTH as usize)
        {
            let elements =
                (end - TILE_LENGTH).saturating_sub(phase)..tensor.element_count.min(end - phase);
            let ranges = [ElementRange { tensor, elements }];
            decoders
                .iter()
                .try_for_each(|it| it.read_elements(&ranges, &[], &mut buffer).map(drop))?;
        }
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = options::parse_options(&DEFAULT_OPTIONS)?;
    let parse_count = |name| arguments[name].parse::<usize>();
    let (step, simd_level) =
        (arguments["step"].parse::<f32>()?, list_simd_levels()[parse_count("level")?]);
    let (max_link_count, round_count) = (parse_count("links")?, parse_count("rounds")?);
    let (tensor_count, thread_count) = (parse_count("tensors")?, parse_count("threads")?);
    let element_count = tensor_count * TENSOR_LENGTH;
    let time_case = |name: &str, run_case: &dyn Fn() -> Result<()>| -> Result<()> {
        if name.contains(arguments["case"].as_str()) {
            let time_round = |_| {
                let start = Instant::now();
                run_case().map(|()| start.elapsed())
            };
            let mut times = (0..round_count).map(time_round).collect::<Result<Vec<_>>>()?;
            times.sort();
            let time = times[round_count / 2].as_secs_f64() * 1e9 / element_count as f64;
            print!(" {name} {time:.2};");
        }
        Ok(())
    };

    let (rng, mut weights) = (&mut SmallRng::seed_from_u64(1), vec![0.0; element_count]);
    let (layout, elements) =
        (create_layout(tensor_count, Dtype::BF16)?, train_weights(rng, &mut weights, 0.03));
    weights.iter_mut().for_each(|weight| *weight = bf16::from_f32(*weight).to_f32());
    let base = Base::open(Hash([1; 32]), store_file(&[layout.get_header(), &elements])?)?;
    let phase = (mergemesh_merge::compute_model_size(&layout)? / 2) % TILE_LENGTH;
    let (base_elements, limits) = (store_file(&[&elements])?, (Arc::new(layout), Weight::ONE));
    let mut options = EncodeOptions {
        base: Some(base.clone()),
        trim_density: Density::from_percent(20),
        thread_count,
        simd_level,
        ..EncodeOptions::default()
    };
    let mut chain = Vec::new();
    for link_count in 0..=max_link_count {
        let deviation = if link_count == 0 { START_RATIO * step } else { step };
        let files =
            [store_file(&[&train_weights(rng, &mut weights, deviation)])?, base_elements.clone()];
        let delta = Delta { layout: create_layout(tensor_count, Dtype::F32)?, files };
        let hash = compute_payload_hash(&delta, 0)?;
        for is_fleet_finalized in [false, true].into_iter().skip(link_count.min(1)) {
            options.is_fleet_finalized = is_fleet_finalized;
            let mut encoded = Vec::new();
            encode_payload(&delta, hash, &options, &mut encoded)?;
            let (file, reference) = (store_file(&[&encoded])?, options.reference.clone());
            let container = Container::read(&*file)?;
            let decoder = Decoder::with_reference(file, container, Some(base.clone()), reference)?;
            chain.push(Arc::new(decoder.with_simd_level(simd_level)));
            if ![0, 1, max_link_count].contains(&link_count) {
                continue;
            }
            let (version, decoder) = (2 + u8::from(is_fleet_finalized), &chain[chain.len() - 1]);
            let size = 8.0 * encoded.len() as f64 / element_count as f64;
            print!("container {version}, {link_count} links, {size:.3} bits:");
            time_case("encode", &|| Ok(encode_payload(&delta, hash, &options, io::sink())?))?;
            time_case("decode", &|| Ok(read_tiles(&chain[chain.len() - 1..], phase)?))?;
            time_case("verify", &|| {
                Ok(decoder.verify_payload(Some(limits.clone()), thread_count).map(drop)?)
            })?;
            if link_count > 0 {
                time_case("replace", &|| Ok(read_tiles(&chain[chain.len() - 2..], phase)?))?;
                time_case("rebase", &|| {
                    Ok(decoder.rebase_payload(hash, thread_count, io::sink())?)
                })?;
            }
            println!();
        }
        options.reference = Some(Reference::from_decoder(hash, chain[chain.len() - 1].clone()));
    }
    Ok(())
}
