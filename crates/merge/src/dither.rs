//! The stochastic rounding of 16-bit outputs.

use mergemesh_tensor::FloatDtype;
use mergemesh_types::Hash;

use crate::{Recipe, Rounding, mask::Prf};

/// A pattern that is the same for every set of a recipe.
pub(crate) struct Dither {
    recipe_hash: Hash,
}

impl Dither {
    /// Returns `None` if `recipe` rounds to nearest.
    pub fn new(recipe: &Recipe, recipe_hash: Hash) -> Option<Self> {
        (recipe.get_rounding() == Rounding::Stochastic).then_some(Self { recipe_hash })
    }

    /// The top 16 bits of the function's result are an element's dither.
    pub fn derive_block(&self, key_name: &str, block_index: u64) -> Prf {
        Prf::new(Hash::hash_parts(&[
            b"mergemesh dither v2\0",
            &self.recipe_hash.0,
            &block_index.to_le_bytes(),
            key_name.as_bytes(),
        ]))
    }
}

/// Returns the bits of `value`, which is within the finite range of the 16-bit `dtype`, rounded as
/// the spec words it. The engine's kernels compute the same in integers.
pub(crate) fn round_stochastically(dtype: FloatDtype, value: f32, dither: u16) -> u16 {
    let decode_bits = |bits: u16| f64::from(dtype.decode_element(&bits.to_le_bytes()));
    let (magnitude, mut nearest) = (f64::from(value.abs()), [0; 2]);
    dtype.encode_element(value.abs(), &mut nearest);
    let nearest = u16::from_le_bytes(nearest);
    let lower = nearest - u16::from(decode_bits(nearest) > magnitude);
    let fraction = (magnitude - decode_bits(lower)) / (decode_bits(lower + 1) - decode_bits(lower));
    let is_rounded_up = fraction >= 1.0 - f64::from(dither) / 65536.0;
    (lower + u16::from(is_rounded_up)) | u16::from(value.is_sign_negative()) << 15
}
