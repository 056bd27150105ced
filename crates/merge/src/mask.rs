//! The masks of randomized drop. `journal/merge-arithmetic.md` records how the PRF was chosen.

use fearless_simd::prelude::*;
use mergemesh_types::Hash;

use crate::{Density, MaskMode, Recipe};

/// The count of elements that share a key.
pub(crate) const BLOCK_LENGTH: u64 = 1 << 16;

/// `auto` redraws a set of at most this many contributions for each of the `J` offsets.
pub(crate) const REDRAWN_SET_SIZE_PER_ROTATION: usize = 16;

const MULTIPLIERS: [u32; 4] = [0x9e37_79b1, 0x85eb_ca6b, 0xc2b2_ae35, 0x27d4_eb2f];
const TOP_BIT: u32 = 1 << 31;
/// The rounds of this many vectors alternate, which hides the latency of each multiplication.
const INTERLEAVED_COUNT: usize = 4;
pub(crate) const POSITION_ALIGNMENT: usize = INTERLEAVED_COUNT * 16;

/// A counter-based pseudorandom function that needs only 32-bit lane operations.
#[derive(Clone, Copy)]
pub(crate) struct Prf([u32; 4]);

#[expect(clippy::needless_range_loop, reason = "see `engine::vector`")]
impl Prf {
    pub fn new(key: Hash) -> Self {
        Self(std::array::from_fn(|index| u32::from_le_bytes(key.0.as_chunks().0[index])))
    }

    #[inline(always)]
    pub fn evaluate(self, counter: u32) -> u32 {
        self.0.into_iter().zip(MULTIPLIERS).fold(counter, |state, (key, multiplier)| {
            (state ^ (state >> 16)).wrapping_add(key).wrapping_mul(multiplier)
        })
    }

    /// Fills `positions`, whose length is a multiple of [`POSITION_ALIGNMENT`], with the results for
    /// `first_counter` and the following counters of its block. Each is less 2^31, because AVX2 has
    /// only signed comparisons.
    #[inline(always)]
    pub fn generate_positions<S: Simd>(self, simd: S, first_counter: u32, positions: &mut [i32]) {
        // A counter has 16 bits, so the first round is linear in it.
        let counters = S::u32s::from_fn(simd, |lane| first_counter + lane as u32);
        let mut first_round = (counters + self.0[0]) * MULTIPLIERS[0];
        for positions in positions.chunks_exact_mut(INTERLEAVED_COUNT * S::u32s::LEN) {
            let mut states = [first_round; INTERLEAVED_COUNT];
            for state in &mut states {
                *state = first_round;
                first_round += MULTIPLIERS[0].wrapping_mul(S::u32s::LEN as u32);
            }
            self.finish_rounds::<S>(states, positions);
        }
    }

    /// Like [`Self::generate_positions`], for the counters that `positions` holds.
    #[inline(always)]
    pub fn convert_counters<S: Simd>(self, simd: S, positions: &mut [i32]) {
        for positions in positions.chunks_exact_mut(INTERLEAVED_COUNT * S::u32s::LEN) {
            let mut states = [S::u32s::splat(simd, 0); INTERLEAVED_COUNT];
            for index in 0..INTERLEAVED_COUNT {
                let counters = &positions[index * S::u32s::LEN..][..S::u32s::LEN];
                let counters: S::u32s = S::i32s::from_slice(simd, counters).bitcast();
                states[index] = (counters + self.0[0]) * MULTIPLIERS[0];
            }
            self.finish_rounds::<S>(states, positions);
        }
    }

    /// `states` are the results of the first round.
    #[inline(always)]
    fn finish_rounds<S: Simd>(
        self,
        mut states: [S::u32s; INTERLEAVED_COUNT],
        positions: &mut [i32],
    ) {
        let Self(mut keys) = self;
        // The multiplier is odd, so this flips the result's top bit.
        keys[3] ^= TOP_BIT;
        for round in 1..keys.len() {
            for index in 0..INTERLEAVED_COUNT {
                let state = states[index];
                states[index] = ((state ^ (state >> 16)) + keys[round]) * MULTIPLIERS[round];
            }
        }
        for index in 0..INTERLEAVED_COUNT {
            let vector = &mut positions[index * S::u32s::LEN..][..S::u32s::LEN];
            states[index].bitcast::<S::i32s>().store_slice(vector);
        }
    }
}

/// The masks of one set. `redraw` is the case without offsets.
pub(crate) struct Masks {
    set_digest: Hash,
    threshold: u32,
    /// `J` if the resolved mode is `rotate`.
    rotation_count: Option<u32>,
}

/// The keys of one block of one tensor, which all contributions share.
#[derive(Clone, Copy)]
pub(crate) struct BlockMask {
    position_key: Hash,
    threshold: u32,
    rotation: Option<Rotation>,
}

