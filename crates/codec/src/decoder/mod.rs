//! Decodes any range of an encoded payload. Each frame is checked against its own checksum, so a
//! read gives what [`Decoder::verify_payload`] once accepted, or an error.

mod canonical;
mod early;
mod factors;
mod reader;
mod rebase;
mod right_factors;
mod verification;
mod window;

use std::{cell::RefCell, io, ops::Range, sync::Arc};

use fearless_simd::Level;
use mergemesh_merge::AlignedBuffer;
use mergemesh_tensor::{ChunkSource, IngestError, Layout, PayloadError};
use mergemesh_types::{BlobRef, Hash};
use parking_lot::Mutex;

use self::factors::{FactorParts, FactorTensor};
pub(crate) use self::window::ReadWindow;
pub use self::{
    canonical::CanonicalSource,
    early::EarlyVerification,
    verification::{DeltaLimits, VerifiedPayload},
};
use crate::{
    Base, Container, MAX_LINK_COUNT, Reference,
    base::create_cache_id,
    container::{Content, Section},
    error::add_context,
    frame::{Frame, FrameContext, FrameDecoder},
    parallel::CORE_COUNT,
    reference::ReferenceTensor,
};

/// A thread's working memory, about 1 MB.
#[derive(Default)]
struct Scratch {
    decoder: FrameDecoder,
    window: ReadWindow,
}

/// The last frame of which a read needed only a part. The thread's next read usually needs the rest.
#[derive(Default)]
struct CachedFrame {
    /// The decoder's id, the tensor's index and the frame's index.
    key: Option<(u64, usize, usize)>,
    bytes: AlignedBuffer,
}

/// A stack, because reading a base or a reference payload that is itself encoded nests reads.
#[derive(Default)]
struct ScratchStack(Vec<(Scratch, CachedFrame)>);

/// Those of threads that have ended, at most one for each core. Each parallel pass starts its own
/// threads, and mapping and unmapping their buffers would stall all the others.
static IDLE_SCRATCHES: Mutex<Vec<(Scratch, CachedFrame)>> = Mutex::new(Vec::new());

impl Drop for ScratchStack {
    fn drop(&mut self) {
        let mut idle_scratches = IDLE_SCRATCHES.lock();
        if idle_scratches.len() < *CORE_COUNT {
            idle_scratches.extend(self.0.pop());
        }
    }
}

thread_local! {
    static SCRATCHES: RefCell<ScratchStack> = RefCell::default();
}

fn with_scratch<T>(run: impl FnOnce(&mut Scratch, &mut CachedFrame) -> T) -> T {
    let scratch = SCRATCHES.with_borrow_mut(|stack| stack.0.pop());
    let mut scratch = scratch.or_else(|| IDLE_SCRATCHES.lock().pop()).unwrap_or_default();
    let result = run(&mut scratch.0, &mut scratch.1);
    SCRATCHES.with_borrow_mut(|stack| stack.0.push(scratch));
    result
}

/// An opened encoded payload, which any number of threads can read.
pub struct Decoder {
    id: u64,
    level: Level,
    source: Arc<dyn ChunkSource>,
    container: Arc<Container>,
    base: Option<Arc<Base>>,
    reference: Option<Arc<Reference>>,
    factor_parts: Arc<FactorParts>,
}

impl Decoder {
    /// `container` was read from `source`. It fails unless `base` is the one that is needed, if any.
    pub fn new(
        source: Arc<dyn ChunkSource>,
        container: impl Into<Arc<Container>>,
        base: Option<Arc<Base>>,
    ) -> Result<Self, IngestError> {
        Self::with_reference(source, container, base, None)
    }

    /// Like [`Self::new`], and fails unless `reference` is that of [`Container::get_reference`], if any.
    pub fn with_reference(
        source: Arc<dyn ChunkSource>,
        container: impl Into<Arc<Container>>,
        base: Option<Arc<Base>>,
        reference: Option<Arc<Reference>>,
    ) -> Result<Self, IngestError> {
        let container = container.into();
        let base = base.filter(|base| Some(base.get_hash()) == container.get_base_hash());
        if let (Some(hash), None) = (container.get_base_hash(), &base) {
            let cause = format!("it is a difference from another base, whose hash is {hash}");
            return Err(PayloadError::MalformedEncoding(cause).into());
        }
        let reference = reference.filter(|r| Some(r.get_payload()) == container.get_reference());
        if let (Some(BlobRef { hash, size }), None) = (container.get_reference(), &reference) {
            let cause = format!("it needs the reference payload {hash} of {size} bytes");
            return Err(PayloadError::MalformedEncoding(cause).into());
        }
        if reference.as_ref().is_some_and(|reference| reference.count_links() >= MAX_LINK_COUNT) {
            let cause = format!("its chain has more than {MAX_LINK_COUNT} links");
            return Err(PayloadError::MalformedEncoding(cause).into());
        }
        Ok(Self {
            id: create_cache_id(),
            level: Level::new(),
            source,
            container,
            base,
            reference,
            factor_parts: FactorParts::open_shared(),
        })
    }

