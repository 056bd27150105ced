//! Encodes a payload that can be read at any offset, on several threads.

mod stream;

use std::{
    io::{self, Write},
    ops::Range,
    sync::Arc,
};

use fearless_simd::Level;
use mergemesh_merge::{AlignedBuffer, Density, compute_model_size};
use mergemesh_tensor::{CheckpointReader, ChunkSource, Dtype, FloatDtype, Layout, Tensor};
use mergemesh_types::Hash;

pub use self::stream::StreamEncoder;
use crate::{
    Base, FRAME_LENGTH, Factors, Header, Reference,
    container::{ContainerWriter, Content, Version},
    frame::{Dependency, Frame, FrameContext, FrameEncoder, FrameGrid},
    low_rank::count_factor_elements,
    parallel::map_in_order,
};

/// The bounds of the frames that a thread encodes at a time. Passing a batch on wakes another thread.
const BATCH_FRAME_COUNTS: [u64; 2] = [16, 64];
/// A payload has this many batches before they grow, so that the threads end together.
const MIN_BATCH_COUNT: u64 = 1024;

/// How frames are coded. Every decoder reads all of them. `journal/payload-codecs.md` has figures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, strum::EnumString, strum::VariantNames)]
#[strum(serialize_all = "kebab-case")]
pub enum Codec {
    /// Splits residuals by the base's exponent, and codes every stream with zstd's Huffman coder.
    #[default]
    Huffman,
    /// Byte planes under zstd level 1. It finds repeated elements, which trained weights don't
    /// have, and is otherwise larger and slower. Select it for data with repetition.
    ZstdPlanes,
    /// No entropy coder. It decodes faster, but has over 4 bits for each element of a dense
    /// checkpoint. Select it where a core receives several hundred megabytes a second.
    BitPacking,
}

#[derive(Clone)]
pub struct EncodeOptions {
    /// With a base, a checkpoint's delta is encoded as its difference, and frames fit the tiles.
    pub base: Option<Arc<Base>>,
    /// With the slot's previous payload, each frame is encoded against that or `base`, whichever is
    /// smaller. It needs `base`, and implies `is_fleet_finalized`.
    pub reference: Option<Arc<Reference>>,
    /// Selects container 3, which is smaller and faster, but which only a finalized fleet accepts.
    pub is_fleet_finalized: bool,
    /// The density of `ties` in the pool, for which nodes find the trims while they verify.
    pub trim_density: Option<Density>,
    pub codec: Codec,
    /// 0 is one for each core.
    pub thread_count: usize,
    /// Every level decodes what any level encodes.
    pub simd_level: Level,
}

impl Default for EncodeOptions {
    fn default() -> Self {
        Self {
            base: None,
            reference: None,
            is_fleet_finalized: false,
            trim_density: None,
            codec: Codec::default(),
            thread_count: 0,
            simd_level: Level::new(),
        }
    }
}

/// The canonical form of a payload, which [`ChunkSource::read_unverified`] gives at any offset.
pub trait PayloadSource: ChunkSource {
    fn get_layout(&self) -> &Layout;

    /// Fills the start of `buffer` with `elements` of a checkpoint and returns their dtype, if the
    /// tensor is [`crate::subtract_elements`] of that checkpoint and [`EncodeOptions::base`]. The encoding
    /// stays the same, but the encoder need not recover the checkpoint.
    fn read_checkpoint(
        &self,
        _tensor_index: usize,
        _elements: &Range<u64>,
        _buffer: &mut AlignedBuffer,
    ) -> io::Result<Option<FloatDtype>> {
        Ok(None)
    }

    /// Returns the rank of the layout's tensor at `tensor_index`, if it is a product of factors.
    fn get_rank(&self, _tensor_index: usize) -> Option<usize> {
        None
    }

    /// Returns the factors of a tensor that has a rank.
    fn load_factors(&self, tensor_index: usize) -> io::Result<Arc<Factors>> {
        Err(io::Error::other(format!("tensor {tensor_index} has no factors")))
    }
}

impl PayloadSource for CheckpointReader {
    fn get_layout(&self) -> &Layout {
        self.get_layout()
    }
}

/// Divides the tensors of one payload into frames.
struct Planner {
    header: Header,
    level: Level,
    base: Option<Arc<Base>>,
    reference: Option<Arc<Reference>>,
    /// By how many bytes the header of a merged model is longer than its base's.
    metadata_size: u64,
}

