//! Lossless encodings of a payload's canonical form. `docs/internals/encodings.md` defines every
//! byte.
//!
//! | Module | Job |
//! |---|---|
//! | `container` | The header, the index of tensors and frames, and the trailer |
//! | `frame` | Selects the encoding of one frame, and checks what it decodes to |
//! | `low_rank` | A LoRA layer's factors |
//! | `difference` | A checkpoint's difference from the base, in units in the last place |
//! | `reference` | The previous payload, against which a chained one is encoded |
//! | `planes` | Zero runs and byte planes |
//! | `entropy` | The entropy coder of byte streams |
//! | `encoder` | [`encode_payload`] for random access, [`StreamEncoder`] for a stream |
//! | `decoder` | [`Decoder`]: verification, the merge's reader, and the canonical bytes |
//! | `patch` | Turns a range of one model into that of another |

mod base;
mod bit_stream;
mod container;
mod decoder;
mod difference;
mod encoder;
mod entropy;
mod error;
mod factor_cache;
mod fields;
mod frame;
mod hashes;
mod low_rank;
mod ones;
mod parallel;
mod patch;
mod planes;
mod possession;
mod ranges;
mod reference;

pub use base::Base;
pub use container::{CONTENT_TYPE, Container, Header, MAGIC_SIZE, compute_max_size, is_encoded};
pub use decoder::{CanonicalSource, Decoder, DeltaLimits, EarlyVerification, VerifiedPayload};
pub use difference::subtract_elements;
pub use encoder::{
    Codec, EncodeOptions, PayloadSource, StreamEncoder, encode_payload, encode_with_progress,
};
pub use error::{find_damaged_reference, is_base_error};
pub use factor_cache::FactorCache;
pub use frame::FRAME_LENGTH;
pub use hashes::{compute_chunk_hashes, compute_payload_hash, compute_sample_hash};
pub use low_rank::Factors;
pub use patch::{
    MAX_CHAIN_LENGTH, MAX_PATCH_SIZE, MIN_PATCH_SIZE, PatchDecoder, PatchEncoder,
    append_stored_frame, apply_model_patches, compute_patch_checksum, encode_model_patch,
};
pub use possession::{combine_chunk_proofs, prove_chunk, prove_possession};
pub use ranges::read_canonical_range;
pub use reference::{MAX_LINK_COUNT, Reference};

#[cfg(target_endian = "big")]
compile_error!("the codec reads little-endian elements in place");
