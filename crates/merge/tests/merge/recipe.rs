use mergemesh_merge::{
    Manifest, MaskMode, Recipe, RecipeError, RecipeOptions, TieGroups, compute_set_digest,
};
use mergemesh_types::{Contribution, Hash, Weight};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::json;

use crate::fixture::parse_options;

fn parse_recipe(text: &str) -> Result<Recipe, RecipeError> {
    Recipe::new(
        Hash([7; 32]),
        &parse_options(text),
        vec![vec![0, 300], vec![1, 2, 3]].try_into().unwrap(),
    )
}

#[test]
fn applies_defaults_and_resets_parameters_without_effect() {
    for (text, expected) in [
        ("average lambda=1 normalize=True density=0.5 mask=rotate", "average"),
        ("task_arithmetic normalize=false", "task_arithmetic"),
        ("ties density=.50 mask=redraw normalize=true", "ties density=0.5"),
        ("dare_ties density=1 mask=rotate", "dare_ties density=1"),
        ("dare_ties density=5e-1 mask=rotate", "dare_ties density=0.5"),
        ("dare_ties density=0.5 mask=auto spec_version=1", "dare_ties density=0.5 spec_version=1"),
        ("average rounding=stochastic spec_version=2", "average"),
        ("average rounding=nearest spec_version=1", "average spec_version=1"),
        ("average lambda=-0", "average lambda=0"),
    ] {
        assert_eq!(
            parse_recipe(text).unwrap().to_bytes(),
            parse_recipe(expected).unwrap().to_bytes()
        );
    }
    assert_eq!(
        parse_recipe("dare_ties density=0.5 mask=rotate").unwrap().get_mask(),
        MaskMode::Rotate
    );
    for percent in 1..100 {
        let recipe = parse_recipe(&format!("ties density=0.{percent:02}")).unwrap();
        assert_eq!(recipe.get_density().get_percent(), percent);
    }
}

#[test]
fn names_the_invalid_parameter_and_its_value() {
    for (parameter, values) in [
        ("density", &["0", "1.01", "0.205", "0,5", "50%", "NaN", ""][..]),
        ("lambda", &["inf", "NaN", "1048577", "one"]),
        ("normalize", &["yes"]),
        ("mask", &["random"]),
        ("rounding", &["up"]),
    ] {
        for value in values {
            let message =
                parse_recipe(&format!("average {parameter}={value}")).unwrap_err().to_string();
            assert!(
                message.starts_with(parameter) && message.ends_with(&format!("{value:?}")),
                "{message}"
            );
        }
    }
    assert!(parse_recipe("average rounding=stochastic spec_version=1").is_err());
    assert!(parse_recipe("slerp").unwrap_err().to_string().contains("dare_ties, got \"slerp\""));
    assert!(parse_recipe("ties").unwrap_err().to_string().starts_with("density is required"));
    assert_eq!(RecipeOptions::default().validate(), Err(RecipeError::MissingStrategy));
}

#[test]
fn decodes_only_canonical_bytes() {
    for spec_version in [1, 2, 3] {
        assert_only_canonical_bytes_decode(
            parse_recipe(&format!("ties density=0.2 spec_version={spec_version}")).unwrap(),
        );
    }
}

fn assert_only_canonical_bytes_decode(recipe: Recipe) {
    let bytes = recipe.to_bytes();
    assert_eq!(Recipe::from_bytes(&bytes), Ok(recipe));
    assert!(Recipe::from_bytes(&[&bytes[..], &[0]].concat()).is_err());
    for index in 0..bytes.len() {
        assert!(Recipe::from_bytes(&bytes[..index]).is_err());
        for byte in 0..=u8::MAX {
            let mut mutated = bytes.clone();
            mutated[index] = byte;
            match Recipe::from_bytes(&mutated) {
                Ok(recipe) => assert_eq!(recipe.to_bytes(), mutated),
                Err(error) if index == 16 && ![1, 2, 3].contains(&byte) => {
                    assert_eq!(error, RecipeError::UnknownSpecVersion(byte.into()))
                }
                Err(_) => assert!(!(20..52).contains(&index), "every base hash is valid"),
            }
        }
    }
}

