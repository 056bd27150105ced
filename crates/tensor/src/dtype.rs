use std::fmt;

use fearless_simd::{Level, dispatch};
use half::{bf16, f16, slice::HalfFloatSliceExt};
use mergemesh_types::Weight;

/// The exclusive bound on `|weight * element|` in a delta: 2^60.
pub const TERM_LIMIT: f64 = (1u64 << 60) as f64;

/// An element type. `Ord` is the canonical data order: descending size, which aligns every tensor,
/// with ties broken as the `safetensors` library does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Dtype {
    U64,
    I64,
    F32,
    U32,
    I32,
    BF16,
    F16,
    U16,
    I16,
    I8,
    U8,
    Bool,
}

impl Dtype {
    pub const ALL: [Self; 12] = {
        use Dtype::*;
        [U64, I64, F32, U32, I32, BF16, F16, U16, I16, I8, U8, Bool]
    };

    pub fn from_name(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|dtype| dtype.get_name() == name)
    }

    /// Returns the name that a safetensors header uses.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::U64 => "U64",
            Self::I64 => "I64",
            Self::F32 => "F32",
            Self::U32 => "U32",
            Self::I32 => "I32",
            Self::BF16 => "BF16",
            Self::F16 => "F16",
            Self::U16 => "U16",
            Self::I16 => "I16",
            Self::I8 => "I8",
            Self::U8 => "U8",
            Self::Bool => "BOOL",
        }
    }

    /// Returns the size of one element in bytes.
    #[inline]
    pub fn get_size(self) -> usize {
        match self {
            Self::U64 | Self::I64 => 8,
            Self::F32 | Self::U32 | Self::I32 => 4,
            Self::BF16 | Self::F16 | Self::U16 | Self::I16 => 2,
            Self::I8 | Self::U8 | Self::Bool => 1,
        }
    }

    pub fn to_float(self) -> Option<FloatDtype> {
        match self {
            Self::F32 => Some(FloatDtype::F32),
            Self::BF16 => Some(FloatDtype::BF16),
            Self::F16 => Some(FloatDtype::F16),
            _ => None,
        }
    }

    /// Returns whether any of the whole elements in `bytes` is neither 0 nor -0.
    pub(crate) fn has_nonzero_element(self, bytes: &[u8]) -> bool {
        match self.to_float() {
            // A search reads its whole block, and the first block usually decides.
            Some(dtype) => {
                bytes.chunks(4096).any(|block| dtype.find_element_above(block, 0).is_some())
            }
            None => bytes.iter().any(|byte| *byte != 0),
        }
    }
}

impl fmt::Display for Dtype {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}

/// An element type that takes part in merges. Every value converts to f32 exactly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FloatDtype {
    F32,
    BF16,
    F16,
}

impl From<FloatDtype> for Dtype {
    #[inline]
    fn from(dtype: FloatDtype) -> Self {
        match dtype {
            FloatDtype::F32 => Self::F32,
            FloatDtype::BF16 => Self::BF16,
            FloatDtype::F16 => Self::F16,
        }
    }
}

impl FloatDtype {
    /// Returns the size of one element in bytes.
    #[inline]
    pub fn get_size(self) -> usize {
        Dtype::from(self).get_size()
    }

    /// Returns the largest finite value.
    #[inline]
    pub fn get_max(self) -> f32 {
        match self {
            Self::F32 => f32::MAX,
            Self::BF16 => bf16::MAX.to_f32_const(),
            Self::F16 => f16::MAX.to_f32_const(),
        }
    }

    /// Decodes the little-endian element at the start of `bytes`.
    #[inline]
    pub fn decode_element(self, bytes: &[u8]) -> f32 {
        match self {
            Self::F32 => f32::from_le_bytes(bytes.as_chunks().0[0]),
            Self::BF16 => bf16::from_le_bytes(bytes.as_chunks().0[0]).to_f32_const(),
            Self::F16 => f16::from_le_bytes(bytes.as_chunks().0[0]).to_f32_const(),
        }
    }

    /// Appends the little-endian elements in `bytes` to `values`.
    pub fn decode_elements(self, bytes: &[u8], values: &mut Vec<f32>) {
        let pairs = bytes.as_chunks::<2>().0;
        match self {
            Self::F32 => values.extend(bytes.as_chunks().0.iter().map(|&e| f32::from_le_bytes(e))),
            Self::BF16 => values.extend(
                pairs.iter().map(|&pair| f32::from_bits(u32::from(u16::from_le_bytes(pair)) << 16)),
            ),
            Self::F16 => {
                // `bytes` may be unaligned, and the hardware conversion needs a slice of f16.
                let mut aligned = [f16::ZERO; 256];
                for block in pairs.chunks(aligned.len()) {
                    for (element, &pair) in aligned.iter_mut().zip(block) {
                        *element = f16::from_le_bytes(pair);
                    }
                    let start = values.len();
                    values.resize(start + block.len(), 0.0);
                    aligned[..block.len()].convert_to_f32_slice(&mut values[start..]);
                }
            }
        }
    }

