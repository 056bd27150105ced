//! The weights of a model's modules, such as a sentence-transformers `Dense` layer.
//!
//! A pool merges one set of tensors, so a module's tensor is named `DIRECTORY/model.safetensors:NAME`
//! in the base, in deltas and in the model. A module's own file is a view of those tensors.

use std::{collections::BTreeMap, ops::Range};

use mergemesh_api::{MODEL_FILE_NAME, is_valid_directory};
use mergemesh_tensor::{Layout, PayloadError, Tensor, TensorSpec};

/// A file that consists of `header` and of byte ranges of a model file.
#[derive(Clone, Debug)]
pub struct ModuleFile {
    /// The path in the model directory.
    pub name: String,
    pub size: u64,
    header: Vec<u8>,
    /// Distances from the end of the model file, which do not depend on its header's metadata.
    tensor_ranges: Vec<Range<u64>>,
}

pub(crate) fn format_tensor_prefix(directory: &str) -> String {
    format!("{directory}/{MODEL_FILE_NAME}:")
}

/// Splits the name of a module's tensor into its file's name and its name in that file.
pub(crate) fn split_tensor_name(name: &str) -> Option<(&str, &str)> {
    let (file_name, tensor_name) = name.split_once(':')?;
    let directory = file_name.strip_suffix(MODEL_FILE_NAME)?.strip_suffix('/')?;
    // The name comes from an upload, and becomes a path.
    is_valid_directory(directory).then_some((file_name, tensor_name))
}

/// Returns the name of a module's tensor in the state dict of a `SentenceTransformer`, which has
/// `2.linear.weight` for `2_Dense/model.safetensors:linear.weight`.
pub(crate) fn format_state_dict_name(name: &str) -> Option<String> {
    let (file_name, tensor_name) = split_tensor_name(name)?;
    let (number, class) = file_name.split_once('/')?.0.split_once('_')?;
    let is_direct_module = file_name == format!("{number}_{class}/{MODEL_FILE_NAME}");
    Some(format!("{}.{tensor_name}", number.parse::<u32>().ok().filter(|_| is_direct_module)?))
}

/// Returns the module files of a base or a model with `layout`, ordered by name.
pub fn list_module_files(layout: &Layout) -> Result<Vec<ModuleFile>, PayloadError> {
    let mut files = BTreeMap::<&str, Vec<_>>::new();
    for tensor in layout.get_tensors() {
        if let Some((file_name, name)) = split_tensor_name(&tensor.name) {
            files.entry(file_name).or_default().push((name, tensor));
        }
    }
    let create_file = |(name, tensors): (&str, Vec<_>)| {
        ModuleFile::from_tensors(name.to_owned(), layout, &tensors)
    };
    files.into_iter().map(create_file).collect()
}

impl ModuleFile {
    /// Returns the file that has each of the `tensors` of `layout` under the name beside it.
    pub(crate) fn from_tensors(
        name: String,
        layout: &Layout,
        tensors: &[(&str, &Tensor)],
    ) -> Result<Self, PayloadError> {
        let create_spec = |(name, tensor): &(&str, &Tensor)| TensorSpec {
            name: (*name).to_owned(),
            dtype: tensor.dtype,
            shape: tensor.shape.clone(),
        };
        let file = Layout::new(tensors.iter().map(create_spec).collect())?
            .with_metadata(&[("format", "pt")].into())?;
        let sources = BTreeMap::from_iter(tensors.iter().copied());
        let tensor_ranges = file.get_tensors().iter().map(|tensor| {
            let range = &sources[&*tensor.name].range;
            layout.get_size() - range.end..layout.get_size() - range.start
        });
        Ok(Self {
            name,
            size: file.get_size(),
            header: file.get_header().to_vec(),
            tensor_ranges: tensor_ranges.collect(),
        })
    }

    /// Returns a file that has only `content`.
    pub(crate) fn from_content(name: String, content: Vec<u8>) -> Self {
        Self { name, size: content.len() as u64, header: content, tensor_ranges: Vec::new() }
    }

    /// Returns the bytes of `range`: a part of the header, followed by ranges of a model file that
    /// has `model_size` bytes.
    pub fn locate_range(&self, range: Range<u64>, model_size: u64) -> (&[u8], Vec<Range<u64>>) {
        let mut offset = 0;
        let mut take_overlap = |size: u64| {
            let clamp_bound = |bound: u64| bound.saturating_sub(offset).min(size);
            let overlap = clamp_bound(range.start)..clamp_bound(range.end);
            offset += size;
            overlap
        };
        let header_range = take_overlap(self.header.len() as u64);
        let model_ranges = self.tensor_ranges.iter().map(|distances| {
            let overlap = take_overlap(distances.end - distances.start);
            let start = model_size - distances.end;
            start + overlap.start..start + overlap.end
        });
        (
            &self.header[header_range.start as usize..header_range.end as usize],
            model_ranges.filter(|range| !range.is_empty()).collect(),
        )
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_tensor::Dtype;

    use super::*;

    #[test]
    fn locates_every_range_of_a_module_and_ignores_unsafe_paths() {
        let specs = [
            ("a/model.safetensors:x", Dtype::F16),
            ("a/model.safetensors:y", Dtype::F32),
            ("../model.safetensors:x", Dtype::F32),
            ("b", Dtype::F32),
        ];
        let specs =
            specs.map(|(name, dtype)| TensorSpec { name: name.into(), dtype, shape: vec![3] });
        let base = Layout::new(specs.into()).unwrap();
        let [module] = &list_module_files(&base).unwrap()[..] else { panic!("expected 1 file") };
        let model = base.with_metadata(&[("key", &*"value".repeat(50))].into()).unwrap();
        let list_offsets = |name| model.find_tensor(name).unwrap().range.clone();
        let expected: Vec<u64> = (module.header.iter().map(|&byte| byte.into()))
            .chain(list_offsets("a/model.safetensors:y"))
            .chain(list_offsets("a/model.safetensors:x"))
            .collect();
        for (start, end) in
            (0..=module.size).flat_map(|end| (0..=end).map(move |start| (start, end)))
        {
            let (header, ranges) = module.locate_range(start..end, model.get_size());
            let actual = header.iter().map(|&byte| byte.into()).chain(ranges.into_iter().flatten());
            assert_eq!(actual.collect::<Vec<u64>>(), expected[start as usize..end as usize]);
        }
    }
}