    /// Decodes with the instructions of `level`. No level gives other bytes.
    pub fn with_simd_level(self, level: Level) -> Self {
        Self { level, ..self }
    }

    pub fn get_container(&self) -> &Arc<Container> {
        &self.container
    }

    fn get_layout(&self) -> &Layout {
        self.container.get_layout()
    }

    /// Returns the count of reference payloads that a read may pass through.
    pub fn count_links(&self) -> usize {
        self.reference.as_ref().map_or(0, |reference| reference.count_links() + 1)
    }

    pub(crate) fn create_context(&self, tensor_index: usize) -> FrameContext<'_> {
        let tensor = &self.get_layout().get_tensors()[tensor_index];
        let reference = self.reference.as_ref().and_then(|reference| reference.find_tensor(tensor));
        let (version, container_id) = (self.container.get_header().version, self.container.id);
        FrameContext { level: self.level, version, container_id, reference }
    }

    /// Returns the unverified bytes of the frame that has exactly `elements`, if there is one, and if
    /// the base with `base_hash` decodes it.
    pub(crate) fn read_frame<'a>(
        &self,
        (tensor_index, elements): (usize, &Range<u64>),
        base_hash: Hash,
        window: &'a mut ReadWindow,
    ) -> io::Result<Option<&'a [u8]>> {
        let Some(section) = self.container.get_section(tensor_index) else { return Ok(None) };
        let frame_index = section.grid.find_frame(elements.start);
        let is_match = matches!(section.content, Content::Elements { .. })
            && section.grid.get_elements(frame_index) == *elements
            && self.container.get_base_hash().is_none_or(|hash| hash == base_hash);
        if !is_match {
            return Ok(None);
        }
        window.read_range(self, section.get_frame_range(frame_index), section.get_end()).map(Some)
    }

    /// Fills `output` with the tensor's elements from index `start` on.
    pub(crate) fn decode_elements(
        &self,
        tensor_index: usize,
        start: u64,
        output: &mut [u8],
    ) -> io::Result<()> {
        let Some(section) = self.container.get_section(tensor_index) else { return Ok(()) };
        if let Content::Factors { rank, scale } = section.content {
            let rank = rank as usize;
            let factors = FactorTensor { decoder: self, tensor_index, section, rank, scale };
            return factors.expand_elements(start, output);
        }
        let tensor = &self.get_layout().get_tensors()[tensor_index];
        let base = self.base.as_ref().and_then(|base| base.find_tensor(tensor));
        let (mut output, mut frame_index) = (output, section.grid.find_frame(start));
        with_scratch(|scratch, cached| {
            while !output.is_empty() {
                let elements = section.grid.get_elements(frame_index);
                let offset =
                    start.saturating_sub(elements.start) as usize * tensor.dtype.get_size();
                let frame = Frame { tensor_index, dtype: tensor.dtype, elements, base };
                let size = output.len().min(frame.get_size() - offset);
                let piece = output.split_off_mut(..size).expect("the size is within the output");
                let (range, key) = (
                    section.get_frame_range(frame_index),
                    Some((self.id, tensor_index, frame_index)),
                );
                frame_index += 1;
                if size == frame.get_size() {
                    self.decode_frame(&frame, range, scratch, piece)?;
                    continue;
                }
                let bytes = cached.bytes.ensure_length(frame.get_size());
                if cached.key.take() != key {
                    self.decode_frame(&frame, range, scratch, bytes)?;
                }
                cached.key = key;
                piece.copy_from_slice(&bytes[offset..][..size]);
            }
            Ok(())
        })
    }

    /// Decodes the frame at `range` of the source. A failure is repeated with verified reads, which
    /// tell a malformed encoding from a file that is damaged, or was until a repair just now.
    fn decode_frame(
        &self,
        frame: &Frame<'_>,
        range: Range<u64>,
        Scratch { decoder, window }: &mut Scratch,
        output: &mut [u8],
    ) -> io::Result<()> {
        let mut context = self.create_context(frame.tensor_index);
        let section = frame.base.and_then(|_| self.container.get_section(frame.tensor_index));
        let encoded =
            window.read_range(self, range.clone(), section.map_or(0, Section::get_end))?;
        if decoder.decode_frame(context, frame, encoded, output).is_ok() {
            return Ok(());
        }
        let encoded = window.read_verified_range(self, range.clone())?;
        let frame =
            Frame { base: frame.base.map(|base| base.with_verified_reads()), ..frame.clone() };
        context.reference = context.reference.map(ReferenceTensor::with_verified_reads);
        decoder.decode_frame(context, &frame, encoded, output).map_err(|error| {
            let name = &self.get_layout().get_tensors()[frame.tensor_index].name;
            add_context(error, &format!("the frame of tensor {name:?} at offset {}", range.start))
        })
    }
}
