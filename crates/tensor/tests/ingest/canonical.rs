//! Every encoding of the same tensors has the same canonical form.

use std::{fs, io, sync::Mutex};

use mergemesh_tensor::{
    CheckpointReader, ChunkAssembler, ChunkSink, Dtype, IngestError, Layout, MemorySink,
    PayloadError, PayloadWriter, SpillStore, TemporarySpill, canonicalize, chunk::visit_ranges,
};
use mergemesh_types::{CHUNK_SIZE, Hash};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use safetensors::{SafeTensors, tensor::TensorView};

use crate::fixture::{
    TestTensor, build_file, create_base_ingest, create_delta_ingest, create_tensor, frame_header,
    ingest_file,
};

/// Returns tensors of every dtype in turn. Bytes below 0x50 are valid in every float dtype.
fn generate_tensors(rng: &mut StdRng, count: usize, max_length: usize) -> Vec<TestTensor> {
    let generate_tensor = |(index, dtype): (usize, Dtype)| {
        let size = rng.random_range(0..=max_length) * dtype.get_size();
        let data = (0..size).map(|_| rng.random_range(0..0x50)).collect();
        TestTensor { name: format!("layer.{index}"), dtype, data }
    };
    (0..count).zip(Dtype::ALL.into_iter().cycle()).map(generate_tensor).collect()
}

#[test]
fn writes_the_header_that_the_spec_defines() {
    let json = r#" { "é\u0001\n\"/": {"shape": [], "dtype": "F32", "data_offsets": [2, 6], "x": 1},
        "__metadata__": null, "b": {"dtype": "F32", "shape": [2, 0], "data_offsets": [6, 6]},
        "a": {"dtype": "F16", "shape": [1, 1], "data_offsets": [0, 2]} } "#;
    let expected = concat!(
        r#"{"a":{"data_offsets":[4,6],"dtype":"F16","shape":[1,1]},"#,
        r#""b":{"data_offsets":[0,0],"dtype":"F32","shape":[2,0]},"#,
        r#""é\u0001\n\"/":{"data_offsets":[0,4],"dtype":"F32","shape":[]}}"#,
    );
    let padded = expected.to_owned() + &" ".repeat(192 - 8 - expected.len());
    let canonical = ingest_file(create_base_ingest(), &frame_header(json, b"aaeeee"), 7).unwrap();
    assert_eq!(canonical, frame_header(&padded, b"eeeeaa"));
}

#[test]
fn ignores_tensor_order_and_piece_size() {
    let rng = &mut StdRng::seed_from_u64(1);
    let large_pieces = [4093, CHUNK_SIZE, CHUNK_SIZE + 1, usize::MAX];
    for (max_length, piece_sizes) in [(0, [1, 2, 9, 64]), (3, [1, 2, 3, 7]), (60_000, large_pieces)]
    {
        let mut tensors = generate_tensors(rng, 30, max_length);
        // A delta needs an element that is not zero.
        tensors.push(TestTensor { name: "change".into(), dtype: Dtype::F16, data: vec![1, 0] });
        let first_file = build_file(&tensors);
        let expected = canonicalize(create_base_ingest(), &first_file).unwrap();
        let parsed = SafeTensors::deserialize(&expected).unwrap();
        for tensor in &tensors {
            assert_eq!(parsed.tensor(&tensor.name).unwrap().data(), tensor.data);
        }
        for piece_size in piece_sizes {
            tensors.shuffle(rng);
            for file in [&build_file(&tensors), &expected] {
                let actual = ingest_file(create_delta_ingest(&first_file, 1.0), file, piece_size);
                assert!(actual.unwrap() == expected, "piece size {piece_size}");
            }
        }
    }
}

#[test]
fn maps_a_file_from_the_safetensors_library_to_sequential_writes() {
    let tensors = generate_tensors(&mut StdRng::seed_from_u64(2), 36, 100);
    let views = tensors.iter().map(|TestTensor { name, dtype, data }| {
        let library_dtype = serde_json::from_value(dtype.get_name().into()).unwrap();
        (name, TensorView::new(library_dtype, vec![data.len() / dtype.get_size()], data).unwrap())
    });
    let file = safetensors::serialize(views, None).unwrap();

    let mut ingest = create_base_ingest();
    assert!(ingest.get_layout().is_none());
    let data = ingest.feed_header(&file).unwrap();
    let (size, mut next_offset) = (ingest.get_layout().unwrap().get_size(), 0);
    let mut write = |offset, bytes: &[u8]| {
        assert_eq!(offset, next_offset);
        next_offset += bytes.len() as u64;
        Ok(())
    };
    ingest.consume_bytes(data, &mut write).unwrap();
    ingest.finish().unwrap();
    assert_eq!(next_offset, size);
}

