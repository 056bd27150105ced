use std::{
    fmt::Debug,
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};

use reqwest::{
    Method,
    blocking::{Client, RequestBuilder},
};
use rustix::process::{Pid, Signal, kill_process};
use safetensors::{Dtype, tensor::TensorView};
use serde_json::Value;
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(60);

/// The shape of the large tensor in test checkpoints, which spans several chunks.
pub const WEIGHT_SHAPE: [usize; 2] = [512, 512];

/// Polls `get_value` until it returns `expected`.
#[track_caller]
pub fn wait_until_equal<T: PartialEq + Debug>(mut get_value: impl FnMut() -> T, expected: T) {
    let deadline = Instant::now() + TIMEOUT;
    while Instant::now() < deadline {
        if get_value() == expected {
            return;
        }
        sleep(Duration::from_millis(25));
    }
    assert_eq!(get_value(), expected, "after {TIMEOUT:?}");
}

/// Returns the binary with the whitespace-separated `arguments`, to run in `directory`.
pub fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_mergemesh"));
    command.args(arguments.split_whitespace()).current_dir(directory).env_clear();
    command.env("MERGEMESH_CACHE_DIR", directory.join("cache"));
    command
}

/// Runs a command that must succeed, and returns its standard output.
#[track_caller]
pub fn run_command(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Runs a command that must fail with `expected_text` on standard error.
#[track_caller]
pub fn assert_command_fails(command: &mut Command, expected_text: &str) {
    let output = command.output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains(expected_text), "{stderr}");
}

pub fn create_token(directory: &Path, key_file: &str, team: &str, role: &str) -> String {
    let arguments =
        format!("token create --cluster-key-file {key_file} --team {team} --role {role}");
    run_command(&mut build_command(directory, &arguments)).trim().to_owned()
}

pub fn serialize_tensors(tensors: &[(&str, &[usize], &[f32])]) -> Vec<u8> {
    let buffers: Vec<Vec<u8>> = tensors
        .iter()
        .map(|(_, _, values)| values.iter().flat_map(|value| value.to_le_bytes()).collect())
        .collect();
    let views = tensors.iter().zip(&buffers).map(|((name, shape, _), buffer)| {
        (name, TensorView::new(Dtype::F32, shape.to_vec(), buffer).unwrap())
    });
    safetensors::serialize(views, None).unwrap()
}

/// Returns a checkpoint of 1 MB in which every element is `value`.
pub fn create_checkpoint(value: f32) -> Vec<u8> {
    let weights = vec![value; WEIGHT_SHAPE.iter().product()];
    serialize_tensors(&[("bias", &[2], &[value; 2]), ("weight", &WEIGHT_SHAPE, &weights)])
}

pub fn create_http_client() -> Client {
    Client::builder().no_proxy().tls_certs_only([]).timeout(TIMEOUT).build().unwrap()
}

/// Sends `request`, and returns the status and the JSON body.
#[track_caller]
pub fn send_request(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().unwrap();
    (response.status().as_u16(), response.json().unwrap())
}

#[track_caller]
pub fn assert_error(request: RequestBuilder, status: u16, code: &str, message_part: &str) {
    let (actual_status, body) = send_request(request);
    assert_eq!((actual_status, body["error"]["code"].as_str()), (status, Some(code)), "{body}");
    assert!(get_text(&body["error"]["message"]).contains(message_part), "{body}");
}

/// Like `assert_error`, for the Hub protocol.
#[track_caller]
pub fn assert_hub_error(request: RequestBuilder, status: u16, code: &str, message_part: &str) {
    let (actual_status, body) = send_request(request);
    assert_eq!((actual_status, body["code"].as_str()), (status, Some(code)), "{body}");
    assert!(get_text(&body["error"]).contains(message_part), "{body}");
}

