//! `half` converts in hardware or in software, depending on the CPU. Both must follow the spec.

use half::f16;
use mergemesh_tensor::FloatDtype;

#[test]
fn rounds_to_nearest_even_between_every_pair_of_neighbours() {
    for (dtype, largest_bits) in [(FloatDtype::F16, 0x7bffu16), (FloatDtype::BF16, 0x7f7f)] {
        assert_eq!(dtype.decode_element(&largest_bits.to_le_bytes()), dtype.get_max());
        for bits in (0..largest_bits).flat_map(|bits| [bits, bits | 0x8000]) {
            let mut pair = Vec::new();
            dtype.decode_elements([bits, bits + 1].map(u16::to_le_bytes).as_flattened(), &mut pair);
            assert_eq!(pair[0].to_bits(), dtype.decode_element(&bits.to_le_bytes()).to_bits());
            let middle = (f64::from(pair[0]).midpoint(pair[1].into()) as f32).to_bits();
            for (input, expected) in [
                (pair[0].to_bits(), bits),
                (middle - 1, bits),
                (middle, bits.next_multiple_of(2)),
                (middle + 1, bits + 1),
            ] {
                let (value, mut element) = (f32::from_bits(input), [0; 2]);
                dtype.encode_element(value, &mut element);
                assert_eq!(u16::from_le_bytes(element), expected, "{dtype:?} {value:e}");
                if dtype == FloatDtype::F16 {
                    assert_eq!(
                        f16::from_f32_const(value).to_bits(),
                        expected,
                        "software {value:e}"
                    );
                }
            }
        }
    }
}

#[test]
fn sums_the_squares_of_any_count_and_magnitude_of_elements() {
    use mergemesh_tensor::FloatDtype::{BF16, F16, F32};
    for (dtype, scale) in [(F32, 1e-3), (F32, 1e20), (BF16, 1e-3), (BF16, 1e20), (F16, 1.0)] {
        for element_count in [0, 31, 2048, 100_003] {
            let mut bytes = vec![0; element_count * dtype.get_size()];
            for (index, element) in bytes.chunks_mut(dtype.get_size()).enumerate() {
                dtype.encode_element((index % 201) as f32 * scale - 100.0 * scale, element);
            }
            let values =
                bytes.chunks(dtype.get_size()).map(|it| f64::from(dtype.decode_element(it)));
            let expected: f64 = values.map(|value| value * value).sum();
            assert!(
                (dtype.sum_squares(&bytes) - expected).abs() <= 1e-6 * expected,
                "{dtype:?} {element_count}"
            );
        }
    }
}