impl Planner {
    fn new(layout: Arc<Layout>, options: &EncodeOptions) -> Self {
        let (base, trim_density) = (options.base.clone(), options.trim_density);
        // Without the base, the best guess is that it has the delta's layout.
        let model = base.as_ref().map_or(&layout, |base| base.get_layout());
        let metadata_size = compute_model_size(model).map_or(0, |size| size - model.get_size());
        let base_hash = base.as_ref().map(|base| base.get_hash());
        let reference = options.reference.clone().filter(|_| base.is_some());
        let is_version_3 = options.is_fleet_finalized || reference.is_some();
        let header = Header {
            layout,
            base_hash,
            trim_density,
            reference: reference.as_ref().map(|reference| reference.get_payload()),
            version: if is_version_3 { Version::V3 } else { Version::V2 },
        };
        Self { header, level: options.simd_level, base, reference, metadata_size }
    }

    fn create_context(&self, tensor_index: usize) -> FrameContext<'_> {
        let tensor = self.get_tensor(tensor_index);
        let reference = self.reference.as_ref().and_then(|reference| reference.find_tensor(tensor));
        FrameContext { level: self.level, version: self.header.version, container_id: 0, reference }
    }

    fn get_tensor(&self, tensor_index: usize) -> &Tensor {
        &self.header.layout.get_tensors()[tensor_index]
    }

    /// Returns frames that end where the merge's tiles do, which divide the model's file.
    fn create_grid(&self, tensor_index: usize) -> FrameGrid {
        let tensor = self.get_tensor(tensor_index);
        let base = self.base.as_ref().and_then(|base| base.get_layout().find_tensor(&tensor.name));
        let Tensor { range, dtype, .. } = base.unwrap_or(tensor);
        let position = (range.start + self.metadata_size) / dtype.get_size() as u64;
        let element_count = tensor.count_elements();
        let phase = if element_count > FRAME_LENGTH { position % FRAME_LENGTH } else { 0 };
        FrameGrid { element_count, phase }
    }

    fn create_frame(&self, tensor_index: usize, elements: Range<u64>) -> Frame<'_> {
        let tensor = self.get_tensor(tensor_index);
        let base = self.base.as_ref().and_then(|base| base.find_tensor(tensor));
        Frame { tensor_index, dtype: tensor.dtype, elements, base }
    }
}

/// Consecutive frames of one tensor.
struct Batch {
    section: (usize, Content),
    bytes: Vec<u8>,
    frame_sizes: Vec<u32>,
    dependency: Dependency,
}

impl Batch {
    fn new(tensor_index: usize, content: Content) -> Self {
        let (bytes, frame_sizes) = (Vec::new(), Vec::new());
        Self { section: (tensor_index, content), bytes, frame_sizes, dependency: Dependency::None }
    }

    fn for_elements(tensor_index: usize, grid: FrameGrid) -> Self {
        Self::new(tensor_index, Content::Elements { phase: grid.phase as u16 })
    }