    /// Rounds `value` to nearest, ties to even, and writes it to `bytes`, which holds one element.
    #[inline]
    pub fn encode_element(self, value: f32, bytes: &mut [u8]) {
        match self {
            Self::F32 => bytes.copy_from_slice(&value.to_le_bytes()),
            Self::BF16 => bytes.copy_from_slice(&bf16::from_f32(value).to_le_bytes()),
            Self::F16 => bytes.copy_from_slice(&f16::from_f32(value).to_le_bytes()),
        }
    }

    /// Returns the bits of the largest magnitude that a delta of `weight` may hold. Magnitudes
    /// order like their bits, with infinity and NaN above every finite value.
    pub(crate) fn find_max_accepted_bits(self, weight: Weight) -> u32 {
        let (mut accepted, mut refused) = (0u32, u32::MAX >> (33 - 8 * self.get_size()));
        while refused - accepted > 1 {
            let middle = accepted.midpoint(refused);
            let value = self.decode_element(&middle.to_le_bytes());
            if f64::from(value) * f64::from(weight.to_f32()) < TERM_LIMIT {
                accepted = middle;
            } else {
                refused = middle;
            }
        }
        accepted
    }

    /// Returns the sum of the squares of the finite elements in `bytes`, to about 6 digits.
    pub fn sum_squares(self, bytes: &[u8]) -> f64 {
        const LANE_COUNT: usize = 32;
        // Short f32 sums in separate lanes vectorize, and lose little precision.
        #[inline(always)]
        fn sum_blocks<const N: usize>(bytes: &[u8], decode: impl Fn([u8; N]) -> f32) -> f64 {
            let sum_exactly = |elements: &[[u8; N]]| {
                let values = elements.iter().map(|&element| f64::from(decode(element)));
                values.filter(|value| value.is_finite()).map(|value| value * value).sum::<f64>()
            };
            let mut total = 0.0;
            for block in bytes.as_chunks::<N>().0.chunks(64 * LANE_COUNT) {
                let ((rows, remainder), mut lanes) =
                    (block.as_chunks::<LANE_COUNT>(), [0f32; LANE_COUNT]);
                for row in rows {
                    for (lane, &element) in lanes.iter_mut().zip(row) {
                        let value = decode(element);
                        *lane += value * value;
                    }
                }
                let sum: f64 = lanes.into_iter().map(f64::from).sum();
                total +=
                    if sum.is_finite() { sum + sum_exactly(remainder) } else { sum_exactly(block) };
            }
            total
        }
        dispatch!(Level::new(), _ => match self {
            Self::F32 => sum_blocks(bytes, f32::from_le_bytes),
            Self::BF16 => sum_blocks(bytes, |pair| f32::from_bits(u32::from(u16::from_le_bytes(pair)) << 16)),
            Self::F16 => sum_blocks(bytes, |pair| f16::from_le_bytes(pair).to_f32_const()),
        })
    }

    /// Returns the index of the first element of `bytes` whose magnitude bits exceed `max_bits`.
    pub fn find_element_above(self, bytes: &[u8], max_bits: u32) -> Option<usize> {
        // The difference is negative for a refused element. The branch-free fold vectorizes.
        #[inline(always)]
        fn find_negative<const N: usize, T: Copy + Default + Ord + std::ops::BitOr<Output = T>>(
            bytes: &[u8],
            subtract: impl Fn([u8; N]) -> T,
        ) -> Option<usize> {
            let zero = T::default();
            let mut differences = bytes.as_chunks().0.iter().map(|&element| subtract(element));
            if differences.clone().fold(zero, T::bitor) >= zero {
                return None;
            }
            differences.position(|difference| difference < zero)
        }
        dispatch!(Level::new(), _ => match self {
            Self::F32 => find_negative(bytes, |element| {
                (max_bits as i32).wrapping_sub(i32::from_le_bytes(element) & i32::MAX)
            }),
            Self::BF16 | Self::F16 => find_negative(bytes, |element| {
                (max_bits as i16).wrapping_sub(i16::from_le_bytes(element) & i16::MAX)
            }),
        })
    }
}
