//! Prints the CPU seconds for each GB of a generated BF16 checkpoint that the steps of its push take, on
//! one core: `cargo run --release -p mergemesh-checkpoint --example time_successors`

use std::{
    error::Error,
    fs::{self, File},
    io::Write,
    path::Path,
    sync::Arc,
};

use half::bf16;
use mergemesh_checkpoint::{Conversion, Delta, Source};
use mergemesh_codec::{
    Base, Container, Decoder, EncodeOptions, Reference, compute_payload_hash, encode_payload,
};
use mergemesh_merge::list_simd_levels;
use mergemesh_tensor::{ChunkSource, Dtype, FileSource, Layout, TensorSpec};
use mergemesh_types::Hash;
use rand::{RngExt, SeedableRng, rngs::SmallRng};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const TENSOR_COUNT: usize = 64;
const SHAPE: [u64; 2] = [2048, 1024];
const ELEMENT_COUNT: usize = TENSOR_COUNT * (SHAPE[0] * SHAPE[1]) as usize;
/// The standard deviations of the base, and of the updates that lead to each checkpoint.
const DEVIATIONS: [f32; 5] = [0.02, 1e-4, 1e-5, 1e-5, 1e-5];
const READ_SIZE: usize = 32 << 10;

fn read_cpu_seconds() -> f64 {
    let mut time = libc::timespec::default();
    // SAFETY: `time` is valid for writes.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn print_cost<T>(name: &str, run: impl FnOnce() -> Result<T>) -> Result<T> {
    let start_time = read_cpu_seconds();
    let result = run()?;
    print!("{name} {:.2}; ", (read_cpu_seconds() - start_time) / (2e-9 * ELEMENT_COUNT as f64));
    Ok(result)
}

fn generate_checkpoints(directory: &Path) -> Result<Vec<Source>> {
    let create_spec =
        |index| TensorSpec { name: format!("w{index}"), dtype: Dtype::BF16, shape: SHAPE.into() };
    let layout = Layout::new((0..TENSOR_COUNT).map(create_spec).collect())?;
    let (mut rng, mut weights) = (SmallRng::seed_from_u64(1), vec![0f32; ELEMENT_COUNT]);
    let generate_checkpoint = |(index, deviation): (usize, f32)| {
        let mut bytes = layout.get_header().to_vec();
        bytes.extend(weights.iter_mut().flat_map(|weight| {
            // The sum of 4 uniform numbers is nearly Gaussian.
            let sum: f32 = rng.random::<[i16; 4]>().map(f32::from).iter().sum();
            *weight += deviation * sum / 37_837.0;
            bf16::from_f32(*weight).to_le_bytes()
        }));
        let path = directory.join(format!("{index}.safetensors"));
        fs::write(&path, bytes)?;
        Ok(Source::open(&path)?)
    };
    DEVIATIONS.into_iter().enumerate().map(generate_checkpoint).collect()
}

/// Encodes each of `deltas` against the one before, from the files of the earlier ones.
fn time_chain(deltas: &[Delta], mut options: EncodeOptions) -> Result<()> {
    for (index, delta) in deltas.iter().enumerate() {
        let mut file = tempfile::tempfile()?;
        print_cost(&format!("encode against {index} containers"), || {
            Ok(encode_payload(delta, None, &options, &mut file)?)
        })?;
        let source = Arc::new(FileSource { size: file.metadata()?.len(), file });
        println!("{:.2} bits an element", 8.0 * source.size as f64 / ELEMENT_COUNT as f64);
        let (container, base) = (Container::read(&*source)?, options.base.clone());
        let decoder = Decoder::with_reference(source, container, base, options.reference.take())?;
        let decoder = Arc::new(decoder.with_simd_level(options.simd_level));
        options.reference = Some(Reference::from_decoder(Hash([index as u8 + 1; 32]), decoder));
    }
    Ok(())
}

fn main() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let sources = generate_checkpoints(directory.path())?;
    let (reader, files) = (sources[0].get_reader(), sources[0].read_model_files()?);
    let copy_base = |output: &mut dyn Write| {
        let mut buffer = vec![0; READ_SIZE];
        for index in 0..reader.get_size() / READ_SIZE as u64 {
            reader.read_unverified(index * READ_SIZE as u64, &mut buffer)?;
            output.write_all(&buffer)?;
        }
        Ok(())
    };
    print_cost("read", || copy_base(&mut std::io::sink()))?;
    print_cost("copy", || copy_base(&mut File::create(directory.path().join("copy"))?))?;
    let base_hash = print_cost("hash", || Ok(compute_payload_hash(&**reader, 1)?))?;
    let convert_source = |source| Ok(Conversion::new(reader, &files, source)?.create_delta()?.0);
    let deltas: Vec<_> = sources[1..].iter().map(convert_source).collect::<Result<_>>()?;
    let base = Some(Base::open(base_hash, reader.clone())?);
    let options = EncodeOptions { base, thread_count: 1, ..Default::default() };
    print_cost("container 2", || Ok(encode_payload(&deltas[0], None, &options, std::io::sink())?))?;
    for simd_level in list_simd_levels().into_iter().take(2) {
        println!("\n{name:.6}", name = format!("{simd_level:?}"));
        let options = EncodeOptions { simd_level, is_fleet_finalized: true, ..options.clone() };
        time_chain(&deltas, options)?;
    }
    Ok(())
}
