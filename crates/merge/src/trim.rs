//! The trim of `ties`: finds the last element kept, in bounded memory.

use std::io;

use crate::Density;

/// Longer tensors are read three times instead of being held in memory (16 MiB as f32).
pub(crate) const MAX_BUFFERED_LENGTH: u64 = 1 << 22;

/// Keeps magnitudes above `magnitude`, and those equal to it up to `last_index`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Trim {
    magnitude: u32,
    last_index: u64,
}

pub(crate) fn count_kept(density: Density, element_count: u64) -> u64 {
    (u64::from(density.get_percent()) * element_count / 100).max(1)
}

/// Returns bits that order like `|value|`.
#[inline(always)]
pub(crate) fn get_magnitude(value: f32) -> u32 {
    value.abs().to_bits()
}

impl Trim {
    /// Selects among the non-empty `values`. `magnitudes` is scratch space.
    pub fn select(values: &[f32], kept_count: u64, magnitudes: &mut Vec<u32>) -> Self {
        magnitudes.clear();
        magnitudes.extend(values.iter().map(|&value| get_magnitude(value)));
        let (dropped, &mut magnitude, larger) =
            magnitudes.select_nth_unstable(values.len() - kept_count as usize);
        if !dropped.contains(&magnitude) {
            return Self { magnitude, last_index: u64::MAX };
        }
        let equal_count = 1 + larger.iter().filter(|&&other| other == magnitude).count();
        let mut search = LastIndexSearch::new(magnitude, equal_count as u64);
        search.scan_values(values);
        search.trim
    }

    /// Selects by radix. Each call of `scan` passes all values to its argument, in index order.
    pub fn select_streaming(
        kept_count: u64,
        mut scan: impl FnMut(&mut dyn FnMut(&[f32])) -> io::Result<()>,
    ) -> io::Result<Self> {
        let (mut prefix, mut remaining_count) = (0, kept_count);
        for shift in [16, 0] {
            let mut histogram = vec![0u64; 1 << 16];
            scan(&mut |values| {
                for digits in values.iter().map(|&value| get_magnitude(value) >> shift) {
                    if digits >> 16 == prefix {
                        histogram[usize::from(digits as u16)] += 1;
                    }
                }
            })?;
            let mut digit = histogram.len() - 1;
            while digit > 0 && histogram[digit] < remaining_count {
                remaining_count -= histogram[digit];
                digit -= 1;
            }
            prefix = prefix << 16 | digit as u32;
        }
        let mut search = LastIndexSearch::new(prefix, remaining_count);
        scan(&mut |values| search.scan_values(values))?;
        Ok(search.trim)
    }

    /// Zeroes the dropped `values`, the first of which has `first_index` in its tensor.
    pub fn drop_values(self, first_index: u64, values: &mut [f32]) {
        let inclusive_count = self.last_index.saturating_add(1).saturating_sub(first_index);
        let (inclusive, exclusive) =
            values.split_at_mut(inclusive_count.min(values.len() as u64) as usize);
        for (values, minimum) in [(inclusive, self.magnitude), (exclusive, self.magnitude + 1)] {
            for value in values {
                *value = if get_magnitude(*value) >= minimum { *value } else { 0.0 };
            }
        }
    }
}

/// Finds the index of the last kept element among those equal to the threshold.
struct LastIndexSearch {
    trim: Trim,
    remaining_count: u64,
    next_index: u64,
}

impl LastIndexSearch {
    fn new(magnitude: u32, equal_count: u64) -> Self {
        Self {
            trim: Trim { magnitude, last_index: 0 },
            remaining_count: equal_count,
            next_index: 0,
        }
    }

    fn scan_values(&mut self, values: &[f32]) {
        for (index, &value) in (self.next_index..).zip(values) {
            if self.remaining_count == 0 {
                break;
            }
            if get_magnitude(value) == self.trim.magnitude {
                self.trim.last_index = index;
                self.remaining_count -= 1;
            }
        }
        self.next_index += values.len() as u64;
    }
}
