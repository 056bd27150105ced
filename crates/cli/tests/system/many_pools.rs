//! More pools than merges that may run at once.

use rustix::process::Signal;

use crate::support::*;

const POOL_COUNT: usize = 16;

/// Waits until every node serves each pool with one contribution, and returns the model hashes.
fn wait_for_model_hashes(cluster: &TestCluster) -> Vec<String> {
    let get_hash = |index: usize| {
        let path = format!("/v1/pools/pool-{}/version", index / NODE_COUNT);
        let get_version = || cluster.get_json(index % NODE_COUNT, &path);
        wait_until_equal(|| get_version()["contribution_count"].as_u64(), Some(1));
        get_text(&get_version()["model_hash"]).to_owned()
    };
    (0..POOL_COUNT * NODE_COUNT).map(get_hash).collect()
}

#[test]
fn every_pool_publishes_after_concurrent_writes_and_after_a_restart() {
    let mut cluster = TestCluster::start();
    for (name, value) in [("base", 1.0), ("kept", 2.0), ("retracted", 4.0)] {
        cluster.write_checkpoint(&format!("{name}.safetensors"), value);
    }
    let write_pool = |pool: String| {
        cluster.run_json(&format!("pool create {pool} --base base.safetensors --strategy average"));
        let pushed = cluster.run_json(&format!("push {pool} retracted.safetensors"));
        cluster.run_json(&format!("push {pool} kept.safetensors"));
        let id = get_text(&pushed["contribution_id"]);
        cluster.run_json(&format!("retract {pool} {id} --wait fleet"));
    };
    std::thread::scope(|scope| {
        for index in 0..POOL_COUNT {
            scope.spawn(move || write_pool(format!("pool-{index}")));
        }
    });
    let merge = "merge --base base.safetensors --strategy average --output model kept.safetensors";
    let expected_hash = get_text(&cluster.run_json(merge)["model_hash"]).to_owned();
    let expected = vec![expected_hash; POOL_COUNT * NODE_COUNT];
    assert_eq!(wait_for_model_hashes(&cluster), expected);

    cluster.process.stop(Signal::TERM);
    assert_eq!(wait_for_model_hashes(&TestCluster::start_in(cluster.directory)), expected);
}
