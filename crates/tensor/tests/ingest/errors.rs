//! Each invalid input gets an error that names its cause, whatever the piece size.

use mergemesh_tensor::{Dtype, Ingest, IngestLimits, MAX_HEADER_SIZE, PayloadError};

use crate::fixture::{
    build_file, create_base_ingest, create_delta_ingest, create_tensor, frame_header, ingest_file,
};

#[track_caller]
fn assert_refused(create_ingest: impl Fn() -> Ingest, file: &[u8], expected: &str) -> PayloadError {
    let errors = [1, 3, 1000].map(|size| ingest_file(create_ingest(), file, size).unwrap_err());
    for error in &errors {
        assert!(error.to_string().contains(expected), "expected {expected:?} in: {error}");
    }
    errors[0].clone()
}

#[track_caller]
fn assert_invalid_base(file: &[u8], expected: &str) {
    assert!(!assert_refused(create_base_ingest, file, expected).is_too_large());
}

/// Returns a file with four data bytes and entries of name, dtype, shape and offsets.
fn build_entries(entries: &[[&str; 4]]) -> Vec<u8> {
    let entries = entries.iter().map(|[name, dtype, shape, offsets]| {
        format!(r#""{name}":{{"dtype":"{dtype}","shape":[{shape}],"data_offsets":[{offsets}]}}"#)
    });
    frame_header(&format!("{{{}}}", entries.collect::<Vec<_>>().join(",")), &[0; 4])
}

#[test]
fn names_other_file_formats() {
    for (file, expected) in [
        (&b""[..], "is empty"),
        (b"PK\x03\x04\0\0\x08\x08\0\0\0\0", "zip archive"),
        (b"\x80\x02\x8a\x0a\x6c\xfc\x9c\x46\xf9\x20", "pickle"),
        (b"version https://git-lfs.github.com/spec/v1\n", "Git LFS pointer"),
        (b"\x1f\x8b\x08\0\0\0\0\0\0\x03", "gzip"),
        (b"GGUF\x03\0\0\0\x01\0", "GGUF"),
        (b"{\n  \"metadata\": {}}", "it is text"),
        (&[0; 100], "8-byte header length"),
    ] {
        assert_invalid_base(file, expected);
    }
}

#[test]
fn refuses_inconsistent_headers() {
    let (long_name, long_shape) = ("n".repeat(1025), ["1"; 65].join(","));
    for (entries, expected) in [
        (&[][..], "lists no tensors"),
        (&[["w", "U8", "2", "0,2"], ["w", "U8", "2", "2,4"]], r#""w" is listed more than once"#),
        (
            &[["a", "U8", "3", "0,3"], ["b", "U8", "2", "2,4"]],
            r#""b" starts at data offset 2 and overlaps"#,
        ),
        (&[["a", "U8", "1", "0,1"], ["b", "U8", "2", "2,4"]], "leaving a gap after offset 1"),
        (&[["w", "U8", "3", "1,4"]], "leaving a gap after offset 0"),
        (&[["w", "F32", "2", "0,4"]], "[0, 4], but its shape and dtype need 8 bytes"),
        (&[["w", "F32", "1", "4,0"]], "has data_offsets [4, 0]"),
        (&[["w", "F64", "0", "0,0"]], r#""w" has the unsupported dtype "F64""#),
        (&[["w", "F8_E4M3", "4", "0,4"]], "unsupported dtype"),
        (&[["w", "F32", "4611686018427387905", "0,4"]], "overflows 64 bits"),
        (&[["w", "U8", "0,4294967296,4294967296", "0,0"]], "overflows 64 bits"),
        (&[["w", "F32", "-1", "0,4"]], r#"malformed: tensor "w": invalid value: integer `-1`"#),
        (&[["w", "F32", &long_shape, "0,4"]], "65 dimensions; the limit is 64"),
        (&[[&long_name, "F32", "1", "0,4"]], "1025 bytes; the limit is 1024"),
        (&[["w", "U8", "3", "0,3"]], "trailing bytes"),
    ] {
        assert_invalid_base(&build_entries(entries), expected);
    }
    assert_invalid_base(&frame_header(r#"{"w":{"dtype":"F32"}}"#, &[]), "missing field `shape`");
    assert_invalid_base(&frame_header("{} x", &[]), "malformed: trailing characters");
    let nested = format!(r#"{{"__metadata__":{}"#, "[".repeat(100_000));
    assert_invalid_base(&frame_header(&nested, &[]), "malformed");
}

#[test]
fn refuses_every_truncation() {
    let tensors =
        [create_tensor("b", Dtype::F16, &[0; 2]), create_tensor("a", Dtype::F32, &[0; 4])];
    let file = build_file(&tensors);
    for size in 1..file.len() {
        let expected = match file.len() - size {
            1..=4 => r#"inside tensor "a""#,
            5..=6 => r#"inside tensor "b""#,
            _ => "inside the safetensors header",
        };
        assert_invalid_base(&file[..size], expected);
    }
}

#[test]
fn refuses_oversized_input_from_its_header_alone() {
    for size in [MAX_HEADER_SIZE + 1, u64::MAX] {
        let file = [&size.to_le_bytes()[..], b"{"].concat();
        assert!(assert_refused(create_base_ingest, &file, "limit is 16777216").is_too_large());
    }
    let size = u64::MAX.to_string();
    let file = build_entries(&[["w", "U8", &size, &format!("0,{size}")]]);
    assert!(assert_refused(create_base_ingest, &file, "the limit is").is_too_large());

    let file = build_entries(&[["w", "F32", "1", "0,4"]]);
    let create_ingest = |max_payload_size| Ingest::for_base(IngestLimits { max_payload_size });
    let error =
        assert_refused(|| create_ingest(67), &file[..file.len() - 4], "68 bytes; the limit is 67");
    assert!(error.is_too_large());
    assert_eq!(ingest_file(create_ingest(68), &file, 1).unwrap().len(), 68);
}

#[test]
fn refuses_a_delta_that_does_not_match_the_base() {
    let base = build_entries(&[["model.w", "F16", "1", "0,2"], ["mask", "BOOL", "2", "2,4"]]);
    for (entry, expected) in [
        (["x", "F32", "1", "0,4"], r#""x" is not in the base model"#),
        (["_orig_mod.model.w", "F32", "1", "0,4"], r#"which has "model.w""#),
        (["w", "F32", "1", "0,4"], r#"which has "model.w""#),
        (["model.w", "F32", "1,1", "0,4"], "has shape [1, 1], but [1] in the base"),
        (["mask", "BOOL", "4", "0,4"], "has shape [4], but [2] in the base"),
        (["model.w", "I32", "1", "0,4"], "has dtype I32, but F16 in the base"),
    ] {
        assert_refused(|| create_delta_ingest(&base, 1.0), &build_entries(&[entry]), expected);
    }
    for mask_dtype in [Dtype::I16, Dtype::F16] {
        let mask = create_tensor("mask", mask_dtype, &[1; 4]);
        let build_delta = |value: f32| {
            build_file(&[create_tensor("model.w", Dtype::F32, &value.to_le_bytes()), mask.clone()])
        };
        ingest_file(create_delta_ingest(&base, 1.0), &build_delta(1e-45), 1).unwrap();
        assert_refused(|| create_delta_ingest(&base, 1.0), &build_delta(-0.0), "is zero");
    }
}

#[test]
fn refuses_non_finite_elements_in_a_delta_but_not_in_a_base() {
    for dtype in [Dtype::F32, Dtype::BF16, Dtype::F16] {
        for (value, name) in
            [(-f32::NAN, "NaN"), (f32::INFINITY, "infinity"), (f32::NEG_INFINITY, "-infinity")]
        {
            for index in [0, 1, 250, 299] {
                let mut data = vec![0; 300 * dtype.get_size()];
                let element = data.chunks_mut(dtype.get_size()).nth(index).unwrap();
                dtype.to_float().unwrap().encode_element(value, element);
                let file = build_file(&[create_tensor("w", dtype, &data)]);
                let expected = format!(r#""w" holds {name} at index {index};"#);
                assert_refused(|| create_delta_ingest(&file, 1.0), &file, &expected);
            }
        }
    }
}

#[test]
fn accepts_exactly_the_terms_below_two_to_the_sixtieth() {
    // The first refused magnitudes: 2^60, 2^40, 2^70, and 2^60 / 3 rounded up.
    for (weight, f32_bits, bf16_bits) in [
        (1.0, 0x5d80_0000u32, 0x5d80u32),
        (1_048_576.0, 0x5380_0000, 0x5380),
        (1.0 / 1024.0, 0x6280_0000, 0x6280),
        (3.0, 0x5caa_aaab, 0x5cab),
    ] {
        for (dtype, bits) in [(Dtype::F32, f32_bits), (Dtype::BF16, bf16_bits | 0x8000)] {
            let build_delta = |bits: u32| {
                build_file(&[create_tensor("w", dtype, &bits.to_le_bytes()[..dtype.get_size()])])
            };
            let create_ingest = || create_delta_ingest(&build_delta(0), weight);
            ingest_file(create_ingest(), &build_delta(bits - 1), 1).unwrap();
            assert_refused(create_ingest, &build_delta(bits), &format!("by weight {weight},"));
        }
    }
    let largest_f16 = build_file(&[create_tensor("w", Dtype::F16, &[0xff, 0x7b])]);
    ingest_file(create_delta_ingest(&largest_f16, 1_048_576.0), &largest_f16, 1).unwrap();
}

#[test]
fn stays_failed_after_an_error() {
    let mut file = build_entries(&[["w", "F32", "1", "0,4"]]);
    let mut ingest = create_delta_ingest(&file, 1.0);
    file.truncate(file.len() - 4);
    let write = &mut |_, _: &[u8]| Ok(());
    ingest.consume_bytes(&file, write).unwrap();
    assert!(ingest.consume_bytes(&f32::NAN.to_le_bytes(), write).is_err());
    assert!(ingest.consume_bytes(&[0; 4], write).is_err());
    assert!(ingest.finish().is_err());
}

#[test]
fn stops_parsing_a_delta_with_far_more_tensors_than_its_base() {
    let base = build_entries(&[["w", "F32", "1", "0,4"]]);
    let names = Vec::from_iter((0..2000).map(|index| index.to_string()));
    let mut entries = Vec::from_iter(names.iter().map(|name| [name, "F32", "0", "0,0"]));
    // A parser that reaches this entry reports it instead.
    entries.push(["last", "F32", "-1", "0,4"]);
    assert_refused(
        || create_delta_ingest(&base, 1.0),
        &build_entries(&entries),
        "over 1025 tensors",
    );
}

#[test]
fn refuses_an_entry_that_is_an_array() {
    assert_invalid_base(&frame_header(r#"{"w":["F32",[1],[0,4]]}"#, &[0; 4]), "expected an object");
}
