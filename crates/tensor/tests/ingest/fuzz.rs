//! Mutated files never cause a panic, and accepted ones hold what the `safetensors` library reads.

use mergemesh_tensor::{Dtype, Layout};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use safetensors::SafeTensors;

use crate::fixture::{build_file, create_base_ingest, create_tensor, ingest_file};

const TOKENS: [&str; 16] = [
    "0",
    "1",
    "8",
    "-",
    ",",
    "[",
    "}",
    "\"",
    " ",
    "\\u0000",
    "1e9",
    ",0",
    ",1",
    "F32",
    "18446744073709551615",
    "4294967296",
];

fn mutate_file(rng: &mut StdRng, file: &mut Vec<u8>) {
    let (old_size, index) = (file.len(), rng.random_range(8..file.len()));
    let end = (index + rng.random_range(0..4)).min(old_size);
    match rng.random_range(0..5) {
        0 => file[rng.random_range(0..old_size)] ^= 1 << rng.random_range(0..8),
        1 => _ = file.drain(index..end),
        2 => _ = file.splice(index..index, file[8..end].to_vec()),
        _ => _ = file.splice(index..end, TOKENS[rng.random_range(0..TOKENS.len())].bytes()),
    }
    // Keeping the length prefix consistent lets most mutations reach the checks after it.
    if rng.random_ratio(9, 10) {
        let length = u64::from_le_bytes(file.as_chunks().0[0]);
        let length = length.wrapping_add(file.len() as u64).wrapping_sub(old_size as u64);
        file[..8].copy_from_slice(&length.to_le_bytes());
    }
}

#[test]
fn survives_mutated_files() {
    let rng = &mut StdRng::seed_from_u64(1);
    let original = build_file(&[
        create_tensor("c", Dtype::Bool, &[1]),
        create_tensor("a", Dtype::BF16, &[2; 6]),
        create_tensor("empty", Dtype::I64, &[]),
        create_tensor("b", Dtype::F32, &[3; 8]),
    ]);
    let (mut compared_count, mut refused_count) = (0, 0);
    for _ in 0..100_000 {
        let mut file = original.clone();
        for _ in 0..rng.random_range(1..4) {
            mutate_file(rng, &mut file);
        }
        let result = ingest_file(create_base_ingest(), &file, rng.random_range(1..300));
        assert_eq!(result, ingest_file(create_base_ingest(), &file, usize::MAX));
        assert!(Layout::read(&file).is_err(), "no mutation produces the canonical form");
        let Ok(canonical) = result else {
            refused_count += 1;
            continue;
        };
        let actual = SafeTensors::deserialize(&canonical).unwrap();
        // The library is stricter about `__metadata__`, which the canonical form omits.
        let Ok(expected) = SafeTensors::deserialize(&file) else { continue };
        assert_eq!(actual.len(), expected.len());
        for (name, tensor) in expected.iter() {
            assert_eq!(actual.tensor(name).unwrap(), tensor);
        }
        compared_count += 1;
    }
    assert!(compared_count > 1000 && refused_count > 1000, "{compared_count}, {refused_count}");
}
