//! Updates a model that exists only as tensors in another process.
//!
//! The tensors are read as the bytes of the model file, one window at a time. A first pass verifies the
//! new version in that window, and keeps one patch for each chunk. A second one applies the patches.

use std::{
    cell::RefCell,
    io::{self, Read},
    num::NonZero,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    thread,
};

use mergemesh_api::{
    ApiError, ErrorCode, MODEL_HASH_HEADER, PATCH_COUNT_HEADER, PoolAddress,
    RETRACTED_COUNT_HEADER, VersionParameters,
};
use mergemesh_codec::{
    MAX_CHAIN_LENGTH, MAX_PATCH_SIZE, PatchDecoder, PatchEncoder, combine_chunk_proofs, prove_chunk,
};
use mergemesh_merge::create_model_layout;
use mergemesh_tensor::{
    Layout,
    chunk::{combine_chunk_hashes, hash_chunk},
};
use mergemesh_types::{CHUNK_SIZE, Hash};
use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};
use reqwest::{Response, StatusCode};

use crate::{
    Client, ClientError, DownloadedModel,
    endpoint::Endpoint,
    failover::Operation,
    patch::{PatchReference, build_model_request, read_body, run_with_patch_fallback},
    transfer::parse_header,
};

/// More threads would only wait for the copies to and from the window.
const MAX_THREAD_COUNT: usize = 8;

thread_local! {
    static CODERS: RefCell<(PatchDecoder, PatchEncoder)> = RefCell::default();
}

/// Gets a window's offset in the model file, and its bytes.
pub type WindowVisitor<'a> = &'a mut dyn FnMut(u64, &mut [u8]) -> io::Result<()>;

/// The tensors of a model, at their offsets in its file.
pub trait TensorMemory: Send + Sync {
    /// Calls `visit` with a copy of each window, in ascending order. A window consists of whole chunks, and
    /// the header's bytes in it are unspecified. If `is_write`, the visited copy replaces the tensors' bytes.
    fn visit_windows(&self, is_write: bool, visit: WindowVisitor<'_>) -> io::Result<()>;
}

pub struct MemoryModel {
    memory: Box<dyn TensorMemory>,
    /// Of the model file. Its header is that of any version.
    layout: Layout,
    /// The indexes of tensors that share their memory.
    tied_groups: Vec<Vec<usize>>,
    threads: ThreadPool,
}

/// A verified version that has not changed any tensor yet.
pub struct StagedUpdate {
    pub model: DownloadedModel,
    reference_digest: Hash,
    /// One for each chunk, or none if the tensors have the version.
    patches: Vec<Vec<u8>>,
}

struct DecodedVersion {
    model_hash: Hash,
    patches: Vec<Vec<u8>>,
    /// Of each tensor that is in a tied group.
    tensor_hashers: Vec<Option<blake3::Hasher>>,
}

/// What a response has for one chunk.
enum ChunkUpdate {
    Bytes(Vec<u8>),
    Chain(Vec<Vec<u8>>),
}

fn read_bytes(input: &mut impl Read, size: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; size];
    input.read_exact(&mut bytes).map(|()| bytes)
}

fn read_frame(input: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut prefix = [0; size_of::<u32>()];
    input.read_exact(&mut prefix)?;
    match u32::from_le_bytes(prefix) as usize {
        size @ ..=MAX_PATCH_SIZE => read_bytes(input, size),
        size => Err(io::Error::other(format!("frame size {size} exceeds {MAX_PATCH_SIZE}"))),
    }
}

impl ChunkUpdate {
    /// Without `chain_length`, `input` has the whole model.
    fn read(input: &mut impl Read, chain_length: Option<usize>, size: usize) -> io::Result<Self> {
        Ok(match chain_length {
            None => Self::Bytes(read_bytes(input, size)?),
            Some(length @ 1..=MAX_CHAIN_LENGTH) => {
                Self::Chain((0..length).map(|_| read_frame(input)).collect::<Result<_, _>>()?)
            }
            Some(length) => return Err(io::Error::other(format!("a chain has {length} patches"))),
        })
    }

    /// Changes `chunk`, and returns one patch with the same effect.
    fn apply(self, layout: &Layout, offset: u64, chunk: &mut [u8]) -> io::Result<Vec<u8>> {
        CODERS.with_borrow_mut(|(decoder, encoder)| {
            let target = match self {
                Self::Chain(mut patches) if patches.len() == 1 => {
                    return decoder.apply_patch(&patches[0], chunk).map(|()| patches.remove(0));
                }
                Self::Chain(patches) => {
                    let mut target = chunk.to_vec();
                    patches.iter().try_for_each(|patch| decoder.apply_patch(patch, &mut target))?;
                    target
                }
                Self::Bytes(target) => target,
            };
            let mut patch = Vec::new();
            encoder.write_patch(layout, offset, chunk, &target, &mut patch);
            chunk.copy_from_slice(&target);
            patch.shrink_to_fit();
            Ok(patch)
        })
    }
}

