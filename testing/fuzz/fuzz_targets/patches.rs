//! Encodes a patch between arbitrary bytes, which must restore them. Then edits the patch, which
//! must be refused or still give those bytes, and applies arbitrary bytes as a patch.

#![no_main]

use std::io::ErrorKind;

use arbitrary::Arbitrary;
use mergemesh_codec::{MAX_PATCH_SIZE, PatchDecoder, PatchEncoder};
use mergemesh_tensor::{Dtype, Layout, TensorSpec};

#[derive(Arbitrary, Debug)]
struct Input {
    /// The index of each tensor's dtype, and its length.
    tensors: [(u8, u16); 3],
    offset: u8,
    /// Repeated to fill the reference, and to change it.
    patterns: [[u8; 23]; 2],
    /// One in this many bytes is changed.
    step: u8,
    /// Each replaces, inserts or removes the byte at an offset from the start or from the end.
    edits: Vec<(i16, Option<u8>, bool)>,
    arbitrary_patch: Vec<u8>,
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let create_spec = |(index, &(dtype_index, length)): (usize, &(u8, u16))| TensorSpec {
        name: index.to_string(),
        dtype: Dtype::ALL[usize::from(dtype_index) % Dtype::ALL.len()],
        shape: vec![u64::from(length % 8192)],
    };
    let layout = Layout::new(input.tensors.iter().enumerate().map(create_spec).collect()).unwrap();
    let size = layout.get_size().saturating_sub(input.offset.into()) as usize;
    let reference: Vec<u8> = input.patterns[0].iter().copied().cycle().take(size).collect();
    let (mut target, step) = (reference.clone(), usize::from(input.step) + 1);
    let changes = input.patterns[1].iter().cycle();
    target.iter_mut().step_by(step).zip(changes).for_each(|(byte, change)| *byte ^= change);

    let (mut patch, mut decoder) = (Vec::new(), PatchDecoder::default());
    let offset = input.offset.into();
    PatchEncoder::default().write_patch(&layout, offset, &reference, &target, &mut patch);
    assert!(patch.len() <= MAX_PATCH_SIZE);
    let mut apply_patch = |patch: &[u8]| {
        let mut bytes = reference.clone();
        let result = decoder.apply_patch(patch, &mut bytes);
        result.inspect_err(|error| assert_eq!(error.kind(), ErrorKind::InvalidData)).map(|()| bytes)
    };
    assert!(apply_patch(&patch).unwrap() == target);

    let checksum = patch[..8].to_vec();
    for &(offset, byte, is_insertion) in input.edits.iter().take(64) {
        let offset = isize::from(offset).rem_euclid(patch.len().max(1) as isize) as usize;
        patch.splice(offset..patch.len().min(offset + usize::from(!is_insertion)), byte);
    }
    if let Ok(bytes) = apply_patch(&patch) {
        assert!(bytes == target || patch[..8] != checksum);
    }
    let _ = apply_patch(&input.arbitrary_patch);
});
