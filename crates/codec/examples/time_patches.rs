//! Prints the size of the patch between two model files, and its rates on one core: for chunks in the
//! cache, and for three ways to write the whole model from memory to memory.
//!
//! `cargo run --release --example time_patches -- OLD.safetensors NEW.safetensors`

use std::{
    env, fs,
    hint::black_box,
    time::{Duration, Instant},
};

use mergemesh_codec::{PatchDecoder, PatchEncoder};
use mergemesh_tensor::{Layout, chunk::hash_chunk};
use mergemesh_types::CHUNK_SIZE;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let paths: Vec<_> = env::args().skip(1).collect();
    let [old_path, new_path] = &paths[..] else { return Err("expected two model files".into()) };
    let (bytes, target) = (fs::read(old_path)?, fs::read(new_path)?);
    let layout = &Layout::read_model(&target)?;

    let (mut encoder, mut decoder) = (PatchEncoder::default(), PatchDecoder::default());
    let (mut old, mut new, mut patch) = (Vec::new(), Vec::new(), Vec::new());
    let (mut times, mut patches) = ([Duration::ZERO; 2], Vec::new());
    for (index, chunks) in bytes.chunks(CHUNK_SIZE).zip(target.chunks(CHUNK_SIZE)).enumerate() {
        // Every caller has just read its chunks into buffers, so they are in the cache here too.
        chunks.0.clone_into(&mut old);
        chunks.1.clone_into(&mut new);
        patch.clear();
        let start = Instant::now();
        encoder.write_patch(layout, (index * CHUNK_SIZE) as u64, &old, &new, &mut patch);
        let encoded = Instant::now();
        decoder.apply_patch(&patch, &mut old)?;
        times = [times[0] + (encoded - start), times[1] + encoded.elapsed()];
        patches.push(patch.clone());
        assert!(old == new);
    }
    let [encoding_rate, decoding_rate] =
        times.map(|time| target.len() as f64 / time.as_secs_f64() / 1e9);
    let patch_size: usize = patches.iter().map(Vec::len).sum();
    let percent = 100.0 * patch_size as f64 / target.len() as f64;
    println!(
        "{percent:.2}% of the model, encode {encoding_rate:.2} GB/s, decode {decoding_rate:.2} GB/s"
    );
    for (name, is_copied, is_hashed) in
        [("copied and hashed", true, true), ("hashed", false, true), ("direct", false, false)]
    {
        let (mut output, size) = (vec![1; target.len()], target.len() as u64);
        let chunks = bytes.chunks(CHUNK_SIZE).zip(output.chunks_mut(CHUNK_SIZE)).zip(&patches);
        let start = Instant::now();
        for (index, ((reference, chunk), patch)) in (0..).zip(chunks) {
            if is_copied {
                reference.clone_into(&mut old);
                decoder.apply_patch(patch, &mut old)?;
                chunk.copy_from_slice(&old);
            } else {
                decoder.write_target(patch, reference, chunk)?;
            }
            black_box(is_hashed.then(|| hash_chunk(size, index, chunk)));
        }
        println!("{name}: {:.2} GB/s", size as f64 / start.elapsed().as_secs_f64() / 1e9);
        assert!(output == target);
    }
    Ok(())
}
