//! Containers that release e6447fa wrote stay readable.

use std::sync::Arc;

use mergemesh_codec::Base;
use mergemesh_types::Hash;

use crate::fixture::*;

const BASE: &[u8] = include_bytes!("../fixtures/base.safetensors");
/// Its tensors are factors, a difference and planes.
const CONTAINER: &[u8] = include_bytes!("../fixtures/container-1.bin");
const PAYLOAD_HASH: &str = "a7666d29ba8767901093695b3b8c38a5c579b3ccf877348f0c6be0726f41737a";

#[test]
fn a_container_of_format_1_decodes_to_its_payload() {
    let base = Base::open(Hash::hash_bytes(BASE), Arc::new(BASE.to_vec())).unwrap();
    verify_delta(CONTAINER, &base).unwrap();
    let bytes = decode_payload(&open_decoder(CONTAINER, &base).unwrap());
    assert_eq!((CONTAINER[8], Hash::hash_bytes(&bytes).to_string()), (1, PAYLOAD_HASH.into()));
}