fn get_chunk_index(offset: u64) -> usize {
    (offset / CHUNK_SIZE as u64) as usize
}

impl MemoryModel {
    /// `tied_groups` has indexes of the tensors in `layout`, which is that of any version.
    pub fn new(
        memory: Box<dyn TensorMemory>,
        layout: Layout,
        tied_groups: Vec<Vec<usize>>,
    ) -> io::Result<Arc<Self>> {
        let core_count = thread::available_parallelism().map_or(1, NonZero::get);
        let builder = ThreadPoolBuilder::new().num_threads(core_count.min(MAX_THREAD_COUNT));
        let threads = builder.build().map_err(io::Error::other)?;
        Ok(Arc::new(Self { memory, layout, tied_groups, threads }))
    }

    /// Visits the file that consists of the tensors and the header of `set_digest`.
    fn visit_file(&self, set_digest: Hash, is_write: bool, visit: WindowVisitor) -> io::Result<()> {
        let layout = create_model_layout(&self.layout, &set_digest).map_err(io::Error::other)?;
        self.memory.visit_windows(is_write, &mut |offset, window| {
            layout.copy_header(offset, window);
            visit(offset, window)
        })
    }

    /// Returns the result of `hash` for the index and the bytes of each chunk. It blocks.
    fn hash_chunks(
        &self,
        set_digest: Hash,
        hash: impl Fn(u32, &[u8]) -> Hash + Sync,
    ) -> io::Result<Vec<Hash>> {
        let mut hashes = Vec::new();
        self.visit_file(set_digest, false, &mut |offset, window| {
            let chunks = window.par_chunks(CHUNK_SIZE).enumerate();
            let hash_next = |(index, chunk)| hash((get_chunk_index(offset) + index) as u32, chunk);
            self.threads.install(|| hashes.par_extend(chunks.map(hash_next)));
            Ok(())
        })?;
        Ok(hashes)
    }

    /// Returns the model hash that the tensors have if they are version `set_digest`. It blocks.
    pub fn compute_model_hash(&self, set_digest: Hash) -> io::Result<Hash> {
        let size = self.layout.get_size();
        let hashes = self.hash_chunks(set_digest, |index, chunk| hash_chunk(size, index, chunk))?;
        Ok(combine_chunk_hashes(&hashes))
    }

    /// Computes the version in `input` without writing a tensor. It blocks.
    fn decode_version(
        &self,
        reference_digest: Hash,
        mut input: impl Read,
        chain_length: Option<usize>,
    ) -> io::Result<DecodedVersion> {
        let (layout, mut hashes, mut patches) = (&self.layout, Vec::new(), Vec::new());
        let mut tensor_hashers = vec![None; layout.get_tensors().len()];
        for index in self.tied_groups.iter().flatten() {
            tensor_hashers[*index] = Some(blake3::Hasher::new());
        }
        self.visit_file(reference_digest, false, &mut |offset, window| {
            let updates = (window.chunks(CHUNK_SIZE))
                .map(|chunk| ChunkUpdate::read(&mut input, chain_length, chunk.len()))
                .collect::<io::Result<Vec<_>>>()?;
            let update_chunk = |(index, (chunk, update)): (usize, (&mut [u8], ChunkUpdate))| {
                let offset = offset + (index * CHUNK_SIZE) as u64;
                let patch = update.apply(layout, offset, chunk)?;
                Ok((hash_chunk(layout.get_size(), get_chunk_index(offset) as u32, chunk), patch))
            };
            let results = window.par_chunks_mut(CHUNK_SIZE).zip(updates).enumerate();
            let results: io::Result<Vec<_>> =
                self.threads.install(|| results.map(update_chunk).collect());
            for (hash, patch) in results? {
                hashes.push(hash);
                patches.push(patch);
            }
            for (index, range) in layout.find_overlaps(offset..offset + window.len() as u64) {
                let bytes = &window[(range.start - offset) as usize..(range.end - offset) as usize];
                tensor_hashers[index].as_mut().map(|hasher| hasher.update(bytes));
            }
            Ok(())
        })?;
        Ok(DecodedVersion { model_hash: combine_chunk_hashes(&hashes), patches, tensor_hashers })
    }

    fn check_tied_groups(
        &self,
        set_digest: Hash,
        version: &DecodedVersion,
    ) -> Result<(), ApiError> {
        let get_hash =
            |index: usize| version.tensor_hashers[index].as_ref().map(|it| it.finalize());
        let mut pairs = self.tied_groups.iter().flat_map(|group| group.windows(2));
        let Some(pair) = pairs.find(|pair| get_hash(pair[0]) != get_hash(pair[1])) else {
            return Ok(());
        };
        let [first, second] = [0, 1].map(|index| &self.layout.get_tensors()[pair[index]].name);
        let message = format!(
            "the model ties {first:?} and {second:?}, which differ in version {set_digest}; load it with tie_word_embeddings=False"
        );
        Err(ApiError::new(ErrorCode::InvalidParameter, message))
    }

