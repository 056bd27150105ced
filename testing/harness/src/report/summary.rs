//! Percentiles.

use std::fmt;

use mergemesh_statistics::get_percentile;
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
        let [p50, p99, max] =
            [50, 99, 100].map(|percent| get_percentile(&values, percent).unwrap_or(0.0));
        Self { count: values.len(), p50, p99, max }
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
