//! Prints the size and the rates on one core of each codec, for checkpoints, adapters or files of deltas:
//! `cargo run --release -p mergemesh-checkpoint --example measure_encodings BASE INPUT...`

use std::{env, error::Error, path::Path, sync::Arc};

use mergemesh_checkpoint::{Conversion, Source};
use mergemesh_codec::{
    Base, CanonicalSource, Codec, Container, Decoder, EncodeOptions, PayloadSource,
    compute_payload_hash, encode_payload,
};
use mergemesh_merge::Density;
use mergemesh_tensor::ChunkSource;
use mergemesh_types::{Hash, Weight, count_chunks};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const RUN_COUNT: usize = 3;

fn read_cpu_seconds() -> f64 {
    let mut time = libc::timespec::default();
    // SAFETY: `time` is valid for writes.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Returns the slowest and the fastest rate of `run`, in GB of `size` for each second of CPU time.
fn measure_rate(size: u64, mut run: impl FnMut() -> Result<()>) -> Result<String> {
    let mut rates = Vec::new();
    for _ in 0..RUN_COUNT {
        let start_time = read_cpu_seconds();
        run()?;
        rates.push(size as f64 / (read_cpu_seconds() - start_time) / 1e9);
    }
    rates.sort_by(f64::total_cmp);
    Ok(format!("{:.1} to {:.1}", rates[0], rates[RUN_COUNT - 1]))
}

fn measure_input(base_source: &Source, base: &Arc<Base>, path: &str) -> Result<()> {
    let (source, files) = (Source::open(Path::new(path))?, base_source.read_model_files()?);
    let delta: Arc<dyn PayloadSource> = match Path::new(path).is_dir() {
        true => {
            Arc::new(Conversion::new(base_source.get_reader(), &files, &source)?.create_delta()?.0)
        }
        false => source.get_reader().clone(),
    };
    let (size, hash) = (delta.get_size(), compute_payload_hash(&*delta, 0)?);
    let count: u64 = delta.get_layout().get_tensors().iter().map(|t| t.count_elements()).sum();
    let file_size = source.get_reader().get_size();
    let hash_rate = measure_rate(size, || Ok(compute_payload_hash(&*delta, 1).map(drop)?))?;
    println!("{path}: file {file_size} bytes, canonical {size} bytes, hash {hash_rate} GB/s");
    for codec in [Codec::Huffman, Codec::ZstdPlanes, Codec::BitPacking] {
        let options = EncodeOptions {
            base: Some(base.clone()),
            trim_density: Density::from_percent(20),
            codec,
            thread_count: 1,
            ..Default::default()
        };
        let mut bytes = Vec::new();
        let encode_rate = measure_rate(size, || {
            bytes.clear();
            Ok(encode_payload(&*delta, hash, &options, &mut bytes)?)
        })?;
        let (encoded_size, bytes) = (bytes.len() as f64, Arc::new(bytes));
        let decoder = Decoder::new(bytes.clone(), Container::read(&*bytes)?, options.base)?;
        let (canonical, buffer) = (CanonicalSource(&decoder), &mut Vec::new());
        let decode_rate = measure_rate(size, || {
            Ok((0..count_chunks(size))
                .try_for_each(|i| canonical.read_chunk(i, buffer).map(drop))?)
        })?;
        let verify_rate = measure_rate(size, || {
            Ok(decoder
                .verify_payload(Some((base.get_layout().clone(), Weight::ONE)), 1)
                .map(drop)?)
        })?;
        println!(
            "  {codec:?}: {encoded_size} bytes, {:.3} bits an element, {:.3} of the file; \
             GB/s: encode {encode_rate}, decode {decode_rate}, verify {verify_rate}",
            8.0 * encoded_size / count as f64,
            encoded_size / file_size as f64,
        );
    }
    Ok(())
}

fn main() -> Result<()> {
    let mut paths = env::args().skip(1);
    let source = Source::open_base(Path::new(&paths.next().ok_or("expected BASE INPUT...")?))?;
    let reader = source.get_reader().clone();
    let base = Base::open(compute_payload_hash(&*reader, 0)?, reader)?;
    let bytes = vec![1; 256 << 10];
    let reference_rate = measure_rate(1000 * bytes.len() as u64, || {
        (0..1000).for_each(|_| _ = std::hint::black_box(Hash::hash_bytes(&bytes)));
        Ok(())
    })?;
    println!("BLAKE3 in the cache: {reference_rate} GB/s");
    paths.try_for_each(|path| measure_input(&source, &base, &path))
}