#[derive(Clone, Copy)]
struct Rotation {
    prf: Prf,
    count: u32,
    step: u32,
}

impl Rotation {
    /// Returns the spec's `j` for a result of the PRF.
    #[inline(always)]
    fn scale_position(self, position: u32) -> u32 {
        (position >> 8).wrapping_mul(self.count) >> 24
    }
}

impl Masks {
    /// Returns `None` if `recipe` drops nothing at random.
    pub fn new(recipe: &Recipe, set_digest: Hash, contribution_count: usize) -> Option<Self> {
        if !recipe.get_strategy().has_random_drop() || recipe.get_density() == Density::FULL {
            return None;
        }
        let percent = u32::from(recipe.get_density().get_percent());
        let rotation_count = 100u32.div_ceil(percent.min(100 - percent));
        let is_rotating = match recipe.get_mask() {
            MaskMode::Auto => {
                contribution_count > REDRAWN_SET_SIZE_PER_ROTATION * rotation_count as usize
            }
            MaskMode::Redraw => false,
            MaskMode::Rotate => true,
        };
        Some(Self {
            set_digest,
            threshold: ((u64::from(percent) << 32) / 100) as u32,
            rotation_count: is_rotating.then_some(rotation_count),
        })
    }

    /// Returns masks whose positions are those of `rotate` in every set, if `recipe` can rotate.
    pub fn for_accumulators(recipe: &Recipe) -> Option<Self> {
        Self::new(recipe, Hash::default(), usize::MAX)
    }

    pub fn is_rotating(&self) -> bool {
        self.rotation_count.is_some()
    }

    /// Returns `J`, or 1 for `redraw`.
    pub fn get_rotation_count(&self) -> usize {
        self.rotation_count.unwrap_or(1) as usize
    }

    pub fn derive_block(&self, key_name: &str, block_index: u64) -> BlockMask {
        let derive_key = |domain: &[u8], digest: &[u8]| {
            Hash::hash_parts(&[domain, digest, &block_index.to_le_bytes(), key_name.as_bytes()])
        };
        let digest = &self.set_digest.0;
        let position_key = match self.rotation_count {
            None => derive_key(b"mergemesh redraw v1\0", digest),
            Some(_) => derive_key(b"mergemesh position v1\0", &[]),
        };
        let rotation = self.rotation_count.map(|count| Rotation {
            prf: Prf::new(derive_key(b"mergemesh offset v1\0", digest)),
            count,
            step: ((1u64 << 32) / u64::from(count)) as u32,
        });
        BlockMask { position_key, threshold: self.threshold, rotation }
    }
}

impl BlockMask {
    pub fn derive_position_prf(&self, contribution_id: &Hash) -> Prf {
        Prf::new(Hash::hash_bytes([self.position_key.0, contribution_id.0].as_flattened()))
    }

    /// Fills `rotations` like [`Prf::generate_positions`], with the spec's `j` or 0 for `redraw`.
    #[inline(always)]
    pub fn compute_rotations<S: Simd>(self, simd: S, first_counter: u32, rotations: &mut [u32]) {
        let Some(rotation) = self.rotation else { return rotations.fill(0) };
        rotation.prf.generate_positions(simd, first_counter, bytemuck::cast_slice_mut(rotations));
        for position in rotations {
            *position = rotation.scale_position(*position ^ TOP_BIT);
        }
    }

    pub fn compute_offset(&self, counter: u32) -> u32 {
        self.rotation.map_or(0, |it| it.scale_position(it.prf.evaluate(counter)) * it.step)
    }

    #[inline(always)]
    fn get_offset_step(&self) -> u32 {
        self.rotation.map_or(0, |rotation| rotation.step)
    }

    pub fn is_kept(&self, position: u32, offset: u32) -> bool {
        position.wrapping_sub(offset) < self.threshold
    }

    #[inline(always)]
    pub fn subtract_offsets(&self, rotations: &[u32], positions: &mut [i32]) {
        for (position, &rotation) in positions.iter_mut().zip(rotations) {
            *position =
                position.wrapping_sub_unsigned(rotation.wrapping_mul(self.get_offset_step()));
        }
    }

    /// Returns [`Self::is_kept`] at `rotation` for the vector at an index of `positions`, which are
    /// from [`Prf::generate_positions`].
    #[inline(always)]
    pub fn create_selector<S: Simd>(
        &self,
        simd: S,
        positions: &[i32],
        rotation: u32,
    ) -> impl FnMut(usize, S::f32s) -> S::mask32s {
        let (offset, threshold) = (rotation * self.get_offset_step(), self.threshold ^ TOP_BIT);
        #[inline(always)]
        move |index, _| {
            let positions = S::i32s::from_slice(simd, &positions[index..index + S::i32s::LEN]);
            (positions - offset as i32).simd_lt(threshold as i32)
        }
    }
}
