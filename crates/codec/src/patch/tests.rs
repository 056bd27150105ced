use std::{collections::HashMap, iter::repeat};

use mergemesh_tensor::{Dtype, TensorSpec};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

fn create_layout(tensors: impl IntoIterator<Item = (Dtype, u64)>) -> Layout {
    let create_spec = |(index, (dtype, length))| TensorSpec {
        name: format!("tensor{index}"),
        dtype,
        shape: vec![length],
    };
    Layout::new(tensors.into_iter().enumerate().map(create_spec).collect()).unwrap()
}

/// Returns the patch for a node, and that for a client.
fn encode_patches(layout: &Layout, offset: usize, reference: &[u8], target: &[u8]) -> [Vec<u8>; 2] {
    [PatchEncoder::default(), PatchEncoder::for_clients()].map(|mut encoder| {
        let mut patch = Vec::new();
        encoder.write_patch(layout, offset as u64, reference, target, &mut patch);
        patch
    })
}

/// Returns random bytes, and a copy in which each byte changes with `probability`.
fn create_pair(random: &mut StdRng, size: usize, probability: f64) -> [Vec<u8>; 2] {
    let (reference, max_change): (Vec<u8>, _) =
        ((0..size).map(|_| random.random()).collect(), [1, 3, 255][random.random_range(0..3)]);
    let change_byte = |byte: &u8| match random.random_bool(probability) {
        true => byte.wrapping_add(random.random_range(1..=max_change)),
        false => *byte,
    };
    let target = reference.iter().map(change_byte).collect();
    [reference, target]
}

#[test]
fn restores_any_range_of_any_dtypes_at_every_simd_level() {
    check_round_trips(PatchEncoder::with_level);
    check_round_trips(|level| PatchEncoder { lists: None, ..PatchEncoder::with_level(level) });
}

fn check_round_trips(create_encoder: impl Fn(Level) -> PatchEncoder) {
    let random = &mut StdRng::seed_from_u64(1);
    let levels = [Level::new(), Level::baseline()];
    let (mut encoders, mut decoders) =
        (levels.map(create_encoder), levels.map(PatchDecoder::with_level));
    for case in 0..400 {
        let max_length = [3, 70, 5_000, 300_000][case % 4];
        let dtypes = (0..random.random_range(1..12)).map(|_| {
            (
                Dtype::ALL[random.random_range(0..Dtype::ALL.len())],
                random.random_range(0..max_length),
            )
        });
        let layout = create_layout(dtypes.collect::<Vec<_>>());
        let offset = random.random_range(0..layout.get_size());
        let size = CHUNK_SIZE.min((layout.get_size() - offset) as usize) - case % 2;
        let probability = [0.0001, 0.02, 0.2, 0.5, 1.0][case % 5];
        let [reference, target] = create_pair(random, size, probability);
        let patches = encoders.each_mut().map(|encoder| {
            let mut patch = Vec::new();
            encoder.write_patch(&layout, offset, &reference, &target, &mut patch);
            patch
        });
        assert!(patches[0] == patches[1], "case {case}");
        assert!(patches[0].len() <= MAX_PATCH_SIZE - (CHUNK_SIZE - size), "case {case}");
        for decoder in &mut decoders {
            let mut bytes = reference.clone();
            decoder.apply_patch(&patches[0], &mut bytes).unwrap();
            assert!(bytes == target, "case {case}");
            bytes.fill(0xa5);
            let checksum = decoder.write_target(&patches[0], &reference, &mut bytes).unwrap();
            assert!(bytes == target && checksum == compute_patch_checksum(&target), "case {case}");
        }
    }
}

fn get_first_kind(patch: &[u8]) -> SectionKind {
    SECTION_KINDS[usize::from(patch[MIN_PATCH_SIZE])]
}

#[test]
fn a_list_restores_every_difference_and_the_longest_gap() {
    let random = &mut StdRng::seed_from_u64(4);
    let (length, mut decoder) = (CHUNK_SIZE / 2, PatchDecoder::default());
    let mut cases = vec![vec![(0, 1)], vec![(length - 1, 0x8000)], vec![(0, 7), (length - 1, 7)]];
    // Equal numbers give one symbol every state, and powers of two reach each bit length.
    cases.push(Vec::from_iter((0..length).step_by(8).map(|index| (index, 1))));
    cases.push(Vec::from_iter((0..17).map(|shift| (1 << shift, 1 << (shift % 16)))));
    cases.extend((0..4).map(|start| {
        Vec::from_iter((0..length).step_by(8).zip((1 + start..=u16::MAX).step_by(4)))
    }));
    for (dtype, changes) in [Dtype::BF16, Dtype::F16].iter().flat_map(|it| repeat(it).zip(&cases)) {
        let reference: Vec<u16> = (0..length).map(|_| random.random()).collect();
        let mut target = reference.clone();
        for &(index, difference) in changes {
            target[index] = target[index].wrapping_add(difference);
        }
        let [reference, target]: [&[u8]; 2] = [&reference[..], &target].map(bytemuck::cast_slice);
        let layout = create_layout([(*dtype, 1 << 20)]);
        let [patch, _] = encode_patches(&layout, CHUNK_SIZE, reference, target);
        assert_eq!(get_first_kind(&patch), SectionKind::List(dtype.to_float().unwrap()));
        let mut bytes = reference.to_vec();
        decoder.apply_patch(&patch, &mut bytes).unwrap();
        assert!(bytes == target, "{:?}", changes[0]);
    }
}

