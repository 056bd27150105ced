//! Percentiles.

use std::fmt;

use serde::Serialize;

/// Nearest-rank percentiles. With fewer than 100 samples, `p99` is the maximum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Summary {
    pub count: usize,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl FromIterator<f64> for Summary {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let mut values: Vec<f64> = values.into_iter().collect();
        values.sort_by(f64::total_cmp);
        let count = values.len();
        let get_percentile = |percent: usize| match count {
            0 => 0.0,
            _ => values[(count * percent).div_ceil(100) - 1],
        };
        Self { count, p50: get_percentile(50), p99: get_percentile(99), max: get_percentile(100) }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { count, p50, p99, max } = self;
        match count {
            0 => write!(formatter, "count 0"),
            _ => write!(formatter, "count {count} p50 {p50:.3} p99 {p99:.3} max {max:.3}"),
        }
    }
}

pub fn compute_median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let summary: Summary = values.collect();
    (summary.count > 0).then_some(summary.p50)
}
