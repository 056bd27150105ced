//! A write synchronizes its node once, and a push uploads meanwhile.

use std::{
    fs,
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    process::Stdio,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    thread,
};

use serde_json::Value;

use crate::support::*;

/// The canonical form is so large that a push does not start with its hash.
const SHAPE: [usize; 2] = [2048, 1024];

/// Forwards connections to a node, and delays each request that asks it to synchronize.
#[derive(Default)]
struct DelayingProxy {
    has_upload: AtomicBool,
    release: OnceLock<()>,
}

impl DelayingProxy {
    fn forward_requests(&self, mut client: TcpStream, mut node: TcpStream) -> io::Result<()> {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(size @ 1..) = client.read(&mut buffer) {
            let text = String::from_utf8_lossy(&buffer[..size]);
            if text.contains("x-synchronize") {
                self.release.wait();
            }
            node.write_all(&buffer[..size])?;
            let is_upload = text.contains(mergemesh_codec::CONTENT_TYPE);
            self.has_upload.fetch_or(is_upload, Ordering::Relaxed);
        }
        node.shutdown(Shutdown::Write)
    }

    /// Returns the proxy's URL.
    fn start_listener(self: Arc<Self>, node_url: &str) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let address = node_url.trim_start_matches("http://").trim_end_matches('/').to_owned();
        thread::spawn(move || {
            for mut client in listener.incoming().flatten() {
                let (mut node, proxy) = (TcpStream::connect(&address).unwrap(), self.clone());
                let streams = (client.try_clone().unwrap(), node.try_clone().unwrap());
                thread::spawn(move || proxy.forward_requests(streams.0, streams.1));
                thread::spawn(move || {
                    let _ = io::copy(&mut node, &mut client);
                    client.shutdown(Shutdown::Write)
                });
            }
        });
        url
    }
}

fn write_model(cluster: &TestCluster, name: &str, value: f32) {
    let values = vec![value; SHAPE[0] * SHAPE[1]];
    fs::write(cluster.get_path(name), serialize_tensors(&[("weight", &SHAPE, &values)])).unwrap();
}

fn create_pool(cluster: &TestCluster, base_value: f32) {
    write_model(cluster, "base.safetensors", base_value);
    cluster.run_json("pool create chat --base base.safetensors --strategy average");
}

fn count_refreshes(cluster: &TestCluster) -> u64 {
    let metrics = cluster.build_request(0, "GET /metrics").send().unwrap().text().unwrap();
    let value = metrics.lines().find_map(|line| line.strip_prefix("mergemesh_refreshes_total "));
    value.unwrap().parse().unwrap()
}

/// Pushes a checkpoint through node 0, which synchronizes only after the upload has started and
/// `change_state` has returned.
fn push_with_delay(
    cluster: &TestCluster,
    value: f32,
    flags: &str,
    change_state: impl FnOnce(),
) -> Value {
    write_model(cluster, "step.safetensors", value);
    let proxy = Arc::new(DelayingProxy::default());
    let mut command =
        cluster.build_command(&format!("push chat step.safetensors --checkpoint --json {flags}"));
    command.env("MERGEMESH_URL", proxy.clone().start_listener(cluster.get_url(0)));
    let child = command.stdout(Stdio::piped()).spawn().unwrap();
    wait_until_equal(|| proxy.has_upload.load(Ordering::Relaxed), true);
    change_state();
    proxy.release.set(()).unwrap();
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn a_write_synchronizes_once_and_an_upload_does_not_wait_for_that() {
    let cluster = TestCluster::start();
    create_pool(&cluster, 1.0);
    let mut pushed = Value::Null;
    for (value, flags) in [(1.125, "--slot run"), (1.25, "--slot run"), (1.5, "")] {
        let start_count = count_refreshes(&cluster);
        pushed = push_with_delay(&cluster, value, flags, || ());
        assert_eq!(count_refreshes(&cluster) - start_count, 1, "push {flags}");
    }
    cluster.wait_for_contribution_count(2);
    let version = cluster.get_json(0, "/v1/pools/chat/version");
    let push = "push chat step.safetensors --checkpoint --slot other --parent";
    for (arguments, expected_count) in [
        (format!("{push} {}", get_text(&version["set_digest"])), 1),
        // The second refresh runs during the write, for the pins and channels that its result lists.
        (format!("retract chat {}", get_text(&pushed["contribution_id"])), 2),
    ] {
        let start_count = count_refreshes(&cluster);
        cluster.run_json(&arguments);
        assert_eq!(count_refreshes(&cluster) - start_count, expected_count, "{arguments}");
    }
}

#[test]
fn a_push_follows_the_pool_and_the_head_of_the_synchronized_node() {
    let cluster = TestCluster::start();
    create_pool(&cluster, 1.0);
    let mut other = Value::Null;
    let pushed = push_with_delay(&cluster, 1.25, "--slot run", || {
        write_model(&cluster, "other.safetensors", 1.125);
        other = cluster.run_json("push chat other.safetensors --checkpoint --slot run");
    });
    assert_eq!(pushed["replaced"], other["contribution_id"]);

    let pushed = push_with_delay(&cluster, 1.5, "", || {
        cluster.run_json("pool delete chat");
        create_pool(&cluster, 1.375);
    });
    // The new pool has the difference from its own base.
    write_model(&cluster, "delta.safetensors", 0.125);
    let repeated = cluster.run_json("push chat delta.safetensors");
    assert_eq!(repeated["contribution_id"], pushed["contribution_id"]);
    assert_eq!(repeated["duplicate"], true);
}
