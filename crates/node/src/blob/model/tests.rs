use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use mergemesh_codec::{PatchEncoder, compute_patch_checksum};
use mergemesh_store::BlobWriter;
use mergemesh_tensor::{ChunkSink, Dtype, TensorSpec, chunk::hash_chunk};
use mergemesh_types::CHUNK_SIZE;

use super::*;

const CHUNK_COUNT: usize = 16;

/// One pool, whose claim is all the memory for models: its model and a quarter of it.
struct TestPool {
    layout: Layout,
    memory: Arc<ModelMemory>,
    claim: MemoryClaim,
    directory: tempfile::TempDir,
    file_count: AtomicUsize,
}

impl TestPool {
    fn new() -> Self {
        let shape = vec![(CHUNK_COUNT * CHUNK_SIZE / 2 - 1000) as u64];
        let tensor = TensorSpec { name: "weight".into(), dtype: Dtype::BF16, shape };
        let layout = Layout::new(vec![tensor]).unwrap();
        let memory = ModelMemory::new(9 << 20, 3 << 20);
        let claim = memory.claim_memory(layout.get_size()).unwrap();
        Self {
            layout,
            memory,
            claim,
            directory: tempfile::tempdir().unwrap(),
            file_count: 0.into(),
        }
    }

    /// Versions with other numbers differ in every chunk, in one of `stride` elements.
    fn create_bytes(&self, number: u8, stride: usize) -> Vec<u8> {
        let mut bytes = vec![0x3f; self.layout.get_size() as usize];
        bytes.iter_mut().step_by(2 * stride).for_each(|byte| *byte = number);
        bytes
    }

    fn create_random_bytes(&self, seed: u64) -> Vec<u8> {
        let mut bytes = self.create_bytes(0, 1);
        rand::Rng::fill_bytes(
            &mut <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(seed),
            &mut bytes,
        );
        bytes
    }

    fn use_writer<T>(&self, reference: Option<&Model>, write: impl FnOnce(ModelWriter) -> T) -> T {
        let create_file = || {
            let name = self.file_count.fetch_add(1, Ordering::Relaxed).to_string();
            let path = self.directory.path().join(name);
            BlobWriter::create(&path, self.layout.get_size()).map(|(it, path)| (it, path.into()))
        };
        let target = ModelTarget::Memory(&self.claim, &create_file);
        write(ModelWriter::new(&self.layout, reference, target))
    }

    fn write_chunks(&self, writer: &ModelWriter, bytes: &[u8]) {
        for (index, chunk) in (0..).zip(bytes.chunks(CHUNK_SIZE)) {
            let hash = hash_chunk(self.layout.get_size(), index, chunk);
            writer.write_chunk(index, chunk, &hash).unwrap();
        }
    }

    fn write_model(&self, reference: Option<&Model>, bytes: &[u8]) -> Model {
        self.use_writer(reference, |writer| {
            self.write_chunks(&writer, bytes);
            writer.finish_model(Hash::hash_bytes(bytes)).unwrap().0
        })
    }

    fn apply_patches(&self, writer: &ModelWriter, old: &[u8], new: &[u8]) -> io::Result<()> {
        for (index, (old, new)) in (0..).zip(old.chunks(CHUNK_SIZE).zip(new.chunks(CHUNK_SIZE))) {
            let (mut patch, offset) = (Vec::new(), u64::from(index) * CHUNK_SIZE as u64);
            PatchEncoder::default().write_patch(&self.layout, offset, old, new, &mut patch);
            let hash = hash_chunk(self.layout.get_size(), index, new);
            let checksum = writer.apply_patch((index, &hash), &patch).unwrap()?;
            assert_eq!(checksum, compute_patch_checksum(new));
        }
        Ok(())
    }

    fn expand_model(&self, model: &Model) -> bool {
        model.expand_patches(&self.memory, 1).unwrap()
    }

    fn count_buffers(&self) -> usize {
        self.memory.get_used_size() / CHUNK_SIZE
    }
}

fn read_model(model: &Model) -> Vec<u8> {
    let read_chunk = |index| model.read_chunk(index, &mut Vec::new()).unwrap().to_vec();
    Vec::from_iter((0..CHUNK_COUNT as u32).map(read_chunk)).concat()
}

#[test]
fn versions_from_chunks_and_from_patches_need_one_model_of_memory_and_no_file() {
    let pool = TestPool::new();
    let mut old = pool.create_bytes(0, 50);
    let mut served = pool.write_model(None, &old);
    for number in 1..6 {
        let new = pool.create_bytes(number, 50);
        let next = pool.use_writer(Some(&served), |writer| {
            match number % 2 {
                0 => pool.write_chunks(&writer, &new),
                _ => pool.apply_patches(&writer, &old, &new).unwrap(),
            }
            writer.finish_model(Hash::hash_bytes(&new)).unwrap().0
        });
        assert!(read_model(&served) == old && read_model(&next) == new);
        (served, old) = (next, new);
        assert!(pool.expand_model(&served));
        assert_eq!(pool.count_buffers(), CHUNK_COUNT);
        assert!(read_model(&served) == old);
    }
    assert_eq!(pool.file_count.into_inner(), 0);
}

