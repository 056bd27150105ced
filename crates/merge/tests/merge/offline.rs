use std::{fs, path::PathBuf};

use mergemesh_merge::{
    CheckpointPaths, DeltaFile, Manifest, OfflineError, OfflineMerge, compute_set_digest,
    merge_files, merge_locked_files,
};
use mergemesh_tensor::Dtype;
use mergemesh_types::{Hash, Weight};
use safetensors::SafeTensors;
use tempfile::TempDir;

use crate::fixture::{TestSet, build_payload, build_vector, parse_options};

const OPTIONS: &str = "dare_ties density=0.6";

struct Files(TempDir);

impl Files {
    /// Saves `payload` as the `safetensors` library does, which is not the canonical form.
    fn save_payload(&self, name: &str, payload: &[u8]) -> CheckpointPaths {
        let (tensors, path) =
            (SafeTensors::deserialize(payload).unwrap(), self.0.path().join(name));
        let metadata = [("name".to_owned(), name.to_owned())].into();
        fs::write(&path, safetensors::serialize(tensors.iter(), Some(metadata)).unwrap()).unwrap();
        path.into()
    }

    fn get_output_path(&self) -> PathBuf {
        self.0.path().join("model")
    }

    fn run_merge(
        &self,
        base: &CheckpointPaths,
        deltas: &[(&CheckpointPaths, f32)],
    ) -> Result<OfflineMerge, OfflineError> {
        let deltas: Vec<DeltaFile> = (deltas.iter())
            .map(|&(paths, weight)| DeltaFile {
                paths: paths.clone(),
                weight: weight.try_into().unwrap(),
            })
            .collect();
        merge_files(&parse_options(OPTIONS), base, &deltas, 2, &self.get_output_path())
    }
}

#[test]
fn merges_files_and_shards_as_a_node_does_and_counts_duplicates_once() {
    let files = Files(TempDir::new().unwrap());
    let create_tensors =
        |value| [("w", Dtype::F32, vec![value; 100_000]), ("a", Dtype::BF16, vec![value; 9])];
    let [base, first, second] =
        [1.0, 0.5, -0.25].map(|value| build_payload(&create_tensors(value)));
    let mut set = TestSet::new(OPTIONS, base.clone());
    set.add_delta(first.clone(), 1.0);
    set.add_delta(second.clone(), 3.0);

    let shards =
        create_tensors(0.5).map(|tensor| files.save_payload(tensor.0, &build_payload(&[tensor])).0);
    let (shards, copy) = (CheckpointPaths(shards.concat()), files.save_payload("copy", &first));
    let deltas = [(&files.save_payload("second", &second), 3.0), (&shards, 1.0), (&copy, 1.0)];
    let result = files.run_merge(&files.save_payload("base", &base), &deltas).unwrap();

    let model = fs::read(files.get_output_path()).unwrap();
    assert!(model == set.run_reference().unwrap());
    assert_eq!(result.manifest.model_hash, Hash::hash_bytes(&model));
    assert_eq!(result.manifest.contributions.len(), 2);
    assert_eq!(result.skipped_deltas, [copy]);
}

#[test]
fn leaves_the_output_untouched_after_an_error() {
    let files = Files(TempDir::new().unwrap());
    let base = files.save_payload("base", &build_vector(&[1.0]));
    let invalid = files.save_payload("invalid", &build_vector(&[f32::NAN]));
    let output = files.save_payload("model", &build_vector(&[2.0]));
    let absent = files.0.path().join("absent").into();
    let previous_output = fs::read(files.get_output_path()).unwrap();
    for (deltas, expected) in [
        (&[(&invalid, 1.0)][..], r#"invalid: tensor "w" holds NaN"#),
        (&[(&absent, 1.0)], "absent: No such file"),
        (&[(&base, 1.0), (&base, 2.0)], "have weights 1 and 2"),
        (&[(&output, 1.0)], "is also an input"),
    ] {
        let message = files.run_merge(&base, deltas).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
        assert_eq!(fs::read(files.get_output_path()).unwrap(), previous_output);
        assert_eq!(fs::read_dir(files.0.path()).unwrap().count(), 3);
    }
}

#[test]
fn reproduces_a_lockfile_with_its_ids_and_weights() {
    let files = Files(TempDir::new().unwrap());
    let [base, delta, unlisted] = [1.0, 0.5, 7.0].map(|value| build_vector(&[value; 50]));
    let mut set = TestSet::new(OPTIONS, base.clone());
    // Only revision 1 stays, so the id cannot be derived from the file.
    set.add_delta(delta.clone(), 1.0);
    set.add_delta(delta.clone(), 2.5);
    set.contributions.remove(0);
    let model = set.run_reference().unwrap();
    let lockfile = Manifest {
        set_digest: compute_set_digest(&set.recipe.compute_hash(), &set.contributions),
        model_hash: Hash::hash_bytes(&model),
        recipe: set.recipe,
        contributions: set.contributions,
    };
    let base = files.save_payload("base", &base);
    let deltas = [files.save_payload("unlisted", &unlisted), files.save_payload("delta", &delta)];
    let output_path = files.get_output_path();

    let wrong_hash = Manifest { model_hash: Hash::default(), ..lockfile.clone() };
    let mut wrong_weight = lockfile.clone();
    wrong_weight.contributions[0].weight = Weight::ONE;
    for (lockfile, base, deltas, expected) in [
        (&lockfile, &base, &deltas[..1], "no delta file matches 1 of"),
        (&lockfile, &deltas[0], &deltas[1..], "the lockfile's base has"),
        (&wrong_hash, &base, &deltas, "the lockfile has model_hash"),
        (&wrong_weight, &base, &deltas, "the lockfile has set_digest"),
    ] {
        let error = merge_locked_files(lockfile, base, deltas, 2, &output_path).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        assert!(!output_path.exists());
    }
    let result = merge_locked_files(&lockfile, &base, &deltas, 2, &output_path).unwrap();
    assert_eq!(result, OfflineMerge { manifest: lockfile, skipped_deltas: deltas[..1].to_vec() });
    assert_eq!(fs::read(output_path).unwrap(), model);
}
