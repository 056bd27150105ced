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
