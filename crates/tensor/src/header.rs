//! Parses the header of any safetensors file. The `safetensors` crate is not used here because it
//! needs the whole file in memory and silently keeps the last of two tensors with one name.

use std::{fmt, ops::Range};

use serde::{Deserialize, Deserializer, de};

use crate::{Dtype, PayloadError, TensorSpec};

/// The limit on a header's JSON text, in bytes: enough for about 100,000 tensors.
pub const MAX_HEADER_SIZE: u64 = 16 << 20;
/// The limit for a model, whose header has its base's tensors and also metadata.
pub const MAX_MODEL_HEADER_SIZE: u64 = MAX_HEADER_SIZE + 4096;
/// The limit on a tensor's name, in bytes.
pub const MAX_NAME_SIZE: usize = 1024;
/// The limit on a tensor's dimension count.
pub const MAX_RANK: usize = 64;

/// No canonical header has room for more tensors, since each takes over 48 bytes of it.
pub(crate) const MAX_TENSOR_COUNT: usize = MAX_HEADER_SIZE as usize / 48;

pub(crate) const METADATA_KEY: &str = "__metadata__";
pub(crate) const LENGTH_SIZE: usize = 8;

/// A parsed header whose tensors cover the data section exactly.
pub(crate) struct FileHeader {
    /// Each tensor with its byte range in the file, in file order.
    pub tensors: Vec<(TensorSpec, Range<u64>)>,
    pub data_start: u64,
    pub file_size: u64,
}

impl FileHeader {
    /// Checks the size of the whole file, which is at least `data_start`.
    pub fn check_file_size(&self, size: u64) -> Result<(), PayloadError> {
        let expected_size = self.file_size;
        if size > expected_size {
            return Err(PayloadError::TrailingBytes { expected_size });
        }
        match self.tensors.iter().find(|(_, range)| range.end > size) {
            Some((spec, _)) => {
                Err(PayloadError::TruncatedData { name: spec.name.clone(), size, expected_size })
            }
            None => Ok(()),
        }
    }
}

/// Collects a header from pieces of any size.
#[derive(Default)]
pub(crate) struct HeaderBuffer {
    bytes: Vec<u8>,
    may_be_model: bool,
}

impl HeaderBuffer {
    pub fn for_model() -> Self {
        Self { may_be_model: true, ..Self::default() }
    }

    /// Consumes header bytes from the front of `input`. Returns the length prefix and the JSON text
    /// once both are complete.
    pub fn consume_bytes(&mut self, input: &mut &[u8]) -> Result<Option<Vec<u8>>, PayloadError> {
        // One byte past the length prefix tells another file format from an oversized header.
        if !self.fill_to(LENGTH_SIZE + 1, input) {
            return Ok(None);
        }
        let size = u64::from_le_bytes(self.bytes.as_chunks().0[0]);
        let first_byte = self.bytes[LENGTH_SIZE];
        let is_json = size > 0 && (first_byte == b'{' || first_byte.is_ascii_whitespace());
        let max_size = if self.may_be_model { MAX_MODEL_HEADER_SIZE } else { MAX_HEADER_SIZE };
        if !is_json || size > max_size {
            return Err(match identify_format(&self.bytes) {
                Some(description) => PayloadError::NotSafetensors(description),
                None if is_json => PayloadError::HeaderTooLarge { size },
                None => PayloadError::NotSafetensors(
                    "expected an 8-byte header length followed by a JSON object",
                ),
            });
        }
        let is_complete = self.fill_to(LENGTH_SIZE + size as usize, input);
        Ok(is_complete.then(|| std::mem::take(&mut self.bytes)))
    }

    /// Returns the error for input that ends before the header is complete.
    pub fn describe_truncation(&self) -> PayloadError {
        match self.bytes.len() as u64 {
            0 => PayloadError::Empty,
            size => PayloadError::TruncatedHeader { size },
        }
    }

    fn fill_to(&mut self, size: usize, input: &mut &[u8]) -> bool {
        let count = size.saturating_sub(self.bytes.len()).min(input.len());
        self.bytes.extend_from_slice(&input[..count]);
        *input = &input[count..];
        self.bytes.len() >= size
    }
}

fn identify_format(prefix: &[u8]) -> Option<&'static str> {
    Some(match prefix {
        [b'P', b'K', 3, 4, ..] => {
            "it is a zip archive, as torch.save and numpy.savez write; \
             save the tensors with safetensors.torch.save_file"
        }
        [0x80, 2..=5, ..] => {
            "it is a Python pickle; save the tensors with safetensors.torch.save_file"
        }
        [0x1f, 0x8b, ..] => "it is gzip data; decompress it first",
        [b'G', b'G', b'U', b'F', ..] => "it is a GGUF file",
        _ if prefix.starts_with(b"version h") => {
            "it is a Git LFS pointer; run `git lfs pull` to download the file itself"
        }
        _ if prefix.iter().all(|byte| byte.is_ascii_graphic() || byte.is_ascii_whitespace()) => {
            "it is text, such as a shard index, an error page or a multipart form"
        }
        _ => return None,
    })
}

#[derive(Deserialize)]
struct Entry {
    dtype: String,
    #[serde(deserialize_with = "deserialize_shape")]
    shape: Vec<u64>,
    data_offsets: [u64; 2],
}

/// Accepts an [`Entry`] only as an object. serde would also take an array, which has half the text
/// for the same memory.
struct EntryObject;

