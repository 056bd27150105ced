//! Validates safetensors files. The result must not depend on how the stream is split, and an
//! accepted file must have a canonical form with the same tensors and only finite delta values.

#![no_main]

use std::sync::Arc;

use arbitrary::Arbitrary;
use mergemesh_tensor::{
    Ingest, IngestError, IngestLimits, Layout, MemorySink, PayloadWriter, canonicalize,
};
use mergemesh_types::{Hash, Weight};
use safetensors::{Dtype, SafeTensors};
use serde_json::json;

const LIMITS: IngestLimits = IngestLimits { max_payload_size: 1 << 20 };
const DTYPES: [(&str, usize); 6] =
    [("F32", 4), ("F16", 2), ("BF16", 2), ("I64", 8), ("BOOL", 1), ("F64", 8)];

#[derive(Arbitrary, Debug)]
struct Input {
    tensors: Vec<TensorInput>,
    /// Each replaces a byte of the header, or inserts one.
    header_edits: Vec<(u16, u8, bool)>,
    /// Each replaces a byte of the whole file.
    file_edits: Vec<(u16, u8)>,
    truncated_size: Option<u16>,
    piece_size: u8,
    is_delta: bool,
    has_max_weight: bool,
}

#[derive(Arbitrary, Debug)]
struct TensorInput {
    name: String,
    dtype_index: u8,
    shape: Vec<u8>,
    /// Repeated to fill the tensor.
    pattern: [u8; 12],
}

fn create_file(tensors: &[TensorInput], header_edits: &[(u16, u8, bool)]) -> Vec<u8> {
    let (mut entries, mut data) = (Vec::new(), Vec::<u8>::new());
    for tensor in tensors {
        let (dtype, element_size) = DTYPES[usize::from(tensor.dtype_index) % DTYPES.len()];
        let shape: Vec<_> = tensor.shape.iter().take(3).map(|size| usize::from(size % 6)).collect();
        let start = data.len();
        let size = shape.iter().product::<usize>() * element_size;
        data.extend(tensor.pattern.iter().cycle().take(size));
        let entry = json!({"dtype": dtype, "shape": shape, "data_offsets": [start, data.len()]});
        entries.push(format!("{}:{entry}", json!(tensor.name)));
    }
    let mut header = format!("{{{}}}", entries.join(",")).into_bytes();
    for &(offset, byte, is_insertion) in header_edits {
        let offset = usize::from(offset) % header.len();
        header.splice(offset..offset + usize::from(!is_insertion), [byte]);
    }
    [&(header.len() as u64).to_le_bytes()[..], &header, &data].concat()
}

fn ingest_pieces(ingest: Ingest, file: &[u8], piece_size: usize) -> Result<Vec<u8>, IngestError> {
    let mut writer = PayloadWriter::new(ingest, Vec::new());
    for piece in file.chunks(piece_size) {
        writer.consume_bytes(piece, |_| Ok(MemorySink::default()))?;
    }
    let stored = writer.finish()?;
    let bytes = stored.sink.into_bytes();
    assert_eq!(stored.blob.hash, Hash::hash_bytes(&bytes));
    Ok(bytes)
}

fn is_finite(dtype: Dtype, data: &[u8]) -> bool {
    let (size, exponent_mask) = match dtype {
        Dtype::F32 => (4, 0x7f80),
        Dtype::BF16 => (2, 0x7f80),
        Dtype::F16 => (2, 0x7c00),
        _ => return true,
    };
    data.chunks(size).all(|element| {
        u16::from_le_bytes([element[size - 2], element[size - 1]]) & exponent_mask != exponent_mask
    })
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let mut file = create_file(&input.tensors, &input.header_edits);
    for &(offset, byte) in &input.file_edits {
        let offset = usize::from(offset) % file.len();
        file[offset] = byte;
    }
    file.truncate(input.truncated_size.map_or(usize::MAX, usize::from));
    let base = canonicalize(Ingest::for_base(LIMITS), &create_file(&input.tensors, &[]));
    let base =
        base.ok().filter(|_| input.is_delta).map(|base| Arc::new(Layout::read(&base).unwrap()));
    let weight = if input.has_max_weight { Weight::MAX } else { Weight::ONE };
    let create_ingest = || match &base {
        Some(base) => Ingest::for_delta(base.clone(), weight, LIMITS),
        None => Ingest::for_base(LIMITS),
    };

    let canonical = canonicalize(create_ingest(), &file).ok();
    let piece_size = usize::from(input.piece_size) + 1;
    assert_eq!(ingest_pieces(create_ingest(), &file, piece_size).ok(), canonical);
    let Some(canonical) = canonical else { return };
    assert_eq!(canonicalize(create_ingest(), &canonical).unwrap(), canonical);
    let tensors = SafeTensors::deserialize(&canonical).unwrap();
    assert!(base.is_none() || tensors.iter().all(|(_, view)| is_finite(view.dtype(), view.data())));
    if let Ok(original) = SafeTensors::deserialize(&file) {
        assert_eq!(original.len(), tensors.len());
        assert!(
            original
                .iter()
                .all(|(name, view)| tensors.tensor(name).is_ok_and(|other| other == view))
        );
    }
});
