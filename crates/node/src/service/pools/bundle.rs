//! Converts a tar archive of config and tokenizer files into a bundle.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use mergemesh_api::{ApiError, ErrorCode, MAX_FILE_COUNT, quote_text, validate_file_name};
use mergemesh_checkpoint::check_weights_key;
use mergemesh_crdt::BundledFile;
use mergemesh_tensor::{Dtype, Layout, TensorSpec};
use mergemesh_types::{BlobRef, CHUNK_SIZE, Hash};
use serde::de::IgnoredAny;

const BLOCK_SIZE: u64 = 512;

fn describe_invalid_archive(cause: impl ToString) -> ApiError {
    let cause = quote_text(&cause.to_string());
    ApiError::new(ErrorCode::InvalidPayload, format!("the tar archive is invalid: {cause}"))
}

/// A pool's files never change, so one that `transformers` cannot parse must not be stored. Python
/// refuses a byte order mark, and reads and writes `NaN` and `Infinity`.
///
/// Returns the size of `content` without such a mark.
fn check_json(content: &[u8]) -> anyhow::Result<usize> {
    let text = str::from_utf8(content)?.trim_start_matches('\u{feff}');
    if serde_json::from_str::<IgnoredAny>(text).is_err() {
        let mut copy = text.as_bytes().to_vec();
        for (constant, number) in [("NaN", "0.0"), ("Infinity", "0.000000")] {
            for (index, _) in text.match_indices(constant) {
                copy[index..][..number.len()].copy_from_slice(number.as_bytes());
            }
        }
        serde_json::from_slice::<IgnoredAny>(&copy)?;
    }
    Ok(text.len())
}

/// Checks the bytes after the last entry. Only the marker shows that no entry is missing, and an
/// entry after it would be ignored.
fn check_end_marker(rest: &[u8]) -> Result<(), ApiError> {
    if (rest.len() as u64) < BLOCK_SIZE {
        Err(describe_invalid_archive("it has no end marker, so it is truncated"))
    } else if rest.iter().any(|byte| *byte != 0) {
        Err(describe_invalid_archive("it has data after its end marker"))
    } else {
        Ok(())
    }
}

/// Returns the range of each file in `archive`, so that none is copied.
fn parse_archive(archive: &[u8]) -> Result<BTreeMap<String, Range<usize>>, ApiError> {
    let (mut files, mut end_offset) = (BTreeMap::new(), 0);
    for entry in tar::Archive::new(archive).entries().map_err(describe_invalid_archive)? {
        let entry = entry.map_err(describe_invalid_archive)?;
        end_offset = entry.raw_file_position().saturating_add(entry.size());
        let path = String::from_utf8_lossy(&entry.path_bytes()).into_owned();
        let name = path.strip_prefix("./").unwrap_or(&path);
        let entry_type = entry.header().entry_type();
        // `tar -C DIR .` lists each directory, and macOS adds `._NAME` for extended attributes.
        let has_attributes = name.rsplit('/').next().is_some_and(|last| last.starts_with("._"));
        if entry_type.is_dir() || has_attributes || entry_type.is_pax_global_extensions() {
            continue;
        }
        validate_file_name(name)?;
        let refuse_file = |cause: &str| Err(describe_invalid_archive(format!("{name} {cause}")));
        if !entry_type.is_file() {
            return refuse_file("is not a regular file; use tar --dereference");
        }
        let mut range = entry.raw_file_position() as usize..end_offset as usize;
        let Some(content) = archive.get(range.clone()) else { return refuse_file("is truncated") };
        if content.starts_with(b"version https://git-lfs") {
            return refuse_file("is a Git LFS pointer; run git lfs pull");
        }
        if name.ends_with(".json") {
            range.start = range.end
                - check_json(content).map_err(|cause| {
                    ApiError::new(
                        ErrorCode::InvalidPayload,
                        format!("{name} is not valid JSON: {cause}"),
                    )
                })?;
        }
        check_weights_key(name, &archive[range.clone()])
            .map_err(|cause| ApiError::new(ErrorCode::InvalidPayload, cause))?;
        if files.insert(name.to_owned(), range).is_some() {
            return refuse_file("occurs twice");
        }
    }
    if !(1..=MAX_FILE_COUNT).contains(&files.len()) {
        let cause = format!("expected 1 to {MAX_FILE_COUNT} files, got {}", files.len());
        return Err(describe_invalid_archive(cause));
    }
    let end_offset = end_offset.min(archive.len() as u64).next_multiple_of(BLOCK_SIZE);
    check_end_marker(archive.get(end_offset as usize..).unwrap_or_default())?;
    Ok(files)
}

/// Returns the bundle's pieces and file table. The bundle is a canonical safetensors file with one
/// U8 tensor for each file, so it is stored and replicated like any payload.
pub(crate) fn create_bundle(archive: &Bytes) -> Result<(Vec<Bytes>, Vec<BundledFile>), ApiError> {
    let contents = parse_archive(archive)?;
    let specs = contents.iter().map(|(name, content)| TensorSpec {
        name: name.clone(),
        dtype: Dtype::U8,
        shape: vec![content.len() as u64],
    });
    let layout = Layout::new(specs.collect()).map_err(describe_invalid_archive)?;
    let (mut pieces, mut files) = (vec![Bytes::copy_from_slice(layout.get_header())], Vec::new());
    for tensor in layout.get_tensors() {
        let bytes = archive.slice(contents[&tensor.name].clone());
        let content = BlobRef { hash: Hash::hash_bytes(&bytes), size: bytes.len() as u64 };
        files.push(BundledFile { name: tensor.name.clone(), offset: tensor.range.start, content });
        // An upload copies each piece.
        pieces.extend(bytes.chunks(CHUNK_SIZE).map(|piece| bytes.slice_ref(piece)));
    }
    Ok((pieces, files))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_an_archive_that_may_lack_an_entry() {
        let mut builder = tar::Builder::new(Vec::new());
        for name in ["config.json", "vocab.txt"] {
            let mut header = tar::Header::new_gnu();
            header.set_size(2);
            builder.append_data(&mut header, name, &b"{}"[..]).unwrap();
        }
        let archive = builder.into_inner().unwrap();
        assert_eq!(parse_archive(&archive).unwrap().len(), 2);
        for size in 0..5 * BLOCK_SIZE as usize {
            assert!(parse_archive(&archive[..size]).is_err(), "size {size}");
        }
        assert!(parse_archive(&archive.repeat(2)).is_err());
    }
}
