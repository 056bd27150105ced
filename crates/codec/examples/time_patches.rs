//! Prints the size of the patch between two model files, and its rates on one core.
//!
//! `cargo run --release --example time_patches -- OLD.safetensors NEW.safetensors`

use std::{env, fs, time::Instant};

use mergemesh_codec::{PatchDecoder, PatchEncoder};
use mergemesh_tensor::Layout;
use mergemesh_types::CHUNK_SIZE;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let paths: Vec<_> = env::args().skip(1).collect();
    let [old_path, new_path] = &paths[..] else { return Err("expected two model files".into()) };
    let (mut bytes, target) = (fs::read(old_path)?, fs::read(new_path)?);
    let layout = &Layout::read_model(&target)?;

    let (mut encoder, start) = (PatchEncoder::default(), Instant::now());
    let (mut patches, mut offsets) = (Vec::new(), vec![0]);
    for (index, (old, new)) in bytes.chunks(CHUNK_SIZE).zip(target.chunks(CHUNK_SIZE)).enumerate() {
        encoder.write_patch(layout, (index * CHUNK_SIZE) as u64, old, new, &mut patches);
        offsets.push(patches.len());
    }
    let encoding_time = start.elapsed();
    let (mut decoder, start) = (PatchDecoder::default(), Instant::now());
    for (chunk, range) in bytes.chunks_mut(CHUNK_SIZE).zip(offsets.windows(2)) {
        decoder.apply_patch(&patches[range[0]..range[1]], chunk)?;
    }
    let [encoding_rate, decoding_rate] =
        [encoding_time, start.elapsed()].map(|time| target.len() as f64 / time.as_secs_f64() / 1e9);
    assert!(bytes == target);
    let percent = 100.0 * patches.len() as f64 / target.len() as f64;
    println!(
        "{percent:.2}% of the model, encode {encoding_rate:.2} GB/s, decode {decoding_rate:.2} GB/s"
    );
    Ok(())
}