#[test]
fn round_trips_a_manifest_through_json() {
    let recipe = parse_recipe("ties density=0.07 spec_version=1").unwrap();
    let mut expected = json!({"spec_version": 1, "base_payload_hash": "07".repeat(32),
        "strategy": "ties", "density": 0.07, "lambda": 1.0, "normalize": true, "mask": "auto"});
    assert_eq!(serde_json::to_value(recipe).unwrap(), expected);
    for (spec_version, message) in [(4, "version 4 is unknown"), (2, "has rounding, statistics")] {
        expected["spec_version"] = spec_version.into();
        let error = serde_json::from_value::<Recipe>(expected.clone()).unwrap_err();
        assert!(error.to_string().contains(message), "{error}");
    }
    expected["rounding"] = "stochastic".into();
    expected["statistics"] = json!(["running_mean", "running_var"]);
    expected["tie_groups"] = json!([[0, 300], [1, 2, 3]]);
    assert_eq!(json!(parse_recipe("ties density=0.07").unwrap()), expected);

    let (rng, hash) = (&mut StdRng::seed_from_u64(1), Hash([1; 32]));
    for _ in 0..2000 {
        let recipe = parse_recipe(&format!("average lambda={}", rng.random::<f64>())).unwrap();
        let weight = rng.random_range(0.001..100f32).try_into().unwrap();
        let contributions =
            vec![Contribution { contribution_id: hash, payload_hash: hash, weight }];
        let manifest = Manifest { set_digest: hash, model_hash: hash, recipe, contributions };
        let text = serde_json::to_string(&manifest).unwrap();
        assert_eq!(serde_json::from_str::<Manifest>(&text).unwrap(), manifest);
    }
}

#[test]
fn digests_the_recipe_ids_and_weights_in_any_order() {
    let create_entry = |byte, weight| Contribution {
        contribution_id: Hash([byte; 32]),
        payload_hash: Hash::default(),
        weight,
    };
    let (first, second) = (create_entry(1, Weight::MAX), create_entry(2, Weight::ONE));
    let digest = compute_set_digest(&Hash([0; 32]), &[first, second]);
    assert_eq!(digest, compute_set_digest(&Hash([0; 32]), &[second, first]));
    assert_ne!(digest, compute_set_digest(&Hash([1; 32]), &[first, second]));
    for other in [create_entry(2, Weight::MIN), create_entry(3, Weight::ONE)] {
        assert_ne!(digest, compute_set_digest(&Hash([0; 32]), &[first, other]));
    }
}

#[test]
fn hashes_the_rounding_the_statistics_and_the_tie_groups() {
    let recipe = parse_recipe("average").unwrap();
    for (field, value) in [
        ("rounding", json!("nearest")),
        ("statistics", json!(["running_mean"])),
        ("tie_groups", json!([[0, 300]])),
    ] {
        let mut fields = json!(recipe);
        fields[field] = value;
        let other: Recipe = serde_json::from_value(fields).unwrap();
        assert_ne!(other.compute_hash(), recipe.compute_hash(), "{field}");
    }
    for groups in [json!([[0]]), json!([[1, 0]]), json!([[0, 1], [1, 2]]), json!([[2, 3], [0, 1]])]
    {
        assert!(serde_json::from_value::<TieGroups>(groups.clone()).is_err(), "{groups}");
    }
}

#[test]
fn encodes_the_copied_experts_of_a_large_model_within_a_record() {
    // Each layer has three matrices, which 256 experts repeat.
    let create_recipe = |layer_count: u32| {
        let groups = (0..3 * layer_count).map(|matrix| {
            (0..256).map(|expert| matrix / 3 * 800 + matrix % 3 + 3 * expert).collect()
        });
        let groups: Vec<Vec<u32>> = groups.collect();
        Recipe::new(Hash([7; 32]), &parse_options("average"), groups.try_into().unwrap())
    };
    assert!(create_recipe(61).unwrap().to_bytes().len() < 48 << 10);
    assert!(matches!(create_recipe(100), Err(RecipeError::TooLarge(_))));
}