    /// Writes every tensor. It blocks, and an error leaves them in no version.
    pub fn apply_update(&self, update: &StagedUpdate) -> io::Result<()> {
        self.visit_file(update.reference_digest, true, &mut |offset, window| {
            let patches = update.patches.get(get_chunk_index(offset)..).unwrap_or_default();
            let apply_patch = |(chunk, patch): (&mut [u8], &Vec<u8>)| {
                CODERS.with_borrow_mut(|(decoder, _)| decoder.apply_patch(patch, chunk))
            };
            let chunks = window.par_chunks_mut(CHUNK_SIZE).zip(patches);
            self.threads.install(|| chunks.try_for_each(apply_patch))
        })
    }
}

struct MemoryDownload<'a> {
    model: &'a Arc<MemoryModel>,
    pool: String,
    set_digest: Hash,
    reference_digest: Hash,
    reference_hash: Hash,
    /// Once this is set, no attempt asks for a patch.
    patch_error: OnceLock<String>,
    received_size: AtomicU64,
}

impl Client {
    /// Downloads and verifies version `set_digest`, and writes no tensor of `model`. That is expected to
    /// be version `reference_digest` with `reference_hash`. Otherwise the whole model is transferred.
    pub async fn stage_memory_update(
        &self,
        pool: &PoolAddress,
        set_digest: Hash,
        model: &Arc<MemoryModel>,
        (reference_digest, reference_hash): (Hash, Hash),
    ) -> Result<StagedUpdate, ClientError> {
        let download = &MemoryDownload {
            model,
            pool: pool.to_string(),
            set_digest,
            reference_digest,
            reference_hash,
            patch_error: OnceLock::new(),
            received_size: AtomicU64::default(),
        };
        self.run_with_failover(Operation::Read, |endpoint| download.run_attempt(endpoint)).await
    }
}

impl MemoryDownload<'_> {
    async fn run_attempt(&self, endpoint: &Endpoint) -> Result<StagedUpdate, ClientError> {
        let read = |response| self.read_response(endpoint, response);
        run_with_patch_fallback(&self.patch_error, || self.request_model(endpoint), read).await
    }

    /// Returns whether the response depends on the tensors, and the response.
    async fn request_model(&self, endpoint: &Endpoint) -> Result<(bool, Response), ClientError> {
        let reference = PatchReference {
            model_hash: self.reference_hash,
            set_digest: Some(self.reference_digest),
            proof: None,
        };
        let reference = Some(reference).filter(|_| self.patch_error.get().is_none());
        let parameters = VersionParameters::for_digest(self.set_digest);
        let send = |reference| {
            endpoint.send_request(build_model_request(endpoint, &self.pool, &parameters, reference))
        };
        let mut response = send(reference).await?;
        let (model, reference_digest) = (self.model.clone(), self.reference_digest);
        let prove = move |nonce| {
            let proofs =
                model.hash_chunks(reference_digest, |_, chunk| prove_chunk(&nonce, chunk))?;
            Ok(combine_chunk_proofs(&proofs))
        };
        if let Some(reference) = reference
            && let answer @ Some(_) = reference.answer_challenge(&response, prove).await
        {
            response = send(answer).await?;
        }
        Ok((response.status() != StatusCode::OK, response))
    }

    async fn read_response(
        &self,
        endpoint: &Endpoint,
        response: Response,
    ) -> Result<StagedUpdate, ClientError> {
        let Self { set_digest, reference_digest, .. } = *self;
        let expected = parse_header(&response, MODEL_HASH_HEADER).ok_or_else(|| {
            endpoint.create_transport_error(format!("no valid {MODEL_HASH_HEADER} header"))
        })?;
        let mut model = DownloadedModel {
            set_digest,
            model_hash: expected,
            size: self.model.layout.get_size(),
            retracted_count: parse_header(&response, RETRACTED_COUNT_HEADER).unwrap_or(0),
            unchanged: response.status() == StatusCode::NOT_MODIFIED,
            patched: response.status() == StatusCode::IM_USED,
            patch_error: self.patch_error.get().cloned(),
            transferred_size: 0,
        };
        let url = endpoint.url.to_string();
        let check_hash = |actual| match actual == expected {
            true => Ok(()),
            false => Err(ClientError::HashMismatch { url: url.clone(), expected, actual }),
        };
        if model.unchanged {
            check_hash(self.reference_hash)?;
            return Ok(StagedUpdate { model, reference_digest, patches: Vec::new() });
        }
        let chain_length =
            model.patched.then(|| parse_header(&response, PATCH_COUNT_HEADER).unwrap_or(0));
        let (memory_model, patch_url) = (self.model.clone(), url.clone());
        let version = read_body(endpoint, response, &self.received_size, move |input| {
            (memory_model.decode_version(reference_digest, input, chain_length))
                .map_err(|cause| ClientError::Patch { url: patch_url, cause })
        })
        .await?;
        check_hash(version.model_hash)?;
        self.model.check_tied_groups(set_digest, &version)?;
        model.transferred_size = self.received_size.load(Ordering::Relaxed);
        Ok(StagedUpdate { model, reference_digest, patches: version.patches })
    }
}
