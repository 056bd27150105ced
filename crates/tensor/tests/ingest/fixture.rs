//! Builds safetensors files without the code under test.

use std::sync::Arc;

use mergemesh_tensor::{
    Dtype, Ingest, IngestError, IngestLimits, Layout, MemorySink, PayloadError, PayloadWriter,
    canonicalize,
};
use mergemesh_types::Hash;
use serde_json::json;

#[derive(Clone)]
pub struct TestTensor {
    pub name: String,
    pub dtype: Dtype,
    pub data: Vec<u8>,
}

pub fn create_tensor(name: &str, dtype: Dtype, data: &[u8]) -> TestTensor {
    TestTensor { name: name.to_owned(), dtype, data: data.to_vec() }
}

pub fn frame_header(json: &str, data: &[u8]) -> Vec<u8> {
    [&(json.len() as u64).to_le_bytes(), json.as_bytes(), data].concat()
}

/// Returns a file of one-dimensional `tensors` in the given order, with metadata and no padding.
pub fn build_file(tensors: &[TestTensor]) -> Vec<u8> {
    let (mut header, mut data) = (json!({"__metadata__": {"format": "pt"}}), Vec::new());
    for TestTensor { name, dtype, data: bytes } in tensors {
        header[name] = json!({
            "dtype": dtype.get_name(),
            "shape": [bytes.len() / dtype.get_size()],
            "data_offsets": [data.len(), data.len() + bytes.len()],
        });
        data.extend_from_slice(bytes);
    }
    frame_header(&header.to_string(), &data)
}

pub fn create_base_ingest() -> Ingest {
    Ingest::for_base(IngestLimits::default())
}

pub fn create_delta_ingest(base_file: &[u8], weight: f32) -> Ingest {
    let base = Layout::read(&canonicalize(create_base_ingest(), base_file).unwrap()).unwrap();
    Ingest::for_delta(Arc::new(base), weight.try_into().unwrap(), IngestLimits::default())
}

/// Returns the canonical form of `file`, which is fed in pieces of `piece_size` bytes.
pub fn ingest_file(
    ingest: Ingest,
    file: &[u8],
    piece_size: usize,
) -> Result<Vec<u8>, PayloadError> {
    let get_payload_error = |error| match error {
        IngestError::Payload(error) => error,
        IngestError::Io(error) => panic!("unexpected I/O error: {error}"),
    };
    let mut writer = PayloadWriter::new(ingest, Vec::new());
    for piece in file.chunks(piece_size) {
        writer.consume_bytes(piece, |_| Ok(MemorySink::default())).map_err(get_payload_error)?;
    }
    let stored = writer.finish().map_err(get_payload_error)?;
    let canonical = stored.sink.into_bytes();
    assert_eq!(stored.blob.hash, Hash::hash_bytes(&canonical));
    assert_eq!(stored.blob.size, canonical.len() as u64);
    assert_eq!(Layout::read(&canonical).unwrap(), *stored.layout);
    Ok(canonical)
}
