//! Decodes any range of an encoded payload. Each frame is checked against its own checksum, so a
//! read gives what [`Decoder::verify_payload`] once accepted, or an error.

mod canonical;
mod early;
mod factors;
mod reader;
mod verification;

use std::{
    cell::RefCell,
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use fearless_simd::Level;
use mergemesh_merge::AlignedBuffer;
use mergemesh_tensor::{ChunkSource, IngestError, Layout, PayloadError};

use self::factors::{FactorParts, FactorTensor};
pub use self::{
    canonical::CanonicalSource,
    early::EarlyVerification,
    verification::{DeltaLimits, VerifiedPayload},
};
use crate::{
    Base, Container,
    base::read_verified,
    container::Content,
    error::add_context,
    frame::{Frame, FrameDecoder},
};

/// A thread's working memory, about 0.5 MB.
#[derive(Default)]
struct Scratch {
    decoder: FrameDecoder,
    encoded: AlignedBuffer,
}

/// The last frame of which a read needed only a part. The thread's next read usually needs the rest.
#[derive(Default)]
struct CachedFrame {
    /// The decoder's id, the tensor's index and the frame's index.
    key: Option<(u64, usize, usize)>,
    bytes: AlignedBuffer,
}

thread_local! {
    /// A stack, because reading a base that is itself encoded nests two reads.
    static SCRATCHES: RefCell<Vec<(Scratch, CachedFrame)>> = RefCell::default();
}

fn with_scratch<T>(run: impl FnOnce(&mut Scratch, &mut CachedFrame) -> T) -> T {
    let mut scratch = SCRATCHES.with_borrow_mut(Vec::pop).unwrap_or_default();
    let result = run(&mut scratch.0, &mut scratch.1);
    SCRATCHES.with_borrow_mut(|scratches| scratches.push(scratch));
    result
}

/// An opened encoded payload, which any number of threads can read.
pub struct Decoder {
    id: u64,
    level: Level,
    source: Arc<dyn ChunkSource>,
    container: Arc<Container>,
    base: Option<Arc<Base>>,
    factor_parts: Arc<FactorParts>,
}

impl Decoder {
    /// `container` was read from `source`. It fails unless `base` is the one that is needed, if any.
    pub fn new(
        source: Arc<dyn ChunkSource>,
        container: impl Into<Arc<Container>>,
        base: Option<Arc<Base>>,
    ) -> Result<Self, IngestError> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let container = container.into();
        let base = base.filter(|base| Some(base.get_hash()) == container.get_base_hash());
        if let (Some(hash), None) = (container.get_base_hash(), &base) {
            let cause = format!("it is a difference from another base, whose hash is {hash}");
            return Err(PayloadError::MalformedEncoding(cause).into());
        }
        let id = NEXT_ID.fetch_add(1, Ordering::Relaxed);
        Ok(Self {
            id,
            level: Level::new(),
            source,
            container,
            base,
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

    /// Fills `output` with the tensor's elements from index `start` on.
    fn decode_elements(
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
        Scratch { decoder, encoded }: &mut Scratch,
        output: &mut [u8],
    ) -> io::Result<()> {
        let encoded = encoded.ensure_length((range.end - range.start) as usize);
        self.source.read_unverified(range.start, encoded)?;
        if decoder.decode_frame(self.level, frame, encoded, output).is_ok() {
            return Ok(());
        }
        read_verified(&*self.source, range.start, encoded)?;
        let frame =
            Frame { base: frame.base.map(|base| base.with_verified_reads()), ..frame.clone() };
        decoder.decode_frame(self.level, &frame, encoded, output).map_err(|error| {
            let name = &self.get_layout().get_tensors()[frame.tensor_index].name;
            add_context(error, &format!("the frame of tensor {name:?} at offset {}", range.start))
        })
    }
}