#[test]
fn spills_shuffled_tiny_tensors_to_an_unnamed_file() {
    let rng = &mut StdRng::seed_from_u64(3);
    let mut tensors = generate_tensors(rng, 5000, 2000);
    tensors.sort_by_key(|tensor| (tensor.dtype, tensor.name.clone()));
    let ordered = build_file(&tensors);
    tensors.shuffle(rng);
    let shuffled = build_file(&tensors);

    let directory = tempfile::tempdir().unwrap();
    let store_file = |file: &[u8], spill_directory| -> Result<Vec<u8>, IngestError> {
        let mut writer =
            PayloadWriter::new(create_base_ingest(), TemporarySpill::new(spill_directory));
        for piece in file.chunks(65_536) {
            writer.consume_bytes(piece, |_| Ok(MemorySink::default()))?;
        }
        Ok(writer.finish()?.sink.into_bytes())
    };
    // A spill in an absent directory fails on first use, so only the shuffled file needs one.
    let expected = store_file(&ordered, directory.path().join("absent")).unwrap();
    assert!(matches!(
        store_file(&shuffled, directory.path().join("absent")),
        Err(IngestError::Io(_))
    ));
    assert!(store_file(&shuffled, directory.path().to_owned()).unwrap() == expected);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn passes_whole_chunks_to_the_sink_without_a_copy() {
    struct AddressSink(Mutex<Vec<usize>>);
    impl ChunkSink for AddressSink {
        fn write_chunk(&self, _: u32, bytes: &[u8], _: &Hash) -> io::Result<()> {
            self.0.lock().unwrap().push(bytes.as_ptr().addr());
            Ok(())
        }
    }
    let (blob, sink) = (vec![7; 2 * CHUNK_SIZE + 5], AddressSink(Mutex::default()));
    let mut assembler = ChunkAssembler::new(blob.len() as u64, Vec::new());
    assembler.write_at(0, &blob, &sink).unwrap();
    let expected: Vec<usize> = blob.chunks(CHUNK_SIZE).map(|chunk| chunk.as_ptr().addr()).collect();
    assert_eq!(*sink.0.lock().unwrap(), expected);
    assert_eq!(assembler.finish().unwrap().0.hash, Hash::hash_bytes(&blob));
}

#[test]
fn assembler_refuses_an_incomplete_blob_and_a_write_past_the_end() {
    let (mut assembler, sink) = (ChunkAssembler::new(10, Vec::new()), MemorySink::default());
    assembler.write_at(0, &[0; 9], &sink).unwrap();
    assert!(assembler.write_at(9, &[0; 2], &sink).is_err());
    assert!(assembler.finish().is_err());
}

#[test]
fn reads_shards_in_place_as_one_canonical_payload() {
    let tensors = generate_tensors(&mut StdRng::seed_from_u64(4), 30, 30_000);
    let directory = tempfile::tempdir().unwrap();
    let paths = ["0", "1", "2"].map(|name| directory.path().join(name));
    for (path, shard) in paths.iter().rev().zip(tensors.chunks(10)) {
        fs::write(path, build_file(shard)).unwrap();
    }
    let (reader, mut actual) = (CheckpointReader::open(&paths).unwrap(), Vec::new());
    let ranges = [((), 0..reader.get_layout().get_size())];
    visit_ranges(&reader, ranges, &mut Vec::new(), |_, offset, bytes| {
        actual.write_at(offset, bytes)
    })
    .unwrap();
    assert!(actual == canonicalize(create_base_ingest(), &build_file(&tensors)).unwrap());

    let error = CheckpointReader::open(&[&paths[0], &paths[0]]).unwrap_err();
    assert!(matches!(error, IngestError::Payload(PayloadError::DuplicateTensor { .. })));
    fs::write(&paths[0], build_file(&tensors).split_last().unwrap().1).unwrap();
    let error = CheckpointReader::open(&paths[..1]).unwrap_err();
    assert!(matches!(error, IngestError::Payload(PayloadError::TruncatedData { .. })));
}

#[test]
fn refuses_to_read_the_layout_of_a_non_canonical_file() {
    let error = Layout::read(&build_file(&[create_tensor("w", Dtype::U8, &[1])])).unwrap_err();
    assert!(matches!(error, IngestError::Payload(PayloadError::NotCanonical)));
}
