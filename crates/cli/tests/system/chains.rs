//! Payloads that are encoded against the previous one: their links, rebases, damage and readers.

use std::{collections::BTreeMap, fs, path::PathBuf, sync::Arc};

use mergemesh_codec::{Base, CanonicalSource, Container, Decoder, EncodeOptions, Reference};
use mergemesh_types::Hash;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustix::process::Signal;
use serde_json::Value;

use crate::{encodings::*, support::*};

const PUSH: &str = "POST /v1/pools/chat/contributions?slot=run";
/// A replaced payload expires at once, so only a chain keeps it.
const EXPIRING: [(&str, &str); 1] = [("MERGEMESH_REPLACED_RETENTION", "0")];

/// A cluster with the pool `chat`, and the deltas of a training run.
struct Run {
    cluster: TestCluster,
    variables: &'static [(&'static str, &'static str)],
    base: Vec<u8>,
    deltas: Vec<Vec<u8>>,
}

impl Run {
    fn start(step_count: usize, variables: &'static [(&'static str, &'static str)]) -> Self {
        let rng = &mut StdRng::seed_from_u64(1);
        let base: Vec<f32> =
            (0..SHAPE[0] * SHAPE[1]).map(|_| rng.random_range(0.01..1.0)).collect();
        let mut weights = base.clone();
        let deltas = Vec::from_iter((0..step_count).map(|step| {
            for weight in &mut weights {
                let is_changed = rng.random_bool(0.1);
                let change = if step == 0 { rng.random_range(0..64) } else { is_changed.into() };
                *weight = f32::from_bits(weight.to_bits() + change);
            }
            let delta = weights.iter().zip(&base).map(|(new, old)| new - old);
            serialize_canonical(&Vec::from_iter(delta))
        }));
        let cluster = TestCluster::start_with_variables(tempfile::tempdir().unwrap(), variables);
        let base = serialize_canonical(&base);
        create_pool(&cluster, "chat", &base);
        cluster.wait_for_contribution_count(0);
        Self { cluster, variables, base, deltas }
    }

    fn encode_step(&self, step: usize, reference_step: Option<usize>) -> Vec<u8> {
        let base = Base::open(Hash::hash_bytes(&self.base), Arc::new(self.base.clone())).unwrap();
        let plain = encode_delta(&self.deltas[step], Some(&self.base));
        let Some(reference) = reference_step.map(|index| &self.deltas[index]) else { return plain };
        let reference =
            Reference::from_canonical(Hash::hash_bytes(reference), Arc::new(reference.clone()));
        let container = Container::read(&plain).unwrap();
        let decoder = Decoder::new(Arc::new(plain), container, Some(base.clone())).unwrap();
        let (base, reference) = (Some(base), Some(reference.unwrap()));
        let options = EncodeOptions { base, reference, ..EncodeOptions::default() };
        let (hash, mut encoded) = (Hash::hash_bytes(&self.deltas[step]), Vec::new());
        mergemesh_codec::encode_payload(&CanonicalSource(&decoder), hash, &options, &mut encoded)
            .unwrap();
        assert!(Container::read(&encoded).unwrap().get_reference().is_some());
        encoded
    }

    /// Chains the step to the one before, and returns its contribution id once every node serves it.
    fn push_step(&self, step: usize) -> String {
        let encoded = self.encode_step(step, step.checked_sub(1));
        let pushed = push_body(&self.cluster, step % NODE_COUNT, PUSH, encoded);
        self.wait_for_step("chat", step);
        get_text(&pushed["contribution_id"]).to_owned()
    }

    fn push_steps(&self, count: usize) -> Vec<String> {
        (0..count).map(|step| self.push_step(step)).collect()
    }

    fn compute_model_hash(&self, step: usize) -> Value {
        compute_offline_hash(&self.cluster, &self.base, &self.deltas[step])
    }

    #[track_caller]
    fn wait_for_step(&self, pool: &str, step: usize) {
        wait_for_model(&self.cluster, pool, &self.compute_model_hash(step));
    }

    /// Lists the step, the reference's step and the path of each final file of a delta, by its trailer.
    fn list_files(&self, node_index: usize) -> Vec<(usize, Option<usize>, PathBuf)> {
        let steps =
            BTreeMap::from_iter(self.deltas.iter().map(|it| Hash::hash_bytes(it).0).zip(0..));
        let describe_file = |path: PathBuf| {
            let entry_count = match path.file_name()?.to_str()?.split('.').count() {
                3 => 1,
                4 => 4,
                5 | 7 => 3,
                _ => return None,
            };
            let bytes = fs::read(&path).ok()?;
            let trailer = &bytes[bytes.len().checked_sub(40 * entry_count)?..];
            let find_step = |index: usize| steps.get(&trailer[40 * index..][..32]).copied();
            Some((find_step(0)?, (entry_count == 4).then(|| find_step(2).unwrap()), path))
        };
        let entries =
            fs::read_dir(self.cluster.get_path(&format!("data/node-{node_index}/payloads")));
        let mut files =
            Vec::from_iter(entries.unwrap().filter_map(|it| describe_file(it.ok()?.path())));
        files.sort();
        files
    }

