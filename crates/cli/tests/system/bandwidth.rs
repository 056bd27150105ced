//! `--max-bandwidth`.

use std::{fs, time::Instant};

use crate::support::*;

#[test]
fn payloads_travel_no_faster_than_the_limit() {
    let variables = [("MERGEMESH_MAX_BANDWIDTH", "1MB")];
    let cluster = TestCluster::start_with_variables(tempfile::tempdir().unwrap(), &variables);
    // Random mantissas keep any encoding above 3 MB.
    let values = Vec::from_iter((0..1_200_000).map(|_| 1.0 + rand::random::<f32>()));
    let bytes = serialize_tensors(&[("w", &[values.len()], &values)]);
    fs::write(cluster.get_path("base.safetensors"), bytes).unwrap();
    let start_time = Instant::now();
    cluster.run_json("pool create chat --base base.safetensors --strategy average");
    // A lower bound holds on any machine. The burst and one chunk for each connection pass at once.
    assert!(start_time.elapsed().as_secs() >= 2, "{:?}", start_time.elapsed());
    cluster.wait_for_contribution_count(0);
    let metrics = cluster.build_request(0, "GET /metrics").send().unwrap().text().unwrap();
    let prefix = r#"mergemesh_bandwidth_limited_seconds_total{direction="sent"} "#;
    let seconds = metrics.lines().find_map(|line| line.strip_prefix(prefix)).unwrap();
    assert!(seconds.parse::<f64>().unwrap() > 0.0);
}
