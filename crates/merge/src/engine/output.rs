//! The last output of a tile, by which a merge finalizes only the quads whose sums have changed.
//!
//! An output is only a cache. It stays beside the sums that it was computed from, and only while
//! the memory budget has room to spare.

use super::{
    Engine,
    options::Reservation,
    tile::{Span, Tile},
};
use crate::{AlignedBuffer, plan::SetPlan};

/// With more of the budget in use, the memory is left to sums, which save more. The second share is
/// for an existing output, which thus outlasts the alternate sums of most bursts.
const MAX_USED_BUDGET_SHARES: [f64; 2] = [0.75, 0.9];

pub(super) struct TileOutput {
    /// The tile's bytes of the model. Only the quads that are not stale are defined.
    bytes: AlignedBuffer,
    /// A bitmap of the quads whose sums have changed since `bytes` were computed.
    stale_quads: Vec<u16>,
    /// The bits of the finalizer's scale, which is all else that an element depends on.
    scale_bits: u64,
    _reservation: Reservation,
}

impl TileOutput {
    /// Returns the bytes of `span`, and the bitmap of its stale quads.
    pub fn get_span_parts(&mut self, span: &Span) -> (&mut [u8], &mut [u16]) {
        let range = span.get_byte_range();
        (&mut self.bytes.ensure_length(range.end)[range], &mut self.stale_quads[span.words.clone()])
    }
}

/// The output of a tile whose sums are being updated, and what finalizes it.
pub(super) struct OutputUpdate<'a> {
    pub output: &'a mut TileOutput,
    pub plan: &'a SetPlan,
    /// The tile's bytes of the base.
    pub base: &'a [u8],
}

impl Engine {
    /// Returns the output of `tile`, which has `size` bytes, for a merge of `plan`.
    pub(super) fn prepare_output(
        &self,
        previous: Option<TileOutput>,
        tile: &Tile<'_>,
        size: usize,
        plan: &SetPlan,
    ) -> Option<TileOutput> {
        let (budget, scale_bits) = (&self.memory_budget, plan.finalizer.scale.to_bits());
        let used_size = budget.get_used_size() + if previous.is_some() { 0 } else { size };
        let max_share = MAX_USED_BUDGET_SHARES[usize::from(previous.is_some())];
        // Masks are drawn from the set digest.
        if plan.masks.is_some() || used_size as f64 > max_share * budget.get_limit() as f64 {
            return None;
        }
        let Some(mut output) = previous else {
            let _reservation = budget.reserve_memory(size)?;
            let (mut bytes, stale_quads) =
                (AlignedBuffer::default(), vec![u16::MAX; tile.word_count]);
            bytes.ensure_length::<u8>(size);
            return Some(TileOutput { bytes, stale_quads, scale_bits, _reservation });
        };
        if std::mem::replace(&mut output.scale_bits, scale_bits) != scale_bits {
            output.stale_quads.fill(u16::MAX);
        }
        Some(output)
    }
}