    fn add_frame(
        &mut self,
        (encoder, context): (&mut FrameEncoder, FrameContext<'_>),
        frame: &Frame<'_>,
        bytes: &[u8],
    ) -> io::Result<()> {
        let start = self.bytes.len();
        let dependency = encoder.encode_frame(context, frame, bytes, &mut self.bytes)?;
        self.dependency = self.dependency.max(dependency);
        self.frame_sizes.push((self.bytes.len() - start) as u32);
        Ok(())
    }

    fn write_to(&self, writer: &mut ContainerWriter<impl Write>) -> io::Result<()> {
        writer.write_frames(self.section, &self.frame_sizes, &self.bytes, self.dependency)
    }
}

/// The work that gives one batch.
enum Job {
    Elements { tensor_index: usize, frame_indexes: Range<usize> },
    Factors { tensor_index: usize, rank: usize },
}

impl Job {
    /// Returns the canonical offset after the job's elements.
    fn find_end(&self, planner: &Planner) -> u64 {
        match *self {
            Self::Factors { tensor_index, .. } => planner.get_tensor(tensor_index).range.end,
            Self::Elements { tensor_index, ref frame_indexes } => {
                let Tensor { range, dtype, .. } = planner.get_tensor(tensor_index);
                let elements =
                    planner.create_grid(tensor_index).get_elements(frame_indexes.end - 1);
                range.start + elements.end * dtype.get_size() as u64
            }
        }
    }
}

fn list_jobs(source: &dyn PayloadSource, planner: &Planner) -> Vec<Job> {
    let batch_length =
        (source.get_size() / size_of::<f32>() as u64 / FRAME_LENGTH / MIN_BATCH_COUNT)
            .clamp(BATCH_FRAME_COUNTS[0], BATCH_FRAME_COUNTS[1]) as usize;
    let mut jobs = Vec::new();
    for (tensor_index, tensor) in source.get_layout().get_tensors().iter().enumerate() {
        let rank = source.get_rank(tensor_index);
        if let Some(rank) = rank.filter(|&rank| count_factor_elements(tensor, rank).is_some()) {
            jobs.push(Job::Factors { tensor_index, rank });
            continue;
        }
        let frame_count = planner.create_grid(tensor_index).count_frames();
        jobs.extend((0..frame_count).step_by(batch_length).map(|start| Job::Elements {
            tensor_index,
            frame_indexes: start..frame_count.min(start + batch_length),
        }));
    }
    jobs
}

fn run_job(
    job: &Job,
    source: &dyn PayloadSource,
    planner: &Planner,
    encoder: &mut FrameEncoder,
    buffer: &mut AlignedBuffer,
) -> io::Result<Batch> {
    match *job {
        Job::Elements { tensor_index, ref frame_indexes } => {
            let (tensor, grid) =
                (planner.get_tensor(tensor_index), planner.create_grid(tensor_index));
            let mut batch = Batch::for_elements(tensor_index, grid);
            let context = planner.create_context(tensor_index);
            for frame_index in frame_indexes.clone() {
                let frame = planner.create_frame(tensor_index, grid.get_elements(frame_index));
                let offset = frame.elements.start * tensor.dtype.get_size() as u64;
                let bytes = buffer.ensure_length(frame.get_size());
                let read_checkpoint =
                    |buffer: &mut _| source.read_checkpoint(tensor_index, &frame.elements, buffer);
                if !encoder.subtract_checkpoint(&frame, read_checkpoint, bytes)? {
                    source.read_unverified(tensor.range.start + offset, bytes)?;
                }
                batch.add_frame((encoder, context), &frame, bytes)?;
            }
            Ok(batch)
        }
        Job::Factors { tensor_index, rank } => {
            let factors = source.load_factors(tensor_index)?;
            let content = Content::Factors { rank: rank as u32, scale: factors.get_scale() };
            let mut batch = Batch::new(tensor_index, content);
            let context = planner.create_context(tensor_index);
            let (values, length) = (factors.list_elements(), FRAME_LENGTH as usize);
            for (start, values) in (0..).step_by(length).zip(values.chunks(length)) {
                let elements = start..start + values.len() as u64;
                let frame = Frame { tensor_index, dtype: Dtype::F32, elements, base: None };
                batch.add_frame((encoder, context), &frame, bytemuck::cast_slice(values))?;
            }
            Ok(batch)
        }
    }
}

/// Writes the encoding of `source`, which is refused unless it has any `claimed_hash`. The bytes do
/// not depend on the thread count, and memory holds a few batches of frames for each thread.
pub fn encode_payload(
    source: &dyn PayloadSource,
    claimed_hash: impl Into<Option<Hash>>,
    options: &EncodeOptions,
    output: impl Write,
) -> io::Result<()> {
    encode_with_progress(source, || Ok(claimed_hash.into()), options, output, drop)
}

/// Like [`encode_payload`]. Before each write, `report_position` gets the canonical offset that the
/// write reaches. `confirm_payload` is called after the last frame, and returns the hash to claim; if
/// it fails, the output has no trailer, and no node accepts it.
pub fn encode_with_progress(
    source: &dyn PayloadSource,
    confirm_payload: impl FnOnce() -> io::Result<Option<Hash>>,
    options: &EncodeOptions,
    output: impl Write,
    report_position: impl Fn(u64),
) -> io::Result<()> {
    let planner = Planner::new(Arc::new(source.get_layout().clone()), options);
    let mut writer = ContainerWriter::new(&planner.header, output)?;
    let jobs = list_jobs(source, &planner);
    let encode_batch = |(encoder, buffer): &mut (Option<FrameEncoder>, AlignedBuffer),
                        index: usize| {
        let encoder =
            encoder.get_or_insert_with(|| FrameEncoder::new(options.simd_level, options.codec));
        run_job(&jobs[index], source, &planner, encoder, buffer)
    };
    let mut written_jobs = jobs.iter();
    map_in_order(options.thread_count, jobs.len(), encode_batch, |batch| {
        written_jobs.next().into_iter().for_each(|job| report_position(job.find_end(&planner)));
        batch.write_to(&mut writer)
    })?;
    writer.get_output().flush()?;
    writer.finish(confirm_payload()?)?.flush()
}