#[test]
fn the_patch_of_a_model_has_no_list_since_released_clients_refuse_it() {
    let layout = create_layout([(Dtype::BF16, 5000)]);
    let reference = [layout.get_header(), &[7; 10_000]].concat();
    let (mut target, mut frames) = (reference.clone(), Vec::new());
    target[layout.get_header().len()..].iter_mut().step_by(100).for_each(|byte| *byte += 1);
    let append_frames = |batch| {
        frames.extend(batch);
        Ok(())
    };
    encode_model_patch(&reference, &target, 1, append_frames).unwrap();
    assert_eq!(get_first_kind(&frames[size_of::<u32>()..]), SectionKind::Bitmap(FloatDtype::BF16));
    let [patch, _] = encode_patches(&layout, 0, &reference, &target);
    assert_eq!(get_first_kind(&patch), SectionKind::List(FloatDtype::BF16));
}

#[test]
fn an_unchanged_range_costs_only_the_checksum_and_still_detects_another_reference() {
    let mut bytes = vec![7; CHUNK_SIZE];
    let [patch, _] = encode_patches(&create_layout([(Dtype::BF16, 1 << 20)]), 0, &bytes, &bytes);
    assert_eq!(patch.len(), MIN_PATCH_SIZE);
    PatchDecoder::default().apply_patch(&patch, &mut bytes).unwrap();
    bytes[1000] = 8;
    let error = PatchDecoder::default().apply_patch(&patch, &mut bytes).unwrap_err();
    assert!(error.to_string().contains("checksum"), "{error}");
}

#[test]
fn refuses_a_damaged_patch_unless_it_still_gives_the_target() {
    let (random, mut decoder) = (&mut StdRng::seed_from_u64(2), PatchDecoder::default());
    let layout =
        create_layout([Dtype::I64, Dtype::F32, Dtype::BF16, Dtype::F16].map(|dtype| (dtype, 3001)));
    let mut refused_count = 0;
    for case in 0..120 {
        let probability = [0.002, 0.05, 0.2][case % 3];
        let [reference, target] = create_pair(random, layout.get_size() as usize, probability);
        let patch = &encode_patches(&layout, 0, &reference, &target)[case % 2];
        for _ in 0..300 {
            let (mut damaged, mut bytes) = (patch.clone(), reference.clone());
            let index = random.random_range(0..patch.len());
            match random.random_range(0..4) {
                0 => damaged.truncate(index),
                1 => damaged.insert(index, random.random()),
                2 => damaged[index] = [0, 255][index % 2],
                _ => damaged[index] ^= 1 << random.random_range(0..8),
            }
            match decoder.apply_patch(&damaged, &mut bytes) {
                Ok(()) => assert!(bytes == target),
                Err(error) => {
                    assert_eq!(error.kind(), io::ErrorKind::InvalidData);
                    refused_count += 1;
                }
            }
        }
    }
    assert!(refused_count > 30_000, "{refused_count}");
}

/// Returns the bytes that the residuals need if each exponent of the reference has an ideal code.
fn compute_entropy(reference: &[u8], target: &[u8]) -> f64 {
    let (mut exponents, mut pairs) = (HashMap::<_, f64>::new(), HashMap::<_, f64>::new());
    for (&reference, &target) in reference.as_chunks().0.iter().zip(target.as_chunks().0) {
        let [reference, target] = [reference, target].map(u16::from_le_bytes);
        let exponent = reference >> 7 & 0xff;
        *exponents.entry(exponent).or_default() += 1.0;
        *pairs.entry((exponent, target.wrapping_sub(reference))).or_default() += 1.0;
    }
    let count_bits =
        |((exponent, _), count): (&(u16, u16), &f64)| count * (exponents[exponent] / count).log2();
    pairs.iter().map(count_bits).sum::<f64>() / 8.0
}

#[test]
fn stays_near_the_entropy_of_successive_versions() {
    let random = &mut StdRng::seed_from_u64(3);
    let layout = create_layout([(Dtype::BF16, 1 << 20)]);
    // The share of weights that an update affects, and its standard deviation. Where a small update
    // affects all, their exponents predict which ones change, and neither coding makes use of that.
    // The limits are those of a node's patch and of a client's.
    let cases = [
        (0.02, 5e-4, [1.08, 1.15]),
        (0.1, 2e-4, [1.05, 1.1]),
        (0.25, 1e-4, [1.05, 1.1]),
        (0.5, 4e-5, [1.15, 1.15]),
        (1.0, 5e-6, [1.32, 1.4]),
    ];
    for (density, scale, max_ratios) in cases {
        let (mut reference, mut target) = (vec![0; CHUNK_SIZE], vec![0; CHUNK_SIZE]);
        for (reference, target) in reference.chunks_mut(2).zip(target.chunks_mut(2)) {
            let is_updated = f32::from(random.random_bool(density));
            let mut sample_normal = || (0..12).map(|_| random.random::<f32>()).sum::<f32>() - 6.0;
            let weight = 0.03 * sample_normal();
            FloatDtype::BF16.encode_element(weight, reference);
            FloatDtype::BF16.encode_element(weight + is_updated * scale * sample_normal(), target);
        }
        let patches = encode_patches(&layout, CHUNK_SIZE, &reference, &target);
        for (patch, max_ratio) in patches.iter().zip(max_ratios) {
            let ratio = patch.len() as f64 / compute_entropy(&reference, &target);
            assert!(ratio < max_ratio, "density {density}, scale {scale}: {ratio}");
        }
    }
}