    /// Waits until each node stores exactly the `expected` pairs of a step and its reference.
    #[track_caller]
    fn wait_for_files(&self, expected: &[(usize, Option<usize>)]) {
        let list_forms =
            |index| Vec::from_iter(self.list_files(index).iter().map(|it| (it.0, it.1)));
        wait_until_equal(
            || [0, 1, 2].map(list_forms),
            [(); NODE_COUNT].map(|()| expected.to_vec()),
        );
    }

    /// Kills the nodes, and starts them again after `change_disks`.
    fn restart_cluster(mut self, change_disks: impl FnOnce(&Self)) -> Self {
        (0..NODE_COUNT).for_each(|index| self.cluster.kill_node(index));
        self.cluster.process.stop(Signal::INT);
        change_disks(&self);
        let cluster = TestCluster::start_with_variables(self.cluster.directory, self.variables);
        Self { cluster, ..self }
    }

    fn wipe_node(&self, node_index: usize) {
        fs::remove_dir_all(self.cluster.get_path(&format!("data/node-{node_index}"))).unwrap();
    }

    fn damage_step(&self, node_index: usize, step: usize) {
        let (.., path) = self.list_files(node_index).into_iter().find(|it| it.0 == step).unwrap();
        let mut bytes = fs::read(&path).unwrap();
        let offset = bytes.len() / 2;
        bytes[offset] ^= 0x10;
        fs::write(path, bytes).unwrap();
    }

    #[track_caller]
    fn assert_refusal(&self, token: &str, step: usize, reference_step: usize, cause: &str) {
        let request = self.cluster.build_anonymous_request(0, PUSH).bearer_auth(token);
        let request = request.body(self.encode_step(step, Some(reference_step)));
        assert_error(request, 409, "reference_unavailable", cause);
    }
}

fn list_chain(length: usize) -> Vec<(usize, Option<usize>)> {
    (0..length).map(|step| (step, step.checked_sub(1))).collect()
}

#[test]
fn expired_links_stay_and_a_sole_survivor_restores_the_chain() {
    let run = Run::start(5, &EXPIRING);
    run.push_steps(4);
    run.wait_for_files(&list_chain(4));
    let run = run.restart_cluster(|run| [1, 2].into_iter().for_each(|index| run.wipe_node(index)));
    run.wait_for_step("chat", 3);
    run.wait_for_files(&list_chain(4));
    (0..NODE_COUNT).for_each(|index| wait_for_payload(&run.cluster, index, &run.deltas[3]));

    // An encoding against the base ends the chain, and so the last hold of its links.
    push_body(&run.cluster, 0, PUSH, run.encode_step(4, None));
    run.wait_for_files(&[(4, None)]);
}

#[test]
fn a_reference_must_be_a_held_and_unretracted_payload_of_the_same_team() {
    let run = Run::start(3, &[]);
    let (own_token, cause) =
        (run.cluster.get_admin_token(), "holds no such payload that your team");
    run.assert_refusal(own_token, 1, 0, cause);
    let ids = run.push_steps(2);
    run.assert_refusal(&run.cluster.create_token("other", "write"), 2, 1, cause);
    run.cluster.run_json(&format!("retract chat {} --wait fleet", ids[1]));
    run.assert_refusal(own_token, 2, 1, cause);
    run.wait_for_files(&list_chain(1));
}

#[test]
fn a_retracted_link_is_deleted_after_the_rebase_of_its_successor() {
    let run = Run::start(4, &[]);
    let ids = run.push_steps(4);
    run.cluster.run_json(&format!("retract chat {}", ids[1]));
    run.wait_for_files(&[(0, None), (2, None), (3, Some(2))]);
    // Every node has written the same bytes, so a repair can combine their chunks.
    let read_rebased = |index| fs::read(&run.list_files(index)[1].2).unwrap();
    assert!(read_rebased(0) == read_rebased(1));
    let scans = fs::read_dir(run.cluster.get_path("data/node-0/scans")).unwrap();
    let names =
        Vec::from_iter(scans.map(|entry| entry.unwrap().file_name().into_string().unwrap()));
    let rebased_name = run.list_files(0)[1].2.file_name().unwrap().to_str().unwrap().to_owned();
    assert!(names.iter().any(|name| rebased_name.contains(name)), "{names:?}");

    let run = run.restart_cluster(|run| run.wipe_node(2));
    run.wait_for_step("chat", 3);
    wait_for_payload(&run.cluster, 2, &run.deltas[3]);
}

