//! Runs the command of `--exec`.

use std::{
    env,
    ffi::OsStr,
    fs,
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::Path,
    process::{self, ExitStatus, Stdio},
};

use anyhow::{Context, Result};
use mergemesh_client::OutputLock;
use mergemesh_types::Hash;
use tokio::process::Command;

use crate::output::{Output, join_values};

/// Keeps `MERGEMESH_RETRACTED` below the 128 KiB that Linux allows for one variable.
const MAX_IDS_IN_VARIABLE: usize = 1000;

/// Returns the first of `ids`, separated by commas.
pub fn format_id_variable<'a>(ids: impl IntoIterator<Item = &'a Hash>) -> String {
    join_values(&Vec::from_iter(ids.into_iter().take(MAX_IDS_IN_VARIABLE)), ",")
}

const START_FAILURE: &str = "cannot start /bin/sh for --exec";

fn build_shell<'a>(
    command: &str,
    variables: impl IntoIterator<Item = (&'a str, impl AsRef<OsStr>)>,
) -> Command {
    let mut shell = Command::new("/bin/sh");
    shell.args(["-c", command]).envs(variables).kill_on_drop(true);
    shell
}

/// Captures only standard output.
pub async fn capture_shell_output(
    command: &str,
    variables: impl IntoIterator<Item = (&str, impl AsRef<OsStr>)>,
) -> Result<process::Output> {
    let child = build_shell(command, variables).stdout(Stdio::piped()).spawn();
    child
        .context(START_FAILURE)?
        .wait_with_output()
        .await
        .context("cannot read the output of --exec")
}

/// Reads a session id, and kills that session's processes when its standard input closes, and so also
/// after SIGKILL of this process. A command such as `timeout` leaves its process group, but not its session.
const WATCHDOG_SCRIPT: &str = r#"
trap '' HUP INT TERM
read session_id || exit
read line
kill -s KILL -- "-$session_id"
has_killed=true
while $has_killed; do
    has_killed=false
    for path in /proc/[0-9]*/stat; do
        read -r stat <"$path" || continue
        # The state, the parent, the process group and the session.
        set -- ${stat##*) }
        [ "$4" = "$session_id" ] && [ "$1" != Z ] && kill -s KILL "${stat%% *}" && has_killed=true
    done
    $has_killed && sleep 0.05
done
"#;

/// Has a path of the locked file that exists only while the watchdog holds the lock.
const LOCK_VARIABLE: &str = "MERGEMESH_OUTPUT_LOCK";

/// Returns whether this process descends from a running command that holds the lock of `path`.
pub fn is_locked_by_own_command(path: &Path) -> bool {
    let get_file_id = |path: &Path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
    let locked_id = env::var_os(LOCK_VARIABLE).and_then(|it| get_file_id(it.as_ref()));
    locked_id.is_some() && locked_id == get_file_id(path)
}

/// Runs `command` in a new session, which is killed if this future is dropped or this process ends.
/// `lock` lasts until then, or until the command exits. What it then leaves running is not killed.
///
/// The session has no controlling terminal, so job control never stops the command.
pub async fn run_shell(
    command: &str,
    variables: impl IntoIterator<Item = (&str, impl AsRef<OsStr>)>,
    lock: Option<OutputLock>,
    output: Output,
) -> Result<ExitStatus> {
    let (reader, mut writer) = io::pipe().context(START_FAILURE)?;
    let has_lock = lock.is_some();
    let mut watchdog = Command::new("/bin/sh")
        .args(["-c", WATCHDOG_SCRIPT])
        .process_group(0)
        .stdin(reader)
        .stdout(lock.map_or_else(Stdio::null, |lock| lock.0.into()))
        .stderr(Stdio::null())
        .spawn()
        .context(START_FAILURE)?;
    let mut shell = build_shell(command, variables);
    if has_lock {
        shell.env(LOCK_VARIABLE, format!("/proc/{}/fd/1", watchdog.id().context(START_FAILURE)?));
    }
    // The child writes the id, so the watchdog has it before the command starts. `shell` owns `writer`.
    let start_session = move || writeln!(writer, "{}", rustix::process::setsid()?.as_raw_nonzero());
    // SAFETY: the closure calls only `setsid` and `write`, and neither allocates nor takes a lock.
    unsafe { shell.pre_exec(start_session) };
    if output.is_json {
        shell.stdout(io::stderr());
    }
    let status = shell.status().await.context(START_FAILURE)?;
    watchdog.kill().await.context("cannot stop the watchdog of --exec")?;
    Ok(status)
}
