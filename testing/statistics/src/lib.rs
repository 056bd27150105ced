//! Nearest-rank percentiles. Each is one of the samples, so it needs no arithmetic on their type.

/// Returns the first of `sorted_samples` that is at least as large as `percent` % of them, or `None`
/// if there is no sample. With fewer than 100 samples, the 99th percentile is the maximum.
pub fn get_percentile<T: Copy>(sorted_samples: &[T], percent: usize) -> Option<T> {
    let rank = (sorted_samples.len() * percent).div_ceil(100);
    sorted_samples.get(rank.saturating_sub(1)).copied()
}

/// Returns the lower of the two middle samples if the count is even.
pub fn get_median<T: Copy>(sorted_samples: &[T]) -> Option<T> {
    get_percentile(sorted_samples, 50)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selects_the_nearest_rank() {
        let samples: Vec<_> = (1..=200).collect();
        let percentiles = [0, 50, 99, 100].map(|percent| get_percentile(&samples, percent));
        assert_eq!(percentiles, [1, 100, 198, 200].map(Some));
        assert_eq!(get_percentile(&samples[..99], 99), Some(99));
        let medians = [0, 1, 2, 3].map(|count| get_median(&samples[..count]));
        assert_eq!(medians, [None, Some(1), Some(1), Some(2)]);
    }
}
