//! The groups of a base's tensors that are copies of one parameter.
//!
//! Members of a group share their masks and their dither, so equal deltas keep them equal. They do
//! not share sums: copies that only start equal, such as an untied head, can still diverge.

use std::{collections::BTreeMap, io};

use mergemesh_tensor::{ChunkSource, IngestError, Layout, Tensor, chunk::visit_ranges};
use serde::{Deserialize, Serialize};

use crate::{SPEC_VERSION, recipe::SHARED_BIAS_VERSION};

/// Tensors that differ almost always do so within this many bytes, so most are never read whole.
const PREFIX_SIZE: u64 = 4096;

/// Disjoint groups of at least two indexes of the base's tensors, in data order. Each group is
/// ascending, and so are the groups' first indexes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Vec<u32>>")]
pub struct TieGroups(Vec<Vec<u32>>);

impl TryFrom<Vec<Vec<u32>>> for TieGroups {
    type Error = &'static str;

    fn try_from(groups: Vec<Vec<u32>>) -> Result<Self, Self::Error> {
        let mut indexes = groups.concat();
        indexes.sort_unstable();
        let is_canonical = groups.is_sorted()
            && groups.iter().all(|group| group.len() >= 2 && group.is_sorted())
            && indexes.is_sorted_by(|left, right| left < right);
        is_canonical
            .then_some(Self(groups))
            .ok_or("tie_groups must be disjoint ascending lists of at least two tensor indexes")
    }
}

impl TieGroups {
    /// Groups the float tensors of `base` that have the same dtype, shape and bytes. Constant
    /// tensors, such as zero biases and unit norms, are equal by initialization and are left out.
    pub fn find_in_base(base: &dyn ChunkSource) -> Result<Self, IngestError> {
        let layout = Layout::read(base)?;
        let tensors = layout.get_tensors();
        let candidates =
            (0..tensors.len()).filter(|&index| is_eligible(&tensors[index])).collect::<Vec<_>>();
        let mut candidates = group_equal_tensors(base, tensors, &candidates, PREFIX_SIZE)?
            .into_iter()
            .flat_map(|(indexes, _)| indexes)
            .collect::<Vec<_>>();
        candidates.sort_unstable();
        let mut groups: Vec<Vec<u32>> = group_equal_tensors(base, tensors, &candidates, u64::MAX)?
            .into_iter()
            .filter(|(_, is_constant)| !is_constant)
            .map(|(indexes, _)| indexes.into_iter().map(|index| index as u32).collect())
            .collect();
        groups.sort_unstable();
        Ok(Self(groups))
    }

    /// Returns the groups of `base` and the spec version that they belong to. Unless `spec_version`
    /// is given, that is the lowest one from 2 on that keeps every known tie.
    pub fn find_for_version(
        base: &dyn ChunkSource,
        spec_version: Option<u32>,
    ) -> Result<(Self, u32), IngestError> {
        let Self(mut groups) = Self::find_in_base(base)?;
        let bias_groups = match spec_version {
            Some(..SHARED_BIAS_VERSION) => Vec::new(),
            _ => find_shared_biases(base)?,
        };
        let default_version =
            if bias_groups.is_empty() { SPEC_VERSION } else { SHARED_BIAS_VERSION };
        groups.extend(bias_groups);
        groups.sort_unstable();
        Ok((Self(groups), spec_version.unwrap_or(default_version)))
    }

    pub fn get_groups(&self) -> &[Vec<u32>] {
        &self.0
    }

    /// Replaces each index but a group's first with its distance from the previous one. That is one
    /// varint byte for a neighbor, such as the next of many experts that were copied from one.
    pub(crate) fn to_gaps(&self) -> Vec<Vec<u32>> {
        let compute_gap =
            |previous: &mut u32, &index: &u32| Some(index - std::mem::replace(previous, index));
        self.0.iter().map(|group| group.iter().scan(0, compute_gap).collect()).collect()
    }

    pub(crate) fn from_gaps(mut groups: Vec<Vec<u32>>) -> Option<Self> {
        for group in &mut groups {
            for position in 1..group.len() {
                group[position] = group[position].checked_add(group[position - 1])?;
            }
        }
        groups.try_into().ok()
    }
}

/// Returns the constant biases that a masked language model's head shares with its decoder. A head
/// that was not pretrained has zeros in both.
fn find_shared_biases(base: &dyn ChunkSource) -> Result<Vec<Vec<u32>>, IngestError> {
    let layout = Layout::read(base)?;
    let (tensors, mut groups) = (layout.get_tensors(), Vec::<Vec<u32>>::new());
    for (index, tensor) in tensors.iter().enumerate() {
        // A head that is itself called `decoder` would put a tensor in two groups.
        let head = tensor.name.strip_suffix(".decoder.bias").filter(|h| !h.ends_with(".decoder"));
        if let Some(other_index) = head.and_then(|h| layout.find_tensor_index(&format!("{h}.bias")))
            && [tensor, &tensors[other_index]].into_iter().all(is_eligible)
        {
            let candidates = [index.min(other_index), index.max(other_index)];
            let equal_groups = group_equal_tensors(base, tensors, &candidates, u64::MAX)?;
            if equal_groups.iter().any(|(_, is_constant)| *is_constant) {
                groups.push(candidates.map(|index| index as u32).into());
            }
        }
    }
    Ok(groups)
}

fn is_eligible(tensor: &Tensor) -> bool {
    tensor.dtype.to_float().is_some() && tensor.count_elements() > 1
}

/// Returns the groups of at least two ascending `candidates` that agree in dtype, shape and their
/// first `max_size` bytes, and whether those bytes repeat one element.
fn group_equal_tensors(
    base: &dyn ChunkSource,
    tensors: &[Tensor],
    candidates: &[usize],
    max_size: u64,
) -> io::Result<Vec<(Vec<usize>, bool)>> {
    let get_size = |tensor: &Tensor| (tensor.range.end - tensor.range.start).min(max_size);
    let ranges = candidates.iter().map(|&index| {
        let start = tensors[index].range.start;
        (index, start..start + get_size(&tensors[index]))
    });
    let mut groups = BTreeMap::<_, Vec<usize>>::new();
    let (mut hasher, mut first_element, mut is_constant) =
        (blake3::Hasher::new(), Vec::new(), true);
    visit_ranges(base, ranges, &mut Vec::new(), |&index, offset, bytes| {
        let tensor = &tensors[index];
        let mut elements = bytes.chunks(tensor.dtype.get_size());
        if offset == 0 {
            hasher.reset();
            (first_element, is_constant) = (bytes[..tensor.dtype.get_size()].to_vec(), true);
        }
        hasher.update(bytes);
        is_constant = is_constant && elements.all(|element| element == first_element);
        if offset + bytes.len() as u64 == get_size(tensor) {
            let key = (tensor.dtype, &tensor.shape, *hasher.finalize().as_bytes(), is_constant);
            groups.entry(key).or_default().push(index);
        }
        io::Result::Ok(())
    })?;
    let groups = groups.into_iter().filter(|(_, indexes)| indexes.len() > 1);
    Ok(groups.map(|((.., is_constant), indexes)| (indexes, is_constant)).collect())
}