impl<'de> de::DeserializeSeed<'de> for EntryObject {
    type Value = Entry;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Entry, D::Error> {
        deserializer.deserialize_map(self)
    }
}

impl<'de> de::Visitor<'de> for EntryObject {
    type Value = Entry;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object with dtype, shape and data_offsets")
    }

    fn visit_map<A: de::MapAccess<'de>>(self, map: A) -> Result<Entry, A::Error> {
        Entry::deserialize(de::value::MapAccessDeserializer::new(map))
    }
}

/// Stores at most [`MAX_RANK`] lengths, and only counts the others.
struct ShapeVisitor;

impl<'de> de::Visitor<'de> for ShapeVisitor {
    type Value = Vec<u64>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of lengths")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut lengths: A) -> Result<Vec<u64>, A::Error> {
        let (mut shape, mut rank) = (Vec::new(), 0);
        while let Some(length) = lengths.next_element::<u64>()? {
            rank += 1;
            shape.extend((rank <= MAX_RANK).then_some(length));
        }
        if rank > MAX_RANK {
            let message = format!("the shape has {rank} dimensions; the limit is {MAX_RANK}");
            return Err(de::Error::custom(message));
        }
        Ok(shape)
    }
}

fn deserialize_shape<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u64>, D::Error> {
    deserializer.deserialize_seq(ShapeVisitor)
}

/// Keeps duplicate names, and records the name whose entry is being parsed. It fails as soon as
/// `entries` exceed `max_tensor_count`.
struct EntryVisitor<'a> {
    entries: &'a mut Vec<(String, Entry)>,
    max_tensor_count: usize,
    current_name: &'a mut Option<String>,
}

impl<'de> de::Visitor<'de> for EntryVisitor<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        while let Some(name) = map.next_key::<String>()? {
            if name == METADATA_KEY {
                map.next_value::<de::IgnoredAny>()?;
                continue;
            }
            match map.next_value_seed(EntryObject) {
                Ok(entry) => self.entries.push((name, entry)),
                Err(error) => {
                    *self.current_name = Some(name);
                    return Err(error);
                }
            }
            if self.entries.len() > self.max_tensor_count {
                return Err(de::Error::custom("too many tensors"));
            }
        }
        Ok(())
    }
}

/// Bounds the input text that an error message repeats.
pub(crate) fn truncate_text(text: &str) -> String {
    text.chars().take(200).collect()
}

fn parse_entries(
    json: &[u8],
    max_tensor_count: usize,
) -> Result<Vec<(String, Entry)>, PayloadError> {
    let (mut entries, mut current_name) = (Vec::new(), None);
    let mut deserializer = serde_json::Deserializer::from_slice(json);
    let result = deserializer.deserialize_map(EntryVisitor {
        entries: &mut entries,
        max_tensor_count,
        current_name: &mut current_name,
    });
    if entries.len() > max_tensor_count {
        return Err(PayloadError::TooManyTensors { limit: max_tensor_count });
    }
    result.and_then(|()| deserializer.end().map(|()| entries)).map_err(|error| {
        let cause = truncate_text(&error.to_string());
        PayloadError::MalformedHeader(match current_name {
            Some(name) => format!("tensor {:?}: {cause}", truncate_text(&name)),
            None => cause,
        })
    })
}

/// Parses the result of [`HeaderBuffer::consume_bytes`].
pub(crate) fn parse_header(bytes: &[u8]) -> Result<FileHeader, PayloadError> {
    parse_header_with_limit(bytes, MAX_TENSOR_COUNT)
}

/// Like [`parse_header`], with memory in proportion to `max_tensor_count` at most.
pub(crate) fn parse_header_with_limit(
    bytes: &[u8],
    max_tensor_count: usize,
) -> Result<FileHeader, PayloadError> {
    let mut entries = parse_entries(&bytes[LENGTH_SIZE..], max_tensor_count)?;
    entries.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    if let Some(pair) = entries.windows(2).find(|pair| pair[0].0 == pair[1].0) {
        return Err(PayloadError::DuplicateTensor { name: truncate_text(&pair[0].0) });
    }
    entries.sort_by_key(|(_, entry)| entry.data_offsets);

    let data_start = bytes.len() as u64;
    let mut tensors = Vec::with_capacity(entries.len());
    let mut end = 0;
    for (name, Entry { dtype, shape, data_offsets: offsets }) in entries {
        let Some(dtype) = Dtype::from_name(&dtype) else {
            let (name, dtype) = (truncate_text(&name), truncate_text(&dtype));
            return Err(PayloadError::UnsupportedDtype { name, dtype });
        };
        let spec = TensorSpec { name, dtype, shape };
        let size = spec.compute_size()?;
        let start = offsets[0];
        if offsets[1].checked_sub(start) != Some(size) {
            return Err(PayloadError::WrongDataSize { name: spec.name, offsets, size });
        } else if start < end {
            return Err(PayloadError::Overlap { name: spec.name, start, end });
        } else if start > end {
            return Err(PayloadError::Gap { name: spec.name, start, end });
        }
        end = offsets[1];
        // A sum that saturates exceeds every size limit.
        tensors.push((spec, data_start.saturating_add(start)..data_start.saturating_add(end)));
    }
    Ok(FileHeader { tensors, data_start, file_size: data_start.saturating_add(end) })
}