#[test]
fn an_abandoned_version_and_a_wrong_patch_change_nothing() {
    let pool = TestPool::new();
    let [old, new, other] = [1, 2, 3].map(|number| pool.create_bytes(number, 50));
    let served = pool.write_model(None, &old);
    pool.use_writer(Some(&served), |writer| {
        pool.apply_patches(&writer, &old[..8 * CHUNK_SIZE], &new).unwrap();
        assert!(pool.apply_patches(&writer, &other, &new).is_err());
        assert!(pool.apply_patches(&writer, &other, &other).is_err());
        assert!(writer.finish_model(Hash::hash_bytes(&new)).is_err());
    });
    assert!(read_model(&served) == old);
    assert_eq!(pool.count_buffers(), CHUNK_COUNT);
}

#[test]
fn unchanged_chunks_are_shared() {
    let pool = TestPool::new();
    let bytes = pool.create_random_bytes(1);
    let served = pool.write_model(None, &bytes);
    let patched = pool.use_writer(Some(&served), |writer| {
        pool.apply_patches(&writer, &bytes, &bytes).unwrap();
        writer.reuse_chunk(1, &served.chunk_hashes[1]).unwrap();
        assert!(writer.reuse_chunk(1, &served.chunk_hashes[2]).is_err());
        writer.finish_model(served.blob.hash).unwrap().0
    });
    let written = pool.write_model(Some(&served), &bytes);
    assert_eq!(pool.count_buffers(), CHUNK_COUNT);
    assert!(read_model(&patched) == bytes && read_model(&written) == bytes);
}

#[test]
fn a_reader_keeps_its_version_as_reverse_patches_while_later_ones_are_expanded() {
    let (pool, is_finished) = (TestPool::new(), AtomicBool::new(false));
    let first_bytes = pool.create_bytes(0, 1000);
    let first = Arc::new(pool.write_model(None, &first_bytes));
    let mut served = first.clone();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                assert!(read_model(&first) == first_bytes);
            }
        });
        // The reader may keep the buffer of a replaced form for a moment, so an expansion can be partial.
        for number in 1..3 {
            served = Arc::new(pool.write_model(Some(&served), &pool.create_bytes(number, 1000)));
            pool.expand_model(&served);
        }
        is_finished.store(true, Ordering::Relaxed);
    });
    assert!(pool.expand_model(&served));
    assert!(read_model(&first) == first_bytes && read_model(&served) == pool.create_bytes(2, 1000));
    drop(first);
    assert!(pool.count_buffers() <= CHUNK_COUNT);
}

#[test]
fn a_kept_version_takes_only_its_patches() {
    let pool = TestPool::new();
    let [old, new] = [1, 2].map(|number| pool.create_bytes(number, 1000));
    let kept = pool.write_model(None, &old);
    let served = pool.write_model(Some(&kept), &new);
    assert!(pool.expand_model(&served));
    assert!(read_model(&kept) == old && read_model(&served) == new);
    assert_eq!(pool.count_buffers(), CHUNK_COUNT + 1);
    assert_eq!(pool.file_count.into_inner(), 0);
}

#[test]
fn chunks_without_a_small_patch_go_to_a_file_and_the_next_version_returns_to_memory() {
    let pool = TestPool::new();
    let mut served = pool.write_model(None, &pool.create_random_bytes(0));
    for (seed, has_file) in [(1, true), (2, false)] {
        let bytes = pool.create_random_bytes(seed);
        let next = pool.write_model(Some(&served), &bytes);
        assert!(pool.count_buffers() <= CHUNK_COUNT + CHUNK_COUNT / 4);
        served = next;
        assert_eq!(served.has_file(), has_file);
        assert!(read_model(&served) == bytes);
        served.verify_chunks().unwrap();
    }
}

#[test]
fn a_released_model_gives_errors() {
    let pool = TestPool::new();
    let model = pool.write_model(None, &pool.create_bytes(0, 1));
    model.release_blocks();
    assert_eq!(pool.count_buffers(), 0);
    assert!(model.read_chunk(0, &mut Vec::new()).is_err());
}

#[test]
fn a_model_of_half_the_memory_fits_and_sums_get_the_rest() {
    for limit in [256 << 20, 2 << 30, 32 << 30] {
        let memory = ModelMemory::new(limit, limit / 3);
        let claim = memory.claim_memory(limit as u64 / 2).unwrap();
        let total_size = memory.buffers.get_free_count() * CHUNK_SIZE + memory.sums.get_limit();
        assert!(total_size <= limit / 4 * 3, "{total_size} of {limit}");
        assert!(memory.claim_memory(limit as u64 / 4).is_none());
        drop(claim);
        assert!(memory.sums.get_limit() >= limit / 3 - CHUNK_SIZE);
    }
    let memory = ModelMemory::new(3 << 30, 2 << 30);
    assert!(memory.claim_memory(1 << 30).is_none());
    assert_eq!(memory.sums.get_limit(), 2 << 30);
}

#[test]
fn a_read_of_a_revoked_model_reports_the_eviction() {
    let pool = TestPool::new();
    let model = pool.write_model(None, &pool.create_bytes(0, 50));
    let blob = crate::OpenBlob::for_model(model, Hash::hash_bytes(b"pool"), Default::default());
    assert!(blob.read_part(0, &(0..1)).is_ok());
    assert!(blob.revoke_blocks());
    let error = blob.read_part(0, &(0..1)).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::StaleNetworkFileHandle, "{error}");
}
