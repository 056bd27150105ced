//! The machine's rates, from which the floors follow. Each is the best of several measurements, so
//! that noise does not raise a floor.

use std::{
    fmt,
    hint::black_box,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::Path,
    thread,
    time::Instant,
};

use anyhow::{Result, anyhow};
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use mergemesh_types::CHUNK_SIZE;

use super::{Samples, process::read_cpu_seconds};

const REPEAT_COUNT: usize = 5;
const BLOCK_COUNT: usize = 800;
const GIGABYTES: f64 = (BLOCK_COUNT * CHUNK_SIZE) as f64 / 1e9;
const TLS_RECORD_SIZE: usize = 16 * 1024;

/// CPU seconds per GB of each step that a delivered byte needs.
pub struct ByteCosts {
    /// Both ends of a loopback connection.
    pub tcp: f64,
    /// One direction.
    pub cipher: f64,
    pub hash: f64,
    pub page_cache_write: f64,
    pub page_cache_read: f64,
}

fn measure_minimum(mut measure: impl FnMut() -> Result<f64>) -> Result<f64> {
    (0..REPEAT_COUNT).try_fold(f64::INFINITY, |minimum, _| Ok(minimum.min(measure()?)))
}

/// Returns the process's CPU seconds per GB while `step` handles each block's offset.
fn measure_cost(mut step: impl FnMut(u64) -> Result<()>) -> Result<f64> {
    let start = read_cpu_seconds(std::process::id())?;
    (0..BLOCK_COUNT).try_for_each(|index| step((index * CHUNK_SIZE) as u64))?;
    Ok((read_cpu_seconds(std::process::id())? - start) / GIGABYTES)
}

fn measure_tcp_cost() -> Result<f64> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let mut sender = TcpStream::connect(listener.local_addr()?)?;
    let (mut receiver, _) = listener.accept()?;
    let block = vec![1; CHUNK_SIZE];
    thread::spawn(move || {
        let mut buffer = vec![0; CHUNK_SIZE];
        while receiver.read_exact(&mut buffer).is_ok() {}
    });
    measure_cost(|_| Ok(sender.write_all(&block)?))
}

impl ByteCosts {
    pub fn measure(directory: &Path) -> Result<Self> {
        let mut block = vec![1; CHUNK_SIZE];
        let key = UnboundKey::new(&AES_128_GCM, &[1; 16]).map_err(|_| anyhow!("invalid key"))?;
        let key = LessSafeKey::new(key);
        let mut encrypt_block = |_| {
            block.chunks_mut(TLS_RECORD_SIZE).try_for_each(|record| {
                let nonce = Nonce::assume_unique_for_key([0; 12]);
                let tag = key.seal_in_place_separate_tag(nonce, Aad::empty(), record);
                tag.map(drop).map_err(|_| anyhow!("encryption failed"))
            })
        };
        let cipher = measure_minimum(|| measure_cost(&mut encrypt_block))?;
        let hash_block = |_| {
            black_box(blake3::hash(black_box(&block)));
            Ok(())
        };
        let hash = measure_minimum(|| measure_cost(hash_block))?;
        // The files stay until the end, so that each write needs new pages, as a payload does.
        let mut files = Vec::new();
        let page_cache_write = measure_minimum(|| {
            let file = files.push_mut(tempfile::tempfile_in(directory)?);
            measure_cost(|offset| Ok(file.write_all_at(&block, offset)?))
        })?;
        let mut read_block = |offset| Ok(files[0].read_exact_at(&mut block, offset)?);
        let page_cache_read = measure_minimum(|| measure_cost(&mut read_block))?;
        let tcp = measure_minimum(measure_tcp_cost)?;
        Ok(Self { tcp, cipher, hash, page_cache_write, page_cache_read })
    }

    /// A byte is read, encrypted, sent, received, decrypted, hashed and written.
    pub fn get_total(&self) -> f64 {
        self.page_cache_read + self.tcp + 2.0 * self.cipher + self.hash + self.page_cache_write
    }
}

impl fmt::Display for ByteCosts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { tcp, cipher, hash, page_cache_write, page_cache_read } = self;
        write!(
            formatter,
            "{:.3} = read {page_cache_read:.3} + TCP {tcp:.3} + 2 x AES-GCM {cipher:.3} + BLAKE3 \
             {hash:.3} + write {page_cache_write:.3}",
            self.get_total()
        )
    }
}

/// Writes and fsyncs `bytes`, with the disk busy from the start.
pub fn write_durably(mut file: &std::fs::File, bytes: &[u8]) -> std::io::Result<()> {
    for block in bytes.chunks(16 * CHUNK_SIZE) {
        file.write_all(block)?;
        // SAFETY: the descriptor is open, and the call reads no memory.
        unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
    }
    file.sync_all()
}

fn write_durable_file(directory: &Path, bytes: &[u8]) -> std::io::Result<std::fs::File> {
    let file = tempfile::tempfile_in(directory)?;
    write_durably(&file, bytes).map(|()| file)
}

/// Returns the seconds to make `copy_count` files of `bytes` durable, written concurrently and with
/// the disk busy from the start.
pub fn measure_durable_copies(directory: &Path, bytes: &[u8], copy_count: usize) -> Result<f64> {
    let start = Instant::now();
    let _files = thread::scope(|scope| {
        let spawn = |_| scope.spawn(|| write_durable_file(directory, bytes));
        let threads: Vec<_> = (0..copy_count).map(spawn).collect();
        let results = threads.into_iter().map(|thread| thread.join().expect("it does not panic"));
        results.collect::<std::io::Result<Vec<_>>>()
    })?;
    Ok(start.elapsed().as_secs_f64())
}

/// Returns the median seconds to overwrite one block and `fdatasync` it.
pub fn measure_sync_latency(directory: &Path) -> Result<f64> {
    let file = write_durable_file(directory, &[0; 4096])?;
    let measure = |_| {
        let start = Instant::now();
        file.write_all_at(&[1; 4096], 0).and_then(|()| file.sync_data())?;
        Ok(start.elapsed().as_secs_f64())
    };
    Ok((0..200).map(measure).collect::<Result<Samples>>()?.get_median())
}
