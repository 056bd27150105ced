//! The final name of a blob's file, which describes the whole [`BlobFile`].

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use mergemesh_types::{BlobFile, BlobRef, Hash, MAX_BLOB_SIZE, StoredBlob, StoredForm};

/// A hash and the low 6 bytes of a size. Four hexadecimal hashes would exceed a name's 255 bytes, so the
/// three entries of a chained blob are in base64.
const COMPACT_ENTRY_SIZE: usize = 38;

pub(super) fn format_final_name(BlobFile { blob, file_id }: BlobFile) -> String {
    let payload = (!blob.is_canonical()).then(|| blob.get_payload());
    let entries = payload.into_iter().chain(blob.iter_dependencies());
    let suffix: String = if blob.get_reference().is_some() {
        let encode_entry = |BlobRef { hash, size }| {
            hash.0.into_iter().chain(size.to_le_bytes()).take(COMPACT_ENTRY_SIZE)
        };
        format!(".{}", URL_SAFE_NO_PAD.encode(Vec::from_iter(entries.flat_map(encode_entry))))
    } else {
        entries.map(|BlobRef { hash, size }| format!(".{hash}.{size}")).collect()
    };
    format!("{}.{}.{file_id:016x}{suffix}", blob.hash, blob.size)
}

fn create_entry(hash: Hash, size: u64) -> Option<BlobRef> {
    (size <= MAX_BLOB_SIZE).then_some(BlobRef { hash, size })
}

fn parse_entry(hash: &str, size: &str) -> Option<BlobRef> {
    create_entry(hash.parse().ok()?, size.parse().ok()?)
}

fn parse_chained_form(text: &str) -> Option<StoredForm> {
    let decode_entry = |entry: &[u8; COMPACT_ENTRY_SIZE]| {
        let (hash, size_bytes) = entry.split_first_chunk()?;
        let size = size_bytes.iter().rev().fold(0, |size, byte| size << 8 | u64::from(*byte));
        create_entry(Hash(*hash), size)
    };
    let bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
    let ([payload, base, reference], []) = bytes.as_chunks() else { return None };
    Some(StoredForm::Chained {
        payload: decode_entry(payload)?,
        base: decode_entry(base)?,
        reference: decode_entry(reference)?,
    })
}

pub(crate) fn parse_final_name(name: &str) -> Option<BlobFile> {
    let parts: Vec<_> = name.split('.').collect();
    let ([hash, size, file_id], encoding) = parts.split_first_chunk()?;
    let BlobRef { hash, size } = parse_entry(hash, size)?;
    let form = match *encoding {
        [] => StoredForm::Canonical,
        [entries] => parse_chained_form(entries)?,
        [hash, size] => StoredForm::Encoded { payload: parse_entry(hash, size)?, base: None },
        [hash, size, base_hash, base_size] => StoredForm::Encoded {
            payload: parse_entry(hash, size)?,
            base: Some(parse_entry(base_hash, base_size)?),
        },
        _ => return None,
    };
    let file_id = u64::from_str_radix(file_id, 16).ok()?;
    Some(BlobFile { blob: StoredBlob { hash, size, form }, file_id })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_form_has_a_name_of_at_most_255_bytes_that_parses_to_its_file() {
        let [stored, payload, base, reference] = [0, 1, 2, 3]
            .map(|index| BlobRef { hash: Hash([index; 32]), size: MAX_BLOB_SIZE - index as u64 });
        for form in [
            StoredForm::Canonical,
            StoredForm::Encoded { payload, base: None },
            StoredForm::Encoded { payload, base: Some(base) },
            StoredForm::Chained { payload, base, reference },
        ] {
            let blob = StoredBlob { hash: stored.hash, size: stored.size, form };
            let file = BlobFile { blob, file_id: u64::MAX };
            let name = format_final_name(file);
            assert!(name.len() <= 255, "{name}");
            assert_eq!(parse_final_name(&name), Some(file));
        }
    }
}
