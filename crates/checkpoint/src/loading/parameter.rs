//! A parameter of a loaded model, described by where its elements are stored. No element is read.

use std::ops::Range;

/// Consecutive elements of a parameter that are consecutive in a stored tensor too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Run {
    /// The index of the first element in the parameter.
    pub start: u64,
    pub length: u64,
    /// The index of the stored tensor.
    pub tensor: usize,
    /// The index of the first element in the stored tensor.
    pub offset: u64,
}

#[derive(Clone, Debug)]
pub(crate) struct Parameter {
    pub name: String,
    pub shape: Vec<u64>,
    /// They are ordered, and cover the parameter.
    pub runs: Vec<Run>,
    /// Whether the only run refers to the stored tensor with its last two dimensions swapped.
    pub is_transposed: bool,
    /// Whether it is a stored float tensor with elements, to which no conversion has been applied.
    pub is_convertible: bool,
    pub(super) is_converted: bool,
}

impl Parameter {
    pub fn from_stored(tensor: usize, name: String, shape: Vec<u64>, is_float: bool) -> Self {
        let length = if shape.contains(&0) { 0 } else { shape.iter().product() };
        let (runs, is_convertible) =
            (vec![Run { start: 0, length, tensor, offset: 0 }], is_float && length > 0);
        Self { name, shape, runs, is_transposed: false, is_convertible, is_converted: false }
    }

    fn from_runs(shape: Vec<u64>, runs: Vec<Run>, is_transposed: bool) -> Self {
        let name = String::new();
        Self { name, shape, runs, is_transposed, is_convertible: false, is_converted: true }
    }

    /// Returns the index of the stored tensor, if the parameter differs from it only in its name.
    pub fn get_stored_index(&self) -> Option<usize> {
        (!self.is_converted).then(|| self.runs[0].tensor)
    }

    /// Yields the parts of the runs that are inside `range`.
    pub fn clip_runs(&self, range: Range<u64>) -> impl Iterator<Item = Run> {
        let first = self.runs.partition_point(|run| run.start + run.length <= range.start);
        self.runs[first..].iter().take_while(move |run| run.start < range.end).map(move |run| {
            let (start, end) = (run.start.max(range.start), range.end.min(run.start + run.length));
            Run { start, length: end - start, offset: run.offset + start - run.start, ..*run }
        })
    }

    /// Concatenates a range of `dimension` from each of the `parts`.
    pub(super) fn join(parts: &[(&Self, Range<u64>)], dimension: usize) -> Option<Self> {
        let mut shape = parts.first()?.0.shape.clone();
        *shape.get_mut(dimension)? = parts.iter().map(|(_, range)| range.end - range.start).sum();
        let (outer, inner) = (&shape[..dimension], &shape[dimension + 1..]);
        let is_compatible = |(part, _): &(&Self, _)| {
            part.shape.len() == shape.len()
                && part.shape.starts_with(outer)
                && part.shape.ends_with(inner)
        };
        if !parts.iter().all(is_compatible) || shape[dimension] == 0 {
            return None;
        }
        let (mut runs, mut start, stride) = (Vec::<Run>::new(), 0, inner.iter().product::<u64>());
        for outer_index in 0..outer.iter().product() {
            for (part, range) in parts {
                let locate_index = |index| (outer_index * part.shape[dimension] + index) * stride;
                for run in part.clip_runs(locate_index(range.start)..locate_index(range.end)) {
                    match runs.last_mut() {
                        Some(last)
                            if (last.tensor, last.offset + last.length)
                                == (run.tensor, run.offset) =>
                        {
                            last.length += run.length;
                        }
                        _ => runs.push(Run { start, ..run }),
                    }
                    start += run.length;
                }
            }
        }
        Some(Self::from_runs(shape, runs, false))
    }

    pub(super) fn concatenate(tensors: &[Self], dimension: usize) -> Option<Self> {
        let parts = tensors.iter().map(|tensor| Some((tensor, 0..*tensor.shape.get(dimension)?)));
        Self::join(&parts.collect::<Option<Vec<_>>>()?, dimension)
    }

    pub(super) fn stack(tensors: &[Self]) -> Option<Self> {
        let add_dimension =
            |tensor: &Self| Self { shape: [&[1], &*tensor.shape].concat(), ..tensor.clone() };
        Self::concatenate(&tensors.iter().map(add_dimension).collect::<Vec<_>>(), 0)
    }

    /// Moves the even indexes of `dimension` before the odd ones, in each of `group_count` groups.
    pub(super) fn deinterleave(&self, dimension: usize, group_count: u64) -> Option<Self> {
        let length = *self.shape.get(dimension)?;
        let group_size =
            length.checked_div(group_count).filter(|size| size * group_count == length)?;
        let indexes = (0..group_count).flat_map(|group| {
            let iter_half = move |parity| (parity..group_size).step_by(2);
            iter_half(0).chain(iter_half(1)).map(move |index| group * group_size + index)
        });
        Self::join(&indexes.map(|index| (self, index..index + 1)).collect::<Vec<_>>(), dimension)
    }

    /// Returns matrices of 4 rows: one of `self`, two of `inner`, and the next of `self`.
    pub(super) fn nest_pairs(&self, inner: &Self) -> Option<Self> {
        let group_rows = |tensor: &Self| match tensor.shape[..] {
            [rows, columns] if rows % 2 == 0 => {
                Some(Self { shape: vec![rows / 2, 2, columns], ..tensor.clone() })
            }
            _ => None,
        };
        let (outer, inner) = (group_rows(self)?, group_rows(inner)?);
        Self::join(&[(&outer, 0..1), (&inner, 0..2), (&outer, 1..2)], 1)
    }

    /// Swaps the last two dimensions of a stored tensor.
    pub(super) fn transpose(&self) -> Option<Self> {
        let (mut shape, row_dimension) = (self.shape.clone(), self.shape.len().checked_sub(2)?);
        shape.swap(row_dimension, row_dimension + 1);
        self.get_stored_index().map(|_| Self::from_runs(shape, self.runs.clone(), true))
    }
}