#[test]
fn a_retracted_link_that_cannot_be_deleted_reaches_no_client() {
    let run = Run::start(2, &[]);
    let ids = run.push_steps(2);
    run.wait_for_files(&list_chain(2));
    (0..NODE_COUNT).for_each(|index| run.damage_step(index, 1));
    run.cluster.run_json(&format!("retract chat {}", ids[0]));
    let path = format!("/v1/payloads/{}", Hash::hash_bytes(&run.deltas[0]));
    let get_status = |method| {
        run.cluster.build_request(0, &format!("{method} {path}")).send().unwrap().status().as_u16()
    };
    wait_until_equal(|| ["GET", "HEAD"].map(get_status), [404, 200]);
}

#[test]
fn an_upload_restores_a_held_payload_whose_link_is_damaged_on_every_node() {
    let run = Run::start(2, &EXPIRING);
    run.push_steps(2);
    run.wait_for_files(&list_chain(2));
    (0..NODE_COUNT).for_each(|index| run.damage_step(index, 0));
    push_body(&run.cluster, 0, PUSH, run.encode_step(1, None));
    run.wait_for_files(&[(1, None)]);
    (0..NODE_COUNT).for_each(|index| wait_for_payload(&run.cluster, index, &run.deltas[1]));
}

#[test]
fn a_damaged_or_missing_link_is_repaired_and_reaches_no_download() {
    let run = Run::start(4, &EXPIRING);
    run.push_steps(4);
    run.wait_for_files(&list_chain(4));
    let read_files = |run: &Run, index| {
        Vec::from_iter(run.list_files(index).iter().map(|it| fs::read(&it.2).ok()))
    };
    let intact = read_files(&run, 0);
    let run = run.restart_cluster(|run| {
        run.damage_step(0, 0);
        run.damage_step(1, 2);
        fs::remove_file(&run.list_files(2)[1].2).unwrap();
    });
    for index in 0..NODE_COUNT {
        let is_served = || {
            let download = download_payload(&run.cluster, index, &run.deltas[3]);
            download.inspect(|bytes| assert!(*bytes == run.deltas[3])).is_some()
        };
        wait_until_equal(is_served, true);
        wait_until_equal(|| read_files(&run, index) == intact, true);
    }
    run.wait_for_step("chat", 3);
}

#[test]
fn a_pin_a_fork_a_rollback_and_a_purge_in_mid_chain_keep_their_models() {
    let run = Run::start(4, &EXPIRING);
    run.push_steps(2);
    run.cluster.run_json("pin chat paper");
    (2..4).for_each(|step| drop(run.push_step(step)));
    run.cluster.run_json("pool fork chat copy --version paper");
    run.wait_for_step("copy", 1);
    run.cluster.run_json("rollback chat paper");
    run.wait_for_step("chat", 1);
    run.wait_for_files(&list_chain(2));

    // Only the purged pool has had step 0.
    run.cluster.run_json("pool delete chat --purge");
    run.wait_for_files(&[(1, None)]);
    let run = run.restart_cluster(|run| run.wipe_node(0));
    run.wait_for_step("copy", 1);
}

#[test]
fn a_push_that_is_chained_to_its_own_successor_keeps_the_held_file() {
    let run = Run::start(2, &[]);
    run.push_steps(2);
    push_body(&run.cluster, 0, PUSH, run.encode_step(0, Some(1)));
    run.wait_for_files(&list_chain(2));
    wait_for_payload(&run.cluster, 0, &run.deltas[1]);
}

#[test]
fn a_chain_of_eight_links_is_rebased() {
    let run = Run::start(9, &EXPIRING);
    run.push_steps(9);
    run.wait_for_files(&[(8, None)]);
    wait_for_payload(&run.cluster, 1, &run.deltas[8]);
}

#[test]
fn links_beyond_the_retention_size_are_rebased_away_and_new_ones_are_refused() {
    let run = Run::start(3, &[]);
    run.push_steps(2);
    let run = Run { variables: &[("MERGEMESH_RETENTION_PERCENT", "0")], ..run };
    let run = run.restart_cluster(|_| {});
    run.wait_for_files(&[(1, None)]);
    run.wait_for_step("chat", 1);
    run.assert_refusal(run.cluster.get_admin_token(), 2, 1, "no disk space for another link");
    push_body(&run.cluster, 0, PUSH, run.encode_step(2, None));
    run.wait_for_files(&[(2, None)]);
}

#[test]
fn a_backup_restores_a_whole_chain_after_every_disk_is_lost() {
    let run = Run::start(3, &EXPIRING);
    run.push_steps(3);
    run.wait_for_files(&[(0, None), (1, Some(0)), (2, Some(1))]);
    run.cluster.run_json("backup create backup --data-dir data/node-0");
    let run = run.restart_cluster(|run| {
        (0..NODE_COUNT).for_each(|index| run.wipe_node(index));
        run.cluster.run_json("backup restore backup --data-dir data/node-0");
    });
    run.wait_for_step("chat", 2);
}