#[track_caller]
pub fn get_text(value: &Value) -> &str {
    value.as_str().unwrap_or_else(|| panic!("expected a string, got {value}"))
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// A child that receives SIGTERM when it is dropped.
pub struct Process(pub Child);

impl Process {
    pub fn stop(&mut self, signal: Signal) -> ExitStatus {
        if self.0.try_wait().unwrap().is_none() {
            send_signal(self.0.id(), signal);
        }
        self.0.wait().unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.stop(Signal::TERM);
    }
}

/// `cluster up` with 3 nodes in 2 regions. `directory` is also the working directory of commands.
pub struct TestCluster {
    pub process: Process,
    pub description: Value,
    pub directory: TempDir,
    http_client: Client,
}

pub const NODE_COUNT: usize = 3;

impl TestCluster {
    pub fn start_in(directory: TempDir) -> Self {
        Self::start_with_variables(directory, &[])
    }

    /// The nodes inherit the environment `variables`.
    pub fn start_with_variables(directory: TempDir, variables: &[(&str, &str)]) -> Self {
        Self::start_nodes(directory, NODE_COUNT, variables)
    }

    pub fn start_nodes(directory: TempDir, node_count: usize, variables: &[(&str, &str)]) -> Self {
        let arguments =
            format!("cluster up --nodes {node_count} --regions 2 --data-dir data --json");
        let mut command = build_command(directory.path(), &arguments);
        command.envs(variables.iter().copied());
        let mut process = Process(command.stdout(Stdio::piped()).spawn().unwrap());
        let mut line = String::new();
        BufReader::new(process.0.stdout.take().unwrap()).read_line(&mut line).unwrap();
        let description: Value = serde_json::from_str(&line).unwrap();
        assert!(description["error"].is_null(), "{description}");
        Self { process, description, directory, http_client: create_http_client() }
    }

    pub fn start() -> Self {
        Self::start_in(tempfile::tempdir().unwrap())
    }

    /// Starts a cluster in which every node serves the pool `chat`: `average` on a base of ones.
    pub fn start_with_pool() -> Self {
        let cluster = Self::start();
        cluster.write_checkpoint("base.safetensors", 1.0);
        cluster.run_json("pool create chat --base base.safetensors --strategy average");
        cluster.wait_for_contribution_count(0);
        cluster
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_checkpoint(&self, name: &str, value: f32) {
        fs::write(self.get_path(name), create_checkpoint(value)).unwrap();
    }

    pub fn get_url(&self, node_index: usize) -> &str {
        get_text(&self.description["nodes"][node_index]["url"])
    }

    pub fn get_admin_token(&self) -> &str {
        get_text(&self.description["token"])
    }

    pub fn create_token(&self, team: &str, role: &str) -> String {
        create_token(self.directory.path(), "data/cluster.key", team, role)
    }

    pub fn read_peak_memory_mib(&self, node_index: usize) -> u64 {
        let path = format!("/proc/{}/status", self.description["nodes"][node_index]["pid"]);
        let status = fs::read_to_string(path).unwrap();
        let size = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        size.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
    }

    pub fn kill_node(&self, node_index: usize) {
        let pid = self.description["nodes"][node_index]["pid"].as_u64().unwrap();
        send_signal(pid as u32, Signal::KILL);
    }

    /// Returns a command with the cluster's URLs and its admin token in the environment.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = build_command(self.directory.path(), arguments);
        command.env("MERGEMESH_URL", get_text(&self.description["url"]));
        command.env("MERGEMESH_TOKEN", self.get_admin_token());
        command
    }

    /// Like `build_command`, under `strace` with `options`. It writes the file `trace`.
    pub fn build_traced_command(&self, options: &str, arguments: &str) -> Command {
        let (traced, mut command) = (self.build_command(arguments), Command::new("strace"));
        command.args(["-o", "trace"]).args(options.split(' '));
        command.arg(traced.get_program()).args(traced.get_args()).current_dir(&self.directory);
        command.envs(traced.get_envs().filter_map(|(name, value)| Some((name, value?))));
        command
    }

    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&run_command(self.build_command(arguments).arg("--json"))).unwrap()
    }

    /// Returns a command with a token of `team` that has the role `write`.
    pub fn build_team_command(&self, team: &str, arguments: &str) -> Command {
        let mut command = self.build_command(arguments);
        command.env("MERGEMESH_TOKEN", self.create_token(team, "write"));
        command
    }

    /// Pushes a delta in which every element is `value` to `chat` as `team`, and returns its id.
    #[track_caller]
    pub fn push_as_team(&self, team: &str, value: f32, flags: &str) -> String {
        self.write_checkpoint("delta.safetensors", value);
        let arguments = format!("push chat delta.safetensors --json --wait fleet {flags}");
        let output = run_command(&mut self.build_team_command(team, &arguments));
        get_text(&serde_json::from_str::<Value>(&output).unwrap()["contribution_id"]).to_owned()
    }

    /// Returns a request without a token. `request_line` is a method, a space and a path.
    pub fn build_anonymous_request(&self, node_index: usize, request_line: &str) -> RequestBuilder {
        let (method, path) = request_line.split_once(' ').unwrap();
        let url = format!("{}{path}", self.get_url(node_index));
        self.http_client.request(method.parse::<Method>().unwrap(), url)
    }

    pub fn build_request(&self, node_index: usize, request_line: &str) -> RequestBuilder {
        self.build_anonymous_request(node_index, request_line).bearer_auth(self.get_admin_token())
    }

    pub fn get_json(&self, node_index: usize, path: &str) -> Value {
        send_request(self.build_request(node_index, &format!("GET {path}"))).1
    }

    #[track_caller]
    pub fn wait_for_contribution_count(&self, expected: u64) {
        let get_count =
            |index| self.get_json(index, "/v1/pools/chat/version")["contribution_count"].as_u64();
        wait_until_equal(|| std::array::from_fn(get_count), [Some(expected); NODE_COUNT]);
    }
}
